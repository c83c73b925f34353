//! Tells from the history of two files whether a journal or log on the drive was saved for the content of its database.

use std::time::Duration;

use meshdrive_core::interface::{Consistency, Drive, DriveError, DriveResult, ReadOptions, VersionInfo};

use super::Sidecar;

/// What the history shows of a stored sidecar.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SidecarOrigin {
    /// One transaction saved it and the content of the database.
    SameTransaction,
    /// It was saved by itself, and may belong to the content of the database.
    Unknown,
    /// A colleague saved the content of the database, who did not have this sidecar.
    OtherState,
}

/// Compares the saves of `database` and of its `sidecar`, whose version is `stored`.
pub async fn find_sidecar_origin(
    drive: &dyn Drive,
    database: &VersionInfo,
    (sidecar, stored): (Sidecar, &VersionInfo),
    timeout: Duration,
) -> DriveResult<SidecarOrigin> {
    let histories =
        futures::try_join!(list_equal_versions(drive, database, timeout), list_equal_versions(drive, stored, timeout))?;
    Ok(compare_saves(&histories.0, sidecar, &histories.1))
}

/// The newest version of a file and those before it that differ only in their attributes, newest first.
struct EqualVersions {
    versions: Vec<VersionInfo>,
    /// False if the version before them has expired.
    is_complete: bool,
}

async fn list_equal_versions(drive: &dyn Drive, newest: &VersionInfo, timeout: Duration) -> DriveResult<EqualVersions> {
    let mut versions = Vec::<VersionInfo>::new();
    // A version that was built from a directory listing has no content ID, so `newest` is read too.
    for version in (1..=newest.version).rev().map(Some) {
        let options = ReadOptions {
            consistency: Consistency::Offline,
            version,
            deleted: true,
            timeout,
            ..ReadOptions::default()
        };
        match drive.get_info(&newest.path, options).await {
            Ok(info) if versions.last().is_none_or(|later| later.content_id == info.content_id) => versions.push(info),
            Ok(_) => break,
            Err(DriveError::NotFound { .. }) => return Ok(EqualVersions { versions, is_complete: false }),
            Err(error) => return Err(error),
        }
    }
    Ok(EqualVersions { versions, is_complete: true })
}

fn compare_saves(database_history: &EqualVersions, sidecar: Sidecar, sidecar_history: &EqualVersions) -> SidecarOrigin {
    let (database_versions, sidecar_versions) = (&database_history.versions, &sidecar_history.versions);
    let Some((database, stored)) = database_versions.last().zip(sidecar_versions.last()) else {
        return SidecarOrigin::Unknown;
    };
    // The parts of a transaction have one time.
    let has_common_save = |database: &VersionInfo| {
        sidecar_versions.iter().any(|stored| (&stored.peer, stored.saved_ns) == (&database.peer, database.saved_ns))
    };
    if database_versions.iter().any(has_common_save) {
        return SidecarOrigin::SameTransaction;
    }
    // A journal only undoes writes of its own machine. A log can also extend a database that was saved before it.
    let is_other_state = database_history.is_complete
        && sidecar_history.is_complete
        && database_versions.iter().all(|database| database.peer != stored.peer)
        && (sidecar == Sidecar::Journal || stored.saved_ns < database.saved_ns);
    if is_other_state { SidecarOrigin::OtherState } else { SidecarOrigin::Unknown }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sidecar_does_not_belong_to_a_colleagues_content() {
        use SidecarOrigin::{OtherState, SameTransaction, Unknown};
        let create_versions = |saves: &[(&str, i64)]| {
            let create_version =
                |&(peer, saved_ns): &(&str, i64)| VersionInfo { peer: peer.into(), saved_ns, ..VersionInfo::default() };
            EqualVersions { versions: saves.iter().map(create_version).collect(), is_complete: true }
        };
        for (database_saves, sidecar_saves, expected) in [
            (&[("ana", 1)][..], &[("ana", 1)][..], [SameTransaction; 2]),
            (&[("ana", 2)], &[("ana", 1)], [Unknown; 2]),
            (&[("ben", 3), ("ana", 1)], &[("ana", 2)], [Unknown; 2]),
            (&[("ben", 1)], &[("ana", 2)], [OtherState, Unknown]),
            (&[("ben", 2)], &[("ben", 3), ("ana", 1)], [OtherState; 2]),
        ] {
            let (database_versions, sidecar_versions) =
                (create_versions(database_saves), create_versions(sidecar_saves));
            let origins =
                [Sidecar::Journal, Sidecar::Log].map(|kind| compare_saves(&database_versions, kind, &sidecar_versions));
            assert_eq!(origins, expected, "{database_saves:?} {sidecar_saves:?}");
        }
    }
}
