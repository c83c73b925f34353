//! What the transport and the congestion controller of one connection know about its path.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;

use crate::uplink::{Bottleneck, Uplink};

/// A peer of the same site with a longer base round trip is not on the LAN, as a laptop on a journey.
const MAX_LAN_ROUND_TRIP: Duration = Duration::from_millis(15);
/// A path to another site with a shorter base round trip does not leave the building, so it is not paced.
const MIN_WAN_ROUND_TRIP: Duration = Duration::from_millis(2);

/// What the transport tells the controller of one connection.
#[derive(Default)]
pub(crate) struct ControllerInputs {
    /// Set when the remote peer, and with it its site, is known.
    pub(crate) path: Mutex<Option<PathProfile>>,
    /// The length of the unfinished messages that someone waits for.
    pub(crate) urgent_bytes: AtomicU64,
    /// The length of the other unfinished messages.
    pub(crate) bulk_bytes: AtomicU64,
    /// Set with `path`.
    pub(crate) uplink: OnceLock<Arc<Uplink>>,
    /// The controller's base round trip, or 0 if it has none.
    pub(super) base_round_trip_micros: AtomicU64,
    /// The probes in flight, each of which lifts the window.
    pub(super) train_count: AtomicU64,
}

impl ControllerInputs {
    pub(super) fn get_profile(&self) -> Option<PathProfile> {
        *self.path.lock()
    }

    /// Adopts what `profile` says about the links at both ends.
    pub(crate) fn update_profile(&self, profile: PathProfile) {
        if let Some(path) = &mut *self.path.lock() {
            *path = PathProfile {
                is_same_site: path.is_same_site,
                has_private_address: path.has_private_address,
                ..profile
            };
        }
    }

    /// Lets the connection send at any rate until the result is dropped.
    pub(crate) fn open_window_for_train(&self) -> impl Sized {
        self.train_count.fetch_add(1, Ordering::Relaxed);
        scopeguard::guard((), |()| _ = self.train_count.fetch_sub(1, Ordering::Relaxed))
    }

    fn get_base_round_trip(&self) -> Duration {
        Duration::from_micros(self.base_round_trip_micros.load(Ordering::Relaxed))
    }

    pub(super) fn is_roaming(&self) -> bool {
        self.get_profile().is_some_and(|path| path.is_same_site) && self.get_base_round_trip() > MAX_LAN_ROUND_TRIP
    }

    /// Returns whether the remote peer is outside this peer's LAN.
    pub(crate) fn is_wan(&self) -> bool {
        // On a loaded machine the first round trips of a LAN connection are long too.
        self.get_profile().is_none_or(|path| !path.is_same_site || (self.is_roaming() && !path.has_private_address))
    }

    /// Returns the site's uplink if the connection passes through it.
    pub(crate) fn get_uplink(&self) -> Option<&Uplink> {
        let is_paced = self.is_wan() && self.get_base_round_trip() >= MIN_WAN_ROUND_TRIP;
        self.uplink.get().filter(|_| is_paced).map(Arc::as_ref)
    }
}

/// What the link classes and the measurements of two sites suggest for one direction between them.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct PathProfile {
    pub(crate) nominal_bytes_per_second: u64,
    /// Whether the acknowledgements return over a slow uplink.
    pub(crate) has_slow_return_path: bool,
    pub(crate) is_same_site: bool,
    /// Whether the connection's remote address is private or loopback.
    pub(crate) has_private_address: bool,
    pub(crate) bottleneck: Bottleneck,
}
