//! Adds the new versions of one log to its item, in order.

use std::collections::BTreeMap;
use std::ops::{Bound, RangeInclusive};
use std::time::Duration;

use meshdrive_consensus::paxos::MAX_VERSIONS_PER_READ;
use meshdrive_core::conflicts::Conflict;
use meshdrive_core::content::TreeRoot;
use meshdrive_core::entry::{ContentId, Entry, EntryKind, MoveLink};
use meshdrive_core::environment::{Table, WriteBatch};
use meshdrive_core::ids::{DirectoryId, FileKey, MemberId, Version};
use meshdrive_core::interface::{DriveResult, FileKind};
use meshdrive_core::record::LogId;
use serde::{Deserialize, Serialize};

use super::Catalog;
use super::changes::{SAVE_TIMES, SaveRow, encode_time_key};
use super::items::Item;
use crate::gossip::ChangedLog;
use crate::namespace::FileVersion;

/// Maps a file key and a big-endian version to a [`VersionRow`].
pub(super) const VERSIONS: Table = Table(183);

/// What the next version, an expiry and a reset need to know of one version.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct VersionRow {
    pub version: Version,
    salt: [u8; 16],
    pub saved_ns: i64,
    modified_ns: i64,
    size: u64,
    content: Option<(TreeRoot, ContentId)>,
    /// The bytes of the previous version that this one does not keep.
    pub replaced_bytes: u64,
}

pub(super) fn encode_version_key(file_key: FileKey, version: Version) -> Vec<u8> {
    [&file_key.to_bytes()[..], &version.to_be_bytes()].concat()
}

impl Catalog {
    pub(super) fn read_rows(&self, file_key: FileKey, versions: RangeInclusive<Version>) -> Vec<VersionRow> {
        if versions.is_empty() {
            return Vec::new();
        }
        let [start, end] = [versions.start(), versions.end()].map(|&version| encode_version_key(file_key, version));
        let rows = self.get_database().scan(VERSIONS, Bound::Included(&start), Bound::Included(&end), usize::MAX);
        rows.iter().map(|(_, value)| self.open_value(value)).collect()
    }

    /// Returns the successor of `item` for the state of `log`, the changes of the log's other rows, and the other parts
    /// of the added versions' transactions.
    pub(super) async fn fold_versions(
        &self,
        log: &ChangedLog,
        mut item: Option<Item>,
        timeout: Duration,
    ) -> DriveResult<(Option<Item>, WriteBatch, Vec<(FileKey, Version)>)> {
        let (file_key, mut batch, mut other_parts) = (log.file_key, WriteBatch::default(), Vec::new());
        let entries = log.queued.change.entries.iter().chain(&log.entry);
        let entries = BTreeMap::from_iter(entries.map(|entry| (entry.version, entry)));
        let newest_version = log.entry.as_ref().map_or(0, |entry| entry.version);
        let mut last_row = item.as_ref().and_then(|item| self.read_rows(file_key, item.version..=item.version).pop());
        // A restore may abort an intent whose version was published.
        let is_undone = |row: &VersionRow| {
            row.version > newest_version
                || entries.get(&row.version).is_some_and(|entry| entry.manifest.salt != row.salt)
        };
        if log.queued.change.is_reset || last_row.as_ref().is_some_and(is_undone) {
            self.delete_rows(file_key, 1..=Version::MAX, &mut batch);
            (item, last_row) = (None, None);
        }
        if let Some(item) = &mut item {
            let expired_rows =
                self.read_rows(file_key, item.expired_version + 2..=log.expired_version.saturating_add(1));
            let expired_bytes = expired_rows.iter().map(|row| row.replaced_bytes).fold(0, u64::saturating_add);
            item.retained_bytes = item.retained_bytes.saturating_sub(expired_bytes);
            item.expired_version = item.expired_version.max(log.expired_version);
        }
        let mut next_version = last_row.as_ref().map_or(1, |row| row.version + 1);
        while let Some((&known_version, &entry)) = entries.range(next_version..).next()
            && known_version <= newest_version
        {
            let (versions, last_version) = match known_version == next_version {
                true => (vec![self.namespace.open_any_version(file_key, entry.clone(), "")?], known_version),
                false => {
                    let last_version = (known_version - 1).min(next_version + MAX_VERSIONS_PER_READ - 1);
                    let history = self.namespace.read_history(file_key, next_version..=last_version, timeout);
                    let (versions, collected_version) = history.await?;
                    (versions, last_version.max(collected_version.min(known_version - 1)))
                }
            };
            for version in versions {
                let (row, moved_to) = self.describe_version(&version, last_row.as_ref(), timeout).await?;
                let author = self.namespace.roster.get_roster().get_peer(version.entry.author).map(|peer| peer.member);
                let member = author.unwrap_or(MemberId(u32::MAX));
                item = Some(add_version(item, (&version, member), &row, log.expired_version));
                let save = SaveRow { author: version.entry.author, moved_to };
                batch.put(SAVE_TIMES, encode_time_key(file_key, row.saved_ns, row.version), &save);
                self.put_sealed(VERSIONS, encode_version_key(file_key, row.version), &row, &mut batch);
                other_parts.extend(version.entry.transaction.into_iter().flat_map(|it| it.other_parts));
                last_row = Some(row);
            }
            next_version = last_version + 1;
        }
        Ok((item, batch, other_parts))
    }

    pub(super) fn delete_rows(&self, file_key: FileKey, versions: RangeInclusive<Version>, batch: &mut WriteBatch) {
        for row in self.read_rows(file_key, versions) {
            batch.delete(VERSIONS, encode_version_key(file_key, row.version));
            batch.delete(SAVE_TIMES, encode_time_key(file_key, row.saved_ns, row.version));
        }
    }

    /// Also returns the destination's directory if `version` is the deletion of a move.
    async fn describe_version(
        &self,
        version: &FileVersion,
        previous: Option<&VersionRow>,
        timeout: Duration,
    ) -> DriveResult<(VersionRow, Option<DirectoryId>)> {
        let FileVersion { file_key, entry, manifest, .. } = version;
        let content = entry.content.as_ref().map(|content| content.root).zip(version.get_content_id());
        let moved_to = match previous.filter(|_| version.is_tombstone()) {
            Some(previous) => self.find_destination(version, previous, timeout).await?,
            None => None,
        };
        let count_replaced_bytes = |previous: &VersionRow| {
            let (root, content_id) = previous.content?;
            let is_retained = moved_to.is_none()
                && content.is_none_or(|(_, new_id)| new_id != content_id)
                && !self.namespace.roster.get_roster().is_purged(*file_key, root, previous.version);
            is_retained.then_some(previous.size.saturating_sub(manifest.kept_bytes))
        };
        let row = VersionRow {
            version: entry.version,
            salt: entry.manifest.salt,
            saved_ns: manifest.saved_ns,
            modified_ns: manifest.modified_ns,
            size: manifest.size,
            content,
            replaced_bytes: previous.and_then(count_replaced_bytes).unwrap_or(0),
        };
        Ok((row, moved_to))
    }

    /// Returns the directory to which `tombstone` has moved `previous`. Usually the other part's head shows that.
    async fn find_destination(
        &self,
        tombstone: &FileVersion,
        previous: &VersionRow,
        timeout: Duration,
    ) -> DriveResult<Option<DirectoryId>> {
        let Some(transaction) = &tombstone.entry.transaction else { return Ok(None) };
        match tombstone.manifest.move_link.as_deref() {
            Some(&MoveLink::Counterpart { file_key, version, .. }) => {
                // A restore may have kept only the tombstone.
                let other = self.find_stored_entry(file_key, version).and_then(|entry| entry.transaction);
                if other.is_some_and(|other| other.id == transaction.id) {
                    return Ok(Some(file_key.directory));
                }
            }
            Some(MoveLink::Deletion) => return Ok(None),
            None => {}
        }
        if tombstone.manifest.move_link.is_none()
            && let [(file_key, version)] = transaction.other_parts[..]
            && let Some(entry) = self.find_stored_entry(file_key, version)
        {
            let copy = self.namespace.open_any_version(file_key, entry, "")?;
            let is_copy = (copy.manifest.size, copy.manifest.modified_ns) == (previous.size, previous.modified_ns)
                || previous.content.is_some_and(|(_, content_id)| copy.get_content_id() == Some(content_id));
            return Ok((is_copy && !copy.is_tombstone()).then_some(file_key.directory));
        }
        Ok(self.namespace.find_counterpart(tombstone, timeout).await?.map(|copy| copy.file_key.directory))
    }

    /// Returns `version` of `file_key`, which has taken effect, if the head has it.
    pub(super) fn find_stored_entry(&self, file_key: FileKey, version: Version) -> Option<Entry> {
        let head = self.namespace.heads.get_head(LogId::File(file_key))?;
        let entry = self.namespace.metadata_reader.view.intents.get_decided_entry(&head);
        entry.into_iter().chain(&head.entry).find(|entry| entry.version == version).cloned()
    }
}

/// Returns the successor of `item` after `version`, which `member` has saved and `row` describes.
fn add_version(
    item: Option<Item>,
    (version, member): (&FileVersion, MemberId),
    row: &VersionRow,
    expired_version: Version,
) -> Item {
    let FileVersion { file_key, entry, manifest, is_damaged } = version;
    let mut item = item.unwrap_or_else(|| Item {
        name_hash: file_key.name_hash,
        name: manifest.name.clone(),
        version: 0,
        kind: FileKind::File,
        is_deleted: true,
        may_be_conflict: false,
        member,
        size: 0,
        retained_bytes: 0,
        expired_version,
        times_ns: row.saved_ns..=row.saved_ns,
        directory_id: None,
        former_directories: Vec::new(),
    });
    if !is_damaged {
        item.name.clone_from(&manifest.name);
    }
    match entry.kind {
        EntryKind::File => (item.kind, item.member) = (FileKind::File, member),
        EntryKind::Directory => (item.kind, item.member) = (FileKind::Directory, member),
        EntryKind::Tombstone => {}
    }
    if entry.version - 1 > item.expired_version {
        item.retained_bytes = item.retained_bytes.saturating_add(row.replaced_bytes);
    }
    // A directory that moves away leaves no ID.
    let is_displaced = |id: &DirectoryId| entry.directory_id.is_some_and(|new_id| new_id != *id);
    item.former_directories.extend(item.directory_id.filter(is_displaced));
    Item {
        version: entry.version,
        is_deleted: entry.is_tombstone(),
        may_be_conflict: manifest.conflict.is_some() || Conflict::parse_name(&manifest.name, |_| true).is_some(),
        size: row.size,
        times_ns: row.saved_ns.min(*item.times_ns.start())..=row.saved_ns.max(*item.times_ns.end()),
        directory_id: entry.directory_id,
        ..item
    }
}
