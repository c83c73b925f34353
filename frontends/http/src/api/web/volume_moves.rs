//! Moves a file or a tree into or out of a volume for the page, as `meshdrive mv` does.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use meshdrive_client::trees::{CopyOptions, ListingError, TreeCopy};
use meshdrive_core::interface::{Consistency, DriveError, MoveRequest, ReadOptions};
use serde::Serialize;

use super::shapefile_moves::plan_shapefile_move;
use crate::api::Backend;
use crate::api::error::ApiResult;
use crate::api::extract::{JsonBody, Parsed};

const MAX_REPORTED_FAILURES: usize = 100;

/// The result of a move that has begun.
#[derive(Serialize)]
pub struct MoveReport {
    /// `from` and the other parts of its shapefile.
    root_count: usize,
    /// The files that were moved, at any depth.
    file_count: usize,
    failed_count: usize,
    /// The path and the cause of the first ones.
    failures: Vec<String>,
}

/// Moves `from`, with the other parts of its shapefile. After a failure, the same request continues the move.
pub async fn move_between_volumes(
    State(backend): State<Backend>,
    Parsed(timeout): Parsed<Duration>,
    JsonBody(request): JsonBody<MoveRequest>,
) -> ApiResult<Json<MoveReport>> {
    let (drive, read_options) =
        (&*backend.drive, ReadOptions { consistency: Consistency::Latest, timeout, ..ReadOptions::default() });
    let source = drive.get_info(&request.from, read_options).await?;
    if request.from_etag.is_some_and(|etag| !source.etag.accepts_base(etag)) {
        return Err(DriveError::StaleVersion(Some(Box::new(source))).into());
    }
    let shapefile_move = plan_shapefile_move(drive, &source, &request.to, read_options).await?;
    let roots = shapefile_move.map_or_else(|| vec![(source, request.to)], |shapefile_move| shapefile_move.parts);
    let (root_count, options) = (roots.len(), CopyOptions { deletes_sources: true, timeout, ..CopyOptions::default() });
    let (file_count, failures) = TreeCopy::plan_copy(drive, roots, options).await?.run_and_count_steps().await;
    let describe_failure = |ListingError { path, error }: &ListingError| format!("{path}: {error}");
    let first_failures = failures.iter().take(MAX_REPORTED_FAILURES).map(describe_failure).collect();
    Ok(Json(MoveReport { root_count, file_count, failed_count: failures.len(), failures: first_failures }))
}
