//! Restores a whole shapefile for the page, as `meshdrive restore` does.

use axum::Json;
use axum::extract::State;
use meshdrive_client::ignore_absence;
use meshdrive_client::shapefile::ShapefileRestore;
use meshdrive_client::trees::restore_ancestors;
use meshdrive_core::interface::{Consistency, DriveError, Etag, ReadOptions, VersionInfo, WriteOptions};

use crate::api::Backend;
use crate::api::error::ApiResult;
use crate::api::extract::{EntryPath, JsonBody, Parsed};

/// Restores the version that the query selects, with the other parts. Returns null, and saves nothing, if it has none.
///
/// The body lists the etags that the parts had before the user's decision. No other version is replaced or deleted.
pub async fn restore_shapefile(
    State(backend): State<Backend>,
    EntryPath(path): EntryPath,
    Parsed(selection): Parsed<ReadOptions>,
    Parsed(options): Parsed<WriteOptions>,
    JsonBody(base_etags): JsonBody<Vec<Etag>>,
) -> ApiResult<Json<Option<Vec<VersionInfo>>>> {
    let drive = &*backend.drive;
    let latest = ReadOptions { consistency: Consistency::Latest, timeout: options.timeout, ..ReadOptions::default() };
    let source = drive.get_info(&path, ReadOptions { consistency: Consistency::Latest, ..selection }).await?;
    let Some(restore) = ShapefileRestore::plan(drive, &path, &source, selection.at, options.timeout).await? else {
        return Ok(Json(None));
    };
    if let Some(part) = restore
        .0
        .iter()
        .find(|part| part.base_etag.is_some_and(|etag| !base_etags.iter().any(|base| etag.accepts_base(*base))))
    {
        let current = ignore_absence(drive.get_info(&part.path, latest).await)?;
        return Err(DriveError::StaleVersion(current.map(Box::new)).into());
    }
    restore_ancestors(drive, &path, options.timeout).await?;
    Ok(Json(Some(restore.apply_to(drive, options, &|_| None).await?)))
}
