//! The content of a home: where it is stored, how it leaves the site, and what continues without that site.

mod recoveries;

use std::collections::BTreeMap;

use futures::TryStreamExt;
use meshdrive_blocks::repair::HomeReport;
use meshdrive_consensus::membership::describe_volume;
use meshdrive_consensus::paxos::messages::Prepare;
use meshdrive_core::content::{StripeSet, TreeRoot};
use meshdrive_core::environment::UplinkState;
use meshdrive_core::ids::{FileKey, SiteId};
use meshdrive_core::interface::{
    Drive, FileSetPart, PartChange, ReadOptions, RecoveryRequest, RollbackInfo, VersionRef, VersionStatus,
};
use meshdrive_core::liveness::Liveness;
use parking_lot::Mutex;

use super::slow_uplinks::generate_body;
use super::*;
use crate::homes::{create_home, list_site_servers};

const HOME_SITE: SiteId = SiteId(1);
const OTHER_SITE: SiteId = SiteId(2);
/// Each of the 3 sites has 4 servers and a laptop.
const WRITER: PeerId = PeerId(13);
const READER: PeerId = PeerId(14);
const REPAIR_DELAY: Duration = Duration::from_secs(10);
const SLOW_BYTES_PER_SECOND: u64 = 400_000;
/// A shorter message has no content, and overtakes the uplink's queue.
const MIN_CONTENT_BYTES: usize = 4000;
const SHORT_LENGTH: usize = 100;
const LONG_LENGTH: usize = 20_000;

struct HomeDrive {
    simulation: Simulation,
    cluster: Arc<Cluster>,
}

impl HomeDrive {
    fn start(retention_seconds: u64) -> Self {
        let drive = Self::start_without_home(retention_seconds);
        drive.create_home();
        drive.simulation.run_for(DEFAULT_TIMEOUT);
        drive
    }

    fn start_without_home(retention_seconds: u64) -> Self {
        let (simulation, repair_delay_seconds) = (Simulation::new(1), REPAIR_DELAY.as_secs());
        let (chunk_size, cache_sizes) = (1 << 17, &CACHE_SIZES[1..]);
        let topology = Topology { laptop_count: 3, retention_seconds, repair_delay_seconds, ..build_topology(12, 1) };
        let plan = build_plan(Topology { chunk_size, cache_sizes, ..topology });
        let (cluster, _) = Cluster::start_for_restores(simulation.get_world(), plan);
        separate_sites(&simulation, &cluster);
        Self { simulation, cluster }
    }

    fn create_home(&self) {
        self.simulation.block_on(create_home(&self.get_services(SERVER), "camp", HOME_SITE)).unwrap();
    }

    /// Cuts the home's site off, and returns its peers.
    fn cut_off_home(&self) -> Vec<PeerId> {
        let (inside, outside) = self.partition_peers(HOME_SITE);
        self.simulation.partition_network(&inside, &outside);
        inside
    }

    /// Cuts the power of `peers`, replaces the disks of `wiped_peers`, and starts them again.
    fn restart_peers(&self, peers: &[PeerId], wiped_peers: &[PeerId]) {
        peers.iter().for_each(|&peer| self.cluster.stop_peer(peer, World::cut_power));
        wiped_peers.iter().for_each(|&peer| self.cluster.restore_backup(peer, None, false));
        peers.iter().for_each(|&peer| self.cluster.start_peer(peer));
    }

    fn get_services(&self, peer: PeerId) -> Arc<crate::Services> {
        self.cluster.get_services(peer).unwrap()
    }

    fn partition_peers(&self, site: SiteId) -> (Vec<PeerId>, Vec<PeerId>) {
        let topology = self.cluster.plan.topology;
        topology.list_peers().into_iter().partition(|&peer| topology.get_site(peer) == site.0)
    }

    async fn build_part(&self, name: &str, length: usize) -> (FileSetPart, Bytes) {
        let (path, body) =
            (parse_path(&format!("camp/{name}")), generate_body(self.simulation.generate_range(1..u64::MAX), length));
        let base = self.get_services(WRITER).namespace.read_newest_at_path(&path, DEFAULT_TIMEOUT).await.unwrap();
        let base_etag = base.filter(|base| base.is_file()).map(|base| base.get_etag());
        let (attributes, change) = (Default::default(), PartChange::Replace);
        (FileSetPart { path, base_etag, lease_epoch: None, attributes, change, body: body.clone().into() }, body)
    }

    async fn save_file(&self, name: &str, length: usize) -> Bytes {
        let (FileSetPart { path, base_etag, body, .. }, bytes) = self.build_part(name, length).await;
        let options = WriteOptions { base_etag, ..WriteOptions::default() };
        self.get_services(WRITER).write_file(&path, WriteMode::Replace, body, options).await.unwrap();
        bytes
    }

    async fn save_file_set(&self, files: [(&str, usize); 2]) -> Vec<Bytes> {
        let parts = join_all(files.map(|(name, length)| self.build_part(name, length))).await;
        let (parts, bodies): (Vec<_>, _) = parts.into_iter().unzip();
        let parts = stream::iter(parts).map(Ok).boxed();
        self.get_services(WRITER).saver.save_file_set(parts, WriteOptions::default()).await.unwrap();
        bodies
    }

    async fn move_file(&self, source: &str, destination: &str) {
        let ((from, _), (to, _)) = (self.build_part(source, 0).await, self.build_part(destination, 0).await);
        let (from_etag, to_etag) = (from.base_etag, to.base_etag);
        let request = MoveRequest { from: from.path, to: to.path, from_etag, to_etag, ..MoveRequest::default() };
        self.get_services(WRITER).move_entry(request, WriteOptions::default()).await.unwrap();
    }

    async fn read_file(&self, name: &str, options: ReadOptions) -> DriveResult<Bytes> {
        let reader = self.get_services(READER).open_file(&parse_path(&format!("camp/{name}")), options).await?;
        Ok(reader.read_range(0..u64::MAX, DEFAULT_TIMEOUT).await?.try_collect::<Vec<_>>().await?.concat().into())
    }

    fn find_tree(&self, peer: PeerId, name: &str) -> (FileKey, TreeRoot) {
        let (services, path) = (self.get_services(peer), parse_path(&format!("camp/{name}")));
        let version = self.simulation.block_on(services.namespace.read_newest_at_path(&path, DEFAULT_TIMEOUT));
        let version = version.unwrap().unwrap();
        (version.file_key, version.entry.content.unwrap().root)
    }

    /// Counts the synced copies of `tree` at `site`, and at the other sites.
    fn count_copies(&self, site: SiteId, (file_key, root): (FileKey, TreeRoot)) -> [usize; 2] {
        let ((inside, outside), model) = (self.partition_peers(site), self.cluster.checker.lock_model());
        let find_copy = |peer| (peer, model.find_held_stripes(peer, file_key, root));
        let list_copies =
            |peers: Vec<PeerId>| -> Vec<(PeerId, StripeSet)> { peers.into_iter().map(find_copy).collect() };
        [inside, outside].map(|peers| crate::checker::count_copies(&list_copies(peers)))
    }

    fn fetch_report(&self, peer: PeerId) -> Option<HomeReport> {
        self.simulation.block_on(self.get_services(peer).repair.survey_replicas()).homes.into_values().next()
    }

    fn list_problems(&self, peer: PeerId) -> Vec<String> {
        let problems = self.simulation.block_on(self.get_services(peer).repair.list_problems());
        problems.into_iter().map(|problem| problem.code).collect()
    }

    /// Gives the content messages that pass `is_limited` one slow link, and returns the count of their bytes.
    fn limit_link(&self, is_limited: impl Fn(&Message) -> bool + Send + 'static) -> Arc<Mutex<usize>> {
        let (world, byte_count, mut idle_time) =
            (self.simulation.get_world(), Arc::<Mutex<usize>>::default(), Duration::ZERO);
        let (shared_count, state) =
            (byte_count.clone(), UplinkState { bytes_per_second: SLOW_BYTES_PER_SECOND, is_busy: false });
        self.partition_peers(HOME_SITE).0.into_iter().for_each(|peer| self.simulation.set_uplink_state(peer, state));
        self.simulation.set_message_filter(move |message| {
            let (now, length) = (world.get_time(), message.payload.len());
            if !has_content(message) || !is_limited(message) {
                return Verdict::Deliver;
            }
            *shared_count.lock() += length;
            idle_time = idle_time.max(now) + Duration::from_secs_f64(length as f64 / SLOW_BYTES_PER_SECOND as f64);
            Verdict::Delay(idle_time - now)
        });
        byte_count
    }

    #[track_caller]
    fn run_until(&self, condition: impl Fn() -> bool) {
        let deadline = self.simulation.get_time() + REPAIR_DELAY * 12;
        while !condition() {
            assert!(self.simulation.get_time() < deadline, "the condition does not hold in time");
            self.simulation.run_for(Duration::from_millis(200));
        }
    }
}

fn is_at_site(peer: PeerId, site: SiteId) -> bool {
    peer.0 % 3 == u32::from(site.0)
}

fn leaves_home(message: &Message) -> bool {
    is_at_site(message.source, HOME_SITE) && !is_at_site(message.destination, HOME_SITE)
}

fn is_content_method(message: &Message) -> bool {
    let methods = [
        Method::STORE_OBJECT,
        Method::PUSH_OBJECTS,
        Method::FETCH_OBJECTS,
        Method::REQUEST_RECEIPT,
        Method::SEND_FRAGMENT,
    ];
    methods.contains(&message.method)
}

fn has_content(message: &Message) -> bool {
    is_content_method(message) && message.payload.len() >= MIN_CONTENT_BYTES
}

#[test]
fn save_takes_no_round_trip_and_reaches_another_site_in_half_of_one() {
    let drive = HomeDrive::start(LONG_RETENTION_SECONDS);
    drive.simulation.block_on(async {
        drive.save_file("directory/first", SHORT_LENGTH).await;
        drive.read_file("directory/first", ReadOptions { min_version: 1, ..ReadOptions::default() }).await.unwrap();
        for index in 0..8 {
            drive.simulation.sleep(ROUND_TRIP * 4).await;
            let (name, start_time) = (format!("directory/{index}"), drive.simulation.get_time());
            let body = drive.save_file(&name, 64 << 10).await;
            assert!(drive.simulation.get_time() - start_time < ROUND_TRIP / 6);
            assert_eq!(
                drive.read_file(&name, ReadOptions { min_version: 1, ..ReadOptions::default() }).await,
                Ok(body)
            );
            assert!(drive.simulation.get_time() - start_time < ROUND_TRIP * 3 / 4);
        }
    });
}

#[test]
fn content_leaves_a_slow_site_once_and_small_files_first() {
    let drive = HomeDrive::start(LONG_RETENTION_SECONDS);
    let sent_bytes = drive.limit_link(leaves_home);
    let lengths = [vec![6_000_000, 700_000], vec![9000; 60]].concat();
    let start_time = drive.simulation.get_time();
    for (index, &length) in lengths.iter().enumerate() {
        drive.simulation.block_on(drive.save_file(&index.to_string(), length));
    }
    assert!(drive.simulation.get_time() - start_time < Duration::from_secs(1));
    let trees = Vec::from_iter((0..lengths.len()).map(|index| drive.find_tree(WRITER, &index.to_string())));
    drive.run_until(|| trees[1..].iter().all(|&tree| drive.count_copies(HOME_SITE, tree)[1] == 1));
    assert!(drive.fetch_report(READER).unwrap().single_site_bytes > 3_000_000);
    drive.run_until(|| trees.iter().all(|&tree| drive.count_copies(HOME_SITE, tree) == [3, 1]));
    assert_eq!(drive.fetch_report(READER).unwrap().single_site_bytes, 0);
    // Neither a move nor an append sends the file again.
    drive.simulation.block_on(drive.move_file("0", "archive/0"));
    drive.simulation.block_on(append_body(&drive.cluster, WRITER, "camp/archive/0", WriteOptions::default())).unwrap();
    let tree = drive.find_tree(WRITER, "archive/0");
    drive.run_until(|| drive.count_copies(HOME_SITE, tree)[1] == 1);
    let copy_count = *sent_bytes.lock() as f64 / lengths.iter().sum::<usize>() as f64;
    assert!((1.0..1.05).contains(&copy_count), "{copy_count} copies have left the site");
}

#[test]
fn home_that_is_cut_off_repairs_and_collects_and_the_other_sites_leave_it_alone() {
    let drive = HomeDrive::start(5);
    drive.simulation.block_on(drive.save_file("file", LONG_LENGTH));
    let first_tree = drive.find_tree(WRITER, "file");
    drive.run_until(|| drive.count_copies(HOME_SITE, first_tree) == [3, 1]);
    drive.cut_off_home();
    drive.simulation.run_for(REPAIR_DELAY);
    drive.simulation.block_on(drive.save_file("file", LONG_LENGTH));
    let tree = drive.find_tree(WRITER, "file");
    let servers = list_site_servers(&drive.cluster.find_newest_roster(), HOME_SITE);
    for &server in &servers[..2] {
        drive.cluster.restore_backup(server, None, false);
        drive.cluster.start_peer(server);
        drive.simulation.run_for(REPAIR_DELAY);
    }
    drive.run_until(|| {
        drive.count_copies(HOME_SITE, first_tree) == [0, 1] && drive.count_copies(HOME_SITE, tree)[0] >= 3
    });
    let report = drive.fetch_report(WRITER).unwrap();
    assert!((LONG_LENGTH..LONG_LENGTH * 11 / 10).contains(&(report.single_site_bytes as usize)), "{report:?}");
    assert!(report.oldest_single_site_age >= REPAIR_DELAY * 2, "{report:?}");
    assert!(drive.list_problems(WRITER).contains(&"single_site_content".to_owned()));
    assert_eq!((drive.fetch_report(READER), drive.list_problems(READER)), (None, Vec::new()));
    drive.simulation.heal_network();
    // Two holders may each have replaced a lost copy, without learning of the other replacement.
    drive.run_until(|| {
        matches!([first_tree, tree].map(|tree| drive.count_copies(HOME_SITE, tree)), [[0, 0], [3 | 4, 1]])
    });
}

#[test]
fn no_bytes_at_one_site_are_omitted_unless_the_figure_is_marked_as_a_lower_bound() {
    const FILE_COUNT: usize = 12;
    let drive = HomeDrive::start(LONG_RETENTION_SECONDS);
    drive.cut_off_home();
    drive.simulation.run_for(REPAIR_DELAY * 2);
    for index in 1..=FILE_COUNT {
        drive.simulation.block_on(drive.save_file(&index.to_string(), LONG_LENGTH));
        let report = drive.fetch_report(WRITER).unwrap();
        assert_eq!(report.single_site_bytes as usize / LONG_LENGTH, index, "just after a save: {report:?}");
    }
    let is_count_complete = |has_lost_disk: bool| {
        let report = drive.fetch_report(WRITER).expect("the home has a quorum");
        let (file_count, is_complete) = (report.single_site_bytes as usize / LONG_LENGTH, report.is_counted());
        // The replacement of a lost copy may count it too, if the other holders have not learned of that.
        assert!(!is_complete || file_count == FILE_COUNT || has_lost_disk && file_count > FILE_COUNT, "{report:?}");
        is_complete
    };
    let poll_status = |has_lost_disk| {
        let end_time = drive.simulation.get_time() + REPAIR_DELAY * 2;
        drive.run_until(|| is_count_complete(has_lost_disk) && drive.simulation.get_time() > end_time);
    };
    for (index, server) in list_site_servers(&drive.cluster.find_newest_roster(), HOME_SITE).into_iter().enumerate() {
        let has_lost_disk = index >= 2;
        drive.restart_peers(&[server], &[server][..has_lost_disk.into()]);
        poll_status(has_lost_disk);
        drive.cluster.stop_peer(server, World::crash_peer);
        poll_status(has_lost_disk);
        drive.cluster.start_peer(server);
        poll_status(has_lost_disk);
    }
}

#[test]
fn home_works_alone_as_soon_as_its_creation_has_returned() {
    for has_power_failure in [false, true] {
        let drive = HomeDrive::start_without_home(LONG_RETENTION_SECONDS);
        // Gossip gives the site no head, as if the outage overtook it.
        deliver_only(&drive.simulation, |message| {
            let methods = [Method::ANNOUNCE_RECORDS, Method::UPDATE_PROPOSAL, Method::DECIDED, Method::FETCH_HEADS];
            leaves_home(message) || !is_at_site(message.destination, HOME_SITE) || !methods.contains(&message.method)
        });
        drive.create_home();
        let peers = drive.cut_off_home();
        drive.simulation.clear_message_filter();
        if has_power_failure {
            drive.restart_peers(&peers, &peers[..1]);
        }
        drive.simulation.run_for(if has_power_failure { REPAIR_DELAY * 3 } else { Duration::from_secs(1) });
        drive.simulation.block_on(drive.save_file("file", SHORT_LENGTH));
    }
}

#[test]
fn peers_that_lose_their_disks_in_an_outage_open_their_home_after_a_cold_start_of_the_drive() {
    let drive = HomeDrive::start(LONG_RETENTION_SECONDS);
    drive.restart_peers(&drive.cluster.plan.topology.list_peers(), &[]);
    drive.simulation.run_for(REPAIR_DELAY * 3);
    let peers = drive.cut_off_home();
    let wiped_peers = [peers[0], WRITER];
    drive.restart_peers(&peers, &wiped_peers);
    drive.simulation.run_for(REPAIR_DELAY * 3);
    for peer in wiped_peers {
        let (services, [from, to]) = (drive.get_services(peer), ["a", "b"].map(|name| format!("camp/{peer}-{name}")));
        drive.simulation.block_on(async {
            let mut events = services.subscribe_events("camp/").await.unwrap();
            let etag = append_body(&drive.cluster, peer, &from, WriteOptions::default()).await.unwrap().etag;
            let request = MoveRequest {
                from: parse_path(&from),
                to: parse_path(&to),
                from_etag: Some(etag),
                ..Default::default()
            };
            let etag = services.move_entry(request, WriteOptions::default()).await.unwrap().etag;
            assert_eq!(services.get_info(&parse_path(&to), ReadOptions::default()).await.unwrap().etag, etag);
            while events.next().await.unwrap().unwrap().etag != etag {}
        });
    }
}

#[test]
fn pin_that_begins_while_the_servers_enter_an_epoch_of_the_home_gets_its_earlier_files() {
    let drive = HomeDrive::start(LONG_RETENTION_SECONDS);
    let (reader, path) = (drive.get_services(READER), parse_path("camp"));
    drive.simulation.block_on(reader.list_directory(&path, Default::default(), ReadOptions::default())).unwrap();
    drive.simulation.block_on(drive.save_file("file", LONG_LENGTH));
    drive.simulation.run_for(REPAIR_DELAY);
    deliver_only(&drive.simulation, |message| {
        !(is_at_site(message.source, OTHER_SITE) && message.method == Method::READ_STATES && !message.is_reply)
    });
    drive.restart_peers(&drive.partition_peers(HOME_SITE).0, &[]);
    drive.simulation.run_for(REPAIR_DELAY * 2);
    drive.simulation.block_on(reader.add_pin(&path)).unwrap();
    drive.simulation.run_for(REPAIR_DELAY);
    drive.simulation.clear_message_filter();
    drive.run_until(|| reader.pins.list_pins().iter().any(|pin| pin.complete && pin.local_bytes == LONG_LENGTH as u64));
}

#[test]
fn off_site_copy_is_replaced_also_if_its_holder_was_absent_when_the_sender_restarted() {
    let drive = HomeDrive::start(LONG_RETENTION_SECONDS);
    drive.simulation.block_on(drive.save_file("file", LONG_LENGTH));
    let tree @ (file_key, root) = drive.find_tree(WRITER, "file");
    let head = drive.get_services(WRITER).heads.get_head(LogId::File(file_key)).unwrap();
    let sender = head.entry.as_ref().unwrap().content.as_ref().unwrap().holders[0].peer;
    drive.simulation.run_for(REPAIR_DELAY * 6);
    let is_holder = |peer: &PeerId| drive.cluster.checker.lock_model().find_held_stripes(*peer, file_key, root).0 != 0;
    let holder = drive.partition_peers(HOME_SITE).1.into_iter().find(is_holder).unwrap();
    drive.cluster.restore_backup(holder, None, false);
    drive.run_until(|| !drive.get_services(sender).liveness.is_live(holder));
    drive.restart_peers(&[sender], &[]);
    assert_eq!(drive.count_copies(HOME_SITE, tree), [3, 0]);
    drive.run_until(|| drive.count_copies(HOME_SITE, tree) == [3, 1]);
}

#[test]
fn content_enters_the_new_site_of_a_home_once() {
    let drive = HomeDrive::start(LONG_RETENTION_SECONDS);
    let (lengths, mut trees) = ([LONG_LENGTH, LONG_LENGTH, 500_000, 5_000_000], Vec::new());
    for (name, length) in ["a", "a", "b", "c"].into_iter().zip(lengths) {
        // No push gives the new site a copy.
        deliver_only(&drive.simulation, |message| message.method != Method::PUSH_OBJECTS);
        drive.simulation.block_on(drive.save_file(name, length));
        trees.push(drive.find_tree(WRITER, name));
    }
    drive.simulation.run_for(REPAIR_DELAY * 2);
    let has_no_copy = |&site: &SiteId| drive.count_copies(site, trees[3])[0] == 0;
    let site = [SiteId(0), OTHER_SITE].into_iter().find(has_no_copy).unwrap();
    let received_bytes =
        drive.limit_link(move |message| is_at_site(message.destination, site) && !is_at_site(message.source, site));
    let (admin, site_name) =
        (drive.get_services(SERVER), &drive.cluster.find_newest_roster().sites[site.0 as usize].name);
    drive.simulation.block_on(admin.membership.move_home("camp", site_name, DEFAULT_TIMEOUT.into())).unwrap();
    drive.run_until(|| drive.fetch_report(SERVER).is_some_and(|report| report.incomplete_version_count == Some(0)));
    assert!(trees.iter().all(|&tree| drive.count_copies(site, tree)[0] >= 3));
    let copy_count = *received_bytes.lock() as f64 / lengths.iter().sum::<usize>() as f64;
    assert!((1.0..1.2).contains(&copy_count), "{copy_count} copies have entered the site");
    drive.run_until(|| trees[1..].iter().all(|&tree| drive.count_copies(site, tree) == [3, 1]));
}

#[test]
fn home_that_moves_before_its_inherited_votes_are_completed_saves_at_the_new_site() {
    let drive = HomeDrive::start(LONG_RETENTION_SECONDS);
    let append_empty_body = async |peer| {
        let (services, path) = (drive.get_services(peer), parse_path("camp/a"));
        services.saver.save_file(&path, WriteMode::Append, Bytes::new().into(), WriteOptions::default()).await
    };
    let (admin, roster) = (drive.get_services(SERVER), drive.cluster.find_newest_roster());
    let home_peers = drive.partition_peers(HOME_SITE).0;
    let log = LogId::File(drive.simulation.block_on(append_empty_body(WRITER)).unwrap().file_id.0);
    drive.simulation.run_for(DEFAULT_TIMEOUT);
    let (shard, slot) = (roster.get_log_shard(log), drive.get_services(WRITER).heads.get_slot(log));
    // The acceptors vote, and nobody receives the votes.
    let mut has_proposed = false;
    drive.simulation.set_message_filter(move |message| {
        has_proposed |= [Method::ACCEPT, Method::FAST_ACCEPT].contains(&message.method);
        if has_proposed && message.source != WRITER { Verdict::Drop } else { Verdict::Deliver }
    });
    _ = drive
        .simulation
        .block_on(drive.get_services(WRITER).environment.run_with_timeout(ROUND_TRIP * 3, append_empty_body(WRITER)));
    drive.cluster.shut_down_peer(WRITER);
    // The planner gets the copies of a quorum of the new site, and waits for the last server while an epoch begins.
    let planner = *roster.roster_shard.get_acceptor_set().acceptors.iter().min().unwrap();
    let silent_server = drive.partition_peers(OTHER_SITE).0[3];
    deliver_only(&drive.simulation, move |message| {
        let prepare = message.decode_request::<Envelope<Prepare>>();
        let is_planner = [message.source, message.destination].contains(&planner) && message.source != silent_server;
        message.source != WRITER
            && prepare.is_none_or(|prepare| prepare.body.read.log != log)
            && (message.method != Method::LEARN_SHARDS || is_planner)
    });
    let site_name = &roster.sites[OTHER_SITE.0 as usize].name;
    drive.simulation.block_on(admin.membership.move_home("camp", site_name, DEFAULT_TIMEOUT.into())).unwrap();
    drive.simulation.run_for(ROUND_TRIP * 14);
    drive.simulation.set_clock_rate(planner, 0.01);
    let servers = Vec::from_iter(home_peers.into_iter().filter(|&peer| peer != WRITER));
    let backups = Vec::from_iter(servers.iter().map(|&server| (server, drive.cluster.create_backup(server))));
    servers.iter().for_each(|&server| drive.cluster.shut_down_peer(server));
    backups.into_iter().for_each(|(server, backup)| drive.cluster.restore_backup(server, Some(backup), false));
    servers.iter().for_each(|&server| drive.cluster.start_peer(server));
    let get_row = || drive.cluster.find_newest_roster().get_shard(shard).unwrap().clone();
    let generation = roster.get_shard(shard).unwrap().get_generation() + 1;
    drive.run_until(|| get_row().complete_generation == generation);
    assert_ne!(drive.cluster.find_newest_roster().epochs.get_newest_id(shard), roster.epochs.get_newest_id(shard));
    assert_eq!(drive.get_services(servers[0]).heads.get_slot(log), slot);
    drive.simulation.set_clock_rate(planner, 1.0);
    drive.run_until(|| get_row().get_acceptor_set().acceptors.contains(&silent_server));
    deliver_only(&drive.simulation, |message| message.source != WRITER);
    drive.simulation.run_for(DEFAULT_TIMEOUT);
    assert_eq!(drive.simulation.block_on(append_empty_body(READER)).unwrap().version, 3);
}

#[test]
fn moved_home_replaces_the_off_site_copies_on_each_lost_disk() {
    let drive = HomeDrive::start(LONG_RETENTION_SECONDS);
    let trees = Vec::from_iter((0..40).map(|index| {
        let (writer, path) = ([WRITER, READER][index % 2], format!("camp/{index}"));
        drive.simulation.block_on(append_body(&drive.cluster, writer, &path, WriteOptions::default())).unwrap();
        drive.find_tree(writer, &index.to_string())
    }));
    drive.simulation.run_for(REPAIR_DELAY * 2);
    let (admin, site_name) =
        (drive.get_services(SERVER), &drive.cluster.find_newest_roster().sites[OTHER_SITE.0 as usize].name);
    drive.simulation.block_on(admin.membership.move_home("camp", site_name, DEFAULT_TIMEOUT.into())).unwrap();
    drive.simulation.run_for(REPAIR_DELAY * 9);
    let is_holder = |&peer: &PeerId| {
        let model = drive.cluster.checker.lock_model();
        trees.iter().any(|&(file_key, root)| model.find_held_stripes(peer, file_key, root).0 != 0)
    };
    for server in Vec::from_iter(drive.partition_peers(OTHER_SITE).1.into_iter().filter(is_holder)) {
        drive.restart_peers(&[server], &[server]);
        drive.run_until(|| trees.iter().all(|&tree| drive.count_copies(OTHER_SITE, tree)[1] >= 1));
        drive.simulation.run_for(REPAIR_DELAY);
    }
}

/// Has the admin recover the drive without the home's servers, and returns the files that it rolls back.
fn recover_without_home_site(drive: &HomeDrive) -> BTreeMap<String, RollbackInfo> {
    let servers = list_site_servers(&drive.cluster.find_newest_roster(), HOME_SITE);
    servers.iter().for_each(|&server| drive.cluster.decommission_peer(server));
    drive.simulation.run_for(REPAIR_DELAY * 2);
    let request = RecoveryRequest { lost_servers: servers.into_iter().map(get_peer_name).collect() };
    drive.simulation.block_on(drive.get_services(SERVER).membership.recover_drive(request, REPAIR_DELAY * 6)).unwrap();
    drive.simulation.run_for(REPAIR_DELAY * 2);
    roll_back_files(drive)
}

fn roll_back_files(drive: &HomeDrive) -> BTreeMap<String, RollbackInfo> {
    let (admin, mut files, mut next_cursor) = (drive.get_services(SERVER), BTreeMap::new(), Some(None));
    while let Some(cursor) = next_cursor {
        let page = drive.simulation.block_on(admin.resaver.roll_back_files(cursor)).unwrap();
        files.extend(page.files.into_iter().map(|file| (file.path.as_str()["camp/".len()..].to_owned(), file)));
        next_cursor = page.next_cursor.map(Some);
    }
    assert!(files.values().all(|file| file.error.is_none()), "{files:?}");
    files
}

#[test]
fn files_of_a_destroyed_site_continue_from_whole_transactions_that_have_left_it() {
    // The versions that have left expire meanwhile.
    let drive = HomeDrive::start(5);
    let (simulation, pause) = (&drive.simulation, || drive.simulation.sleep(Duration::from_secs(3)));
    let expected = simulation.block_on(async {
        let mut expected = BTreeMap::new();
        for name in ["edited", "renamed", "replaced"] {
            expected.insert(name, Some(drive.save_file(name, LONG_LENGTH).await));
        }
        let set = drive.save_file_set([("short", SHORT_LENGTH), ("long", LONG_LENGTH)]).await;
        expected.extend(["short", "long"].into_iter().zip(set.into_iter().map(Some)));
        pause().await;
        // From now on, only short files leave.
        deliver_only(simulation, |message| !(leaves_home(message) && has_content(message)));
        drive.save_file("edited", LONG_LENGTH).await;
        drive.save_file("new", LONG_LENGTH).await;
        drive.save_file_set([("short", SHORT_LENGTH), ("long", LONG_LENGTH)]).await;
        drive.save_file_set([("new-short", SHORT_LENGTH), ("new-long", LONG_LENGTH)]).await;
        pause().await;
        // No head shows the incomplete transaction any more.
        drive.save_file("short", SHORT_LENGTH).await;
        drive.save_file("long", LONG_LENGTH).await;
        // A save by rename is whole, although the next file under the temporary name is lost.
        expected.insert("replaced", Some(drive.save_file("temporary", SHORT_LENGTH).await));
        drive.move_file("temporary", "replaced").await;
        drive.save_file("temporary", LONG_LENGTH).await;
        simulation.sleep(REPAIR_DELAY * 6).await;
        // Only the record of this move leaves, but the off-site holder has its objects under the old name.
        deliver_only(simulation, |message| {
            message.method != Method::COPY_REPLICA && !(leaves_home(message) && is_content_method(message))
        });
        drive.move_file("renamed", "destination").await;
        pause().await;
        expected.insert("destination", expected["renamed"].clone());
        expected.extend(["new-short", "new-long", "renamed"].map(|name| (name, None)));
        expected
    });
    drive.partition_peers(HOME_SITE).0.into_iter().for_each(|peer| drive.cluster.stop_peer(peer, World::cut_power));
    simulation.clear_message_filter();
    let files = recover_without_home_site(&drive);
    let options = ReadOptions { consistency: Consistency::Latest, ..ReadOptions::default() };
    for (name, expected_body) in expected {
        match simulation.block_on(drive.read_file(name, options)) {
            Err(DriveError::NotFound { .. }) => assert_eq!(expected_body, None, "{name}"),
            result => {
                assert!(result.as_ref().ok() == expected_body.as_ref() && result.is_ok(), "{name}: {:?}", result.err())
            }
        }
    }
    assert_eq!(Vec::from_iter(files.keys()), ["edited", "long", "new-long", "new-short", "short"]);
    for name in ["destination", "edited", "long", "replaced", "short"] {
        let tree = drive.find_tree(SERVER, name);
        drive.run_until(|| drive.count_copies(HOME_SITE, tree)[1] >= 3);
    }
    // Until its part of the restored file set is settled, a head still shows the lost version.
    simulation.run_for(REPAIR_DELAY);
    assert_eq!(roll_back_files(&drive), BTreeMap::new());
}

/// Saves a version of `camp/plan` whose content stays at the site, and recovers the drive without that site.
fn lose_newest_version(drive: &HomeDrive) -> (VersionInfo, Bytes) {
    drive.simulation.run_for(REPAIR_DELAY);
    deliver_only(&drive.simulation, |message| !(leaves_home(message) && has_content(message)));
    let body = drive.simulation.block_on(drive.save_file("plan", LONG_LENGTH));
    let (writer, path) = (drive.get_services(WRITER), parse_path("camp/plan"));
    let version = drive.simulation.block_on(writer.get_info(&path, ReadOptions::default())).unwrap();
    drive.simulation.run_for(REPAIR_DELAY);
    drive.simulation.isolate_peer(WRITER);
    drive.simulation.clear_message_filter();
    assert_eq!(Vec::from_iter(recover_without_home_site(drive).keys()), ["plan"]);
    (version, body)
}

fn list_names(drive: &HomeDrive) -> Vec<String> {
    let (admin, path) = (drive.get_services(SERVER), parse_path("camp"));
    let page = drive.simulation.block_on(admin.list_directory(&path, Default::default(), ReadOptions::default()));
    page.unwrap().entries.into_iter().map(|entry| entry.name).collect()
}

#[test]
fn laptop_saves_no_conflict_copy_of_the_restored_version_or_of_an_earlier_one() {
    for later_version_count in [0, 1] {
        let drive = HomeDrive::start(LONG_RETENTION_SECONDS);
        drive.simulation.block_on(drive.save_file("plan", LONG_LENGTH));
        drive
            .simulation
            .block_on(drive.read_file("plan", ReadOptions { min_version: 1, ..Default::default() }))
            .unwrap();
        for _ in 0..later_version_count {
            drive.simulation.block_on(drive.save_file("plan", LONG_LENGTH));
        }
        lose_newest_version(&drive);
        drive.simulation.run_for(REPAIR_DELAY * 12);
        assert_eq!(list_names(&drive), ["plan"], "{later_version_count}");
        assert_eq!(drive.simulation.block_on(drive.get_services(READER).resaver.list_saves()), []);
    }
}

/// `sync` and `get` replace a local copy whose status is `Saved`.
#[test]
fn rolled_back_version_is_not_dispensable_although_its_content_is_uploaded_again() {
    let drive = HomeDrive::start(LONG_RETENTION_SECONDS);
    drive.simulation.block_on(drive.save_file("plan", LONG_LENGTH));
    let (version, body) = lose_newest_version(&drive);
    drive.simulation.heal_network();
    let (writer, version) = (drive.get_services(WRITER), VersionRef { file_id: version.file_id, etag: version.etag });
    drive.run_until(|| {
        let status = drive.simulation.block_on(writer.get_version_status(version, DEFAULT_TIMEOUT));
        let newest_version = writer.heads.get_head(LogId::File(version.file_id.0)).unwrap().get_version();
        assert_ne!((newest_version, status), (3, Ok(VersionStatus::Saved)), "version 3 is the rollback");
        newest_version == 4
    });
    assert!(
        drive.simulation.block_on(drive.read_file("plan", ReadOptions { min_version: 4, ..Default::default() }))
            == Ok(body)
    );
}

/// `volume set --wait` polls these conditions.
#[test]
fn recovered_home_gets_all_of_its_content_at_a_new_site() {
    let drive = HomeDrive::start(LONG_RETENTION_SECONDS);
    drive.simulation.block_on(drive.save_file("plan", LONG_LENGTH));
    lose_newest_version(&drive);
    let (admin, site_name) =
        (drive.get_services(SERVER), &drive.cluster.find_newest_roster().sites[OTHER_SITE.0 as usize].name);
    drive.simulation.block_on(admin.membership.move_home("camp", site_name, DEFAULT_TIMEOUT.into())).unwrap();
    drive.run_until(|| {
        let roster = admin.roster.get_roster();
        roster.iterate_volumes().all(|volume| describe_volume(&roster, volume).settled)
            && drive.fetch_report(SERVER).is_some_and(|report| report.incomplete_version_count == Some(0))
    });
    assert!(drive.count_copies(OTHER_SITE, drive.find_tree(SERVER, "plan"))[0] >= 3);
}

#[test]
fn volume_cannot_have_the_name_of_the_directory_for_recovered_files() {
    let drive = HomeDrive::start_without_home(LONG_RETENTION_SECONDS);
    for name in ["lost+found", "Lost+Found", "lost+found-0123456789abcdef"] {
        let result = drive.simulation.block_on(create_home(&drive.get_services(SERVER), name, HOME_SITE));
        assert!(matches!(result, Err(DriveError::InvalidRequest(_))), "{name}: {result:?}");
    }
}
