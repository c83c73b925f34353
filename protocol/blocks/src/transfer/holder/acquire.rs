//! Acquires a replica reference: fetches what is missing of this server's share of a tree, and syncs it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::content::{REPLICA_COUNT, StripeSet, TreeRoot};
use meshdrive_core::content_tree::{ContentError, FULL_PAGE_BYTES};
use meshdrive_core::environment::Priority;
use meshdrive_core::ids::{FileKey, ObjectId, PeerId};
use meshdrive_core::topology::Health;

use super::references::{Acquisition, RetirementPolicy};
use crate::transfer::BlockService;
use crate::transfer::download::{Fetcher, SizedObject};
use crate::transfer::monitor::Tolerance;
use crate::transfer::policy::placement::{Placement, Planner, is_in_share};
use crate::transfer::policy::sources::Origin;
use crate::transfer::tree_walk::TreeWalk;

/// A top-up of at most this many chunks is on the path of a small save. Longer ones run at bulk priority.
const MAX_INTERACTIVE_OBJECTS: usize = 16;
/// Holders cannot read chunk sizes. An unstriped tree with many chunks grew by appends, so its chunks are assumed
/// to be this many times smaller than a full one. A wrong guess costs round trips, not memory.
const APPENDED_CHUNKS_PER_REQUEST: u32 = 16;

impl BlockService {
    /// Makes this server a holder of `stripes` of `root`: records the replica reference, fetches missing objects from
    /// `sources` or any other holder, and syncs them. `timeout` is the longest wait without progress.
    pub async fn acquire_reference(
        self: &Arc<Self>,
        file_key: FileKey,
        root: TreeRoot,
        stripes: StripeSet,
        sources: Placement,
        timeout: Duration,
    ) -> Result<(), ContentError> {
        let origin = Origin { file_key, root: Some(root), placement: sources, writer: None };
        let fetcher = Fetcher {
            priority: Priority::Bulk,
            tolerance: Tolerance::High,
            ..Fetcher::for_holder(self, origin, timeout)
        };
        self.complete_acquisition(Acquisition::begin(self, file_key, root, stripes)?, fetcher, root, stripes).await
    }

    /// Like [`Self::acquire_reference`], for a share whose objects the store retains already. A retired server does that
    /// too, so that its drain copies them.
    pub(crate) async fn adopt_reference(
        self: &Arc<Self>,
        file_key: FileKey,
        root: TreeRoot,
        stripes: StripeSet,
        timeout: Duration,
    ) -> Result<(), ContentError> {
        let acquisition = Acquisition::begin_with_policy(self, file_key, root, stripes, RetirementPolicy::Allow)?;
        let origin = Origin { file_key, root: Some(root), placement: Placement::default(), writer: None };
        self.complete_acquisition(acquisition, Fetcher::for_holder(self, origin, timeout), root, stripes).await
    }

    /// Returns the live servers of `placement` that may hold replicas, with more servers outside `excluded` added
    /// until each stripe has 3 valid holders or no server is left.
    pub fn plan_repair(
        &self,
        file_key: FileKey,
        root: TreeRoot,
        mut placement: Placement,
        excluded: &BTreeSet<PeerId>,
    ) -> Placement {
        let topology = self.get_topology();
        // A site whose servers have all refused must not prevent a third copy at another.
        let get_health = |server| self.get_repair_health(server, excluded);
        let planner = Planner::for_repair(&topology, file_key, root, &get_health);
        let is_striped = placement.is_striped();
        planner.remove_ineligible(&mut placement);
        planner.fill_placement(&mut placement, REPLICA_COUNT, is_striped, excluded);
        planner.remove_ineligible(&mut placement);
        placement
    }

    /// Returns the health of `server` as the target of a copy. Those in `excluded` count as down.
    pub(crate) fn get_repair_health(&self, server: PeerId, excluded: &BTreeSet<PeerId>) -> Health {
        if excluded.contains(&server) {
            return Health::Down;
        }
        match self.get_holder_health(server, Tolerance::High) {
            // A target whose link is full of copies answers pings late. Avoiding it would have them made twice.
            Health::Suspect if !self.has_impaired_disk(server) => Health::Responsive,
            health => health,
        }
    }

    pub(super) async fn sync_share(
        self: &Arc<Self>,
        origin: Origin,
        root: TreeRoot,
        stripes: StripeSet,
        timeout: Duration,
    ) -> Result<(), ContentError> {
        let acquisition = Acquisition::begin(self, origin.file_key, root, stripes)?;
        self.complete_acquisition(acquisition, Fetcher::for_holder(self, origin, timeout), root, stripes).await
    }

    async fn complete_acquisition(
        self: &Arc<Self>,
        acquisition: Acquisition<'_>,
        fetcher: Fetcher,
        root: TreeRoot,
        stripes: StripeSet,
    ) -> Result<(), ContentError> {
        let walk = TreeWalk::new(root, acquisition.known_root);
        let mut objects = self.fetch_index(&fetcher, walk, |subtree| acquisition.is_retained(subtree)).await?;
        objects.retain(|&object| is_in_share(object, stripes));
        let ids: Vec<ObjectId> = objects.iter().map(|object| object.id).collect();
        acquisition.mark_objects(&ids);
        self.retain_objects(&fetcher, root, &ids).await?;
        acquisition.finish(&objects);
        Ok(())
    }

    /// Fetches those of `ids` that are missing, and syncs all as replicas, together with the replica reference on their
    /// tree `root`.
    pub(super) async fn retain_objects(
        &self,
        fetcher: &Fetcher,
        root: TreeRoot,
        ids: &[ObjectId],
    ) -> Result<(), ContentError> {
        // The second attempt fetches the cache entries that the first found to be corrupt.
        for _ in 0..2 {
            self.top_up(fetcher.clone(), ids).await?;
            if self.retain_replicas(fetcher.origin.writer, ids).await.map_err(ContentError::Storage)? {
                return Ok(());
            }
        }
        Err(ContentError::Corrupt(format!("objects of tree {:?} do not survive a write to this disk", root.id)))
    }

    /// Stores the index pages that `walk` visits, and returns its objects. It omits subtrees for which `is_skipped` holds.
    pub(crate) async fn fetch_index(
        &self,
        fetcher: &Fetcher,
        mut walk: TreeWalk,
        is_skipped: impl Fn(TreeRoot) -> bool,
    ) -> Result<Vec<TreeRoot>, ContentError> {
        while let pages @ [_, ..] = walk.prune_frontier(&is_skipped).list_next_pages().as_slice() {
            self.top_up(Fetcher { is_page: true, ..fetcher.clone() }, pages).await?;
            walk.expand_frontier(&*self.store).await?;
        }
        walk.list_objects(&*self.store).await
    }

    /// Fetches those of `ids` that are not stored.
    pub(crate) async fn top_up(&self, mut fetcher: Fetcher, ids: &[ObjectId]) -> Result<(), ContentError> {
        ids.iter().for_each(|&id| fetcher.protection.add(id));
        let missing: Vec<ObjectId> = ids.iter().copied().filter(|&id| !self.store.contains(id)).collect();
        let is_repair = fetcher.is_for_holder && fetcher.priority == Priority::Bulk && !fetcher.is_page;
        let mut size = self.get_topology().roster.chunk_size;
        if fetcher.is_page {
            size = FULL_PAGE_BYTES;
        } else if missing.len() > MAX_INTERACTIVE_OBJECTS {
            (fetcher.priority, fetcher.tolerance) = (Priority::Bulk, Tolerance::High);
            if !fetcher.origin.placement.is_striped() {
                size /= APPENDED_CHUNKS_PER_REQUEST;
            }
        }
        let objects: Vec<SizedObject> = missing.into_iter().map(|id| SizedObject { id, size }).collect();
        if is_repair {
            self.fetch_in_copy_window(&fetcher, &objects).await
        } else {
            fetcher.fetch_all(&objects, &|_| {}).await
        }
    }
}
