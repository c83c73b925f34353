//! The proposer: commits, renewals and slot completion.

mod accept;
mod admission;
mod assembly;
mod backlog;
mod batches;
mod commit;
mod completion;
mod cutover;
mod draft;
mod expiry;
mod fence;
mod intents;
mod locks;
mod prepare;
mod prerequisites;
mod renew;
mod replication;
mod silent_shards;
mod split_votes;

use std::sync::Arc;

use meshdrive_core::environment::Environment;
use meshdrive_core::ids::PeerId;
use meshdrive_core::record::LogId;
use meshdrive_core::roster::FAST_QUORUM_SIZE;
use meshdrive_roster::RosterStore;

pub use self::admission::AdmissionError;
use self::admission::SaveWindow;
use self::batches::ProposalBatches;
pub use self::commit::{Commit, Departure};
use self::fence::EpochFences;
use self::locks::LogLocks;
pub use self::locks::QueueWait;
pub use self::silent_shards::SaveAdmission;
use self::silent_shards::SilentShards;
use crate::admission::WriteAdmission;
use crate::paxos::client::AcceptorClient;
use crate::paxos::client::batcher::{RequestBatcher, create_request_batcher};
use crate::paxos::events::EventSender;
use crate::paxos::logs::Logs;
use crate::paxos::messages::AwaitCutover;
use crate::paxos::metrics::Metrics;
use crate::paxos::reader::LogReader;
use crate::paxos::roster_lease::RosterLease;

type ServerPredicate = Box<dyn Fn(PeerId) -> bool + Send + Sync>;

/// Adds records to logs.
pub struct Proposer {
    pub(crate) environment: Environment,
    pub(crate) roster: Arc<RosterStore>,
    pub(crate) logs: Arc<Logs>,
    pub(crate) client: Arc<AcceptorClient>,
    reader: Arc<LogReader>,
    pub(crate) roster_lease: Arc<RosterLease>,
    events: EventSender,
    is_suspect: ServerPredicate,
    /// Holds for the suspect servers that are not live.
    is_down: ServerPredicate,
    metrics: Metrics,
    /// Admits the writes of clients, by the queueing delays of this proposer's rounds.
    pub write_admission: Arc<WriteAdmission>,
    save_window: SaveWindow,
    batches: ProposalBatches,
    silent_shards: SilentShards,
    epoch_fences: EpochFences,
    commit_locks: Arc<LogLocks>,
    cutover_requests: Arc<RequestBatcher<AwaitCutover>>,
}

impl Proposer {
    pub(crate) fn new(
        reader: Arc<LogReader>,
        roster_lease: Arc<RosterLease>,
        events: EventSender,
        is_suspect: ServerPredicate,
        is_down: ServerPredicate,
        write_admission: Arc<WriteAdmission>,
    ) -> Self {
        let LogReader { environment, roster, logs, client, metrics, .. } = (*reader).clone();
        let cutover_requests = create_request_batcher(environment.clone());
        let (save_window, commit_locks) = (SaveWindow::default(), Arc::new(LogLocks::default()));
        let observer = commit_locks.clone();
        logs.heads.add_observer(Box::new(move |head| observer.notify_head_change(head.log)));
        Self {
            environment,
            roster,
            logs,
            client,
            reader,
            roster_lease,
            events,
            is_suspect,
            is_down,
            metrics,
            write_admission,
            save_window,
            batches: ProposalBatches::default(),
            silent_shards: SilentShards::default(),
            epoch_fences: EpochFences::default(),
            commit_locks,
            cutover_requests,
        }
    }

    /// Returns the acceptors of `log` if this peer may send them a record now without a Prepare.
    pub fn list_fast_voters(&self, log: LogId) -> Option<Vec<PeerId>> {
        let roster = self.roster.get_roster();
        let set = roster.get_shard(roster.get_log_shard(log))?.get_acceptor_set();
        // A draining server takes no content.
        let may_vote = |&&acceptor: &&PeerId| {
            set.get_boot_id(acceptor).is_some() && roster.get_peer(acceptor).is_some_and(|peer| !peer.is_draining)
        };
        // Without a quorum, a record that was sent has an unknown outcome, whereas a failed Prepare is a refusal.
        let responsive_count = set.acceptors.iter().filter(|&&acceptor| !(self.is_suspect)(acceptor)).count();
        let is_possible = matches!(log, LogId::File(_))
            // The fast ballot cannot name a local epoch.
            && !roster.epochs.get_newest_id(roster.get_log_shard(log)).is_local()
            && responsive_count > set.acceptors.len() / 2
            && set.acceptors.iter().filter(may_vote).count() >= FAST_QUORUM_SIZE
            && self.roster_lease.covers_key(roster.key_version);
        is_possible.then(|| set.acceptors.clone())
    }
}
