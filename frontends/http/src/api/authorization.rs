//! Access control of the TCP listener. The Unix socket relies on its file mode instead.

use axum::Router;
use axum::extract::{Request, State};
use axum::http::{HeaderMap, Method, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use base64::prelude::{BASE64_STANDARD, Engine};
use meshdrive_core::interface::DriveError;

use crate::api::error::ApiResult;
use crate::api::routes::Delivery;
use crate::api::web::{LinkSigner, create_download_link, render_page};

/// The URL path of WebDAV. Only there is the token also accepted as a Basic password, which a browser would remember.
pub const WEBDAV_PREFIX: &str = "/dav";

#[derive(Clone, Copy)]
struct Credentials {
    /// BLAKE3 hashes compare in constant time.
    token_hash: blake3::Hash,
    link_signer: LinkSigner,
}

/// Adds the web page to `router`, and puts every route behind `token`.
pub fn protect_router(router: Router, token: &str) -> Router {
    let credentials = Credentials { token_hash: hash_token(token), link_signer: LinkSigner::generate() };
    let link_state = (credentials.link_signer, router.clone());
    router
        .route("/", get(render_page))
        .route("/web/download-links/{*path}", post(create_download_link).with_state(link_state))
        .layer(middleware::from_fn_with_state(credentials, authorize_request))
}

async fn authorize_request(
    State(credentials): State<Credentials>,
    mut request: Request,
    next: Next,
) -> ApiResult<Response> {
    let has_token = get_credentials(request.headers(), "bearer").map(hash_token) == Some(credentials.token_hash);
    let is_link = request.method() == Method::GET && credentials.link_signer.is_valid_link(request.uri());
    if is_link {
        // The link will have expired when the browser asks for the rest.
        request.extensions_mut().insert(Delivery::AcrossOutages);
    }
    let is_authorized = has_token || is_link;
    let is_webdav = request.uri().path().starts_with(WEBDAV_PREFIX);
    let is_authorized =
        is_authorized || is_webdav && hash_basic_password(request.headers()) == Some(credentials.token_hash);
    if !is_authorized && is_webdav {
        let challenge = [(header::WWW_AUTHENTICATE, "Basic realm=\"meshdrive\"")];
        let detail = "the password is the content of the data directory's api-token file, with any user name\n";
        return Ok((StatusCode::UNAUTHORIZED, challenge, detail).into_response());
    }
    if !is_authorized && is_page_navigation(&request) {
        // A browser shows the body of this refusal, which asks for the token.
        let challenge = [(header::WWW_AUTHENTICATE, "Bearer")];
        return Ok((StatusCode::UNAUTHORIZED, challenge, render_page().await).into_response());
    }
    if !is_authorized {
        let detail = "send \"Authorization: Bearer TOKEN\" with the content of the data directory's api-token file";
        return Err(DriveError::Unauthorized(detail.to_owned()).into());
    }
    if is_cross_origin(request.headers()) {
        return Err(DriveError::Forbidden("requests from other web origins are not allowed".to_owned()).into());
    }
    Ok(next.run(request).await)
}

fn hash_token(token: &str) -> blake3::Hash {
    blake3::hash(token.trim().as_bytes())
}

fn hash_basic_password(headers: &HeaderMap) -> Option<blake3::Hash> {
    parse_basic_credentials(headers).map(|(_, password)| hash_token(&password))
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
