//! The last report of each synchronized directory and mount that uses this peer. They are kept in memory only.

use std::collections::BTreeMap;
use std::time::Instant;

use meshdrive_core::interface::{
    DriveError, DriveResult, MAX_SYNC_FILE_COUNT, MountStatus, PendingWork, SYNC_REPORT_INTERVAL, SyncStatus,
};
use parking_lot::Mutex;

/// The oldest report makes room for a further one.
const MAX_REPORT_COUNT: usize = 64;
/// A process counts as stopped after this many missed reports.
const MAX_MISSED_REPORT_COUNT: u32 = 3;

#[derive(Default)]
pub(crate) struct SyncReports {
    directories: Reports<SyncStatus>,
    /// The number of unsaved edits.
    mounts: Reports<usize>,
}

type Reports<T> = Mutex<BTreeMap<String, (Instant, T)>>;

fn insert_report<T>(reports: &Reports<T>, id: String, report: T) {
    let mut reports = reports.lock();
    reports.insert(id, (Instant::now(), report));
    if reports.len() > MAX_REPORT_COUNT {
        let oldest_time = reports.values().map(|(time, _)| *time).min();
        reports.retain(|_, (time, _)| Some(*time) != oldest_time);
    }
}

impl SyncReports {
    pub fn add_report(&self, status: SyncStatus) -> DriveResult<()> {
        if status.files.len() > MAX_SYNC_FILE_COUNT {
            return Err(DriveError::TooLarge(format!(
                "files has {} entries; the limit is {MAX_SYNC_FILE_COUNT}",
                status.files.len()
            )));
        }
        insert_report(&self.directories, status.id.clone(), status);
        Ok(())
    }

    pub fn add_mount_report(&self, status: MountStatus) {
        insert_report(&self.mounts, status.id, status.unsaved_count);
    }

    /// The work of a process that has stopped stays pending.
    pub fn sum_pending_work(&self) -> PendingWork {
        let (directories, mounts) = (self.directories.lock(), self.mounts.lock());
        let directories = || directories.values().map(|(_, status)| status);
        let counts = directories().map(|status| status.unsaved_count).chain(mounts.values().map(|(_, count)| *count));
        PendingWork {
            unsaved_count: counts.fold(0, usize::saturating_add) as u64,
            paused_count: directories().filter(|status| status.paused.is_some()).count() as u64,
        }
    }

    pub fn list_reports(&self) -> Vec<SyncStatus> {
        let describe_report = |(time, status): &(Instant, SyncStatus)| {
            let running = status.running && time.elapsed() < SYNC_REPORT_INTERVAL * MAX_MISSED_REPORT_COUNT;
            SyncStatus { running, ..status.clone() }
        };
        self.directories.lock().values().map(describe_report).collect()
    }
}
