//! Counters of the commit protocol.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;

#[derive(Clone, Default)]
pub struct Metrics {
    pub certified_records: Counter,
    pub retries: Counter,
    pub unknown_outcomes: Counter,
    pub votes: Counter,
    pub fast_votes: Counter,
    pub fast_proposals: Counter,
    pub fast_commits: Counter,
    pub catch_ups: Counter,
}

impl Metrics {
    pub fn register_counters(&self, registry: &mut Registry) {
        let Metrics {
            certified_records,
            retries,
            unknown_outcomes,
            votes,
            fast_votes,
            fast_proposals,
            fast_commits,
            catch_ups,
        } = self;
        for (name, help, counter) in [
            ("consensus_certified_records", "Records that this peer certified", certified_records),
            ("consensus_retries", "Failed rounds that this peer retried", retries),
            ("consensus_unknown_outcomes", "Commits that ended with an unknown outcome", unknown_outcomes),
            ("consensus_votes", "Votes that this peer gave", votes),
            ("consensus_fast_votes", "Fast votes that this peer gave", fast_votes),
            ("consensus_fast_proposals", "Records that this peer proposed without a Prepare", fast_proposals),
            ("consensus_fast_commits", "Fast proposals that were certified in one round trip", fast_commits),
            ("consensus_catch_ups", "Shard catch-ups that this peer completed", catch_ups),
        ] {
            registry.register(name, help, counter.clone());
        }
    }
}
