//! What a restore from backups or a recovery has undone.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::request::Parts;
use meshdrive_client::wire::{EmptyReply, VersionStatusReply};
use meshdrive_core::interface::{DriveResult, FileId, RollbackReport, UndoneList, VersionRef};

use serde::Deserialize;
use utoipa::IntoParams;

use crate::api::Backend;
use crate::api::error::ApiResult;
use crate::api::extract::{FromHead, Parsed, parse_query};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct RollbackQuery {
    /// The `next_cursor` of the previous page.
    cursor: Option<FileId>,
}

impl FromHead for RollbackQuery {
    fn from_head(head: &Parts) -> DriveResult<Self> {
        parse_query(head)
    }
}

/// Continue the files of recovered homes from their off-site copies (admin only)
///
/// It follows a recovery, and is repeated until `next_cursor` is null. It changes no file that was saved since.
#[utoipa::path(
    post, path = "/v1/recoveries/rollbacks", tag = "membership", params(RollbackQuery),
    responses((status = OK, description = "One page", body = RollbackReport))
)]
pub async fn roll_back_files(
    State(backend): State<Backend>,
    Parsed(RollbackQuery { cursor }): Parsed<RollbackQuery>,
) -> ApiResult<Json<RollbackReport>> {
    Ok(Json(backend.administration.roll_back_files(cursor).await?))
}

/// Tell whether the drive has a version, which a restore may have undone
#[utoipa::path(
    get, path = "/v1/version-status", tag = "files", params(VersionRef),
    responses((status = OK, description = "The status", body = VersionStatusReply))
)]
pub async fn get_version_status(
    State(backend): State<Backend>,
    Parsed(version): Parsed<VersionRef>,
    Parsed(timeout): Parsed<Duration>,
) -> ApiResult<Json<VersionStatusReply>> {
    Ok(Json(VersionStatusReply { status: backend.drive.get_version_status(version, timeout).await? }))
}

/// List the undone saves, revocations and purges that this peer knows of and that are not repeated yet
#[utoipa::path(
    get, path = "/v1/undone", tag = "status", responses((status = OK, description = "The list", body = UndoneList))
)]
pub async fn list_undone(State(backend): State<Backend>) -> ApiResult<Json<UndoneList>> {
    Ok(Json(backend.administration.list_undone().await?))
}

/// Forget the undone saves that this peer has failed to save again
#[utoipa::path(
    delete, path = "/v1/undone/saves", tag = "status",
    responses((status = OK, description = "Their content is released", body = EmptyReply))
)]
pub async fn dismiss_saves(State(backend): State<Backend>) -> ApiResult<Json<EmptyReply>> {
    backend.administration.dismiss_undone_saves().await?;
    Ok(Json(EmptyReply {}))
}

/// Declare that the undone revocations and purges need no repetition (admin only)
#[utoipa::path(
    delete, path = "/v1/undone/changes", tag = "membership",
    responses((status = OK, description = "No peer reports or repeats them any more", body = EmptyReply))
)]
pub async fn dismiss_changes(
    State(backend): State<Backend>,
    Parsed(timeout): Parsed<Duration>,
) -> ApiResult<Json<EmptyReply>> {
    backend.administration.dismiss_undone_changes(timeout).await?;
    Ok(Json(EmptyReply {}))
}
