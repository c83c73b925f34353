//! Keeps a series of ranges that names only a path and a version on one file.
//!
//! After a directory is replaced, the same path and version lead to another file. A request does not say to which
//! series it belongs, so it is refused.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock, OnceLock};
use std::time::Duration;

use meshdrive_core::codec::hash_value;
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::environment::{Database, Table};
use meshdrive_core::interface::{DriveError, DriveResult, FileId, VersionInfo};
use parking_lot::Mutex;
use tokio::time::Instant;

/// Has the series of both periods, each with its file ID and the time in seconds since 1970 when it entered a period.
const STORED_SERIES: Table = Table(119);
/// A series ends between one and two such periods after its last range.
const SERIES_TIMEOUT: Duration = Duration::from_secs(12 * 3600);
const MAX_SERIES_PER_PERIOD: usize = 16_384;

/// Maps the hash of a folded path and a version to a file ID.
type FileIds = HashMap<Vec<u8>, FileId>;

/// The series of this process.
pub(super) static RANGE_SERIES: LazyLock<RangeSeries> = LazyLock::new(RangeSeries::default);

/// Makes the series of ranges that this peer has served survive its restart. `key` hashes their paths.
pub fn store_range_series(database: Arc<dyn Database>, key: SecretKey) {
    RANGE_SERIES.attach_store(database, key);
}

/// The files of the recent series.
#[derive(Default)]
pub struct RangeSeries {
    periods: Mutex<Periods>,
    /// The key keeps the rows from confirming a guessed path.
    store: OnceLock<(Arc<dyn Database>, SecretKey)>,
}

#[derive(Default)]
struct Periods {
    start_time: Option<Instant>,
    current: FileIds,
    previous: FileIds,
}

impl RangeSeries {
    /// Loads the series of earlier starts from `database`, and stores the later ones there.
    fn attach_store(&self, database: Arc<dyn Database>, key: SecretKey) {
        let (mut periods, now) = (self.periods.lock(), jiff::Timestamp::now().as_second());
        for (key, (file_id, time)) in database.iterate_prefix::<(FileId, i64)>(STORED_SERIES, Vec::new()) {
            match now.abs_diff(time) < SERIES_TIMEOUT.as_secs() * 2 {
                true => drop(periods.previous.insert(key, file_id)),
                false => database.delete_value(STORED_SERIES, key),
            }
        }
        periods.start_time = Some(Instant::now());
        _ = self.store.set((database, key));
    }

    /// Records a range of `info`. It fails if a recent range with the same path and version was of another file.
    pub async fn check_file(&self, info: &VersionInfo) -> DriveResult<()> {
        if self.record_file(info)?
            && let Some((database, _)) = self.store.get()
            && let Err(error) = database.sync().await
        {
            tracing::debug!(%error, "cannot sync a series of ranges");
        }
        Ok(())
    }

    /// Returns whether the series is new in this period.
    fn record_file(&self, info: &VersionInfo) -> DriveResult<bool> {
        let (mut periods, series) = (self.periods.lock(), (info.path.fold(), info.version));
        let database = self.store.get().map(|(database, _)| database);
        let key = self
            .store
            .get()
            .map_or_else(|| hash_value("range series", &series), |(_, key)| key.hash_value("range series", &series))
            .to_vec();
        let age = periods.start_time.get_or_insert_with(Instant::now).elapsed();
        if age >= SERIES_TIMEOUT || periods.current.len() >= MAX_SERIES_PER_PERIOD {
            let previous = if age < SERIES_TIMEOUT * 2 { std::mem::take(&mut periods.current) } else { FileIds::new() };
            for key in periods.previous.keys().chain(periods.current.keys()).filter(|&key| !previous.contains_key(key))
            {
                database.iter().for_each(|database| database.delete_value(STORED_SERIES, key.clone()));
            }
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
        let is_new = periods.current.insert(key.clone(), info.file_id).is_none();
        if let Some(database) = database.filter(|_| is_new) {
            database.put_value(STORED_SERIES, key, &(&info.file_id, jiff::Timestamp::now().as_second()));
        }
        Ok(is_new)
    }
}

#[cfg(test)]
mod tests {
    use meshdrive_core::ids::FileKey;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn range_of_another_file_is_refused_until_the_series_has_ended() {
        let series = RangeSeries::default();
        let check_file = |name: &str, version| {
            let file_id = FileId(FileKey::from_bytes([name.as_bytes()[0]; 32]));
            series.record_file(&VersionInfo { file_id, version, ..VersionInfo::default() }).is_ok()
        };
        assert!(check_file("old", 1) && check_file("old", 1) && check_file("new", 2));
        tokio::time::advance(SERIES_TIMEOUT).await;
        assert!(!check_file("new", 1));
        tokio::time::advance(SERIES_TIMEOUT).await;
        assert!(check_file("new", 1));
    }
}
