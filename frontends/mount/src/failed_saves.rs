//! Recognizes a version that a failed save has created after all, or that `meshdrive unsaved retry` has saved for it.

use meshdrive_core::interface::VersionInfo;
use serde::{Deserialize, Serialize};

/// Beyond this, the first and the last attempts stay. The first may have been in progress when an outage began.
const MAX_ATTEMPT_COUNT: usize = 256;

/// The failed saves of one draft since its last successful one. The draft includes the changes of each.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FailedSaves {
    peer: String,
    /// The size and the modification time in nanoseconds, which each write to the draft changes.
    attempts: Vec<(u64, i64)>,
}

impl FailedSaves {
    pub fn is_empty(&self) -> bool {
        self.attempts.is_empty()
    }

    pub fn record_attempt(&mut self, peer: &str, size: u64, modified_ns: i64) {
        peer.clone_into(&mut self.peer);
        if self.attempts.len() == MAX_ATTEMPT_COUNT {
            self.attempts.remove(MAX_ATTEMPT_COUNT / 2);
        }
        self.attempts.push((size, modified_ns));
    }

    /// Returns whether one of the attempts has created `version`.
    pub fn has_created(&self, version: &VersionInfo) -> bool {
        !version.deleted && version.peer == self.peer && self.attempts.contains(&(version.size, version.modified_ns))
    }
}
