//! Restores the copies of a long upload after a holder has restarted.
//!
//! Until its receipt, a holder protects the objects from eviction only in memory, and the writer keeps no copy. So after
//! the first restart, each new boot of a holder and each replacement is asked to fetch its share at once.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::content::StripeSet;
use meshdrive_core::ids::{BootId, PeerId};

use super::stream::UploadStream;
use crate::transfer::messages::TopUpRequest;
use crate::transfer::policy::placement::Assignment;

const IDS_PER_REQUEST: usize = 64;
/// Covers [`IDS_PER_REQUEST`] chunks on a slow link. The holder fails sooner if its fetch stalls.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(600);
/// The pause after a failure. A holder of an earlier release refuses each request.
const RETRY_DELAY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct TopUps {
    /// The first known boot of each server that has received objects.
    first_boot_ids: BTreeMap<PeerId, BootId>,
    has_restart: bool,
    /// The boot and the stripes of each server's last top-up, unless that has failed.
    requested: BTreeMap<PeerId, (BootId, StripeSet)>,
}

impl UploadStream {
    /// Starts the top-ups that are due. There are none before a receiver has restarted.
    pub fn start_top_ups(self: &Arc<Self>) {
        let (placement, receivers) = {
            let state = self.state.lock();
            (state.placement.clone(), state.receivers.clone())
        };
        let (liveness, mut top_ups) = (&self.block_service.liveness, self.top_ups.lock());
        for server in receivers.iterate_peers() {
            if let Some(boot_id) = liveness.get_boot_id(server) {
                top_ups.has_restart |= *top_ups.first_boot_ids.entry(server).or_insert(boot_id) != boot_id;
            }
        }
        if !top_ups.has_restart {
            return;
        }
        for assignment @ Assignment { peer, stripes } in placement.assignments {
            if let Some(boot_id) = liveness.get_boot_id(peer)
                && top_ups.requested.insert(peer, (boot_id, stripes)) != Some((boot_id, stripes))
            {
                self.block_service.environment.spawn(self.clone().top_up_holder(assignment, boot_id));
            }
        }
    }

    async fn top_up_holder(self: Arc<Self>, Assignment { peer, stripes }: Assignment, boot_id: BootId) {
        let (mut ids, sources) = {
            let state = self.state.lock();
            let ids = state.sent_ids.iter().copied().filter(|&id| stripes.contains(StripeSet::get_stripe(id)));
            (Vec::from_iter(ids), state.receivers.clone())
        };
        ids.sort_unstable();
        let is_current =
            || !self.state.lock().is_closed && self.top_ups.lock().requested.get(&peer) == Some(&(boot_id, stripes));
        let mut is_complete = true;
        for batch in ids.chunks(IDS_PER_REQUEST).take_while(|_| is_current()) {
            let (upload_id, file_key) = (self.attempt.id, self.options.file_key);
            let request = TopUpRequest { upload_id, file_key, sources: sources.clone(), ids: batch.to_vec() };
            let reply = self.block_service.call_while_responsive(peer, request, REQUEST_TIMEOUT).await;
            is_complete &= matches!(reply, Ok(true));
            if reply.is_err() {
                break;
            }
        }
        if !is_complete {
            self.block_service.environment.sleep(RETRY_DELAY).await;
            if is_current() {
                self.top_ups.lock().requested.remove(&peer);
            }
        }
    }
}
