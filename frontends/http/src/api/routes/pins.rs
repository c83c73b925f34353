//! Keeping files and directory trees on this peer.

use axum::Json;
use axum::extract::State;
use meshdrive_client::wire::{EmptyReply, PinList};
use meshdrive_core::interface::PinStatus;
use meshdrive_core::path::DrivePath;

use crate::api::Backend;
use crate::api::error::ApiResult;
use crate::api::extract::Parsed;

/// List this peer's pins with their progress
#[utoipa::path(get, path = "/v1/pins", tag = "pins", responses((status = OK, description = "The pins", body = PinList)))]
pub async fn list_pins(State(backend): State<Backend>) -> ApiResult<Json<PinList>> {
    Ok(Json(PinList { pins: backend.drive.list_pins().await? }))
}

/// Keep a file or directory tree fully on this peer, also one that does not exist yet
#[utoipa::path(
    put, path = "/v1/pins/{path}", tag = "pins", params(("path" = String, Path)),
    responses((status = OK, description = "The pin is stored, and fetching continues", body = PinStatus))
)]
pub async fn add_pin(State(backend): State<Backend>, Parsed(path): Parsed<DrivePath>) -> ApiResult<Json<PinStatus>> {
    Ok(Json(backend.drive.add_pin(&path).await?))
}

/// Remove a pin
#[utoipa::path(
    delete, path = "/v1/pins/{path}", tag = "pins", params(("path" = String, Path)),
    responses((status = OK, description = "The pin is removed", body = EmptyReply))
)]
pub async fn remove_pin(
    State(backend): State<Backend>,
    Parsed(path): Parsed<DrivePath>,
) -> ApiResult<Json<EmptyReply>> {
    backend.drive.remove_pin(&path).await?;
    Ok(Json(EmptyReply {}))
}
