//! Follows each shard into its newest epoch, and looks up the heads that this peer has from earlier ones.
//!
//! A laptop has few heads, and looks up all of them. A server first takes the heads of an acceptor, at a cost that follows
//! the difference, and looks up only those of its own that the new ones do not prove.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{select, try_join_all};
use meshdrive_core::backoff::Backoff;
use meshdrive_core::environment::WriteBatch;
use meshdrive_core::ids::ShardId;
use meshdrive_core::record::LogId;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::heads::UnverifiedHead;
use crate::paxos::client::STEP_TIMEOUT;
use crate::paxos::client::batcher::{RequestBatcher, create_request_batcher};
use crate::paxos::messages::epochs::{HeadQuery, HeadVerdict, LookUpHeads, MAX_LOOKUP_LENGTH};
use crate::paxos::messages::{ReadLog, Rejection};
use crate::paxos::quorum::{Group, Round};
use crate::paxos::{LogReader, Recovery};

/// The shards whose heads are looked up at once, besides those for which a call waits. Their requests take 250 KB.
const MAX_CONCURRENT_SHARDS: usize = 32;
/// The delays after failed attempts.
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(1));

pub struct EpochFollower {
    reader: Arc<LogReader>,
    recovery: Arc<Recovery>,
    lookups: Arc<RequestBatcher<LookUpHeads>>,
    permits: Semaphore,
    /// The shards that have a task.
    followed_shards: Mutex<BTreeSet<ShardId>>,
}

impl EpochFollower {
    pub fn start(reader: Arc<LogReader>, recovery: Arc<Recovery>) {
        let (lookups, permits) =
            (create_request_batcher(reader.environment.clone()), Semaphore::new(MAX_CONCURRENT_SHARDS));
        let follower = Arc::new(Self { reader, recovery, lookups, permits, followed_shards: Mutex::default() });
        follower.reader.environment.clone().spawn(follower.follow_roster());
    }

    async fn follow_roster(self: Arc<Self>) {
        let LogReader { environment, roster: store, logs, .. } = &*self.reader;
        logs.heads.wait_for_hooks().await;
        logs.heads.hand_over_volume_heads().await;
        let mut roster = store.get_roster();
        loop {
            for (shard, _) in roster.iterate_file_shards() {
                let mut followed_shards = self.followed_shards.lock();
                if !logs.heads.is_verified(shard) && followed_shards.insert(shard) {
                    environment.spawn(self.clone().follow_shard(shard));
                }
            }
            roster = store.wait_for_change(&roster).await;
        }
    }

    async fn follow_shard(self: Arc<Self>, shard: ShardId) {
        let (LogReader { environment, logs, .. }, mut backoff) = (&*self.reader, RETRY_BACKOFF);
        let is_finished = || {
            let mut followed_shards = self.followed_shards.lock();
            logs.heads.is_verified(shard) && followed_shards.remove(&shard)
        };
        while !is_finished() {
            if let Err(cause) = Box::pin(self.verify_shard(shard)).await {
                tracing::debug!(%shard, %cause, "the heads are not checked against the newest epoch yet");
                environment.sleep(backoff.take_delay()).await;
            }
        }
    }

    async fn verify_shard(&self, shard: ShardId) -> Result<(), Rejection> {
        let LogReader { roster, client, logs, .. } = &*self.reader;
        let is_server = self.recovery.is_server(&roster.get_roster());
        if is_server && !logs.heads.is_current(shard) {
            return self.recovery.enter_newest_epoch(shard).await;
        }
        let _permit = select(pin!(self.permits.acquire()), pin!(logs.heads.wait_for_demand(shard))).await;
        let group = &client.get_newest_group(shard)?;
        if !is_server {
            return self.verify_all_heads(group).await;
        }
        let heads = logs.heads.list_replaced_heads(shard, MAX_LOOKUP_LENGTH);
        let verdicts = heads.iter().zip(self.look_up_heads(group, &heads).await?);
        logs.heads.drop_replaced_heads(shard, group.epoch, verdicts).map_err(Rejection::from_transient)
    }

    /// Replaces each undone head by that of a quorum of `group`, and enters its epoch.
    async fn verify_all_heads(&self, group: &Group) -> Result<(), Rejection> {
        let (heads, mut after) = (&self.reader.logs.heads, None);
        loop {
            let page = heads.list_unverified_heads(group.shard, after, MAX_LOOKUP_LENGTH);
            let Some(last_head) = page.last() else { break };
            after = Some(last_head.file_key);
            let verdicts = page.iter().zip(self.look_up_heads(group, &page).await?);
            let undone_logs = verdicts.filter(|(_, is_kept)| !is_kept).map(|(head, _)| head.record.log);
            try_join_all(undone_logs.map(|log| self.replace_undone_head(group, log))).await?;
        }
        // The next commit that needs the cutover fetches it.
        let control_log = LogId::Control(group.shard);
        if heads.get_slot(control_log) > 0 {
            heads.replace_head(control_log, None, group.epoch, true).map_err(Rejection::from_transient)?;
        }
        heads.enter_epoch(group.shard, group.epoch, WriteBatch::default()).map_err(Rejection::from_transient)
    }

    async fn replace_undone_head(&self, group: &Group, log: LogId) -> Result<(), Rejection> {
        let LogReader { environment, roster, client, logs, .. } = &*self.reader;
        let request = ReadLog { log, known_slot: 0, request_ids: Vec::new() };
        let answers = client.call_quorum(group, &request, STEP_TIMEOUT).await?;
        let heads = answers.into_iter().filter_map(|answer| answer.value.head).filter(|head| head.log == log);
        let head = heads.max_by_key(|head| head.slot);
        if let Some(head) = &head {
            head.verify(&roster.get_roster(), &*environment.signer).map_err(Rejection::from_transient)?;
        }
        logs.heads.replace_head(log, head.as_ref(), group.epoch, true).map_err(Rejection::from_transient)
    }

    /// Returns whether each of `heads` is in the history of `group`. The nearest acceptor usually has them all.
    ///
    /// Every quorum has a vote, the head or a row of history for each record that was decided. So one without is the proof.
    async fn look_up_heads(&self, group: &Group, heads: &[UnverifiedHead]) -> Result<Vec<bool>, Rejection> {
        let LogReader { environment, client, .. } = &*self.reader;
        let build_query = |&UnverifiedHead { file_key, ref record, epoch }| HeadQuery {
            file_key,
            slot: record.slot,
            signature: record.signed.signature,
            epoch,
        };
        let (request, mut verdicts) = (LookUpHeads(heads.iter().map(build_query).collect()), Vec::new());
        let is_kept =
            |verdicts: &[Vec<HeadVerdict>], index| verdicts.iter().any(|list| list[index] == HeadVerdict::Kept);
        let mut other_acceptors = group.acceptors.clone();
        other_acceptors.sort_by_cached_key(|&acceptor| client.estimate_round_trip(acceptor));
        other_acceptors.remove(0);
        for (quorum_size, deferred) in [(1, other_acceptors), (group.quorum_size, Vec::new())] {
            if (0..heads.len()).all(|index| is_kept(&verdicts, index)) {
                break;
            }
            let group = &Group { quorum_size, ..group.clone() };
            let send_request = |acceptor| client.call_in_batch(&self.lookups, group, acceptor, request.clone());
            let mut round =
                Round::new(environment, group, send_request).defer_acceptors(deferred).await_pending_calls();
            verdicts = round.collect_quorum(STEP_TIMEOUT).await?.into_iter().map(|answer| answer.value).collect();
            if verdicts.iter().any(|list| list.len() != heads.len()) {
                return Err(Rejection::from_transient("an acceptor has not answered for every head"));
            }
        }
        let decide_head = |index| match is_kept(&verdicts, index) {
            false if verdicts.iter().any(|list| list[index] == HeadVerdict::Undecided) => {
                Err(Rejection::from_transient("the slot of a head is not decided again yet"))
            }
            is_kept => Ok(is_kept),
        };
        (0..heads.len()).map(decide_head).collect()
    }
}
