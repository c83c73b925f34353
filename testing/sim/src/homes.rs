//! Runs the profiles of the fault schedules on drives with homes, and ends each with the outage of a site.
//!
//! The clients then use the homes and the hash shards at once, sites lose their uplinks and their power, and an admin creates
//! and moves homes beside the profile's changes.

use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::content::REPLICA_COUNT;
use meshdrive_core::entry::Entry;
use meshdrive_core::ids::{PeerId, SiteId};
use meshdrive_core::interface::{Consistency, DEFAULT_TIMEOUT, DriveError, DriveResult, NewVolume, WriteOptions};
use meshdrive_core::roster::{Role, Roster};
use meshdrive_core::volumes::{Scope, Volume};
use meshdrive_simenv::World;

use crate::Services;
use crate::checker::CheckResult;
use crate::cluster::Cluster;
use crate::faults::DiskLosses;
use crate::healing::{check_readiness, create_client, wait_until};
use crate::plan::{ADMIN_PEER, MIN_SERVER_COUNT, Plan, Topology};
use crate::profile::Profile;
use crate::random::Distributions;
use crate::workload::{Client, Write};

/// The last one is created among the faults.
pub const VOLUME_NAMES: [&str; 3] = ["h0", "h1", "h2"];
/// The server and site counts. They give homes of 3, 4 and 5 servers, and a drive that works without any one site.
const LAYOUTS: [(u32, u32); 6] = [(6, 2), (7, 2), (8, 2), (9, 2), (9, 3), (10, 3)];
/// The first homes are created within this many one-way delays and paces.
const SETUP_DELAY_COUNT: u32 = 60;
const MIN_SETUP_DURATION: Duration = Duration::from_secs(1);
/// An outage of this length is detected, and ends the roster leases.
const LONG_OUTAGE_DURATION: Duration = Duration::from_secs(12);

pub fn generate_plan(world: &World, profiles: &[&'static Profile]) -> Plan {
    let (plan, (server_count, site_count)) = (Plan::generate(world, profiles), world.generate_choice(&LAYOUTS));
    let topology = Topology { server_count, site_count, laptop_count: 2, shard_count: 1, ..plan.topology };
    let workload_deadline = plan.workload_deadline + MIN_SETUP_DURATION + plan.latency * SETUP_DELAY_COUNT;
    let expendable_server = plan.expendable_server.filter(|server| server.0 + 1 < server_count);
    Plan { topology, workload_deadline, expendable_server, ..plan }
}

/// Creates the volume `name` with its home at `site`, as `volume create` does.
pub async fn create_home(services: &Services, name: &str, site: SiteId) -> DriveResult<()> {
    let home = Some(services.roster.get_roster().sites[usize::from(site.0)].name.clone());
    services
        .membership
        .add_volume_row(&NewVolume { name: name.to_owned(), home, ..NewVolume::default() }, DEFAULT_TIMEOUT)
        .await?;
    services.namespace.create_directory(&name.parse()?, WriteOptions::default()).await?;
    services.namespace.prepare_home(name, DEFAULT_TIMEOUT).await
}

/// Creates a home at each of the first two sites.
pub async fn create_first_homes(cluster: &Cluster) -> CheckResult {
    for (index, name) in (0..2).zip(VOLUME_NAMES) {
        let create = async move |services: Arc<Services>| create_home(&services, name, SiteId(index)).await;
        let try_creation = async || match cluster.run_on_peer(ADMIN_PEER, create).await {
            Some(Ok(())) => Ok(()),
            result => Err(format!("cannot create home {name}: {result:?}")),
        };
        wait_until(cluster, try_creation).await?;
    }
    Ok(())
}

/// Creates the last home, or moves one to a random site. Too few servers or a name that a client has taken end the change.
pub async fn change_home(services: Arc<Services>, name: &'static str, site: SiteId) -> DriveResult<()> {
    let site_name = services.roster.get_roster().sites[usize::from(site.0)].name.clone();
    let result = match Some(&name) == VOLUME_NAMES.last() {
        true => create_home(&services, name, site).await,
        false => services.membership.move_home(name, &site_name, DEFAULT_TIMEOUT.into()).await.map(drop),
    };
    if let Err(DriveError::InvalidRequest(_) | DriveError::PathConflict(_)) = result { Ok(()) } else { result }
}

/// Returns the servers at `site` that are not draining.
pub fn list_site_servers(roster: &Roster, site: SiteId) -> Vec<PeerId> {
    roster
        .iterate_servers()
        .filter(|server| server.site == site && !server.is_draining)
        .map(|server| server.id)
        .collect()
}

/// Cuts off the site of one home, and checks that it and the rest of the drive go on working, and that its content then leaves.
pub async fn verify_outage(cluster: &Arc<Cluster>) -> CheckResult {
    let (world, roster) = (&cluster.world, cluster.find_newest_roster());
    let volume = world.generate_choice(&Vec::from_iter(roster.iterate_volumes()));
    let site = volume.home.expect("each volume of a schedule has a home").site;
    let peers = roster.iterate_peers().map(|peer| peer.id);
    let (inside, outside): (Vec<_>, Vec<_>) = peers.partition(|&peer| roster.peers[peer.0 as usize].site == site);
    let servers = list_site_servers(&roster, site);
    let has_holders = |writer: &PeerId| servers.iter().filter(|&server| server != writer).count() >= REPLICA_COUNT;
    let writers = Vec::from_iter(list_writers(&roster, &inside).into_iter().filter(has_holders));
    // A client without the row may have taken the name, which is then an ordinary one.
    let has_root_entry = cluster.checker.lock_model().get_entries(volume.root).iter().any(Entry::is_volume_root);
    let Some(writer) = world.generate_sample(&writers, 1).pop().filter(|_| has_root_entry) else { return Ok(()) };
    tracing::info!(volume.name, %writer, "final outage");
    cluster.checker.add_count("final outages of a home", 1);
    world.partition_network(&inside, &outside);
    if world.generate_bool(0.5) {
        world.sleep(LONG_OUTAGE_DURATION).await;
    }
    if world.generate_bool(0.5) {
        cluster.checker.add_count("power failures of a cut-off home", 1);
        inside.iter().for_each(|&peer| cluster.stop_peer(peer, World::cut_power));
        if world.generate_bool(0.5) {
            DiskLosses::new(cluster).replace_disk(world.generate_choice(&servers), false);
        }
        inside.iter().for_each(|&peer| cluster.start_peer(peer));
    }
    verify_operations(&create_client(cluster, writer).in_volume(Some(volume))).await?;
    wait_until(cluster, async || cluster.checker.lock_model().check_home_copies(&roster, volume, false)).await?;
    if let Some(writer) = select_outside_writer(world, &roster, &outside) {
        cluster.checker.add_count("saves beside a cut-off home", 1);
        cluster.stop_peer(writer, World::crash_peer);
        cluster.start_peer(writer);
        verify_operations(&create_client(cluster, writer)).await?;
    }
    world.heal_network();
    wait_until(cluster, async || check_readiness(cluster)).await?;
    verify_copies(cluster).await
}

/// Checks that the newest versions of each home get 3 copies at its site and one elsewhere.
pub async fn verify_copies(cluster: &Cluster) -> CheckResult {
    let roster = cluster.find_newest_roster();
    let check_volume = |volume: &Volume| cluster.checker.lock_model().check_home_copies(&roster, volume, true);
    wait_until(cluster, async || roster.iterate_volumes().try_for_each(check_volume)).await
}

fn list_writers(roster: &Roster, peers: &[PeerId]) -> Vec<PeerId> {
    peers.iter().copied().filter(|&peer| roster.get_role_at(peer, roster.version) >= Some(Role::Writer)).collect()
}

/// Returns one of `peers`, if they have the quorums and the holders that the hash shards need, also during its restart.
fn select_outside_writer(world: &World, roster: &Roster, peers: &[PeerId]) -> Option<PeerId> {
    let writer = world.generate_sample(&list_writers(roster, peers), 1).pop()?;
    let is_up = |server: PeerId| peers.contains(&server) && server != writer;
    let servers = Vec::from_iter(roster.iterate_servers().filter(|server| is_up(server.id) && !server.is_draining));
    let mut shards = roster.iterate_shards().filter(|&(id, _)| roster.get_shard_scope(id) == Scope::HashShards);
    let has_holders = servers.len() >= MIN_SERVER_COUNT && servers.iter().any(|server| server.site != servers[0].site);
    (has_holders && shards.all(|(_, shard)| shard.get_acceptor_set().has_quorum(is_up))).then_some(writer)
}

/// Checks that `client` saves a file in a new directory, moves that, and reads the file.
async fn verify_operations(client: &Client) -> CheckResult {
    let (cluster, peer) = (&*client.cluster, client.peer);
    let save_file = async || {
        let result = client.submit_write(Write::Append(client.create_target("outage/file"))).await;
        result.map_err(|error| format!("peer {peer} cannot save during an outage: {error}"))
    };
    wait_until(cluster, save_file).await?;
    let move_and_read = async || {
        let result = client.submit_write(client.plan_move("outage", "moved").await).await;
        let describe_failure = || format!("peer {peer} cannot move and read during an outage: {result:?}");
        let (file_key, ..) = client.read_target("moved/file").await.base.ok_or_else(describe_failure)?;
        client.read_content(file_key, Consistency::Latest).await.ok_or_else(describe_failure)
    };
    wait_until(cluster, move_and_read).await
}
