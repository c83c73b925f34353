//! One peer's copy of the roster log.

mod discards;
mod exchange;
mod forks;
mod founding;
mod local_epochs;
mod rotations;
mod routing;
mod undone_changes;
mod volume_keys;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use event_listener::Event;
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::disk_mutex::DiskMutex;
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::environment::{Environment, Table, WriteBatch, wait_until};
use meshdrive_core::ids::{DirectoryId, KeyVersion, PeerId, PublicKey, RequestId, RosterVersion};
use meshdrive_core::record::{LogId, Record};
use meshdrive_core::roster::Roster;
use meshdrive_core::topology::Topology;
use parking_lot::{Mutex, RwLock};

pub use self::discards::DiscardedBranch;
use self::exchange::Exchange;
use self::undone_changes::UndoneBranches;
pub use self::undone_changes::{BranchId, Revocation, UndoneChange};
use crate::admission::check_admission;
use crate::change::RosterChange;
use crate::error::{RosterError, require};
use crate::genesis::{FirstRecord, Genesis, LogPrefix};
use crate::keys::KeyRing;
use crate::lost::LostStatement;
use crate::removal::Removal;
use crate::roles::check_admin;
use crate::state::LogState;
use crate::state::rules::{check_change, check_remaining_admin};
use crate::ticket::TicketTerms;

/// Big-endian slot to record, from slot 2.
const RECORDS: Table = Table(10);
/// Request ID to slot.
const REQUESTS: Table = Table(11);
/// Big-endian peer ID to [`LostStatement`].
const LOST_PEERS: Table = Table(12);
/// The most bytes in a page of several records: under 3 seconds on the slowest uplink, and within a guest's limit.
const PAGE_BYTES: usize = 1_000_000;

/// Stores the roster log, exchanges it with other peers, and unwraps this peer's drive keys.
pub struct RosterStore {
    environment: Environment,
    first: FirstRecord,
    /// Whether the log from which this peer started, which outlives its database, has only the first record.
    has_initial_genesis: bool,
    log: DiskMutex<LogState>,
    /// The roster of `log`, apart from it so that readers never wait for a verification.
    roster: RwLock<Arc<Roster>>,
    topology: Mutex<Arc<Topology>>,
    keys: Mutex<KeyRing>,
    lost_peers: DiskMutex<BTreeMap<PeerId, LostStatement>>,
    changes: Event,
    is_upgrade_required: AtomicBool,
    /// The log of the drive, if `log` is a fork of it.
    replacement_log: Mutex<Option<Genesis>>,
    undone_branches: Mutex<UndoneBranches>,
    known_digests: Mutex<local_epochs::KnownDigests>,
    exchange: Exchange,
}

impl RosterStore {
    /// Loads the records of `genesis` and of the database, and starts exchanging records with other peers.
    pub fn start(environment: Environment, genesis: &Genesis, grant_seed: SecretKey) -> Result<Arc<Self>, RosterError> {
        let (log, grants) = genesis.prefix.first.decode_state()?;
        let mut keys = KeyRing::new(log.roster.drive_id, environment.peer_id, grant_seed);
        if let Some(grant) = grants.get(environment.peer_id.0 as usize) {
            keys.set_grant(grant);
        }
        let statements = environment.database.scan_prefix::<LostStatement>(LOST_PEERS, &[], None, usize::MAX);
        let store = Arc::new(Self {
            topology: Mutex::new(Arc::new(Topology::new(log.roster.clone(), environment.peer_id))),
            environment,
            first: genesis.prefix.first.clone(),
            has_initial_genesis: genesis.prefix.later_records.is_empty(),
            roster: RwLock::new(log.roster.clone()),
            log: DiskMutex::new(log),
            keys: Mutex::new(keys),
            lost_peers: DiskMutex::new(
                statements.into_iter().map(|(_, statement)| (statement.peer, statement)).collect(),
            ),
            changes: Event::new(),
            is_upgrade_required: AtomicBool::new(false),
            replacement_log: Mutex::default(),
            undone_branches: Mutex::default(),
            known_digests: Mutex::default(),
            exchange: Exchange::default(),
        });
        store.load_records(genesis)?;
        store.add_local_epochs(store.list_local_epochs());
        store.load_undone_branches();
        store.start_exchange();
        Ok(store)
    }

    fn load_records(&self, genesis: &Genesis) -> Result<(), RosterError> {
        let mut log = self.log.lock();
        self.discard_forked_records(genesis);
        while let Some(record) = self.get_record(log.roster.version + 1) {
            Self::apply_record(&mut log, &mut self.keys.lock(), record)?;
        }
        for record in genesis.prefix.later_records.iter().skip(log.roster.version as usize - 1) {
            Self::apply_record(&mut log, &mut self.keys.lock(), record.clone())?;
            self.write_record(record);
        }
        self.complete_rotation(&genesis.prefix.later_records);
        self.abridge_rotations();
        self.publish_roster(&log);
        Ok(())
    }

    fn publish_roster(&self, log: &LogState) {
        *self.roster.write() = log.roster.clone();
        self.environment.authorizer.set_roster(log.roster.clone());
    }

    /// Returns the newest roster. Its records are already written, so a later database sync makes them durable.
    pub fn get_roster(&self) -> Arc<Roster> {
        self.roster.read().clone()
    }

    /// Returns whether this peer started from the drive's first roster. Otherwise the drive has run before, so an empty
    /// database does not mean that it is empty.
    pub fn has_initial_genesis(&self) -> bool {
        self.has_initial_genesis
    }

    /// Returns the index of the newest roster. It is the same `Arc` until the roster or a visit changes.
    pub fn get_topology(&self) -> Arc<Topology> {
        let mut topology = self.topology.lock();
        let (roster, visits) = (self.get_roster(), self.environment.transport.get_visits());
        if topology.roster.version != roster.version || topology.visits != visits {
            *topology = Arc::new(Topology::with_visits(roster, self.environment.peer_id, visits));
        }
        topology.clone()
    }

    /// Returns the measured round-trip time to `peer`, or else the one that the link classes suggest.
    pub fn estimate_round_trip_time(&self, peer: PeerId) -> Duration {
        if peer == self.environment.peer_id {
            return Duration::ZERO;
        }
        let measured_time = self.environment.transport.get_round_trip_time(peer);
        measured_time.unwrap_or_else(|| self.get_topology().estimate_round_trip_time(peer))
    }

    /// Returns the newest record. The record in slot 1 has no votes.
    pub fn get_head(&self) -> Arc<CertifiedRecord> {
        self.log.lock().head.clone()
    }

    /// Returns who will be removed once their servers are drained.
    pub fn get_pending_removal(&self) -> Removal {
        self.log.lock().pending_removal.clone()
    }

    /// Checks that `peer` may administer the drive now: it belongs to an admin, and is not being removed.
    pub fn check_current_admin(&self, peer: PeerId) -> Result<(), RosterError> {
        check_remaining_admin(&self.log.lock(), peer)
    }

    /// Returns each ticket that is neither spent nor revoked, with its number of uses. It may have expired.
    pub fn list_open_tickets(&self) -> Vec<(TicketTerms, u32)> {
        self.log.lock().tickets.list_open_tickets()
    }

    /// Returns the keys whose revocation ends every ticket for `member`, also those that the log does not list.
    pub fn list_ticket_keys(&self, member: &str) -> Vec<PublicKey> {
        self.log.lock().tickets.list_ticket_keys(member)
    }

    /// Returns the keys whose revocation ends the ticket with `terms`.
    pub fn list_revocation_keys(&self, terms: &TicketTerms) -> Vec<PublicKey> {
        self.log.lock().tickets.list_revocation_keys(terms)
    }

    /// Refuses a ticket that this peer knows to be spent or revoked.
    pub fn check_ticket(&self, terms: &TicketTerms) -> Result<(), RosterError> {
        let log = self.log.lock();
        log.tickets.check_ticket(&log.roster, terms)
    }

    /// Returns the record that produced roster `version`. An earlier rotation is abridged, and so has another hash.
    pub fn get_record(&self, version: RosterVersion) -> Option<Arc<CertifiedRecord>> {
        match version {
            1 => Some(self.first.record.clone()),
            _ => self.environment.database.get_value(RECORDS, &version.to_be_bytes()),
        }
    }

    /// Returns the records after `version`, or as many of them as fit in one message.
    pub fn list_records_after(&self, version: RosterVersion) -> Vec<Arc<CertifiedRecord>> {
        let database = &self.environment.database;
        let (mut records, mut byte_count) = (Vec::new(), 0);
        for slot in version.saturating_add(1)..=self.get_roster().version {
            let Some(value) = database.get(RECORDS, &slot.to_be_bytes()) else { break };
            byte_count += value.len();
            if byte_count > PAGE_BYTES && !records.is_empty() {
                break;
            }
            records.push(database.decode_value(&value));
        }
        records
    }

    /// Returns the log up to `version` in the form that a data directory holds.
    pub fn export_genesis(&self, version: RosterVersion) -> Result<Genesis, RosterError> {
        let later_records = (2..=version).map_while(|slot| self.get_record(slot)).collect();
        LogPrefix { first: self.first.clone(), later_records }.try_into()
    }

    /// Returns the record that decided `request_id`.
    pub fn find_request(&self, request_id: RequestId) -> Option<Arc<CertifiedRecord>> {
        self.get_record(self.environment.database.get_value(REQUESTS, &request_id.0)?)
    }

    /// Checks that `record` may get a vote as the successor of the head. The caller checks the writer's signature.
    pub fn validate_record(&self, record: &Record) -> Result<(), RosterError> {
        let log = self.log.lock();
        log.validate_record(record, &*self.environment.signer)?;
        let change = RosterChange::from_record(record)?;
        change.map_or(Ok(()), |change| check_admission(&log, record.writer, &change, &mut self.keys.lock()))
    }

    /// Checks that this peer may append `change` to the newest roster.
    pub fn validate_change(&self, change: &RosterChange) -> Result<(), RosterError> {
        let (log, writer) = (self.log.lock(), self.environment.peer_id);
        check_change(&log, writer, change, &*self.environment.signer)?;
        check_admission(&log, writer, change, &mut self.keys.lock())
    }

    /// Returns whether the log continues with a record that only a newer release can apply.
    pub fn is_upgrade_required(&self) -> bool {
        self.is_upgrade_required.load(Ordering::Relaxed)
    }

    /// Verifies and stores `record`, after fetching any missing predecessors from `source`.
    ///
    /// If `source` is this peer, the record was certified here and is sent to every site.
    pub async fn add_record(&self, record: Arc<CertifiedRecord>, source: PeerId) -> Result<(), RosterError> {
        require!(record.log == LogId::Roster, Invalid, "the record does not belong to the roster log");
        self.fetch_version(record.slot.saturating_sub(1), source, exchange::FETCH_TIMEOUT).await?;
        self.append_records(std::slice::from_ref(&record))?;
        if source == self.environment.peer_id {
            self.publish_record(record);
        }
        Ok(())
    }

    /// Waits until the roster is at least at `version`.
    pub async fn wait_for_version(&self, version: RosterVersion) -> Arc<Roster> {
        wait_until(&self.changes, || Some(self.get_roster()).filter(|roster| roster.version >= version)).await
    }

    /// Returns a version of the drive key, or `None` if this peer has no grant for it.
    pub fn get_drive_key(&self, key_version: KeyVersion) -> Option<SecretKey> {
        self.keys.lock().get_key(key_version)
    }

    /// Returns a key for `domain` that only this peer has. No rotation or recovery changes it.
    pub fn derive_local_key(&self, domain: &str) -> SecretKey {
        self.keys.lock().derive_local_key(domain)
    }

    /// Returns the key that hashes the names outside closed volumes.
    pub fn get_naming_key(&self) -> Option<SecretKey> {
        self.get_directory_naming_key(DirectoryId::ROOT)
    }

    /// Returns whether an admin has declared that `peer` is gone for good.
    pub fn is_lost(&self, peer: PeerId) -> bool {
        self.lost_peers.lock().contains_key(&peer)
    }

    /// Returns when one of `peers` is declared lost.
    pub async fn wait_for_lost_peer(&self, peers: &[PeerId]) {
        wait_until(&self.changes, || peers.iter().any(|&peer| self.is_lost(peer)).then_some(())).await;
    }

    /// Declares, as an admin, that `peers` are gone for good, and tells every server.
    pub fn declare_lost(&self, peers: &[PeerId]) -> Result<(), RosterError> {
        let Environment { peer_id, signer, .. } = &self.environment;
        let roster = self.get_roster();
        check_admin(&roster, *peer_id)?;
        let statements: Vec<_> =
            peers.iter().map(|&peer| LostStatement::sign(&roster, peer, *peer_id, &**signer)).collect();
        self.add_lost_statements(statements.clone());
        self.publish_lost_statements(statements);
        Ok(())
    }

    fn add_lost_statements(&self, statements: Vec<LostStatement>) {
        let roster = self.get_roster();
        for statement in statements {
            if !self.is_lost(statement.peer) && statement.is_valid(&roster, &*self.environment.signer) {
                self.environment.database.put_value(LOST_PEERS, statement.peer.0.to_be_bytes(), &statement);
                self.lost_peers.lock().insert(statement.peer, statement);
                self.changes.notify(usize::MAX);
            }
        }
    }

    /// Verifies and stores those of the consecutive `records` that are new.
    fn append_records(&self, records: &[Arc<CertifiedRecord>]) -> Result<(), RosterError> {
        let mut log = self.log.lock();
        let previous_version = log.roster.version;
        self.complete_rotation(records);
        let result = records.iter().filter(|record| record.slot > previous_version).try_for_each(|record| {
            self.check_witnesses(&log.roster, record)?;
            log.verify_record(record, &*self.environment.signer)?;
            Self::apply_record(&mut log, &mut self.keys.lock(), record.clone())?;
            self.write_record(record);
            Ok(())
        });
        self.abridge_rotations();
        self.is_upgrade_required.fetch_or(result == Err(RosterError::UpgradeRequired), Ordering::Relaxed);
        if log.roster.version > previous_version {
            self.publish_roster(&log);
            drop(log);
            self.changes.notify(usize::MAX);
            self.announce_version();
        }
        result
    }

    fn apply_record(log: &mut LogState, keys: &mut KeyRing, record: Arc<CertifiedRecord>) -> Result<(), RosterError> {
        let own_id = keys.get_own_id();
        let Some(change) = log.apply_record(record)? else { return Ok(()) };
        keys.set_key_version(log.roster.key_version);
        keys.add_volume_grants(change.list_key_grants());
        if let Some(rotation) = change.get_rotation() {
            keys.add_rotation(log.roster.version, rotation);
        } else if let RosterChange::Enrol(enrolment) = &change
            && log.roster.peers.last().is_some_and(|peer| peer.id == own_id && !log.roster.is_guest(peer.member))
        {
            keys.set_grant(&enrolment.grant);
        }
        Ok(())
    }

    fn write_record(&self, record: &CertifiedRecord) {
        let mut batch = WriteBatch::default();
        batch.put(RECORDS, record.slot.to_be_bytes(), record);
        batch.put(REQUESTS, record.request_id.0, &record.slot);
        self.environment.database.write(batch);
    }
}
