//! Remembers the versions of a home that have left its site, and what each depends on.
//!
//! Other sites store only heads, and the home's history ends with its site. So a holder outside the home stores each version
//! with its content, and every server there stores the tombstones and the parts of transactions that later heads replace.
//!
//! A version *depends* on the other parts of its transaction, and on what its *predecessors* depend on: the previous version
//! of the same file, and each file that its transaction removes. Neither a tombstone nor a recovery passes dependencies on.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use futures::future::try_join_all;
use futures::{StreamExt, stream};
use meshdrive_consensus::paxos::ConsensusError;
use meshdrive_core::content::StripeSet;
use meshdrive_core::entry::{Entry, EntryKind};
use meshdrive_core::environment::{Method, Priority, Request, Table, WriteBatch};
use meshdrive_core::ids::{FileKey, PeerId, Version};
use meshdrive_core::record::{LogId, Record};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::repair::continuable_versions::Purpose;
use crate::repair::{PAGE_LENGTH, Repair, STEP_TIMEOUT};

/// Maps a file key and the big-endian complement of a version, so that the newest comes first, to an [`OffSiteVersion`].
const OFF_SITE_VERSIONS: Table = Table(227);
/// Maps the same keys to the [`Entry`] of a tombstone, a part of a transaction, or an empty file that such a part replaces.
const REPLACED_VERSIONS: Table = Table(226);
/// The rows of one log in [`REPLACED_VERSIONS`] that stay although this server has no row in [`OFF_SITE_VERSIONS`] below them.
const MIN_REPLACED_ROW_COUNT: usize = 16;
/// Versions that are stored at once, each of which may need a round trip to its home.
pub(crate) const CONCURRENT_VERSIONS: usize = 32;

/// A version that a server knows outside its home.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct OffSiteVersion {
    pub entry: Entry,
    /// The parts on which this version depends. Of several in one segment of a log, it has the last.
    pub dependencies: BTreeSet<(FileKey, Version)>,
}

pub(crate) fn list_other_parts(entry: &Entry) -> impl Iterator<Item = (FileKey, Version)> {
    let parts = entry.transaction.iter().flat_map(|transaction| &transaction.other_parts);
    parts.copied().filter(|(file_key, _)| !file_key.is_internal())
}

fn encode_key(file_key: FileKey, version: Version) -> Vec<u8> {
    [&file_key.to_bytes()[..], &(!version).to_be_bytes()].concat()
}

/// Asks for the newest version that the receiver knows below each given one.
#[derive(Serialize, Deserialize)]
pub(crate) struct VersionsRequest {
    pub bounds: Vec<(FileKey, Version)>,
    /// Whether only the versions from before the last recovery of their home count.
    pub omits_later_saves: bool,
}

/// What one server knows of one log.
#[derive(Serialize, Deserialize)]
pub(crate) struct HeldVersions {
    /// That version, and the stripes that the server retains of it.
    pub newest: Option<(OffSiteVersion, StripeSet)>,
    /// The versions of its stored tombstones, if the request has no bound.
    pub tombstone_versions: Vec<Version>,
}

impl Request for VersionsRequest {
    const METHOD: Method = Method::LIST_OFF_SITE_VERSIONS;
    type Reply = Vec<HeldVersions>;

    fn get_priority(&self) -> Priority {
        Priority::Interactive
    }
}

/// Where the search for dependencies finds the versions that this server lacks.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Source {
    Nowhere,
    History,
}

/// What one version passes on to its successor.
enum Inheritance {
    Nothing,
    Dependencies(BTreeSet<(FileKey, Version)>),
    /// Those of this earlier part of a transaction, which has no row.
    Part(Box<Entry>),
}

impl Repair {
    /// Returns the newest stored version of `file_key` below `end`.
    fn load_off_site_version(&self, file_key: FileKey, end: Version) -> Option<OffSiteVersion> {
        let (prefix, cursor) = (file_key.to_bytes(), encode_key(file_key, end));
        self.environment.database.scan_prefix(OFF_SITE_VERSIONS, &prefix, Some(&cursor), 1).pop().map(|(_, row)| row)
    }

    /// Iterates over the rows of `file_key` in [`REPLACED_VERSIONS`] below `end`, newest first.
    fn iterate_replaced_versions(&self, file_key: FileKey, end: Version) -> impl Iterator<Item = Entry> {
        let load_below = move |end| {
            let (prefix, cursor) = (file_key.to_bytes(), encode_key(file_key, end));
            let mut rows = self.environment.database.scan_prefix(REPLACED_VERSIONS, &prefix, Some(&cursor), 1);
            rows.pop().map(|(_, entry): (_, Entry)| entry)
        };
        std::iter::successors(load_below(end), move |entry| load_below(entry.version))
    }

    pub(crate) fn has_off_site_version(&self, file_key: FileKey, version: Version) -> bool {
        file_key.directory.get_volume_id().is_some()
            && self.environment.database.get(OFF_SITE_VERSIONS, &encode_key(file_key, version)).is_some()
    }

    /// Returns whether `version` of `file_key` is stored here, and is from before a recovery of its home.
    pub(crate) fn predates_home_recovery(&self, file_key: FileKey, version: Version) -> bool {
        let roster = self.roster.get_roster();
        let is_older =
            |it: OffSiteVersion| it.entry.version == version && roster.count_later_recoveries(file_key, &it.entry) > 0;
        !roster.shard_recovery_key_versions.is_empty()
            && self.load_off_site_version(file_key, version + 1).is_some_and(is_older)
    }

    /// Returns whether a version of `file_key` below `end` is stored here, and no stored tombstone is between the two.
    pub(crate) fn has_off_site_file_below(&self, file_key: FileKey, end: Version) -> bool {
        let stored = self.load_off_site_version(file_key, end);
        stored.is_some_and(|row| !self.has_tombstone(file_key, row.entry.version..end))
    }

    /// Stores `tombstone`, which a later head of `file_key` has replaced, without a sync.
    pub(crate) fn store_tombstone(&self, file_key: FileKey, tombstone: &Entry) {
        let mut batch = WriteBatch::default();
        batch.put(REPLACED_VERSIONS, encode_key(file_key, tombstone.version), tombstone);
        self.environment.database.write(batch);
    }

    fn is_in_remote_home(&self, file_key: FileKey) -> bool {
        let topology = self.roster.get_topology();
        topology.get_home_site(file_key).is_some_and(|site| Some(site) != topology.local_site)
    }

    /// Deletes in `batch` the stored versions of `file_key` up to `last_version`, down to one whose tree is still held.
    pub(crate) fn delete_off_site_versions(&self, file_key: FileKey, last_version: Version, batch: &mut WriteBatch) {
        let mut end = last_version.saturating_add(1);
        while let Some(OffSiteVersion { entry, .. }) = self.load_off_site_version(file_key, end) {
            if entry.content.is_some_and(|content| self.block_service.get_reference(file_key, content.root).is_some()) {
                return;
            }
            end = entry.version;
            batch.delete(OFF_SITE_VERSIONS, encode_key(file_key, end));
        }
        if let Some(bound) = self.find_replaced_bound(file_key) {
            self.delete_replaced_versions(file_key, bound.min(last_version), batch);
        }
    }

    /// Returns the oldest of the [`MIN_REPLACED_ROW_COUNT`] newest rows of `file_key`, if it has that many.
    fn find_replaced_bound(&self, file_key: FileKey) -> Option<Version> {
        Some(self.iterate_replaced_versions(file_key, Version::MAX).nth(MIN_REPLACED_ROW_COUNT - 1)?.version)
    }

    fn delete_replaced_versions(&self, file_key: FileKey, end: Version, batch: &mut WriteBatch) {
        for entry in self.iterate_replaced_versions(file_key, end) {
            batch.delete(REPLACED_VERSIONS, encode_key(file_key, entry.version));
        }
    }

    /// Deletes in `batch` the stored versions of `file_key`, whose head is undone. Their numbers are used again.
    pub(crate) fn delete_undone_versions(&self, file_key: FileKey, batch: &mut WriteBatch) {
        let rows =
            self.environment.database.iterate_prefix::<OffSiteVersion>(OFF_SITE_VERSIONS, file_key.to_bytes().to_vec());
        rows.for_each(|(key, _)| batch.delete(OFF_SITE_VERSIONS, key));
        self.delete_replaced_versions(file_key, Version::MAX, batch);
    }

    /// Adds to `batch`, which replaces `previous_head` by `head`, the versions that `head` hides and a recovery needs.
    pub(crate) fn follow_home_head(&self, previous_head: Option<&Record>, head: &Record, batch: &mut WriteBatch) {
        let (Some(file_key), Some(entry)) = (head.get_file_key(), &head.entry) else { return };
        let previous_version = previous_head.map_or(0, Record::get_version);
        if file_key.directory.get_volume_id().is_none() || file_key.is_internal() || entry.version <= previous_version {
            return;
        }
        self.delete_reused_versions(file_key, previous_version, entry, batch);
        let Some(previous_head) = previous_head.filter(|_| self.is_in_remote_home(file_key)) else { return };
        // The next slot shows the outcome of an intent by its version.
        let committed = previous_head.get_intent().map(|intent| &intent.entry).filter(|intended| {
            head.slot == previous_head.slot + 1
                && head.list_new_entries().first().is_some_and(|next| next.version == intended.version + 1)
        });
        let last_known = previous_head.entry.iter().chain(committed).last().filter(|known| !known.is_tombstone());
        let first_new = head.list_new_entries().first().map_or(entry.version, |first| first.version.min(entry.version));
        if let Some(first_skipped) = last_known.map(|known| known.version + 1)
            && first_skipped < first_new
            && first_skipped <= entry.get_last_part_version()
        {
            self.off_site_copies.skipped_versions.add_range(file_key, first_skipped..=first_new - 1);
        }
        // An empty version that a plain save replaces is usually the first step of that save.
        let is_needed = |hidden: &&Entry| match hidden.kind {
            EntryKind::Tombstone => true,
            EntryKind::File => {
                hidden.transaction.is_some()
                    || hidden.content.is_none() && entry.get_last_part_version() > hidden.version
            }
            EntryKind::Directory => false,
        };
        for hidden in previous_head.entry.iter().chain(committed).filter(is_needed) {
            batch.put(REPLACED_VERSIONS, encode_key(file_key, hidden.version), hidden);
            if let Some(bound) = self.find_replaced_bound(file_key)
                && self.load_off_site_version(file_key, bound).is_none()
            {
                self.delete_replaced_versions(file_key, bound, batch);
            }
        }
    }

    /// Deletes in `batch` the rows above `previous_version` that a recovery has undone, since `entry` uses their numbers again.
    fn delete_reused_versions(
        &self,
        file_key: FileKey,
        previous_version: Version,
        entry: &Entry,
        batch: &mut WriteBatch,
    ) {
        let roster = self.roster.get_roster();
        if !roster.shard_recovery_key_versions.contains_key(&roster.get_directory_shard(file_key.directory)) {
            return;
        }
        let load_below = |end| self.load_off_site_version(file_key, end).map(|row| row.entry);
        let is_above = |stored: &Entry| stored.version > previous_version;
        let versions =
            std::iter::successors(load_below(Version::MAX), |it| load_below(it.version)).take_while(is_above);
        for stored in versions.chain(self.iterate_replaced_versions(file_key, Version::MAX).take_while(is_above)) {
            if roster.count_later_recoveries(file_key, &stored) > roster.count_later_recoveries(file_key, entry) {
                for table in [OFF_SITE_VERSIONS, REPLACED_VERSIONS] {
                    batch.delete(table, encode_key(file_key, stored.version));
                }
            }
        }
    }

    /// Stores the newest versions of which this server has become a holder by a save, or by the move of their home.
    ///
    /// It repeats a failed attempt for as long as it holds the tree, also if the version is no longer the newest.
    pub(crate) async fn store_off_site_versions(self: Arc<Self>) {
        let (inbox, mut retry_time) = (&self.off_site_copies.remote_files, self.environment.get_time());
        let failures = Mutex::new(BTreeMap::<(FileKey, Version), Entry>::new());
        loop {
            if failures.lock().is_empty() {
                inbox.wait_for_wakeup().await;
            } else {
                self.environment.run_with_timeout(STEP_TIMEOUT, inbox.wait_for_wakeup()).await.ok();
            }
            let mut versions = Vec::from_iter(self.take_home_files(inbox).into_iter().map(|file_key| (file_key, None)));
            if self.environment.get_time() >= retry_time {
                let failed = std::mem::take(&mut *failures.lock());
                versions.extend(failed.into_iter().map(|((file_key, _), entry)| (file_key, Some(entry))));
            }
            let store_version = async |(file_key, failed): (FileKey, Option<Entry>)| {
                let entry = failed.or_else(|| self.load_newest_reference(file_key).map(|(_, entry)| entry));
                let Some(entry) = entry.filter(|entry| self.has_share(file_key, entry)) else { return };
                if let Err(error) = self.store_off_site_version(file_key, entry.clone()).await {
                    tracing::debug!(%file_key, %error, "cannot store the version of an off-site copy yet");
                    failures.lock().insert((file_key, entry.version), entry);
                }
            };
            let had_failures = !failures.lock().is_empty();
            stream::iter(versions).for_each_concurrent(CONCURRENT_VERSIONS, store_version).await;
            if !had_failures {
                retry_time = self.environment.get_time() + STEP_TIMEOUT;
            }
        }
    }

    fn has_share(&self, file_key: FileKey, entry: &Entry) -> bool {
        let reference = entry.content.as_ref().and_then(|it| self.block_service.get_reference(file_key, it.root));
        reference.is_some_and(|reference| reference.stripes.0 != 0)
    }

    /// Stores `entry` with its dependencies, without a sync, if `file_key` is in a home at another site.
    pub(crate) async fn store_off_site_version(&self, file_key: FileKey, entry: Entry) -> Result<(), ConsensusError> {
        if !self.is_in_remote_home(file_key) || self.has_off_site_version(file_key, entry.version) {
            return Ok(());
        }
        let mut batch = WriteBatch::default();
        let row = self.collect_dependencies(file_key, entry, Source::History, &mut batch).await?;
        batch.put(OFF_SITE_VERSIONS, encode_key(file_key, row.entry.version), &row);
        self.environment.database.write(batch);
        Ok(())
    }

    /// Returns the row of `entry`, which is a version of a file. It adds the tombstones that it meets to `batch`.
    ///
    /// The row depends on no known tombstone, but on that tombstone's own parts. So it outlasts the tombstone's row.
    async fn collect_dependencies(
        &self,
        file_key: FileKey,
        entry: Entry,
        source: Source,
        batch: &mut WriteBatch,
    ) -> Result<OffSiteVersion, ConsensusError> {
        let is_recovered = self.roster.get_roster().count_later_recoveries(file_key, &entry) > 0;
        let mut row = OffSiteVersion { entry: entry.clone(), dependencies: BTreeSet::new() };
        let (mut visited, mut stack) = (BTreeSet::from([(file_key, entry.version)]), vec![(file_key, entry)]);
        // A part that is visited as another part of a transaction may be a predecessor too.
        let (mut inherited, mut predecessors) = (Vec::new(), BTreeSet::new());
        while let Some((log, entry)) = stack.pop() {
            let positions = Vec::from_iter(list_other_parts(&entry).filter(|&position| visited.insert(position)));
            let reads = positions.iter().map(|&(part_key, version)| self.find_entry(part_key, version, source));
            let get_id = |part: &Entry| part.transaction.as_ref().map(|transaction| transaction.id);
            for (&(part_key, version), part) in positions.iter().zip(try_join_all(Vec::from_iter(reads)).await?) {
                match part.filter(|part| get_id(part) == get_id(&entry)) {
                    Some(part) if part.is_tombstone() => {
                        batch.put(REPLACED_VERSIONS, encode_key(part_key, version), &part);
                        stack.push((part_key, part));
                    }
                    // The history of a working home lacks only the parts that are collected, or that a restore has undone.
                    None if source == Source::History && !is_recovered => {}
                    _ => row.dependencies.extend([(part_key, version)]),
                }
            }
            match self.find_inheritance(log, &entry, source, batch).await? {
                Inheritance::Nothing => {}
                Inheritance::Dependencies(dependencies) => inherited.extend(dependencies),
                Inheritance::Part(part) => {
                    visited.insert((log, part.version));
                    stack.extend(predecessors.insert((log, part.version)).then_some((log, *part)));
                }
            }
        }
        if source == Source::History && !inherited.is_empty() {
            let (positions, servers) = (inherited.clone().into_iter(), [self.environment.peer_id]);
            if let Some(selection) = self.select_continuable_versions(positions, &servers, Purpose::Retention).await {
                inherited.retain(|&(part_key, version)| !selection.is_covered(part_key, version));
            }
        }
        row.dependencies.extend(inherited);
        let mut later_part = None;
        for part @ (part_key, version) in std::mem::take(&mut row.dependencies).into_iter().rev() {
            let is_implied = later_part.is_some_and(|(later_key, later_version)| {
                later_key == part_key && !self.has_tombstone(part_key, version..later_version)
            });
            row.dependencies.extend((!is_implied).then_some(part));
            later_part = Some(part);
        }
        Ok(row)
    }

    fn has_tombstone(&self, file_key: FileKey, versions: Range<Version>) -> bool {
        let rows = self.iterate_replaced_versions(file_key, versions.end);
        rows.take_while(|row| row.version >= versions.start).any(|row| row.is_tombstone())
    }

    /// Returns what `entry` inherits from the earlier versions of the file that it changes or removes.
    async fn find_inheritance(
        &self,
        file_key: FileKey,
        entry: &Entry,
        source: Source,
        batch: &mut WriteBatch,
    ) -> Result<Inheritance, ConsensusError> {
        let (roster, stored) = (self.roster.get_roster(), self.load_off_site_version(file_key, entry.version));
        let is_predecessor = |earlier: &Entry| {
            earlier.kind == EntryKind::File
                && roster.count_later_recoveries(file_key, earlier) == roster.count_later_recoveries(file_key, entry)
        };
        let stored_version = stored.as_ref().map_or(0, |row| row.entry.version);
        let mut version = entry.previous_part_version.max(stored_version);
        let inheritance = loop {
            if version == 0 || self.has_tombstone(file_key, version..entry.version) {
                return Ok(Inheritance::Nothing);
            }
            if let Some(row) = stored.as_ref().filter(|_| version == stored_version) {
                if !is_predecessor(&row.entry) || row.dependencies.is_empty() {
                    return Ok(Inheritance::Nothing);
                }
                break Inheritance::Dependencies(row.dependencies.clone());
            }
            match self.find_entry(file_key, version, source).await? {
                Some(part) if is_predecessor(&part) => break Inheritance::Part(part.into()),
                Some(other) => {
                    if other.is_tombstone() {
                        batch.put(REPLACED_VERSIONS, encode_key(file_key, version), &other);
                    }
                    return Ok(Inheritance::Nothing);
                }
                // The dependencies of the versions before an unknown part still hold.
                None => {
                    let earlier = self.iterate_replaced_versions(file_key, version).next();
                    version = earlier.map_or(0, |earlier| earlier.version).max(stored_version);
                }
            }
        };
        // This server may have skipped a deletion, as during an outage.
        if source == Source::History && version + 1 < entry.version {
            let skipped = self.consensus.reader.read_versions(file_key, version + 1..=entry.version - 1, STEP_TIMEOUT);
            if let Some(tombstone) = skipped.await?.into_iter().find(Entry::is_tombstone) {
                batch.put(REPLACED_VERSIONS, encode_key(file_key, tombstone.version), &tombstone);
                return Ok(Inheritance::Nothing);
            }
        }
        Ok(inheritance)
    }

    /// Returns `version` of `file_key` from this server's head or rows, or else from `source`.
    async fn find_entry(
        &self,
        file_key: FileKey,
        version: Version,
        source: Source,
    ) -> Result<Option<Entry>, ConsensusError> {
        let (database, key) = (&self.environment.database, encode_key(file_key, version));
        let head = self.heads.get_head(LogId::File(file_key)).and_then(|head| head.entry.clone());
        let entry = (head.filter(|head| head.version == version))
            .or_else(|| database.get_value(REPLACED_VERSIONS, &key))
            .or_else(|| database.get_value(OFF_SITE_VERSIONS, &key).map(|row: OffSiteVersion| row.entry));
        if entry.is_none() && source == Source::History {
            self.read_entry(file_key, Some(version)).await
        } else {
            Ok(entry)
        }
    }

    /// Returns `version` of `file_key` from the head, or else from the history.
    pub(crate) async fn read_entry(
        &self,
        file_key: FileKey,
        version: Option<Version>,
    ) -> Result<Option<Entry>, ConsensusError> {
        let (Some(version), head) = (version, self.heads.get_head(LogId::File(file_key))) else { return Ok(None) };
        match head.as_ref().and_then(|head| head.entry.as_ref()).filter(|entry| entry.version == version) {
            Some(entry) => Ok(Some(entry.clone())),
            None => Ok(self.consensus.reader.read_versions(file_key, version..=version, STEP_TIMEOUT).await?.pop()),
        }
    }

    pub(crate) async fn handle_versions_request(
        self: Arc<Self>,
        _: PeerId,
        request: VersionsRequest,
    ) -> Vec<HeldVersions> {
        let mut versions = Vec::new();
        for (file_key, end) in request.bounds.into_iter().take(PAGE_LENGTH) {
            let rows = self.environment.database.iterate_prefix(REPLACED_VERSIONS, file_key.to_bytes().to_vec());
            let tombstones = (end == Version::MAX).then_some(rows).into_iter().flatten();
            let tombstone_versions =
                tombstones.filter_map(|(_, entry): (_, Entry)| entry.is_tombstone().then_some(entry.version)).collect();
            let newest = self.find_held_version(file_key, end, request.omits_later_saves).await;
            versions.push(HeldVersions { newest, tombstone_versions });
        }
        versions
    }

    /// Returns the newest version of `file_key` below `end`, among the head and the stored ones, whose content is retained.
    async fn find_held_version(
        &self,
        file_key: FileKey,
        mut end: Version,
        omits_later_saves: bool,
    ) -> Option<(OffSiteVersion, StripeSet)> {
        let (roster, head) = (self.roster.get_roster(), self.heads.get_head(LogId::File(file_key)));
        loop {
            let stored = self.load_off_site_version(file_key, end);
            // The head has no row if only its attributes are new, or if this server is at the home.
            let head_entry = head.iter().flat_map(|head| head.entry.clone()).filter(|entry| entry.version < end);
            let entry = (self.iterate_replaced_versions(file_key, end).take(1))
                .chain(stored.iter().map(|row| row.entry.clone()))
                .chain(head_entry)
                .max_by_key(|entry| entry.version)?;
            end = entry.version;
            let stripes = match &entry.content {
                _ if omits_later_saves && roster.count_later_recoveries(file_key, &entry) == 0 => continue,
                None => StripeSet::ALL,
                Some(content) if roster.is_purged(file_key, content.root, end) => continue,
                Some(content) => self.block_service.find_retained_stripes(file_key, content.root).await,
            };
            let row = match stored.filter(|row| row.entry == entry) {
                _ if stripes.0 == 0 => continue,
                Some(row) => row,
                None if entry.kind == EntryKind::File => {
                    let mut unused_batch = WriteBatch::default();
                    Box::pin(self.collect_dependencies(file_key, entry, Source::Nowhere, &mut unused_batch))
                        .await
                        .ok()?
                }
                // A deletion inherits nothing, so it is undone only with another part of its own transaction.
                None => OffSiteVersion { dependencies: list_other_parts(&entry).collect(), entry },
            };
            return Some((row, stripes));
        }
    }
}
