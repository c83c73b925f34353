//! Which servers are live, and under which boot IDs.
//!
//! Each server sends heartbeats to its site and to the first few servers of a shared ranking that answer: the
//! monitors. A reply lists the servers that the replier has heard from directly. So every report is at most second
//! hand, and a dead server cannot stay live by hearsay. A laptop takes the view of the servers that it polls.

mod suspicion;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use event_listener::Event;
use futures::future::join_all;
use meshdrive_consensus::membership::{BootHistories, Instability};
use meshdrive_core::codec::{hash_value, truncate_hash};
use meshdrive_core::environment::{Environment, MonotonicTime};
use meshdrive_core::ids::{BootId, PeerId};
use meshdrive_core::liveness::Liveness;
use meshdrive_roster::RosterStore;
use parking_lot::Mutex;

use self::suspicion::Suspicions;
use crate::gossip::messages::{Heartbeat, HeartbeatReply, LiveServers};
use crate::gossip::topology::ServerOrder;

const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// A contact expires after this many silent rounds. Counting rounds instead of time keeps a peer that was paused from
/// declaring all others dead.
const MAX_SILENT_ROUNDS: u32 = 4;
/// The view has no gap when any 2 servers fail.
const MONITOR_COUNT: usize = 3;
/// Silent servers after this many of the ranking get a heartbeat only once in `SILENT_SERVER_PERIOD` rounds. Otherwise
/// overloaded monitors would make every server send one to every other in each round.
const EAGER_RANK_COUNT: usize = 12;
const SILENT_SERVER_PERIOD: usize = 16;

/// A server that this peer has heard from directly.
struct Contact {
    boot_id: BootId,
    silent_rounds: u32,
    /// The servers that it reported as live.
    report: LiveServers,
    /// Rounds since it last confirmed `report`.
    report_age: u32,
    is_duplicate: bool,
}

#[derive(Default)]
struct State {
    contacts: BTreeMap<PeerId, Contact>,
    /// Digest of [`State::list_contacts`].
    contacts_digest: [u8; 8],
    /// The contacts and their reports, merged.
    view: LiveServers,
    view_revision: u64,
    down_since: BTreeMap<PeerId, MonotonicTime>,
    /// Has the boot ID of every message. Periodic samples of `view` can miss one of two periodic senders each time.
    boot_histories: BootHistories,
}

impl State {
    fn list_contacts(&self) -> LiveServers {
        self.contacts.iter().map(|(&server, contact)| (server, contact.boot_id)).collect()
    }
}

fn compute_digest(servers: &LiveServers) -> [u8; 8] {
    truncate_hash(hash_value("live servers", servers))
}

/// This peer's view of the servers. On a laptop it is empty until the [`crate::gossip::MetadataReader`] has reached a
/// server.
pub struct ServerLiveness {
    pub(crate) environment: Environment,
    roster: Arc<RosterStore>,
    topology: Mutex<Arc<ServerOrder>>,
    state: Mutex<State>,
    pub(crate) view_changes: Event,
    pub(crate) suspicions: Suspicions,
}

impl ServerLiveness {
    /// Starts the heartbeats if this peer is a server.
    pub fn start(environment: Environment, roster: Arc<RosterStore>) -> Arc<Self> {
        let topology = Mutex::new(Arc::new(ServerOrder::new(roster.get_topology())));
        let (state, view_changes, suspicions) = Default::default();
        let liveness = Arc::new(Self { environment, roster, topology, state, view_changes, suspicions });
        liveness.update_view(&mut liveness.state.lock());
        if liveness.get_topology().is_server(liveness.environment.peer_id) {
            liveness.environment.serve(&liveness, |liveness, sender, heartbeat| async move {
                liveness.handle_heartbeat(sender, heartbeat)
            });
            liveness.environment.serve(&liveness, |liveness, sender, report| async move {
                liveness.handle_report(sender, report);
            });
            liveness.environment.spawn(liveness.clone().send_heartbeats());
        } else {
            liveness.environment.spawn(liveness.clone().follow_roster());
        }
        liveness
    }

    pub(crate) fn get_topology(&self) -> Arc<ServerOrder> {
        let mut order = self.topology.lock();
        let topology = self.roster.get_topology();
        if !Arc::ptr_eq(&order.topology, &topology) {
            *order = Arc::new(ServerOrder::new(topology));
        }
        order.clone()
    }

    pub(crate) fn estimate_round_trip(&self, server: PeerId) -> Duration {
        self.roster.estimate_round_trip_time(server)
    }

    /// Returns a number that rises with each change of the view.
    pub(crate) fn get_view_revision(&self) -> u64 {
        self.state.lock().view_revision
    }

    pub(crate) fn get_view(&self) -> LiveServers {
        self.state.lock().view.clone()
    }

    /// Records a message from `server`, with the servers that it sees if they have changed.
    pub(crate) fn record_contact(&self, server: PeerId, boot_id: BootId, report: Option<LiveServers>) {
        let mut state = self.state.lock();
        let previous = state.contacts.remove(&server).filter(|contact| contact.boot_id == boot_id);
        let has_changed = previous.is_none() || report.is_some();
        let (report, report_age) = match (report, previous) {
            (None, Some(previous)) => (previous.report, previous.report_age),
            (report, _) => (report.unwrap_or_default(), 0),
        };
        let instability = state.boot_histories.observe_peer(server, Some(boot_id), self.environment.get_time());
        let is_duplicate = matches!(instability, Some((Instability::DuplicateIdentity, _)));
        state.contacts.insert(server, Contact { boot_id, silent_rounds: 0, report, report_age, is_duplicate });
        if has_changed {
            self.update_view(&mut state);
        }
    }

    /// Forgets what `server` has reported to this laptop.
    pub(crate) fn remove_contact(&self, server: PeerId) {
        let mut state = self.state.lock();
        if state.contacts.remove(&server).is_some() {
            self.update_view(&mut state);
        }
    }

    fn update_view(&self, state: &mut State) {
        let topology = self.get_topology();
        let contacts = state.list_contacts();
        state.contacts_digest = compute_digest(&contacts);
        let find_boot_id = |server: &PeerId| {
            let own_boot_id = (*server == self.environment.peer_id).then_some(&self.environment.boot_id);
            let find_report = || state.contacts.values().find_map(|contact| contact.report.get(server));
            Some((*server, *own_boot_id.or(contacts.get(server)).or_else(find_report)?))
        };
        let view: LiveServers = topology.monitor_ranking.iter().filter_map(find_boot_id).collect();
        let now = self.environment.get_time();
        state.down_since.retain(|server, _| !view.contains_key(server));
        for &server in topology.monitor_ranking.iter().filter(|server| !view.contains_key(server)) {
            state.down_since.entry(server).or_insert(now);
        }
        if view != state.view {
            state.view = view;
            state.view_revision += 1;
            self.view_changes.notify(usize::MAX);
        }
    }

    fn handle_heartbeat(&self, sender: PeerId, heartbeat: Heartbeat) -> HeartbeatReply {
        if self.get_topology().is_server(sender) {
            self.record_contact(sender, heartbeat.boot_id, None);
        }
        let state = self.state.lock();
        let contacts = (heartbeat.contacts_digest != state.contacts_digest).then(|| state.list_contacts());
        HeartbeatReply { boot_id: self.environment.boot_id, contacts }
    }

    /// A server reports a new server only once, and possibly before this laptop's roster has it.
    async fn follow_roster(self: Arc<Self>) {
        loop {
            let version = self.roster.get_roster().version;
            self.update_view(&mut self.state.lock());
            self.roster.wait_for_version(version + 1).await;
        }
    }

    async fn send_heartbeats(self: Arc<Self>) {
        for round_index in 0.. {
            for server in self.begin_round(round_index) {
                self.environment.spawn(self.clone().poll_server(server));
            }
            self.environment.sleep(HEARTBEAT_INTERVAL).await;
        }
    }

    /// Expires silent contacts, and returns the servers that get a heartbeat.
    ///
    /// Silent servers that rank above the monitors get one too. So the sides of a healed partition find each other,
    /// and a starting server tells its boot ID to all.
    fn begin_round(&self, round_index: usize) -> BTreeSet<PeerId> {
        let (topology, own_id) = (self.get_topology(), self.environment.peer_id);
        let mut state = self.state.lock();
        state.contacts.retain(|_, contact| {
            contact.silent_rounds += 1;
            contact.report_age += 1;
            if contact.report_age > MAX_SILENT_ROUNDS {
                contact.report.clear();
            }
            contact.silent_rounds <= MAX_SILENT_ROUNDS
        });
        self.update_view(&mut state);
        let mut targets = BTreeSet::from_iter(topology.home_servers.iter().copied());
        let mut monitor_count = 0;
        for (rank, &server) in topology.monitor_ranking.iter().filter(|&&server| server != own_id).enumerate() {
            let contact = state.contacts.get(&server);
            let is_due = match contact {
                // A slow site's link may be metered. Its monitors take turns, so one of them still answers in each round.
                Some(contact) => {
                    topology.is_home_well_connected
                        || round_index % MONITOR_COUNT == monitor_count
                        || contact.report.is_empty()
                        || contact.report_age as usize > MONITOR_COUNT
                }
                None => {
                    rank < EAGER_RANK_COUNT
                        || round_index == 0
                        || (round_index + rank).is_multiple_of(SILENT_SERVER_PERIOD)
                }
            };
            if is_due {
                targets.insert(server);
            }
            monitor_count += usize::from(contact.is_some());
            if monitor_count == MONITOR_COUNT {
                break;
            }
        }
        targets
    }

    /// Sends a heartbeat to `server`. If its report has changed, the monitors that have had no turn get one too.
    async fn poll_server(self: Arc<Self>, server: PeerId) {
        if self.send_heartbeat(server).await && !self.get_topology().is_home_well_connected {
            let has_old_report =
                |(_, contact): &(&PeerId, &Contact)| contact.report_age > 0 && !contact.report.is_empty();
            let monitors = Vec::from_iter(self.state.lock().contacts.iter().filter(has_old_report).map(|(&id, _)| id));
            join_all(monitors.into_iter().map(|monitor| self.send_heartbeat(monitor))).await;
        }
    }

    /// Returns whether the report of `server` has changed.
    async fn send_heartbeat(&self, server: PeerId) -> bool {
        let contacts_digest = match self.state.lock().contacts.get(&server) {
            Some(contact) => compute_digest(&contact.report),
            None => compute_digest(&LiveServers::new()),
        };
        let heartbeat = Heartbeat { boot_id: self.environment.boot_id, contacts_digest };
        let timeout = (HEARTBEAT_INTERVAL + self.estimate_round_trip(server)) * MAX_SILENT_ROUNDS;
        let Ok(reply) = self.environment.call(server, &heartbeat, timeout).await else { return false };
        let has_changed = reply.contacts.is_some();
        self.record_contact(server, reply.boot_id, reply.contacts);
        self.state.lock().contacts.entry(server).and_modify(|contact| contact.report_age = 0);
        has_changed
    }
}

impl Liveness for ServerLiveness {
    fn get_boot_id(&self, server: PeerId) -> Option<BootId> {
        self.state.lock().view.get(&server).copied()
    }

    fn get_downtime(&self, server: PeerId) -> Duration {
        let down_since = self.state.lock().down_since.get(&server).copied();
        down_since.map_or(Duration::ZERO, |since| self.environment.get_time().saturating_sub(since))
    }

    fn is_duplicate(&self, server: PeerId) -> bool {
        self.state.lock().contacts.get(&server).is_some_and(|contact| contact.is_duplicate)
    }

    fn is_suspect(&self, server: PeerId) -> bool {
        let now = self.environment.get_time();
        // Avoiding so many would only add classic rounds to the load that has delayed their replies.
        let is_caused_by_load = || {
            let max_count = (self.get_topology().monitor_ranking.len() / 3).max(MONITOR_COUNT - 1);
            self.environment.retry_budget.is_congested(now) && self.suspicions.list_suspects(now).len() > max_count
        };
        (self.suspicions.is_suspect(server, now) || self.environment.transport.is_unresponsive(server))
            && !is_caused_by_load()
    }
}
