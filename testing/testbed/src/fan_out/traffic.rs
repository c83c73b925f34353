//! How many copies of the file each peer and each site sent and received.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;

use crate::client::sum_metric;
use crate::deployment::{Deployment, Endpoint};
use crate::fleet::ResourceUsage;
use crate::statistics::Percentiles;

/// A paused peer never answers.
const SCRAPE_TIMEOUT: Duration = Duration::from_secs(5);

/// One peer's counters of chunk bytes.
#[derive(Clone, Copy)]
struct PeerTraffic {
    sent: f64,
    /// Unlike the others, it includes control messages and relayed bytes.
    all_sent: f64,
    received: f64,
    received_from_wan: f64,
}

/// The counters of every peer that answers, at one time.
pub(super) struct TrafficSnapshot {
    peers: Vec<Option<PeerTraffic>>,
    usages: Vec<Option<ResourceUsage>>,
    /// All bytes that the emulator delivered to each site, with headers and control messages.
    site_packet_bytes: Vec<u64>,
}

impl TrafficSnapshot {
    pub async fn take(deployment: &Deployment) -> Self {
        let wan = deployment.fleet.iter().filter_map(|fleet| fleet.wan.as_ref());
        let sites = wan.flat_map(|wan| (0..wan.get_site_count()).map(|site| wan.get_counters(site).received_bytes));
        Self {
            site_packet_bytes: sites.collect(),
            usages: deployment
                .fleet
                .iter()
                .flat_map(|fleet| &fleet.peers)
                .map(|peer| peer.measure_usage().ok())
                .collect(),
            peers: join_all(deployment.endpoints.iter().map(scrape_traffic)).await,
        }
    }

    /// Returns whether `peer` reported its counters.
    pub fn has_answered(&self, peer: usize) -> bool {
        self.peers[peer].is_some()
    }

    /// Returns the chunk bytes that `peer` received since `before`, or NaN if it did not answer.
    pub fn count_received_bytes(&self, before: &Self, peer: usize) -> f64 {
        self.peers[peer].zip(before.peers[peer]).map_or(f64::NAN, |(after, before)| after.received - before.received)
    }

    /// Prints the traffic since `before` in copies of `size` bytes.
    pub fn print_copies(&self, before: &Self, deployment: &Deployment, writer: usize, size: u64) {
        let size = size as f64;
        let mut samples = BTreeMap::<String, Vec<f64>>::new();
        let mut add_sample = |name: &str, value: f64| samples.entry(name.to_owned()).or_default().push(value);
        let mut site_bytes = BTreeMap::<&str, f64>::new();
        for (index, endpoint) in deployment.endpoints.iter().enumerate() {
            let role =
                if index == writer { "writer".to_owned() } else { format!("{:?}", endpoint.kind).to_lowercase() };
            if let (Some(after), Some(before)) = (self.peers[index], before.peers[index]) {
                add_sample(&format!("{role}: copies sent"), (after.sent - before.sent) / size);
                add_sample(&format!("{role}: the same in all messages"), (after.all_sent - before.all_sent) / size);
                *site_bytes.entry(&endpoint.site).or_default() += after.received_from_wan - before.received_from_wan;
            }
            if let (Some(Some(after)), Some(Some(before))) = (self.usages.get(index), before.usages.get(index)) {
                add_sample(
                    &format!("{role}: CPU seconds"),
                    after.cpu_time.saturating_sub(before.cpu_time).as_secs_f64(),
                );
                add_sample(&format!("{role}: peak RSS, MB"), after.peak_rss_bytes as f64 / 1e6);
            }
        }
        site_bytes.into_values().for_each(|bytes| add_sample("site: copies received from the WAN", bytes / size));
        for (after, before) in self.site_packet_bytes.iter().zip(&before.site_packet_bytes) {
            add_sample("site: the same in all packets", (after - before) as f64 / size);
        }
        for (name, values) in samples {
            let Percentiles { p50, max, .. } = values.into_iter().collect();
            println!("{name}: median {p50:.3}, max {max:.3}");
        }
    }
}

async fn scrape_traffic(endpoint: &Endpoint) -> Option<PeerTraffic> {
    let metrics = tokio::time::timeout(SCRAPE_TIMEOUT, endpoint.client.get_metrics()).await.ok()?.ok()?;
    Some(PeerTraffic {
        sent: sum_metric(&metrics, "meshdrive_chunk_sent_bytes_total")?,
        all_sent: sum_metric(&metrics, "meshdrive_network_sent_bytes_total")?,
        received: sum_metric(&metrics, "meshdrive_chunk_received_bytes_total")?,
        received_from_wan: sum_metric(&metrics, "meshdrive_chunk_received_bytes_total{scope=\"wan\"")?,
    })
}
