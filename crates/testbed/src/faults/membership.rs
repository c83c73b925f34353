//! Membership changes under load.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;

use super::workload::Workload;
use crate::deployment::Endpoint;
use crate::fleet::{ADMIN_MEMBER, Peer, PeerKind};
use crate::load::WriteKind;
use crate::record::{Entry, Fault, ReadMode, ReadPart, Request, Timestamp};
use crate::retry_until_ok;

/// A change may wait for every shard, so it outlasts the other faults of its round.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(300);
/// How long a removed peer may try to write and read.
const REMOVED_PEER_TIMEOUT: Duration = Duration::from_secs(3);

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
    let (mut laptops, removed): (Vec<_>, Vec<_>) = laptops.partition(|laptop| workload.is_active(&laptop.name));
    let member = laptops.iter().map(|laptop| &laptop.member).choose(rng);
    let Some(member) = member.filter(|_| removed.len() < laptops.len()) else { return Ok(Vec::new()) };
    laptops.retain(|laptop| laptop.member == *member);
    remove_peers(workload, Some(member.clone()), laptops.iter().map(|laptop| laptop.name.clone()).collect()).await?;
    Ok(laptops)
}

/// Enrols a spare server, then removes and wipes `old_server`.
pub(super) async fn replace_server(workload: &Workload, old_server: &Peer) -> Result<()> {
    let mut peers = workload.deployment.get_fleet()?.peers.iter();
    let Some(spare) = peers.find(|peer| !peer.data_directory.exists()) else { return Ok(()) };
    retry_on_admins(workload, &[], async |admin| {
        let invitation = admin.client.invite_server(ADMIN_MEMBER).await?;
        let ticket = invitation["ticket"].as_str().context("the invitation has no ticket")?;
        tokio::task::block_in_place(|| spare.join_drive(ticket))
    })
    .await?;
    spare.start()?;
    spare.wait_until_ready().await?;
    workload.inactive_peers.lock().remove(&spare.spec.name);

    remove_peers(workload, None, vec![old_server.spec.name.clone()]).await?;
    old_server.wipe_disk()
}

pub(super) async fn drain_temporarily(workload: &Workload, server: &Peer, duration: Duration) -> Result<()> {
    let name = &server.spec.name;
    retry_on_admins(workload, &[], async |admin| Ok(admin.client.set_draining(name, true).await?)).await?;
    tokio::time::sleep(duration).await;
    retry_on_admins(workload, &[], async |admin| Ok(admin.client.set_draining(name, false).await?)).await.map(drop)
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

/// Tries `attempt` on random peers of the admin, other than `excluded_peers`, until it succeeds.
async fn retry_on_admins<T>(
    workload: &Workload,
    excluded_peers: &[String],
    attempt: impl AsyncFn(&Endpoint) -> Result<T>,
) -> Result<T> {
    retry_until_ok(CHANGE_TIMEOUT, async || {
        let admins = workload.list_active_endpoints().into_iter();
        let admins = admins.filter(|admin| admin.member == ADMIN_MEMBER && !excluded_peers.contains(&admin.name));
        attempt(admins.choose(&mut rand::rng()).context("the admin has no other peer")?).await
    })
    .await
}
