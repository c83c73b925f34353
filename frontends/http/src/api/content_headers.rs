//! The headers of a reply to a read of a file.

use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, IntoResponseParts, Response};
use meshdrive_client::wire::{FILE_ID_HEADER, KEY_VERSION_HEADER, MODIFIED_HEADER, VERSION_HEADER};
use meshdrive_core::interface::{DriveResult, VersionInfo};

use crate::api::conditions::check_conditions;

/// Answers a `HEAD` of the version `info`, under the conditions in `request_headers`.
pub fn respond_with_headers(info: &VersionInfo, request_headers: &HeaderMap) -> DriveResult<Response> {
    let status = if check_conditions(request_headers, Some(info))? { StatusCode::NOT_MODIFIED } else { StatusCode::OK };
    Ok((status, create_content_headers(info, info.size), ()).into_response())
}

pub fn create_content_headers(info: &VersionInfo, content_length: u64) -> impl IntoResponseParts + use<> {
    [
        (header::ETAG, info.etag.to_string()),
        (VERSION_HEADER, info.version.to_string()),
        (KEY_VERSION_HEADER, info.key_version.to_string()),
        (FILE_ID_HEADER, info.file_id.to_string()),
        (MODIFIED_HEADER, info.modified_ns.to_string()),
        (header::CONTENT_LENGTH, content_length.to_string()),
        (header::ACCEPT_RANGES, "bytes".to_owned()),
        // A browser must neither cache the plaintext nor render a member's file in the web page's origin.
        (header::CONTENT_TYPE, "application/octet-stream".to_owned()),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff".to_owned()),
        (header::CACHE_CONTROL, "no-store".to_owned()),
    ]
}
