//! Listing, creating and removing directories.

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use meshdrive_client::wire::{PageQuery, ReadQuery, WriteHeaders};
use meshdrive_core::interface::{DirectoryPage, PageRequest, WriteOptions};
use meshdrive_core::path::DrivePath;

use super::writes::Saved;
use crate::api::Backend;
use crate::api::error::ApiResult;
use crate::api::extract::{EntryPath, ListingOptions, Parsed};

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
    let body = serde_json::to_vec(&page).expect("a page has only text keys");
    let etag = format!("\"{}\"", blake3::hash(&body));
    let is_unchanged = request_headers.get(header::IF_NONE_MATCH).is_some_and(|known| *known == etag);
    let headers =
        [(header::ETAG, &etag[..]), (header::CACHE_CONTROL, "no-store"), (header::CONTENT_TYPE, "application/json")];
    Ok(if is_unchanged { (StatusCode::NOT_MODIFIED, headers).into_response() } else { (headers, body).into_response() })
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
