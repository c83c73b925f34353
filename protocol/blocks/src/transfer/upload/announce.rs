//! Announces the chunks of a long upload, so that pinned peers fetch them before the save commits.

use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::ids::ObjectId;

use super::stream::UploadStream;
use crate::transfer::messages::{AnnounceHop, AnnounceRequest, MAX_REQUEST_ITEMS};
use crate::transfer::monitor::Tolerance;
use crate::transfer::policy::placement::Placement;
use crate::transfer::policy::sources::{Origin, SourceSelector};

/// Each announcement costs every pinned peer two messages, and delays its chunks by half of this on average.
const ANNOUNCE_INTERVAL: Duration = Duration::from_millis(250);

impl UploadStream {
    /// Announces new chunks periodically until the upload is closed.
    pub async fn announce_chunks(self: Arc<Self>) {
        let mut has_announced = false;
        loop {
            self.block_service.environment.sleep(ANNOUNCE_INTERVAL).await;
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

    /// Sends one message, to a server that changes with each announcement and relays it to all sites.
    fn send_announcement(&self, placement: &Placement, ids: &[ObjectId], is_last: bool) {
        let topology = self.block_service.get_topology();
        let origin = Origin { file_key: self.options.file_key, root: None, placement: placement.clone(), writer: None };
        let get_health = |server| self.block_service.get_health(server, Tolerance::High);
        let selector =
            SourceSelector { topology: &topology, origin: &origin, get_health: &get_health, get_link_rate: &|_| None };
        let relay = selector.rank_coordinators(&ids.first()).first().copied();
        let request = AnnounceRequest {
            hop: AnnounceHop::Relay,
            upload_id: self.id,
            file_key: self.options.file_key,
            path_hashes: self.options.path_hashes.clone(),
            placement: placement.clone(),
            ids: ids.to_vec(),
            length: self.options.length,
            is_last,
        };
        self.block_service.environment.notify(relay, &request);
    }
}
