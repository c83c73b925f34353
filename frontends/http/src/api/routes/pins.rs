//! Keeping files and directory trees on this peer, or on the servers of a site.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use meshdrive_client::wire::{EmptyReply, PinList, SitePinList, SiteQuery};
use meshdrive_core::interface::{PinAction, PinStatus};
use meshdrive_core::path::DrivePath;

use crate::api::Backend;
use crate::api::error::ApiResult;
use crate::api::extract::{Parameters, Parsed};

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

/// List the pins of a site's servers with their progress
#[utoipa::path(
    get, path = "/v1/site-pins", tag = "pins", params(SiteQuery),
    responses((status = OK, description = "The pins of each server", body = SitePinList))
)]
pub async fn list_site_pins(
    State(backend): State<Backend>,

    Parsed(timeout): Parsed<Duration>,
    Parameters(SiteQuery { site }): Parameters<SiteQuery>,
) -> ApiResult<Json<SitePinList>> {
    let servers = backend.administration.manage_site_pins(&site, PinAction::List, timeout).await?;
    Ok(Json(SitePinList { servers }))
}

/// Keep a file or directory tree fully on each server of a site
#[utoipa::path(
    put, path = "/v1/site-pins/{path}", tag = "pins", params(("path" = String, Path), SiteQuery),
    responses((status = OK, description = "Each server without `error` has stored the pin", body = SitePinList))
)]
pub async fn add_site_pin(
    State(backend): State<Backend>,
    Parsed(path): Parsed<DrivePath>,
    Parsed(timeout): Parsed<Duration>,
    Parameters(SiteQuery { site }): Parameters<SiteQuery>,
) -> ApiResult<Json<SitePinList>> {
    let servers = backend.administration.manage_site_pins(&site, PinAction::Add(path), timeout).await?;
    Ok(Json(SitePinList { servers }))
}

/// Remove a pin from each server of a site
#[utoipa::path(
    delete, path = "/v1/site-pins/{path}", tag = "pins", params(("path" = String, Path), SiteQuery),
    responses((status = OK, description = "Each server without `error` has removed the pin", body = SitePinList))
)]
pub async fn remove_site_pin(
    State(backend): State<Backend>,
    Parsed(path): Parsed<DrivePath>,
    Parsed(timeout): Parsed<Duration>,
    Parameters(SiteQuery { site }): Parameters<SiteQuery>,
) -> ApiResult<Json<SitePinList>> {
    let servers = backend.administration.manage_site_pins(&site, PinAction::Remove(path), timeout).await?;
    Ok(Json(SitePinList { servers }))
}
