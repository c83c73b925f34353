//! The route of each [`Drive`] method.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use eventsource_stream::{Event, Eventsource};
use futures::{StreamExt, stream};
use jiff::{SignedDuration, Timestamp};
use meshdrive_core::ids::FileKey;
use meshdrive_core::interface::{
    Body, ChangeFilter, ChangeList, DirectoryPage, Drive, DriveError, DriveResult, DriveSpace, DriveStream,
    FileContent, FileId, FileKind, FileRead, FileReader, FileSetPart, HistoryPage, LeaseGrant, LeaseHolder,
    MoveRequest, NameFilter, PageRequest, PinStatus, ReadOptions, SearchResult, TreeMark, TreeUsage, VersionInfo,
    VersionRef, VersionStatus, WriteMode, WriteOptions,
};
use meshdrive_core::path::DrivePath;
use reqwest::Method;

use crate::call::{Call, create_lost_reply_error};
use crate::reader::HttpFileReader;
use crate::request_body::{encode_edit, encode_file_set};
use crate::wire::{
    BULK_READ_ROUTE, ChangeQuery, ERROR_EVENT, EmptyReply, EventQuery, FileLocation, LeaseQuery, LeaseState, MarkReply,
    PatchQuery, PinList, ProblemDetails, RestoreQuery, SearchQuery, VersionList, VersionQuery, VersionStatusReply,
    WalkQuery, decode_contents,
};
use crate::{HttpDrive, POSSESSION_ROUTE, PossessionQuery};

#[async_trait]
impl Drive for HttpDrive {
    async fn get_info(&self, path: &DrivePath, options: ReadOptions) -> DriveResult<VersionInfo> {
        Call::for_path(self, Method::GET, "info", path).with_read_options(options).receive_json().await
    }

    async fn open_file(&self, path: &DrivePath, options: ReadOptions) -> DriveResult<Arc<dyn FileReader>> {
        let info = self.get_info(path, options).await?;
        if info.kind == FileKind::Directory {
            return Err(DriveError::PathConflict(format!("{:?} is a directory, not a file", path.as_str())));
        }
        Ok(Arc::new(HttpFileReader {
            peer: self.clone(),
            info,
            at: options.at,
            file_key: options.file_key,
            is_explicit_version: options.version.is_some() || options.at.is_some(),
        }))
    }

    async fn read_version(
        &self,
        info: &VersionInfo,
        range: Range<u64>,
        timeout: Duration,
    ) -> DriveResult<DriveStream<Bytes>> {
        self.open_version(info.clone()).read_range(range, timeout).await
    }

    async fn read_files(&self, files: &[FileRead], timeout: Duration) -> DriveResult<Vec<Option<FileContent>>> {
        let call = Call::new(self, Method::GET, BULK_READ_ROUTE).with_json(&files).with_timeout(timeout);
        let contents =
            decode_contents(call.receive_bytes().await?.into()).filter(|contents| contents.len() == files.len());
        contents.ok_or_else(|| create_lost_reply_error(self, false, "the reply to a bulk read is malformed"))
    }

    async fn prefetch_files(&self, files: &[FileRead], timeout: Duration) -> DriveResult<()> {
        let call = Call::new(self, Method::POST, BULK_READ_ROUTE).with_json(&files).with_timeout(timeout);
        call.receive_json::<EmptyReply>().await.map(drop)
    }

    async fn write_file(
        &self,
        path: &DrivePath,
        mode: WriteMode,
        body: Body,
        options: WriteOptions,
    ) -> DriveResult<VersionInfo> {
        let create_call = |method, collection| Call::for_path(self, method, collection, path);
        let call = match mode {
            WriteMode::Replace => create_call(Method::PUT, "files").with_body(body),
            WriteMode::Append => create_call(Method::POST, "files").with_body(body),
            WriteMode::Patch { offset } => {
                create_call(Method::PATCH, "files").with_query(&PatchQuery { offset: Some(offset) }).with_body(body)
            }
            WriteMode::Edit { ranges, size } => {
                create_call(Method::POST, "edits").with_body(encode_edit(&ranges, size, body))
            }
            WriteMode::Restore { version } => {
                create_call(Method::POST, "restores").with_query(&VersionQuery { version, file_id: None })
            }
        };
        call.with_write_options(options)?.receive_json().await
    }

    async fn write_file_set(
        &self,
        parts: DriveStream<FileSetPart>,
        options: WriteOptions,
    ) -> DriveResult<Vec<VersionInfo>> {
        let call = Call::new(self, Method::POST, "/v1/file-sets").with_body(encode_file_set(parts));
        Ok(call.with_write_options(options)?.receive_json::<VersionList>().await?.versions)
    }

    async fn copy_version(
        &self,
        path: &DrivePath,
        source: FileKey,
        version: u64,
        options: WriteOptions,
    ) -> DriveResult<VersionInfo> {
        let query = RestoreQuery { version, file_id: Some(FileId(source)), source_etag: options.source_etag };
        let call = Call::for_path(self, Method::POST, "restores", path).with_query(&query);
        call.with_write_options(options)?.receive_json().await
    }

    async fn set_attributes(&self, path: &DrivePath, options: WriteOptions) -> DriveResult<VersionInfo> {
        Call::for_path(self, Method::PATCH, "info", path).with_write_options(options)?.receive_json().await
    }

    async fn delete_file(&self, path: &DrivePath, options: WriteOptions) -> DriveResult<VersionInfo> {
        Call::for_path(self, Method::DELETE, "files", path).with_write_options(options)?.receive_json().await
    }

    async fn move_entry(&self, request: MoveRequest, options: WriteOptions) -> DriveResult<VersionInfo> {
        let call = Call::new(self, Method::POST, "/v1/moves").with_json(&request);
        let attributes = options.attributes.select_for_move();
        let options = WriteOptions { lease_epoch: None, releases_lease: false, attributes, ..options };
        call.with_write_options(options)?.receive_json().await
    }

    async fn create_directory(&self, path: &DrivePath, options: WriteOptions) -> DriveResult<VersionInfo> {
        Call::for_path(self, Method::PUT, "dirs", path).with_write_options(options)?.receive_json().await
    }

    async fn remove_directory(&self, path: &DrivePath, options: WriteOptions) -> DriveResult<VersionInfo> {
        Call::for_path(self, Method::DELETE, "dirs", path).with_write_options(options)?.receive_json().await
    }

    async fn mark_directory(&self, path: &DrivePath, timeout: Duration) -> DriveResult<TreeMark> {
        let call = Call::for_path(self, Method::POST, "marks", path).with_timeout(timeout);
        Ok(call.receive_json::<MarkReply>().await?.mark)
    }

    async fn list_directory(
        &self,
        path: &DrivePath,
        page: PageRequest,
        options: ReadOptions,
    ) -> DriveResult<DirectoryPage> {
        Call::for_path(self, Method::GET, "dirs", path).with_page(page).with_read_options(options).receive_json().await
    }

    async fn list_history(
        &self,
        path: &DrivePath,
        page: PageRequest,
        options: ReadOptions,
    ) -> DriveResult<HistoryPage> {
        let call = Call::for_path(self, Method::GET, "history", path);
        call.with_page(page).with_read_options(options).receive_json().await
    }

    async fn query_names(
        &self,
        path: &DrivePath,
        filter: NameFilter,
        page: PageRequest,
        options: ReadOptions,
    ) -> DriveResult<SearchResult> {
        let query = SearchQuery { pattern: filter.pattern.into(), conflicts: filter.is_conflict.then_some(true) };
        let call = Call::for_path(self, Method::GET, "trees", path).with_query(&query);
        call.with_query(&WalkQuery { walk: Some(false) })
            .with_page(page)
            .with_read_options(options)
            .receive_json()
            .await
    }

    async fn query_changes(
        &self,
        path: &DrivePath,
        filter: ChangeFilter,
        limit: usize,
        options: ReadOptions,
    ) -> DriveResult<ChangeList> {
        let since =
            filter.since_ns.map(|time_ns| (Timestamp::UNIX_EPOCH + SignedDuration::from_nanos(time_ns)).to_string());
        let page = PageRequest { cursor: filter.cursor.map(|cursor| cursor.to_string()), limit: Some(limit) };
        let call = Call::for_path(self, Method::GET, "changes", path)
            .with_query(&ChangeQuery { member: filter.member, since });
        call.with_query(&WalkQuery { walk: Some(false) })
            .with_page(page)
            .with_read_options(options)
            .receive_json()
            .await
    }

    async fn get_usage(&self, path: &DrivePath, timeout: Duration) -> DriveResult<TreeUsage> {
        Call::for_path(self, Method::GET, "usage", path).with_timeout(timeout).receive_json().await
    }

    async fn locate_file(&self, file_id: FileId, timeout: Duration) -> DriveResult<DrivePath> {
        let call = Call::new(self, Method::GET, &format!("/v1/locations/{file_id}"));
        Ok(call.with_timeout(timeout).receive_json::<FileLocation>().await?.directory)
    }

    async fn get_version_status(&self, version: VersionRef, timeout: Duration) -> DriveResult<VersionStatus> {
        let call = Call::new(self, Method::GET, "/v1/version-status").with_query(&version);
        Ok(call.with_timeout(timeout).receive_json::<VersionStatusReply>().await?.status)
    }

    async fn acquire_lease(&self, path: &DrivePath, ttl: Duration, options: WriteOptions) -> DriveResult<LeaseGrant> {
        let query = LeaseQuery { ttl_ms: Some(u64::try_from(ttl.as_millis()).unwrap_or(u64::MAX)) };
        let call = Call::for_path(self, Method::POST, "leases", path).with_query(&query);
        call.with_write_options(options)?.receive_json().await
    }

    async fn renew_lease(&self, path: &DrivePath, lease_epoch: u64, timeout: Duration) -> DriveResult<LeaseGrant> {
        let options = WriteOptions { lease_epoch: Some(lease_epoch), timeout, ..WriteOptions::default() };
        Call::for_path(self, Method::PUT, "leases", path).with_write_options(options)?.receive_json().await
    }

    async fn release_lease(&self, path: &DrivePath, lease_epoch: u64, timeout: Duration) -> DriveResult<()> {
        let options = WriteOptions { lease_epoch: Some(lease_epoch), timeout, ..WriteOptions::default() };
        let call = Call::for_path(self, Method::DELETE, "leases", path).with_write_options(options)?;
        call.receive_json::<EmptyReply>().await.map(drop)
    }

    async fn get_lease_holder(&self, path: &DrivePath, timeout: Duration) -> DriveResult<Option<LeaseHolder>> {
        let call = Call::for_path(self, Method::GET, "leases", path).with_timeout(timeout);
        Ok(call.receive_json::<LeaseState>().await?.holder)
    }

    async fn add_pin(&self, path: &DrivePath) -> DriveResult<PinStatus> {
        Call::for_path(self, Method::PUT, "pins", path).receive_json().await
    }

    async fn remove_pin(&self, path: &DrivePath) -> DriveResult<()> {
        Call::for_path(self, Method::DELETE, "pins", path).receive_json::<EmptyReply>().await.map(drop)
    }

    async fn list_pins(&self) -> DriveResult<Vec<PinStatus>> {
        Ok(Call::new(self, Method::GET, "/v1/pins").receive_json::<PinList>().await?.pins)
    }

    async fn get_space(&self) -> DriveResult<DriveSpace> {
        Call::new(self, Method::GET, "/v1/space").receive_json().await
    }

    async fn subscribe_events(&self, prefix: &str) -> DriveResult<DriveStream<VersionInfo>> {
        self.stream_events(EventQuery { prefix: Some(prefix.to_owned()), hints: None, leases: None }).await
    }

    async fn subscribe_lease_hints(&self, prefix: &str) -> DriveResult<DriveStream<VersionInfo>> {
        self.stream_events(EventQuery { prefix: Some(prefix.to_owned()), hints: None, leases: Some(true) }).await
    }

    async fn subscribe_hints(&self, prefix: &str) -> DriveResult<DriveStream<VersionInfo>> {
        self.stream_events(EventQuery { prefix: Some(prefix.to_owned()), hints: Some(true), leases: None }).await
    }
}

impl HttpDrive {
    async fn stream_events(&self, query: EventQuery) -> DriveResult<DriveStream<VersionInfo>> {
        let call = Call::new(self, Method::GET, "/v1/events").with_query(&query);
        let events = call.receive_response().await?.bytes_stream().eventsource().boxed();
        // The stream has no regular end, so a subscriber learns that it may have missed versions.
        let interruption = create_lost_reply_error(self, false, "the event stream was interrupted");
        let versions = stream::try_unfold((events, interruption), |(mut events, interruption)| async move {
            match events.next().await.and_then(|event| decode_event(&event.ok()?)) {
                Some(info) => Ok(Some((info?, (events, interruption)))),
                None => Err(interruption),
            }
        });
        Ok(versions.boxed())
    }
}

fn decode_event(event: &Event) -> Option<DriveResult<VersionInfo>> {
    if event.event == ERROR_EVENT {
        serde_json::from_str::<ProblemDetails>(&event.data).ok()?.into_error().map(Err)
    } else {
        serde_json::from_str(&event.data).ok().map(Ok)
    }
}

impl HttpDrive {
    /// Calls [`crate::PossessionStore::find_older_version`] on the peer.
    pub async fn find_possession(&self, query: &PossessionQuery) -> DriveResult<Option<String>> {
        let call = Call::new(self, Method::GET, POSSESSION_ROUTE).with_json(query);
        call.receive_json().await
    }
}
