//! The tracker's handler.

use std::sync::Arc;
use std::time::Duration;

use hashlink::LruCache;
use meshdrive_core::ids::{FileKey, ObjectId, PeerId, SiteId};
use parking_lot::Mutex;

use crate::transfer::BlockService;
use crate::transfer::messages::{LocateReply, LocateRequest, MAX_REQUEST_ITEMS};
use crate::transfer::policy::forest::{Downloader, Forest, Position};
use crate::transfer::policy::tracker::{Pattern, Registration, Scope, compute_root_count};

/// Long transfers that one server tracks at once.
const MAX_FORESTS: usize = 64;

/// A file, and its site or `None` for the WAN.
type ForestKey = (FileKey, Option<SiteId>);

/// The forests that this server tracks.
pub struct Forests(Mutex<LruCache<ForestKey, Arc<Mutex<Forest>>>>);

impl Default for Forests {
    fn default() -> Self {
        Self(Mutex::new(LruCache::new(MAX_FORESTS)))
    }
}

impl BlockService {
    pub(crate) async fn handle_locate(self: Arc<Self>, peer: PeerId, mut request: LocateRequest) -> LocateReply {
        request.ids.truncate(MAX_REQUEST_ITEMS);
        let LocateRequest { file_key, scope, pattern, is_proxy, is_beside_upload, load, ids } = request;
        let (topology, now) = (self.get_topology(), self.environment.get_time());
        let site = topology.roster.get_peer(peer).map(|peer| peer.site);
        let root_count = compute_root_count(scope, pattern, topology.get_site_servers(site).len(), is_beside_upload);
        // On the LAN, a server's uplink is taken by its work as a gateway.
        let can_forward = topology.is_server(peer) == (scope == Scope::Wan);
        if pattern == Pattern::Tree {
            let registration = Registration { peer, scope, root_count, can_forward: can_forward || is_proxy };
            let (sequence_number, ancestors) =
                self.downloads.tracker.lock().register_downloader(registration, &ids, now);
            return LocateReply { sequence_number, ancestors };
        }
        let (key, receiver) = match scope {
            Scope::Lan => ((file_key, site), peer.0),
            Scope::Wan => ((file_key, None), site.map_or(u32::MAX, |site| site.0.into())),
        };
        let downloader = Downloader { peer, receiver, load: can_forward.then_some(load), root_count };
        let forest = self.downloads.forests.0.lock().entry(key).or_insert_with(Arc::default).clone();
        forest.lock().register_downloader(downloader, &ids, now);
        let mut ancestors = Vec::with_capacity(ids.len());
        for id in ids {
            ancestors.push(self.wait_for_position(&forest, downloader, id).await);
        }
        // The trees of one run of the tracker have no cycles, so all their tickets are equal.
        LocateReply { sequence_number: self.environment.boot_id.0, ancestors }
    }

    async fn wait_for_position(&self, forest: &Mutex<Forest>, downloader: Downloader, id: ObjectId) -> Vec<PeerId> {
        loop {
            let (change, timeout): (_, Duration) = {
                let (mut forest, now) = (forest.lock(), self.environment.get_time());
                match forest.find_position(downloader, id, now) {
                    Position::Assigned(ancestors) => return ancestors,
                    Position::Pending(changes, time) => (changes.listen(), time - now),
                }
            };
            self.environment.run_with_timeout(timeout, change).await.ok();
        }
    }
}
