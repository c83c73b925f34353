//! Fetching the files that only make sense together: a SQLite database with its sidecars, and the parts of a shapefile.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use futures::TryStreamExt;
use futures::future::join_all;
use meshdrive_client::advance_base;
use meshdrive_client::shapefile::{FIRST_INDEX_PART, PartName};
use meshdrive_client::sqlite_files::Sidecar;
use meshdrive_client::trees::group_by_unit;
use meshdrive_core::interface::{Drive, DriveError, FileReader, ReadOptions};
use meshdrive_core::path::DrivePath;
use meshdrive_platform::{remove_file, rename_no_replace};

use super::local_changes::LocalChange;
use super::{Downloader, EDITED_REASON, FileStep, create_backup_path, hash_existing_copy};
use crate::base_versions::BaseVersion;
use crate::session::allow_missing;
use crate::transfer::batch::Outcome;
use crate::transfer::sidecars::{add_suffix, is_database, list_shapefile_parts, list_sidecars, list_spatial_indexes};
use crate::tree::TreeEntry;

/// The base of a local index that has stayed beside an edited `.shp`, in place of the drive's.
const SKIPPED_INDEX_HASH: blake3::Hash = blake3::Hash::from_bytes([0; 32]);

/// A listed file, and the path of its local copy.
pub type DownloadItem = (TreeEntry, PathBuf);

/// Groups `items` into units. The main file is the first of each group.
pub fn group_units(items: Vec<DownloadItem>) -> Vec<Vec<DownloadItem>> {
    group_by_unit(
        items,
        |(listed, _)| &listed.path,
        // Without local files, a group only makes them arrive together.
        |(_, path), (_, sidecar_path), kind| {
            kind != Sidecar::LogIndex && (is_database(path) || !path.exists() && !sidecar_path.exists())
        },
    )
}

/// Programs rebuild an index, so a new one is no edit.
fn is_spatial_index(listed: &TreeEntry) -> bool {
    PartName::parse(&listed.path).is_some_and(|name| name.index >= FIRST_INDEX_PART)
}

impl Downloader<'_> {
    /// Fetches the changed files of a unit. An edited file never stays beside a part of a colleague's later state.
    ///
    /// No part takes its name before all have arrived.
    pub async fn download_unit_if_changed(&self, items: &[DownloadItem]) -> Result<Outcome> {
        let mut changes = Vec::new();
        for (listed, local_path) in items {
            changes.push(self.find_local_change(&listed.path, local_path).await.context(listed.path.clone())?);
        }
        if items.len() > 1 && changes.contains(&LocalChange::RolledBack) {
            self.rename_to_backup_paths(items, &[])?;
        } else if items.len() > 1 && !self.discard_edits {
            self.displace_stale_unit(items).await.context(items[0].0.path.clone())?;
        }
        let mut steps = Vec::new();
        for ((listed, local_path), change) in items.iter().zip(changes) {
            let download = async {
                match items.len() > 1
                    && is_spatial_index(listed)
                    && !matches!(steps.first(), Some(FileStep::Install(_)))
                    && self.skip_index(&items[0], listed, local_path).await?
                {
                    true => Ok(FileStep::Keep(Outcome::Unchanged)),
                    false => self.download_if_changed(listed, local_path, change).await,
                }
            };
            steps.push(download.await.context(listed.path.clone())?);
        }
        let apply_step = async |(step, (listed, _)): (FileStep, &DownloadItem)| match step {
            FileStep::Keep(outcome) => Ok(outcome),
            FileStep::Install(download) => {
                Ok(Outcome::Changed(Box::new(self.install_download(*download).await.context(listed.path.clone())?)))
            }
        };
        let outcomes = join_all(steps.into_iter().zip(items).map(apply_step)).await;
        Ok(Outcome::Unit(outcomes.into_iter().collect::<Result<_>>()?))
    }

    /// Returns whether the `listed` index is new, and does not describe the local `.shp`, which is edited. A local index
    /// then gets that version as its base, so that `put` replaces it.
    async fn skip_index(
        &self,
        (main, main_path): &DownloadItem,
        listed: &TreeEntry,
        local_path: &Path,
    ) -> Result<bool> {
        let base_etag = self.bases.get_base(&listed.path, local_path)?.map(|base| base.etag);
        let Some(etag) = listed.entry.etag.filter(|etag| Some(etag) != base_etag.as_ref()) else {
            return Ok(false);
        };
        let main_hash = self.bases.get_base(&main.path, main_path)?.map(|base| base.content_hash);
        let is_edited = hash_existing_copy(main_path).await? != main_hash;
        if is_edited && local_path.is_file() {
            self.bases.set_base(&listed.path, local_path, &BaseVersion { etag, content_hash: SKIPPED_INDEX_HASH })?;
        }
        Ok(is_edited)
    }

    /// Renames all local files of the unit, if one of them is edited and the drive has new content for any.
    async fn displace_stale_unit(&self, items: &[DownloadItem]) -> Result<()> {
        let bases: Vec<_> = items
            .iter()
            .map(|(listed, local_path)| self.bases.get_base(&listed.path, local_path))
            .collect::<Result<_>>()?;
        let etags = bases.iter().map(|base| base.as_ref().map(|base| &base.etag));
        if etags.eq(items.iter().map(|(listed, _)| listed.entry.etag.as_ref())) {
            return Ok(());
        }
        let (mut changes, mut edited_paths) = (Vec::new(), Vec::new());
        for ((listed, local_path), base) in items.iter().zip(bases).filter(|((listed, _), _)| !is_spatial_index(listed))
        {
            let (reader, hash) =
                (self.open_listed_version(listed, local_path).await?, hash_existing_copy(local_path).await?);
            let is_edited = hash.is_some() && hash != base.as_ref().map(|base| base.content_hash);
            if let Some(hash) = hash.filter(|_| is_edited)
                && local_path.symlink_metadata()?.len() == reader.get_info().size
                && self.hash_version(&*reader).await? == hash
            {
                continue;
            }
            let (etag, info) = (base.map(|base| base.etag), reader.get_info());
            if etag.as_ref() != Some(&info.etag) {
                changes.push((etag, DriveError::StaleVersion(Some(Box::new(info.clone())))));
            }
            if is_edited && !self.is_replaced(&listed.path, local_path)? {
                edited_paths.push(local_path);
            }
        }
        for (mut etag, refusal) in changes.into_iter().filter(|_| !edited_paths.is_empty()) {
            if !advance_base(&self.session.drive, &mut etag, &refusal, self.options.timeout).await {
                return self.rename_to_backup_paths(items, &edited_paths);
            }
        }
        Ok(())
    }

    /// Deletes the spatial indexes that the drive lacks or that describe an edit, before the `.shp` at `target_path` gets other content.
    pub(super) async fn remove_outdated_indexes(
        &self,
        remote_path: &DrivePath,
        target_path: &Path,
        content_hash: blake3::Hash,
    ) -> Result<()> {
        let options = ReadOptions { version: None, min_version: 0, ..self.options };
        for (index_path, local_path) in list_spatial_indexes(remote_path, target_path) {
            if local_path != target_path
                && local_path.is_file()
                && (self
                    .bases
                    .get_base(&index_path, &local_path)?
                    .is_some_and(|base| base.content_hash == SKIPPED_INDEX_HASH)
                    || allow_missing(self.session.drive.get_info(&index_path, options).await)?.is_none())
                && hash_existing_copy(target_path).await? != Some(content_hash)
            {
                remove_file(&local_path)
                    .with_context(|| format!("cannot remove the outdated {}", local_path.display()))?;
                self.bases.remove_base(&index_path, &local_path)?;
            }
        }
        Ok(())
    }

    async fn hash_version(&self, reader: &dyn FileReader) -> Result<blake3::Hash> {
        let mut blocks = reader.stream_range(0..reader.get_info().size, self.options.timeout).await?;
        let mut hasher = blake3::Hasher::new();
        while let Some(block) = blocks.try_next().await? {
            hasher.update(&block);
        }
        Ok(hasher.finalize())
    }

    /// The backups get one number, so that they are a unit too.
    fn rename_to_backup_paths(&self, items: &[DownloadItem], edited_paths: &[&PathBuf]) -> Result<()> {
        let (main, main_path) = &items[0];
        let list_renames = |number| -> Vec<_> {
            let rename_part =
                |(listed, path): &DownloadItem| (listed.path.clone(), path.clone(), create_backup_path(path, number));
            if PartName::parse(&main.path).is_some() {
                let is_unlisted = |path: &DrivePath| items.iter().all(|(listed, _)| listed.path.fold() != path.fold());
                let unlisted_parts = (list_shapefile_parts(&main.path, main_path).into_iter())
                    .filter(|(remote_path, _)| is_unlisted(remote_path))
                    .map(|(remote_path, path)| (remote_path, path.clone(), create_backup_path(&path, number)));
                return items.iter().map(rename_part).chain(unlisted_parts).collect();
            }
            let backup_path = create_backup_path(main_path, number);
            let sidecars = (list_sidecars(&main.path, main_path).into_iter())
                .map(|sidecar| (sidecar.remote_path, sidecar.local_path, add_suffix(&backup_path, sidecar.kind)));
            [rename_part(&items[0])].into_iter().chain(sidecars).collect()
        };
        let exists = |path: &Path| path.symlink_metadata().is_ok();
        let mut renames = ((1_u64..).map(list_renames))
            .find(|renames| !renames.iter().any(|(.., backup_path)| exists(backup_path)))
            .expect("the numbers are endless");
        // After a kill, the next `get` replaces the remaining files.
        renames.sort_by_cached_key(|(_, path, _)| !edited_paths.contains(&path));
        for (remote_path, path, backup_path) in renames.iter().filter(|(_, path, _)| exists(path)) {
            rename_no_replace(path, backup_path).with_context(|| format!("cannot rename {}", path.display()))?;
            self.bases.remove_base(remote_path, path)?;
            self.print_backup_notice(path, backup_path, EDITED_REASON);
        }
        Ok(())
    }
}
