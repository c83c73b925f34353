//! Assembles the web page from the files in `web/`.
//!
//! The page is one document with no further requests for assets, because a browser cannot send the token for them.

use axum::http::header;
use axum::response::{Html, IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Map, Value, json};

const TEMPLATE: &str = include_str!("../../../web/index.html");
const STYLE: &str = include_str!("../../../web/style.css");

/// Pairs the import specifier of each script with its source.
macro_rules! include_modules {
    ($($name:literal),*) => {
        &[$((concat!("#scripts/", $name, ".js"), include_str!(concat!("../../../web/scripts/", $name, ".js")))),*]
    };
}

const MODULES: &[(&str, &str)] = include_modules![
    "access",
    "api",
    "bases",
    "batches",
    "changes",
    "checksum",
    "conflicts",
    "directories",
    "dom",
    "downloads",
    "files",
    "format",
    "health",
    "history",
    "identity",
    "invitations",
    "listings",
    "main",
    "mass-changes",
    "members",
    "messages",
    "offline",
    "operations",
    "paths",
    "routes",
    "selection",
    "sources",
    "upload",
    "uploads",
    "volumes"
];

/// Returns the page. It holds nothing about the drive: its scripts ask for the token and then call the API.
pub async fn render_page() -> Response {
    let nonce = format!("{:032x}", rand::random::<u128>());
    let imports: Map<String, Value> = MODULES
        .iter()
        .map(|(name, source)| {
            (name.to_string(), format!("data:text/javascript;base64,{}", BASE64_STANDARD.encode(source)).into())
        })
        .collect();
    let import_map = json!({"imports": imports});
    let assets = format!(
        r##"<style nonce="{nonce}">{STYLE}</style>
        <script nonce="{nonce}" type="importmap">{import_map}</script>
        <script nonce="{nonce}" type="module">import "#scripts/main.js";</script>"##
    );
    let policy = format!(
        "default-src 'none'; script-src 'nonce-{nonce}'; style-src 'nonce-{nonce}'; connect-src 'self'; img-src data:; \
         base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"
    );
    let headers = [(header::CONTENT_SECURITY_POLICY, policy), (header::CACHE_CONTROL, "no-store".to_owned())];
    (headers, Html(TEMPLATE.replace("<!-- assets -->", &assets))).into_response()
}
