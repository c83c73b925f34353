//! The round trips of concurrent writes to one log.

use super::*;
use crate::workload::{Target, Write};

const SERVER_COUNT: u32 = 10;

/// Starts a drive with one server at each site, and returns it with its laptops.
fn start_laptops(simulation: &Simulation, laptop_count: u32) -> (Arc<Cluster>, Vec<PeerId>) {
    let topology = Topology {
        laptop_count,
        site_count: SERVER_COUNT,
        cache_sizes: &CACHE_SIZES[1..],
        ..build_topology(SERVER_COUNT, 2)
    };
    let cluster = start_topology(simulation, topology);
    separate_sites(simulation, &cluster);
    (cluster, (SERVER_COUNT..SERVER_COUNT + laptop_count).map(PeerId).collect())
}

/// Runs each write on its peer after its delay. Returns their durations in round trips.
fn time_writes(
    simulation: &Simulation,
    cluster: &Arc<Cluster>,
    writes: impl IntoIterator<Item = (PeerId, Duration, Write)>,
) -> Vec<f64> {
    let durations = simulation.block_on(join_all(writes.into_iter().map(async |(peer, delay, write)| {
        simulation.sleep(delay).await;
        let start_time = simulation.get_time();
        create_client(cluster, peer).submit_once(write).await.unwrap();
        (simulation.get_time() - start_time).div_duration_f64(ROUND_TRIP)
    })));
    assert_eq!(cluster.checker.take_results().0, None);
    durations
}

#[test]
fn saves_of_many_peers_below_the_same_missing_directories_take_no_exclusive_period_each() {
    let simulation = Simulation::new(1);
    let (cluster, laptops) = start_laptops(&simulation, 60);
    let writes = (0..).zip(laptops).map(|(index, laptop)| {
        (laptop, ROUND_TRIP / 200 * index, Write::Replace(Target::new(&format!("a/b/c/file-{index}"))))
    });
    let longest = time_writes(&simulation, &cluster, writes).into_iter().fold(0.0, f64::max);
    assert!(longest < 15.0, "the slowest of 60 saves takes {longest} round trips");
}

#[test]
fn overlapping_appends_commit_in_order_and_about_one_round_trip_apart() {
    let simulation = Simulation::new(1);
    let (cluster, laptops) = start_laptops(&simulation, 3);
    for delays in [&[0.0, 0.1][..], &[0.0, 0.4], &[0.0, 0.9], &[0.0, 0.3, 0.8]] {
        let build_append = |(&laptop, &delay)| (laptop, ROUND_TRIP.mul_f64(delay), Write::Append(Target::new("a")));
        let durations = time_writes(&simulation, &cluster, laptops.iter().zip(delays).map(build_append));
        for (position, duration) in (1..).zip(&durations) {
            assert!(*duration < f64::from(position) + 0.15, "delays {delays:?}: durations {durations:?}");
        }
        simulation.run_for(DEFAULT_TIMEOUT);
    }
}
