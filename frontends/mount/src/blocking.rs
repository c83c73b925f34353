//! Runs disk I/O that borrows from an asynchronous function.

use tokio::runtime::{Handle, RuntimeFlavor};

/// Runs `operation` while other threads take over this one's tasks. A simulation has no other threads.
pub fn run_blocking<T>(operation: impl FnOnce() -> T) -> T {
    match Handle::current().runtime_flavor() {
        RuntimeFlavor::CurrentThread => operation(),
        _ => tokio::task::block_in_place(operation),
    }
}
