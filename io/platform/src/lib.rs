//! Everything that differs between Unix and Windows, and all of the product's unsafe code.
//!
//! The modules `unix` and `windows` export the same names, so callers need no `cfg`. [`task_gate`] limits the
//! threads that wait for a disk, on both systems.

mod file_status;
mod file_system_sync;
mod file_systems;
mod names;
mod open_state;
mod replacement;
pub mod task_gate;
mod termination;
#[cfg(unix)]
mod unix;
#[cfg(windows)]
mod windows;

pub use file_status::{FileStatus, LocalKind};
pub use file_system_sync::FileSystemSync;
pub use file_systems::has_reliable_change_times;
pub use names::{escape_name, unescape_name};
pub use open_state::OpenBlocker;
#[cfg(unix)]
pub use unix::*;
#[cfg(windows)]
pub use windows::*;

/// Whether local files have permission bits.
pub const HAS_MODES: bool = cfg!(unix);

/// Whether a deleted file keeps its name until every handle is closed, even one that only reads its metadata.
pub const HAS_DEFERRED_DELETION: bool = cfg!(windows);

/// Whether [`open_without_access_time`] differs from an ordinary open.
pub const CAN_PRESERVE_ACCESS_TIME: bool = cfg!(target_os = "linux");

/// Returns whether a watch goes on reporting the changes in a renamed directory under its old name, as Wine's does.
pub fn keeps_old_names_in_watches() -> bool {
    cfg!(windows) && std::env::var_os("WINECONFIGDIR").is_some()
}

/// Creates `path` and its missing parents, for this user only. An existing directory stays as it is.
pub fn create_private_directory(path: &std::path::Path) -> std::io::Result<()> {
    create_directory(path, 0o700)
}
