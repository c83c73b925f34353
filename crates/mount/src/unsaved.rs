//! The edits that the drive refused or could not take, kept on the local disk.
//!
//! Each edit is a directory with its `content` and, written last, its `edit-v1.json`.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::TryStreamExt;
use meshdrive_client::{HttpDrive, retry_write};
use meshdrive_drive::{Attributes, Drive, DrivePath, VersionInfo, WriteMode, WriteOptions};
use serde::{Deserialize, Serialize};

use crate::draft::{Draft, create_body};

const CONTENT_FILE: &str = "content";
const RECORD_FILE: &str = "edit-v1.json";
const COMPLETION_RETRY_INTERVAL: Duration = Duration::from_secs(10);

/// A version of a file that exists only on this machine.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UnsavedEdit {
    /// Names the edit in commands.
    pub id: String,
    /// Where it was to be saved.
    pub path: DrivePath,
    /// Its length in bytes.
    pub size: u64,
    /// When the save failed, in nanoseconds since 1970.
    pub failed_ns: i64,
    /// Why the save failed.
    pub reason: String,
    pub(crate) base_etag: Option<String>,
    pub(crate) attributes: Attributes,
    /// That of the failed save, which may have been applied after all.
    pub(crate) idempotency_key: String,
    /// The parts of the content that are still to be copied from `source`.
    pub(crate) missing_ranges: Vec<Range<u64>>,
    pub(crate) source: Option<VersionInfo>,
}

/// One user's unsaved edits of one drive.
#[derive(Clone)]
pub struct UnsavedStore {
    directory: PathBuf,
    drive: HttpDrive,
    timeout: Duration,
}

impl UnsavedStore {
    /// Opens the store in `directory`, which is created with access for the user alone.
    pub fn open(directory: PathBuf, drive: HttpDrive, timeout: Duration) -> Result<Self> {
        let creation = DirBuilder::new().recursive(true).mode(0o700).create(&directory);
        creation.with_context(|| format!("cannot create {}", directory.display()))?;
        Ok(Self { directory, drive, timeout })
    }

    pub(crate) fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Stores `edit` with the local bytes of `draft` durably. The other bytes are fetched in the background, so that
    /// the edit outlives the retention of its source.
    pub(crate) fn add_edit(&self, mut edit: UnsavedEdit, draft: &Draft) -> io::Result<()> {
        fs::create_dir(self.directory.join(&edit.id))?;
        let content = File::create_new(self.get_content_path(&edit))?;
        edit.missing_ranges = tokio::task::block_in_place(|| draft.copy_to(&content))?;
        self.write_record(&edit, &content)?;
        self.complete_in_background(edit);
        Ok(())
    }

    /// Fetches the missing parts of `edit`, and tries again until that succeeds or the edit is removed.
    pub(crate) fn complete_in_background(&self, edit: UnsavedEdit) {
        let store = self.clone();
        tokio::spawn(async move {
            while store.open_content(&edit).await.is_err() && store.get_content_path(&edit).exists() {
                tokio::time::sleep(COMPLETION_RETRY_INTERVAL).await;
            }
        });
    }

    fn get_content_path(&self, edit: &UnsavedEdit) -> PathBuf {
        self.directory.join(&edit.id).join(CONTENT_FILE)
    }

    fn write_record(&self, edit: &UnsavedEdit, content: &File) -> io::Result<()> {
        let edit_directory = self.directory.join(&edit.id);
        tokio::task::block_in_place(|| {
            content.sync_all()?;
            let record = tempfile::NamedTempFile::new_in(&edit_directory)?;
            fs::write(&record, serde_json::to_vec(edit)?)?;
            record.as_file().sync_all()?;
            record.persist(edit_directory.join(RECORD_FILE))?;
            [&edit_directory, &self.directory].into_iter().try_for_each(|directory| File::open(directory)?.sync_all())
        })
    }

    /// Returns the edits, oldest first.
    pub fn list_edits(&self) -> Result<Vec<UnsavedEdit>> {
        let mut edits: Vec<UnsavedEdit> = Vec::new();
        for entry in fs::read_dir(&self.directory)? {
            let record_path = entry?.path().join(RECORD_FILE);
            if record_path.exists() {
                let edit = serde_json::from_slice(&fs::read(&record_path)?);
                edits.push(edit.with_context(|| format!("cannot read {}", record_path.display()))?);
            }
        }
        edits.sort_by_key(|edit| edit.failed_ns);
        Ok(edits)
    }

    /// Opens the whole content of `edit`, after fetching any part of it that the edit did not change.
    pub async fn open_content(&self, edit: &UnsavedEdit) -> Result<File> {
        let content = File::options().read(true).write(true).open(self.get_content_path(edit))?;
        let Some(source) = edit.source.as_ref().filter(|_| !edit.missing_ranges.is_empty()) else { return Ok(content) };
        let reader = self.drive.open_version(source.clone());
        for range in &edit.missing_ranges {
            let blocks = reader.read_range(range.clone(), self.timeout).await;
            let mut blocks = blocks.with_context(|| format!("cannot fetch the unchanged parts of {}", source.path))?;
            let mut offset = range.start;
            while let Some(block) = blocks.try_next().await? {
                content.write_all_at(&block, offset)?;
                offset += block.len() as u64;
            }
        }
        self.write_record(&UnsavedEdit { missing_ranges: Vec::new(), source: None, ..edit.clone() }, &content)?;
        Ok(content)
    }

    /// Saves `edit` on the version that it was made from, and removes it from the store.
    pub async fn retry_edit(&self, edit: &UnsavedEdit) -> Result<VersionInfo> {
        self.save_edit(edit, edit.base_etag.clone()).await
    }

    /// Saves `edit` in place of the version with `base_etag`, and removes it from the store.
    pub async fn save_edit(&self, edit: &UnsavedEdit, base_etag: Option<String>) -> Result<VersionInfo> {
        let content = Arc::new(self.open_content(edit).await?);
        let (idempotency_key, attributes) = (Some(edit.idempotency_key.clone()), edit.attributes);
        let options = WriteOptions { base_etag, lease_epoch: None, idempotency_key, attributes, timeout: self.timeout };
        let saved = retry_write(options, |options| {
            let body = create_body(Arc::clone(&content), std::iter::once(0..edit.size).collect());
            self.drive.write_file(&edit.path, WriteMode::Replace, body, options)
        })
        .await?;
        self.remove_edit(&edit.id)?;
        Ok(saved)
    }

    /// Deletes the edit with `id`, which must come from [`UnsavedEdit::id`].
    pub fn remove_edit(&self, id: &str) -> io::Result<()> {
        let edit_directory = self.directory.join(id);
        fs::remove_file(edit_directory.join(RECORD_FILE))?;
        fs::remove_dir_all(edit_directory)
    }
}
