//! Keeps a file whose moves have arrived only in part from being listed under two names.

use std::collections::{BTreeMap, BTreeSet};

use meshdrive_core::entry::EntryKind;
use meshdrive_core::ids::Version;
use meshdrive_core::liveness::Liveness;
use meshdrive_core::record::LogId;

use super::{ListedEntry, Listing};
use crate::gossip::context::Context;
use crate::gossip::policy::Read;
use crate::gossip::visibility_filter::{get_highest_version, iterate_other_parts};
use crate::gossip::{MetadataReader, ReadError, Visibility};

impl MetadataReader {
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
        let may_have_listed_source = kept.iter().any(|listed| listed.entry.previous_part_version > 0);
        let replaced_keys = BTreeSet::from_iter(replaced.iter().map(|listed| listed.file_key));
        listing.entries.retain(|file_key, _| !replaced_keys.contains(file_key));
        let Context { environment, roster, liveness, .. } = &*self.context;
        let is_disconnected_laptop = !liveness.get_topology().is_server(environment.peer_id)
            && !roster.get_roster().iterate_servers().any(|server| liveness.is_live(server.id));
        if read.is_offline() || read.policy.visibility != Visibility::Newest || is_disconnected_laptop {
            return Ok(());
        }
        if may_have_listed_source || self.has_moved_copy(listing) {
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

    /// Returns whether two entries agree in all that a move copies, and a transaction has saved one of them.
    fn has_moved_copy(&self, listing: &Listing) -> bool {
        let mut has_part_by_identity = BTreeMap::new();
        listing.entries.values().filter(|listed| listed.entry.kind != EntryKind::Tombstone).any(|listed| {
            let ListedEntry { file_key, entry, .. } = listed;
            let identity = (
                entry.directory_id.filter(|_| entry.kind == EntryKind::Directory),
                entry.content.as_ref().map(|content| content.root.id),
                self.context.open_manifest(*file_key, entry).map(|manifest| manifest.modified_ns),
            );
            let is_part = entry.transaction.is_some();
            has_part_by_identity.insert(identity, is_part).is_some_and(|is_other_part| is_part || is_other_part)
        })
    }
}
