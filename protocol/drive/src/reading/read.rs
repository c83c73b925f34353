//! One read, from the client's path to its bytes.
//!
//! [`Services::open_file`] selects one version. [`FileReader::read_range`] then fetches, verifies and decrypts its content.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::{OptionFuture, join};
use futures::{StreamExt, stream};
use meshdrive_blocks::transfer::BlockService;
use meshdrive_core::environment::Priority;
use meshdrive_core::interface::{DriveError, DriveResult, DriveStream, FileReader, ReadOptions, VersionInfo};
use meshdrive_core::path::DrivePath;
use meshdrive_metadata::gossip::{ReadPolicy, Visibility};
use meshdrive_metadata::namespace::{FileVersion, Namespace};

use super::OpenContent;
use super::budgeted_stream::stream_within_budget;
use super::windowed_stream::{FIRST_WINDOW_BYTES, stream_in_windows};
use crate::Services;

impl Services {
    /// Selects the version of `path` that `options` names, and returns a reader of it. No content is fetched yet.
    pub async fn open_file(&self, path: &DrivePath, options: ReadOptions) -> DriveResult<Arc<dyn FileReader>> {
        let policy = self.build_read_policy(path, options);
        // Each name of the path resolves to the newest version whose key and content this peer can get.
        let selected = self.namespace.select_version(path, options.into(), policy).await;
        // The reply names a version, also as an error, so no read after a crash may return an older one.
        self.namespace.sync_watermarks().await;
        let (version, info) = selected?;
        if !version.is_file() {
            return Err(DriveError::PathConflict(format!("{:?} is a directory, not a file", path.as_str())));
        }
        self.saver.record_read(path, &version);
        let is_explicit_version = options.version.is_some() || options.at.is_some();
        let fallback_policy = (!is_explicit_version).then_some(policy);
        Ok(Arc::new(VersionReader { is_explicit_version, fallback_policy, ..self.build_reader(version, info) }))
    }

    /// Returns how recent the metadata for a read of `path` must be, and whether a pinned version is preferred.
    pub fn build_read_policy(&self, path: &DrivePath, options: ReadOptions) -> ReadPolicy {
        let visibility = if options.prefer_pinned && self.pins.overlaps_path(path) {
            Visibility::Pinned
        } else {
            Visibility::Newest
        };
        ReadPolicy {
            min_version: options.min_version,
            visibility,
            ..ReadPolicy::new(options.consistency, options.timeout)
        }
    }

    /// Returns a reader of the file `version`. With `is_explicit_version`, the client has asked for it by number or time.
    pub fn open_version(
        &self,
        version: FileVersion,
        info: VersionInfo,
        is_explicit_version: bool,
    ) -> Arc<dyn FileReader> {
        Arc::new(VersionReader { is_explicit_version, ..self.build_reader(version, info) })
    }

    fn build_reader(&self, version: FileVersion, info: VersionInfo) -> VersionReader {
        let (namespace, block_service) = (self.namespace.clone(), self.block_service.clone());
        VersionReader { namespace, block_service, version, info, is_explicit_version: false, fallback_policy: None }
    }
}

/// Reads the content of one version.
pub(crate) struct VersionReader {
    pub namespace: Arc<Namespace>,
    pub block_service: Arc<BlockService>,
    pub version: FileVersion,
    pub info: VersionInfo,
    /// Whether the client asked for this version by number. Otherwise `not_found` would say that the file does not exist.
    pub is_explicit_version: bool,
    /// The policy of the read, if it has asked for the newest version.
    pub fallback_policy: Option<ReadPolicy>,
}

#[async_trait]
impl FileReader for VersionReader {
    fn get_info(&self) -> &VersionInfo {
        &self.info
    }

    async fn read_range(&self, range: Range<u64>, timeout: Duration) -> DriveResult<DriveStream<Bytes>> {
        self.namespace.check_not_purged(&self.version)?;
        let range = range.start..range.end.min(self.info.size);
        let includes_last_byte = range.contains(&self.info.size.saturating_sub(1));
        // Every chunk is local and verified before the first byte is returned, so a failure never truncates a reply.
        let stream = match OpenContent::open(&self.block_service, &self.version, Priority::Interactive, timeout) {
            Some(content) if !range.is_empty() => {
                let fetch = content.fetch_range(range.clone(), drop);
                match self.is_explicit_version {
                    true => self.namespace.run_on_past_content(&self.version, timeout, fetch).await?,
                    false => fetch.await?,
                }
                stream_within_budget(&self.block_service, content.tree, range, content.download)
            }
            None if !range.is_empty() => {
                return Err(DriveError::Unavailable(format!(
                    "version {} has a size but no content",
                    self.info.version
                )));
            }
            _ => stream::empty().boxed(),
        };
        // The read watermark is durable. Without the content, a crash would leave no version to read offline.
        let sync_cache = OptionFuture::from(includes_last_byte.then(|| self.block_service.sync_laptop_cache()));
        join(self.namespace.record_delivered(&self.version), sync_cache).await;
        Ok(stream)
    }

    async fn stream_range(&self, range: Range<u64>, timeout: Duration) -> DriveResult<DriveStream<Bytes>> {
        let end = range.end.min(self.info.size);
        let first_end = end.min(range.start.saturating_add(FIRST_WINDOW_BYTES));
        let first_window = self.read_range(range.start..first_end, timeout).await?;
        Ok(first_window
            .chain(stream_in_windows(self.block_service.clone(), &self.version, first_end..end, timeout))
            .boxed())
    }

    fn open_fallback(&self) -> Option<Arc<dyn FileReader>> {
        let (version, info) =
            self.namespace.find_pinned_predecessor(&self.info.path, &self.version, self.fallback_policy?)?;
        let (namespace, block_service) = (self.namespace.clone(), self.block_service.clone());
        Some(Arc::new(Self {
            namespace,
            block_service,
            version,
            info,
            is_explicit_version: false,
            fallback_policy: None,
        }))
    }
}
