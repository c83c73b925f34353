//! Finds the files that were moved away from a name whose later versions have left the home without the move's tombstone.
//!
//! Such a file is in the same segment as the next file of that name, which would count as its successor. Only
//! [`Manifest::last_move_version`](meshdrive_core::entry::Manifest::last_move_version) separates them, and a server may lack
//! the key. So the peer that saves the rollbacks reads that field, and asks for the file below it.
//!
//! A holder that has skipped versions, as during an outage, reads the tombstone while the home exists. So an old move does
//! not count as lost.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use futures::{StreamExt, stream};
use meshdrive_consensus::paxos::ConsensusError;
use meshdrive_core::entry::{Entry, EntryKind};
use meshdrive_core::environment::{Method, Request};
use meshdrive_core::ids::{FileKey, PeerId, Version};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use crate::repair::continuable_versions::Selection;
use crate::repair::off_site_versions::CONCURRENT_VERSIONS;
use crate::repair::{Repair, STEP_TIMEOUT};

/// The logs that wait for the read of their skipped versions. For a further one, a recovery may save a surplus copy.
const MAX_SKIPPED_LOG_COUNT: usize = 262_144;

/// The version from which one segment continues, and which may follow a lost move.
#[derive(Serialize, Deserialize)]
pub struct ContinuedVersion {
    /// Its log.
    pub file_key: FileKey,
    /// The version, which is from before the last recovery.
    pub entry: Entry,
    /// The newest known tombstone below it, or 0.
    pub previous_end: Version,
    /// The parts on which it depends.
    pub dependencies: BTreeSet<(FileKey, Version)>,
}

/// Asks for the newest complete version of the file that a tombstone, which no server has, removes from a log.
#[derive(Serialize, Deserialize)]
pub(crate) struct MovedFileRequest(FileKey, Version);

impl Request for MovedFileRequest {
    const METHOD: Method = Method::FIND_MOVED_FILE;
    type Reply = Result<Option<Entry>, String>;
}

/// By log, the versions between two successive heads of this server that may include the tombstone of a move.
#[derive(Default)]
pub(crate) struct SkippedVersions {
    ranges: Mutex<BTreeMap<FileKey, RangeInclusive<Version>>>,
    wakeups: Notify,
}

impl SkippedVersions {
    pub fn add_range(&self, file_key: FileKey, versions: RangeInclusive<Version>) {
        let mut ranges = self.ranges.lock();
        if ranges.len() < MAX_SKIPPED_LOG_COUNT {
            let first_version = *ranges.get(&file_key).unwrap_or(&versions).start();
            ranges.insert(file_key, first_version..=*versions.end());
            self.wakeups.notify_one();
        }
    }
}

impl Repair {
    /// Lists the selected versions of `file_keys` that are or follow a part of a transaction.
    pub(crate) fn list_continued_versions(
        &self,
        file_keys: &[FileKey],
        selection: &Selection,
    ) -> Vec<ContinuedVersion> {
        let (roster, mut versions) = (self.roster.get_roster(), Vec::new());
        for (&file_key, log) in file_keys.iter().filter_map(|file_key| selection.logs.get_key_value(file_key)) {
            for (end, entry) in log.iterate_selected_segments() {
                if entry.get_last_part_version() > 0
                    && roster.count_later_recoveries(file_key, entry) == 1
                    && selection.may_revive(file_key, entry)
                {
                    let (previous_end, dependencies) = (log.find_previous_end(end), log.list_dependencies(end));
                    versions.push(ContinuedVersion { file_key, entry: entry.clone(), previous_end, dependencies });
                }
            }
        }
        versions
    }

    /// Returns the newest complete version of the file that the lost tombstone `move_version` of `file_key` removes.
    pub async fn fetch_moved_file(&self, file_key: FileKey, move_version: Version) -> Result<Option<Entry>, String> {
        self.call_planner(&MovedFileRequest(file_key, move_version)).await?
    }

    pub(crate) async fn handle_moved_file_request(
        self: Arc<Self>,
        _: PeerId,
        MovedFileRequest(file_key, move_version): MovedFileRequest,
    ) -> Result<Option<Entry>, String> {
        let (roster, servers) = (self.roster.get_roster(), Vec::from_iter(self.build_view().servers.keys().copied()));
        let entry = self.find_complete_version(file_key, move_version, &servers).await;
        // An earlier recovery has decided each removal before it.
        let is_moved = |it: &Entry| it.kind == EntryKind::File && roster.count_later_recoveries(file_key, it) == 1;
        Ok(entry.ok_or("a server does not answer")?.filter(is_moved))
    }

    /// Stores the first tombstone in each range of [`SkippedVersions`], and repeats the reads that fail.
    pub(crate) async fn store_skipped_tombstones(self: Arc<Self>) {
        let skipped = &self.off_site_copies.skipped_versions;
        loop {
            skipped.wakeups.notified().await;
            let (ranges, failures) = (std::mem::take(&mut *skipped.ranges.lock()), Mutex::new(Vec::new()));
            let store_tombstone = async |(file_key, versions): (FileKey, RangeInclusive<Version>)| {
                if let Err(error) = self.store_first_tombstone(file_key, versions.clone()).await {
                    tracing::debug!(%file_key, %error, "cannot read the skipped versions of a home yet");
                    failures.lock().push((file_key, versions));
                }
            };
            stream::iter(ranges).for_each_concurrent(CONCURRENT_VERSIONS, store_tombstone).await;
            let failures = failures.into_inner();
            if !failures.is_empty() {
                self.environment.sleep(STEP_TIMEOUT).await;
            }
            for (file_key, versions) in failures {
                let later_versions = skipped.ranges.lock().remove(&file_key);
                [versions].into_iter().chain(later_versions).for_each(|it| skipped.add_range(file_key, it));
            }
        }
    }

    async fn store_first_tombstone(
        &self,
        file_key: FileKey,
        mut versions: RangeInclusive<Version>,
    ) -> Result<(), ConsensusError> {
        while !versions.is_empty() && self.has_off_site_file_below(file_key, *versions.start()) {
            let entries = self.consensus.reader.read_versions(file_key, versions.clone(), STEP_TIMEOUT).await?;
            let Some(last_entry) = entries.last() else { break };
            entries.iter().find(|entry| entry.is_tombstone()).inspect(|it| self.store_tombstone(file_key, it));
            versions = last_entry.version + 1..=*versions.end();
        }
        Ok(())
    }
}
