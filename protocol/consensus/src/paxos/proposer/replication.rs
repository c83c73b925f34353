//! Brings a decided record to enough disks.
//!
//! A quorum that includes the proposer leaves it one copy short, and so does a quorum of 3 acceptors. Any server can make up
//! for the first. Only an acceptor can for the second, because other servers replace the record by the log's next one.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::select;
use futures::stream::{BoxStream, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use meshdrive_core::backoff::Backoff;
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::content::REPLICA_COUNT;
use meshdrive_core::ids::PeerId;
use meshdrive_core::record::LogId;
use meshdrive_core::roster::{Peer, Roster};
use meshdrive_roster::has_enough_acceptors;

use super::Proposer;
use crate::paxos::ConsensusError;
use crate::paxos::client::STEP_TIMEOUT;
use crate::paxos::messages::{Rejection, SyncHead};
use crate::paxos::quorum::receive_next;
use crate::paxos::reader::QuorumView;

/// How long the remaining votes may take before other servers are asked. Each further request waits twice as long.
const FIRST_HEDGE_DELAY: Duration = Duration::from_millis(15);
const MAX_HEDGE_DELAY: Duration = Duration::from_millis(250);

/// Returns how many peers besides the proposer must have synced a record of `log` before its commit succeeds.
fn get_required_replica_count(log: LogId) -> usize {
    if matches!(log, LogId::File(_)) { REPLICA_COUNT } else { 0 }
}

/// Returns the acceptors of the active sets of `log`, which keep its history.
fn list_history_servers(roster: &Roster, log: LogId) -> Vec<&Peer> {
    let sets = roster.get_shard(roster.get_log_shard(log)).into_iter().flat_map(|shard| shard.get_active_sets());
    sets.flat_map(|set| &set.acceptors).filter_map(|&acceptor| roster.get_peer(acceptor)).collect()
}

/// Returns how many more acceptors must have a record of `log` in their history, if those that pass `has_record` have it.
///
/// They must also be on different hosts, as far as the acceptors that pass `is_live` allow.
fn count_missing_histories(
    roster: &Roster,
    log: LogId,
    has_record: impl Fn(PeerId) -> bool,
    is_live: impl Fn(PeerId) -> bool,
) -> usize {
    let (servers, required_count) = (list_history_servers(roster, log), get_required_replica_count(log));
    let count_servers_and_hosts = |filter: &dyn Fn(PeerId) -> bool| {
        let matches = servers.iter().filter(|server| filter(server.id));
        let (ids, hosts): (BTreeSet<_>, BTreeSet<_>) = matches.map(|server| (server.id, &server.host)).unzip();
        (ids.len(), hosts.len())
    };
    let (server_count, _) = count_servers_and_hosts(&|_| true);
    let (_, live_host_count) = count_servers_and_hosts(&|server| has_record(server) || is_live(server));
    let (synced_server_count, synced_host_count) = count_servers_and_hosts(&has_record);
    let missing_server_count = required_count.min(server_count).saturating_sub(synced_server_count);
    missing_server_count.max(required_count.min(live_host_count).saturating_sub(synced_host_count))
}

impl Proposer {
    /// Returns how many servers besides `replicas`, which may include this peer, must sync a record of `log` before its
    /// commit succeeds.
    pub(super) fn count_missing_replicas(&self, log: LogId, replicas: &BTreeSet<PeerId>) -> usize {
        let other_count = replicas.iter().filter(|&&peer| peer != self.environment.peer_id).count();
        let history_count = self.count_missing_history_replicas(log, replicas);
        get_required_replica_count(log).saturating_sub(other_count).max(history_count)
    }

    fn count_missing_history_replicas(&self, log: LogId, replicas: &BTreeSet<PeerId>) -> usize {
        count_missing_histories(&self.roster.get_roster(), log, |it| replicas.contains(&it), |it| !(self.is_down)(it))
    }

    /// Fails if the drive has too few servers for a commit in `log` to succeed.
    pub(super) fn check_server_count(&self, log: LogId) -> Result<(), ConsensusError> {
        let (roster, required_count) = (self.roster.get_roster(), get_required_replica_count(log));
        let others = roster.iterate_servers().filter(|server| server.id != self.environment.peer_id);
        match required_count - others.take(required_count).count() {
            0 => Ok(()),
            missing_count => Err(ConsensusError::Unavailable(format!(
                "saving needs {required_count} servers besides this peer: add {missing_count} more to the drive"
            ))),
        }
    }

    /// Fails while the shard of the file log of `view`, or the roster log, is on too few acceptors, as just after growth.
    /// It also fails if too few of them are live, so that no record is decided whose commit cannot succeed.
    pub(super) fn check_acceptor_count(&self, view: &QuorumView) -> Result<(), Rejection> {
        let (roster, log) = (self.roster.get_roster(), view.log);
        let mut shards = roster.get_shard(roster.get_log_shard(log)).into_iter().chain([&roster.roster_shard]);
        if matches!(log, LogId::File(_)) && !shards.all(has_enough_acceptors) {
            let cause = format!("saving waits until the drive's records have moved to {REPLICA_COUNT} servers");
            return Err(Rejection::Unavailable(cause));
        }
        let is_live = |server| !(self.is_down)(server) || view.answers.iter().any(|answer| answer.acceptor == server);
        if count_missing_histories(&roster, log, is_live, is_live) > 0 {
            let servers = list_history_servers(&roster, log).into_iter().filter(|server| !is_live(server.id));
            let names = Vec::from_iter(BTreeSet::from_iter(servers.map(|server| server.name.as_str()))).join(", ");
            return Err(Rejection::Unavailable(format!(
                "saving needs {REPLICA_COUNT} of the servers that keep this directory's history, and these are \
                 unreachable: {names}"
            )));
        }
        Ok(())
    }

    /// Adds peers that have synced `head` to `replicas`, until there are enough or `timeout` has passed.
    pub(super) async fn add_replicas(
        &self,
        head: &Arc<CertifiedRecord>,
        replicas: &mut BTreeSet<PeerId>,
        mut late_voters: BoxStream<'_, PeerId>,
        timeout: Duration,
    ) {
        let environment = &self.environment;
        replicas.extend(head.votes.iter().map(|vote| vote.acceptor).filter(|&voter| voter == environment.peer_id));
        let deadline = environment.get_time() + timeout;
        let hedge_delay = FIRST_HEDGE_DELAY + self.client.queueing_delay.get_average() * 2;
        let mut backoff = Backoff::new(hedge_delay, MAX_HEDGE_DELAY);
        let has_other_voters = replicas.iter().any(|&peer| peer != environment.peer_id);
        let mut hedge_time = environment.get_time() + if has_other_voters { hedge_delay } else { Duration::ZERO };
        let (mut candidates, mut calls) = (Vec::new(), FuturesUnordered::new());
        while let missing_count @ 1.. = self.count_missing_replicas(head.log, replicas)
            && environment.get_time() < deadline
        {
            if environment.get_time() >= hedge_time {
                if candidates.is_empty() {
                    candidates = self.list_candidates(head.log, replicas);
                }
                for server in candidates.drain(..candidates.len().min(missing_count)) {
                    let reply = environment.call(server, &SyncHead(head.clone()), timeout);
                    calls.push(reply.map(move |reply| matches!(reply, Ok(Ok(()))).then_some(server)));
                }
                hedge_time = environment.get_time() + backoff.take_delay();
            }
            let reply = pin!(receive_next(&mut calls));
            let next_replica = select(late_voters.next(), reply).map(|either| either.factor_first().0);
            let timeout = environment.get_remaining_time(hedge_time.min(deadline));
            let replica = environment.run_with_timeout(timeout, next_replica).await.ok().flatten();
            replicas.extend(replica);
        }
    }

    /// Returns once any half of the roster's acceptors includes one that has synced this peer's roster.
    ///
    /// Half of an even number of acceptors is no quorum, and [recovers](crate::membership) from certified records alone.
    /// The survivors of an odd number complete their votes instead.
    pub(crate) async fn replicate_roster(&self) {
        let (request, mut replicas) = (&SyncHead(self.roster.get_head()), BTreeSet::new());
        loop {
            let roster = self.roster.get_roster();
            let set = roster.roster_shard.get_acceptor_set();
            if set.acceptors.len() % 2 == 1 {
                return;
            }
            let send_head =
                |&server| self.environment.call(server, request, STEP_TIMEOUT).map(move |reply| (server, reply));
            let mut replies = FuturesUnordered::from_iter(set.acceptors.iter().map(send_head));
            while let Some((server, reply)) = replies.next().await {
                replicas.extend(matches!(reply, Ok(Ok(()))).then_some(server));
                if set.has_quorum(|server| replicas.contains(&server)) {
                    return;
                }
            }
            self.environment.sleep(MAX_HEDGE_DELAY).await;
        }
    }

    /// Returns the servers outside `replicas` whose copies of a record of `log` would count, nearest first.
    fn list_candidates(&self, log: LogId, replicas: &BTreeSet<PeerId>) -> Vec<PeerId> {
        let roster = self.roster.get_roster();
        let mut servers = match self.count_missing_history_replicas(log, replicas) {
            0 => BTreeSet::from_iter(
                roster.iterate_servers().map(|it| it.id).filter(|&id| id != self.environment.peer_id),
            ),
            _ => list_history_servers(&roster, log).iter().map(|server| server.id).collect(),
        };
        servers.retain(|server| !replicas.contains(server));
        let mut servers = Vec::from_iter(servers);
        servers.sort_by_cached_key(|&server| ((self.is_down)(server), self.client.estimate_round_trip(server)));
        servers
    }
}
