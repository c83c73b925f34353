//! Each peer's memory, CPU and traffic during the measurement.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::StreamExt;

use crate::client::sum_metric;
use crate::deployment::{Deployment, Endpoint};
use crate::fleet::ResourceUsage;
use crate::record::Timestamp;
use crate::statistics::Percentiles;
use crate::wan::SiteCounters;

const SCRAPE_CONCURRENCY: usize = 16;
/// A paused peer never answers.
const SCRAPE_TIMEOUT: Duration = Duration::from_secs(2);
/// The name of each traffic figure, its Prometheus counter, and the counter's value for one unit.
const TRAFFIC_COUNTERS: [(&str, &str, f64); 5] = [
    ("chunks sent on lan, KB/s", "meshdrive_chunk_sent_bytes_total{scope=\"lan\"", 1e3),
    ("chunks sent on wan, KB/s", "meshdrive_chunk_sent_bytes_total{scope=\"wan\"", 1e3),
    ("payload sent, KB/s", "meshdrive_network_sent_bytes_total", 1e3),
    ("payload received, KB/s", "meshdrive_network_received_bytes_total", 1e3),
    ("requests sent/s", "meshdrive_network_sent_requests_total", 1.0),
];
const TIMER_PROBE_INTERVAL: Duration = Duration::from_millis(20);

/// Returns the distribution of each figure over the next `duration`.
///
/// That includes how late this process's timers fire. An overloaded load generator inflates every latency by as much.
pub(super) async fn measure_resources(deployment: &Deployment, duration: Duration) -> BTreeMap<String, Percentiles> {
    let end_time = Timestamp::now() + duration;
    let before = ResourceSnapshot::take(deployment).await;
    let mut timer_delays = Vec::new();
    while Timestamp::now() < end_time {
        let due_time = Timestamp::now() + TIMER_PROBE_INTERVAL;
        // A spawned task waits in the same run queues as the requests do.
        let _ = tokio::spawn(tokio::time::sleep(TIMER_PROBE_INTERVAL)).await;
        timer_delays.push(Timestamp::now().count_ms_since(due_time));
    }
    let mut resources = ResourceSnapshot::take(deployment).await.summarize_since(&before, deployment);
    resources.insert("load generator timer delay, ms".to_owned(), timer_delays.into_iter().collect());
    resources
}

/// Counters at one time. Only the traffic is known for peers on other machines.
struct ResourceSnapshot {
    time: Timestamp,
    usages: Vec<Option<ResourceUsage>>,
    /// For each peer, the values of `TRAFFIC_COUNTERS`.
    traffic: Vec<[f64; TRAFFIC_COUNTERS.len()]>,
    sites: Vec<SiteCounters>,
}

impl ResourceSnapshot {
    async fn take(deployment: &Deployment) -> Self {
        let peers = deployment.fleet.iter().flat_map(|fleet| &fleet.peers);
        let wan = deployment.fleet.iter().filter_map(|fleet| fleet.wan.as_ref());
        Self {
            time: Timestamp::now(),
            usages: peers.map(|peer| peer.measure_usage().ok()).collect(),
            sites: wan.flat_map(|wan| (0..wan.get_site_count()).map(|site| wan.get_counters(site))).collect(),
            traffic: futures::stream::iter(&deployment.endpoints)
                .map(scrape_traffic)
                .buffered(SCRAPE_CONCURRENCY)
                .collect()
                .await,
        }
    }

    /// Returns each figure's distribution over peers or sites. A peer that restarted since `before` is left out.
    fn summarize_since(&self, before: &Self, deployment: &Deployment) -> BTreeMap<String, Percentiles> {
        let seconds = (self.time - before.time).as_secs_f64();
        let mut samples: BTreeMap<String, Vec<f64>> = BTreeMap::new();
        let mut add_sample =
            |name: String, value: f64| samples.entry(name).or_default().extend((value >= 0.0).then_some(value));
        for (index, endpoint) in deployment.endpoints.iter().enumerate() {
            let kind = format!("{:?}", endpoint.kind).to_lowercase();
            if let (Some(Some(usage)), Some(Some(earlier))) = (self.usages.get(index), before.usages.get(index)) {
                let cpu_seconds = usage.cpu_time.as_secs_f64() - earlier.cpu_time.as_secs_f64();
                add_sample(format!("{kind} CPU, % of a core"), 100.0 * cpu_seconds / seconds);
                add_sample(format!("{kind} RSS, MB"), usage.rss_bytes as f64 / 1e6);
                add_sample(format!("{kind} peak RSS, MB"), usage.peak_rss_bytes as f64 / 1e6);
            }
            for (counter_index, (name, _, unit)) in TRAFFIC_COUNTERS.iter().enumerate() {
                let increase = self.traffic[index][counter_index] - before.traffic[index][counter_index];
                add_sample(format!("{kind} {name}"), increase / unit / seconds);
            }
        }
        for (site, earlier) in self.sites.iter().zip(&before.sites) {
            let lateness_ms = (site.total_lateness - earlier.total_lateness).as_secs_f64() * 1e3;
            let packet_count = (site.received_packets - earlier.received_packets) as f64;
            add_sample(
                "site sent in all, KB/s".to_owned(),
                (site.sent_bytes - earlier.sent_bytes) as f64 / 1e3 / seconds,
            );
            add_sample(
                "site received in all, KB/s".to_owned(),
                (site.received_bytes - earlier.received_bytes) as f64 / 1e3 / seconds,
            );
            add_sample(
                "site queue overflows, packets".to_owned(),
                (site.overflowed_packets - earlier.overflowed_packets) as f64,
            );
            add_sample("site emulator error, mean ms".to_owned(), lateness_ms / packet_count);
        }
        samples.into_iter().map(|(name, values)| (name, values.into_iter().collect())).collect()
    }
}

async fn scrape_traffic(endpoint: &Endpoint) -> [f64; TRAFFIC_COUNTERS.len()] {
    let Ok(Ok(metrics)) = tokio::time::timeout(SCRAPE_TIMEOUT, endpoint.client.get_metrics()).await else {
        return [f64::NAN; _];
    };
    TRAFFIC_COUNTERS.map(|(_, counter, _)| sum_metric(&metrics, counter).unwrap_or(0.0))
}
