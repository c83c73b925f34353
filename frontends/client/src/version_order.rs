//! Compares a version that a client has with the one that the drive shows.
//!
//! A restore from backups undoes versions and uses their numbers again, and a higher version may have replaced one whose
//! content was lost. So the peer decides.

use std::time::Duration;

use meshdrive_core::interface::{Drive, DriveResult, VersionRef, VersionStatus};

/// How the drive's version relates to a client's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VersionOrder {
    /// They are one version.
    Same,
    /// The drive's version precedes the client's, so the peer was behind.
    Older,
    /// The drive's version or deletion supersedes the client's.
    Newer,
    /// The client's version was undone, and the drive has its content or a successor of that again. Numbers do not compare.
    SavedAgain,
    /// The drive has lost the client's version, whose copy may be the only one.
    Undone,
    /// The drive shows another file at that path, and has the client's version in the history of its own.
    OtherFile,
}

/// Compares `shown`, which is `None` if the drive shows no file, with the client's version `base`.
///
/// The peer sends no message if it can read a version that supersedes `base`.
pub async fn compare_versions(
    drive: &dyn Drive,
    base: VersionRef,
    shown: Option<VersionRef>,
    timeout: Duration,
) -> DriveResult<VersionOrder> {
    let etag = shown.filter(|shown| shown.file_id == base.file_id).map(|shown| shown.etag);
    if etag == Some(base.etag) {
        return Ok(VersionOrder::Same);
    }
    let is_higher = etag.is_some_and(|etag| etag.get_version() > base.etag.get_version());
    Ok(match drive.get_version_status(base, timeout).await? {
        VersionStatus::Undone => VersionOrder::Undone,
        VersionStatus::SavedAgain => VersionOrder::SavedAgain,
        VersionStatus::Saved if shown.is_some() && etag.is_none() => VersionOrder::OtherFile,
        VersionStatus::Saved if shown.is_some() && !is_higher => VersionOrder::Older,
        VersionStatus::Saved => VersionOrder::Newer,
    })
}
