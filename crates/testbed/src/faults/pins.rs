//! Laptops that pin a directory and read it offline, while other peers change its files.
//!
//! These laptops use the files in no other way: an ordinary read may show a version that is not local yet.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;

use super::workload::Workload;
use crate::deployment::Endpoint;
use crate::load::{WriteKind, sample_size, sample_weighted};
use crate::record::{ReadMode, ReadPart, Reply, Request};
use crate::{PeerKind, retry_until_ok};

const FILE_COUNT: usize = 8;
/// Every so many laptops, one has the pin.
const PIN_STRIDE: usize = 3;
const WRITE_PROBABILITY: f64 = 0.25;
/// With chunks of 4 KiB, about a quarter of the writes are announced to pinned peers during the upload.
const MEDIAN_SIZE: f64 = 12e3;
const MEAN_SIZE: f64 = 40e3;
const MAX_SIZE: u64 = 2 << 20;
/// Covers the detection of the two servers that the audit has destroyed.
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(60);

/// It is outside the tree that watchers subscribe to, since an event also shows a version.
fn get_directory(workload: &Workload) -> String {
    format!("pinned-{}", workload.recorder.run_name)
}

/// Returns the pinned files, which are never deleted.
pub(super) fn list_paths(workload: &Workload) -> Vec<String> {
    (0..FILE_COUNT).map(|index| format!("{}/file-{index}", get_directory(workload))).collect()
}

fn has_pin(workload: &Workload, endpoint: &Endpoint) -> bool {
    let laptops = workload.deployment.endpoints.iter().filter(|endpoint| endpoint.kind == PeerKind::Laptop);
    laptops.step_by(PIN_STRIDE).any(|laptop| laptop.name == endpoint.name)
}

/// Writes a file through a peer without the pin, or reads it on one with the pin.
pub(super) async fn run_operation(workload: &Workload, rng: &mut SmallRng) {
    let path = list_paths(workload).swap_remove(rng.random_range(0..FILE_COUNT));
    let is_write = rng.random_bool(WRITE_PROBABILITY);
    let endpoints = workload.list_active_endpoints().into_iter();
    let Some(endpoint) = endpoints.filter(|endpoint| has_pin(workload, endpoint) != is_write).choose(rng) else {
        return;
    };
    if is_write {
        let mix = [(WriteKind::Overwrite, 2.0), (WriteKind::Append, 1.0), (WriteKind::Patch(rng.random()), 1.0)];
        let size = sample_size(rng, MEDIAN_SIZE, MEAN_SIZE).min(MAX_SIZE);
        let write = workload.recorder.build_write(path, sample_weighted(rng, &mix), size);
        workload.settle_write(&workload.recorder, rng, endpoint, write).await;
    } else {
        read_pinned_file(workload, endpoint, &path).await;
    }
}

/// Adds the pin, which an empty disk has lost, and reads `path`. Returns its version if the pin was complete.
async fn read_pinned_file(workload: &Workload, endpoint: &Endpoint, path: &str) -> Option<u64> {
    let pin = workload.recorder.send_call(endpoint, Request::AddPin { directory: get_directory(workload) }).await;
    match (pin, workload.read_file(endpoint, path, ReadMode::Pinned, ReadPart::Whole).await) {
        (Reply::Pin { complete: true }, Reply::File { version, .. }) => Some(version),
        _ => None,
    }
}

/// Waits until each pin has the newest versions. Then it restarts each of those laptops while every other peer is
/// paused, and reads its files.
pub(super) async fn run_audit(workload: &Workload, endpoints: &[&Endpoint]) -> Result<()> {
    let laptops: Vec<_> = endpoints.iter().filter(|endpoint| has_pin(workload, endpoint)).collect();
    let paths = list_paths(workload);
    let waits = laptops.iter().flat_map(|laptop| paths.iter().map(move |path| (laptop, path))).map(|(laptop, path)| {
        retry_until_ok(CONVERGENCE_TIMEOUT, move || async move {
            let version = read_pinned_file(workload, laptop, path).await;
            let newest = workload.recorder.get_known_file(path).version;
            ensure!(version == Some(newest), "the pin of {} has {version:?} of {path}, expected {newest}", laptop.name);
            Ok(())
        })
    });
    join_all(waits).await.into_iter().collect::<Result<()>>()?;

    let Some(fleet) = &workload.deployment.fleet else { return Ok(()) };
    let running: Vec<_> = fleet.peers.iter().filter(|peer| peer.get_pid().is_ok()).collect();
    running.iter().try_for_each(|peer| peer.pause())?;
    for peer in &running {
        let Some(laptop) = laptops.iter().find(|laptop| laptop.name == peer.spec.name) else { continue };
        peer.ensure_not_crashed()?;
        peer.restart()?;
        retry_until_ok(CONVERGENCE_TIMEOUT, || peer.client.get_status()).await?;
        join_all(paths.iter().map(|path| workload.read_file(laptop, path, ReadMode::Pinned, ReadPart::Whole))).await;
        peer.pause()?;
    }
    running.iter().try_for_each(|peer| peer.resume())
}
