//! Cuts off the site of a home until each of its peers has worked in it, before and after a power failure there.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use serde_json::Value;
use tokio::task::block_in_place;

use super::membership::CHANGE_TIMEOUT;
use super::workload::{LEASE_TTL, Workload};
use crate::client::Method;
use crate::deployment::Endpoint;
use crate::fleet::Peer;
use crate::homes::{find_home_name, format_home_name};
use crate::load::WriteKind;
use crate::record::{Entry, HomeOutage, ReadMode, ReadPart, Reply, Request, Timestamp};
use crate::retry_until_ok;

/// Covers a cold start without the roster's quorum on a busy machine.
const CALL_TIMEOUT: Duration = Duration::from_secs(90);
const EARLIER_FILE_COUNT: usize = 16;

/// A home that has finished its moves.
pub(super) struct SettledHome {
    name: String,
    pub site: String,
    /// The paths of some files whose content has reached the site.
    earlier_paths: Vec<String>,
}

/// Selects a random home, and waits until its site has its acceptors and all its content.
pub(super) async fn wait_for_settled_home(workload: &Workload, rng: &mut SmallRng) -> Result<SettledHome> {
    let name = format_home_name(&workload.recorder.run_name, rng.random_range(0..workload.home_count));
    let files = workload.recorder.list_known_files().into_iter();
    let files = files.filter(|(path, file)| file.etag.is_some() && find_home_name(path) == Some(&name));
    let earlier_paths = files.map(|(path, _)| path).sample(rng, EARLIER_FILE_COUNT);
    let find_row = |reply: &Value, key: &str| {
        let mut rows = reply["volumes"].as_array().into_iter().flatten();
        rows.find(|row| row[key] == *name).cloned().with_context(|| format!("{name} is not in {reply}"))
    };
    let site = retry_until_ok(CHANGE_TIMEOUT, async || {
        let endpoints = workload.list_active_endpoints();
        let volume = find_row(&endpoints[0].client.build_call(Method::GET, "/v1/volumes").await?, "name")?;
        ensure!(volume["settled"] == true, "the home is not settled: {volume}");
        let site = volume["home"].as_str().context("the volume has no home")?;
        for endpoint in endpoints.iter().filter(|endpoint| endpoint.site == site) {
            let status = find_row(&endpoint.client.get_status().await?.extra, "path")?;
            let is_complete = status["site"] == site && status["incomplete_version_count"] == 0;
            ensure!(is_complete && status["available"] == true, "{} reports {status}", endpoint.name);
        }
        Ok(site.to_owned())
    });
    Ok(SettledHome { site: site.await?, name, earlier_paths })
}

/// Runs both phases of the outage. `site_peers` are the active peers of the home's site.
pub(super) async fn cut_off_home(workload: &Workload, home: &SettledHome, site_peers: &[&Peer]) -> Result<()> {
    let (wan, site) = site_peers[0].get_wan_site().expect("network faults are planned only with a WAN");
    wan.isolate_site(site);
    probe_home(workload, home).await;
    let result = block_in_place(|| {
        site_peers.iter().try_for_each(|peer| peer.kill())?;
        site_peers.iter().try_for_each(|peer| peer.start())
    });
    probe_home(workload, home).await;
    wan.heal_partitions();
    result
}

/// Repeats each call that docs/volumes.md promises during an outage until it succeeds. The checker judges the calls.
async fn probe_home(workload: &Workload, home: &SettledHome) {
    let (recorder, start) = (&workload.recorder, Timestamp::now());
    let (inside, outside): (Vec<_>, Vec<_>) =
        workload.list_active_endpoints().into_iter().partition(|endpoint| endpoint.site == home.site);
    let send_until = async |endpoint: &Endpoint, request: Request, is_expected: fn(&Reply) -> bool| {
        let attempt = async || {
            let reply = recorder.send_call(endpoint, request.clone()).await;
            ensure!(is_expected(&reply), "{reply:?}");
            Ok(reply)
        };
        retry_until_ok(CALL_TIMEOUT, attempt).await.ok()
    };
    let save_new_file = async |endpoint: &Endpoint, top_name: &str| {
        let path = format!("{top_name}/outages/file-{}", recorder.allocate_write_id());
        let write = recorder.build_write(path.clone(), WriteKind::Create, 0);
        send_until(endpoint, Request::Write(write), Reply::is_success).await.map(|_| path)
    };
    let work_in_home = inside.iter().map(async |&endpoint| {
        let path = save_new_file(endpoint, &home.name).await?;
        let history = Request::History { path: path.clone(), is_latest: true };
        send_until(endpoint, history, Reply::is_success).await?;
        let acquire = Request::AcquireLease { path: path.clone(), ttl_ms: LEASE_TTL.as_millis() as u64 };
        let Reply::Lease(lease) = send_until(endpoint, acquire, Reply::is_success).await? else { return None };
        Some(recorder.send_call(endpoint, Request::ReleaseLease { path, lease_epoch: lease.lease_epoch }).await)
    });
    let reads = home.earlier_paths.iter().zip(inside.iter().cycle()).map(|(path, endpoint)| {
        let read = Request::Read { path: path.clone(), mode: ReadMode::Latest, part: ReadPart::Whole };
        send_until(endpoint, read, Reply::is_answer)
    });
    let work_elsewhere = outside.iter().map(|endpoint| save_new_file(endpoint, &recorder.run_name));
    tokio::join!(join_all(work_in_home), join_all(reads), join_all(work_elsewhere));
    let [site_peers, other_peers] =
        [inside, outside].map(|endpoints| endpoints.iter().map(|endpoint| endpoint.name.clone()).collect());
    let (end, earlier_paths, home) = (Timestamp::now(), home.earlier_paths.clone(), home.name.clone());
    recorder.append_entry(&Entry::HomeOutage(HomeOutage { start, end, home, site_peers, other_peers, earlier_paths }));
}
