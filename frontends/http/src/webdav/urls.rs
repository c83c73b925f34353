//! Drive paths in the URLs of requests and replies.

use axum::http::Uri;
use meshdrive_client::wire::{decode_path, encode_path};
use meshdrive_core::interface::{DriveError, DriveResult, FileKind};
use meshdrive_core::path::DrivePath;

use crate::api::WEBDAV_PREFIX;

/// `Uri` ends the path at a query or fragment, and the remainder would name another file or the parent directory.
pub(crate) fn check_delimiters(url: &str) -> DriveResult<()> {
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

pub(crate) fn decode_url_path(url_path: &str) -> DriveResult<DrivePath> {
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
