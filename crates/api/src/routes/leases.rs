//! Explicit write leases.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use meshdrive_drive::{DEFAULT_LEASE_TTL, DriveError, DriveResult, LeaseGrant, WriteOptions};

use crate::Backend;
use crate::extract::{EntryPath, Parameters, Parsed, validate_duration};
use crate::wire::{ApiResult, EmptyReply, LeaseQuery, LeaseState};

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
    params(("path" = String, Path), LeaseQuery, ("Idempotency-Key" = Option<String>, Header, nullable = false)),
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

/// Release a lease
#[utoipa::path(
    delete, path = "/v1/leases/{path}", tag = "leases",
    params(("path" = String, Path), ("Meshdrive-Lease-Epoch" = u64, Header)),
    responses((status = OK, description = "The lease has ended", body = EmptyReply))
)]
pub async fn release_lease(
    State(backend): State<Backend>,
    EntryPath(path): EntryPath,
    Parsed(options): Parsed<WriteOptions>,
) -> ApiResult<Json<EmptyReply>> {
    backend.drive.release_lease(&path, require_lease_epoch(&options)?, options.timeout).await?;
    Ok(Json(EmptyReply {}))
}
