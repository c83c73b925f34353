//! Moves shards onto new servers, and away from draining and absent ones, without an admin.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use meshdrive_core::ids::{PeerId, ShardId, Slot};
use meshdrive_core::interface::{ChangeOptions, DriveError, DriveResult};
use meshdrive_core::record::LogId;
use meshdrive_core::roster::{AcceptorSet, Roster, Shard};
use meshdrive_roster::{RosterChange, find_peer};

use crate::membership::boot_ids::{is_change, lacks_boot_id, list_unnamed_acceptors};
use crate::membership::planning::{HealthTracker, ServerHealth};
use crate::membership::renewals::RENEWAL_DELAY;
use crate::membership::service::{BACKGROUND_TIMEOUT, Membership, Refusal, describe_unknown_name};
use crate::membership::silent_attesters::SILENCE_DURATION;
use crate::paxos::{BuildContext, CommitError, Committed, Draft, QueueWait, ReadinessSuspension, Step};

/// How often an acceptor of the roster samples the servers' liveness.
const OBSERVATION_INTERVAL: Duration = Duration::from_millis(500);
/// Finding the seals reads a head of each shard, and their renewal waits for a minute anyway.
const SEAL_READ_INTERVAL: Duration = Duration::from_secs(20);
/// How long an acceptor of the roster leaves the next change to each live acceptor before it.
const TAKEOVER_DELAY: Duration = Duration::from_secs(3);

/// The acceptors that may become the next generation of each shard.
type PreparedSets = BTreeMap<ShardId, Vec<PeerId>>;

impl Membership {
    /// Starts or cancels the transfer of the shards and replicas of the server `peer` to other servers.
    pub async fn set_draining(
        &self,
        peer: &str,
        is_draining: bool,
        options: impl Into<ChangeOptions>,
    ) -> DriveResult<()> {
        let call = self.begin_call("draining", &(peer, is_draining), options);
        let build_change = |roster: &Roster| {
            let peer = find_peer(roster, peer).ok_or_else(|| describe_unknown_name("peer", peer))?;
            Ok((peer.is_draining != is_draining).then(|| RosterChange::SetDraining(vec![peer.id], is_draining)))
        };
        self.commit_call(call, build_change).await.map(drop)
    }

    pub(crate) fn is_roster_acceptor(&self) -> bool {
        self.roster.get_roster().roster_shard.get_acceptor_set().acceptors.contains(&self.environment.peer_id)
    }

    pub(crate) async fn rebalance_continuously(self: Arc<Self>) {
        loop {
            let version = self.roster.get_roster().version;
            self.rebalance_while_acceptor().await;
            self.roster.wait_for_version(version + 1).await;
        }
    }

    async fn rebalance_while_acceptor(self: &Arc<Self>) {
        let environment = &self.environment;
        let mut tracker = HealthTracker::new(environment.clone());
        // Planning costs milliseconds in a large drive, so it is repeated only when its inputs change.
        let (mut planned_inputs, mut plan, mut due_time) = (None, Vec::new(), None);
        while self.is_roster_acceptor() {
            let (roster, now) = (self.roster.get_roster(), environment.get_time());
            let inputs = self.observe_servers(&mut tracker, &roster).map(|health| (roster.version, health));
            if inputs != planned_inputs {
                plan = inputs.iter().flat_map(|(_, health)| health.plan_generations(&roster)).collect();
                let health = inputs.as_ref().map(|(_, health)| health).filter(|_| !plan.is_empty());
                due_time = health.map(|health| now + TAKEOVER_DELAY * self.count_preceding_acceptors(&roster, health));
                planned_inputs = inputs;
            }
            if due_time.is_some_and(|due_time| now >= due_time) {
                let prepared_sets = self.list_prepared_sets(&roster, &plan).await;
                if !prepared_sets.is_empty() {
                    self.begin_generations(&mut tracker, prepared_sets).await;
                }
            }
            _ = environment
                .run_with_timeout(OBSERVATION_INTERVAL, self.roster.wait_for_version(roster.version + 1))
                .await;
        }
    }

    fn observe_servers(&self, tracker: &mut HealthTracker, roster: &Roster) -> Option<ServerHealth> {
        let get_boot_id = |server| self.liveness.get_boot_id(server);
        let is_lost = |server| self.roster.is_lost(server);
        let mut health = tracker.observe_servers(roster, self.environment.get_time(), get_boot_id, is_lost)?;
        health.add_silent_servers(self.list_silent_servers(SILENCE_DURATION), &self.list_silent_servers(RENEWAL_DELAY));
        health.surveyed_shards = self.consensus.recovery.list_surveyed_shards();
        let now = self.environment.get_time();
        if now >= tracker.sealed_generations.1 {
            tracker.sealed_generations = (self.consensus.recovery.list_sealed_generations(), now + SEAL_READ_INTERVAL);
        }
        health.sealed_generations.clone_from(&tracker.sealed_generations.0);
        Some(health)
    }

    fn count_preceding_acceptors(&self, roster: &Roster, health: &ServerHealth) -> u32 {
        let acceptors = roster.roster_shard.get_acceptor_set().acceptors.iter();
        acceptors.filter(|&&server| server < self.environment.peer_id && health.is_live(server)).count() as u32
    }

    /// Has the new acceptors of `plan` copy their shards, and returns the sets of which a quorum has the history.
    ///
    /// A shard decides nothing from the naming of a set until that holds.
    async fn list_prepared_sets(&self, roster: &Roster, plan: &[(ShardId, AcceptorSet)]) -> PreparedSets {
        let moves_history = |(shard, set): &&(ShardId, AcceptorSet)| {
            let is_new = |row: &Shard| row.get_acceptor_set().acceptors != set.acceptors;
            *shard != ShardId::ROSTER && roster.get_shard(*shard).is_some_and(is_new)
        };
        let mut requests = BTreeMap::<PeerId, Vec<ShardId>>::new();
        for (shard, set) in plan.iter().filter(moves_history) {
            // A planned set names the boot IDs of its live acceptors.
            set.boot_ids.iter().for_each(|&(server, _)| requests.entry(server).or_default().push(*shard));
        }
        let request_copies =
            async |(server, shards)| (server, self.consensus.recovery.request_copies(server, shards).await);
        let copies = BTreeMap::from_iter(join_all(requests.into_iter().map(request_copies)).await);
        let is_prepared = |planned: &&(ShardId, AcceptorSet)| {
            !moves_history(planned)
                || planned.1.has_quorum(|server| copies.get(&server).is_some_and(|shards| shards.contains(&planned.0)))
        };
        plan.iter().filter(is_prepared).map(|(shard, set)| (*shard, set.acceptors.clone())).collect()
    }

    async fn begin_generations(self: &Arc<Self>, tracker: &mut HealthTracker, prepared_sets: PreparedSets) {
        let mut builder = GenerationsBuilder { membership: self, tracker, prepared_sets, unfinalized_slot: None };
        match self.convert_outcome(builder.commit_generations().await) {
            Ok(roster) => tracing::info!(roster_version = roster.version, "shards are moving to new acceptors"),
            Err(error) => tracing::warn!(%error, "cannot move shards to new acceptors"),
        }
        if let Some((slot, suspension)) = builder.unfinalized_slot {
            self.environment.spawn(self.clone().finalize_slot(slot, suspension));
        }
    }

    /// Holds `_suspension` until this peer has the roster of `slot`. After an unknown outcome it decides that slot.
    async fn finalize_slot(self: Arc<Self>, slot: Slot, _suspension: ReadinessSuspension) {
        while self.roster.get_head().slot < slot {
            if let Err(cause) = self.consensus.proposer.fill_slot(LogId::Roster, slot, BACKGROUND_TIMEOUT).await {
                tracing::debug!(slot, %cause, "cannot decide the slot of a replacement");
            }
            _ = self.environment.run_with_timeout(OBSERVATION_INTERVAL, self.roster.wait_for_version(slot)).await;
        }
    }
}

/// Plans the next generations after the promises. A server that starts later sees those, and finalizes the slot first.
struct GenerationsBuilder<'a> {
    membership: &'a Membership,
    tracker: &'a mut HealthTracker,
    prepared_sets: PreparedSets,
    /// The last slot for which a draft lacked an acceptor's boot ID. Its decision may send that acceptor into a catch-up.
    unfinalized_slot: Option<(Slot, ReadinessSuspension)>,
}

impl GenerationsBuilder<'_> {
    async fn commit_generations(&mut self) -> Result<Committed, CommitError<Refusal>> {
        let request = self.membership.build_request(BACKGROUND_TIMEOUT);
        let mut commit = self.membership.consensus.proposer.begin_commit(request, QueueWait::WhileProgressing).await?;
        loop {
            match commit.prepare().await? {
                Step::Build(context) => commit.propose(self.build_draft(&context).await).await?,
                Step::Committed(committed) => return Ok(committed),
            }
        }
    }

    async fn build_draft(&mut self, context: &BuildContext) -> Result<Draft, Refusal> {
        let health = self.membership.observe_servers(self.tracker, &context.roster).ok_or(None)?;
        let mut plan = health.plan_generations(&context.roster);
        plan.retain(|(shard, set)| self.prepared_sets.get(shard) == Some(&set.acceptors));
        if plan.is_empty() {
            return Err(None);
        }
        // This server suspends its readiness before it asks for the boot IDs. Example: the request to acceptor A is
        // lost, A comes back and reports that it is ready, and the plan, which lacks A's boot ID, then sends A into a
        // catch-up. Without the suspension, all servers would report that they are ready in between.
        let suspension = lacks_boot_id(&plan).then(|| self.membership.consensus.recovery.suspend_readiness());
        let registry_query = self.membership.fetch_registered_boot_ids(list_unnamed_acceptors(&plan));
        let (registered_boot_ids, ()) = join(registry_query, self.membership.refresh_boot_ids(&mut plan)).await;
        if plan.is_empty() {
            return Err(Some(DriveError::Unavailable("a live acceptor has not reported its boot ID".to_owned())));
        }
        // Liveness may still show the boot ID that an acceptor had before the newest generation.
        let find_silent_attester = |shard| health.find_silent_attester(&context.roster, shard);
        plan.retain(|&(shard, ref set)| {
            let Some(row) = context.roster.get_shard(shard) else { return false };
            let is_answering = |attester| set.get_boot_id(attester).is_some();
            match find_silent_attester(shard) {
                Some(attester) => !is_answering(attester),
                None => {
                    is_change(row.get_acceptor_set(), set)
                        || context.roster.get_suspended_attester(shard, row.get_generation()).is_some_and(is_answering)
                        || health.is_outdated(&context.roster, shard, row)
                }
            }
        });
        if plan.is_empty() {
            return Err(None);
        }
        if let Some(suspension) = suspension.filter(|_| lacks_boot_id(&plan)) {
            self.unfinalized_slot = Some((context.head.as_ref().map_or(0, |head| head.slot) + 1, suspension));
        }
        for (shard, set) in &mut plan {
            if let Some(row) = context.roster.get_shard(*shard) {
                self.tracker.add_last_boot_ids(row, set, &registered_boot_ids);
            }
        }
        let suspensions = plan.iter().map(|(shard, set)| Some((*shard, (set.clone(), find_silent_attester(*shard)?))));
        let suspensions = suspensions.collect::<Option<_>>();
        let change = suspensions.map_or(RosterChange::BeginGenerations(plan), RosterChange::SuspendAttesters);
        self.membership.build_draft(context, &change)
    }
}
