//! The time limit of a process that was asked to stop.

use std::io;
use std::time::Duration;

use tokio::process::Child;

/// How long a process may take to exit before it is killed.
pub(crate) const TERMINATION_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) async fn wait_or_kill(child: &mut Child) -> io::Result<()> {
    match tokio::time::timeout(TERMINATION_TIMEOUT, child.wait()).await {
        Ok(status) => status.map(drop),
        Err(_) => child.kill().await,
    }
}
