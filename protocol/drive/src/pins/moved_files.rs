//! Keeps a pinned file readable offline under its new name, if it was changed there before the pin saw its move.
//!
//! The version that the move has saved has the pinned content. It becomes the pinned version of the new name once no read
//! may get the file under its old one: because that is in another pin, or because a client has found it absent.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{StreamExt, stream};
use meshdrive_core::entry::{Entry, EntryKind};
use meshdrive_core::ids::{FileKey, PathHash, Version};
use meshdrive_core::interface::Consistency;
use meshdrive_core::path::DrivePath;
use meshdrive_metadata::gossip::ReadPolicy;

use crate::pins::Pins;

const MAX_CONCURRENT_FETCHES: usize = 64;
const MAX_FOLLOWED_MOVES: usize = 16;
/// The follower of the pin waits for the fetches, and repeats those that fail.
const FETCH_TIMEOUT: Duration = Duration::from_secs(3);

/// The entry that the move of each retired file has saved under its new name. It is kept for use without servers.
pub(super) type MovedEntries = BTreeMap<FileKey, Entry>;

impl Pins {
    /// Returns whether `version` is the newest of `file_key`, and a tombstone. Such a part succeeds no file.
    pub(super) fn is_deletion(&self, (file_key, version): (FileKey, Version)) -> bool {
        self.get_newest_entry(file_key).is_some_and(|newest| newest.version == version && newest.is_tombstone())
    }

    /// Returns the log and the version that each move has saved, of the file that `tombstone` has moved and for as long
    /// as it stayed unchanged.
    pub(super) fn follow_moves(&self, tombstone: &Entry) -> Vec<(FileKey, Version)> {
        let find_destination = |tombstone: &Entry| match tombstone.transaction.as_ref()?.other_parts[..] {
            [destination] if tombstone.is_tombstone() && !self.is_deletion(destination) => Some(destination),
            _ => None,
        };
        let find_next = |&(file_key, version): &(FileKey, Version)| {
            find_destination(&self.get_newest_entry(file_key).filter(|newest| newest.version == version + 1)?)
        };
        std::iter::successors(find_destination(tombstone), find_next).take(MAX_FOLLOWED_MOVES).collect()
    }

    /// Returns the former logs of the file that `pin` has at `source`, and the log and the version of its last move, if
    /// that version is superseded and a pin that covers it has no version of that log.
    fn find_changed_destination(&self, pin: PathHash, source: FileKey) -> Option<(Vec<FileKey>, FileKey, Version)> {
        let tombstone = self.get_newest_entry(source)?;
        let mut moves = self.follow_moves(&tombstone);
        let (file_key, version) = moves.pop()?;
        let sources = [source].into_iter().chain(moves.into_iter().map(|(former_key, _)| former_key)).collect();
        let newest = self.get_newest_entry(file_key).filter(|entry| entry.kind == EntryKind::File)?;
        let is_needed = self.trees.get_file(pin, source)?.version + 1 == tombstone.version
            && newest.version > version
            && newest.get_last_part_version() == version
            && self.metadata_reader.get_pinned_entry(file_key).is_none()
            && self.metadata_reader.get_watermark_version(file_key) <= version
            && !self.list_pins_without_part(file_key, version).is_empty();
        is_needed.then_some((sources, file_key, version))
    }

    /// Pins the moved version of each of the retired files `sources` of `pin` that needs it, and updates `entries`.
    pub(super) async fn pin_moved_versions(&self, pin: PathHash, sources: Vec<FileKey>, entries: &mut MovedEntries) {
        let known_entries = &std::mem::take(entries);
        let pin_version = async |source| {
            let (former_keys, file_key, version) = self.find_changed_destination(pin, source)?;
            let is_move = |entry: &Entry| {
                let mut parts = entry.transaction.iter().flat_map(|transaction| &transaction.other_parts);
                entry.version == version && parts.any(|&(part_key, _)| former_keys.last() == Some(&part_key))
            };
            let entry = match known_entries.get(&source).filter(|entry| is_move(entry)) {
                Some(entry) => entry.clone(),
                None => self.namespace.read_past_entry(file_key, version, FETCH_TIMEOUT).await.ok()?.filter(is_move)?,
            };
            self.pin_moved_version(pin, &former_keys, file_key, &entry).await;
            Some((source, entry))
        };
        let updates = Vec::from_iter(sources.into_iter().map(pin_version));
        let results: Vec<_> = stream::iter(updates).buffer_unordered(MAX_CONCURRENT_FETCHES).collect().await;
        entries.extend(results.into_iter().flatten());
    }

    async fn pin_moved_version(&self, pin: PathHash, former_keys: &[FileKey], file_key: FileKey, entry: &Entry) {
        let source = former_keys[0];
        let root = entry.content.as_ref().map(|content| content.root);
        let offline = ReadPolicy::new(Consistency::Offline, FETCH_TIMEOUT);
        // Recording `entry` counts as showing its log's earlier transactions, which would hide their pinned parts.
        let parts = self.metadata_reader.list_unreturned_parts(file_key, entry);
        if self.metadata_reader.find_permitted_pinned_entry(source, offline).is_some()
            || entry.kind != EntryKind::File
            || self.trees.get_file(pin, source).is_none_or(|file| file.root != root)
            || parts.iter().any(|(part_key, _)| !former_keys.contains(part_key))
        {
            return;
        }
        let Ok((version, _)) = self.namespace.describe_entry(&DrivePath::ROOT, file_key, entry.clone()) else { return };
        for destination_pin in self.list_pins_without_part(file_key, entry.version) {
            if let Err(error) = self.pin_local_version(destination_pin, version.clone()).await {
                tracing::debug!(%file_key, %error, "cannot pin a moved version");
            }
        }
    }
}
