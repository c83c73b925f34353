//! Asks the acceptors of a shard whether they still have given records.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::codec::hash_value;
use meshdrive_core::environment::{Method, Request};
use meshdrive_core::ids::{Generation, PeerId, ShardId, Signature, Slot};
use meshdrive_core::record::LogId;
use meshdrive_core::roster::{Roster, Shard};
use serde::{Deserialize, Serialize};

use crate::membership::service::{BACKGROUND_TIMEOUT, Membership};
use crate::paxos::SlotState;

/// The most records in one request.
pub(super) const PAGE_LENGTH: usize = 72;
/// The heads that one [`HashRequest`] covers.
pub(super) const HASHED_PAGE_LENGTH: usize = 4 * PAGE_LENGTH;
/// Added to two round trips to the nearest acceptor before the others are asked too.
const HEDGE_MARGIN: Duration = Duration::from_millis(100);

/// Identifies a decided record.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct RecordId {
    pub log: LogId,
    pub slot: Slot,
    signature: Signature,
}

impl From<&CertifiedRecord> for RecordId {
    fn from(record: &CertifiedRecord) -> Self {
        Self { log: record.log, slot: record.slot, signature: record.signed.signature }
    }
}

/// Asks for the state of each slot, in the given generation of its shard.
#[derive(Serialize, Deserialize)]
struct LookupRequest {
    slots: Vec<(LogId, Generation, Slot)>,
    /// The recoveries in the sender's roster. One that it lacks explains any difference.
    recovery_count: usize,
}

impl Request for LookupRequest {
    const METHOD: Method = Method::LOOK_UP_RECORDS;
    type Reply = Vec<Option<SlotState>>;
}

/// Asks for the hash of the first [`HASHED_PAGE_LENGTH`] heads of `shard` that follow `after`.
#[derive(Serialize, Deserialize)]
struct HashRequest {
    shard: ShardId,
    after: Option<LogId>,
}

impl Request for HashRequest {
    const METHOD: Method = Method::HASH_HEADS;
    type Reply = [u8; 32];
}

fn hash_heads(heads: &[Arc<CertifiedRecord>]) -> [u8; 32] {
    hash_value("heads", &Vec::from_iter(heads.iter().map(|head| RecordId::from(&**head))))
}

/// What a slot that the acceptors have not decided says about a record of that slot.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum EmptySlot {
    /// The record is lost.
    Lost,
    /// Nothing yet, because the acceptors can still pull the record from this server.
    Pending,
}

/// What the acceptors say about several records.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Verdict {
    /// They have lost none.
    Kept,
    /// A quorum has another record or none in the slot of one.
    Lost,
    /// Too few have answered.
    Undecided,
}

/// The acceptors' answers about one record.
#[derive(Clone, Default)]
struct Tally {
    is_found: bool,
    different_count: usize,
    /// The acceptors whose answer is [`EmptySlot::Pending`].
    pending_count: usize,
    /// The acceptors whose history lacks the slot.
    gap_count: usize,
}

impl Membership {
    pub(crate) fn serve_record_lookups(self: &Arc<Self>) {
        self.environment.serve(self, async |this: Arc<Self>, _, request: LookupRequest| {
            let slots = request.slots.into_iter().take(PAGE_LENGTH);
            let states = slots.map(|(log, generation, slot)| this.consensus.get_slot_state(log, generation, slot));
            Some(states.collect())
                .filter(|_| this.roster.get_roster().recovery_versions.len() == request.recovery_count)
                .unwrap_or_default()
        });
        self.environment.serve(self, async |this: Arc<Self>, _, HashRequest { shard, after }| {
            hash_heads(&this.consensus.reader.logs.heads.list_shard(shard, after, HASHED_PAGE_LENGTH))
        });
    }

    /// Returns the acceptors in `row`, the nearest live one first. This peer cannot confirm its own file records.
    fn list_witnesses(&self, shard: ShardId, row: &Shard) -> Vec<PeerId> {
        let mut acceptors = row.get_acceptor_set().acceptors.clone();
        acceptors.retain(|&server| shard == ShardId::ROSTER || server != self.environment.peer_id);
        acceptors.sort_by_cached_key(|&server| {
            let is_unresponsive = !self.liveness.is_live(server) || self.liveness.is_suspect(server);
            (is_unresponsive, self.roster.estimate_round_trip_time(server))
        });
        acceptors
    }

    /// Returns whether the nearest acceptor in `row` has exactly `heads` as the page of `shard` that follows `after`.
    pub(super) async fn is_page_equal(
        &self,
        (shard, row): (ShardId, &Shard),
        after: Option<LogId>,
        heads: &[Arc<CertifiedRecord>],
    ) -> bool {
        let Some(&nearest) = self.list_witnesses(shard, row).first() else { return false };
        let reply = self.environment.call(nearest, &HashRequest { shard, after }, BACKGROUND_TIMEOUT).await;
        reply.is_ok_and(|hash| hash == hash_heads(heads))
    }

    /// Looks up at most [`PAGE_LENGTH`] `records` of the shard with `row`: at its nearest live acceptor and, unless that
    /// has them all, at the others.
    pub(super) async fn look_up_records(
        &self,
        roster: &Roster,
        row: &Shard,
        records: &[RecordId],
        empty_slot: EmptySlot,
    ) -> Verdict {
        let Some(shard) = records.first().map(|record| roster.get_log_shard(record.log)) else { return Verdict::Kept };
        let slots = records.iter().map(|record| (record.log, row.get_generation(), record.slot)).collect();
        let request = &LookupRequest { slots, recovery_count: roster.recovery_versions.len() };
        let query_server = |&server: &PeerId| self.environment.call(server, request, BACKGROUND_TIMEOUT);
        let (acceptors, quorum_size) = (self.list_witnesses(shard, row), row.get_acceptor_set().get_quorum_size());
        let is_kept = |tally: &Tally| {
            tally.is_found || tally.different_count + tally.pending_count == 0 && tally.gap_count >= quorum_size
        };
        let mut tallies = vec![Tally::default(); records.len()];
        let Some((nearest, others)) = acceptors.split_first() else { return Verdict::Kept };
        let hedge_delay = self.roster.estimate_round_trip_time(*nearest) * 2 + HEDGE_MARGIN;
        let mut replies = FuturesUnordered::from_iter([query_server(nearest)]);
        let mut next_reply = self.environment.run_with_timeout(hedge_delay, replies.next()).await.ok().flatten();
        let live_count = acceptors.iter().filter(|&&server| self.liveness.is_live(server)).count();
        let (mut others, mut answer_count) = (Some(others), 0);
        loop {
            let is_answer = matches!(next_reply, Some(Ok(_)));
            let states = next_reply.and_then(Result::ok).unwrap_or_default();
            for ((record, tally), state) in records.iter().zip(&mut tallies).zip(states) {
                self.count_answer(record, state, empty_slot, tally);
            }
            if tallies.iter().any(|tally| tally.different_count >= quorum_size) {
                return Verdict::Lost;
            } else if tallies.iter().all(is_kept) {
                return Verdict::Kept;
            }
            // A quorum without a verdict need not wait for an acceptor that is down.
            answer_count += usize::from(is_answer);
            if answer_count >= live_count.max(quorum_size) {
                return Verdict::Undecided;
            }
            replies.extend(others.take().into_iter().flatten().map(query_server));
            next_reply = replies.next().await;
            if next_reply.is_none() {
                return Verdict::Undecided;
            }
        }
    }

    /// A roster log that is a prefix of this peer's does not count: it may still fork.
    fn count_answer(&self, record: &RecordId, state: Option<SlotState>, empty_slot: EmptySlot, tally: &mut Tally) {
        match state {
            Some(SlotState::Decided(slot, signature)) if slot != record.slot => {
                let is_forked = self.roster.get_record(slot).is_some_and(|own| own.signed.signature != signature);
                tally.different_count += usize::from(is_forked);
            }
            Some(SlotState::Decided(_, signature)) if signature == record.signature => tally.is_found = true,
            Some(SlotState::Empty) if empty_slot == EmptySlot::Pending => tally.pending_count += 1,
            Some(SlotState::Decided(..) | SlotState::Empty) => tally.different_count += 1,
            Some(SlotState::Unknown) => tally.gap_count += 1,
            None => {}
        }
    }
}
