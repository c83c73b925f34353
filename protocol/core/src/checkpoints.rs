//! The roster records that order the collection of file records across all logs of a scope.
//!
//! Each checkpoint *seals* its predecessor: every transaction that had committed before that one has no intent left at a
//! head. A record may be collected only if it was superseded before the *horizon*.

use std::time::Duration;

use crate::ids::RosterVersion;

/// The horizon is this many checkpoints before the last one. So they follow each other at this fraction of the lifetime.
pub const HORIZON_DISTANCE: usize = 4;
/// The least lifetime of a superseded record, and so of an idempotency key, however short the retention period is.
pub const MIN_RECORD_LIFETIME: Duration = Duration::from_secs(30);

/// The roster versions of the newest checkpoints of one scope, oldest first. 0 stands for none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Checkpoints([RosterVersion; HORIZON_DISTANCE + 1]);

impl Checkpoints {
    /// Adds the checkpoint that roster `version` has decided.
    pub fn add_checkpoint(&mut self, version: RosterVersion) {
        self.0.rotate_left(1);
        self.0[HORIZON_DISTANCE] = version;
    }

    /// Returns the newest checkpoint.
    pub fn get_last(self) -> RosterVersion {
        self.0[HORIZON_DISTANCE]
    }

    /// Returns the checkpoint before which a record must have been superseded to be collected.
    pub fn get_horizon(self) -> RosterVersion {
        self.0[0]
    }

    /// Returns the checkpoint that seals the horizon.
    pub fn get_seal(self) -> RosterVersion {
        if self.get_horizon() == 0 { 0 } else { self.0[1] }
    }
}
