//! Pushes the objects of a save to a large file.
//!
//! Its upper index pages and a small change go to every well-connected site. The next writer of the file then finds the
//! pages on its LAN, and a reader of the change finds everything there. Streamed chunks go only to subscribed sites.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use meshdrive_core::content::TreeRoot;
use meshdrive_core::content_tree::list_children;
use meshdrive_core::environment::Priority;
use meshdrive_core::ids::{FileKey, ObjectId, PeerId, compute_rendezvous_weight};

use crate::transfer::BlockService;
use crate::transfer::messages::{PushPlan, PushRequest, StreamPush};
use crate::transfer::metrics::sum_lengths;
use crate::transfer::monitor::Tolerance;
use crate::transfer::policy::broadcast::{BroadcastPlan, PushEdge, select_push_priority, select_subtree};
use crate::transfer::policy::placement::Placement;
use crate::transfer::policy::sources::{Origin, rank_stripe_gateways};

/// The most bytes of one such push. It covers the whole index of 800 chunks.
const MAX_PUSHED_BYTES: usize = 72 << 10;
/// The other sites to which the writer sends the objects itself. They pass them on.
const SEED_COUNT: usize = 3;
/// A writer whose uplink needs longer for one copy sends only one.
const MAX_SEED_COPY_TIME: Duration = Duration::from_millis(2);
/// One push costs this much of the writer's budget for speculation.
const PUSH_COST: Duration = Duration::from_millis(10);

impl BlockService {
    /// Pushes the stored index pages of `root`, from the top, up to the limit of a push.
    pub(crate) async fn push_index(&self, file_key: FileKey, root: TreeRoot) {
        let (mut pages, mut queue, mut length) = (Vec::new(), VecDeque::from([root]), 0);
        while length < MAX_PUSHED_BYTES
            && let Some(page) = queue.pop_front()
        {
            if page.height > 0
                && let Some(bytes) = self.store.get(page.id).await
            {
                queue.extend(list_children(&bytes).unwrap_or_default());
                length += bytes.len();
                pages.push((page, bytes));
            }
        }
        // No reader waits for these pages alone, so one copy leaves the writer.
        self.push_through_seeds(file_key, root, pages, 1);
    }

    /// Sends `object`, which this holder has received along its chain, to its gateways at the subscribed sites.
    ///
    /// The holders outside the writer's site are the top of a binary tree, which each computes by itself. So no server sends
    /// more than two copies, the chain's included.
    pub(crate) fn push_streamed_object(&self, StreamPush { file_key, holders }: &StreamPush, object: &Bytes) {
        let topology = self.get_topology();
        let get_site = |peer: &PeerId| topology.roster.get_peer(*peer).map(|peer| peer.site);
        let mut sites = self.list_subscribed_sites(file_key.directory, true);
        sites.retain(|&site| holders.iter().all(|holder| get_site(holder) != Some(site)));
        let is_seed = |holder: &&PeerId| get_site(holder) != holders.first().and_then(get_site);
        let seeds = holders.iter().filter(is_seed).copied().filter(|&holder| topology.is_well_connected(holder));
        let mut nodes = Vec::from_iter(seeds);
        if sites.is_empty() || !nodes.contains(&topology.local_peer) {
            return;
        }
        let (id, seed_count) = (ObjectId::compute(object), nodes.len());
        sites.sort_by_cached_key(|site| compute_rendezvous_weight(&id, site));
        let get_health = |server| self.get_health(server, Tolerance::High);
        let find_gateway = |site| rank_stripe_gateways(&topology, Some(site), id, &get_health).first().copied();
        nodes.extend(sites.into_iter().filter_map(find_gateway));
        let build_edge = |index: usize| PushEdge {
            sender: nodes[(index - 1) / 2],
            receiver: nodes[index],
            priority: Priority::Bulk,
        };
        let edges = select_subtree(&Vec::from_iter((seed_count..nodes.len()).map(build_edge)), topology.local_peer);
        let origin = Origin { file_key: *file_key, root: None, placement: Placement::default(), writer: None };
        self.start_push(PushPlan { origin, completes_tree: false, edges }, std::slice::from_ref(object));
    }

    /// Pushes all of `objects` if the limit admits that, and otherwise the highest pages.
    pub(crate) fn push_short_objects(&self, file_key: FileKey, root: TreeRoot, objects: Vec<(TreeRoot, Bytes)>) {
        self.push_through_seeds(file_key, root, objects, SEED_COUNT);
    }

    fn push_through_seeds(
        &self,
        file_key: FileKey,
        root: TreeRoot,
        mut objects: Vec<(TreeRoot, Bytes)>,
        seed_count: usize,
    ) {
        let has_room_for_chunks = sum_lengths(objects.iter().map(|(_, bytes)| bytes)) <= MAX_PUSHED_BYTES;
        objects.retain(|(object, _)| object.height > 0 || has_room_for_chunks);
        objects.sort_by_cached_key(|(object, _)| std::cmp::Reverse(object.height));
        let mut length = 0;
        let is_admitted = |bytes: &Bytes| {
            length += bytes.len();
            length <= MAX_PUSHED_BYTES
        };
        let objects: Vec<Bytes> = objects.into_iter().map(|(_, bytes)| bytes).take_while(is_admitted).collect();
        let (topology, now, length) = (self.get_topology(), self.environment.get_time(), sum_lengths(&objects));
        if objects.is_empty()
            || self.push_budget.lock().is_exhausted(now)
            || !self.eager_save_budget.lock().try_acquire(PUSH_COST, now)
        {
            return;
        }
        let get_health = |server| self.get_health(server, Tolerance::Low);
        let sites =
            topology.iterate_sites().filter(|(id, site)| site.is_well_connected() && Some(*id) != topology.local_site);
        let find_gateway = |(site, _)| topology.rank_site_servers(Some(site), &file_key, &get_health).first().copied();
        let mut seeds: Vec<PeerId> = sites.filter_map(find_gateway).collect();
        seeds.sort_by_cached_key(|&seed| (get_health(seed), compute_rendezvous_weight(&root, &seed)));
        let uplink = self.get_uplink_state();
        let has_capacity = !uplink.is_busy && uplink.compute_transfer_time(length) <= MAX_SEED_COPY_TIME;
        seeds.truncate(if has_capacity { seed_count } else { 1 });
        let mut plan = BroadcastPlan::new(&topology, length);
        seeds.iter().for_each(|&seed| plan.add_seed(seed));
        plan.add_gateways(file_key, &[], &get_health);
        let edges = plan.into_edges();
        for seed in seeds {
            let origin = Origin { file_key, root: Some(root), placement: Placement::default(), writer: None };
            let plan = PushPlan { origin, completes_tree: false, edges: select_subtree(&edges, seed) };
            self.record_sent(seed, &objects);
            let request = PushRequest { priority: select_push_priority(length), plan, objects: objects.clone() };
            self.environment.notify([seed], &request);
        }
    }
}
