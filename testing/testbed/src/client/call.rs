//! One request: its options, and the decoding of its reply.

use std::marker::PhantomData;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use reqwest::header::HeaderMap;
use reqwest::{Body, RequestBuilder, Response};
use serde::de::DeserializeOwned;
use serde_json::Value;

use super::{ClientError, Consistency, FileContent, Page, Problem};

const VERSION_HEADER: &str = "meshdrive-version";

/// A type that a successful reply decodes to.
pub trait FromReply: Sized {
    /// Decodes a reply's `headers` and `body`.
    fn from_reply(headers: &HeaderMap, body: Bytes) -> Result<Self, ClientError>;
}

impl<T: DeserializeOwned> FromReply for T {
    /// An empty body decodes as JSON `null`.
    fn from_reply(_: &HeaderMap, body: Bytes) -> Result<Self, ClientError> {
        parse_json(if body.is_empty() { b"null" } else { &body })
    }
}

impl FromReply for FileContent {
    fn from_reply(headers: &HeaderMap, bytes: Bytes) -> Result<Self, ClientError> {
        Ok(Self {
            version: parse_header(headers, VERSION_HEADER)?,
            key_version: parse_header(headers, "meshdrive-key-version")?,
            etag: parse_header(headers, "etag")?,
            bytes,
        })
    }
}

pub(super) fn parse_json<T: DeserializeOwned>(body: &[u8]) -> Result<T, ClientError> {
    serde_json::from_slice(body)
        .map_err(|error| ClientError::Malformed(format!("{error} in {:.500}", String::from_utf8_lossy(body))))
}

fn parse_header<T: std::str::FromStr>(headers: &HeaderMap, name: &str) -> Result<T, ClientError> {
    let value = headers.get(name);
    value
        .and_then(|value| value.to_str().ok()?.parse().ok())
        .ok_or_else(|| ClientError::Malformed(format!("header {name} is {value:?}")))
}

/// A request whose reply decodes to `T`. Add options with the `with_` methods, then `.await` it.
#[must_use = "a call is sent only when it is awaited"]
pub struct Call<T> {
    request: RequestBuilder,
    reply_type: PhantomData<fn() -> T>,
}

impl<T> Call<T> {
    pub(super) fn new(request: RequestBuilder) -> Self {
        Self { request, reply_type: PhantomData }
    }

    /// Adds a query parameter.
    pub fn with_query(self, name: &str, value: impl ToString) -> Self {
        Self::new(self.request.query(&[(name, value.to_string())]))
    }

    /// Adds a header.
    pub fn with_header(self, name: &str, value: impl ToString) -> Self {
        Self::new(self.request.header(name, value.to_string()))
    }

    /// Sets the body.
    pub fn with_body(self, body: impl Into<Body>) -> Self {
        Self::new(self.request.body(body))
    }

    /// Sets a JSON body.
    pub fn with_json(self, body: &Value) -> Self {
        Self::new(self.request.json(body))
    }

    /// Sets `If-Match`.
    pub fn with_base(self, etag: &str) -> Self {
        self.with_header("if-match", etag)
    }

    /// Sets `Meshdrive-Lease-Epoch`.
    pub fn with_lease(self, lease_epoch: u64) -> Self {
        self.with_header("meshdrive-lease-epoch", lease_epoch)
    }

    /// Sets `Idempotency-Key`.
    pub fn with_idempotency_key(self, key: impl ToString) -> Self {
        self.with_header("idempotency-key", key)
    }

    /// Sets `Range` to a non-empty range of bytes.
    pub fn with_range(self, range: Range<u64>) -> Self {
        self.with_header("range", format!("bytes={}-{}", range.start, range.end - 1))
    }

    /// Sets `timeout_ms`, the peer's longest wait without progress.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        self.with_query("timeout_ms", timeout.as_millis())
    }

    /// Sets `version`.
    pub fn with_version(self, version: u64) -> Self {
        self.with_query("version", version)
    }

    /// Sets `min_version`.
    pub fn with_min_version(self, version: u64) -> Self {
        self.with_query("min_version", version)
    }

    /// Sets `consistency`.
    pub fn with_consistency(self, consistency: Consistency) -> Self {
        let value = match consistency {
            Consistency::Local => "local",
            Consistency::Latest => "latest",
            Consistency::Offline => "offline",
        };
        self.with_query("consistency", value)
    }

    /// Sends the request and returns the response with its body unread, whatever its status.
    pub async fn send_raw(self) -> Result<Response, ClientError> {
        Ok(self.request.send().await?)
    }

    /// Sends the request and returns a successful response with its body unread.
    pub async fn open_stream(self) -> Result<Response, ClientError> {
        let response = self.send_raw().await?;
        if response.status().is_success() {
            return Ok(response);
        }
        let status = response.status().as_u16();
        let version = parse_header(response.headers(), VERSION_HEADER).ok();
        let text = response.text().await?;
        let body = serde_json::from_str(&text).unwrap_or(Value::String(text));
        let code = body["code"].as_str().unwrap_or_default().to_owned();
        Err(ClientError::Problem(Box::new(Problem { status, code, version, body })))
    }
}

impl<T: DeserializeOwned + 'static> Call<Page<T>> {
    /// Follows `next_cursor` and returns the items of all pages.
    pub async fn collect_pages(self) -> Result<Vec<T>, ClientError> {
        let mut items = Vec::new();
        let mut cursor = None;
        loop {
            let request = self.request.try_clone().expect("a paged request has no streaming body");
            let page = Self::new(request.query(&[("cursor", cursor)])).await?;
            items.extend(page.items);
            if page.next_cursor.is_none() {
                return Ok(items);
            }
            cursor = page.next_cursor;
        }
    }
}

impl<T: FromReply + 'static> IntoFuture for Call<T> {
    type Output = Result<T, ClientError>;
    type IntoFuture = BoxFuture<'static, Self::Output>;

    fn into_future(self) -> Self::IntoFuture {
        Box::pin(async move {
            let mut response = self.open_stream().await?;
            let headers = std::mem::take(response.headers_mut());
            T::from_reply(&headers, response.bytes().await?)
        })
    }
}
