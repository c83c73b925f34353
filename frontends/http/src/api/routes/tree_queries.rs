//! Searching whole trees, and listing their changes and totals.

use axum::Json;
use axum::extract::State;
use futures::{StreamExt, TryStreamExt};
use meshdrive_client::trees::{allows_walk, walk_changes, walk_names};
use meshdrive_client::wire::{ChangeQuery, PageQuery, ReadQuery, SearchQuery, WalkQuery};
use meshdrive_core::interface::{
    ChangeCursor, ChangeFilter, ChangeList, DriveError, NameFilter, PageRequest, ReadOptions, SearchResult, TreeUsage,
};
use meshdrive_core::path::DrivePath;

use super::trees::MAX_ITEM_COUNT;
use crate::api::Backend;
use crate::api::error::ApiResult;
use crate::api::extract::{ListingOptions, Parameters, Parsed, parse_time};

pub(super) fn select_limit(page: &PageRequest) -> usize {
    page.limit.unwrap_or(MAX_ITEM_COUNT).min(MAX_ITEM_COUNT)
}

/// Find names below a directory
#[utoipa::path(
    get, path = "/v1/trees/{path}", tag = "directories",
    params(("path" = String, Path), SearchQuery, PageQuery, WalkQuery, ReadQuery),
    responses((status = OK, description = "The matching entries", body = SearchResult))
)]
pub async fn search_tree(
    State(backend): State<Backend>,
    Parsed(path): Parsed<DrivePath>,
    Parameters(SearchQuery { pattern, conflicts }): Parameters<SearchQuery>,
    Parameters(WalkQuery { walk }): Parameters<WalkQuery>,
    Parsed(page): Parsed<PageRequest>,
    Parsed(ListingOptions(options)): Parsed<ListingOptions>,
) -> ApiResult<Json<SearchResult>> {
    let (filter, limit) =
        (NameFilter { pattern: pattern.try_into()?, is_conflict: conflicts == Some(true) }, select_limit(&page));
    // A walk has another order than a catalog, so it cannot continue at a cursor.
    let may_walk = walk != Some(false) && page.cursor.as_deref().is_none_or(str::is_empty);
    let result = backend.drive.query_names(&path, filter.clone(), page, options).await;
    if !may_walk || !result.as_ref().is_err_and(allows_walk) {
        return Ok(Json(result?));
    }
    let matches = walk_names(&*backend.drive, path, filter, options);
    let mut entries: Vec<_> = matches.take(limit + 1).try_collect().await.map_err(DriveError::from)?;
    let truncated = entries.len() > limit;
    entries.truncate(limit);
    Ok(Json(SearchResult { entries, truncated, next_cursor: None, omitted_volumes: Vec::new() }))
}

/// List the changes below a directory
#[utoipa::path(
    get, path = "/v1/changes/{path}", tag = "directories",
    params(("path" = String, Path), ChangeQuery, PageQuery, WalkQuery, ReadQuery),
    responses((status = OK, description = "The newest changes", body = ChangeList))
)]
pub async fn list_changes(
    State(backend): State<Backend>,
    Parsed(path): Parsed<DrivePath>,
    Parameters(ChangeQuery { member, since }): Parameters<ChangeQuery>,
    Parameters(WalkQuery { walk }): Parameters<WalkQuery>,
    Parsed(page): Parsed<PageRequest>,
    Parsed(ListingOptions(options)): Parsed<ListingOptions>,
) -> ApiResult<Json<ChangeList>> {
    let since_ns = since.map(|text| parse_time("since", &text)).transpose()?;
    let cursor = page.cursor.as_deref().filter(|cursor| !cursor.is_empty()).map(str::parse).transpose()?;
    let (filter, limit) = (ChangeFilter { member, since_ns, cursor }, select_limit(&page));
    let result = backend.drive.query_changes(&path, filter.clone(), limit, options).await;
    if walk == Some(false) || !result.as_ref().is_err_and(allows_walk) {
        return Ok(Json(result?));
    }
    let mut versions = walk_changes(&*backend.drive, &path, &filter, limit + 1, options).await?;
    let truncated = versions.len() > limit;
    versions.truncate(limit);
    let next_cursor = versions.last().filter(|_| truncated).map(|last| ChangeCursor::from(last).to_string());
    Ok(Json(ChangeList { versions, truncated, next_cursor, omitted_volumes: Vec::new() }))
}

/// Get the totals of a file or tree
///
/// They include every save that has returned before the request.
#[utoipa::path(
    get, path = "/v1/usage/{path}", tag = "directories", params(("path" = String, Path)),
    responses((status = OK, description = "The totals, also by member and by directory", body = TreeUsage))
)]
pub async fn get_usage(
    State(backend): State<Backend>,
    Parsed(path): Parsed<DrivePath>,
    Parsed(ReadOptions { timeout, .. }): Parsed<ReadOptions>,
) -> ApiResult<Json<TreeUsage>> {
    Ok(Json(backend.drive.get_usage(&path, timeout).await?))
}
