//! Restores a whole shapefile for the page, as `meshdrive restore` does.

use axum::Json;
use axum::extract::State;
use meshdrive_client::shapefile::ShapefileRestore;
use meshdrive_client::trees::restore_ancestors;
use meshdrive_core::interface::{Consistency, ReadOptions, VersionInfo, WriteOptions};

use crate::api::Backend;
use crate::api::error::ApiResult;
use crate::api::extract::{EntryPath, Parsed};

/// Restores the version that the query selects, with the other parts. Returns null, and saves nothing, if it has none.
///
/// `If-Match` names the base of this part. By default that is its newest version.
pub async fn restore_shapefile(
    State(backend): State<Backend>,
    EntryPath(path): EntryPath,
    Parsed(selection): Parsed<ReadOptions>,
    Parsed(mut options): Parsed<WriteOptions>,
) -> ApiResult<Json<Option<Vec<VersionInfo>>>> {
    let drive = &*backend.drive;
    let source = drive.get_info(&path, ReadOptions { consistency: Consistency::Latest, ..selection }).await?;
    let Some(mut restore) = ShapefileRestore::plan(drive, &path, &source, selection.at, options.timeout).await? else {
        return Ok(Json(None));
    };
    if let Some(base_etag) = options.base_etag.take() {
        restore.0[0].base_etag = Some(base_etag);
    }
    restore_ancestors(drive, &path, options.timeout).await?;
    Ok(Json(Some(restore.apply_to(drive, options, &|_| None).await?)))
}
