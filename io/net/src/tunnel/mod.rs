//! Carries a QUIC connection inside TLS over TCP, for networks that block UDP. journal/tls-tunnels.md has the alternatives.
//!
//! Each tunnel has a QUIC endpoint of its own with one connection, so the layers above treat it like any other link.

mod fallback;
mod listener;
mod socket;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use futures::FutureExt;
use meshdrive_core::ids::PublicKey;
use rustls::pki_types::ServerName;
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use self::socket::StreamSocket;
use crate::endpoint::Endpoint;
use crate::link::{Link, LinkProtocol};
use crate::wire::CloseCode;

/// The TCP port that peers dial for a tunnel.
pub const TLS_PORT: u16 = 443;

/// The remote end of a dial.
#[derive(Clone, Copy)]
pub(crate) struct DialTarget<'a> {
    /// The `host:port` in the roster.
    pub(crate) advertised_address: &'a str,
    /// One UDP address of the peer. A tunnel reports it as its remote address too.
    pub(crate) address: SocketAddr,
    pub(crate) public_key: PublicKey,
    /// The server name of the QUIC handshake.
    pub(crate) server_name: &'a str,
}

impl DialTarget<'_> {
    pub(crate) async fn connect_tcp(&self) -> io::Result<TcpStream> {
        if self.address.ip().to_canonical().is_loopback() {
            return Err(io::Error::other("loopback addresses have no tunnels"));
        }
        TcpStream::connect((self.address.ip(), TLS_PORT)).await
    }

    /// A host name goes into the TLS handshake, by which firewalls admit connections and proxies route them.
    fn get_tls_name(&self) -> ServerName<'static> {
        let host = self.advertised_address.rsplit_once(':').map(|(host, _)| host.to_owned());
        host.and_then(|host| host.try_into().ok()).unwrap_or_else(|| self.address.ip().into())
    }
}

impl Endpoint {
    /// Connects to `target` through `stream`.
    pub(crate) async fn dial_tunnel(&self, stream: TcpStream, target: DialTarget<'_>) -> io::Result<Link> {
        stream.set_nodelay(true)?;
        let connector = TlsConnector::from(Arc::new(self.credentials.build_tls_client_config(target.public_key)));
        let stream = connector.connect(target.get_tls_name(), stream).await?;
        let (quic, _handshake_guard) = self.start_tunnel(stream.into(), target.address, None)?;
        self.dial_through(&quic, LinkProtocol::Tls, target.address, target.public_key, target.server_name).await
    }

    async fn accept_tunnel(&self, acceptor: &TlsAcceptor, stream: TcpStream) -> io::Result<Link> {
        stream.set_nodelay(true)?;
        let (address, stream) = (stream.peer_addr()?, acceptor.accept(stream).await?);
        let (quic, _handshake_guard) = self.start_tunnel(stream.into(), address, Some(self.server_config.clone()))?;
        let incoming = quic.accept().await.ok_or(io::ErrorKind::UnexpectedEof)?;
        // Dropping a further connection refuses it.
        let other_connections = quic.clone();
        self.tunnels.spawn(async move { while other_connections.accept().await.is_some() {} });
        self.accept_connection(incoming, LinkProtocol::Tls).await
    }

    /// Returns a QUIC endpoint on `stream`, and a guard. The stream stays open while the guard or a connection exists.
    fn start_tunnel(
        &self,
        stream: TlsStream<TcpStream>,
        remote_address: SocketAddr,
        server_config: Option<quinn::ServerConfig>,
    ) -> io::Result<(quinn::Endpoint, oneshot::Sender<()>)> {
        let local_address = stream.get_ref().0.local_addr()?;
        let (socket, transfer) = StreamSocket::new(stream, local_address, remote_address);
        let runtime = Arc::new(quinn::TokioRuntime);
        let quic = quinn::Endpoint::new_with_abstract_socket(self.config.clone(), server_config, socket, runtime)?;
        let ((guard, guard_dropped), endpoint, closing) = (oneshot::channel(), quic.clone(), self.closing.clone());
        self.tunnels.spawn(async move {
            let close_endpoint = || endpoint.close(CloseCode::Shutdown.into(), CloseCode::Shutdown.get_reason());
            tokio::select! {
                result = transfer => tracing::debug!(%remote_address, ?result, "a tunnel ended"),
                () = guard_dropped.then(|_| endpoint.wait_idle()) => {}
                () = closing.cancelled().map(|()| close_endpoint()).then(|()| endpoint.wait_idle()) => {}
            }
            close_endpoint();
        });
        Ok((quic, guard))
    }
}
