//! Announces the chunks of a long upload, so that pinned peers fetch them before the save commits.

use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::ids::{ObjectId, compute_rendezvous_weight};

use super::stream::UploadStream;
use crate::messages::{AnnounceHop, AnnounceRequest, MAX_REQUEST_ITEMS};
use crate::monitor::Tolerance;
use crate::policy::placement::Placement;

/// Each announcement costs every pinned peer two messages, and delays its chunks by half of this on average.
const ANNOUNCE_INTERVAL: Duration = Duration::from_millis(250);

impl UploadStream {
    /// Announces new chunks periodically until the upload is closed.
    pub async fn announce_chunks(self: Arc<Self>) {
        let mut has_announced = false;
        loop {
            self.swarm.environment.sleep(ANNOUNCE_INTERVAL).await;
            let (ids, placement, is_closed) = {
                let mut state = self.state.lock();
                (
                    state.unannounced_ids.replace(Vec::new()).unwrap_or_default(),
                    state.placement.clone(),
                    state.is_closed,
                )
            };
            for batch in ids.chunks(MAX_REQUEST_ITEMS) {
                self.send_announcement(&placement, batch, false);
                has_announced = true;
            }
            if is_closed {
                if has_announced {
                    self.send_announcement(&placement, &[], true);
                }
                return;
            }
        }
    }

    /// Sends one message, to a holder that changes with each announcement and relays it to all sites.
    fn send_announcement(&self, placement: &Placement, ids: &[ObjectId], is_last: bool) {
        let topology = self.swarm.get_topology();
        let relay = placement.iterate_peers().min_by_key(|&peer| {
            let health = self.swarm.get_health(peer, Tolerance::High);
            (health, !topology.is_well_connected(peer), compute_rendezvous_weight(&ids.first(), &peer))
        });
        let request = AnnounceRequest {
            hop: AnnounceHop::Relay,
            upload_id: self.id,
            file_key: self.options.file_key,
            path_hashes: self.options.path_hashes.clone(),
            placement: placement.clone(),
            ids: ids.to_vec(),
            is_last,
        };
        self.swarm.environment.notify(relay, &request);
    }
}
