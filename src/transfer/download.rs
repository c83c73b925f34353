//! Fetching a file into a local copy. The copy appears whole or not at all, and unsaved edits are never overwritten.

mod installation;
mod local_changes;
pub mod units;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, Result, bail, ensure};
use indicatif::ProgressBar;
use meshdrive_client::sqlite_files::has_sidecar_prefix;
use meshdrive_client::{VersionOrder, advance_base, compare_versions, is_outage};
use meshdrive_core::interface::{
    Administration, Consistency, Drive, DriveError, Etag, FileId, FileRead, FileReader, ReadOptions, VersionInfo,
    VersionRef,
};
use meshdrive_core::path::DrivePath;
use meshdrive_platform::get_path_status;
use serde_json::json;
use tokio::sync::OnceCell;
use tokio::time::timeout;

use self::installation::{Installation, Installed, Installer};
use self::local_changes::LocalChange;
use super::batch::{Outcome, acquire_transfer_slot};
use super::bulk_fetch::BulkFetcher;
use super::canonicalize_parent;
use super::fetch::{FetchedFile, Fetcher};
use super::local_content::LocalContent;
use super::progress::create_progress_bar;
use super::sidecars::{SidecarPaths, is_database, list_sidecars, read_sidecar_prefix};
use crate::base_versions::{BaseVersion, BaseVersionStore};
use crate::copy_records::CopyRecords;
use crate::session::{Session, allow_missing, is_path_available};
use crate::terminal::{OutputFormat, print_diagnostic};
use crate::tree::TreeEntry;

/// The longest chain of symbolic links, and the longest name, as on Linux.
const MAX_LINK_COUNT: usize = 40;
const MAX_NAME_BYTES: usize = 255;
/// A peer that has just restarted reaches no server either, and gets this long to become ready.
const RESTART_TIMEOUT: Duration = Duration::from_secs(8);
const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Why a displaced copy is kept.
const EDITED_REASON: &str = "had unsaved changes, which are kept";
const UNCONFIRMED_REASON: &str = "had a version that the drive may lack, which is kept";

pub struct Downloader<'a> {
    pub session: &'a Session,
    pub bases: Arc<BaseVersionStore>,
    pub records: Arc<CopyRecords>,
    pub options: ReadOptions,
    /// Whether to overwrite a local copy with unsaved edits, instead of renaming it.
    discard_edits: bool,
    /// Whether each existing copy is read, and fails unless it has the drive's content.
    pub is_backup: bool,
    pub progress: ProgressBar,
    /// Ends when the peer is ready, or counts as cut off. All files share that one wait.
    restart_wait: OnceCell<()>,
    bulk_fetcher: BulkFetcher,
    installer: Installer,
}

/// A fetched version that has yet to take its name, with the reason for which a displaced copy would be kept.
struct Download(Installation, &'static str);

/// What `get -r` does with one file.
enum FileStep {
    Keep(Outcome),
    Install(Box<Download>),
}

impl<'a> Downloader<'a> {
    pub async fn open(session: &'a Session, options: ReadOptions, discard_edits: bool) -> Result<Self> {
        let (bases, records) =
            (Arc::new(session.open_base_versions().await?), Arc::new(session.open_copy_records().await?));
        Ok(Self {
            session,
            installer: Installer::start(bases.clone(), records.clone()),
            bases,
            records,
            options,
            discard_edits,
            is_backup: false,
            progress: create_progress_bar(session.format),
            restart_wait: OnceCell::new(),
            bulk_fetcher: BulkFetcher::start(Arc::new(session.drive.clone()), options.timeout),
        })
    }

    /// Makes `local_path`, which is canonical except for its last name, a copy of `remote_path`.
    ///
    /// Like `put`, it follows the user's own symbolic link at `local_path`.
    pub async fn download_named_file(&self, remote_path: &DrivePath, local_path: &Path) -> Result<VersionInfo> {
        let reader = self.open_file(remote_path, local_path).await?;
        let target_path = if reader.get_info().symlink {
            local_path.to_owned()
        } else {
            self.follow_own_links(remote_path, local_path)?
        };
        self.install_download(self.download_file(&reader, remote_path, local_path, &target_path).await?).await
    }

    async fn open_file(&self, remote_path: &DrivePath, local_path: &Path) -> Result<Arc<dyn FileReader>> {
        self.session.open_file(Some(&self.bases), remote_path, Some(local_path), self.options).await
    }

    /// Stops at a link that `get` created, whose target another member chose.
    fn follow_own_links(&self, remote_path: &DrivePath, local_path: &Path) -> Result<PathBuf> {
        let mut path = local_path.to_owned();
        for _ in 0..MAX_LINK_COUNT {
            let Ok(target) = fs::read_link(&path) else { return Ok(path) };
            let target_hash = Some(blake3::hash(target.as_os_str().as_encoded_bytes()));
            let base_hash = self.bases.get_base(remote_path, &path)?.map(|base| base.content_hash);
            if target_hash == base_hash || target_hash == self.records.get_fetched_link(&path)? {
                return Ok(path);
            }
            path = canonicalize_parent(&path.with_file_name(target))?;
        }
        bail!("{} is a chain of more than {MAX_LINK_COUNT} symbolic links", local_path.display())
    }

    /// Fetches the file for `target_path`, as the copy at `local_path`.
    async fn download_file(
        &self,
        reader: &Arc<dyn FileReader>,
        remote_path: &DrivePath,
        local_path: &Path,
        target_path: &Path,
    ) -> Result<Download> {
        let info = reader.get_info();
        let _slot = acquire_transfer_slot(info.size).await;
        let directory = target_path.parent().context("the destination is not a file name")?;
        let fetcher = Fetcher { timeout: self.options.timeout, progress: self.progress.clone() };
        let fetched = fetcher.fetch_into(reader, directory, target_path).await?;
        self.plan_installation(info.clone(), fetched, remote_path, [local_path, target_path], false).await
    }

    /// Makes all requests that are needed to give `fetched` the name `target_path`, as the copy at `local_path`.
    async fn plan_installation(
        &self,
        info: VersionInfo,
        fetched: FetchedFile,
        remote_path: &DrivePath,
        [local_path, target_path]: [&Path; 2],
        sets_min_version: bool,
    ) -> Result<Download> {
        let content_hash = fetched.content_hash;
        let base = self.bases.get_base(remote_path, local_path)?;
        let old_origin = self.records.get_origin(local_path)?;
        // Checked after the transfer, since the user may have edited the file during it.
        let (local_status, local_hash) = (get_path_status(target_path).ok(), hash_existing_copy(target_path).await?);
        let copied_version = match (&base, &old_origin, local_hash) {
            (Some(base), _, Some(hash)) if hash == base.content_hash => Some((None, base.etag)),
            (_, Some(origin), Some(hash)) if self.is_replaced(remote_path, local_path)? => origin.find_version(hash),
            _ => None,
        };
        let is_saved = match copied_version {
            _ if local_hash == Some(content_hash) => true,
            Some(version) if !self.discard_edits => {
                self.is_version_saved(version, remote_path, local_path, &info).await?
            }
            _ => false,
        };
        let reason = if copied_version.is_some() && !is_saved { UNCONFIRMED_REASON } else { EDITED_REASON };
        let (obsolete_sidecars, has_unsaved_commits) =
            self.find_obsolete_sidecars(remote_path, &fetched.path, target_path).await?;
        self.remove_outdated_indexes(remote_path, target_path, content_hash).await?;
        let installation = Installation {
            info,
            fetched,
            remote_path: remote_path.clone(),
            local_path: local_path.to_owned(),
            target_path: target_path.to_owned(),
            old_base: base,
            old_origin,
            saved_copy: local_status.zip(local_hash).filter(|_| is_saved && !has_unsaved_commits),
            obsolete_sidecars,
            has_unsaved_commits,
            discards_edits: self.discard_edits,
            sets_min_version,
        };
        Ok(Download(installation, reason))
    }

    async fn install_download(&self, Download(installation, reason): Download) -> Result<VersionInfo> {
        let (info, target_path) = (installation.info.clone(), &installation.target_path.clone());
        let Installed { backup_path, result } = self.installer.install_file(installation).await?;
        backup_path.iter().for_each(|backup_path| self.print_backup_notice(target_path, backup_path, reason));
        result.map(|()| info)
    }

    /// Returns whether the drive is known to have the version with `etag`, which `info` is about to replace at
    /// `local_path`. Without a recorded file ID, it must be in the history of `info`.
    async fn is_version_saved(
        &self,
        (file_id, etag): (Option<FileId>, Etag),
        remote_path: &DrivePath,
        local_path: &Path,
        info: &VersionInfo,
    ) -> Result<bool> {
        let recorded_id = self.records.get_file_id(remote_path, local_path, etag)?;
        let file_id = file_id.or(recorded_id).unwrap_or(info.file_id);
        // Such a download fails or is repeated in an outage anyway.
        let needs_quorum = self.options.consistency == Consistency::Latest;
        let drive = &self.session.drive;
        let is_unready = async || drive.get_status().await.is_ok_and(|status| !is_path_available(&status, remote_path));
        let wait_for_readiness = async || {
            while !drive.get_status().await.is_ok_and(|status| is_path_available(&status, remote_path)) {
                tokio::time::sleep(STATUS_POLL_INTERVAL).await;
            }
        };
        let is_cut_off = async || {
            self.restart_wait.get_or_init(async || _ = timeout(RESTART_TIMEOUT, wait_for_readiness()).await).await;
            is_unready().await
        };
        match compare_versions(drive, VersionRef { file_id, etag }, Some(info.into()), self.options.timeout).await {
            // The peer is restarting or its link is congested, so a retry can still avoid a needless copy.
            Err(error) if is_outage(&error) && (needs_quorum || !is_cut_off().await) => Err(error.into()),
            result => Ok(result.is_ok_and(|order| !matches!(order, VersionOrder::Undone | VersionOrder::SavedAgain))),
        }
    }

    /// Returns the journal and the log beside `target_path` that the drive lacks, if `new_path` is a database. SQLite
    /// would apply them to it. The flag tells whether one of them was never saved.
    async fn find_obsolete_sidecars(
        &self,
        remote_path: &DrivePath,
        new_path: &Path,
        target_path: &Path,
    ) -> Result<(Vec<SidecarPaths>, bool)> {
        let (mut sidecars, mut has_unsaved_commits) = (Vec::new(), false);
        let options = ReadOptions { version: None, min_version: 0, ..self.options };
        for sidecar in list_sidecars(remote_path, target_path) {
            let prefix = read_sidecar_prefix(&sidecar.local_path);
            // SQLite ignores a file that is empty or begins with zeros.
            if prefix.iter().any(|byte| *byte != 0)
                && has_sidecar_prefix(&prefix)
                && is_database(new_path)
                && allow_missing(self.session.drive.get_info(&sidecar.remote_path, options).await)?.is_none()
            {
                has_unsaved_commits |= !self.is_sidecar_saved(&sidecar).await?;
                sidecars.push(sidecar);
            }
        }
        Ok((sidecars, has_unsaved_commits))
    }

    /// Returns whether the local content of `sidecar`, which the drive lacks now, is a version in its history.
    async fn is_sidecar_saved(&self, SidecarPaths { remote_path, local_path, .. }: &SidecarPaths) -> Result<bool> {
        let (base, hash) = (self.bases.get_base(remote_path, local_path)?, hash_existing_copy(local_path).await?);
        let Some(base) = base.filter(|base| Some(base.content_hash) == hash) else { return Ok(false) };
        let options = ReadOptions { version: None, min_version: 0, at: None, deleted: true, ..self.options };
        match allow_missing(self.session.drive.get_info(remote_path, options).await)? {
            Some(newest) => self.is_version_saved((None, base.etag), remote_path, local_path, &newest).await,
            None => Ok(false),
        }
    }

    /// Makes `info` the base of an edited copy, and returns true, if it has the same content as the copy's base.
    /// The edit of a database may be in its log.
    async fn advance_edited_copy(
        &self,
        remote_path: &DrivePath,
        local_path: &Path,
        info: &VersionInfo,
    ) -> Result<bool> {
        let Some(base) = self.bases.get_base(remote_path, local_path)? else { return Ok(false) };
        let refusal = DriveError::StaleVersion(Some(Box::new(info.clone())));
        let is_advanced = !self.discard_edits
            && !self.is_replaced(remote_path, local_path)?
            && match hash_existing_copy(local_path).await? {
                Some(hash) if hash == base.content_hash => {
                    self.find_obsolete_sidecars(remote_path, local_path, local_path).await?.1
                }
                hash => hash.is_some(),
            }
// Last, because it waits for the timeout at a peer that is cut off.
            && advance_base(&self.session.drive, &mut Some(base.etag), &refusal, self.options.timeout).await;
        if is_advanced {
            let base = BaseVersion { etag: info.etag, content_hash: base.content_hash };
            self.records.set_file_id(remote_path, local_path, info)?;
            self.bases.set_base(remote_path, local_path, &base)?;
        }
        Ok(is_advanced)
    }

    /// Fetches the `listed` version of a file of a tree, unless the copy came from that version. `change` is what
    /// has happened to it since.
    async fn download_if_changed(
        &self,
        listed: &TreeEntry,
        local_path: &Path,
        change: LocalChange,
    ) -> Result<FileStep> {
        let TreeEntry { path: remote_path, entry } = listed;
        let is_current = match self.bases.get_base(remote_path, local_path)? {
            Some(base) if Some(&base.etag) != entry.etag.as_ref() => false,
            Some(base) if self.discard_edits || self.is_replaced(remote_path, local_path)? => {
                hash_existing_copy(local_path).await? == Some(base.content_hash)
            }
            Some(_) => change != LocalChange::RolledBack && local_path.symlink_metadata().is_ok(),
            None => false,
        };
        if is_current {
            return if change == LocalChange::Edited {
                self.keep_edit(local_path)
            } else {
                Ok(FileStep::Keep(Outcome::Unchanged))
            };
        }
        let is_edit_kept = async |info: &VersionInfo| {
            anyhow::Ok(
                change != LocalChange::RolledBack && self.advance_edited_copy(remote_path, local_path, info).await?,
            )
        };
        if change != LocalChange::Edited
            && let Some((info, fetched)) = self.fetch_small_file(listed, local_path).await?
        {
            if is_edit_kept(&info).await? {
                return self.keep_edit(local_path);
            }
            return Ok(FileStep::Install(
                self.plan_installation(info, fetched, remote_path, [local_path; 2], true).await?.into(),
            ));
        }
        let reader = self.open_listed_version(listed, local_path).await?;
        if is_edit_kept(reader.get_info()).await? {
            return self.keep_edit(local_path);
        }
        Ok(FileStep::Install(self.download_file(&reader, remote_path, local_path, local_path).await?.into()))
    }

    fn keep_edit(&self, local_path: &Path) -> Result<FileStep> {
        if self.is_backup {
            let detail = format!(
                "{} is damaged or edited, and is not replaced: add --force to fetch it again",
                local_path.display()
            );
            bail!(DriveError::PathConflict(detail));
        }
        Ok(FileStep::Keep(Outcome::Edited))
    }

    /// Returns whether `local_path` holds a copy of another file, or an older one than its base describes.
    fn is_replaced(&self, remote_path: &DrivePath, local_path: &Path) -> Result<bool> {
        let source_hash = self.records.hash_source(remote_path);
        Ok(self.records.get_origin(local_path)?.is_some_and(|origin| !origin.is_copy_of(source_hash))
            || self.records.is_older_copy(remote_path, local_path, false)?)
    }

    /// Returns the version of `listed`, unless the user has seen a later one or the listing is of the past.
    fn select_listed_version(&self, TreeEntry { path, entry }: &TreeEntry, local_path: &Path) -> Result<Option<u64>> {
        let min_version = self.bases.get_min_version(path, Some(local_path))?;
        Ok(entry.version.filter(|version| *version >= min_version && self.options.at.is_none()))
    }

    /// Fetches the `listed` version together with other small files, if that is possible.
    async fn fetch_small_file(
        &self,
        listed: &TreeEntry,
        local_path: &Path,
    ) -> Result<Option<(VersionInfo, FetchedFile)>> {
        let TreeEntry { path, entry } = listed;
        let (Some(_), Some(etag), Some(size), Some(directory), false) = (
            self.select_listed_version(listed, local_path)?,
            entry.etag,
            entry.size,
            local_path.parent(),
            entry.symlink,
        ) else {
            return Ok(None);
        };
        let file = FileRead { path: path.clone(), file_id: Some(entry.file_id), etag };
        let fetched = self.bulk_fetcher.fetch_into(file, size, directory, entry.mode).await?;
        Ok(fetched.inspect(|_| {
            self.progress.inc_length(size);
            self.progress.inc(size);
        }))
    }

    /// A later version could belong to another file set than the other listed files.
    async fn open_listed_version(&self, listed: &TreeEntry, local_path: &Path) -> Result<Arc<dyn FileReader>> {
        let TreeEntry { path, entry } = listed;
        let Some(version) = self.select_listed_version(listed, local_path)? else {
            return self.open_file(path, local_path).await;
        };
        let file_key = Some(entry.file_id.0);
        let reader =
            self.session.drive.open_file(path, ReadOptions { version: Some(version), file_key, ..self.options });
        Ok(reader.await.inspect(|_| self.bases.set_min_version(path, version))?)
    }

    fn print_backup_notice(&self, local_path: &Path, backup_path: &Path, reason: &str) {
        let (local_path, backup_path) = (local_path.to_string_lossy(), backup_path.to_string_lossy());
        let notice = match self.session.format {
            OutputFormat::Text => format!("note: {local_path} {reason} in {backup_path}"),
            OutputFormat::Json => json!({"local_path": local_path, "backup_path": backup_path}).to_string(),
        };
        self.progress.suspend(|| print_diagnostic(notice));
    }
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

/// Returns a name of the form `plan.local-1.dwg`. The extension stays last, so that programs open it.
fn create_backup_path(local_path: &Path, number: u64) -> PathBuf {
    let stem = local_path.file_stem().unwrap_or_default().to_string_lossy();
    let extension = local_path.extension().map(|extension| format!(".{}", extension.display())).unwrap_or_default();
    let suffix = format!(".local-{number}{}", &extension[..extension.floor_char_boundary(MAX_NAME_BYTES / 2)]);
    local_path.with_file_name(stem[..stem.floor_char_boundary(MAX_NAME_BYTES - suffix.len())].to_owned() + &suffix)
}

fn find_backup_path(local_path: &Path) -> PathBuf {
    let mut candidates = (1..).map(|number| create_backup_path(local_path, number));
    candidates.find(|path| path.symlink_metadata().is_err()).expect("the candidates are endless")
}
