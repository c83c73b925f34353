//! The location of a data directory's Unix socket.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::net::SocketAddr;
use std::path::{Path, PathBuf};

const SOCKET_NAME: &str = "api.sock";

/// A path of `api.sock` that fits in a socket address, which holds only about 100 bytes.
#[derive(Debug)]
pub struct SocketPath {
    path: PathBuf,
    /// Keeps the descriptor that a shortened `path` names open.
    _directory: Option<File>,
}

impl SocketPath {
    /// Locates the socket of `data_directory`. On Linux, a long path is shortened through a directory descriptor.
    pub fn resolve(data_directory: &Path) -> io::Result<Self> {
        let path = std::path::absolute(data_directory.join(SOCKET_NAME))?;
        if SocketAddr::from_pathname(&path).is_ok() || !cfg!(target_os = "linux") {
            return Ok(Self { path, _directory: None });
        }
        let directory = File::open(data_directory)?;
        let path = format!("/proc/self/fd/{}/{SOCKET_NAME}", directory.as_raw_fd()).into();
        Ok(Self { path, _directory: Some(directory) })
    }

    /// Returns the path to bind or connect to. It is valid while `self` exists.
    pub fn as_path(&self) -> &Path {
        &self.path
    }
}
