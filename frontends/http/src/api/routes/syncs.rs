//! The state of the synchronized directories and mounts that use this peer.

use axum::Json;
use axum::extract::State;
use meshdrive_client::wire::{EmptyReply, SyncList};
use meshdrive_core::interface::{MountStatus, SyncStatus};

use crate::api::Backend;
use crate::api::error::ApiResult;
use crate::api::extract::JsonBody;

/// List the synchronized directories that have reported to this peer since it started
#[utoipa::path(get, path = "/v1/syncs", tag = "status", responses((status = OK, description = "The directories", body = SyncList)))]
pub async fn list_syncs(State(backend): State<Backend>) -> ApiResult<Json<SyncList>> {
    Ok(Json(SyncList { syncs: backend.administration.list_syncs().await? }))
}

/// Report the unsaved edits of a user's mounts
#[utoipa::path(
    post, path = "/v1/mounts", tag = "status", request_body = MountStatus,
    responses((status = OK, description = "It has replaced the last report with its ID", body = EmptyReply))
)]
pub async fn report_mount(
    State(backend): State<Backend>,
    JsonBody(status): JsonBody<MountStatus>,
) -> ApiResult<Json<EmptyReply>> {
    backend.administration.report_mount(status).await?;
    Ok(Json(EmptyReply {}))
}

/// Report the state of a synchronized directory
#[utoipa::path(
    post, path = "/v1/syncs", tag = "status", request_body = SyncStatus,
    responses((status = OK, description = "It has replaced the last report with its ID", body = EmptyReply))
)]
pub async fn report_sync(
    State(backend): State<Backend>,
    JsonBody(status): JsonBody<SyncStatus>,
) -> ApiResult<Json<EmptyReply>> {
    backend.administration.report_sync(status).await?;
    Ok(Json(EmptyReply {}))
}
