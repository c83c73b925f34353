//! One HTTP request, and the meaning of its failure.

use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use meshdrive_core::interface::{
    Body, DEFAULT_TIMEOUT, DriveError, DriveResult, FileId, MoveTracing, PageRequest, ReadOptions, WriteOptions,
};
use meshdrive_core::path::DrivePath;
use reqwest::{Method, RequestBuilder, Response, header};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::HttpDrive;
use crate::request_body::withhold_until_complete;
use crate::retry::SENT_BYTES;
use crate::wire::{PageQuery, ProblemDetails, ReadQuery, TimeoutQuery, WriteHeaders, encode_path};

/// A request under construction.
pub struct Call<'a> {
    peer: &'a HttpDrive,
    request: RequestBuilder,
    is_write: bool,
    timeout: Duration,
    /// The upload stops when this is dropped, so that a refused write does not send the rest of its body.
    upload_guard: Arc<()>,
}

impl<'a> Call<'a> {
    pub fn new(peer: &'a HttpDrive, method: Method, route: &str) -> Self {
        Self {
            peer,
            is_write: !method.is_safe(),
            request: peer.build_request(method, route),
            timeout: DEFAULT_TIMEOUT,
            upload_guard: Arc::default(),
        }
    }

    /// Addresses `/v1/<collection>/<path>`.
    pub fn for_path(peer: &'a HttpDrive, method: Method, collection: &str, path: &DrivePath) -> Self {
        Self::new(peer, method, &format!("/v1/{collection}/{}", encode_path(path)))
    }

    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    pub fn with_query(self, query: &impl Serialize) -> Self {
        Self { request: self.request.query(query), ..self }
    }

    pub fn with_header(self, name: header::HeaderName, value: String) -> Self {
        Self { request: self.request.header(name, value), ..self }
    }

    pub fn with_json(self, value: &impl Serialize) -> Self {
        Self { request: self.request.json(value), ..self }
    }

    pub fn with_body(mut self, body: Body) -> Self {
        // A request of length 0 would be complete before its stream has ended, so it is sent in chunked encoding.
        if let Some(length @ 1..) = body.length {
            self = self.with_header(header::CONTENT_LENGTH, length.to_string());
        }
        let upload_guard = Arc::downgrade(&self.upload_guard);
        let frames = withhold_until_complete(body).map(move |frame| match upload_guard.upgrade() {
            Some(_) => frame,
            None => Err(DriveError::Unavailable("the call has ended".to_owned())),
        });
        let sent_bytes = SENT_BYTES.try_with(Arc::clone).unwrap_or_default();
        let frames = frames.inspect_ok(move |frame| _ = sent_bytes.fetch_add(frame.len() as u64, Ordering::Relaxed));
        Self { request: self.request.body(reqwest::Body::wrap_stream(frames)), ..self }
    }

    pub fn with_page(self, PageRequest { cursor, limit }: PageRequest) -> Self {
        self.with_query(&PageQuery { cursor, limit })
    }

    pub fn with_read_options(self, options: ReadOptions) -> Self {
        let ReadOptions { consistency, version, min_version, prefer_pinned, at, deleted, timeout, .. } = options;
        let query = ReadQuery {
            consistency: Some(consistency),
            version,
            min_version: Some(min_version),
            prefer_pinned: Some(prefer_pinned),
            at: at.map(|time_ns| (jiff::Timestamp::UNIX_EPOCH + jiff::SignedDuration::from_nanos(time_ns)).to_string()),
            deleted: deleted.then_some(true),
            file_id: options.file_key.map(FileId),
            moves: Some(options.moves).filter(|&moves| moves != MoveTracing::Ignore),
            newest_first: options.newest_first.then_some(true),
            mark: options.mark,
        };
        self.with_query(&query).with_timeout(timeout)
    }

    pub fn with_write_options(self, options: WriteOptions) -> DriveResult<Self> {
        let timeout = options.timeout;
        Ok(Self { request: self.request.headers(WriteHeaders::from(options).encode()?), timeout, ..self })
    }

    /// Sends the request and waits for a successful status line.
    pub async fn receive_response(self) -> DriveResult<Response> {
        let Self { peer, request, is_write, timeout, upload_guard: _upload_guard } = self;
        let timeout_ms = Some(u64::try_from(timeout.as_millis()).unwrap_or(u64::MAX));
        let start_time = tokio::time::Instant::now();
        let response = tokio::select! {
            response = request.query(&TimeoutQuery { timeout_ms }).send() => response,
            () = peer.wait_until_unresponsive(timeout) => {
                return Err(create_lost_reply_error(peer, is_write, "it stopped answering"));
            }
        };
        let response = response.map_err(|error| convert_error(peer, is_write, &error))?;
        let status = response.status();
        tracing::trace!(url = %response.url(), is_write, %status, duration = ?start_time.elapsed(), "called the peer");
        if status.is_success() {
            return Ok(response);
        }
        let error = read_json(peer, is_write, timeout, response).await.ok().and_then(ProblemDetails::into_error);
        Err(error.unwrap_or_else(|| create_lost_reply_error(peer, is_write, &format!("unrecognized error {status}"))))
    }

    /// Sends a request without a streamed body, and returns the body of the reply.
    pub async fn receive_bytes(self) -> DriveResult<Vec<u8>> {
        read_body(self.peer, self.is_write, self.timeout, self.receive_response().await?).await
    }

    /// Sends the request and decodes the reply.
    pub async fn receive_json<T: DeserializeOwned>(self) -> DriveResult<T> {
        let (peer, is_write, _upload_guard) = (self.peer, self.is_write, Arc::clone(&self.upload_guard));
        read_json(peer, is_write, self.timeout, self.receive_response().await?).await
    }
}

async fn read_json<T: DeserializeOwned>(
    peer: &HttpDrive,
    is_write: bool,
    timeout: Duration,
    response: Response,
) -> DriveResult<T> {
    serde_json::from_slice(&read_body(peer, is_write, timeout, response).await?)
        .map_err(|error| create_lost_reply_error(peer, is_write, &error.to_string()))
}

/// The peer sends such a body at once, so a pause in it means that the peer or the connection has stopped.
async fn read_body(
    peer: &HttpDrive,
    is_write: bool,
    timeout: Duration,
    mut response: Response,
) -> DriveResult<Vec<u8>> {
    let (mut bytes, timeout) = (Vec::new(), timeout.max(DEFAULT_TIMEOUT));
    let create_error = |reason: String| create_lost_reply_error(peer, is_write, &reason);
    loop {
        match tokio::time::timeout(timeout, response.chunk()).await {
            Ok(Ok(Some(chunk))) => bytes.extend_from_slice(&chunk),
            Ok(Ok(None)) => return Ok(bytes),
            Ok(Err(error)) => return Err(convert_error(peer, is_write, &error)),
            Err(_) => return Err(create_error(format!("no byte arrived for {timeout:?}"))),
        }
    }
}

/// Classifies a failure of the connection or of the request's body.
pub fn convert_error(peer: &HttpDrive, is_write: bool, error: &reqwest::Error) -> DriveError {
    let mut cause: &(dyn Error + 'static) = error;
    while let Some(source) = cause.source() {
        cause = source;
    }
    if let Some(body_error) = cause.downcast_ref::<DriveError>() {
        body_error.clone()
    } else if error.is_builder() {
        DriveError::InvalidRequest(format!("cannot build the HTTP request: {cause}"))
    } else if error.is_connect() {
        let location = peer.get_location();
        DriveError::Unavailable(format!("cannot connect to the peer at {location}: {cause}; check that it is running"))
    } else {
        create_lost_reply_error(peer, is_write, &cause.to_string())
    }
}

/// The request may have reached the peer, so a write may have been applied.
pub fn create_lost_reply_error(peer: &HttpDrive, is_write: bool, reason: &str) -> DriveError {
    if is_write {
        DriveError::OutcomeUnknown
    } else {
        DriveError::Unavailable(format!("no complete reply from the peer at {}: {reason}", peer.get_location()))
    }
}
