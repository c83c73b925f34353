//! Streams exposed versions with their paths.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_core::ids::DirectoryId;
use meshdrive_core::path::{MAX_PATH_BYTES, fold_name};
use meshdrive_drive::{Consistency, DEFAULT_TIMEOUT, DriveError, DrivePath, DriveResult, DriveStream, VersionInfo};
use meshdrive_gossip::{Exposure, ReadPolicy};

use crate::errors::convert_read_error;
use crate::{FileVersion, Namespace};

impl Namespace {
    /// Streams each version that is exposed after this call, if its folded path starts with the folded `prefix`.
    pub async fn subscribe_events(self: &Arc<Self>, prefix: &str) -> DriveResult<DriveStream<VersionInfo>> {
        // Any directory can be moved to the prefix, so only the root's subtree is certain to cover it.
        let versions = self.watch_tree(DirectoryId::ROOT, Exposure::Newest).await?;
        let (namespace, prefix) = (self.clone(), Arc::<str>::from(fold_name(prefix)));
        let events = versions.try_filter_map(move |version| {
            let (namespace, prefix) = (namespace.clone(), prefix.clone());
            async move {
                let parent = namespace.find_directory_path(version.file_key.directory).await?;
                let event = parent.map(|parent| namespace.describe_version(&parent, &version));
                Ok(event.filter(|info| info.path.fold().starts_with(&*prefix)))
            }
        });
        let overflow = DriveError::Overloaded("the subscriber fell too far behind the events".to_owned());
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
        let namespace = self.clone();
        Ok(entries.map(move |(file_key, entry)| namespace.open_version(file_key, entry)).boxed())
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
