//! Counters of the commit protocol.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;

use crate::Consensus;

#[derive(Default)]
pub struct Metrics {
    pub certified_records: Counter,
    pub retries: Counter,
    pub unknown_outcomes: Counter,
    pub votes: Counter,
    pub catch_ups: Counter,
}

impl Consensus {
    /// Adds this service's metrics to `registry`.
    pub fn register_metrics(&self, registry: &mut Registry) {
        let Metrics { certified_records, retries, unknown_outcomes, votes, catch_ups } = &self.metrics;
        for (name, help, counter) in [
            ("consensus_certified_records", "Records that this peer certified", certified_records),
            ("consensus_retries", "Failed rounds that this peer retried", retries),
            ("consensus_unknown_outcomes", "Commits that ended with an unknown outcome", unknown_outcomes),
            ("consensus_votes", "Votes that this peer gave", votes),
            ("consensus_catch_ups", "Shard catch-ups that this peer completed", catch_ups),
        ] {
            registry.register(name, help, counter.clone());
        }
    }
}
