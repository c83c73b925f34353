//! Turns the replicas that no replica reference covers into evictable cache entries.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::time::Duration;

use futures::future::join_all;
use meshdrive_core::chunk_store::Retention;
use meshdrive_core::content_tree::ContentError;
use meshdrive_core::environment::Table;
use meshdrive_core::ids::ObjectId;

use crate::repair::passes::iterate_pages;
use crate::repair::{PAGE_LENGTH, Repair};
use crate::transfer::ReplicaReference;

/// Has one row from the request of a full sweep until its end, so that a crash does not skip it.
const SWEEP_REQUEST: Table = Table(92);
/// The row with an empty key has the uptime at the end of the last sweep, or else at the first pass.
const LAST_SWEEP: Table = Table(98);
/// The key in [`LAST_SWEEP`] of the roots that the last sweep could not read completely, each with the uptime since which
/// no server has had that tree.
const LOST_TREES_KEY: [u8; 1] = [0];
/// A sweep waits for an index page that no server has for the retention period, and at least this long.
const MIN_LOST_PAGE_DURATION: Duration = Duration::from_secs(30);
/// A sweep marks every archived replica reference. This pause for each makes the average cost independent of their
/// number.
const PAUSE_PER_ARCHIVED_REFERENCE: Duration = Duration::from_millis(100);
/// The pause is at most this fraction of the retention period, in which about that fraction of the replica references
/// expires.
const MAX_PAUSE_DIVISOR: u32 = 30;
/// Objects of released trees after which a sweep takes no further tree: about 20 MB.
const MAX_SWEPT_OBJECTS: usize = 1 << 18;

impl Repair {
    /// Makes the next sweep a full one, which also finds the objects of failed acquisitions.
    pub(crate) fn request_sweep(&self) {
        self.environment.database.put_value(SWEEP_REQUEST, [], &());
    }

    pub(crate) fn is_sweep_requested(&self) -> bool {
        self.environment.database.get(SWEEP_REQUEST, &[]).is_some()
            || self.block_service.iterate_released_trees().next().is_some()
    }

    fn is_sweep_due(&self) -> bool {
        let last_end: Duration = self.environment.database.get_value(LAST_SWEEP, &[]).unwrap_or_default();
        let pause = PAUSE_PER_ARCHIVED_REFERENCE * u32::try_from(self.count_archived_references()).unwrap_or(u32::MAX);
        self.retention_states.get_uptime().saturating_sub(last_end)
            >= pause.min(self.get_retention() / MAX_PAUSE_DIVISOR)
            || self.store.get_health().is_nearly_full()
    }

    /// Sweeps if a replica reference was released since the last sweep, and its pause is over or space is short.
    pub(crate) async fn sweep_objects(&self) {
        if self.environment.database.get(LAST_SWEEP, &[]).is_none() {
            self.environment.database.put_value(LAST_SWEEP, [], &self.retention_states.get_uptime());
        }
        let mut is_full = self.environment.database.get(SWEEP_REQUEST, &[]).is_some();
        if !self.is_sweep_requested()
            || self.store.has_imported_replicas()
            || self.has_pending_adoptions()
            || !self.is_sweep_due()
        {
            return;
        }
        is_full |= !self.block_service.has_all_owners();
        // Only a full sweep decides that an unreadable page is lost.
        if !is_full && self.sweep_released_trees().await.is_ok() || self.sweep_all_objects().await {
            self.environment.database.put_value(LAST_SWEEP, [], &self.retention_states.get_uptime());
        }
    }

    /// Releases those objects of the released trees that none of their owners covers.
    async fn sweep_released_trees(&self) -> Result<(), ContentError> {
        let (block_service, mut trees) = (&self.block_service, self.block_service.iterate_released_trees().peekable());
        while trees.peek().is_some() {
            let (mut keys, mut ids, mut visited_ids) = (Vec::new(), BTreeSet::new(), HashSet::new());
            while let Some((key, tree)) = trees.next_if(|_| ids.len() < MAX_SWEPT_OBJECTS) {
                block_service.add_released_objects(tree, &mut ids, &mut visited_ids).await?;
                keys.push(key);
            }
            let ids = Vec::from_iter(ids);
            let (mut sweep, owners) = block_service.begin_partial_sweep(&ids).await;
            for file_key in owners {
                let archived_pages =
                    iterate_pages(|after| block_service.list_archived_file_references(file_key, after, PAGE_LENGTH));
                for reference in archived_pages.chain(self.iterate_file_pages(file_key)).flatten() {
                    sweep.mark_reference(&reference).await?;
                    tokio::task::consume_budget().await;
                }
            }
            for page in ids.chunks(PAGE_LENGTH) {
                sweep.release_objects(page);
                self.yield_to_clients().await;
            }
            block_service.delete_released_trees(keys);
        }
        Ok(())
    }

    /// Releases all objects that no replica reference covers. Returns false if it has to wait for a repair.
    async fn sweep_all_objects(&self) -> bool {
        let keys = self.block_service.iterate_released_trees().map(|(key, _)| key).collect();
        let (mut sweep, mut unreadable) = (self.block_service.begin_sweep().await, Vec::new());
        for page in self.iterate_archived_pages().chain(self.iterate_reference_pages()) {
            for reference in page {
                if let Err(error) = sweep.mark_reference(&reference).await {
                    unreadable.push((reference, error));
                }
            }
            self.yield_to_clients().await;
        }
        let are_lost = self.record_lost_trees(unreadable.iter().map(|(reference, _)| reference)).await;
        if let Some((reference, error)) = unreadable.first().filter(|_| !are_lost) {
            tracing::warn!(file_key = %reference.file_key, %error, "garbage collection waits for a repair");
            return false;
        }
        for mut page in self.store.iterate_retained_pages(Retention::Replica, None) {
            // A quarantined object may return together with the unreadable page.
            page.retain(|&id| unreadable.is_empty() || self.store.is_retained(Retention::Replica, id));
            sweep.release_objects(&page);
            self.yield_to_clients().await;
        }
        if unreadable.is_empty() {
            let mut owned_ids = self.block_service.iterate_owned_objects();
            while let page @ [_, ..] = &Vec::from_iter(owned_ids.by_ref().take(PAGE_LENGTH))[..] {
                sweep.release_objects(page);
                self.yield_to_clients().await;
            }
            self.block_service.finish_owners();
        }
        self.block_service.delete_released_trees(keys);
        self.environment.database.delete_value(SWEEP_REQUEST, []);
        true
    }

    /// Notes which of the unreadable trees of `references` no server has, and returns whether all have been lost for the
    /// retention period. Their chunks are of no use without the keys in the page.
    async fn record_lost_trees(&self, references: impl Iterator<Item = &ReplicaReference>) -> bool {
        let (database, uptime) = (&self.environment.database, self.retention_states.get_uptime());
        let trees = Vec::from_iter(references.map(|reference| (reference.file_key, reference.root)));
        let old_times: BTreeMap<ObjectId, Duration> =
            database.get_value(LAST_SWEEP, &LOST_TREES_KEY).unwrap_or_default();
        let mut times = BTreeMap::new();
        if !trees.is_empty() {
            let view = self.build_view();
            let ask_server = async |&server| {
                view.get_boot_id(server)?;
                self.block_service.confirm_references(server, &trees).await
            };
            // A server that does not answer may have the page.
            let replies: Option<Vec<_>> = join_all(view.servers.keys().map(ask_server)).await.into_iter().collect();
            let Some(replies) = replies else { return false };
            for (index, (_, root)) in trees.iter().enumerate() {
                if replies.iter().all(|holders| holders[index].stripes.0 == 0) {
                    times.insert(root.id, old_times.get(&root.id).copied().unwrap_or(uptime));
                }
            }
        }
        if times != old_times {
            database.put_value(LAST_SWEEP, LOST_TREES_KEY, &times);
        }
        let duration = self.get_retention().max(MIN_LOST_PAGE_DURATION);
        trees.iter().all(|(_, root)| times.get(&root.id).is_some_and(|&time| uptime >= time.saturating_add(duration)))
    }
}
