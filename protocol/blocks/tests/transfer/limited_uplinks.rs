//! The time of a fan-out in which every uplink has a rate that no peer knows.

use std::time::Duration;

use futures::future::try_join_all;
use meshdrive_core::ids::PeerId;
use meshdrive_core::roster::PeerKind;
use meshdrive_simenv::Verdict;

use crate::cluster::{CHUNK_SIZE, Cluster, TestPeer};
use crate::files::{LARGE_LENGTH, PATH_HASH, assert_copies};

const CHUNK_COUNT: usize = 600;
const LENGTH: usize = CHUNK_COUNT * CHUNK_SIZE;
/// The time of one chunk on the writer's uplink.
const CHUNK_TIME: Duration = Duration::from_millis(20);

/// Queues the messages with objects on their sender's uplink, whose rate is `get_speed` times the writer's.
fn limit_uplinks(cluster: &Cluster, get_speed: impl Fn(PeerId) -> f64 + Send + 'static) {
    let (world, mut idle_times) = (cluster.simulation.get_world(), vec![Duration::ZERO; cluster.peers.len()]);
    cluster.simulation.set_message_filter(move |message| {
        if message.payload.len() < CHUNK_SIZE {
            return Verdict::Deliver;
        }
        let (idle_time, now) = (&mut idle_times[message.source.0 as usize], world.get_time());
        let chunk_count = message.payload.len() as f64 / CHUNK_SIZE as f64;
        *idle_time = now.max(*idle_time) + CHUNK_TIME.mul_f64(chunk_count / get_speed(message.source));
        Verdict::Delay(*idle_time - now)
    });
}

/// Saves a file and reads it on every other laptop, or on every peer if there is none. Returns the time until the last
/// reader has it, as a multiple of one copy: from the start of the save if `is_pinned`, and otherwise from its end.
fn measure_fan_out(cluster: &Cluster, is_pinned: bool, get_speed: fn(PeerId) -> f64) -> f64 {
    let (writer, peers) = cluster.peers.split_last().unwrap();
    let is_laptop = |peer: &&TestPeer| {
        cluster.genesis.get_roster().iterate_servers().all(|server| server.id != peer.environment.peer_id)
    };
    let readers: Vec<_> = peers.iter().filter(|peer| is_laptop(peer) || !is_laptop(&writer)).collect();
    readers.iter().filter(|_| is_pinned).for_each(|reader| reader.block_service.set_pinned_paths(vec![PATH_HASH]));
    cluster.run_for(Duration::from_secs(1));
    let reader_ids: Vec<PeerId> = readers.iter().map(|reader| reader.environment.peer_id).collect();
    limit_uplinks(cluster, move |peer| if reader_ids.contains(&peer) { get_speed(peer) } else { 1.0 });
    let (file, save_time) = cluster.measure(writer.save_file(None, LENGTH));
    let file = file.unwrap();
    let (result, read_time) = cluster.measure(try_join_all(readers.iter().map(|reader| reader.read_file(&file))));
    result.unwrap();
    assert_copies(writer.count_sent_bytes(), LENGTH, 1.1);
    (read_time + save_time * u32::from(is_pinned)).div_duration_f64(CHUNK_TIME * CHUNK_COUNT as u32)
}

fn get_uneven_speed(peer: PeerId) -> f64 {
    0.7 + 0.1 * f64::from(peer.0 * 3 % 7)
}

fn get_speed_with_slow_peers(peer: PeerId) -> f64 {
    if peer.0 % 16 == 9 { 0.25 } else { 1.05 }
}

#[test]
fn sites_with_one_server_each_finish_soon_after_one_copy() {
    let ratios = [true, false].map(|is_pinned| measure_fan_out(&Cluster::start(24, 1, 0), is_pinned, |_| 1.0));
    // No uplink is spare here, so the result varies most with the seed.
    assert!(ratios.iter().all(|&ratio| ratio < 1.3), "{ratios:?}");
}

#[test]
fn laptops_finish_soon_after_one_copy() {
    let ratios = [true, false].map(|is_pinned| measure_fan_out(&Cluster::start(4, 4, 12), is_pinned, |_| 1.0));
    assert!(ratios.iter().all(|&ratio| ratio < 1.2), "{ratios:?}");
}

#[test]
fn laptops_forward_in_proportion_to_their_uneven_uplinks() {
    let ratios = [true, false].map(|is_pinned| measure_fan_out(&Cluster::start(4, 4, 12), is_pinned, get_uneven_speed));
    assert!(ratios.iter().all(|&ratio| ratio < 1.2), "{ratios:?}");
}

#[test]
fn slow_laptop_at_each_site_becomes_a_leaf() {
    let measure = |is_pinned| measure_fan_out(&Cluster::start(4, 4, 12), is_pinned, get_speed_with_slow_peers);
    let ratios = [true, false].map(measure);
    // Unpinned readers request a whole window before any load is known.
    assert!(ratios[0] < 1.2 && ratios[1] < 1.5, "{ratios:?}");
}

#[test]
fn laptops_at_a_site_without_a_server_fetch_each_chunk_once() {
    let cluster = Cluster::start_with(4, 1, 4, |spec| spec.peers[0].kind = PeerKind::Laptop);
    let file = cluster.save_file(PeerId(6), None, LARGE_LENGTH);
    let (concurrent_readers, late_reader) = (&cluster.peers[..4], &cluster.peers[4]);
    cluster.run(try_join_all(concurrent_readers.iter().map(|reader| reader.read_file(&file)))).unwrap();
    cluster.run_for(Duration::from_secs(60));
    cluster.run(late_reader.read_file(&file)).unwrap();
    assert_copies(cluster.count_wan_bytes(0, "received"), LARGE_LENGTH, 1.05);
}
