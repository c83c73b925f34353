//! Sends one copy of a save's objects out of the writer's site, for several holders.
//!
//! The copy is cut into fragments. Each goes to one of the holders, its *relay*, which passes it to the others at once.
//! So the last holder has the objects one hop after the last byte has left, and no relay sends more than one copy.

use bytes::Bytes;
use meshdrive_core::codec::encode;
use meshdrive_core::ids::PeerId;

use crate::transfer::messages::{ExportId, FragmentPush, FragmentRequest, MAX_FRAGMENT_COUNT};
use crate::transfer::policy::broadcast::PushEdge;

/// Each fragment costs a message to every holder.
const MIN_FRAGMENT_BYTES: usize = 16 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
enum FragmentState {
    Unsent,
    Sent,
    Acknowledged,
}

struct Fragment {
    bytes: Bytes,
    relay: PeerId,
    state: FragmentState,
}

/// The fragments of one copy, and the servers that exchange them.
pub struct Export {
    pub id: ExportId,
    /// The holders that wait for the fragments.
    pub receivers: Vec<PeerId>,
    /// Where the receivers push the objects once they have all, if the save is pushed.
    pub edges: Option<Vec<PushEdge>>,
    /// Where the relays push each fragment.
    pub push: Option<FragmentPush>,
    fragments: Vec<Fragment>,
}

impl Export {
    /// Assigns the fragments of `objects` to `relays` in turn. `relays` is not empty.
    pub fn new(id: ExportId, objects: &[Bytes], relays: &[PeerId], receivers: Vec<PeerId>) -> Self {
        let payload = Bytes::from(encode(objects));
        let fragment_length = payload.len().div_ceil(MAX_FRAGMENT_COUNT).max(MIN_FRAGMENT_BYTES);
        let fragments = payload.chunks(fragment_length).zip(relays.iter().cycle()).map(|(bytes, &relay)| Fragment {
            bytes: payload.slice_ref(bytes),
            relay,
            state: FragmentState::Unsent,
        });
        Self { id, receivers, edges: None, push: None, fragments: fragments.collect() }
    }

    /// Returns whether every fragment has reached its relay.
    pub fn is_complete(&self) -> bool {
        self.fragments.iter().all(|fragment| fragment.state == FragmentState::Acknowledged)
    }

    /// Returns the servers that have a fragment assigned, in ascending order.
    pub fn list_relays(&self) -> Vec<PeerId> {
        let relays: std::collections::BTreeSet<_> = self.fragments.iter().map(|fragment| fragment.relay).collect();
        relays.into_iter().collect()
    }

    /// Returns the requests that have not been sent, each with its relay.
    pub fn take_requests(&mut self) -> Vec<(PeerId, FragmentRequest)> {
        let (export_id, count) = (self.id, self.fragments.len() as u8);
        let unsent = (0..).zip(&mut self.fragments).filter(|(_, fragment)| fragment.state == FragmentState::Unsent);
        let build_request = |(index, fragment): (u8, &mut Fragment)| {
            fragment.state = FragmentState::Sent;
            let receivers = self.receivers.iter().copied().filter(|&receiver| receiver != fragment.relay).collect();
            let (push, bytes) = (self.push.clone(), fragment.bytes.clone());
            (fragment.relay, FragmentRequest { export_id, index, count, receivers, push, bytes })
        };
        unsent.map(build_request).collect()
    }

    pub fn record_acknowledgement(&mut self, index: u8, relay: PeerId) {
        if let Some(fragment) = self.fragments.get_mut(usize::from(index)).filter(|fragment| fragment.relay == relay) {
            fragment.state = FragmentState::Acknowledged;
        }
    }

    /// Assigns the fragments of `failed_relay` to `relays`, which is not empty. It may not have passed on any of them.
    pub fn replace_relay(&mut self, failed_relay: PeerId, relays: &[PeerId]) {
        let fragments = self.fragments.iter_mut().filter(|fragment| fragment.relay == failed_relay);
        for (fragment, &relay) in fragments.zip(relays.iter().cycle()) {
            (fragment.relay, fragment.state) = (relay, FragmentState::Unsent);
        }
    }
}
