//! Stops changes that the user may not have meant: those of a missing or empty directory, and mass changes.

use std::fs;
use std::time::Instant;

use anyhow::{Context, Result};
use meshdrive_client::sync::{Identity, MassChangeGuard, Plan, Update};
use meshdrive_core::interface::DriveError;

use super::Engine;
use crate::sync::store::{Answer, RootState};
use crate::terminal::{format_count, print_diagnostic, quote_argument};

pub struct Pauses {
    guard: MassChangeGuard,
    start_time: Instant,
    saved_state: RootState,
    /// The directory that is at the local path now.
    pub root_identity: Option<Identity>,
    /// Why it cannot be read.
    pub root_error: Option<String>,
    /// It applies to the next complete plan.
    answer: Option<Answer>,
}

impl Pauses {
    pub fn new(saved_state: RootState, answer: Option<Answer>) -> Self {
        let guard = MassChangeGuard::new(saved_state.pausing_keys.clone());
        Self { guard, start_time: Instant::now(), saved_state, root_identity: None, root_error: None, answer }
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

    pub(super) fn poll_answer(&mut self) {
        if let Some(answer) = self.executor.store.take_answer() {
            (self.pauses.answer, self.needs_plan) = (Some(answer), true);
            if let Err(error) = self.create_local_root() {
                print_diagnostic(format!("warning: {error:#}"));
            }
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
        self.cancel_queued_jobs();
        self.root_entry_id = None;
        let keys =
            self.tree.iterate_descendants("").filter(|(_, node)| node.record.is_some()).map(|(key, _)| key.clone());
        Vec::from_iter(keys).into_iter().for_each(|key| self.tree.apply_update(Update::Record(key, None)));
    }

    /// Removes the actions from `plan` that have to wait for the user.
    pub(super) fn apply_pauses(&mut self, plan: &mut Plan) -> Result<()> {
        let is_empty = self.tree.get_recorded_file_count() > 0
            && self.tree.iterate_descendants("").all(|(_, node)| node.local.is_none());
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
            let guard = &mut self.pauses.guard;
            guard.filter_plan(plan, &self.tree, is_empty, self.pauses.start_time.elapsed());
            let answer = self.pauses.answer.take_if(|_| is_complete).filter(|_| guard.is_paused());
            is_outdated |= answer.is_some();
            match answer {
                Some(Answer::Confirm) => guard.confirm_changes(),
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
            let state = RootState { identity, pausing_keys: pausing_keys.clone() };
            self.executor.store.save_records(&mut self.tree)?;
            self.executor.store.save_root_state(&state)?;
            self.pauses.saved_state = state;
        }
        Ok(())
    }

    /// Returns why changes wait, and what the user can do.
    pub(super) fn describe_pause(&self) -> Option<String> {
        let (local_path, remote_path) = (self.roots.local.to_string_lossy(), format!("/{}", self.roots.remote));
        let mut command = format!("meshdrive sync {} {}", quote_argument(&local_path), quote_argument(&remote_path));
        command.extend(self.roots.excluded_keys.iter().map(|key| format!(" --exclude={}", quote_argument(key))));
        if let Some(error) = &self.pauses.root_error {
            Some(format!(
                "cannot read {local_path}: {error}. Put the directory back, or fetch it again: {command} --restore"
            ))
        } else if self.is_remote_root_missing() {
            Some(format!(
                "{remote_path} was deleted or moved on the drive. Synchronize its new path, or save it again: {command} --restore"
            ))
        } else if self.pauses.guard.is_paused() {
            // The pause of an earlier process has no counts until the first plan.
            let changes = match self.pauses.guard.count_held_changes() {
                [0, 0] => "delete or overwrite many files".to_owned(),
                counts => {
                    let [deletions, overwrites] = counts.map(|count| format_count(count as u64, "file"));
                    format!("delete {deletions} and overwrite {overwrites}")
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
