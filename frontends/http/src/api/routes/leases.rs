//! Explicit write leases.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use meshdrive_client::wire::{EmptyReply, LeaseQuery, LeaseState};
use meshdrive_core::interface::{DEFAULT_LEASE_TTL, DriveError, DriveResult, LeaseGrant, WriteOptions};
use serde::Deserialize;
use utoipa::IntoParams;

use crate::api::Backend;
use crate::api::error::ApiResult;
use crate::api::extract::{EntryPath, Parameters, Parsed, validate_duration};

fn require_lease_epoch(options: &WriteOptions) -> DriveResult<u64> {
    let detail = "the header Meshdrive-Lease-Epoch is missing";
    options.lease_epoch.ok_or_else(|| DriveError::InvalidRequest(detail.to_owned()))
}

/// Ask a quorum who holds the lease of a path
#[utoipa::path(
    get, path = "/v1/leases/{path}", tag = "leases", params(("path" = String, Path)),
    responses((status = OK, description = "The holder, if any", body = LeaseState))
)]
pub async fn get_lease(
    State(backend): State<Backend>,
    EntryPath(path): EntryPath,
    Parsed(timeout): Parsed<Duration>,
) -> ApiResult<Json<LeaseState>> {
    Ok(Json(LeaseState { holder: backend.drive.get_lease_holder(&path, timeout).await? }))
}

/// Acquire the lease of a path, also where no file exists yet
#[utoipa::path(
    post, path = "/v1/leases/{path}", tag = "leases",
    params(
        ("path" = String, Path), LeaseQuery,
        ("Idempotency-Key" = Option<String>, Header, nullable = false, min_length = 1),
    ),
    responses((status = OK, description = "The lease", body = LeaseGrant))
)]
pub async fn acquire_lease(
    State(backend): State<Backend>,
    EntryPath(path): EntryPath,
    Parameters(query): Parameters<LeaseQuery>,
    Parsed(options): Parsed<WriteOptions>,
) -> ApiResult<Json<LeaseGrant>> {
    let ttl = query.ttl_ms.map_or(Ok(DEFAULT_LEASE_TTL), |milliseconds| validate_duration("ttl_ms", milliseconds))?;
    Ok(Json(backend.drive.acquire_lease(&path, ttl, options).await?))
}

/// Renew a lease for its original lifetime
#[utoipa::path(
    put, path = "/v1/leases/{path}", tag = "leases",
    params(("path" = String, Path), ("Meshdrive-Lease-Epoch" = u64, Header)),
    responses((status = OK, description = "The lease", body = LeaseGrant))
)]
pub async fn renew_lease(
    State(backend): State<Backend>,
    EntryPath(path): EntryPath,
    Parsed(options): Parsed<WriteOptions>,
) -> ApiResult<Json<LeaseGrant>> {
    Ok(Json(backend.drive.renew_lease(&path, require_lease_epoch(&options)?, options.timeout).await?))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ReleaseQuery {
    /// Ends the lease whoever holds it, and takes no epoch. It needs the admin role. Default: false.
    force: Option<bool>,
}

/// Release a lease
#[utoipa::path(
    delete, path = "/v1/leases/{path}", tag = "leases",
    params(("path" = String, Path), ReleaseQuery, ("Meshdrive-Lease-Epoch" = Option<u64>, Header, nullable = false)),
    responses((status = OK, description = "The lease has ended", body = EmptyReply))
)]
pub async fn release_lease(
    State(backend): State<Backend>,
    EntryPath(path): EntryPath,
    Parameters(query): Parameters<ReleaseQuery>,
    Parsed(options): Parsed<WriteOptions>,
) -> ApiResult<Json<EmptyReply>> {
    if query.force != Some(true) {
        backend.drive.release_lease_once(&path, require_lease_epoch(&options)?, options).await?;
    } else if options.lease_epoch.is_none() {
        backend.administration.break_lease(&path, options).await?;
    } else {
        return Err(DriveError::InvalidRequest("force=true takes no Meshdrive-Lease-Epoch".to_owned()).into());
    }
    Ok(Json(EmptyReply {}))
}
