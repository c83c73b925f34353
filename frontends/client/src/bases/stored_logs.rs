//! Decides whether a write-ahead log on the drive belongs to an older version of its database.
//!
//! A log does not name the state that it extends, so only times can tell.

use std::time::Duration;

use meshdrive_core::interface::{Consistency, Drive, DriveError, DriveResult, ReadOptions, VersionInfo};

/// A log that was saved this long after its database comes from another copy of their directory.
const MAX_COPY_DURATION: Duration = Duration::from_secs(60);

/// Returns whether `database` was changed after the last write to `log`, and was not copied to the drive together with it.
///
/// Applying such a log would undo the later commits. The first version of a database has no later ones on the drive.
pub async fn is_outdated_log(
    drive: &dyn Drive,
    database: &VersionInfo,
    log: &VersionInfo,
    timeout: Duration,
) -> DriveResult<bool> {
    let mut database = database.clone();
    while database.version > 1 && database.modified_ns > log.modified_ns {
        let (consistency, version) = (Consistency::Offline, Some(database.version - 1));
        let options = ReadOptions { consistency, version, timeout, ..ReadOptions::default() };
        let previous = match drive.get_info(&database.path, options).await {
            Err(DriveError::NotFound { .. }) => return Ok(is_saved_apart(&database, None, log)),
            result => result?,
        };
        if previous.content_id != database.content_id {
            return Ok(is_saved_apart(&database, Some(&previous), log));
        }
        // A change of attributes adds no commit, so the version that saved the content decides.
        database = VersionInfo { path: database.path, ..previous };
    }
    Ok(false)
}

/// A copy saves the two files in either order, so the log belongs to the version that was saved closest to it.
fn is_saved_apart(database: &VersionInfo, previous: Option<&VersionInfo>, log: &VersionInfo) -> bool {
    let get_distance = |version: &VersionInfo| Duration::from_nanos(version.saved_ns.abs_diff(log.saved_ns));
    database.peer != log.peer
        || log.saved_ns > database.saved_ns && get_distance(database) > MAX_COPY_DURATION
        || previous.is_some_and(|previous| get_distance(previous) < get_distance(database))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_version(saved_seconds: i64) -> VersionInfo {
        let content_id = Some(saved_seconds.to_string());
        VersionInfo { saved_ns: saved_seconds * 1_000_000_000, content_id, ..VersionInfo::default() }
    }

    #[test]
    fn log_belongs_to_the_version_that_was_saved_closest_to_it() {
        let (previous, database) = (create_version(100), create_version(200));
        let results =
            [99, 101, 199, 201, 300].map(|time| is_saved_apart(&database, Some(&previous), &create_version(time)));
        assert_eq!(results, [true, true, false, false, true]);
    }
}
