//! Pins under moves of directories, concurrent changes and restarts.

use std::sync::atomic::{AtomicUsize, Ordering};

use super::*;
use crate::random::Distributions;
use crate::workload::{Target, Write};
use crate::{Rule, Violation};

/// Pins `tree` on [`LAPTOP`], with one file in each of `directory_count` directories.
fn start_pinned_tree(simulation: &Simulation, directory_count: usize) -> Arc<Cluster> {
    let cluster = start_cluster(simulation);
    for index in 0..directory_count {
        let path = format!("tree/{index}/file");
        simulation.block_on(append_body(&cluster, SERVER, &path, WriteOptions::default())).unwrap();
    }
    simulation.block_on(cluster.get_services(LAPTOP).unwrap().pins.add_pin(&parse_path("tree"))).unwrap();
    assert_pinned_file_count(simulation, &cluster, directory_count);
    cluster
}

fn assert_pinned_file_count(simulation: &Simulation, cluster: &Cluster, file_count: usize) {
    simulation.run_for(DEFAULT_TIMEOUT * 2);
    let pin = cluster.get_services(LAPTOP).unwrap().pins.list_pins().remove(0);
    assert!(pin.complete && pin.local_bytes == (file_count * BODY.len()) as u64, "{pin:?}");
    assert_eq!(cluster.checker.take_results().0, None);
}

/// Returns the laptop's queries for pages after an empty directory of its pin is created and moved within the pin.
fn count_page_queries(directory_count: usize) -> usize {
    let simulation = Simulation::new(1);
    let cluster = start_pinned_tree(&simulation, directory_count);
    let query_count = Arc::new(AtomicUsize::new(0));
    let counter = query_count.clone();
    simulation.set_message_filter(move |message| {
        counter
            .fetch_add((message.source == LAPTOP && message.method == Method::QUERY_HEADS).into(), Ordering::Relaxed);
        Verdict::Deliver
    });
    for (source, destination) in [("tree/empty", "tree/renamed"), ("tree/renamed", "tree/0/moved")] {
        simulation.block_on(move_directory(&cluster, SERVER, source, destination)).unwrap();
        assert_pinned_file_count(&simulation, &cluster, directory_count);
    }
    query_count.load(Ordering::Relaxed)
}

#[test]
fn move_of_an_empty_directory_costs_the_same_in_a_pin_of_ten_times_the_size() {
    let [small, large] = [10, 100].map(count_page_queries);
    assert!(large == small && small < 10, "{small} and {large} queries");
}

#[test]
fn pin_follows_a_directory_that_leaves_it_and_returns_with_a_new_file() {
    let simulation = Simulation::new(1);
    let cluster = start_pinned_tree(&simulation, 3);
    simulation.block_on(move_directory(&cluster, SERVER, "tree/1", "tree/0/1")).unwrap();
    assert_pinned_file_count(&simulation, &cluster, 3);
    simulation.block_on(move_directory(&cluster, SERVER, "tree/0", "outside")).unwrap();
    assert_pinned_file_count(&simulation, &cluster, 1);
    simulation.block_on(append_body(&cluster, SERVER, "outside/1/new", WriteOptions::default())).unwrap();
    simulation.block_on(move_directory(&cluster, SERVER, "outside", "tree/2/0")).unwrap();
    assert_pinned_file_count(&simulation, &cluster, 4);

    // The laptop learns of both moves at once.
    simulation.isolate_peer(LAPTOP);
    simulation.block_on(move_directory(&cluster, SERVER, "tree/2", "outside")).unwrap();
    simulation.block_on(append_body(&cluster, SERVER, "outside/0/1/newer", WriteOptions::default())).unwrap();
    simulation.block_on(move_directory(&cluster, SERVER, "outside", "tree/3")).unwrap();
    simulation.heal_network();
    assert_pinned_file_count(&simulation, &cluster, 5);
}

/// Restarts [`LAPTOP`] with all that it has written, and returns its pinned paths before and after that.
fn list_pins_around_restart(simulation: &Simulation, cluster: &Arc<Cluster>) -> [Vec<DrivePath>; 2] {
    let list_paths = || {
        simulation.run_for(DEFAULT_TIMEOUT);
        Vec::from_iter(cluster.get_services(LAPTOP).unwrap().pins.list_pins().into_iter().map(|pin| pin.path))
    };
    let paths = list_paths();
    simulation.block_on(cluster.get_services(LAPTOP).unwrap().environment.database.sync()).unwrap();
    cluster.stop_peer(LAPTOP, World::crash_peer);
    cluster.start_peer(LAPTOP);
    [paths, list_paths()]
}

#[test]
fn concurrent_pins_respect_the_limit_and_survive_a_restart() {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let pins = cluster.get_services(LAPTOP).unwrap().pins.clone();
    let paths = Vec::from_iter((0..300).map(|index| parse_path(&index.to_string())));
    let results = simulation.block_on(join_all(paths.iter().map(|path| pins.add_pin(path))));
    assert_eq!(results.iter().flatten().count(), 256);
    let [before, after] = list_pins_around_restart(&simulation, &cluster);
    assert!(before.len() == 256 && before == after);
}

#[test]
fn concurrent_or_cancelled_removal_leaves_the_same_pins_before_and_after_a_restart() {
    for is_cancelled in [false, true] {
        let simulation = Simulation::new(1);
        let cluster = start_pinned_tree(&simulation, 1);
        let (pins, path) = (cluster.get_services(LAPTOP).unwrap().pins.clone(), parse_path("tree"));
        simulation.block_on(async {
            if is_cancelled {
                assert!(pins.remove_pin(&path).now_or_never().is_none());
            } else {
                futures::try_join!(pins.remove_pin(&path), pins.add_pin(&path)).unwrap();
            }
        });
        let [before, after] = list_pins_around_restart(&simulation, &cluster);
        assert_eq!(before, after);
    }
}

#[test]
fn pin_downloads_a_version_whose_number_a_recovery_has_freed() {
    let simulation = Simulation::new(1);
    let cluster = start_pinned_tree(&simulation, 1);
    // A recovery keeps the rows of the pinned files: a file key, a version, a size and a root.
    type PinnedFile = (meshdrive_core::ids::FileKey, u64, u64, Option<meshdrive_core::content::TreeRoot>);
    let table = meshdrive_core::environment::Table(101);
    let database = cluster.get_services(LAPTOP).unwrap().environment.database.clone();
    let (key, (file_key, _, size, root)) = database.scan_prefix::<PinnedFile>(table, &[], None, 1).remove(0);
    database.put_value(table, key, &(file_key, 3_u64, size, root));
    list_pins_around_restart(&simulation, &cluster);
    simulation.block_on(append_body(&cluster, SERVER, "tree/0/file", WriteOptions::default())).unwrap();
    assert_pinned_file_count(&simulation, &cluster, 2);
}

#[test]
fn pinned_path_is_sealed_under_no_drive_key_also_after_an_upgrade() {
    use meshdrive_core::entry::{Manifest, SealedManifest};
    use meshdrive_core::ids::{DirectoryId, FileKey, NameHash, PathHash};
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    super::roster_lease::rotate_key(&simulation, &cluster);
    let (table, path) = (meshdrive_core::environment::Table(100), parse_path("tree"));
    let get_services = || cluster.get_services(SERVER).unwrap();
    simulation.block_on(get_services().pins.add_pin(&path)).unwrap();
    let read_row = || get_services().environment.database.scan_prefix(table, &[], None, 1).remove(0).1;
    let (pin, _): (PathHash, SealedManifest) = read_row();
    let position = (FileKey { directory: DirectoryId::INTERNAL, name_hash: NameHash(pin.0) }, 0);
    let drive_keys = [1, 2].map(|key_version| (key_version, get_services().roster.get_drive_key(key_version).unwrap()));
    let is_exposed = || drive_keys.iter().any(|(_, drive_key)| read_row().1.open(drive_key, position).is_ok());
    assert!(!is_exposed());

    for (key_version, drive_key) in &drive_keys {
        let manifest = Manifest { name: path.to_string(), ..Manifest::default() };
        let sealed = manifest.seal(drive_key, *key_version, position, [0; 16]);
        get_services().environment.database.put_value(table, pin.0, &(pin, sealed));
        assert!(is_exposed());
        // The second start opens the row that the first has sealed.
        for _ in 0..2 {
            simulation.block_on(get_services().environment.database.sync()).unwrap();
            cluster.stop_peer(SERVER, World::crash_peer);
            cluster.start_peer(SERVER);
            assert_eq!(get_services().pins.list_pins()[0].path, path);
            assert!(!is_exposed());
        }
    }
}

#[test]
fn pin_follows_the_move_of_its_parent_whose_name_is_used_again() {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    simulation.block_on(append_body(&cluster, SERVER, "jobs/north/file", WriteOptions::default())).unwrap();
    simulation.block_on(cluster.get_services(LAPTOP).unwrap().pins.add_pin(&parse_path("jobs/north"))).unwrap();
    assert_pinned_file_count(&simulation, &cluster, 1);
    cluster.stop_peer(LAPTOP, World::crash_peer);
    simulation.block_on(move_directory(&cluster, SERVER, "jobs", "done")).unwrap();
    simulation.block_on(append_body(&cluster, SERVER, "jobs/other", WriteOptions::default())).unwrap();
    cluster.start_peer(LAPTOP);
    assert_pinned_file_count(&simulation, &cluster, 1);
    assert_eq!(
        list_pins_around_restart(&simulation, &cluster),
        [[parse_path("done/north")], [parse_path("done/north")]]
    );
}

#[test]
fn removed_pin_that_has_followed_moves_does_not_return_at_a_restart() {
    let simulation = Simulation::new(1);
    let cluster = start_pinned_tree(&simulation, 1);
    for (source, destination) in [("tree", "new"), ("new", "newer")] {
        simulation.block_on(move_directory(&cluster, SERVER, source, destination)).unwrap();
        simulation.run_for(DEFAULT_TIMEOUT);
    }
    simulation.block_on(cluster.get_services(LAPTOP).unwrap().pins.remove_pin(&parse_path("newer"))).unwrap();
    assert_eq!(list_pins_around_restart(&simulation, &cluster), [[], []]);
}

#[test]
fn pinned_version_without_its_entry_stays_readable_offline_while_a_newer_one_is_unavailable() {
    // Release 0.1.0 had no table of pinned versions, and a salvage also discards the read watermarks.
    for lost_tables in [&[79][..], &[79, 43]] {
        let simulation = Simulation::new(1);
        let cluster = start_pinned_tree(&simulation, 1);
        let database = cluster.get_services(LAPTOP).unwrap().environment.database.clone();
        for table in lost_tables.iter().map(|&table| meshdrive_core::environment::Table(table)) {
            let rows = database.scan(table, std::ops::Bound::Unbounded, std::ops::Bound::Unbounded, usize::MAX);
            rows.into_iter().for_each(|(key, _)| database.delete_value(table, key));
        }
        simulation.block_on(database.sync()).unwrap();
        cluster.stop_peer(LAPTOP, World::crash_peer);
        simulation.block_on(append_body(&cluster, SERVER, "tree/0/file", WriteOptions::default())).unwrap();
        simulation.run_for(DEFAULT_TIMEOUT);
        deliver_only(&simulation, |message| message.method != Method::FETCH_OBJECTS);
        cluster.start_peer(LAPTOP);
        simulation.run_for(DEFAULT_TIMEOUT);
        let (services, path) = (cluster.get_services(LAPTOP).unwrap(), parse_path("tree/0/file"));
        let read_version = |consistency| {
            let read = services.namespace.get_info(&path, None, ReadPolicy::new(consistency, DEFAULT_TIMEOUT));
            simulation.block_on(read).unwrap().version
        };
        assert_eq!(read_version(Consistency::Local), 2);
        simulation.isolate_peer(LAPTOP);
        simulation.run_for(DEFAULT_TIMEOUT * 2);
        assert_eq!(read_version(Consistency::Offline), 1);
    }
}

#[test]
fn offline_read_gets_the_pinned_version_while_the_holders_of_a_newer_one_still_seem_live() {
    let simulation = Simulation::new(1);
    let cluster = start_pinned_tree(&simulation, 1);
    deliver_only(&simulation, |message| {
        message.destination != LAPTOP || ![Method::FETCH_OBJECTS, Method::PUSH_OBJECTS].contains(&message.method)
    });
    let saved = simulation.block_on(append_body(&cluster, SERVER, "tree/0/file", WriteOptions::default())).unwrap();
    simulation.run_for(DEFAULT_TIMEOUT / 10);
    simulation.isolate_peer(LAPTOP);
    let policy = ReadPolicy::new(Consistency::Offline, DEFAULT_TIMEOUT);
    let version = simulation.block_on(create_client(&cluster, LAPTOP).read_version(saved.file_id.0, policy));
    let violation = Violation::new(Rule::ReturnedVersionsAreReadable, format!("the offline read gets {version:?}"));
    assert!(version == Some(1), "{violation:?}");
}

/// Has [`SERVER`] change a pinned directory, while [`LAPTOP`] lists it, lacks new content and loses its link.
fn list_lagging_pin(seed: u64) -> Option<Violation> {
    const PATHS: [&str; 5] = ["tree/0/file", "tree/0/a", "tree/0/b", "tree/0/c", "tree/other"];
    let simulation = Simulation::new(seed);
    let cluster = start_cluster(&simulation);
    let (world, writer, reader) = (&cluster.world, create_client(&cluster, SERVER), create_client(&cluster, LAPTOP));
    simulation.block_on(writer.submit_write(Write::Append(Target::new(PATHS[0])))).unwrap();
    cluster.checker.lock_model().add_pin(LAPTOP);
    simulation.block_on(cluster.get_services(LAPTOP)?.pins.add_pin(&parse_path("tree"))).unwrap();
    simulation.run_for(Duration::from_secs(1));
    let get_file_key = |path| simulation.block_on(writer.read_target(path)).base.map(|(file_key, ..)| file_key);
    let (directory, mut is_connected) = (get_file_key(PATHS[0])?.directory, true);
    for _ in 0..40 {
        let paths = world.generate_sample(&PATHS, 3);
        let mut targets = simulation.block_on(join_all(paths.iter().map(|path| writer.read_target(path))));
        targets.sort_by_cached_key(|target| target.base.is_none());
        let [first, second, _] = <[Target; 3]>::try_from(targets.clone()).ok()?;
        let consistency = world.generate_choice(&[Consistency::Offline, Consistency::Offline, Consistency::Local]);
        let visibility = world.generate_choice(&[Visibility::Newest, Visibility::Pinned]);
        let submit_write = |write| drop(simulation.block_on(writer.submit_write(write)));
        match world.generate_range(0..20) {
            0..=1 => submit_write(Write::Replace(first)),
            2..=4 => submit_write(Write::FileSet(targets[..world.generate_range(2..=3)].to_vec())),
            5..=7 => submit_write(Write::Move { source: first, destination: second }),
            8 => submit_write(Write::Delete(first)),
            9..=11 => {
                let (is_stalled, methods) = (world.generate_bool(0.7), [Method::FETCH_OBJECTS, Method::PUSH_OBJECTS]);
                deliver_only(&simulation, move |message| {
                    !(is_stalled && message.destination == LAPTOP && methods.contains(&message.method))
                });
            }
            12..=13 => {
                is_connected = !is_connected;
                if is_connected {
                    simulation.heal_network()
                } else {
                    simulation.isolate_peer(LAPTOP)
                }
                simulation.run_for(Duration::from_secs(world.generate_choice(&[0, 8])));
            }
            14 if let Some((file_key, ..)) = first.base => {
                _ = simulation.block_on(reader.read_content(file_key, consistency));
            }
            _ => {
                let (reader, length) = (reader.clone(), world.generate_choice(&[1, 2, 100]));
                let policy = ReadPolicy { visibility, ..ReadPolicy::new(consistency, DEFAULT_TIMEOUT) };
                world.spawn(async move { reader.list_pages(directory, policy, length, Duration::from_secs(1)).await });
            }
        }
        simulation.run_for(Duration::from_millis(world.generate_choice(&[0, 100, 1000])));
    }
    simulation.run_for(Duration::from_secs(5));
    cluster.checker.take_results().0
}

#[test]
fn listings_of_a_lagging_pin_have_whole_transactions() {
    for seed in 0..40 {
        assert_eq!(list_lagging_pin(seed), None, "seed {seed}");
    }
}

#[test]
fn listing_of_a_lagging_pin_has_the_old_name_of_a_changed_and_moved_file() {
    let simulation = Simulation::new(1);
    let cluster = start_pinned_tree(&simulation, 1);
    deliver_only(&simulation, |message| {
        message.destination != LAPTOP || ![Method::FETCH_OBJECTS, Method::PUSH_OBJECTS].contains(&message.method)
    });
    let saved = simulation.block_on(append_body(&cluster, SERVER, "tree/0/file", WriteOptions::default())).unwrap();
    let (from, to, from_etag) = (saved.path, parse_path("tree/0/new"), Some(saved.etag));
    let (writer, laptop) = (cluster.get_services(SERVER).unwrap(), cluster.get_services(LAPTOP).unwrap());
    let request = MoveRequest { from, to, from_etag, ..MoveRequest::default() };
    simulation.block_on(writer.namespace.move_entry(request, WriteOptions::default())).unwrap();
    let list_names = |consistency| {
        simulation.run_for(DEFAULT_TIMEOUT);
        let (path, page, policy) =
            (parse_path("tree/0"), Default::default(), ReadPolicy::new(consistency, DEFAULT_TIMEOUT));
        let entries = simulation.block_on(laptop.namespace.list_directory(&path, &page, policy)).unwrap().entries;
        Vec::from_iter(entries.into_iter().map(|entry| entry.name))
    };
    let names = [Consistency::Offline, Consistency::Local].map(list_names);
    simulation.isolate_peer(LAPTOP);
    let names = [&names[..], &[list_names(Consistency::Offline)]].concat();
    let violation = Violation::new(Rule::TransactionsAreAtomic, format!("the listings have {names:?}"));
    assert!(names == [["file"], ["new"], ["file"]], "{violation:?}");
}
