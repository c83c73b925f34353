//! The queries of a peer. That of the root directory merges a server's answer with this peer's own for its closed volumes.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use meshdrive_core::ids::{PeerId, VolumeId};
use meshdrive_core::interface::{
    ChangeCursor, ChangeFilter, ChangeList, Consistency, DriveResult, NameFilter, NamedUsage, PageRequest,
    SearchResult, TreeEntry, TreeUsage, Usage,
};
use meshdrive_core::path::DrivePath;

use super::Catalog;
use super::requests::SearchCursor;
use super::usage::sort_usages;
use crate::gossip::ReadPolicy;
use crate::namespace::reads::{MAX_PAGE_LENGTH, parse_page_request};

/// The token of a cursor that begins a volume.
const FIRST_TOKEN: u64 = 0;

/// Returns what stands for the server in the cursor of a search that has reached `volume`. No peer has such an ID.
fn encode_volume(volume: VolumeId) -> u32 {
    u32::MAX - u32::from(volume.0)
}

impl Catalog {
    /// Returns one page of the entries below the directory `path` that match `filter`.
    pub async fn search_names(
        &self,
        path: &DrivePath,
        (filter, has_deleted): (NameFilter, bool),
        page: &PageRequest,
        timeout: Duration,
    ) -> DriveResult<SearchResult> {
        let (cursor, limit) = parse_page_request::<SearchCursor>(page)?;
        let first_volume = cursor.as_ref().and_then(|cursor| u16::try_from(u32::MAX - cursor.id).ok()).map(VolumeId);
        let mut result = SearchResult::default();
        if first_volume.is_none() && !self.has_only_volumes(path) {
            let cursor = cursor.as_ref().map(|cursor| (PeerId(cursor.id), cursor.position));
            result = self.search_catalog(path, (&filter, has_deleted), (cursor, limit), timeout).await?;
        }
        for (id, top) in self.list_closed_volumes(path).into_iter().filter(|(id, _)| Some(*id) >= first_volume) {
            if result.next_cursor.is_some() {
                break;
            }
            let token = cursor.as_ref().filter(|_| first_volume == Some(id)).map(|cursor| cursor.position);
            let (token, mut next_token) = (token.filter(|&token| token != FIRST_TOKEN), Some(FIRST_TOKEN));
            if result.entries.len() < limit {
                let search = async {
                    let root =
                        if token.is_none() { self.match_volume_root(&top, &filter, timeout).await? } else { None };
                    let cursor = token.map(|token| (self.namespace.environment.peer_id, token));
                    // A page of a scan has at least one entry, so with the root entry this one may exceed `limit`.
                    let page = (cursor, (limit - result.entries.len() - usize::from(root.is_some())).max(1));
                    Ok((root, self.search_catalog(&top, (&filter, has_deleted), page, timeout).await?))
                };
                next_token = match self.omit_if_cut_off(&top, search.await)? {
                    Some((root, part)) => {
                        result.entries.extend(root.into_iter().chain(part.entries));
                        part.next_cursor.and_then(|it| it.parse::<SearchCursor>().ok()).map(|it| it.position)
                    }
                    None => {
                        result.omitted_volumes.push(top);
                        None
                    }
                };
            }
            result.next_cursor = next_token.map(|token| format!("{}-{token}", encode_volume(id)));
        }
        Ok(SearchResult { truncated: result.next_cursor.is_some(), ..result })
    }

    async fn match_volume_root(
        &self,
        top: &DrivePath,
        filter: &NameFilter,
        timeout: Duration,
    ) -> DriveResult<Option<TreeEntry>> {
        let root = self.namespace.read_newest(top, ReadPolicy::new(Consistency::Local, timeout)).await?;
        let Some((_, root)) = root else { return Ok(None) };
        let entry = self.namespace.describe_stored_entry(root, timeout).await?;
        Ok(entry.map(|entry| TreeEntry { path: top.clone(), entry }).filter(|listed| filter.matches_entry(listed)))
    }

    /// Returns the newest `limit` versions below the directory `path` that match `filter`.
    pub async fn list_changes(
        &self,
        path: &DrivePath,
        filter: ChangeFilter,
        limit: usize,
        timeout: Duration,
    ) -> DriveResult<ChangeList> {
        let (limit, volumes) = (limit.clamp(1, MAX_PAGE_LENGTH), self.list_closed_volumes(path));
        let mut list = ChangeList::default();
        if !self.has_only_volumes(path) {
            list = self.list_catalog_changes(path, filter.clone(), limit, timeout).await?;
        }
        if volumes.is_empty() {
            return Ok(list);
        }
        for (_, top) in volumes {
            match self.omit_if_cut_off(&top, self.list_catalog_changes(&top, filter.clone(), limit, timeout).await)? {
                Some(part) => {
                    let root = self.namespace.read_newest(&top, ReadPolicy::new(Consistency::Local, timeout)).await?;
                    let root = root.map(|(_, root)| self.namespace.describe_version(path, &root));
                    list.versions.extend(part.versions.into_iter().chain(root.filter(|it| filter.matches_version(it))));
                    list.truncated |= part.truncated;
                }
                None => list.omitted_volumes.push(top),
            }
        }
        // A truncated part has `limit` versions, so none that it lacks belongs on this page.
        list.versions.sort_by_cached_key(|info| Reverse(ChangeCursor::from(info)));
        list.truncated |= list.versions.len() > limit;
        list.versions.truncate(limit);
        list.next_cursor = list.versions.last().filter(|_| list.truncated).map(|it| ChangeCursor::from(it).to_string());
        Ok(list)
    }

    /// Returns the totals of the file or tree at `path`.
    pub async fn get_usage(&self, path: &DrivePath, timeout: Duration) -> DriveResult<TreeUsage> {
        let mut tree = TreeUsage::default();
        if !self.has_only_volumes(path) {
            tree = self.get_catalog_usage(path, timeout).await?;
        }
        let volumes = self.list_closed_volumes(path);
        if volumes.is_empty() {
            return Ok(tree);
        }
        let index_usages =
            |usages: Vec<NamedUsage>| BTreeMap::from_iter(usages.into_iter().map(|it| (it.name, it.usage)));
        let (mut members, mut directories) = (index_usages(tree.members), index_usages(tree.directories));
        for (_, top) in volumes {
            let Some(part) = self.omit_if_cut_off(&top, self.get_catalog_usage(&top, timeout).await)? else {
                tree.omitted_volumes.push(top);
                continue;
            };
            let own_usage = Usage { directory_count: 1, ..Usage::default() };
            let root = self.namespace.get_info(&top, None, ReadPolicy::new(Consistency::Local, timeout)).await?;
            for NamedUsage { name, usage } in
                part.members.into_iter().chain([NamedUsage { name: root.member, usage: own_usage }])
            {
                *members.entry(name).or_default() += usage;
                tree.usage += usage;
            }
            directories.insert(top.to_string(), part.usage);
        }
        let mut directories = sort_usages(directories, |_| true);
        let truncated = tree.truncated || directories.len() > MAX_PAGE_LENGTH;
        directories.truncate(MAX_PAGE_LENGTH);
        Ok(TreeUsage { members: sort_usages(members, |_| false), directories, truncated, ..tree })
    }
}
