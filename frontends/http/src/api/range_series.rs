//! Keeps a series of ranges that names only a path and a version on one file.
//!
//! After a directory is replaced, the same path and version lead to another file. A request does not say to which
//! series it belongs, so it is refused.

use std::collections::HashMap;
use std::time::Duration;

use meshdrive_core::interface::{DriveError, DriveResult, VersionInfo};
use parking_lot::Mutex;
use tokio::time::Instant;

/// A series ends between one and two such periods after its last range.
const SERIES_TIMEOUT: Duration = Duration::from_secs(12 * 3600);
const MAX_SERIES_PER_PERIOD: usize = 16_384;

/// Maps the hash of a folded path, and a version, to a file ID.
type FileIds = HashMap<(blake3::Hash, u64), String>;

/// The files of the recent series.
#[derive(Default)]
pub struct RangeSeries(Mutex<Periods>);

#[derive(Default)]
struct Periods {
    start_time: Option<Instant>,
    current: FileIds,
    previous: FileIds,
}

impl RangeSeries {
    /// Records a range of `info`. It fails if a recent range with the same path and version was of another file.
    pub fn check_file(&self, info: &VersionInfo) -> DriveResult<()> {
        let (mut periods, key) = (self.0.lock(), (blake3::hash(info.path.fold().as_bytes()), info.version));
        let age = periods.start_time.get_or_insert_with(Instant::now).elapsed();
        if age >= SERIES_TIMEOUT || periods.current.len() >= MAX_SERIES_PER_PERIOD {
            let previous = if age < SERIES_TIMEOUT * 2 { std::mem::take(&mut periods.current) } else { FileIds::new() };
            *periods = Periods { start_time: Some(Instant::now()), current: FileIds::new(), previous };
        }
        if let Some(file_id) = periods.current.get(&key).or(periods.previous.get(&key))
            && *file_id != info.file_id
        {
            return Err(DriveError::PathConflict(format!(
                "a directory above {:?} was replaced, so version {} names two files; add file_id={file_id} for the \
                 file of the earlier ranges, or file_id={} for the present one",
                info.path.as_str(),
                info.version,
                info.file_id
            )));
        }
        periods.current.insert(key, info.file_id.clone());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn range_of_another_file_is_refused_until_the_series_has_ended() {
        let series = RangeSeries::default();
        let check_file = |file_id: &str, version| {
            series.check_file(&VersionInfo { file_id: file_id.to_owned(), version, ..VersionInfo::default() }).is_ok()
        };
        assert!(check_file("old", 1) && check_file("old", 1) && check_file("new", 2));
        tokio::time::advance(SERIES_TIMEOUT).await;
        assert!(!check_file("new", 1));
        tokio::time::advance(SERIES_TIMEOUT).await;
        assert!(check_file("new", 1));
    }
}
