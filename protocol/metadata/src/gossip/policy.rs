//! What a read asks for, and how it fails.

use std::time::Duration;

use meshdrive_core::environment::{Environment, MonotonicTime};
use meshdrive_core::ids::Version;
use meshdrive_core::interface::Consistency;

/// Longest wait for a version's dependencies before a read falls back. It is two of the longest round trips.
pub(crate) const DEPENDENCY_TIMEOUT: Duration = Duration::from_secs(3);

/// How a read treats this peer's read watermark: the newest version of the file that the peer has returned.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Visibility {
    /// Returns the newest version that passes the visibility filter, and raises the read watermark to it.
    #[default]
    Newest,
    /// Returns the same version but leaves the read watermark, so the result must not reach a client.
    Peek,
    /// Returns the version at the read watermark if it and the newest version are files and it is provably not
    /// backward. Otherwise it acts as [`Visibility::Newest`].
    Returned,
    /// Acts as [`Visibility::Returned`] for a file that a pin keeps, and as [`Visibility::Newest`] for any other.
    Pinned,
}

/// Selects the version that a read returns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReadPolicy {
    /// How recent the version must be.
    pub consistency: Consistency,
    /// The version that [`crate::gossip::MetadataReader::get_entry`] waits for.
    pub min_version: Version,
    /// Whether the result counts as returned.
    pub visibility: Visibility,
    /// If `false`, and no permitted version has its content, the read gets the published one and raises no read watermark.
    pub needs_content: bool,
    /// The longest wait.
    pub timeout: Duration,
}

impl ReadPolicy {
    /// Returns the policy that reads the newest version under `consistency`.
    pub fn new(consistency: Consistency, timeout: Duration) -> Self {
        Self { consistency, min_version: 0, visibility: Visibility::Newest, needs_content: true, timeout }
    }
}

/// Why a read has no answer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// No permitted version passes the visibility filter, or the peers that know it do not answer.
    #[error("{0}")]
    Unavailable(String),
    /// This peer's disk may be old, and no quorum has confirmed the shard since the peer started.
    #[error("{0}")]
    CatchingUp(String),
    /// The cursor is from another peer or an earlier start, or its snapshot has ended.
    #[error("this peer does not have the snapshot of the cursor")]
    UnknownCursor,
}

/// A read in progress.
#[derive(Clone, Copy)]
pub(crate) struct Read {
    pub policy: ReadPolicy,
    pub deadline: MonotonicTime,
}

impl Read {
    pub fn begin(environment: &Environment, policy: ReadPolicy) -> Self {
        Self { policy, deadline: environment.get_time().saturating_add(policy.timeout) }
    }

    /// Shortens the deadline for one step of this read, so that time is left for a fallback.
    pub fn limit_wait(self, environment: &Environment) -> Self {
        let timeout = (environment.get_remaining_time(self.deadline) / 2).min(DEPENDENCY_TIMEOUT);
        if self.is_latest() { self } else { Self { deadline: environment.get_time() + timeout, ..self } }
    }

    pub fn is_latest(self) -> bool {
        self.policy.consistency == Consistency::Latest
    }

    /// Returns whether this read may get a pinned version in place of a newer one.
    pub fn permits_pins(self) -> bool {
        match self.policy.visibility {
            Visibility::Peek => false,
            Visibility::Newest => self.is_offline(),
            Visibility::Returned | Visibility::Pinned => !self.is_latest(),
        }
    }

    pub fn is_offline(self) -> bool {
        self.policy.consistency == Consistency::Offline
    }
}
