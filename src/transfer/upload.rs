//! Saving local files on the version that each was fetched as.

use std::path::PathBuf;

use anyhow::Result;
use futures::{StreamExt, stream};
use indicatif::ProgressBar;
use meshdrive_client::retry_write;
use meshdrive_drive::{Drive, DrivePath, FileSetPart, ReadOptions, VersionInfo, WriteMode, WriteOptions};

use super::batch::{Outcome, acquire_transfer_slot};
use super::local_content::LocalContent;
use crate::base_versions::{BaseVersion, BaseVersionStore};
use crate::session::{Session, allow_missing};

/// A local file or symbolic link, and where to save it.
#[derive(Clone)]
pub struct UploadItem {
    /// Canonical, except for its last name.
    pub local_path: PathBuf,
    pub remote_path: DrivePath,
    pub is_symlink: bool,
}

/// Which version an upload replaces.
#[derive(Clone, Copy)]
pub enum BasePolicy {
    /// The one that the local copy was fetched or last saved as; none for a new file.
    Remembered,
    /// The one that the user names.
    Version(u64),
    /// Whichever is newest.
    Newest,
}

pub struct Uploader<'a> {
    pub session: &'a Session,
    pub bases: BaseVersionStore,
    pub policy: BasePolicy,
    pub progress: ProgressBar,
}

impl Uploader<'_> {
    /// Saves one file.
    pub async fn upload_file(&self, item: &UploadItem) -> Result<VersionInfo> {
        let content = LocalContent::open(&item.local_path, item.is_symlink).await?;
        self.save_content(item, &content, self.select_base(item, &content).await?).await
    }

    /// Saves one file, unless it has not changed since it was fetched or saved.
    pub async fn upload_if_changed(&self, item: &UploadItem) -> Result<Outcome> {
        let content = LocalContent::open(&item.local_path, item.is_symlink).await?;
        let _slot = acquire_transfer_slot(content.get_size()).await;
        let base_etag = self.select_base(item, &content).await?;
        if self.is_unchanged(item, &content, base_etag.as_ref()).await? {
            return Ok(Outcome::Unchanged);
        }
        Ok(Outcome::Changed(Box::new(self.save_content(item, &content, base_etag).await?)))
    }

    async fn save_content(
        &self,
        item: &UploadItem,
        content: &LocalContent,
        base_etag: Option<String>,
    ) -> Result<VersionInfo> {
        let options = self.session.create_write_options(&item.remote_path, base_etag);
        let saved = retry_write(WriteOptions { attributes: content.attributes, ..options }, |options| {
            let body = content.create_body(&self.progress);
            self.session.drive.write_file(&item.remote_path, WriteMode::Replace, body, options)
        })
        .await?;
        self.remember_base(item, content, &saved).await?;
        Ok(saved)
    }

    /// Saves all `items` or none.
    pub async fn upload_file_set(&self, items: &[UploadItem]) -> Result<Vec<VersionInfo>> {
        let mut parts = Vec::new();
        for item in items {
            let content = LocalContent::open(&item.local_path, item.is_symlink).await?;
            let options = self.session.create_write_options(&item.remote_path, self.select_base(item, &content).await?);
            parts.push((item.remote_path.clone(), options, content));
        }
        let options = WriteOptions { timeout: self.session.timeout, ..WriteOptions::default() };
        let versions = retry_write(options, |options| {
            let progress = self.progress.clone();
            let parts = stream::iter(parts.clone()).map(move |(path, options, content)| {
                let WriteOptions { base_etag, lease_epoch, .. } = options;
                let (attributes, body) = (content.attributes, content.create_body(&progress));
                Ok(FileSetPart { path, base_etag, lease_epoch, attributes, body })
            });
            self.session.drive.write_file_set(parts.boxed(), options)
        })
        .await?;
        for ((item, (_, _, content)), saved) in items.iter().zip(&parts).zip(&versions) {
            self.remember_base(item, content, saved).await?;
        }
        Ok(versions)
    }

    async fn select_base(&self, item: &UploadItem, content: &LocalContent) -> Result<Option<String>> {
        let path = &item.remote_path;
        Ok(match self.policy {
            BasePolicy::Remembered if content.is_pipe => None,
            BasePolicy::Remembered => self.bases.get_base(path, &item.local_path)?.map(|base| base.etag),
            BasePolicy::Version(version) => Some(self.session.get_version(path, Some(version)).await?.etag),
            BasePolicy::Newest => allow_missing(self.session.get_version(path, None).await)?.map(|info| info.etag),
        })
    }

    /// Returns whether the local copy still equals its base, and the drive still has the file.
    async fn is_unchanged(
        &self,
        item: &UploadItem,
        content: &LocalContent,
        base_etag: Option<&String>,
    ) -> Result<bool> {
        let base = self.bases.get_base(&item.remote_path, &item.local_path)?;
        let Some(base) = base.filter(|base| Some(&base.etag) == base_etag) else { return Ok(false) };
        let options = ReadOptions { timeout: self.session.timeout, ..ReadOptions::default() };
        Ok(content.compute_hash().await? == base.content_hash
            && allow_missing(self.session.drive.get_info(&item.remote_path, options).await)?.is_some())
    }

    async fn remember_base(&self, item: &UploadItem, content: &LocalContent, saved: &VersionInfo) -> Result<()> {
        let base = BaseVersion { etag: saved.etag.clone(), content_hash: content.compute_hash().await? };
        self.bases.set_base(&item.remote_path, &item.local_path, &base)
    }
}
