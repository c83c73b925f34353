//! The round trips and the bytes of the saves that follow an import or a removal.

use std::sync::atomic::{AtomicUsize, Ordering};

use futures::TryStreamExt;
use meshdrive_core::interface::{Drive, ReadOptions};

use super::roster_lease::rotate_key;
use super::slow_uplinks::generate_body;
use super::*;

const SITE_COUNT: u32 = 8;
const WRITER: PeerId = PeerId(SITE_COUNT);

/// One server at each site, so that 3 sites have no acceptor, and a laptop at the first.
struct Office {
    simulation: Simulation,
    cluster: Arc<Cluster>,
}

impl Office {
    fn start() -> Self {
        let (simulation, chunk_size, cache_sizes) = (Simulation::new(1), 1 << 20, &CACHE_SIZES[1..]);
        let topology = Topology { site_count: SITE_COUNT, chunk_size, cache_sizes, ..build_topology(SITE_COUNT, 1) };
        let cluster = start_topology(&simulation, topology);
        separate_sites(&simulation, &cluster);
        Self { simulation, cluster }
    }

    async fn save_file(&self, path: &str, mode: WriteMode, body: Bytes, options: WriteOptions) -> VersionInfo {
        let writer = self.cluster.get_services(WRITER).unwrap();
        writer.write_file(&parse_path(path), mode, body.into(), options).await.unwrap()
    }

    /// Saves `body` at `path` without a push.
    fn import_file(&self, path: &str, body: &Bytes) -> VersionInfo {
        let save_file =
            async |path: String, body| self.save_file(&path, WriteMode::Replace, body, WriteOptions::default()).await;
        // These bytes exceed the writer's budget for pushes.
        self.simulation.block_on(join_all(
            (1..=4).map(|seed| save_file(format!("{path}-{seed}"), generate_body(seed, 4_000_000))),
        ));
        let saved = self.simulation.block_on(save_file(path.to_owned(), body.clone()));
        self.simulation.run_for(DEFAULT_TIMEOUT);
        saved
    }

    async fn read_file(&self, peer: PeerId, path: &str, min_version: u64) -> Vec<u8> {
        let (reader, options) =
            (self.cluster.get_services(peer).unwrap(), ReadOptions { min_version, ..Default::default() });
        let file = reader.open_file(&parse_path(path), options).await.unwrap();
        let blocks = file.read_range(0..file.get_info().size, DEFAULT_TIMEOUT).await.unwrap();
        blocks.try_collect::<Vec<Bytes>>().await.unwrap().concat()
    }

    /// Appends to `path`, which has `version`. Returns the half round trips until every server has read the result.
    fn time_append(&self, path: &str, version: u64) -> u32 {
        let start_time = self.simulation.get_time();
        let append = self.save_file(path, WriteMode::Append, generate_body(2, 100), WriteOptions::default());
        let reads = (2..SITE_COUNT).map(|server| self.read_file(PeerId(server), path, version + 1));
        self.simulation.block_on(futures::future::join(append, join_all(reads)));
        (self.simulation.get_time() - start_time).div_duration_f64(ROUND_TRIP / 2).round() as u32
    }

    /// Runs `operation`, and returns the bytes that the writer has sent meanwhile. `is_lost` selects messages to drop.
    fn count_sent_bytes(&self, operation: impl Future, is_lost: fn(&Message) -> bool) -> usize {
        let byte_count = Arc::<AtomicUsize>::default();
        let counter = byte_count.clone();
        self.simulation.set_message_filter(move |message| {
            counter.fetch_add(if message.source == WRITER { message.payload.len() } else { 0 }, Ordering::Relaxed);
            if is_lost(message) { Verdict::Drop } else { Verdict::Deliver }
        });
        self.simulation.block_on(operation);
        self.simulation.clear_message_filter();
        byte_count.load(Ordering::Relaxed)
    }

    #[track_caller]
    fn assert_content(&self, path: &str, version: u64, expected: &[u8]) {
        assert!(self.simulation.block_on(self.read_file(PeerId(3), path, version)) == expected);
        assert_eq!(self.cluster.checker.take_results().0, None);
    }
}

#[test]
fn first_append_to_an_imported_file_is_read_everywhere_after_one_round_trip() {
    let office = Office::start();
    office.import_file("log", &generate_body(1, 10_000));
    assert_eq!([1, 2].map(|version| office.time_append("log", version)), [2, 2]);
}

#[test]
fn first_append_to_a_short_file_after_a_removal_takes_one_round_trip() {
    let office = Office::start();
    office.import_file("log", &generate_body(1, 10_000));
    rotate_key(&office.simulation, &office.cluster);
    assert_eq!(office.time_append("log", 1), 2);
    office.assert_content("log", 2, &[generate_body(1, 10_000), generate_body(2, 100)].concat());
}

#[test]
fn only_the_saves_that_a_removal_interrupts_take_more_round_trips() {
    let office = Office::start();
    let (admin, member) =
        (office.cluster.get_services(SERVER).unwrap(), office.cluster.plan.topology.get_member_name(PeerId(1)));
    let rotation = admin.membership.set_role(&member, meshdrive_core::roster::Role::Reader, DEFAULT_TIMEOUT * 3);
    let saves = (0..40).map(async |index| {
        office.simulation.sleep(ROUND_TRIP / 2 * index).await;
        let (start_time, path) = (office.simulation.get_time(), format!("f{index}"));
        let save = office.save_file(&path, WriteMode::Replace, generate_body(2, 100), WriteOptions::default());
        futures::future::join(save, office.read_file(PeerId(4), &path, 1)).await;
        (office.simulation.get_time() - start_time).div_duration_f64(ROUND_TRIP / 2).round() as u32
    });
    let half_trip_counts = office.simulation.block_on(futures::future::join(rotation, join_all(saves))).1;
    assert!(half_trip_counts.iter().filter(|&&count| count > 2).count() <= 2, "{half_trip_counts:?}");
}

#[test]
fn long_file_is_changed_and_renamed_after_a_removal_without_passing_the_uplink() {
    let (office, mut expected) = (Office::start(), Vec::from(generate_body(1, 18_000_000)));
    let paths = ["appended", "patched", "renamed"];
    let [_, patched, renamed] = paths.map(|path| office.import_file(path, &expected.clone().into()));
    rotate_key(&office.simulation, &office.cluster);
    let (writer, change) = (office.cluster.get_services(WRITER).unwrap(), generate_body(2, 100));
    let (from, to) = (parse_path("renamed"), parse_path("moved"));
    let request = MoveRequest { from, to, from_etag: Some(renamed.etag), ..MoveRequest::default() };
    let options = WriteOptions { base_etag: Some(patched.etag), ..WriteOptions::default() };
    let byte_counts = [
        office.count_sent_bytes(writer.move_entry(request, WriteOptions::default()).map(Result::unwrap), |_| false),
        office.count_sent_bytes(
            office.save_file("appended", WriteMode::Append, change.clone(), Default::default()),
            |_| false,
        ),
        office.count_sent_bytes(
            office.save_file("patched", WriteMode::Patch { offset: 5_000_000 }, change.clone(), options),
            |_| false,
        ),
    ];
    assert!(byte_counts.iter().all(|&count| count < 50_000), "{byte_counts:?}");
    office.assert_content("moved", 1, &expected);
    office.assert_content("appended", 2, &[&expected[..], &change].concat());
    expected[5_000_000..][..change.len()].copy_from_slice(&change);
    office.assert_content("patched", 2, &expected);
}

#[test]
fn writer_sends_what_no_server_has_encrypted_for_it() {
    let (body, change) = (generate_body(1, 5_000_000), generate_body(2, 100));
    let is_request_lost = |message: &Message| message.method == Method::ENCRYPT_SEGMENT;
    let office = Office::start();
    office.import_file("scan", &body);
    rotate_key(&office.simulation, &office.cluster);
    let append = office.save_file("scan", WriteMode::Append, change.clone(), WriteOptions::default());
    assert!(office.count_sent_bytes(append, is_request_lost) > body.len());
    office.assert_content("scan", 2, &[body, change].concat());
}

#[test]
fn server_that_encrypts_other_bytes_changes_nothing() {
    let (body, change, office) = (generate_body(1, 5_000_000), generate_body(2, 100), Office::start());
    office.import_file("scan", &body);
    rotate_key(&office.simulation, &office.cluster);
    // Every server reports success, and the holders get none of the expected objects.
    let placement = Bytes::from(meshdrive_core::codec::encode(&Some(meshdrive_blocks::transfer::Placement::default())));
    for server in (0..SITE_COUNT).map(PeerId) {
        let (transport, reply) =
            (office.cluster.get_services(server).unwrap().environment.transport.clone(), placement.clone());
        transport.register_handler(
            Method::ENCRYPT_SEGMENT,
            Arc::new(move |_, _| std::future::ready(Ok(reply.clone())).boxed()),
        );
    }
    let append = office.save_file("scan", WriteMode::Append, change.clone(), WriteOptions::default());
    assert!(office.count_sent_bytes(append, |_| false) > body.len());
    office.assert_content("scan", 2, &[body, change].concat());
}
