//! Each server counts the overwrites, renames and deletions of every peer, since it gets every head.
//!
//! A save only queues its head. journal/mass-changes.md has the alternatives.

mod detector;
mod reports;

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use meshdrive_consensus::heads::HeadChange;
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::entry::Entry;
use meshdrive_core::environment::{Environment, Method, Request, Table};
use meshdrive_core::ids::PeerId;
use meshdrive_core::record::Record;
use meshdrive_drive::Services;
use meshdrive_roster::RosterStore;
use parking_lot::Mutex;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use serde::{Deserialize, Serialize};

use self::detector::{Detector, KIND_NAMES, Series};

/// Has one row, this server's mass changes.
const MASS_CHANGES: Table = Table(141);
const COUNT_INTERVAL: Duration = Duration::from_millis(500);
/// Further heads of one interval are not counted.
const MAX_QUEUE_LENGTH: usize = 50_000;

/// The reply is empty unless the sender is an admin's peer.
#[derive(Serialize, Deserialize)]
struct ListRequest;

impl Request for ListRequest {
    const METHOD: Method = Method::LIST_MASS_CHANGES;
    type Reply = Vec<Series>;
}

/// Ends the mass changes of a peer. The reply is whether the sender is an admin's peer.
#[derive(Serialize, Deserialize)]
struct DismissRequest(PeerId);

impl Request for DismissRequest {
    const METHOD: Method = Method::DISMISS_MASS_CHANGES;
    type Reply = bool;
}

/// A head with a new version, the version before that, the time of its arrival, and whether it was pulled.
type QueuedHead = (Arc<CertifiedRecord>, Option<Entry>, i64, bool);

pub(crate) struct MassChangeCounter {
    environment: Environment,
    roster: Arc<RosterStore>,
    queue: Mutex<Vec<QueuedHead>>,
    detector: Mutex<Detector>,
}

/// An intent counts as its version, because the record that settles a move's source follows later.
fn get_newest_entry(record: &Record) -> Option<&Entry> {
    record.get_intent().map(|intent| &intent.entry).or(record.entry.as_ref())
}

impl MassChangeCounter {
    /// On a laptop it counts nothing.
    pub(crate) fn start(services: &Services) -> Arc<Self> {
        let environment = services.environment.clone();
        let mut detector = Detector::default();
        detector.series = environment.database.get_value(MASS_CHANGES, &[]).unwrap_or_default();
        let counter = Arc::new(Self {
            environment,
            roster: services.roster.clone(),
            queue: Mutex::default(),
            detector: detector.into(),
        });
        let environment = &counter.environment;
        if services.roster.get_topology().is_server(environment.peer_id) {
            let observer = Arc::downgrade(&counter);
            services.heads.add_change_observer(Box::new(move |change| {
                observer.upgrade().inspect(|counter| counter.queue_head(change));
            }));
            environment.serve(&counter, |counter, sender, ListRequest| {
                ready(if counter.is_admin(sender) { counter.detector.lock().series.clone() } else { Vec::new() })
            });
            environment.serve(&counter, |counter, sender, DismissRequest(peer)| ready(counter.dismiss(sender, peer)));
            environment.spawn(counter.clone().count_changes());
        }
        counter
    }

    fn is_admin(&self, peer: PeerId) -> bool {
        self.roster.check_current_admin(peer).is_ok()
    }

    fn queue_head(&self, &HeadChange { head, previous_head, is_pulled }: &HeadChange) {
        let previous = previous_head.and_then(|previous| get_newest_entry(previous));
        let is_new = get_newest_entry(head).map(|entry| entry.version) > previous.map(|entry| entry.version);
        if is_new && head.get_file_key().is_some_and(|file_key| !file_key.is_internal()) {
            let base = head.get_intent().map_or(previous, |_| head.entry.as_ref()).cloned();
            let (time_ns, mut queue) = (self.environment.runtime.get_wall_time_ns(), self.queue.lock());
            if queue.len() < MAX_QUEUE_LENGTH {
                queue.push((head.clone(), base, time_ns, is_pulled));
            }
        }
    }

    async fn count_changes(self: Arc<Self>) {
        loop {
            self.environment.sleep(COUNT_INTERVAL).await;
            let queue = std::mem::take(&mut *self.queue.lock());
            let mut detector = self.detector.lock();
            let mut is_changed = detector.remove_expired(self.environment.runtime.get_wall_time_ns());
            for (head, base, time_ns, is_pulled) in queue {
                let Some((file_key, entry)) = head.get_file_key().zip(get_newest_entry(&head)) else { continue };
                // A server that catches up pulls the ordinary work of days within seconds. One under load pulls a few heads.
                if !is_pulled || detector.has_rapid_series(entry.author, time_ns) {
                    is_changed |= detector.add_version(file_key, base.as_ref(), entry.clone(), time_ns);
                }
                detector.count_restored_file(base.as_ref(), entry, time_ns);
            }
            if is_changed {
                self.environment.database.put_value(MASS_CHANGES, [], &detector.series);
            }
        }
    }

    fn dismiss(&self, sender: PeerId, peer: PeerId) -> bool {
        let (is_admin, mut detector) = (self.is_admin(sender), self.detector.lock());
        if is_admin {
            detector.series.retain(|series| series.peer != peer);
            self.environment.database.put_value(MASS_CHANGES, [], &detector.series);
        }
        is_admin
    }

    /// Adds the counts of this server's mass changes. They name no path, since a metric has no access control.
    pub(crate) fn register_counts(&self, registry: &mut Registry) {
        let (counts, roster) = (Family::<[(&str, String); 3], Gauge>::default(), self.roster.get_roster());
        let all_series = &self.detector.lock().series;
        let help = "Mass changes that this server has seen, and no admin has dismissed";
        registry.register("mass_changes", help, ConstGauge::new(all_series.len() as i64));
        for series in all_series {
            let Some(peer) = roster.get_peer(series.peer) else { continue };
            for (kind, count) in KIND_NAMES.into_iter().zip(series.counts) {
                let member = roster.get_member(peer).name.clone();
                let labels = [("member", member), ("peer", peer.name.clone()), ("kind", kind.to_owned())];
                counts.get_or_create(&labels).inc_by(count as i64);
            }
        }
        registry.register("mass_change_operations", "Overwrites, renames and deletions in those", counts);
    }
}
