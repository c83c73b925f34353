//! Compares a file that the page is about to upload with two versions, as the mount and WebDAV do for their saves.

use axum::Json;
use axum::extract::State;
use meshdrive_client::{Comparison, Evidence, Likelihood, OlderVersion, SaveDecision, decide_save};
use meshdrive_core::interface::{DEFAULT_TIMEOUT, Etag, ReadOptions};
use serde::{Deserialize, Serialize};

use crate::api::Backend;
use crate::api::error::ApiResult;
use crate::api::extract::{EntryPath, Parameters, Upload};

#[derive(Deserialize)]
pub struct ComparisonQuery {
    /// The version that the upload would replace.
    version: u64,
    /// The browser's last upload. A download is a new file, so the user still has that one.
    older_etag: Etag,
    /// Whether the page has left out the body, because it is too large to compare.
    #[serde(default)]
    has_no_body: bool,
}

/// What the page does with an upload.
#[derive(Serialize)]
#[serde(rename_all = "lowercase")]
pub enum UploadDecision {
    /// It saves the upload.
    Inferred,
    /// It saves a conflict copy, and then the upload.
    Doubtful,
    /// It asks the user, because the upload undoes the changes since `older_etag`.
    Stale,
}

/// Decides whether the body may replace `version`, which the browser has begun to download. It saves nothing.
pub async fn compare_upload(
    State(backend): State<Backend>,
    EntryPath(path): EntryPath,
    Parameters(ComparisonQuery { version, older_etag, has_no_body }): Parameters<ComparisonQuery>,
    Upload(mut body): Upload,
) -> ApiResult<Json<UploadDecision>> {
    let displaced = backend.drive.get_info(&path, ReadOptions { version: Some(version), ..Default::default() }).await?;
    let mut evidence = Evidence::new(displaced, [OlderVersion::new(older_etag, Likelihood::Unlikely)]);
    if !has_no_body {
        evidence.compare_contents(&*backend.drive, &path, &mut body, DEFAULT_TIMEOUT).await?;
    }
    let older = &mut evidence.older_versions[0];
    let shows_loss = older.comparison > Comparison::KeepsChanges;
    // The download may have been cancelled, so without a comparison nothing speaks against the older version.
    if older.comparison == Comparison::Unknown {
        older.likelihood = Likelihood::Possible;
    }
    Ok(Json(match decide_save(&evidence) {
        SaveDecision::Save(_) => UploadDecision::Inferred,
        SaveDecision::SaveWithCopy if !shows_loss => UploadDecision::Doubtful,
        SaveDecision::SaveWithCopy | SaveDecision::Refuse => UploadDecision::Stale,
    }))
}
