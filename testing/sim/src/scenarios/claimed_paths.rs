//! Writes that claim their paths: their round trips, and what stale claims must not do.

use std::cell::Cell;

use futures::future::join;
use meshdrive_core::interface::Drive;

use super::*;
use crate::workload::{Target, Write};

const SHARD_COUNT: u16 = 16;

/// Starts a drive with distant sites, in which [`SERVER`] has saved `paths`.
fn start_drive(simulation: &Simulation, paths: &[&str]) -> Arc<Cluster> {
    let cluster = start_sized_cluster(simulation, 5, SHARD_COUNT);
    separate_sites(simulation, &cluster);
    for path in paths {
        simulation.block_on(create_client(&cluster, SERVER).submit_once(Write::Append(Target::new(path)))).unwrap();
    }
    simulation.run_for(DEFAULT_TIMEOUT);
    cluster
}

/// Returns the duration of `call` in whole round trips.
fn count_round_trips<T>(simulation: &Simulation, call: impl Future<Output = DriveResult<T>>) -> (u32, T) {
    let start_time = simulation.get_time();
    let result = simulation.block_on(call).unwrap();
    ((simulation.get_time() - start_time).div_duration_f64(ROUND_TRIP).round() as u32, result)
}

#[test]
fn each_write_of_a_laptop_that_has_never_used_the_directory_takes_as_long_as_in_the_root() {
    type Plan = fn(Target, Target) -> Write;
    let cases: [(Plan, u32); 12] = [
        (|_, _| Write::Replace(Target::new("a/b/c/new")), 1),
        (|_, _| Write::Replace(Target::new("a/b/c/new/deeper/f")), 1),
        (|_, _| Write::Append(Target::new("a/b/c/f")), 1),
        (|_, _| Write::CreateDirectory(Target::new("a/b/c/new")), 1),
        (|file, _| Write::Replace(file), 1),
        (|file, _| Write::Patch(0, file), 1),
        (|file, _| Write::Delete(file), 1),
        (|file, _| Write::Touch(file), 2),
        (|source, _| Write::Move { source, destination: Target::new("a/b/c/new") }, 2),
        (|source, destination| Write::Move { source, destination }, 2),
        (|file, _| Write::FileSet(vec![file, Target::new("a/b/c/new")]), 1),
        (|file, other| Write::FileSet(vec![file, other]), 2),
    ];
    let counts = cases.map(|(plan_write, _)| {
        let simulation = Simulation::new(1);
        let cluster = start_drive(&simulation, &["a/b/c/f", "a/d/g"]);
        let read_target = |path| simulation.block_on(create_client(&cluster, SERVER).read_target(path));
        let write = plan_write(read_target("a/b/c/f"), read_target("a/d/g"));
        let (count, ()) = count_round_trips(&simulation, create_client(&cluster, LAPTOP).submit_once(write));
        assert_eq!(cluster.checker.take_results().0, None);
        count
    });
    assert_eq!(counts, cases.map(|(_, expected)| expected));
}

#[test]
fn each_lease_call_takes_one_round_trip() {
    let simulation = Simulation::new(1);
    let cluster = start_drive(&simulation, &["a/b/c/f"]);
    let (laptop, path) = (cluster.get_services(LAPTOP).unwrap(), parse_path("a/b/c/f"));
    let acquisition = laptop.acquire_lease(&path, DEFAULT_TIMEOUT, WriteOptions::default());
    let (acquisition_count, grant) = count_round_trips(&simulation, acquisition);
    let (renewal_count, _) =
        count_round_trips(&simulation, laptop.renew_lease(&path, grant.lease_epoch, DEFAULT_TIMEOUT));
    let (release_count, ()) =
        count_round_trips(&simulation, laptop.release_lease(&path, grant.lease_epoch, DEFAULT_TIMEOUT));
    assert_eq!([acquisition_count, renewal_count, release_count], [1; 3]);
}

#[test]
fn body_of_several_chunks_takes_one_round_trip() {
    let simulation = Simulation::new(1);
    let cluster = start_drive(&simulation, &["a/b/c/f"]);
    let save = append_body(&cluster, LAPTOP, "a/b/c/new", WriteOptions::default());
    assert_eq!(count_round_trips(&simulation, save).0, 1);
}

#[test]
fn writes_that_follow_the_creation_or_move_of_their_directory_get_their_grants() {
    let simulation = Simulation::new(1);
    let cluster = start_drive(&simulation, &["a/b/f"]);
    let laptop = create_client(&cluster, LAPTOP);
    let count_write = |write| count_round_trips(&simulation, laptop.submit_once(write)).0;
    let count_saves = |paths: [&str; 3]| paths.map(|path| count_write(Write::Replace(Target::new(path))));
    assert_eq!(count_write(Write::CreateDirectory(Target::new("a/b/made"))), 1);
    assert_eq!(count_saves(["a/b/made/1", "a/b/made/2", "a/b/made/3"]), [1, 1, 1]);
    assert_eq!(count_saves(["a/b/implied/1", "a/b/implied/2", "a/b/implied/3"]), [1, 1, 1]);
    assert_eq!(count_saves(["a/x/y/1", "a/x/y/2", "a/x/y/3"]), [1, 2, 1]);
    let source = simulation.block_on(laptop.read_target("a/b"));
    assert_eq!(count_write(Write::Move { source, destination: Target::new("a/c") }), 4);
    assert_eq!(count_saves(["a/c/made/4", "a/c/made/5", "a/c/made/6"]), [2, 1, 1]);
    assert_eq!(count_write(Write::CreateDirectory(Target::new("a/empty"))), 1);
    assert_eq!(count_write(Write::RemoveDirectory(Target::new("a/empty"))), 3);
    assert_eq!(cluster.checker.take_results().0, None);
}

#[test]
fn refusal_takes_one_round_trip() {
    let simulation = Simulation::new(1);
    let cluster = start_drive(&simulation, &["a/b/c/f"]);
    let laptop = create_client(&cluster, LAPTOP);
    let save = laptop.submit_once(Write::Replace(Target::new("a/b/c/f"))).map(Ok);
    let (count, result) = count_round_trips(&simulation, save);
    assert!(matches!((count, &result), (1, Err(DriveError::PreconditionRequired(_)))), "{count}: {result:?}");
}

#[test]
fn directory_is_renamed_again_and_again_while_two_peers_save_below_it() {
    const MOVE_COUNT: u32 = 10;
    let simulation = Simulation::new(1);
    let paths = Vec::from_iter((0..8).map(|index| format!("a/{index}/f")));
    let cluster = start_drive(&simulation, &Vec::from_iter(paths.iter().map(String::as_str)));
    let (mover, is_finished) = (create_client(&cluster, SERVER), Cell::new(false));
    let moves = async {
        let start_time = simulation.get_time();
        for index in 0..MOVE_COUNT {
            let destination = Target::new(&format!("old-{index}"));
            mover.submit_once(Write::Move { source: mover.read_target("a").await, destination }).await.unwrap();
            mover.submit_once(Write::CreateDirectory(Target::new("a"))).await.unwrap();
        }
        is_finished.set(true);
        (simulation.get_time() - start_time).div_duration_f64(ROUND_TRIP * MOVE_COUNT)
    };
    let save_repeatedly = async |peer| {
        let services = cluster.get_services(peer).unwrap();
        for path in paths.iter().cycle().take_while(|_| !is_finished.get()) {
            let (path, body) = (parse_path(path), Bytes::from("x").into());
            services.write_file(&path, WriteMode::Append, body, WriteOptions::default()).await.unwrap();
        }
    };
    let (round_trips, _) = simulation.block_on(join(moves, join_all([LAPTOP, PeerId(1)].map(save_repeatedly))));
    // They take 5 alone, and compete with the grants of each new subdirectory here.
    assert!(round_trips < 15.0, "a move and a creation take {round_trips} round trips");
    assert_eq!(cluster.checker.take_results().0, None);
}

#[test]
fn move_of_a_directory_does_not_wait_behind_the_grants_of_its_new_subdirectories() {
    const WRITER_COUNT: u32 = 8;
    for seed in 1..=3 {
        let simulation = Simulation::new(seed);
        let cluster = start_sized_cluster(&simulation, WRITER_COUNT, 128);
        separate_sites(&simulation, &cluster);
        let mover = create_client(&cluster, PeerId(WRITER_COUNT));
        simulation.block_on(mover.submit_once(Write::CreateDirectory(Target::new("a")))).unwrap();
        let (source, save_count, is_finished) =
            (simulation.block_on(mover.read_target("a")), Cell::new(0), Cell::new(false));
        let run_move = async {
            while save_count.get() < 2 * WRITER_COUNT {
                simulation.sleep(ROUND_TRIP / 4).await;
            }
            let start_time = simulation.get_time();
            mover.submit_once(Write::Move { source, destination: Target::new("b") }).await.unwrap();
            is_finished.set(true);
            (simulation.get_time() - start_time).div_duration_f64(ROUND_TRIP)
        };
        let save_repeatedly = async |peer| {
            let services = cluster.get_services(PeerId(peer)).unwrap();
            for index in (0..).take_while(|_| !is_finished.get()) {
                let (path, body) = (parse_path(&format!("a/{peer}-{index}/f")), Bytes::from("x").into());
                services.write_file(&path, WriteMode::Replace, body, WriteOptions::default()).await.unwrap();
                save_count.set(save_count.get() + 1);
            }
        };
        let (round_trips, _) = simulation.block_on(join(run_move, join_all((0..WRITER_COUNT).map(save_repeatedly))));
        assert!(round_trips < 8.0, "with seed {seed}, the move takes {round_trips} round trips, and 4 alone");
        assert_eq!(cluster.checker.take_results().0, None);
    }
}

#[test]
fn link_that_a_crashed_remover_has_closed_is_opened_again() {
    let simulation = Simulation::new(1);
    let cluster = start_drive(&simulation, &[]);
    let (laptop, remover) = (create_client(&cluster, LAPTOP), create_client(&cluster, SERVER));
    simulation.block_on(laptop.submit_once(Write::CreateDirectory(Target::new("a")))).unwrap();
    simulation.run_for(DEFAULT_TIMEOUT);
    let crash = simulation.sleep(ROUND_TRIP * 3 / 2).map(|()| cluster.stop_peer(SERVER, World::crash_peer));
    simulation.block_on(join(remover.submit_once(Write::RemoveDirectory(Target::new("a"))), crash)).0.unwrap_err();
    let counts = ["a/1", "a/2"].map(|path| {
        simulation.run_for(DEFAULT_TIMEOUT * 4);
        count_round_trips(&simulation, laptop.submit_once(Write::Replace(Target::new(path)))).0
    });
    assert_eq!(counts, [2, 1]);
}

#[test]
fn overloaded_saves_into_new_directories_report_no_move() {
    let mut timeout_count = 0;
    for seed in 0..8 {
        let simulation = Simulation::new(seed);
        let (cluster, world) = (start_drive(&simulation, &["a/b/f"]), simulation.get_world());
        let max_delay = DEFAULT_TIMEOUT / (2 + seed as u32);
        simulation.set_message_filter(move |_| Verdict::Delay(world.generate_range(Duration::ZERO..max_delay)));
        let saves = (0..48).map(|index| {
            let (cluster, path) = (&cluster, format!("a/b/{}/{}/{index}", index % 2, index % 8));
            let idempotency_key = (index % 5 < 2).then(|| path.clone());
            async move {
                let options = WriteOptions { idempotency_key, ..WriteOptions::default() };
                append_body(cluster, [SERVER, PeerId(1), LAPTOP][index % 3], &path, options).await
            }
        });
        for error in simulation.block_on(join_all(saves)).into_iter().filter_map(Result::err) {
            assert!(!error.to_string().contains("was moved"), "seed {seed}: {error}");
            timeout_count += usize::from(error.to_string().contains("not created or confirmed in time"));
        }
    }
    assert!(timeout_count > 0);
}

#[test]
fn write_with_the_current_etag_is_saved_by_a_laptop_that_has_missed_the_replacement_of_its_directory() {
    type Plan = fn(Target) -> Write;
    let plans: [Plan; 3] =
        [Write::Replace, |file| Write::Patch(0, file), |file| Write::FileSet(vec![file, Target::new("a/other")])];
    for plan_write in plans {
        let simulation = Simulation::new(1);
        let cluster = start_drive(&simulation, &["a/f", "b/f"]);
        let [server, laptop] = [SERVER, LAPTOP].map(|peer| create_client(&cluster, peer));
        simulation.block_on(async {
            laptop.submit_once(Write::Replace(laptop.read_target("a/f").await)).await.unwrap();
            simulation.sleep(DEFAULT_TIMEOUT).await;
            deliver_only(&simulation, |message| {
                message.destination != LAPTOP || ![Method::POLL, Method::LOOK_UP_FILES].contains(&message.method)
            });
            for (from, to) in [("a", "old"), ("b", "a")] {
                let (source, destination) = (server.read_target(from).await, Target::new(to));
                server.submit_once(Write::Move { source, destination }).await.unwrap();
            }
            let write = laptop.submit_once(plan_write(server.read_target("a/f").await));
            join(write, simulation.sleep(ROUND_TRIP).map(|()| simulation.clear_message_filter())).await.0.unwrap();
        });
        assert_eq!(cluster.checker.take_results().0, None);
    }
}
