//! Plans how the files of a home continue after a recovery has given up its servers.
//!
//! A server plans, because it has every head. It changes only versions from before the last recovery of their own home, so
//! no plan undoes a later save.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::entry::{Entry, EntryKind};
use meshdrive_core::environment::{Method, Request};
use meshdrive_core::ids::{DirectoryId, FileKey, PeerId, ShardId, Version};
use meshdrive_core::record::LogId;
use serde::{Deserialize, Serialize};

use crate::repair::continuable_versions::{OPEN_END, Selection};
use crate::repair::lost_moves::ContinuedVersion;
use crate::repair::off_site_versions::list_other_parts;
use crate::repair::{PAGE_LENGTH, Repair};

/// Covers several rounds of questions to all servers.
const PLAN_TIMEOUT: Duration = Duration::from_secs(120);

/// Replaces the newest version of one file.
#[derive(Clone, Serialize, Deserialize)]
pub struct Rollback {
    /// The file.
    pub file_key: FileKey,
    /// Its newest version, which lacks its content or another part of its transaction.
    pub newest: Entry,
    /// The version of a file that takes its place. Without one, the file is deleted.
    pub restored: Option<Entry>,
    /// Where that version is saved.
    pub kind: RollbackKind,
}

/// How the restored version of a [`Rollback`] relates to the file that has its name.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum RollbackKind {
    /// It is an earlier version of that file.
    SameFile,
    /// Its move or deletion is undone, and it gets its name back.
    UndoneRemoval,
    /// Its move or deletion, which is [`Rollback::newest`], is undone. A later file keeps the name, so it becomes a copy.
    /// If no server has that tombstone, `newest` is a version after it.
    Copy,
}

/// The plan for one page of heads.
#[derive(Default, Serialize, Deserialize)]
pub struct RollbackPage {
    /// The directories whose moves may have survived in part, each with logs that have or have had its link.
    pub directories: BTreeMap<DirectoryId, Vec<FileKey>>,
    /// The rollbacks of each group belong into one transaction.
    pub groups: Vec<Vec<Rollback>>,
    /// The versions that may follow a move whose tombstone is lost.
    pub continued_versions: Vec<ContinuedVersion>,
    /// The last examined file, unless none is left.
    pub next_cursor: Option<FileKey>,
}

/// Asks for the plan for the files after the cursor.
#[derive(Serialize, Deserialize)]
pub(crate) struct PlanRequest(Option<FileKey>);

impl Request for PlanRequest {
    const METHOD: Method = Method::PLAN_ROLLBACKS;
    type Reply = Result<RollbackPage, String>;
}

/// Asks for the version of one file that the plan restores.
#[derive(Serialize, Deserialize)]
pub(crate) struct RestoredVersionRequest(FileKey);

impl Request for RestoredVersionRequest {
    const METHOD: Method = Method::FIND_RESTORED_VERSION;
    type Reply = Result<Option<Entry>, String>;
}

impl Repair {
    /// Has the nearest server plan the rollbacks of the files after `cursor`.
    pub async fn fetch_rollbacks(&self, cursor: Option<FileKey>) -> Result<RollbackPage, String> {
        if self.list_recovered_shards().is_empty() {
            return Ok(RollbackPage::default());
        }
        self.call_planner(&PlanRequest(cursor)).await?
    }

    /// Returns the version that the rollback of `file_key` restores, if one is due.
    pub async fn fetch_restored_version(&self, file_key: FileKey) -> Result<Option<Entry>, String> {
        if !self.list_recovered_shards().contains(&self.roster.get_roster().get_directory_shard(file_key.directory)) {
            return Ok(None);
        }
        self.call_planner(&RestoredVersionRequest(file_key)).await?
    }

    pub(crate) async fn call_planner<R: Request + Sync>(&self, request: &R) -> Result<R::Reply, String> {
        let server = self.find_nearest_server().ok_or("no server is reachable")?;
        let reply = self.environment.call_while_live(&*self.liveness, server, request, PLAN_TIMEOUT).await;
        reply.map_err(|error| error.to_string())
    }

    /// Returns the shards of the homes of which a recovery has given up a quorum.
    fn list_recovered_shards(&self) -> BTreeSet<ShardId> {
        let roster = self.roster.get_roster();
        let shards = roster.shard_recovery_key_versions.keys().copied();
        shards.filter(|&shard| roster.get_home_site(shard).is_some()).collect()
    }

    pub(crate) async fn handle_plan_request(
        self: Arc<Self>,
        _: PeerId,
        PlanRequest(cursor): PlanRequest,
    ) -> Result<RollbackPage, String> {
        let roster = self.roster.get_roster();
        let cursor_shard = cursor.map(|file_key| roster.get_directory_shard(file_key.directory));
        for shard in self.list_recovered_shards().into_iter().filter(|&shard| Some(shard) >= cursor_shard) {
            self.check_merged(shard)?;
            let after = cursor.filter(|_| Some(shard) == cursor_shard).map(LogId::File);
            let heads = self.heads.list_shard(shard, after, PAGE_LENGTH);
            let mut file_keys = Vec::from_iter(heads.iter().filter_map(|head| head.get_file_key()));
            let Some(&last_key) = file_keys.last() else { continue };
            file_keys.retain(|file_key| !file_key.is_internal());
            let selection = self.select_for_rollback(&file_keys).await?;
            let (groups, continued_versions) =
                (self.group_rollbacks(&selection), self.list_continued_versions(&file_keys, &selection));
            let directories = self.list_moved_directories(&file_keys, &groups);
            return Ok(RollbackPage { directories, groups, continued_versions, next_cursor: Some(last_key) });
        }
        Ok(RollbackPage::default())
    }

    /// Lists the directories that `file_keys` link and that have moved, those of their entries that have no link, and those
    /// of `groups`.
    fn list_moved_directories(
        &self,
        file_keys: &[FileKey],
        groups: &[Vec<Rollback>],
    ) -> BTreeMap<DirectoryId, Vec<FileKey>> {
        let (roster, mut directories) = (self.roster.get_roster(), BTreeMap::new());
        let changed_keys = BTreeSet::from_iter(groups.iter().flatten().map(|rollback| rollback.file_key));
        for &file_key in file_keys.iter().chain(&changed_keys) {
            let Some(entry) = self.heads.get_head(LogId::File(file_key)).and_then(|head| head.entry.clone()) else {
                continue;
            };
            let has_moved = entry.get_last_part_version() > 0 && roster.count_later_recoveries(file_key, &entry) > 0;
            if let Some(id) = entry.directory_id.filter(|_| entry.kind == EntryKind::Directory && has_moved) {
                directories.insert(id, self.heads.find_directory_logs(id));
            }
            let mut logs = self.heads.find_directory_logs(file_key.directory);
            if changed_keys.contains(&file_key) || logs.is_empty() && !entry.is_tombstone() {
                logs.extend(
                    entry.ancestry.list_logs(file_key.directory).and_then(|mut it| it.pop()).map(|(log, _)| log),
                );
                directories.insert(file_key.directory, logs);
            }
        }
        directories
    }

    pub(crate) async fn handle_restored_version_request(
        self: Arc<Self>,
        _: PeerId,
        RestoredVersionRequest(file_key): RestoredVersionRequest,
    ) -> Result<Option<Entry>, String> {
        self.check_merged(self.roster.get_roster().get_directory_shard(file_key.directory))?;
        let mut rollbacks = self.group_rollbacks(&self.select_for_rollback(&[file_key]).await?).into_iter().flatten();
        Ok(rollbacks.find(|it| it.file_key == file_key && it.kind != RollbackKind::Copy).and_then(|it| it.restored))
    }

    fn check_merged(&self, shard: ShardId) -> Result<(), String> {
        let is_merged = self.heads.is_verified(shard);
        is_merged.then_some(()).ok_or_else(|| format!("the servers have not merged their records of shard {shard} yet"))
    }

    async fn select_for_rollback(&self, file_keys: &[FileKey]) -> Result<Selection, String> {
        // A server that is down may have a newer version than the others.
        let servers = Vec::from_iter(self.build_view().servers.keys().copied());
        let selection = self.select_recovered_versions(file_keys, &servers).await;
        Ok(selection.ok_or("a server does not answer, or a move or file set is not settled yet")?)
    }

    /// Returns the rollbacks of one log, and whether they change more than a version whose content is lost.
    fn list_log_rollbacks(&self, file_key: FileKey, selection: &Selection) -> (Vec<Rollback>, bool) {
        let log = &selection.logs[&file_key];
        let Some(head) = &log.head else { return Default::default() };
        let is_eligible = |&(end, entry): &(Version, &Entry)| {
            end == OPEN_END || entry.kind != EntryKind::File || selection.may_revive(file_key, entry)
        };
        let (mut segments, mut rollbacks) = (log.iterate_selected_segments().filter(is_eligible), Vec::new());
        let (end, selected) = segments.next().unzip();
        let restored = selected.filter(|entry| entry.kind == EntryKind::File).cloned();
        let mut is_needed = false;
        if selected != Some(head) && (restored.is_some() || !head.is_tombstone()) {
            is_needed = restored.is_some()
                || selected.is_some_and(|removal| removal.version > head.version)
                || selection.links.iter().any(|&(dependent, _)| dependent == file_key);
            let is_same_file = restored.is_none() || end == Some(OPEN_END);
            let kind = if is_same_file { RollbackKind::SameFile } else { RollbackKind::UndoneRemoval };
            rollbacks.push(Rollback { file_key, newest: head.clone(), restored, kind });
        }
        for (end, entry) in segments.filter(|(_, entry)| entry.kind == EntryKind::File) {
            if let Some(removal) = log.get_removal(end) {
                let (newest, restored) = (removal.clone(), Some(entry.clone()));
                rollbacks.push(Rollback { file_key, newest, restored, kind: RollbackKind::Copy });
                is_needed = true;
            }
        }
        (rollbacks, is_needed)
    }

    /// Omits the groups in which all files are lost and have no earlier version, since a peer's cache may still have those.
    fn group_rollbacks(&self, selection: &Selection) -> Vec<Vec<Rollback>> {
        let mut rollbacks =
            BTreeMap::from_iter(selection.logs.keys().map(|&it| (it, self.list_log_rollbacks(it, selection))));
        let mut links = selection.links.clone();
        // No server has a row of a version whose content is lost.
        for (&file_key, log) in selection.logs.iter().filter(|(file_key, _)| !rollbacks[*file_key].0.is_empty()) {
            links.extend(log.head.iter().flat_map(list_other_parts).map(|(part_key, _)| (file_key, part_key)));
        }
        let mut neighbors = BTreeMap::<FileKey, Vec<FileKey>>::new();
        for (first, second) in links.iter().flat_map(|&(first, second)| [(first, second), (second, first)]) {
            neighbors.entry(first).or_default().push(second);
        }
        let mut groups = Vec::new();
        while let Some((&first_key, _)) = rollbacks.first_key_value() {
            let (mut group, mut stack, mut is_group_needed) = (Vec::new(), vec![first_key], false);
            while let Some(file_key) = stack.pop() {
                let Some((log_rollbacks, is_needed)) = rollbacks.remove(&file_key) else { continue };
                stack.extend(neighbors.remove(&file_key).into_iter().flatten());
                group.extend(log_rollbacks);
                is_group_needed |= is_needed;
            }
            groups.extend(is_group_needed.then_some(group));
        }
        groups
    }
}
