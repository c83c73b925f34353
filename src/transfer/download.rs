//! Fetching a file into a local copy. The copy appears whole or not at all, and unsaved edits are never overwritten.

use std::ffi::OsString;
use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use meshdrive_drive::{Drive, DrivePath, FileReader, ReadOptions, VersionInfo};
use serde_json::json;
use tempfile::TempPath;
use tokio::sync::mpsc;

use super::batch::{Outcome, acquire_transfer_slot};
use super::local_content::LocalContent;
use crate::base_versions::{BaseVersion, BaseVersionStore};
use crate::session::Session;
use crate::terminal::{OutputFormat, print_diagnostic};

/// The peer answers a read only when it has all of it. Reading in windows shows progress, and overlaps the peer's
/// fetching with the writing of the local file.
const WINDOW_BYTES: u64 = 32 << 20;
const CONCURRENT_WINDOWS: usize = 4;
/// How many received blocks may wait for the disk.
const WRITE_QUEUE_LENGTH: usize = 8;
/// The longest target of a symbolic link, as on Linux.
const MAX_LINK_BYTES: u64 = 4096;

pub struct Downloader<'a> {
    pub session: &'a Session,
    pub bases: BaseVersionStore,
    pub options: ReadOptions,
    /// Whether to overwrite a local copy with unsaved edits, instead of renaming it.
    pub discard_edits: bool,
    pub progress: ProgressBar,
}

impl Downloader<'_> {
    /// Makes `local_path`, which is canonical except for its last name, a copy of `remote_path`.
    pub async fn download_file(&self, remote_path: &DrivePath, local_path: &Path) -> Result<VersionInfo> {
        let reader = self.session.drive.open_file(remote_path, self.options).await?;
        let info = reader.get_info();
        let base = self.bases.get_base(remote_path, local_path)?;
        let _slot = acquire_transfer_slot(info.size).await;
        let directory = local_path.parent().context("the destination is not a file name")?;
        let (temporary_path, content_hash) = self.fetch_into(&*reader, directory).await?;
        // Checked after the transfer, since the user may have edited the file during it.
        let local_hash = hash_existing_copy(local_path).await?;
        if let Some(local_hash) = local_hash {
            let is_edited = local_hash != content_hash && base.is_none_or(|base| base.content_hash != local_hash);
            if is_edited && !self.discard_edits {
                self.back_up_edits(local_path)?;
            }
        }
        temporary_path.persist(local_path).with_context(|| format!("cannot create {}", local_path.display()))?;
        if local_hash.is_some() {
            // A power cut must not leave the old content with the new base.
            tokio::fs::File::open(directory).await?.sync_all().await?;
        }
        self.bases.set_base(remote_path, local_path, &BaseVersion { etag: info.etag.clone(), content_hash })?;
        Ok(info.clone())
    }

    /// Like [`Self::download_file`], but skips a copy that came from the version with `listed_etag`, even if edited.
    pub async fn download_if_changed(
        &self,
        remote_path: &DrivePath,
        listed_etag: Option<String>,
        local_path: &Path,
    ) -> Result<Outcome> {
        let is_current = match self.bases.get_base(remote_path, local_path)? {
            Some(base) if Some(&base.etag) != listed_etag.as_ref() => false,
            Some(base) if self.discard_edits => hash_existing_copy(local_path).await? == Some(base.content_hash),
            Some(_) => local_path.symlink_metadata().is_ok(),
            None => false,
        };
        if is_current {
            return Ok(Outcome::Unchanged);
        }
        Ok(Outcome::Changed(Box::new(self.download_file(remote_path, local_path).await?)))
    }

    async fn fetch_into(&self, reader: &dyn FileReader, directory: &Path) -> Result<(TempPath, blake3::Hash)> {
        let info = reader.get_info();
        let describe_failure = || format!("cannot create a file in {}", directory.display());
        let mut builder = tempfile::Builder::new();
        builder.prefix(".meshdrive-");
        if info.symlink {
            ensure!(
                info.size <= MAX_LINK_BYTES,
                "the link's target has {} bytes; the limit is {MAX_LINK_BYTES}",
                info.size
            );
            let blocks: Vec<_> = reader.read_range(0..info.size, self.options.timeout).await?.try_collect().await?;
            let target = OsString::from_vec(blocks.concat());
            let link = builder.make_in(directory, |path| symlink(&target, path)).with_context(describe_failure)?;
            return Ok((link.into_temp_path(), blake3::hash(target.as_encoded_bytes())));
        }
        // Another member must not be able to create a set-user-ID file here.
        builder.permissions(Permissions::from_mode(info.mode & 0o777));
        let (file, temporary_path) = builder.tempfile_in(directory).with_context(describe_failure)?.into_parts();
        Ok((temporary_path, self.copy_content(reader, file).await?))
    }

    async fn copy_content(&self, reader: &dyn FileReader, file: File) -> Result<blake3::Hash> {
        let (size, modified_ns) = (reader.get_info().size, reader.get_info().modified_ns);
        self.progress.inc_length(size);
        let (sender, receiver) = mpsc::channel(WRITE_QUEUE_LENGTH);
        let writer = tokio::task::spawn_blocking(move || write_blocks(receiver, file, modified_ns));
        let mut blocks = stream::iter((0..size).step_by(WINDOW_BYTES as usize))
            .map(|offset| reader.read_range(offset..offset + WINDOW_BYTES, self.options.timeout))
            .buffered(CONCURRENT_WINDOWS)
            .try_flatten();
        while let Some(block) = blocks.try_next().await? {
            self.progress.inc(block.len() as u64);
            if sender.send(block).await.is_err() {
                break;
            }
        }
        drop(sender);
        writer.await?.context("cannot write the local file")
    }

    fn back_up_edits(&self, local_path: &Path) -> Result<()> {
        let backup_path = find_backup_path(local_path);
        fs::rename(local_path, &backup_path).with_context(|| format!("cannot create {}", backup_path.display()))?;
        let (local_path, backup_path) = (local_path.to_string_lossy(), backup_path.to_string_lossy());
        let notice = match self.session.format {
            OutputFormat::Text => format!("note: {local_path} had unsaved changes, which are kept in {backup_path}"),
            OutputFormat::Json => json!({"local_path": local_path, "backup_path": backup_path}).to_string(),
        };
        self.progress.suspend(|| print_diagnostic(notice));
        Ok(())
    }
}

fn write_blocks(mut blocks: mpsc::Receiver<Bytes>, mut file: File, modified_ns: i64) -> Result<blake3::Hash> {
    let mut hasher = blake3::Hasher::new();
    while let Some(block) = blocks.blocking_recv() {
        hasher.update(&block);
        file.write_all(&block)?;
    }
    file.set_modified(jiff::Timestamp::from_nanosecond(modified_ns.into())?.try_into()?)?;
    // After a power cut, a truncated copy with a valid base would be saved as an edit.
    file.sync_all()?;
    Ok(hasher.finalize())
}

async fn hash_existing_copy(local_path: &Path) -> Result<Option<blake3::Hash>> {
    let metadata = match local_path.symlink_metadata() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        metadata => metadata?,
    };
    let is_replaceable = metadata.is_file() || metadata.is_symlink();
    ensure!(is_replaceable, "{} exists and is not a regular file", local_path.display());
    Ok(Some(LocalContent::open(local_path, metadata.is_symlink()).await?.compute_hash().await?))
}

/// Returns the first free name of the form `plan.local-1.dwg`. The extension stays last, so that programs open it.
fn find_backup_path(local_path: &Path) -> PathBuf {
    let mut candidates = (1u64..).map(|number| {
        local_path
            .with_extension(format!("local-{number}"))
            .with_added_extension(local_path.extension().unwrap_or_default())
    });
    candidates.find(|path| path.symlink_metadata().is_err()).expect("the candidates are endless")
}
