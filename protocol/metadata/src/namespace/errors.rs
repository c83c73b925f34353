//! Translates protocol errors into the errors that clients see.

use meshdrive_consensus::paxos::{CommitError, ConsensusError};
use meshdrive_core::ids::Version;
use meshdrive_core::interface::DriveError;
use meshdrive_core::path::DrivePath;

use crate::gossip::ReadError;
use crate::namespace::Namespace;

pub(crate) fn convert_read_error(error: ReadError) -> DriveError {
    match error {
        ReadError::Unavailable(detail) => DriveError::Unavailable(detail),
        ReadError::CatchingUp(detail) => DriveError::CatchingUp(detail),
        ReadError::UnknownCursor => DriveError::PathConflict(format!("{error}; list the directory again")),
    }
}

pub(crate) fn build_not_found(path: &DrivePath, tombstone_version: Option<Version>) -> DriveError {
    let detail = match tombstone_version {
        Some(version) => format!("{:?} was deleted in version {version}", path.as_str()),
        None => format!("{:?} does not exist", path.as_str()),
    };
    DriveError::NotFound { detail, version: tombstone_version }
}

/// `condition` completes a sentence whose subject is the path.
pub(crate) fn build_conflict(path: &DrivePath, condition: &str) -> DriveError {
    DriveError::PathConflict(format!("{:?} {condition}", path.as_str()))
}

impl Namespace {
    pub(crate) fn convert_consensus_error(&self, error: ConsensusError) -> DriveError {
        match error {
            ConsensusError::StaleLease(lease_epoch) => DriveError::StaleLease(lease_epoch),
            ConsensusError::LeaseHeld(lease) => DriveError::LeaseHeld(self.describe_lease(&lease)),
            ConsensusError::Forbidden(detail) => DriveError::Forbidden(detail),
            ConsensusError::Unavailable(detail) => DriveError::Unavailable(detail),
            ConsensusError::NoSpace => {
                DriveError::NoSpace("nothing was saved: no space left on the servers' disks".to_owned())
            }
            ConsensusError::OutcomeUnknown => DriveError::OutcomeUnknown,
            // The caller has asked for this error, and forwards the write.
            ConsensusError::Contended => DriveError::Overloaded(error.to_string()),
        }
    }

    pub(crate) fn convert_commit_error<E: From<DriveError>>(&self, error: CommitError<E>) -> E {
        match error {
            CommitError::Refused(error) => error,
            CommitError::Consensus(error) => self.convert_consensus_error(error).into(),
        }
    }
}
