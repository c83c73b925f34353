//! Access control of the TCP listener. The Unix socket relies on its file mode instead.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::{HeaderMap, Method, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use base64::prelude::{BASE64_STANDARD, Engine};
use futures::{StreamExt, future};
use meshdrive_core::interface::{DriveError, TokenScope, UserTokens};

use crate::api::error::ApiResult;
use crate::api::files_token;
use crate::api::routes::Delivery;
use crate::api::web::{LinkSigner, create_download_link, render_page};

/// The URL path of WebDAV. Only there is a token also accepted as a Basic password, which a browser would remember.
pub const WEBDAV_PREFIX: &str = "/dav";

const WEBDAV_PASSWORD_DETAIL: &str = "the password is the output of `meshdrive member token NAME` on this peer, or the \
                                      content of the data directory's files-token file, with any user name";
const BEARER_TOKEN_DETAIL: &str = "send \"Authorization: Bearer TOKEN\" with the content of the data directory's api-token or \
                                   files-token file, or with the output of `meshdrive member token NAME`";
const REVOKED_TOKEN_DETAIL: &str = "a member has been removed, so this server's shared files-token opens no files any more; \
                                    use the output of `meshdrive member token NAME` on this server";

/// The secrets that a TCP listener accepts.
#[derive(Clone)]
pub struct Tokens {
    /// Permits everything that the peer's member may do.
    pub api_token: String,
    /// Decides about all other tokens.
    pub user_tokens: Option<Arc<dyn UserTokens>>,
}

#[derive(Clone, Copy, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "lowercase")]
enum Access {
    Full,
    Files,
    Monitoring,
}

#[derive(Clone)]
struct Credentials {
    /// BLAKE3 hashes compare in constant time.
    api_token_hash: blake3::Hash,
    user_tokens: Option<Arc<dyn UserTokens>>,
    link_signer: LinkSigner,
}

impl Credentials {
    fn find_access(&self, token: &str) -> Option<Access> {
        match self.user_tokens.as_ref().and_then(|tokens| tokens.find_scope(token.trim())) {
            Some(TokenScope::Files) => Some(Access::Files),
            Some(TokenScope::Monitoring) => Some(Access::Monitoring),
            None => (self.api_token_hash == hash_token(token)).then_some(Access::Full),
        }
    }

    /// Ends the body of `response` before its first chunk after `token` has lost access to files.
    fn end_at_revocation(self, token: String, response: Response) -> Response {
        let is_permitted = move |_: &_| future::ready(self.find_access(&token) == Some(Access::Files));
        response.map(|body| Body::from_stream(body.into_data_stream().take_while(is_permitted)))
    }
}

/// Adds the web page to `router`, and puts every route behind `tokens`.
pub fn protect_router(router: Router, tokens: &Tokens) -> Router {
    let credentials = Credentials {
        api_token_hash: hash_token(&tokens.api_token),
        user_tokens: tokens.user_tokens.clone(),
        link_signer: LinkSigner::generate(),
    };
    let link_state = (credentials.link_signer, router.clone());
    router
        .route("/", get(render_page))
        .route("/web/access", get(async |Extension(access): Extension<Access>| Json(access)))
        .route("/web/download-links/{*path}", post(create_download_link).with_state(link_state))
        .layer(middleware::from_fn_with_state(credentials, authorize_request))
}

async fn authorize_request(
    State(credentials): State<Credentials>,
    mut request: Request,
    next: Next,
) -> ApiResult<Response> {
    let is_link = request.method() == Method::GET && credentials.link_signer.is_valid_link(request.uri());
    if is_link {
        // The link will have expired when the browser asks for the rest.
        request.extensions_mut().insert(Delivery::AcrossOutages);
    }
    let is_webdav = request.uri().path().starts_with(WEBDAV_PREFIX);
    let password = parse_basic_credentials(request.headers()).filter(|_| is_webdav).map(|(_, password)| password);
    let token = get_credentials(request.headers(), "bearer").or(password.as_deref());
    let access = token.and_then(|token| credentials.find_access(token)).or(is_link.then_some(Access::Files));
    let is_stream = access == Some(Access::Files) && request.uri().path().starts_with("/v1/events");
    let stream_token = token.filter(|_| is_stream).map(str::to_owned);
    let is_revoked = access == Some(Access::Monitoring) && !files_token::is_monitoring(request.method(), request.uri());
    let access = access.filter(|_| !is_revoked);
    let is_authorized = access.is_some();
    if !is_authorized && is_webdav {
        let challenge = [(header::WWW_AUTHENTICATE, "Basic realm=\"meshdrive\"")];
        let detail = if is_revoked { REVOKED_TOKEN_DETAIL } else { WEBDAV_PASSWORD_DETAIL };
        return Ok((StatusCode::UNAUTHORIZED, challenge, format!("{detail}\n")).into_response());
    }
    if !is_authorized && is_page_navigation(&request) {
        // A browser shows the body of this refusal, which asks for the token.
        let challenge = [(header::WWW_AUTHENTICATE, "Bearer")];
        return Ok((StatusCode::UNAUTHORIZED, challenge, render_page().await).into_response());
    }
    let Some(access) = access else {
        let detail = if is_revoked { REVOKED_TOKEN_DETAIL } else { BEARER_TOKEN_DETAIL };
        return Err(DriveError::Unauthorized(detail.to_owned()).into());
    };
    if access == Access::Files && !files_token::is_permitted(request.method(), request.uri()) {
        let (method, path) = (request.method(), request.uri().path());
        return Err(DriveError::Forbidden(format!(
            "the files token opens only files; {method} {path} needs the API token"
        ))
        .into());
    }
    if is_cross_origin(request.headers()) {
        return Err(DriveError::Forbidden("requests from other web origins are not allowed".to_owned()).into());
    }
    request.extensions_mut().insert(access);
    let response = next.run(request).await;
    Ok(match stream_token {
        Some(token) => credentials.end_at_revocation(token, response),
        None => response,
    })
}

fn hash_token(token: &str) -> blake3::Hash {
    blake3::hash(token.trim().as_bytes())
}

/// Returns the user name and the password of a request with Basic authentication.
pub fn parse_basic_credentials(headers: &HeaderMap) -> Option<(String, String)> {
    let bytes = BASE64_STANDARD.decode(get_credentials(headers, "basic")?.trim()).ok()?;
    // Some clients send the user name in Latin-1.
    String::from_utf8_lossy(&bytes).split_once(':').map(|(user_name, password)| (user_name.into(), password.into()))
}

fn get_credentials<'a>(headers: &'a HeaderMap, expected_scheme: &str) -> Option<&'a str> {
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.trim().split_once(' ')?;
    scheme.eq_ignore_ascii_case(expected_scheme).then_some(token)
}

fn is_page_navigation(request: &Request) -> bool {
    let accepted_types = request.headers().get(header::ACCEPT).and_then(|value| value.to_str().ok());
    request.uri().path() == "/" && accepted_types.is_some_and(|types| types.contains("text/html"))
}

fn is_cross_origin(headers: &HeaderMap) -> bool {
    let Some(origin) = headers.get(header::ORIGIN) else { return false };
    let origin_host = origin.to_str().ok().and_then(|origin| origin.split_once("://"));
    origin_host.is_none_or(|(_, origin_host)| headers.get(header::HOST).is_none_or(|host| host != origin_host))
}
