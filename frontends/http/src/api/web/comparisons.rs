//! Compares a file that the page is about to upload with two versions, as the mount and WebDAV do for their saves.

use axum::Json;
use axum::extract::State;
use meshdrive_client::{Evidence, Likelihood, OlderVersion, SaveDecision, decide_save};
use meshdrive_core::interface::{DEFAULT_TIMEOUT, Etag, ReadOptions};
use serde::Deserialize;

use crate::api::Backend;
use crate::api::error::ApiResult;
use crate::api::extract::{EntryPath, Parameters, Upload};

#[derive(Deserialize)]
pub struct ComparisonQuery {
    /// The version that the upload would replace.
    version: u64,
    /// An earlier version, of which the user may still have a copy.
    older_etag: Etag,
}

/// Returns whether the body is an edit of `older_etag` that undoes the changes up to `version`. It saves nothing.
pub async fn compare_upload(
    State(backend): State<Backend>,
    EntryPath(path): EntryPath,
    Parameters(ComparisonQuery { version, older_etag }): Parameters<ComparisonQuery>,
    Upload(mut body): Upload,
) -> ApiResult<Json<bool>> {
    let displaced = backend.drive.get_info(&path, ReadOptions { version: Some(version), ..Default::default() }).await?;
    let mut evidence = Evidence::new(displaced, [OlderVersion::new(older_etag, Likelihood::Unlikely)]);
    evidence.compare_contents(&*backend.drive, &path, &mut body, DEFAULT_TIMEOUT).await?;
    Ok(Json(decide_save(&evidence) == SaveDecision::SaveWithCopy))
}
