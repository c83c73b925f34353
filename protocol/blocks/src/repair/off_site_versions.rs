//! Remembers the versions of a home that have an off-site copy, and selects those from which its files can continue.
//!
//! Other sites store only heads, and the home's history ends with its site. So a holder outside the home stores each version
//! with its content, and keeps both until a later version is *continuable*: its content is outside the home, and each
//! transaction that it includes is continuable in the other logs too.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::try_join_all;
use futures::{StreamExt, TryFutureExt, stream};
use meshdrive_consensus::paxos::ConsensusError;
use meshdrive_core::content::StripeSet;
use meshdrive_core::entry::Entry;
use meshdrive_core::environment::{Method, Priority, Request, Table, WriteBatch};
use meshdrive_core::ids::{FileKey, PeerId, Version};
use meshdrive_core::record::LogId;
use serde::{Deserialize, Serialize};

use crate::repair::confirmation::CONFIRMATION_TIMEOUT;
use crate::repair::retention_states::EvaluatedReference;
use crate::repair::server_view::ServerView;
use crate::repair::{PAGE_LENGTH, Repair, STEP_TIMEOUT};

/// Maps a file key and the big-endian complement of a version, so that the newest comes first, to an [`OffSiteVersion`].
const OFF_SITE_VERSIONS: Table = Table(227);
/// The earlier parts of transactions that are read for one version. Repetitions of one file set count as one.
const MAX_EARLIER_PARTS: usize = 64;
/// Versions that are stored at once, each of which may need a round trip to its home.
const CONCURRENT_VERSIONS: usize = 32;

/// A version that this server holds outside its home, or a deletion on which such a version depends.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct OffSiteVersion {
    entry: Entry,
    /// The lowest version of each other log that includes the transactions of this version and of earlier ones.
    dependencies: BTreeMap<FileKey, Version>,
}

impl OffSiteVersion {
    fn new(entry: Entry) -> Self {
        let dependencies = list_other_parts(&entry).collect();
        Self { entry, dependencies }
    }

    fn add_dependencies(&mut self, dependencies: impl IntoIterator<Item = (FileKey, Version)>) {
        for (file_key, version) in dependencies {
            let known_version = self.dependencies.entry(file_key).or_default();
            *known_version = version.max(*known_version);
        }
    }
}

fn list_other_parts(entry: &Entry) -> impl Iterator<Item = (FileKey, Version)> {
    let parts = entry.transaction.iter().flat_map(|transaction| &transaction.other_parts);
    parts.copied().filter(|(file_key, _)| !file_key.is_internal())
}

fn encode_key(file_key: FileKey, version: Version) -> Vec<u8> {
    [&file_key.to_bytes()[..], &(!version).to_be_bytes()].concat()
}

/// Asks for the newest version that the receiver knows below each given one, and for the stripes that it retains of it.
#[derive(Serialize, Deserialize)]
pub(crate) struct VersionsRequest(Vec<(FileKey, Version)>);

impl Request for VersionsRequest {
    const METHOD: Method = Method::LIST_OFF_SITE_VERSIONS;
    type Reply = Vec<Option<(OffSiteVersion, StripeSet)>>;

    fn get_priority(&self) -> Priority {
        Priority::Interactive
    }
}

pub(crate) struct Selection {
    /// The newest continuable version of each examined log, if it has one.
    pub versions: BTreeMap<FileKey, Option<Entry>>,
    /// Each log with a complete version that is not continuable, and a log in which that version lacks a part.
    pub links: BTreeSet<(FileKey, FileKey)>,
}

impl Repair {
    /// Returns the newest stored version of `file_key` below `end`.
    fn load_off_site_version(&self, file_key: FileKey, end: Version) -> Option<OffSiteVersion> {
        let (prefix, cursor) = (file_key.to_bytes(), encode_key(file_key, end));
        self.environment.database.scan_prefix(OFF_SITE_VERSIONS, &prefix, Some(&cursor), 1).pop().map(|(_, row)| row)
    }

    pub(crate) fn has_off_site_version(&self, file_key: FileKey, version: Version) -> bool {
        file_key.directory.get_volume_id().is_some()
            && self.environment.database.get(OFF_SITE_VERSIONS, &encode_key(file_key, version)).is_some()
    }

    /// Returns whether `version` of `file_key` is stored here, and is from before a recovery of its home.
    pub(crate) fn predates_home_recovery(&self, file_key: FileKey, version: Version) -> bool {
        let roster = self.roster.get_roster();
        let shard = roster.get_directory_shard(file_key.directory);
        let load_version = || self.load_off_site_version(file_key, version + 1);
        roster.merge_generations.iter().any(|&(merged_shard, _)| merged_shard == shard)
            && load_version().is_some_and(|it| it.entry.version == version && roster.predates_lossy_recovery(&it.entry))
    }

    /// Deletes in `batch` the stored versions of `file_key` up to `last_version`, down to one whose tree is still held.
    pub(crate) fn delete_off_site_versions(&self, file_key: FileKey, last_version: Version, batch: &mut WriteBatch) {
        let mut end = last_version.saturating_add(1);
        while let Some(OffSiteVersion { entry, .. }) = self.load_off_site_version(file_key, end)
            && entry.content.is_none_or(|content| self.block_service.get_reference(file_key, content.root).is_none())
        {
            end = entry.version;
            batch.delete(OFF_SITE_VERSIONS, encode_key(file_key, end));
        }
    }

    /// Deletes in `batch` the stored versions of `file_key`, whose head is undone. Their numbers are used again.
    pub(crate) fn delete_undone_versions(&self, file_key: FileKey, batch: &mut WriteBatch) {
        let rows =
            self.environment.database.iterate_prefix::<OffSiteVersion>(OFF_SITE_VERSIONS, file_key.to_bytes().to_vec());
        rows.for_each(|(key, _)| batch.delete(OFF_SITE_VERSIONS, key));
    }

    /// Stores the newest versions of which this server has become a holder by a save, or by the move of their home.
    pub(crate) async fn store_off_site_versions(self: Arc<Self>) {
        let inbox = &self.off_site_copies.remote_files;
        loop {
            inbox.wait_for_wakeup().await;
            let store_newest = async |file_key| {
                let newest = self.load_newest_reference(file_key);
                if let Some((_, entry)) = newest.filter(|(evaluated, _)| evaluated.reference.stripes.0 != 0)
                    && let Err(error) = self.store_off_site_version(file_key, entry).await
                {
                    tracing::debug!(%file_key, %error, "cannot store the version of an off-site copy");
                }
            };
            stream::iter(self.take_home_files(inbox)).for_each_concurrent(CONCURRENT_VERSIONS, store_newest).await;
        }
    }

    /// Stores `entry` with its dependencies, without a sync, if `file_key` is in a home at another site.
    pub(crate) async fn store_off_site_version(&self, file_key: FileKey, entry: Entry) -> Result<(), ConsensusError> {
        let topology = self.roster.get_topology();
        let is_remote = topology.get_home_site(file_key).is_some_and(|site| Some(site) != topology.local_site);
        if !is_remote || self.has_off_site_version(file_key, entry.version) {
            return Ok(());
        }
        let previous = self.load_off_site_version(file_key, entry.version);
        let previous_version = previous.as_ref().map_or(0, |previous| previous.entry.version);
        let (mut part_version, mut row) = (entry.previous_part_version, OffSiteVersion::new(entry));
        for _ in 0..MAX_EARLIER_PARTS {
            let Some(part) = self.read_entry(file_key, Some(part_version).filter(|&it| it > previous_version)).await?
            else {
                break;
            };
            row.add_dependencies(list_other_parts(&part));
            part_version = part.previous_part_version;
        }
        // A deletion has no copy that would store it, and a later head hides it.
        let mut batch = WriteBatch::default();
        let read_part =
            |(&file_key, &version)| self.read_entry(file_key, Some(version)).map_ok(move |part| (file_key, part));
        for (part_key, part) in try_join_all(Vec::from_iter(row.dependencies.iter().map(read_part))).await? {
            if let Some(part) = part.filter(|part| part.content.is_none()) {
                batch.put(OFF_SITE_VERSIONS, encode_key(part_key, part.version), &OffSiteVersion::new(part));
            }
        }
        if let Some(previous) = previous.filter(|previous| !previous.dependencies.is_empty())
            && !self.is_continuable(file_key, previous_version, &[self.environment.peer_id]).await
        {
            row.add_dependencies(previous.dependencies);
        }
        batch.put(OFF_SITE_VERSIONS, encode_key(file_key, row.entry.version), &row);
        self.environment.database.write(batch);
        Ok(())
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
    ) -> Vec<Option<(OffSiteVersion, StripeSet)>> {
        let mut versions = Vec::new();
        for (file_key, end) in request.0.into_iter().take(PAGE_LENGTH) {
            versions.push(self.find_held_version(file_key, end).await);
        }
        versions
    }

    /// Returns the newest version of `file_key` below `end`, among the head and the stored ones, whose content is retained.
    async fn find_held_version(&self, file_key: FileKey, mut end: Version) -> Option<(OffSiteVersion, StripeSet)> {
        let (roster, head) = (self.roster.get_roster(), self.heads.get_head(LogId::File(file_key)));
        loop {
            let stored = self.load_off_site_version(file_key, end);
            let stored_version = stored.as_ref().map_or(0, |stored| stored.entry.version);
            let newest =
                head.iter().flat_map(|head| &head.entry).find(|it| (stored_version + 1..end).contains(&it.version));
            // The head lacks a stored version if only its attributes are new, or if this server is at the home.
            let row = match newest.filter(|entry| entry.content.is_some()) {
                Some(entry) => {
                    let mut row = OffSiteVersion::new(entry.clone());
                    row.add_dependencies(stored.into_iter().flat_map(|stored| stored.dependencies));
                    row
                }
                None => stored?,
            };
            end = row.entry.version;
            let stripes = match &row.entry.content {
                None => StripeSet::ALL,
                Some(content) if roster.is_purged(file_key, content.root, end) => continue,
                Some(content) => self.block_service.find_retained_stripes(file_key, content.root).await,
            };
            if stripes.0 != 0 {
                return Some((row, stripes));
            }
        }
    }

    /// Returns the newest continuable version of each of `file_keys`, and of the logs on which those depend. Only the copies
    /// of `servers` count, and a version that passes `is_final` counts whatever it lacks.
    ///
    /// Returns `None` if a server does not answer, or if a needed part is still an intent.
    pub(crate) async fn select_continuable_versions(
        &self,
        file_keys: &[FileKey],
        servers: &[PeerId],
        is_final: impl Fn(&Entry) -> bool,
    ) -> Option<Selection> {
        let (mut selected, mut links) = (BTreeMap::<FileKey, Option<OffSiteVersion>>::new(), BTreeSet::new());
        let mut ends = BTreeMap::from_iter(file_keys.iter().map(|&file_key| (file_key, Version::MAX)));
        while !ends.is_empty() {
            let mut queries = Vec::new();
            for (file_key, end) in std::mem::take(&mut ends) {
                let head = self.heads.get_head(LogId::File(file_key));
                match head.iter().flat_map(|head| &head.entry).find(|entry| entry.version < end) {
                    // The names in a directory do not depend on which of its files have left the site.
                    Some(entry) if is_final(entry) || entry.directory_id.is_some() && entry.content.is_none() => {
                        let row = OffSiteVersion { entry: entry.clone(), dependencies: BTreeMap::new() };
                        selected.insert(file_key, Some(row));
                    }
                    Some(entry) if entry.content.is_none() => {
                        selected.insert(file_key, Some(OffSiteVersion::new(entry.clone())));
                    }
                    _ => queries.push((file_key, end)),
                }
            }
            for queries in queries.chunks(PAGE_LENGTH) {
                for (&(file_key, _), result) in queries.iter().zip(self.fetch_held_versions(queries, servers).await?) {
                    match result {
                        Some((row, false)) => _ = ends.insert(file_key, row.entry.version),
                        result => _ = selected.insert(file_key, result.map(|(row, _)| row)),
                    }
                }
            }
            let rows = || selected.iter().filter_map(|(&file_key, row)| Some((file_key, row.as_ref()?)));
            for &file_key in rows().flat_map(|(_, row)| row.dependencies.keys()).filter(|it| !selected.contains_key(it))
            {
                ends.entry(file_key).or_insert(Version::MAX);
            }
            for (file_key, row) in rows().filter(|_| ends.is_empty()).collect::<Vec<_>>() {
                for (&part_key, &version) in &row.dependencies {
                    if selected[&part_key].as_ref().is_none_or(|part| part.entry.version < version) {
                        let head = self.heads.get_head(LogId::File(part_key));
                        let intent = head.as_ref().and_then(|head| head.get_intent());
                        intent.is_none_or(|intent| intent.entry.version != version).then_some(())?;
                        ends.insert(file_key, row.entry.version);
                        links.insert((file_key, part_key));
                    }
                }
            }
        }
        let versions = selected.into_iter().map(|(file_key, row)| (file_key, row.map(|row| row.entry))).collect();
        Some(Selection { versions, links })
    }

    /// Returns the newest version that any of `servers` has for each query, and whether they have all of its stripes.
    async fn fetch_held_versions(
        &self,
        queries: &[(FileKey, Version)],
        servers: &[PeerId],
    ) -> Option<Vec<Option<(OffSiteVersion, bool)>>> {
        let request = &VersionsRequest(queries.to_vec());
        let call = |&server| self.environment.call_while_live(&*self.liveness, server, request, CONFIRMATION_TIMEOUT);
        let replies = try_join_all(Vec::from_iter(servers.iter().map(call))).await.ok()?;
        let merge_replies = |(index, &(_, end)): (usize, &(FileKey, Version))| {
            let rows = replies
                .iter()
                .filter_map(|reply| reply.get(index)?.as_ref())
                .filter(|(row, _)| row.entry.version < end);
            let mut newest = rows.clone().map(|(row, _)| row).max_by_key(|row| row.entry.version)?.clone();
            let mut stripes = 0;
            for (row, held_stripes) in rows.filter(|(row, _)| row.entry == newest.entry).collect::<Vec<_>>() {
                newest.add_dependencies(row.dependencies.clone());
                stripes |= held_stripes.0;
            }
            Some((newest, stripes == StripeSet::ALL.0))
        };
        Some(queries.iter().enumerate().map(merge_replies).collect())
    }

    /// Returns whether `version` of `file_key`, or a later one, is continuable from the copies of `servers`.
    async fn is_continuable(&self, file_key: FileKey, version: Version, servers: &[PeerId]) -> bool {
        let selection = self.select_continuable_versions(&[file_key], servers, |_| false).await;
        selection.is_some_and(|selection| {
            selection.versions[&file_key].as_ref().is_some_and(|entry| entry.version >= version)
        })
    }

    /// Returns whether the expired tree of `evaluated` stays, because its file would continue from it without the home's site.
    pub(crate) async fn is_needed_off_site(&self, evaluated: &EvaluatedReference, view: &ServerView) -> bool {
        let (reference, version) = (&evaluated.reference, evaluated.state.version);
        let Some(home) = view.get_home(reference.file_key).filter(|home| !home.is_local) else { return false };
        let servers = Vec::from_iter(view.iterate_live_servers().filter(|server| !home.servers.contains(server)));
        reference.stripes.0 != 0
            && self.has_off_site_version(reference.file_key, version)
            && !self.roster.get_roster().is_purged(reference.file_key, reference.root, version)
            // One server usually has all copies of a home.
            && !self.is_continuable(reference.file_key, version + 1, &[self.environment.peer_id]).await
            && !self.is_continuable(reference.file_key, version + 1, &servers).await
    }
}
