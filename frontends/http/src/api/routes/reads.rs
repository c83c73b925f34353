//! Reading a file's content, metadata and history.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use meshdrive_client::stream_across_outages;
use meshdrive_client::wire::{FileLocation, PageQuery, ProblemDetails, ReadQuery, StreamQuery, parse_header};
use meshdrive_core::interface::{
    DriveError, DriveResult, FileReader, HistoryPage, PageRequest, ReadOptions, VersionInfo,
};
use meshdrive_core::path::DrivePath;

use crate::api::Backend;
use crate::api::byte_range::{RangeSelection, select_range};
use crate::api::conditions::check_conditions;
use crate::api::content_headers::{create_content_headers, respond_with_headers};
use crate::api::error::{ApiResult, respond_with_problem};
use crate::api::extract::{EntryPath, Name, Parameters, Parsed};
use crate::api::possessions::ClientPossessions;
use crate::api::range_series::RANGE_SERIES;

/// A read of a whole file above this size counts as the start of a series, because its client may resume it.
const MIN_RESUMED_BYTES: u64 = 1 << 20;

/// When a reply with content begins, and how it ends if the content becomes unavailable.
#[derive(Clone, Copy)]
pub enum Delivery {
    /// It begins when all of the content is on the peer.
    Complete,
    /// It begins at once, and is cut short after the timeout.
    Streamed,
    /// It begins at once, and waits for the end of an outage.
    AcrossOutages,
}

/// Read a file
///
/// Without `stream`, the status line is sent only when every requested byte is on this peer and verified.
#[utoipa::path(
    get, path = "/v1/files/{path}", tag = "files",
    params(
        ("path" = String, Path), ReadQuery, StreamQuery,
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
    Parameters(query): Parameters<StreamQuery>,
    possessions: ClientPossessions,
    link_delivery: Option<Extension<Delivery>>,
    request_headers: HeaderMap,
) -> ApiResult<Response> {
    let reader = backend.drive.open_file(&path, options).await?;
    let names_file = options.file_key.is_some()
        || options.at.is_some()
        || [header::IF_MATCH, header::IF_RANGE].iter().any(|name| request_headers.contains_key(name));
    if options.version.is_some() && request_headers.contains_key(header::RANGE) && !names_file {
        RANGE_SERIES.check_file(reader.get_info()).await?;
    } else if !names_file && (request_headers.contains_key(header::RANGE) || reader.get_info().size > MIN_RESUMED_BYTES)
    {
        // The client may learn the version from this reply, and name it with its next range.
        _ = RANGE_SERIES.check_file(reader.get_info()).await;
    }
    let delivery = match (link_delivery, query.stream) {
        (Some(Extension(delivery)), _) => delivery,
        (None, Some(true)) => Delivery::Streamed,
        (None, _) => Delivery::Complete,
    };
    let respond = async |reader: &Arc<dyn FileReader>| {
        let response = respond_with_content(reader, &request_headers, delivery, options.timeout).await?;
        if response.status().is_success() {
            possessions.record_read(reader.get_info());
        }
        Ok(response)
    };
    let result = respond(&reader).await;
    // In the first seconds of an outage, a version that a pin has not downloaded yet still counts as available.
    if matches!(result, Err(DriveError::Unavailable(_)))
        && !names_file
        && let Some(fallback) = reader.open_fallback()
    {
        return Ok(respond(&fallback).await?);
    }
    Ok(result?)
}

/// Answers a `GET` with the content of `reader`, or with the part that the `Range` in `request_headers` selects.
pub async fn respond_with_content(
    reader: &Arc<dyn FileReader>,
    request_headers: &HeaderMap,
    delivery: Delivery,
    timeout: Duration,
) -> DriveResult<Response> {
    let info = reader.get_info();
    if check_conditions(request_headers, Some(info))? {
        return respond_with_headers(info, request_headers);
    }
    let (status, content_range, range) = match select_requested_range(request_headers, info)? {
        RangeSelection::Whole => (StatusCode::OK, None, 0..info.size),
        RangeSelection::Partial(range) => {
            let content_range = format!("bytes {}-{}/{}", range.start, range.end - 1, info.size);
            (StatusCode::PARTIAL_CONTENT, Some([(header::CONTENT_RANGE, content_range)]), range)
        }
        RangeSelection::Unsatisfiable => {
            let detail = format!("the range begins past the end of the file, which has {} bytes", info.size);
            let problem = ProblemDetails::from_status(StatusCode::RANGE_NOT_SATISFIABLE, detail);
            return Ok(([(header::CONTENT_RANGE, format!("bytes */{}", info.size))], respond_with_problem(problem))
                .into_response());
        }
    };
    let headers = create_content_headers(info, range.end - range.start);
    let content = match delivery {
        Delivery::Complete => reader.read_range(range, timeout).await?,
        Delivery::Streamed => reader.stream_range(range, timeout).await?,
        Delivery::AcrossOutages => stream_across_outages(reader.clone(), range, timeout).await?,
    };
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
    request_headers: HeaderMap,
) -> ApiResult<Response> {
    Ok(respond_with_headers(backend.drive.open_file(&path, options).await?.get_info(), &request_headers)?)
}

/// `If-Range` lets a client read several ranges without mixing two versions.
fn select_requested_range(headers: &HeaderMap, info: &VersionInfo) -> DriveResult<RangeSelection> {
    let is_expected_version = headers.get(header::IF_RANGE).is_none_or(|etag| *etag == info.etag.to_string());
    match parse_header(headers, &header::RANGE, "bytes=FIRST-LAST", Some)? {
        Some(range) if is_expected_version => select_range(range, info.size),
        _ => Ok(RangeSelection::Whole),
    }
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
    if options.version.is_some() {
        let detail = "a history does not take the parameter version; use /v1/info";
        return Err(DriveError::InvalidRequest(detail.to_owned()).into());
    }
    Ok(Json(backend.drive.list_history(&path, page, options).await?))
}

/// Find the directory of a file after moves
///
/// It asks a quorum. The file need not have a version.
#[utoipa::path(
    get, path = "/v1/locations/{file_id}", tag = "files", params(("file_id" = String, Path)),
    responses((status = OK, description = "The current path of the file's directory", body = FileLocation))
)]
pub async fn locate_file(
    State(backend): State<Backend>,
    Name(file_id): Name,
    Parsed(timeout): Parsed<Duration>,
) -> ApiResult<Json<FileLocation>> {
    Ok(Json(FileLocation { directory: backend.drive.locate_file(file_id.parse()?, timeout).await? }))
}
