//! Extractors that turn a request into the parameters of the Drive interface, and reject it as problem+json.

use std::time::Duration;

use axum::body::Bytes;
use axum::extract::{FromRequest, FromRequestParts, Path, Query, Request};
use axum::http::request::Parts;
use axum::http::{Method, StatusCode, header};
use futures::StreamExt;
use meshdrive_client::wire::{PageQuery, ReadQuery, TimeoutQuery, WriteHeaders, decode_path, parse_header};
use meshdrive_core::interface::{
    Body, DEFAULT_TIMEOUT, DriveError, DriveResult, PageRequest, ReadOptions, VersionRef, WriteOptions,
};
use meshdrive_core::path::DrivePath;
use serde::de::DeserializeOwned;

use crate::api::checksum::verify_checksum;
use crate::api::error::{ApiError, ApiResult};

/// The longest timeout or lease lifetime: one day. The bound also keeps deadlines from overflowing.
const MAX_DURATION_MS: u64 = 86_400_000;
/// The shortest wait for the client's next bytes, since a `timeout_ms` near 0 would fail every upload.
const MIN_BODY_TIMEOUT: Duration = Duration::from_secs(1);

/// A value that is parsed from the request line and headers.
pub trait FromHead: Sized {
    fn from_head(head: &Parts) -> DriveResult<Self>;
}

/// Extracts a [`FromHead`] value.
pub struct Parsed<T>(pub T);

impl<T: FromHead, S: Sync> FromRequestParts<S> for Parsed<T> {
    type Rejection = ApiError;

    async fn from_request_parts(head: &mut Parts, _: &S) -> ApiResult<Self> {
        Ok(Self(T::from_head(head)?))
    }
}

/// The `{path}` of `/v1/<collection>/{path}`. axum's `Path` is not used, because it decodes `%2F` into a separator.
impl FromHead for DrivePath {
    fn from_head(head: &Parts) -> DriveResult<Self> {
        decode_path(head.uri.path().splitn(4, '/').nth(3).unwrap_or_default())
    }
}

/// The `timeout_ms` parameter.
impl FromHead for Duration {
    fn from_head(head: &Parts) -> DriveResult<Self> {
        let timeout_ms = parse_query::<TimeoutQuery>(head)?.timeout_ms;
        timeout_ms.map_or(Ok(DEFAULT_TIMEOUT), |milliseconds| validate_duration("timeout_ms", milliseconds))
    }
}

impl FromHead for ReadOptions {
    fn from_head(head: &Parts) -> DriveResult<Self> {
        let query: ReadQuery = parse_query(head)?;
        Ok(Self {
            consistency: query.consistency.unwrap_or_default(),
            version: query.version,
            min_version: query.min_version.unwrap_or(0),
            prefer_pinned: query.prefer_pinned.unwrap_or(false),
            at: query.at.as_deref().map(|text| parse_time("at", text)).transpose()?,
            deleted: query.deleted.unwrap_or(false),
            file_key: query.file_id.map(|file_id| file_id.0),
            moves: query.moves.unwrap_or_default(),
            newest_first: query.newest_first.unwrap_or(false),
            mark: query.mark,
            timeout: Duration::from_head(head)?,
        })
    }
}

/// The options of a read of a directory's entries, which have no common version.
pub struct ListingOptions(pub ReadOptions);

impl FromHead for ListingOptions {
    fn from_head(head: &Parts) -> DriveResult<Self> {
        let options = ReadOptions::from_head(head)?;
        let selectors = [
            ("version", options.version.is_some()),
            ("min_version", options.min_version > 0),
            ("file_id", options.file_key.is_some()),
        ];
        match selectors.into_iter().find(|&(_, is_set)| is_set) {
            Some((name, _)) => Err(DriveError::InvalidRequest(format!(
                "a listing does not take the parameter {name}; use at, or consistency=latest"
            ))),
            None => Ok(Self(options)),
        }
    }
}

impl FromHead for WriteOptions {
    fn from_head(head: &Parts) -> DriveResult<Self> {
        // A `PUT` without `If-Match` only creates. Any other precondition must not be ignored.
        let is_creation = head.method == Method::PUT && !head.headers.contains_key(header::IF_MATCH);
        let check_value = |text: &str| (is_creation && text == "*").then_some(());
        let condition =
            parse_header(&head.headers, &header::IF_NONE_MATCH, "*, on a PUT without If-Match", check_value)?;
        // RFC 9110 ignores it beside `If-Match`, and where nothing exists.
        if head.headers.contains_key(header::IF_UNMODIFIED_SINCE)
            && !head.headers.contains_key(header::IF_MATCH)
            && head.method != Method::PUT
        {
            let detail = "a write does not take the header If-Unmodified-Since; send If-Match";
            return Err(DriveError::InvalidRequest(detail.to_owned()));
        }
        let options = WriteHeaders::decode(&head.headers)?.into_options(Duration::from_head(head)?);
        Ok(Self { must_create: condition.is_some(), ..options })
    }
}

impl FromHead for VersionRef {
    fn from_head(head: &Parts) -> DriveResult<Self> {
        parse_query(head)
    }
}

impl FromHead for PageRequest {
    fn from_head(head: &Parts) -> DriveResult<Self> {
        match parse_query(head)? {
            PageQuery { limit: Some(0), .. } => Err(DriveError::InvalidRequest("limit must be at least 1".to_owned())),
            PageQuery { cursor, limit } => Ok(Self { cursor: cursor.filter(|cursor| !cursor.is_empty()), limit }),
        }
    }
}

/// Converts the parameter `name` to nanoseconds since 1970. An unescaped `+` of its offset arrives as a space.
pub fn parse_time(name: &str, text: &str) -> DriveResult<i64> {
    let parse = |text: &str| text.parse::<jiff::Timestamp>().ok();
    let time =
        parse(text).or_else(|| text.rsplit_once(' ').and_then(|(time, offset)| parse(&format!("{time}+{offset}"))));
    let build_error = || {
        DriveError::InvalidRequest(format!(
            "{name} is {text:?}; expected an RFC 3339 time, such as 2026-05-01T09:30:00Z"
        ))
    };
    Ok(time.ok_or_else(build_error)?.as_nanosecond().clamp(i64::MIN.into(), i64::MAX.into()) as i64)
}

/// Converts the value of the query parameter `name`.
pub fn validate_duration(name: &str, milliseconds: u64) -> DriveResult<Duration> {
    if milliseconds > MAX_DURATION_MS {
        return Err(DriveError::InvalidRequest(format!("{name} is {milliseconds}; the limit is {MAX_DURATION_MS}")));
    }
    Ok(Duration::from_millis(milliseconds))
}

pub fn parse_query<T: DeserializeOwned>(head: &Parts) -> DriveResult<T> {
    let query = Query::try_from_uri(&head.uri).map_err(|error| DriveError::InvalidRequest(error.body_text()))?;
    Ok(query.0)
}

/// Extracts query parameters.
pub struct Parameters<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Parameters<T> {
    type Rejection = ApiError;

    async fn from_request_parts(head: &mut Parts, _: &S) -> ApiResult<Self> {
        Ok(Self(parse_query(head)?))
    }
}

/// Extracts a `{path}` that is not the root directory.
pub struct EntryPath(pub DrivePath);

impl<S: Sync> FromRequestParts<S> for EntryPath {
    type Rejection = ApiError;

    async fn from_request_parts(head: &mut Parts, _: &S) -> ApiResult<Self> {
        let path = DrivePath::from_head(head)?;
        if path.is_root() {
            return Err(DriveError::InvalidRequest("the path is empty".to_owned()).into());
        }
        Ok(Self(path))
    }
}

/// Extracts the `{name}` of a member, peer or volume, or a tuple of the route's names.
pub struct Name<T = String>(pub T);

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for Name<T> {
    type Rejection = ApiError;

    async fn from_request_parts(head: &mut Parts, state: &S) -> ApiResult<Self> {
        let name = Path::from_request_parts(head, state).await;
        Ok(Self(name.map_err(|error| DriveError::InvalidRequest(error.body_text()))?.0))
    }
}

/// Extracts a JSON body of at most 2 MiB (axum's limit), whatever its `Content-Type`, so that `curl -d` works.
pub struct JsonBody<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for JsonBody<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, state: &S) -> ApiResult<Self> {
        let Upload(body) = Upload::from_request(request, state).await?;
        let request = Request::new(axum::body::Body::from_stream(body.stream));
        let bytes = Bytes::from_request(request, state).await.map_err(|error| match error.status() {
            StatusCode::PAYLOAD_TOO_LARGE => DriveError::TooLarge("the JSON body exceeds 2 MiB".to_owned()),
            _ => DriveError::InvalidRequest(error.body_text()),
        })?;
        Ok(Self(parse_json(&bytes)?))
    }
}

pub fn parse_json<T: DeserializeOwned>(bytes: &[u8]) -> DriveResult<T> {
    serde_json::from_slice(bytes).map_err(|error| DriveError::InvalidRequest(format!("invalid JSON body: {error}")))
}

/// Extracts the body as a stream that fails if the client disconnects or stalls, so that nothing is saved.
pub struct Upload(pub Body);

impl<S: Sync> FromRequest<S> for Upload {
    type Rejection = ApiError;

    async fn from_request(request: Request, _: &S) -> ApiResult<Self> {
        let (head, body) = request.into_parts();
        // Ignoring one of these headers would save a fragment, or compressed bytes, as the content.
        for name in [header::CONTENT_RANGE, header::CONTENT_ENCODING] {
            if head.headers.get(&name).is_some_and(|value| value != "identity") {
                return Err(DriveError::InvalidRequest(format!("the header {name} is not supported")).into());
            }
        }
        let length = parse_header(&head.headers, &header::CONTENT_LENGTH, "a byte count", |text| text.parse().ok())?;
        let timeout = Duration::from_head(&head)?.max(MIN_BODY_TIMEOUT);
        let stream = tokio_stream::StreamExt::timeout(body.into_data_stream(), timeout).map(move |item| match item {
            Ok(Ok(bytes)) => Ok(bytes),
            Ok(Err(error)) => Err(DriveError::InvalidRequest(format!("the request body is incomplete: {error}"))),
            Err(_) => Err(DriveError::Unavailable(format!("no byte of the request body arrived for {timeout:?}"))),
        });
        Ok(Self(verify_checksum(&head.headers, Body { stream: stream.boxed(), length })?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn if_none_match_is_never_ignored_by_a_write() {
        for (method, value, is_valid) in [("PUT", "*", true), ("PUT", "\"1\"", false), ("POST", "*", false)] {
            let request = Request::builder().method(method).header(header::IF_NONE_MATCH, value).body(()).unwrap();
            assert_eq!(WriteOptions::from_head(&request.into_parts().0).is_ok(), is_valid, "{method} {value}");
        }
    }
}
