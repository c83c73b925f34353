//! Brings a decided record to enough disks. A quorum that includes the proposer leaves it one copy short.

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
use meshdrive_roster::has_enough_acceptors;

use super::Proposer;
use crate::paxos::ConsensusError;
use crate::paxos::client::STEP_TIMEOUT;
use crate::paxos::messages::{Rejection, SyncHead};
use crate::paxos::quorum::receive_next;

/// How long the remaining votes may take before other servers are asked. Each further request waits twice as long.
const FIRST_HEDGE_DELAY: Duration = Duration::from_millis(15);
const MAX_HEDGE_DELAY: Duration = Duration::from_millis(250);

/// Returns how many peers besides the proposer must have synced a record of `log` before its commit succeeds.
pub fn get_required_replica_count(log: LogId) -> usize {
    if matches!(log, LogId::File(_)) { REPLICA_COUNT } else { 0 }
}

impl Proposer {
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

    /// Fails while the shard of the file log `log`, or the roster log, is on too few acceptors, as just after growth.
    pub(super) fn check_acceptor_count(&self, log: LogId) -> Result<(), Rejection> {
        let roster = self.roster.get_roster();
        let mut shards = roster.get_shard(roster.get_log_shard(log)).into_iter().chain([&roster.roster_shard]);
        if matches!(log, LogId::File(_)) && !shards.all(has_enough_acceptors) {
            let cause = format!("saving waits until the drive's records have moved to {REPLICA_COUNT} servers");
            return Err(Rejection::Unavailable(cause));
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
        let (environment, required_count) = (&self.environment, get_required_replica_count(head.log));
        let deadline = environment.get_time() + timeout;
        let hedge_delay = FIRST_HEDGE_DELAY + self.client.queueing_delay.get_average() * 2;
        let mut backoff = Backoff::new(hedge_delay, MAX_HEDGE_DELAY);
        let mut hedge_time = environment.get_time() + if replicas.is_empty() { Duration::ZERO } else { hedge_delay };
        let (mut candidates, mut calls) = (Vec::new(), FuturesUnordered::new());
        while replicas.len() < required_count && environment.get_time() < deadline {
            if environment.get_time() >= hedge_time {
                if candidates.is_empty() {
                    candidates = self.list_candidates(replicas);
                }
                for server in candidates.drain(..candidates.len().min(required_count - replicas.len())) {
                    let reply = environment.call(server, &SyncHead(head.clone()), timeout);
                    calls.push(reply.map(move |reply| matches!(reply, Ok(Ok(()))).then_some(server)));
                }
                hedge_time = environment.get_time() + backoff.take_delay();
            }
            let reply = pin!(receive_next(&mut calls));
            let next_replica = select(late_voters.next(), reply).map(|either| either.factor_first().0);
            let timeout = environment.get_remaining_time(hedge_time.min(deadline));
            let replica = environment.run_with_timeout(timeout, next_replica).await.ok().flatten();
            replicas.extend(replica.filter(|&peer| peer != environment.peer_id));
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

    /// Returns the other servers that are not in `replicas`, nearest first.
    fn list_candidates(&self, replicas: &BTreeSet<PeerId>) -> Vec<PeerId> {
        let roster = self.roster.get_roster();
        let servers = roster.iterate_servers().map(|server| server.id);
        let mut servers: Vec<_> =
            servers.filter(|id| *id != self.environment.peer_id && !replicas.contains(id)).collect();
        servers.sort_by_cached_key(|&server| self.client.estimate_round_trip(server));
        servers
    }
}
