//! Counters of `gossip`.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;

#[derive(Default)]
pub(crate) struct Metrics {
    pub broadcast_records: Counter,
    pub hinted_records: Counter,
    pub late_broadcasts: Counter,
    pub pulled_heads: Counter,
    pub lookups: Counter,
    pub blocked_versions: Counter,
}

impl Metrics {
    pub fn register_counters(&self, registry: &mut Registry) {
        for (name, help, counter) in [
            ("gossip_broadcast_records", "Records that this server sent to all sites", &self.broadcast_records),
            ("gossip_hinted_records", "Records of which a slow site was sent only a hint", &self.hinted_records),
            ("gossip_late_broadcasts", "Records announced here because their proposer did not", &self.late_broadcasts),
            ("gossip_pulled_heads", "Heads that arrived by reconciliation instead of a push", &self.pulled_heads),
            ("gossip_lookups", "Lookups that this laptop sent to its servers", &self.lookups),
            ("gate_blocked_versions", "Readiness checks that a version did not pass", &self.blocked_versions),
        ] {
            registry.register(name, help, counter.clone());
        }
    }
}
