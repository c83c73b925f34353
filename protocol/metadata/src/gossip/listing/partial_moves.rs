//! Keeps a file whose moves have arrived only in part from being listed under two names.

use std::collections::{BTreeMap, BTreeSet};

use meshdrive_core::entry::EntryKind;
use meshdrive_core::ids::{FileKey, Version};
use meshdrive_core::liveness::Liveness;
use meshdrive_core::record::LogId;

use super::{HeadPage, ListedEntry, Listing, MAX_FAILED_ATTEMPTS};
use crate::gossip::context::Context;
use crate::gossip::messages::Coverage;
use crate::gossip::policy::Read;
use crate::gossip::visibility_filter::{get_highest_version, iterate_other_parts};
use crate::gossip::{MetadataReader, ReadError, Visibility};

impl MetadataReader {
    /// Reads the logs of the entries that may be one file again, until they have all existed at one instant.
    ///
    /// The moves between two such names may pass through logs outside `range`, which the listing has not read.
    pub(super) async fn confirm_moved_copies(
        &self,
        listing: &mut Listing,
        range: &HeadPage,
        coverage: Coverage,
        read: Read,
    ) -> Result<(), ReadError> {
        if read.is_offline() || read.policy.visibility == Visibility::Peek || self.is_disconnected_laptop() {
            return Ok(());
        }
        for _ in 0..MAX_FAILED_ATTEMPTS {
            let file_keys = self.list_moved_copies(listing);
            self.visibility_filter.refresh_heads(file_keys.clone(), read).await;
            let heads = file_keys.into_iter().filter_map(|key| {
                let head = self.context.heads.get_head(LogId::File(key))?;
                (head.slot > listing.positions.get(&key)?.0).then_some(head)
            });
            let heads = Vec::from_iter(heads);
            if heads.is_empty() {
                break;
            }
            self.add_heads(listing, &heads, coverage, read).await;
            self.complete_transactions(listing, range, coverage, read).await?;
        }
        Ok(())
    }

    fn is_disconnected_laptop(&self) -> bool {
        let Context { environment, roster, liveness, .. } = &*self.context;
        !liveness.get_topology().is_server(environment.peer_id)
            && !roster.get_roster().iterate_servers().any(|server| liveness.is_live(server.id))
    }

    /// Removes the deleted names that only an unknown earlier move blocks. It fails if two names may then be one file.
    ///
    /// An `offline` read, a pin and a laptop without servers take both names instead.
    pub(super) fn resolve_partial_moves(&self, listing: &mut Listing, read: Read) -> Result<(), ReadError> {
        if listing.uncertain_keys.is_empty() || listing.has_tombstones || read.policy.visibility == Visibility::Peek {
            return Ok(());
        }
        let is_tombstone = |listed: &&ListedEntry| listed.entry.kind == EntryKind::Tombstone;
        let tombstones = listing.uncertain_keys.iter().filter_map(|key| listing.entries.get(key)).filter(is_tombstone);
        let (replaced, kept): (Vec<_>, Vec<_>) =
            tombstones.partition(|listed| self.are_other_parts_shown(listing, listed));
        let may_have_listed_source = kept.iter().any(|listed| self.may_have_listed_source(listing, listed));
        let replaced_keys = BTreeSet::from_iter(replaced.iter().map(|listed| listed.file_key));
        listing.entries.retain(|file_key, _| !replaced_keys.contains(file_key));
        if read.is_offline() || read.policy.visibility != Visibility::Newest || self.is_disconnected_laptop() {
            return Ok(());
        }
        if may_have_listed_source || !self.list_moved_copies(listing).is_empty() {
            return Err(ReadError::Unavailable(
                "the directory has a move that has reached this peer only in part".to_owned(),
            ));
        }
        Ok(())
    }

    /// Returns whether this peer has the other parts of the transaction of `listed`, and `listing` shows no older version.
    fn are_other_parts_shown(&self, listing: &Listing, listed: &ListedEntry) -> bool {
        iterate_other_parts(&listed.entry).all(|(part_key, version)| match listing.positions.get(&part_key) {
            Some((_, Version::MAX)) => listing.entries.get(&part_key).is_some_and(|part| part.entry.version >= version),
            Some(&(_, visible_version)) => visible_version >= version,
            None => self
                .context
                .heads
                .get_head(LogId::File(part_key))
                .is_some_and(|head| get_highest_version(&head) >= version),
        })
    }

    /// Returns `false` if this peer knows every move that has led to the file of `listed`, or to the one that it has
    /// deleted, and `listing` shows none of their sources as it was before.
    fn may_have_listed_source(&self, listing: &Listing, listed: &ListedEntry) -> bool {
        let ListedEntry { file_key, entry, .. } = listed;
        let is_deletion = entry.kind == EntryKind::Tombstone;
        let last_version = if is_deletion { entry.previous_part_version } else { entry.get_last_part_version() };
        let (mut unvisited, mut visited) = (vec![(*file_key, last_version)], BTreeSet::new());
        while let Some((file_key, version)) = unvisited.pop() {
            if version == 0 || !visited.insert((file_key, version)) {
                continue;
            }
            let Some(part) = self.visibility_filter.read_part(file_key, version) else { return true };
            // After a tombstone, the name has got a new file.
            let is_source = |(key, _): &(FileKey, Version)| part.kind != EntryKind::Tombstone && !key.is_internal();
            for (source_key, version) in iterate_other_parts(&part).filter(is_source) {
                let is_outdated = listing.entries.get(&source_key).is_some_and(|source| source.entry.version < version);
                let Some(source) = self.visibility_filter.read_part(source_key, version).filter(|_| !is_outdated)
                else {
                    return true;
                };
                if source.kind == EntryKind::Tombstone {
                    unvisited.push((source_key, source.previous_part_version));
                }
            }
        }
        false
    }

    /// Returns the logs of the entries that agree with another in all that a move copies, if one may have been moved from
    /// the other.
    fn list_moved_copies(&self, listing: &Listing) -> Vec<FileKey> {
        let live_entries = listing.entries.values().filter(|listed| listed.entry.kind != EntryKind::Tombstone);
        if live_entries.clone().all(|listed| listed.entry.transaction.is_none()) {
            return Vec::new();
        }
        let mut entries_by_identity = BTreeMap::<_, Vec<_>>::new();
        for listed @ ListedEntry { file_key, entry, .. } in live_entries {
            let identity = (
                entry.directory_id.filter(|_| entry.kind == EntryKind::Directory),
                entry.content.as_ref().map(|content| content.root.id),
                self.context.open_manifest(*file_key, entry).map(|manifest| manifest.modified_ns),
            );
            entries_by_identity.entry(identity).or_default().push(listed);
        }
        let is_moved =
            |listed: &&ListedEntry| listed.entry.transaction.is_some() && self.may_have_listed_source(listing, listed);
        let groups = entries_by_identity.into_values().filter(|group| group.len() > 1 && group.iter().any(is_moved));
        groups.flatten().map(|listed| listed.file_key).collect()
    }
}
