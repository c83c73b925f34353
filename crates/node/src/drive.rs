//! Routes each [`Drive`] operation to the component that performs it.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use meshdrive_drive::{
    Body, DirectoryPage, Drive, DriveError, DrivePath, DriveResult, DriveStream, FileReader, FileSetPart, HistoryPage,
    LeaseGrant, LeaseHolder, MoveRequest, PageRequest, PinStatus, ReadOptions, VersionInfo, WriteMode, WriteOptions,
};
use meshdrive_gossip::{Exposure, ReadPolicy};
use meshdrive_namespace::BaseRule;

use crate::Node;
use crate::reading::VersionReader;

impl Node {
    fn build_read_policy(&self, path: &DrivePath, options: ReadOptions) -> ReadPolicy {
        let exposure =
            if options.prefer_pinned && self.pins.overlaps_path(path) { Exposure::Shown } else { Exposure::Newest };
        ReadPolicy {
            consistency: options.consistency,
            min_version: options.min_version,
            timeout: options.timeout,
            exposure,
        }
    }
}

#[async_trait]
impl Drive for Node {
    async fn get_info(&self, path: &DrivePath, options: ReadOptions) -> DriveResult<VersionInfo> {
        self.namespace.get_info(path, options.version, self.build_read_policy(path, options)).await
    }

    async fn open_file(&self, path: &DrivePath, options: ReadOptions) -> DriveResult<Arc<dyn FileReader>> {
        let (version, info) =
            self.namespace.find_version(path, options.version, self.build_read_policy(path, options)).await?;
        if !version.is_file() {
            return Err(DriveError::PathConflict(format!("{:?} is a directory, not a file", path.as_str())));
        }
        Ok(Arc::new(VersionReader {
            namespace: self.namespace.clone(),
            swarm: self.swarm.clone(),
            version,
            info,
            is_explicit_version: options.version.is_some(),
        }))
    }

    async fn write_file(
        &self,
        path: &DrivePath,
        mode: WriteMode,
        body: Body,
        options: WriteOptions,
    ) -> DriveResult<VersionInfo> {
        self.saver.save_file(path, mode, body, options).await
    }

    async fn write_file_set(
        &self,
        parts: DriveStream<FileSetPart>,
        options: WriteOptions,
    ) -> DriveResult<Vec<VersionInfo>> {
        self.saver.save_file_set(parts, options).await
    }

    async fn set_attributes(&self, path: &DrivePath, options: WriteOptions) -> DriveResult<VersionInfo> {
        self.namespace.begin_write(path, BaseRule::OptionalButExists, options).await?.commit_attributes().await
    }

    async fn delete_file(&self, path: &DrivePath, options: WriteOptions) -> DriveResult<VersionInfo> {
        self.namespace.begin_write(path, BaseRule::Required, options).await?.commit_deletion().await
    }

    async fn move_entry(&self, request: MoveRequest, options: WriteOptions) -> DriveResult<VersionInfo> {
        self.namespace.move_entry(request, options).await
    }

    async fn create_directory(&self, path: &DrivePath, options: WriteOptions) -> DriveResult<VersionInfo> {
        self.namespace.create_directory(path, options).await
    }

    async fn remove_directory(&self, path: &DrivePath, options: WriteOptions) -> DriveResult<VersionInfo> {
        self.namespace.remove_directory(path, options).await
    }

    async fn list_directory(
        &self,
        path: &DrivePath,
        page: PageRequest,
        options: ReadOptions,
    ) -> DriveResult<DirectoryPage> {
        self.namespace.list_directory(path, &page, self.build_read_policy(path, options)).await
    }

    async fn list_history(
        &self,
        path: &DrivePath,
        page: PageRequest,
        options: ReadOptions,
    ) -> DriveResult<HistoryPage> {
        self.namespace.list_history(path, &page, self.build_read_policy(path, options)).await
    }

    async fn acquire_lease(&self, path: &DrivePath, ttl: Duration, options: WriteOptions) -> DriveResult<LeaseGrant> {
        self.namespace.acquire_lease(path, ttl, options).await
    }

    async fn renew_lease(&self, path: &DrivePath, lease_epoch: u64, timeout: Duration) -> DriveResult<LeaseGrant> {
        self.namespace.renew_lease(path, lease_epoch, timeout).await
    }

    async fn release_lease(&self, path: &DrivePath, lease_epoch: u64, timeout: Duration) -> DriveResult<()> {
        self.namespace.release_lease(path, lease_epoch, timeout).await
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

    async fn subscribe_events(&self, prefix: &str) -> DriveResult<DriveStream<VersionInfo>> {
        self.namespace.subscribe_events(prefix).await
    }
}
