//! Begins an epoch in a home that has no ready quorum, if the roster's acceptors do not.

use std::time::Duration;

use meshdrive_core::ids::{Generation, ShardId};
use meshdrive_core::roster::Roster;

use super::Recovery;
use super::epoch_planning::Planner;

/// How often an acceptor that is not ready surveys its home. It leaves the same time to each live acceptor before it.
const SURVEY_INTERVAL: Duration = Duration::from_millis(250);
/// How long it leaves the epoch to a quorum of the roster's acceptors that seems to be live. Theirs has fast commits.
const ROSTER_TIMEOUT: Duration = Duration::from_secs(8);

impl Recovery {
    /// Surveys the home `shard` whenever this acceptor is not ready in `generation`. It never returns.
    pub(super) async fn begin_local_epochs(&self, shard: ShardId, generation: Generation) {
        let mut stall_time = None;
        loop {
            let changes = self.acceptor.get_shard(shard).generation_changes.listen();
            let roster = self.roster.get_roster();
            if !self.may_need_local_epoch(&roster, shard, generation) {
                stall_time = None;
                changes.await;
                continue;
            }
            let stall_time = *stall_time.get_or_insert(self.environment.get_time());
            let acceptors = roster.get_acceptor_set(shard, generation).into_iter().flat_map(|set| &set.acceptors);
            let predecessors = acceptors.filter(|&&it| it < self.environment.peer_id && !self.is_suspect(it));
            self.environment.sleep(SURVEY_INTERVAL * (1 + predecessors.count() as u32)).await;
            let roster = self.roster.get_roster();
            let is_roster_live = roster.roster_shard.get_acceptor_set().has_quorum(|it| !self.is_suspect(it));
            if (!is_roster_live || self.environment.get_time() >= stall_time + ROSTER_TIMEOUT)
                && self.may_need_local_epoch(&roster, shard, generation)
            {
                Box::pin(self.plan_local_epoch(&roster, shard)).await;
            }
        }
    }

    fn may_need_local_epoch(&self, roster: &Roster, shard: ShardId, generation: Generation) -> bool {
        // After a recovery, the newest heads may be at any site.
        let is_recovering = |complete| roster.merge_generations.contains(&(shard, complete));
        roster
            .get_shard(shard)
            .is_some_and(|row| row.get_generation() == generation && !is_recovering(row.complete_generation))
            && (self.acceptor.is_catching_up(shard) || !self.logs.heads.is_current(shard))
    }

    async fn plan_local_epoch(&self, roster: &Roster, shard: ShardId) {
        let Some(survey) = self.survey_acceptors(roster, shard, Planner::Home).await else { return };
        let plan = self.plan_epoch(roster, &[survey]).await;
        if self.is_unchanged(roster, shard) && !plan.shards.is_empty() {
            self.roster.begin_local_epoch(roster, shard, plan.boot_ids);
            tracing::info!(%shard, "a home without a ready quorum continues in a local epoch");
        }
    }
}
