//! What a colleague at the same site, and a server at another site, see of an upload.

use std::pin::pin;
use std::time::Duration;

use anyhow::Result;
use tokio::task::JoinSet;
use tokio::time::{Instant, interval, sleep};

use super::{SERVERS_PER_SITE, WRITER_SITE};
use crate::client::Client;
use crate::fleet::Peer;
use crate::statistics::Percentiles;

/// The median save of an office.
pub(super) const SAVE_BYTES: usize = 10_000;
const QUIET_PROBE_COUNT: u32 = 40;
/// On an idle link the probes follow each other this closely, or at their usual interval if that is shorter.
const QUIET_INTERVAL: Duration = Duration::from_millis(500);
const LIVENESS_INTERVAL: Duration = Duration::from_millis(500);
const LEASE_PATH: &str = "office/leased";
const LEASE_TTL: Duration = Duration::from_secs(60);

/// The results of one period.
#[derive(Clone, Copy, Debug, Default)]
pub struct ProbeResults {
    /// The latencies of small saves, in milliseconds. A failure is infinite.
    pub saves: Percentiles,
    /// The same for lease renewals.
    pub renewals: Percentiles,
    /// How often a server of another site did not count every server of the uploading site as live.
    pub missed_liveness_count: usize,
}

pub(super) struct Prober {
    colleague: Client,
    observer: Client,
    /// The interval between probes and the epoch of the renewed lease, if probes are sent.
    schedule: Option<(Duration, u64)>,
}

impl Prober {
    pub(super) async fn start(colleague: &Peer, observer: &Peer, probe_interval: Option<Duration>) -> Result<Self> {
        let mut schedule = None;
        if let Some(probe_interval) = probe_interval {
            colleague.client.create(LEASE_PATH, "").await?;
            schedule = Some((probe_interval, colleague.client.acquire_lease(LEASE_PATH, LEASE_TTL).await?.lease_epoch));
        }
        Ok(Self { colleague: colleague.client.clone(), observer: observer.client.clone(), schedule })
    }

    pub(super) async fn measure_quiet(&self) -> ProbeResults {
        let schedule = self.schedule.map(|(interval, lease_epoch)| (interval.min(QUIET_INTERVAL), lease_epoch));
        let duration = schedule.map_or(Duration::ZERO, |(interval, _)| interval * QUIET_PROBE_COUNT);
        Self { schedule, colleague: self.colleague.clone(), observer: self.observer.clone() }
            .measure_during(sleep(duration))
            .await
    }

    pub(super) async fn measure_during(&self, operation: impl Future) -> ProbeResults {
        let (mut operation, mut saves, mut renewals) = (pin!(operation), JoinSet::new(), JoinSet::new());
        let (probe_interval, lease_epoch) = self.schedule.unwrap_or((LIVENESS_INTERVAL, 0));
        let (mut probe_ticks, mut liveness_ticks) = (interval(probe_interval), interval(LIVENESS_INTERVAL));
        let mut liveness_checks = JoinSet::new();
        loop {
            tokio::select! {
                biased;
                _ = &mut operation => break,
                start_time = probe_ticks.tick(), if self.schedule.is_some() => {
                    let content = Vec::from_iter(rand::random_iter::<u8>().take(SAVE_BYTES));
                    let save = self.colleague.create(&format!("office/{:016x}", rand::random::<u64>()), content);
                    saves.spawn(measure_latency(start_time, save.into_future()));
                    let renewal = self.colleague.renew_lease(LEASE_PATH, lease_epoch);
                    renewals.spawn(measure_latency(start_time, renewal.into_future()));
                }
                _ = liveness_ticks.tick() => drop(liveness_checks.spawn(self.observer.get_status().into_future())),
            }
        }
        let statuses = liveness_checks.join_all().await.into_iter().flatten();
        let live_counts = statuses.map(|status| status.extra["sites"][WRITER_SITE]["live_server_count"].as_u64());
        ProbeResults {
            saves: saves.join_all().await.into_iter().collect(),
            renewals: renewals.join_all().await.into_iter().collect(),
            missed_liveness_count: live_counts.filter(|&count| count != Some(SERVERS_PER_SITE as u64)).count(),
        }
    }
}

async fn measure_latency<T, E>(start_time: Instant, call: impl Future<Output = Result<T, E>>) -> f64 {
    if call.await.is_ok() { start_time.elapsed().as_secs_f64() * 1e3 } else { f64::INFINITY }
}
