//! Follows the links of a version to everything that it depends on. It reads only what this peer stores.

use std::collections::{BTreeMap, BTreeSet};

use meshdrive_core::entry::{Entry, EntryKind};
use meshdrive_core::ids::{FileKey, Version};
use meshdrive_core::record::LogId;

use super::{PublishedView, iterate_other_parts};
use crate::gossip::messages::{Dependency, PartRange};
use crate::gossip::past_parts::PartLink;

/// Versions that a quorum lacked after they were known to have taken effect. A restore or a recovery has lost them.
pub(super) type LostVersions = BTreeSet<(FileKey, Version)>;

/// The versions that one version or range depends on, above a floor for each log.
#[derive(Default)]
pub(super) struct Closure {
    pub versions: BTreeMap<FileKey, Version>,
    /// For the logs of `versions`, an entry with the same parts. The others get a minimum.
    pub entries: BTreeMap<FileKey, Entry>,
    /// The visited parts, unless they are more than [`Walk::max_part_count`].
    pub parts: Vec<(FileKey, Entry)>,
    /// The versions that no stored head reaches.
    pub missing_heads: BTreeMap<FileKey, Version>,
    pub missing_parts: Vec<PartRange>,
    pub step_count: usize,
    /// The highest version of each log that a server's summary has named.
    summarized: BTreeMap<FileKey, Dependency>,
    is_truncated: bool,
}

impl Closure {
    pub fn is_complete(&self) -> bool {
        self.missing_heads.is_empty() && self.missing_parts.is_empty() && !self.is_truncated
    }

    fn find_summarized(&self, file_key: FileKey) -> Option<&Dependency> {
        self.summarized.get(&file_key).filter(|dependency| Some(&dependency.version) == self.versions.get(&file_key))
    }

    /// Returns whether the version of `file_key` is known to be a tombstone.
    pub fn is_tombstone(&self, file_key: FileKey) -> bool {
        let entry = self.entries.get(&file_key).filter(|entry| Some(&entry.version) == self.versions.get(&file_key));
        entry.is_some_and(|entry| entry.kind == EntryKind::Tombstone)
            || self.find_summarized(file_key).is_some_and(|dependency| dependency.is_tombstone)
    }
}

/// One computation of a [`Closure`].
pub(super) struct Walk<'a> {
    pub view: &'a PublishedView,
    /// Returns the version of a log up to which the closure needs nothing.
    pub get_floor: &'a dyn Fn(FileKey) -> Version,
    pub lost: &'a LostVersions,
    /// Whether a part depends on the directories above it.
    pub has_directories: bool,
    /// Whether it takes the newest stored version of each log. A link may skip the required one, which a peer then lacks.
    pub takes_newest: bool,
    /// Whether summaries of earlier epochs count. A version stays published when the epoch of its summary ends.
    pub has_earlier_summaries: bool,
    pub max_step_count: usize,
    pub max_part_count: usize,
    pub closure: Closure,
    pub unvisited: Vec<PartRange>,
    pub visited_summaries: BTreeSet<(FileKey, Version)>,
}

impl<'a> Walk<'a> {
    pub fn new(view: &'a PublishedView, get_floor: &'a dyn Fn(FileKey) -> Version, lost: &'a LostVersions) -> Self {
        Self {
            view,
            get_floor,
            lost,
            has_directories: true,
            takes_newest: false,
            has_earlier_summaries: false,
            max_step_count: usize::MAX,
            max_part_count: 0,
            closure: Closure::default(),
            unvisited: Vec::new(),
            visited_summaries: BTreeSet::new(),
        }
    }

    fn get_covered_version(&self, file_key: FileKey) -> Version {
        self.closure.versions.get(&file_key).copied().unwrap_or_else(|| (self.get_floor)(file_key))
    }

    fn get_stored_version(&self, file_key: FileKey) -> Version {
        self.view.intents.read_entry(file_key, 0).map_or(0, |entry| entry.version)
    }

    /// Raises `file_key` to `version`, and returns the range that this adds.
    fn raise_version(&mut self, file_key: FileKey, mut version: Version) -> Option<PartRange> {
        if self.lost.contains(&(file_key, version)) {
            version = version.min(self.get_stored_version(file_key));
        }
        let range = PartRange { file_key, after: self.get_covered_version(file_key), last_version: version };
        (!range.is_empty()).then(|| self.closure.versions.insert(file_key, version))?;
        Some(range)
    }

    /// Adds `version` of `file_key`, and all that it depends on.
    pub fn add_version(&mut self, file_key: FileKey, version: Version) {
        let Some(mut range) = self.raise_version(file_key, version) else { return };
        if self.takes_newest {
            let newest = self.raise_version(file_key, self.get_stored_version(file_key));
            range.last_version = newest.unwrap_or(range).last_version;
        }
        self.unvisited.push(range);
    }

    /// Adds `entry`, which has taken effect and need not be stored, and all that it depends on.
    pub fn add_entry(&mut self, file_key: FileKey, entry: &Entry) {
        let Some(range) = self.raise_version(file_key, entry.version) else { return };
        self.closure.entries.insert(file_key, entry.clone());
        self.visit_part(file_key, entry);
        self.unvisited.push(range.remove_part(entry));
    }

    fn visit_part(&mut self, file_key: FileKey, part: &Entry) {
        if part.transaction.is_none() {
            return;
        }
        self.view.intents.record_outcome(part, true);
        if self.closure.parts.len() <= self.max_part_count {
            self.closure.parts.push((file_key, part.clone()));
        }
        let ancestors = part.ancestry.list_logs(file_key.directory).filter(|_| self.has_directories);
        // The root entry of a volume is final, and may be in a scope that this peer does not reach.
        let is_in_volume =
            |(log, _): &(FileKey, Version)| log.directory.get_volume_id() == file_key.directory.get_volume_id();
        for (other_key, version) in
            iterate_other_parts(part).chain(ancestors.into_iter().flatten().filter(is_in_volume))
        {
            self.add_version(other_key, version);
        }
    }

    /// Adds the summary that includes the last version of `range`. Returns `false` if this laptop has none.
    fn add_summary(&mut self, range: PartRange) -> bool {
        let context = &self.view.context;
        let (summarized, earlier_summary) = match context.find_summarized_range(range.file_key, range.last_version) {
            Some(summarized) => (summarized, None),
            None if self.has_earlier_summaries
                && let Some((summarized, summary)) =
                    context.find_earlier_summary(range.file_key, range.last_version) =>
            {
                (summarized, Some(summary))
            }
            None => return false,
        };
        if !self.visited_summaries.insert((summarized.file_key, summarized.last_version)) {
            return true;
        }
        // The server has left out what the versions before the range depend on.
        let after = (self.get_floor)(summarized.file_key);
        self.unvisited.push(PartRange { after, last_version: summarized.after, ..summarized });
        let has_directories = self.has_directories;
        let summary = earlier_summary.unwrap_or_else(|| context.read_summary(summarized));
        for dependency in summary.into_iter().filter(|it| has_directories || it.is_part) {
            let file_key = dependency.file_key;
            self.raise_version(file_key, dependency.version);
            if self.closure.summarized.get(&file_key).is_none_or(|known| known.version < dependency.version) {
                self.closure.summarized.insert(file_key, dependency);
            }
            if self.takes_newest {
                self.add_version(file_key, self.get_stored_version(file_key));
            }
        }
        true
    }

    fn add_missing(&mut self, range: PartRange) {
        if self.get_stored_version(range.file_key) >= range.last_version {
            // A summary must end at a part, from which a walk with a lower floor can continue.
            let after = range.after.min(self.view.get_last_part_version(range.file_key));
            return self.closure.missing_parts.push(PartRange { after, ..range });
        }
        let version = self.closure.missing_heads.entry(range.file_key).or_default();
        *version = range.last_version.max(*version);
    }

    /// Returns the stored entry of `file_key` that is at `version`, or follows it without a further part.
    fn find_newest(&self, file_key: FileKey, version: Version) -> Option<Entry> {
        self.view.intents.read_entry(file_key, version).filter(|newest| newest.get_last_part_version() <= version)
    }

    /// Visits everything that the added versions depend on.
    pub fn finish(&mut self) {
        while let Some(range @ PartRange { file_key, last_version, .. }) = self.unvisited.pop() {
            if range.is_empty() {
                continue;
            }
            self.closure.step_count += 1;
            if self.closure.step_count > self.max_step_count {
                self.closure.is_truncated = true;
                return;
            }
            let read_head = || match self.find_newest(file_key, last_version)? {
                newest if newest.version == last_version => Some(PartLink::Part(Box::new(newest))),
                newest => Some(newest.get_last_part_version()).filter(|&next| next < last_version).map(PartLink::Next),
            };
            match self.view.context.read_part_link(file_key, last_version).or_else(read_head) {
                Some(PartLink::Part(part)) => {
                    self.visit_part(file_key, &part);
                    self.unvisited.push(range.remove_part(&part));
                }
                Some(PartLink::Next(last_version)) => self.unvisited.push(PartRange { last_version, ..range }),
                None if self.add_summary(range) => {}
                None => self.add_missing(range),
            }
        }
    }

    /// Finds an entry for each log of the finished closure, unless a minimum is enough for it.
    pub fn find_entries(&mut self) {
        let PublishedView { context, .. } = self.view;
        for (file_key, version) in self.closure.versions.clone() {
            let has_head = context.heads.get_slot(LogId::File(file_key)) > 0;
            if has_head && self.closure.entries.get(&file_key).is_some_and(|entry| entry.version >= version) {
                continue;
            }
            self.closure.entries.remove(&file_key);
            let link = context.read_part_link(file_key, version);
            let is_lost = matches!(link, Some(PartLink::Next(_)));
            let entry = match link {
                Some(PartLink::Part(part)) if self.get_stored_version(file_key) >= version => Some(*part),
                _ => self.find_newest(file_key, version),
            };
            let kind = if self.closure.is_tombstone(file_key) { EntryKind::Tombstone } else { EntryKind::File };
            match entry {
                Some(entry) => _ = self.closure.entries.insert(file_key, entry),
                None if self.closure.find_summarized(file_key).is_some() && !self.view.needs_head(file_key, kind) => {}
                // No history has the entry, so only a later one can stand for it.
                None if is_lost && self.get_stored_version(file_key) >= version => self.closure.is_truncated = true,
                None => self.add_missing(PartRange { file_key, after: version - 1, last_version: version }),
            }
        }
    }
}

impl PublishedView {
    /// Returns the closure that `start` begins, with its entries: the least one if that is complete, and otherwise the
    /// one of the newest stored versions. An incomplete result lacks what both lack.
    pub(super) fn find_closure<'a>(&'a self, start: impl Fn(bool) -> Walk<'a>) -> Closure {
        let compute = |takes_newest| {
            let mut walk = start(takes_newest);
            walk.finish();
            walk.find_entries();
            walk.closure
        };
        let least = compute(false);
        if least.is_complete() {
            return least;
        }
        let mut newest = compute(true);
        newest.step_count += least.step_count;
        if !newest.is_complete() {
            // The newest versions may change as fast as they are fetched, but the least closure is fixed.
            newest.missing_parts.extend(least.missing_parts);
            for (file_key, version) in least.missing_heads {
                newest.missing_heads.entry(file_key).or_insert(version);
            }
        }
        newest
    }

    /// Returns what the view needs in order to include `entry`.
    pub(super) fn find_publication(
        &self,
        file_key: FileKey,
        entry: &Entry,
        lost: &LostVersions,
        max_step_count: usize,
    ) -> Closure {
        let get_floor = |file_key| self.get_version(file_key);
        self.find_closure(|takes_newest| {
            let mut walk = Walk { takes_newest, max_step_count, ..Walk::new(self, &get_floor, lost) };
            walk.add_entry(file_key, entry);
            walk
        })
    }

    /// Returns the parts that `entries` depend on, with their own versions, for each log that has any above its floor.
    /// No result is above the published version, so none is lost.
    pub fn list_dependencies<'a>(
        &self,
        entries: impl IntoIterator<Item = (FileKey, &'a Entry)>,
        get_floor: &dyn Fn(FileKey) -> Version,
    ) -> BTreeMap<FileKey, Version> {
        let lost = LostVersions::new();
        let mut walk =
            Walk { has_directories: false, has_earlier_summaries: true, ..Walk::new(self, get_floor, &lost) };
        for (file_key, entry) in entries {
            if entry.get_last_part_version() > 0 && entry.get_last_part_version() > get_floor(file_key) {
                walk.add_entry(file_key, entry);
            }
        }
        walk.finish();
        let mut versions = walk.closure.versions;
        versions.iter_mut().for_each(|(&file_key, version)| *version = self.get_version(file_key).min(*version));
        versions
    }
}
