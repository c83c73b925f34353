//! Each fault has its documented effect, and runs are repeatable.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use meshdrive_core::environment::{Environment, Method, Request, StorageError, Table, TransportError};
use meshdrive_core::ids::PeerId;
use meshdrive_simenv::{NetworkFaults, Simulation, Verdict, World};

const CLIENT: PeerId = PeerId(0);
const SERVER: PeerId = PeerId(1);
const SECOND: Duration = Duration::from_secs(1);
const TABLE: Table = Table(0);

#[derive(serde::Serialize, serde::Deserialize)]
struct Increment;

impl Request for Increment {
    // Open to guests, so these tests need no roster.
    const METHOD: Method = Method::PULL_ROSTER;
    type Reply = u32;
}

fn start_pair(simulation: &Simulation) -> (Environment, Arc<AtomicU32>) {
    let counter = Arc::new(AtomicU32::new(0));
    let handle_request = async |counter: Arc<AtomicU32>, _, Increment| counter.fetch_add(1, Ordering::Relaxed) + 1;
    simulation.start_peer(SERVER).serve(&counter, handle_request);
    (simulation.start_peer(CLIENT), counter)
}

fn call_server(simulation: &Simulation, client: &Environment) -> Result<u32, TransportError> {
    simulation.block_on(client.call(SERVER, &Increment, SECOND))
}

#[test]
fn call_takes_one_round_trip() {
    let simulation = Simulation::new(0);
    let (client, _) = start_pair(&simulation);
    assert_eq!(call_server(&simulation, &client), Ok(1));
    assert_eq!(Some(simulation.get_time()), client.transport.get_round_trip_time(SERVER));
}

#[test]
fn requests_queue_for_the_processor_and_replies_for_the_link() {
    let simulation = Simulation::new(0);
    let (client, _) = start_pair(&simulation);
    let measure_three_calls = || {
        let start_time = simulation.get_time();
        let calls = [(); 3].map(|()| client.call(SERVER, &Increment, SECOND * 10));
        simulation.block_on(futures::future::try_join_all(calls)).unwrap();
        (simulation.get_time() - start_time).as_millis()
    };
    simulation.set_request_cost(SERVER, |_| SECOND / 10);
    assert_eq!(measure_three_calls(), 20 + 300);
    // Each reply has 1 byte.
    simulation.set_link_rate(SERVER, CLIENT, 1);
    assert_eq!(measure_three_calls(), 20 + 100 + 3000);
}

#[test]
fn one_way_partition_loses_only_the_reply() {
    let simulation = Simulation::new(0);
    let (client, _) = start_pair(&simulation);
    simulation.block_link(SERVER, CLIENT);
    assert!(matches!(call_server(&simulation, &client), Err(TransportError::Timeout(_))));
    simulation.heal_network();
    assert_eq!(call_server(&simulation, &client), Ok(2));
}

#[test]
fn held_message_is_handled_after_release_and_resume() {
    let simulation = Simulation::new(0);
    let (client, counter) = start_pair(&simulation);
    let is_handled = || counter.load(Ordering::Relaxed) == 1;
    simulation.set_message_filter(|_| Verdict::Hold);
    client.notify([SERVER], &Increment);
    assert!(!simulation.run_until(SECOND, is_handled));
    simulation.pause_peer(SERVER);
    simulation.release_held_messages();
    assert!(!simulation.run_until(SECOND, is_handled));
    simulation.resume_peer(SERVER);
    assert!(simulation.run_until(SECOND, is_handled));
}

#[test]
fn timers_follow_suspends_and_clock_rate() {
    assert_eq!(sleep_through_fault(World::suspend_peer), (12.0, 24));
    assert_eq!(sleep_through_fault(World::freeze_peer), (12.0, 4));
}

/// Returns the virtual time and the peer's clock, in seconds, after a timer that `begin_fault` has interrupted.
fn sleep_through_fault(begin_fault: fn(&World, PeerId)) -> (f64, u64) {
    let simulation = Simulation::new(0);
    let client = simulation.start_peer(CLIENT);
    simulation.set_clock_rate(CLIENT, 2.0);
    let timer = simulation.spawn_on(CLIENT, client.sleep(4 * SECOND));
    simulation.run_for(SECOND);
    begin_fault(&simulation, CLIENT);
    simulation.run_for(10 * SECOND);
    simulation.resume_peer(CLIENT);
    assert_eq!(simulation.block_on(timer), Ok(()));
    (simulation.get_time().as_secs_f64().round(), client.get_time().as_secs())
}

#[test]
fn crash_keeps_synced_batches_and_any_prefix_of_the_others() {
    let read_after_crash = |seed| {
        let simulation = Simulation::new(seed);
        let database = simulation.start_peer(SERVER).database;
        database.put_value(TABLE, "key", &1);
        let sync = database.sync();
        (2..=3).for_each(|value| database.put_value(TABLE, "key", &value));
        assert_eq!(simulation.block_on(sync), Ok(()));
        let restarted = simulation.start_peer(SERVER);
        database.put_value(TABLE, "key", &4);
        restarted.database.get_value::<i32>(TABLE, b"key")
    };
    assert_eq!((0..50).map(read_after_crash).collect::<BTreeSet<_>>(), [Some(1), Some(2), Some(3)].into());
}

#[test]
fn full_disk_fails_sync_until_space_returns() {
    let simulation = Simulation::new(0);
    let database = simulation.start_peer(SERVER).database;
    database.put_value(TABLE, "key", &1);
    simulation.set_disk_full(SERVER, true);
    assert_eq!(simulation.block_on(database.sync()), Err(StorageError::NoSpace));
    simulation.set_disk_full(SERVER, false);
    assert_eq!(simulation.block_on(database.sync()), Ok(()));
}

#[test]
fn equal_seeds_give_equal_runs() {
    let run_calls = |seed| {
        let simulation = Simulation::new(seed);
        let (client, _) = start_pair(&simulation);
        let faults = NetworkFaults { loss_probability: 0.2, duplication_probability: 0.2, ..Default::default() };
        simulation.set_network_faults(faults);
        (0..50).map(|_| call_server(&simulation, &client).ok()).collect::<Vec<_>>()
    };
    assert_eq!(run_calls(1), run_calls(1));
    assert_ne!(run_calls(1), run_calls(2));
}

#[test]
fn dropping_the_simulation_frees_tasks_and_handlers() {
    let simulation = Simulation::new(0);
    let (client, counter) = start_pair(&simulation);
    simulation.spawn(async move { client.sleep(Duration::MAX).await });
    simulation.run_for(SECOND);
    let world = simulation.get_world();
    drop(simulation);
    assert!(world.is_last_reference());
    assert_eq!(Arc::strong_count(&counter), 1);
}
