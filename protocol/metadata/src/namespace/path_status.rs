//! What a write knows of the validity of its path.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use meshdrive_core::ids::Slot;
use meshdrive_core::link::LinkClaim;

/// The claims of one write. It has none if its path was read at a quorum.
#[derive(Default)]
pub(crate) struct PathClaims {
    pub links: Vec<LinkClaim>,
    /// Whether a quorum has attested or confirmed `links` since the call began.
    pub is_confirmed: AtomicBool,
    pub is_refuted: AtomicBool,
    /// Whether the log has decided the request, which must then not be repeated in another log.
    pub is_decided: AtomicBool,
}

impl PathClaims {
    pub fn new(links: Vec<LinkClaim>) -> Self {
        Self { links, ..Self::default() }
    }

    /// Returns the links that are neither attested nor confirmed.
    pub fn get_open_links(&self) -> &[LinkClaim] {
        if self.is_confirmed.load(Ordering::SeqCst) { &[] } else { &self.links }
    }

    pub fn record_decision(&self) {
        self.is_decided.store(true, Ordering::SeqCst);
    }
}

/// What a write knows of the validity of its path.
#[derive(Default)]
pub(crate) struct PathStatus {
    /// Each barrier up to this slot of the write's log was decided before the last confirmation of the path.
    pub confirmed_slot: AtomicU64,
    /// Whether a confirmation has found a move.
    pub is_moved: AtomicBool,
    pub claims: PathClaims,
}

impl PathStatus {
    pub fn new(confirmed_slot: Slot, claims: Vec<LinkClaim>) -> Self {
        Self { confirmed_slot: confirmed_slot.into(), is_moved: false.into(), claims: PathClaims::new(claims) }
    }

    /// Records that the path was current after `slot` of the write's log was decided.
    pub fn record_confirmation(&self, slot: Slot) {
        self.confirmed_slot.fetch_max(slot, Ordering::SeqCst);
    }
}
