//! Distinguishes a retry from another request with the same idempotency key.
//!
//! The key determines the request ID, which a log decides at most once. The version that the request adds stores a
//! fingerprint of its operation in the sealed manifest. A later call gets that version only if the fingerprints match.

use std::ops::Range;

use meshdrive_core::codec::{hash_value, truncate_hash};
use meshdrive_core::entry::{EntryKind, ExtendedAttributes, RequestFingerprint};
use meshdrive_core::ids::FileKey;
use meshdrive_core::interface::{DriveError, DriveResult, Etag, WriteMode};
use meshdrive_core::path::DrivePath;
use serde::Serialize;

use crate::namespace::versions::LogState;
use crate::namespace::{FileVersion, PendingWrite};

/// Identifies the bytes of a request's body.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct BodyDigest {
    /// The length in bytes.
    pub length: u64,
    /// The BLAKE3 hash.
    pub hash: [u8; 32],
}

impl BodyDigest {
    /// Hashes `body`.
    pub fn compute(body: &[u8]) -> Self {
        Self { length: body.len() as u64, hash: blake3::hash(body).into() }
    }
}

/// The method and the body of a write. A retry may differ in everything else, such as its lease epoch.
///
/// Stored fingerprints hash this encoding, so variants may be appended but not changed or reordered.
#[derive(Clone, Debug, Serialize)]
pub(crate) enum Operation {
    Replace(BodyDigest),
    Append(BodyDigest),
    Patch {
        offset: u64,
        body: BodyDigest,
    },
    Edit {
        ranges: Vec<Range<u64>>,
        size: u64,
        body: BodyDigest,
    },
    Restore {
        version: u64,
    },
    /// The folded path and the operation of each part.
    FileSet(Vec<(String, Option<Operation>)>),
    Move {
        from: DrivePath,
        to: DrivePath,
        from_etag: Option<Etag>,
        to_etag: Option<Etag>,
    },
    SetAttributes {
        modified_ns: Option<i64>,
        mode: Option<u32>,
        symlink: Option<bool>,
    },
    DeleteFile,
    CreateDirectory,
    RemoveDirectory,
    Copy {
        source: FileKey,
        version: u64,
    },
    SetExtendedAttributes {
        modified_ns: Option<i64>,
        mode: Option<u32>,
        symlink: Option<bool>,
        values: ExtendedAttributes,
    },
}

impl Operation {
    pub fn compute_fingerprint(&self) -> RequestFingerprint {
        truncate_hash(hash_value("request fingerprint", self))
    }

    /// Returns whether this operation can have saved a version without a fingerprint, as format 2 stored them.
    fn is_consistent_with(&self, kind: EntryKind, size: u64, is_transaction: bool) -> bool {
        let is_single_file = kind == EntryKind::File && !is_transaction;
        match self {
            Self::Replace(body) => is_single_file && size == body.length,
            Self::Append(body) => is_single_file && size >= body.length,
            Self::Patch { offset, body } => is_single_file && size >= offset.saturating_add(body.length),
            Self::Edit { size: new_size, .. } => is_single_file && size == *new_size,
            Self::Restore { .. } | Self::Copy { .. } => is_single_file,
            Self::FileSet(parts) => {
                let primary = parts.first().and_then(|(_, operation)| operation.as_ref());
                is_transaction && primary.is_none_or(|primary| primary.is_consistent_with(kind, size, false))
            }
            Self::Move { .. } | Self::SetAttributes { .. } | Self::SetExtendedAttributes { .. } => {
                kind != EntryKind::Tombstone
            }
            Self::DeleteFile | Self::RemoveDirectory => kind == EntryKind::Tombstone,
            Self::CreateDirectory => kind == EntryKind::Directory,
        }
    }
}

impl PendingWrite<'_> {
    /// Declares the `mode` and the `body` of a write of content. A write with an idempotency key needs this before its
    /// commit, and so does each part of such a file set.
    pub fn set_body(&mut self, mode: &WriteMode, body: BodyDigest) {
        self.operation = Some(match *mode {
            WriteMode::Replace => Operation::Replace(body),
            WriteMode::Append => Operation::Append(body),
            WriteMode::Patch { offset } => Operation::Patch { offset, body },
            WriteMode::Edit { ref ranges, size } => Operation::Edit { ranges: ranges.clone(), size, body },
            WriteMode::Restore { version } => Operation::Restore { version },
        });
    }

    pub(crate) fn with_operation(self, operation: Operation) -> Self {
        Self { operation: Some(operation), ..self }
    }

    /// Returns the fingerprint to store with the version that this write adds.
    pub(crate) fn get_fingerprint(&self) -> Option<RequestFingerprint> {
        self.operation.as_ref().map(Operation::compute_fingerprint)
    }

    /// Fails if another operation saved `version`, which has this write's request ID.
    pub(crate) fn check_operation(&self, version: &FileVersion) -> DriveResult<()> {
        let FileVersion { entry, manifest, .. } = version;
        let is_match = self.operation.as_ref().is_none_or(|operation| match manifest.request_fingerprint {
            Some(fingerprint) => fingerprint == operation.compute_fingerprint(),
            None => operation.is_consistent_with(entry.kind, manifest.size, entry.transaction.is_some()),
        });
        if is_match { Ok(()) } else { Err(self.build_key_reuse_error()) }
    }

    /// Fails if the key of this transaction, which its primary log does not have, made the newest version of `state`.
    ///
    /// The source of a move has no request ID of its own, so a tombstone is traced to its destination.
    pub(crate) async fn check_secondary_log(&self, state: &LogState) -> DriveResult<()> {
        let has_key = self.options.idempotency_key.is_some() && !state.file_key.is_internal();
        let Some(version) = state.current.as_ref().filter(|_| has_key) else { return Ok(()) };
        let mut is_used = version.entry.request_id == self.request_id;
        if let Some(transaction) = version.entry.transaction.as_ref().filter(|_| version.is_tombstone())
            && let [(file_key, part_version)] = transaction.other_parts[..]
        {
            // A recovery or a restore from backups may have lost that version.
            let parts = self.namespace.read_past_versions(file_key, part_version..=part_version, self.options.timeout);
            is_used |= parts.await?.iter().any(|part| part.entry.request_id == self.request_id);
        }
        if is_used { Err(self.build_key_reuse_error()) } else { Ok(()) }
    }

    pub(crate) fn build_key_reuse_error(&self) -> DriveError {
        DriveError::IdempotencyKeyReused(format!(
            "idempotency key {:?} was used with another method or body than this write of {:?}",
            self.options.idempotency_key.as_deref().unwrap_or_default(),
            self.location.path.as_str()
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn version_without_a_fingerprint_matches_by_kind_and_size() {
        let body = BodyDigest::compute(b"abc");
        let file_set = Operation::FileSet(vec![("a".to_owned(), Some(Operation::Replace(body)))]);
        let cases = [
            (Operation::Replace(body), (EntryKind::File, 3, false), true),
            (Operation::Replace(body), (EntryKind::File, 4, false), false),
            (Operation::Replace(body), (EntryKind::File, 3, true), false),
            (Operation::Append(body), (EntryKind::File, 9, false), true),
            (Operation::Append(body), (EntryKind::Tombstone, 0, false), false),
            (Operation::DeleteFile, (EntryKind::Tombstone, 0, false), true),
            (Operation::DeleteFile, (EntryKind::File, 0, false), false),
            (file_set.clone(), (EntryKind::File, 3, true), true),
            (file_set, (EntryKind::File, 3, false), false),
        ];
        for (operation, (kind, size, is_transaction), expected) in cases {
            assert_eq!(operation.is_consistent_with(kind, size, is_transaction), expected, "{operation:?} {kind:?}");
        }
    }
}
