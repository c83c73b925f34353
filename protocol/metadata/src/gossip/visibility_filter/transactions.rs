//! The content of a transaction's parts. A read prefers the versions before a transaction to some of its parts.

use std::collections::BTreeSet;
use std::ops::BitOr;

use meshdrive_core::content::{Content, Holder, StripeSet};
use meshdrive_core::entry::{Entry, EntryKind};
use meshdrive_core::ids::{FileKey, Version};

use super::{Blocker, VisibilityFilter};
use crate::gossip::policy::Read;
use crate::gossip::view::iterate_other_parts;

/// How far a published transaction is from passing.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Readiness {
    /// A part is unavailable, and the transaction would hide an older version that is available.
    Superseding,
    /// A part is unavailable, and so is whatever it replaces.
    Unavailable,
    Ready,
}

impl VisibilityFilter {
    /// Returns the versions that the transaction of `entry` adds to other logs. If it names only its primary, they
    /// include the other secondaries once that primary is stored.
    pub fn list_other_parts(&self, file_key: FileKey, entry: &Entry) -> Vec<(FileKey, Version)> {
        let mut parts = Vec::from_iter(iterate_other_parts(entry));
        if let [(primary_key, version)] = parts[..]
            && let Some(primary) = self.read_part(primary_key, version)
        {
            parts.extend(iterate_other_parts(&primary).filter(|&(part_key, _)| part_key != file_key));
        }
        parts
    }

    /// Returns the other parts of the transaction of `entry` that are not superseded, as far as this peer can get them.
    async fn fetch_other_parts(&self, file_key: FileKey, entry: &Entry, read: Read) -> Vec<(FileKey, Entry)> {
        let (intents, mut requested_keys) = (&self.view.intents, BTreeSet::new());
        loop {
            let parts = self.list_other_parts(file_key, entry);
            let is_missing = |&&(part_key, version): &&(FileKey, Version)| {
                intents.read_entry(part_key, version).is_none()
                    && !self.view.has_tombstone_minimum(part_key, version)
                    && requested_keys.insert(part_key)
            };
            let missing_keys = Vec::from_iter(parts.iter().filter(is_missing).map(|&(part_key, _)| part_key));
            if missing_keys.is_empty() {
                let read_part = |(part_key, version)| {
                    Some((part_key, intents.read_entry(part_key, version).filter(|newest| newest.version == version)?))
                };
                return parts.into_iter().filter_map(read_part).collect();
            }
            intents.refresh_parts(missing_keys, self.limit_wait(read)).await;
        }
    }

    /// Checks that every part of the transaction of `entry`, which is published, is superseded or passes.
    pub(super) async fn check_transaction(&self, file_key: FileKey, entry: &Entry, read: Read) -> Readiness {
        let mut parts = self.fetch_other_parts(file_key, entry, read).await;
        parts.push((file_key, entry.clone()));
        let mut parts: Vec<_> = parts.iter().map(|(part_key, part)| (*part_key, part)).collect();
        let results = self.check_dependencies(&parts, read).await;
        let is_blocking = |&(result, (_, part)): &(&Result<(), Blocker>, &(FileKey, &Entry))| {
            result.is_err() && !self.may_be_lost(part)
        };
        let blocking_keys = Vec::from_iter(results.iter().zip(&parts).filter(is_blocking).map(|(_, &(key, _))| key));
        // The local head of another part may be old, and the content of a superseded version is collected.
        let other_keys = Vec::from_iter(blocking_keys.iter().copied().filter(|&part_key| part_key != file_key));
        self.view.intents.refresh_parts(other_keys, self.limit_wait(read)).await;
        parts.retain(|&(part_key, part)| {
            part_key == file_key || self.view.intents.read_entry(part_key, part.version + 1).is_none()
        });
        if !parts.iter().any(|(part_key, _)| blocking_keys.contains(part_key)) {
            return Readiness::Ready;
        }
        let find_replaced_file = |&(part_key, part): &(FileKey, &Entry)| {
            let returned = self.watermarks.get_watermark(part_key).entry?;
            let is_replaced = [returned.kind, part.kind] == [EntryKind::File; 2] && returned.version < part.version;
            is_replaced.then_some((part_key, returned))
        };
        let replaced_files: Vec<_> = parts.iter().filter_map(find_replaced_file).collect();
        let replaced_files: Vec<_> = replaced_files.iter().map(|(part_key, returned)| (*part_key, returned)).collect();
        match self.check_dependencies(&replaced_files, read).await.iter().any(Result::is_ok) {
            true => Readiness::Superseding,
            false => Readiness::Unavailable,
        }
    }

    /// Returns whether the drive was recovered, and some of the content of `entry` was saved only on removed servers.
    ///
    /// If such a part is unavailable, it does not block the others, since it may never return.
    pub fn may_be_lost(&self, entry: &Entry) -> bool {
        let roster = self.context.roster.get_roster();
        let is_enrolled = |holder: &&Holder| roster.get_peer(holder.peer).is_none_or(|peer| peer.removed_at.is_none());
        let get_stripes = |holder: &Holder| if holder.is_delta_holder() { StripeSet::ALL.0 } else { holder.stripes.0 };
        let lacks_stripes = |content: &Content| {
            content.holders.iter().filter(is_enrolled).map(get_stripes).fold(0, BitOr::bitor) != StripeSet::ALL.0
        };
        !roster.recovery_versions.is_empty() && entry.content.as_ref().is_some_and(lacks_stripes)
    }
}
