//! The named pipe of a directory.
//!
//! Any user can create a pipe of any free name, so both ends check that this user owns it.

use std::error::Error;
use std::io;
use std::os::windows::io::AsHandle;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use reqwest::ClientBuilder;
use tokio::net::windows::named_pipe::{ClientOptions, NamedPipeClient, NamedPipeServer, ServerOptions};
use tokio::task::JoinSet;
use tower::layer::layer_fn;
use tower::{Service, ServiceExt, service_fn};
use windows_sys::Win32::Foundation::ERROR_PIPE_BUSY;

use super::ffi::get_error_code;
use super::security::{create_private_object, is_owned_by_user};

/// A pipe has no queue of connections: a client needs an unused instance.
const LISTENING_INSTANCE_COUNT: usize = 256;
const BUSY_RETRY_INTERVAL: Duration = Duration::from_millis(20);

type BoxError = Box<dyn Error + Send + Sync>;

/// The server's end of a connection.
pub type LocalStream = NamedPipeServer;

/// The name of a directory's pipe.
#[derive(Clone, Debug)]
pub struct SocketPath(Arc<str>);

impl SocketPath {
    /// Derives the name from the canonical path of `directory`.
    pub fn resolve(directory: &Path) -> io::Result<Self> {
        let hash = blake3::hash(directory.canonicalize()?.to_string_lossy().to_lowercase().as_bytes());
        Ok(Self(format!(r"\\.\pipe\meshdrive-{:.32}", hash.to_hex()).into()))
    }

    /// Connects to the listener.
    pub async fn connect(&self) -> io::Result<NamedPipeClient> {
        loop {
            match ClientOptions::new().open(&*self.0) {
                Err(error) if get_error_code(&error) == ERROR_PIPE_BUSY => {
                    tokio::time::sleep(BUSY_RETRY_INTERVAL).await
                }
                result => return result.and_then(check_owner),
            }
        }
    }

    /// Makes an HTTP client send every request to the listener.
    pub fn configure_client(&self, builder: ClientBuilder) -> ClientBuilder {
        let path = self.clone();
        builder.windows_named_pipe(&*self.0).connector_layer(layer_fn(move |connector| {
            let path = path.clone();
            service_fn(move |request| path.clone().call_connector(Clone::clone(&connector), request))
        }))
    }

    /// The connector does not expose its handle. While a checked one is open, the pipe cannot get another owner.
    async fn call_connector<S: Service<R, Error = BoxError>, R>(
        self,
        connector: S,
        request: R,
    ) -> Result<S::Response, BoxError> {
        let _checked_connection = self.connect().await?;
        connector.oneshot(request).await
    }
}

/// Accepts the connections of this user's processes.
pub struct LocalListener {
    path: SocketPath,
    instances: JoinSet<io::Result<LocalStream>>,
}

impl LocalListener {
    /// Creates the pipe of `directory`, whose lock the caller must hold.
    pub fn bind(directory: &Path) -> io::Result<Self> {
        let mut listener = Self { path: SocketPath::resolve(directory)?, instances: JoinSet::new() };
        listener.add_instances().map(|()| listener)
    }

    /// Waits for the next connection. It is safe to cancel.
    pub async fn accept(&mut self) -> io::Result<LocalStream> {
        self.add_instances()?;
        self.instances.join_next().await.expect("instances were just added")?
    }

    fn add_instances(&mut self) -> io::Result<()> {
        while self.instances.len() < LISTENING_INSTANCE_COUNT {
            // SAFETY: the attributes are valid during the call.
            let instance = check_owner(create_private_object(|attributes| unsafe {
                ServerOptions::new().create_with_security_attributes_raw(&*self.path.0, (&raw mut *attributes).cast())
            })?)?;
            self.instances.spawn(async { instance.connect().await.map(|()| instance) });
        }
        Ok(())
    }
}

fn check_owner<T: AsHandle>(pipe: T) -> io::Result<T> {
    match is_owned_by_user(&pipe)? {
        true => Ok(pipe),
        false => Err(io::Error::new(io::ErrorKind::PermissionDenied, "the named pipe belongs to another user")),
    }
}
