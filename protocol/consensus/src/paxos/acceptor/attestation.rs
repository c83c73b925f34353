//! The acceptor's side of path claims: it attests the links above a file from its own heads, and acknowledges fences.
//!
//! A fence is not synced to disk, and does not reach later generations. A quorum sync of the link's shard replaces both.
//! Only the hash shards take part: a home would need the roster to suspend a silent attester.

use std::sync::Arc;

use event_listener::Event;
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::epoch::EpochId;
use meshdrive_core::ids::{Generation, PeerId, ShardId};
use meshdrive_core::link::{LinkClaim, MAX_LINK_CLAIMS};
use meshdrive_core::record::LogId;
use meshdrive_core::roster::Roster;
use meshdrive_core::volumes::Scope;
use parking_lot::Mutex;

use super::{Acceptor, AdmittedShard};
use crate::paxos::messages::fences::{Fence, FencedState, MAX_CLOSING_HEADS};
use crate::paxos::messages::{Envelope, Outcome, Prepare, Rejection, RequiredState, require};

/// The number of generations in which this process has become ready. It orders those events against quorum syncs.
pub type ReadyCount = u64;

/// The state of this process when a quorum sync of one shard began.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct SyncStart {
    ready_count: ReadyCount,
    epoch: EpochId,
}

#[derive(Default)]
struct State {
    ready_count: ReadyCount,
    /// For each hash shard, the start of its last successful sync.
    syncs: Vec<SyncStart>,
}

/// The quorum syncs on which this process's attestations rest.
pub struct LinkSyncs {
    state: Mutex<State>,
    /// Notified when this acceptor becomes ready in a generation.
    pub requests: Event,
}

impl LinkSyncs {
    pub fn new(roster: &Roster) -> Self {
        let state = State { ready_count: 0, syncs: vec![SyncStart::default(); roster.count_hash_shards()] };
        Self { state: Mutex::new(state), requests: Event::new() }
    }

    /// Returns the argument of [`Self::finish_sync`] for a sync of `shard` that begins after this call.
    pub fn begin_sync(&self, roster: &Roster, shard: ShardId) -> SyncStart {
        SyncStart { ready_count: self.state.lock().ready_count, epoch: roster.epochs.get_newest_id(shard) }
    }

    pub fn finish_sync(&self, shard: ShardId, start: SyncStart) {
        let mut state = self.state.lock();
        let last_start = state.syncs.get_mut(usize::from(shard.0));
        if let Some(last_start) = last_start.filter(|last_start| last_start.ready_count <= start.ready_count) {
            *last_start = start;
        }
    }

    /// Returns whether `shard` has had a sync in `epoch` that began when the count was at least `ready_count`.
    fn is_synced(&self, shard: ShardId, epoch: EpochId, ready_count: ReadyCount) -> bool {
        let start = self.state.lock().syncs.get(usize::from(shard.0)).copied();
        start.is_some_and(|start| start.ready_count >= ready_count && start.epoch == epoch)
    }

    /// Returns the shards whose links this process cannot attest in all of its generations without another sync.
    pub fn list_unsynced_shards(&self, roster: &Roster) -> Vec<ShardId> {
        let ready_count = self.state.lock().ready_count;
        let shards = roster.iterate_scope_shards(Scope::HashShards).filter(|_| ready_count > 0);
        shards.filter(|&shard| !self.is_synced(shard, roster.epochs.get_newest_id(shard), ready_count)).collect()
    }
}

impl Acceptor {
    /// Lets this acceptor, which is ready in `generation` of `shard`, attest there after the next quorum syncs.
    pub fn request_link_syncs(&self, shard: ShardId, generation: Generation) {
        let is_hash_shard = usize::from(shard.0) < self.roster.get_roster().count_hash_shards();
        _ = self.update_generation(shard, generation, |state| {
            if state.ready_count.is_none() && !state.is_stopped && is_hash_shard {
                let mut syncs = self.link_syncs.state.lock();
                syncs.ready_count += 1;
                state.ready_count = Some(syncs.ready_count);
                self.link_syncs.requests.notify(usize::MAX);
            }
        });
    }

    /// Returns whether this acceptor, which `shard` shows to be active, attests all links of `request`.
    pub(super) fn can_attest_links(&self, shard: &AdmittedShard, request: &Envelope<Prepare>) -> bool {
        let (links, roster) = (&request.body.links, &shard.roster);
        let is_attested = |link: &LinkClaim| {
            let log = LogId::File(link.file_key);
            let link_shard = roster.get_log_shard(log);
            // The epoch is checked last, because a later one may replace the head by a lower one.
            shard.ready_count.is_some_and(|ready_count| self.link_syncs.is_synced(link_shard, link.epoch, ready_count))
                && self.logs.get_head(log).is_none_or(|head| !link.is_refuted_by(&head))
                && self.logs.heads.is_current_in(link_shard, link.epoch)
        };
        let is_suspended =
            roster.get_suspended_attester(request.shard, request.generation) == Some(self.environment.peer_id);
        links.is_empty() || !is_suspended && links.len() <= MAX_LINK_CLAIMS && links.iter().all(is_attested)
    }

    pub(super) async fn handle_fence(
        &self,
        sender: PeerId,
        request: &Envelope<Fence>,
        closing_heads: &[Arc<CertifiedRecord>],
    ) -> Outcome<FencedState> {
        let head_count = closing_heads.len();
        require!(
            head_count <= MAX_CLOSING_HEADS,
            "the fence has {head_count} heads, and the limit is {MAX_CLOSING_HEADS}"
        );
        for head in closing_heads {
            // Otherwise this acceptor attests the link only after a sync that is still to begin.
            if self.logs.heads.is_current(self.roster.get_roster().get_log_shard(head.log)) {
                self.logs.adopt_head(head.clone(), sender).await?;
            }
        }
        let is_active = self.admit_request(request, RequiredState::Active).is_ok();
        let is_sealed = is_active && self.sync_seal(request).await?;
        let mut shard = self.admit_request(request, RequiredState::Any)?;
        let generation = shard.state.generations.get_state(request.generation).ok_or(Rejection::Outdated)?;
        let is_active = generation.is_ready() && !generation.is_stopped;
        let state = match (is_active, is_sealed) {
            (false, _) => FencedState::Inactive,
            (true, false) => FencedState::Active,
            (true, true) => FencedState::Sealed,
        };
        Ok((shard.incarnations, state))
    }
}
