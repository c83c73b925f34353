//! Operations on files and directories.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::BoxStream;

use crate::ids::FileKey;
use crate::interface::{
    Body, ChangeFilter, ChangeList, Consistency, DirectoryPage, DriveError, DriveResult, DriveSpace, FileContent,
    FileId, FileRead, FileSetPart, HistoryPage, LeaseGrant, LeaseHolder, MoveRequest, NameFilter, PageRequest,
    PinStatus, ReadOptions, SearchResult, TreeMark, TreeUsage, VersionInfo, VersionRef, VersionStatus, WriteMode,
    WriteOptions,
};
use crate::path::DrivePath;

/// A fallible stream. An error is its last item.
pub type DriveStream<T> = BoxStream<'static, DriveResult<T>>;

/// The files of one drive, as one peer sees them. Every `timeout` is the longest wait without progress.
#[async_trait]
pub trait Drive: Send + Sync {
    /// Describes the file or directory at `path`. The root is a directory at version 0.
    async fn get_info(&self, path: &DrivePath, options: ReadOptions) -> DriveResult<VersionInfo>;

    /// Opens one version of the file at `path`.
    async fn open_file(&self, path: &DrivePath, options: ReadOptions) -> DriveResult<Arc<dyn FileReader>>;

    /// Reads `range` of a version that the caller has been shown, as [`FileReader::read_range`] does. Fails with
    /// [`DriveError::NotFound`] if its path no longer leads to its file.
    async fn read_version(
        &self,
        info: &VersionInfo,
        range: Range<u64>,
        timeout: Duration,
    ) -> DriveResult<DriveStream<Bytes>> {
        // The etag fixes the content, so the peer need not have caught up.
        let (consistency, version) = (Consistency::Offline, Some(info.version));
        let reader =
            self.open_file(&info.path, ReadOptions { consistency, version, timeout, ..Default::default() }).await?;
        if reader.get_info().etag != info.etag {
            let detail = format!("version {} of {} is gone: a directory above it was moved", info.version, info.path);
            return Err(DriveError::NotFound { detail, version: None });
        }
        reader.read_range(range, timeout).await
    }

    /// Reads up to [`crate::interface::MAX_BULK_READ_FILES`] small versions with few requests.
    ///
    /// The result has `None` for each file that is too long, or that one attempt has not delivered. An ordinary read
    /// then fetches it, or reports the cause.
    async fn read_files(&self, files: &[FileRead], timeout: Duration) -> DriveResult<Vec<Option<FileContent>>>;

    /// Tries to bring the content of up to [`crate::interface::MAX_BULK_READ_FILES`] versions into the peer's cache.
    ///
    /// It is no read: the client gets nothing, and the peer records no possession. It ignores the files that it cannot fetch.
    async fn prefetch_files(&self, files: &[FileRead], timeout: Duration) -> DriveResult<()>;

    /// Saves a new version of the file at `path`, and creates missing parent directories.
    async fn write_file(
        &self,
        path: &DrivePath,
        mode: WriteMode,
        body: Body,
        options: WriteOptions,
    ) -> DriveResult<VersionInfo>;

    /// Saves several files as one. Each part's body is read to its end before the next part is requested.
    ///
    /// `options` gives the idempotency key and the timeout; bases, leases and attributes come from each part.
    async fn write_file_set(
        &self,
        parts: DriveStream<FileSetPart>,
        options: WriteOptions,
    ) -> DriveResult<Vec<VersionInfo>>;

    /// Saves `version` of the file `source` at `path`, with its attributes. It needs `options.base_etag` if a file is
    /// there. It sends no content, unless the drive key has rotated since that version.
    async fn copy_version(
        &self,
        path: &DrivePath,
        source: FileKey,
        version: u64,
        options: WriteOptions,
    ) -> DriveResult<VersionInfo>;

    /// Saves a version of the file or directory at `path` that differs only in `options.attributes`.
    async fn set_attributes(&self, path: &DrivePath, options: WriteOptions) -> DriveResult<VersionInfo>;

    /// Deletes the file at `path`. It needs `options.base_etag`.
    async fn delete_file(&self, path: &DrivePath, options: WriteOptions) -> DriveResult<VersionInfo>;

    /// Renames a file or directory atomically, and returns the new version of `request.to`.
    ///
    /// `options` gives the idempotency key and the timeout; bases and leases come from `request`.
    async fn move_entry(&self, request: MoveRequest, options: WriteOptions) -> DriveResult<VersionInfo>;

    /// Creates the directory at `path` and its missing parents. An existing directory is returned unchanged.
    async fn create_directory(&self, path: &DrivePath, options: WriteOptions) -> DriveResult<VersionInfo>;

    /// Removes the empty directory at `path`.
    async fn remove_directory(&self, path: &DrivePath, options: WriteOptions) -> DriveResult<VersionInfo>;

    /// Marks the directory at `path`, so that a listing at or below it can tell each write that begins after this call.
    /// It adds no version. The root directory of the drive or of a volume cannot be marked.
    async fn mark_directory(&self, path: &DrivePath, timeout: Duration) -> DriveResult<TreeMark>;

    /// Returns one page of the directory at `path`. Names are sorted within a page, but not across pages.
    async fn list_directory(
        &self,
        path: &DrivePath,
        page: PageRequest,
        options: ReadOptions,
    ) -> DriveResult<DirectoryPage>;

    /// Returns one page of the versions of `path`, by default oldest first.
    async fn list_history(&self, path: &DrivePath, page: PageRequest, options: ReadOptions)
    -> DriveResult<HistoryPage>;

    /// Returns one page of the entries below the directory `path` that match `filter`, from a server's catalog.
    ///
    /// It fails if no catalog answers, and for a read that is `offline`, of the past or of pinned versions.
    async fn query_names(
        &self,
        path: &DrivePath,
        filter: NameFilter,
        page: PageRequest,
        options: ReadOptions,
    ) -> DriveResult<SearchResult>;

    /// Returns the newest `limit` versions below the directory `path` that match `filter`. It fails as
    /// [`Self::query_names`] does.
    async fn query_changes(
        &self,
        path: &DrivePath,
        filter: ChangeFilter,
        limit: usize,
        options: ReadOptions,
    ) -> DriveResult<ChangeList>;

    /// Returns the totals of the file or tree at `path`, from a server's catalog.
    async fn get_usage(&self, path: &DrivePath, timeout: Duration) -> DriveResult<TreeUsage>;

    /// Asks a quorum for the path that the directory of `file_id` has now. That file need not have a version.
    async fn locate_file(&self, file_id: FileId, timeout: Duration) -> DriveResult<DrivePath>;

    /// Returns whether the drive has `version`, which a restore from backups or a recovery may have undone.
    ///
    /// It asks a quorum unless this peer has that version or a descendant.
    async fn get_version_status(&self, version: VersionRef, timeout: Duration) -> DriveResult<VersionStatus>;

    /// Acquires the write lease of `path` for `ttl`, also where no file exists yet.
    async fn acquire_lease(&self, path: &DrivePath, ttl: Duration, options: WriteOptions) -> DriveResult<LeaseGrant>;

    /// Extends the lease with `lease_epoch` by its original lifetime.
    async fn renew_lease(&self, path: &DrivePath, lease_epoch: u64, timeout: Duration) -> DriveResult<LeaseGrant>;

    /// Ends the lease with `lease_epoch`.
    async fn release_lease(&self, path: &DrivePath, lease_epoch: u64, timeout: Duration) -> DriveResult<()>;

    /// Like [`Self::release_lease`]. On a peer, a retry with the idempotency key in `options` gets the first result.
    async fn release_lease_once(&self, path: &DrivePath, lease_epoch: u64, options: WriteOptions) -> DriveResult<()> {
        self.release_lease(path, lease_epoch, options.timeout).await
    }

    /// Asks a quorum who holds the lease of `path` now.
    async fn get_lease_holder(&self, path: &DrivePath, timeout: Duration) -> DriveResult<Option<LeaseHolder>>;

    /// Keeps the file or directory tree at `path` on this peer, also one that does not exist yet.
    async fn add_pin(&self, path: &DrivePath) -> DriveResult<PinStatus>;

    /// Removes the pin of `path`.
    async fn remove_pin(&self, path: &DrivePath) -> DriveResult<()>;

    /// Returns each pin with its progress.
    async fn list_pins(&self) -> DriveResult<Vec<PinStatus>>;

    /// Returns the space of the drive, as the servers last reported it.
    async fn get_space(&self) -> DriveResult<DriveSpace>;

    /// Streams each version that is exposed here after this call returns, if its folded path starts with the folded
    /// text `prefix`. A subscriber that falls too far behind gets [`DriveError::Overloaded`].
    async fn subscribe_events(&self, prefix: &str) -> DriveResult<DriveStream<VersionInfo>>;

    /// Streams the files below `prefix` whose lease may have been acquired or released. A hint can be lost, and none
    /// reports an expiry.
    async fn subscribe_lease_hints(&self, prefix: &str) -> DriveResult<DriveStream<VersionInfo>>;

    /// As [`Self::subscribe_events`], for invalidating a cache. A hint does not count as a read: a later read may return
    /// an older version, as it does until a pin has downloaded the new one.
    async fn subscribe_hints(&self, prefix: &str) -> DriveResult<DriveStream<VersionInfo>>;
}

/// One version of one file.
#[async_trait]
pub trait FileReader: Send + Sync {
    /// Describes the version.
    fn get_info(&self) -> &VersionInfo;

    /// Waits until every byte of `range`, clipped to the file's size, is on this peer and verified, then streams them.
    async fn read_range(&self, range: Range<u64>, timeout: Duration) -> DriveResult<DriveStream<Bytes>>;

    /// Like [`Self::read_range`], but waits only for the start of `range`, and needs no space for all of it. The stream
    /// ends with an error if a later part cannot be fetched.
    async fn stream_range(&self, range: Range<u64>, timeout: Duration) -> DriveResult<DriveStream<Bytes>>;

    /// Returns a reader of the older, pinned version that the same read may get if this one cannot be fetched.
    fn open_fallback(&self) -> Option<Arc<dyn FileReader>> {
        None
    }
}
