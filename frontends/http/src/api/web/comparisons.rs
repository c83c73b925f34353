//! Compares a file that the page is about to upload with two versions, as the mount and WebDAV do for their saves.

use axum::Json;
use axum::extract::State;
use futures::{TryStreamExt, future};
use meshdrive_client::trees::stream_history;
use meshdrive_client::{BaseEtag, Comparison, Evidence, Likelihood, OlderVersion, SaveDecision, decide_save};
use meshdrive_core::interface::{
    DEFAULT_TIMEOUT, Drive, DriveResult, Etag, FileKind, MoveTracing, ReadOptions, VersionInfo,
};
use serde::{Deserialize, Serialize};

use crate::api::Backend;
use crate::api::error::ApiResult;
use crate::api::extract::{EntryPath, Parameters, Upload};

#[derive(Deserialize)]
pub struct ComparisonQuery {
    /// The version that the upload would replace.
    version: u64,
    /// The browser's last upload. A download is a new file, so the user still has that one. Without it, the user may have
    /// any earlier version from elsewhere.
    older_etag: Option<Etag>,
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
    let older = match older_etag {
        Some(etag) => Some(etag.into()),
        None => find_previous_content(&*backend.drive, &displaced).await?,
    };
    let Some(older) = older else { return Ok(Json(UploadDecision::Inferred)) };
    // The download may have been cancelled, so only a comparison can rule out the older version.
    let mut evidence = Evidence::new(displaced, [OlderVersion::new(older, Likelihood::Possible)]);
    if !has_no_body {
        evidence.compare_contents(&*backend.drive, &path, &mut body, DEFAULT_TIMEOUT).await?;
    }
    let is_stale = older_etag.is_some() && evidence.older_versions[0].comparison >= Comparison::RewritesChanges;
    Ok(Json(match decide_save(&evidence) {
        SaveDecision::Save(_) => UploadDecision::Inferred,
        SaveDecision::SaveWithCopy if !is_stale => UploadDecision::Doubtful,
        SaveDecision::SaveWithCopy | SaveDecision::Refuse => UploadDecision::Stale,
    }))
}

/// Returns the last version with other, nonempty content than `displaced`. An edit of any older one lacks that change.
async fn find_previous_content(drive: &dyn Drive, displaced: &VersionInfo) -> DriveResult<Option<BaseEtag>> {
    let options = ReadOptions { moves: MoveTracing::Follow, newest_first: true, ..ReadOptions::default() };
    let has_other_content = |info: &VersionInfo| {
        info.kind == FileKind::File && !info.deleted && info.size > 0 && info.content_id != displaced.content_id
    };
    let mut versions = stream_history(drive, displaced.path.clone(), options)
        .try_filter(|info| future::ready(has_other_content(info)));
    Ok(versions.try_next().await?.map(|info| BaseEtag { other_file_id: Some(info.file_id), etag: info.etag }))
}
