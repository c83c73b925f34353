//! The metrics of a peer's health and of its saves.

use std::sync::Arc;
use std::time::Instant;

use meshdrive_core::ids::PeerId;
use meshdrive_core::interface::{DriveError, DriveResult};
use meshdrive_core::liveness::Liveness;
use meshdrive_core::roster::PeerKind;
use meshdrive_core::signing::Signer;
use prometheus_client::encoding::text;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use crate::Node;

/// The duration of a longer save depends mostly on its length.
const MAX_SMALL_SAVE_BYTES: u64 = 1 << 20;

pub(crate) struct SaveMetrics {
    durations: Family<[(&'static str, &'static str); 1], Histogram>,
    failures: Counter,
}

impl SaveMetrics {
    pub(crate) fn register(registry: &mut Registry) -> Self {
        let create_histogram: fn() -> Histogram = || Histogram::new(exponential_buckets(0.005, 2.0, 16));
        let metrics = Self { durations: Family::new_with_constructor(create_histogram), failures: Counter::default() };
        let help = "Duration of successful saves; small ones have a body of at most 1 MiB";
        registry.register("save_duration_seconds", help, metrics.durations.clone());
        registry.register("failed_saves", "Saves that the drive could not complete", metrics.failures.clone());
        metrics
    }

    /// Runs `save`, whose body has `length` bytes if that is known.
    pub(crate) async fn time_save<T>(
        &self,
        length: Option<u64>,
        save: impl Future<Output = DriveResult<T>>,
    ) -> DriveResult<T> {
        use DriveError::{CatchingUp, NoSpace, OutcomeUnknown, Overloaded, Unavailable};
        let size = length.map_or("unknown", |length| if length <= MAX_SMALL_SAVE_BYTES { "small" } else { "large" });
        let (start_time, result) = (Instant::now(), save.await);
        match &result {
            Ok(_) => self.durations.get_or_create(&[("size", size)]).observe(start_time.elapsed().as_secs_f64()),
            Err(CatchingUp { .. } | NoSpace { .. } | OutcomeUnknown | Overloaded { .. } | Unavailable { .. }) => {
                self.failures.inc();
            }
            Err(_) => {}
        }
        result
    }
}

/// The peers whose disks were full in the last survey.
#[derive(Default)]
pub(crate) struct FullPeers {
    pub peers: parking_lot::Mutex<Vec<PeerId>>,
    /// Held while a scrape's survey runs.
    survey_lock: Arc<tokio::sync::Mutex<()>>,
}

impl Node {
    /// Returns the result of the last survey, and begins one for the next scrape.
    ///
    /// A survey asks every server. So a laptop only repeats one in which its `status` has found full disks.
    fn list_full_peers(&self) -> Vec<PeerId> {
        let needs_survey = self.directory.config.kind == PeerKind::Server || !self.full_peers.peers.lock().is_empty();
        if needs_survey && let Ok(guard) = self.full_peers.survey_lock.clone().try_lock_owned() {
            let (full_peers, repair) = (self.full_peers.clone(), self.repair.clone());
            self.environment.spawn(async move {
                let survey = repair.survey_replicas().await;
                *full_peers.peers.lock() = survey.full_peers;
                drop(guard);
            });
        }
        self.full_peers.peers.lock().clone()
    }

    /// Returns all metrics in the Prometheus text format. It waits for no other peer, so it answers at once in any outage.
    pub(crate) fn encode_metrics(&self) -> String {
        let (roster, disk) = (self.roster.get_roster(), self.store.get_health());
        let unreachable_count = roster.iterate_servers().filter(|server| !self.liveness.is_live(server.id)).count();
        let own_server_site = roster.iterate_servers().find(|it| it.id == self.directory.peer_id).map(|it| it.site);
        let is_ready = self.check_readiness(&roster, &self.list_full_peers()).0;
        let mut gauges = Registry::with_prefix("meshdrive");
        let rows = [
            ("ready", "1 if this peer can read and save", is_ready.into()),
            ("unreachable_servers", "Servers that this peer cannot reach", unreachable_count as u64),
            ("disk_available_bytes", "Space on this peer for further replicas and pins", disk.available_bytes),
            ("disk_retained_bytes", "Replicas and pins on this peer", disk.retained_bytes),
        ];
        let help = "Versions on this server that were on fewer than 3 reachable hosts at its last count";
        let deficit = self.repair.count_under_replicated().map(|count| ("under_replicated_versions", help, count));
        for (name, help, value) in rows.into_iter().chain(deficit) {
            gauges.register(name, help, ConstGauge::new(i64::try_from(value).unwrap_or(i64::MAX)));
        }
        let [single_site_bytes, single_site_ages]: [Family<[(&str, String); 1], Gauge>; 2] = Default::default();
        for (volume, report) in self.repair.list_own_home_reports() {
            let volume = roster.get_volume(volume).filter(|it| it.home.map(|home| home.site) == own_server_site);
            let volume = volume.filter(|_| report.has_single_site_figures());
            let Some(labels) = volume.map(|volume| [("volume", volume.name.clone())]) else { continue };
            single_site_bytes.get_or_create(&labels).set(i64::try_from(report.single_site_bytes).unwrap_or(i64::MAX));
            single_site_ages.get_or_create(&labels).set(report.oldest_single_site_age.as_secs() as i64);
        }
        let help = "This server's part of a home's bytes that exist only at its site";
        gauges.register("single_site_bytes", help, single_site_bytes);
        gauges.register("oldest_single_site_seconds", "Age of the oldest save among those bytes", single_site_ages);
        self.mass_changes.register_counts(&mut gauges);
        let verification_count = ConstCounter::new(self.directory.identity.get_verification_count());
        gauges.register(
            "signature_verifications",
            "Ed25519 signatures that this peer has verified",
            verification_count,
        );
        let mut output = String::new();
        text::encode_registry(&mut output, &gauges)
            .and_then(|()| text::encode(&mut output, &self.metrics))
            .expect("writing to a String cannot fail");
        output
    }
}
