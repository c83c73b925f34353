//! Records the outcome of an intent in its own log, so that readers need no other log.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use event_listener::Event;
use futures::{StreamExt, stream};
use meshdrive_consensus::paxos::{CommitRequest, Draft, LeaseClaim, QueueWait, Step};
use meshdrive_core::codec::encode;
use meshdrive_core::environment::{Table, wait_until};
use meshdrive_core::ids::{FileKey, RequestId, ShardId, Slot};
use meshdrive_core::interface::{DEFAULT_TIMEOUT, WriteOptions};
use meshdrive_core::record::LogId;
use parking_lot::Mutex;

use crate::namespace::Namespace;

/// Has a [`Row`] for each intent that a server has had as a head. Stored, so that a restart resumes its settlement.
const INTENTS: Table = Table(71);
/// A writer's next record in the same log settles the intent too, and an earlier no-op would delay that record.
const WRITER_DELAY: Duration = Duration::from_secs(1);
/// How long the servers leave an intent to its writer. Each further acceptor waits `ACCEPTOR_STAGGER` longer.
const SERVER_DELAY: Duration = Duration::from_secs(5);
const ACCEPTOR_STAGGER: Duration = Duration::from_millis(250);
/// The most intents in one pass of a server, and the most that it settles at once.
const MAX_PASS_LENGTH: usize = 1 << 16;
const MAX_CONCURRENT_SETTLEMENTS: usize = 32;
/// A transaction that stays undecided for this many passes, at least an hour, is aborted.
const MAX_OPEN_PASSES: u32 = 720;

/// The log and the slot of an intent, and the number of passes that have found its transaction undecided.
type Row = (FileKey, Slot, u32);

impl Namespace {
    /// Settles the intent that the write with `options` has put into `slot` of `file_key`, in the background.
    pub(crate) fn settle_intent(&self, file_key: FileKey, slot: Slot, options: &WriteOptions) {
        let Self { environment, consensus, heads, .. } = self.clone();
        let (log, timeout) = (LogId::File(file_key), options.timeout);
        let request = CommitRequest {
            log,
            request_id: RequestId(environment.generate_bytes()),
            batched_request_ids: Vec::new(),
            claim: options.lease_epoch.map_or(LeaseClaim::Unleased, LeaseClaim::Held),
            timeout,
        };
        self.environment.spawn(async move {
            environment.sleep(WRITER_DELAY).await;
            // Unlike the completion of a slot, a commit may be fast, and it takes turns with this peer's writes.
            let commit_noop = async {
                let mut commit = consensus.proposer.begin_commit(request, QueueWait::WhileProgressing).await.ok()?;
                while heads.get_slot(log) == slot
                    && let Step::Build(context) = commit.prepare().await.ok()?
                    && context.head?.slot == slot
                {
                    commit.propose(Ok::<_, ()>(Draft::Noop)).await.ok()?;
                }
                Some(())
            };
            commit_noop.await;
            if let Err(error) = consensus.proposer.fill_slot(log, slot + 1, timeout).await {
                tracing::debug!(%file_key, %error, "the next write settles the intent");
            }
        });
    }

    /// Makes this server settle the intents that their writers have left. Until then, the recovery of orphans would
    /// not see their entries, and collection would keep the versions that they replace.
    pub(crate) fn start_settlement(self: &Arc<Self>) {
        let additions = Arc::new(Event::new());
        let (namespace, notifier) = (Arc::downgrade(self), additions.clone());
        self.heads.add_observer(Box::new(move |head| {
            if let Some(file_key) = head.get_intent().and(head.get_file_key())
                && let Some(namespace) = namespace.upgrade().filter(|namespace| namespace.find_server_index().is_some())
            {
                let row: Row = (file_key, head.slot, 0);
                namespace.environment.database.put_value(INTENTS, encode(&row), &row);
                notifier.notify(1);
            }
        }));
        self.environment.spawn(self.clone().settle_left_intents(additions));
    }

    /// Returns this peer's index among the servers, unless it is a laptop.
    pub(crate) fn find_server_index(&self) -> Option<usize> {
        self.roster.get_roster().iterate_servers().position(|server| server.id == self.environment.peer_id)
    }

    /// Returns this server's index among the acceptors of `shard`, unless it is none of them.
    fn find_acceptor_index(&self, shard: ShardId) -> Option<usize> {
        self.roster.get_roster().get_shard(shard)?.get_acceptor_set().find_index(self.environment.peer_id)
    }

    /// Only the acceptors of an intent settle it, one after another. Other servers keep its row, since they may replace one.
    async fn settle_left_intents(self: Arc<Self>, additions: Arc<Event>) {
        let database = &self.environment.database;
        let list_rows = || database.scan_prefix::<Row>(INTENTS, &[], None, MAX_PASS_LENGTH);
        loop {
            let rows = wait_until(&additions, || Some(list_rows()).filter(|rows| !rows.is_empty())).await;
            self.environment.sleep(SERVER_DELAY).await;
            let mut rows_by_index = BTreeMap::<usize, Vec<_>>::new();
            for (key, row @ (file_key, slot, _)) in rows {
                let shard = self.roster.get_roster().get_directory_shard(file_key.directory);
                if self.heads.get_slot(LogId::File(file_key)) > slot {
                    database.delete_value(INTENTS, key);
                } else if let Some(index) = self.find_acceptor_index(shard) {
                    rows_by_index.entry(index).or_default().push((shard, key, row));
                }
            }
            let (start_time, failed_shards) = (self.environment.get_time(), Mutex::default());
            for (index, rows) in rows_by_index {
                let due_time = start_time + ACCEPTOR_STAGGER * index as u32;
                self.environment.sleep(self.environment.get_remaining_time(due_time)).await;
                let settle_row = |(shard, key, row)| self.settle_row(shard, key, row, &failed_shards);
                stream::iter(rows).for_each_concurrent(MAX_CONCURRENT_SETTLEMENTS, settle_row).await;
            }
        }
    }

    /// It leaves the row to the next pass if `shard` probably has no quorum, as during a restart.
    async fn settle_row(&self, shard: ShardId, key: Vec<u8>, row: Row, failed_shards: &Mutex<BTreeSet<ShardId>>) {
        let (file_key, slot, pass_count) = row;
        let (log, database) = (LogId::File(file_key), &self.environment.database);
        let head = self.heads.get_head(log).filter(|head| head.slot == slot);
        // A no-op would abort a transaction whose primary may be waiting for a slow upload.
        let is_open = head.as_ref().and_then(|head| head.get_intent()).is_some_and(|intent| {
            intent.parent.is_none() && self.heads.get_slot(LogId::File(intent.primary)) < intent.primary_slot
        });
        if is_open && pass_count < MAX_OPEN_PASSES {
            database.put_value(INTENTS, key, &(file_key, slot, pass_count + 1));
        } else if self.check_reachable(file_key).is_ok()
            && !self.consensus.recovery.is_catching_up(shard)
            && !failed_shards.lock().contains(&shard)
        {
            match self.consensus.proposer.fill_slot(log, slot + 1, DEFAULT_TIMEOUT).await {
                Ok(()) => database.delete_value(INTENTS, key),
                Err(_) => _ = failed_shards.lock().insert(shard),
            }
        }
    }
}
