//! Access lists, groups, and the end of memberships.

use axum::Json;
use axum::extract::State;
use meshdrive_client::wire::{AccessGrant, EmptyReply, ExpiryChange, GroupList};
use meshdrive_core::interface::{VolumeInfo, WriteOptions};

use crate::api::Backend;
use crate::api::error::ApiResult;
use crate::api::extract::{JsonBody, Name, Parsed};
use crate::api::routes::administration::KeyHeader;

/// Set an entry of a volume's access list (admin only)
#[utoipa::path(
    put, path = "/v1/volumes/{name}/access/{principal}", tag = "membership", request_body = AccessGrant,
    params(
        ("name" = String, Path, description = "The volume"),
        ("principal" = String, Path, description = "A member, a group or `everyone`"),
        KeyHeader
    ),
    responses((status = OK, description = "The entry is in effect", body = VolumeInfo))
)]
pub async fn grant_access(
    State(backend): State<Backend>,
    Name((name, principal)): Name<(String, String)>,
    Parsed(options): Parsed<WriteOptions>,
    JsonBody(request): JsonBody<AccessGrant>,
) -> ApiResult<Json<VolumeInfo>> {
    Ok(Json(backend.administration.set_volume_access(&name, &principal, Some(request.level), options.into()).await?))
}

/// Remove an entry from a volume's access list (admin only)
#[utoipa::path(
    delete, path = "/v1/volumes/{name}/access/{principal}", tag = "membership",
    params(
        ("name" = String, Path, description = "The volume"),
        ("principal" = String, Path, description = "A member, a group or `everyone`"),
        KeyHeader
    ),
    responses((status = OK, description = "Whoever has lost access cannot read later versions", body = VolumeInfo))
)]
pub async fn revoke_access(
    State(backend): State<Backend>,
    Name((name, principal)): Name<(String, String)>,
    Parsed(options): Parsed<WriteOptions>,
) -> ApiResult<Json<VolumeInfo>> {
    Ok(Json(backend.administration.set_volume_access(&name, &principal, None, options.into()).await?))
}

/// Give a volume with an access list a new key (admin only)
#[utoipa::path(
    post, path = "/v1/volumes/{name}/rotations", tag = "membership",
    params(
        ("name" = String, Path, description = "The volume"),
        KeyHeader
    ),
    responses((status = OK, description = "Later versions use the new key", body = VolumeInfo))
)]
pub async fn rotate_volume_key(
    State(backend): State<Backend>,
    Name(name): Name,
    Parsed(options): Parsed<WriteOptions>,
) -> ApiResult<Json<VolumeInfo>> {
    Ok(Json(backend.administration.rotate_volume_key(&name, options.into()).await?))
}

/// List the groups
#[utoipa::path(
    get, path = "/v1/groups", tag = "membership",
    responses((status = OK, description = "The groups; for a guest only its own", body = GroupList))
)]
pub async fn list_groups(State(backend): State<Backend>) -> ApiResult<Json<GroupList>> {
    Ok(Json(GroupList { groups: backend.administration.list_groups().await? }))
}

/// Add a member to a group, which is created if necessary (admin only)
#[utoipa::path(
    put, path = "/v1/groups/{name}/members/{member}", tag = "membership",
    params(
        ("name" = String, Path, description = "The group"),
        ("member" = String, Path, description = "The member"),
        KeyHeader
    ),
    responses((status = OK, description = "The member is in the group", body = EmptyReply))
)]
pub async fn add_group_member(
    State(backend): State<Backend>,
    Name((name, member)): Name<(String, String)>,
    Parsed(options): Parsed<WriteOptions>,
) -> ApiResult<Json<EmptyReply>> {
    backend.administration.set_group_member(&name, &member, true, options.into()).await?;
    Ok(Json(EmptyReply {}))
}

/// Take a member out of a group (admin only)
#[utoipa::path(
    delete, path = "/v1/groups/{name}/members/{member}", tag = "membership",
    params(
        ("name" = String, Path, description = "The group"),
        ("member" = String, Path, description = "The member"),
        KeyHeader
    ),
    responses((status = OK, description = "The member has lost the group's access", body = EmptyReply))
)]
pub async fn remove_group_member(
    State(backend): State<Backend>,
    Name((name, member)): Name<(String, String)>,
    Parsed(options): Parsed<WriteOptions>,
) -> ApiResult<Json<EmptyReply>> {
    backend.administration.set_group_member(&name, &member, false, options.into()).await?;
    Ok(Json(EmptyReply {}))
}

/// Set when a membership ends (admin only)
#[utoipa::path(
    put, path = "/v1/members/{name}/expiry", tag = "membership", request_body = ExpiryChange,
    params(
        ("name" = String, Path, description = "The member"),
        KeyHeader
    ),
    responses((status = OK, description = "The servers remove the member at that time", body = EmptyReply))
)]
pub async fn set_member_expiry(
    State(backend): State<Backend>,
    Name(name): Name,
    Parsed(options): Parsed<WriteOptions>,
    JsonBody(request): JsonBody<ExpiryChange>,
) -> ApiResult<Json<EmptyReply>> {
    backend.administration.set_member_expiry(&name, request.expires_ns, options.into()).await?;
    Ok(Json(EmptyReply {}))
}
