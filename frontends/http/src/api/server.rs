//! The listeners and their accept loops.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::ConnectInfo;
use axum::http::Request;
use axum::serve::{Listener, ListenerExt};
use axum::{Router, middleware};
use futures::future::{self, Either};
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use meshdrive_platform::{LocalListener, LocalStream};
use tokio::net::TcpListener;
use tokio::task::JoinSet;

use crate::api::authorization::{Tokens, protect_router};
use crate::api::fragments::FragmentGuard;
use crate::api::limits::{MAX_CONCURRENT_REQUESTS, RequestSlots, discard_unread_body, limit_concurrency};

/// Above [`MAX_CONCURRENT_REQUESTS`], so that an overloaded peer still accepts connections in order to refuse them.
const MAX_CONNECTIONS: usize = 2 * MAX_CONCURRENT_REQUESTS;
/// Closes a TCP connection that sends no request. It exceeds the 90 s for which common clients reuse a connection.
const TCP_IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// The pause after a failed `accept`, such as for a lack of descriptors.
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// The most that a connection buffers in each direction, and so the longest request head.
const CONNECTION_BUFFER_BYTES: usize = 128 << 10;

/// The bound listeners of one peer. Dropping it removes the Unix socket.
pub struct ApiServer {
    local_listener: RetryingListener,
    tcp_listener: Option<TcpListener>,
}

struct RetryingListener(LocalListener);

impl Listener for RetryingListener {
    type Io = LocalStream;
    type Addr = ();

    async fn accept(&mut self) -> (LocalStream, ()) {
        loop {
            match self.0.accept().await {
                Ok(stream) => return (stream, ()),
                Err(error) => tracing::debug!(%error, "cannot accept an API connection"),
            }
            tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
        }
    }

    fn local_addr(&self) -> io::Result<()> {
        Ok(())
    }
}

impl ApiServer {
    /// Binds the local socket of `data_directory`, and `tcp_address`.
    ///
    /// The caller must hold the data directory's lock, because an existing socket is replaced.
    pub async fn bind(data_directory: &Path, tcp_address: Option<SocketAddr>) -> io::Result<Self> {
        let tcp_listener = match tcp_address {
            Some(address) => Some(TcpListener::bind(address).await.map_err(|error| add_address(error, address))?),
            None => None,
        };
        let local_listener = LocalListener::bind(data_directory)
            .map(RetryingListener)
            .map_err(|error| add_address(error, format_args!("api.sock in {}", data_directory.display())))?;
        Ok(Self { local_listener, tcp_listener })
    }

    /// Serves `router` until the returned future is dropped, which also closes every connection.
    ///
    /// A client of the TCP listener must present one of `tokens`.
    pub async fn serve(self, router: Router, tokens: &Tokens) -> Infallible {
        let serve_local = accept_connections(self.local_listener, router.clone(), None);
        let Some(tcp_listener) = self.tcp_listener else { return serve_local.await };
        tokio::select! {
            never = serve_local => never,
            never = serve_tcp(tcp_listener, tokens, router) => never,
        }
    }
}

/// Serves `router` and the web page to clients that present one of `tokens`, until the returned future is dropped.
pub async fn serve_tcp(listener: TcpListener, tokens: &Tokens, router: Router) -> Infallible {
    // Setting the option fails only on a connection that is already closed.
    let listener = listener.tap_io(|stream| drop(stream.set_nodelay(true)));
    accept_connections(listener, protect_router(router, tokens), Some(TCP_IDLE_TIMEOUT)).await
}

fn add_address(error: io::Error, address: impl std::fmt::Display) -> io::Error {
    io::Error::new(error.kind(), format!("cannot listen on {address}: {error}"))
}

async fn accept_connections(
    mut listener: impl Listener<Addr: Copy + Sync + 'static>,
    router: Router,
    idle_timeout: Option<Duration>,
) -> Infallible {
    let request_slots = Arc::new(RequestSlots::default());
    let router = router.layer(middleware::from_fn_with_state(request_slots, limit_concurrency));
    // `with_state` builds each route's service once, instead of for each request.
    let service = TowerToHyperService::new(router.layer(middleware::from_fn(discard_unread_body)).with_state::<()>(()));
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(idle_timeout).max_buf_size(CONNECTION_BUFFER_BYTES);
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            (stream, address) = listener.accept(), if connections.len() < MAX_CONNECTIONS => {
                let ((stream, guard), service) = (FragmentGuard::inspect_stream(stream), service.clone());
                let guarded_service = service_fn(move |mut request: Request<_>| match guard.check_next_request() {
                    Some(refusal) => Either::Left(future::ok(refusal)),
                    None => {
                        request.extensions_mut().insert(ConnectInfo(address));
                        Either::Right(service.call(request))
                    }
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
