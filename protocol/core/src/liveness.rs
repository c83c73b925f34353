//! Which servers this peer can reach.

use std::time::Duration;

use crate::ids::{BootId, PeerId};

/// This peer's current view of the servers. It guides routing and visibility; no commit depends on it for safety.
pub trait Liveness: Send + Sync {
    /// Returns the current boot ID of `server` if it is live by a route that this peer would fetch through.
    fn get_boot_id(&self, server: PeerId) -> Option<BootId>;

    /// Returns how long `server` has been unreachable, counted from this peer's start at the earliest.
    fn get_downtime(&self, server: PeerId) -> Duration;

    /// Returns whether `server` is live.
    fn is_live(&self, server: PeerId) -> bool {
        self.get_boot_id(server).is_some()
    }

    /// Returns whether `server` was just reported as unresponsive. It may be live, but is the last choice for urgent work.
    fn is_suspect(&self, _server: PeerId) -> bool {
        false
    }

    /// Returns whether this peer's own messages from `server` alternate between two processes.
    fn is_duplicate(&self, _server: PeerId) -> bool {
        false
    }
}
