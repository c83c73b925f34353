//! Reading a file's content, metadata and history.

use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, IntoResponseParts, Response};
use meshdrive_drive::{
    DriveError, DrivePath, DriveResult, FileReader, HistoryPage, PageRequest, ReadOptions, VersionInfo,
};

use crate::Backend;
use crate::byte_range::{RangeSelection, select_range};
use crate::extract::{EntryPath, Parsed};
use crate::wire::{
    ApiResult, FILE_ID_HEADER, KEY_VERSION_HEADER, MODIFIED_HEADER, PageQuery, ProblemDetails, ReadQuery,
    VERSION_HEADER, WriteHeaders, parse_header,
};

/// Read a file
///
/// The status line is sent only when every requested byte is on this peer and verified.
#[utoipa::path(
    get, path = "/v1/files/{path}", tag = "files",
    params(
        ("path" = String, Path), ReadQuery,
        ("Range" = Option<String>, Header, nullable = false, description = "One range of bytes"),
        ("If-Range" = Option<String>, Header, nullable = false, description = "Ignores `Range` for another etag"),
        ("If-Match" = Option<String>, Header, nullable = false, description = "Refuses a version with another etag"),
    ),
    responses(
        (status = OK, description = "The content", content_type = "application/octet-stream",
            headers(("ETag" = String), ("Meshdrive-Version" = u64), ("Meshdrive-Key-Version" = u32),
                ("Meshdrive-File-Id" = String), ("Meshdrive-Modified-Ns" = i64))),
        (status = PARTIAL_CONTENT, description = "The requested range", content_type = "application/octet-stream"),
    )
)]
pub async fn read_file(
    State(backend): State<Backend>,
    EntryPath(path): EntryPath,
    Parsed(options): Parsed<ReadOptions>,
    request_headers: HeaderMap,
) -> ApiResult<Response> {
    let reader = backend.drive.open_file(&path, options).await?;
    Ok(respond_with_content(&*reader, &request_headers, options.timeout).await?)
}

/// Answers a `GET` with the content of `reader`, or with the part that the `Range` in `request_headers` selects.
pub async fn respond_with_content(
    reader: &dyn FileReader,
    request_headers: &HeaderMap,
    timeout: Duration,
) -> DriveResult<Response> {
    let info = reader.get_info();
    let (status, content_range, range) = match evaluate_conditions(request_headers, info)? {
        RangeSelection::Whole => (StatusCode::OK, None, 0..info.size),
        RangeSelection::Partial(range) => {
            let content_range = format!("bytes {}-{}/{}", range.start, range.end - 1, info.size);
            (StatusCode::PARTIAL_CONTENT, Some([(header::CONTENT_RANGE, content_range)]), range)
        }
        RangeSelection::Unsatisfiable => {
            let detail = format!("the range begins past the end of the file, which has {} bytes", info.size);
            let problem = ProblemDetails::from_status(StatusCode::RANGE_NOT_SATISFIABLE, detail);
            return Ok(([(header::CONTENT_RANGE, format!("bytes */{}", info.size))], problem).into_response());
        }
    };
    let headers = create_content_headers(info, range.end - range.start);
    let content = reader.read_range(range, timeout).await?;
    Ok((status, headers, content_range, Body::from_stream(content)).into_response())
}

/// Read the headers of a file, without fetching its content
#[utoipa::path(
    head, path = "/v1/files/{path}", tag = "files", params(("path" = String, Path), ReadQuery),
    responses((status = OK, description = "The headers of a read of the whole file"))
)]
pub async fn describe_file(
    State(backend): State<Backend>,
    EntryPath(path): EntryPath,
    Parsed(options): Parsed<ReadOptions>,
) -> ApiResult<Response> {
    let reader = backend.drive.open_file(&path, options).await?;
    Ok((create_content_headers(reader.get_info(), reader.get_info().size), ()).into_response())
}

/// `If-Match` and `If-Range` let a client read several ranges without mixing two versions.
fn evaluate_conditions(headers: &HeaderMap, info: &VersionInfo) -> DriveResult<RangeSelection> {
    if WriteHeaders::decode(headers)?.base_etag.is_some_and(|etag| etag != info.etag) {
        return Err(DriveError::StaleVersion(Some(Box::new(info.clone()))));
    }
    let is_expected_version = headers.get(header::IF_RANGE).is_none_or(|etag| *etag == info.etag);
    match parse_header(headers, &header::RANGE, "bytes=FIRST-LAST", Some)? {
        Some(range) if is_expected_version => select_range(range, info.size),
        _ => Ok(RangeSelection::Whole),
    }
}

fn create_content_headers(info: &VersionInfo, content_length: u64) -> impl IntoResponseParts + use<> {
    [
        (header::ETAG, info.etag.clone()),
        (VERSION_HEADER, info.version.to_string()),
        (KEY_VERSION_HEADER, info.key_version.to_string()),
        (FILE_ID_HEADER, info.file_id.clone()),
        (MODIFIED_HEADER, info.modified_ns.to_string()),
        (header::CONTENT_LENGTH, content_length.to_string()),
        (header::ACCEPT_RANGES, "bytes".to_owned()),
        // A browser must neither cache the plaintext nor render a member's file in the web page's origin.
        (header::CONTENT_TYPE, "application/octet-stream".to_owned()),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff".to_owned()),
        (header::CACHE_CONTROL, "no-store".to_owned()),
    ]
}

/// Describe a file or directory
#[utoipa::path(
    get, path = "/v1/info/{path}", tag = "files", params(("path" = String, Path), ReadQuery),
    responses((status = OK, description = "The selected version", body = VersionInfo))
)]
pub async fn get_info(
    State(backend): State<Backend>,
    Parsed(path): Parsed<DrivePath>,
    Parsed(options): Parsed<ReadOptions>,
) -> ApiResult<Json<VersionInfo>> {
    Ok(Json(backend.drive.get_info(&path, options).await?))
}

/// List the versions of a path
#[utoipa::path(
    get, path = "/v1/history/{path}", tag = "files", params(("path" = String, Path), PageQuery, ReadQuery),
    responses((status = OK, description = "One page of versions, oldest first", body = HistoryPage))
)]
pub async fn list_history(
    State(backend): State<Backend>,
    EntryPath(path): EntryPath,
    Parsed(page): Parsed<PageRequest>,
    Parsed(options): Parsed<ReadOptions>,
) -> ApiResult<Json<HistoryPage>> {
    Ok(Json(backend.drive.list_history(&path, page, options).await?))
}
