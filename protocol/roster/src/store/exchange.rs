//! Spreads roster records, lost-peer statements and local epochs.
//!
//! A new record goes from its proposer to well-connected relays, and from each relay to one server at each site.
//! Servers announce only the version number on their LAN, since a key rotation is large. Periodic checks repair losses.

mod branches;
mod guests;

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::select;
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::environment::{Method, Request};
use meshdrive_core::ids::{PeerId, RosterVersion};
use meshdrive_core::roster::{PeerKind, Roster, RosterPosition};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex as AsyncMutex;

use self::branches::Branches;
use self::guests::UnknownSender;
use super::RosterStore;
use super::local_epochs::LocalEpoch;
use super::routing::{list_dependents, select_partner, select_relays, select_site_servers};
use crate::error::{RosterError, require};
use crate::lost::LostStatement;
use crate::roles::get_current_peer;

/// Bounds a background fetch. One page of records crosses the slowest link well within it.
pub(super) const FETCH_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a fetch waits for one from another source, which probably brings the same records.
const HEDGE_DELAY: Duration = Duration::from_millis(50);
/// The mean time between a server's checks, and between a laptop's checks after a failed one.
const SHORT_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// The mean time between the checks of a laptop, and of a server whose link may be metered. Gossip compares a server's
/// roster too.
const LONG_CHECK_INTERVAL: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(super) struct Exchange {
    /// The newest version that this peer has sent to the relays.
    published_version: AtomicU64,
    /// Held by the oldest fetch in progress.
    fetch_lock: AsyncMutex<()>,
    /// Allows one fetch at a time from each source.
    source_locks: Mutex<BTreeMap<PeerId, Arc<AsyncMutex<()>>>>,
    branches: Branches,
    /// See [`RosterStore::list_excluding_servers`].
    excluding_servers: Mutex<BTreeSet<PeerId>>,
}

/// Asks for what the sender lacks.
#[derive(Serialize, Deserialize)]
pub(super) struct PullRequest {
    pub position: RosterPosition,
    lost_peers: Vec<PeerId>,
    pub recovery_count: usize,
    /// See [`RosterStore::find_incomplete_rotation`].
    incomplete_rotation: Option<RosterVersion>,
}

impl PullRequest {
    /// Asks for the records after `roster`.
    fn new(roster: &Roster) -> Self {
        let (position, recovery_count) = (roster.get_position(), roster.recovery_versions.len());
        Self { position, lost_peers: Vec::new(), recovery_count, incomplete_rotation: None }
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct PullReply {
    pub position: RosterPosition,
    /// Whether the log has another record at the position of the request. The reply then has no later records.
    pub is_forked: bool,
    pub records: Vec<Arc<CertifiedRecord>>,
    pub lost_statements: Vec<LostStatement>,
    /// All of them, unless the request has their digest.
    pub local_epochs: Vec<LocalEpoch>,
    /// A recovery that the sender lacks, although its log has passed that slot.
    pub missed_recovery: Option<Arc<CertifiedRecord>>,
}

impl Request for PullRequest {
    const METHOD: Method = Method::PULL_ROSTER;
    type Reply = Result<PullReply, UnknownSender>;
}

#[derive(Serialize, Deserialize)]
enum Notification {
    /// The receiver stores the record and sends it to every site.
    Relay(Arc<CertifiedRecord>),
    Record(Arc<CertifiedRecord>),
    Position(RosterPosition),
    Lost(Vec<LostStatement>),
}

impl Request for Notification {
    const METHOD: Method = Method::NOTIFY_ROSTER;
    type Reply = ();
}

impl RosterStore {
    pub(super) fn start_exchange(self: &Arc<Self>) {
        // Whoever certified the stored records has published them already.
        self.exchange.published_version.store(self.get_roster().version, Ordering::Relaxed);
        self.environment.serve(self, Self::handle_pull);
        self.environment.serve(self, Self::handle_notification);
        self.start_branch_checks();
        self.environment.spawn(self.clone().check_periodically());
        self.environment.spawn(self.clone().pull_from_refused_senders());
    }

    /// Returns a roster of at least `version`, fetching records from `source` if this peer lacks them.
    pub async fn fetch_version(
        &self,
        version: RosterVersion,
        source: PeerId,
        timeout: Duration,
    ) -> Result<Arc<Roster>, RosterError> {
        let roster = self.get_roster();
        if roster.version >= version {
            return Ok(roster);
        }
        let source_lock = self.exchange.source_locks.lock().entry(source).or_default().clone();
        // Boxed because nearly every handler awaits this function, and nearly always returns above.
        let fetch = Box::pin(async {
            let _source_guard = source_lock.lock().await;
            let _fetch_guard = self.environment.run_with_timeout(HEDGE_DELAY, self.exchange.fetch_lock.lock()).await;
            while self.get_roster().version < version {
                let source_version = self.pull_records(source, timeout).await?;
                require!(
                    source_version >= version,
                    Unavailable,
                    "peer {source} does not have roster version {version}"
                );
            }
            Ok(self.get_roster())
        });
        let arrival = pin!(self.wait_for_version(version).map(Ok));
        match self.environment.run_with_timeout(timeout, select(arrival, fetch)).await {
            Ok(result) => result.factor_first().0,
            Err(error) => Err(RosterError::Unavailable(format!("cannot fetch roster version {version}: {error}"))),
        }
    }

    /// Pulls once from `source`, unless `is_needed` no longer holds after the pulls from it that are under way.
    pub(super) async fn pull_if(
        &self,
        source: PeerId,
        timeout: Duration,
        is_needed: impl Fn() -> bool,
    ) -> Result<(), RosterError> {
        let source_lock = self.exchange.source_locks.lock().entry(source).or_default().clone();
        let pull = async {
            let _source_guard = source_lock.lock().await;
            if is_needed() { self.pull_records(source, timeout).await.map(drop) } else { Ok(()) }
        };
        let result = self.environment.run_with_timeout(timeout, pull).await;
        result.map_err(|error| RosterError::Unavailable(format!("cannot fetch the local epochs: {error}")))?
    }

    pub(super) fn create_pull_request(&self) -> PullRequest {
        PullRequest {
            incomplete_rotation: self.find_incomplete_rotation(),
            lost_peers: self.lost_peers.lock().keys().copied().collect(),
            ..PullRequest::new(&self.get_roster())
        }
    }

    /// Fetches one page of records from `source`, and returns the version that `source` has.
    async fn pull_records(&self, source: PeerId, timeout: Duration) -> Result<RosterVersion, RosterError> {
        let request = self.create_pull_request();
        let reply = self.environment.call(source, &request, timeout).await;
        let reply = reply.map_err(|error| RosterError::Unavailable(format!("cannot fetch the roster: {error}")))?;
        self.exchange.excluding_servers.lock().remove(&source);
        let reply = reply.map_err(|refusal| self.handle_refusal(source, refusal))?;
        self.apply_reply(&reply)?;
        self.add_lost_statements(reply.lost_statements);
        if reply.is_forked {
            return Err(self.report_contradiction(source));
        }
        self.check_position(reply.position, source)?;
        self.add_local_epochs(reply.local_epochs);
        if self.get_roster().version >= reply.position.version {
            self.add_known_digest(reply.position.local_epoch_digest);
        }
        let (old_version, source_version) = (request.position.version, reply.position.version);
        let has_progressed = source_version <= old_version || self.get_roster().version > old_version;
        require!(has_progressed, Unavailable, "peer {source} sent no record after roster version {old_version}");
        Ok(source_version)
    }

    pub(super) fn apply_reply(&self, reply: &PullReply) -> Result<(), RosterError> {
        self.resolve_fork(reply.missed_recovery.clone())?;
        self.append_records(&reply.records)
    }

    async fn handle_pull(self: Arc<Self>, sender: PeerId, request: PullRequest) -> Result<PullReply, UnknownSender> {
        let roster = self.get_roster();
        let has_other_epochs = request.position.local_epoch_digest != roster.epochs.get_local_digest();
        if request.position.version > roster.version || self.may_lack_local_epochs(request.position) {
            self.environment.spawn(self.clone().handle_notification(sender, Notification::Position(request.position)));
        }
        let is_forked = self.check_position(request.position, sender).is_err();
        let records = if is_forked { Vec::new() } else { self.list_records_after(request.position.version) };
        let is_missing = |statement: &&LostStatement| {
            !request.lost_peers.contains(&statement.peer) && get_current_peer(&roster, statement.peer).is_some()
        };
        let lost_statements = self.lost_peers.lock().values().filter(is_missing).cloned().collect();
        let rotation = request.incomplete_rotation.and_then(|slot| self.get_record(slot));
        Ok(PullReply {
            position: roster.get_position(),
            is_forked,
            records: rotation.into_iter().chain(records).collect(),
            lost_statements,
            local_epochs: if has_other_epochs { self.list_local_epochs() } else { Vec::new() },
            missed_recovery: self.find_missed_recovery(&request),
        })
    }

    async fn handle_notification(self: Arc<Self>, sender: PeerId, notification: Notification) {
        let result = match notification {
            Notification::Relay(record) => self.add_record(record.clone(), sender).await.map(|()| {
                let servers = select_site_servers(&self.get_topology(), self.environment.generate_u64());
                self.environment.notify(servers, &Notification::Record(record));
            }),
            Notification::Record(record) => self.add_record(record, sender).await,
            Notification::Position(position) => self.fetch_position(position, sender, FETCH_TIMEOUT).await.map(drop),
            Notification::Lost(statements) => return self.add_lost_statements(statements),
        };
        if let Err(error) = result {
            tracing::debug!(%sender, %error, "cannot apply a roster notification");
        }
    }

    pub(super) fn publish_record(&self, record: Arc<CertifiedRecord>) {
        if self.exchange.published_version.fetch_max(record.slot, Ordering::Relaxed) < record.slot {
            let relays = select_relays(&self.get_topology(), self.environment.generate_u64());
            self.environment.notify(relays, &Notification::Relay(record));
        }
    }

    pub(super) fn publish_lost_statements(&self, statements: Vec<LostStatement>) {
        let roster = self.get_roster();
        self.environment.notify(roster.iterate_servers().map(|server| server.id), &Notification::Lost(statements));
    }

    pub(super) fn announce_version(&self) {
        let topology = self.get_topology();
        self.environment.notify(list_dependents(&topology), &Notification::Position(topology.roster.get_position()));
    }

    async fn check_periodically(self: Arc<Self>) {
        let environment = &self.environment;
        let laptop_site = self
            .get_roster()
            .get_peer(environment.peer_id)
            .filter(|peer| peer.kind == PeerKind::Laptop)
            .map(|peer| peer.site);
        let mut preferred_site = laptop_site;
        loop {
            let partner = select_partner(&self.get_topology(), preferred_site, environment.generate_u64());
            let has_failed = match partner {
                Some(partner) => self.pull_all_records(partner).await.is_err(),
                None => false,
            };
            // Failed checks alternate between the sites, because no gateway relays for a laptop that it does not know.
            preferred_site = laptop_site.filter(|_| !has_failed || preferred_site.is_none());
            let limits_traffic = laptop_site.is_some() || !self.get_topology().is_well_connected(environment.peer_id);
            let interval = if limits_traffic && !has_failed { LONG_CHECK_INTERVAL } else { SHORT_CHECK_INTERVAL };
            environment.sleep(environment.generate_jitter(interval)).await;
        }
    }

    /// A sender that the local roster does not allow may have joined, or been promoted, in a newer one.
    async fn pull_from_refused_senders(self: Arc<Self>) {
        loop {
            let sender = self.environment.authorizer.wait_for_refused_sender().await;
            // The request waits no longer than this. A failure leaves it to the periodic check.
            _ = self.environment.run_with_timeout(SHORT_CHECK_INTERVAL, self.pull_all_records(sender)).await;
        }
    }

    /// Fetches every record that `source` has.
    pub async fn pull_all_records(&self, source: PeerId) -> Result<(), RosterError> {
        while self.pull_records(source, FETCH_TIMEOUT).await? > self.get_roster().version {}
        Ok(())
    }
}
