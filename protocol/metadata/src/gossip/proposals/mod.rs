//! Tells the sites about a write while it commits.
//!
//! The proposer sends its record, and each acceptor its synced vote, to one server of each well-connected site: the
//! file's *assembler* there. A quorum of votes is the certificate, so a site has the new head when the proposer does,
//! half a round trip before the announcement. The record itself lets the file's next appender build on it early.
//!
//! Every message here may be lost or skipped: the proposer's announcement follows in any case.

mod table;

use std::sync::Arc;
use std::time::Duration;

use hashlink::LruCache;
use meshdrive_consensus::heads::HeadChange;
use meshdrive_consensus::paxos::ProposedWrite;
use meshdrive_core::certificate::{CertifiedRecord, SignedVote};
use meshdrive_core::codec::encode;
use meshdrive_core::disk_mutex::DiskMutex;
use meshdrive_core::entry::EntryKind;
use meshdrive_core::environment::{Method, MonotonicTime, Request, wait_until};
use meshdrive_core::ids::{Ballot, FileKey, PeerId, Slot};
use meshdrive_core::record::{LogId, RecordKind, SignedRecord};
use meshdrive_core::volumes::Scope;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use self::table::ProposalTable;
use crate::gossip::context::{Context, FileSignals};
use crate::gossip::messages::{Announce, Forwarding};

/// A record goes to each site 6 more times. Longer ones, which are large batches, wait for their announcement.
const MAX_RECORD_BYTES: usize = 8 << 10;
/// Each new head other than a no-op counts as this much load, so the messages stop above 200 writes a second in the whole drive.
const LOAD_PER_HEAD: Duration = Duration::from_millis(5);
/// The load that a burst may accumulate before the messages stop. They resume as long after an overload.
const MAX_LOAD: Duration = Duration::from_millis(500);
/// Between sites that are closer than this, the messages cost more time than they save.
const MIN_ROUND_TRIP: Duration = Duration::from_millis(10);
/// How long an assembler holds an [`AwaitProposal`].
const HOLD_TIME: Duration = Duration::from_millis(500);
/// In a large fleet, a proposal leaves its site only this soon after the file's last head. Other files rarely have a
/// waiting appender, and that gets the record half a round trip later, with the first vote.
const BUSY_FILE_PERIOD: Duration = Duration::from_secs(10);
/// The heads of that period at the highest rate that has direct votes.
const MAX_BUSY_FILES: usize = (BUSY_FILE_PERIOD.as_millis() / LOAD_PER_HEAD.as_millis()) as usize;

#[derive(Serialize, Deserialize)]
enum Stage {
    /// From the proposer to its own site's assembler, which sends it to the others.
    Submitted,
    Proposed,
    Voted(Box<SignedVote>),
}

/// Reports the progress of a commit to an assembler.
#[derive(Serialize, Deserialize)]
struct ProposalUpdate {
    record: SignedRecord,
    ballot: Ballot,
    stage: Stage,
}

impl Request for ProposalUpdate {
    const METHOD: Method = Method::UPDATE_PROPOSAL;
    type Reply = ();
}

/// Asks an assembler for the newest proposed or decided record after `known_slot`.
#[derive(Serialize, Deserialize)]
struct AwaitProposal {
    file_key: FileKey,
    known_slot: Slot,
}

impl Request for AwaitProposal {
    const METHOD: Method = Method::AWAIT_PROPOSAL;
    type Reply = Option<SignedRecord>;
}

/// One live server of each site, for one file.
#[derive(Default)]
struct SiteServers {
    /// Those of the well-connected sites.
    assemblers: Vec<PeerId>,
    /// Those of the other sites. Each gets the finished certificate from one assembler.
    slow_servers: Vec<PeerId>,
}

pub(crate) struct ProposalExchange {
    context: Arc<Context>,
    table: DiskMutex<ProposalTable>,
    signals: FileSignals,
    /// When the load of the recent heads will have drained.
    idle_time: Mutex<MonotonicTime>,
    /// On a server, when the most recently changed files got their heads.
    change_times: Option<Mutex<LruCache<FileKey, MonotonicTime>>>,
}

impl ProposalExchange {
    pub fn start(context: &Arc<Context>, is_server: bool) -> Arc<Self> {
        let (table, idle_time) = Default::default();
        let (signals, change_times) = (FileSignals::new(), is_server.then(|| LruCache::new(MAX_BUSY_FILES).into()));
        let exchange = Arc::new(Self { context: context.clone(), table, signals, idle_time, change_times });
        let weak_exchange = Arc::downgrade(&exchange);
        context.heads.add_change_observer(Box::new(move |change| {
            if let Some(exchange) = weak_exchange.upgrade() {
                exchange.handle_change(change);
            }
        }));
        if is_server {
            context.environment.serve(&exchange, |exchange, sender, update| async move {
                exchange.handle_update(sender, update).await;
            });
            context.environment.serve(&exchange, |exchange, _, request| exchange.hold_request(request));
        }
        exchange
    }

    /// See [`crate::gossip::MetadataReader::wait_for_proposal`].
    pub async fn wait_for_proposal(&self, file_key: FileKey, known_slot: Slot) -> Option<SignedRecord> {
        let Context { environment, roster, .. } = &*self.context;
        let assembler = self.find_home_assembler(&self.choose_servers(file_key)?)?;
        let record =
            environment.call(assembler, &AwaitProposal { file_key, known_slot }, HOLD_TIME * 2).await.ok()??;
        let is_requested = record.log == LogId::File(file_key) && record.slot > known_slot;
        (is_requested && record.verify(&roster.get_roster(), &*environment.signer).is_ok()).then_some(record)
    }

    /// Returns `None` while the drive is too busy or its sites are too close for the messages to pay, and for a file
    /// in a home, whose votes reach its writer on the LAN.
    fn choose_servers(&self, file_key: FileKey) -> Option<SiteServers> {
        let Context { environment, liveness, .. } = &*self.context;
        if environment.get_remaining_time(*self.idle_time.lock()) > MAX_LOAD || self.is_in_home(file_key) {
            return None;
        }
        let (topology, mut chosen) = (liveness.get_topology(), SiteServers::default());
        for servers in topology.iterate_server_groups() {
            match self.context.choose_server(servers, file_key) {
                Some(server) if topology.well_connected_servers.contains(&server) => chosen.assemblers.push(server),
                server => chosen.slow_servers.extend(server),
            }
        }
        let is_distant = |&server: &PeerId| liveness.estimate_round_trip(server) >= MIN_ROUND_TRIP;
        chosen.assemblers.iter().chain(&chosen.slow_servers).any(is_distant).then_some(chosen)
    }

    fn is_in_home(&self, file_key: FileKey) -> bool {
        self.context.roster.get_roster().get_directory_scope(file_key.directory) != Scope::HashShards
    }

    /// Returns whether the other sites should get a proposal for `file_key` before its votes.
    fn is_proposal_shared(&self, file_key: FileKey) -> bool {
        let change_time = self.change_times.as_ref().and_then(|times| times.lock().peek(&file_key).copied());
        !self.context.liveness.get_topology().is_large_fleet()
            || change_time.is_some_and(|time| self.context.environment.get_time() < time + BUSY_FILE_PERIOD)
    }

    fn find_home_assembler(&self, servers: &SiteServers) -> Option<PeerId> {
        let topology = self.context.liveness.get_topology();
        let is_at_home =
            |server: &PeerId| *server == self.context.environment.peer_id || topology.home_servers.contains(server);
        servers.assemblers.iter().copied().find(is_at_home)
    }

    pub fn publish_update(&self, &ProposedWrite { ref record, ballot, ref vote }: &ProposedWrite) -> Option<()> {
        let servers = self.choose_servers(record.get_file_key()?).filter(|_| is_short(record))?;
        let (stage, recipients) = match vote {
            Some(vote) => (Stage::Voted(Box::new(vote.clone())), servers.assemblers),
            None => (Stage::Submitted, vec![self.find_home_assembler(&servers)?]),
        };
        self.context.environment.notify(recipients, &ProposalUpdate { record: record.clone(), ballot, stage });
        Some(())
    }

    async fn handle_update(&self, sender: PeerId, update: ProposalUpdate) -> Option<()> {
        let Context { environment, heads, roster, .. } = &*self.context;
        let ProposalUpdate { record, ballot, stage } = update;
        let file_key =
            record.get_file_key().filter(|_| record.slot > heads.get_slot(record.log) && is_short(&record))?;
        let roster = roster.get_roster();
        // Without a Prepare, a writer may have missed a rotation. Its draft then goes no further.
        (!ballot.is_fast() || record.key_version >= roster.key_version).then_some(())?;
        let acceptor_set = roster.get_acceptor_set(roster.get_log_shard(record.log), ballot.generation)?;
        let vote = match stage {
            Stage::Submitted if self.is_proposal_shared(file_key) => {
                let assemblers = self.choose_servers(file_key)?.assemblers;
                let update = ProposalUpdate { record: record.clone(), ballot, stage: Stage::Proposed };
                environment.notify(assemblers.into_iter().filter(|&server| server != environment.peer_id), &update);
                None
            }
            Stage::Submitted | Stage::Proposed => None,
            Stage::Voted(vote) => {
                // These checks bound the size of the table. The certificate is verified as a whole.
                acceptor_set.find_index(vote.acceptor)?;
                Some((vote.incarnations.len() == acceptor_set.acceptors.len()).then_some(*vote)?)
            }
        };
        let has_quorum = |proposal: &&CertifiedRecord| {
            proposal.votes.len() == acceptor_set.get_certificate_size(proposal.log, ballot)
        };
        let certified = self.table.lock().add_proposal(record, ballot, vote).filter(has_quorum).cloned();
        self.signals.get_signal(file_key).notify(usize::MAX);
        let head = Arc::new(certified?);
        heads.add_record(head.clone(), sender).await.ok()?.then(|| self.forward_head(file_key, head))
    }

    /// Sends `head`, which this server has assembled, to its own site and to its share of the slow sites.
    fn forward_head(&self, file_key: FileKey, head: Arc<CertifiedRecord>) {
        let Context { environment, liveness, .. } = &*self.context;
        let announcement = Announce { records: vec![head], forwarding: Forwarding::None };
        let topology = liveness.get_topology();
        if topology.is_large_fleet() {
            // There, the server that gets the site's announcement notices a failed assembler, so no reply is needed.
            environment.notify(topology.home_servers.iter().copied(), &announcement);
        } else {
            liveness.call_home_servers(&announcement);
        }
        // This server's own copy marks the head as announced.
        environment.notify([environment.peer_id], &announcement);
        let SiteServers { assemblers, slow_servers } = self.choose_servers(file_key).unwrap_or_default();
        let upstream_servers = slow_servers.into_iter().zip(assemblers.into_iter().cycle());
        let supplied = upstream_servers
            .filter(|(_, upstream_server)| *upstream_server == environment.peer_id)
            .map(|(server, _)| server);
        environment.notify(supplied, &Announce { forwarding: Forwarding::OwnSite, ..announcement });
    }

    fn handle_change(&self, &HeadChange { head, is_pulled, .. }: &HeadChange) {
        let Some(file_key) = head.get_file_key() else { return };
        // The no-op that settles an intent has no direct votes.
        if !is_pulled && !matches!(head.kind, RecordKind::Noop) && !self.is_in_home(file_key) {
            // A save may create several directories, whose records are short.
            let is_directory = head.list_new_entries().iter().any(|entry| entry.kind == EntryKind::Directory);
            let load = if is_directory { LOAD_PER_HEAD / 2 } else { LOAD_PER_HEAD };
            let (now, mut idle_time) = (self.context.environment.get_time(), self.idle_time.lock());
            *idle_time = (now.max(*idle_time) + load).min(now + MAX_LOAD * 2);
        }
        if let Some(change_times) = self.change_times.as_ref().filter(|_| !is_pulled) {
            change_times.lock().insert(file_key, self.context.environment.get_time());
        }
        self.table.lock().remove_decided(head.log, head.slot);
        self.signals.get_signal(file_key).notify(usize::MAX);
    }

    async fn hold_request(self: Arc<Self>, request: AwaitProposal) -> Option<SignedRecord> {
        let Context { environment, heads, .. } = &*self.context;
        let log = LogId::File(request.file_key);
        let find_record = || {
            let proposal = self.table.lock().get_newest_record(log).cloned();
            let head = (heads.get_slot(log) > request.known_slot).then(|| heads.get_head(log)).flatten();
            let records = proposal.into_iter().chain(head.map(|head| head.signed.clone()));
            records.max_by_key(|record| record.slot).filter(|record| record.slot > request.known_slot)
        };
        let arrival = wait_until(self.signals.get_signal(request.file_key), find_record);
        environment.run_with_timeout(HOLD_TIME, arrival).await.ok()
    }
}

fn is_short(record: &SignedRecord) -> bool {
    encode(record).len() <= MAX_RECORD_BYTES
}
