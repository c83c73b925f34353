//! Moves a file or a tree into or out of a volume for the page, as `meshdrive mv` does.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use meshdrive_client::trees::{CopyOptions, TreeCopy};
use meshdrive_core::interface::{Consistency, DriveError, MoveRequest, ReadOptions};

use super::shapefile_moves::plan_shapefile_move;
use crate::api::Backend;
use crate::api::error::ApiResult;
use crate::api::extract::{JsonBody, Parsed};

/// Moves `from`, with the other parts of its shapefile, and returns the number of those entries. After a failure, the same
/// request continues the move.
pub async fn move_between_volumes(
    State(backend): State<Backend>,
    Parsed(timeout): Parsed<Duration>,
    JsonBody(request): JsonBody<MoveRequest>,
) -> ApiResult<Json<usize>> {
    let (drive, read_options) =
        (&*backend.drive, ReadOptions { consistency: Consistency::Latest, timeout, ..ReadOptions::default() });
    let source = drive.get_info(&request.from, read_options).await?;
    if request.from_etag.is_some_and(|etag| !source.etag.accepts_base(etag)) {
        return Err(DriveError::StaleVersion(Some(Box::new(source))).into());
    }
    let shapefile_move = plan_shapefile_move(drive, &source, &request.to, read_options).await?;
    let roots = shapefile_move.map_or_else(|| vec![(source, request.to)], |shapefile_move| shapefile_move.parts);
    let (root_count, options) = (roots.len(), CopyOptions { deletes_sources: true, timeout, ..CopyOptions::default() });
    TreeCopy::plan_copy(drive, roots, options).await?.run_steps().await.map_err(|failure| {
        let (path, error) = (failure.path, failure.error);
        DriveError::PathConflict(format!("the move has failed at {path}, and continues if it is repeated: {error}"))
    })?;
    Ok(Json(root_count))
}
