//! Describes the state of each file, and the result of a single pass.

use std::collections::BTreeSet;

use anyhow::{Result, anyhow};
use meshdrive_client::is_outage;
use meshdrive_core::interface::{DriveError, MAX_SYNC_FILE_COUNT, SyncFile, SyncFileState, SyncStatus};
use meshdrive_platform::unescape_name;

use super::Engine;
use crate::failure::Failures;
use crate::sync::executor::Interruption;
use crate::sync::ignored_files::IgnoredFile;
use crate::sync::model::keys::{Key, split_key};
use crate::sync::model::names::{IgnoredKind, list_unit_keys};
use crate::sync::model::{Kind, Node};
use crate::sync::report::format_counts;
use crate::terminal::{OutputFormat, print_diagnostic};

const UNAVAILABLE_DETAIL: &str = "the drive cannot provide its newest version now";
const UNSAVED_RENAME_DETAIL: &str =
    "it has a new name that is not saved, so it stays on the drive until you rename or delete that file";
/// The note of a single pass names this many ignored files.
const MAX_NOTED_FILE_COUNT: usize = 10;
/// Keeps a report below the API's limit for a JSON body, also if every character is escaped.
const MAX_LISTED_BYTES: usize = 256 << 10;

/// Returns whether `error` ends without the user's help.
fn is_transient(error: &anyhow::Error) -> bool {
    use DriveError::*;
    error.is::<Interruption>()
        || error.downcast_ref().is_some_and(|error| {
            is_outage(error)
                || matches!(
                    error,
                    OutcomeUnknown
                        | StaleVersion(_)
                        | PreconditionRequired(_)
                        | StaleLease(_)
                        | LeaseHeld(_)
                        | NotFound { .. }
                )
        })
}

impl Engine {
    fn is_pending(&self, key: &str, node: &Node) -> bool {
        node.has_local_change() || self.is_listing_current(key)
    }

    /// Returns why the root directory of a volume, at `key`, cannot be listed.
    fn find_volume_failure(&self, key: &str) -> Option<&anyhow::Error> {
        self.listings.failures.get(key).filter(|_| self.tree.get_volume_keys().contains(key)).map(|(_, error)| error)
    }

    fn is_unmounted(&self, node: &Node) -> bool {
        node.is_unmounted() && self.next_scan_time.is_some() && !node.match_kind(Kind::Blocked)[0]
    }

    fn describe_file(&self, key: &Key) -> Option<SyncFile> {
        let (node, main_key) = (self.tree.get_node(key), &list_unit_keys(key)[0]);
        let error = self.delays.failures.get(key).or(self.delays.failures.get(main_key)).map(|failure| &failure.error);
        let error = error.or_else(|| self.find_volume_failure(self.tree.get_volume_key(key)));
        let root_failure = self.listings.failures.get("").map(|(_, error)| error);
        let error = error.or(root_failure.filter(|error| !is_transient(error) && node.has_local_change()));
        let holder = self.lease_holders.holders.get(key);
        let (state, detail) = if let Some(problem) = self.scanner.problems.get(key) {
            (SyncFileState::Failed, problem.clone())
        } else if self.is_unmounted(node) {
            (SyncFileState::Failed, self.describe_unmounted_directory())
        } else if let Some(holder) = holder {
            let suffix = if node.has_local_change() { "; your change is not saved" } else { "" };
            (SyncFileState::Locked, format!("{} is editing it on {}{suffix}", holder.member, holder.peer))
        } else if let Some(error) = error {
            (if is_transient(error) { SyncFileState::Pending } else { SyncFileState::Failed }, format!("{error:#}"))
        } else if self.tree.get_conflict_keys().contains(key) {
            (SyncFileState::Conflict, "a refused edit; merge it into the file beside it, then delete it".to_owned())
        } else if self.unsaved_rename_keys.contains(key) {
            (SyncFileState::Pending, UNSAVED_RENAME_DETAIL.to_owned())
        } else if node.match_kind(Kind::Blocked)[2] {
            (SyncFileState::Pending, UNAVAILABLE_DETAIL.to_owned())
        } else {
            (
                SyncFileState::Pending,
                if node.has_local_change() { "not saved yet" } else { "not fetched yet" }.to_owned(),
            )
        };
        let path = self.roots.get_remote_path(&self.tree, key).ok()?;
        Some(SyncFile { path, state, member: holder.map(|holder| holder.member.clone()), detail })
    }

    fn describe_ignored_file(&self, key: &Key, file: &IgnoredFile) -> Option<SyncFile> {
        let detail = match file.kind {
            IgnoredKind::Lock if self.scanner.ignored.is_active_lock(key) => {
                "a lock file, which holds its document's lease; delete it if no program has that open"
            }
            IgnoredKind::Lock => "an abandoned lock file; you can delete it",
            _ => "it has the name of a temporary file; rename it to save it",
        };
        let directory = self.roots.get_remote_path(&self.tree, split_key(key).0).ok()?;
        let path = directory.join(&unescape_name(file.path.file_name()?)?).ok()?;
        Some(SyncFile { path, state: SyncFileState::Ignored, member: None, detail: detail.to_owned() })
    }

    pub fn build_status(&self) -> SyncStatus {
        let failed_volumes = self.tree.get_volume_keys().iter().filter(|key| self.find_volume_failure(key).is_some());
        let mut pending_nodes = Vec::from_iter(failed_volumes.map(|key| (key, self.tree.get_node(key))));
        let nodes = self.tree.iterate_unsettled().filter(|(key, _)| self.find_volume_failure(key).is_none());
        pending_nodes.extend(nodes.filter(|(key, node)| self.is_pending(key, node)));
        let changed_count =
            pending_nodes.iter().filter(|(_, node)| node.match_kind(Kind::File)[1] && node.has_local_change()).count();
        let (mut listed_keys, mut listed_bytes) = (BTreeSet::new(), 0);
        let keys = (self
            .scanner
            .problems
            .keys()
            .chain(self.lease_holders.holders.keys())
            .chain(self.tree.get_conflict_keys()))
        .chain(pending_nodes.iter().map(|(key, _)| *key));
        let ignored_files =
            self.scanner.ignored.files.iter().filter_map(|(key, file)| self.describe_ignored_file(key, file));
        let files = keys.filter(|key| listed_keys.insert(*key)).filter_map(|key| self.describe_file(key));
        let files = files.chain(ignored_files).take_while(|file| {
            listed_bytes += file.path.as_str().len() + file.detail.len();
            listed_bytes <= MAX_LISTED_BYTES
        });
        SyncStatus {
            id: self.id.clone(),
            local_path: self.roots.local.display().to_string(),
            path: self.roots.remote.clone(),
            running: true,
            connected: self.is_listing_current("") && !self.outages.contains_key(""),
            paused: self.describe_pause(),
            saved_count: self.tree.get_recorded_file_count() - changed_count,
            pending_count: pending_nodes.len(),
            unsaved_count: pending_nodes.iter().filter(|(_, node)| node.has_local_change()).count(),
            conflict_count: self.tree.get_conflict_keys().len(),
            files: files.take(MAX_SYNC_FILE_COUNT).collect(),
        }
    }

    /// Passes the status to its subscribers, and prints what has newly gone wrong.
    pub(super) fn publish_status(&mut self) {
        let status = self.build_status();
        let previous = self.status.send_replace(status.clone());
        if self.is_single_pass {
            return;
        }
        if let Some(reason) = status.paused.filter(|_| previous.paused.is_none()) {
            print_diagnostic(format!("paused: {reason}"));
        }
        if let Some(error) = self.outages.get("").filter(|_| previous.connected || !previous.running) {
            print_diagnostic(format!("offline: {error}; changes are saved when the drive is back"));
        }
        for file in
            status.files.iter().filter(|file| file.state == SyncFileState::Failed && !previous.files.contains(file))
        {
            print_diagnostic(format!("warning: {}: {}", file.path, file.detail));
        }
    }

    fn print_ignored_files(&self) {
        for key in &self.unsaved_rename_keys {
            print_diagnostic(format!(
                "note: {} is pending: {UNSAVED_RENAME_DETAIL}",
                self.roots.get_local_path(&self.tree, key).display()
            ));
        }
        let paths = Vec::from_iter(self.scanner.ignored.files.values().map(|file| file.path.display()));
        for path in paths.iter().take(MAX_NOTED_FILE_COUNT) {
            print_diagnostic(format!(
                "note: {path} is not saved, because it has the name of a temporary file or a lock file"
            ));
        }
        if paths.len() > MAX_NOTED_FILE_COUNT {
            print_diagnostic(format!("note: nor are {} more such files", paths.len() - MAX_NOTED_FILE_COUNT));
        }
    }

    /// Prints what a single pass has left undone, and fails with the highest exit code of that.
    pub fn report_pass(mut self, format: OutputFormat) -> Result<()> {
        let status = SyncStatus { running: false, ..self.build_status() };
        self.print_ignored_files();
        let mut errors =
            Vec::from_iter(self.scanner.problems.iter().map(|(key, problem)| (key.clone(), anyhow!(problem.clone()))));
        let unavailable_nodes = self.tree.iterate_unsettled().filter(|(_, node)| node.match_kind(Kind::Blocked)[2]);
        errors.extend(
            unavailable_nodes
                .map(|(key, _)| (key.clone(), DriveError::Unavailable(UNAVAILABLE_DETAIL.to_owned()).into())),
        );
        for (key, _) in self.tree.iterate_unsettled().filter(|(_, node)| self.is_unmounted(node)) {
            errors.push((key.clone(), DriveError::PathConflict(self.describe_unmounted_directory()).into()));
        }
        errors.extend(std::mem::take(&mut self.delays.failures).into_iter().map(|(key, failure)| (key, failure.error)));
        let mut failures = Failures::new(format);
        for (key, error) in errors {
            let path = self.roots.get_local_path(&self.tree, &key);
            if error.is::<Interruption>() {
                print_diagnostic(format!("note: {} is pending: {error}", path.display()));
            } else {
                failures.report_error(&error.context(path.display().to_string()));
            }
        }
        if let Some(reason) = &status.paused {
            failures.report_error(&DriveError::PathConflict(format!("paused: {reason}")).into());
        } else {
            self.listings.failures.values().for_each(|(_, error)| _ = failures.report_error(error));
        }
        if self.has_met_conflict {
            failures.report_error(&DriveError::PathConflict("this pass met a conflict".to_owned()).into());
        }
        format.print_result(&status, format_counts(&status))?;
        failures.into_result()
    }
}
