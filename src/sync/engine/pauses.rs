//! Stops changes that the user may not have meant: those of a missing or empty directory, and mass changes.

use std::collections::HashSet;
use std::fs;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result};
use meshdrive_core::interface::DriveError;

use super::Engine;
use crate::sync::model::keys::Key;
use crate::sync::model::{Identity, MassChangeGuard, Node, Plan, Update, is_renumbered_root, renumber_records};
use crate::sync::store::{Answer, RootState};
use crate::terminal::{format_count, print_diagnostic, quote_argument};

pub struct Pauses {
    guard: MassChangeGuard,
    saved_state: RootState,
    /// The directory that is at the local path now.
    pub root_identity: Option<Identity>,
    /// Why it cannot be read.
    pub root_error: Option<String>,
    /// It applies to the next complete plan.
    answer: Option<Answer>,
    /// The files that had a local change when the answer arrived. `None` until they are observed.
    answered_keys: Option<HashSet<Key>>,
}

impl Pauses {
    pub fn new(saved_state: RootState, answer: Option<Answer>) -> Self {
        let guard = MassChangeGuard::new(saved_state.pausing_keys.clone(), saved_state.recent_changes.clone());
        Self { guard, saved_state, root_identity: None, root_error: None, answer, answered_keys: None }
    }
}

impl Engine {
    /// A directory that had files and is missing now may be on a disk that is not mounted.
    pub(super) fn create_local_root(&self) -> Result<()> {
        if self.tree.get_recorded_file_count() == 0 || self.pauses.answer == Some(Answer::Restore) {
            fs::create_dir_all(&self.roots.local)
                .with_context(|| format!("cannot create {}", self.roots.local.display()))?;
        }
        Ok(())
    }

    fn is_remote_root_missing(&self) -> bool {
        self.listings
            .failures
            .get("")
            .is_some_and(|(_, error)| matches!(error.downcast_ref(), Some(DriveError::NotFound { .. })))
    }

    /// Returns why the member may not list or watch the remote root.
    fn find_root_refusal(&self) -> Option<&DriveError> {
        let listing_error = self.listings.failures.get("").and_then(|(_, error)| error.downcast_ref());
        listing_error.into_iter().chain(self.outages.get("")).find(|error| matches!(error, DriveError::Forbidden(_)))
    }

    pub(super) fn poll_answer(&mut self) {
        if let Some(answer) = self.executor.store.take_answer() {
            (self.pauses.answer, self.pauses.answered_keys, self.needs_plan) = (Some(answer), None, true);
            if let Err(error) = self.create_local_root() {
                print_diagnostic(format!("warning: {error:#}"));
            }
        }
    }

    /// Limits a new confirmation to the changes that exist now. Offline, it may wait long for a complete plan.
    pub(super) fn limit_confirmation(&mut self) {
        if self.pauses.answer == Some(Answer::Confirm) && self.pauses.answered_keys.is_none() {
            let is_scanned = self.next_scan_time.is_some();
            let nodes = self.tree.iterate_unsettled().filter(|(_, node)| is_scanned && node.has_local_change());
            self.pauses.answered_keys = Some(nodes.map(|(key, _)| key.clone()).collect());
        }
    }

    /// Starts again without records if the tree has left the drive and the user wants it back.
    pub(super) fn restore_remote_root(&mut self) {
        if self.is_remote_root_missing() && self.pauses.answer.take() == Some(Answer::Restore) {
            self.remove_all_records();
            self.restart_listings();
        }
    }

    /// Without records the two sides are merged, and nothing is deleted or overwritten.
    fn remove_all_records(&mut self) {
        self.root_entry_id = None;
        self.remove_records_below("");
    }

    fn remove_records_below(&mut self, directory: &str) {
        self.cancel_queued_jobs();
        let nodes = self.tree.iterate_descendants(directory).filter(|(_, node)| node.record.is_some());
        let keys = Vec::from_iter(nodes.map(|(key, _)| key.clone()));
        keys.into_iter().for_each(|key| self.tree.apply_update(Update::Record(key, None)));
    }

    /// Keeps the records if the file system has assigned new numbers to the same directory and files.
    pub(super) fn adopt_file_numbers(&mut self) -> Result<()> {
        // Elsewhere a copy can have the creation time and the change time of its original.
        let is_comparable = cfg!(target_os = "linux") && self.next_scan_time.is_some();
        let identities = self.pauses.saved_state.identity.zip(self.pauses.root_identity);
        let Some((recorded, current)) = identities.filter(|_| is_comparable) else { return Ok(()) };
        let is_root_renumbered = recorded != current;
        if is_root_renumbered && !is_renumbered_root(&self.tree, recorded, current) {
            return Ok(());
        }
        let list_updates = |engine: &Self| renumber_records(&engine.tree, is_root_renumbered, &engine.jobs.busy_keys);
        if is_root_renumbered || !list_updates(self).is_empty() {
            self.cancel_queued_jobs();
            self.scanner.renumber_exclusions(&mut self.tree);
            list_updates(self).into_iter().for_each(|update| self.tree.apply_update(update));
            self.pauses.saved_state.identity = Some(current);
            self.executor.store.save_records(&mut self.tree)?;
            self.executor.store.save_root_state(&self.pauses.saved_state)?;
        }
        Ok(())
    }

    /// Removes the records of each mount point that has another file system, or none if the user has answered, so that
    /// it is merged. Returns whether there is one, which outdates the plan.
    fn merge_mount_points(&mut self) -> bool {
        let is_restored = self.pauses.answer == Some(Answer::Restore);
        let needs_merge = |node: &Node| node.has_other_file_system() || is_restored && node.is_unmounted();
        let nodes = self.tree.iterate_unsettled().filter(|(_, node)| needs_merge(node));
        let keys = Vec::from_iter(nodes.map(|(key, _)| key.clone()));
        for key in &keys {
            self.remove_records_below(key);
            // A running job may still record a file of the previous file system.
            if self.jobs.is_idle() {
                self.tree.apply_update(Update::Record(key.clone(), None));
                self.needs_plan = true;
            }
        }
        !keys.is_empty()
    }

    /// Removes the actions from `plan` that have to wait for the user.
    pub(super) fn apply_pauses(&mut self, plan: &mut Plan) -> Result<()> {
        if self.merge_mount_points() {
            plan.actions.clear();
            return Ok(());
        }
        let is_empty = self.tree.get_recorded_file_count() > 0
            && self.tree.iterate_descendants("").all(|(_, node)| node.local.is_none());
        // A rename or a save of the only entry leaves the directory empty until its next step is observed.
        if is_empty && self.tree.iterate_unsettled().any(|(key, _)| self.delays.is_changing(key)) {
            self.cancel_queued_jobs();
            plan.actions.clear();
            return Ok(());
        }
        let is_complete = self.tree.get_unlisted_keys().is_empty();
        let mut identity = self.pauses.saved_state.identity;
        let mut is_outdated = false;
        if identity != self.pauses.root_identity && !is_empty {
            // The records describe another directory. This one may be an old backup.
            self.remove_all_records();
            if !self.jobs.is_idle() {
                plan.actions.clear();
                return Ok(());
            }
            (identity, is_outdated) = (self.pauses.root_identity, true);
        } else {
            let is_answerable = self.are_reachable_volumes_listed();
            let guard = &mut self.pauses.guard;
            guard.filter_plan(plan, &self.tree, is_empty, UNIX_EPOCH.elapsed().unwrap_or_default());
            let answer = self.pauses.answer.take_if(|_| is_answerable).filter(|_| guard.is_paused());
            is_outdated |= answer.is_some();
            match answer {
                Some(Answer::Confirm) => guard.confirm_changes(&self.pauses.answered_keys.take().unwrap_or_default()),
                Some(Answer::Restore) => guard.revert_changes(&mut self.tree),
                None => {}
            }
        }
        if is_outdated || is_empty && (self.pauses.guard.is_paused() || !is_complete) {
            self.cancel_queued_jobs();
            plan.actions.clear();
        }
        self.needs_plan |= is_outdated;
        let (saved_state, pausing_keys) = (&self.pauses.saved_state, self.pauses.guard.get_pausing_keys());
        if saved_state.identity != identity || saved_state.pausing_keys != *pausing_keys {
            let state = RootState { identity, pausing_keys: pausing_keys.clone(), ..RootState::default() };
            self.executor.store.save_records(&mut self.tree)?;
            self.executor.store.save_root_state(&state)?;
            self.pauses.saved_state = state;
        }
        Ok(())
    }

    /// Lets the next process count the changes of the last minute together with its own.
    pub(super) fn save_recent_changes(&mut self) -> Result<()> {
        self.pauses.saved_state.recent_changes = self.pauses.guard.get_recent_changes();
        self.executor.store.save_root_state(&self.pauses.saved_state)
    }

    /// Returns what the user can do about a file system that is no longer mounted.
    pub(super) fn describe_unmounted_directory(&self) -> String {
        format!(
            "its file system is not mounted. Mount it again, delete the directory on the drive, or fetch its files into it: {} --restore",
            self.format_command()
        )
    }

    fn format_command(&self) -> String {
        let (local_path, remote_path) = (self.roots.local.to_string_lossy(), format!("/{}", self.roots.remote));
        let mut command = format!("meshdrive sync {} {}", quote_argument(&local_path), quote_argument(&remote_path));
        command.extend(self.roots.excluded_keys.iter().map(|key| format!(" --exclude={}", quote_argument(key))));
        command
    }

    /// Returns why changes wait, and what the user can do.
    pub(super) fn describe_pause(&self) -> Option<String> {
        let (local_path, remote_path) = (self.roots.local.to_string_lossy(), format!("/{}", self.roots.remote));
        let command = self.format_command();
        if let Some(error) = &self.pauses.root_error {
            Some(format!(
                "cannot read {local_path}: {error}. Put the directory back, or fetch it again: {command} --restore"
            ))
        } else if self.is_remote_root_missing() {
            Some(format!(
                "{remote_path} was deleted or moved on the drive. Synchronize its new path, or save it again: {command} --restore"
            ))
        } else if let Some(cause) = self.find_root_refusal().filter(|_| !self.is_single_pass) {
            Some(format!("{cause}. The files in {local_path} stay as they are"))
        } else if self.jobs.busy_keys.iter().any(|key| self.pauses.guard.has_started_change(key)) {
            // An admin may start a restore once the pause is reported, so no earlier job may still change the drive.
            None
        } else if self.pauses.guard.is_paused() {
            // The pause of an earlier process has no counts until the first plan.
            let changes = match self.pauses.guard.count_held_changes() {
                [0, 0, 0] => "delete or overwrite many files".to_owned(),
                [0, 0, copy_count] => {
                    return Some(format!(
                        "{local_path} would save {} on the drive. Allow that with `{command} --confirm`, or delete those files",
                        format_count(copy_count as u64, "refused edit")
                    ));
                }
                counts => {
                    let [deletions, overwrites, _] = counts.map(|count| format_count(count as u64, "file"));
                    let suffix = if counts[2] > 0 {
                        format!(", and save {}", format_count(counts[2] as u64, "refused edit"))
                    } else {
                        String::new()
                    };
                    format!("delete {deletions} and overwrite {overwrites}{suffix}")
                }
            };
            Some(format!(
                "{local_path} would {changes} on the drive. Allow that with `{command} --confirm`, or fetch the drive's files again with --restore"
            ))
        } else {
            None
        }
    }
}
