//! Streams exposed versions with their paths.

use std::sync::Arc;

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_core::entry::Entry;
use meshdrive_core::ids::{DirectoryId, FileKey};
use meshdrive_core::path::{MAX_PATH_BYTES, fold_name};
use meshdrive_drive::{Consistency, DEFAULT_TIMEOUT, DriveError, DrivePath, DriveResult, DriveStream, VersionInfo};
use meshdrive_gossip::{Exposure, ReadPolicy};

use crate::errors::convert_read_error;
use crate::{FileVersion, Namespace};

impl Namespace {
    /// Streams each version that is exposed after this call, if its folded path starts with the folded `prefix`.
    pub async fn subscribe_events(self: &Arc<Self>, prefix: &str) -> DriveResult<DriveStream<VersionInfo>> {
        let directory_path = prefix.rsplit_once('/').and_then(|(parent, _)| parent.parse().ok()).unwrap_or_default();
        let versions = self.watch_path(&directory_path).await?;
        let (namespace, prefix) = (self.clone(), Arc::<str>::from(fold_name(prefix)));
        let events = versions.try_filter_map(move |version| {
            let (namespace, prefix) = (namespace.clone(), prefix.clone());
            async move {
                let parent = namespace.find_directory_path(version.file_key.directory).await?;
                let event = parent.map(|parent| namespace.describe_version(&parent, &version));
                let event = event.filter(|info| info.path.fold().starts_with(&*prefix));
                // A raised floor ends the fallback to a pinned version, so only a delivered event raises it.
                Ok(event.inspect(|_| namespace.catalog.record_shown(version.file_key, version.entry)))
            }
        });
        let overflow =
            DriveError::Overloaded("the subscriber fell too far behind, or this peer lost its servers".to_owned());
        Ok(events.chain(stream::iter([Err(overflow)])).boxed())
    }

    /// Streams each version below `directory` that is exposed after this call. It ends if the consumer lags too far.
    pub async fn watch_tree(
        self: &Arc<Self>,
        directory: DirectoryId,
        exposure: Exposure,
    ) -> DriveResult<DriveStream<FileVersion>> {
        let entries =
            self.catalog.watch_tree(directory, exposure, DEFAULT_TIMEOUT).await.map_err(convert_read_error)?;
        Ok(self.open_versions(entries))
    }

    /// Streams at least the versions below `path`, whichever directory is there at the time. It raises no floor.
    async fn watch_path(self: &Arc<Self>, path: &DrivePath) -> DriveResult<DriveStream<FileVersion>> {
        let (path_keys, directory) = self.resolve_directories(path).await?;
        let entries = self.catalog.watch_path(directory, path_keys.clone(), Exposure::Peek, DEFAULT_TIMEOUT).await;
        let versions = self.open_versions(entries.map_err(convert_read_error)?);
        // The watch notices only the moves that arrive after it has begun.
        if self.resolve_directories(path).await? == (path_keys, directory) {
            return Ok(versions);
        }
        self.watch_tree(DirectoryId::ROOT, Exposure::Peek).await
    }

    /// Returns the logs of the existing directories on `path`, and the deepest of those directories.
    async fn resolve_directories(&self, path: &DrivePath) -> DriveResult<(Vec<FileKey>, DirectoryId)> {
        let components = self.resolve_path(path, ReadPolicy::new(Consistency::Local, DEFAULT_TIMEOUT)).await?;
        let (path_keys, mut directories): (Vec<_>, Vec<_>) = components
            .iter()
            .map_while(|component| Some((component.location.file_key, component.get_directory_id()?)))
            .unzip();
        Ok((path_keys, directories.pop().unwrap_or(DirectoryId::ROOT)))
    }

    fn open_versions(self: &Arc<Self>, entries: BoxStream<'static, (FileKey, Entry)>) -> DriveStream<FileVersion> {
        let namespace = self.clone();
        entries.map(move |(file_key, entry)| namespace.open_version(file_key, entry)).boxed()
    }

    /// Returns `None` if no valid path leads to `directory_id`.
    async fn find_directory_path(&self, mut directory_id: DirectoryId) -> DriveResult<Option<DrivePath>> {
        let policy = ReadPolicy::new(Consistency::Local, DEFAULT_TIMEOUT);
        let mut names = Vec::new();
        while directory_id != DirectoryId::ROOT && names.len() < MAX_PATH_BYTES {
            let Some(directory) = self.find_directory(directory_id, policy).await? else { return Ok(None) };
            names.push(directory.manifest.name);
            directory_id = directory.file_key.directory;
        }
        names.reverse();
        Ok(names.join("/").parse().ok())
    }
}
