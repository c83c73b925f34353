//! The release of surplus copies, and the moves of shares.

use meshdrive_core::content::{Content, Holder, StripeSet, TreeRoot};
use meshdrive_core::ids::FileKey;

use super::*;
use crate::checker::{Rule, Violation};
use crate::placements::Schedule;

const SERVER_COUNT: u32 = 8;
const REPAIR_DELAY: Duration = Duration::from_secs(10);
/// The operations of [`Schedule::run_operation`].
const MOVE: u32 = 0;
const REPLACE: u32 = 3;

fn start_schedule(simulation: &Simulation) -> (Arc<Cluster>, Schedule) {
    let topology =
        Topology { site_count: 4, repair_delay_seconds: REPAIR_DELAY.as_secs(), ..build_topology(SERVER_COUNT, 2) };
    let plan = Plan { topology, latency: ROUND_TRIP / 2, ..crate::placements::generate_plan(simulation) };
    let (cluster, _) = Cluster::start_for_restores(simulation.get_world(), plan);
    simulation.run_for(DEFAULT_TIMEOUT);
    (cluster.clone(), Schedule::new(&cluster))
}

fn save_file(simulation: &Simulation, schedule: &Schedule, path: &str, length: usize) -> (FileKey, TreeRoot) {
    simulation.block_on(schedule.run_operation(path, path, REPLACE, length)).unwrap()
}

/// Saves files until a record names the 5 voters of a fast commit, and returns its path and tree.
fn save_fast_commit(simulation: &Simulation, cluster: &Cluster, schedule: &Schedule) -> (String, (FileKey, TreeRoot)) {
    let names_voters = |(_, (file_key, _)): &(String, (FileKey, TreeRoot))| {
        simulation.run_for(ROUND_TRIP * 4);
        let head = cluster.get_services(SERVER).unwrap().heads.get_head(LogId::File(*file_key)).unwrap();
        head.entry.iter().flat_map(|entry| &entry.content).any(|content| content.is_held_by_voters())
    };
    let saves = (0..20).map(|index| (index.to_string(), save_file(simulation, schedule, &index.to_string(), 1000)));
    saves.into_iter().find(names_voters).unwrap()
}

fn list_retained_bytes(cluster: &Cluster) -> Vec<u64> {
    let get_bytes = |server| cluster.get_services(server).unwrap().store.get_usage().retained_bytes;
    (0..SERVER_COUNT).map(PeerId).map(get_bytes).collect()
}

#[test]
fn small_files_keep_three_copies_also_after_saves_by_rename() {
    for length in [3000, 10_000] {
        let simulation = Simulation::new(1);
        let (cluster, schedule) = start_schedule(&simulation);
        let mut trees = Vec::new();
        for index in 0..2 {
            let (temporary_path, path) = (format!("{index}/new"), format!("{index}/file"));
            trees.push(save_file(&simulation, &schedule, &temporary_path, length));
            trees.extend(simulation.block_on(schedule.run_operation(&temporary_path, &path, MOVE, 0)));
        }
        assert!(trees.len() == 4 && schedule.list_holders(trees[0]).len() >= 5);
        simulation.run_for(REPAIR_DELAY * 8);
        assert_eq!(Vec::from_iter(trees.iter().map(|&tree| schedule.list_holders(tree).len())), [3; 4]);
        let copy_count = list_retained_bytes(&cluster).iter().sum::<u64>() as f64 / (2 * length) as f64;
        assert!(copy_count < 3.3, "{copy_count} copies of {length} bytes");
    }
}

#[test]
fn servers_converge_to_bytes_in_proportion_to_their_capacities() {
    let simulation = Simulation::new(1);
    let (cluster, schedule) = start_schedule(&simulation);
    for index in 0..150 {
        save_file(&simulation, &schedule, &format!("{}/{index}", index % 8), 4000);
    }
    let capacities = Vec::from_iter((0..).map(PeerId).zip([1, 1, 1, 1, 2, 2, 2, 2]));
    let membership = cluster.get_services(SERVER).unwrap().membership.clone();
    simulation.block_on(membership.set_capacities(&capacities)).unwrap();
    simulation.run_for(REPAIR_DELAY * 24);
    let bytes = list_retained_bytes(&cluster);
    let mean_fill = bytes.iter().sum::<u64>() as f64 / 12.0;
    assert!(
        bytes.iter().zip(&capacities).all(|(&bytes, (_, capacity))| (bytes / capacity) as f64 <= 1.15 * mean_fill),
        "{bytes:?}"
    );
    assert!(bytes.iter().sum::<u64>() < 150 * 4000 * 33 / 10, "{bytes:?}");
    simulation.run_for(REPAIR_DELAY * 6);
    assert_eq!(list_retained_bytes(&cluster), bytes);
    schedule.check_copies().unwrap();
}

#[test]
fn keeper_with_an_old_disk_hides_no_deficit_by_counting_released_copies() {
    let simulation = Simulation::new(1);
    let (cluster, schedule) = start_schedule(&simulation);
    let (_, tree) = save_fast_commit(&simulation, &cluster, &schedule);
    // The backups count all voters.
    let is_release = |message: &Message| message.method == Method::KEEP_REPLICAS;
    simulation.set_message_filter(move |message| if is_release(message) { Verdict::Hold } else { Verdict::Deliver });
    simulation.run_for(REPAIR_DELAY * 3 / 2);
    let sync = async |services: Arc<crate::Services>| services.environment.database.sync().await.unwrap();
    simulation.block_on(join_all((0..SERVER_COUNT).map(|index| cluster.run_on_peer(PeerId(index), sync))));
    let backups = Vec::from_iter((0..SERVER_COUNT).map(|index| cluster.create_backup(PeerId(index))));
    simulation.clear_message_filter();
    simulation.release_held_messages();
    simulation.run_for(REPAIR_DELAY * 2);
    let [restored, first_lost, second_lost] = schedule.list_holders(tree)[..] else { panic!("a surplus remains") };
    schedule.replace_disk(restored, Some(backups[restored.0 as usize].clone()));
    // It must not learn of the releases by asking for one of its own.
    deliver_only(&simulation, |message| message.method != Method::KEEP_REPLICAS);
    cluster.start_peer(restored);
    simulation.block_on(schedule.verify_clean_status()).unwrap();
    [first_lost, second_lost].into_iter().for_each(|server| cluster.decommission_peer(server));
    simulation.run_for(REPAIR_DELAY * 3);
    assert!(schedule.list_holders(tree).into_iter().filter(|&server| simulation.is_running(server)).count() >= 3);
}

#[test]
fn holders_that_release_at_once_do_not_count_each_other() {
    let simulation = Simulation::new(1);
    let (cluster, schedule) = start_schedule(&simulation);
    deliver_only(&simulation, |message| message.method != Method::KEEP_REPLICAS);
    let (path, tree) = save_fast_commit(&simulation, &cluster, &schedule);
    // Later versions close the receipt horizon, so that no keeper draws a new nonce.
    for _ in 0..8 {
        // An empty file has no tree.
        assert_eq!(simulation.block_on(schedule.run_operation(&path, &path, REPLACE, 0)), None);
        simulation.run_for(REPAIR_DELAY * 4);
    }
    let is_release = |message: &Message| message.method == Method::KEEP_REPLICAS;
    simulation.set_message_filter(move |message| if is_release(message) { Verdict::Hold } else { Verdict::Deliver });
    simulation.run_for(REPAIR_DELAY * 9);
    assert!(schedule.list_holders(tree).len() >= 5);
    simulation.clear_message_filter();
    simulation.release_held_messages();
    for _ in 0..100 {
        simulation.run_for(REPAIR_DELAY / 5);
        schedule.check_copies().unwrap();
    }
    assert_eq!(schedule.list_holders(tree).len(), 3);
}

#[test]
fn keeper_trusts_no_earlier_receipt_of_a_released_copy() {
    let simulation = Simulation::new(1);
    let (cluster, schedule) = start_schedule(&simulation);
    let (_, tree @ (file_key, root)) = save_fast_commit(&simulation, &cluster, &schedule);
    let voters = schedule.list_holders(tree);
    simulation.run_for(REPAIR_DELAY * 2);
    let keepers = schedule.list_holders(tree);
    let peer = voters.into_iter().find(|voter| !keepers.contains(voter)).unwrap();
    let holder =
        Holder { peer, boot_id: cluster.get_services(peer).unwrap().environment.boot_id, stripes: StripeSet::ALL };
    let writer = cluster.get_services(keepers[0]).unwrap();
    // The receipt was in transit during the release.
    writer.block_service.record_receipt(file_key, root, &holder, writer.environment.get_time());
    let content = Content { root, holders: vec![holder] };
    let is_trusted = simulation.block_on(writer.block_service.verify_receipts(file_key, &content));
    assert!(!is_trusted, "{:?}", Violation::new(Rule::SavesAreReplicated, format!("the writer counts {holder:?}")));
}
