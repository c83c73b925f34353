//! Acceptors of a file that miss the move of its directory, and then get a write through the old path.

mod seals;
mod stale_claims;

use meshdrive_consensus::paxos::messages::Prepare;
use meshdrive_consensus::paxos::{CommitRequest, Draft, LeaseClaim};
use meshdrive_core::ids::{DirectoryId, FileKey, RequestId, ShardId};
use meshdrive_core::roster::{AcceptorSet, Shard};
use meshdrive_roster::RosterChange;

use super::*;
use crate::checker::{CheckResult, ensure};
use crate::cluster::Backup;
use crate::faults::DiskLosses;
use crate::observer::{ACCEPT, FAST_ACCEPT, PREPARE};
use crate::plan::ADMIN_PEER;

const SERVER_COUNT: u32 = 11;
/// The acceptors of the file. The first one is also its writer.
const FILE_ACCEPTORS: [u32; 5] = [0, 1, 2, 3, 4];
/// The acceptors of the directory's log and of the roster. The first one is also the mover.
const LINK_ACCEPTORS: [u32; 5] = [5, 6, 7, 8, 9];
const SPARE_SERVER: u32 = 10;
const WRITER: PeerId = PeerId(FILE_ACCEPTORS[0]);
const MOVER: PeerId = PeerId(LINK_ACCEPTORS[0]);
/// Enough for a handover, a catch-up or a resent request.
const STEP_DURATION: Duration = Duration::from_secs(4);

/// A drive in which the logs of a file and of the directories above it have different acceptors.
struct Fleet {
    cluster: Arc<Cluster>,
    simulation: Simulation,
    /// The top-level directory, which is moved.
    directory: String,
    /// The file's own directory, whose shard the former grants.
    parent: String,
    /// The disks of [`LINK_ACCEPTORS`] before that grant.
    backups: [Backup; 5],
    file_key: FileKey,
    file_shard: ShardId,
    /// The version of the file before the move.
    version: u64,
}

/// The messages that the network drops. Heartbeats usually arrive, and heads never spread by gossip.
#[derive(Clone, Default)]
struct Outage {
    /// These servers reach only each other.
    minority: Vec<u32>,
    /// These servers fetch no heads.
    stale_servers: Vec<u32>,
    /// Whether the file's log gets no classic vote.
    blocks_completion: bool,
    /// Whether no acceptor can read the state of another.
    blocks_handovers: bool,
    /// The roster log gets no Prepare from this version on, which keeps a handover open.
    last_roster_version: Option<u64>,
    /// Whether the minority seems down to the others.
    blocks_heartbeats: bool,
}

impl Outage {
    fn from_minority(minority: &[u32]) -> Self {
        Self { minority: minority.to_vec(), ..Self::default() }
    }

    fn is_dropped(&self, message: &Message, file_key: FileKey) -> bool {
        let [source, destination] = [message.source.0, message.destination.0];
        let is_beyond_last_version = |prepare: Envelope<Prepare>| {
            prepare.shard == ShardId::ROSTER && self.last_roster_version.is_some_and(|it| prepare.roster.version >= it)
        };
        match message.method {
            Method::HEARTBEAT | Method::PING if !self.blocks_heartbeats => false,
            Method::ANNOUNCE_RECORDS | Method::COMPARE_SHARDS | Method::UPDATE_PROPOSAL | Method::REPORT_SUSPECT => {
                true
            }
            _ if self.minority.contains(&source) != self.minority.contains(&destination) => true,
            Method::QUERY_SHARDS => self.blocks_handovers,
            Method::FETCH_HEADS => self.stale_servers.contains(&destination),
            ACCEPT => {
                self.blocks_completion
                    && message
                        .decode_request::<Envelope<Accept>>()
                        .is_some_and(|accept| accept.body.vote.get_position().0 == LogId::File(file_key))
            }
            PREPARE => message.decode_request().is_some_and(is_beyond_last_version),
            _ => false,
        }
    }
}

impl Fleet {
    fn start() -> Self {
        Self::start_with(Cluster::start)
    }

    fn start_with(start_cluster: fn(World, Plan) -> Arc<Cluster>) -> Self {
        let simulation = Simulation::new(1);
        let cluster = start_cluster(simulation.get_world(), build_plan(build_topology(SERVER_COUNT, 3)));
        simulation.run_for(DEFAULT_TIMEOUT);
        let roster = cluster.find_newest_roster();
        let [link_shard, move_log_shard] =
            [DirectoryId::ROOT, DirectoryId::INTERNAL].map(|id| roster.get_directory_shard(id));
        let shards = Vec::from_iter(roster.iterate_shards().map(|(shard, _)| shard));
        let file_shard = (0..).map(ShardId).find(|shard| ![link_shard, move_log_shard].contains(shard)).unwrap();
        // Within the repair delay, no shard moves back to a server that has been its acceptor.
        for acceptors in [FILE_ACCEPTORS, [6, 7, 8, 9, SPARE_SERVER], LINK_ACCEPTORS] {
            begin_generation(&simulation, &cluster, ADMIN_PEER, &shards, &acceptors);
        }
        begin_generation(&simulation, &cluster, ADMIN_PEER, &[file_shard], &FILE_ACCEPTORS);
        let save_file = |directory: &str| {
            let info = simulation.block_on(append_empty(&cluster, WRITER, directory, DEFAULT_TIMEOUT)).unwrap();
            simulation.run_for(STEP_DURATION);
            info
        };
        let create_directory = |prefix: &str, shard| {
            let is_in_shard = |path: &String| roster.get_directory_shard(save_file(path).file_id.0.directory) == shard;
            (0..).map(|index| format!("{prefix}{index}")).find(is_in_shard).unwrap()
        };
        let directory = create_directory("job-", link_shard);
        let backups = LINK_ACCEPTORS.map(|server| cluster.create_backup(PeerId(server)));
        let parent = create_directory(&format!("{directory}/"), file_shard);
        let VersionInfo { file_id, version, .. } = save_file(&parent);
        Self { cluster, simulation, directory, parent, backups, file_key: file_id.0, file_shard, version }
    }

    fn get_file_shard(&self) -> Shard {
        self.cluster.find_newest_roster().get_shard(self.file_shard).unwrap().clone()
    }

    fn get_roster_version(&self) -> u64 {
        self.cluster.find_newest_roster().version
    }

    fn replace_file_acceptors(&self, acceptors: &[u32]) {
        begin_generation(&self.simulation, &self.cluster, MOVER, &[self.file_shard], acceptors);
    }

    fn set_outage(&self, outage: &Outage) {
        let (outage, file_key) = (outage.clone(), self.file_key);
        deliver_only(&self.simulation, move |message| !outage.is_dropped(message, file_key));
    }

    /// Runs for one step with `outage`.
    fn run_step(&self, outage: &Outage) {
        self.set_outage(outage);
        self.simulation.run_for(STEP_DURATION);
    }

    fn move_directory(&self, outage: &Outage) {
        self.set_outage(outage);
        self.simulation.block_on(move_directory(&self.cluster, MOVER, &self.directory, "archive")).unwrap();
    }

    /// Has the writer append to the old path, and give up soon.
    fn write_through_old_path(&self, outage: &Outage) {
        self.set_outage(outage);
        self.attempt_write();
    }

    fn attempt_write(&self) {
        let lease = &self.cluster.get_services(WRITER).unwrap().consensus.roster_lease.clone();
        lease.extend_lease(1, lease.read_clocks(), DEFAULT_TIMEOUT);
        _ = self.simulation.block_on(append_empty(&self.cluster, WRITER, &self.parent, STEP_DURATION / 8));
    }

    /// Lets only `quorum` decide the open slots, ends all faults, and checks that the moved file is unchanged.
    fn check_file(&self, quorum: [u32; 3], outage: Outage) -> CheckResult {
        let minority = Vec::from_iter(quorum.into_iter().chain(LINK_ACCEPTORS));
        (0..2).for_each(|_| self.run_step(&Outage { minority: minority.clone(), ..outage.clone() }));
        self.simulation.clear_message_filter();
        self.simulation.run_for(DEFAULT_TIMEOUT * 2);
        self.check_version()
    }

    fn check_version(&self) -> CheckResult {
        let reader = self.cluster.get_services(PeerId(FILE_ACCEPTORS[1])).unwrap().consensus.reader.clone();
        let state = self.simulation.block_on(reader.read_latest(LogId::File(self.file_key), DEFAULT_TIMEOUT));
        let version = state.unwrap().head.unwrap().get_version();
        ensure!(
            version == self.version,
            LinearHistory,
            "a write to the old path is version {version} of the moved file"
        );
        self.cluster.checker.take_results().0.map_or(Ok(()), Err)
    }

    /// Moves the directory without 2 acceptors, which then get the write. With the third one they finish any handover.
    /// Returns the outage that keeps that handover open.
    fn leave_two_stale_votes(&self) -> Outage {
        let open_handover = Outage { last_roster_version: Some(self.get_roster_version() + 1), ..Outage::default() };
        let outage = Outage { minority: vec![0, 1], blocks_completion: true, ..open_handover.clone() };
        self.move_directory(&outage);
        self.write_through_old_path(&outage);
        self.run_step(&Outage { minority: vec![3, 4], ..outage });
        open_handover
    }

    fn restart_server(&self, server: u32) {
        self.cluster.stop_peer(PeerId(server), World::cut_power);
        self.cluster.start_peer(PeerId(server));
    }
}

/// Has `peer` give `shards` the next generation, once their last handover is complete.
pub(super) fn begin_generation(
    simulation: &Simulation,
    cluster: &Cluster,
    peer: PeerId,
    shards: &[ShardId],
    acceptors: &[u32],
) {
    let acceptors = Vec::from_iter(acceptors.iter().copied().map(PeerId));
    let get_boot_id = |&server: &PeerId| (server, cluster.get_services(server).unwrap().environment.boot_id);
    let set = AcceptorSet { boot_ids: acceptors.iter().map(get_boot_id).collect(), acceptors };
    let change = RosterChange::BeginGenerations(shards.iter().map(|&shard| (shard, set.clone())).collect());
    let services = cluster.get_services(peer).unwrap();
    let request = CommitRequest {
        log: LogId::Roster,
        request_id: RequestId(services.environment.generate_bytes()),
        batched_request_ids: Vec::new(),
        claim: LeaseClaim::Ignored,
        timeout: DEFAULT_TIMEOUT,
    };
    let build_draft = |_: &_| services.roster.validate_change(&change).map(|_| Draft::Control(change.encode()));
    let commit_change = || services.consensus.proposer.commit_with(request.clone(), build_draft);
    let is_committed = (0..10).any(|attempt| {
        simulation.run_for(STEP_DURATION * attempt.min(1));
        simulation.block_on(commit_change()).is_ok()
    });
    assert!(is_committed, "shards {shards:?} get no generation");
}

async fn append_empty(cluster: &Cluster, peer: PeerId, directory: &str, timeout: Duration) -> DriveResult<VersionInfo> {
    let (services, options) = (cluster.get_services(peer).unwrap(), WriteOptions { timeout, ..Default::default() });
    services
        .saver
        .save_file(&parse_path(&format!("{directory}/f")), WriteMode::Append, Bytes::new().into(), options)
        .await
}

#[test]
fn write_after_a_move_that_one_acceptor_has_missed_is_not_decided() {
    let (fleet, outage) = (Fleet::start(), Outage::from_minority(&[0]));
    let generation = fleet.get_file_shard().get_generation();
    fleet.move_directory(&outage);
    assert_eq!(fleet.get_file_shard().get_generation(), generation);
    fleet.write_through_old_path(&Outage::from_minority(&[0, 1, 2]));
    assert_eq!(fleet.check_file([0, 1, 2], Outage::default()), Ok(()));
}

#[test]
fn write_after_a_move_that_two_acceptors_have_missed_is_not_decided() {
    let fleet = Fleet::start();
    let open_handover = fleet.leave_two_stale_votes();
    assert_eq!(fleet.check_file([0, 1, 2], open_handover), Ok(()));
}

#[test]
fn write_after_two_moves_without_the_same_acceptors_is_not_decided() {
    let (fleet, outage) = (Fleet::start(), Outage::from_minority(&[0, 1]));
    fleet.set_outage(&outage);
    fleet.simulation.block_on(move_directory(&fleet.cluster, MOVER, &fleet.directory, "other")).unwrap();
    fleet.simulation.block_on(move_directory(&fleet.cluster, MOVER, "other", &fleet.directory)).unwrap();
    fleet.simulation.clear_message_filter();
    for _ in 0..2 {
        fleet.simulation.run_for(STEP_DURATION);
        fleet.simulation.block_on(append_empty(&fleet.cluster, WRITER, &fleet.parent, DEFAULT_TIMEOUT)).unwrap();
    }
    let fleet = Fleet { version: fleet.version + 2, ..fleet };
    fleet.simulation.run_for(STEP_DURATION);
    let generation = fleet.get_file_shard().get_generation();
    fleet.move_directory(&outage);
    assert_eq!(fleet.get_file_shard().get_generation(), generation);
    fleet.write_through_old_path(&outage);
    assert_eq!(fleet.check_file([0, 1, 2], Outage::default()), Ok(()));
}

#[test]
fn acceptor_with_an_empty_disk_recovers_no_write_that_followed_the_move() {
    let fleet = Fleet::start();
    let open_handover = fleet.leave_two_stale_votes();
    assert!(DiskLosses::new(&fleet.cluster).replace_disk(PeerId(2), false));
    fleet.cluster.start_peer(PeerId(2));
    fleet.run_step(&Outage { minority: vec![4], blocks_completion: true, ..open_handover.clone() });
    assert_eq!(fleet.check_file([0, 1, 2], open_handover), Ok(()));
}

#[test]
fn catch_up_in_the_previous_generation_recovers_no_write_that_followed_the_move() {
    let fleet = Fleet::start();
    let open_handover = fleet.leave_two_stale_votes();
    fleet.restart_server(2);
    fleet.run_step(&Outage { minority: vec![4], blocks_completion: true, ..open_handover.clone() });
    assert_eq!(fleet.check_file([0, 1, 2], open_handover), Ok(()));
}

#[test]
fn next_generation_inherits_no_write_that_followed_the_move() {
    let fleet = Fleet::start();
    fleet.leave_two_stale_votes();
    let outage = Outage { minority: vec![SPARE_SERVER], blocks_completion: true, ..Outage::default() };
    fleet.run_step(&outage);
    fleet.replace_file_acceptors(&[0, 1, 2, 3, SPARE_SERVER]);
    (0..2).for_each(|_| fleet.run_step(&outage));
    fleet.run_step(&Outage { minority: vec![2, 3, 4], ..outage });
    assert_eq!(fleet.check_file([0, 1, SPARE_SERVER], Outage::default()), Ok(()));
}

#[test]
fn cold_start_recovers_no_write_that_followed_the_move() {
    let fleet = Fleet::start();
    fleet.leave_two_stale_votes();
    FILE_ACCEPTORS.into_iter().for_each(|server| fleet.restart_server(server));
    (0..3).for_each(|_| fleet.run_step(&Outage::default()));
    assert_eq!(fleet.check_file([0, 1, 2], Outage::default()), Ok(()));
}

#[test]
fn new_acceptor_that_has_missed_the_move_does_not_attest() {
    let fleet = Fleet::start();
    let (stale_servers, quorum) = (vec![0, SPARE_SERVER], [0, 1, SPARE_SERVER]);
    let outage = Outage { stale_servers: stale_servers.clone(), ..Outage::default() };
    fleet.move_directory(&Outage::from_minority(&stale_servers));
    fleet.set_outage(&outage);
    fleet.replace_file_acceptors(&[0, 1, 2, 3, SPARE_SERVER]);
    fleet.run_step(&outage);
    fleet.write_through_old_path(&Outage { minority: quorum.to_vec(), ..outage.clone() });
    assert_eq!(fleet.check_file(quorum, outage), Ok(()));
}

#[test]
fn acceptors_that_have_lost_the_fence_in_a_restart_do_not_attest() {
    let fleet = Fleet::start();
    let (disk_losses, outage) =
        (DiskLosses::new(&fleet.cluster), Outage { stale_servers: vec![0, 1, 2], ..Outage::default() });
    [1, 2].into_iter().for_each(|server| disk_losses.create_backup(PeerId(server)));
    fleet.move_directory(&Outage::from_minority(&[0]));
    fleet.set_outage(&outage);
    for server in [1, 2].map(PeerId) {
        assert!(disk_losses.replace_disk(server, true));
        fleet.cluster.start_peer(server);
        fleet.run_step(&outage);
    }
    fleet.write_through_old_path(&Outage { minority: vec![0, 1, 2], ..outage.clone() });
    assert_eq!(fleet.check_file([0, 1, 2], outage), Ok(()));
}

#[test]
fn move_waits_for_the_handover_of_a_granted_shard() {
    let fleet = Fleet::start();
    let open_handover = Outage { last_roster_version: Some(fleet.get_roster_version() + 1), ..Outage::default() };
    let outage = Outage { minority: vec![0, 1], blocks_handovers: true, ..open_handover.clone() };
    fleet.set_outage(&outage);
    if fleet.simulation.block_on(move_directory(&fleet.cluster, MOVER, &fleet.directory, "archive")).is_ok() {
        fleet.write_through_old_path(&outage);
    }
    assert_eq!(fleet.check_file([0, 1, 2], open_handover), Ok(()));
}

#[test]
fn move_after_a_restore_reaches_the_acceptors_whose_grant_is_undone() {
    let fleet = Fleet::start_with(|world, plan| Cluster::start_for_restores(world, plan).0);
    // Only a fence tells the other servers of the new epoch, and nothing tells the writer.
    let mut has_fence = false;
    fleet.simulation.set_message_filter(move |message| {
        has_fence |= message.method == Method::FENCE_SHARDS;
        let peers = [message.source, message.destination];
        let is_delivered = match message.method {
            Method::HEARTBEAT | Method::PING | FAST_ACCEPT => true,
            _ if peers.contains(&WRITER) => peers == [WRITER; 2],
            Method::FENCE_SHARDS | Method::PULL_ROSTER if has_fence => true,
            _ => LINK_ACCEPTORS.contains(&peers[0].0) == LINK_ACCEPTORS.contains(&peers[1].0),
        };
        if is_delivered { Verdict::Deliver } else { Verdict::Drop }
    });
    for (server, backup) in LINK_ACCEPTORS.map(PeerId).into_iter().zip(fleet.backups.clone()) {
        fleet.cluster.restore_backup(server, Some(backup), false);
        fleet.cluster.start_peer(server);
    }
    fleet.simulation.run_for(DEFAULT_TIMEOUT * 3);
    fleet.simulation.block_on(move_directory(&fleet.cluster, MOVER, &fleet.directory, "archive")).unwrap();
    fleet.attempt_write();
    assert_eq!(fleet.check_version(), Ok(()));
}

#[test]
fn outage_of_two_acceptors_delays_one_move_and_adds_two_generations() {
    let fleet = Fleet::start();
    let (simulation, first_generation) = (&fleet.simulation, fleet.get_file_shard().get_generation());
    [3, 4].into_iter().for_each(|server| simulation.pause_peer(PeerId(server)));
    let names = [&fleet.directory[..], "a", "b", "c"];
    let durations = Vec::from_iter(names.windows(2).map(|names| {
        let start_time = simulation.get_time();
        simulation.block_on(move_directory(&fleet.cluster, MOVER, names[0], names[1])).unwrap();
        let duration = simulation.get_time() - start_time;
        // The write renews the grant, which the move has ended.
        let parent = fleet.parent.replacen(&fleet.directory, names[1], 1);
        simulation.block_on(append_empty(&fleet.cluster, WRITER, &parent, DEFAULT_TIMEOUT)).unwrap();
        simulation.run_for(STEP_DURATION);
        duration
    }));
    assert!(durations[0] < STEP_DURATION / 2, "{durations:?}");
    assert!(durations[1..].iter().all(|&duration| duration < fleet.cluster.plan.latency * 25), "{durations:?}");

    [3, 4].into_iter().for_each(|server| simulation.resume_peer(PeerId(server)));
    simulation.run_for(DEFAULT_TIMEOUT);
    assert_eq!(fleet.get_file_shard().get_generation(), first_generation + 1);
    let parent = fleet.parent.replacen(&fleet.directory, "c", 1);
    simulation.block_on(append_empty(&fleet.cluster, WRITER, &parent, DEFAULT_TIMEOUT)).unwrap();
    let head = fleet.cluster.get_services(WRITER).unwrap().heads.get_head(LogId::File(fleet.file_key));
    assert!(head.unwrap().ballot.is_fast());
    simulation.run_for(Duration::from_secs(70));
    assert_eq!(fleet.get_file_shard().get_generation(), first_generation + 2);
}

#[test]
fn shard_without_a_quorum_blocks_only_the_moves_above_it() {
    let fleet = Fleet::start();
    let roster = fleet.cluster.find_newest_roster();
    let is_elsewhere = |directory: &String| {
        let info = fleet.simulation.block_on(append_empty(&fleet.cluster, MOVER, directory, DEFAULT_TIMEOUT));
        roster.get_directory_shard(info.unwrap().file_id.0.directory) != fleet.file_shard
    };
    let other_directory = (0..).map(|index| format!("other-{index}")).find(is_elsewhere).unwrap();
    [2, 3, 4].into_iter().for_each(|server| fleet.simulation.pause_peer(PeerId(server)));
    let move_directory = |from, to| fleet.simulation.block_on(move_directory(&fleet.cluster, MOVER, from, to));
    let result = move_directory(&fleet.directory, "a");
    assert!(matches!(&result, Err(DriveError::Unavailable(cause)) if cause.contains("peer 4")), "{result:?}");
    move_directory(&other_directory, "b").unwrap();
    assert_eq!(fleet.cluster.find_newest_roster().version, roster.version);
}
