//! The Unix socket of a directory.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::net::SocketAddr;
use std::path::{Path, PathBuf};

use reqwest::ClientBuilder;
use tokio::net::{UnixListener, UnixSocket, UnixStream};

const SOCKET_NAME: &str = "api.sock";
const LISTEN_BACKLOG: u32 = 4096;
/// Holds a whole chunk, so that the next is decrypted while the client reads.
const SEND_BUFFER_BYTES: usize = 1 << 20;

/// The server's end of a connection.
pub type LocalStream = UnixStream;

/// A path of `api.sock` that fits in a socket address, which holds only about 100 bytes.
#[derive(Debug)]
pub struct SocketPath {
    path: PathBuf,
    /// Keeps the descriptor that a shortened `path` names open.
    _directory: Option<File>,
}

impl SocketPath {
    /// Locates the socket of `directory`. On Linux, a long path is shortened through a directory descriptor.
    pub fn resolve(directory: &Path) -> io::Result<Self> {
        let path = std::path::absolute(directory.join(SOCKET_NAME))?;
        if SocketAddr::from_pathname(&path).is_ok() || !cfg!(target_os = "linux") {
            return Ok(Self { path, _directory: None });
        }
        let directory = File::open(directory)?;
        let path = format!("/proc/self/fd/{}/{SOCKET_NAME}", directory.as_raw_fd()).into();
        Ok(Self { path, _directory: Some(directory) })
    }

    /// Connects to the listener.
    pub async fn connect(&self) -> io::Result<UnixStream> {
        UnixStream::connect(&self.path).await
    }

    /// Makes an HTTP client send every request to the listener. The client works while `self` exists.
    pub fn configure_client(&self, builder: ClientBuilder) -> ClientBuilder {
        builder.unix_socket(self.path.as_path())
    }
}

/// Accepts the connections of this user's processes. Dropping it removes the socket.
pub struct LocalListener {
    listener: UnixListener,
    socket_path: SocketPath,
}

impl LocalListener {
    /// Creates the socket of `directory`. The caller must hold the directory's lock, because an old socket is replaced.
    pub fn bind(directory: &Path) -> io::Result<Self> {
        let socket_path = SocketPath::resolve(directory)?;
        let path = &socket_path.path;
        if fs::exists(path)? {
            fs::remove_file(path)?;
        }
        let socket = UnixSocket::new_stream()?;
        socket.bind(path)?;
        // Connections are refused until `listen`, so no other user can connect before the mode is set.
        super::set_mode(path, 0o600)?;
        Ok(Self { listener: socket.listen(LISTEN_BACKLOG)?, socket_path })
    }

    /// Waits for the next connection. It is safe to cancel.
    pub async fn accept(&mut self) -> io::Result<LocalStream> {
        let (stream, _) = self.listener.accept().await?;
        // Without the larger buffer a download is only slower.
        rustix::net::sockopt::set_socket_send_buffer_size(&stream, SEND_BUFFER_BYTES).ok();
        Ok(stream)
    }
}

impl Drop for LocalListener {
    fn drop(&mut self) {
        // A leftover socket is harmless: the next start replaces it.
        fs::remove_file(&self.socket_path.path).ok();
    }
}
