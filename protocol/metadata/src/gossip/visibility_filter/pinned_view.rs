//! Keeps transactions whole for the reads that may get a pinned version in place of a newer one.
//!
//! A version is *deferred* while it depends on a transaction that replaces such a pinned version, until every file that
//! results from its transactions is pinned, or was returned and is still available. Those reads then get the state
//! before it, in every log: the earlier version, or no name.

use std::collections::{BTreeMap, BTreeSet};

use meshdrive_core::entry::{Entry, EntryKind};
use meshdrive_core::ids::{FileKey, TransactionId, Version};

use crate::gossip::ReadPolicy;
use crate::gossip::past_parts::PartLink;
use crate::gossip::policy::Read;
use crate::gossip::visibility_filter::VisibilityFilter;

/// The files that must be available for a version to pass, or `None` if it is deferred in any case.
type Requirements = Option<Vec<(FileKey, Entry)>>;

impl VisibilityFilter {
    /// Returns whether `entry` depends on a transaction that replaces a pinned version that `read` may get.
    fn replaces_pinned_version(&self, file_key: FileKey, entry: &Entry, read: Read) -> bool {
        let read = Read { policy: ReadPolicy { min_version: 0, ..read.policy }, ..read };
        let is_fallback = |&(part_key, _): &(FileKey, Version)| {
            let is_followed = |newest: Entry| newest.kind != EntryKind::Directory && !self.may_be_lost(&newest);
            self.find_permitted_pinned_entry(part_key, read).is_some()
                && self.permits_fallback(&self.watermarks.get_watermark(part_key), read)
                && self.view.intents.read_entry(part_key, 0).is_some_and(is_followed)
        };
        read.permits_pins()
            && entry.kind != EntryKind::Directory
            && self.list_replaced_pins(file_key, entry).iter().any(is_fallback)
    }

    /// Returns whether each of `versions` is deferred. With `needs_return` unset, a file need only be available.
    pub(super) async fn list_deferrals(
        &self,
        versions: &[(FileKey, &Entry)],
        needs_return: bool,
        read: Read,
    ) -> Vec<bool> {
        // The parts of one transaction have the same dependencies.
        let (mut requirements, mut indexes_by_id) = (Vec::new(), BTreeMap::<TransactionId, usize>::new());
        let mut add_requirements = |&(file_key, entry): &(FileKey, &Entry)| {
            let id = entry.transaction.as_ref().map(|transaction| transaction.id);
            id.and_then(|id| indexes_by_id.get(&id).copied()).unwrap_or_else(|| {
                indexes_by_id.extend(id.zip(Some(requirements.len())));
                requirements.push(self.list_requirements(file_key, entry, needs_return, read));
                requirements.len() - 1
            })
        };
        let indexes = Vec::from_iter(versions.iter().map(&mut add_requirements));
        let files = Vec::from_iter(requirements.iter().flatten().flatten().map(|(file_key, file)| (*file_key, file)));
        let mut results = self.check_dependencies(&files, read).await.into_iter();
        let is_deferred = |files: &Requirements| {
            files.as_ref().is_none_or(|files| results.by_ref().take(files.len()).filter(Result::is_err).count() > 0)
        };
        let deferrals = Vec::from_iter(requirements.iter().map(is_deferred));
        indexes.into_iter().map(|index| deferrals[index]).collect()
    }

    /// Returns for each of `versions` whether `read` would get an earlier state, because a pin does not have it yet.
    pub async fn list_pin_lags(&self, versions: &[(FileKey, &Entry)], read: Read) -> Vec<bool> {
        let is_lagging = |(&(file_key, entry), is_deferred): (&(FileKey, &Entry), bool)| {
            let is_pending = entry.kind == EntryKind::File && self.get_watermark_version(file_key) < entry.version;
            is_deferred || is_pending && self.get_pinned_entry(file_key).is_some()
        };
        versions.iter().zip(self.list_deferrals(versions, true, read).await).map(is_lagging).collect()
    }

    /// Follows each part that `entry` depends on to the version that a read would get of its log.
    fn list_requirements(&self, file_key: FileKey, entry: &Entry, needs_return: bool, read: Read) -> Requirements {
        let mut files = Vec::new();
        if !self.replaces_pinned_version(file_key, entry, read) {
            return Some(files);
        }
        let (mut unvisited, mut visited) = (self.list_unsettled_parts([(file_key, entry)]), BTreeSet::new());
        while !unvisited.is_empty() {
            let mut successors = Vec::new();
            for (part_key, version) in unvisited.into_iter().filter(|&part| visited.insert(part)) {
                let watermark = self.watermarks.get_watermark(part_key);
                let is_returned = watermark.version >= version;
                let returned = watermark.entry.filter(|returned| is_returned && returned.kind == EntryKind::File);
                if let Some(pinned) = self.get_pinned_entry(part_key).filter(|pinned| pinned.version >= version) {
                    successors.push((part_key, pinned));
                } else if let Some(successor) = returned.or_else(|| self.view.intents.read_entry(part_key, version)) {
                    if successor.kind == EntryKind::File && !self.may_be_lost(&successor) {
                        (is_returned || !needs_return).then(|| files.push((part_key, successor.clone())))?;
                    }
                    successors.push((part_key, successor));
                }
            }
            unvisited = self.list_unsettled_parts(successors.iter().map(|(part_key, entry)| (*part_key, entry)));
        }
        Some(files)
    }

    /// Returns `version` of `file_key` if it is the newest entry here, or a stored part of a transaction.
    pub fn read_part(&self, file_key: FileKey, version: Version) -> Option<Entry> {
        match self.context.read_part_link(file_key, version) {
            Some(PartLink::Part(part)) => Some(*part),
            _ => self.view.intents.read_entry(file_key, version).filter(|newest| newest.version == version),
        }
    }
}
