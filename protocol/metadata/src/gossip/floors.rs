//! Keeps reads from going back behind versions that this peer has shown from another server's reply, or whose
//! heads it has evicted.
//!
//! A laptop stores no head of such a log, but only a *floor*: the shown version.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_core::environment::{Table, WriteBatch};
use meshdrive_core::ids::{DirectoryId, FileKey, NameHash, Version};
use meshdrive_core::interface::Consistency;
use meshdrive_core::record::LogId;

use crate::gossip::context::Context;
use crate::gossip::messages::Coverage;
use crate::gossip::policy::Read;
use crate::gossip::{MetadataReader, ReadError, ReadPolicy};

/// Maps a file key to the file key and its floor, until this peer has a head that is at least as new.
const FLOORS: Table = Table(186);
const MAX_CONCURRENT_READS: usize = 64;

impl Context {
    pub(super) fn raise_floor(&self, file_key: FileKey, version: Version, batch: &mut WriteBatch) {
        if self.get_floor(file_key) < version {
            batch.put(FLOORS, file_key.to_bytes(), &(file_key, version));
        }
    }

    fn get_floor(&self, file_key: FileKey) -> Version {
        let row = self.environment.database.get_value(FLOORS, &file_key.to_bytes());
        row.map_or(0, |(_, version): (FileKey, Version)| version)
    }
}

impl MetadataReader {
    /// Makes every later read return at least `shown_versions`. A log of `omitted_versions` advances only if its head is
    /// stored here.
    pub async fn record_shown_versions(
        &self,
        shown_versions: BTreeMap<FileKey, Version>,
        omitted_versions: BTreeMap<FileKey, Version>,
        timeout: Duration,
    ) -> Result<(), ReadError> {
        let (database, mut batch) = (&self.context.environment.database, WriteBatch::default());
        let has_head = |file_key| self.context.heads.get_slot(LogId::File(file_key)) > 0;
        let mut known_versions = BTreeMap::from_iter(omitted_versions.into_iter().filter(|&(key, _)| has_head(key)));
        for (file_key, version) in shown_versions {
            // An offline read answers from what is stored, so that must be current.
            if has_head(file_key) || self.source.get_coverage(file_key) != Coverage::Unknown {
                known_versions.insert(file_key, version);
            } else {
                self.context.raise_floor(file_key, version, &mut batch);
            }
        }
        if !batch.changes.is_empty() {
            database.write(batch);
            database.sync().await.map_err(|error| ReadError::Unavailable(error.to_string()))?;
        }
        known_versions.retain(|&file_key, version| self.get_watermark_version(file_key) < *version);
        self.refresh_heads(&Vec::from_iter(known_versions.keys().copied()), timeout).await;
        let policy = ReadPolicy { needs_content: false, ..ReadPolicy::new(Consistency::Local, timeout) };
        let read_entry = |(file_key, min_version)| self.get_entry(file_key, ReadPolicy { min_version, ..policy });
        let entries = stream::iter(known_versions).map(read_entry).buffer_unordered(MAX_CONCURRENT_READS);
        entries.try_for_each(async |_| Ok(())).await
    }

    /// Raises the head of `file_key` to its floor.
    pub(super) async fn reach_floor(&self, file_key: FileKey, read: Read) -> Result<(), ReadError> {
        let (context, log) = (&self.context, LogId::File(file_key));
        let floor @ 1.. = self.context.get_floor(file_key) else { return Ok(()) };
        if context.heads.get_head(log).is_none_or(|head| head.get_version() < floor) {
            // A version that a quorum lacks was undone by a restore.
            let timeout = context.environment.get_remaining_time(read.deadline);
            let latest = context.consensus.reader.read_latest(log, timeout).await;
            latest.map_err(|error| {
                ReadError::Unavailable(format!("version {floor} has not reached this peer: {error}"))
            })?;
        }
        if self.context.get_floor(file_key) == floor {
            context.environment.database.delete_value(FLOORS, file_key.to_bytes());
        }
        Ok(())
    }

    /// Raises the heads of `directory` to their floors, up to the name hash `end`.
    pub(super) async fn reach_floors(
        &self,
        directory: DirectoryId,
        end: Option<NameHash>,
        read: Read,
    ) -> Result<(), ReadError> {
        let rows = self.context.environment.database.iterate_prefix::<(FileKey, Version)>(FLOORS, directory.0.into());
        let file_keys = rows.map(|(_, (file_key, _))| file_key);
        let file_keys =
            Vec::from_iter(file_keys.take_while(|file_key| end.is_none_or(|end| file_key.name_hash <= end)));
        let reach_floor = |file_key| self.reach_floor(file_key, read);
        stream::iter(file_keys).map(Ok).try_for_each_concurrent(MAX_CONCURRENT_READS, reach_floor).await
    }
}
