//! Reading one version of a file with range requests.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, stream};
use meshdrive_core::ids::FileKey;
use meshdrive_core::interface::{
    Consistency, DEFAULT_TIMEOUT, Drive, DriveError, DriveResult, DriveStream, FileReader, ReadOptions, VersionInfo,
};
use reqwest::{Method, Response, header};

use crate::HttpDrive;
use crate::call::{Call, convert_error, create_lost_reply_error};
use crate::wire::StreamQuery;

/// Names its version and etag in every request, so two ranges never come from different versions.
pub(crate) struct HttpFileReader {
    pub peer: HttpDrive,
    pub info: VersionInfo,
    /// The time at which the path led to this file, unless it does now.
    pub at: Option<i64>,
    /// The file, if the caller named it.
    pub file_key: Option<FileKey>,
    /// Whether the caller chose this version. Otherwise its expiry must not look like a missing file.
    pub is_explicit_version: bool,
}

impl HttpDrive {
    /// Opens a version that the caller has already been shown, without a request.
    pub fn open_version(&self, info: VersionInfo) -> Arc<dyn FileReader> {
        Arc::new(HttpFileReader { peer: self.clone(), info, at: None, file_key: None, is_explicit_version: true })
    }
}

#[async_trait]
impl FileReader for HttpFileReader {
    fn get_info(&self) -> &VersionInfo {
        &self.info
    }

    async fn read_range(&self, range: Range<u64>, timeout: Duration) -> DriveResult<DriveStream<Bytes>> {
        self.read_any_copy(range, None, timeout).await
    }

    async fn stream_range(&self, range: Range<u64>, timeout: Duration) -> DriveResult<DriveStream<Bytes>> {
        self.read_any_copy(range, Some(true), timeout).await
    }
}

impl HttpFileReader {
    /// A purge saves the newest content again and purges the replaced version, whose readers continue on its successor.
    async fn read_any_copy(
        &self,
        range: Range<u64>,
        stream: Option<bool>,
        timeout: Duration,
    ) -> DriveResult<DriveStream<Bytes>> {
        let mut result = self.request_range(range.clone(), StreamQuery { stream }, timeout).await;
        if matches!(result, Err(DriveError::NotFound { .. }))
            && let Some(info) = self.find_successor_with_same_content(timeout).await
        {
            let reader = Self { peer: self.peer.clone(), info, ..*self };
            result = reader.request_range(range, StreamQuery { stream }, timeout).await;
        }
        result.map_err(|error| match error {
            DriveError::StaleVersion(_) => {
                let VersionInfo { path, version, .. } = &self.info;
                let detail = format!("version {version} of {path} is gone: a directory above it was moved");
                DriveError::NotFound { detail, version: None }
            }
            DriveError::NotFound { detail, .. } if !self.is_explicit_version => DriveError::Unavailable(detail),
            error => error,
        })
    }

    /// Returns `None` unless this version has expired since the reader was opened.
    async fn find_successor_with_same_content(&self, timeout: Duration) -> Option<VersionInfo> {
        let find_version = async |version, consistency| {
            let (version, at, file_key) = (Some(version), self.at, self.file_key);
            let options = ReadOptions { consistency, version, at, file_key, timeout, ..ReadOptions::default() };
            self.peer.get_info(&self.info.path, options).await.ok()
        };
        let is_newly_expired = |info: &VersionInfo| info.etag == self.info.etag && info.expired && !self.info.expired;
        let mut info = find_version(self.info.version, Consistency::Offline).await.filter(is_newly_expired)?;
        while info.expired {
            let successor = find_version(info.version + 1, Consistency::Latest).await;
            info = successor.filter(|successor| successor.content_id == info.content_id)?;
        }
        Some(info)
    }

    async fn request_range(
        &self,
        range: Range<u64>,
        query: StreamQuery,
        timeout: Duration,
    ) -> DriveResult<DriveStream<Bytes>> {
        let VersionInfo { path, version, etag, size, .. } = &self.info;
        let range = range.start..range.end.min(*size);
        if range.is_empty() {
            return Ok(stream::empty().boxed());
        }
        // The etag fixes the content, so the peer need not have caught up.
        let consistency = Consistency::Offline;
        let call = Call::for_path(&self.peer, Method::GET, "files", path)
            .with_read_options(ReadOptions {
                consistency,
                version: Some(*version),
                at: self.at,
                file_key: self.file_key,
                timeout,
                ..ReadOptions::default()
            })
            .with_query(&query)
            .with_header(header::IF_MATCH, etag.to_string())
            .with_header(header::RANGE, format!("bytes={}-{}", range.start, range.end - 1));
        Ok(stream_content(self.peer.clone(), call.receive_response().await?, query.stream.is_some(), timeout))
    }
}

/// A streamed reply pauses for as long as the peer's download makes progress, so it ends only if the peer is unresponsive.
fn stream_content(peer: HttpDrive, response: Response, is_streamed: bool, timeout: Duration) -> DriveStream<Bytes> {
    let timeout = timeout.max(DEFAULT_TIMEOUT);
    stream::try_unfold((peer, response), move |(peer, mut response)| async move {
        let stall = async {
            if is_streamed { peer.wait_until_unresponsive(timeout).await } else { tokio::time::sleep(timeout).await }
        };
        let result = tokio::select! {
            biased;
            result = response.chunk() => result.map_err(|error| convert_error(&peer, false, &error)),
            () = stall => Err(create_lost_reply_error(&peer, false, &format!("no byte arrived for {timeout:?}"))),
        };
        Ok(result?.map(|bytes| (bytes, (peer, response))))
    })
    .boxed()
}
