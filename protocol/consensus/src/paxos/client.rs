//! Sends requests to the acceptors of a shard.

pub(crate) mod batcher;
mod catch_ups;

use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::environment::{Environment, Method, Request};
use meshdrive_core::epoch::EpochId;
use meshdrive_core::ids::{Ballot, Generation, PeerId, ShardId};
use meshdrive_core::record::LogId;
use meshdrive_core::roster::{FAST_QUORUM_SIZE, Roster};
use meshdrive_roster::RosterStore;

use self::batcher::RequestBatcher;
use self::catch_ups::CatchUps;
use crate::paxos::ballots::BallotClock;
use crate::paxos::messages::{AcceptorRequest, Envelope, Outcome, Rejection, Response};
use crate::paxos::queueing::QueueingDelay;
use crate::paxos::quorum::{Answer, Group, MAX_ROUND_DURATION, Round};

/// The timeout of one small request or round of a background task.
pub const STEP_TIMEOUT: Duration = Duration::from_secs(5);
/// The timeout of a request for a page of heads or history. Several pages share the slowest uplink within it.
pub const PAGE_TIMEOUT: Duration = Duration::from_secs(10);

/// Addresses requests, and learns rosters, ballot counters and delays from the replies.
pub struct AcceptorClient {
    environment: Environment,
    roster: Arc<RosterStore>,
    pub ballot_clock: BallotClock,
    pub queueing_delay: QueueingDelay,
    catch_ups: CatchUps,
}

impl AcceptorClient {
    pub fn new(environment: Environment, roster: Arc<RosterStore>) -> Self {
        let ballot_clock = BallotClock::new(environment.clone());
        Self {
            environment,
            roster,
            ballot_clock,
            queueing_delay: QueueingDelay::default(),
            catch_ups: CatchUps::default(),
        }
    }

    pub fn estimate_round_trip(&self, peer: PeerId) -> Duration {
        self.roster.estimate_round_trip_time(peer)
    }

    pub fn get_group(&self, roster: &Roster, shard: ShardId, generation: Generation) -> Result<Group, Rejection> {
        let set = roster.get_acceptor_set(shard, generation);
        let set = set.ok_or_else(|| Rejection::Forbidden(format!("shard {shard} has no generation {generation}")))?;
        let mut round_trips: Vec<_> = set.acceptors.iter().map(|&peer| self.estimate_round_trip(peer)).collect();
        round_trips.sort_unstable();
        let quorum_size = set.get_quorum_size();
        let network_round_trip = round_trips.get(quorum_size - 1).copied().unwrap_or_default();
        let round_trip = network_round_trip + self.queueing_delay.get_average();
        let fast_round_trip = round_trips.get(FAST_QUORUM_SIZE - 1).copied().unwrap_or_default();
        let fast_quorum_delay = fast_round_trip.saturating_sub(network_round_trip).min(network_round_trip);
        Ok(Group {
            fast_quorum_delay,
            shard,
            generation,
            epoch: roster.epochs.find_id(shard, generation),
            acceptors: set.acceptors.clone(),
            quorum_size,
            network_round_trip,
            round_trip,
        })
    }

    pub fn get_newest_group(&self, shard: ShardId) -> Result<Group, Rejection> {
        let roster = self.roster.get_roster();
        self.get_group(&roster, shard, roster.get_shard(shard).map_or(0, |row| row.get_generation()))
    }

    pub fn get_log_group(&self, log: LogId) -> Result<Group, Rejection> {
        self.get_newest_group(self.roster.get_roster().get_log_shard(log))
    }

    /// Returns a new ballot for `group`, whose counter is `lead` ahead of the clock.
    pub fn generate_ballot(&self, group: &Group, lead: Duration) -> Ballot {
        let ballot = self.ballot_clock.generate_ballot(group.generation, lead);
        let is_home = self.roster.get_roster().get_shard_volume(group.shard).is_some();
        if is_home { group.epoch.tag_ballot(ballot) } else { ballot }
    }

    pub fn build_envelope<R>(&self, group: &Group, body: R) -> Envelope<R> {
        let roster = self.roster.get_roster().get_position();
        Envelope { shard: group.shard, generation: group.generation, epoch: group.epoch, roster, body }
    }

    pub async fn call_acceptor<R: AcceptorRequest>(
        &self,
        group: &Group,
        acceptor: PeerId,
        body: R,
    ) -> Result<Answer<R::Value>, Rejection> {
        // Clients' calls begin with one of these requests. The recovery itself needs the roster log.
        let is_limited = [Method::READ_LOG, Method::PREPARE].contains(&<Envelope<R> as Request>::METHOD)
            && group.shard != ShardId::ROSTER;
        let shard = (group.shard, group.generation);
        if is_limited {
            self.catch_ups.admit_request(acceptor, shard, self.environment.get_time())?;
        }
        let response = self.environment.call(acceptor, &self.build_envelope(group, body), MAX_ROUND_DURATION);
        let response = response.await.map_err(Rejection::from_transient)?;
        if is_limited {
            let is_catching_up = matches!(response.result, Err(Rejection::CatchingUp));
            self.catch_ups.record_answer(acceptor, shard, is_catching_up, self.environment.get_time());
        }
        self.open_response(group, acceptor, response).await
    }

    /// Like [`Self::call_acceptor`], but in one message with the other shards' requests to `acceptor`.
    pub async fn call_in_batch<R: AcceptorRequest>(
        &self,
        batcher: &Arc<RequestBatcher<R>>,
        group: &Group,
        acceptor: PeerId,
        body: R,
    ) -> Result<Answer<R::Value>, Rejection> {
        let response = batcher.submit_item(acceptor, self.build_envelope(group, body)).await?;
        self.open_response(group, acceptor, response).await
    }

    /// Like [`Self::call_in_batch`], for a request about `shard` that any `server` answers.
    pub async fn call_server<R: AcceptorRequest>(
        &self,
        batcher: &Arc<RequestBatcher<R>>,
        shard: ShardId,
        server: PeerId,
        body: R,
    ) -> Result<R::Value, Rejection> {
        let envelope = Envelope {
            shard,
            generation: 0,
            epoch: EpochId::INITIAL,
            roster: self.roster.get_roster().get_position(),
            body,
        };
        Ok(self.read_outcome(server, batcher.submit_item(server, envelope).await?).await?.1)
    }

    /// Fetches the acceptor's roster first, so whoever has a quorum also has the quorum's newest roster.
    async fn read_outcome<T>(&self, acceptor: PeerId, response: Response<T>) -> Outcome<T> {
        self.roster.fetch_position(response.roster, acceptor, STEP_TIMEOUT).await.map_err(Rejection::from_transient)?;
        if let Err(Rejection::Preempted { highest_counter }) = response.result {
            self.ballot_clock.observe_counter(highest_counter);
        }
        response.result
    }

    async fn open_response<T>(
        &self,
        group: &Group,
        acceptor: PeerId,
        response: Response<T>,
    ) -> Result<Answer<T>, Rejection> {
        let (incarnations, value) = self.read_outcome(acceptor, response).await?;
        let index = group.acceptors.iter().position(|&peer| peer == acceptor);
        let index = index.filter(|_| incarnations.len() == group.acceptors.len());
        let index = index.ok_or_else(|| Rejection::from_transient("its incarnation vector is malformed"))?;
        Ok(Answer { acceptor, incarnation: incarnations[index], incarnations, value })
    }

    /// Sends `request` to every acceptor of `group`, and returns the first quorum of answers.
    pub async fn call_quorum<R: AcceptorRequest + Clone>(
        &self,
        group: &Group,
        request: &R,
        timeout: Duration,
    ) -> Result<Vec<Answer<R::Value>>, Rejection> {
        self.begin_round(group, request).collect_quorum(timeout).await
    }

    pub fn begin_round<'a, R: AcceptorRequest + Clone>(
        &'a self,
        group: &'a Group,
        request: &'a R,
    ) -> Round<'a, R::Value> {
        Round::new(&self.environment, group, move |acceptor| self.call_acceptor(group, acceptor, request.clone()))
    }
}
