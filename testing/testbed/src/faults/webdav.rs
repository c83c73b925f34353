//! Editors that open a file through WebDAV, wait, and save it without an etag.

use std::os::unix::fs::MetadataExt;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use rand::RngExt;
use rand::rngs::SmallRng;

use super::workload::Workload;
use crate::content::Content;
use crate::deployment::Endpoint;
use crate::record::{
    Base, Change, ConflictCopy, Entry, ReadMode, ReadPart, Reply, Request, WebDavSave, Write, WritePart,
};
use crate::{Consistency, retry_until_ok};

/// Few enough that a colleague often saves while a file is open.
const FILE_COUNT: usize = 24;
const MAX_SIZE: u64 = 32 << 10;
/// Long enough that some edits span a restart of their peer.
const MAX_EDIT_DURATION: Duration = Duration::from_secs(8);
/// Covers the detection of the two servers that the audit has destroyed.
const AUDIT_TIMEOUT: Duration = Duration::from_secs(60);

fn format_directory(workload: &Workload) -> String {
    format!("{}/webdav", workload.recorder.run_name)
}

/// Returns the edited files. They are never deleted, since locking a missing file would create it.
pub(super) fn list_paths(workload: &Workload) -> Vec<String> {
    (0..FILE_COUNT).map(|index| format!("{}/file-{index}", format_directory(workload))).collect()
}

/// Runs one edit by a new client, a third of the time under a lock.
pub(super) async fn run_operation(workload: &Workload, rng: &mut SmallRng) {
    let (recorder, endpoint) = (&workload.recorder, workload.sample_endpoint(rng));
    let path = list_paths(workload).swap_remove(rng.random_range(0..FILE_COUNT));
    let client_id = recorder.allocate_write_id();
    // No call lists or watches the root directory, so the record does not name the temporary files.
    let temporary_path = rng.random::<bool>().then(|| format!("temporary-{}-{client_id}", recorder.run_name));
    let mut save = WebDavSave { client_id, temporary_path, lock_token: None };
    if rng.random_ratio(2, 3) {
        return edit_file(workload, rng, endpoint, &path, save).await;
    }
    if let Reply::Lock(lock_token) = recorder.send_call(endpoint, Request::Lock { path: path.clone(), client_id }).await
    {
        save.lock_token = Some(lock_token.clone());
        edit_file(workload, rng, endpoint, &path, save).await;
        recorder.send_call(endpoint, Request::Unlock { path, lock_token }).await;
    }
}

async fn edit_file(workload: &Workload, rng: &mut SmallRng, endpoint: &Endpoint, path: &str, save: WebDavSave) {
    let (id, state_identity) = (save.client_id, get_state_identity(workload, endpoint));
    let reply = workload.read_file(endpoint, path, ReadMode::WebDav(id), ReadPart::Whole).await;
    let Reply::File { version, etag, .. } = reply else { return };
    tokio::time::sleep(MAX_EDIT_DURATION.mul_f64(rng.random::<f64>().powi(3))).await;
    // The peer remembers the base in its state. An editor runs on its peer's machine, and ends if that loses its disk.
    if get_state_identity(workload, endpoint) == state_identity {
        let change = Change::WebDavSave(save, Content::new(id, rng.random_range(0..MAX_SIZE)));
        let parts = vec![WritePart { path: path.to_owned(), base: Some(Base { version, etag }), change }];
        workload.recorder.send_call(endpoint, Request::Write(Write { id, parts, lease_epoch: None })).await;
    }
}

/// Reads and records every conflict copy through `endpoint`.
pub(super) async fn run_audit(workload: &Workload, endpoint: &Endpoint) -> Result<()> {
    let (client, directory) = (&endpoint.client, format_directory(workload));
    let list_entries = || client.list_directory(&directory).with_consistency(Consistency::Latest).collect_pages();
    for entry in retry_until_ok(AUDIT_TIMEOUT, list_entries).await? {
        let path = format!("{directory}/{}", entry.name);
        let Some(copy) = ConflictCopy::from_name(&path, entry.size.unwrap_or(0)) else { continue };
        let file = retry_until_ok(AUDIT_TIMEOUT, || client.read(&path).with_version(1)).await;
        let content = file.and_then(|file| Ok(Content::from_bytes(&file.bytes)?));
        let content = Some(content.with_context(|| format!("cannot read {path}"))?);
        workload.recorder.append_entry(&Entry::ConflictCopy(ConflictCopy { content, ..copy }));
    }
    Ok(())
}

/// Returns a value that changes when the peer's state directory is deleted or replaced.
fn get_state_identity(workload: &Workload, endpoint: &Endpoint) -> Option<(u64, Option<SystemTime>)> {
    let peer = workload.deployment.fleet.as_ref()?.peers.iter().find(|peer| peer.spec.name == endpoint.name)?;
    let metadata = peer.get_state_directory().metadata().ok()?;
    Some((metadata.ino(), metadata.created().ok()))
}
