//! Listing, creating and removing directories.

use axum::Json;
use axum::extract::State;
use meshdrive_drive::{DirectoryPage, DrivePath, PageRequest, ReadOptions, WriteOptions};

use super::writes::Saved;
use crate::Backend;
use crate::extract::{EntryPath, Parsed};
use crate::wire::{ApiResult, PageQuery, ReadQuery, WriteHeaders};

/// List a directory
///
/// The root directory has the empty path. Names are sorted within a page, but not across pages.
#[utoipa::path(
    get, path = "/v1/dirs/{path}", tag = "directories", params(("path" = String, Path), PageQuery, ReadQuery),
    responses((status = OK, description = "One page of entries", body = DirectoryPage))
)]
pub async fn list_directory(
    State(backend): State<Backend>,
    Parsed(path): Parsed<DrivePath>,
    Parsed(page): Parsed<PageRequest>,
    Parsed(options): Parsed<ReadOptions>,
) -> ApiResult<Json<DirectoryPage>> {
    Ok(Json(backend.drive.list_directory(&path, page, options).await?))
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
