//! Injects faults at random times, and just after the messages at which they are most likely to do harm.

mod disks;
mod messages;

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use meshdrive_consensus::paxos::messages::{EnvelopeBatch, ShardQuery};
use meshdrive_core::environment::{Method, Request};
use meshdrive_core::ids::PeerId;
use meshdrive_roster::ACCEPTOR_COUNT;
use meshdrive_simenv::{Message, NetworkFaults, Verdict, World};
use parking_lot::Mutex;

pub use self::disks::{DiskLosses, may_lose_records};
pub use self::messages::FlowFaults;
use crate::cluster::Cluster;
use crate::healing::create_client;
use crate::observer::{ACCEPT, FAST_ACCEPT, PREPARE};
use crate::plan::{MAX_CLOCK_RATE, Plan};
use crate::profile::{Fault, SITE_FAULTS};
use crate::random::Distributions;
use crate::workload::Client;

/// The error of a clock's rate with which a roster lease still ends before a rotation returns.
const TOLERATED_CLOCK_RATE: f64 = 1.03;
/// The replies on which their sender relies afterwards: promises, votes, receipts, and the state given to a catch-up.
const TRIGGER_METHODS: [Method; 5] = [PREPARE, ACCEPT, FAST_ACCEPT, SHARD_QUERY, Method::REQUEST_RECEIPT];
const SHARD_QUERY: Method = EnvelopeBatch::<ShardQuery>::METHOD;
const QUORUM_SIZE: usize = ACCEPTOR_COUNT / 2 + 1;
/// The mean duration of [`Fault::StaleMinority`], in paces. It covers a move that suspends an attester.
const STALE_MINORITY_DURATION: f64 = 8.0;
const FAST_SYNC_LATENCY: Duration = Duration::from_micros(500);

pub struct FaultInjector {
    cluster: Arc<Cluster>,
    disk_losses: Arc<DiskLosses>,
    /// `None` after the faults have stopped.
    flow_faults: Mutex<Option<FlowFaults>>,
    /// Most schedules let the first catch-up finish, so that there is state to lose.
    start_time: Duration,
    trigger_probabilities: [(Method, f64); TRIGGER_METHODS.len()],
    triggered_faults: Vec<Fault>,
    /// Each restart causes further trigger messages, so without a limit the drive would rarely decide anything.
    remaining_trigger_count: AtomicI64,
    /// The mean duration of a fault, in paces.
    fault_duration: f64,
    /// The latest one comes last.
    voters: Mutex<Vec<PeerId>>,
    /// The peers of the last [`Fault::StaleMinority`], until it ends.
    stale_minority: Mutex<Vec<PeerId>>,
    trace_hasher: Mutex<DefaultHasher>,
}

impl FaultInjector {
    pub fn start(cluster: &Arc<Cluster>) -> Arc<Self> {
        let Cluster { world, plan, .. } = &**cluster;
        let now = world.get_time();
        let injector = Arc::new(Self {
            cluster: cluster.clone(),
            disk_losses: DiskLosses::new(cluster),
            flow_faults: Mutex::new(Some(FlowFaults::generate(world, *plan))),
            start_time: if world.generate_bool(0.1) {
                now
            } else {
                now + plan.workload_deadline.saturating_sub(now) / 6
            },
            trigger_probabilities: TRIGGER_METHODS
                .map(|method| (method, world.generate_choice(plan.profile.trigger_probabilities))),
            triggered_faults: world.generate_mix(plan.profile.triggered_faults),
            remaining_trigger_count: AtomicI64::new(world.generate_choice(&[3, 10, 40])),
            fault_duration: world.generate_choice(&[0.01, 0.1, 1.0, 4.0]),
            voters: Mutex::default(),
            stale_minority: Mutex::default(),
            trace_hasher: Mutex::default(),
        });
        let filter = injector.clone();
        world.set_message_filter(move |message| filter.judge_message(message));
        world.spawn(injector.clone().inject_timed_faults());
        world.spawn(injector.clone().destroy_expendable_server());
        injector
    }

    pub fn get_trace_hash(&self) -> u64 {
        self.trace_hasher.lock().finish()
    }

    fn judge_message(self: &Arc<Self>, message: &Message) -> Verdict {
        let Message { source, destination, method, is_reply, ref payload } = *message;
        let (world, now) = (&self.cluster.world, self.cluster.world.get_time());
        (now, source, destination, method, payload.len()).hash(&mut *self.trace_hasher.lock());
        if [ACCEPT, FAST_ACCEPT].contains(&method) && is_reply {
            let mut voters = self.voters.lock();
            voters.retain(|&voter| voter != source);
            voters.push(source);
        }
        let mut verdict = Verdict::Deliver;
        if let Some(flow_faults) = self.flow_faults.lock().as_mut().filter(|_| now >= self.start_time) {
            verdict = flow_faults.judge_message(world, message);
            let trigger = self.trigger_probabilities.iter().find(|(trigger, _)| is_reply && *trigger == method);
            if trigger.is_some_and(|(_, probability)| world.generate_bool(*probability))
                && self.remaining_trigger_count.fetch_sub(1, Ordering::Relaxed) > 0
            {
                let (injector, fault) = (self.clone(), world.generate_choice(&self.triggered_faults));
                let peer = world.generate_choice(&[source, source, source, destination]);
                world.schedule_action(Duration::ZERO, move |_| injector.inject_fault(fault, peer));
            }
        }
        let is_stale = |peer| self.stale_minority.lock().contains(&peer);
        if is_stale(source) != is_stale(destination) && ![Method::HEARTBEAT, Method::PING].contains(&method) {
            verdict = Verdict::Drop;
        }
        tracing::trace!(%source, %destination, method = method.0, is_reply, length = payload.len(), ?verdict);
        verdict
    }

    async fn inject_timed_faults(self: Arc<Self>) {
        let Cluster { world, plan, .. } = &*self.cluster;
        let (mut faults, peers) = (world.generate_mix(plan.profile.timed_faults), plan.topology.list_peers());
        faults.extend(SITE_FAULTS.into_iter().filter(|_| self.cluster.has_homes()));
        let interval = world.generate_choice(&[0.5, 1.0, 2.0, 4.0]);
        world.sleep(self.start_time.saturating_sub(world.get_time())).await;
        while self.cluster.is_workload_running() {
            let peer = world.generate_choice(world.generate_choice(&[&peers, &self.cluster.client_peers]));
            self.disk_losses.create_backup(peer);
            self.cluster.sleep_paces(interval).await;
            self.inject_fault(world.generate_choice(&faults), peer);
        }
    }

    async fn destroy_expendable_server(self: Arc<Self>) {
        let Some(server) = self.cluster.plan.expendable_server else { return };
        self.cluster.sleep_paces(6.0).await;
        if self.cluster.is_workload_running() && self.disk_losses.replace_disk(server, false) {
            tracing::info!(%server, "destroyed");
            self.cluster.decommission_peer(server);
            self.cluster.checker.add_count("destroyed servers", 1);
        }
    }

    /// Begins `fault` and schedules its end.
    fn inject_fault(self: &Arc<Self>, fault: Fault, peer: PeerId) {
        if self.cluster.is_workload_running() && self.begin_fault(fault, peer) {
            tracing::info!(?fault, %peer, "fault begins");
            let is_disk_loss = matches!(fault, Fault::OldDisk | Fault::EmptyDisk);
            self.cluster.checker.add_count(if is_disk_loss { "old or empty disks" } else { "other faults" }, 1);
            let injector = self.clone();
            self.cluster.world.spawn(async move {
                let is_long = matches!(fault, Fault::StaleMinority | Fault::SiteOutage);
                injector
                    .cluster
                    .sleep_paces(if is_long { STALE_MINORITY_DURATION } else { injector.fault_duration })
                    .await;
                if injector.flow_faults.lock().is_some() {
                    tracing::info!(?fault, %peer, "fault ends");
                    injector.end_fault(fault, peer);
                }
            });
        }
    }

    async fn wipe_latest_voters(self: Arc<Self>) {
        let voters = std::mem::take(&mut *self.voters.lock());
        for &voter in voters.iter().rev().take(QUORUM_SIZE) {
            while self.cluster.is_workload_running() && !self.disk_losses.is_within_bound(voter) {
                self.cluster.sleep_paces(0.02).await;
            }
            self.inject_fault(Fault::EmptyDisk, voter);
            self.restart_peer(voter);
        }
    }

    fn begin_fault(self: &Arc<Self>, fault: Fault, peer: PeerId) -> bool {
        let (cluster, world) = (&self.cluster, &self.cluster.world);
        let peers = cluster.plan.topology.list_peers();
        // The two sides need not cover all peers, which gives partial partitions.
        let shuffled_peers = world.generate_sample(&peers, world.generate_range(3..=peers.len() + 2));
        let (first_side, second_side) = shuffled_peers.split_at(world.generate_range(1..shuffled_peers.len()));
        match fault {
            Fault::OldDisk => return self.disk_losses.replace_disk(peer, true),
            Fault::EmptyDisk => return self.disk_losses.replace_disk(peer, false),
            Fault::EmptyDisksOfVoters => world.spawn(self.clone().wipe_latest_voters()),
            Fault::Crash => {
                match world.generate_range(0..3) {
                    0 => cluster.shut_down_peer(peer),
                    _ => cluster.stop_peer(peer, World::crash_peer),
                }
                self.disk_losses.create_backup(peer);
            }
            Fault::PowerLossEverywhere => peers.iter().for_each(|&peer| cluster.stop_peer(peer, World::cut_power)),
            Fault::Pause => world.pause_peer(peer),
            Fault::Suspend => world.suspend_peer(peer),
            Fault::Freeze => {
                // Only the wall clock then ends a roster lease, and that may be set back meanwhile.
                cluster.checker.lock_model().add_clock_fault();
                world.freeze_peer(peer);
            }
            Fault::Isolation => world.isolate_peer(peer),
            Fault::Partition => world.partition_network(first_side, second_side),
            Fault::SiteOutage | Fault::SitePowerLoss => {
                let topology = cluster.plan.topology;
                let (site_peers, others): (Vec<_>, Vec<_>) =
                    peers.iter().partition(|&&other| topology.get_site(other) == topology.get_site(peer));
                match fault {
                    Fault::SiteOutage => world.partition_network(&site_peers, &others),
                    _ => site_peers.iter().for_each(|&peer| cluster.stop_peer(peer, World::cut_power)),
                }
            }
            Fault::StaleMinority if !self.stale_minority.lock().is_empty() => return false,
            Fault::StaleMinority => {
                let mut servers = world.generate_sample(&cluster.plan.topology.list_servers(), 2);
                servers.truncate(2 - usize::from(peer.0 < cluster.plan.topology.server_count));
                *self.stale_minority.lock() = [servers, vec![peer]].concat();
            }
            Fault::OneWayPartition => {
                for &source in first_side {
                    second_side.iter().for_each(|&destination| world.block_link(source, destination));
                }
            }
            Fault::ClockSkew => {
                let offset_ns = world.generate_milliseconds(1.0..=1e12).as_nanos() as i64;
                world.set_wall_clock_offset(peer, offset_ns * world.generate_choice(&[-1, 1]));
                let max_rate = world.generate_choice(&[MAX_CLOCK_RATE, TOLERATED_CLOCK_RATE]);
                if max_rate > TOLERATED_CLOCK_RATE {
                    cluster.checker.lock_model().add_clock_fault();
                }
                world.set_clock_rate(peer, world.generate_range(1.0 / max_rate..max_rate));
            }
            Fault::FullDisk => self.set_disk_full(peer, true),
            Fault::SlowDisk => world.set_sync_latency(peer, Duration::ZERO..=cluster.plan.pace * 2),
        }
        true
    }

    fn end_fault(&self, fault: Fault, peer: PeerId) {
        let world = &self.cluster.world;
        match fault {
            Fault::Crash | Fault::OldDisk | Fault::EmptyDisk => self.restart_peer(peer),
            Fault::PowerLossEverywhere | Fault::SitePowerLoss => {
                self.cluster.plan.topology.list_peers().into_iter().for_each(|peer| self.restart_peer(peer));
            }
            Fault::Pause | Fault::Suspend | Fault::Freeze => world.resume_peer(peer),
            Fault::Isolation | Fault::Partition | Fault::OneWayPartition | Fault::SiteOutage => world.heal_network(),
            Fault::StaleMinority => self.stale_minority.lock().clear(),
            // Nothing may depend on right clocks, so they stay wrong.
            Fault::ClockSkew => {}
            Fault::EmptyDisksOfVoters => {}
            Fault::FullDisk => self.set_disk_full(peer, false),
            Fault::SlowDisk => world.set_sync_latency(peer, Duration::ZERO..=FAST_SYNC_LATENCY),
        }
    }

    fn set_disk_full(&self, peer: PeerId, is_full: bool) {
        self.cluster.world.set_disk_full(peer, is_full);
        self.cluster.get_packs(peer).set_full(is_full);
    }

    fn restart_peer(&self, peer: PeerId) {
        if !self.cluster.world.is_running(peer) {
            self.cluster.start_peer(peer);
            self.disk_losses.watch_recovery(peer);
            // A read is most likely to go backward just after a start.
            let client = Client { timeout: self.cluster.plan.pace * 4, ..create_client(&self.cluster, peer) };
            self.cluster.world.spawn(client.read_all_files());
        }
    }

    /// Ends every fault. Delayed messages still arrive.
    pub fn stop_faults(&self) {
        tracing::info!("all faults end");
        self.flow_faults.lock().take();
        self.cluster.world.release_held_messages();
        self.cluster.world.set_network_faults(NetworkFaults::default());
        let Plan { profile, topology, .. } = self.cluster.plan;
        for peer in topology.list_peers() {
            let site_faults = SITE_FAULTS.iter().filter(|_| self.cluster.has_homes());
            profile
                .timed_faults
                .iter()
                .chain(profile.triggered_faults)
                .chain(site_faults)
                .for_each(|&fault| self.end_fault(fault, peer));
        }
    }
}
