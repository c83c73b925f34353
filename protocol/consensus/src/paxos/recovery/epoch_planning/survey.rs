//! Decides from the servers' reports whether a shard needs a new epoch, and who takes part in it.

use std::collections::BTreeMap;

use meshdrive_core::epoch::EpochId;
use meshdrive_core::ids::{BootId, Generation, PeerId, ShardId};
use meshdrive_core::roster::{AcceptorSet, Roster, Shard};
use meshdrive_roster::ACCEPTOR_COUNT;

use crate::heads::list_active_acceptors;
use crate::paxos::messages::epochs::{GenerationReport, StateReport};
use crate::paxos::recovery::MIN_PARTICIPANT_COUNT;

/// Who would begin the epoch.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Planner {
    /// An acceptor of the roster log. It also replaces a local epoch that works.
    Roster,
    /// An acceptor of the home, which begins a local epoch.
    Home,
}

/// The reports about one shard.
pub struct Survey<'a> {
    pub roster: &'a Roster,
    pub shard: ShardId,
    pub planner: Planner,
    pub reports: BTreeMap<PeerId, StateReport>,
    /// The servers that an admin has declared lost.
    pub lost_servers: Vec<PeerId>,
    /// The servers that have been down for the repair delay.
    pub absent_servers: Vec<PeerId>,
}

fn has_state(report: &StateReport) -> bool {
    report.has_state || report.state_epoch.is_none()
}

fn is_ready(report: &GenerationReport) -> bool {
    report.is_caught_up && report.has_previous_state
}

impl Survey<'_> {
    fn get_row(&self) -> &Shard {
        &self.roster.shards[usize::from(self.shard.0)]
    }

    fn get_set(&self, generation: Generation) -> &AcceptorSet {
        &self.get_row().generations[generation as usize]
    }

    fn get_report(&self, acceptor: PeerId, generation: Generation) -> Option<&GenerationReport> {
        self.reports.get(&acceptor)?.get_generation(generation)
    }

    fn iterate_reports(&self, generation: Generation) -> impl Iterator<Item = &GenerationReport> {
        self.get_set(generation).acceptors.iter().filter_map(move |&acceptor| self.get_report(acceptor, generation))
    }

    fn has_quorum(&self, generation: Generation, is_counted: fn(&GenerationReport) -> bool) -> bool {
        self.get_set(generation).has_quorum(|acceptor| self.get_report(acceptor, generation).is_some_and(is_counted))
    }

    /// Returns the participants of the next epoch with their boot IDs, if the shard needs one and may begin it.
    pub fn select_participants(&self) -> Option<Vec<(PeerId, BootId)>> {
        let (row, acceptors) = (self.get_row(), list_active_acceptors(self.roster, self.shard));
        let (mut participants, others): (Vec<_>, Vec<_>) =
            self.reports.iter().partition(|(server, _)| acceptors.contains(server));
        let is_covered = (row.complete_generation..=row.get_generation()).all(|generation| self.covers(generation));
        // A shard whose acceptors have all lost their disks must not start again as empty.
        let has_state = participants.iter().any(|(_, report)| has_state(report) || report.predates_shard);
        (is_covered && has_state && self.is_stalled()).then_some(())?;
        // A server that was not restored hands back the saves that the acceptors have lost.
        let is_superseded = |report: &StateReport| {
            let mut epochs = self.roster.epochs.list_epochs(self.shard).iter();
            // Later acceptors may have gone on without a local epoch that their predecessors knew.
            epochs.any(|it| {
                Some(it.id) == report.state_epoch && it.id.is_local() && it.first_generation < row.complete_generation
            })
        };
        for (server, report) in others.into_iter().filter(|(_, it)| self.accepts_other_states() && !is_superseded(it)) {
            let rank_state =
                |report: &StateReport| report.state_epoch.and_then(|id| self.roster.epochs.find_depth(self.shard, id));
            let is_redundant = |(_, other): &(_, &StateReport)| {
                rank_state(other) > rank_state(report)
                    || rank_state(other) == rank_state(report) && other.fingerprint == report.fingerprint
            };
            if rank_state(report).is_some()
                && report.fingerprint.head_count > 0
                && !participants.iter().any(is_redundant)
            {
                participants.push((server, report));
            }
        }
        Some(participants.into_iter().map(|(&server, report)| (server, report.boot_id)).collect())
    }

    /// Returns whether a server that is no acceptor may supply heads. None does to a local epoch's state.
    pub fn accepts_other_states(&self) -> bool {
        let acceptors = list_active_acceptors(self.roster, self.shard);
        let mut reports = acceptors.iter().filter_map(|acceptor| self.reports.get(acceptor));
        !reports.any(|report| report.state_epoch.is_some_and(EpochId::is_local))
    }

    fn replaces_local_epoch(&self) -> bool {
        self.planner == Planner::Roster && self.roster.epochs.get_newest_id(self.shard).is_local()
    }

    /// Returns whether the newest generation can decide records, and should go on.
    pub fn has_ready_quorum(&self) -> bool {
        !self.replaces_local_epoch() && self.has_quorum(self.get_row().get_generation(), is_ready)
    }

    /// Returns whether catch-ups and handovers cannot give the newest generation a ready quorum.
    fn is_stalled(&self) -> bool {
        let (row, epoch) = (self.get_row(), self.roster.epochs.get_newest_epoch(self.shard));
        let (newest, first) = (row.get_generation(), self.roster.epochs.get_first_generation(self.shard));
        let oldest = first.max(row.complete_generation);
        let is_running =
            |(server, boot_id): &(PeerId, BootId)| self.reports.get(server).is_some_and(|it| it.boot_id == *boot_id);
        let is_local = epoch.is_some_and(|epoch| epoch.id.is_local());
        let can_merge = (if is_local { first == newest } else { row.complete_generation < first })
            && epoch.is_some_and(|epoch| epoch.participants.iter().all(is_running));
        let can_catch_up = |generation| {
            row.is_founding_generation(generation)
                || generation == 0 && self.iterate_reports(0).all(|report| report.is_first_run)
                || self.has_quorum(generation, |report| report.is_caught_up)
                || is_local && can_merge
        };
        let has_source = can_merge || self.has_state_in(oldest);
        let can_become_ready = can_catch_up(newest) && can_catch_up(oldest) && has_source;
        self.replaces_local_epoch() || !(self.has_ready_quorum() || can_become_ready)
    }

    /// Returns whether an acceptor of `generation` has its state, in the newest epoch.
    fn has_state_in(&self, generation: Generation) -> bool {
        let epoch = Some(self.roster.epochs.get_newest_id(self.shard));
        let has_state =
            |report: &StateReport| report.get_generation(generation).is_some_and(|it| it.has_previous_state);
        self.reports.values().any(|report| report.state_epoch == epoch && has_state(report))
    }

    /// Returns whether the acceptors that have answered know all that `generation` has decided, or else nobody does.
    fn covers(&self, generation: Generation) -> bool {
        let set = self.get_set(generation);
        let has_complete_quorum = match generation == self.get_row().complete_generation {
            true => self.has_quorum(generation, is_ready),
            false => self.has_quorum(generation, |report| report.is_caught_up),
        };
        let missing = Vec::from_iter(set.acceptors.iter().filter(|acceptor| !self.reports.contains_key(acceptor)));
        let are_missing_dispensable = match missing[..] {
            [&acceptor] if self.has_never_started(acceptor, generation) => true,
            [acceptor] if self.absent_servers.contains(acceptor) && self.can_omit_one(generation) => true,
            _ => missing.iter().all(|acceptor| self.lost_servers.contains(acceptor)),
        };
        has_complete_quorum
            || are_missing_dispensable && set.has_quorum(|acceptor| self.reports.contains_key(&acceptor))
    }

    /// Returns whether enough acceptors of `generation` remain without an absent one, and a quorum of their disks.
    fn can_omit_one(&self, generation: Generation) -> bool {
        let set = self.get_set(generation);
        let has_disks = generation > self.get_row().complete_generation
            || set.has_quorum(|acceptor| self.reports.get(&acceptor).is_some_and(has_state));
        set.acceptors.len() > MIN_PARTICIPANT_COUNT && has_disks
    }

    /// Returns whether `acceptor`, the only one of `generation` that has not answered, has never voted in it.
    ///
    /// An acceptor whose boot ID the generation does not name votes only after it has announced an incarnation to 3 of
    /// the other 4, of which at most 2 lose their disks. That holds for only one acceptor of a full set.
    fn has_never_started(&self, acceptor: PeerId, generation: Generation) -> bool {
        let set = self.get_set(generation);
        let is_unknown = |report: &GenerationReport| {
            set.find_index(acceptor).and_then(|index| report.knows_incarnations.get(index)) == Some(&false)
        };
        set.acceptors.len() == ACCEPTOR_COUNT
            && set.get_boot_id(acceptor).is_none()
            && !self.roster.merge_generations.contains(&(self.shard, generation))
            && self.iterate_reports(generation).all(is_unknown)
    }
}
