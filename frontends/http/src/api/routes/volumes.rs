//! Volumes and their homes.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use meshdrive_client::wire::{EmptyReply, VolumeList};
use meshdrive_core::interface::{NewVolume, VolumeInfo, VolumeSettings, WriteOptions};

use crate::api::Backend;
use crate::api::error::ApiResult;
use crate::api::extract::{JsonBody, Name, Parsed};
use crate::api::routes::administration::KeyHeader;

/// List the volumes
#[utoipa::path(
    get, path = "/v1/volumes", tag = "membership",
    responses((status = OK, description = "The volumes that the member can read, or all for an admin", body = VolumeList))
)]
pub async fn list_volumes(State(backend): State<Backend>) -> ApiResult<Json<VolumeList>> {
    Ok(Json(VolumeList { volumes: backend.administration.list_volumes().await? }))
}

/// Create a volume (admin only)
///
/// Repeating the request is safe, and finishes an interrupted creation.
#[utoipa::path(
    post, path = "/v1/volumes", tag = "membership", request_body = NewVolume,
    responses((status = OK, description = "The volume takes saves", body = VolumeInfo))
)]
pub async fn create_volume(
    State(backend): State<Backend>,
    Parsed(timeout): Parsed<Duration>,
    JsonBody(request): JsonBody<NewVolume>,
) -> ApiResult<Json<VolumeInfo>> {
    Ok(Json(backend.administration.create_volume(request, timeout).await?))
}

/// Change the settings of a volume (admin only)
#[utoipa::path(
    patch, path = "/v1/volumes/{name}", tag = "membership", request_body = VolumeSettings,
    params(("name" = String, Path, description = "The volume"), KeyHeader),
    responses((status = OK, description = "The settings are in effect; the move of a home has begun, and finishes by itself", body = VolumeInfo))
)]
pub async fn change_volume(
    State(backend): State<Backend>,
    Name(name): Name,
    Parsed(options): Parsed<WriteOptions>,
    JsonBody(settings): JsonBody<VolumeSettings>,
) -> ApiResult<Json<VolumeInfo>> {
    Ok(Json(backend.administration.change_volume(&name, settings, options.into()).await?))
}

/// Delete an empty volume (admin only)
#[utoipa::path(
    delete, path = "/v1/volumes/{name}", tag = "membership", params(("name" = String, Path, description = "The volume")),
    responses((status = OK, description = "The volume is deleted, and its name stays reserved", body = EmptyReply))
)]
pub async fn delete_volume(
    State(backend): State<Backend>,
    Name(name): Name,
    Parsed(timeout): Parsed<Duration>,
) -> ApiResult<Json<EmptyReply>> {
    backend.administration.delete_volume(&name, timeout).await?;
    Ok(Json(EmptyReply {}))
}
