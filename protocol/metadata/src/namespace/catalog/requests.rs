//! The request by which any peer queries a catalog.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use meshdrive_core::environment::{Method, Priority, Request};
use meshdrive_core::ids::{DirectoryId, FileKey, PeerId, RosterVersion, Version, VolumeId};
use meshdrive_core::interface::{
    ChangeFilter, ChangeList, DriveError, DriveResult, FileKind, NameFilter, SearchResult, TreeUsage,
};
use meshdrive_core::liveness::Liveness;
use meshdrive_core::path::DrivePath;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::MutexGuard;

use super::scopes::OmittedHomes;
use super::{CATALOG_SERVER_COUNT, Catalog};
use crate::namespace::Namespace;
use crate::namespace::errors::{build_conflict, build_not_found, convert_read_error};
use crate::namespace::reads::{BoundCursor, MAX_PAGE_LENGTH};

/// The versions that a server reads from the acceptors at once, for one page.
pub(super) const MAX_CONCURRENT_READS: usize = 256;
/// A page of changes may skip any number of moves, and names the first of them.
const MAX_OMITTED_MOVES: usize = 8192;
/// The longest wait of a server for another.
const MAX_STEP_TIMEOUT: Duration = Duration::from_secs(5);
/// A longer scan ends its reply with a cursor, so that other queries get their turn and the sender sees progress.
const MAX_SCAN_DURATION: Duration = Duration::from_secs(2);
/// A page of the longest paths has 12 MiB.
const MAX_ANSWER_BYTES: usize = 16 << 20;
/// Between the rounds of a query that has no other way to an answer.
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// Names a server, and the token of a scan that it has suspended.
pub(super) type SearchCursor = BoundCursor<u32, u64>;

#[derive(Serialize, Deserialize)]
enum Query {
    Names { filter: NameFilter, has_deleted: bool, token: Option<u64>, limit: usize },
    Changes { filter: ChangeFilter, limit: usize },
    Usage,
}

#[derive(Serialize, Deserialize)]
struct QueryCatalog {
    path: DrivePath,
    query: Query,
    timeout: Duration,
}

impl Request for QueryCatalog {
    const METHOD: Method = Method::QUERY_CATALOG;
    type Reply = DriveResult<CatalogReply>;

    fn get_priority(&self) -> Priority {
        Priority::Interactive
    }
}

#[derive(Serialize, Deserialize)]
struct CatalogReply {
    /// The JSON of the HTTP API, compressed.
    answer: Bytes,
    shown: ShownVersions,
    /// It has the keys of all versions in `answer`.
    roster_version: RosterVersion,
}

/// The versions behind which the receiver of an answer must not go back.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct ShownVersions {
    named: BTreeMap<FileKey, Version>,
    /// The deletions that the answer shows only by their absence.
    pub omitted: BTreeMap<FileKey, Version>,
}

impl ShownVersions {
    pub fn add_versions(&mut self, versions: impl IntoIterator<Item = (FileKey, Version)>) {
        for (file_key, version) in versions {
            self.named.entry(file_key).and_modify(|known| *known = version.max(*known)).or_insert(version);
        }
    }

    pub fn add_omitted_version(&mut self, file_key: FileKey, version: Version) {
        if self.omitted.len() < MAX_OMITTED_MOVES {
            self.omitted.entry(file_key).or_insert(version);
        }
    }
}

fn encode_answer(answer: &impl Serialize) -> Bytes {
    let json = serde_json::to_vec(answer).expect("an answer has only text keys");
    let mut frame = Vec::with_capacity(zstd_safe::compress_bound(json.len()));
    zstd_safe::compress(&mut frame, &json, zstd_safe::CLEVEL_DEFAULT).expect("`frame` has room for any result");
    frame.into()
}

fn decode_answer<T: DeserializeOwned>(frame: &[u8]) -> Option<T> {
    let length = zstd_safe::get_frame_content_size(frame).ok()??;
    let mut json = Vec::with_capacity(MAX_ANSWER_BYTES.min(length.try_into().ok()?));
    zstd_safe::decompress(&mut json, frame).ok()?;
    serde_json::from_slice(&json).ok()
}

impl Catalog {
    /// Returns the next `limit` matches of `filter` that one catalog has below `path`. `cursor` has a peer and its token.
    pub(super) async fn search_catalog(
        &self,
        path: &DrivePath,
        (filter, has_deleted): (&NameFilter, bool),
        (mut cursor, limit): (Option<(PeerId, u64)>, usize),
        timeout: Duration,
    ) -> DriveResult<SearchResult> {
        let mut entries = Vec::new();
        // A first page begins again if the server that has its snapshot fails.
        let mut restart_count = if cursor.is_none() { CATALOG_SERVER_COUNT } else { 0 };
        loop {
            let (server, token) = cursor.unzip();
            let query = Query::Names { filter: filter.clone(), has_deleted, token, limit: limit - entries.len() };
            let servers = server.map_or_else(|| self.list_servers(path), |server| vec![server]);
            let request = QueryCatalog { path: path.clone(), query, timeout };
            let mut part: SearchResult = match self.ask_servers(servers, &request).await {
                Err(DriveError::Unavailable(_) | DriveError::PathConflict(_)) if server.is_some() => {
                    restart_count = restart_count.checked_sub(1).ok_or_else(build_cursor_error)?;
                    (cursor, entries) = (None, Vec::new());
                    continue;
                }
                result => result?,
            };
            entries.extend(part.entries.drain(..).filter(|listed| filter.matches_entry(listed)));
            let next_cursor = part.next_cursor.as_ref().and_then(|text| text.parse::<SearchCursor>().ok());
            cursor = next_cursor.map(|cursor| (PeerId(cursor.id), cursor.position));
            if cursor.is_none() || entries.len() >= limit {
                return Ok(SearchResult { entries, ..part });
            }
        }
    }

    /// Returns the newest `limit` matches of `filter` that one catalog has below `path`.
    pub(super) async fn list_catalog_changes(
        &self,
        path: &DrivePath,
        mut filter: ChangeFilter,
        limit: usize,
        timeout: Duration,
    ) -> DriveResult<ChangeList> {
        let (mut versions, mut omitted_volumes) = (Vec::new(), BTreeSet::new());
        loop {
            let query = Query::Changes { filter: filter.clone(), limit: limit - versions.len() };
            let mut part: ChangeList =
                self.ask_servers(self.list_servers(path), &QueryCatalog { path: path.clone(), query, timeout }).await?;
            versions.append(&mut part.versions);
            omitted_volumes.extend(part.omitted_volumes.drain(..));
            match &part.next_cursor {
                Some(next_cursor) if versions.len() < limit => filter.cursor = Some(next_cursor.parse()?),
                _ => {
                    return Ok(ChangeList { versions, omitted_volumes: omitted_volumes.into_iter().collect(), ..part });
                }
            }
        }
    }

    /// Returns the totals that one catalog has of `path`.
    pub(super) async fn get_catalog_usage(&self, path: &DrivePath, timeout: Duration) -> DriveResult<TreeUsage> {
        let environment = &self.namespace.environment;
        let request = QueryCatalog { path: path.clone(), query: Query::Usage, timeout };
        let deadline = environment.get_time().saturating_add(timeout);
        loop {
            match self.ask_servers(self.list_servers(path), &request).await {
                Err(DriveError::Unavailable(_) | DriveError::CatchingUp(_) | DriveError::Overloaded(_))
                    if environment.get_remaining_time(deadline) > RETRY_INTERVAL
                        && !self.namespace.metadata_reader.is_scope_cut_off(self.get_scope(path)) =>
                {
                    environment.sleep(RETRY_INTERVAL).await
                }
                result => return result,
            }
        }
    }

    /// Asks each live one of `servers`, the nearest first, until one answers.
    async fn ask_servers<T: DeserializeOwned>(
        &self,
        mut servers: Vec<PeerId>,
        request: &QueryCatalog,
    ) -> DriveResult<T> {
        let Namespace { environment, roster, metadata_reader, .. } = &*self.namespace;
        let (liveness, timeout) = (&*metadata_reader.context.liveness, request.timeout);
        self.namespace.check_read_access(self.namespace.find_top_directory(&request.path))?;
        if let Some(volume) = self.find_closed_volume(&request.path) {
            let CatalogReply { answer, shown, .. } = Box::pin(self.answer_own_query(volume, request)).await?;
            metadata_reader
                .record_shown_versions(shown.named, shown.omitted, timeout)
                .await
                .map_err(convert_read_error)?;
            return decode_answer(&answer).ok_or_else(|| DriveError::Unavailable("the answer is too long".to_owned()));
        }
        let names = self.namespace.list_peer_names(servers.iter().copied()).join(", ");
        let mut error = DriveError::Unavailable(format!("no server that has the catalog is reachable: {names}"));
        servers.sort_by_cached_key(|&server| (server != environment.peer_id, roster.estimate_round_trip_time(server)));
        for server in servers.into_iter().filter(|&server| liveness.is_live(server)) {
            let describe_failure = |cause: &dyn std::fmt::Display| {
                let name = self.namespace.get_member_and_peer_names(server).1;
                DriveError::Unavailable(format!("the catalog of server {name} has not answered: {cause}"))
            };
            let CatalogReply { answer, shown, roster_version } =
                match environment.call_while_live(liveness, server, request, timeout).await {
                    Ok(Ok(reply)) => reply,
                    Ok(Err(refusal @ (DriveError::NotFound { .. } | DriveError::PathConflict(_)))) => {
                        return Err(refusal);
                    }
                    Ok(Err(overload @ DriveError::Overloaded(_))) => {
                        error = overload;
                        continue;
                    }
                    _ if matches!(error, DriveError::Overloaded(_)) => continue,
                    Ok(Err(cause)) => {
                        error = describe_failure(&cause);
                        continue;
                    }
                    Err(cause) => {
                        error = describe_failure(&cause);
                        continue;
                    }
                };
            let newest = roster.fetch_version(roster_version, server, timeout).await;
            self.namespace
                .get_manifest_key(DirectoryId::ROOT, newest.map_err(|cause| describe_failure(&cause))?.key_version)?;
            let answer = decode_answer(&answer).ok_or_else(|| describe_failure(&"its reply is malformed"))?;
            metadata_reader
                .record_shown_versions(shown.named, shown.omitted, timeout)
                .await
                .map_err(convert_read_error)?;
            return Ok(answer);
        }
        Err(error)
    }

    pub(super) fn serve_queries(self: &Arc<Self>) {
        self.namespace.environment.serve(self, async |catalog: Arc<Self>, sender, request: QueryCatalog| {
            Box::pin(catalog.answer_query(sender, request)).await
        });
    }

    async fn answer_own_query(&self, volume: VolumeId, request: &QueryCatalog) -> DriveResult<CatalogReply> {
        let _permit = self.query_permits.try_acquire();
        let _permit =
            _permit.map_err(|_| DriveError::Overloaded("this peer has too many queries of trees".to_owned()))?;
        let guard = self.table_lock.lock().await;
        if !matches!(request.query, Query::Names { token: Some(_), .. }) {
            self.index_volume(volume, request.timeout).await?;
        }
        self.scan_tables(request, OmittedHomes::new(), guard).await
    }

    async fn answer_query(&self, sender: PeerId, request: QueryCatalog) -> DriveResult<CatalogReply> {
        let Namespace { environment, roster, .. } = &*self.namespace;
        let (QueryCatalog { path, query, .. }, timeout) = (&request, request.timeout.min(MAX_STEP_TIMEOUT));
        let build_overload_error = || DriveError::Overloaded("the servers have too many queries of trees".to_owned());
        let _permit = self.query_permits.try_acquire().map_err(|_| build_overload_error())?;
        self.check_tables(path)?;
        let token = if let Query::Names { token, .. } = *query { token } else { None };
        // The sender may have seen any version that was decided before its request.
        let homes = if token.is_none() { self.sync_scopes(path, timeout).await? } else { Vec::new() };
        let guard =
            environment.run_with_timeout(timeout, self.table_lock.lock()).await.map_err(|_| build_overload_error())?;
        self.check_tables(path)?;
        let omitted =
            if token.is_none() { self.update_scopes(path, homes, timeout).await? } else { Default::default() };
        let reply = self.scan_tables(&request, omitted, guard).await;
        // The sync may have brought the sender's removal, and names that were saved after it.
        let roster = roster.get_roster();
        let is_locked_out = roster.get_peer(sender).is_none_or(|peer| roster.locked_out_members.contains(&peer.member));
        match !is_locked_out && roster.may_read(sender, DirectoryId::ROOT) && self.find_closed_volume(path).is_none() {
            true => reply,
            false => Err(DriveError::Forbidden("this peer was removed from the drive, or has no access".to_owned())),
        }
    }

    /// Answers `request` from the updated tables, whose lock is `guard`.
    async fn scan_tables(
        &self,
        request: &QueryCatalog,
        omitted: OmittedHomes,
        guard: MutexGuard<'_, ()>,
    ) -> DriveResult<CatalogReply> {
        let Namespace { environment, roster, .. } = &*self.namespace;
        let (QueryCatalog { path, query, .. }, timeout) = (request, request.timeout.min(MAX_STEP_TIMEOUT));
        let find_root = || self.find_target(path)?.ok_or_else(|| build_not_found(path, None));
        let find_directory = |has_deleted: bool| match find_root()? {
            root if !root.is_current && !has_deleted => Err(build_not_found(path, None)),
            root if root.item.as_ref().is_some_and(|item| item.kind == FileKind::File) => {
                Err(build_conflict(path, "is a file, not a directory"))
            }
            root => Ok(root),
        };
        let mut shown = ShownVersions::default();
        let deadline = environment.get_time() + MAX_SCAN_DURATION.min(request.timeout / 4);
        let answer = match *query {
            Query::Usage => {
                let root = find_root()?;
                let (is_deleted, usage) = (!root.is_current, self.sum_usage(root, &omitted, &mut shown).await);
                if is_deleted && usage.usage.retained_bytes == 0 {
                    return Err(build_not_found(path, None));
                }
                encode_answer(&usage)
            }
            Query::Names { ref filter, has_deleted, token, limit } => {
                let scan = match token {
                    Some(token) => self.resume_scan(path, token)?,
                    None => self.begin_scan(path, (find_directory(has_deleted)?, omitted), has_deleted),
                };
                let page = (limit.clamp(1, MAX_PAGE_LENGTH), deadline);
                let matches = self.scan_names(scan, (filter, has_deleted), page, &mut shown).await?;
                drop(guard);
                encode_answer(&self.describe_matches(matches, timeout).await?)
            }
            Query::Changes { ref filter, limit } => {
                let page = (limit.clamp(1, MAX_PAGE_LENGTH), deadline);
                let changes = self.scan_changes((find_directory(true)?, &omitted), filter, page, &mut shown).await?;
                drop(guard);
                encode_answer(&self.describe_changes(changes, &omitted, timeout).await?)
            }
        };
        Ok(CatalogReply { answer, shown, roster_version: roster.get_roster().version })
    }
}

pub(super) fn build_cursor_error() -> DriveError {
    DriveError::PathConflict("the snapshot of the search's earlier pages is lost; search again".to_owned())
}
