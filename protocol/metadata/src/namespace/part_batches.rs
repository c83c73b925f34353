//! Commits the saves of a shapefile's parts that wait for the same `.shp` in one transaction, a *batch*.
//!
//! Its primary is the `.shp`, whose record has one repetition for each part. Each part is an intent that answers for its
//! own request ID, as a parent intent does. If the batch aborts, each save commits alone, and only then may be refused.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::channel::oneshot;
use futures::future::join;
use meshdrive_core::entry::EntryKind;
use meshdrive_core::ids::{FileKey, RequestId};
use meshdrive_core::interface::{DriveError, DriveResult, VersionInfo, WriteOptions};
use meshdrive_core::record::LogId;
use parking_lot::Mutex;

use crate::namespace::path_status::PathStatus;
use crate::namespace::resolution::{Location, PREDICTION_TIMEOUT_DIVISOR};
use crate::namespace::transactions::{AttemptError, Change, TransactionPlan, acknowledge_versions, build_changes};
use crate::namespace::versions::{LogState, NewVersion};
use crate::namespace::writes::operations::Operation;
use crate::namespace::{BaseRule, Namespace, PendingWrite};

/// `None` lets the save commit alone.
type BatchResult = DriveResult<Option<VersionInfo>>;

/// The saves that wait for each `.shp`, by their timeout.
#[derive(Default)]
pub(crate) struct PartQueues(Mutex<BTreeMap<(FileKey, Duration), Vec<QueuedPart>>>);

/// A save whose preconditions hold in `state`, which is this peer's head.
struct QueuedPart {
    location: Location,
    options: WriteOptions,
    request_id: RequestId,
    operation: Option<Operation>,
    path_status: Arc<PathStatus>,
    state: LogState,
    change: Change,
    sender: oneshot::Sender<BatchResult>,
}

impl PartQueues {
    /// Removes and returns the parts in the queue with `key` that `is_selected` accepts.
    fn take_parts(
        &self,
        key: (FileKey, Duration),
        mut is_selected: impl FnMut(&QueuedPart) -> bool,
    ) -> Vec<QueuedPart> {
        let mut queues = self.0.lock();
        let Some(queue) = queues.get_mut(&key) else { return Vec::new() };
        let parts = queue.extract_if(.., |part| is_selected(part)).collect();
        if queue.is_empty() {
            queues.remove(&key);
        }
        parts
    }
}

/// The plan of a batch, whose versions are built before it.
struct BatchPlan;

#[async_trait]
impl TransactionPlan for BatchPlan {
    async fn build_versions(&mut self, _: &[LogState]) -> DriveResult<Vec<NewVersion>> {
        Ok(Vec::new())
    }
}

impl PendingWrite<'_> {
    /// Commits the version of `plan` together with the other saves that wait for `main_part`. Returns `None` if it has not.
    pub(super) async fn commit_in_batch(&self, main_part: Location, plan: &mut dyn TransactionPlan) -> BatchResult {
        let (namespace, writes, timeout) = (self.namespace, std::slice::from_ref(self), self.get_timeout());
        let Some(mut states) = namespace.peek_logs(writes, plan).await else { return Ok(None) };
        let change = match join(namespace.check_paths(writes, &states[0]), build_changes(writes, &states, plan)).await {
            (Ok(()), Ok(mut changes)) => changes.remove(0),
            (Err(error @ DriveError::Unavailable(_)), _) | (_, Err(error @ DriveError::Unavailable(_))) => {
                return Err(error);
            }
            _ => None,
        };
        // A deletion in a transaction may be taken for a move. Receipts age in the queue, and an intent ends no lease.
        let is_eligible = |(version, _): &Change| {
            version.kind == EntryKind::File && version.content.receipts.is_empty() && !self.options.releases_lease
        };
        let Some(change) = change.filter(is_eligible) else { return Ok(None) };
        let (key, (sender, mut receiver)) = ((main_part.file_key, timeout), oneshot::channel());
        let Self { location, options, request_id, operation, path_status, .. } = self.clone();
        let state = states.remove(0);
        let part = QueuedPart { location, options, request_id, operation, path_status, state, change, sender };
        namespace.part_queues.0.lock().entry(key).or_default().push(part);
        // The batch outlasts a call whose client has left.
        namespace.environment.spawn(namespace.clone().run_batch(main_part, timeout));
        let result = match namespace
            .environment
            .run_with_timeout(timeout / PREDICTION_TIMEOUT_DIVISOR, &mut receiver)
            .await
        {
            Ok(result) => result,
            Err(_)
                if namespace.part_queues.take_parts(key, |part| part.sender.is_connected_to(&receiver)).is_empty() =>
            {
                receiver.await
            }
            Err(_) => return Ok(None),
        };
        result.unwrap_or(Err(DriveError::OutcomeUnknown))
    }
}

impl Namespace {
    /// Waits for this peer's earlier commits to `main_part`, and then answers all saves in its queue.
    async fn run_batch(self, main_part: Location, timeout: Duration) {
        let key = (main_part.file_key, timeout);
        let lock = self.main_part_locks.get_lock(main_part.file_key.name_hash.0[0]).lock();
        let guard = self.environment.run_with_timeout(timeout, lock).await;
        if !self.part_queues.0.lock().contains_key(&key) {
            return;
        }
        let repetition = self.begin_repetition(&main_part, self.find_own_lease(main_part.file_key), timeout);
        let states = self.peek_logs(std::slice::from_ref(&repetition), &mut BatchPlan).await;
        let state = states.and_then(|mut states| states.pop()).filter(|_| guard.is_ok());
        let mut file_keys = BTreeSet::new();
        let parts = self.part_queues.take_parts(key, |_| true).into_iter().filter(|part| !part.sender.is_canceled());
        let (parts, other_parts): (Vec<_>, Vec<_>) = parts.partition(|part| {
            state.as_ref().is_some_and(|state| state.key_version == part.state.key_version)
                && self.heads.get_slot(LogId::File(part.state.file_key)) == part.state.head_slot
                && file_keys.insert(part.state.file_key)
        });
        other_parts.into_iter().for_each(|part| _ = part.sender.send(Ok(None)));
        let (mut writes, mut states, mut changes, mut senders) =
            (vec![repetition], Vec::from_iter(state), vec![None], Vec::new());
        for QueuedPart { location, options, request_id, operation, path_status, state, change, sender } in parts {
            let write = self.begin_write_at(location, BaseRule::Optional, options);
            writes.push(PendingWrite { request_id, operation, path_status, ..write });
            states.push(state);
            changes.push(Some(change));
            senders.push(sender);
        }
        // A single part is its own primary, which needs no settlement.
        let result =
            if senders.len() > 1 { self.commit_batch(&writes, &states, changes).await } else { Ok(Vec::new()) };
        for (index, sender) in (1..).zip(senders) {
            _ = sender.send(result.as_ref().map(|versions| versions.get(index).cloned()).map_err(Clone::clone));
        }
    }

    /// Returns the versions of `writes`, or none after an abort. The first of `changes` is still to be built.
    async fn commit_batch(
        &self,
        writes: &[PendingWrite<'_>],
        states: &[LogState],
        mut changes: Vec<Option<Change>>,
    ) -> DriveResult<Vec<VersionInfo>> {
        changes[0] = match writes[0].build_repetition(&states[0]).await {
            Ok(Some(repetition)) => Some(repetition),
            Err(error @ DriveError::Unavailable(_)) => return Err(error),
            Ok(None) | Err(_) => return Ok(Vec::new()),
        };
        match self.commit_changes(writes, states, changes, None, &mut BatchPlan).await {
            Ok((_, versions)) if versions.len() == writes.len() => {
                acknowledge_versions(&Vec::from_iter(writes), &versions).await.or(Err(DriveError::OutcomeUnknown))
            }
            Ok(_) => Err(DriveError::OutcomeUnknown),
            Err(AttemptError::Failed(error @ (DriveError::OutcomeUnknown | DriveError::Unavailable(_)))) => Err(error),
            Err(_) => {
                // Otherwise the next commit to each part would wait for the slot that its intent names.
                let (log, slot) = (LogId::File(states[0].file_key), states[0].head_slot + 1);
                self.consensus.proposer.fill_slot(log, slot, writes[0].get_timeout()).await.ok();
                Ok(Vec::new())
            }
        }
    }
}
