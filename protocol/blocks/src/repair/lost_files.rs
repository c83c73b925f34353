//! Finds the files whose holders have all failed. No pass counts those, because each server visits only what it holds.
//!
//! That takes at least 3 failed disks, and a disk after a crash may be a snapshot. So each server remembers the boot of every
//! server, and when 3 of those are not continued, it looks for the content of the newest version of each file in its shards.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::content::{Content, Holder, REPLICA_COUNT, StripeSet, TreeRoot};
use meshdrive_core::environment::Table;
use meshdrive_core::ids::{BootId, FileKey, PeerId};
use meshdrive_roster::list_served_shards;
use serde::{Deserialize, Serialize};

use crate::repair::passes::POLL_INTERVAL;
use crate::repair::server_view::{Presence, ServerView};
use crate::repair::{PAGE_LENGTH, Repair};

/// One row: the [`KnownDisks`].
const KNOWN_DISKS: Table = Table(63);
/// A search that has found lost files is repeated after this pause, and this many times its duration.
pub(crate) const MIN_SEARCH_PAUSE: Duration = Duration::from_secs(5);
pub(crate) const SEARCH_PAUSE_FACTOR: u32 = 20;

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
struct KnownDisks {
    /// The last known boot of each server that has not failed. Only earlier releases use the number.
    checkpoints: BTreeMap<PeerId, (BootId, u64)>,
    /// The disks that have failed since the last search that found no lost file.
    failure_count: usize,
    /// The servers that may have run: those that were seen live, and all that were enrolled before this row existed.
    started_servers: BTreeSet<PeerId>,
}

/// A tree with its recorded holders, and the stripes that live servers are known to retain.
struct Query {
    tree: (FileKey, TreeRoot),
    holders: Vec<Holder>,
    stripes: StripeSet,
}

/// The result of the last check.
#[derive(Default)]
pub(crate) struct LostFiles {
    /// The view under which it began.
    pub view: Option<Arc<ServerView>>,
    pub file_count: u64,
}

impl Repair {
    pub(crate) async fn watch_lost_files(self: Arc<Self>) {
        let mut next_search_time = Duration::ZERO;
        loop {
            self.environment.sleep(POLL_INTERVAL).await;
            let (view, start_time) = (self.build_view(), self.environment.get_time());
            let is_current = {
                let lost_files = self.lost_files.lock();
                lost_files.view.as_ref() == Some(&view) && (lost_files.file_count == 0 || start_time < next_search_time)
            };
            if is_current {
                continue;
            }
            self.record_started_servers(&view);
            if !view.has_majority() {
                continue;
            }
            let Some(file_count) = self.check_lost_files(&view).await else { continue };
            let end_time = self.environment.get_time();
            next_search_time = end_time + MIN_SEARCH_PAUSE + (end_time - start_time) * SEARCH_PAUSE_FACTOR;
            *self.lost_files.lock() = LostFiles { view: Some(view), file_count };
        }
    }

    /// Writes the row of a new disk, which cannot tell whether the enrolled servers have run.
    pub(crate) fn initialize_known_disks(&self) {
        if self.environment.database.get(KNOWN_DISKS, &[]).is_none() {
            let started_servers = self.roster.get_roster().iterate_servers().map(|server| server.id).collect();
            self.environment.database.put_value(KNOWN_DISKS, [], &KnownDisks { started_servers, ..Default::default() });
        }
    }

    fn load_known_disks(&self) -> KnownDisks {
        self.environment.database.get_value(KNOWN_DISKS, &[]).unwrap_or_default()
    }

    fn record_started_servers(&self, view: &ServerView) {
        let mut disks = self.load_known_disks();
        let old_count = disks.started_servers.len();
        disks.started_servers.extend(view.iterate_live_servers().chain(view.unstable.keys().copied()));
        if disks.started_servers.len() > old_count {
            self.environment.database.put_value(KNOWN_DISKS, [], &disks);
        }
    }

    /// Returns the servers that this one has not seen live since their enrolment.
    pub(crate) fn list_unstarted_servers(&self, view: &ServerView) -> BTreeSet<PeerId> {
        let started_servers = self.load_known_disks().started_servers;
        let is_unstarted = |server: &PeerId| !started_servers.contains(server) && view.get_boot_id(*server).is_none();
        view.servers.keys().copied().filter(is_unstarted).collect()
    }

    /// Returns the number of lost files, or `None` if a live server has not answered the search.
    async fn check_lost_files(&self, view: &ServerView) -> Option<u64> {
        self.fetch_final_checkpoints(view).await;
        let mut disks = self.update_known_disks(view);
        if disks.failure_count < REPLICA_COUNT {
            return Some(0);
        }
        let file_count = self.count_lost_files(view).await?;
        if file_count == 0 {
            disks.failure_count = 0;
            self.environment.database.put_value(KNOWN_DISKS, [], &disks);
        }
        Some(file_count)
    }

    /// Counts the disks that have failed since the last call, and stores the result.
    fn update_known_disks(&self, view: &ServerView) -> KnownDisks {
        let old_disks = self.load_known_disks();
        let get_known_boot = |server: PeerId| old_disks.checkpoints.get(&server).map(|&(boot_id, _)| boot_id);
        let servers = view.iterate_live_servers().filter(|&server| get_known_boot(server) != view.get_boot_id(server));
        let new_boots =
            BTreeMap::from_iter(servers.filter_map(|server| Some((server, (view.get_boot_id(server)?, 0)))));
        let mut disks = old_disks.clone();
        disks.checkpoints.retain(|server, (boot_id, _)| {
            (!new_boots.contains_key(server) || self.is_continued(view, *server, *boot_id))
                && view.servers.get(server).is_some_and(|&presence| presence != Presence::Overdue)
        });
        disks.failure_count += old_disks.checkpoints.len() - disks.checkpoints.len();
        disks.checkpoints.extend(new_boots);
        if disks != old_disks {
            self.environment.database.put_value(KNOWN_DISKS, [], &disks);
        }
        disks
    }

    async fn count_lost_files(&self, view: &ServerView) -> Option<u64> {
        let mut file_count = 0;
        for shard in list_served_shards(&self.roster.get_roster(), self.environment.peer_id) {
            let mut cursor = None;
            while let heads @ [.., last_head] = &self.heads.list_shard(shard, cursor, PAGE_LENGTH)[..] {
                cursor = Some(last_head.log);
                let contents = heads.iter().filter_map(|head| {
                    let mut content = head.entry.as_ref()?.content.clone()?;
                    head.resolve_holders(&mut content, &self.roster.get_roster());
                    Some((head.get_file_key()?, content))
                });
                file_count += self.list_lost_contents(contents.collect(), view).await?.len() as u64;
                self.yield_to_clients().await;
            }
        }
        Some(file_count)
    }

    /// Returns the files of those `contents` with a stripe that no live server retains.
    pub(crate) async fn list_lost_contents(
        &self,
        contents: Vec<(FileKey, Content)>,
        view: &ServerView,
    ) -> Option<Vec<FileKey>> {
        let build_query = |(file_key, content): (FileKey, Content)| {
            let mut holders = content.list_tree_holders();
            self.continue_statements(&mut holders, view);
            Query { tree: (file_key, content.root), stripes: view.find_source_stripes(&holders), holders }
        };
        let mut queries: Vec<_> = contents.into_iter().map(build_query).collect();
        let mut servers = Vec::from_iter(view.iterate_live_servers());
        servers.sort_by_cached_key(|&server| self.environment.transport.get_round_trip_time(server));
        // The recorded holders come first, so that a server which holds nothing gets no query.
        for is_recorded in [true, false] {
            for &server in &servers {
                queries.retain(|query| query.stripes != StripeSet::ALL);
                let is_due =
                    |query: &&mut Query| query.holders.iter().any(|holder| holder.peer == server) == is_recorded;
                let due_queries = Vec::from_iter(queries.iter_mut().filter(is_due));
                let trees = Vec::from_iter(due_queries.iter().map(|query| query.tree));
                let holders = self.block_service.confirm_references(server, &trees).await?;
                due_queries.into_iter().zip(holders).for_each(|(query, holder)| query.stripes.0 |= holder.stripes.0);
            }
        }
        Some(queries.iter().filter(|query| query.stripes != StripeSet::ALL).map(|query| query.tree.0).collect())
    }
}
