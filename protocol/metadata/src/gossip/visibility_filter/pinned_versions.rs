//! The version of each pinned file whose content is on this peer.
//!
//! A listing or an event raises a file's read watermark before the pin has the new content. A peer that then loses its
//! servers would have no readable version. So the pinned one stays a last resort until a client gets newer content.

use std::collections::BTreeMap;
use std::ops::Bound::{Included, Unbounded};

use meshdrive_core::entry::{Entry, EntryKind};
use meshdrive_core::environment::{Table, WriteBatch};
use meshdrive_core::ids::{FileKey, Version};
use serde::{Deserialize, Serialize};

use crate::gossip::policy::Read;
use crate::gossip::visibility_filter::VisibilityFilter;

/// Maps a file key to its [`PinnedVersion`], and the keys of its [`MoveMark`]s to versions of tombstones.
const PINNED_VERSIONS: Table = Table(79);
/// Maps a file key to the version up to which its transactions are *settled*: no pinned version before them is a fallback.
const SETTLED_PART_VERSIONS: Table = Table(78);
/// Maps a file key to its [`EarlierState`], from when a read watermark passes that until the log is settled.
const EARLIER_STATES: Table = Table(190);

#[derive(Serialize, Deserialize)]
struct PinnedVersion {
    entry: Entry,
    /// If it is above the version of `entry`, a client may have read or saved that version.
    delivered_version: Version,
}

impl PinnedVersion {
    fn precedes(&self, version: Version) -> bool {
        self.entry.version.max(self.delivered_version) < version
    }
}

/// The last returned version of a log that depends on no transaction that replaces a pinned version.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct EarlierState {
    pub version: Version,
    pub has_name: bool,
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

fn delete_pinned_version(file_key: FileKey, batch: &mut WriteBatch) {
    batch.delete(PINNED_VERSIONS, file_key.to_bytes());
    for mark in [MoveMark::Departure, MoveMark::Shown] {
        batch.delete(PINNED_VERSIONS, build_mark_key(file_key, mark));
    }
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
    pub fn record_shown_tombstone(&self, file_key: FileKey, entry: &Entry) {
        if entry.kind != EntryKind::Tombstone {
            return;
        }
        // A deletion has no content, so a client that has seen it has all of that version.
        if entry.transaction.is_none() {
            return self.record_delivered(file_key, entry);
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
    pub fn find_permitted_pinned_entry(&self, file_key: FileKey, read: Read) -> Option<Entry> {
        let PinnedVersion { entry, delivered_version } =
            read.permits_pins().then(|| self.read_pinned_version(file_key))??;
        (entry.version >= delivered_version.max(read.policy.min_version) && !self.has_left_pin(file_key, entry.version))
            .then_some(entry)
    }

    /// Returns the pinned version that `read` may get although it is below the read watermark of `file_key`.
    pub(super) fn find_pinned_fallback(&self, file_key: FileKey, read: Read) -> Option<Entry> {
        self.find_permitted_pinned_entry(file_key, read)
            .filter(|entry| entry.version < self.get_watermark_version(file_key))
    }

    /// Returns whether a pin keeps a file whose key starts with `prefix`.
    pub fn has_pinned_files(&self, prefix: &[u8]) -> bool {
        let rows = self.context.environment.database.scan(PINNED_VERSIONS, Included(prefix), Unbounded, 1);
        rows.first().is_some_and(|(key, _)| key.starts_with(prefix))
    }

    pub(super) fn get_settled_version(&self, file_key: FileKey) -> Version {
        self.context.environment.database.get_value(SETTLED_PART_VERSIONS, &file_key.to_bytes()).unwrap_or(0)
    }

    /// Returns the newest part of each log that `entries` depend on, unless it is settled.
    pub fn list_unsettled_parts<'a>(
        &self,
        entries: impl IntoIterator<Item = (FileKey, &'a Entry)>,
    ) -> BTreeMap<FileKey, Version> {
        let entries = Vec::from_iter(entries);
        let mut parts = self.view.list_dependencies(entries.clone(), &|file_key| self.get_settled_version(file_key));
        for (file_key, entry) in entries {
            if let Some(version) = parts.get_mut(&file_key).filter(|version| **version == entry.version) {
                *version = entry.get_last_part_version();
            }
        }
        parts
    }

    /// Returns the parts that `entry` depends on and that follow a pinned version. If there are none, it settles all.
    pub fn list_replaced_pins(&self, file_key: FileKey, entry: &Entry) -> Vec<(FileKey, Version)> {
        if entry.get_last_part_version() == 0 || !self.has_pinned_files(&[]) {
            return Vec::new();
        }
        let (parts, _guard) = (self.list_unsettled_parts([(file_key, entry)]), self.pinned_lock.lock());
        let follows_pin = |&(part_key, version): &(FileKey, Version)| {
            self.read_pinned_version(part_key).is_some_and(|pinned| pinned.precedes(version))
        };
        let replaced = Vec::from_iter(parts.clone().into_iter().filter(follows_pin));
        if replaced.is_empty() && !parts.is_empty() {
            let mut batch = WriteBatch::default();
            for (part_key, version) in parts.into_iter().filter(|&(key, it)| it > self.get_settled_version(key)) {
                batch.put(SETTLED_PART_VERSIONS, part_key.to_bytes(), &version);
                batch.delete(EARLIER_STATES, part_key.to_bytes());
            }
            self.context.environment.database.write(batch);
        }
        replaced
    }

    /// Returns whether the part `version` of `file_key` has only moved its pinned content, which `copy` has too.
    ///
    /// That pinned version stays a fallback: a program may have moved it to a backup name, and save the file anew.
    fn is_moved_to(&self, (file_key, version): (FileKey, Version), copy: &Entry) -> bool {
        let get_root = |entry: &Entry| entry.content.as_ref().map(|content| content.root);
        copy.kind == EntryKind::File
            && self.read_part(file_key, version).is_some_and(|part| part.is_tombstone())
            && self.get_pinned_entry(file_key).is_some_and(|pinned| get_root(&pinned) == get_root(copy))
    }

    /// Returns what a listing shows of `file_key` while all of its returned versions are deferred.
    pub(super) fn find_earlier_state(&self, file_key: FileKey) -> EarlierState {
        let watermark = self.watermarks.get_watermark(file_key);
        let returned = watermark.entry.or_else(|| self.read_part(file_key, watermark.version));
        let has_name = watermark.version > 0 && returned.as_ref().is_none_or(|returned| !returned.is_tombstone());
        let returned_state = EarlierState { version: watermark.version, has_name };
        let database = &self.context.environment.database;
        let read_state = || database.get_value::<EarlierState>(EARLIER_STATES, &file_key.to_bytes());
        // A laptop may know a part only from a summary. The stored state shows that its log is not settled.
        let Some(returned) = returned else { return read_state().unwrap_or(returned_state) };
        if self.list_replaced_pins(file_key, &returned).is_empty() {
            return returned_state;
        }
        let state = read_state();
        // A name whose deletion a client has seen does not return. It is absent as before its first version.
        state.filter(|state| !state.has_name || has_name || returned.transaction.is_some()).unwrap_or_default()
    }

    /// Precedes the rise of the read watermarks of `parts`, on which `entry` depends.
    pub(super) fn record_earlier_states(&self, file_key: FileKey, entry: &Entry, parts: &BTreeMap<FileKey, Version>) {
        if !parts.is_empty() && !self.list_replaced_pins(file_key, entry).is_empty() {
            for &part_key in parts.keys() {
                let state = self.find_earlier_state(part_key);
                self.context.environment.database.put_value(EARLIER_STATES, part_key.to_bytes(), &state);
            }
        }
    }

    /// Returns the oldest version of `file_key` that `read` may get.
    pub fn get_min_version(&self, file_key: FileKey, read: Read) -> Version {
        let pinned_version = self.find_pinned_fallback(file_key, read).map(|entry| entry.version);
        pinned_version.unwrap_or_else(|| self.get_watermark_version(file_key).max(read.policy.min_version))
    }

    /// Ends the fallback of `file_key` to anything older than `version`.
    pub(super) fn raise_delivered_version(&self, file_key: FileKey, version: Version) {
        let _guard = self.pinned_lock.lock();
        if let Some(pinned) = self.read_pinned_version(file_key).filter(|pinned| pinned.precedes(version)) {
            let pinned = PinnedVersion { delivered_version: version, ..pinned };
            self.context.environment.database.put_value(PINNED_VERSIONS, file_key.to_bytes(), &pinned);
            self.watermarks.require_sync();
        }
    }

    pub fn record_pinned(&self, file_key: FileKey, entry: &Entry) {
        // The pin records the other files of these transactions in the same step, but no deletions.
        for part @ (part_key, version) in self.list_replaced_pins(file_key, entry) {
            // The state before a move is a fallback only while the pin has all of it, including a replaced file.
            let remains_fallback = || self.is_moved_to(part, entry) && !self.find_earlier_state(file_key).has_name;
            let states = [self.read_part(part_key, version), self.view.intents.read_entry(part_key, version)];
            if states.iter().flatten().any(Entry::is_tombstone) && !remains_fallback() {
                self.raise_delivered_version(part_key, version);
            }
        }
        let _guard = self.pinned_lock.lock();
        let delivered_version = match self.read_pinned_version(file_key) {
            Some(pinned) if pinned.entry.version >= entry.version => return,
            Some(pinned) => pinned.delivered_version,
            None => self.get_watermark_version(file_key).max(self.get_settled_version(file_key)),
        };
        let pinned = PinnedVersion { entry: entry.clone(), delivered_version };
        self.context.environment.database.put_value(PINNED_VERSIONS, file_key.to_bytes(), &pinned);
    }

    pub fn record_unpinned(&self, file_key: FileKey) {
        let _guard = self.pinned_lock.lock();
        let mut batch = WriteBatch::default();
        delete_pinned_version(file_key, &mut batch);
        self.context.environment.database.write(batch);
    }

    pub(super) fn forget_pinned_version(&self, file_key: FileKey, batch: &mut WriteBatch) {
        delete_pinned_version(file_key, batch);
        batch.delete(SETTLED_PART_VERSIONS, file_key.to_bytes());
        batch.delete(EARLIER_STATES, file_key.to_bytes());
    }

    pub fn get_pinned_entry(&self, file_key: FileKey) -> Option<Entry> {
        self.read_pinned_version(file_key).map(|pinned| pinned.entry)
    }

    /// Records that a client has got all of `entry`: its content, or the absence of the file.
    pub fn record_delivered(&self, file_key: FileKey, entry: &Entry) {
        if entry.kind == EntryKind::Directory {
            return;
        }
        let last_part = entry.is_tombstone().then(|| self.read_part(file_key, entry.get_last_part_version()));
        let last_part = last_part.flatten();
        for part @ (part_key, version) in self.list_replaced_pins(file_key, entry) {
            if last_part.as_ref().is_none_or(|last_part| !self.is_moved_to(part, last_part)) {
                self.raise_delivered_version(part_key, version);
            }
        }
        self.raise_delivered_version(file_key, entry.version);
    }

    pub fn record_departure(&self, file_key: FileKey, version: Version) {
        self.context.environment.database.put_value(
            PINNED_VERSIONS,
            build_mark_key(file_key, MoveMark::Departure),
            &version,
        );
    }

    pub fn get_pinned_version(&self, file_key: FileKey) -> Option<(Entry, bool)> {
        let PinnedVersion { entry, delivered_version } = self.read_pinned_version(file_key)?;
        let is_permitted = entry.version >= delivered_version;
        Some((entry, is_permitted))
    }
}
