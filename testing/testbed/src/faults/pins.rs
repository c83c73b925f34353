//! Laptops that pin a directory and read it offline, while its files change.
//!
//! These laptops read the files in no other way: an ordinary read may show a version that is not local yet.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::{IteratorRandom, SliceRandom};

use super::WorkloadKind;
use super::workload::{FILE_SET_SIZE, Workload};
use crate::deployment::Endpoint;
use crate::load::{WriteKind, sample_size, sample_weighted};
use crate::record::{Change, ReadMode, ReadPart, Reply, Request, Write, split_path};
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

/// Returns the files that the workload `kind` pins. They are never deleted, and are outside the tree that watchers
/// subscribe to, since an event also shows a version.
pub(super) fn list_paths(workload: &Workload, kind: WorkloadKind) -> Vec<String> {
    let prefix = match kind {
        WorkloadKind::Pins => "pinned",
        WorkloadKind::PinnedWrites => "pinned-writes",
        _ => return Vec::new(),
    };
    (0..FILE_COUNT).map(|index| format!("{prefix}-{}/file-{index}", workload.recorder.run_name)).collect()
}

fn has_pin(workload: &Workload, endpoint: &Endpoint) -> bool {
    let laptops = workload.deployment.endpoints.iter().filter(|endpoint| endpoint.kind == PeerKind::Laptop);
    laptops.step_by(PIN_STRIDE).any(|laptop| laptop.name == endpoint.name)
}

/// Writes a file through a peer without the pin, or reads it on one with the pin.
pub(super) async fn run_operation(workload: &Workload, rng: &mut SmallRng) {
    let path = list_paths(workload, WorkloadKind::Pins).swap_remove(rng.random_range(0..FILE_COUNT));
    let is_write = rng.random_bool(WRITE_PROBABILITY);
    let Some(endpoint) = sample_endpoint(workload, rng, !is_write) else { return };
    if is_write {
        let write = sample_write(workload, rng, path);
        workload.settle_write(&workload.recorder, rng, endpoint, write).await;
    } else {
        read_pinned_file(workload, endpoint, &path).await;
    }
}

/// Reads some files on a peer with the pin, after a write to them in half of the calls. That peer is the writer of
/// half of those writes.
pub(super) async fn run_write_operation(workload: &Workload, rng: &mut SmallRng) {
    let mut paths = list_paths(workload, WorkloadKind::PinnedWrites);
    paths.shuffle(rng);
    paths.truncate(FILE_SET_SIZE);
    let Some(laptop) = sample_endpoint(workload, rng, true) else { return };
    let write = match rng.random_range(0..8) {
        0 | 1 => Some(sample_write(workload, rng, paths[0].clone())),
        2 => {
            let parts = paths.iter().flat_map(|path| build_overwrite(workload, rng, path.clone()).parts).collect();
            Some(Write { id: workload.recorder.allocate_write_id(), parts, lease_epoch: None })
        }
        3 => prepare_save_by_rename(workload, rng, paths[0].clone()).await,
        _ => None,
    };
    if let Some(write) = write {
        let writer = if rng.random() { laptop } else { workload.sample_endpoint(rng) };
        workload.settle_write(&workload.recorder, rng, writer, write).await;
    }
    for path in &paths {
        read_pinned_file(workload, laptop, path).await;
    }
}

pub(super) fn sample_endpoint<'a>(
    workload: &'a Workload,
    rng: &mut SmallRng,
    is_pinning: bool,
) -> Option<&'a Endpoint> {
    workload
        .list_active_endpoints()
        .into_iter()
        .filter(|endpoint| has_pin(workload, endpoint) == is_pinning)
        .choose(rng)
}

fn sample_write_size(rng: &mut SmallRng) -> u64 {
    sample_size(rng, MEDIAN_SIZE, MEAN_SIZE).min(MAX_SIZE)
}

fn sample_write(workload: &Workload, rng: &mut SmallRng, path: String) -> Write {
    let mix = [(WriteKind::Overwrite, 2.0), (WriteKind::Append, 1.0), (WriteKind::Patch(rng.random()), 1.0)];
    let size = sample_write_size(rng);
    workload.recorder.build_write(path, sample_weighted(rng, &mix), size)
}

fn build_overwrite(workload: &Workload, rng: &mut SmallRng, path: String) -> Write {
    workload.recorder.build_write(path, WriteKind::Overwrite, sample_write_size(rng))
}

/// Creates a file outside the pin through any peer, and returns its move to `target`.
async fn prepare_save_by_rename(workload: &Workload, rng: &mut SmallRng, target: String) -> Option<Write> {
    let recorder = &workload.recorder;
    let source = format!("temporary-{}/file-{}", recorder.run_name, recorder.allocate_write_id());
    let create = build_overwrite(workload, rng, source.clone());
    let Change::Put(content) = create.parts[0].change.clone() else { unreachable!("an overwrite is a Put") };
    recorder.send_call(workload.sample_endpoint(rng), Request::Write(create)).await;
    let base = recorder.get_known_file(&source).to_base()?;
    Some(recorder.build_move(source, base, content, target))
}

/// Adds the pin, which an empty disk has lost, and reads `path`. Returns its version if the pin was complete.
async fn read_pinned_file(workload: &Workload, endpoint: &Endpoint, path: &str) -> Option<u64> {
    let pin = workload.recorder.send_call(endpoint, Request::AddPin { directory: split_path(path).0.to_owned() }).await;
    match (pin, workload.read_file(endpoint, path, ReadMode::Pinned, ReadPart::Whole).await) {
        (Reply::Pin { complete: true }, Reply::File { version, .. }) => Some(version),
        _ => None,
    }
}

/// Waits until each pin has the newest versions. Then it restarts each of those laptops while every other peer is
/// paused, and reads its files.
pub(super) async fn run_audit(workload: &Workload, endpoints: &[&Endpoint], paths: &[String]) -> Result<()> {
    let laptops: Vec<_> = endpoints.iter().filter(|endpoint| has_pin(workload, endpoint)).collect();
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
