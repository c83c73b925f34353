//! Prometheus metrics of the transport.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

#[derive(Clone, Default)]
pub(crate) struct Metrics {
    pub(crate) connections: Gauge,
    pub(crate) uplink_rate: Gauge,
    pub(crate) dials: Counter,
    pub(crate) sent_bytes: Counter,
    pub(crate) received_bytes: Counter,
    pub(crate) sent_requests: Counter,
    pub(crate) batched_messages: Counter,
    pub(crate) relayed_requests: Counter,
    pub(crate) hedged_requests: Counter,
    pub(crate) dropped_notifications: Counter,
}

impl Metrics {
    pub(crate) fn register_all(&self, registry: &mut Registry) {
        let registry = registry.sub_registry_with_prefix("network");
        registry.register("connections", "Open connections to peers in the roster", self.connections.clone());
        let help = "The measured rate of the site's uplink, or 0 if no limit has been found";
        registry.register("uplink_bytes_per_second", help, self.uplink_rate.clone());
        for (name, help, counter) in [
            ("dials", "Connection attempts", &self.dials),
            ("sent_bytes", "Payload bytes sent, including relayed ones", &self.sent_bytes),
            ("received_bytes", "Payload bytes received, including relayed ones", &self.received_bytes),
            ("sent_requests", "Requests and notifications sent, counting each route tried", &self.sent_requests),
            ("batched_messages", "Requests, replies and notifications sent in batches", &self.batched_messages),
            ("relayed_requests", "Requests and notifications received for another peer", &self.relayed_requests),
            ("hedged_requests", "Requests sent again because their route stalled", &self.hedged_requests),
            ("dropped_notifications", "Notifications that found a full queue or no route", &self.dropped_notifications),
        ] {
            registry.register(name, help, counter.clone());
        }
    }
}
