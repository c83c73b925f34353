//! The acceptor's side of catch-up, handover, quorum sync and cutover: queries about a whole shard.

use meshdrive_core::certificate::Incarnation;
use meshdrive_core::ids::{Generation, PeerId, ShardId};

use super::Acceptor;
use crate::heads::Pull;
use crate::paxos::messages::{Envelope, Outcome, Rejection, ShardAction, ShardQuery, ShardReport, require};

impl Acceptor {
    pub(super) async fn handle_query(&self, sender: PeerId, query: Envelope<ShardQuery>) -> Outcome<ShardReport> {
        self.store_incarnation(sender, &query)?;
        if matches!(query.body.action, ShardAction::PullHeads) {
            let epoch = self.roster.get_roster().epochs.find_id(query.shard, query.generation);
            self.logs.pull_heads(query.shard, sender, Pull::within(epoch)).await?;
        }
        let is_stop = matches!(query.body.action, ShardAction::StopFastVotes);
        let open_slots = if is_stop { self.stop_fast_votes(&query)? } else { Vec::new() };
        let (incarnations, report) = self.read_report(&query)?;
        // The sender relies on its incarnation, the pulled heads, and the roster that stops or fences this acceptor.
        self.environment.database.sync().await?;
        Ok((incarnations, ShardReport { open_slots, ..report }))
    }

    /// Stores the incarnation that `sender` reserves or announces in `query`.
    fn store_incarnation(&self, sender: PeerId, query: &Envelope<ShardQuery>) -> Result<(), Rejection> {
        let (ShardQuery { action: ShardAction::ReserveIncarnation(incarnation), .. }
        | ShardQuery { incarnation: Some(incarnation), .. }) = query.body
        else {
            return Ok(());
        };
        let ((mut state, roster), database) = (self.lock_shard(query.shard), &*self.environment.database);
        let index = roster.get_acceptor_set(query.shard, query.generation).and_then(|set| set.find_index(sender));
        let (index, state) = index.zip(state.generations.get_state(query.generation)).ok_or(Rejection::Outdated)?;
        let (may_unblock_round, stored) = if query.body.incarnation.is_some() {
            (state.raise_incarnation(index, incarnation, database), state.get_incarnations())
        } else {
            (state.raise_reservation(index, incarnation, database) && !state.is_reserved, state.get_reservations())
        };
        if may_unblock_round {
            self.get_shard(query.shard).generation_changes.notify(usize::MAX);
        }
        require!(stored[index] >= incarnation, "incarnation counter {} is out of range", incarnation.counter);
        Ok(())
    }

    fn read_report(&self, query: &Envelope<ShardQuery>) -> Outcome<ShardReport> {
        let mut shard = self.admit_request(query, query.body.required_state)?;
        let generation = shard.state.generations.get_state(query.generation).ok_or(Rejection::Outdated)?;
        // The sender of any other query may store this acceptor's incarnation from the answer.
        if !generation.is_reserved && !matches!(query.body.action, ShardAction::ReserveIncarnation(_)) {
            return Err(Rejection::CatchingUp);
        }
        let (is_caught_up, has_previous_state) = (generation.is_caught_up, generation.has_previous_state());
        let (is_first_run, reservations) = (generation.is_first_run, generation.get_reservations().to_vec());
        let (votes, has_more_votes) = match query.body.action {
            ShardAction::ListVotes { after } => shard.state.votes.read_page(after),
            _ => Default::default(),
        };
        let epoch = shard.roster.epochs.find_id(query.shard, query.generation);
        let report = ShardReport {
            is_caught_up,
            has_previous_state,
            is_current: self.logs.heads.is_current_in(query.shard, epoch),
            is_first_run,
            reservations,
            highest_counter: shard.state.promises.get_highest_counter(),
            votes,
            has_more_votes,
            open_slots: Vec::new(),
            fingerprint: Some(self.logs.heads.get_shard_fingerprint(query.shard)),
        };
        Ok((shard.incarnations, report))
    }

    /// Begins a new catch-up if `observed`, which another acceptor knows, supersedes this peer's incarnation.
    pub(crate) fn observe_own_incarnation(&self, shard: ShardId, generation: Generation, observed: Incarnation) {
        let (mut state, _) = self.lock_shard(shard);
        let generation = state.generations.get_state(generation);
        if generation.is_some_and(|generation| generation.observe_own_incarnation(observed, &self.environment)) {
            self.get_shard(shard).generation_changes.notify(usize::MAX);
        }
    }
}
