//! Streams visible versions with their paths.

use std::sync::Arc;

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_core::entry::Entry;
use meshdrive_core::ids::{DirectoryId, FileKey};
use meshdrive_core::interface::{Consistency, DEFAULT_TIMEOUT, DriveError, DriveResult, DriveStream, VersionInfo};
use meshdrive_core::path::{DrivePath, fold_name};

use crate::gossip::{ReadPolicy, Visibility};
use crate::namespace::errors::convert_read_error;
use crate::namespace::resolution::Component;
use crate::namespace::{FileVersion, Namespace};

impl Namespace {
    /// Streams each version that becomes visible after this call, if its folded path starts with the folded `prefix`.
    pub async fn subscribe_events(self: &Arc<Self>, prefix: &str) -> DriveResult<DriveStream<VersionInfo>> {
        Ok(self.describe_versions(self.watch_prefix(prefix).await?, prefix, Visibility::Newest))
    }

    /// As [`Self::subscribe_events`], but it raises no read watermark.
    pub async fn subscribe_hints(self: &Arc<Self>, prefix: &str) -> DriveResult<DriveStream<VersionInfo>> {
        Ok(self.describe_versions(self.watch_prefix(prefix).await?, prefix, Visibility::Peek))
    }

    /// As [`Self::subscribe_hints`], for the records that acquire or release the lease of an existing file.
    pub async fn subscribe_lease_hints(self: &Arc<Self>, prefix: &str) -> DriveResult<DriveStream<VersionInfo>> {
        // A laptop receives those records only for a tree that it watches.
        let watch = self.watch_prefix(prefix).await?.try_filter(|_| std::future::ready(false));
        let versions = stream::select(watch, self.open_versions(self.metadata_reader.watch_leases()));
        Ok(self.describe_versions(versions.boxed(), prefix, Visibility::Peek))
    }

    async fn watch_prefix(self: &Arc<Self>, prefix: &str) -> DriveResult<DriveStream<FileVersion>> {
        self.watch_path(&prefix.rsplit_once('/').and_then(|(parent, _)| parent.parse().ok()).unwrap_or_default()).await
    }

    fn describe_versions(
        self: &Arc<Self>,
        versions: DriveStream<FileVersion>,
        prefix: &str,
        visibility: Visibility,
    ) -> DriveStream<VersionInfo> {
        let (namespace, prefix) = (self.clone(), Arc::<str>::from(fold_name(prefix)));
        let events = versions.try_filter_map(move |version| {
            let (namespace, prefix) = (namespace.clone(), prefix.clone());
            async move {
                let parent = namespace
                    .find_directory_path(
                        version.file_key.directory,
                        ReadPolicy::new(Consistency::Local, DEFAULT_TIMEOUT),
                    )
                    .await?;
                let event = parent.map(|parent| namespace.describe_version(&parent, &version));
                let event = event.filter(|info| info.path.fold().starts_with(&*prefix));
                // A raised read watermark ends the fallback to a pinned version, so only a delivered event raises it.
                if event.is_some() && visibility != Visibility::Peek {
                    namespace.metadata_reader.record_returned(version.file_key, version.entry);
                }
                Ok(event)
            }
        });
        let overflow =
            DriveError::Overloaded("the subscriber fell too far behind, or this peer lost its servers".to_owned());
        events.chain(stream::iter([Err(overflow)])).boxed()
    }

    /// Streams each version below `directory` that becomes visible after this call. It ends if the consumer lags too
    /// far.
    pub async fn watch_tree(
        self: &Arc<Self>,
        directory: DirectoryId,
        visibility: Visibility,
    ) -> DriveResult<DriveStream<FileVersion>> {
        let entries = self
            .metadata_reader
            .watch_tree(directory, visibility, DEFAULT_TIMEOUT)
            .await
            .map_err(convert_read_error)?;
        Ok(self.open_versions(entries))
    }

    /// Streams at least the versions below `path`, whichever directory is there at the time. It raises no read
    /// watermark.
    async fn watch_path(self: &Arc<Self>, path: &DrivePath) -> DriveResult<DriveStream<FileVersion>> {
        let (path_keys, directories) = self.resolve_directories(path).await?;
        let directory = directories.last().copied().unwrap_or(DirectoryId::ROOT);
        let entries =
            self.metadata_reader.watch_path(directory, path_keys.clone(), Visibility::Peek, DEFAULT_TIMEOUT).await;
        let versions = self.open_versions(entries.map_err(convert_read_error)?);
        // The watch notices only the moves that arrive after it has begun.
        if self.resolve_directories(path).await? == (path_keys, directories) {
            return Ok(versions);
        }
        self.watch_tree(DirectoryId::ROOT, Visibility::Peek).await
    }

    /// Returns the logs and the IDs of the existing directories on `path`.
    pub async fn resolve_directories(&self, path: &DrivePath) -> DriveResult<(Vec<FileKey>, Vec<DirectoryId>)> {
        let components = self.resolve_path(path, ReadPolicy::new(Consistency::Local, DEFAULT_TIMEOUT)).await?;
        let describe_component =
            |component: &Component| Some((component.location.file_key, component.get_directory_id()?));
        Ok(components.iter().map_while(describe_component).unzip())
    }

    fn open_versions(self: &Arc<Self>, entries: BoxStream<'static, (FileKey, Entry)>) -> DriveStream<FileVersion> {
        let namespace = self.clone();
        let versions = entries.map(move |(file_key, entry)| namespace.open_any_version(file_key, entry, ""));
        versions.try_filter(|version| std::future::ready(!version.is_damaged)).boxed()
    }
}
