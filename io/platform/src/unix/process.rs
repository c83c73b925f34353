//! This process and its host.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::process::CommandExt;
use std::process::Command;

use rustix::process::{Resource, getrlimit};

/// Returns the name of this computer.
pub fn get_host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

/// Returns how many files this process may have open.
pub fn get_open_file_limit() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// Returns standard output without a buffer. [`io::Stdout`] would search every block for line ends.
pub fn open_standard_output() -> io::Result<File> {
    io::stdout().as_fd().try_clone_to_owned().map(File::from)
}

/// Replaces this process by `command`, and returns only if that fails.
pub fn replace_process(command: &mut Command) -> io::Error {
    command.exec()
}

/// Shuts `runtime` down before the process exits. It does not wait for a blocking job, which may never end.
pub fn shut_down_runtime(runtime: tokio::runtime::Runtime) {
    runtime.shutdown_background();
}
