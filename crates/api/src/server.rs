//! The listeners and their accept loops.

use std::convert::Infallible;
use std::fs::{self, Permissions};
use std::io;
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use axum::serve::{Listener, ListenerExt};
use axum::{Router, middleware};
use futures::future::{self, Either};
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use socket2::SockRef;
use tokio::net::{TcpListener, UnixListener, UnixSocket, UnixStream};
use tokio::task::JoinSet;

use crate::SocketPath;
use crate::authorization::protect_router;
use crate::fragments::FragmentGuard;
use crate::limits::{MAX_CONCURRENT_REQUESTS, RequestSlots, discard_unread_body, limit_concurrency};

/// Above [`MAX_CONCURRENT_REQUESTS`], so that an overloaded peer still accepts connections in order to refuse them.
const MAX_CONNECTIONS: usize = 2 * MAX_CONCURRENT_REQUESTS;
/// Closes a TCP connection that sends no request. It exceeds the 90 s for which common clients reuse a connection.
const TCP_IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// Holds a whole chunk, so that the next is decrypted while the client reads. TCP sizes its own buffers.
const SEND_BUFFER_BYTES: usize = 1 << 20;

/// The bound listeners of one peer. Dropping it removes the Unix socket.
pub struct ApiServer {
    unix_listener: UnixListener,
    tcp_listener: Option<TcpListener>,
    token: String,
    _socket_file: SocketFile,
}

struct SocketFile(SocketPath);

impl Drop for SocketFile {
    fn drop(&mut self) {
        // A leftover socket is harmless: the next start replaces it.
        let _ = fs::remove_file(self.0.as_path());
    }
}

impl ApiServer {
    /// Binds `api.sock` in `data_directory`, and `tcp_address` for clients that present `token`.
    ///
    /// The caller must hold the data directory's lock, because an existing socket is replaced.
    pub async fn bind(data_directory: &Path, tcp_address: Option<SocketAddr>, token: &str) -> io::Result<Self> {
        let tcp_listener = match tcp_address {
            Some(address) => Some(TcpListener::bind(address).await.map_err(|error| add_address(error, address))?),
            None => None,
        };
        let socket_path = SocketPath::resolve(data_directory)?;
        let unix_listener = bind_private_socket(socket_path.as_path())
            .map_err(|error| add_address(error, format_args!("api.sock in {}", data_directory.display())))?;
        Ok(Self { unix_listener, tcp_listener, token: token.to_owned(), _socket_file: SocketFile(socket_path) })
    }

    /// Serves `router` until the returned future is dropped, which also closes every connection.
    pub async fn serve(self, router: Router) -> Infallible {
        // Without the larger buffer a download is only slower.
        let enlarge_buffer =
            |stream: &mut UnixStream| drop(SockRef::from(&*stream).set_send_buffer_size(SEND_BUFFER_BYTES));
        let serve_unix = accept_connections(self.unix_listener.tap_io(enlarge_buffer), router.clone(), None);
        let Some(tcp_listener) = self.tcp_listener else { return serve_unix.await };
        tokio::select! {
            never = serve_unix => never,
            never = serve_tcp(tcp_listener, &self.token, router) => never,
        }
    }
}

/// Serves `router` and the web page to clients that present `token`, until the returned future is dropped.
pub async fn serve_tcp(listener: TcpListener, token: &str, router: Router) -> Infallible {
    // Setting the option fails only on a connection that is already closed.
    let listener = listener.tap_io(|stream| drop(stream.set_nodelay(true)));
    accept_connections(listener, protect_router(router, token), Some(TCP_IDLE_TIMEOUT)).await
}

fn add_address(error: io::Error, address: impl std::fmt::Display) -> io::Error {
    io::Error::new(error.kind(), format!("cannot listen on {address}: {error}"))
}

fn bind_private_socket(path: &Path) -> io::Result<UnixListener> {
    if fs::exists(path)? {
        fs::remove_file(path)?;
    }
    let socket = UnixSocket::new_stream()?;
    socket.bind(path)?;
    // Connections are refused until `listen`, so no other user can connect before the mode is set.
    fs::set_permissions(path, Permissions::from_mode(0o600))?;
    socket.listen(MAX_CONCURRENT_REQUESTS as u32)
}

async fn accept_connections(mut listener: impl Listener, router: Router, idle_timeout: Option<Duration>) -> Infallible {
    let request_slots = Arc::new(RequestSlots::default());
    let router = router.layer(middleware::from_fn_with_state(request_slots, limit_concurrency));
    // `with_state` builds each route's service once, instead of for each request.
    let service = TowerToHyperService::new(router.layer(middleware::from_fn(discard_unread_body)).with_state::<()>(()));
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(idle_timeout);
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            (stream, _) = listener.accept(), if connections.len() < MAX_CONNECTIONS => {
                let ((stream, guard), service) = (FragmentGuard::inspect_stream(stream), service.clone());
                let guarded_service = service_fn(move |request| match guard.check_next_request() {
                    Some(refusal) => Either::Left(future::ok(refusal)),
                    None => Either::Right(service.call(request)),
                });
                connections.spawn(builder.serve_connection(TokioIo::new(stream), guarded_service));
            }
            Some(result) = connections.join_next() => {
                if let Ok(Err(error)) = result {
                    tracing::debug!(%error, "API connection failed");
                }
            }
        }
    }
}
