//! The parts of a request that every method uses, and the error type.

use axum::extract::{FromRequest, Request};
use axum::http::{HeaderMap, HeaderName, Method, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use meshdrive_api::wire::{ProblemDetails, decode_path, encode_path, parse_header};
use meshdrive_api::{Upload, WEBDAV_PREFIX};
use meshdrive_drive::{Body, DriveError, DrivePath, DriveResult, FileKind};

use crate::if_header::IfHeader;
use crate::opened_versions::Client;

pub(crate) type DavResult<T> = Result<T, DavError>;

/// A refusal, in the format of the HTTP API.
#[derive(Debug)]
pub(crate) struct DavError(Box<ProblemDetails>);

impl DavError {
    pub(crate) fn new(status: StatusCode, detail: impl Into<String>) -> Self {
        Self(Box::new(ProblemDetails::from_status(status, detail.into())))
    }
}

impl From<DriveError> for DavError {
    fn from(error: DriveError) -> Self {
        Self(Box::new(match error {
            // WebDAV clients do not know status 428. Here it means that the file was created concurrently.
            DriveError::PreconditionRequired(current) => DriveError::StaleVersion(Some(current)).into(),
            error => error.into(),
        }))
    }
}

impl IntoResponse for DavError {
    fn into_response(self) -> Response {
        self.0.into_response()
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Depth {
    Zero,
    One,
    Infinity,
}

pub(crate) struct DavRequest {
    pub(crate) method: Method,
    pub(crate) path: DrivePath,
    pub(crate) headers: HeaderMap,
    pub(crate) client: Client,
    pub(crate) if_header: IfHeader,
}

pub(crate) async fn parse_request(request: Request) -> DavResult<(DavRequest, Body)> {
    let headers = request.headers().clone();
    if !request.method().is_safe() {
        check_delimiters(&request.uri().to_string())?;
    }
    let dav_request = DavRequest {
        method: request.method().clone(),
        path: decode_url_path(request.uri().path())?,
        client: Client::from_headers(&headers),
        if_header: parse_header(&headers, &HeaderName::from_static("if"), "lists of conditions", IfHeader::parse_text)?
            .unwrap_or_default(),
        headers,
    };
    // macOS uploads in chunked encoding, and states the length in this header.
    let expected_length =
        dav_request.parse_header("x-expected-entity-length", "a byte count", |text| text.parse().ok())?;
    let Upload(body) = Upload::from_request(request, &()).await.map_err(|error| error.0)?;
    Ok((dav_request, Body { length: body.length.or(expected_length), ..body }))
}

impl DavRequest {
    pub(crate) fn parse_header<'a, T>(
        &'a self,
        name: &'static str,
        expected: &str,
        parse: impl FnOnce(&'a str) -> Option<T>,
    ) -> DriveResult<Option<T>> {
        parse_header(&self.headers, &HeaderName::from_static(name), expected, parse)
    }

    pub(crate) fn get_depth(&self) -> DriveResult<Depth> {
        let parse_depth = |text: &str| match text {
            "0" => Some(Depth::Zero),
            "1" => Some(Depth::One),
            _ => text.eq_ignore_ascii_case("infinity").then_some(Depth::Infinity),
        };
        Ok(self.parse_header("depth", "0, 1 or infinity", parse_depth)?.unwrap_or(Depth::Infinity))
    }

    /// Returns whether a `COPY` or `LOCK` includes the members of a directory.
    pub(crate) fn is_recursive(&self) -> DriveResult<bool> {
        match self.get_depth()? {
            Depth::One => Err(DriveError::InvalidRequest(format!("{} needs Depth 0 or infinity", self.method))),
            depth => Ok(depth == Depth::Infinity),
        }
    }
}

/// `Uri` ends the path at a query or fragment, and the remainder would name another file or the parent directory.
fn check_delimiters(url: &str) -> DriveResult<()> {
    let Some(delimiter) = url.chars().find(|character| matches!(character, '#' | '?')) else { return Ok(()) };
    let detail = format!("the URL {url:?} contains {delimiter:?}, which must be sent as %{:X}", u32::from(delimiter));
    Err(DriveError::InvalidRequest(detail))
}

/// Converts an absolute URL or URL path from a header.
pub(crate) fn decode_url(url: &str) -> DriveResult<DrivePath> {
    check_delimiters(url)?;
    let uri: Uri = url.parse().map_err(|error| DriveError::InvalidRequest(format!("invalid URL {url:?}: {error}")))?;
    decode_url_path(uri.path())
}

fn decode_url_path(url_path: &str) -> DriveResult<DrivePath> {
    match url_path.strip_suffix('/').unwrap_or(url_path).strip_prefix(WEBDAV_PREFIX) {
        Some("") => Ok(DrivePath::ROOT),
        Some(relative_path) if relative_path.starts_with('/') => decode_path(&relative_path[1..]),
        _ => Err(DriveError::InvalidRequest(format!("the URL path {url_path:?} is not under {WEBDAV_PREFIX}/"))),
    }
}

pub(crate) fn encode_url_path(path: &DrivePath, kind: FileKind) -> String {
    let suffix = if kind == FileKind::Directory && !path.is_root() { "/" } else { "" };
    format!("{WEBDAV_PREFIX}/{}{suffix}", encode_path(path))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn urls_map_to_drive_paths() {
        for (url, expected) in [("/dav", ""), ("/dav/", ""), ("http://localhost:1/dav/a%20b/c/", "a b/c")] {
            assert_eq!(decode_url(url).unwrap().as_str(), expected);
        }
        for url in ["/", "/david", "/v1/files/a", "/dav/../v1", "/dav/a%2Fb", "/dav/a b", "/dav/a/#b", "/dav/a/?b"] {
            assert!(matches!(decode_url(url), Err(DriveError::InvalidRequest(_))), "{url}");
        }
    }
}
