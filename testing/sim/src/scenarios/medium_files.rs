//! Save-to-read of files from 1 MiB up, on links with the rates of the testbed's `fibre` profile.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use meshdrive_core::environment::UplinkState;
use meshdrive_core::interface::{Drive, ReadOptions};
use parking_lot::Mutex;

use super::slow_uplinks::generate_body;
use super::*;

const SITE_COUNT: u32 = 6;
const SERVER_COUNT: u32 = 3 * SITE_COUNT;
const WRITER: PeerId = PeerId(SERVER_COUNT);
const PEER_BYTES_PER_SECOND: u64 = 50_000_000;
const SITE_BYTES_PER_SECOND: u64 = 119_000_000;
/// A peer's upload limit accumulates unused capacity for this long.
const BURST_TIME: Duration = Duration::from_millis(20);
/// A shorter message overtakes the queues, as the transport's control messages do.
const MIN_QUEUED_BYTES: usize = 4000;

#[derive(Default)]
struct Links {
    /// When the queue of each peer, and that of each site, is empty.
    peer_idle_times: BTreeMap<PeerId, Duration>,
    site_idle_times: BTreeMap<u32, Duration>,
    /// The bytes that each site has sent to other sites, and received from them.
    wan_bytes: BTreeMap<u32, (usize, usize)>,
}

/// Three servers and a laptop at each site.
struct FibreDrive {
    simulation: Simulation,
    cluster: Arc<Cluster>,
    links: Arc<Mutex<Links>>,
}

fn compute_copy_time(length: usize, bytes_per_second: u64) -> Duration {
    UplinkState { bytes_per_second, is_busy: false }.compute_transfer_time(length)
}

fn list_laptops() -> impl Iterator<Item = PeerId> {
    (SERVER_COUNT..SERVER_COUNT + SITE_COUNT).map(PeerId)
}

impl FibreDrive {
    fn start() -> Self {
        let (simulation, chunk_size, cache_sizes) = (Simulation::new(1), 1 << 20, &CACHE_SIZES[1..]);
        let (site_count, laptop_count) = (SITE_COUNT, SITE_COUNT);
        let topology =
            Topology { site_count, laptop_count, chunk_size, cache_sizes, ..build_topology(SERVER_COUNT, 2) };
        let cluster = start_topology(&simulation, topology);
        separate_sites(&simulation, &cluster);
        let state = UplinkState { bytes_per_second: PEER_BYTES_PER_SECOND, is_busy: false };
        (0..SERVER_COUNT + SITE_COUNT).for_each(|peer| simulation.set_uplink_state(PeerId(peer), state));
        simulation.set_site_uplink_rate(SITE_BYTES_PER_SECOND);
        let drive = Self { simulation, cluster, links: Arc::default() };
        drive.limit_links(|_| false);
        drive.save_file("card/first", generate_body(0, 100));
        drive.simulation.run_for(DEFAULT_TIMEOUT);
        drive
    }

    /// Queues the messages on their senders' links, and drops those that `is_lost` selects.
    fn limit_links(&self, is_lost: impl Fn(&Message) -> bool + Send + 'static) {
        let (world, links, topology) = (self.simulation.get_world(), self.links.clone(), self.cluster.plan.topology);
        self.simulation.set_message_filter(move |message| {
            let (source, destination, length) = (message.source, message.destination, message.payload.len());
            if is_lost(message) {
                return Verdict::Drop;
            } else if length < MIN_QUEUED_BYTES || source == destination {
                return Verdict::Deliver;
            }
            let (links, now) = (&mut *links.lock(), world.get_time());
            let idle_time = links.peer_idle_times.entry(source).or_default();
            *idle_time = (now - BURST_TIME).max(*idle_time) + compute_copy_time(length, PEER_BYTES_PER_SECOND);
            let mut end_time = now.max(*idle_time);
            let [source_site, destination_site] = [source, destination].map(|peer| topology.get_site(peer).into());
            if source_site != destination_site {
                let idle_time = links.site_idle_times.entry(source_site).or_default();
                *idle_time = now.max(*idle_time) + compute_copy_time(length, SITE_BYTES_PER_SECOND);
                end_time = end_time.max(*idle_time);
                links.wan_bytes.entry(source_site).or_default().0 += length;
                links.wan_bytes.entry(destination_site).or_default().1 += length;
            }
            Verdict::Delay(end_time - now)
        });
    }

    /// Returns the duration of the save.
    fn save_file(&self, path: &str, body: Bytes) -> Duration {
        let (writer, start_time) = (self.cluster.get_services(WRITER).unwrap(), self.simulation.get_time());
        let path = parse_path(path);
        self.simulation
            .block_on(writer.write_file(&path, WriteMode::Replace, body.into(), Default::default()))
            .unwrap();
        self.simulation.get_time() - start_time
    }

    /// Has `laptops` read `path` at once, and returns the duration of each read.
    fn read_file(&self, laptops: impl Iterator<Item = PeerId>, path: &str, expected: &[u8]) -> Vec<Duration> {
        let (start_time, options) = (self.simulation.get_time(), ReadOptions { min_version: 1, ..Default::default() });
        let reads = laptops.map(async |laptop| {
            let file = self.cluster.get_services(laptop).unwrap().open_file(&parse_path(path), options).await.unwrap();
            let blocks = file.read_range(0..file.get_info().size, DEFAULT_TIMEOUT).await.unwrap();
            assert!(blocks.try_collect::<Vec<Bytes>>().await.unwrap().concat() == expected);
            self.simulation.get_time() - start_time
        });
        self.simulation.block_on(join_all(reads))
    }

    /// Has the laptops of `reader_count` other sites read a large file, which subscribes their sites.
    fn subscribe_sites(&self, reader_count: usize) {
        let body = generate_body(1, 5_000_000);
        self.save_file("card/subscription", body.clone());
        self.read_file(list_laptops().skip(1).take(reader_count), "card/subscription", &body);
        self.simulation.run_for(DEFAULT_TIMEOUT);
        self.links.lock().wan_bytes.clear();
    }

    /// Returns the bytes that the site of `peer` has sent to other sites and received from them, as copies of `length`.
    fn count_wan_copies(&self, peer: PeerId, length: usize) -> [f64; 2] {
        let site = self.cluster.plan.topology.get_site(peer).into();
        let (sent_bytes, received_bytes) = self.links.lock().wan_bytes.get(&site).copied().unwrap_or_default();
        [sent_bytes, received_bytes].map(|byte_count| byte_count as f64 / length as f64)
    }

    /// Checks that every laptop reads `expected` at `path`, and that no invariant was broken.
    fn assert_content(&self, path: &str, expected: &[u8]) {
        self.read_file(list_laptops(), path, expected);
        assert_eq!(self.cluster.checker.take_results().0, None);
    }
}

#[test]
fn save_of_any_length_ends_within_two_round_trips_of_its_last_byte_and_is_read_from_the_lan() {
    let drive = FibreDrive::start();
    drive.subscribe_sites(SITE_COUNT as usize - 1);
    for length in [1 << 20, 4 << 20, 4300 << 10, 9_000_000, 20_000_000] {
        let (path, body) = (format!("card/{length}"), generate_body(length as u64, length));
        let copy_time = compute_copy_time(length, PEER_BYTES_PER_SECOND);
        let save_time = drive.save_file(&path, body.clone());
        assert!(save_time + BURST_TIME < copy_time + ROUND_TRIP * 2, "length {length}: {save_time:?}");
        drive.simulation.run_for(ROUND_TRIP);
        let received_copies = |laptop| drive.count_wan_copies(laptop, length)[1];
        assert!(list_laptops().skip(1).map(received_copies).all(|copies| copies >= 1.0), "length {length}");
        drive.read_file(list_laptops().skip(1), &path, &body);
        assert!(list_laptops().map(received_copies).all(|copies| copies < 1.05), "length {length}");
        drive.simulation.run_for(DEFAULT_TIMEOUT);
        drive.links.lock().wan_bytes.clear();
    }
}

#[test]
fn streamed_save_is_pushed_only_to_sites_that_read_large_files_in_its_directory() {
    const LENGTH: usize = 9_000_000;
    let drive = FibreDrive::start();
    drive.save_file("card/photo", generate_body(2, LENGTH));
    drive.simulation.run_for(ROUND_TRIP * 2);
    let has_copy = |&laptop: &PeerId| drive.count_wan_copies(laptop, LENGTH)[1] > 0.1;
    assert_eq!(list_laptops().filter(has_copy).count(), 2);
    assert!(drive.count_wan_copies(WRITER, LENGTH)[0] < 1.25);
}

#[test]
fn streamed_save_is_classic_if_the_voters_get_no_receipts() {
    let (drive, body) = (FibreDrive::start(), generate_body(2, 5_000_000));
    drive.limit_links(|message| message.method == Method::AWAIT_RECEIPT);
    drive.save_file("card/photo", body.clone());
    drive.assert_content("card/photo", &body);
}

#[test]
fn no_acceptor_votes_for_a_streamed_save_before_its_holders_have_synced_it() {
    let (drive, path) = (FibreDrive::start(), parse_path("card/photo"));
    let is_lost = |message: &Message| message.method == Method::STORE_OBJECT && message.source != WRITER;
    drive.limit_links(is_lost);
    let writer = drive.cluster.get_services(WRITER).unwrap();
    let save = async move {
        writer.write_file(&path, WriteMode::Replace, generate_body(2, 5_000_000).into(), Default::default()).await
    };
    let _save = drive.cluster.world.spawn_on(WRITER, save);
    drive.simulation.run_for(ROUND_TRIP * 5);
    drive.simulation.crash_peer(WRITER);
    drive.simulation.run_for(DEFAULT_TIMEOUT);
    // A decided version would refuse this creation.
    let (colleague, body) = (drive.cluster.get_services(PeerId(WRITER.0 + 1)).unwrap(), generate_body(3, 100).into());
    let path = parse_path("card/photo");
    let saved = drive.simulation.block_on(colleague.write_file(&path, WriteMode::Replace, body, Default::default()));
    assert_eq!(saved.unwrap().version, 1);
}

#[test]
fn streamed_save_survives_the_pause_of_any_server_at_two_sites() {
    let (drive, body) = (FibreDrive::start(), generate_body(2, 4_400_000));
    let servers = (0..SERVER_COUNT).map(PeerId).filter(|&server| drive.cluster.plan.topology.get_site(server) < 2);
    for server in servers {
        let path = format!("card/{server}");
        drive.simulation.pause_peer(server);
        let save_time = drive.save_file(&path, body.clone());
        assert!(save_time < DEFAULT_TIMEOUT / 2, "server {server}: {save_time:?}");
        drive.read_file(list_laptops().take(2), &path, &body);
        drive.simulation.resume_peer(server);
        drive.simulation.run_for(DEFAULT_TIMEOUT * 2);
    }
    assert_eq!(drive.cluster.checker.take_results().0, None);
}

#[test]
fn streamed_save_does_not_wait_for_a_suspect() {
    let (drive, body) = (FibreDrive::start(), generate_body(2, 4_400_000));
    // The writer's site has a holder of every stripe.
    drive.simulation.pause_peer(PeerId(SITE_COUNT));
    drive.save_file("card/second", generate_body(3, 100));
    drive.simulation.run_for(ROUND_TRIP * 10);
    let save_time = drive.save_file("card/photo", body);
    assert!(save_time < ROUND_TRIP * 5, "{save_time:?}");
}

/// Prints the table of journal/medium-files.md.
#[test]
#[ignore = "a measurement"]
fn print_save_to_read_times() {
    let drive = FibreDrive::start();
    drive.subscribe_sites(SITE_COUNT as usize - 1);
    for kibibytes in [300, 700, 1024, 2048, 4096, 4300, 8789, 16_384] {
        let (mut save_times, mut total_times) = (Vec::new(), Vec::new());
        for index in 0..7 {
            let (path, body) = (format!("card/{kibibytes}-{index}"), generate_body(index + 1, kibibytes << 10));
            let save_time = drive.save_file(&path, body.clone());
            let read_times = drive.read_file(list_laptops().skip(1), &path, &body);
            save_times.push(save_time.as_millis());
            total_times.extend(read_times.into_iter().map(|time| (save_time + time).as_millis()));
            drive.simulation.run_for(Duration::from_secs(3));
        }
        total_times.sort();
        let [median, max] = [total_times.len() / 2, total_times.len() - 1].map(|index| total_times[index]);
        println!("{kibibytes} KiB: saves {save_times:?} ms; save-to-read median {median} ms, max {max} ms");
    }
}
