//! Whether a program has a file open.

use std::fs::File;
use std::io;
use std::path::Path;

/// How a file is open, in any process, this one included.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OpenState {
    /// No handle is open.
    Closed,
    /// Every open handle is read-only.
    OpenForReading,
    /// A handle can write. On Windows a handle that denies reading counts too.
    OpenForWriting,
    /// The system does not say: on macOS, and on Linux for another user's file or on a network file system.
    Unknown,
}

/// The result of [`crate::block_opens`].
pub struct OpenBlocker {
    /// The state at the time of the call. Opens are blocked only if it is [`OpenState::Closed`].
    pub state: OpenState,
    pub(crate) _leased_file: Option<File>,
}

impl From<OpenState> for OpenBlocker {
    fn from(state: OpenState) -> Self {
        Self { state, _leased_file: None }
    }
}

/// Returns how the regular file at `path` is open. It takes a few system calls, one of which opens the file.
pub fn get_open_state(path: &Path) -> io::Result<OpenState> {
    crate::block_opens(path).map(|blocker| blocker.state)
}
