//! Progress and convergence after the faults have ended.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, join_all, select};
use meshdrive_core::content::REPLICA_COUNT;
use meshdrive_core::ids::PeerId;
use meshdrive_core::interface::{Consistency, DEFAULT_TIMEOUT};
use meshdrive_core::roster::{Role, Roster};
use meshdrive_metadata::gossip::ReadPolicy;
use meshdrive_roster::ACCEPTOR_COUNT;
use meshdrive_simenv::World;

use crate::catalogs::check_catalogs;
use crate::checker::{CheckResult, Rule, Violation};
use crate::cluster::Cluster;
use crate::homes;
use crate::plan::MIN_SERVER_COUNT;
use crate::profile::LONG_RETENTION_SECONDS;
use crate::random::Distributions;
use crate::workload::{Client, Target, Write};

/// The virtual time for each step. It covers a request that was lost just before healing and has the longest timeout,
/// and several handovers in a row on the slowest links.
const STEP_TIMEOUT: Duration = Duration::from_secs(120);
/// A release takes up to three repair passes, each of which may wait a minute for a request that fails.
const COLLECTION_TIMEOUT: Duration = Duration::from_secs(300);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Checks that `operations` return, and that the drive then converges, saves, and survives further crashes.
pub async fn verify_recovery(cluster: &Arc<Cluster>, operations: impl Future) -> CheckResult {
    if let Either::Right(_) = select(pin!(operations), cluster.world.sleep(STEP_TIMEOUT)).await {
        let cause = check_readiness(cluster).err().unwrap_or_default();
        return Err(Violation::new(Rule::Recovery, format!("a client's or the admin's call does not finish. {cause}")));
    }

    let roster = cluster.find_newest_roster();
    roster.peers.iter().filter(|peer| peer.removed_at.is_some()).for_each(|peer| cluster.decommission_peer(peer.id));
    wait_until(cluster, async || check_readiness(cluster)).await?;
    // This precedes the reads of every file, which could fetch a version that a stream has missed.
    wait_until(cluster, async || cluster.checker.lock_model().check_last_events()).await?;
    wait_until(cluster, async || check_convergence(cluster, &roster).await).await?;
    wait_until(cluster, async || check_history(cluster, &roster).await).await?;
    wait_until(cluster, async || check_readiness(cluster).and_then(|()| check_acceptor_sets(cluster))).await?;
    let roster = cluster.find_newest_roster();
    verify_content(cluster, &roster).await?;
    let peer = generate_writer(cluster, &roster);
    wait_until(cluster, async || check_replica_status(cluster, peer).await).await?;
    wait_until(cluster, async || check_catalogs(cluster).await).await?;
    if roster.iterate_volumes().next().is_some() {
        homes::verify_copies(cluster).await?;
        return homes::verify_outage(cluster).await;
    }
    let client = create_client(cluster, generate_writer(cluster, &roster));
    let victims = generate_spare_servers(cluster, &roster, client.peer);
    verify_save_after_crashes(&client, &victims).await
}

/// Checks that repair, collection and pins finish, and that the newest versions then have their bytes.
async fn verify_content(cluster: &Arc<Cluster>, roster: &Roster) -> CheckResult {
    let checker = &cluster.checker;
    wait_until(cluster, async || checker.lock_model().check_repair(roster)).await?;
    if roster.retention_seconds < LONG_RETENTION_SECONDS {
        wait_with_timeout(cluster, COLLECTION_TIMEOUT, async || checker.lock_model().check_collection(roster)).await?;
        checker.add_count("complete collections", 1);
    }
    checker.lock_model().check_holders(roster)?;
    let peers: Vec<PeerId> = roster.iterate_peers().map(|peer| peer.id).collect();
    for &peer in &peers {
        wait_until(cluster, async || check_pins(cluster, peer)).await?;
    }
    let file_keys = checker.lock_model().list_file_keys();
    for file_key in file_keys {
        let client = create_client(cluster, cluster.world.generate_choice(&peers));
        let describe = || format!("peer {} cannot read the content of {file_key:?}", client.peer);
        wait_until(cluster, async || client.read_content(file_key, Consistency::Local).await.ok_or_else(describe))
            .await?;
    }
    Ok(())
}

/// Checks that the status of `peer` does not go on reporting replicas that repair has restored.
async fn check_replica_status(cluster: &Cluster, peer: PeerId) -> Result<(), String> {
    let problems = cluster.run_on_peer(peer, async |services| services.repair.list_problems().await).await;
    let mut problems = problems.ok_or_else(|| format!("peer {peer} is down"))?;
    problems.retain(|problem| {
        ["under_replicated", "checking_replicas", "single_site_content"].contains(&problem.code.as_str())
    });
    problems.is_empty().then_some(()).ok_or_else(|| format!("peer {peer} reports {problems:?}"))
}

fn check_pins(cluster: &Cluster, peer: PeerId) -> Result<(), String> {
    let pins = cluster.get_services(peer).map(|services| services.pins.list_pins()).unwrap_or_default();
    let Some(pin) = pins.first() else { return Ok(()) };
    pin.complete.then_some(()).ok_or_else(|| format!("peer {peer} has the incomplete {pin:?}"))?;
    cluster.checker.lock_model().check_pinned_content(peer)?;
    cluster.checker.add_count("complete pins", 1);
    Ok(())
}

/// Crashes `victims`, and checks that `client` can save.
pub async fn verify_save_after_crashes(client: &Client, victims: &[PeerId]) -> CheckResult {
    let cluster = &*client.cluster;
    tracing::info!(?victims, "final crash");
    cluster.checker.add_count("final crashes", victims.len() as u64);
    victims.iter().for_each(|&server| cluster.stop_peer(server, World::crash_peer));
    let save_file = async || {
        let result = client.submit_write(Write::Append(Target::new("a"))).await;
        result.map_err(|error| format!("peer {} cannot save: {error}", client.peer))
    };
    wait_until(cluster, save_file).await
}

pub async fn wait_until(cluster: &Cluster, condition: impl AsyncFn() -> Result<(), String>) -> CheckResult {
    wait_with_timeout(cluster, STEP_TIMEOUT, condition).await
}

/// Polls `condition`, whose error says what is still missing.
async fn wait_with_timeout(
    cluster: &Cluster,
    timeout: Duration,
    condition: impl AsyncFn() -> Result<(), String>,
) -> CheckResult {
    let deadline = cluster.world.get_time() + timeout;
    loop {
        match condition().await {
            Err(_) if cluster.world.get_time() < deadline => cluster.world.sleep(POLL_INTERVAL).await,
            result => return result.map_err(|detail| Violation::new(Rule::Recovery, detail)),
        }
    }
}

pub fn create_client(cluster: &Arc<Cluster>, peer: PeerId) -> Client {
    Client { cluster: cluster.clone(), peer, timeout: DEFAULT_TIMEOUT, prefix: String::new() }
}

pub fn check_readiness(cluster: &Cluster) -> Result<(), String> {
    let roster = cluster.find_newest_roster();
    for peer in roster.iterate_peers().map(|peer| peer.id) {
        let services = cluster.get_services(peer).ok_or_else(|| format!("peer {peer} is down but not removed"))?;
        let shards =
            [services.consensus.recovery.list_catching_up_shards(), services.metadata_reader.list_unsynced_shards()];
        if services.roster.get_roster() != roster {
            return Err(format!("peer {peer} does not have roster version {}", roster.version));
        } else if shards.iter().any(|shards| !shards.is_empty()) {
            return Err(format!("peer {peer} is catching up on {:?} and has not synced {:?}", shards[0], shards[1]));
        }
    }
    let handover = roster.iterate_shards().find(|(_, shard)| shard.get_active_sets().len() > 1);
    handover.map_or(Ok(()), |(shard, _)| Err(format!("the handover of shard {shard} is incomplete")))
}

/// Checks that every shard has as many acceptors as the servers allow, and none that is draining.
fn check_acceptor_sets(cluster: &Cluster) -> Result<(), String> {
    let roster = cluster.find_newest_roster();
    let servers = list_staying_servers(&roster);
    roster.iterate_shards().try_for_each(|(id, shard)| {
        let acceptors = &shard.get_acceptor_set().acceptors;
        let home_servers = roster.get_home_site(id).map(|site| homes::list_site_servers(&roster, site));
        let expected_count = home_servers.as_ref().map_or(servers.len(), |servers| servers.len().max(REPLICA_COUNT));
        let count_local =
            |servers: &Vec<PeerId>| acceptors.iter().filter(|acceptor| servers.contains(acceptor)).count();
        let is_complete = acceptors.len() == expected_count.min(ACCEPTOR_COUNT)
            && home_servers.is_none_or(|servers| count_local(&servers) == servers.len().min(ACCEPTOR_COUNT))
            && acceptors.iter().all(|acceptor| servers.contains(acceptor));
        is_complete.then_some(()).ok_or_else(|| format!("shard {id} keeps the acceptors {acceptors:?} of {servers:?}"))
    })
}

async fn check_convergence(cluster: &Arc<Cluster>, roster: &Roster) -> Result<(), String> {
    if let Some(orphan) = cluster.checker.lock_model().find_orphan() {
        return Err(format!("no path leads to {orphan:?}"));
    }
    let servers = roster.iterate_servers().filter_map(|server| cluster.get_services(server.id));
    let fingerprints: Vec<_> = servers.map(|services| services.heads.get_fingerprint()).collect();
    if fingerprints.windows(2).any(|pair| pair[0] != pair[1]) {
        return Err("the servers have different heads".to_owned());
    }
    let file_keys = cluster.checker.lock_model().list_file_keys();
    let pairs = roster.iterate_peers().flat_map(|peer| file_keys.iter().map(|&file_key| (peer.id, file_key)));
    let reads = pairs.map(async |(peer, file_key)| {
        let policy = ReadPolicy::new(Consistency::Local, DEFAULT_TIMEOUT);
        let version = create_client(cluster, peer).read_version(file_key, policy).await;
        let expected = cluster.checker.lock_model().get_entries(file_key).len() as u64;
        let describe = || format!("peer {peer} shows {version:?} instead of version {expected} of {file_key:?}");
        (version == Some(expected)).then_some(()).ok_or_else(describe)
    });
    join_all(reads).await.into_iter().collect()
}

async fn check_history(cluster: &Arc<Cluster>, roster: &Roster) -> Result<(), String> {
    let peers: Vec<PeerId> = roster.iterate_peers().map(|peer| peer.id).collect();
    let (peer, file_keys) = (cluster.world.generate_choice(&peers), cluster.checker.lock_model().list_file_keys());
    for file_key in file_keys {
        let version_count = create_client(cluster, peer).read_history(file_key).await;
        version_count.ok_or_else(|| format!("peer {peer} cannot read the history of {file_key:?}"))?;
    }
    Ok(())
}

/// Generates up to 2 servers other than `writer`. Without them, saving needs every other acceptor to have recovered.
fn generate_spare_servers(cluster: &Cluster, roster: &Roster, writer: PeerId) -> Vec<PeerId> {
    let mut servers = list_staying_servers(roster);
    let victim_count = (servers.len() - MIN_SERVER_COUNT).min(2);
    let writing_server = Vec::from_iter(servers.iter().copied().find(|&server| server == writer));
    servers.retain(|&server| server != writer);
    let topology = cluster.plan.topology;
    let count_sites =
        |servers: &[PeerId]| servers.iter().map(|&server| topology.get_site(server)).collect::<BTreeSet<_>>().len();
    // A save needs holders at 2 sites if the drive has 2. A writing server can be one of them.
    let required_site_count = count_sites(&servers).min(2);
    loop {
        let servers = cluster.world.generate_sample(&servers, servers.len());
        if count_sites(&[&servers[victim_count..], &writing_server].concat()) >= required_site_count {
            return servers[..victim_count].to_vec();
        }
    }
}

fn list_staying_servers(roster: &Roster) -> Vec<PeerId> {
    roster.iterate_servers().filter(|server| !server.is_draining).map(|server| server.id).collect()
}

fn generate_writer(cluster: &Cluster, roster: &Roster) -> PeerId {
    let peers = roster.iterate_peers().map(|peer| peer.id);
    let writers: Vec<PeerId> =
        peers.filter(|&peer| roster.get_role_at(peer, roster.version) >= Some(Role::Writer)).collect();
    cluster.world.generate_choice(&writers)
}
