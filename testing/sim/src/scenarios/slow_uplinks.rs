//! Many saves behind one slow uplink: none fails, and their content leaves the site once.

use std::collections::BTreeSet;

use meshdrive_core::environment::UplinkState;
use parking_lot::Mutex;

use super::*;

const SERVER_COUNT: u32 = 6;
const BYTES_PER_SECOND: u64 = 125_000;
/// A shorter message overtakes the uplink's queue, as the transport's control messages do.
const MIN_QUEUED_BYTES: usize = 4000;

#[derive(Default)]
struct Uplink {
    /// When the queue is empty.
    idle_time: Duration,
    content_bytes: usize,
    fast_proposal_count: usize,
}

/// Laptops at the first of 3 sites. Every shard has an acceptor there, which gets each save's content at once.
struct SlowSite {
    simulation: Simulation,
    cluster: Arc<Cluster>,
    laptops: Vec<PeerId>,
    peers: BTreeSet<PeerId>,
    uplink: Arc<Mutex<Uplink>>,
}

impl SlowSite {
    /// The site's peers take their uplink to have `estimated_rate`.
    fn start(laptop_count: u32, estimated_rate: u64) -> Self {
        let simulation = Simulation::new(1);
        let (chunk_size, cache_sizes) = (1 << 20, &CACHE_SIZES[1..]);
        let topology =
            Topology { laptop_count: 3 * laptop_count, chunk_size, cache_sizes, ..build_topology(SERVER_COUNT, 2) };
        let cluster = start_topology(&simulation, topology);
        separate_sites(&simulation, &cluster);
        let peers = (0..topology.get_joining_peer().0).map(PeerId);
        let peers = BTreeSet::from_iter(peers.filter(|&peer| topology.get_site(peer) == topology.get_site(SERVER)));
        let state = UplinkState { bytes_per_second: estimated_rate, is_busy: false };
        let laptops = Vec::from_iter(peers.iter().copied().filter(|peer| peer.0 >= SERVER_COUNT));
        laptops.iter().for_each(|&laptop| simulation.set_uplink_state(laptop, state));
        let uplink = Arc::<Mutex<Uplink>>::default();
        let (world, site_peers, shared_uplink) = (simulation.get_world(), peers.clone(), uplink.clone());
        simulation.set_message_filter(move |message| {
            let (mut uplink, now, length) = (shared_uplink.lock(), world.get_time(), message.payload.len());
            let leaves_site = site_peers.contains(&message.source) && !site_peers.contains(&message.destination);
            uplink.fast_proposal_count +=
                usize::from(leaves_site && message.method == Method::FAST_ACCEPT && !message.is_reply);
            if !leaves_site || length < MIN_QUEUED_BYTES {
                return Verdict::Deliver;
            }
            uplink.content_bytes += length;
            uplink.idle_time = uplink.idle_time.max(now) + compute_copy_time(length);
            Verdict::Delay(uplink.idle_time - now)
        });
        Self { simulation, cluster, laptops, peers, uplink }
    }

    async fn save_file(&self, laptop: PeerId, name: impl std::fmt::Display, length: usize) -> DriveResult<VersionInfo> {
        let body = generate_body(self.simulation.generate_range(1..u64::MAX), length);
        let (services, path) =
            (self.cluster.get_services(laptop).unwrap(), parse_path(&format!("card-{laptop}/{name}")));
        services.saver.save_file(&path, WriteMode::Replace, body.into(), WriteOptions::default()).await
    }

    /// Has each laptop save files of `lengths` at once. Returns the bytes of all.
    async fn import_files(&self, lengths: &[usize]) -> usize {
        let files = self.laptops.iter().flat_map(|&laptop| lengths.iter().enumerate().map(move |file| (laptop, file)));
        let results = join_all(files.map(|(laptop, (index, &length))| self.save_file(laptop, index, length))).await;
        results.into_iter().map(|result| result.unwrap().size as usize).sum()
    }

    #[track_caller]
    fn assert_copies(&self, saved_bytes: usize, max_copies: f64) {
        let copies = self.uplink.lock().content_bytes as f64 / saved_bytes as f64;
        assert!((1.0..=max_copies).contains(&copies), "{copies} copies, expected at most {max_copies}");
    }
}

/// Returns incompressible bytes, from a xorshift generator.
pub(super) fn generate_body(seed: u64, length: usize) -> Bytes {
    let advance = |&(mut state): &u64| {
        state ^= state << 13;
        state ^= state >> 7;
        Some(state ^ (state << 17))
    };
    std::iter::successors(Some(seed), advance).flat_map(u64::to_le_bytes).take(length).collect()
}

fn compute_copy_time(length: usize) -> Duration {
    Duration::from_secs_f64(length as f64 / BYTES_PER_SECOND as f64)
}

fn check_import(laptop_count: u32, lengths: &[usize]) {
    let site = SlowSite::start(laptop_count, BYTES_PER_SECOND);
    let start_time = site.simulation.get_time();
    let saved_bytes = site.simulation.block_on(site.import_files(lengths));
    site.assert_copies(saved_bytes, 1.05);
    let (duration, copy_time) = (site.simulation.get_time() - start_time, compute_copy_time(saved_bytes));
    assert!(duration < copy_time.mul_f64(1.1), "took {duration:?}, and one copy takes {copy_time:?}");
}

#[test]
fn photos_leave_a_slow_site_once() {
    check_import(1, &[3_000_000; 4]);
}

#[test]
fn more_saves_than_fit_in_memory_wait_for_many_timeouts() {
    check_import(1, &[700_000; 100]);
}

#[test]
fn laptops_share_an_uplink_for_files_of_all_sizes() {
    check_import(4, &[6_000_000, 10_000, 2_000_000, 300_000, 100_000, 300_000]);
}

#[test]
fn uplink_that_is_far_slower_than_its_estimate_still_carries_about_one_copy() {
    let site = SlowSite::start(1, 15 * BYTES_PER_SECOND);
    // The short file fits in the window, so its commit begins too early, and the acceptors fetch it.
    site.assert_copies(site.simulation.block_on(site.import_files(&[3_000_000, 3_000_000, 300_000, 5_000_000])), 1.1);
}

#[test]
fn commits_of_waiting_saves_send_nothing() {
    let site = SlowSite::start(1, BYTES_PER_SECOND);
    site.simulation.block_on(site.save_file(site.laptops[0], "first", 1)).unwrap();
    site.simulation.block_on(site.import_files(&[20_000; 300]));
    let proposal_count = site.uplink.lock().fast_proposal_count;
    assert!(proposal_count <= 4 * 310, "{proposal_count} proposals for 301 saves left the site");
}

#[test]
fn small_save_does_not_wait_for_an_import_of_its_own_laptop() {
    let site = SlowSite::start(1, BYTES_PER_SECOND);
    let small_save = async {
        site.simulation.sleep(DEFAULT_TIMEOUT).await;
        let start_time = site.simulation.get_time();
        site.save_file(site.laptops[0], "notes", 10_000).await.unwrap();
        site.simulation.get_time() - start_time
    };
    let duration = site.simulation.block_on(futures::future::join(site.import_files(&[500_000; 130]), small_save)).1;
    // This uplink has no priorities, so the save waits for one window.
    assert!(duration < Duration::from_secs(1), "took {duration:?}");
}

#[test]
fn outage_shorter_than_the_timeout_repeats_only_the_fragments_in_flight() {
    let site = SlowSite::start(1, BYTES_PER_SECOND);
    let other_servers = Vec::from_iter((0..SERVER_COUNT).map(PeerId).filter(|server| !site.peers.contains(server)));
    let outage = async {
        site.simulation.sleep(2 * DEFAULT_TIMEOUT).await;
        site.simulation.partition_network(&Vec::from_iter(site.peers.clone()), &other_servers);
        site.simulation.sleep(DEFAULT_TIMEOUT / 2).await;
        site.simulation.heal_network();
    };
    let saved_bytes = site.simulation.block_on(futures::future::join(site.import_files(&[3_000_000; 3]), outage)).0;
    site.assert_copies(saved_bytes, 1.05);
}

#[test]
fn streamed_saves_repeat_only_the_chunks_in_flight_at_each_outage() {
    for (pause_seconds, outage_seconds) in [(31, 3), (25, 4), (12, 7)] {
        let site = SlowSite::start(1, BYTES_PER_SECOND);
        let other_servers = Vec::from_iter((0..SERVER_COUNT).map(PeerId).filter(|server| !site.peers.contains(server)));
        let outages = async {
            for _ in 0..2 {
                site.simulation.sleep(Duration::from_secs(pause_seconds)).await;
                site.simulation.partition_network(&Vec::from_iter(site.peers.clone()), &other_servers);
                site.simulation.sleep(Duration::from_secs(outage_seconds)).await;
                site.simulation.heal_network();
            }
        };
        let import = site.import_files(&[5_000_000; 4]);
        let saved_bytes = site.simulation.block_on(futures::future::join(import, outages)).0;
        // Each outage may cost a chunk of 1 MiB.
        site.assert_copies(saved_bytes, 1.12);
    }
}

#[test]
fn import_survives_the_crash_of_any_remote_server() {
    for index in 0..4 {
        let site = SlowSite::start(1, BYTES_PER_SECOND);
        let victim = (0..SERVER_COUNT).map(PeerId).filter(|server| !site.peers.contains(server)).nth(index).unwrap();
        let crash = async {
            site.simulation.sleep(DEFAULT_TIMEOUT).await;
            site.cluster.stop_peer(victim, World::crash_peer);
        };
        let import = site.import_files(&[2_000_000, 2_000_000, 5_000_000]);
        site.assert_copies(site.simulation.block_on(futures::future::join(import, crash)).0, 1.15);
    }
}

#[test]
fn waiting_saves_fail_soon_after_their_site_is_cut_off() {
    let site = SlowSite::start(1, BYTES_PER_SECOND);
    let other_servers = Vec::from_iter((0..SERVER_COUNT).map(PeerId).filter(|server| !site.peers.contains(server)));
    let lengths = [20_000, 700_000, 3_000_000, 5_000_000].into_iter().cycle().take(160).enumerate();
    let saves = join_all(lengths.map(|(index, length)| site.save_file(site.laptops[0], index, length)));
    let outage = async {
        site.simulation.sleep(DEFAULT_TIMEOUT).await;
        site.simulation.partition_network(&Vec::from_iter(site.peers.clone()), &other_servers);
        site.simulation.get_time()
    };
    let outage_time = site.simulation.block_on(futures::future::join(saves, outage)).1;
    let duration = site.simulation.get_time() - outage_time;
    assert!(duration < 3 * DEFAULT_TIMEOUT, "the last save failed after {duration:?}");
}
