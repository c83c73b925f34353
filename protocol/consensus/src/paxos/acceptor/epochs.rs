//! The acceptor's side of an epoch change: reports of its stopped state, and lookups of other peers' heads.

use meshdrive_core::certificate::Incarnation;
use meshdrive_core::environment::WriteBatch;
use meshdrive_core::epoch::EpochId;
use meshdrive_core::ids::ShardId;
use meshdrive_core::record::LogId;

use super::generations::has_had_state;
use super::{Acceptor, AdmittedShard, GenerationState};
use crate::paxos::messages::epochs::{
    GenerationReport, HeadQuery, HeadVerdict, LookUpHeads, MAX_LOOKUP_LENGTH, ReadState, StateReport,
};
use crate::paxos::messages::{Envelope, Outcome, Rejection, RequiredState, Vote, require};

/// The most records that a lookup follows from the head. Without a proof among them, another acceptor must have one.
const MAX_TRACED_RECORDS: usize = 1024;

fn describe_generation(state: &GenerationState, awaits_local_epoch: bool) -> GenerationReport {
    GenerationReport {
        generation: state.generation,
        is_caught_up: state.is_caught_up,
        has_previous_state: state.has_previous_state() && !awaits_local_epoch,
        is_first_run: state.is_first_run,
        knows_incarnations: state.get_incarnations().iter().map(|known| *known != Incarnation::default()).collect(),
    }
}

impl Acceptor {
    /// Any server answers, in any state. It has the sender's roster, so its state of an earlier epoch no longer changes.
    pub(super) async fn handle_read_state(&self, request: Envelope<ReadState>) -> Outcome<StateReport> {
        let report = self.build_state_report(request.shard, request.body);
        // The sender relies on the roster that stops this acceptor.
        self.environment.database.sync().await?;
        Ok((Vec::new(), report))
    }

    fn build_state_report(&self, shard: ShardId, request: ReadState) -> StateReport {
        let ((mut state, roster), heads) = (self.lock_shard(shard), &self.logs.heads);
        let epoch_version = roster.epochs.get_newest_epoch(shard).map_or(0, |epoch| epoch.roster_version);
        let is_inherited = |vote: &Vote| {
            let record = &vote.proposal.record;
            record.roster_version < epoch_version && record.slot > self.logs.get_head_slot(record.log)
        };
        let (votes, has_more_votes) = match request {
            ReadState::GetStatus => Default::default(),
            ReadState::ListVotes { after } => state.votes.read_page(after),
        };
        let (fingerprint, state_epoch) = (heads.get_shard_fingerprint(shard), heads.get_state_epoch(shard));
        // No roster version tells the records of a local epoch from earlier ones, but the time of their first vote does.
        let ready_time = state.generations.iterate_states().map(|it| it.ready_time).max().unwrap_or_default();
        let has_inherited_votes = match roster.epochs.get_newest_id(shard).is_local() {
            true => (state.votes.list_positions_since(ready_time).into_iter())
                .any(|(log, slot)| slot > self.logs.get_head_slot(log)),
            false => state.votes.iterate_votes_after(None).any(is_inherited),
        };
        let awaits_local_epoch = self.awaits_local_epoch(&roster, shard);
        StateReport {
            boot_id: self.environment.boot_id,
            state_epoch,
            rebuild_epoch: heads.get_rebuild_epoch(shard),
            has_state: state_epoch.is_some_and(|epoch| epoch != EpochId::INITIAL || self.has_had_state(shard)),
            predates_shard: roster.get_shard_volume(shard).is_some_and(|it| self.first_roster_version < it.created_at),
            has_inherited_votes,
            generations: state
                .generations
                .iterate_states()
                .map(|it| describe_generation(it, awaits_local_epoch))
                .collect(),
            fingerprint,
            votes,
            has_more_votes,
        }
    }

    /// Returns whether this disk has had the state of `shard` as an acceptor, unlike one that was wiped.
    pub fn has_had_state(&self, shard: ShardId) -> bool {
        has_had_state(&*self.environment.database, shard)
    }

    /// Enters `epoch` with `votes` in place of this acceptor's own, and with the changes in `batch`.
    pub fn enter_epoch(
        &self,
        shard: ShardId,
        epoch: EpochId,
        votes: Vec<Vote>,
        mut batch: WriteBatch,
    ) -> Result<(), Rejection> {
        let (mut state, _) = self.lock_shard(shard);
        if epoch.is_local() {
            // No generation puts this epoch's ballots above the inherited votes.
            let counter = votes.iter().map(|vote| vote.ballot.counter.saturating_add(1)).max().unwrap_or(0);
            state.promises.raise_default_promise(counter);
            self.promise_bounds.get_bound(shard).raise_counter(counter);
        }
        let now = self.environment.get_time();
        let new_votes = state.votes.build_replacement(votes, now, &mut batch);
        self.logs.heads.enter_epoch(shard, epoch, batch).map_err(Rejection::from_transient)?;
        state.votes = new_votes;
        state.generations.iterate_states().for_each(|generation| generation.ready_time = now);
        self.get_shard(shard).generation_changes.notify(usize::MAX);
        Ok(())
    }

    pub(super) fn handle_lookup(&self, request: &Envelope<LookUpHeads>) -> Outcome<Vec<HeadVerdict>> {
        let queries = &request.body.0;
        require!(queries.len() <= MAX_LOOKUP_LENGTH, "a lookup has at most {MAX_LOOKUP_LENGTH} heads");
        queries.iter().try_for_each(|query| self.check_log_shard(LogId::File(query.file_key), request.shard))?;
        let shard = self.admit_request(request, RequiredState::Active)?;
        let verdicts = queries.iter().map(|query| self.look_up_head(&shard, request.shard, query)).collect();
        Ok((shard.incarnations, verdicts))
    }

    /// A record moves from the votes to the head and then to the history. Reading them in that order cannot miss it.
    fn look_up_head(&self, shard: &AdmittedShard, shard_id: ShardId, query: &HeadQuery) -> HeadVerdict {
        let (log, slot) = (LogId::File(query.file_key), query.slot);
        let has_vote = shard.state.votes.get_vote((log, slot)).is_some();
        // The history may have a gap there. The records that an epoch has built are on its one hash chain.
        let epochs = &shard.roster.epochs;
        let is_identified = epochs.is_identified_by_roster(shard_id, query.epoch);
        let has_epoch = |version| is_identified && epochs.find_id_at(shard_id, version) == query.epoch;
        let iterate_ancestors = || self.history.iterate_head_ancestors(query.file_key, slot).take(MAX_TRACED_RECORDS);
        match self.history.find_record_from(query.file_key, slot..=slot) {
            Some(record) if record.signature == query.signature => HeadVerdict::Kept,
            Some(_) => HeadVerdict::Missing,
            None if iterate_ancestors().any(|record| has_epoch(record.roster_version)) => HeadVerdict::Kept,
            None if self.history.has_collected_ancestor(query) => HeadVerdict::Kept,
            _ if has_vote => HeadVerdict::Undecided,
            _ => HeadVerdict::Missing,
        }
    }
}
