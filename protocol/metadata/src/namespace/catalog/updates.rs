//! Applies the change queue to the catalog.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use meshdrive_consensus::heads::{QUEUED_CHANGES, QueuedChange};
use meshdrive_core::content::TreeRoot;
use meshdrive_core::environment::{Table, WriteBatch};
use meshdrive_core::ids::{FileKey, NameHash, Version};
use meshdrive_core::interface::{DriveError, DriveResult};
use meshdrive_core::volumes::Scope;

use super::Catalog;
use super::items::Item;
use super::scopes::list_root_directories;
use crate::gossip::ChangedLog;

/// Has one row: the roster's purged versions, as far as their logs are queued.
pub(super) const APPLIED_PURGES: Table = Table(187);
/// The rows of the queue that are read under the view's lock. The drive's saves wait for that, about 10 ms.
const MAX_CUT_LENGTH: usize = 1024;
/// A pass applies more changes than arrive meanwhile, so the queue shrinks with each.
const MAX_PASS_COUNT: usize = 16;
const MAX_CONCURRENT_HISTORIES: usize = 64;

impl Catalog {
    /// Makes the rows of `scope` equal to the published view at one instant during the call. The caller holds the
    /// tables' lock.
    pub(super) async fn update_tables(&self, scope: Scope, timeout: Duration) -> DriveResult<()> {
        self.snapshots.lock().drop_expired(self.namespace.environment.get_time());
        self.queue_purges();
        while !self.namespace.heads.is_initial_scan_complete() {
            self.namespace.heads.continue_initial_scan();
            self.run_pass(scope, timeout).await?;
        }
        for _ in 0..MAX_PASS_COUNT {
            // Any other log is unchanged since it was applied, so a pass of one cut has whole transactions only.
            if self.run_pass(scope, timeout).await? == 1 {
                for top in list_root_directories(&self.namespace.roster.get_roster(), scope) {
                    self.complete_subtrees(top).await;
                }
                return Ok(());
            }
        }
        Err(DriveError::Overloaded("the server's catalog lags behind the saves".to_owned()))
    }

    /// Resets the logs of which a version was purged, or whose purge a restore has undone.
    fn queue_purges(&self) {
        let (roster, mut batch) = (self.namespace.roster.get_roster(), WriteBatch::default());
        let applied: Option<BTreeMap<(FileKey, TreeRoot), Version>> = self.get_sealed(APPLIED_PURGES, &[]);
        if applied.as_ref() == Some(&roster.purged_versions) {
            return;
        }
        let applied = applied.unwrap_or_default();
        for key in applied.keys().chain(roster.purged_versions.keys()) {
            if applied.get(key) != roster.purged_versions.get(key) {
                let reset = QueuedChange { is_reset: true, entries: Vec::new() };
                self.namespace.heads.queue_change(key.0, reset, &mut batch);
            }
        }
        self.put_sealed(APPLIED_PURGES, [], &roster.purged_versions, &mut batch);
        self.get_database().write(batch);
    }

    /// Applies the queue of `scope` once, and returns the number of cuts. A log that fails stays queued, and delays no other.
    async fn run_pass(&self, scope: Scope, timeout: Duration) -> DriveResult<usize> {
        let (mut after, mut result) = (None, Ok(0));
        loop {
            let logs = self.namespace.metadata_reader.view.read_changed_logs(scope, after.as_deref(), MAX_CUT_LENGTH);
            let row_count = logs.iter().map(|log| log.queued.row_keys.len()).sum();
            after = logs.last().and_then(|log| log.queued.row_keys.last().cloned());
            let cut_result = self.apply_logs(&self.discard_closed_logs(logs), timeout).await;
            result = result.and_then(|cut_count| cut_result.map(|_| cut_count + 1));
            if row_count < MAX_CUT_LENGTH {
                return result;
            }
            self.count_rows(row_count).await;
        }
    }

    /// Takes those of `logs` that are in closed volumes, or have their root entries, out of the queue, and returns the others.
    fn discard_closed_logs(&self, mut logs: Vec<ChangedLog>) -> Vec<ChangedLog> {
        let (roster, mut batch) = (self.namespace.roster.get_roster(), WriteBatch::default());
        for log in
            logs.extract_if(.., |log| roster.find_closed_volume(roster.get_governing_directory(log.file_key)).is_some())
        {
            log.queued.row_keys.into_iter().for_each(|key| batch.delete(QUEUED_CHANGES, key));
        }
        if !batch.changes.is_empty() {
            self.get_database().write(batch);
        }
        logs
    }

    /// `logs` are in ascending order. Returns the other parts of the transactions of the versions that it has added.
    pub(super) async fn apply_logs(
        &self,
        logs: &[ChangedLog],
        timeout: Duration,
    ) -> DriveResult<Vec<(FileKey, Version)>> {
        // Each page is under its key, with a flag that says whether it has changed.
        let mut pages = BTreeMap::<FileKey, (BTreeMap<NameHash, Item>, bool)>::new();
        let mut folds = Vec::new();
        for log in logs {
            let file_key = log.file_key;
            if pages.last_key_value().is_none_or(|(page_key, _)| *page_key < file_key) {
                let (items, name_hash) = self.read_page(file_key);
                let items = items.into_iter().map(|item| (item.name_hash, item)).collect();
                pages.insert(FileKey { name_hash, ..file_key }, (items, false));
            }
            let (&page_key, (items, _)) = pages.last_key_value().expect("the page of `file_key` is the last one");
            let fold = self.fold_versions(log, items.get(&file_key.name_hash).cloned(), timeout);
            folds.push(fold.map(move |result| (log, page_key, result)).boxed());
        }
        let results: Vec<_> = stream::iter(folds).buffer_unordered(MAX_CONCURRENT_HISTORIES).collect().await;
        let (mut batch, mut outcome) = (WriteBatch::default(), Ok(Vec::new()));
        for (log, page_key, result) in results {
            let Ok((item, rows, parts)) = result.inspect_err(|error| outcome = Err(error.clone())) else { continue };
            if let Ok(other_parts) = &mut outcome {
                other_parts.extend(parts);
            }
            let (items, is_changed) = pages.entry(page_key).or_default();
            let (replaced, mut snapshots) = (items.remove(&log.file_key.name_hash), self.snapshots.lock());
            if log.queued.change.is_reset && replaced.is_some() {
                // A snapshot may have an undone version, whose number another one can take.
                *snapshots = Default::default();
            }
            if replaced != item {
                *is_changed = true;
                snapshots.record_change(log.file_key, replaced);
            }
            items.extend(item.map(|item| (item.name_hash, item)));
            batch.changes.extend(rows.changes);
            log.queued.row_keys.iter().for_each(|key| batch.delete(QUEUED_CHANGES, key.clone()));
        }
        let changed_pages = Vec::from_iter(pages.into_iter().filter(|(_, (_, is_changed))| *is_changed));
        self.invalidate_subtrees(changed_pages.iter().map(|(page_key, _)| page_key.directory), &mut batch);
        changed_pages.into_iter().for_each(|(page_key, (items, _))| self.write_page(page_key, items, &mut batch));
        if !batch.changes.is_empty() {
            self.get_database().write(batch);
        }
        outcome
    }
}
