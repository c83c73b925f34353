//! Status, metrics and membership.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use meshdrive_drive::{Invitation, InvitationRequest, KeyRotation, RemovalRequest, Status};
use utoipa::openapi::OpenApi;

use crate::extract::{JsonBody, Name, Parsed};
use crate::wire::{ApiResult, EmptyReply, MemberList, PeerList, RoleChange};
use crate::{Backend, generate_openapi};

/// Describe this peer and its view of the drive
#[utoipa::path(
    get, path = "/v1/status", tag = "status", responses((status = OK, description = "The status", body = Status))
)]
pub async fn get_status(State(backend): State<Backend>) -> ApiResult<Json<Status>> {
    Ok(Json(backend.administration.get_status().await?))
}

/// Read this peer's metrics
#[utoipa::path(
    get, path = "/metrics", tag = "status",
    responses((status = OK, description = "Prometheus text", body = String, content_type = "text/plain"))
)]
pub async fn render_metrics(State(backend): State<Backend>) -> ApiResult<impl IntoResponse> {
    let metrics = backend.administration.render_metrics().await?;
    Ok(([(header::CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], metrics))
}

/// Read this document
#[utoipa::path(
    get, path = "/v1/openapi.json", tag = "status",
    responses((status = OK, description = "The OpenAPI document", content_type = "application/json"))
)]
pub async fn get_openapi() -> Json<OpenApi> {
    Json(generate_openapi())
}

/// List the members
#[utoipa::path(
    get, path = "/v1/members", tag = "membership",
    responses((status = OK, description = "The members", body = MemberList))
)]
pub async fn list_members(State(backend): State<Backend>) -> ApiResult<Json<MemberList>> {
    Ok(Json(MemberList { members: backend.administration.list_members().await? }))
}

/// Remove a member and rotate the drive key (admin only)
#[utoipa::path(
    delete, path = "/v1/members/{name}", tag = "membership", params(("name" = String, Path)),
    responses((status = OK, description = "The key cutover is complete", body = KeyRotation))
)]
pub async fn remove_member(
    State(backend): State<Backend>,
    Name(member): Name,
    Parsed(timeout): Parsed<Duration>,
) -> ApiResult<Json<KeyRotation>> {
    let request = RemovalRequest { members: vec![member], ..RemovalRequest::default() };
    Ok(Json(backend.administration.remove_access(request, timeout).await?))
}

/// Remove several members and peers in one key rotation (admin only)
#[utoipa::path(
    post, path = "/v1/removals", tag = "membership", request_body = RemovalRequest,
    responses((status = OK, description = "The key cutover is complete", body = KeyRotation))
)]
pub async fn remove_access(
    State(backend): State<Backend>,
    Parsed(timeout): Parsed<Duration>,
    JsonBody(request): JsonBody<RemovalRequest>,
) -> ApiResult<Json<KeyRotation>> {
    Ok(Json(backend.administration.remove_access(request, timeout).await?))
}

/// Change a member's role (admin only)
///
/// Revoking write permission rotates the drive key.
#[utoipa::path(
    put, path = "/v1/members/{name}/role", tag = "membership", params(("name" = String, Path)),
    request_body = RoleChange, responses((status = OK, description = "The role is in effect", body = KeyRotation))
)]
pub async fn set_role(
    State(backend): State<Backend>,
    Name(member): Name,
    Parsed(timeout): Parsed<Duration>,
    JsonBody(change): JsonBody<RoleChange>,
) -> ApiResult<Json<KeyRotation>> {
    Ok(Json(backend.administration.set_role(&member, change.role, timeout).await?))
}

/// List the peers
#[utoipa::path(
    get, path = "/v1/peers", tag = "membership", responses((status = OK, description = "The peers", body = PeerList))
)]
pub async fn list_peers(State(backend): State<Backend>) -> ApiResult<Json<PeerList>> {
    Ok(Json(PeerList { peers: backend.administration.list_peers().await? }))
}

/// Start moving a server's shards and replicas to other servers (admin only)
#[utoipa::path(
    put, path = "/v1/peers/{name}/drain", tag = "membership", params(("name" = String, Path)),
    responses((status = OK, description = "The server is draining", body = EmptyReply))
)]
pub async fn start_drain(
    State(backend): State<Backend>,
    Name(peer): Name,
    Parsed(timeout): Parsed<Duration>,
) -> ApiResult<Json<EmptyReply>> {
    backend.administration.set_draining(&peer, true, timeout).await?;
    Ok(Json(EmptyReply {}))
}

/// Let a draining server take shards and replicas again (admin only)
#[utoipa::path(
    delete, path = "/v1/peers/{name}/drain", tag = "membership", params(("name" = String, Path)),
    responses((status = OK, description = "The server is not draining", body = EmptyReply))
)]
pub async fn cancel_drain(
    State(backend): State<Backend>,
    Name(peer): Name,
    Parsed(timeout): Parsed<Duration>,
) -> ApiResult<Json<EmptyReply>> {
    backend.administration.set_draining(&peer, false, timeout).await?;
    Ok(Json(EmptyReply {}))
}

/// Issue a ticket with which new peers join (admin only)
#[utoipa::path(
    post, path = "/v1/invitations", tag = "membership", request_body = InvitationRequest,
    responses((status = OK, description = "The ticket", body = Invitation))
)]
pub async fn create_invitation(
    State(backend): State<Backend>,
    Parsed(timeout): Parsed<Duration>,
    JsonBody(request): JsonBody<InvitationRequest>,
) -> ApiResult<Json<Invitation>> {
    Ok(Json(backend.administration.create_invitation(request, timeout).await?))
}
