//! Settings, tickets, the audit trail and purges.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use meshdrive_client::wire::{EmptyReply, PageQuery, PurgeRequest, TicketList};
use meshdrive_core::interface::{AuditPage, DriveSettings, PageRequest, PurgeReport, SettingsChange, WriteOptions};

use crate::api::Backend;
use crate::api::error::ApiResult;
use crate::api::extract::{JsonBody, Name, Parsed};
use crate::api::routes::administration::KeyHeader;

/// Read the drive's settings
#[utoipa::path(
    get, path = "/v1/settings", tag = "membership",
    responses((status = OK, description = "The settings", body = DriveSettings))
)]
pub async fn get_settings(State(backend): State<Backend>) -> ApiResult<Json<DriveSettings>> {
    Ok(Json(backend.administration.get_settings().await?))
}

/// Change the settings of the drive, a site or a peer (admin only)
#[utoipa::path(
    patch, path = "/v1/settings", tag = "membership", request_body = SettingsChange, params(KeyHeader),
    responses((status = OK, description = "The change is saved", body = EmptyReply))
)]
pub async fn change_settings(
    State(backend): State<Backend>,
    Parsed(options): Parsed<WriteOptions>,
    JsonBody(change): JsonBody<SettingsChange>,
) -> ApiResult<Json<EmptyReply>> {
    backend.administration.change_settings(change, options.into()).await?;
    Ok(Json(EmptyReply {}))
}

/// List the tickets with which peers can still join (admin only)
#[utoipa::path(
    get, path = "/v1/tickets", tag = "membership",
    responses((status = OK, description = "The tickets, without their secrets", body = TicketList))
)]
pub async fn list_tickets(
    State(backend): State<Backend>,
    Parsed(timeout): Parsed<Duration>,
) -> ApiResult<Json<TicketList>> {
    Ok(Json(TicketList { tickets: backend.administration.list_tickets(timeout).await? }))
}

/// Revoke a ticket (admin only)
#[utoipa::path(
    delete, path = "/v1/tickets/{name}", tag = "membership", params(("name" = String, Path, description = "The ticket's ID"), KeyHeader),
    responses((status = OK, description = "No further peer can join with it", body = EmptyReply))
)]
pub async fn revoke_ticket(
    State(backend): State<Backend>,
    Name(id): Name,
    Parsed(options): Parsed<WriteOptions>,
) -> ApiResult<Json<EmptyReply>> {
    backend.administration.revoke_ticket(&id, options.into()).await?;
    Ok(Json(EmptyReply {}))
}

/// List joins, removals and other changes of the membership and the settings
#[utoipa::path(
    get, path = "/v1/audit", tag = "membership", params(PageQuery),
    responses((status = OK, description = "One page of changes", body = AuditPage))
)]
pub async fn list_audit_events(
    State(backend): State<Backend>,
    Parsed(page): Parsed<PageRequest>,
) -> ApiResult<Json<AuditPage>> {
    Ok(Json(backend.administration.list_audit_events(page).await?))
}

/// End the retention period of a superseded version (admin only)
///
/// If the newest version refers to its overwritten bytes, that is saved again without them, and purged too.
#[utoipa::path(
    post, path = "/v1/purges", tag = "membership", request_body = PurgeRequest,
    responses((status = OK, description = "The version can no longer be read or restored", body = PurgeReport))
)]
pub async fn purge_version(
    State(backend): State<Backend>,
    Parsed(options): Parsed<WriteOptions>,
    JsonBody(PurgeRequest { path, version }): JsonBody<PurgeRequest>,
) -> ApiResult<Json<PurgeReport>> {
    Ok(Json(backend.administration.purge_version(&path, version, options.into()).await?))
}
