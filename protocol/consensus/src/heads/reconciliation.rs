//! One-way reconciliation: descends into the ranges whose fingerprints differ, then fetches the heads.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::environment::{Method, Priority, Request};
use meshdrive_core::epoch::EpochId;
use meshdrive_core::ids::{PeerId, ShardId};
use meshdrive_core::record::LogId;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};

use crate::heads::index::{Fingerprint, HeadId, LogRange, STORED_INDEX};
use crate::heads::provenance::list_active_acceptors;
use crate::heads::store::FETCH_WINDOW_LENGTH;
use crate::heads::{HeadError, HeadStore};

/// Most ranges or logs in one request. One request compares all shards of a default drive.
const MAX_REQUEST_LENGTH: usize = FETCH_WINDOW_LENGTH / 4;
/// A range with at most this many heads is listed, which costs about as much as its children's fingerprints.
const MAX_LISTED_HEADS: u64 = 64;
/// Requests of one pull in flight. Each runs in its own task, so certificates are verified in parallel.
const MAX_CONCURRENT_STEPS: usize = 4;
/// A request for at most this many heads does not wait for the window.
const MAX_SHORT_REQUEST_LENGTH: usize = 8;
/// The shortest timeout of any other. A link of 0.25 Mbit/s carries the window in this time.
const WINDOW_TIMEOUT: Duration = Duration::from_secs(30);

/// Which of the source's heads a pull takes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum PullMode {
    /// The higher ones. This peer is current in the pull's epoch.
    Advance,
    /// The higher ones, on the way into the pull's epoch. This peer's heads are of the source's epoch.
    Merge,
    /// All that differ, on the way into the pull's epoch. A log that the source lacks loses its head.
    Mirror,
}

/// The pull of one shard.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Pull {
    pub mode: PullMode,
    /// The newest epoch of the shard.
    pub epoch: EpochId,
    /// The epoch that the source's state must have.
    pub source_epoch: EpochId,
}

impl Pull {
    /// Returns a pull between peers that are current in `epoch`.
    pub fn within(epoch: EpochId) -> Self {
        Self { mode: PullMode::Advance, epoch, source_epoch: epoch }
    }

    fn is_needed(self, local: HeadId, remote: HeadId) -> bool {
        match self.mode {
            PullMode::Advance => remote.slot > local.slot,
            // States of one epoch differ in a slot only if one is a backup from its way into another. All merges agree.
            PullMode::Merge => remote > local,
            PullMode::Mirror => remote != local,
        }
    }
}

/// One call of [`HeadStore::pull_heads`].
struct Transfer {
    store: Arc<HeadStore>,
    source: PeerId,
    pulls: BTreeMap<ShardId, Pull>,
    timeout: Duration,
}

/// The epoch that the receiver's state must have in each shard of a request.
type SourceEpochs = BTreeMap<ShardId, EpochId>;

/// Asks how the source's heads differ in each range from the requester's fingerprint.
#[derive(Serialize, Deserialize)]
struct CompareRanges(Vec<(LogRange, Fingerprint)>, SourceEpochs);

#[derive(Serialize, Deserialize)]
enum RangeSummary {
    Equal,
    Heads(Vec<(LogId, HeadId)>),
    Children(Vec<Fingerprint>),
}

impl Request for CompareRanges {
    const METHOD: Method = Method::COMPARE_RANGES;
    /// One summary for each range, or `None` if the request is invalid or the source has another epoch.
    type Reply = Option<Vec<RangeSummary>>;

    fn get_priority(&self) -> Priority {
        Priority::Interactive
    }
}

#[derive(Serialize, Deserialize)]
struct FetchHeads(Vec<LogId>, SourceEpochs);

impl Request for FetchHeads {
    const METHOD: Method = Method::FETCH_HEADS;
    /// The heads of a prefix of the logs. It is empty if the source has another epoch.
    type Reply = Vec<Option<Arc<CertifiedRecord>>>;

    fn get_priority(&self) -> Priority {
        Priority::Interactive
    }
}

/// What a pull still has to do.
#[derive(Default)]
struct PendingWork {
    /// Ranges that may differ, with the source's fingerprint where it is known.
    ranges: Vec<(LogRange, Option<Fingerprint>)>,
    /// Logs whose head at the source is needed.
    logs: Vec<(LogId, HeadId)>,
}

fn pop_batch<T>(stack: &mut Vec<T>) -> Option<Vec<T>> {
    (!stack.is_empty()).then(|| stack.split_off(stack.len().saturating_sub(MAX_REQUEST_LENGTH)))
}

/// The logs of one [`FetchHeads`] whose heads were not stored.
#[derive(Default)]
struct FetchOutcome {
    /// Those that did not fit in the reply.
    remaining_logs: Vec<(LogId, HeadId)>,
    /// Those whose heads count only if they come from an acceptor.
    unconfirmed_logs: Vec<(LogId, HeadId)>,
}

impl HeadStore {
    pub(crate) fn serve_pulls(self: &Arc<Self>) {
        self.environment.serve(self, |store, _, CompareRanges(ranges, epochs)| async move {
            (ranges.len() <= MAX_REQUEST_LENGTH && ranges.iter().all(|(range, _)| range.is_valid())).then_some(())?;
            let summarize_range = |(range, remote)| store.summarize_range(range, remote);
            store.read_in_epochs(&epochs, || ranges.into_iter().map(summarize_range).collect())
        });
        self.environment.serve(self, |store, _, FetchHeads(logs, epochs)| async move {
            store.read_in_epochs(&epochs, || store.get_head_batch(logs)).unwrap_or_default()
        });
    }

    /// Returns the result of `read_heads`, if this peer's state has `epochs` before and after it.
    fn read_in_epochs<T>(&self, epochs: &SourceEpochs, read_heads: impl FnOnce() -> T) -> Option<T> {
        let get_epoch = |shard| self.get_state_epoch(shard).unwrap_or(EpochId::DISCARDED);
        let has_epochs = || epochs.iter().all(|(&shard, &epoch)| get_epoch(shard) == epoch);
        has_epochs().then(read_heads).filter(|_| has_epochs())
    }

    fn read_fingerprint(&self, range: LogRange) -> Fingerprint {
        match range.depth {
            0 => self.get_shard_fingerprint(range.shard),
            _ => STORED_INDEX.read_fingerprint(&*self.environment.database, range),
        }
    }

    fn summarize_range(&self, range: LogRange, remote: Fingerprint) -> RangeSummary {
        let database = &*self.environment.database;
        if range.depth == 0 && self.get_shard_fingerprint(range.shard) == remote {
            return RangeSummary::Equal;
        }
        if range.depth < LogRange::MAX_DEPTH {
            let children = STORED_INDEX.read_child_fingerprints(database, range);
            if children.iter().copied().sum::<Fingerprint>().head_count > MAX_LISTED_HEADS {
                return RangeSummary::Children(children);
            }
        }
        RangeSummary::Heads(self.list_range(range))
    }

    fn list_range(&self, range: LogRange) -> Vec<(LogId, HeadId)> {
        let mut heads = Vec::new();
        STORED_INDEX.scan_slots(&*self.environment.database, range, |log, id| heads.push((log, id)));
        heads
    }

    /// Advances each head of `shards` to at least what `source` had at this call. Both peers must be in the newest epochs.
    ///
    /// It takes one round trip if the heads are equal. `timeout` applies to each request.
    pub async fn pull_shards(
        self: &Arc<Self>,
        source: PeerId,
        shards: &[ShardId],
        timeout: Duration,
    ) -> Result<(), HeadError> {
        let roster = self.roster.get_roster();
        let pulls = shards.iter().map(|&shard| (shard, Pull::within(roster.epochs.get_newest_id(shard))));
        self.pull_heads(source, pulls.collect(), timeout).await
    }

    /// Returns whether pulls wait for the window, so that a further one would only compare the same heads again.
    pub fn has_pull_backlog(&self) -> bool {
        self.fetch_window.available_permits() == 0
    }

    /// Like [`Self::pull_shards`], with the given rule for each shard.
    pub(crate) async fn pull_heads(
        self: &Arc<Self>,
        source: PeerId,
        pulls: BTreeMap<ShardId, Pull>,
        timeout: Duration,
    ) -> Result<(), HeadError> {
        if source == self.environment.peer_id {
            return Ok(());
        }
        let ranges = pulls.keys().map(|&shard| (LogRange::from_shard(shard), None)).collect();
        let mut pending = PendingWork { ranges, logs: Vec::new() };
        let (transfer, mut steps) =
            (Arc::new(Transfer { store: self.clone(), source, pulls, timeout }), FuturesUnordered::new());
        loop {
            // Fetching first and descending depth-first keeps `pending` small whatever the number of heads.
            while steps.len() < MAX_CONCURRENT_STEPS {
                let step = if let Some(logs) = pop_batch(&mut pending.logs) {
                    transfer.clone().fetch_heads(logs).boxed()
                } else if let Some(ranges) = pop_batch(&mut pending.ranges) {
                    transfer.clone().compare_ranges(ranges).boxed()
                } else {
                    break;
                };
                let (task, handle) = step.remote_handle();
                self.environment.spawn(task);
                steps.push(handle);
            }
            let Some(result) = steps.next().await else { return Ok(()) };
            let PendingWork { ranges, logs } = result?;
            pending.ranges.extend(self.shuffle_runs(&ranges));
            pending.logs.extend(self.shuffle_runs(&logs));
        }
    }

    /// A catch-up pulls from several sources at once, and in equal orders each pull would fetch every head. Runs of
    /// adjacent items stay together for the locality of the database.
    fn shuffle_runs<T: Copy>(&self, items: &[T]) -> Vec<T> {
        let mut runs: Vec<&[T]> = items.chunks(LogRange::CHILD_COUNT).collect();
        runs.shuffle(&mut SmallRng::seed_from_u64(self.environment.generate_u64()));
        runs.concat()
    }
}

impl Transfer {
    fn get_shard(&self, log: LogId) -> ShardId {
        self.store.roster.get_roster().get_log_shard(log)
    }

    fn list_source_epochs(&self, shards: impl Iterator<Item = ShardId>) -> SourceEpochs {
        shards.map(|shard| (shard, self.pulls[&shard].source_epoch)).collect()
    }

    fn is_needed(&self, (log, remote): (LogId, HeadId)) -> bool {
        self.pulls.get(&self.get_shard(log)).is_some_and(|pull| pull.is_needed(self.store.get_head_id(log), remote))
    }

    async fn compare_ranges(
        self: Arc<Self>,
        ranges: Vec<(LogRange, Option<Fingerprint>)>,
    ) -> Result<PendingWork, HeadError> {
        let Self { ref store, source, timeout, .. } = *self;
        // A concurrent pull may have completed some of them since their parents were compared.
        let select_different =
            |(range, remote)| Some((range, store.read_fingerprint(range))).filter(|&(_, local)| Some(local) != remote);
        let ranges = Vec::from_iter(ranges.into_iter().filter_map(select_different));
        if ranges.is_empty() {
            return Ok(PendingWork::default());
        }
        let epochs = self.list_source_epochs(ranges.iter().map(|(range, _)| range.shard));
        let request = CompareRanges(ranges, epochs);
        let reply = store.environment.call(source, &request, timeout).await?;
        let summaries = reply.filter(|reply| reply.len() == request.0.len()).ok_or(HeadError::InvalidReply(source))?;
        let mut pending = PendingWork::default();
        for ((range, _), summary) in request.0.into_iter().zip(summaries) {
            match summary {
                RangeSummary::Equal => {}
                RangeSummary::Heads(heads) => {
                    self.drop_other_heads(range, &heads)?;
                    pending.logs.extend(heads.into_iter().filter(|&head| self.is_needed(head)));
                }
                RangeSummary::Children(remote_children) => {
                    if range.depth == LogRange::MAX_DEPTH || remote_children.len() != LogRange::CHILD_COUNT {
                        return Err(HeadError::InvalidReply(source));
                    }
                    let local_children = STORED_INDEX.read_child_fingerprints(&*store.environment.database, range);
                    for (index, (local, remote)) in local_children.into_iter().zip(remote_children).enumerate() {
                        match remote.head_count {
                            _ if remote == local => {}
                            0 => self.drop_other_heads(range.get_child(index), &[])?,
                            _ => pending.ranges.push((range.get_child(index), Some(remote))),
                        }
                    }
                }
            }
        }
        Ok(pending)
    }

    /// If this transfer mirrors `range`, drops its heads whose logs are not among the source's `remote_heads`.
    fn drop_other_heads(&self, range: LogRange, remote_heads: &[(LogId, HeadId)]) -> Result<(), HeadError> {
        let Pull { mode: PullMode::Mirror, epoch, .. } = self.pulls[&range.shard] else { return Ok(()) };
        let mut logs = self.store.list_range(range).into_iter().map(|(log, _)| log);
        logs.try_for_each(|log| match remote_heads.iter().any(|&(remote_log, _)| remote_log == log) {
            true => Ok(()),
            false => self.store.replace_head(log, None, epoch, false),
        })
    }

    async fn fetch_heads(self: Arc<Self>, logs: Vec<(LogId, HeadId)>) -> Result<PendingWork, HeadError> {
        let FetchOutcome { remaining_logs, unconfirmed_logs } = self.fetch_page(self.source, logs).await?;
        let mut logs_by_shard = BTreeMap::<_, Vec<_>>::new();
        for (log, id) in unconfirmed_logs {
            logs_by_shard.entry(self.get_shard(log)).or_default().push((log, id));
        }
        for (shard, logs) in logs_by_shard {
            self.fetch_from_acceptors(shard, logs).await?;
        }
        Ok(PendingWork { ranges: Vec::new(), logs: remaining_logs })
    }

    /// Fetches heads that another source could have forged from the acceptors of `shard`, nearest first.
    async fn fetch_from_acceptors(&self, shard: ShardId, mut logs: Vec<(LogId, HeadId)>) -> Result<(), HeadError> {
        let mut acceptors = list_active_acceptors(&self.store.roster.get_roster(), shard);
        let transport = &self.store.environment.transport;
        acceptors.sort_by_cached_key(|&peer| transport.get_round_trip_time(peer).unwrap_or(Duration::MAX));
        for acceptor in acceptors {
            while !logs.is_empty() {
                match self.fetch_page(acceptor, logs.clone()).await {
                    Ok(outcome) if outcome.unconfirmed_logs.is_empty() => logs = outcome.remaining_logs,
                    _ => break,
                }
            }
        }
        logs.first().map_or(Ok(()), |&(log, _)| Err(HeadError::UnconfirmedRecord(log)))
    }

    async fn fetch_page(&self, source: PeerId, mut logs: Vec<(LogId, HeadId)>) -> Result<FetchOutcome, HeadError> {
        let (mut permit, mut timeout) = (None, self.timeout);
        if logs.len() > MAX_SHORT_REQUEST_LENGTH {
            permit = self.store.fetch_window.acquire_many(logs.len().min(FETCH_WINDOW_LENGTH) as u32).await.ok();
            timeout = timeout.max(WINDOW_TIMEOUT);
        }
        // A push or a concurrent pull may have delivered some of them since the comparison.
        logs.retain(|&head| self.is_needed(head));
        if logs.is_empty() {
            return Ok(FetchOutcome::default());
        }
        let epochs = self.list_source_epochs(logs.iter().map(|&(log, _)| self.get_shard(log)));
        let request = FetchHeads(logs.iter().map(|&(log, _)| log).collect(), epochs);
        let heads = self.store.environment.call(source, &request, timeout).await?;
        drop(permit);
        if !(1..=logs.len()).contains(&heads.len()) {
            return Err(HeadError::InvalidReply(source));
        }
        let (remaining_logs, mut unconfirmed_logs) = (logs.split_off(heads.len()), Vec::new());
        for ((log, id), head) in logs.into_iter().zip(heads) {
            let head = head.filter(|head| head.log == log && head.slot >= id.slot);
            match self.store_head(&head.ok_or(HeadError::InvalidReply(source))?, source).await {
                Err(HeadError::UnconfirmedRecord(_)) => unconfirmed_logs.push((log, id)),
                result => result?,
            }
        }
        Ok(FetchOutcome { remaining_logs, unconfirmed_logs })
    }

    async fn store_head(&self, head: &Arc<CertifiedRecord>, source: PeerId) -> Result<(), HeadError> {
        let (store, Pull { mode, epoch, source_epoch }) = (&self.store, self.pulls[&self.get_shard(head.log)]);
        let is_needed = || self.is_needed((head.log, HeadId::new(head, &store.roster.get_roster())));
        if !is_needed() || source_epoch == EpochId::DISCARDED && store.is_on_other_branch(head) {
            return Ok(());
        }
        match (store.verify_record(head, source).await, mode) {
            // No acceptor can confirm a head that only this participant has.
            (Err(HeadError::UnconfirmedRecord(_)), PullMode::Merge) => Ok(()),
            // A source that is no acceptor is mirrored only if a restore has taken its epoch from all of them.
            (Ok(()) | Err(HeadError::UnconfirmedRecord(_)), PullMode::Mirror) => {
                store.replace_head(head.log, Some(head), epoch, false)
            }
            (Ok(()), PullMode::Merge) => store.replace_head(head.log, Some(head), epoch, false),
            (Ok(()), PullMode::Advance) => store.advance_head(head, epoch, true).map(drop),
            (Err(error), _) => Err(error),
        }
    }
}
