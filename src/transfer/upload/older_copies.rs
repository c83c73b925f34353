//! Recognizes an edit of an older version at a path to which `get` has since written a newer one.
//!
//! No metadata survives an editor's save or a `cp` over the file, so the content is compared.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::Result;
use indicatif::ProgressBar;
use meshdrive_client::shapefile::{FIRST_INDEX_PART, PartName};
use meshdrive_client::{Comparison, ConflictCopy, Evidence, Likelihood, OlderVersion, SavePlan, plan_unit_save};
use meshdrive_core::interface::{BaseKind, FileKind, VersionInfo};
use meshdrive_core::path::DrivePath;
use serde_json::json;

use super::{BasePolicy, Upload, Uploader};
use crate::base_versions::BaseVersion;
use crate::session::{Session, allow_missing};
use crate::terminal::{OutputFormat, print_diagnostic};
use crate::transfer::local_content::LocalContent;
use crate::transfer::local_tree::UploadItem;

impl Uploader<'_> {
    /// Describes the save of `content`, an edit at a path to which the last `get` wrote `base`. It is compared with the
    /// versions that the path had before.
    pub(super) async fn gather_evidence(
        &self,
        UploadItem { local_path, remote_path, .. }: &UploadItem,
        content: &LocalContent,
        base: &BaseVersion,
    ) -> Result<Evidence> {
        let origin = self.records.get_origin(local_path)?;
        let Some(origin) = origin.filter(|origin| origin.has_content_of(base) && !origin.earlier_etags.is_empty())
        else {
            return Ok(Evidence::default());
        };
        let Some(newest) = self.find_file(remote_path).await? else { return Ok(Evidence::default()) };
        let versions = origin.earlier_etags.iter().map(|etag| OlderVersion::new(*etag, Likelihood::Unlikely));
        let (mut evidence, mut body) = (Evidence::new(newest, versions), content.create_body(&ProgressBar::hidden()));
        evidence.compare_contents(&self.session.drive, remote_path, &mut body, self.session.timeout).await?;
        // The fetched file is gone, and an older copy was elsewhere. A file with that content is the older copy.
        if origin.has_earlier_copy && !origin.describes_file(local_path) {
            let versions = evidence.older_versions.iter_mut();
            for version in versions.filter(|version| version.comparison >= Comparison::RewritesChanges) {
                version.likelihood = Likelihood::Certain;
            }
        }
        Ok(evidence)
    }

    /// Plans one transaction for `uploads`, with a copy of each file or shapefile whose base is doubtful.
    pub(super) async fn plan_file_set(&self, uploads: &[Upload<'_>]) -> Result<SavePlan> {
        let Session { drive, timeout, .. } = self.session;
        let mut units = BTreeMap::<String, Vec<&Upload<'_>>>::new();
        for upload in uploads {
            let path = &upload.item.remote_path;
            units.entry(PartName::parse(path).map_or_else(|| path.fold(), |name| name.key)).or_default().push(upload);
        }
        let mut copies = Vec::new();
        for unit in units.values() {
            let evidence = Vec::from_iter(unit.iter().map(|upload| upload.evidence.clone()));
            let replaced_versions = self.list_unit_files(&unit[0].item.remote_path);
            copies.extend(plan_unit_save(drive, &evidence, replaced_versions, *timeout).await?.copies);
        }
        let base = if matches!(self.policy, BasePolicy::Remembered) { BaseKind::Inferred } else { BaseKind::Named };
        Ok(SavePlan { base, copies })
    }

    async fn list_unit_files(&self, path: &DrivePath) -> Result<Vec<(DrivePath, VersionInfo)>> {
        let paths = match PartName::parse(path) {
            Some(name) => Vec::from_iter((0..FIRST_INDEX_PART).map(|index| name.create_path(index))),
            None => vec![path.clone()],
        };
        let mut versions = Vec::new();
        for path in paths {
            versions.extend(self.find_file(&path).await?.map(|version| (version.path.clone(), version)));
        }
        Ok(versions)
    }

    async fn find_file(&self, path: &DrivePath) -> Result<Option<VersionInfo>> {
        let info = allow_missing(self.session.get_version(path, None).await)?;
        Ok(info.filter(|info| info.kind == FileKind::File))
    }

    /// Returns whether `item` is a symbolic link to a file that `get` has replaced under its own name since the last
    /// transfer through the link, with another version than the base of the link.
    pub(super) fn is_link_outdated(
        &self,
        UploadItem { local_path, remote_path, is_symlink }: &UploadItem,
    ) -> Result<bool> {
        if *is_symlink || !local_path.is_symlink() {
            return Ok(false);
        }
        let target_path = local_path.canonicalize()?;
        let source_hash = self.records.hash_source(remote_path);
        let origin = self.records.get_origin(&target_path)?.filter(|origin| origin.source_hash == source_hash);
        let fetched_hash = origin.and_then(|origin| origin.list_content_hashes().next());
        Ok(fetched_hash.is_some()
            && fetched_hash != self.bases.get_base(remote_path, local_path)?.map(|base| base.content_hash)
            && self.records.get_presence_time(&target_path)? > self.records.get_presence_time(local_path)?)
    }

    /// Records that an older copy is at `local_path`, so that it is still suspected after an editor's save.
    pub(super) fn record_older_copy(&self, local_path: &Path) -> Result<()> {
        let Some(mut origin) = self.records.get_origin(local_path)? else { return Ok(()) };
        origin.has_earlier_copy = true;
        self.records.set_origin(local_path, Some(&origin))
    }
}

pub(super) fn print_conflict_copy(ConflictCopy { path, .. }: &ConflictCopy, format: OutputFormat) {
    let detail = "the saved file undoes the changes that the last `get` fetched";
    print_diagnostic(match format {
        OutputFormat::Text => format!("note: the replaced version is kept as {path}: {detail}"),
        OutputFormat::Json => json!({"conflict_copy_path": path, "detail": detail}).to_string(),
    });
}
