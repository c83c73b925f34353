//! Returns a peer to the drive's roster log, after a restore from backups has decided some of its slots again.
//!
//! A peer leaves its branch only on the word of that branch's own acceptors. So backups of servers that the branch has
//! retired cannot roll it back.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use event_listener::Event;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use meshdrive_core::environment::{Method, Request, wait_until};
use meshdrive_core::ids::{PeerId, RosterVersion};
use meshdrive_core::roster::{Roster, RosterPosition};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{FETCH_TIMEOUT, PullRequest};
use crate::error::{RosterError, require};
use crate::store::RosterStore;

/// The most records that a peer compares. Those of many years fit.
const MAX_COMPARED_RECORDS: usize = 16_384;
/// A handshake and a round trip on the slowest path.
const QUERY_TIMEOUT: Duration = Duration::from_secs(4);
/// The pause after a comparison with the acceptors.
const COMPARISON_PAUSE: Duration = Duration::from_millis(500);
/// A cold start can omit one acceptor, but not this many.
const BLOCKING_ACCEPTOR_COUNT: usize = 2;

#[derive(Default)]
pub(super) struct Branches {
    /// Whether another peer's log has contradicted this one since the last comparison with the acceptors.
    is_contradicted: AtomicBool,
    /// A peer whose log may differ from this one.
    suspected_peer: Mutex<Option<PeerId>>,
    changes: Event,
    /// The acceptors that had another branch at the last comparison.
    forked_acceptors: Mutex<Vec<PeerId>>,
    /// Whether there were any, and a quorum of the others was ready. The comparisons go on until there are none.
    has_ready_quorum: AtomicBool,
    /// Returns whether this peer may vote in the roster log, if it is an acceptor.
    readiness_probe: OnceLock<Box<dyn Fn() -> bool + Send + Sync>>,
}

/// Asks where the receiver's log first differs from the sender's, whose last records have these IDs.
#[derive(Serialize, Deserialize)]
struct ForkQuery {
    first_version: RosterVersion,
    record_ids: Vec<u64>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct ForkReport {
    version: RosterVersion,
    /// The ballot counter of the receiver's last record.
    counter: u64,
    /// The receiver's first record that differs.
    fork: Option<RosterPosition>,
    is_ready: bool,
    /// See [`Branches::has_ready_quorum`].
    has_ready_quorum: bool,
}

impl Request for ForkQuery {
    const METHOD: Method = Method::LOCATE_FORK;
    type Reply = ForkReport;
}

/// The acceptors that have one record in a slot, and the highest ballot counter of their last records.
#[derive(Default)]
struct Holders {
    acceptors: Vec<PeerId>,
    counter: u64,
}

/// Groups `reports` by their first record that differs from the sender's.
fn group_forks(reports: &BTreeMap<PeerId, ForkReport>) -> BTreeMap<(RosterVersion, u64), Holders> {
    let mut forks = BTreeMap::<_, Holders>::new();
    for (&acceptor, &ForkReport { fork, counter, .. }) in reports {
        let Some(position) = fork else { continue };
        let holders = forks.entry((position.version, position.record_id)).or_default();
        holders.acceptors.push(acceptor);
        holders.counter = holders.counter.max(counter);
    }
    forks
}

impl RosterStore {
    pub(super) fn start_branch_checks(self: &Arc<Self>) {
        self.environment.serve(self, async |this: Arc<Self>, _, query| this.locate_fork(&query));
        self.environment.spawn(self.clone().pull_from_suspected_peers());
        self.environment.spawn(self.clone().compare_branches());
    }

    /// Sets the function that returns whether this peer's acceptor may vote in the roster log.
    pub fn set_readiness_probe(&self, probe: impl Fn() -> bool + Send + Sync + 'static) {
        self.exchange.branches.readiness_probe.get_or_init(|| Box::new(probe));
    }

    /// Like [`Self::fetch_version`], but fails if this peer's log has another record at `position`.
    pub async fn fetch_position(
        &self,
        position: RosterPosition,
        source: PeerId,
        timeout: Duration,
    ) -> Result<Arc<Roster>, RosterError> {
        self.fetch_version(position.version, source, timeout).await?;
        self.check_position(position, source)?;
        self.fetch_local_epochs(position, source, timeout).await
    }

    /// Fails if this peer's log has another record at `position`, which `source` has sent.
    pub(super) fn check_position(&self, position: RosterPosition, source: PeerId) -> Result<(), RosterError> {
        if self.get_roster().contradicts(position) { Err(self.report_contradiction(source)) } else { Ok(()) }
    }

    pub(super) fn report_contradiction(&self, source: PeerId) -> RosterError {
        self.exchange.branches.is_contradicted.store(true, Ordering::Relaxed);
        self.exchange.branches.changes.notify(usize::MAX);
        RosterError::Unavailable(format!("peer {source} has another history of the roster"))
    }

    /// Catches up with `source` in the background, if its roster at `position` is newer or on another branch.
    pub fn observe_position(&self, position: RosterPosition, source: PeerId) {
        if position.version > self.get_roster().version || self.may_lack_local_epochs(position) {
            self.compare_logs(source);
        }
        self.check_position(position, source).ok();
    }

    /// Compares this peer's log with that of `source` in the background, and fetches any newer records.
    pub fn compare_logs(&self, source: PeerId) {
        *self.exchange.branches.suspected_peer.lock() = Some(source);
        self.exchange.branches.changes.notify(usize::MAX);
    }

    /// Returns the acceptors of this peer's roster that have another branch, if neither branch has won yet.
    pub fn list_forked_acceptors(&self) -> Vec<PeerId> {
        self.exchange.branches.forked_acceptors.lock().clone()
    }

    async fn pull_from_suspected_peers(self: Arc<Self>) {
        let branches = &self.exchange.branches;
        loop {
            let source = wait_until(&branches.changes, || branches.suspected_peer.lock().take()).await;
            // A failure leaves it to the periodic check.
            _ = self.environment.run_with_timeout(QUERY_TIMEOUT, self.pull_all_records(source)).await;
        }
    }

    fn locate_fork(&self, &ForkQuery { first_version, ref record_ids }: &ForkQuery) -> ForkReport {
        let roster = self.get_roster();
        let mut positions = (first_version..=roster.version).zip(record_ids);
        let fork = positions.find(|&(version, &record_id)| {
            roster.contradicts(RosterPosition { version, record_id, local_epoch_digest: 0 })
        });
        let get_position = |(version, _): (RosterVersion, _)| RosterPosition {
            version,
            record_id: roster.record_ids[version as usize - 1],
            local_epoch_digest: 0,
        };
        let branches = &self.exchange.branches;
        ForkReport {
            version: roster.version,
            counter: self.get_record(roster.version).map_or(0, |record| record.ballot.counter),
            fork: fork.map(get_position),
            is_ready: branches.readiness_probe.get().is_some_and(|is_ready| is_ready()),
            has_ready_quorum: branches.has_ready_quorum.load(Ordering::Relaxed),
        }
    }

    async fn compare_branches(self: Arc<Self>) {
        let branches = &self.exchange.branches;
        loop {
            let is_due = || {
                branches.is_contradicted.swap(false, Ordering::Relaxed) || !branches.forked_acceptors.lock().is_empty()
            };
            wait_until(&branches.changes, || is_due().then_some(())).await;
            if let Some((version, holders)) = self.find_winning_branch().await {
                for holder in holders.acceptors {
                    let Err(error) = self.leave_branch(version, holder).await else { return };
                    tracing::debug!(%holder, %error, "cannot fetch the drive's roster history");
                }
            }
            self.environment.sleep(COMPARISON_PAUSE).await;
        }
    }

    /// Returns the first slot and the holders of another branch, if this peer must follow that.
    async fn find_winning_branch(&self) -> Option<(RosterVersion, Holders)> {
        let roster = self.get_roster();
        let (set, skipped_count) =
            (roster.roster_shard.get_acceptor_set(), roster.record_ids.len().saturating_sub(MAX_COMPARED_RECORDS));
        let query = &ForkQuery {
            first_version: skipped_count as u64 + 1,
            record_ids: roster.record_ids[skipped_count..].into(),
        };
        let ask_acceptor =
            async |&acceptor: &PeerId| (acceptor, self.environment.call(acceptor, query, QUERY_TIMEOUT).await);
        let (mut replies, mut reports) =
            (FuturesUnordered::from_iter(set.acceptors.iter().map(ask_acceptor)), BTreeMap::new());
        let mut winner = None;
        while winner.is_none()
            && let Some((acceptor, reply)) = replies.next().await
        {
            reports.extend(reply.ok().map(|report| (acceptor, report)));
            let has_quorum = |(_, holders): &(_, Holders)| holders.acceptors.len() >= set.get_quorum_size();
            winner = group_forks(&reports).into_iter().find(has_quorum);
        }
        let forked_acceptors = reports.iter().filter(|(_, report)| report.fork.is_some());
        let forked_acceptors = Vec::from_iter(forked_acceptors.map(|(&acceptor, _)| acceptor));
        let ready_count = reports.values().filter(|report| report.fork.is_none() && report.is_ready).count();
        let (has_ready_quorum, branches) = (ready_count >= set.get_quorum_size(), &self.exchange.branches);
        branches.has_ready_quorum.store(has_ready_quorum && !forked_acceptors.is_empty(), Ordering::Relaxed);
        *branches.forked_acceptors.lock() = forked_acceptors;
        let is_complete =
            set.acceptors.iter().all(|&acceptor| reports.contains_key(&acceptor) || self.is_lost(acceptor));
        let may_break_tie = is_complete && set.acceptors.contains(&self.environment.peer_id);
        // Branches with different acceptors can both have a quorum of holders. One that can never start again yields to one
        // that works.
        let is_working = |(_, holders): &(_, Holders)| {
            holders.acceptors.iter().filter(|acceptor| reports[acceptor].has_ready_quorum).count()
                >= BLOCKING_ACCEPTOR_COUNT
        };
        let working = group_forks(&reports).into_iter().find(is_working).filter(|_| may_break_tie && !has_ready_quorum);
        let winner = winner.or(working).map(|((version, _), holders)| (version, holders));
        winner.or_else(|| may_break_tie.then(|| self.break_tie(&reports)).flatten())
    }

    /// Chooses among the records of the first slot in which the acceptors differ, of which no quorum has another.
    ///
    /// If no quorum has this peer's record either, half of the acceptors have gone back to backups, and any choice may undo
    /// saves. It then prefers the record with the most holders, and among those the one whose branch was last extended.
    fn break_tie(&self, reports: &BTreeMap<PeerId, ForkReport>) -> Option<(RosterVersion, Holders)> {
        let mut forks = group_forks(reports);
        let version = forks.keys().next()?.0;
        forks.retain(|&(slot, _), _| slot == version);
        // An acceptor without a record in that slot is about to take one.
        reports.values().all(|report| report.version >= version).then_some(())?;
        let own_reports = reports.values().filter(|report| report.fork.is_none_or(|fork| fork.version > version));
        let get_rank = |holders: &Holders| (holders.acceptors.len(), holders.counter);
        let own_rank = (own_reports.clone().count(), own_reports.map(|report| report.counter).max()?);
        Some((version, forks.into_values().max_by_key(get_rank).filter(|holders| get_rank(holders) > own_rank)?))
    }

    /// Prepares the replacement of this peer's records from slot `version` by those of `holder`.
    async fn leave_branch(&self, version: RosterVersion, holder: PeerId) -> Result<(), RosterError> {
        let mut genesis = self.export_genesis(version.saturating_sub(1))?;
        let common_roster = genesis.state.roster.clone();
        let is_enrolled = common_roster.get_peer(self.environment.peer_id).is_some();
        require!(is_enrolled, Forbidden, "this peer has joined after roster version {}", common_roster.version);
        // The log becomes this peer's roster file, which may be the only source of its newest rotation after another restore.
        // A rotation of the old branch, or one on the holder's next page, may have abridged that one.
        loop {
            let (old_version, incomplete_rotation) = (genesis.get_version(), genesis.find_incomplete_rotation());
            let request = PullRequest { incomplete_rotation, ..PullRequest::new(&genesis.state.roster) };
            let reply = self.environment.call(holder, &request, FETCH_TIMEOUT).await.ok().and_then(Result::ok);
            let reply = reply.ok_or_else(|| RosterError::Unavailable(format!("peer {holder} sent no records")))?;
            for record in reply.records {
                if record.slot <= old_version {
                    genesis.complete_rotation(&record);
                } else {
                    genesis.append_record(record, &*self.environment.signer)?;
                }
            }
            if genesis.find_incomplete_rotation().is_none() || genesis.get_version() == old_version {
                break;
            }
        }
        let is_other_branch = genesis.state.roster.contradicts(self.get_position_at(version));
        require!(is_other_branch, Unavailable, "peer {holder} sent no other record for roster slot {version}");
        self.replacement_log.lock().get_or_insert(genesis);
        self.changes.notify(usize::MAX);
        Ok(())
    }

    pub(super) fn get_position_at(&self, version: RosterVersion) -> RosterPosition {
        let record_id = self.get_roster().get_record_id(version);
        RosterPosition { version, record_id: record_id.unwrap_or(0), local_epoch_digest: 0 }
    }
}
