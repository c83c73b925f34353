//! Membership changes under load.

use std::collections::HashSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use serde_json::{Value, json};

use super::workload::Workload;
use crate::client::Method;
use crate::deployment::{ADMIN_LAPTOP_NAME, Endpoint, SLOW_LAPTOP_NAME};
use crate::fleet::{ADMIN_MEMBER, Peer, PeerKind};
use crate::homes::format_home_name;
use crate::load::WriteKind;
use crate::record::{Entry, Fault, ReadMode, ReadPart, Request, Timestamp};
use crate::retry_until_ok;

/// The first has an entry in the list, and the second gets its access through a group.
pub(super) const LISTED_MEMBERS: [&str; 2] = ["user-0", "user-1"];

/// A change may wait for every shard, so it outlasts the other faults of its round.
pub(super) const CHANGE_TIMEOUT: Duration = Duration::from_secs(300);
/// How long a removed peer may try to write and read.
const REMOVED_PEER_TIMEOUT: Duration = Duration::from_secs(3);
/// The fewest hosts with which saves go on through the loss of two.
const MIN_HOST_COUNT: usize = 6;

/// Removes two members in a row. Their peers then try to write, and to read a file's next version.
pub(super) async fn remove_two_members(workload: &Workload, rng: &mut SmallRng) -> Result<()> {
    let recorder = &workload.recorder;
    let removed = [remove_member(workload, rng).await?, remove_member(workload, rng).await?].concat();
    let attempts = removed.into_iter().flat_map(|endpoint| {
        let path = workload.sample_path(rng);
        let mode = ReadMode::MinVersion(recorder.get_known_file(&path).version + 1);
        let write = Request::Write(recorder.build_write(path.clone(), WriteKind::Append, 0));
        [write, Request::Read { path, mode, part: ReadPart::Whole }]
            .map(|request| recorder.send_call_with_timeouts(endpoint, request, Some(REMOVED_PEER_TIMEOUT), None))
    });
    join_all(attempts).await;
    Ok(())
}

/// Removes a random member, unless half of the laptops are removed already, and returns its peers.
async fn remove_member<'a>(workload: &'a Workload, rng: &mut SmallRng) -> Result<Vec<&'a Endpoint>> {
    let laptops = workload.deployment.endpoints.iter().filter(|endpoint| endpoint.kind == PeerKind::Laptop);
    let laptops = laptops.filter(|laptop| ![SLOW_LAPTOP_NAME, ADMIN_LAPTOP_NAME].contains(&laptop.name.as_str()));
    let laptops = laptops.filter(|laptop| !(has_admin_laptop(workload) && LISTED_MEMBERS.contains(&&*laptop.member)));
    let (mut laptops, removed): (Vec<_>, Vec<_>) = laptops.partition(|laptop| workload.is_active(&laptop.name));
    let member = laptops.iter().map(|laptop| &laptop.member).choose(rng);
    let Some(member) = member.filter(|_| removed.len() < laptops.len()) else { return Ok(Vec::new()) };
    laptops.retain(|laptop| laptop.member == *member);
    remove_peers(workload, Some(member.clone()), laptops.iter().map(|laptop| laptop.name.clone()).collect()).await?;
    Ok(laptops)
}

/// Enrols a spare server, then removes and wipes `old_server`.
pub(super) async fn replace_server(workload: &Workload, old_server: &Peer, rng: &mut SmallRng) -> Result<()> {
    if join_spares(workload, &[old_server], rng).await? {
        remove_servers(workload, &[old_server]).await?;
    }
    Ok(())
}

/// Enrols `count` spares, at each site in turn, and removes no server.
pub(super) async fn add_servers(workload: &Workload, count: usize, rng: &mut SmallRng) -> Result<()> {
    let neighbors = Vec::from_iter(list_active_servers(workload)?.into_iter().cycle().take(count));
    ensure!(join_spares(workload, &neighbors, rng).await?, "fewer than {count} spare servers are left");
    Ok(())
}

/// Replaces two, half or all of the servers at once. They are drained for `drain_duration` before their removal.
pub(super) async fn retire_servers(workload: &Workload, drain_duration: Duration, rng: &mut SmallRng) -> Result<()> {
    let servers = list_active_servers(workload)?;
    let count = [2, servers.len() / 2, servers.len()][rng.random_range(0..3)];
    let old_servers = servers.into_iter().sample(rng, count);
    if join_spares(workload, &old_servers, rng).await? {
        for server in &old_servers {
            set_draining(workload, server, true).await?;
        }
        tokio::time::sleep(drain_duration).await;
        remove_servers(workload, &old_servers).await?;
    }
    Ok(())
}

pub(super) fn list_active_servers(workload: &Workload) -> Result<Vec<&Peer>> {
    let peers = workload.deployment.get_fleet()?.peers.iter();
    Ok(peers.filter(|peer| peer.spec.kind == PeerKind::Server && workload.is_active(&peer.spec.name)).collect())
}

/// Enrols a spare at the site of each of `old_servers`. Returns `false`, and enrols none, if too few spares are left.
///
/// In a fleet with shared hosts, a spare shares one if its site keeps its share of [`MIN_HOST_COUNT`] without it.
pub(super) async fn join_spares(workload: &Workload, old_servers: &[&Peer], rng: &mut SmallRng) -> Result<bool> {
    let fleet = workload.deployment.get_fleet()?;
    let mut unused: Vec<_> = fleet.peers.iter().filter(|peer| !peer.data_directory.exists()).collect();
    unused.retain(|peer| peer.spec.kind == PeerKind::Server);
    let take_spare = |old_server: &&Peer| {
        unused.iter().position(|spare| spare.spec.site == old_server.spec.site).map(|index| unused.remove(index))
    };
    let Some(spares) = old_servers.iter().map(take_spare).collect::<Option<Vec<_>>>() else { return Ok(false) };
    for spare in spares {
        let mut neighbors = list_active_servers(workload)?;
        neighbors.retain(|server| {
            server.spec.site == spare.spec.site && old_servers.iter().all(|old| old.spec.name != server.spec.name)
        });
        let get_host = |server: &Peer| workload.get_host(&server.spec.name);
        let host_count = neighbors.iter().map(|server| get_host(server)).collect::<HashSet<_>>().len();
        let is_sharing = !workload.hosts.lock().is_empty() && host_count * fleet.sites.len() >= MIN_HOST_COUNT;
        let neighbors = neighbors.into_iter().filter(|_| is_sharing);
        let host = neighbors.choose(rng).map(get_host);
        workload.hosts.lock().extend(host.map(|host| (spare.spec.name.clone(), host)));
        retry_on_admins(workload, &[], async |admin| {
            let invitation = admin.client.invite_server(ADMIN_MEMBER).await?;
            let ticket = invitation["ticket"].as_str().context("the invitation has no ticket")?;
            tokio::task::block_in_place(|| spare.join_drive(ticket, &["--host", &get_host(spare)]))
        })
        .await?;
        spare.start()?;
        spare.wait_until_ready().await?;
        workload.inactive_peers.lock().remove(&spare.spec.name);
    }
    Ok(true)
}

/// Removes `servers`, and turns them off for good as soon as that returns.
async fn remove_servers(workload: &Workload, servers: &[&Peer]) -> Result<()> {
    remove_peers(workload, None, servers.iter().map(|server| server.spec.name.clone()).collect()).await?;
    servers.iter().try_for_each(|server| server.wipe_disk())
}

async fn set_draining(workload: &Workload, server: &Peer, is_draining: bool) -> Result<()> {
    let name = &server.spec.name;
    retry_on_admins(workload, &[], async |admin| Ok(admin.client.set_draining(name, is_draining).await?))
        .await
        .map(drop)
}

pub(super) async fn drain_temporarily(workload: &Workload, server: &Peer, duration: Duration) -> Result<()> {
    set_draining(workload, server, true).await?;
    tokio::time::sleep(duration).await;
    set_draining(workload, server, false).await
}

/// Creates the volume `name`, with the other fields of the request in the object `settings`.
pub(super) async fn create_volume(workload: &Workload, name: &str, mut settings: Value) -> Result<()> {
    settings["name"] = name.into();
    let request = async |admin: &Endpoint| {
        Ok(admin.client.build_call::<Value>(Method::POST, "/v1/volumes").with_json(&settings).await?)
    };
    retry_on_admins(workload, &[], request).await.map(drop)
}

/// Moves a random home to `site`.
pub(super) async fn move_home(workload: &Workload, site: &str, rng: &mut SmallRng) -> Result<()> {
    let name = format_home_name(&workload.recorder.run_name, rng.random_range(0..workload.home_count));
    let request = async |admin: &Endpoint| {
        let call = admin.client.build_call::<Value>(Method::PATCH, &format!("/v1/volumes/{name}"));
        Ok(call.with_json(&json!({"home": site})).await?)
    };
    retry_on_admins(workload, &[], request).await.map(drop)
}

async fn remove_peers(workload: &Workload, member: Option<String>, peers: Vec<String>) -> Result<()> {
    let request = Request::Remove { member, peers: peers.clone() };
    let start = Timestamp::now();
    retry_on_admins(workload, &peers, async |admin| {
        let reply = workload.recorder.send_call(admin, request.clone()).await;
        ensure!(reply.is_success(), "cannot remove {peers:?} through {}: {reply:?}", admin.name);
        Ok(())
    })
    .await?;
    workload.inactive_peers.lock().extend(peers.clone());
    let fault = Fault { start, end: Timestamp::now(), kind: "Removal".to_owned(), peers };
    workload.recorder.append_entry(&Entry::Fault(fault));
    Ok(())
}

/// Returns whether the run changes access. Once a volume has a list, no server is an admin's peer.
fn has_admin_laptop(workload: &Workload) -> bool {
    workload.deployment.endpoints.iter().any(|endpoint| endpoint.name == ADMIN_LAPTOP_NAME)
}

/// Tries `attempt` on random peers of the admin, other than `excluded_peers`, until it succeeds.
async fn retry_on_admins<T>(
    workload: &Workload,
    excluded_peers: &[String],
    attempt: impl AsyncFn(&Endpoint) -> Result<T>,
) -> Result<T> {
    retry_until_ok(CHANGE_TIMEOUT, async || {
        let admins = workload.list_active_endpoints().into_iter();
        let admins = admins.filter(|admin| admin.member == ADMIN_MEMBER && !excluded_peers.contains(&admin.name));
        let admins = admins.filter(|admin| admin.kind == PeerKind::Laptop || !has_admin_laptop(workload));
        attempt(admins.choose(&mut rand::rng()).context("the admin has no other peer")?).await
    })
    .await
}
