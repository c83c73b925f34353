//! Access control of the TCP listener. The Unix socket relies on its file mode instead.

use axum::extract::{Request, State};
use axum::http::{HeaderMap, header};
use axum::middleware::Next;
use axum::response::Response;
use meshdrive_drive::DriveError;

use crate::wire::ApiResult;

/// The hash of the API token. BLAKE3 hashes compare in constant time.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct ApiToken(blake3::Hash);

impl ApiToken {
    pub fn new(token: &str) -> Self {
        Self(blake3::hash(token.trim().as_bytes()))
    }
}

/// Passes on only a request that has the token and does not come from another web origin.
pub async fn authorize_request(State(token): State<ApiToken>, request: Request, next: Next) -> ApiResult<Response> {
    if get_bearer_token(request.headers()) != Some(token) {
        let detail = "send \"Authorization: Bearer TOKEN\" with the content of the data directory's api-token file";
        return Err(DriveError::Unauthorized(detail.to_owned()).into());
    }
    if is_cross_origin(request.headers()) {
        return Err(DriveError::Forbidden("requests from other web origins are not allowed".to_owned()).into());
    }
    Ok(next.run(request).await)
}

fn get_bearer_token(headers: &HeaderMap) -> Option<ApiToken> {
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.trim().split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| ApiToken::new(token))
}

fn is_cross_origin(headers: &HeaderMap) -> bool {
    let Some(origin) = headers.get(header::ORIGIN) else { return false };
    let origin_host = origin.to_str().ok().and_then(|origin| origin.split_once("://"));
    origin_host.is_none_or(|(_, origin_host)| headers.get(header::HOST).is_none_or(|host| host != origin_host))
}
