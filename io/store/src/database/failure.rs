//! Ends the process after a failure of the database.

use std::io::Write;
use std::sync::OnceLock;

use meshdrive_core::environment::StorageError;
use parking_lot::Mutex;

use super::append_suffix;
use crate::OpenError;

/// A file with this suffix holds the cause of a corruption, and keeps the database from being opened.
pub(super) const CORRUPTION_SUFFIX: &str = "-corrupt";
/// `EX_IOERR` of sysexits.h.
const FAILURE_EXIT_CODE: i32 = 74;

static CORRUPTION_HANDLER: OnceLock<fn()> = OnceLock::new();

/// Makes the process call `handler` after it has marked a database as corrupt. It exits if `handler` returns.
pub fn set_corruption_handler(handler: fn()) {
    CORRUPTION_HANDLER.get_or_init(|| handler);
}

/// Ends the process. A peer that cannot trust its metadata must neither vote nor answer, and a restart is always safe.
pub(super) fn stop_peer(error: &OpenError) -> ! {
    static STOP_LOCK: Mutex<()> = Mutex::new(());
    let _guard = STOP_LOCK.lock();
    let _ = writeln!(std::io::stderr(), "meshdrive: {error}");
    if let OpenError::Corrupt { path, cause } = error {
        // Without the file, the next process stops at the same read.
        let _ = std::fs::write(append_suffix(path, CORRUPTION_SUFFIX), cause);
        CORRUPTION_HANDLER.get().inspect(|handler| handler());
    }
    std::process::exit(FAILURE_EXIT_CODE)
}

/// Stops the peer after any failed write but one to a full disk, which can be retried.
pub(super) fn stop_unless_disk_is_full(error: &OpenError) -> StorageError {
    match error {
        OpenError::Storage { cause: StorageError::NoSpace, .. } => StorageError::NoSpace,
        _ => stop_peer(error),
    }
}
