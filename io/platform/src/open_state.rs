//! Whether a program has a file open.

use std::fs::File;

/// The result of [`crate::block_opens`].
pub struct OpenBlocker {
    /// Whether a handle was open at the time of the call, in any process, this one included. Opens are then not blocked.
    pub is_open: bool,
    pub(crate) _leased_file: Option<File>,
}
