//! Signed URLs that read one version of one file for a short time.
//!
//! A browser's download manager cannot send the token as a header, and it records URLs in its history.

use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::http::{Request, Uri};
use axum::response::{IntoResponse, Response};
use axum::{Json, Router};
use hyper::service::Service;
use hyper_util::service::TowerToHyperService;
use meshdrive_client::wire::{FILE_ID_HEADER, ProblemDetails, VersionQuery, encode_path};
use meshdrive_core::ids::FileKey;
use meshdrive_core::path::DrivePath;
use tokio::time::Instant;

use crate::api::error::{ApiResult, respond_with_problem};
use crate::api::extract::{EntryPath, Parameters};

/// A download must begin within this time. It may then take any time.
const LINK_LIFETIME: Duration = Duration::from_secs(60);

/// Signs and verifies the links of one listener.
#[derive(Clone, Copy)]
pub struct LinkSigner {
    key: [u8; 32],
    /// Expiry times count seconds from here, so that a change of the wall clock cannot revive a link.
    start_time: Instant,
}

impl LinkSigner {
    pub fn generate() -> Self {
        Self { key: rand::random(), start_time: Instant::now() }
    }

    fn sign_link(&self, path: &DrivePath, version: u64, file_key: FileKey) -> String {
        let expiry = (self.start_time.elapsed() + LINK_LIFETIME).as_secs();
        let link = format!(
            "/v1/files/{}?version={version}&file_id={file_key}&consistency=offline&expires={expiry}",
            encode_path(path)
        );
        format!("{link}&signature={}", blake3::keyed_hash(&self.key, link.as_bytes()))
    }

    /// Returns whether `uri` is an unexpired link of this signer.
    pub fn is_valid_link(&self, uri: &Uri) -> bool {
        self.get_signed_expiry(uri).is_some_and(|expiry| self.start_time.elapsed().as_secs() < expiry)
    }

    fn get_signed_expiry(&self, uri: &Uri) -> Option<u64> {
        let (link, signature) = uri.path_and_query()?.as_str().split_once("&signature=")?;
        let is_authentic = blake3::Hash::from_hex(signature).ok()? == blake3::keyed_hash(&self.key, link.as_bytes());
        link.rsplit_once("&expires=").filter(|_| is_authentic)?.1.parse().ok()
    }
}

/// Without a `file_id`, `api` supplies that of the file to which the path leads now.
pub async fn create_download_link(
    State((signer, api)): State<(LinkSigner, Router)>,
    EntryPath(path): EntryPath,
    Parameters(VersionQuery { version, file_id }): Parameters<VersionQuery>,
) -> ApiResult<Response> {
    let file_id = match file_id {
        Some(file_id) => file_id,
        None => {
            let uri = format!("/v1/files/{}?version={version}&consistency=offline", encode_path(&path));
            let request = Request::head(uri).body(Body::empty()).expect("an encoded path is a valid URI");
            let Ok(response) = TowerToHyperService::new(api).call(request).await;
            let Some(file_id) = response.headers().get(FILE_ID_HEADER).and_then(|value| value.to_str().ok()) else {
                let detail = format!("cannot read version {version} of {:?}", path.as_str());
                return Ok(respond_with_problem(ProblemDetails::from_status(response.status(), detail)));
            };
            file_id.parse()?
        }
    };
    Ok(Json(signer.sign_link(&path, version, file_id.0)).into_response())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn link_names_the_file_that_its_path_leads_to_when_it_is_signed() {
        let file_id = FileKey::from_bytes([1; 32]).to_string();
        let headers = [(FILE_ID_HEADER, file_id.clone())];
        let api = Router::new().route("/v1/files/plan", axum::routing::head(async move || headers));
        let create_link = |path: &str| {
            let (state, query) = ((LinkSigner::generate(), api.clone()), VersionQuery { version: 1, file_id: None });
            create_download_link(State(state), EntryPath(path.parse().unwrap()), Parameters(query))
        };
        let body = create_link("plan").await.into_response().into_body();
        let link = axum::body::to_bytes(body, usize::MAX).await.unwrap();
        assert!(String::from_utf8_lossy(&link).contains(&format!("&file_id={file_id}&")), "{link:?}");
        assert_eq!(create_link("missing").await.into_response().status(), 404);
    }

    #[tokio::test(start_paused = true)]
    async fn link_is_valid_only_unchanged_and_until_it_expires() {
        let signer = LinkSigner::generate();
        let link = signer.sign_link(&"plans/a&signature=.dwg".parse().unwrap(), 3, FileKey::from_bytes([1; 32]));
        let is_valid = |link: &str| signer.is_valid_link(&link.parse().unwrap());
        assert!(is_valid(&link));
        for (original, replacement) in [("plans", "other"), ("version=3", "version=4"), ("expires=", "expires=9")] {
            assert!(!is_valid(&link.replace(original, replacement)), "{replacement}");
        }
        assert!(!is_valid(&format!("{link}&version=4")));
        assert!(!LinkSigner::generate().is_valid_link(&link.parse().unwrap()));
        tokio::time::advance(LINK_LIFETIME).await;
        assert!(!is_valid(&link));
    }
}
