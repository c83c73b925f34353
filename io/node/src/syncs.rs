//! The last report of each synchronized directory that uses this peer. They are kept in memory only.

use std::collections::BTreeMap;
use std::time::Instant;

use meshdrive_core::interface::{DriveError, DriveResult, MAX_SYNC_FILE_COUNT, SYNC_REPORT_INTERVAL, SyncStatus};
use parking_lot::Mutex;

/// The oldest report makes room for a further one.
const MAX_REPORT_COUNT: usize = 64;
/// A process counts as stopped after this many missed reports.
const MAX_MISSED_REPORT_COUNT: u32 = 3;

#[derive(Default)]
pub(crate) struct SyncReports(Mutex<BTreeMap<String, (Instant, SyncStatus)>>);

impl SyncReports {
    pub fn add_report(&self, status: SyncStatus) -> DriveResult<()> {
        if status.files.len() > MAX_SYNC_FILE_COUNT {
            return Err(DriveError::TooLarge(format!(
                "files has {} entries; the limit is {MAX_SYNC_FILE_COUNT}",
                status.files.len()
            )));
        }
        let mut reports = self.0.lock();
        reports.insert(status.id.clone(), (Instant::now(), status));
        if reports.len() > MAX_REPORT_COUNT {
            let oldest_time = reports.values().map(|(time, _)| *time).min();
            reports.retain(|_, (time, _)| Some(*time) != oldest_time);
        }
        Ok(())
    }

    pub fn list_reports(&self) -> Vec<SyncStatus> {
        let describe_report = |(time, status): &(Instant, SyncStatus)| {
            let running = status.running && time.elapsed() < SYNC_REPORT_INTERVAL * MAX_MISSED_REPORT_COUNT;
            SyncStatus { running, ..status.clone() }
        };
        self.0.lock().values().map(describe_report).collect()
    }
}
