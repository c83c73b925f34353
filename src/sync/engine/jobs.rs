//! Runs actions concurrently, and applies their results.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use futures::FutureExt;
use meshdrive_client::is_outage;
use meshdrive_core::interface::DriveError;
use meshdrive_platform::is_sharing_violation;
use tokio::task::JoinSet;

use super::Engine;
use crate::sync::Part;
use crate::sync::ancestors::Ancestor;
use crate::sync::delays::RetryPolicy;
use crate::sync::executor::{Effects, Interruption, recover_database};
use crate::sync::lease_holders::is_copy_of_marked_file;
use crate::sync::local_entries::is_missing;
use crate::sync::model::keys::Key;
use crate::sync::model::{Action, Update};
use crate::sync::remote::wait_for_recovery;
use crate::sync::scanner::Depth;

/// A plan with at most this many actions is someone's current work, and overtakes a backlog.
const MAX_INTERACTIVE_ACTION_COUNT: usize = 16;
const MAX_INTERRUPTION_DELAY: Duration = Duration::from_secs(1);
const MAX_REFUSAL_DELAY: Duration = Duration::from_secs(5);
const MAX_IGNORED_FILE_DELAY: Duration = Duration::from_secs(30);
const MAX_FAILURE_DELAY: Duration = Duration::from_secs(300);
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(4);
const FIRST_FAILURE_DELAY: Duration = Duration::from_secs(1);
/// After this many attempts that a local change seemed to interrupt, none of which a scan has found, the action has failed.
const MAX_REPETITION_COUNT: u32 = 5;
/// How often a single pass tries an action whose files keep changing.
const SINGLE_PASS_ATTEMPT_COUNT: u32 = 8;

pub struct Job {
    action: Action,
    parts: Vec<Part>,
}

pub struct Jobs {
    max_count: usize,
    queue: VecDeque<Job>,
    pub tasks: JoinSet<(Action, Result<Effects>)>,
    /// The keys of the queued and the running jobs.
    pub busy_keys: BTreeSet<Key>,
    /// The new files whose running pushes compare them with no removed file.
    pub uncompared_keys: BTreeSet<Key>,
    /// The volumes whose new jobs wait for the end of an outage, and a task for each that returns it then.
    recovering_volumes: BTreeSet<Key>,
    pub recovery: JoinSet<Key>,
}

impl Jobs {
    pub fn new(max_count: usize) -> Self {
        let (queue, tasks, busy_keys, uncompared_keys, recovering_volumes, recovery) = Default::default();
        Self { max_count, queue, tasks, busy_keys, uncompared_keys, recovering_volumes, recovery }
    }

    pub fn is_idle(&self) -> bool {
        self.tasks.is_empty()
    }
}

/// Turns the errors of a race with a program into interruptions.
fn classify_error(error: anyhow::Error) -> anyhow::Error {
    match error.downcast_ref::<io::Error>() {
        Some(cause) if is_sharing_violation(cause) => Interruption::OpenFile.into(),
        Some(cause) if is_missing(cause) || cause.kind() == io::ErrorKind::AlreadyExists => {
            error.context(Interruption::LocalChange)
        }
        _ => error,
    }
}

/// Describes an [`Interruption::LocalChange`] that recurs although nothing changes.
fn describe_recurring_error(error: &anyhow::Error) -> anyhow::Error {
    let cause = error.downcast_ref::<io::Error>().map(|cause| format!(": {cause}")).unwrap_or_default();
    anyhow!("the local file system rejects its name, or has another entry under it{cause}")
}

impl Engine {
    /// Returns whether an outage holds back the jobs in the volume of `key`.
    pub(super) fn is_waiting_for_drive(&self, key: &str) -> bool {
        let volume_key = self.tree.get_volume_key(key);
        self.jobs.recovering_volumes.contains(volume_key)
            || self.is_single_pass && self.outages.contains_key(volume_key)
    }

    fn record_outage(&mut self, key: &str, error: &DriveError) {
        let volume_key = self.tree.get_volume_key(key).to_owned();
        self.outages.insert(volume_key.clone(), error.clone());
        if !self.is_waiting_for_drive(key) {
            let path = self.roots.get_remote_path(&self.tree, &volume_key).unwrap_or_default();
            self.jobs.recovering_volumes.insert(volume_key.clone());
            self.jobs.recovery.spawn(wait_for_recovery(self.executor.control.clone(), path).map(|()| volume_key));
        }
    }

    pub(super) fn finish_recovery(&mut self, volume_key: &str) {
        self.jobs.recovering_volumes.remove(volume_key);
        self.needs_plan = true;
    }

    pub(super) fn queue_jobs(&mut self, actions: Vec<Action>) {
        let is_interactive = actions.len() <= MAX_INTERACTIVE_ACTION_COUNT;
        for action in actions {
            match self.create_parts(&action) {
                Ok(parts) => {
                    self.jobs.busy_keys.extend(action.get_keys().iter().cloned());
                    let index = if is_interactive { 0 } else { self.jobs.queue.len() };
                    self.jobs.queue.insert(index, Job { action, parts });
                }
                Err(error) => self.handle_failure(&action, error),
            }
        }
    }

    fn create_parts(&self, action: &Action) -> Result<Vec<Part>> {
        let is_in_use = |key: &Key| self.locked_keys.contains(key) || self.held_leases.has_writer_below(key);
        let changes_local_files = matches!(action, Action::Pull(_) | Action::MoveLocal(_) | Action::RenameConflict(_));
        ensure!(!changes_local_files || !action.get_keys().iter().any(is_in_use), Interruption::OpenFile);
        action.get_keys().iter().map(|key| self.create_part(key)).collect()
    }

    pub(super) fn create_part(&self, key: &Key) -> Result<Part> {
        Ok(Part {
            key: key.clone(),
            node: self.tree.get_node(key).clone(),
            local_path: self.roots.get_local_path(&self.tree, key),
            remote_path: self.roots.get_remote_path(&self.tree, key)?,
            lease_epoch: self.held_leases.get_epoch(key),
            ancestor: Ancestor::find(&self.roots, &self.tree, key, self.root_entry_id)?,
            removed_record: None,
            successor: None,
            move_source: None,
            has_excluded_main_file: self.roots.has_excluded_main_file(key),
        })
    }

    pub(super) fn start_jobs(&mut self) -> Result<()> {
        // A job's intents refer to the records as they are now.
        self.executor.store.save_records(&mut self.tree)?;
        while self.jobs.tasks.len() < self.jobs.max_count
            && self.next_scan_time.is_some()
            && let Some(Job { mut action, mut parts }) = self.jobs.queue.pop_front()
        {
            if self.is_waiting_for_drive(&action.get_keys()[0]) {
                action.get_keys().iter().for_each(|key| _ = self.jobs.busy_keys.remove(key));
                continue;
            }
            if let Action::RecoverDatabase(_) = action {
                // On this thread, so that no scan opens its files.
                self.finish_job((action, recover_database(&parts)))?;
                continue;
            }
            self.record_departures(&action)?;
            if let Action::Push(keys) = &mut action {
                self.link_parts(&mut parts)?;
                self.link_move_sources(&mut parts);
                // The push may delete these files too.
                let source_keys =
                    Vec::from_iter(parts.iter().flat_map(|part| &part.move_source).map(|it| it.key.clone()));
                if !source_keys.is_empty() {
                    self.record_departures(&Action::Push(source_keys.clone()))?;
                    self.jobs.busy_keys.extend(source_keys.iter().cloned());
                    keys.extend(source_keys);
                }
            }
            let executor = self.executor.clone();
            self.jobs.tasks.spawn(async move {
                let result = executor.perform_action(&action, &parts).await;
                (action, result)
            });
        }
        Ok(())
    }

    /// Removes the jobs that have not started.
    pub(super) fn cancel_queued_jobs(&mut self) {
        for job in self.jobs.queue.drain(..) {
            job.action.get_keys().iter().for_each(|key| _ = self.jobs.busy_keys.remove(key));
        }
    }

    /// Applies `first_result` and those of all other finished jobs, whose records then share one transaction.
    pub(super) fn finish_jobs(&mut self, first_result: (Action, Result<Effects>)) -> Result<()> {
        self.finish_job(first_result)?;
        while let Some(result) = self.jobs.tasks.try_join_next() {
            self.finish_job(result?)?;
        }
        Ok(())
    }

    fn finish_job(&mut self, (action, result): (Action, Result<Effects>)) -> Result<()> {
        let error = match result {
            Ok(Effects { updates, notices, created_paths, renamed_files, excluded_keys }) => {
                excluded_keys.into_iter().for_each(|key| self.roots.exclude_sidecar(key));
                self.delays.failures.remove(&action.get_keys()[0]);
                for mut update in updates {
                    if let Update::Record(key, Some(record)) = &mut update {
                        self.inherit_versions(&action, key, record)?;
                        record.is_marked_read_only |= is_copy_of_marked_file(&self.tree, key, record);
                        if !key.contains('/') {
                            self.root_entry_id.get_or_insert(record.remote.file_id);
                        }
                        self.move_hints.add_record(record);
                    } else if let Update::MovedRecords(from, to) = &update {
                        self.executor.store.move_sent_intents(from, to)?;
                    }
                    self.tree.apply_update(update);
                }
                for (key, file_id) in renamed_files {
                    self.follow_rename(&key, file_id)?;
                }
                for notice in notices {
                    self.outages.remove(self.tree.get_volume_key(&action.get_keys()[0]));
                    self.has_met_conflict |= notice.is_conflict();
                    (self.handle_notice)(&notice);
                }
                for path in created_paths {
                    self.scanner.refresh_path(&mut self.tree, &path, Depth::AllDirectories);
                }
                None
            }
            Err(error) => {
                for key in action.get_keys() {
                    self.executor.store.record_unfinished_pull(&mut self.tree, key)?;
                }
                Some(classify_error(error))
            }
        };
        for key in action.get_keys() {
            self.jobs.busy_keys.remove(key);
            self.jobs.uncompared_keys.remove(key);
            self.scanner.refresh_key(&mut self.tree, key);
        }
        if let Some(error) = error {
            self.handle_failure(&action, error);
        }
        self.needs_plan = true;
        Ok(())
    }

    fn handle_failure(&mut self, action: &Action, mut error: anyhow::Error) {
        tracing::debug!(?action, "{error:#}");
        if matches!(error.downcast_ref(), Some(Interruption::LocalChange))
            && self.delays.count_repetitions(&self.tree, action.get_keys()) >= MAX_REPETITION_COUNT
        {
            error = describe_recurring_error(&error);
        }
        let (max_delay, is_transient) = match (error.downcast_ref(), error.downcast_ref()) {
            (Some(Interruption::IgnoredFile(_)), _) => (MAX_IGNORED_FILE_DELAY, false),
            (Some(interruption), _) => {
                if let Interruption::RemoteChange(updates) = interruption {
                    updates.iter().for_each(|update| self.tree.apply_update(update.clone()));
                }
                (MAX_INTERRUPTION_DELAY, true)
            }
            (_, Some(drive_error)) => self.handle_drive_error(action, drive_error),
            _ => (MAX_FAILURE_DELAY, false),
        };
        let max_attempt_count = match (self.is_single_pass, is_transient) {
            (false, _) => u32::MAX,
            (true, true) => SINGLE_PASS_ATTEMPT_COUNT,
            (true, false) => 1,
        };
        let first_delay = if max_delay > MAX_REFUSAL_DELAY { FIRST_FAILURE_DELAY } else { FIRST_RETRY_DELAY };
        self.delays.record_failure(
            &self.tree,
            action.get_keys(),
            error,
            RetryPolicy { max_attempt_count, first_delay, max_delay },
        );
        self.needs_plan = true;
    }

    /// Returns the longest delay between attempts, and whether a new observation can resolve `error`.
    fn handle_drive_error(&mut self, action: &Action, error: &DriveError) -> (Duration, bool) {
        use DriveError::*;
        match error {
            StaleVersion(Some(current)) | PreconditionRequired(current) => {
                if let Some(key) = self.roots.find_key(&current.path) {
                    self.tree.apply_update(Update::Version(key, (**current).clone()));
                }
            }
            StaleVersion(None) | NotFound { .. } | PathConflict(_) => {
                action.get_keys().iter().for_each(|key| self.tree.invalidate_ancestor_listings(key));
            }
            LeaseHeld(_) => self.lease_holders.request_query(action.get_keys()[0].clone()),
            StaleLease(_) => {}
            _ if is_outage(error) || *error == OutcomeUnknown => self.record_outage(&action.get_keys()[0], error),
            _ => return (MAX_FAILURE_DELAY, false),
        }
        (
            MAX_REFUSAL_DELAY,
            matches!(error, StaleVersion(_) | PreconditionRequired(_) | NotFound { .. } | PathConflict(_)),
        )
    }
}
