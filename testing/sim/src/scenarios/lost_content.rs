//! A local copy outlasts the replacement of a file whose content the servers have lost.

use meshdrive_core::interface::{Drive, PageRequest, ReadOptions, VersionStatus};

use super::*;
use crate::resaves::read_file;

const SERVER_COUNT: u32 = 12;
const HOLDING_LAPTOP: PeerId = PeerId(SERVER_COUNT);
/// A longer body is streamed, and has 3 holders of each stripe.
const STREAMED_LENGTH: usize = 6_000_000;

struct Fixture {
    simulation: Simulation,
    cluster: Arc<Cluster>,
}

impl Fixture {
    fn start(seed: u64, is_pinned: bool) -> Self {
        let topology = Topology { chunk_size: 1 << 17, cache_sizes: &[1 << 30], ..build_topology(SERVER_COUNT, 1) };
        Self::start_topology(seed, is_pinned, topology)
    }

    fn start_topology(seed: u64, is_pinned: bool, topology: Topology) -> Self {
        let simulation = Simulation::new(seed);
        let plan = Plan { topology, latency: ROUND_TRIP / 2, ..crate::resaves::generate_plan(&simulation) };
        let (cluster, _) = Cluster::start_for_restores(simulation.get_world(), plan);
        simulation.run_for(DEFAULT_TIMEOUT);
        if is_pinned {
            let pin = async |services: Arc<crate::Services>| services.add_pin(&DrivePath::ROOT).await;
            simulation.block_on(cluster.run_on_peer(HOLDING_LAPTOP, pin)).unwrap().unwrap();
        }
        Self { simulation, cluster }
    }

    /// Replaces the file `a` without reading it.
    fn save_content(&self, peer: PeerId, content: &str) -> VersionInfo {
        let content = Bytes::from(content.to_owned());
        let save = async move |services: Arc<crate::Services>| {
            let path = parse_path("a");
            let base = services.namespace.read_newest_at_path(&path, DEFAULT_TIMEOUT).await?;
            let options = WriteOptions { base_etag: base.map(|base| base.get_etag()), ..WriteOptions::default() };
            services.write_file(&path, WriteMode::Replace, content.into(), options).await
        };
        let saved = self.simulation.block_on(self.cluster.run_on_peer(peer, save)).unwrap().unwrap();
        self.simulation.run_for(DEFAULT_TIMEOUT);
        self.cluster.get_packs(peer).write_back();
        saved
    }

    fn get_status(&self, peer: PeerId, version: &VersionInfo) -> VersionStatus {
        let version = version.into();
        let query =
            async move |services: Arc<crate::Services>| services.get_version_status(version, DEFAULT_TIMEOUT).await;
        self.simulation.block_on(self.cluster.run_on_peer(peer, query)).unwrap().unwrap()
    }

    /// Returns the newest content of each file.
    fn list_contents(&self, peer: PeerId) -> Vec<String> {
        let list = async |services: Arc<crate::Services>| {
            let (options, mut contents) = (ReadOptions::default(), Vec::new());
            for entry in services.list_directory(&DrivePath::ROOT, PageRequest::default(), options).await?.entries {
                contents.extend(read_file(&services, &parse_path(&entry.name), options).await?.map(|file| file.1));
            }
            contents.sort();
            DriveResult::Ok(contents)
        };
        self.simulation.block_on(self.cluster.run_on_peer(peer, list)).unwrap().unwrap()
    }

    fn list_servers(&self, has_content: bool, version: &VersionInfo) -> Vec<PeerId> {
        let head = self.cluster.get_services(SERVER).unwrap().heads.get_head(LogId::File(version.file_id.0)).unwrap();
        let root = head.entry.as_ref().unwrap().content.as_ref().unwrap().root;
        let stores_root = |&server: &PeerId| self.cluster.get_services(server).unwrap().store.contains(root.id);
        (0..SERVER_COUNT).map(PeerId).filter(|server| stores_root(server) == has_content).collect()
    }

    /// Starts the laptop, and stops it again after `duration`, so that it keeps only what it has stored.
    fn interrupt_laptop(&self, duration: Duration) {
        self.cluster.start_peer(HOLDING_LAPTOP);
        self.simulation.run_for(duration);
        self.cluster.stop_peer(HOLDING_LAPTOP, World::stop_peer);
        self.cluster.start_peer(HOLDING_LAPTOP);
        self.simulation.run_for(DEFAULT_TIMEOUT * 6);
    }
}

#[test]
fn version_whose_successor_has_outlasted_a_restore_without_content_becomes_a_copy() {
    for seed in 0..6 {
        let fixture = Fixture::start(seed, seed % 3 != 0);
        let Fixture { simulation, cluster } = &fixture;
        fixture.save_content(SERVER, "first");
        let backups = Vec::from_iter((0..SERVER_COUNT).map(|index| cluster.create_backup(PeerId(index))));
        let held = fixture.save_content(HOLDING_LAPTOP, "held");
        cluster.stop_peer(HOLDING_LAPTOP, World::stop_peer);
        let spared = fixture.list_servers(false, &fixture.save_content(SERVER, "lost"))[0];
        let restored = Vec::from_iter((0..).map(PeerId).zip(backups).filter(|&(server, _)| server != spared));
        restored.iter().for_each(|(server, backup)| cluster.restore_backup(*server, Some(backup.clone()), true));
        restored.iter().for_each(|&(server, _)| cluster.start_peer(server));
        simulation.run_for(DEFAULT_TIMEOUT * 2);
        assert_eq!(fixture.save_content(SERVER, "replacement").version, held.version + 2);
        assert_eq!(fixture.get_status(SERVER, &held), VersionStatus::Undone, "seed {seed}");
        fixture.interrupt_laptop(Duration::from_millis(500 * seed));
        assert_eq!(fixture.list_contents(SERVER), ["held", "replacement"], "seed {seed}");
        assert_eq!(fixture.get_status(SERVER, &held), VersionStatus::SavedAgain, "seed {seed}");
    }
}

#[test]
fn pinned_version_is_uploaded_when_it_is_replaced_after_the_loss_of_its_holders() {
    let fixture = Fixture::start(1, true);
    let Fixture { simulation, cluster } = &fixture;
    let content = String::from_iter((0..STREAMED_LENGTH).map(|_| simulation.generate_range('!'..='~')));
    let held = fixture.save_content(HOLDING_LAPTOP, &content);
    cluster.stop_peer(HOLDING_LAPTOP, World::stop_peer);
    let (log, roster) = (LogId::File(held.file_id.0), cluster.find_newest_roster());
    let head = cluster.get_services(SERVER).unwrap().heads.get_head(log).unwrap();
    let holders = &head.entry.as_ref().unwrap().content.as_ref().unwrap().holders;
    let list_holders = |stripe| Vec::from_iter(holders.iter().filter(|holder| holder.stripes.contains(stripe)));
    let acceptors = meshdrive_roster::list_served_shards;
    let is_acceptor = |holder: &&&meshdrive_core::content::Holder| !acceptors(&roster, holder.peer).is_empty();
    let lost = (0..64).map(list_holders).find(|holders| holders.iter().filter(is_acceptor).count() < 3).unwrap();
    lost.iter().for_each(|holder| cluster.restore_backup(holder.peer, None, false));
    lost.iter().for_each(|holder| cluster.start_peer(holder.peer));
    simulation.run_for(DEFAULT_TIMEOUT * 3);
    assert_eq!(fixture.save_content(SERVER, "replacement").etag.get_epoch(), held.etag.get_epoch());
    assert_eq!(fixture.get_status(SERVER, &held), VersionStatus::Undone);
    fixture.interrupt_laptop(Duration::from_secs(1));
    assert_eq!(fixture.get_status(SERVER, &held), VersionStatus::Saved);
    assert_eq!(fixture.list_contents(SERVER), ["replacement"]);
}

#[test]
fn version_is_not_superseded_after_the_loss_of_the_servers_to_which_it_was_moved() {
    const REPAIR_DELAY: Duration = Duration::from_secs(10);
    // No cache keeps a released copy.
    let topology =
        Topology { repair_delay_seconds: REPAIR_DELAY.as_secs(), cache_sizes: &[0], ..build_topology(SERVER_COUNT, 1) };
    let fixture = Fixture::start_topology(1, false, topology);
    let Fixture { simulation, cluster } = &fixture;
    let content = String::from_iter((0..30_000).map(|_| simulation.generate_range('!'..='~')));
    let held = fixture.save_content(HOLDING_LAPTOP, &content);
    cluster.stop_peer(HOLDING_LAPTOP, World::stop_peer);
    let has_replicas = |&server: &PeerId| cluster.get_services(server).unwrap().store.get_usage().retained_bytes > 0;
    let mut targets = Vec::from_iter((0..SERVER_COUNT).map(PeerId).filter(|server| !has_replicas(server)));
    // The loss of 3 acceptors of one shard would begin an epoch.
    let roster = cluster.find_newest_roster();
    targets.sort_by_cached_key(|&server| meshdrive_roster::list_served_shards(&roster, server).len());
    targets.truncate(3);
    targets.sort();
    let capacities = (0..SERVER_COUNT).map(PeerId).map(|id| (id, if targets.contains(&id) { 1 << 30 } else { 1 }));
    let membership = cluster.get_services(SERVER).unwrap().membership.clone();
    simulation.block_on(membership.set_capacities(&Vec::from_iter(capacities))).unwrap();
    simulation.run_for(REPAIR_DELAY * 24);
    assert_eq!(Vec::from_iter((0..SERVER_COUNT).map(PeerId).filter(has_replicas)), targets);
    targets.iter().for_each(|&server| cluster.restore_backup(server, None, false));
    targets.iter().for_each(|&server| cluster.start_peer(server));
    simulation.run_for(DEFAULT_TIMEOUT * 3);
    let writer = fixture.list_servers(false, &held)[0];
    assert_eq!(fixture.save_content(writer, "replacement").etag.get_epoch(), held.etag.get_epoch());
    assert_eq!(fixture.get_status(writer, &held), VersionStatus::Undone);
}
