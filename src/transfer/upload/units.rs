//! Saving the files that only make sense together: a SQLite database with its sidecars, and the parts of a shapefile.

use std::collections::HashMap;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use meshdrive_client::shapefile::PartName;
use meshdrive_client::sqlite_files::{DATABASE_MAGIC, JOURNAL_MAGIC, Sidecar, has_sidecar_prefix};
use meshdrive_core::interface::FileKind;
use meshdrive_core::path::DrivePath;

use super::{BasePolicy, Upload, Uploader};
use crate::session::allow_missing;
use crate::transfer::batch::{Outcome, acquire_transfer_slot};
use crate::transfer::local_tree::UploadItem;

/// A journal or log on the drive that the local database no longer has. SQLite would apply it to the new content.
pub(super) struct ObsoleteSidecar {
    pub path: DrivePath,
    pub base_etag: Option<String>,
}

/// Groups `items` into units. The main file is the first of each group.
pub fn group_units(items: Vec<UploadItem>) -> Vec<Vec<UploadItem>> {
    let indexes: HashMap<_, _> =
        items.iter().enumerate().map(|(index, item)| (item.remote_path.fold(), index)).collect();
    let find_main_index = |item: &UploadItem| {
        let sidecar =
            Sidecar::parse_path(&item.remote_path).filter(|_| has_sidecar_prefix(&read_prefix(&item.local_path)));
        let database_key = sidecar.map(|(database_path, _)| database_path.fold());
        indexes.get(&database_key.or_else(|| Some(PartName::parse(&item.remote_path)?.key))?).copied()
    };
    let mut units = vec![Vec::new(); items.len()];
    for (index, item) in items.into_iter().enumerate() {
        match find_main_index(&item).filter(|main_index| *main_index != index) {
            Some(main_index) => units[main_index].push(item),
            None => units[index].insert(0, item),
        }
    }
    units.retain(|unit| !unit.is_empty());
    units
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
                upload.options.base_etag = Some(current.etag.clone());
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

    pub(super) async fn find_obsolete_sidecars(&self, upload: &Upload<'_>) -> Result<Vec<ObsoleteSidecar>> {
        let mut sidecars = Vec::new();
        for (path, local_path) in list_sidecar_paths(upload) {
            if local_path.symlink_metadata().is_err()
                && let Some(stored) =
                    allow_missing(self.session.get_replaced_version(&path).await).context(path.clone())?
                && stored.kind == FileKind::File
                && stored.size > 0
            {
                // Without a base the save is refused, since the file may hold commits that the local database lacks.
                let base_etag = match self.policy {
                    BasePolicy::Newest => Some(stored.etag),
                    _ => self.bases.get_base(&path, &local_path)?.map(|base| base.etag),
                };
                sidecars.push(ObsoleteSidecar { path, base_etag });
            }
        }
        Ok(sidecars)
    }
}

/// Fails if a transaction on the database has begun since its directory was listed as `items`.
pub(super) fn check_sidecars_listed(upload: &Upload<'_>, items: &[UploadItem]) -> Result<()> {
    for (_, local_path) in list_sidecar_paths(upload) {
        let is_listed = items.iter().any(|item| item.local_path == local_path);
        ensure!(
            is_listed || read_prefix(&local_path) != JOURNAL_MAGIC,
            "{} is not saved without {}, which belongs to an unfinished transaction",
            upload.item.local_path.display(),
            local_path.display()
        );
    }
    Ok(())
}

/// Returns the paths of the journal and the log on the drive and locally, if `upload` is a database.
fn list_sidecar_paths(Upload { item, content, .. }: &Upload<'_>) -> Vec<(DrivePath, PathBuf)> {
    let create_paths = |sidecar: Sidecar| {
        let mut local_path = item.local_path.clone().into_os_string();
        local_path.push(sidecar.get_suffix());
        Some((sidecar.create_path(&item.remote_path)?, local_path.into()))
    };
    let sidecars = content.starts_with(DATABASE_MAGIC).then_some([Sidecar::Journal, Sidecar::Log]);
    sidecars.into_iter().flatten().filter_map(create_paths).collect()
}

/// Returns the first bytes of the regular file at `path`, or none if it cannot be read.
fn read_prefix(path: &Path) -> Vec<u8> {
    let mut prefix = Vec::new();
    if path.is_file() {
        File::open(path).and_then(|file| file.take(JOURNAL_MAGIC.len() as u64).read_to_end(&mut prefix)).ok();
    }
    prefix
}
