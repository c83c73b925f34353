//! Listing, creating and removing directories.

use axum::Json;
use axum::extract::State;
use axum::http::{HeaderMap, HeaderName, StatusCode, header};
use axum::response::{IntoResponse, Response};
use meshdrive_client::wire::{PageQuery, ReadQuery, WriteHeaders};
use meshdrive_core::interface::{DirectoryPage, PageRequest, WriteOptions};
use meshdrive_core::path::DrivePath;

use super::writes::Saved;
use crate::api::Backend;
use crate::api::error::ApiResult;
use crate::api::extract::{EntryPath, ListingOptions, Parsed};

/// A change of one page gives every page another cursor, and so another `ETag`. A client that sends this header's value
/// in `If-None-Match` gets 304 for equal entries, and continues with [`NEXT_CURSOR`], which is empty on the last page.
const ENTRIES_ETAG: HeaderName = HeaderName::from_static("meshdrive-entries-etag");
const NEXT_CURSOR: HeaderName = HeaderName::from_static("meshdrive-next-cursor");

/// List a directory
///
/// The root directory has the empty path. Names are sorted within a page, but not across pages. A page has an
/// `ETag`, so that a client can poll it with `If-None-Match`.
#[utoipa::path(
    get, path = "/v1/dirs/{path}", tag = "directories", params(("path" = String, Path), PageQuery, ReadQuery),
    responses((status = OK, description = "One page of entries", body = DirectoryPage),
        (status = NOT_MODIFIED, description = "The page has the etag in `If-None-Match`"))
)]
pub async fn list_directory(
    State(backend): State<Backend>,
    Parsed(path): Parsed<DrivePath>,
    Parsed(page): Parsed<PageRequest>,
    Parsed(ListingOptions(options)): Parsed<ListingOptions>,
    request_headers: HeaderMap,
) -> ApiResult<Response> {
    let page = backend.drive.list_directory(&path, page, options).await?;
    let entries_etag = compute_etag(&serde_json::to_vec(&page.entries).expect("an entry has only text keys"));
    let next_cursor = page.next_cursor.as_deref().unwrap_or_default();
    let etag = compute_etag(format!("{entries_etag}{next_cursor}").as_bytes());
    let is_unchanged =
        request_headers.get(header::IF_NONE_MATCH).is_some_and(|known| *known == etag || *known == entries_etag);
    let headers = [
        (header::ETAG, etag),
        (ENTRIES_ETAG, entries_etag),
        (NEXT_CURSOR, next_cursor.to_owned()),
        (header::CACHE_CONTROL, "no-store".to_owned()),
    ];
    Ok(if is_unchanged {
        (StatusCode::NOT_MODIFIED, headers).into_response()
    } else {
        (headers, Json(page)).into_response()
    })
}

fn compute_etag(bytes: &[u8]) -> String {
    format!("\"{}\"", blake3::hash(bytes))
}

/// Create a directory and its missing parents
#[utoipa::path(
    put, path = "/v1/dirs/{path}", tag = "directories", params(("path" = String, Path), WriteHeaders), responses(Saved)
)]
pub async fn create_directory(
    State(backend): State<Backend>,
    Parsed(path): Parsed<DrivePath>,
    Parsed(options): Parsed<WriteOptions>,
) -> ApiResult<Saved> {
    Ok(backend.drive.create_directory(&path, options).await?.into())
}

/// Remove an empty directory
#[utoipa::path(
    delete, path = "/v1/dirs/{path}", tag = "directories", params(("path" = String, Path), WriteHeaders),
    responses(Saved)
)]
pub async fn remove_directory(
    State(backend): State<Backend>,
    EntryPath(path): EntryPath,
    Parsed(options): Parsed<WriteOptions>,
) -> ApiResult<Saved> {
    Ok(backend.drive.remove_directory(&path, options).await?.into())
}
