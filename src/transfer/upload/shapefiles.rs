//! Gives the parts of a shapefile one base, also when a command names only some of them.

use anyhow::{Context, Result};
use meshdrive_client::advance_base;
use meshdrive_client::shapefile::{FIRST_INDEX_PART, MAIN_PART, PartName};
use meshdrive_core::interface::{DriveError, FileKind};

use super::{BasePolicy, Upload, Uploader};
use crate::copy_records::ContentDigest;
use crate::session::{Session, allow_missing};
use crate::transfer::local_content::LocalContent;
use crate::transfer::local_tree::UploadItem;
use crate::transfer::sidecars::list_shapefile_parts;

impl Uploader<'_> {
    /// Fails if `upload` is a part of a shapefile, and the local copy of a part that is not in `uploads` is stale.
    ///
    /// An unedited copy does not count if `upload` was transferred after the newer version of that part was saved.
    pub(super) async fn check_other_parts(&self, upload: &Upload<'_>, uploads: &[Upload<'_>]) -> Result<()> {
        let (UploadItem { local_path, remote_path, .. }, Session { drive, timeout, .. }) = (upload.item, self.session);
        let name = PartName::parse(remote_path).filter(|_| matches!(self.policy, BasePolicy::Remembered));
        let Some(name) = name else { return Ok(()) };
        let parts = list_shapefile_parts(&name.create_path(MAIN_PART), local_path);
        if !parts[MAIN_PART].1.is_file() {
            return Ok(());
        }
        for (path, part_local_path) in &parts[..FIRST_INDEX_PART] {
            if uploads.iter().any(|upload| upload.item.remote_path.fold() == path.fold()) || !part_local_path.is_file()
            {
                continue;
            }
            let Some(base) = self.bases.get_base(path, part_local_path)? else { continue };
            let current = allow_missing(self.session.get_replaced_version(path).await).context(path.clone())?;
            let Some(current) = current.filter(|current| current.kind == FileKind::File && current.etag != base.etag)
            else {
                continue;
            };
            let content = LocalContent::open(part_local_path, false).await?;
            let hash = content.compute_hash().await?.into();
            let digest = ContentDigest { size: content.get_size(), hash, is_symlink: false };
            let is_unedited = base.content_hash == digest.hash;
            // A concurrent `put` may have saved that copy, and not recorded its base yet.
            let is_known = is_unedited && self.records.get_presence_time(local_path)? > Some(current.saved_ns)
                || self.has_content(&current, digest).await?;
            let refusal = DriveError::StaleVersion(Some(Box::new(current)));
            if !is_known && !advance_base(drive, &mut Some(base.etag), &refusal, *timeout).await {
                return Err(refusal).with_context(|| format!("the same shapefile's {path}"));
            }
        }
        Ok(())
    }
}
