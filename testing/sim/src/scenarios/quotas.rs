//! The quota of a volume: what it refuses, what it costs, and the servers' totals after faults.

use meshdrive_core::entry::QUOTA_BLOCK_BYTES;
use meshdrive_core::ids::VolumeId;
use meshdrive_core::interface::{Body, Drive, Etag, FileSetPart, NewVolume, PartChange};

use super::*;

const BLOCK: usize = QUOTA_BLOCK_BYTES as usize;
const VOLUME: VolumeId = VolumeId(0);

struct Fixture {
    cluster: Arc<Cluster>,
    simulation: Simulation,
}

impl Fixture {
    /// Creates the volume `north`, with a quota of `block_count` blocks.
    fn start(block_count: u64) -> Self {
        let simulation = Simulation::new(1);
        let topology = Topology { chunk_size: 1 << 16, cache_sizes: &[1 << 30], ..build_topology(5, 2) };
        let (cluster, _) = Cluster::start_for_restores(simulation.get_world(), build_plan(topology));
        separate_sites(&simulation, &cluster);
        let admin = cluster.get_services(SERVER).unwrap();
        let request = NewVolume { name: "north".to_owned(), ..NewVolume::default() };
        simulation.block_on(admin.membership.add_volume_row(&request, DEFAULT_TIMEOUT)).unwrap();
        simulation.block_on(admin.create_directory(&parse_path("north"), WriteOptions::default())).unwrap();
        let fixture = Self { cluster, simulation };
        fixture.set_quota(Some(block_count));
        fixture.simulation.run_for(DEFAULT_TIMEOUT);
        fixture
    }

    fn set_quota(&self, block_count: Option<u64>) {
        let (admin, quota_bytes) =
            (self.cluster.get_services(SERVER).unwrap(), block_count.map(|it| it * BLOCK as u64));
        self.simulation.block_on(admin.membership.set_volume_quota("north", quota_bytes, DEFAULT_TIMEOUT)).unwrap();
    }

    async fn write(
        &self,
        peer: PeerId,
        name: &str,
        mode: WriteMode,
        size: usize,
        options: WriteOptions,
    ) -> DriveResult<VersionInfo> {
        let (services, path) = (self.cluster.get_services(peer).unwrap(), parse_path(&format!("north/{name}")));
        services.write_file(&path, mode, Bytes::from(vec![7; size]).into(), options).await
    }

    fn save(&self, peer: PeerId, name: &str, size: usize, base_etag: Option<Etag>) -> DriveResult<VersionInfo> {
        let options = WriteOptions { base_etag, ..WriteOptions::default() };
        self.simulation.block_on(self.write(peer, name, WriteMode::Replace, size, options))
    }

    fn assert_used_blocks(&self, expected: u64) {
        for peer in (0..=LAPTOP.0).map(PeerId) {
            let services = self.cluster.get_services(peer).unwrap();
            let totals = self.simulation.block_on(services.metadata_reader.fetch_usage(None));
            assert_eq!(totals.get(&VOLUME), Some(&(expected * QUOTA_BLOCK_BYTES)), "peer {peer}");
        }
    }
}

#[track_caller]
fn assert_refused<T: std::fmt::Debug>(result: DriveResult<T>) {
    assert!(matches!(result, Err(DriveError::QuotaExceeded(_))), "{result:?}");
}

#[test]
fn full_volume_refuses_every_kind_of_growth_and_nothing_else() {
    for peer in [LAPTOP, SERVER] {
        let fixture = Fixture::start(4);
        let (simulation, services) = (&fixture.simulation, fixture.cluster.get_services(peer).unwrap());
        let options = |base_etag| WriteOptions { base_etag, ..WriteOptions::default() };
        let append = |size| simulation.block_on(fixture.write(peer, "b", WriteMode::Append, size, options(None)));
        let first = fixture.save(peer, "a", 3 * BLOCK, None).unwrap();
        append(1).unwrap();
        assert_refused(fixture.save(peer, "c", 1, None));
        assert_refused(fixture.save(peer, "c", 5 << 20, None));
        assert_refused(fixture.save(peer, "a", 3 * BLOCK + 1, Some(first.etag)));
        assert_refused(append(BLOCK));
        let copy_path = parse_path("north/c");
        assert_refused(simulation.block_on(services.copy_version(&copy_path, first.file_id.0, 1, options(None))));
        let save_set = |base_etag, sizes: [usize; 2]| {
            let parts = [("north/a", base_etag), ("north/d", None)].into_iter().zip(sizes);
            let parts = Vec::from_iter(parts.map(|((path, base_etag), size)| {
                let (path, body, change) = (parse_path(path), Bytes::from(vec![8; size]).into(), PartChange::Replace);
                Ok(FileSetPart { path, base_etag, lease_epoch: None, attributes: Default::default(), change, body })
            }));
            simulation.block_on(services.write_file_set(stream::iter(parts).boxed(), options(None)))
        };
        assert_refused(save_set(Some(first.etag), [2 * BLOCK, BLOCK + 1]));
        fixture.assert_used_blocks(4);

        append(BLOCK - 1).unwrap();
        let from_etag = Some(save_set(Some(first.etag), [2 * BLOCK, BLOCK]).unwrap()[0].etag);
        fixture.set_quota(Some(1));
        let request = MoveRequest { from: first.path, to: parse_path("north/x/a"), from_etag, ..Default::default() };
        let moved = simulation.block_on(services.move_entry(request, options(None))).unwrap();
        fixture.assert_used_blocks(4);
        let shrunk = fixture.save(peer, "x/a", 1, Some(moved.etag)).unwrap();
        fixture.set_quota(Some(3));
        assert_refused(fixture.save(peer, "c", 1, None));
        simulation.block_on(services.delete_file(&shrunk.path, options(Some(shrunk.etag)))).unwrap();
        fixture.save(peer, "c", 1, None).unwrap();
        fixture.set_quota(None);
        fixture.save(peer, "e", BLOCK, None).unwrap();
        fixture.assert_used_blocks(4);
    }
}

#[test]
fn concurrent_saves_of_one_peer_fill_the_quota_exactly() {
    let fixture = Fixture::start(20);
    let save =
        async |index| fixture.write(LAPTOP, &format!("{index}"), WriteMode::Replace, BLOCK, Default::default()).await;
    let results = fixture.simulation.block_on(join_all((0..50).map(save)));
    results.into_iter().filter(Result::is_err).for_each(assert_refused);
    fixture.assert_used_blocks(20);
}

#[test]
fn laptop_learns_of_other_writers_and_asks_no_server_while_there_is_room() {
    let fixture = Fixture::start(20);
    deliver_only(&fixture.simulation, |message| {
        assert_ne!(message.method, Method::GET_VOLUME_USAGE);
        true
    });
    fixture.save(SERVER, "large", 10 * BLOCK, None).unwrap();
    fixture.save(LAPTOP, "first", 1, None).unwrap();
    fixture.simulation.run_for(DEFAULT_TIMEOUT);
    for index in 0..4 {
        let start_time = fixture.simulation.get_time();
        fixture.save(LAPTOP, &format!("{index}"), 1, None).unwrap();
        assert!(fixture.simulation.get_time() - start_time < ROUND_TRIP * 3 / 2);
    }
    fixture.save(SERVER, "rest", 5 * BLOCK, None).unwrap();
    fixture.simulation.run_for(DEFAULT_TIMEOUT * 2);
    fixture.simulation.clear_message_filter();
    assert_refused(fixture.save(LAPTOP, "last", 1, None));
}

#[test]
fn upload_is_refused_if_another_peer_fills_the_volume_before_its_end() {
    let (fixture, size) = (Fixture::start(2000), 1280 * BLOCK);
    let (services, path) = (fixture.cluster.get_services(LAPTOP).unwrap(), parse_path("north/slow"));
    let environment = services.environment.clone();
    let generate_piece = move |index| {
        let environment = environment.clone();
        async move {
            environment.sleep(Duration::from_secs(1)).await;
            Ok(Bytes::from(vec![index; size / 40]))
        }
    };
    let body = Body { length: Some(size as u64), stream: stream::iter(0..40).then(generate_piece).boxed() };
    let upload = services.write_file(&path, WriteMode::Replace, body, WriteOptions::default());
    let fill_volume = async {
        services.environment.sleep(Duration::from_secs(10)).await;
        fixture.write(SERVER, "fast", WriteMode::Replace, size, WriteOptions::default()).await.unwrap();
    };
    assert_refused(fixture.simulation.block_on(futures::future::join(upload, fill_volume)).0);
    fixture.assert_used_blocks(1280);
}

#[test]
fn retry_of_the_save_that_filled_the_volume_gets_its_result() {
    let fixture = Fixture::start(1280);
    let options = || WriteOptions { idempotency_key: Some("key".to_owned()), ..WriteOptions::default() };
    let save = |peer| fixture.simulation.block_on(fixture.write(peer, "a", WriteMode::Append, 1280 * BLOCK, options()));
    assert_eq!(save(LAPTOP).unwrap().etag, save(LAPTOP).unwrap().etag);
    fixture.assert_used_blocks(1280);
}

#[test]
fn totals_survive_old_and_empty_disks_and_follow_a_restore_of_all_servers() {
    let fixture = Fixture::start(10);
    let (simulation, cluster, servers) = (&fixture.simulation, &fixture.cluster, || (0..LAPTOP.0).map(PeerId));
    let first = fixture.save(SERVER, "a", 2 * BLOCK, None).unwrap();
    simulation.run_for(DEFAULT_TIMEOUT);
    let all_backups = Vec::from_iter(servers().map(|server| Some(cluster.create_backup(server))));
    fixture.save(SERVER, "a", 3 * BLOCK, Some(first.etag)).unwrap();
    fixture.save(SERVER, "x/b", BLOCK, None).unwrap();
    for (server, backup) in [(PeerId(1), all_backups[1].clone()), (PeerId(2), None)] {
        cluster.restore_backup(server, backup, false);
        cluster.start_peer(server);
        simulation.run_for(DEFAULT_TIMEOUT * 3);
    }
    fixture.assert_used_blocks(4);

    servers().zip(all_backups).for_each(|(server, backup)| cluster.restore_backup(server, backup, false));
    servers().for_each(|server| cluster.start_peer(server));
    simulation.run_for(DEFAULT_TIMEOUT * 6);
    fixture.assert_used_blocks(2);
}
