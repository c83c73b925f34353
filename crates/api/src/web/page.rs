//! Assembles the web page from the files in `web/`.
//!
//! The page is one document with no further requests for assets, because a browser cannot send the token for them.

use axum::http::header;
use axum::response::{Html, IntoResponse, Response};
use serde_json::{Map, Value, json};

use crate::wire::encode_segment;

const TEMPLATE: &str = include_str!("../../web/index.html");
const STYLE: &str = include_str!("../../web/style.css");
const MODULES: [(&str, &str); 7] = [
    ("#scripts/api.js", include_str!("../../web/scripts/api.js")),
    ("#scripts/dom.js", include_str!("../../web/scripts/dom.js")),
    ("#scripts/files.js", include_str!("../../web/scripts/files.js")),
    ("#scripts/health.js", include_str!("../../web/scripts/health.js")),
    ("#scripts/history.js", include_str!("../../web/scripts/history.js")),
    ("#scripts/main.js", include_str!("../../web/scripts/main.js")),
    ("#scripts/transfers.js", include_str!("../../web/scripts/transfers.js")),
];

/// Returns the page. It holds nothing about the drive: its scripts ask for the token and then call the API.
pub async fn render_page() -> Response {
    let nonce = format!("{:032x}", rand::random::<u128>());
    let imports: Map<String, Value> = MODULES
        .iter()
        .map(|(name, source)| (name.to_string(), format!("data:text/javascript,{}", encode_segment(source)).into()))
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
