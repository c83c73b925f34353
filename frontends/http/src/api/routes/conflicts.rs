//! Listing conflict copies.

use axum::Json;
use axum::extract::State;
use futures::StreamExt;
use meshdrive_client::trees::OpenConflict;
use meshdrive_client::wire::ReadQuery;
use meshdrive_core::interface::{DriveError, PageRequest};
use meshdrive_core::path::DrivePath;
use serde::Serialize;
use utoipa::ToSchema;

use super::tree_queries::select_limit;
use crate::api::Backend;
use crate::api::error::ApiResult;
use crate::api::extract::{ListingOptions, Parsed};

/// The conflict copies that nobody has deleted or renamed yet.
#[derive(Serialize, ToSchema)]
pub struct ConflictList {
    /// Sorted by path.
    conflicts: Vec<OpenConflict>,
    /// Whether there are more than `limit` copies.
    truncated: bool,
    /// The volumes whose contents are missing, because their homes are unreachable.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    omitted_volumes: Vec<DrivePath>,
}

/// List the conflict copies below a directory, or those of a file
#[utoipa::path(
    get, path = "/v1/conflicts/{path}", tag = "directories",
    params(("path" = String, Path), ("limit" = Option<usize>, Query, nullable = false, minimum = 1, description = "The most items to return. A value above 1000 counts as 1000."), ReadQuery),
    responses((status = OK, description = "The conflict copies", body = ConflictList))
)]
pub async fn list_conflicts(
    State(backend): State<Backend>,
    Parsed(path): Parsed<DrivePath>,
    Parsed(page): Parsed<PageRequest>,
    Parsed(ListingOptions(options)): Parsed<ListingOptions>,
) -> ApiResult<Json<ConflictList>> {
    let limit = select_limit(&page);
    let mut results = meshdrive_client::trees::list_conflicts(&*backend.drive, path, options).await?.boxed();
    let (mut conflicts, mut omitted_volumes) = (Vec::new(), Vec::new());
    while conflicts.len() <= limit
        && let Some(result) = results.next().await
    {
        match result {
            Ok(conflict) => conflicts.push(conflict),
            Err(error) => omitted_volumes.push(error.get_omitted_volume().ok_or_else(|| DriveError::from(error))?),
        }
    }
    let truncated = conflicts.len() > limit;
    conflicts.truncate(limit);
    conflicts.sort_unstable_by(|left, right| left.path.iterate_names().cmp(right.path.iterate_names()));
    Ok(Json(ConflictList { conflicts, truncated, omitted_volumes }))
}
