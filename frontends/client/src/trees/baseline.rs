//! Decides which current entries an operation on a tree may replace or delete.

use std::collections::BTreeSet;

use meshdrive_core::interface::{DirectoryEntry, Etag, FileId, FileKind};

use crate::trees::TreeMarks;

/// Hexadecimal digits of a fingerprint.
const FINGERPRINT_LENGTH: usize = 14;

/// The state of a tree that an operation applies to.
#[derive(Clone)]
pub enum Baseline {
    /// Whatever the operation lists. It serves a dry run, and a caller that compares the tree with its own listing.
    Listing,
    /// The entries that were not saved after these marks.
    Marks(TreeMarks),
    /// The entries with these [fingerprints](crate::trees::TreePlan::list_fingerprints), which an earlier call has planned
    /// to change.
    Plan(BTreeSet<String>),
}

impl Baseline {
    /// Makes each write that is based on `entry` fail, unless the entry belongs to this baseline.
    pub(super) fn protect_entry(&self, entry: &mut DirectoryEntry) {
        let is_later = match self {
            Self::Listing | Self::Marks(_) => entry.after_mark,
            Self::Plan(known) => {
                compute_fingerprint(entry).is_none_or(|fingerprint| !known.contains(&fingerprint))
                    && !known.contains(&hash_description(entry))
            }
        };
        if is_later {
            // Without an etag, a write to a file is refused, but a directory is removed.
            entry.etag = (entry.kind == FileKind::Directory).then_some(Etag::UNMATCHED);
            entry.unavailable_etag = None;
        }
    }
}

/// Identifies a version of a file, or a directory under any name, since a restore may rename it.
pub(super) fn compute_fingerprint(entry: &DirectoryEntry) -> Option<String> {
    if entry.after_mark {
        return None;
    }
    if entry.version.is_none() {
        return Some(hash_description(entry));
    }
    let etag = entry.etag?.to_string();
    Some(hash_identity(entry.directory_id.as_ref().filter(|_| entry.kind == FileKind::Directory).unwrap_or(&etag)))
}

/// Identifies a version by what a listing shows of it while it is unavailable, which excludes its etag.
fn hash_description(entry: &DirectoryEntry) -> String {
    let DirectoryEntry { file_id, saved_ns, modified_ns, mode, size, manifest_size, .. } = entry;
    hash_identity(&format!("{file_id} {saved_ns} {modified_ns} {mode} {}", size.or(*manifest_size).unwrap_or(0)))
}

/// Identifies the tombstone `version` of the log `file_id`.
pub(super) fn hash_deletion(file_id: FileId, version: Option<u64>) -> String {
    hash_identity(&format!("deletion {file_id} {}", version.unwrap_or(0)))
}

pub(super) fn hash_identity(identity: &str) -> String {
    blake3::hash(identity.as_bytes()).to_hex()[..FINGERPRINT_LENGTH].to_owned()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn plan_covers_the_version_that_was_unavailable_and_no_later_one() {
        let unavailable = DirectoryEntry { saved_ns: 1, manifest_size: Some(5), ..DirectoryEntry::default() };
        let baseline = Baseline::Plan(compute_fingerprint(&unavailable).into_iter().collect());
        for saved_ns in [1, 2] {
            let (version, size, etag) = (Some(1), Some(5), Some(Etag::new(1, [1; 8])));
            let mut entry = DirectoryEntry { saved_ns, version, size, etag, ..unavailable.clone() };
            baseline.protect_entry(&mut entry);
            assert_eq!(entry.etag.is_some(), saved_ns == 1);
        }
    }
}
