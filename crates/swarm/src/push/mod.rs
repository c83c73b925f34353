//! Pushes the objects of a small save from server to server, along edges that the writer chose.
//!
//! The push runs during the commit, so a reader finds the content on its LAN when the record arrives. A lost push
//! costs that reader a WAN round trip, and nothing else.

mod budget;
mod interests;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use meshdrive_content::ContentError;
use meshdrive_core::content::TreeRoot;
use meshdrive_core::ids::PeerId;

pub use self::budget::PushBudget;
pub use self::interests::Interests;
use crate::download::Fetcher;
use crate::messages::{MAX_REQUEST_ITEMS, PushPlan, PushRequest};
use crate::metrics::sum_lengths;
use crate::policy::broadcast::select_subtree;
use crate::policy::sources::Origin;
use crate::service::Swarm;

/// The longest wait without progress for the older objects of a pushed tree.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(2);

impl Swarm {
    pub(crate) async fn handle_push(self: Arc<Self>, sender: PeerId, request: PushRequest) {
        let PushRequest { plan, objects, .. } = request;
        self.forward_push(&plan, &objects);
        self.charge_push_budget(&objects);
        let result = async {
            self.receive_objects(sender, objects, None).await?;
            match plan.origin.root.filter(|_| plan.completes_tree) {
                Some(root) => self.complete_tree(plan.origin, root).await,
                None => Ok(()),
            }
        };
        if let Err(error) = result.await {
            tracing::debug!(%sender, %error, "cannot cache a pushed tree");
        }
    }

    /// Forwards the objects that this holder has from the writer. Over the budget, only other holders get them.
    pub(crate) fn start_push(&self, mut plan: PushPlan, objects: &[Bytes]) {
        if self.push_budget.lock().is_exhausted(self.environment.get_time()) {
            plan.edges.retain(|edge| plan.origin.placement.iterate_peers().any(|holder| holder == edge.receiver));
        } else {
            self.charge_push_budget(objects);
        }
        self.forward_push(&plan, objects);
    }

    fn charge_push_budget(&self, objects: &[Bytes]) {
        let topology = self.get_topology();
        let server_count = topology.get_site_servers(topology.local_site).len();
        self.push_budget.lock().record_push(sum_lengths(objects), server_count, self.environment.get_time());
    }

    /// Sends `objects` along the edges of `plan` that start at this peer, and to the slow sites that it supplies.
    fn forward_push(&self, plan: &PushPlan, objects: &[Bytes]) {
        let mut edges = self.plan_slow_site_pushes(&plan.origin, sum_lengths(objects));
        edges.splice(0..0, plan.edges.iter().copied().take(MAX_REQUEST_ITEMS));
        for (index, edge) in edges.iter().enumerate().filter(|(_, edge)| edge.sender == self.environment.peer_id) {
            let plan = PushPlan {
                origin: plan.origin.clone(),
                completes_tree: plan.completes_tree && self.get_topology().is_well_connected(edge.receiver),
                edges: select_subtree(&edges[index + 1..], edge.receiver),
            };
            self.record_sent(edge.receiver, objects);
            let request = PushRequest { priority: edge.priority, plan, objects: objects.to_vec() };
            self.environment.notify([edge.receiver], &request);
        }
    }

    /// Fetches the objects that an append or a patch reused, if this server lacks them.
    async fn complete_tree(self: &Arc<Self>, origin: Origin, root: TreeRoot) -> Result<(), ContentError> {
        let known_root = self.downloads.recent_roots.lock().insert(origin.file_key, root);
        // Without a root, a failure starts no search of all servers.
        let fetcher = Fetcher::for_holder(self, Origin { root: None, writer: None, ..origin }, COMPLETION_TIMEOUT);
        let objects = self.fetch_index(&fetcher, root, known_root).await?;
        self.top_up(fetcher, &objects.iter().map(|object| object.id).collect::<Vec<_>>()).await
    }
}
