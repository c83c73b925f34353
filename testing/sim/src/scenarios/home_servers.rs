//! Saves in a home while its servers fail, are replaced, or are at a site that it leaves.

use meshdrive_consensus::membership::describe_volume;
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::ids::SiteId;
use meshdrive_core::interface::{FileSetPart, PartChange, RemovalRequest};

use super::*;
use crate::checker::{Rule, Violation, count_copies};
use crate::homes::{create_home, list_site_servers};

const HOME_SITE: SiteId = SiteId(1);
const REPAIR_DELAY: Duration = Duration::from_secs(10);

/// Starts 3 sites with `site_server_count` servers and a laptop each, and returns the laptop at the home.
fn start_home(simulation: &Simulation, site_server_count: u32) -> (Arc<Cluster>, PeerId) {
    start_home_with_delay(simulation, site_server_count, REPAIR_DELAY)
}

fn start_home_with_delay(
    simulation: &Simulation,
    site_server_count: u32,
    repair_delay: Duration,
) -> (Arc<Cluster>, PeerId) {
    let (server_count, repair_delay_seconds) = (site_server_count * 3, repair_delay.as_secs());
    let topology = Topology { laptop_count: 3, repair_delay_seconds, ..build_topology(server_count, 1) };
    let (cluster, _) = Cluster::start_for_restores(simulation.get_world(), build_plan(topology));
    separate_sites(simulation, &cluster);
    simulation.block_on(create_home(&cluster.get_services(SERVER).unwrap(), "camp", HOME_SITE)).unwrap();
    simulation.run_for(DEFAULT_TIMEOUT);
    (cluster, PeerId(server_count + 1))
}

fn list_acceptors(cluster: &Cluster) -> Vec<PeerId> {
    cluster.find_newest_roster().shards.last().unwrap().get_acceptor_set().acceptors.clone()
}

fn move_home(simulation: &Simulation, cluster: &Cluster, site: SiteId) -> DriveResult<()> {
    let (admin, roster) = (cluster.get_services(SERVER).unwrap(), cluster.find_newest_roster());
    let name = &roster.sites[usize::from(site.0)].name;
    simulation.block_on(admin.membership.move_home("camp", name, DEFAULT_TIMEOUT.into())).map(drop)
}

/// Returns whether `volume set --wait` would return.
fn has_moved(simulation: &Simulation, cluster: &Cluster) -> bool {
    let (admin, roster) = (cluster.get_services(SERVER).unwrap(), cluster.find_newest_roster());
    let homes = simulation.block_on(admin.repair.survey_replicas()).homes;
    roster.iterate_volumes().all(|volume| describe_volume(&roster, volume).settled)
        && homes.values().any(|home| home.incomplete_version_count == Some(0))
}

#[test]
fn home_of_three_servers_confirms_no_save_that_only_two_keep_in_their_history() {
    let simulation = Simulation::new(1);
    let (cluster, writer) = start_home(&simulation, 3);
    let save_file = || simulation.block_on(append_body(&cluster, writer, "camp/file", WriteOptions::default()));
    save_file().unwrap();
    let stopped = list_acceptors(&cluster)[0];
    cluster.shut_down_peer(stopped);
    let result = save_file();
    assert!(result.is_err(), "{:?}", Violation::new(Rule::SavesAreReplicated, format!("{result:?} is on 2 acceptors")));
    // Once the failure is known, a save is refused before its record is proposed.
    let result = save_file();
    let is_refusal = matches!(&result, Err(DriveError::Unavailable(cause)) if cause.contains(&get_peer_name(stopped)));
    assert!(is_refusal, "{result:?}");
    assert!(!cluster.get_services(writer).unwrap().membership.list_waiting_shards().is_empty());
    cluster.start_peer(stopped);
    save_file().unwrap();
    // An acceptor's own copy is one of the 3 in the history.
    simulation.block_on(append_body(&cluster, stopped, "camp/file", WriteOptions::default())).unwrap();
}

#[test]
fn save_that_spans_the_move_of_its_home_does_not_rest_on_the_former_site() {
    let (simulation, new_site) = (Simulation::new(1), SiteId(2));
    let (cluster, writer) = start_home(&simulation, 4);
    // The receipts are from the former site, and the commit follows the move.
    let commit_methods = [Method::PREPARE, Method::ACCEPT, Method::FAST_ACCEPT];
    let is_commit = move |message: &Message| message.source == writer && commit_methods.contains(&message.method);
    deliver_only(&simulation, move |message| !is_commit(message));
    let (services, path) = (cluster.get_services(writer).unwrap(), parse_path("camp/file"));
    let options = WriteOptions { timeout: REPAIR_DELAY * 30, ..WriteOptions::default() };
    let body = slow_uplinks::generate_body(1, 5_000_000);
    let save = async move { services.saver.save_file(&path, WriteMode::Replace, body.into(), options).await };
    let save = simulation.spawn_on(writer, save);
    simulation.run_for(Duration::from_secs(1));
    move_home(&simulation, &cluster, new_site).unwrap();
    assert!((0..100).any(|_| {
        simulation.run_for(Duration::from_secs(1));
        has_moved(&simulation, &cluster)
    }));
    // No repair hides a deficit.
    deliver_only(&simulation, |message| message.method != Method::COPY_REPLICA);
    let file_key = simulation.block_on(save).unwrap().unwrap().file_id.0;
    let head = cluster.get_services(writer).unwrap().heads.get_head(LogId::File(file_key)).unwrap();
    let (root, roster) = (head.entry.clone().unwrap().content.unwrap().root, cluster.find_newest_roster());
    let (servers, model) = (roster.iterate_servers().filter(|it| it.site != HOME_SITE), cluster.checker.lock_model());
    let copies = Vec::from_iter(servers.map(|server| (server.id, model.find_held_stripes(server.id, file_key, root))));
    let violation = Violation::new(Rule::SavesAreReplicated, format!("the other sites have {copies:?}"));
    assert!(count_copies(&copies) >= 2, "{violation:?}");
}

#[test]
fn home_replaces_each_dead_acceptor_while_its_site_has_a_spare_server() {
    let simulation = Simulation::new(1);
    let (cluster, writer) = start_home(&simulation, 7);
    let dead_servers = list_acceptors(&cluster)[..4].to_vec();
    for (index, &server) in dead_servers.iter().enumerate() {
        cluster.decommission_peer(server);
        simulation.run_for(REPAIR_DELAY * 3);
        assert_eq!(list_acceptors(&cluster).contains(&server), index >= 2, "failure {index}");
        simulation.block_on(append_body(&cluster, writer, "camp/file", WriteOptions::default())).unwrap();
    }
    let site_servers = list_site_servers(&cluster.find_newest_roster(), HOME_SITE);
    assert!(list_acceptors(&cluster).iter().all(|acceptor| site_servers.contains(acceptor)));
}

#[test]
fn home_does_not_move_to_a_site_with_two_running_servers() {
    let (simulation, new_site) = (Simulation::new(1), SiteId(2));
    let (cluster, _) = start_home(&simulation, 3);
    let stopped = list_site_servers(&cluster.find_newest_roster(), new_site)[0];
    cluster.shut_down_peer(stopped);
    simulation.run_for(REPAIR_DELAY);
    let result = move_home(&simulation, &cluster, new_site);
    let is_refusal = matches!(&result, Err(DriveError::Unavailable(cause)) if cause.contains(&get_peer_name(stopped)));
    assert!(is_refusal, "{result:?}");
    cluster.start_peer(stopped);
    move_home(&simulation, &cluster, new_site).unwrap();
}

/// Starts a home of 3 servers in which no pass is due for an hour. One of them gets no content. The returned laptop is at another site.
fn start_idle_home(simulation: &Simulation) -> (Arc<Cluster>, PeerId) {
    let (cluster, _) = start_home_with_delay(simulation, 3, Duration::from_secs(3600));
    simulation.run_for(DEFAULT_TIMEOUT * 6);
    let omitted_server = list_acceptors(&cluster)[0];
    deliver_only(simulation, move |message| {
        message.destination != omitted_server || message.payload.len() < CHUNK_SIZE as usize
    });
    let writer = PeerId(cluster.plan.topology.server_count);
    (cluster, writer)
}

fn assert_home_gets_all_copies(simulation: &Simulation, cluster: &Cluster, file_count: usize) {
    deliver_only(simulation, |_| true);
    simulation.run_for(DEFAULT_TIMEOUT * 3);
    let (servers, roster) = (list_acceptors(cluster), cluster.find_newest_roster());
    let shard = roster.iterate_volumes().next().unwrap().home.unwrap().shard;
    let heads = cluster.get_services(servers[0]).unwrap().heads.list_shard(shard, None, usize::MAX);
    let find_tree =
        |head: &Arc<CertifiedRecord>| Some((head.get_file_key()?, head.entry.as_ref()?.content.as_ref()?.root));
    let model = cluster.checker.lock_model();
    let count_home_copies = |(file_key, root)| {
        count_copies(&Vec::from_iter(servers.iter().map(|&id| (id, model.find_held_stripes(id, file_key, root)))))
    };
    let counts = Vec::from_iter(heads.iter().filter_map(find_tree).map(count_home_copies));
    assert_eq!(
        counts,
        vec![3; file_count],
        "{:?}",
        Violation::new(Rule::Recovery, "too few copies at the home".to_owned())
    );
}

#[test]
fn save_with_two_holders_at_its_home_gets_a_third_without_a_pass() {
    let simulation = Simulation::new(1);
    let (cluster, writer) = start_idle_home(&simulation);
    let (services, path) = (cluster.get_services(writer).unwrap(), parse_path("camp/file"));
    let body = slow_uplinks::generate_body(1, BODY.len()).into();
    simulation.block_on(services.saver.save_file(&path, WriteMode::Replace, body, WriteOptions::default())).unwrap();
    // The writer would repeat its upload.
    cluster.stop_peer(writer, World::crash_peer);
    assert_home_gets_all_copies(&simulation, &cluster, 1);
}

#[test]
fn file_set_that_is_settled_late_gets_its_copies_at_its_home() {
    let simulation = Simulation::new(1);
    let (cluster, writer) = start_idle_home(&simulation);
    let parts = ["camp/first", "camp/second"].map(|path| FileSetPart {
        path: parse_path(path),
        base_etag: None,
        lease_epoch: None,
        attributes: Default::default(),
        change: PartChange::Replace,
        body: slow_uplinks::generate_body(1, BODY.len()).into(),
    });
    let (services, parts) = (cluster.get_services(writer).unwrap(), stream::iter(parts).map(Ok).boxed());
    simulation.block_on(services.saver.save_file_set(parts, WriteOptions::default())).unwrap();
    cluster.stop_peer(writer, World::crash_peer);
    // No peer can settle the intent before its holders have examined it.
    let commit_methods = [Method::ACCEPT, Method::FAST_ACCEPT];
    deliver_only(&simulation, move |message| !commit_methods.contains(&message.method));
    simulation.run_for(DEFAULT_TIMEOUT * 2);
    assert_home_gets_all_copies(&simulation, &cluster, 2);
}

/// A member's server stays in its home until it is drained, and gets no key that follows its lockout.
#[test]
fn server_without_the_key_of_a_root_entry_does_not_show_its_copy() {
    let simulation = Simulation::new(1);
    let topology = Topology { laptop_count: 3, ..build_topology(12, 1) };
    let (cluster, _) = Cluster::start_for_restores(simulation.get_world(), build_plan(topology));
    separate_sites(&simulation, &cluster);
    // After a cold start, an empty disk takes no head of the hash shard without its acceptors.
    topology.list_peers().into_iter().for_each(|peer| cluster.stop_peer(peer, World::cut_power));
    topology.list_peers().into_iter().for_each(|peer| cluster.start_peer(peer));
    simulation.run_for(DEFAULT_TIMEOUT * 3);
    let (admin, server) = (cluster.get_services(SERVER).unwrap(), PeerId(10));
    // The drain cannot end without the reports of the holders.
    deliver_only(&simulation, |message| message.method != Method::GET_REPAIR_REPORT);
    let request = RemovalRequest { members: vec![topology.get_member_name(server)], ..RemovalRequest::default() };
    simulation.block_on(admin.membership.remove_access(request, DEFAULT_TIMEOUT)).ok();
    simulation.block_on(create_home(&admin, "camp", HOME_SITE)).unwrap();
    let paxos_methods = Method::PREPARE.0..=Method::FENCE_SHARDS.0;
    deliver_only(&simulation, move |message| {
        message.method != Method::GET_REPAIR_REPORT
            && (message.source != server || !paxos_methods.contains(&message.method.0))
    });
    cluster.restore_backup(server, None, false);
    cluster.start_peer(server);
    simulation.run_for(DEFAULT_TIMEOUT * 3);
    simulation.block_on(admin.namespace.prepare_home("camp", DEFAULT_TIMEOUT)).unwrap();
    let services = cluster.get_services(server).unwrap();
    let roster = services.roster.get_roster();
    assert_eq!(services.roster.get_drive_key(roster.key_version), None);
    let (root, policy) =
        (roster.iterate_volumes().next().unwrap().root, ReadPolicy::new(Consistency::Local, DEFAULT_TIMEOUT));
    let result = simulation.block_on(services.metadata_reader.get_entry(root, policy));
    assert!(result.is_err(), "{:?}", Violation::new(Rule::ReturnedVersionsAreReadable, format!("{result:?}")));
}
