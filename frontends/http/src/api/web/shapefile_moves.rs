//! Moves a whole shapefile for the page, as WebDAV does.

use axum::Json;
use axum::extract::State;
use meshdrive_client::ignore_absence;
use meshdrive_client::shapefile::ShapefileMove;
use meshdrive_core::interface::{
    Consistency, Drive, DriveError, DriveResult, MoveRequest, ReadOptions, VersionInfo, WriteOptions,
};
use meshdrive_core::path::DrivePath;

use crate::api::Backend;
use crate::api::error::ApiResult;
use crate::api::extract::{JsonBody, Parsed};

pub(super) async fn plan_shapefile_move(
    drive: &dyn Drive,
    source: &VersionInfo,
    destination: &DrivePath,
    options: ReadOptions,
) -> DriveResult<Option<ShapefileMove>> {
    let find_entry = |path: DrivePath| async move { ignore_absence(drive.get_info(&path, options).await) };
    ShapefileMove::plan(source, destination, find_entry).await
}

/// Moves the part `from` with the other parts. Returns null, and saves nothing, if it has none.
pub async fn move_shapefile(
    State(backend): State<Backend>,
    Parsed(options): Parsed<WriteOptions>,
    JsonBody(request): JsonBody<MoveRequest>,
) -> ApiResult<Json<Option<Vec<VersionInfo>>>> {
    let drive = &*backend.drive;
    let read_options =
        ReadOptions { consistency: Consistency::Latest, timeout: options.timeout, ..ReadOptions::default() };
    let mut source = drive.get_info(&request.from, read_options).await?;
    source.etag = request.from_etag.unwrap_or(source.etag);
    let Some(shapefile_move) = plan_shapefile_move(drive, &source, &request.to, read_options).await? else {
        return Ok(Json(None));
    };
    if let Some(path) = &shapefile_move.existing_path {
        return Err(DriveError::PathConflict(format!("{path} exists")).into());
    }
    Ok(Json(Some(shapefile_move.apply_to(drive, options, &|_| None).await?)))
}
