//! The release of surplus copies, the moves of shares, and the sites of the copies.

use std::collections::BTreeSet;

use futures::TryStreamExt;
use meshdrive_blocks::transfer::Placement;
use meshdrive_core::content::{Availability, Content, Holder, StripeSet, TreeRoot};
use meshdrive_core::ids::FileKey;
use meshdrive_core::interface::{ReadOptions, RemovalRequest, SettingsChange};

use super::*;
use crate::checker::{Rule, Violation};
use crate::placements::Schedule;

const SERVER_COUNT: u32 = 8;
const REPAIR_DELAY: Duration = Duration::from_secs(10);
/// The operations of [`Schedule::run_operation`].
const MOVE: u32 = 0;
const APPEND: u32 = 2;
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

/// Starts a drive with one shard, whose peers have no caches, so that a released copy is gone.
fn start_without_caches(simulation: &Simulation, server_count: u32, site_count: u32) -> (Arc<Cluster>, Schedule) {
    let (repair_delay_seconds, cache_sizes) = (REPAIR_DELAY.as_secs(), &CACHE_SIZES[..1]);
    let topology = Topology { site_count, repair_delay_seconds, cache_sizes, ..build_topology(server_count, 1) };
    let (cluster, _) = Cluster::start_for_restores(simulation.get_world(), build_plan(topology));
    simulation.run_for(DEFAULT_TIMEOUT);
    (cluster.clone(), Schedule::new(&cluster))
}

fn get_laptop(cluster: &Cluster) -> Arc<crate::Services> {
    cluster.get_services(PeerId(cluster.plan.topology.server_count)).unwrap()
}

/// Returns the content of the head of `file_key`, as the visibility filter of the laptop sees it.
fn get_content(cluster: &Cluster, file_key: FileKey) -> Content {
    let heads = &get_laptop(cluster).heads;
    let mut content = heads.get_head(LogId::File(file_key)).unwrap().entry.clone().unwrap().content.unwrap();
    heads.resolve_holders(file_key, &mut content);
    content
}

fn is_available(simulation: &Simulation, cluster: &Cluster, file_key: FileKey, timeout: Duration) -> bool {
    let contents = [(file_key, get_content(cluster, file_key))];
    simulation.block_on(get_laptop(cluster).block_service.check_contents(&contents, timeout))[0]
        == meshdrive_core::content::Presence::Present
}

fn read_file(simulation: &Simulation, cluster: &Cluster, path: &str) -> DriveResult<usize> {
    simulation.block_on(async {
        let reader = get_laptop(cluster).open_file(&parse_path(path), ReadOptions::default()).await?;
        Ok(reader.read_range(0..u64::MAX, DEFAULT_TIMEOUT).await?.try_collect::<Vec<_>>().await?.concat().len())
    })
}

#[track_caller]
fn assert_rule(holds: bool, rule: Rule, detail: &str) {
    assert!(holds, "{:?}", Violation::new(rule, detail.to_owned()));
}

/// Gives `named` tiny capacities, and waits for the rebalancing.
fn move_shares_from(simulation: &Simulation, cluster: &Cluster, named: &[PeerId]) {
    let servers = cluster.plan.topology.list_servers().into_iter();
    let capacities = Vec::from_iter(servers.map(|server| (server, if named.contains(&server) { 1 } else { 1000 })));
    simulation.block_on(cluster.get_services(SERVER).unwrap().membership.set_capacities(&capacities)).unwrap();
    simulation.run_for(REPAIR_DELAY * 30);
}

/// Saves files until rebalancing has moved one of them off all servers that its record names. Returns its path and tree.
fn save_moved_file(simulation: &Simulation, cluster: &Cluster, schedule: &Schedule) -> (String, (FileKey, TreeRoot)) {
    let files =
        Vec::from_iter((0..12).map(|it| (it.to_string(), save_file(simulation, schedule, &it.to_string(), 20_000))));
    let list_named = |file_key| Vec::from_iter(get_content(cluster, file_key).holders.iter().map(|holder| holder.peer));
    move_shares_from(simulation, cluster, &list_named(files[11].1.0));
    let is_moved = |(_, tree): &(String, (FileKey, TreeRoot))| {
        schedule.list_holders(*tree).iter().all(|holder| !list_named(tree.0).contains(holder))
    };
    files.into_iter().find(is_moved).expect("rebalancing has moved all copies of a file")
}

#[test]
fn file_whose_recorded_holders_have_released_their_shares_is_appended_to_and_moved() {
    for operation in [APPEND, MOVE] {
        let simulation = Simulation::new(1);
        let (cluster, schedule) = start_without_caches(&simulation, 12, 4);
        let (path, _) = save_moved_file(&simulation, &cluster, &schedule);
        let (destination, length) = if operation == MOVE { ("moved", 0) } else { (path.as_str(), 8) };
        let tree = simulation.block_on(schedule.run_operation(&path, destination, operation, length));
        assert_rule(tree.is_some(), Rule::ReleasesKeepReplicas, "the new version finds no holder of its base");
        assert_eq!(read_file(&simulation, &cluster, destination), Ok(20_000 + length));
        schedule.check_copies().unwrap();
    }
}

/// The holder of a renamed file is in this state.
#[test]
fn server_fetches_a_share_that_other_servers_retain_only_for_another_file() {
    let simulation = Simulation::new(1);
    let (cluster, schedule) = start_without_caches(&simulation, 12, 4);
    let (_, tree @ (file_key, root)) = save_moved_file(&simulation, &cluster, &schedule);
    // A search of its own site would find a keeper.
    let (topology, keepers) = (cluster.plan.topology, schedule.list_holders(tree));
    let is_remote = |&server: &PeerId| keepers.iter().all(|&it| topology.get_site(it) != topology.get_site(server));
    let server = topology.list_servers().into_iter().find(is_remote).unwrap();
    let (holders, other_key) = (get_content(&cluster, file_key).holders, FileKey::from_bytes([1; 32]));
    let (server, sources) = (cluster.get_services(server).unwrap(), Placement::from_holders(&holders));
    let acquisition = server.block_service.acquire_reference(other_key, root, StripeSet::ALL, sources, DEFAULT_TIMEOUT);
    assert_rule(simulation.block_on(acquisition).is_ok(), Rule::ReleasesKeepReplicas, "no keeper is found");
}

#[test]
fn change_of_a_large_file_does_not_wait_until_released_shares_are_copied_back() {
    const LENGTH: usize = 5_000_000;
    for operation in [APPEND, MOVE] {
        let (simulation, repair_delay_seconds) = (Simulation::new(1), REPAIR_DELAY.as_secs());
        let topology = Topology { site_count: 6, repair_delay_seconds, chunk_size: 1 << 16, ..build_topology(12, 1) };
        let plan = build_plan(Topology { cache_sizes: &CACHE_SIZES[..1], ..topology });
        let (cluster, _) = Cluster::start_for_restores(simulation.get_world(), plan);
        simulation.run_for(DEFAULT_TIMEOUT);
        let schedule = Schedule::new(&cluster);
        let (file_key, root) = save_file(&simulation, &schedule, "file", LENGTH);
        let named = Vec::from_iter(get_content(&cluster, file_key).holders.iter().map(|holder| holder.peer));
        move_shares_from(&simulation, &cluster, &named);
        // The laptop reads through the servers of its site.
        let is_released = |&server: &PeerId| {
            topology.get_site(server) != 0 && cluster.checker.lock_model().has_released(server, file_key, root)
        };
        let released = Vec::from_iter(named.into_iter().filter(is_released));
        assert!(!released.is_empty());
        // A fetch that is answered this late makes progress, so its holder is not replaced.
        simulation.set_message_filter(move |message| match released.contains(&message.destination) {
            true if message.payload.len() > 1 << 15 => Verdict::Delay(DEFAULT_TIMEOUT * 4 / 5),
            _ => Verdict::Deliver,
        });
        let (destination, length) = if operation == MOVE { ("moved", 0) } else { ("file", 8) };
        let start_time = simulation.get_time();
        simulation.block_on(schedule.run_operation("file", destination, operation, length)).unwrap();
        let duration = simulation.get_time() - start_time;
        assert!(duration < Duration::from_secs(2), "operation {operation} took {duration:?}");
        simulation.clear_message_filter();
        assert_eq!(read_file(&simulation, &cluster, destination), Ok(LENGTH + length));
        schedule.check_copies().unwrap();
    }
}

#[test]
fn released_copy_makes_no_version_available_whose_keepers_are_unreachable() {
    let simulation = Simulation::new(1);
    let (cluster, schedule) = start_without_caches(&simulation, 12, 4);
    let (_, tree @ (file_key, _)) = save_moved_file(&simulation, &cluster, &schedule);
    let keepers = schedule.list_holders(tree);
    // Two failures leave a keeper, and cost no message.
    keepers[1..].iter().for_each(|&keeper| simulation.isolate_peer(keeper));
    simulation.run_for(REPAIR_DELAY * 4 / 5);
    assert!(is_available(&simulation, &cluster, file_key, Duration::ZERO));
    simulation.heal_network();
    simulation.run_for(REPAIR_DELAY * 6);
    schedule.list_holders(tree).into_iter().for_each(|keeper| simulation.isolate_peer(keeper));
    simulation.run_for(REPAIR_DELAY);
    let is_listed = is_available(&simulation, &cluster, file_key, DEFAULT_TIMEOUT);
    assert_rule(!is_listed, Rule::CountedHoldersHaveContent, "only released copies are reachable");
    simulation.heal_network();
    simulation.run_for(REPAIR_DELAY * 3);
    assert!(is_available(&simulation, &cluster, file_key, DEFAULT_TIMEOUT));
}

/// No peer can tell these restarts from harmless ones, since the record names none of the servers.
#[test]
fn failed_read_ends_the_trust_in_released_copies_whose_keepers_have_lost_their_disks() {
    let simulation = Simulation::new(1);
    let (cluster, schedule) = start_without_caches(&simulation, 12, 4);
    let (path, tree @ (file_key, _)) = save_moved_file(&simulation, &cluster, &schedule);
    let keepers = schedule.list_holders(tree);
    keepers.iter().for_each(|&keeper| schedule.replace_disk(keeper, None));
    keepers.iter().for_each(|&keeper| cluster.start_peer(keeper));
    simulation.run_for(REPAIR_DELAY * 2);
    assert!(read_file(&simulation, &cluster, &path).is_err());
    let is_listed = is_available(&simulation, &cluster, file_key, DEFAULT_TIMEOUT);
    assert_rule(!is_listed, Rule::CountedHoldersHaveContent, "a read has found no copy");
}

/// Counts the sites of the servers in the roster that have all of `tree`.
fn count_sites(cluster: &Cluster, schedule: &Schedule, tree: (FileKey, TreeRoot)) -> usize {
    let roster = cluster.find_newest_roster();
    BTreeSet::from_iter(schedule.list_holders(tree).into_iter().map(|it| roster.get_peer(it).unwrap().site)).len()
}

#[test]
fn copies_return_to_two_sites_after_a_holder_has_changed_its_site() {
    let simulation = Simulation::new(1);
    let (cluster, schedule) = start_without_caches(&simulation, 8, 2);
    let tree = save_file(&simulation, &schedule, "file", 20_000);
    simulation.run_for(REPAIR_DELAY * 6);
    // The full passes after these crashes settle the file.
    for server in cluster.plan.topology.list_servers() {
        cluster.stop_peer(server, World::stop_peer);
        cluster.start_peer(server);
        simulation.run_for(REPAIR_DELAY / 5);
    }
    simulation.run_for(REPAIR_DELAY * 6);
    let (holders, roster) = (schedule.list_holders(tree), cluster.find_newest_roster());
    let get_site = |server: PeerId| roster.get_peer(server).unwrap().site;
    let is_alone = |&&holder: &&PeerId| holders.iter().filter(|&&it| get_site(it) == get_site(holder)).count() == 1;
    let moved = *holders.iter().find(is_alone).unwrap();
    let site = roster.sites[usize::from(1 - get_site(moved).0)].name.clone();
    let change = SettingsChange::Peer { name: get_peer_name(moved), site: Some(site), address: None };
    let admin = cluster.get_services(SERVER).unwrap();
    simulation.block_on(admin.membership.change_settings(change, DEFAULT_TIMEOUT)).unwrap();
    simulation.run_for(REPAIR_DELAY * 3);
    assert_rule(count_sites(&cluster, &schedule, tree) == 2, Rule::ReleasesKeepReplicas, "all copies are at one site");
}

#[test]
fn removal_of_the_only_holder_at_a_second_site_waits_for_another_server_there() {
    let simulation = Simulation::new(1);
    // The second site has the servers 1, 3 and 5.
    let (cluster, schedule) = start_without_caches(&simulation, 7, 2);
    let (removed, others) = (PeerId(1), [PeerId(3), PeerId(5)]);
    let trees = Vec::from_iter((0..20).map(|index| save_file(&simulation, &schedule, &index.to_string(), 20_000)));
    simulation.run_for(REPAIR_DELAY * 9);
    let needs_removed = |&tree: &(FileKey, TreeRoot)| others.iter().all(|it| !schedule.list_holders(tree).contains(it));
    assert!(trees.iter().any(needs_removed));
    others.into_iter().for_each(|server| cluster.shut_down_peer(server));
    let request = RemovalRequest { peers: vec![get_peer_name(removed)], ..RemovalRequest::default() };
    let admin = cluster.get_services(SERVER).unwrap();
    _ = simulation.block_on(admin.membership.remove_access(request, DEFAULT_TIMEOUT));
    simulation.run_for(REPAIR_DELAY * 9);
    let has_two_sites = || trees.iter().all(|&tree| count_sites(&cluster, &schedule, tree) == 2);
    assert_rule(has_two_sites(), Rule::DrainsKeepReplicas, "the removal has left all copies at one site");
    others.into_iter().for_each(|server| cluster.start_peer(server));
    let is_removed = || cluster.find_newest_roster().get_peer(removed).unwrap().removed_at.is_some();
    assert!(simulation.run_until(REPAIR_DELAY * 12, is_removed));
    assert!(has_two_sites());
}
