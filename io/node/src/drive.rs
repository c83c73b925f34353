//! Adds metrics, and errors that users can act on, to the [`Drive`] of the services.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use meshdrive_core::ids::FileKey;
use meshdrive_core::interface::{
    Body, ChangeFilter, ChangeList, DirectoryPage, Drive, DriveError, DriveResult, DriveSpace, DriveStream,
    FileContent, FileId, FileRead, FileReader, FileSetPart, HistoryPage, LeaseGrant, LeaseHolder, MoveRequest,
    NameFilter, PageRequest, PinStatus, ReadOptions, SearchResult, TreeMark, TreeUsage, VersionInfo, VersionRef,
    VersionStatus, WriteMode, WriteOptions,
};
use meshdrive_core::path::DrivePath;

use crate::Node;
use crate::explanations::{LOCK_OUTCOME, READ_OUTCOME, REQUEST_OUTCOME, WRITE_OUTCOME};

#[async_trait]
impl Drive for Node {
    async fn get_info(&self, path: &DrivePath, options: ReadOptions) -> DriveResult<VersionInfo> {
        self.explain_result(self.services.get_info(path, options).await, READ_OUTCOME)
    }

    async fn open_file(&self, path: &DrivePath, options: ReadOptions) -> DriveResult<Arc<dyn FileReader>> {
        let reader = self.explain_result(self.open_pinned_file(path, options).await, READ_OUTCOME)?;
        Ok(self.explain_read_errors(reader))
    }

    async fn read_files(&self, files: &[FileRead], timeout: Duration) -> DriveResult<Vec<Option<FileContent>>> {
        self.services.read_files(files, timeout).await
    }

    async fn prefetch_files(&self, files: &[FileRead], timeout: Duration) -> DriveResult<()> {
        self.services.prefetch_files(files, timeout).await
    }

    async fn write_file(
        &self,
        path: &DrivePath,
        mode: WriteMode,
        body: Body,
        options: WriteOptions,
    ) -> DriveResult<VersionInfo> {
        let (length, save) = (body.length, pin!(self.services.write_file(path, mode, body, options)));
        self.explain_result(self.save_metrics.time_save(length, save).await, WRITE_OUTCOME)
    }

    async fn write_file_set(
        &self,
        parts: DriveStream<FileSetPart>,
        options: WriteOptions,
    ) -> DriveResult<Vec<VersionInfo>> {
        let save = pin!(self.services.write_file_set(parts, options));
        self.explain_result(self.save_metrics.time_save(None, save).await, WRITE_OUTCOME)
    }

    async fn copy_version(
        &self,
        path: &DrivePath,
        source: FileKey,
        version: u64,
        options: WriteOptions,
    ) -> DriveResult<VersionInfo> {
        self.explain_result(self.services.copy_version(path, source, version, options).await, WRITE_OUTCOME)
    }

    async fn set_attributes(&self, path: &DrivePath, options: WriteOptions) -> DriveResult<VersionInfo> {
        self.explain_result(self.services.set_attributes(path, options).await, WRITE_OUTCOME)
    }

    async fn delete_file(&self, path: &DrivePath, options: WriteOptions) -> DriveResult<VersionInfo> {
        self.explain_result(self.services.delete_file(path, options).await, WRITE_OUTCOME)
    }

    async fn move_entry(&self, request: MoveRequest, options: WriteOptions) -> DriveResult<VersionInfo> {
        self.explain_result(self.services.move_entry(request, options).await, WRITE_OUTCOME)
    }

    async fn create_directory(&self, path: &DrivePath, options: WriteOptions) -> DriveResult<VersionInfo> {
        self.explain_result(self.services.create_directory(path, options).await, WRITE_OUTCOME)
    }

    async fn remove_directory(&self, path: &DrivePath, options: WriteOptions) -> DriveResult<VersionInfo> {
        self.explain_result(self.services.remove_directory(path, options).await, WRITE_OUTCOME)
    }

    async fn mark_directory(&self, path: &DrivePath, timeout: Duration) -> DriveResult<TreeMark> {
        self.explain_result(self.services.mark_directory(path, timeout).await, WRITE_OUTCOME)
    }

    async fn list_directory(
        &self,
        path: &DrivePath,
        page: PageRequest,
        options: ReadOptions,
    ) -> DriveResult<DirectoryPage> {
        self.explain_result(self.services.list_directory(path, page, options).await, READ_OUTCOME)
    }

    async fn list_history(
        &self,
        path: &DrivePath,
        page: PageRequest,
        options: ReadOptions,
    ) -> DriveResult<HistoryPage> {
        self.explain_result(self.services.list_history(path, page, options).await, READ_OUTCOME)
    }

    async fn query_names(
        &self,
        path: &DrivePath,
        filter: NameFilter,
        page: PageRequest,
        options: ReadOptions,
    ) -> DriveResult<SearchResult> {
        self.explain_result(self.services.query_names(path, filter, page, options).await, READ_OUTCOME)
    }

    async fn query_changes(
        &self,
        path: &DrivePath,
        filter: ChangeFilter,
        limit: usize,
        options: ReadOptions,
    ) -> DriveResult<ChangeList> {
        self.explain_result(self.services.query_changes(path, filter, limit, options).await, READ_OUTCOME)
    }

    async fn get_usage(&self, path: &DrivePath, timeout: Duration) -> DriveResult<TreeUsage> {
        self.explain_result(self.services.get_usage(path, timeout).await, READ_OUTCOME)
    }

    async fn locate_file(&self, file_id: FileId, timeout: Duration) -> DriveResult<DrivePath> {
        self.explain_result(self.services.locate_file(file_id, timeout).await, READ_OUTCOME)
    }

    async fn get_version_status(&self, version: VersionRef, timeout: Duration) -> DriveResult<VersionStatus> {
        self.explain_result(self.services.get_version_status(version, timeout).await, READ_OUTCOME)
    }

    async fn acquire_lease(&self, path: &DrivePath, ttl: Duration, options: WriteOptions) -> DriveResult<LeaseGrant> {
        self.explain_result(self.services.acquire_lease(path, ttl, options).await, LOCK_OUTCOME)
    }

    async fn renew_lease(&self, path: &DrivePath, lease_epoch: u64, timeout: Duration) -> DriveResult<LeaseGrant> {
        self.explain_result(self.services.renew_lease(path, lease_epoch, timeout).await, REQUEST_OUTCOME)
    }

    async fn release_lease(&self, path: &DrivePath, lease_epoch: u64, timeout: Duration) -> DriveResult<()> {
        self.explain_result(self.services.release_lease(path, lease_epoch, timeout).await, REQUEST_OUTCOME)
    }

    async fn release_lease_once(&self, path: &DrivePath, lease_epoch: u64, options: WriteOptions) -> DriveResult<()> {
        self.explain_result(self.services.release_lease_once(path, lease_epoch, options).await, REQUEST_OUTCOME)
    }

    async fn get_lease_holder(&self, path: &DrivePath, timeout: Duration) -> DriveResult<Option<LeaseHolder>> {
        self.explain_result(self.services.get_lease_holder(path, timeout).await, READ_OUTCOME)
    }

    async fn add_pin(&self, path: &DrivePath) -> DriveResult<PinStatus> {
        self.change_pins(self.pins.add_pin(path)).await
    }

    async fn remove_pin(&self, path: &DrivePath) -> DriveResult<()> {
        self.change_pins(self.pins.remove_pin(path)).await
    }

    async fn list_pins(&self) -> DriveResult<Vec<PinStatus>> {
        self.services.list_pins().await
    }

    async fn get_space(&self) -> DriveResult<DriveSpace> {
        let space = self.usage.get_totals().await.and_then(|totals| totals.space);
        space.ok_or_else(|| DriveError::Unavailable("the servers have not reported their free space yet".to_owned()))
    }

    async fn subscribe_events(&self, prefix: &str) -> DriveResult<DriveStream<VersionInfo>> {
        self.services.subscribe_events(prefix).await
    }

    async fn subscribe_lease_hints(&self, prefix: &str) -> DriveResult<DriveStream<VersionInfo>> {
        self.services.subscribe_lease_hints(prefix).await
    }

    async fn subscribe_hints(&self, prefix: &str) -> DriveResult<DriveStream<VersionInfo>> {
        self.services.subscribe_hints(prefix).await
    }
}
