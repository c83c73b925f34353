//! Records the saves of local files. Concurrent ones share the transactions of the local databases.

use std::sync::Arc;

use anyhow::Result;
use meshdrive_core::interface::VersionInfo;

use crate::base_versions::{BaseVersion, BaseVersionStore};
use crate::copy_records::{ContentDigest, CopyRecord, CopyRecords, Modes};
use crate::transfer::coalescer::{BatchLimits, Coalescer, copy_error, run_blocking};
use crate::transfer::local_tree::UploadItem;

const LIMITS: BatchLimits = BatchLimits { concurrent_batch_count: 1, full_weight: 256 };

/// The version that has the content of a local file.
pub struct SavedCopy {
    pub item: UploadItem,
    pub version: VersionInfo,
    pub digest: ContentDigest,
    /// The entry of the local path when the file was opened, and whether that describes a later file.
    pub recorded_base: Option<BaseVersion>,
    pub is_older_copy: bool,
    /// `None` for a pipe, of which only the version is recorded.
    pub modes: Option<Modes>,
}

pub struct SaveRecorder {
    pending_saves: Coalescer<(UploadItem, CopyRecord), Result<()>>,
    saved_copies: Coalescer<SavedCopy, Result<()>>,
}

/// Returns `result`, which `count` files share, for each.
fn share_result(result: Result<()>, count: usize) -> Vec<Result<()>> {
    (0..count).map(|_| result.as_ref().copied().map_err(copy_error)).collect()
}

impl SaveRecorder {
    pub fn start(bases: Arc<BaseVersionStore>, records: Arc<CopyRecords>) -> Self {
        let pending_records = records.clone();
        let pending_saves = Coalescer::start(LIMITS, move |batch: Vec<(UploadItem, CopyRecord)>| {
            let records = pending_records.clone();
            let set_record = move |records: &CopyRecords, (item, record): &(UploadItem, _)| {
                records.set_record(&item.remote_path, &item.local_path, *record)
            };
            run_blocking(move || {
                let result = records.run_transaction(|| batch.iter().try_for_each(|row| set_record(&records, row)));
                share_result(result, batch.len())
            })
        });
        let saved_copies = Coalescer::start(LIMITS, move |copies: Vec<SavedCopy>| {
            let (bases, records) = (bases.clone(), records.clone());
            run_blocking(move || share_result(record_copies(&bases, &records, &copies), copies.len()))
        });
        Self { pending_saves, saved_copies }
    }

    pub async fn set_record(&self, item: &UploadItem, record: CopyRecord) -> Result<()> {
        self.pending_saves.submit_request((item.clone(), record), 1).await?
    }

    pub async fn record_copy(&self, copy: SavedCopy) -> Result<()> {
        self.saved_copies.submit_request(copy, 1).await?
    }
}

/// The pending records are cleared last, so after a failure the next `put` recognizes each version.
fn record_copies(bases: &BaseVersionStore, records: &CopyRecords, copies: &[SavedCopy]) -> Result<()> {
    let files = || copies.iter().filter(|copy| copy.modes.is_some());
    // A `get` may have replaced a file since it was read.
    let has_same_base = |SavedCopy { item, recorded_base, .. }: &SavedCopy| {
        bases.get_base(&item.remote_path, &item.local_path).map(|base| base == *recorded_base)
    };
    records.run_transaction(|| {
        for copy in files() {
            if has_same_base(copy)? {
                records.set_file_id(&copy.item.remote_path, &copy.item.local_path, &copy.version)?;
            }
        }
        Ok(())
    })?;
    let mut based_copies = Vec::new();
    bases.run_transaction(|| {
        copies.iter().for_each(|copy| bases.set_min_version(&copy.item.remote_path, copy.version.version));
        for copy @ SavedCopy { item: UploadItem { local_path, remote_path, .. }, version, digest, .. } in files() {
            if has_same_base(copy)? {
                bases.set_base(
                    remote_path,
                    local_path,
                    &BaseVersion { etag: version.etag, content_hash: digest.hash.into() },
                )?;
                based_copies.push(copy);
            }
        }
        Ok(())
    })?;
    records.run_transaction(|| {
        for SavedCopy { item: UploadItem { local_path, remote_path, .. }, digest, is_older_copy, .. } in based_copies {
            if *is_older_copy {
                records.set_origin(local_path, None)?;
            } else if let Some(mut origin) = records.get_origin(local_path)?
                && origin.record_save(records.hash_source(remote_path), digest.hash.into())
            {
                records.set_origin(local_path, Some(&origin))?;
            }
        }
        let mut modes = copies.iter().filter_map(|copy| Some((&copy.item, copy.modes?)));
        modes.try_for_each(|(item, modes)| records.set_modes(&item.remote_path, &item.local_path, modes))
    })
}
