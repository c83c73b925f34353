//! The state of a disk, as its peer reports it to others.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A disk whose syncs take this long is slow.
pub const SLOW_SYNC_LATENCY: Duration = Duration::from_millis(500);

/// The state of the disk of one peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskHealth {
    /// The space that is kept for metadata, reads and compaction.
    pub reserve_bytes: u64,
    /// The bytes of replicas and pins.
    pub retained_bytes: u64,
    /// The further bytes that can be retained, if the cache is evicted.
    pub available_bytes: u64,
    /// The shortest of the last three syncs.
    pub sync_latency: Duration,
    /// Whether a read, write or sync of a pack failed in the last minute, other than for lack of space.
    pub has_io_errors: bool,
}

impl DiskHealth {
    /// Returns whether syncs take so long that saves should avoid this disk.
    pub fn is_slow(&self) -> bool {
        self.sync_latency >= SLOW_SYNC_LATENCY
    }

    /// Returns whether 80% of the space that replicas and pins can have is used, or less than the reserve is left.
    pub fn is_nearly_full(&self) -> bool {
        self.available_bytes < (self.retained_bytes / 4).max(self.reserve_bytes)
    }

    /// Returns whether so little space is left that ordinary saves are refused.
    pub fn is_full(&self) -> bool {
        self.available_bytes < self.reserve_bytes / 8
    }

    /// Returns whether the disk is nearly full, slow or failing.
    pub fn is_impaired(&self) -> bool {
        self.is_nearly_full() || self.is_slow() || self.has_io_errors
    }
}
