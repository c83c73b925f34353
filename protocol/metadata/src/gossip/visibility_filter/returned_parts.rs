//! Raises the read watermarks of all parts that a returned version depends on, so that none is returned as it was before.

use std::collections::BTreeMap;

use meshdrive_core::entry::Entry;
use meshdrive_core::environment::{Table, WriteBatch};
use meshdrive_core::ids::{FileKey, Version};
use meshdrive_core::record::LogId;

use super::VisibilityFilter;
use crate::gossip::messages::Coverage;
use crate::gossip::policy::Read;
use crate::gossip::view::{get_highest_version, iterate_other_parts};
use crate::gossip::watermarks::ReadWatermark;

/// Maps a file key to the version up to which all of its transactions have raised the read watermarks of their parts.
const RETURNED_PART_VERSIONS: Table = Table(45);
/// Has a row for each transaction that a release with format 4 or earlier has returned. No row is added.
const RETURNED_TRANSACTIONS: Table = Table(47);

impl VisibilityFilter {
    fn get_returned_part_version(&self, file_key: FileKey) -> Version {
        self.context.environment.database.get_value(RETURNED_PART_VERSIONS, &file_key.to_bytes()).unwrap_or(0)
    }

    /// Returns whether `entry` is a part of a transaction that this peer has not returned.
    pub(super) fn has_unreturned_transaction(&self, file_key: FileKey, entry: &Entry) -> bool {
        entry.transaction.as_ref().is_some_and(|transaction| {
            self.get_returned_part_version(file_key) < entry.version
                && self.context.environment.database.get(RETURNED_TRANSACTIONS, &transaction.id.0).is_none()
        })
    }

    /// Returns the versions that the published `entries` depend on, unless a returned version does too.
    pub(super) fn list_unreturned_versions<'a>(
        &self,
        entries: impl IntoIterator<Item = (FileKey, &'a Entry)>,
    ) -> BTreeMap<FileKey, Version> {
        self.view.list_dependencies(entries, &|file_key| self.get_returned_part_version(file_key))
    }

    /// Returns the versions of other logs to which [`Self::record_returned`] of `entry` would raise the read watermarks.
    pub fn list_unreturned_parts(&self, file_key: FileKey, entry: &Entry) -> Vec<(FileKey, Version)> {
        let versions = self.list_unreturned_versions([(file_key, entry)]);
        versions.into_iter().filter(|&(part_key, _)| part_key != file_key).collect()
    }

    fn build_watermark(&self, file_key: FileKey, version: Version) -> ReadWatermark {
        let entry = self.view.intents.read_entry(file_key, version).filter(|entry| entry.version == version);
        ReadWatermark { version, entry, confirmed_in: None }
    }

    /// Raises the read watermarks of `entry` and `parts` together.
    fn raise_watermarks(
        &self,
        (file_key, entry): (FileKey, &Entry),
        is_confirmed: bool,
        parts: &BTreeMap<FileKey, Version>,
    ) {
        let confirmed_in = is_confirmed.then_some(self.context.environment.boot_id);
        let own = (file_key, ReadWatermark { version: entry.version, entry: Some(entry.clone()), confirmed_in });
        let others = parts.iter().filter(|&(&part_key, &version)| part_key != file_key || version > entry.version);
        let others = others.map(|(&part_key, &version)| (part_key, self.build_watermark(part_key, version)));
        self.watermarks.raise_watermarks(BTreeMap::from_iter([own].into_iter().chain(others)).into_iter().collect());
    }

    /// Raises the read watermarks for `entry`, which is published, and for the parts that it depends on.
    pub(super) fn record_visibility(&self, file_key: FileKey, entry: &Entry, is_confirmed: bool) {
        let parts = self.list_unreturned_versions([(file_key, entry)]);
        self.record_earlier_states(file_key, entry, &parts);
        // A crash may lose any suffix of these writes, and a part that is marked as returned raises no read watermark.
        self.raise_watermarks((file_key, entry), is_confirmed, &parts);
        let mut batch = WriteBatch::default();
        parts.iter().for_each(|(part_key, version)| batch.put(RETURNED_PART_VERSIONS, part_key.to_bytes(), version));
        if !parts.is_empty() {
            self.context.environment.database.write(batch);
        }
    }

    /// Raises the read watermark of `file_key` to `entry`, which has passed the visibility filter.
    pub fn record_returned(&self, file_key: FileKey, entry: &Entry) {
        self.record_visibility(file_key, entry, self.is_version_confirmed(file_key, entry.version));
    }

    /// Raises the read watermark of `file_key` to `version`, which a reply to a client has named without passing the
    /// visibility filter. Returns the entry of that version if it is stored but not published.
    ///
    /// Little follows from that: the retry of an old write, or a lease, may name a version whose successors or other
    /// parts are unknown here.
    pub fn record_acknowledged(&self, file_key: FileKey, version: Version) -> Option<Entry> {
        self.raise_delivered_version(file_key, version);
        let watermark = self.build_watermark(file_key, version);
        let Some(entry) = watermark.entry else {
            self.watermarks.raise_watermarks(vec![(file_key, watermark)]);
            return None;
        };
        self.record_delivered(file_key, &entry);
        let is_published = self.view.includes(file_key, &entry);
        let parts = match is_published {
            true => self.list_unreturned_versions([(file_key, &entry)]),
            false => iterate_other_parts(&entry).collect(),
        };
        self.raise_watermarks((file_key, &entry), self.is_version_confirmed(file_key, version), &parts);
        (!is_published).then_some(entry)
    }

    /// Fetches the version at the read watermark of `file_key` if a reply has named it, and no head has. It drops a read
    /// watermark whose version is lost.
    pub async fn fetch_acknowledged_head(&self, file_key: FileKey, read: Read) {
        let ReadWatermark { version, entry, .. } = self.watermarks.get_watermark(file_key);
        let is_missing = version > 0 && entry.is_none() && self.view.intents.read_entry(file_key, version).is_none();
        if is_missing && !read.is_offline() && self.view.fetch_head(file_key, version, read).await {
            let mut batch = WriteBatch::default();
            self.watermarks.forget_watermark(file_key, &mut batch);
            self.context.environment.database.write(batch);
        }
    }

    /// Keeps every read of `file_key` from getting a version below `version`. It lowers no bound on later reads.
    pub fn end_fallbacks(&self, file_key: FileKey, version: Version) {
        self.raise_delivered_version(file_key, version);
        self.watermarks.raise_watermarks(vec![(file_key, self.build_watermark(file_key, version))]);
    }

    /// Deletes all that says which versions of `file_key` this peer has returned or pinned.
    pub fn forget_log(&self, file_key: FileKey, batch: &mut WriteBatch) {
        self.watermarks.forget_watermark(file_key, batch);
        self.forget_pinned_version(file_key, batch);
        batch.delete(RETURNED_PART_VERSIONS, file_key.to_bytes());
    }

    /// Returns whether `version` is provably at least everything that this peer showed before its start.
    fn is_version_confirmed(&self, file_key: FileKey, version: Version) -> bool {
        self.view.intents.source.get_coverage(file_key) == Coverage::Current
            && (self.context.heads.get_head(LogId::File(file_key)))
                .is_some_and(|head| get_highest_version(&head) == version)
    }
}
