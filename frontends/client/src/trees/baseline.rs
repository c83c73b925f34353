//! Decides which current entries an operation on a tree may replace or delete.

use std::collections::BTreeSet;

use meshdrive_core::interface::{DirectoryEntry, FileKind};

use crate::trees::StartTime;

/// Hexadecimal digits of a fingerprint.
const FINGERPRINT_LENGTH: usize = 14;
/// No version has it, so a write on it is refused.
const UNMATCHED_ETAG: &str = "\"0-unplanned\"";

/// The state of a tree that an operation applies to.
pub enum Baseline {
    /// What existed at this time.
    Time(StartTime),
    /// The entries with these [fingerprints](crate::trees::TreePlan::get_fingerprints), which an earlier call has planned
    /// to change. It depends on no clock.
    Plan(BTreeSet<String>),
}

impl From<StartTime> for Baseline {
    fn from(start_time: StartTime) -> Self {
        Self::Time(start_time)
    }
}

impl Baseline {
    /// Makes each write that is based on `entry` fail, unless the entry belongs to this baseline.
    pub(super) fn protect_entry(&self, entry: &mut DirectoryEntry) {
        let is_later = match self {
            Self::Time(start_time) => start_time.precedes_save(entry),
            Self::Plan(known) => compute_fingerprint(entry).is_none_or(|fingerprint| !known.contains(&fingerprint)),
        };
        if is_later {
            // Without an etag, a write to a file is refused, but a directory is removed.
            entry.etag = (entry.kind == FileKind::Directory).then(|| UNMATCHED_ETAG.to_owned());
        }
    }
}

/// Identifies a version of a file, or a directory under any name, since a restore may rename it.
pub(super) fn compute_fingerprint(entry: &DirectoryEntry) -> Option<String> {
    let etag = entry.etag.as_ref()?;
    let identity = entry.directory_id.as_ref().filter(|_| entry.kind == FileKind::Directory).unwrap_or(etag);
    Some(blake3::hash(identity.as_bytes()).to_hex()[..FINGERPRINT_LENGTH].to_owned())
}
