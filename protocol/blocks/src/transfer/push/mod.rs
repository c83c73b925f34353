//! Pushes the objects of a small save from server to server, along edges that the writer chose.
//!
//! The push runs during the commit, so a reader finds the content on its LAN when the record arrives. A lost push
//! costs that reader a WAN round trip, and nothing else.

mod budget;
mod homes;
mod large_files;
mod push_subscriptions;
mod recent_trees;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use meshdrive_core::content::TreeRoot;
use meshdrive_core::content_tree::ContentError;
use meshdrive_core::environment::Priority;
use meshdrive_core::ids::{ObjectId, PeerId};

pub use self::budget::PushBudget;
pub use self::push_subscriptions::PushSubscriptions;
pub use self::recent_trees::RecentTrees;
use crate::transfer::BlockService;
use crate::transfer::download::Fetcher;
use crate::transfer::messages::{FragmentPush, FragmentRequest, MAX_REQUEST_ITEMS, PushPlan, PushRequest};
use crate::transfer::metrics::sum_lengths;
use crate::transfer::policy::broadcast::{bypass_receivers, select_subtree};
use crate::transfer::policy::sources::Origin;
use crate::transfer::policy::{MAX_INLINE_BYTES, MAX_MESSAGE_BYTES};
use crate::transfer::tree_walk::TreeWalk;

/// The longest wait without progress for the older objects of a pushed tree.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(2);
/// The push of a change takes up to this many bytes of its base along, unless they were pushed before.
const MAX_UNPUSHED_BYTES: usize = 65 << 10;
/// A link takes part in a push only if it carries the objects, or [`MAX_MESSAGE_BYTES`] of them, in this time.
const MAX_PUSH_COPY_TIME: Duration = Duration::from_millis(25);

/// Returns whether a link of `bytes_per_second` is too slow for a push of `length` bytes.
fn is_rate_too_low(bytes_per_second: u64, length: usize) -> bool {
    length.min(MAX_MESSAGE_BYTES) as f64 > bytes_per_second as f64 * MAX_PUSH_COPY_TIME.as_secs_f64()
}

impl BlockService {
    pub(crate) async fn handle_push(self: Arc<Self>, sender: PeerId, request: PushRequest) {
        let PushRequest { plan, objects, .. } = request;
        self.charge_push_budget(sum_lengths(&objects), 1.0);
        self.accept_push(sender, plan, objects).await;
    }

    /// Forwards and stores pushed `objects`.
    pub(crate) async fn accept_push(self: &Arc<Self>, sender: PeerId, plan: PushPlan, objects: Vec<Bytes>) {
        self.forward_push(&plan, &objects);
        let result = async {
            self.receive_objects(sender, objects, None).await?;
            let Some(root) = plan.origin.root else { return Ok(()) };
            let known_root = self.downloads.recent_roots.lock().insert(plan.origin.file_key, root);
            if plan.completes_tree { self.complete_tree(plan.origin, root, known_root).await } else { Ok(()) }
        };
        if let Err(error) = result.await {
            tracing::debug!(%sender, %error, "cannot cache a pushed tree");
        }
    }

    /// Forwards the objects that this holder has from the writer. Over the budget, only interested slow sites get them.
    pub(crate) fn start_push(&self, mut plan: PushPlan, objects: &[Bytes]) {
        if self.push_budget.lock().is_exhausted(self.environment.get_time()) {
            plan.edges.clear();
        } else {
            self.charge_push_budget(sum_lengths(objects), 1.0);
            if let Some(root) = plan.origin.root {
                self.recent_trees.pushed_roots.lock().insert(plan.origin.file_key, root);
            }
        }
        self.forward_push(&plan, objects);
    }

    /// Like [`Self::start_push`], for objects that this holder has stored.
    pub(crate) fn start_stored_push(self: &Arc<Self>, plan: PushPlan, mut ids: Vec<ObjectId>) {
        let block_service = self.clone();
        self.environment.spawn(async move {
            let mut objects = block_service.read_objects(&ids, MAX_INLINE_BYTES).await;
            if plan.completes_tree && !plan.edges.is_empty() {
                ids = block_service.list_unpushed_objects(&plan.origin, &ids).await;
                let older_objects = block_service.read_objects(&ids, MAX_UNPUSHED_BYTES).await;
                if older_objects.len() == ids.len() && sum_lengths(&older_objects) <= MAX_UNPUSHED_BYTES {
                    objects.splice(..0, older_objects);
                }
            }
            block_service.start_push(plan, &objects);
        });
    }

    /// Returns the objects of the tree of `origin`, other than `new_ids`, that its file's last push did not have. Each
    /// receiver would otherwise fetch them, which takes a round trip.
    async fn list_unpushed_objects(&self, origin: &Origin, new_ids: &[ObjectId]) -> Vec<ObjectId> {
        let Some(root) = origin.root else { return Vec::new() };
        let pushed_root = self.recent_trees.pushed_roots.lock().peek(&origin.file_key).copied();
        let objects = TreeWalk::new(root, pushed_root).list_objects(&*self.store).await.unwrap_or_default();
        objects.into_iter().map(|object| object.id).filter(|id| !new_ids.contains(id)).collect()
    }

    /// Returns whether the site of `server` has measured a link that is too slow to receive and push `length` bytes.
    pub(crate) fn is_too_slow_for_push(&self, server: PeerId, length: usize) -> bool {
        let rate = self.environment.transport.get_site_link_rate(server);
        rate.is_some_and(|rate| is_rate_too_low(rate, length))
    }

    /// Sends `fragment`, which this server relays, to one of the gateways of `push`, which passes it to the others.
    /// The gateways take turns, so each sends about one copy, and all have the objects one hop after the holders.
    pub(crate) fn push_fragment(&self, push: FragmentPush, fragment: &FragmentRequest) {
        let FragmentRequest { position, ref bytes, .. } = *fragment;
        let FragmentPush { gateways: mut receivers, plan } = push;
        if self.has_push_capacity(bytes.len() * usize::from(position.count))
            && !self.push_budget.lock().is_exhausted(self.environment.get_time())
        {
            let gateway = receivers.swap_remove(usize::from(position.index) % receivers.len());
            let (push, bytes) = (Some(FragmentPush { gateways: Vec::new(), plan }), bytes.clone());
            self.send_fragment(
                vec![gateway],
                &FragmentRequest { position, priority: Priority::Bulk, receivers, push, bytes },
            );
        }
    }

    /// Charges each fragment by itself, so that the budget also covers pushes that stay incomplete.
    pub(crate) fn charge_pushed_fragment(&self, fragment: &FragmentRequest) {
        self.charge_push_budget(fragment.bytes.len(), 1.0 / f64::from(fragment.position.count.max(1)));
    }

    fn has_push_capacity(&self, length: usize) -> bool {
        let uplink = self.get_uplink_state();
        !uplink.is_busy && !is_rate_too_low(uplink.bytes_per_second, length)
    }

    fn charge_push_budget(&self, length: usize, push_count: f64) {
        let topology = self.get_topology();
        let server_count = topology.get_site_servers(topology.local_site).len();
        self.push_budget.lock().record_push(length, push_count, server_count, self.environment.get_time());
    }

    /// Sends `objects` along the edges of `plan` that start at this peer, and to the slow sites that it supplies.
    /// A push is speculative, so it ends at an uplink without spare capacity.
    fn forward_push(&self, plan: &PushPlan, objects: &[Bytes]) {
        let length = sum_lengths(objects);
        if !self.has_push_capacity(length) {
            return;
        }
        let mut edges: Vec<_> = plan.edges.iter().copied().take(MAX_REQUEST_ITEMS).collect();
        let topology = self.get_topology();
        bypass_receivers(&mut edges, |receiver| {
            !topology.is_server(receiver) || self.is_too_slow_for_push(receiver, length)
        });
        edges.extend(self.plan_slow_site_pushes(&plan.origin, length));
        for (index, edge) in edges.iter().enumerate().filter(|(_, edge)| edge.sender == self.environment.peer_id) {
            let plan = PushPlan {
                origin: plan.origin.clone(),
                completes_tree: plan.completes_tree && topology.is_well_connected(edge.receiver),
                edges: select_subtree(&edges[index + 1..], edge.receiver),
            };
            self.record_sent(edge.receiver, objects);
            let request = PushRequest { priority: edge.priority, plan, objects: objects.to_vec() };
            self.environment.notify([edge.receiver], &request);
        }
    }

    /// Fetches the objects that an append or a patch reused, if this server lacks them.
    async fn complete_tree(
        self: &Arc<Self>,
        origin: Origin,
        root: TreeRoot,
        known_root: Option<TreeRoot>,
    ) -> Result<(), ContentError> {
        // Without a root, a failure starts no search of all servers.
        let fetcher = Fetcher::for_holder(self, Origin { root: None, writer: None, ..origin }, COMPLETION_TIMEOUT);
        let objects = self.fetch_index(&fetcher, TreeWalk::new(root, known_root), |_| false).await?;
        self.top_up(fetcher, &objects.iter().map(|object| object.id).collect::<Vec<_>>()).await
    }
}
