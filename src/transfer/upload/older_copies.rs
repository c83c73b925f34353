//! Recognizes an edit of an older version at a path to which `get` has since written a newer one.
//!
//! No metadata survives an editor's save or a `cp` over the file, so the content is compared.

use std::path::Path;

use anyhow::Result;
use indicatif::ProgressBar;
use meshdrive_client::shapefile::{FIRST_INDEX_PART, PartName};
use meshdrive_client::{ConflictCopy, Verdict};
use meshdrive_core::interface::{Etag, FileKind, VersionInfo};
use meshdrive_core::path::DrivePath;
use serde_json::json;

use super::{Upload, Uploader};
use crate::base_versions::BaseVersion;
use crate::copy_records::ContentDigest;
use crate::session::allow_missing;
use crate::terminal::{OutputFormat, print_diagnostic};
use crate::transfer::local_content::LocalContent;
use crate::transfer::local_tree::UploadItem;

/// What an edited file shows of the version on which it rests.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum EditOrigin {
    /// Nothing points to a version before the base.
    Base,
    /// It undoes the changes since an earlier version, which the user may have intended. They need a conflict copy.
    Ambiguous,
    /// It undoes them, and a copy of that version was known to exist in another file than the fetched one.
    EarlierCopy,
}

impl Uploader<'_> {
    /// Compares `content` with the versions that the local path had before the last `get`, which wrote `base`.
    pub(super) async fn infer_edit_origin(
        &self,
        UploadItem { local_path, remote_path, .. }: &UploadItem,
        (content, digest): (&LocalContent, ContentDigest),
        base: &BaseVersion,
    ) -> Result<EditOrigin> {
        let origin = self.records.get_origin(local_path)?;
        let Some(origin) = origin.filter(|origin| origin.has_content_of(base) && !origin.earlier_etags.is_empty())
        else {
            return Ok(EditOrigin::Base);
        };
        let Some(newest) = self.find_file(remote_path, None).await? else { return Ok(EditOrigin::Base) };
        let verdict = Verdict::new(newest, Vec::new(), origin.earlier_etags.iter().map(Etag::to_string).collect());
        let (drive, mut body) = (&self.session.drive, content.create_body(&ProgressBar::hidden()));
        if verdict.plan_conflict_copy(drive, remote_path, &mut body, self.session.timeout).await?.is_none() {
            return Ok(EditOrigin::Base);
        }
        if origin.has_earlier_copy && !origin.describes_file(local_path) {
            return Ok(EditOrigin::EarlierCopy);
        }
        // The exact bytes of an earlier version are no edit of it, but a request to restore it.
        for version in origin.earlier_etags.iter().map(|etag| etag.get_version()) {
            if let Some(earlier) = self.find_file(remote_path, Some(version)).await?
                && self.has_content(&earlier, digest).await.is_ok_and(|is_equal| is_equal)
            {
                return Ok(EditOrigin::Base);
            }
        }
        Ok(EditOrigin::Ambiguous)
    }

    /// Returns a copy of the newest version of each file or shapefile in `uploads` whose origin is ambiguous.
    pub(super) async fn plan_conflict_copies(&self, uploads: &[Upload<'_>]) -> Result<Vec<ConflictCopy>> {
        let (mut copies, mut copied_paths) = (Vec::new(), Vec::new());
        for Upload { item, .. } in uploads.iter().filter(|upload| upload.edit_origin == EditOrigin::Ambiguous) {
            let paths = match PartName::parse(&item.remote_path) {
                Some(name) => Vec::from_iter((0..FIRST_INDEX_PART).map(|index| name.create_path(index))),
                None => vec![item.remote_path.clone()],
            };
            let mut versions = Vec::new();
            for path in paths {
                if !copied_paths.contains(&path.fold()) {
                    copied_paths.push(path.fold());
                    versions.extend(self.find_file(&path, None).await?.map(|version| (version.path.clone(), version)));
                }
            }
            copies.extend(ConflictCopy::plan_unit(&self.session.drive, &versions, self.session.timeout).await?);
        }
        Ok(copies)
    }

    async fn find_file(&self, path: &DrivePath, version: Option<u64>) -> Result<Option<VersionInfo>> {
        let info = allow_missing(self.session.get_version(path, version).await)?;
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
