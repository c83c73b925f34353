//! Saving the files that only make sense together: a SQLite database with its sidecars, and the parts of a shapefile.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use futures::TryStreamExt;
use meshdrive_client::sqlite_files::{DATABASE_MAGIC, JOURNAL_MAGIC, LOG_MAGIC, Sidecar, has_sidecar_prefix};
use meshdrive_client::trees::group_by_unit;
use meshdrive_core::interface::{DriveError, Etag, FileKind, VersionInfo};
use meshdrive_core::path::DrivePath;

use super::{BasePolicy, Upload, Uploader};
use crate::copy_records::ContentDigest;
use crate::session::allow_missing;
use crate::transfer::batch::{Outcome, acquire_transfer_slot};
use crate::transfer::local_content::LocalContent;
use crate::transfer::local_tree::UploadItem;
use crate::transfer::sidecars::{SidecarPaths, list_sidecars, list_spatial_indexes, read_sidecar_prefix};

/// A journal or log on the drive that the local database no longer has. SQLite would apply it to the new content.
/// A spatial index of a shapefile is obsolete in the same way.
pub(super) struct ObsoleteSidecar {
    pub path: DrivePath,
    pub base_etag: Option<Etag>,
}

/// Groups `items` into units. The main file is the first of each group.
pub fn group_units(items: Vec<UploadItem>) -> Vec<Vec<UploadItem>> {
    group_by_unit(
        items,
        |item| &item.remote_path,
        |_, item, _| has_sidecar_prefix(&read_sidecar_prefix(&item.local_path)),
    )
}

impl Uploader<'_> {
    /// Saves the changed files of a unit and its main file, whose lease and base stand for all, in one transaction.
    pub async fn upload_unit_if_changed(&self, items: &[UploadItem]) -> Result<Outcome> {
        let _slot = acquire_transfer_slot(items.iter().map(UploadItem::read_size).sum()).await;
        let (mut uploads, mut outcomes) = (Vec::new(), Vec::new());
        for item in items {
            let upload = self.prepare_upload(item, self.open_named_file(item).await?).await?;
            uploads.push((self.find_equal_version(&upload).await?, upload));
        }
        let is_changed = uploads.iter().any(|(equal_version, _)| equal_version.is_none());
        let mut parts = Vec::new();
        for (index, (equal_version, mut upload)) in uploads.into_iter().enumerate() {
            if let Some(current) = equal_version {
                upload.options.base_etag = Some(current.etag);
                if index > 0 || !is_changed {
                    outcomes.push(self.save_mode_if_changed(&upload, &current, false).await?);
                    continue;
                }
            }
            parts.push(upload);
        }
        if is_changed {
            check_sidecars_listed(&parts[0], items)?;
            outcomes.extend(self.save_uploads(parts).await?.into_iter().map(|saved| Outcome::Changed(Box::new(saved))));
        }
        Ok(Outcome::Unit(outcomes))
    }

    /// Fails if `upload` is a journal or log, and the drive's database differs from the local one beside it. SQLite would
    /// apply it to content that it does not belong to.
    async fn check_sidecar_base(&self, upload: &Upload<'_>, uploads: &[Upload<'_>]) -> Result<()> {
        let UploadItem { local_path, remote_path, .. } = upload.item;
        let Some((database_path, sidecar)) = Sidecar::parse_path(remote_path) else { return Ok(()) };
        if matches!(self.policy, BasePolicy::Newest)
            || !is_active_sidecar(&upload.content)
            || uploads.iter().any(|upload| upload.item.remote_path.fold() == database_path.fold())
        {
            return Ok(());
        }
        let database = allow_missing(self.session.get_replaced_version(&database_path).await)?;
        let Some(database) = database.filter(|database| database.kind == FileKind::File) else { return Ok(()) };
        let local_database_path = local_path.to_str().and_then(|path| path.strip_suffix(sidecar.get_suffix()));
        if let Some(local_database_path) = local_database_path.map(Path::new).filter(|path| path.is_file()) {
            let content = LocalContent::open(local_database_path, false).await?;
            let hash = content.compute_hash().await?.into();
            if self.has_content(&database, ContentDigest { size: content.get_size(), hash, is_symlink: false }).await? {
                return Ok(());
            }
        }
        bail!(DriveError::PathConflict(format!(
            "{} is not saved, because the database beside it is not version {} of {database_path}, to which SQLite would \
             apply it; save both with `put --atomic`, or only this file with `put --force`",
            local_path.display(),
            database.version
        )))
    }

    /// Returns the stored sidecars of the databases in `uploads` that are not saved with them and are outdated. Fails if
    /// one of `uploads` is itself a sidecar or a part of another state than the drive has.
    pub(super) async fn find_obsolete_sidecars(&self, uploads: &[Upload<'_>]) -> Result<Vec<ObsoleteSidecar>> {
        for upload in uploads {
            self.check_sidecar_base(upload, uploads).await?;
            self.check_other_parts(upload, uploads).await?;
        }
        let mut sidecars = self.find_outdated_indexes(uploads).await?;
        for SidecarPaths { remote_path: path, local_path, .. } in uploads.iter().flat_map(list_upload_sidecars) {
            if uploads.iter().all(|upload| upload.item.remote_path.fold() != path.fold())
                && has_sidecar_prefix(&read_sidecar_prefix(&local_path))
                && let Some(stored) =
                    allow_missing(self.session.get_replaced_version(&path).await).context(path.clone())?
                && stored.kind == FileKind::File
            {
                let base = self.bases.get_base(&path, &local_path)?;
                let is_consumed = base.is_some() && !local_path.exists();
                if !is_consumed && self.is_inactive_sidecar(&stored).await {
                    continue;
                }
                if let Some(base) = base.as_ref().filter(|base| base.etag == stored.etag && local_path.is_file())
                    && LocalContent::open(&local_path, false).await?.compute_hash().await? == base.content_hash
                {
                    continue;
                }
                // Without a base the save is refused, since the file may hold commits that the local database lacks.
                let base_etag = match self.policy {
                    BasePolicy::Newest => Some(stored.etag),
                    _ => base.map(|base| base.etag),
                };
                sidecars.push(ObsoleteSidecar { path, base_etag });
            }
        }
        Ok(sidecars)
    }

    /// Returns the stored spatial indexes that the changed shapefiles in `uploads` lack. Programs rebuild them.
    async fn find_outdated_indexes(&self, uploads: &[Upload<'_>]) -> Result<Vec<ObsoleteSidecar>> {
        let is_changed = |upload: &&Upload<'_>| {
            !upload.content.is_pipe && upload.base.as_ref().is_none_or(|base| base.content_hash != upload.digest.hash)
        };
        let mut indexes = Vec::new();
        for Upload { item, .. } in uploads.iter().filter(is_changed).filter(|upload| upload.options.base_etag.is_some())
        {
            for (path, local_path) in list_spatial_indexes(&item.remote_path, &item.local_path) {
                if !local_path.exists()
                    && uploads.iter().all(|upload| upload.item.remote_path.fold() != path.fold())
                    && let Some(stored) =
                        allow_missing(self.session.get_replaced_version(&path).await).context(path.clone())?
                    && stored.kind == FileKind::File
                {
                    indexes.push(ObsoleteSidecar { path, base_etag: Some(stored.etag) });
                }
            }
        }
        Ok(indexes)
    }

    /// Returns the spatial indexes that a save of `item` would delete.
    pub async fn predict_index_deletions(&self, item: &UploadItem) -> Result<Vec<DrivePath>> {
        if list_spatial_indexes(&item.remote_path, &item.local_path).is_empty() {
            return Ok(Vec::new());
        }
        let upload = self.prepare_upload(item, self.open_copy(item).await?).await?;
        Ok(self.find_outdated_indexes(&[upload]).await?.into_iter().map(|index| index.path).collect())
    }

    /// SQLite ignores a sidecar that is empty or begins with a zero, as a persistent journal does between transactions.
    async fn is_inactive_sidecar(&self, stored: &VersionInfo) -> bool {
        let reader = self.session.drive.open_version(stored.clone());
        let read_first_byte = async { reader.read_range(0..1, self.session.timeout).await?.try_next().await };
        read_first_byte.await.is_ok_and(|bytes| bytes.is_none_or(|bytes| bytes[..] == [0]))
    }
}

/// Fails if a transaction on the database has begun since its directory was listed as `items`.
pub(super) fn check_sidecars_listed(upload: &Upload<'_>, items: &[UploadItem]) -> Result<()> {
    for SidecarPaths { local_path, .. } in list_upload_sidecars(upload) {
        let is_listed = items.iter().any(|item| item.local_path == local_path);
        ensure!(
            is_listed || read_sidecar_prefix(&local_path) != JOURNAL_MAGIC,
            "{} is not saved without {}, which belongs to an unfinished transaction",
            upload.item.local_path.display(),
            local_path.display()
        );
    }
    Ok(())
}

fn list_upload_sidecars(Upload { item, content, .. }: &Upload<'_>) -> Vec<SidecarPaths> {
    if content.starts_with(DATABASE_MAGIC) { list_sidecars(&item.remote_path, &item.local_path) } else { Vec::new() }
}

fn is_active_sidecar(content: &LocalContent) -> bool {
    content.starts_with(&JOURNAL_MAGIC)
        || [LOG_MAGIC, LOG_MAGIC | 1].iter().any(|magic| content.starts_with(&magic.to_be_bytes()))
}
