//! Counters of transferred object bytes.

use bytes::Bytes;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::registry::Registry;

/// Object bytes in one direction, by whether the other peer is at this site.
pub struct TrafficCounter {
    family: Family<[(&'static str, &'static str); 1], Counter>,
    lan: Counter,
    wan: Counter,
}

impl Default for TrafficCounter {
    fn default() -> Self {
        let family = Family::<_, Counter>::default();
        let [lan, wan] = ["lan", "wan"].map(|scope| family.get_or_create_owned(&[("scope", scope)]));
        Self { family, lan, wan }
    }
}

impl TrafficCounter {
    /// Exports the counter as `name`.
    pub fn register_metric(&self, registry: &mut Registry, name: &str, help: &str) {
        registry.register(name, help, self.family.clone());
    }

    /// Counts `objects`.
    pub fn record_objects(&self, is_local: bool, objects: &[Bytes]) {
        if is_local { &self.lan } else { &self.wan }.inc_by(sum_lengths(objects) as u64);
    }
}

/// Returns the total length of `objects`.
pub fn sum_lengths<'a>(objects: impl IntoIterator<Item = &'a Bytes>) -> usize {
    objects.into_iter().map(Bytes::len).sum()
}
