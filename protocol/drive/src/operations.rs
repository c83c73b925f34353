//! Routes each [`Drive`] operation to the component that performs it.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt};
use meshdrive_consensus::admission::PermitError;
use meshdrive_core::ids::FileKey;
use meshdrive_core::interface::{
    Body, ChangeFilter, ChangeList, Consistency, DirectoryPage, Drive, DriveError, DriveResult, DriveSpace,
    DriveStream, FileContent, FileId, FileRead, FileReader, FileSetPart, HistoryPage, LeaseGrant, LeaseHolder,
    MoveRequest, NameFilter, PageRequest, PinStatus, ReadOptions, SearchResult, TreeMark, TreeUsage, VersionInfo,
    VersionRef, VersionStatus, WriteMode, WriteOptions,
};
use meshdrive_core::path::DrivePath;

use crate::Services;

impl Services {
    /// Withholds `result` until the versions that it names are durable here, so that no read after a crash is older.
    async fn finish_reply<T>(&self, result: DriveResult<T>) -> DriveResult<T> {
        self.namespace.sync_watermarks().await;
        result
    }

    /// Finishes a write to `path`. No later read shows a tree that was replaced before the state in `result`.
    async fn finish_save(&self, path: &DrivePath, result: DriveResult<VersionInfo>) -> DriveResult<VersionInfo> {
        self.pins.record_reply(path, &result);
        self.finish_reply(result).await
    }
}

/// A catalog has only the newest state of the drive.
fn check_catalog_options(options: ReadOptions) -> DriveResult<()> {
    if options.consistency == Consistency::Offline || options.at.is_some() || options.prefer_pinned {
        let detail = "a catalog answers no request with at, prefer_pinned or the consistency offline";
        return Err(DriveError::InvalidRequest(detail.to_owned()));
    }
    Ok(())
}

impl Services {
    /// Every write runs through this, so that it is admitted, and no loss of access denies one that has taken effect.
    async fn run_write<T, F: Future<Output = DriveResult<T>>>(
        &self,
        path: Option<&DrivePath>,
        options: WriteOptions,
        write: impl FnOnce(WriteOptions) -> F,
    ) -> DriveResult<T> {
        let directory = path.and_then(|path| path.as_str().rsplit_once('/')).map_or("", |(directory, _)| directory);
        let start_version = self.roster.get_roster().version;
        let (admission, timeout) = (&self.consensus.proposer.write_admission, options.timeout);
        let result =
            admission.run_write(directory, timeout, |timeout| write(WriteOptions { timeout, ..options })).await;
        let result = result.map_err(|error| match error {
            PermitError::Overload | PermitError::Timeout(_) => DriveError::Overloaded(error.to_string()),
            PermitError::NoReply(_) => DriveError::Unavailable(error.to_string()),
        })?;
        self.namespace.qualify_refusal(start_version, result)
    }
}

#[async_trait]
impl Drive for Services {
    async fn get_info(&self, path: &DrivePath, options: ReadOptions) -> DriveResult<VersionInfo> {
        if let Some(result) = self.describe_previous_version(path, options) {
            return self.finish_reply(result).await;
        }
        let result = self.namespace.describe_path(path, options.into(), self.build_read_policy(path, options)).await;
        self.pins.record_read(path, options, &result, std::slice::from_ref);
        self.finish_reply(result).await
    }

    async fn open_file(&self, path: &DrivePath, options: ReadOptions) -> DriveResult<Arc<dyn FileReader>> {
        self.open_pinned_file(path, options).await
    }

    async fn read_files(&self, files: &[FileRead], timeout: Duration) -> DriveResult<Vec<Option<FileContent>>> {
        self.finish_reply(self.read_small_files(files, timeout).await).await
    }

    async fn prefetch_files(&self, files: &[FileRead], timeout: Duration) -> DriveResult<()> {
        self.cache_files(files, timeout).await
    }

    async fn write_file(
        &self,
        path: &DrivePath,
        mode: WriteMode,
        body: Body,
        options: WriteOptions,
    ) -> DriveResult<VersionInfo> {
        self.finish_save(
            path,
            self.run_write(Some(path), options, |options| self.saver.save_file(path, mode, body, options)).await,
        )
        .await
    }

    async fn write_file_set(
        &self,
        parts: DriveStream<FileSetPart>,
        options: WriteOptions,
    ) -> DriveResult<Vec<VersionInfo>> {
        let result = self.run_write(None, options, |options| self.saver.save_file_set(parts, options)).await;
        let versions = match &result {
            Ok(saved) => saved.as_slice(),
            Err(DriveError::StaleVersion(Some(current)) | DriveError::PreconditionRequired(current)) => {
                std::slice::from_ref(&**current)
            }
            Err(_) => &[],
        };
        versions.iter().for_each(|version| _ = self.pins.record_observation(&version.path));
        self.finish_reply(result).await
    }

    async fn copy_version(
        &self,
        path: &DrivePath,
        source: FileKey,
        version: u64,
        options: WriteOptions,
    ) -> DriveResult<VersionInfo> {
        self.finish_save(
            path,
            self.run_write(Some(path), options, |options| self.namespace.save_copy(path, source, version, options))
                .await,
        )
        .await
    }

    async fn set_attributes(&self, path: &DrivePath, options: WriteOptions) -> DriveResult<VersionInfo> {
        self.finish_save(
            path,
            self.run_write(Some(path), options, |options| self.namespace.set_attributes(path, options)).await,
        )
        .await
    }

    async fn delete_file(&self, path: &DrivePath, options: WriteOptions) -> DriveResult<VersionInfo> {
        self.finish_save(
            path,
            self.run_write(Some(path), options, |options| self.namespace.delete_file(path, options)).await,
        )
        .await
    }

    async fn move_entry(&self, request: MoveRequest, options: WriteOptions) -> DriveResult<VersionInfo> {
        let (source, destination) = (request.from.clone(), request.to.clone());
        let result =
            self.run_write(Some(&destination), options, |options| self.namespace.move_entry(request, options)).await;
        self.pins.record_reply(&source, &result);
        self.finish_save(&destination, result).await
    }

    async fn create_directory(&self, path: &DrivePath, options: WriteOptions) -> DriveResult<VersionInfo> {
        self.finish_save(
            path,
            self.run_write(Some(path), options, |options| self.namespace.create_directory(path, options)).await,
        )
        .await
    }

    async fn remove_directory(&self, path: &DrivePath, options: WriteOptions) -> DriveResult<VersionInfo> {
        self.finish_save(
            path,
            self.run_write(Some(path), options, |options| self.namespace.remove_directory(path, options)).await,
        )
        .await
    }

    async fn mark_directory(&self, path: &DrivePath, timeout: Duration) -> DriveResult<TreeMark> {
        let options = WriteOptions { timeout, ..WriteOptions::default() };
        self.run_write(Some(path), options, |options| self.namespace.mark_directory(path, options.timeout)).await
    }

    async fn list_directory(
        &self,
        path: &DrivePath,
        page: PageRequest,
        options: ReadOptions,
    ) -> DriveResult<DirectoryPage> {
        self.finish_reply(self.list_pinned_directory(path, &page, options).await).await
    }

    async fn list_history(
        &self,
        path: &DrivePath,
        page: PageRequest,
        options: ReadOptions,
    ) -> DriveResult<HistoryPage> {
        self.check_history_read(path, options)?;
        let policy = self.build_read_policy(path, options);
        let result = self.namespace.list_history(path, &page, options.into(), policy).await;
        self.pins.record_read(path, options, &result, |history| &history.versions);
        self.finish_reply(result).await
    }

    async fn query_names(
        &self,
        path: &DrivePath,
        filter: NameFilter,
        page: PageRequest,
        options: ReadOptions,
    ) -> DriveResult<SearchResult> {
        check_catalog_options(options)?;
        let result = self.catalog.search_names(path, (filter, options.deleted), &page, options.timeout).await?;
        result.entries.iter().for_each(|listed| _ = self.pins.record_observation(&listed.path));
        self.finish_reply(Ok(result)).await
    }

    async fn query_changes(
        &self,
        path: &DrivePath,
        filter: ChangeFilter,
        limit: usize,
        options: ReadOptions,
    ) -> DriveResult<ChangeList> {
        check_catalog_options(options)?;
        let changes = self.catalog.list_changes(path, filter, limit, options.timeout).await?;
        changes.versions.iter().for_each(|version| _ = self.pins.record_observation(&version.path));
        self.finish_reply(Ok(changes)).await
    }

    async fn get_usage(&self, path: &DrivePath, timeout: Duration) -> DriveResult<TreeUsage> {
        let usage = self.catalog.get_usage(path, timeout).await;
        self.pins.record_reply(path, &usage);
        self.finish_reply(usage).await
    }

    async fn locate_file(&self, file_id: FileId, timeout: Duration) -> DriveResult<DrivePath> {
        let result = self.namespace.locate_file(file_id, timeout).await;
        self.finish_reply(result.inspect(|directory| _ = self.pins.record_observation(directory))).await
    }

    async fn get_version_status(&self, version: VersionRef, timeout: Duration) -> DriveResult<VersionStatus> {
        self.resaver.get_version_status(version, timeout).await
    }

    async fn acquire_lease(&self, path: &DrivePath, ttl: Duration, options: WriteOptions) -> DriveResult<LeaseGrant> {
        let result =
            self.run_write(Some(path), options, |options| self.namespace.acquire_lease(path, ttl, options)).await;
        self.pins.record_reply(path, &result);
        self.finish_reply(result).await
    }

    async fn renew_lease(&self, path: &DrivePath, lease_epoch: u64, timeout: Duration) -> DriveResult<LeaseGrant> {
        self.namespace.renew_lease(path, lease_epoch, timeout).await
    }

    async fn release_lease(&self, path: &DrivePath, lease_epoch: u64, timeout: Duration) -> DriveResult<()> {
        self.namespace.release_lease(path, lease_epoch, timeout).await
    }

    async fn release_lease_once(&self, path: &DrivePath, lease_epoch: u64, options: WriteOptions) -> DriveResult<()> {
        self.namespace.release_lease_once(path, lease_epoch, options).await
    }

    async fn get_lease_holder(&self, path: &DrivePath, timeout: Duration) -> DriveResult<Option<LeaseHolder>> {
        self.namespace.get_lease_holder(path, timeout).await
    }

    async fn add_pin(&self, path: &DrivePath) -> DriveResult<PinStatus> {
        self.pins.add_pin(path).await
    }

    async fn remove_pin(&self, path: &DrivePath) -> DriveResult<()> {
        self.pins.remove_pin(path).await
    }

    async fn list_pins(&self) -> DriveResult<Vec<PinStatus>> {
        Ok(self.pins.list_pins())
    }

    async fn get_space(&self) -> DriveResult<DriveSpace> {
        Err(DriveError::Unavailable("only a node collects the servers' reports of their free space".to_owned()))
    }

    async fn subscribe_events(&self, prefix: &str) -> DriveResult<DriveStream<VersionInfo>> {
        let (pins, namespace) = (self.pins.clone(), self.namespace.clone());
        let record_event = move |version: VersionInfo| {
            let (has_ended_tree, namespace) = (pins.record_observation(&version.path), namespace.clone());
            async move {
                if has_ended_tree {
                    namespace.sync_watermarks().await;
                }
                Ok(version)
            }
        };
        Ok(self.namespace.subscribe_events(prefix).await?.and_then(record_event).boxed())
    }

    async fn subscribe_lease_hints(&self, prefix: &str) -> DriveResult<DriveStream<VersionInfo>> {
        self.namespace.subscribe_lease_hints(prefix).await
    }

    async fn subscribe_hints(&self, prefix: &str) -> DriveResult<DriveStream<VersionInfo>> {
        self.namespace.subscribe_hints(prefix).await
    }
}
