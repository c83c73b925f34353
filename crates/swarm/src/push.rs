//! Pushes the objects of a small save from server to server, along edges that the writer chose.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use meshdrive_core::environment::Priority;
use meshdrive_core::ids::PeerId;

use crate::messages::{MAX_REQUEST_ITEMS, PushEdge, PushRequest};
use crate::service::Swarm;

impl Swarm {
    pub(crate) async fn handle_push(self: Arc<Self>, sender: PeerId, request: PushRequest) {
        self.forward_push(&request.edges, &request.objects);
        if let Err(error) = self.receive_objects(sender, request.objects, None).await {
            tracing::debug!(%sender, %error, "cannot cache pushed objects");
        }
    }

    /// Sends `objects` along those of `edges` that start at this peer.
    pub(crate) fn forward_push(&self, edges: &[PushEdge], objects: &[Bytes]) {
        let edges = &edges[..edges.len().min(MAX_REQUEST_ITEMS)];
        for (index, edge) in edges.iter().enumerate().filter(|(_, edge)| edge.sender == self.environment.peer_id) {
            let edges = select_subtree(&edges[index + 1..], edge.receiver);
            let request = PushRequest { priority: Priority::Interactive, edges, objects: objects.to_vec() };
            self.record_sent(edge.receiver, objects);
            self.environment.notify([edge.receiver], &request);
        }
    }
}

/// Returns those of `edges` that are reachable from `root`.
pub fn select_subtree(edges: &[PushEdge], root: PeerId) -> Vec<PushEdge> {
    let mut reached = BTreeSet::from([root]);
    edges.iter().copied().filter(|edge| reached.contains(&edge.sender) && reached.insert(edge.receiver)).collect()
}
