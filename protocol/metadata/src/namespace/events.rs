//! Streams visible versions with their paths.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_core::entry::Entry;
use meshdrive_core::ids::{DirectoryId, FileKey};
use meshdrive_core::interface::{Consistency, DEFAULT_TIMEOUT, DriveError, DriveResult, DriveStream, VersionInfo};
use meshdrive_core::path::{DrivePath, fold_name};

use crate::gossip::{ReadPolicy, Visibility};
use crate::namespace::errors::convert_read_error;
use crate::namespace::resolution::{Component, Directory};
use crate::namespace::{FileVersion, Namespace};

/// The search for a directory can miss it while it is being moved.
const MAX_PATH_ATTEMPTS: usize = 3;
/// The mean time between the attempts to narrow a watcher that covers more than the directory of its prefix.
const NARROWING_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Delivery {
    Events,
    Hints,
}

fn build_gap_error() -> DriveError {
    let detail = "the stream would omit a version: the subscriber or this peer fell behind, or content is unavailable";
    DriveError::Overloaded(format!("{detail}; subscribe and list again"))
}

impl Namespace {
    /// Streams each version that becomes visible after this call, if its folded path starts with the folded `prefix`,
    /// now or when it was saved. The stream ends with an error rather than omit one.
    pub async fn subscribe_events(self: &Arc<Self>, prefix: &str) -> DriveResult<DriveStream<VersionInfo>> {
        Ok(self.describe_versions(self.watch_prefix(prefix, Delivery::Events).await?, prefix, Delivery::Events))
    }

    /// As [`Self::subscribe_events`], but it raises no read watermark, and omits the versions that a later version or
    /// the move of a directory has made obsolete.
    pub async fn subscribe_hints(self: &Arc<Self>, prefix: &str) -> DriveResult<DriveStream<VersionInfo>> {
        Ok(self.describe_versions(self.watch_prefix(prefix, Delivery::Hints).await?, prefix, Delivery::Hints))
    }

    /// As [`Self::subscribe_hints`], for the records that acquire or release the lease of an existing file.
    pub async fn subscribe_lease_hints(self: &Arc<Self>, prefix: &str) -> DriveResult<DriveStream<VersionInfo>> {
        // A laptop receives those records only for a tree that it watches.
        let watch = self.watch_prefix(prefix, Delivery::Hints).await?.try_filter(|_| std::future::ready(false));
        let versions = stream::select(watch, self.open_versions(self.metadata_reader.watch_leases()));
        Ok(self.describe_versions(versions.boxed(), prefix, Delivery::Hints))
    }

    fn describe_versions(
        self: &Arc<Self>,
        versions: DriveStream<FileVersion>,
        prefix: &str,
        delivery: Delivery,
    ) -> DriveStream<VersionInfo> {
        let (namespace, prefix) = (self.clone(), Arc::<str>::from(fold_name(prefix)));
        let events = versions.try_filter_map(move |version| {
            let (namespace, prefix) = (namespace.clone(), prefix.clone());
            async move {
                let event = namespace.describe_event(&version).await?;
                let mut event = event.filter(|info| info.path.fold().starts_with(&*prefix));
                if delivery == Delivery::Events && event.is_none() {
                    event = namespace.describe_moved_event(&version, &prefix).await?;
                }
                if delivery == Delivery::Events && event.is_some() {
                    // A raised read watermark ends the fallback to a pinned version, so only a delivered event raises it.
                    namespace.metadata_reader.record_event(version.file_key, &version.entry);
                }
                Ok(event)
            }
        });
        let events = events.chain(stream::iter([Err(build_gap_error())])).boxed();
        // It ends at the first error.
        stream::try_unfold(events, async |mut events| Ok(events.try_next().await?.map(|event| (event, events)))).boxed()
    }

    /// Returns `None` if no path leads to the directory of `version`.
    async fn describe_event(&self, version: &FileVersion) -> DriveResult<Option<VersionInfo>> {
        let policy = ReadPolicy::new(Consistency::Local, DEFAULT_TIMEOUT);
        for _ in 0..MAX_PATH_ATTEMPTS {
            if let Some(parent) = self.find_directory_path(version.file_key.directory, policy).await? {
                return Ok(Some(self.describe_version(&parent, version)));
            }
        }
        Ok(None)
    }

    /// Describes `version`, which is not below `prefix` now, at the path at which it was saved, if that is.
    ///
    /// It fails if another directory has taken that path, since the consumer would apply the event to a file in there.
    async fn describe_moved_event(&self, version: &FileVersion, prefix: &str) -> DriveResult<Option<VersionInfo>> {
        let policy =
            ReadPolicy { visibility: Visibility::Peek, ..ReadPolicy::new(Consistency::Local, DEFAULT_TIMEOUT) };
        let parent = self.metadata_reader.find_saved_parent(version.file_key, &version.entry, policy).await;
        let parent: DrivePath = parent.map_err(convert_read_error)?.ok_or_else(build_gap_error)?.parse()?;
        let event = self.describe_version(&parent, version);
        if !event.path.fold().starts_with(prefix) {
            return Ok(None);
        }
        let directory = Directory::find_last(&self.resolve_path(&parent, policy).await?);
        let is_replaced = directory.is_some_and(|directory| directory.id != version.file_key.directory);
        if is_replaced { Err(build_gap_error()) } else { Ok(Some(event)) }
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

    /// Streams at least the versions below `prefix`, whichever directory is there at the time. It raises no read
    /// watermark.
    async fn watch_prefix(self: &Arc<Self>, prefix: &str, delivery: Delivery) -> DriveResult<DriveStream<FileVersion>> {
        let path = &prefix.rsplit_once('/').and_then(|(parent, _)| parent.parse().ok()).unwrap_or_default();
        let watch_path = async |directory, path_keys| {
            let prefix = (delivery == Delivery::Events).then(|| fold_name(prefix));
            let watcher =
                self.metadata_reader.add_watcher(directory, path_keys, prefix, Visibility::Peek, DEFAULT_TIMEOUT);
            let (index, entries) = watcher.await.map_err(convert_read_error)?;
            if DrivePath::iterate_names(path).next().is_some() {
                self.environment.spawn(self.clone().follow_path(index, DrivePath::clone(path)));
            }
            DriveResult::Ok(self.open_versions(entries))
        };
        let (path_keys, directories) = self.resolve_directories(path).await?;
        let versions = watch_path(directories.last().copied().unwrap_or(DirectoryId::ROOT), path_keys.clone()).await?;
        // The watch notices only the moves that arrive after it has begun.
        if self.resolve_directories(path).await? == (path_keys, directories) {
            return Ok(versions);
        }
        watch_path(DirectoryId::ROOT, Vec::new()).await
    }

    /// Keeps the watcher `index` at the deepest existing directory of `path`, until its stream ends. A move widens it to
    /// the whole drive, and it begins above a directory that is missing.
    async fn follow_path(self: Arc<Self>, index: u64, path: DrivePath) {
        let policy =
            ReadPolicy { visibility: Visibility::Peek, ..ReadPolicy::new(Consistency::Local, DEFAULT_TIMEOUT) };
        let mut final_tree = None;
        loop {
            self.environment.sleep(self.environment.generate_jitter(NARROWING_INTERVAL)).await;
            let Some((_, tree)) = self.metadata_reader.feed.get_watcher_trees(index) else { return };
            if final_tree != Some(tree)
                && let Ok((path_keys, directories)) = self.read_directories(&path, policy).await
            {
                self.metadata_reader.narrow_watcher(index, &path_keys, &directories).await;
                final_tree = directories.last().copied().filter(|_| directories.len() == path.iterate_names().count());
            }
        }
    }

    /// Returns the logs and the IDs of the existing directories on `path`.
    pub async fn resolve_directories(&self, path: &DrivePath) -> DriveResult<(Vec<FileKey>, Vec<DirectoryId>)> {
        self.read_directories(path, ReadPolicy::new(Consistency::Local, DEFAULT_TIMEOUT)).await
    }

    async fn read_directories(
        &self,
        path: &DrivePath,
        policy: ReadPolicy,
    ) -> DriveResult<(Vec<FileKey>, Vec<DirectoryId>)> {
        let components = self.resolve_path(path, policy).await?;
        let describe_component =
            |component: &Component| Some((component.location.file_key, component.get_directory_id()?));
        Ok(components.iter().map_while(describe_component).unzip())
    }

    fn open_versions(self: &Arc<Self>, entries: BoxStream<'static, (FileKey, Entry)>) -> DriveStream<FileVersion> {
        let (namespace, context) = (self.clone(), self.metadata_reader.context.clone());
        let entries = entries.filter(move |(file_key, _)| std::future::ready(!context.is_hidden(*file_key)));
        let versions = entries.map(move |(file_key, entry)| namespace.open_any_version(file_key, entry, ""));
        versions.try_filter(|version| std::future::ready(!version.is_damaged)).boxed()
    }
}
