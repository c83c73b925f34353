//! The relay through which a site reconnects after the loss of every site that accepts connections.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use meshdrive_core::interface::{RelayAddress, RelayReport};

use crate::api::Backend;
use crate::api::error::ApiResult;
use crate::api::extract::{JsonBody, Parsed};

/// Make this peer and the servers of its site dial a server at another address than the roster's
#[utoipa::path(
    put, path = "/v1/relay", tag = "membership", request_body = RelayAddress,
    responses((status = OK, description = "This peer has stored the address", body = RelayReport))
)]
pub async fn set_relay(
    State(backend): State<Backend>,
    Parsed(timeout): Parsed<Duration>,
    JsonBody(relay): JsonBody<RelayAddress>,
) -> ApiResult<Json<RelayReport>> {
    Ok(Json(backend.administration.announce_relay(Some(relay), timeout).await?))
}

/// Make this peer and the servers of its site forget that address
#[utoipa::path(
    delete, path = "/v1/relay", tag = "membership",
    responses((status = OK, description = "This peer has forgotten the address", body = RelayReport))
)]
pub async fn clear_relay(
    State(backend): State<Backend>,
    Parsed(timeout): Parsed<Duration>,
) -> ApiResult<Json<RelayReport>> {
    Ok(Json(backend.administration.announce_relay(None, timeout).await?))
}
