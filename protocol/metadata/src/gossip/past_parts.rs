//! The superseded versions of a file that were parts of a move or file set.
//!
//! [`Entry::previous_part_version`] links them into a list. A peer stores each part that it sees being replaced, and
//! fetches the others on demand. For a long list, a laptop stores its server's summary instead. A file that was never part of a transaction costs nothing.

use std::ops::Bound;
use std::time::Duration;

use meshdrive_consensus::paxos::{PastEntries, Stamps};
use meshdrive_core::entry::Entry;
use meshdrive_core::environment::{Table, WriteBatch};
use meshdrive_core::epoch::EpochId;
use meshdrive_core::ids::{FileKey, RosterVersion, Version};
use meshdrive_core::record::LogId;
use meshdrive_core::volumes::Scope;

use crate::gossip::context::Context;
use crate::gossip::messages::{ClosureReply, Dependency, PartRange};

/// Maps a file key and a version to its entry.
const PAST_PARTS: Table = Table(49);
/// Maps a file key and a version that is lost, or that is no part, to the next version that may be a part.
const PART_LINKS: Table = Table(77);
/// Maps [`MEMBER_TAG`], a file key and a version to the range whose summary names that version, and [`SUMMARY_TAG`] and
/// such a range to its dependencies. Each key also has an epoch, since versions repeat in the next one.
const SUMMARIES: Table = Table(73);
/// Maps a file key to the version up to which its parts are collected.
const COLLECTED_PARTS: Table = Table(155);
/// Maps a file key to the [`Stamps`] of its highest stored part, on a server.
const PART_STAMPS: Table = Table(156);
const MEMBER_TAG: u8 = 0;
const SUMMARY_TAG: u8 = 1;
/// Versions in one request to an acceptor. A file that is saved by rename has a part in each.
const HISTORY_PAGE_LENGTH: Version = 256;

fn encode_key(file_key: FileKey, version: Version) -> Vec<u8> {
    [&file_key.to_bytes()[..], &version.to_be_bytes()].concat()
}

fn encode_tagged_key(tag: u8, epoch: EpochId, file_key: FileKey, version: Version) -> Vec<u8> {
    [&[tag][..], &epoch.0.to_be_bytes(), &encode_key(file_key, version)].concat()
}

fn encode_summary_key(epoch: EpochId, range: PartRange) -> Vec<u8> {
    [encode_tagged_key(SUMMARY_TAG, epoch, range.file_key, range.last_version), range.after.to_be_bytes().into()]
        .concat()
}

/// What is stored of one superseded version.
pub(crate) enum PartLink {
    Part(Box<Entry>),
    /// It is lost, collected, or no part. This lower version is the next that may be one.
    Next(Version),
}

impl Context {
    pub fn get_epoch(&self, file_key: FileKey) -> EpochId {
        let roster = self.roster.get_roster();
        roster.epochs.get_newest_id(roster.get_directory_shard(file_key.directory))
    }

    /// Deletes the stored parts and links of `file_key`, and returns those parts.
    pub fn forget_past_parts(&self, file_key: FileKey, batch: &mut WriteBatch) -> Vec<Entry> {
        let (database, prefix) = (&self.environment.database, Vec::from(file_key.to_bytes()));
        database
            .iterate_prefix::<Version>(PART_LINKS, prefix.clone())
            .for_each(|(key, _)| batch.delete(PART_LINKS, key));
        [COLLECTED_PARTS, PART_STAMPS].into_iter().for_each(|table| batch.delete(table, file_key.to_bytes()));
        let (keys, parts): (Vec<_>, _) = database.iterate_prefix::<Entry>(PAST_PARTS, prefix).unzip();
        keys.into_iter().for_each(|key| batch.delete(PAST_PARTS, key));
        parts
    }

    pub fn store_past_part(&self, file_key: FileKey, entry: &Entry) {
        if entry.transaction.is_some() {
            self.environment.database.put_value(PAST_PARTS, encode_key(file_key, entry.version), entry);
        }
    }

    pub fn read_part_link(&self, file_key: FileKey, version: Version) -> Option<PartLink> {
        let (database, key) = (&self.environment.database, encode_key(file_key, version));
        let part = database.get_value(PAST_PARTS, &key).map(PartLink::Part);
        let link = part.or_else(|| database.get_value(PART_LINKS, &key).map(PartLink::Next));
        link.or_else(|| (version <= self.get_collected_part_version(file_key)).then_some(PartLink::Next(0)))
    }

    fn get_collected_part_version(&self, file_key: FileKey) -> Version {
        self.environment.database.get_value(COLLECTED_PARTS, &file_key.to_bytes()).unwrap_or(0)
    }

    /// Deletes the parts of `file_key` up to `version` with their outcomes. They are from before a crossed horizon.
    fn delete_past_parts(&self, file_key: FileKey, version: Version) {
        let (database, prefix, last_key) =
            (&self.environment.database, file_key.to_bytes(), encode_key(file_key, version));
        let mut batch = WriteBatch::default();
        batch.put(COLLECTED_PARTS, prefix, &version.max(self.get_collected_part_version(file_key)));
        let links = database.iterate_prefix::<Version>(PART_LINKS, prefix.into());
        links.take_while(|(key, _)| *key <= last_key).for_each(|(key, _)| batch.delete(PART_LINKS, key));
        let parts = database.iterate_prefix::<Entry>(PAST_PARTS, prefix.into());
        for (key, part) in parts.take_while(|(key, _)| *key <= last_key) {
            batch.delete(PAST_PARTS, key);
            part.transaction.iter().for_each(|transaction| self.forget_outcome(transaction.id, &mut batch));
        }
        database.write(batch);
    }

    /// Deletes the parts of `scope` that this server has stored since before `horizon`, which it has crossed, and stamps the others.
    pub async fn collect_past_parts(&self, scope: Scope, horizon: RosterVersion) {
        let (database, clock) = (&self.environment.database, &self.consensus.recovery.collection_clock);
        let due_time = clock.find_due_time(horizon);
        let collect_log = async |file_key: FileKey| {
            let mut stamps: Stamps = database.get_value(PART_STAMPS, &file_key.to_bytes()).unwrap_or_default();
            let parts = database.iterate_prefix::<Entry>(PAST_PARTS, file_key.to_bytes().into());
            let (due_version, last_version) =
                (stamps.take_due_value(due_time), parts.last().map_or(0, |(_, part)| part.version));
            if due_version > 0 {
                self.delete_past_parts(file_key, due_version);
            }
            stamps.add_value(last_version, clock.get_uptime());
            match due_version < last_version {
                true => database.put_value(PART_STAMPS, file_key.to_bytes(), &stamps),
                false => database.delete_value(PART_STAMPS, file_key.to_bytes()),
            }
        };
        self.visit_logs(scope, PAST_PARTS, &collect_log).await;
    }

    /// Returns the rest of `range` from its newest part that is neither stored here nor lost.
    pub fn find_missing_parts(&self, mut range: PartRange) -> PartRange {
        while !range.is_empty() {
            range = match self.read_part_link(range.file_key, range.last_version) {
                Some(PartLink::Part(part)) => range.remove_part(&part),
                Some(PartLink::Next(last_version)) => PartRange { last_version, ..range },
                None => break,
            };
        }
        range
    }

    /// Stores a server's answer about `range`.
    pub fn store_closure(&self, range: PartRange, reply: &ClosureReply) {
        match reply {
            ClosureReply::Unknown => {}
            ClosureReply::Parts(parts) => {
                // Only a stored head can be undone, and takes the parts before it along.
                let has_head = |(file_key, part): &&(FileKey, Entry)| {
                    self.heads.get_head(LogId::File(*file_key)).is_some_and(|head| head.get_version() >= part.version)
                };
                parts.iter().filter(has_head).for_each(|(file_key, part)| self.store_past_part(*file_key, part));
            }
            ClosureReply::Summary(dependencies) => {
                let mut batch = WriteBatch::default();
                batch.put(SUMMARIES, encode_summary_key(self.get_epoch(range.file_key), range), dependencies);
                for Dependency { file_key, version, .. } in dependencies {
                    batch.put(
                        SUMMARIES,
                        encode_tagged_key(MEMBER_TAG, self.get_epoch(*file_key), *file_key, *version),
                        &range,
                    );
                }
                self.environment.database.write(batch);
            }
        }
    }

    /// Returns a range whose summary includes `version` of `file_key`, and so all that this version depends on.
    pub fn find_summarized_range(&self, file_key: FileKey, version: Version) -> Option<PartRange> {
        self.find_range_in_epoch(self.get_epoch(file_key), file_key, version)
    }

    fn find_range_in_epoch(&self, epoch: EpochId, file_key: FileKey, version: Version) -> Option<PartRange> {
        let database = &self.environment.database;
        let [first, last] =
            [version, Version::MAX].map(|version| encode_tagged_key(MEMBER_TAG, epoch, file_key, version));
        let (_, value) = database.scan(SUMMARIES, Bound::Included(&first), Bound::Included(&last), 1).pop()?;
        Some(database.decode_value(&value))
            .filter(|range: &PartRange| range.file_key != file_key || range.after < version)
    }

    pub fn is_summarized(&self, range: PartRange) -> bool {
        self.find_summarized_range(range.file_key, range.last_version).is_some()
    }

    pub fn read_summary(&self, range: PartRange) -> Vec<Dependency> {
        self.find_summary(self.get_epoch(range.file_key), range).unwrap_or_default()
    }

    fn find_summary(&self, epoch: EpochId, range: PartRange) -> Option<Vec<Dependency>> {
        self.environment.database.get_value(SUMMARIES, &encode_summary_key(epoch, range))
    }

    /// Returns the epochs of the shard of `file_key`, the newest first.
    fn list_epochs(&self, file_key: FileKey) -> Vec<EpochId> {
        let roster = self.roster.get_roster();
        let epochs = roster.epochs.list_epochs(roster.get_directory_shard(file_key.directory));
        epochs.iter().rev().map(|epoch| epoch.id).chain([EpochId::INITIAL]).collect()
    }

    /// Returns the newest summary of any epoch that includes `version` of `file_key`. It may name undone versions.
    pub fn find_earlier_summary(&self, file_key: FileKey, version: Version) -> Option<(PartRange, Vec<Dependency>)> {
        let find_range = |epoch| self.find_range_in_epoch(epoch, file_key, version);
        let range = self.list_epochs(file_key).into_iter().find_map(find_range)?;
        Some((range, self.list_epochs(range.file_key).into_iter().find_map(|epoch| self.find_summary(epoch, range))?))
    }

    /// Stores the newest parts of `range` from the acceptors' history. After a failure they stay missing.
    pub async fn fetch_part_history(&self, range: PartRange, timeout: Duration) {
        let after = range.after.max(range.last_version.saturating_sub(HISTORY_PAGE_LENGTH));
        let versions = after.saturating_add(1)..=range.last_version;
        let deadline = self.environment.get_time() + timeout;
        let read = self.consensus.reader.read_past_entries(range.file_key, versions, timeout);
        let Ok(PastEntries { entries, collected_version }) = read.await else { return };
        entries.iter().for_each(|entry| self.store_past_part(range.file_key, entry));
        if collected_version > 0 && entries.is_empty() {
            if !self
                .wait_for_crossing(
                    self.get_scope(range.file_key.directory),
                    self.environment.get_remaining_time(deadline),
                )
                .await
            {
                return;
            }
            self.delete_past_parts(range.file_key, collected_version.min(range.last_version));
        }
        // The history omits only what a recovery or a restore has lost. Such a part never arrives, so nothing may wait for it.
        let get_newest_part =
            |entry: &Entry| entry.transaction.as_ref().map_or(entry.previous_part_version, |_| entry.version);
        let next_version = entries.last().map_or(after, get_newest_part);
        if next_version < range.last_version && collected_version < range.last_version {
            self.environment.database.put_value(
                PART_LINKS,
                encode_key(range.file_key, range.last_version),
                &next_version,
            );
        }
    }
}
