//! Status, metrics and membership.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use meshdrive_client::wire::{
    ConnectivityList, DriveIdentity, EmptyReply, MemberList, MemberToken, PageQuery, PeerList, RoleChange,
};
use meshdrive_core::interface::{
    DirectoryPage, DriveSpace, Invitation, InvitationRequest, KeyRotation, PageRequest, RecoveryRequest,
    RemovalRequest, Status, WriteOptions,
};
use meshdrive_core::path::DrivePath;
use utoipa::openapi::OpenApi;

use crate::api::error::ApiResult;
use crate::api::extract::{JsonBody, Name, Parsed};
use crate::api::{Backend, generate_openapi};

/// The header of every change of the membership or the settings.
#[derive(utoipa::IntoParams)]
#[into_params(parameter_in = Header)]
#[expect(dead_code, reason = "only the OpenAPI document uses it")]
pub struct KeyHeader {
    /// A retry with the same key and arguments, through any peer of the same member, changes nothing further.
    #[param(rename = "Idempotency-Key", nullable = false, min_length = 1)]
    idempotency_key: Option<String>,
}

/// Describe this peer and its view of the drive
#[utoipa::path(
    get, path = "/v1/status", tag = "status", responses((status = OK, description = "The status", body = Status))
)]
pub async fn get_status(State(backend): State<Backend>) -> ApiResult<Json<Status>> {
    Ok(Json(backend.administration.get_status().await?))
}

/// Test the connections to each site
#[utoipa::path(
    get, path = "/v1/netcheck", tag = "status",
    responses((status = OK, description = "The routes", body = ConnectivityList))
)]
pub async fn check_network(State(backend): State<Backend>) -> ApiResult<Json<ConnectivityList>> {
    Ok(Json(ConnectivityList { sites: backend.administration.check_network().await? }))
}

/// Read the used and the free space of the drive
#[utoipa::path(
    get, path = "/v1/space", tag = "status", responses((status = OK, description = "The space", body = DriveSpace))
)]
pub async fn get_space(State(backend): State<Backend>) -> ApiResult<Json<DriveSpace>> {
    Ok(Json(backend.drive.get_space().await?))
}

/// Identify the drive, without asking any other peer
#[utoipa::path(
    get, path = "/v1/drive", tag = "status", responses((status = OK, description = "The drive", body = DriveIdentity))
)]
pub async fn identify_drive(State(backend): State<Backend>) -> ApiResult<Json<DriveIdentity>> {
    let drive_id = backend.administration.get_drive_id().await?;
    Ok(Json(DriveIdentity { drive_id, history_id: backend.administration.get_history_id().await? }))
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

/// Get a member's token for this peer's WebDAV, page and files
///
/// It permits what the files token does, and ends with that member's removal. It cannot be requested with such a token.
#[utoipa::path(
    get, path = "/v1/member-tokens/{name}", tag = "membership", params(("name" = String, Path)),
    responses((status = OK, description = "The token, which is the same for each call", body = MemberToken))
)]
pub async fn get_member_token(State(backend): State<Backend>, Name(member): Name) -> ApiResult<Json<MemberToken>> {
    Ok(Json(MemberToken { token: backend.administration.derive_member_token(&member).await? }))
}

/// Remove a member and rotate the drive key (admin only)
///
/// It is refused if too few servers would remain to save. `POST /v1/removals` takes `force`.
#[utoipa::path(
    delete, path = "/v1/members/{name}", tag = "membership",
    params(("name" = String, Path), KeyHeader),
    responses((status = OK, description = "The key cutover is complete", body = KeyRotation))
)]
pub async fn remove_member(
    State(backend): State<Backend>,
    Name(member): Name,
    Parsed(options): Parsed<WriteOptions>,
) -> ApiResult<Json<KeyRotation>> {
    let request = RemovalRequest { members: vec![member], ..RemovalRequest::default() };
    Ok(Json(backend.administration.remove_access(request, options.into()).await?))
}

/// Remove several members and peers in one key rotation (admin only)
#[utoipa::path(
    post, path = "/v1/removals", tag = "membership", request_body = RemovalRequest,
    params(KeyHeader),
    responses((status = OK, description = "The key cutover is complete", body = KeyRotation))
)]
pub async fn remove_access(
    State(backend): State<Backend>,
    Parsed(options): Parsed<WriteOptions>,
    JsonBody(request): JsonBody<RemovalRequest>,
) -> ApiResult<Json<KeyRotation>> {
    Ok(Json(backend.administration.remove_access(request, options.into()).await?))
}

/// Recover the drive after the loss of too many servers (admin only)
///
/// Saves that only the lost servers had are undone. Repeating the request waits for the same recovery.
#[utoipa::path(
    post, path = "/v1/recoveries", tag = "membership", request_body = RecoveryRequest, params(KeyHeader),
    responses((status = OK, description = "The other servers have taken over", body = KeyRotation))
)]
pub async fn recover_drive(
    State(backend): State<Backend>,
    Parsed(options): Parsed<WriteOptions>,
    JsonBody(request): JsonBody<RecoveryRequest>,
) -> ApiResult<Json<KeyRotation>> {
    Ok(Json(backend.administration.recover_drive(request, options.into()).await?))
}

/// List a directory by what the live servers hold
///
/// A file without a replica has `"available": false`, and a version only if this peer has it in its cache.
#[utoipa::path(
    get, path = "/v1/replicas/{path}", tag = "status", params(("path" = String, Path), PageQuery),
    responses((status = OK, description = "One page", body = DirectoryPage))
)]
pub async fn list_replicas(
    State(backend): State<Backend>,
    Parsed(path): Parsed<DrivePath>,
    Parsed(page): Parsed<PageRequest>,
    Parsed(timeout): Parsed<Duration>,
) -> ApiResult<Json<DirectoryPage>> {
    Ok(Json(backend.administration.list_replicas(&path, page, timeout).await?))
}

/// Change a member's role (admin only)
///
/// Revoking write permission rotates the drive key.
#[utoipa::path(
    put, path = "/v1/members/{name}/role", tag = "membership", params(("name" = String, Path), KeyHeader),
    request_body = RoleChange, responses((status = OK, description = "The role is in effect", body = KeyRotation))
)]
pub async fn set_role(
    State(backend): State<Backend>,
    Name(member): Name,
    Parsed(options): Parsed<WriteOptions>,
    JsonBody(change): JsonBody<RoleChange>,
) -> ApiResult<Json<KeyRotation>> {
    Ok(Json(backend.administration.set_role(&member, change.role, options.into()).await?))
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
    put, path = "/v1/peers/{name}/drain", tag = "membership", params(("name" = String, Path), KeyHeader),
    responses((status = OK, description = "The server is draining", body = EmptyReply))
)]
pub async fn start_drain(
    State(backend): State<Backend>,
    Name(peer): Name,
    Parsed(options): Parsed<WriteOptions>,
) -> ApiResult<Json<EmptyReply>> {
    backend.administration.set_draining(&peer, true, options.into()).await?;
    Ok(Json(EmptyReply {}))
}

/// Let a draining server take shards and replicas again (admin only)
#[utoipa::path(
    delete, path = "/v1/peers/{name}/drain", tag = "membership", params(("name" = String, Path), KeyHeader),
    responses((status = OK, description = "The server is not draining", body = EmptyReply))
)]
pub async fn cancel_drain(
    State(backend): State<Backend>,
    Name(peer): Name,
    Parsed(options): Parsed<WriteOptions>,
) -> ApiResult<Json<EmptyReply>> {
    backend.administration.set_draining(&peer, false, options.into()).await?;
    Ok(Json(EmptyReply {}))
}

/// Remove a peer's mass changes from the status and the metrics (admin only)
#[utoipa::path(
    delete, path = "/v1/peers/{name}/mass-changes", tag = "membership", params(("name" = String, Path)),
    responses((status = OK, description = "Every live server has forgotten them", body = EmptyReply))
)]
pub async fn dismiss_mass_changes(
    State(backend): State<Backend>,
    Name(peer): Name,
    Parsed(timeout): Parsed<std::time::Duration>,
) -> ApiResult<Json<EmptyReply>> {
    backend.administration.dismiss_mass_changes(&peer, timeout).await?;
    Ok(Json(EmptyReply {}))
}

/// Issue a ticket with which new peers join (admin only)
#[utoipa::path(
    post, path = "/v1/invitations", tag = "membership", request_body = InvitationRequest, params(KeyHeader),
    responses((status = OK, description = "The ticket", body = Invitation))
)]
pub async fn create_invitation(
    State(backend): State<Backend>,
    Parsed(options): Parsed<WriteOptions>,
    JsonBody(request): JsonBody<InvitationRequest>,
) -> ApiResult<Json<Invitation>> {
    Ok(Json(backend.administration.create_invitation(request, options.into()).await?))
}
