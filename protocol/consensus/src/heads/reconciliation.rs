//! One-way reconciliation: descends into the ranges whose fingerprints differ, then fetches the newer heads.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::environment::{Method, Priority, Request};
use meshdrive_core::ids::{PeerId, ShardId, Slot};
use meshdrive_core::record::LogId;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};

use crate::heads::index::{Fingerprint, LogRange, STORED_INDEX};
use crate::heads::provenance::list_active_acceptors;
use crate::heads::{HeadError, HeadStore};

/// Most ranges or logs in one request. One request compares all shards of a default drive.
const MAX_REQUEST_LENGTH: usize = 256;
/// A range with at most this many heads is listed, which costs about as much as its children's fingerprints.
const MAX_LISTED_HEADS: u64 = 64;
/// Requests of one pull in flight. Each runs in its own task, so certificates are verified in parallel.
const MAX_CONCURRENT_STEPS: usize = 4;

/// Asks how the source's heads differ in each range from the requester's fingerprint.
#[derive(Serialize, Deserialize)]
struct CompareRanges(Vec<(LogRange, Fingerprint)>);

#[derive(Serialize, Deserialize)]
enum RangeSummary {
    Equal,
    Slots(Vec<(LogId, Slot)>),
    Children(Vec<Fingerprint>),
}

impl Request for CompareRanges {
    const METHOD: Method = Method::COMPARE_RANGES;
    /// One summary for each range, or `None` if the request is invalid or the source withholds its heads.
    type Reply = Option<Vec<RangeSummary>>;

    fn get_priority(&self) -> Priority {
        Priority::Interactive
    }
}

#[derive(Serialize, Deserialize)]
struct FetchHeads(Vec<LogId>);

impl Request for FetchHeads {
    const METHOD: Method = Method::FETCH_HEADS;
    /// The heads of a prefix of the logs.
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
    /// Logs whose slot at the source is higher than the local one.
    logs: Vec<(LogId, Slot)>,
}

impl PendingWork {
    fn from_shards(shards: &[ShardId]) -> Self {
        Self { ranges: shards.iter().map(|&shard| (LogRange::from_shard(shard), None)).collect(), logs: Vec::new() }
    }
}

fn pop_batch<T>(stack: &mut Vec<T>) -> Option<Vec<T>> {
    (!stack.is_empty()).then(|| stack.split_off(stack.len().saturating_sub(MAX_REQUEST_LENGTH)))
}

/// The logs of one [`FetchHeads`] whose heads were not stored.
#[derive(Default)]
struct FetchOutcome {
    /// Those that did not fit in the reply.
    remaining_logs: Vec<(LogId, Slot)>,
    /// Those whose heads count only if they come from an acceptor.
    unconfirmed_logs: Vec<(LogId, Slot)>,
}

impl HeadStore {
    pub(crate) fn serve_pulls(self: &Arc<Self>) {
        self.environment.serve(self, |store, _, CompareRanges(ranges)| async move {
            let is_shared = |shard| store.get_guard().is_none_or(|guard| guard.may_share_heads(shard));
            let is_valid = ranges.len() <= MAX_REQUEST_LENGTH
                && ranges.iter().all(|(range, _)| range.is_valid() && is_shared(range.shard));
            is_valid.then(|| ranges.into_iter().map(|(range, remote)| store.summarize_range(range, remote)).collect())
        });
        self.environment.serve(self, |store, _, FetchHeads(logs)| async move { store.get_head_batch(logs) });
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
        let mut slots = Vec::new();
        STORED_INDEX.scan_slots(database, range, |log, slot| slots.push((log, slot)));
        RangeSummary::Slots(slots)
    }

    /// Advances each head of `shards` to at least what `source` had at this call.
    ///
    /// It takes one round trip if the heads are equal. `timeout` applies to each request.
    pub async fn pull_shards(
        self: &Arc<Self>,
        source: PeerId,
        shards: &[ShardId],
        timeout: Duration,
    ) -> Result<(), HeadError> {
        let mut pending = PendingWork::from_shards(shards);
        if source == self.environment.peer_id {
            return Ok(());
        }
        let mut steps = FuturesUnordered::new();
        loop {
            // Fetching first and descending depth-first keeps `pending` small whatever the number of heads.
            while steps.len() < MAX_CONCURRENT_STEPS {
                let step = if let Some(logs) = pop_batch(&mut pending.logs) {
                    self.clone().fetch_heads(source, logs, timeout).boxed()
                } else if let Some(ranges) = pop_batch(&mut pending.ranges) {
                    self.clone().compare_ranges(source, ranges, timeout).boxed()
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

    async fn compare_ranges(
        self: Arc<Self>,
        source: PeerId,
        ranges: Vec<(LogRange, Option<Fingerprint>)>,
        timeout: Duration,
    ) -> Result<PendingWork, HeadError> {
        // A concurrent pull may have completed some of them since their parents were compared.
        let select_different =
            |(range, remote)| Some((range, self.read_fingerprint(range))).filter(|&(_, local)| Some(local) != remote);
        let request = CompareRanges(ranges.into_iter().filter_map(select_different).collect());
        if request.0.is_empty() {
            return Ok(PendingWork::default());
        }
        let reply = self.environment.call(source, &request, timeout).await?;
        let summaries = reply.filter(|reply| reply.len() == request.0.len()).ok_or(HeadError::InvalidReply(source))?;
        let mut pending = PendingWork::default();
        for ((range, _), summary) in request.0.into_iter().zip(summaries) {
            match summary {
                RangeSummary::Equal => {}
                RangeSummary::Slots(slots) => {
                    pending.logs.extend(slots.into_iter().filter(|&(log, slot)| slot > self.get_slot(log)));
                }
                RangeSummary::Children(remote_children) => {
                    if range.depth == LogRange::MAX_DEPTH || remote_children.len() != LogRange::CHILD_COUNT {
                        return Err(HeadError::InvalidReply(source));
                    }
                    let local_children = STORED_INDEX.read_child_fingerprints(&*self.environment.database, range);
                    for (index, (local, remote)) in local_children.into_iter().zip(remote_children).enumerate() {
                        if remote.head_count > 0 && remote != local {
                            pending.ranges.push((range.get_child(index), Some(remote)));
                        }
                    }
                }
            }
        }
        Ok(pending)
    }

    async fn fetch_heads(
        self: Arc<Self>,
        source: PeerId,
        logs: Vec<(LogId, Slot)>,
        timeout: Duration,
    ) -> Result<PendingWork, HeadError> {
        let FetchOutcome { remaining_logs, unconfirmed_logs } = self.fetch_page(source, logs, timeout).await?;
        let (roster, mut logs_by_shard) = (self.roster.get_roster(), BTreeMap::<_, Vec<_>>::new());
        for (log, slot) in unconfirmed_logs {
            logs_by_shard.entry(roster.get_log_shard(log)).or_default().push((log, slot));
        }
        for (shard, logs) in logs_by_shard {
            self.fetch_from_acceptors(shard, logs, timeout).await?;
        }
        Ok(PendingWork { ranges: Vec::new(), logs: remaining_logs })
    }

    /// Fetches heads that another source could have forged from the acceptors of `shard`, nearest first.
    async fn fetch_from_acceptors(
        &self,
        shard: ShardId,
        mut logs: Vec<(LogId, Slot)>,
        timeout: Duration,
    ) -> Result<(), HeadError> {
        let mut acceptors = list_active_acceptors(&self.roster.get_roster(), shard);
        acceptors
            .sort_by_cached_key(|&peer| self.environment.transport.get_round_trip_time(peer).unwrap_or(Duration::MAX));
        for acceptor in acceptors {
            while !logs.is_empty() {
                match self.fetch_page(acceptor, logs.clone(), timeout).await {
                    Ok(outcome) if outcome.unconfirmed_logs.is_empty() => logs = outcome.remaining_logs,
                    _ => break,
                }
            }
        }
        logs.first().map_or(Ok(()), |&(log, _)| Err(HeadError::UnconfirmedRecord(log)))
    }

    async fn fetch_page(
        &self,
        source: PeerId,
        mut logs: Vec<(LogId, Slot)>,
        timeout: Duration,
    ) -> Result<FetchOutcome, HeadError> {
        // A push or a concurrent pull may have delivered some of them since the comparison.
        logs.retain(|&(log, slot)| slot > self.get_slot(log));
        if logs.is_empty() {
            return Ok(FetchOutcome::default());
        }
        let request = FetchHeads(logs.iter().map(|&(log, _)| log).collect());
        let heads = self.environment.call(source, &request, timeout).await?;
        if !(1..=logs.len()).contains(&heads.len()) {
            return Err(HeadError::InvalidReply(source));
        }
        let (remaining_logs, mut unconfirmed_logs) = (logs.split_off(heads.len()), Vec::new());
        for ((log, slot), head) in logs.into_iter().zip(heads) {
            let head = head.filter(|head| head.log == log && head.slot >= slot);
            let head = head.ok_or(HeadError::InvalidReply(source))?;
            match self.verify_new_record(&head, source).await {
                Ok(true) => _ = self.adopt_head(&head, true),
                Ok(false) => {}
                Err(HeadError::UnconfirmedRecord(_)) => unconfirmed_logs.push((log, slot)),
                Err(error) => return Err(error),
            }
        }
        Ok(FetchOutcome { remaining_logs, unconfirmed_logs })
    }
}
