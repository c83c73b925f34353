//! Recognizes an older copy that was moved back to its path, after an editor has replaced it by a new file.
//!
//! No metadata survives such a save. So the content is compared, but only where an older copy is known to exist.

use std::path::Path;

use anyhow::Result;
use indicatif::ProgressBar;
use meshdrive_client::Verdict;
use meshdrive_core::interface::FileKind;

use super::Uploader;
use crate::base_versions::BaseVersion;
use crate::session::allow_missing;
use crate::transfer::local_content::LocalContent;
use crate::transfer::local_tree::UploadItem;

impl Uploader<'_> {
    /// Returns whether `content`, which is not in the fetched file, is an edit of a version from before `base`.
    pub(super) async fn rests_on_earlier_copy(
        &self,
        item: &UploadItem,
        content: &LocalContent,
        base: &BaseVersion,
    ) -> Result<bool> {
        let origin = self.records.get_origin(&item.local_path)?;
        let Some(origin) = origin.filter(|origin| {
            origin.etag == base.etag && origin.has_earlier_copy && !origin.describes_file(&item.local_path)
        }) else {
            return Ok(false);
        };
        let newest = allow_missing(self.session.get_version(&item.remote_path, None).await)?;
        let Some(newest) = newest.filter(|newest| newest.kind == FileKind::File) else { return Ok(false) };
        let verdict = Verdict::new(newest, Vec::new(), origin.earlier_etags);
        let (drive, mut body) = (&self.session.drive, content.create_body(&ProgressBar::hidden()));
        Ok(verdict.plan_conflict_copy(drive, &item.remote_path, &mut body, self.session.timeout).await?.is_some())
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
