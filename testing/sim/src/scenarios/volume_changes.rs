//! The life of a volume: interrupted creations, changes of a home's acceptors, a deletion that races a save, and a restore.

use meshdrive_core::interface::{Drive, NewVolume, ReadOptions};
use meshdrive_core::volumes::Volume;

use super::*;
use crate::profile::RECORD_PROFILES;
use crate::resaves::read_file;

/// Each of the 3 sites has 4.
const SERVER_COUNT: u32 = 12;
const WRITER: PeerId = PeerId(SERVER_COUNT);
/// Longer than any handover or epoch takes.
const SETTLEMENT_DURATION: Duration = Duration::from_secs(60);

struct Fixture {
    cluster: Arc<Cluster>,
    simulation: Simulation,
}

impl Fixture {
    fn start(repair_delay_seconds: u64) -> Self {
        let topology = Topology { repair_delay_seconds, cache_sizes: &[1 << 30], ..build_topology(SERVER_COUNT, 2) };
        Self::start_plan(build_plan(topology))
    }

    fn start_plan(plan: Plan) -> Self {
        let simulation = Simulation::new(1);
        let (cluster, _) = Cluster::start_for_restores(simulation.get_world(), plan);
        simulation.run_for(DEFAULT_TIMEOUT);
        Self { cluster, simulation }
    }

    fn get_site_name(&self, site: usize) -> String {
        self.cluster.find_newest_roster().sites[site].name.clone()
    }

    /// Commits only the row, as a call that is interrupted does.
    fn add_row(&self, name: &str, site: Option<usize>) -> Volume {
        let request = NewVolume {
            name: name.to_owned(),
            home: site.map(|site| self.get_site_name(site)),
            ..NewVolume::default()
        };
        let admin = self.cluster.get_services(SERVER).unwrap();
        let volume = self.simulation.block_on(admin.membership.add_volume_row(&request, DEFAULT_TIMEOUT)).unwrap();
        self.simulation.run_for(DEFAULT_TIMEOUT);
        volume
    }

    fn save_file(&self, path: &str) -> VersionInfo {
        self.simulation.block_on(append_body(&self.cluster, WRITER, path, WriteOptions::default())).unwrap()
    }

    fn has_file(&self, peer: PeerId, path: &str) -> bool {
        let (services, path) = (self.cluster.get_services(peer).unwrap(), parse_path(path));
        self.simulation.block_on(read_file(&services, &path, ReadOptions::default())).unwrap().is_some()
    }

    /// Returns the acceptors of the only home, after its handovers.
    fn list_settled_acceptors(&self) -> Vec<u32> {
        self.simulation.run_for(SETTLEMENT_DURATION);
        let roster = self.cluster.find_newest_roster();
        let [set] = roster.shards.last().unwrap().get_active_sets() else { panic!("a handover is open") };
        set.acceptors.iter().map(|acceptor| acceptor.0).collect()
    }

    /// Cuts site 2 off, together with `visitors`.
    fn cut_off_home(&self, visitors: &[PeerId]) {
        let (home_side, other_side): (Vec<_>, Vec<_>) =
            (0..=SERVER_COUNT).map(PeerId).partition(|peer| peer.0 % 3 == 2 || visitors.contains(peer));
        self.simulation.partition_network(&home_side, &other_side);
    }

    fn set_draining(&self, server: u32, is_draining: bool) {
        let (admin, name) = (self.cluster.get_services(SERVER).unwrap(), get_peer_name(PeerId(server)));
        self.simulation.block_on(admin.membership.set_draining(&name, is_draining, DEFAULT_TIMEOUT)).unwrap();
    }
}

#[test]
fn first_save_below_a_row_finishes_the_creation() {
    let fixture = Fixture::start(3600);
    for (name, site) in [("camp", Some(2)), ("archive", None)] {
        let volume = fixture.add_row(name, site);
        assert_eq!(fixture.save_file(&format!("{name}/north/a")).file_id.0.directory.get_volume_id(), Some(volume.id));
        assert_eq!(fixture.add_row(name, site), volume);
    }
}

#[test]
fn home_keeps_an_absent_acceptor_and_has_remote_ones_only_below_three() {
    let fixture = Fixture::start(5);
    fixture.add_row("camp", Some(2));
    fixture.save_file("camp/a");
    fixture.cluster.stop_peer(PeerId(2), World::crash_peer);
    assert_eq!(fixture.list_settled_acceptors(), [2, 5, 8, 11]);
    fixture.cluster.start_peer(PeerId(2));
    fixture.set_draining(11, true);
    assert_eq!(fixture.list_settled_acceptors(), [2, 5, 8]);
    fixture.set_draining(8, true);
    let acceptors = fixture.list_settled_acceptors();
    assert!(acceptors.len() == 3 && acceptors.contains(&2) && acceptors.contains(&5), "{acceptors:?}");
    [8, 11].into_iter().for_each(|server| fixture.set_draining(server, false));
    assert_eq!(fixture.list_settled_acceptors(), [2, 5, 8, 11]);
    assert_eq!(fixture.save_file("camp/a").version, 2);
}

#[test]
fn moved_home_has_its_history_without_the_old_site() {
    let fixture = Fixture::start(3600);
    fixture.add_row("camp", Some(2));
    let [_, file_key] = [(); 2].map(|()| fixture.save_file("camp/a").file_id.0);
    let (admin, site) = (fixture.cluster.get_services(SERVER).unwrap(), fixture.get_site_name(1));
    fixture.simulation.block_on(admin.membership.move_home("camp", &site, DEFAULT_TIMEOUT.into())).unwrap();
    assert_eq!(fixture.list_settled_acceptors(), [1, 4, 7, 10]);
    [2, 5, 8, 11].into_iter().for_each(|server| fixture.cluster.stop_peer(PeerId(server), World::crash_peer));
    let entries = fixture.simulation.block_on(admin.consensus.reader.read_versions(file_key, 1..=2, DEFAULT_TIMEOUT));
    assert_eq!(entries.unwrap().len(), 2);
}

#[test]
fn save_that_races_the_deletion_brings_the_volume_back() {
    let fixture = Fixture::start(3600);
    let (id, admin) = (fixture.add_row("camp", Some(2)).id, fixture.cluster.get_services(SERVER).unwrap());
    let is_deleted = || {
        fixture.simulation.run_for(DEFAULT_TIMEOUT);
        fixture.cluster.find_newest_roster().get_volume(id).unwrap().is_deleted
    };
    let delete_volume = || admin.membership.set_volume_deleted(id, true, DEFAULT_TIMEOUT);
    let options = WriteOptions { base_etag: Some(fixture.save_file("camp/old").etag), ..WriteOptions::default() };
    fixture.simulation.block_on(admin.delete_file(&parse_path("camp/old"), options)).unwrap();
    // The home is cut off with the writer, so neither learns of the deletion.
    fixture.cut_off_home(&[WRITER]);
    fixture.simulation.block_on(delete_volume()).unwrap();
    assert!(is_deleted());
    fixture.save_file("camp/a");
    fixture.simulation.heal_network();
    fixture.simulation.run_for(SETTLEMENT_DURATION);
    assert!(!is_deleted() && fixture.has_file(SERVER, "camp/a"));
}

/// Restores all servers to a time before the volume `camp` and its file. Returns the row that the volume had.
///
/// With `keeps_row`, one server still has the newest `roster` file.
fn restore_before_creation(fixture: &Fixture, site: Option<usize>, keeps_row: bool) -> Volume {
    let (cluster, servers) = (&fixture.cluster, (0..SERVER_COUNT).map(PeerId));
    let backups = Vec::from_iter(servers.clone().map(|server| (server, cluster.create_backup(server))));
    let volume = fixture.add_row("camp", site);
    let writer = cluster.get_services(WRITER).unwrap();
    // The restart that leaves a roster branch loses the simulated cache.
    fixture.simulation.block_on(writer.add_pin(&DrivePath::ROOT)).unwrap();
    fixture.save_file("camp/north/a");
    fixture.simulation.run_for(DEFAULT_TIMEOUT);
    let genesis = writer.roster.export_genesis(writer.roster.get_roster().version).unwrap();
    drop(writer);
    fixture.simulation.isolate_peer(WRITER);
    for (server, backup) in backups {
        cluster.restore_backup(server, Some(backup), true);
    }
    if keeps_row {
        cluster.provision_peer(SERVER, Arc::new(genesis));
    }
    servers.for_each(|server| cluster.start_peer(server));
    fixture.simulation.run_for(SETTLEMENT_DURATION);
    fixture.simulation.heal_network();
    fixture.simulation.run_for(SETTLEMENT_DURATION * 2);
    let undone_saves = fixture.simulation.block_on(cluster.get_services(WRITER).unwrap().resaver.list_saves());
    assert!(undone_saves.is_empty() && fixture.has_file(SERVER, "camp/north/a"), "{site:?}: {undone_saves:?}");
    volume
}

#[test]
fn home_whose_servers_are_restored_to_a_time_before_it_goes_on() {
    let fixture = Fixture::start(3600);
    let volume = restore_before_creation(&fixture, Some(2), true);
    assert_eq!(fixture.save_file("camp/b").file_id.0.directory.get_volume_id(), Some(volume.id));
}

#[test]
fn files_of_a_volume_that_a_restore_has_undone_are_saved_again_outside_its_successor() {
    for site in [Some(2), None] {
        let fixture = Fixture::start(3600);
        let undone_volume = restore_before_creation(&fixture, site, false);
        assert_eq!(fixture.add_row("depot", Some(2)).id, undone_volume.id);
        fixture.save_file("depot/b");
        let writer = fixture.cluster.get_services(WRITER).unwrap();
        let (path, options) = (parse_path("depot"), ReadOptions::default());
        let page = fixture.simulation.block_on(writer.list_directory(&path, Default::default(), options)).unwrap();
        assert_eq!(Vec::from_iter(page.entries.iter().map(|entry| &entry.name[..])), ["b"]);
    }
}

#[test]
fn each_scope_collects_records_whether_or_not_a_home_is_cut_off() {
    let topology = Topology { retention_seconds: 2, ..build_topology(SERVER_COUNT, 2) };
    let fixture = Fixture::start_plan(Plan { profile: RECORD_PROFILES[0], ..build_plan(topology) });
    fixture.add_row("camp", Some(2));
    let admin = fixture.cluster.get_services(SERVER).unwrap();
    let is_collected = |file_key| {
        let read = admin.consensus.reader.read_past_entries(file_key, 1..=1, DEFAULT_TIMEOUT);
        fixture.simulation.block_on(read).unwrap().collected_version > 0
    };
    let [_, _, home_key] = [(); 3].map(|()| fixture.save_file("camp/a").file_id.0);
    fixture.cut_off_home(&[]);
    let [_, _, other_key] = [(); 3].map(|()| fixture.save_file("a").file_id.0);
    fixture.simulation.run_for(SETTLEMENT_DURATION);
    assert!(is_collected(other_key));
    fixture.simulation.heal_network();
    fixture.simulation.run_for(DEFAULT_TIMEOUT);
    fixture.save_file("camp/a");
    fixture.simulation.run_for(SETTLEMENT_DURATION);
    assert!(is_collected(home_key));
}
