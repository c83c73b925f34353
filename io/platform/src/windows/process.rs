//! This process and its host.

use std::fs::File;
use std::io;
use std::os::windows::io::AsHandle;
use std::process::Command;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

/// Returns the name of this computer.
pub fn get_host_name() -> String {
    std::env::var("COMPUTERNAME").unwrap_or_default().to_lowercase()
}

/// Returns [`u64::MAX`], because a process may have millions of handles.
pub fn get_open_file_limit() -> u64 {
    u64::MAX
}

/// Returns standard output without a buffer.
pub fn open_standard_output() -> io::Result<File> {
    io::stdout().as_handle().try_clone_to_owned().map(File::from)
}

/// Fails with [`io::ErrorKind::Unsupported`].
pub fn replace_process(_command: &mut Command) -> io::Error {
    io::ErrorKind::Unsupported.into()
}

/// Returns the time since the first call. [`Instant`] reads the performance counter, which counts sleep and hibernation.
pub fn read_boot_clock() -> Duration {
    static START_TIME: LazyLock<Instant> = LazyLock::new(Instant::now);
    START_TIME.elapsed()
}

/// Returns the time since the machine started.
pub fn read_uptime() -> Duration {
    // SAFETY: the function has no arguments and no preconditions.
    Duration::from_millis(unsafe { windows_sys::Win32::System::SystemInformation::GetTickCount64() })
}

/// Joins the threads of `runtime`, because Wine can crash if a process exits while its threads start or end. After the
/// timeout, only threads that are blocked in a job remain.
pub fn shut_down_runtime(runtime: tokio::runtime::Runtime) {
    const JOIN_TIMEOUT: Duration = Duration::from_secs(2);
    runtime.shutdown_timeout(JOIN_TIMEOUT);
}
