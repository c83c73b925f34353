//! More writes than the servers' processors or links can carry.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, join, join_all, try_join_all};
use meshdrive_core::environment::Method;
use meshdrive_core::ids::PeerId;
use meshdrive_core::interface::{
    Consistency, DEFAULT_TIMEOUT, Drive, DriveError, DriveResult, ReadOptions, WriteMode, WriteOptions,
};
use meshdrive_core::roster::LinkClass;
use meshdrive_roster::SiteSettings;
use meshdrive_simenv::{Message, Simulation, Verdict};

use super::{ROUND_TRIP, build_topology, parse_path, separate_sites, start_topology};
use crate::cluster::Cluster;
use crate::plan::Topology;

const SERVER_COUNT: u32 = 6;
/// The first laptop. The others make the load.
const LIGHT_USER: PeerId = PeerId(SERVER_COUNT);
/// The writes a second that the servers complete, with little to spare.
const CAPACITY: u32 = 120;
/// In this time a sudden overload is told from a burst, and the writes that began without a permit end.
const ONSET_DURATION: Duration = Duration::from_secs(3);
const WRITER_COUNT: u32 = 18;
const SECOND: Duration = Duration::from_secs(1);

/// One write: its path, when it began after the start of its load, how long it took, and its result.
#[derive(Debug)]
struct Call {
    path: String,
    start_time: Duration,
    duration: Duration,
    result: DriveResult<()>,
}

fn compute_request_cost(request: &Message) -> Duration {
    match request.method {
        Method::FAST_ACCEPT | Method::ACCEPT | Method::PREPARE | Method::REQUEST_RECEIPT => Duration::from_millis(3),
        _ => Duration::from_micros(300),
    }
}

/// Starts servers with limited processors at 3 sites, and `writer_count` laptops besides [`LIGHT_USER`].
fn start_drive(simulation: &Simulation, writer_count: u32) -> Arc<Cluster> {
    let topology = Topology { laptop_count: writer_count + 1, ..build_topology(SERVER_COUNT, 8) };
    let cluster = start_topology(simulation, topology);
    separate_sites(simulation, &cluster);
    for laptop in (LIGHT_USER.0..=LIGHT_USER.0 + writer_count).map(PeerId) {
        simulation.block_on(run_write(&cluster, laptop, "first".to_owned(), save_file)).result.unwrap();
    }
    topology.list_servers().into_iter().for_each(|server| simulation.set_request_cost(server, compute_request_cost));
    simulation.run_for(DEFAULT_TIMEOUT);
    cluster
}

type Write = for<'a> fn(&'a dyn Drive, String) -> BoxFuture<'a, DriveResult<()>>;

fn save_file(drive: &dyn Drive, path: String) -> BoxFuture<'_, DriveResult<()>> {
    let body = Bytes::from(path.repeat(100)).into();
    Box::pin(async move {
        drive.write_file(&parse_path(&path), WriteMode::Replace, body, WriteOptions::default()).await.map(drop)
    })
}

fn create_directory(drive: &dyn Drive, path: String) -> BoxFuture<'_, DriveResult<()>> {
    Box::pin(async move { drive.create_directory(&parse_path(&path), WriteOptions::default()).await.map(drop) })
}

async fn run_write(cluster: &Cluster, peer: PeerId, name: String, write: Write) -> Call {
    let (start_time, path) = (cluster.world.get_time(), format!("{peer}/{name}"));
    let written_path = path.clone();
    let result = cluster.run_on_peer(peer, async move |services| write(&services.services, written_path).await);
    let result = result.await.unwrap();
    Call { path, start_time, duration: cluster.world.get_time() - start_time, result }
}

/// Begins `rate` writes a second for `duration`, on `peers` in turn, whatever the earlier ones do.
async fn offer_load(cluster: &Cluster, peers: &[PeerId], rate: u32, duration: Duration, write: Write) -> Vec<Call> {
    let load_start = cluster.world.get_time();
    let run_call = async |index: u32| {
        cluster.world.sleep(SECOND * index / rate).await;
        let name = format!("{}-{index}", load_start.as_millis());
        let call = run_write(cluster, peers[index as usize % peers.len()], name, write).await;
        Call { start_time: call.start_time - load_start, ..call }
    };
    join_all((0..rate * duration.as_secs() as u32).map(run_call)).await
}

fn list_writers(writer_count: u32) -> Vec<PeerId> {
    (1..=writer_count).map(|index| PeerId(LIGHT_USER.0 + index)).collect()
}

/// Checks that `calls`, an overload of `duration`, were saved at 80% of `capacity`, and the others refused without a trace.
fn check_overload(simulation: &Simulation, cluster: &Cluster, calls: &[Call], capacity: u32, duration: Duration) {
    let (saved, refused): (Vec<_>, Vec<_>) = calls.iter().partition(|call| call.result.is_ok());
    let other_error = refused.iter().find(|call| !matches!(call.result, Err(DriveError::Overloaded(_))));
    assert_eq!(other_error.map(|call| &call.result), None);
    assert!(saved.len() as u64 >= u64::from(capacity) * duration.as_secs() * 4 / 5, "{} were saved", saved.len());
    let later_refusals = Vec::from_iter(refused.iter().filter(|call| call.start_time > ONSET_DURATION));
    let slow_count = later_refusals.iter().filter(|call| call.duration > SECOND).count();
    assert!(slow_count * 50 < later_refusals.len(), "{slow_count} of {} refusals were slow", later_refusals.len());
    simulation.run_for(DEFAULT_TIMEOUT);
    let reader = cluster.get_services(PeerId(0)).unwrap();
    for call in calls.iter().step_by(7) {
        let options = ReadOptions { consistency: Consistency::Latest, ..ReadOptions::default() };
        let info = simulation.block_on(reader.get_info(&parse_path(&call.path), options));
        assert_eq!(info.is_ok(), call.result.is_ok(), "{}: {info:?}", call.path);
    }
    assert_eq!(cluster.checker.take_results().0, None);
}

#[test]
fn five_times_the_capacity_from_many_laptops_is_saved_or_refused_and_spares_a_light_user() {
    let simulation = Simulation::new(1);
    let (cluster, duration) = (start_drive(&simulation, WRITER_COUNT), SECOND * 8);
    let (calls, light_calls) = simulation.block_on(join(
        offer_load(&cluster, &list_writers(WRITER_COUNT), CAPACITY * 5, duration, save_file),
        offer_load(&cluster, &[LIGHT_USER], 1, duration + SECOND * 3, save_file),
    ));
    for call in light_calls.iter().filter(|call| call.start_time > ONSET_DURATION) {
        let max_duration = if call.start_time < duration + SECOND * 2 { SECOND } else { ROUND_TRIP * 2 };
        assert!(call.result.is_ok() && call.duration < max_duration, "{call:?}");
    }
    check_overload(&simulation, &cluster, &calls, CAPACITY, duration);
}

#[test]
fn writes_without_content_are_admitted_too() {
    let simulation = Simulation::new(1);
    let (cluster, writers, duration) = (start_drive(&simulation, WRITER_COUNT), list_writers(WRITER_COUNT), SECOND * 6);
    let calls = simulation.block_on(offer_load(&cluster, &writers, CAPACITY * 5, duration, create_directory));
    check_overload(&simulation, &cluster, &calls, CAPACITY / 2, duration);
}

#[test]
fn member_below_the_fair_share_is_not_refused_beside_one_that_floods_its_site() {
    let simulation = Simulation::new(1);
    let (cluster, flooder) = (start_drive(&simulation, 3), PeerId(LIGHT_USER.0 + 3));
    let (_, calls) = simulation.block_on(join(
        offer_load(&cluster, &[flooder], CAPACITY * 5, SECOND * 6, save_file),
        offer_load(&cluster, &[LIGHT_USER], CAPACITY / 6, SECOND * 6, save_file),
    ));
    let refusal = calls.iter().find(|call| call.start_time > ONSET_DURATION && call.result.is_err());
    assert!(refusal.is_none(), "{refusal:?}");
}

#[test]
fn clients_with_a_fixed_number_of_writes_are_not_refused_also_if_the_admission_server_is_paused() {
    for paused_server in [None, Some(PeerId(1))] {
        let simulation = Simulation::new(1);
        let (cluster, writers) = (&start_drive(&simulation, 4), list_writers(4));
        paused_server.inspect(|&server| simulation.schedule_action(SECOND * 2, move |world| world.pause_peer(server)));
        let run_job = async |index: usize| {
            for number in 0..4 {
                run_write(cluster, writers[index % 4], format!("{index}-{number}"), save_file).await.result?;
            }
            DriveResult::Ok(())
        };
        simulation.block_on(try_join_all((0..160).map(run_job))).unwrap();
    }
}

#[test]
fn saves_without_congestion_send_no_message_for_admission() {
    let simulation = Simulation::new(1);
    let cluster = start_drive(&simulation, 3);
    simulation.set_message_filter(|message| {
        assert!(![Method::REQUEST_PERMITS, Method::REPORT_WRITES].contains(&message.method));
        Verdict::Deliver
    });
    let calls = simulation.block_on(offer_load(&cluster, &list_writers(3), CAPACITY / 2, SECOND * 2, save_file));
    assert!(calls.iter().all(|call| call.result.is_ok()));
}

/// Checks that a laptop keeps saving after `inject_fault`, which gets it and the servers of its site, for each link class.
fn check_saves_without_site_servers(inject_fault: fn(&Simulation, PeerId, Vec<PeerId>)) {
    for link in [LinkClass::Fibre, LinkClass::Starlink] {
        let (simulation, topology) = (Simulation::new(1), Topology { laptop_count: 3, ..build_topology(12, 2) });
        let (cluster, laptop) = (start_topology(&simulation, topology), PeerId(14));
        let (admin, site) = (cluster.get_services(PeerId(0)).unwrap(), topology.get_site(laptop));
        let settings = SiteSettings { link: Some(link), inbound: None };
        simulation.block_on(admin.membership.change_site(&format!("site-{site}"), settings)).unwrap();
        separate_sites(&simulation, &cluster);
        simulation.block_on(run_write(&cluster, laptop, "first".to_owned(), save_file)).result.unwrap();
        let site_servers = topology.list_servers().into_iter().filter(|&server| topology.get_site(server) == site);
        inject_fault(&simulation, laptop, site_servers.collect());
        let retry_budget = &cluster.get_services(laptop).unwrap().environment.retry_budget;
        retry_budget.extend_congestion(simulation.get_time(), SECOND);
        let calls = simulation.block_on(offer_load(&cluster, &[laptop], 20, SECOND * 15, save_file));
        let failures = Vec::from_iter(calls.iter().filter(|call| call.result.is_err()));
        assert!(failures.is_empty(), "{link:?}: {} saves failed, first {:?}", failures.len(), failures[0]);
    }
}

#[test]
fn saves_are_admitted_after_the_servers_of_their_site_crash() {
    check_saves_without_site_servers(|simulation, _, servers| {
        servers.into_iter().for_each(|server| simulation.crash_peer(server));
    });
}

#[test]
fn saves_are_admitted_while_the_servers_of_their_site_are_paused() {
    check_saves_without_site_servers(|simulation, _, servers| {
        servers.into_iter().for_each(|server| simulation.pause_peer(server));
    });
}

#[test]
fn saves_are_admitted_during_a_partition_from_the_servers_of_their_site() {
    check_saves_without_site_servers(|simulation, laptop, servers| simulation.partition_network(&[laptop], &servers));
}

#[test]
fn saves_are_admitted_while_the_admission_server_is_slow() {
    check_saves_without_site_servers(|simulation, _, servers| {
        simulation.set_message_filter(move |message| match message.source == servers[0] {
            true => Verdict::Delay(SECOND),
            false => Verdict::Deliver,
        });
    });
}

#[test]
fn light_load_is_not_refused_during_or_after_a_pause_of_its_site_far_from_the_others() {
    let (simulation, topology) = (Simulation::new(1), Topology { laptop_count: 12, ..build_topology(9, 8) });
    let cluster = start_topology(&simulation, topology);
    let peers = (0..topology.get_joining_peer().0).map(PeerId);
    for (first, second) in peers.flat_map(|first| (0..first.0).map(move |second| (first, PeerId(second)))) {
        let is_local = topology.get_site(first) == topology.get_site(second);
        simulation.set_latency(first, second, Duration::from_micros(if is_local { 300 } else { 145_000 }));
    }
    simulation.run_for(DEFAULT_TIMEOUT * 3);
    let laptops = [9, 12, 15, 18].map(PeerId);
    simulation.block_on(offer_load(&cluster, &laptops, 2, SECOND * 10, save_file));
    for server in [0, 3, 6].map(PeerId) {
        simulation.schedule_action(SECOND * 2, move |world| world.pause_peer(server));
        simulation.schedule_action(SECOND * 10, move |world| world.resume_peer(server));
    }
    let calls = simulation.block_on(offer_load(&cluster, &laptops, 30, SECOND * 20, save_file));
    let failures = Vec::from_iter(calls.iter().filter(|call| call.result.is_err()));
    assert!(failures.is_empty(), "{} saves failed: {:?} to {:?}", failures.len(), failures[0], failures.last());
}
