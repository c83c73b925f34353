//! Tells the user what an action has done, and the state of a directory.

use std::io;
use std::path::Path;
use std::sync::Arc;

use meshdrive_core::interface::{Problem, SYNC_REPORT_INTERVAL, SyncFileState, SyncStatus};
use meshdrive_core::path::DrivePath;
use serde::Serialize;
use tokio::sync::watch;
use tokio::time::timeout;

use super::Part;
use super::peer::PeerControl;
use crate::terminal::{OutputFormat, format_count, format_variant, print_diagnostic, print_line};

/// `status --json` has the others.
const MAX_PRINTED_FILE_COUNT: usize = 40;

#[derive(Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Change {
    Saved,
    SavedDeletion,
    SavedRename { from: DrivePath },
    Fetched,
    FetchedDeletion,
    FetchedRename { from: DrivePath },
    RefusedEdit { kept_path: String },
    RefusedDeletion,
    OutdatedLog { kept_path: String },
    SavedCopy { copy_path: DrivePath, is_precaution: bool },
}

impl Change {
    pub fn from_kept_path(kept_path: &Path) -> Self {
        Self::RefusedEdit { kept_path: kept_path.display().to_string() }
    }
}

#[derive(Serialize)]
pub struct Notice {
    #[serde(flatten)]
    pub change: Change,
    pub path: DrivePath,
}

impl Notice {
    pub fn new(change: Change, part: &Part) -> Self {
        Self { change, path: part.remote_path.clone() }
    }

    pub fn is_conflict(&self) -> bool {
        matches!(
            self.change,
            Change::RefusedEdit { .. }
                | Change::RefusedDeletion
                | Change::OutdatedLog { .. }
                | Change::SavedCopy { is_precaution: false, .. }
        )
    }

    /// A closed standard output does not stop the synchronization.
    pub fn print_notice(&self, format: OutputFormat) {
        let path = &self.path;
        let text = match &self.change {
            Change::Saved => format!("saved {path}"),
            Change::SavedDeletion => format!("deleted {path} on the drive"),
            Change::SavedRename { from } => format!("renamed {from} to {path} on the drive"),
            Change::Fetched => format!("fetched {path}"),
            Change::FetchedDeletion => format!("deleted {path} here"),
            Change::FetchedRename { from } => format!("renamed {from} to {path} here"),
            Change::RefusedEdit { kept_path } => {
                format!("conflict: {path} has changed on the drive; your edit is kept as {kept_path}")
            }
            Change::RefusedDeletion => format!("conflict: {path} has changed on the drive, so it is not deleted"),
            Change::OutdatedLog { kept_path } => {
                format!("conflict: {path} is older than its database, so it is not applied; it is kept as {kept_path}")
            }
            Change::SavedCopy { copy_path, is_precaution: true } => {
                format!("kept {copy_path}, since it is unknown whether your save of {path} has a colleague's changes")
            }
            Change::SavedCopy { copy_path, .. } => {
                format!("conflict: your edit of {path} lacks a colleague's changes, which are kept as {copy_path}")
            }
        };
        match format {
            OutputFormat::Text if self.is_conflict() => print_diagnostic(text),
            _ => drop(format.print_result(self, text)),
        }
    }
}

pub fn format_counts(status: &SyncStatus) -> String {
    let saved_files = format_count(status.saved_count as u64, "file");
    format!("{saved_files} saved, {} pending, {} in conflict", status.pending_count, status.conflict_count)
}

/// Prints the section of `status` for one directory.
pub fn print_sync_status(status: &SyncStatus) -> io::Result<()> {
    let state = match status {
        SyncStatus { running: false, .. } => "stopped",
        SyncStatus { paused: Some(_), .. } => "paused",
        SyncStatus { connected: false, .. } => "offline",
        _ => "running",
    };
    print_line(format!("Sync of {} with /{} is {state}: {}.", status.local_path, status.path, format_counts(status)))?;
    for file in status.files.iter().take(MAX_PRINTED_FILE_COUNT) {
        print_line(format!("  {:8}  {}: {}", format_variant(file.state), file.path, file.detail))?;
    }
    if status.files.len() > MAX_PRINTED_FILE_COUNT {
        print_line("  `status --json` lists more.")?;
    }
    print_line("")
}

/// Returns a problem if the directory needs the user.
pub fn find_sync_problem(status: &SyncStatus) -> Option<Problem> {
    let (code, detail, remedy) = match &status.paused {
        Some(reason) => ("sync_paused", "is paused", reason.as_str()),
        None if status
            .files
            .iter()
            .any(|file| matches!(file.state, SyncFileState::Conflict | SyncFileState::Failed)) =>
        {
            ("sync_conflict", "has refused edits or failed files", "Follow the note beside each of those files.")
        }
        None => return None,
    };
    Some(Problem {
        code: code.to_owned(),
        detail: format!("The sync of {} {detail}.", status.local_path),
        remedy: remedy.to_owned(),
    })
}

/// Sends each new value of `status` to the peer, and repeats it for a peer that has restarted.
pub async fn forward_status(control: Arc<dyn PeerControl>, mut status: watch::Receiver<SyncStatus>) {
    status.changed().await.ok();
    while status.has_changed().is_ok() {
        let report = status.borrow_and_update().clone();
        control.report_status(report).await;
        timeout(SYNC_REPORT_INTERVAL, status.changed()).await.ok();
    }
}
