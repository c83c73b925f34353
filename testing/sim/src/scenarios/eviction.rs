//! A laptop's eviction of the heads that it no longer uses.

use meshdrive_core::interface::PageRequest;

use super::*;

const DAY_NS: i64 = 24 * 3600 * 1_000_000_000;

fn list_names(simulation: &Simulation, cluster: &Cluster, path: &str, consistency: Consistency) -> Option<Vec<String>> {
    let (laptop, policy) = (cluster.get_services(LAPTOP)?, ReadPolicy::new(consistency, DEFAULT_TIMEOUT));
    let page = simulation.block_on(laptop.namespace.list_directory(&parse_path(path), &PageRequest::default(), policy));
    Some(page.ok()?.entries.into_iter().map(|entry| entry.name).collect())
}

/// Restarts [`LAPTOP`] with its wall clock `day_count` days ahead, and returns its number of heads.
fn restart_laptop(simulation: &Simulation, cluster: &Arc<Cluster>, day_count: i64) -> u64 {
    simulation.block_on(cluster.get_services(LAPTOP).unwrap().environment.database.sync()).unwrap();
    cluster.stop_peer(LAPTOP, World::crash_peer);
    simulation.set_wall_clock_offset(LAPTOP, day_count * DAY_NS);
    cluster.start_peer(LAPTOP);
    simulation.run_for(DEFAULT_TIMEOUT);
    cluster.get_services(LAPTOP).unwrap().heads.get_fingerprint().head_count
}

fn start_without_caches(simulation: &Simulation) -> Arc<Cluster> {
    start_topology(simulation, Topology { cache_sizes: &[0], ..build_topology(5, 2) })
}

#[test]
fn laptop_evicts_only_the_heads_of_idle_directories_outside_its_pins() {
    let simulation = Simulation::new(1);
    let cluster = start_without_caches(&simulation);
    for path in (0..20).map(|index| format!("idle/deep/{index}")).chain(["site/pinned/file".to_owned()]) {
        simulation.block_on(append_body(&cluster, SERVER, &path, WriteOptions::default())).unwrap();
    }
    simulation.block_on(move_directory(&cluster, SERVER, "empty", "site/pinned/empty")).unwrap();
    simulation.block_on(cluster.get_services(LAPTOP).unwrap().pins.add_pin(&parse_path("site/pinned"))).unwrap();
    simulation.run_for(DEFAULT_TIMEOUT);
    assert_eq!(list_names(&simulation, &cluster, "idle/deep", Consistency::Local).unwrap().len(), 20);

    simulation.isolate_peer(LAPTOP);
    let head_count = restart_laptop(&simulation, &cluster, 1);
    assert!(list_names(&simulation, &cluster, "idle/deep", Consistency::Offline).is_some());
    assert_eq!(restart_laptop(&simulation, &cluster, 10), head_count - 21);
    let list_offline = |path| list_names(&simulation, &cluster, path, Consistency::Offline).map(|names| names.len());
    let counts = ["idle/deep", "site", "site/pinned", "site/pinned/empty"].map(list_offline);
    assert_eq!(counts, [None, Some(1), Some(2), Some(0)]);

    simulation.heal_network();
    assert_eq!(list_names(&simulation, &cluster, "idle/deep", Consistency::Local).unwrap().len(), 20);
    assert_eq!(cluster.checker.take_results().0, None);
}

#[test]
fn evicted_file_is_not_read_in_an_older_version_from_a_server_that_is_cut_off() {
    let simulation = Simulation::new(1);
    let cluster = start_without_caches(&simulation);
    let (stale_server, reader) = (PeerId(2), create_client(&cluster, LAPTOP));
    let save = |path| simulation.block_on(append_body(&cluster, SERVER, path, WriteOptions::default())).unwrap();
    let file_key = save("idle/file").file_id.0;
    simulation.run_for(DEFAULT_TIMEOUT);
    simulation.isolate_peer(stale_server);
    save("idle/file");
    save("idle/new");
    let read_version =
        |consistency| simulation.block_on(reader.read_version(file_key, ReadPolicy::new(consistency, DEFAULT_TIMEOUT)));
    assert_eq!(read_version(Consistency::Latest), Some(2));
    assert_eq!(list_names(&simulation, &cluster, "idle", Consistency::Latest).unwrap().len(), 2);

    simulation.heal_network();
    deliver_only(&simulation, move |message| {
        let is_inside = |peer| [stale_server, LAPTOP].contains(&peer);
        is_inside(message.source) == is_inside(message.destination)
    });
    restart_laptop(&simulation, &cluster, 10);
    assert!(cluster.get_services(LAPTOP).unwrap().heads.get_head(LogId::File(file_key)).is_none());
    assert_eq!(read_version(Consistency::Offline), None);
    assert_eq!(list_names(&simulation, &cluster, "idle", Consistency::Offline), None);
}
