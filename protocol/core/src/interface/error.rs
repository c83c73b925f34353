//! The errors of drive operations.

use serde::{Deserialize, Serialize};

use crate::environment::StorageError;
use crate::interface::{LeaseHolder, VersionInfo};
use crate::path::PathError;

/// Begins the detail of a write that failed because the drive was unavailable.
pub const NOT_SAVED: &str = "nothing was saved";

/// The result of a drive operation.
pub type DriveResult<T> = Result<T, DriveError>;

/// Why an operation failed. Except for [`DriveError::OutcomeUnknown`], the write of that call is never applied.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum DriveError {
    /// The base etag is not that of the newest version, which is attached if the path was ever written.
    #[error("the base version is stale: {}", describe_version(.0.as_deref()))]
    StaleVersion(Option<Box<VersionInfo>>),
    /// The file exists, as the attached version, and the write named no base.
    #[error("the file exists, and was not replaced: {}", describe_version(Some(.0)))]
    PreconditionRequired(Box<VersionInfo>),
    /// The lease with this epoch has expired or was superseded.
    #[error("the lease with epoch {0} has expired or was superseded")]
    StaleLease(u64),
    /// Another client holds the lease.
    #[error("{} holds the lease on peer {} for another {} ms", .0.member, .0.peer, .0.remaining_ms)]
    LeaseHeld(LeaseHolder),
    /// A file is where a directory is needed, or the reverse, or a directory is not empty.
    #[error("{0}")]
    PathConflict(String),
    /// The path, version, pin, member or peer does not exist.
    #[error("{detail}")]
    NotFound {
        /// What is missing.
        detail: String,
        /// The version of the tombstone, if the path was deleted.
        version: Option<u64>,
    },
    /// A parameter or the body is invalid.
    #[error("{0}")]
    InvalidRequest(String),
    /// The API token is missing or wrong.
    #[error("{0}")]
    Unauthorized(String),
    /// The role of this peer's member does not allow the operation.
    #[error("{0}")]
    Forbidden(String),
    /// The input exceeds a size limit.
    #[error("{0}")]
    TooLarge(String),
    /// Too many operations are in progress.
    #[error("{0}")]
    Overloaded(String),
    /// The peers that the operation needs did not answer in time.
    #[error("{0}")]
    Unavailable(String),
    /// This peer has not caught up since it started.
    #[error("{0}")]
    CatchingUp(String),
    /// A disk is full.
    #[error("{0}")]
    NoSpace(String),
    /// The write may have been applied. A retry with the same idempotency key settles it.
    #[error("the write may or may not have been saved; retry it with the same idempotency key")]
    OutcomeUnknown,
    /// A write with another method or body has been applied with this idempotency key.
    #[error("{0}")]
    IdempotencyKeyReused(String),
    /// The paths of a move or file set are not all in the same volume, or all outside the volumes.
    #[error("{0}")]
    CrossesVolumes(String),
    /// The write would take a volume above its quota.
    #[error("{0}")]
    QuotaExceeded(String),
}

fn describe_version(version: Option<&VersionInfo>) -> String {
    match version {
        Some(info) if info.deleted => format!("{} deleted the file in version {}", info.member, info.version),
        Some(info) => format!("{} saved version {} on peer {}", info.member, info.version, info.peer),
        None => "the file does not exist".to_owned(),
    }
}

impl From<PathError> for DriveError {
    fn from(error: PathError) -> Self {
        Self::InvalidRequest(error.to_string())
    }
}

impl From<StorageError> for DriveError {
    fn from(error: StorageError) -> Self {
        match error {
            StorageError::NoSpace => Self::NoSpace(error.to_string()),
            StorageError::Io(_) => Self::Unavailable(error.to_string()),
        }
    }
}
