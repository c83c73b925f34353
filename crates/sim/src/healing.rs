//! Progress and convergence after the faults have ended.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, join_all, select};
use meshdrive_core::ids::PeerId;
use meshdrive_core::roster::{Role, Roster};
use meshdrive_drive::{Consistency, DEFAULT_TIMEOUT};
use meshdrive_gossip::ReadPolicy;
use meshdrive_roster::ACCEPTOR_COUNT;
use meshdrive_simenv::World;

use crate::checker::{CheckResult, Rule, Violation};
use crate::cluster::Cluster;
use crate::plan::MIN_SERVER_COUNT;
use crate::random::Distributions;
use crate::workload::{Client, Target, Write};

/// The virtual time for each step. It covers a request that was lost just before healing and has the longest timeout,
/// and several handovers in a row on the slowest links.
const STEP_TIMEOUT: Duration = Duration::from_secs(120);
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
    let client = create_client(cluster, draw_writer(cluster, &roster));
    let victims = draw_spare_servers(cluster, &roster, client.peer);
    verify_save_after_crashes(&client, &victims).await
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

/// Polls `condition`, whose error says what is still missing.
async fn wait_until(cluster: &Cluster, condition: impl AsyncFn() -> Result<(), String>) -> CheckResult {
    let deadline = cluster.world.get_time() + STEP_TIMEOUT;
    loop {
        match condition().await {
            Err(_) if cluster.world.get_time() < deadline => cluster.world.sleep(POLL_INTERVAL).await,
            result => return result.map_err(|detail| Violation::new(Rule::Recovery, detail)),
        }
    }
}

pub fn create_client(cluster: &Arc<Cluster>, peer: PeerId) -> Client {
    Client { cluster: cluster.clone(), peer, timeout: DEFAULT_TIMEOUT }
}

pub fn check_readiness(cluster: &Cluster) -> Result<(), String> {
    let roster = cluster.find_newest_roster();
    for peer in roster.iterate_peers().map(|peer| peer.id) {
        let services = cluster.get_services(peer).ok_or_else(|| format!("peer {peer} is down but not removed"))?;
        let shards = [services.consensus.list_catching_up_shards(), services.catalog.list_unsynced_shards()];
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
        let is_complete = acceptors.len() == servers.len().min(ACCEPTOR_COUNT)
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
    let (peer, file_keys) = (cluster.world.draw_choice(&peers), cluster.checker.lock_model().list_file_keys());
    for file_key in file_keys {
        let version_count = create_client(cluster, peer).read_history(file_key).await;
        version_count.ok_or_else(|| format!("peer {peer} cannot read the history of {file_key:?}"))?;
    }
    Ok(())
}

/// Draws up to 2 servers other than `writer`. Without them, saving needs every other acceptor to have recovered.
fn draw_spare_servers(cluster: &Cluster, roster: &Roster, writer: PeerId) -> Vec<PeerId> {
    let mut servers = list_staying_servers(roster);
    let victim_count = (servers.len() - MIN_SERVER_COUNT).min(2);
    servers.retain(|&server| server != writer);
    cluster.world.draw_sample(&servers, victim_count)
}

fn list_staying_servers(roster: &Roster) -> Vec<PeerId> {
    roster.iterate_servers().filter(|server| !server.is_draining).map(|server| server.id).collect()
}

fn draw_writer(cluster: &Cluster, roster: &Roster) -> PeerId {
    let peers = roster.iterate_peers().map(|peer| peer.id);
    let writers: Vec<PeerId> =
        peers.filter(|&peer| roster.get_role_at(peer, roster.version) >= Some(Role::Writer)).collect();
    cluster.world.draw_choice(&writers)
}
