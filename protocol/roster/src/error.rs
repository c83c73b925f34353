//! The errors of roster operations.

use meshdrive_core::certificate::VerificationError;
use meshdrive_core::codec::DecodeError;

/// Why a roster record or a drive specification is not accepted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RosterError {
    /// The writer's role or the ticket does not allow the change.
    #[error("{0}")]
    Forbidden(String),
    /// A value is out of range, or the change conflicts with the roster.
    #[error("{0}")]
    Invalid(String),
    /// Earlier records could not be fetched.
    #[error("{0}")]
    Unavailable(String),
    /// The record needs a newer release.
    #[error("the drive uses a feature that this release lacks; upgrade meshdrive on this peer")]
    UpgradeRequired,
    /// The signature or the certificate is invalid.
    #[error(transparent)]
    Verification(#[from] VerificationError),
    /// The record's body is malformed.
    #[error(transparent)]
    Malformed(#[from] DecodeError),
}

/// Returns `RosterError::$variant` with a formatted message unless `$condition` holds.
macro_rules! require {
    ($condition:expr, $variant:ident, $($message:tt)+) => {
        let is_met: bool = $condition;
        if !is_met {
            return Err($crate::RosterError::$variant(format!($($message)+)));
        }
    };
}
pub(crate) use require;
