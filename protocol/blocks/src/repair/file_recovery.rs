//! Plans how the files of a home continue after a recovery has given up its servers.
//!
//! A server plans, because it has every head. It changes only versions from before the recovery, so a repeated plan undoes no
//! later save.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::entry::Entry;
use meshdrive_core::environment::{Method, Request};
use meshdrive_core::ids::{FileKey, PeerId, ShardId};
use meshdrive_core::record::LogId;
use serde::{Deserialize, Serialize};

use crate::repair::off_site_versions::Selection;
use crate::repair::{PAGE_LENGTH, Repair};

/// Covers several rounds of questions to all servers.
const PLAN_TIMEOUT: Duration = Duration::from_secs(120);

/// Replaces the newest version of one file.
#[derive(Serialize, Deserialize)]
pub struct Rollback {
    /// The file.
    pub file_key: FileKey,
    /// Its newest version, which lacks its content or another part of its transaction.
    pub newest: Entry,
    /// The version of a file that takes its place. Without one, the file is deleted.
    pub restored: Option<Entry>,
}

/// The plan for one page of heads.
#[derive(Default, Serialize, Deserialize)]
pub struct RollbackPage {
    /// The rollbacks of each group belong into one transaction.
    pub groups: Vec<Vec<Rollback>>,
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

    async fn call_planner<R: Request + Sync>(&self, request: &R) -> Result<R::Reply, String> {
        let server = self.find_nearest_server().ok_or("no server is reachable")?;
        let reply = self.environment.call_while_live(&*self.liveness, server, request, PLAN_TIMEOUT).await;
        reply.map_err(|error| error.to_string())
    }

    /// Returns the shards of the homes that a recovery has given new acceptors.
    fn list_recovered_shards(&self) -> BTreeSet<ShardId> {
        let roster = self.roster.get_roster();
        let shards = roster.merge_generations.iter().map(|&(shard, _)| shard);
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
            return Ok(RollbackPage { groups: self.plan_rollbacks(&file_keys).await?, next_cursor: Some(last_key) });
        }
        Ok(RollbackPage::default())
    }

    pub(crate) async fn handle_restored_version_request(
        self: Arc<Self>,
        _: PeerId,
        RestoredVersionRequest(file_key): RestoredVersionRequest,
    ) -> Result<Option<Entry>, String> {
        self.check_merged(self.roster.get_roster().get_directory_shard(file_key.directory))?;
        let mut rollbacks = self.plan_rollbacks(&[file_key]).await?.into_iter().flatten();
        Ok(rollbacks.find(|rollback| rollback.file_key == file_key).and_then(|rollback| rollback.restored))
    }

    fn check_merged(&self, shard: ShardId) -> Result<(), String> {
        let is_merged = self.heads.is_verified(shard);
        is_merged.then_some(()).ok_or_else(|| format!("the servers have not merged their records of shard {shard} yet"))
    }

    async fn plan_rollbacks(&self, file_keys: &[FileKey]) -> Result<Vec<Vec<Rollback>>, String> {
        // A server that is down may have a newer version than the others.
        let (roster, servers) = (self.roster.get_roster(), Vec::from_iter(self.build_view().servers.keys().copied()));
        let is_final = |entry: &Entry| !roster.predates_lossy_recovery(entry);
        let selection = self.select_continuable_versions(file_keys, &servers, is_final).await;
        Ok(self.group_rollbacks(selection.ok_or("a server does not answer, or a move or file set is not settled yet")?))
    }

    /// Omits the groups in which all files are lost and have no earlier version, since a peer's cache may still have those.
    fn group_rollbacks(&self, Selection { mut versions, links }: Selection) -> Vec<Vec<Rollback>> {
        let mut neighbors = BTreeMap::<FileKey, Vec<FileKey>>::new();
        for (first, second) in links.iter().flat_map(|&(first, second)| [(first, second), (second, first)]) {
            neighbors.entry(first).or_default().push(second);
        }
        let mut groups = Vec::new();
        while let Some((&first_key, _)) = versions.first_key_value() {
            let (mut group, mut stack, mut has_readable_file) = (Vec::new(), vec![first_key], false);
            while let Some(file_key) = stack.pop() {
                let Some(selected) = versions.remove(&file_key) else { continue };
                stack.extend(neighbors.remove(&file_key).into_iter().flatten());
                let head = self.heads.get_head(LogId::File(file_key));
                let Some(newest) = head.and_then(|head| head.entry.clone()).filter(|it| Some(it) != selected.as_ref())
                else {
                    continue;
                };
                let restored = selected.filter(|entry| !entry.is_tombstone());
                if restored.is_some() || !newest.is_tombstone() {
                    has_readable_file |=
                        restored.is_some() || links.iter().any(|&(dependent, _)| dependent == file_key);
                    group.push(Rollback { file_key, newest, restored });
                }
            }
            groups.extend(has_readable_file.then_some(group));
        }
        groups
    }
}
