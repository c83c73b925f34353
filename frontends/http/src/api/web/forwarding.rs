//! Lets `meshdrive web` pass changes of trees to its peer. Only the peer can store their plans under an idempotency key.

use axum::Router;
use axum::extract::{Request, State};
use axum::http::header;
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use meshdrive_client::HttpDrive;

use crate::api::error::ApiResult;

/// Makes `peer` answer the requests to `router` that restore or delete a tree.
pub fn forward_tree_changes(router: Router, peer: HttpDrive) -> Router {
    router.layer(middleware::from_fn_with_state(peer, handle_request))
}

async fn handle_request(State(peer): State<HttpDrive>, request: Request, next: Next) -> ApiResult<Response> {
    if request.method().is_safe() || !request.uri().path().starts_with("/v1/trees") {
        return Ok(next.run(request).await);
    }
    let (mut parts, _) = request.into_parts();
    for name in [header::AUTHORIZATION, header::CONTENT_LENGTH, header::HOST, header::ORIGIN, header::TRANSFER_ENCODING]
    {
        parts.headers.remove(name);
    }
    let (status, body) = peer.forward_request(parts.method, &parts.uri.to_string(), parts.headers).await?;
    let content_type = if status.is_success() { "application/json" } else { "application/problem+json" };
    Ok((status, [(header::CONTENT_TYPE, content_type)], body).into_response())
}
