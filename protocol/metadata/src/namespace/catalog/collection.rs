//! Deletes the rows of the versions whose records the acceptors have collected.

use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::environment::WriteBatch;
use meshdrive_core::ids::{FileKey, Version};
use meshdrive_core::interface::{DEFAULT_TIMEOUT, DriveResult};
use meshdrive_core::volumes::Scope;

use super::versions::{VERSIONS, VersionRow, encode_version_key};
use super::{Catalog, ROWS_PER_YIELD};

impl Catalog {
    /// Visits every log of the catalog whenever the horizon moves.
    pub(super) async fn collect_rows(self: Arc<Self>) {
        let (mut roster, mut visited_horizon) = (self.namespace.roster.get_roster(), 0);
        loop {
            let horizon = roster.get_checkpoints(Scope::HashShards).get_horizon();
            if horizon != std::mem::replace(&mut visited_horizon, horizon) {
                let mut after = None;
                while let Some((file_key, rows)) = self.read_next_rows(after) {
                    if let Err(error) = self.collect_log(file_key, &rows).await {
                        tracing::debug!(%file_key, %error, "the log's rows are left to the next horizon");
                    }
                    self.count_rows(rows.len()).await;
                    after = Some(file_key);
                }
            }
            roster = self.namespace.roster.wait_for_version(roster.version + 1).await;
        }
    }

    /// Returns the next log after `after`, with its first 2 rows.
    fn read_next_rows(&self, after: Option<FileKey>) -> Option<(FileKey, Vec<VersionRow>)> {
        let start = after.map(|file_key| encode_version_key(file_key, Version::MAX));
        let start = start.as_deref().map_or(Bound::Unbounded, Bound::Excluded);
        let rows = self.get_database().scan(VERSIONS, start, Bound::Unbounded, 2);
        let file_key = FileKey::from_bytes(*rows.first()?.0.first_chunk()?);
        let rows = rows.iter().filter(|(key, _)| key.starts_with(&file_key.to_bytes()));
        Some((file_key, rows.map(|(_, value)| self.open_value(value)).collect()))
    }

    async fn collect_log(&self, file_key: FileKey, first_rows: &[VersionRow]) -> DriveResult<()> {
        let [oldest, successor] = first_rows else { return Ok(()) };
        self.namespace.check_reachable(file_key)?;
        // The clocks only save a request.
        let age_ns = self.namespace.environment.runtime.get_wall_time_ns().saturating_sub(successor.saved_ns);
        if Duration::from_nanos(age_ns.unsigned_abs()).as_secs() < self.namespace.roster.get_roster().retention_seconds
        {
            return Ok(());
        }
        let (_, collected_version) =
            self.namespace.read_history(file_key, oldest.version..=oldest.version, DEFAULT_TIMEOUT).await?;
        for first_version in (oldest.version..=collected_version).step_by(ROWS_PER_YIELD) {
            let (guard, mut batch) = (self.table_lock.lock().await, WriteBatch::default());
            let (items, _) = self.read_page(file_key);
            let Some(item) = items.iter().find(|item| item.name_hash == file_key.name_hash) else { return Ok(()) };
            // The next version needs the last row, and an expiry needs the rows of retained bytes.
            let last_version =
                collected_version.min(item.version - 1).min(first_version + ROWS_PER_YIELD as Version - 1);
            let rows = self.read_rows(file_key, first_version..=last_version);
            let needed = rows.iter().find(|row| row.replaced_bytes > 0 && row.version > item.expired_version + 1);
            self.delete_rows(file_key, first_version..=needed.map_or(last_version, |row| row.version - 1), &mut batch);
            self.get_database().write(batch);
            drop(guard);
            self.count_rows(rows.len()).await;
        }
        Ok(())
    }
}
