//! File sets on a peer whose link is slow or down.

use meshdrive_core::interface::{Attributes, Etag, FileSetPart, MAX_FILE_SET_PARTS, PartChange};
use parking_lot::Mutex;

use super::slow_uplinks::generate_body;
use super::*;
use crate::checker::{CheckResult, ensure};

const PART_COUNT: usize = 20;

/// Checks that the time until a file set fails does not grow with the number of its parts.
fn check_refusal_time() -> CheckResult {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let create_part = |index: usize| {
        let path = &index.to_string();
        let info = simulation.block_on(append_body(&cluster, SERVER, path, WriteOptions::default())).unwrap();
        Ok(FileSetPart {
            path: info.path,
            base_etag: Some(info.etag),
            lease_epoch: None,
            attributes: Attributes::default(),
            change: PartChange::Replace,
            body: Bytes::new().into(),
        })
    };
    let parts = Vec::from_iter((0..PART_COUNT).map(create_part));
    simulation.run_for(DEFAULT_TIMEOUT);
    // After its start, the server's `local` reads wait for a quorum sync.
    cluster.shut_down_peer(SERVER);
    simulation.isolate_peer(SERVER);
    cluster.start_peer(SERVER);
    let (server, start_time) = (cluster.get_services(SERVER).unwrap(), simulation.get_time());
    let result = simulation.block_on(server.saver.save_file_set(stream::iter(parts).boxed(), WriteOptions::default()));
    assert!(matches!(result, Err(DriveError::Unavailable(_) | DriveError::CatchingUp(_))), "{result:?}");
    let duration = simulation.get_time() - start_time;
    ensure!(duration < DEFAULT_TIMEOUT * 3, Recovery, "the refusal takes {duration:?}");
    Ok(())
}

#[test]
fn file_set_waits_for_one_unavailable_lookup() {
    assert_eq!(check_refusal_time(), Ok(()));
}

/// Has [`LAPTOP`] save one part of `length` bytes for each of `base_etags`, and returns the new etags.
async fn save_parts(cluster: &Cluster, base_etags: &[Option<Etag>], length: usize) -> DriveResult<Vec<Option<Etag>>> {
    let create_part = |(index, &base_etag)| {
        Ok(FileSetPart {
            path: parse_path(&format!("job/{index}")),
            base_etag,
            lease_epoch: None,
            attributes: Attributes::default(),
            change: PartChange::Replace,
            body: generate_body(cluster.world.generate_range(1..u64::MAX), length).into(),
        })
    };
    let parts = stream::iter(Vec::from_iter(base_etags.iter().enumerate().map(create_part))).boxed();
    let versions = cluster.get_services(LAPTOP).unwrap().saver.save_file_set(parts, WriteOptions::default()).await?;
    Ok(versions.into_iter().map(|version| Some(version.etag)).collect())
}

fn start_drive(simulation: &Simulation) -> Arc<Cluster> {
    let (chunk_size, cache_sizes) = (1 << 20, &CACHE_SIZES[1..]);
    start_topology(simulation, Topology { chunk_size, cache_sizes, ..build_topology(5, 2) })
}

#[derive(Default)]
struct UplinkQueue {
    idle_time: Duration,
    max_delay: Duration,
    sent_bytes: usize,
}

/// Passes all messages of [`LAPTOP`] through one queue of 0.1 Mbit/s, whose rate it does not know.
fn limit_uplink(simulation: &Simulation) -> Arc<Mutex<UplinkQueue>> {
    const BYTES_PER_SECOND: f64 = 12_500.0;
    const HEADER_BYTES: usize = 100;
    let (queue, world) = (Arc::<Mutex<UplinkQueue>>::default(), simulation.get_world());
    let shared_queue = queue.clone();
    simulation.set_message_filter(move |message| {
        if message.source != LAPTOP {
            return Verdict::Deliver;
        }
        let (mut queue, now, length) = (shared_queue.lock(), world.get_time(), HEADER_BYTES + message.payload.len());
        queue.idle_time = queue.idle_time.max(now) + Duration::from_secs_f64(length as f64 / BYTES_PER_SECOND);
        queue.max_delay = queue.max_delay.max(queue.idle_time - now);
        queue.sent_bytes += length;
        Verdict::Delay(queue.idle_time - now)
    });
    queue
}

#[test]
fn large_file_set_that_needs_no_lookups_does_not_flood_a_slow_uplink() -> DriveResult<()> {
    for seed in 1..=3 {
        let simulation = Simulation::new(seed);
        let cluster = start_drive(&simulation);
        let etags = simulation.block_on(save_parts(&cluster, &[None; MAX_FILE_SET_PARTS], 1))?;
        simulation.run_for(DEFAULT_TIMEOUT);
        let queue = limit_uplink(&simulation);
        simulation.block_on(save_parts(&cluster, &etags, 1000))?;
        let UplinkQueue { max_delay, sent_bytes, .. } = *queue.lock();
        assert!(max_delay < DEFAULT_TIMEOUT, "seed {seed}: a message has waited for {max_delay:?}");
        assert!(sent_bytes < 2_000_000, "seed {seed}: {sent_bytes} bytes were sent");
    }
    Ok(())
}

#[test]
fn content_stays_in_transit_after_all_servers_have_answered_pings_late() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_drive(&simulation);
    let etags = simulation.block_on(save_parts(&cluster, &[None], 1))?;
    simulation.set_message_filter(|message| match message.method {
        Method::PING if !message.is_reply => Verdict::Delay(ROUND_TRIP * 5),
        Method::REQUEST_RECEIPT if !message.is_reply => Verdict::Delay(DEFAULT_TIMEOUT * 5 / 2),
        _ => Verdict::Deliver,
    });
    simulation.block_on(save_parts(&cluster, &etags, 1000)).map(drop)
}

#[test]
fn settlement_of_a_file_set_does_not_abort_the_next_one() -> DriveResult<()> {
    const GEOSTATIONARY_ROUND_TRIP: Duration = Duration::from_millis(620);
    for pause_seconds in 0..6 {
        let simulation = Simulation::new(pause_seconds);
        let cluster = start_drive(&simulation);
        let topology = cluster.plan.topology;
        let (local_peers, remote_peers): (Vec<_>, Vec<_>) =
            (0..=LAPTOP.0).map(PeerId).partition(|&peer| topology.get_site(peer) == topology.get_site(LAPTOP));
        for (&local, &remote) in local_peers.iter().flat_map(|local| remote_peers.iter().map(move |it| (local, it))) {
            simulation.set_latency(local, remote, GEOSTATIONARY_ROUND_TRIP / 2);
        }
        simulation.run_for(DEFAULT_TIMEOUT);
        let mut etags = simulation.block_on(save_parts(&cluster, &[None; 32], 100))?;
        for _ in 0..3 {
            simulation.run_for(Duration::from_secs(pause_seconds));
            let start_time = simulation.get_time();
            etags = simulation.block_on(save_parts(&cluster, &etags, 100))?;
            let round_trips = (simulation.get_time() - start_time).div_duration_f64(GEOSTATIONARY_ROUND_TRIP);
            assert!(round_trips < 20.0, "{round_trips} round trips after a pause of {pause_seconds} s");
        }
    }
    Ok(())
}
