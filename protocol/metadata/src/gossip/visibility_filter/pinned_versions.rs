//! The version of each pinned file whose content is on this peer.
//!
//! A listing or an event raises a file's read watermark before the pin has the new content. A peer that then loses its
//! servers would have no readable version. So the pinned one stays a last resort until a client gets newer content.

use meshdrive_core::entry::{Entry, EntryKind};
use meshdrive_core::environment::{Table, WriteBatch};
use meshdrive_core::ids::{FileKey, Version};
use serde::{Deserialize, Serialize};

use crate::gossip::policy::Read;
use crate::gossip::view::iterate_other_parts;
use crate::gossip::visibility_filter::VisibilityFilter;
use crate::gossip::{MetadataReader, ReadPolicy, Visibility};

/// Maps a file key to its [`PinnedVersion`], and the keys of its [`MoveMark`]s to versions of tombstones.
const PINNED_VERSIONS: Table = Table(79);
/// Maps a file key to the version up to which all of its transactions have ended the fallbacks of their parts.
const DELIVERED_PART_VERSIONS: Table = Table(78);

#[derive(Serialize, Deserialize)]
struct PinnedVersion {
    entry: Entry,
    /// If it is above the version of `entry`, a client may have read or saved that version.
    delivered_version: Version,
}

/// What is known of a move that has taken a pinned version from its name. The two may be recorded in either order.
#[derive(Clone, Copy)]
enum MoveMark {
    /// Its destination is outside the pin.
    Departure = 0,
    /// A client has seen it.
    Shown = 1,
}

fn build_mark_key(file_key: FileKey, mark: MoveMark) -> Vec<u8> {
    [&file_key.to_bytes()[..], &[mark as u8]].concat()
}

impl VisibilityFilter {
    fn read_mark(&self, file_key: FileKey, mark: MoveMark) -> Option<Version> {
        self.context.environment.database.get_value(PINNED_VERSIONS, &build_mark_key(file_key, mark))
    }

    /// Returns whether `version` was moved out of its pin, and a client has seen that or the name has no later file.
    fn has_left_pin(&self, file_key: FileKey, version: Version) -> bool {
        self.read_mark(file_key, MoveMark::Departure).is_some_and(|departure| {
            departure > version
                && (self.read_mark(file_key, MoveMark::Shown) >= Some(departure)
                    || self.view.intents.read_entry(file_key, departure + 1).is_none())
        })
    }

    /// Records that a client sees `entry`, if that is a tombstone.
    pub(super) fn record_shown_tombstone(&self, file_key: FileKey, entry: &Entry) {
        if entry.kind != EntryKind::Tombstone {
            return;
        }
        // A deletion has no content, so a client that has seen it has all of that version.
        if entry.transaction.is_none() {
            return self.raise_delivered_version(file_key, entry.version);
        }
        let _guard = self.pinned_lock.lock();
        if self.read_pinned_version(file_key).is_some()
            && self.read_mark(file_key, MoveMark::Shown) < Some(entry.version)
        {
            let key = build_mark_key(file_key, MoveMark::Shown);
            self.context.environment.database.put_value(PINNED_VERSIONS, key, &entry.version);
            self.watermarks.require_sync();
        }
    }

    fn read_pinned_version(&self, file_key: FileKey) -> Option<PinnedVersion> {
        self.context.environment.database.get_value(PINNED_VERSIONS, &file_key.to_bytes())
    }

    /// Returns the pinned version of `file_key`, if `read` may get it in place of a newer one.
    pub(super) fn find_permitted_pinned_entry(&self, file_key: FileKey, read: Read) -> Option<Entry> {
        let is_permitted = match read.policy.visibility {
            Visibility::Peek => false,
            Visibility::Newest => read.is_offline(),
            Visibility::Returned | Visibility::Pinned => !read.is_latest(),
        };
        let PinnedVersion { entry, delivered_version } = is_permitted.then(|| self.read_pinned_version(file_key))??;
        (entry.version >= delivered_version.max(read.policy.min_version) && !self.has_left_pin(file_key, entry.version))
            .then_some(entry)
    }

    /// Returns the pinned version that `read` may get although it is below the read watermark of `file_key`.
    pub(super) fn find_pinned_fallback(&self, file_key: FileKey, read: Read) -> Option<Entry> {
        self.find_permitted_pinned_entry(file_key, read)
            .filter(|entry| entry.version < self.get_watermark_version(file_key))
    }

    /// Returns whether `entry` is the tombstone of a temporary file that this peer never returned, and whose move
    /// replaces a pinned version that `read` prefers. Raising its read watermarks would hide that version.
    pub(super) fn would_hide_pinned_version(&self, file_key: FileKey, entry: &Entry, read: Read) -> bool {
        let is_absent =
            || self.watermarks.get_watermark(file_key).entry.is_none_or(|old| old.kind == EntryKind::Tombstone);
        self.awaits_pinned_part(entry, read) && is_absent()
    }

    /// Returns whether `entry` is a tombstone whose transaction replaces a pinned version that `read` prefers.
    pub(super) fn awaits_pinned_part(&self, entry: &Entry, read: Read) -> bool {
        let is_pending = |(part_key, version)| {
            self.get_watermark_version(part_key) < version && self.find_permitted_pinned_entry(part_key, read).is_some()
        };
        read.policy.visibility == Visibility::Pinned
            && entry.kind == EntryKind::Tombstone
            && iterate_other_parts(entry).any(is_pending)
    }

    /// Returns the oldest version of `file_key` that `read` may get.
    pub fn get_min_version(&self, file_key: FileKey, read: Read) -> Version {
        let pinned_version = self.find_pinned_fallback(file_key, read).map(|entry| entry.version);
        pinned_version.unwrap_or_else(|| self.get_watermark_version(file_key).max(read.policy.min_version))
    }

    /// Ends the fallback of `file_key` to anything older than `version`.
    pub(super) fn raise_delivered_version(&self, file_key: FileKey, version: Version) {
        let _guard = self.pinned_lock.lock();
        let is_outdated = |pinned: &PinnedVersion| pinned.entry.version.max(pinned.delivered_version) < version;
        if let Some(pinned) = self.read_pinned_version(file_key).filter(is_outdated) {
            let pinned = PinnedVersion { delivered_version: version, ..pinned };
            self.context.environment.database.put_value(PINNED_VERSIONS, file_key.to_bytes(), &pinned);
            self.watermarks.require_sync();
        }
    }

    pub fn record_pinned(&self, file_key: FileKey, entry: &Entry) {
        let _guard = self.pinned_lock.lock();
        let delivered_version = match self.read_pinned_version(file_key) {
            Some(pinned) if pinned.entry.version >= entry.version => return,
            Some(pinned) => pinned.delivered_version,
            None => self.get_watermark_version(file_key),
        };
        let pinned = PinnedVersion { entry: entry.clone(), delivered_version };
        self.context.environment.database.put_value(PINNED_VERSIONS, file_key.to_bytes(), &pinned);
    }

    pub fn record_unpinned(&self, file_key: FileKey) {
        let _guard = self.pinned_lock.lock();
        let mut batch = WriteBatch::default();
        self.forget_pinned_version(file_key, &mut batch);
        self.context.environment.database.write(batch);
    }

    pub(super) fn forget_pinned_version(&self, file_key: FileKey, batch: &mut WriteBatch) {
        batch.delete(PINNED_VERSIONS, file_key.to_bytes());
        batch.delete(DELIVERED_PART_VERSIONS, file_key.to_bytes());
        for mark in [MoveMark::Departure, MoveMark::Shown] {
            batch.delete(PINNED_VERSIONS, build_mark_key(file_key, mark));
        }
    }

    pub fn get_pinned_entry(&self, file_key: FileKey) -> Option<Entry> {
        self.read_pinned_version(file_key).map(|pinned| pinned.entry)
    }

    pub fn record_delivered(&self, file_key: FileKey, entry: &Entry) {
        if entry.kind != EntryKind::File {
            return;
        }
        // Also if `entry` is the pinned version: once a transaction is returned, a pin gets its parts one by one.
        let database = &self.context.environment.database;
        let get_floor = |key: FileKey| database.get_value(DELIVERED_PART_VERSIONS, &key.to_bytes()).unwrap_or(0);
        let parts = self.view.list_dependencies([(file_key, entry)], &get_floor);
        parts.iter().for_each(|(&part_key, &version)| self.raise_delivered_version(part_key, version));
        parts.iter().for_each(|(key, version)| database.put_value(DELIVERED_PART_VERSIONS, key.to_bytes(), version));
        self.raise_delivered_version(file_key, entry.version);
    }
}

impl MetadataReader {
    /// Returns the pinned version of `file_key`, if a read with `policy` may get it in place of a newer one.
    pub fn find_permitted_pinned_entry(&self, file_key: FileKey, policy: ReadPolicy) -> Option<Entry> {
        self.visibility_filter.find_permitted_pinned_entry(file_key, Read::begin(&self.context.environment, policy))
    }

    /// Returns the versions that the transaction of `entry` adds to other logs, as far as this peer stores its primary.
    pub fn list_other_parts(&self, file_key: FileKey, entry: &Entry) -> Vec<(FileKey, Version)> {
        self.visibility_filter.list_other_parts(file_key, entry)
    }

    /// Returns the entry at the read watermark of `file_key`, if it is known.
    pub fn get_returned_entry(&self, file_key: FileKey) -> Option<Entry> {
        self.visibility_filter.watermarks.get_watermark(file_key).entry
    }

    /// Records that the tombstone `version` has moved the pinned version of `file_key` out of its pin. Reads get that
    /// version again only as the predecessor of a new file under the name, unless a client has seen the move.
    pub fn record_departure(&self, file_key: FileKey, version: Version) {
        self.context.environment.database.put_value(
            PINNED_VERSIONS,
            build_mark_key(file_key, MoveMark::Departure),
            &version,
        );
    }

    /// Records that a client gets the event of `entry`.
    pub fn record_event(&self, file_key: FileKey, entry: &Entry) {
        self.visibility_filter.record_returned(file_key, entry);
        self.visibility_filter.record_shown_tombstone(file_key, entry);
    }

    /// Makes the next [`MetadataReader::sync_watermarks`] cover all rows that have been written so far.
    pub fn require_sync(&self) {
        self.visibility_filter.watermarks.require_sync();
    }

    /// Returns the version of `file_key` that a pin keeps, and whether no client has got a newer one.
    pub fn get_pinned_version(&self, file_key: FileKey) -> Option<(Entry, bool)> {
        let PinnedVersion { entry, delivered_version } = self.visibility_filter.read_pinned_version(file_key)?;
        let is_permitted = entry.version >= delivered_version;
        Some((entry, is_permitted))
    }
}
