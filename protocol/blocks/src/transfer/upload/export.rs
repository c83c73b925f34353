//! Sends one copy of a save's objects out of the writer's site, for several holders.
//!
//! The copy is cut into fragments. Each goes to one of the holders, its *relay*, which passes it to the others at once.
//! So the last holder has the objects one hop after the last byte has left, and no relay sends more than one copy.

use bytes::Bytes;
use meshdrive_core::codec::encode;
use meshdrive_core::environment::Priority;
use meshdrive_core::ids::PeerId;

use crate::transfer::messages::{ExportId, FragmentPosition, FragmentPush, FragmentRequest};
use crate::transfer::policy::MAX_SHORT_BYTES;
use crate::transfer::policy::broadcast::PushEdge;

/// Each fragment costs a message to every holder.
const MIN_FRAGMENT_BYTES: usize = 16 << 10;
/// The fragments of a long export on a fast link. A relay needs the time of a few of them to pass the last one on.
const FAST_FRAGMENT_COUNT: usize = 32;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum FragmentState {
    Unsent,
    /// It waits for the uplink's window.
    Queued,
    Sent,
    Acknowledged,
}

struct Fragment {
    bytes: Bytes,
    relay: PeerId,
    state: FragmentState,
    /// Whether a call with it has failed although its relay answered pings.
    has_failed: bool,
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
    pub priority: Priority,
    fragments: Vec<Fragment>,
}

impl Export {
    /// Assigns the fragments of `objects` to `relays` in turn. `relays` is not empty.
    pub fn new(
        id: ExportId,
        objects: &[Bytes],
        max_fragment_length: usize,
        relays: &[PeerId],
        receivers: Vec<PeerId>,
    ) -> Self {
        let payload = Bytes::from(encode(objects));
        // A single relay gains nothing from passing a short export on in parts.
        let min_length = if relays.len() > 1 { MIN_FRAGMENT_BYTES } else { 2 * MIN_FRAGMENT_BYTES };
        let fragment_length = payload.len().div_ceil(FAST_FRAGMENT_COUNT).min(max_fragment_length).max(min_length);
        let fragments = payload.chunks(fragment_length).zip(relays.iter().cycle()).map(|(bytes, &relay)| Fragment {
            bytes: payload.slice_ref(bytes),
            relay,
            state: FragmentState::Unsent,
            has_failed: false,
        });
        let priority = if payload.len() <= MAX_SHORT_BYTES { Priority::Interactive } else { Priority::LongInteractive };
        Self { id, receivers, edges: None, push: None, priority, fragments: fragments.collect() }
    }

    /// Returns whether every fragment has got as far as `state`.
    pub fn has_reached(&self, state: FragmentState) -> bool {
        self.fragments.iter().all(|fragment| fragment.state >= state)
    }

    /// Returns whether every fragment has reached its relay.
    pub fn is_complete(&self) -> bool {
        self.has_reached(FragmentState::Acknowledged)
    }

    /// Returns the servers that have a fragment assigned, in ascending order.
    pub fn list_relays(&self) -> Vec<PeerId> {
        let relays: std::collections::BTreeSet<_> = self.fragments.iter().map(|fragment| fragment.relay).collect();
        relays.into_iter().collect()
    }

    /// Marks the unsent fragments as queued, and returns their positions and lengths.
    pub fn queue_fragments(&mut self) -> Vec<(FragmentPosition, usize)> {
        let (id, count) = (self.id, self.fragments.len() as u8);
        let unsent = (0..).zip(&mut self.fragments).filter(|(_, fragment)| fragment.state == FragmentState::Unsent);
        let queue_fragment = |(index, fragment): (u8, &mut Fragment)| {
            fragment.state = FragmentState::Queued;
            (FragmentPosition { id, index, count }, fragment.bytes.len())
        };
        unsent.map(queue_fragment).collect()
    }

    /// Returns the request for the queued fragment at `position`, with its relay.
    pub fn take_request(&mut self, position: FragmentPosition) -> Option<(PeerId, FragmentRequest)> {
        let fragment = self.fragments.get_mut(usize::from(position.index)).filter(|_| position.id == self.id)?;
        fragment.state = FragmentState::Sent;
        let receivers = self.receivers.iter().copied().filter(|&receiver| receiver != fragment.relay).collect();
        let (priority, push, bytes) = (self.priority, self.push.clone(), fragment.bytes.clone());
        Some((fragment.relay, FragmentRequest { position, priority, receivers, push, bytes }))
    }

    /// Gives the fragment at `position` its next `state`, unless another server than `relay` has it assigned by now.
    pub fn record_outcome(&mut self, position: FragmentPosition, relay: PeerId, state: FragmentState) {
        if let Some(fragment) = self.fragments.get_mut(usize::from(position.index))
            && (position.id, relay, FragmentState::Sent) == (self.id, fragment.relay, fragment.state)
        {
            fragment.state = state;
        }
    }

    /// Records a failure of the fragment at `position` that no silence explains. Returns whether it has had one before.
    pub fn record_refusal(&mut self, position: FragmentPosition) -> bool {
        let fragment = self.fragments.get_mut(usize::from(position.index)).filter(|_| position.id == self.id);
        fragment.is_some_and(|fragment| std::mem::replace(&mut fragment.has_failed, true))
    }

    /// Assigns the fragments of `failed_relay` to `relays`, which is not empty. It may not have passed on any of them.
    pub fn replace_relay(&mut self, failed_relay: PeerId, relays: &[PeerId]) {
        let fragments = self.fragments.iter_mut().filter(|fragment| fragment.relay == failed_relay);
        for (fragment, &relay) in fragments.zip(relays.iter().cycle()) {
            fragment.relay = relay;
            if fragment.state != FragmentState::Queued {
                fragment.state = FragmentState::Unsent;
            }
        }
    }
}
