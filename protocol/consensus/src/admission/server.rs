//! The admission server: gives each free permit to the waiting member that has had the fewest.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use meshdrive_core::environment::{Environment, MonotonicTime, Senders};
use meshdrive_core::ids::{MemberId, PeerId};
use meshdrive_roster::RosterStore;
use parking_lot::Mutex;

use super::demand::Demand;
use super::messages::{
    AnnounceCongestion, MAX_SAMPLE_COUNT, PermitId, PermitReply, ReportWrites, RequestPermits, WriterLoad,
};
use super::pool::PermitPool;
use super::{CONGESTION_DELAY, CONGESTION_LIFETIME, MAX_HOLD_TIME, MAX_SAMPLE, WARNING_DELAY};

const USAGE_HALF_LIFE: Duration = Duration::from_secs(2);
/// A member with under half the usage of the last one served gets one of these permits, instead of waiting for a release.
const RESERVE_COUNT: usize = 2;
/// A congestion is announced to the site once this many peers have measured it. One peer's link may be the cause.
const MIN_WITNESS_COUNT: usize = 3;

/// A count of permits that decays with `USAGE_HALF_LIFE`.
#[derive(Clone, Copy, Default)]
struct Usage(f64, MonotonicTime);

impl Usage {
    fn get_value(self, now: MonotonicTime) -> f64 {
        self.0 * 0.5f64.powf(now.saturating_sub(self.1).div_duration_f64(USAGE_HALF_LIFE))
    }

    fn add_permit(&mut self, now: MonotonicTime) {
        *self = Self(self.get_value(now) + 1.0, now);
    }
}

struct HeldRequest {
    peer: PeerId,
    member: MemberId,
    waiting_count: usize,
    /// When its longest wait began.
    start_time: MonotonicTime,
    permits: Vec<PermitId>,
    sender: oneshot::Sender<Vec<PermitId>>,
}

struct ServerState {
    pool: PermitPool,
    demand: Demand,
    /// At most one for each peer.
    requests: Vec<HeldRequest>,
    member_usages: BTreeMap<MemberId, Usage>,
    peer_usages: BTreeMap<PeerId, Usage>,
    /// The usage of the last member that had to wait for a release.
    last_served_usage: f64,
    /// The peers that have recently met a congestion, and when.
    witnesses: BTreeMap<PeerId, MonotonicTime>,
    next_announcement_time: MonotonicTime,
}

impl ServerState {
    /// Returns the index and the member's usage of the request that is next in turn.
    fn find_next_request(&self, now: MonotonicTime) -> Option<(usize, f64)> {
        let get_value = |usage: Option<&Usage>| usage.map_or(0.0, |usage| usage.get_value(now));
        let requests = self.requests.iter().enumerate().filter(|(_, it)| it.permits.len() < it.waiting_count);
        let ranks = requests.map(|(index, request)| {
            let usages = [self.member_usages.get(&request.member), self.peer_usages.get(&request.peer)].map(get_value);
            // Members that seldom write are served in order of arrival.
            ((usages.map(|usage| (usage * 2.0) as u64), request.start_time), index, usages[0])
        });
        ranks.min_by_key(|(rank, ..)| *rank).map(|(_, index, usage)| (index, usage))
    }

    fn grant_permits(&mut self, now: MonotonicTime) {
        while let Some((index, usage)) = self.find_next_request(now) {
            let is_light_user = usage * 2.0 + 1.0 < self.last_served_usage;
            let Some(permit) = self.pool.try_acquire(if is_light_user { RESERVE_COUNT } else { 0 }, now) else { break };
            self.last_served_usage = if is_light_user { self.last_served_usage * 0.9 } else { usage };
            let request = &mut self.requests[index];
            request.permits.push(permit);
            self.member_usages.entry(request.member).or_default().add_permit(now);
            self.peer_usages.entry(request.peer).or_default().add_permit(now);
        }
        for request in self.requests.extract_if(.., |request| !request.permits.is_empty()) {
            drop(request.sender.send(request.permits));
        }
    }
}

pub(super) struct AdmissionServer {
    environment: Environment,
    roster: Arc<RosterStore>,
    state: Mutex<ServerState>,
}

impl AdmissionServer {
    pub fn start(environment: Environment, roster: Arc<RosterStore>) {
        let state = Mutex::new(ServerState {
            pool: PermitPool::new(environment.boot_id.0 >> 1),
            demand: Demand::default(),
            requests: Vec::new(),
            member_usages: BTreeMap::new(),
            peer_usages: BTreeMap::new(),
            last_served_usage: 0.0,
            witnesses: BTreeMap::new(),
            next_announcement_time: MonotonicTime::ZERO,
        });
        let server = Arc::new(Self { environment, roster, state });
        server.environment.serve(&server, Self::handle_request);
        server.environment.serve(&server, async |server, sender, report| server.handle_report(sender, &report));
    }

    fn handle_report(&self, sender: PeerId, report: &ReportWrites) {
        self.record_load(sender, &report.load);
        let mut state = self.state.lock();
        report.permit.into_iter().for_each(|permit| state.pool.release_permit(permit));
        state.grant_permits(self.environment.get_time());
    }

    async fn handle_request(self: Arc<Self>, peer: PeerId, request: RequestPermits) -> PermitReply {
        let (environment, (sender, mut receiver)) = (&self.environment, oneshot::channel());
        let roster = self.roster.get_roster();
        // The acceptors refuse a reader's write, with the right error.
        let writer = roster.get_peer(peer).filter(|_| Senders::WritersAndServers.contains(&roster, peer));
        let Some(member) = writer.map(|peer| peer.member) else { return PermitReply::Unlimited };
        self.record_load(peer, &request.load);
        let arrival_time = environment.get_time();
        let start_time = arrival_time.saturating_sub(request.longest_wait);
        {
            let (mut state, now) = (self.state.lock(), environment.get_time());
            if let Some(is_overloaded) = request.inherited_overload {
                state.pool.extend_congestion(CONGESTION_LIFETIME, now);
                if is_overloaded {
                    state.demand.extend_overload(now);
                }
            }
            if !state.pool.is_congested(now) {
                return PermitReply::Unlimited;
            }
            state.requests.retain(|held| held.peer != peer && !held.sender.is_canceled());
            let (waiting_count, permits) = (request.load.waiting_count, Vec::new());
            state.requests.push(HeldRequest { peer, member, waiting_count, start_time, permits, sender });
            state.grant_permits(now);
        }
        let result = environment.run_with_timeout(MAX_HOLD_TIME, &mut receiver).await;
        let (mut state, now) = (self.state.lock(), environment.get_time());
        let permits = result.ok().and_then(Result::ok).or_else(|| receiver.try_recv().ok()?).unwrap_or_default();
        drop(receiver);
        state.requests.retain(|held| !held.sender.is_canceled());
        state.demand.record_wait(now.saturating_sub(start_time), now);
        PermitReply::Limited { permits, is_overloaded: state.demand.is_overloaded(now), hold_time: now - arrival_time }
    }

    /// Resizes the pool, and announces the congestion if that is due.
    fn record_load(&self, sender: PeerId, load: &WriterLoad) {
        let (mut state, now) = (self.state.lock(), self.environment.get_time());
        if !state.pool.is_congested(now) {
            state.demand = Demand::default();
        }
        state.demand.record_load(sender, load, now);
        state.pool.add_base_delay(load.base_delay);
        let is_overloaded = state.demand.is_overloaded(now);
        for &delay in load.queueing_delays.iter().take(MAX_SAMPLE_COUNT) {
            state.pool.add_sample(delay.min(MAX_SAMPLE), is_overloaded, now);
        }
        if state.pool.is_congested(now) || load.queueing_delays.iter().any(|&delay| delay > WARNING_DELAY) {
            state.witnesses.insert(sender, now);
        }
        state.witnesses.retain(|_, time| now < *time + CONGESTION_DELAY * 4);
        if state.witnesses.len() >= MIN_WITNESS_COUNT && now >= state.next_announcement_time {
            state.next_announcement_time = now + CONGESTION_LIFETIME;
            drop(state);
            let topology = self.roster.get_topology();
            let peers = topology.roster.peers.iter().filter(|it| it.removed_at.is_none() && topology.is_local(it.id));
            self.environment.notify(peers.map(|peer| peer.id), &AnnounceCongestion);
        }
    }
}
