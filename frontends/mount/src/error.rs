//! The errors of file system operations, and their error numbers.

use std::io;

use fuser::Errno;
use meshdrive_core::interface::DriveError;
use meshdrive_core::path::PathError;

pub type MountResult<T> = Result<T, MountError>;

#[derive(Debug, thiserror::Error)]
pub enum MountError {
    #[error(transparent)]
    Drive(#[from] DriveError),
    #[error("the local disk failed: {0}")]
    LocalDisk(#[from] io::Error),
    #[error("{0:?}")]
    Posix(Errno),
}

impl MountError {
    /// Replaces `ESTALE` with `EIO`. After `ESTALE` the kernel repeats a call that takes a path, and the program would
    /// see only the result of the repetition.
    pub fn forbid_repetition(self) -> Self {
        let errno = Errno::from(self);
        Self::Posix(if errno == Errno::ESTALE { Errno::EIO } else { errno })
    }
}

impl From<Errno> for MountError {
    fn from(errno: Errno) -> Self {
        Self::Posix(errno)
    }
}

impl From<PathError> for MountError {
    fn from(error: PathError) -> Self {
        Self::Posix(if matches!(error, PathError::InvalidName(_)) { Errno::EINVAL } else { Errno::ENAMETOOLONG })
    }
}

/// An error number cannot carry the cause, such as who holds a lease, so the cause is logged here.
impl From<MountError> for Errno {
    fn from(error: MountError) -> Self {
        if !matches!(error, MountError::Posix(_) | MountError::Drive(DriveError::NotFound { .. })) {
            tracing::warn!("{error}");
        }
        match error {
            MountError::Drive(error) => select_errno(&error),
            MountError::LocalDisk(error) => error.into(),
            MountError::Posix(errno) => errno,
        }
    }
}

fn select_errno(error: &DriveError) -> Errno {
    use DriveError::*;
    match error {
        StaleVersion(_) | StaleLease(_) => Errno::ESTALE,
        PreconditionRequired(_) | PathConflict(_) => Errno::EEXIST,
        LeaseHeld(_) => Errno::EBUSY,
        NotFound { .. } => Errno::ENOENT,
        InvalidRequest(_) | IdempotencyKeyReused(_) => Errno::EINVAL,
        CrossesVolumes(_) => Errno::EXDEV,
        Unauthorized(_) | Forbidden(_) => Errno::EACCES,
        TooLarge(_) => Errno::EFBIG,
        NoSpace(_) => Errno::ENOSPC,
        QuotaExceeded(_) => Errno::EDQUOT,
        Overloaded(_) | Unavailable(_) | CatchingUp(_) | OutcomeUnknown => Errno::EIO,
    }
}
