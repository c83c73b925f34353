//! Adds shards to the grants of directories in the background, so that the next write below them can claim its path.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use event_listener::Event;
use futures::future::{Either, select};
use meshdrive_consensus::paxos::{BuildContext, CommitError, Draft, QueueWait, Step};
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::environment::wait_until;
use meshdrive_core::ids::{DirectoryId, FileKey, ShardId, Slot};
use meshdrive_core::interface::DEFAULT_TIMEOUT;
use meshdrive_core::link::{LinkChange, MAX_LINK_CLAIMS, get_link_target};
use meshdrive_core::record::{LogId, Record};
use meshdrive_core::volumes::Scope;
use parking_lot::Mutex;

use crate::namespace::Namespace;

/// The most logs that wait for grants. A write below any other one asks again.
const MAX_PENDING_LOGS: usize = 1024;
/// A grant would abort the move or removal that has closed a link. After this long its writer has probably failed.
const REOPENING_DELAY: Duration = Duration::from_secs(30);
const CLOSING_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// The shards that this peer is adding to each log. One task serves each log.
#[derive(Default)]
pub(crate) struct PendingGrants {
    shards: Mutex<BTreeMap<FileKey, BTreeSet<ShardId>>>,
    /// Notified after each commit.
    progress: Event,
}

/// Returns whether `head` has a directory whose link the acceptors of one of `shards` may not attest.
fn lacks_grant(head: &Record, shards: &BTreeSet<ShardId>) -> bool {
    head.get_link_target().is_some() && !shards.iter().all(|&shard| head.permits_claim(shard))
}

impl Namespace {
    /// Lets the writes in `directory` claim the links in `logs`, which lead to it. That of a volume needs no claim.
    pub(crate) fn request_grants(&self, logs: impl ExactSizeIterator<Item = FileKey>, directory: DirectoryId) {
        if logs.len() > MAX_LINK_CLAIMS {
            // No write claims a deeper path.
            return;
        }
        let shard = self.roster.get_roster().get_directory_shard(directory);
        let logs = logs.skip(usize::from(directory.get_volume_id().is_some()));
        for file_key in logs.filter(|_| self.consensus.proposer.can_attest(shard)) {
            if self.heads.get_head(LogId::File(file_key)).is_none_or(|head| !lacks_grant(&head, &[shard].into())) {
                continue;
            }
            let mut pending = self.pending_grants.shards.lock();
            if let Some(shards) = pending.get_mut(&file_key) {
                shards.insert(shard);
            } else if pending.len() < MAX_PENDING_LOGS {
                pending.insert(file_key, [shard].into());
                self.environment.spawn(self.clone().add_pending_grants(file_key));
            }
        }
    }

    /// Returns once this peer commits no grant to one of `logs` that is open and lacks `shard`.
    pub(crate) async fn wait_for_grants(&self, logs: Vec<FileKey>, shard: ShardId) {
        let is_awaited = |&file_key: &FileKey| {
            let is_pending = self.pending_grants.shards.lock().contains_key(&file_key);
            let lacks_shard = |head: Arc<CertifiedRecord>| !head.is_closing() && !head.link.grants.contains(shard);
            is_pending && self.heads.get_head(LogId::File(file_key)).is_some_and(lacks_shard)
        };
        wait_until(&self.pending_grants.progress, || (!logs.iter().any(is_awaited)).then_some(())).await
    }

    async fn add_pending_grants(self, file_key: FileKey) {
        let take_shards = || {
            let mut pending = self.pending_grants.shards.lock();
            let shards = pending.get_mut(&file_key).map(std::mem::take).filter(|shards| !shards.is_empty());
            self.pending_grants.progress.notify(usize::MAX);
            shards.or_else(|| pending.remove(&file_key).and(None))
        };
        while let Some(shards) = take_shards() {
            let (log, deadline) = (LogId::File(file_key), self.environment.get_time() + REOPENING_DELAY);
            let closing_slot = self.heads.get_head(log).filter(|head| head.is_closing()).map(|head| head.slot);
            while closing_slot == Some(self.heads.get_slot(log)) && self.environment.get_time() < deadline {
                self.environment.sleep(CLOSING_POLL_INTERVAL).await;
            }
            if self.heads.get_head(log).is_some_and(|head| lacks_grant(&head, &shards)) {
                self.commit_grants(file_key, shards, closing_slot).await;
            }
        }
    }

    /// Adds `shards` to the link in `file_key`, unless another record than that of `closing_slot` is closing it.
    ///
    /// After a collision with another peer's record, it adds every shard.
    pub(crate) async fn commit_grants(&self, file_key: FileKey, shards: BTreeSet<ShardId>, closing_slot: Option<Slot>) {
        let is_needed = |head: &Record| match head.is_closing() {
            true => closing_slot == Some(head.slot),
            false => lacks_grant(head, &shards),
        };
        let read_head = || self.heads.get_head(LogId::File(file_key));
        if read_head().is_none_or(|head| !is_needed(&head)) {
            return;
        }
        let build_draft = |context: &BuildContext| {
            let is_directory = get_link_target(context.entry.as_ref()).is_some();
            context.head.as_ref().filter(|head| is_directory && is_needed(head))?;
            // Otherwise the grants of a directory in which many peers create subdirectories would occupy its log, and its
            // move would wait behind them.
            let is_contended = context.attempt > 0;
            let all_shards = context.roster.iterate_scope_shards(Scope::HashShards);
            Some(Draft::Link(LinkChange::Grant(if is_contended { all_shards.collect() } else { shards.clone() })))
        };
        // The commit is dropped instead of refused. A refusal would take a ballot, and so delay the log's other writers.
        let commit = pin!(async {
            let request = self.build_link_request(file_key, DEFAULT_TIMEOUT);
            let mut commit = self.consensus.proposer.begin_commit(request, QueueWait::WhileProgressing).await?;
            while let Step::Build(context) = commit.prepare().await?
                && let Some(draft) = build_draft(&context)
            {
                commit.propose(Ok(draft)).await?;
            }
            Ok::<_, CommitError<()>>(())
        });
        let is_superseded = || read_head().filter(|head| head.writer != self.environment.peer_id && !is_needed(head));
        let supersession = pin!(wait_until(self.metadata_reader.signals.get_signal(file_key), is_superseded));
        if let Either::Left((Err(error), _)) = select(commit, supersession).await {
            tracing::debug!(%file_key, ?error, "a later write below the directory asks for its grant again");
        }
    }
}
