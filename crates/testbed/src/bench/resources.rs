//! Each peer's memory, CPU and traffic during the measurement.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::StreamExt;
use meshdrive_wan::SiteCounters;

use crate::client::sum_metric;
use crate::deployment::{Deployment, Endpoint};
use crate::fleet::ResourceUsage;
use crate::record::Timestamp;
use crate::statistics::Percentiles;

const SCRAPE_CONCURRENCY: usize = 16;
/// A paused peer never answers.
const SCRAPE_TIMEOUT: Duration = Duration::from_secs(2);
const TRAFFIC_SCOPES: [&str; 2] = ["lan", "wan"];

/// Counters at one time. Only the traffic is known for peers on other machines.
pub(super) struct ResourceSnapshot {
    time: Timestamp,
    usages: Vec<Option<ResourceUsage>>,
    /// For each peer, the chunk bytes sent in each of `TRAFFIC_SCOPES`.
    sent_bytes: Vec<[f64; 2]>,
    sites: Vec<SiteCounters>,
}

impl ResourceSnapshot {
    pub async fn take(deployment: &Deployment) -> Self {
        let peers = deployment.fleet.iter().flat_map(|fleet| &fleet.peers);
        let wan = deployment.fleet.iter().filter_map(|fleet| fleet.wan.as_ref());
        Self {
            time: Timestamp::now(),
            usages: peers.map(|peer| peer.measure_usage().ok()).collect(),
            sites: wan.flat_map(|wan| (0..wan.get_site_count()).map(|site| wan.get_counters(site))).collect(),
            sent_bytes: futures::stream::iter(&deployment.endpoints)
                .map(scrape_sent_bytes)
                .buffered(SCRAPE_CONCURRENCY)
                .collect()
                .await,
        }
    }

    /// Returns each figure's distribution over peers or sites. A peer that restarted since `before` is left out.
    pub fn summarize_since(&self, before: &Self, deployment: &Deployment) -> BTreeMap<String, Percentiles> {
        let seconds = (self.time - before.time).as_secs_f64();
        let mut samples: BTreeMap<String, Vec<f64>> = BTreeMap::new();
        let mut add_sample =
            |name: String, value: f64| samples.entry(name).or_default().extend((value >= 0.0).then_some(value));
        for (index, endpoint) in deployment.endpoints.iter().enumerate() {
            let kind = format!("{:?}", endpoint.kind).to_lowercase();
            if let (Some(Some(usage)), Some(Some(earlier))) = (self.usages.get(index), before.usages.get(index)) {
                let cpu_seconds = usage.cpu_time.as_secs_f64() - earlier.cpu_time.as_secs_f64();
                add_sample(format!("{kind} CPU, % of a core"), 100.0 * cpu_seconds / seconds);
                add_sample(format!("{kind} peak RSS, MB"), usage.peak_rss_bytes as f64 / 1e6);
            }
            for (scope_index, scope) in TRAFFIC_SCOPES.iter().enumerate() {
                let bytes = self.sent_bytes[index][scope_index] - before.sent_bytes[index][scope_index];
                add_sample(format!("{kind} chunks sent on {scope}, KB/s"), bytes / 1e3 / seconds);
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
                "site queue overflows, packets".to_owned(),
                (site.overflowed_packets - earlier.overflowed_packets) as f64,
            );
            add_sample("site emulator error, mean ms".to_owned(), lateness_ms / packet_count);
        }
        samples.into_iter().map(|(name, values)| (name, values.into_iter().collect())).collect()
    }
}

async fn scrape_sent_bytes(endpoint: &Endpoint) -> [f64; 2] {
    let Ok(Ok(metrics)) = tokio::time::timeout(SCRAPE_TIMEOUT, endpoint.client.get_metrics()).await else {
        return [f64::NAN; 2];
    };
    TRAFFIC_SCOPES.map(|scope| {
        sum_metric(&metrics, &format!("meshdrive_chunk_sent_bytes_total{{scope=\"{scope}\"")).unwrap_or(0.0)
    })
}
