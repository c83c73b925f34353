//! Recognizes a file that was saved after an operation on its tree began, but before its directory was listed.

use meshdrive_core::interface::{DirectoryEntry, FileKind};
use serde::{Deserialize, Serialize};

/// The local wall clock at the start of an operation.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct StartTime(i64);

impl StartTime {
    /// Reads the clock.
    pub fn read_clock() -> Self {
        Self(jiff::Timestamp::now().as_nanosecond() as i64)
    }

    /// Returns whether `entry` is a file that was saved since. A time in the future comes from a wrong clock, and shows nothing.
    pub fn precedes_save(self, entry: &DirectoryEntry) -> bool {
        entry.kind == FileKind::File && (self.0..=Self::read_clock().0).contains(&entry.saved_ns)
    }
}
