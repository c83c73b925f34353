//! Carries long calls between directly connected peers over TLS on TCP.
//!
//! Each connection serves one call at a time. Any failure or stall falls back to QUIC.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use meshdrive_core::environment::Priority;
use meshdrive_core::ids::PeerId;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::{LocalRequest, Network};
use crate::link::{Link, Probing};
use crate::routing::BULK_STALL_TOLERANCE;
use crate::tls::{Credentials, parse_key};
use crate::wire::{
    MAX_MESSAGE_BYTES, ReplyHeader, RequestHeader, ResponseHeader, check_length, encode_header, read_header,
    read_reply_header,
};

/// A shorter request uses TCP only if its method has fetched long content before.
const MIN_PAYLOAD_BYTES: usize = 64 << 10;

type Stream = tokio_rustls::TlsStream<tokio::io::BufReader<TcpStream>>;

pub(super) struct TcpPool {
    credentials: Credentials,
    idle_streams: Mutex<HashMap<PeerId, Vec<Stream>>>,
    /// Whether other sites are reached over TCP too, if both have fibre.
    crosses_sites: bool,
}

impl TcpPool {
    /// Off unless `MESHDRIVE_BULK_TCP` is `lan` or `fibre`, because it ignores priorities and rate limits.
    /// journal/bulk-data-path.md has what it gains.
    pub(super) fn from_environment(credentials: Credentials) -> Option<Self> {
        let crosses_sites = std::env::var("MESHDRIVE_BULK_TCP").ok()? == "fibre";
        Some(Self { credentials, idle_streams: Mutex::default(), crosses_sites })
    }
}

/// The QUIC socket's own port number is often that of the HTTP API.
fn get_tcp_address(quic_address: SocketAddr) -> SocketAddr {
    SocketAddr::new(quic_address.ip(), quic_address.port().wrapping_sub(12_000))
}

/// rustls reads 4 KiB at a time.
fn configure_socket(socket: TcpStream) -> io::Result<tokio::io::BufReader<TcpStream>> {
    socket.set_nodelay(true)?;
    Ok(tokio::io::BufReader::with_capacity(128 << 10, socket))
}

async fn write_message(stream: &mut Stream, header: Bytes, payload: Bytes) -> io::Result<()> {
    stream.write_all_buf(&mut header.chain(payload)).await?;
    stream.flush().await
}

async fn read_payload(stream: &mut Stream, length: usize) -> io::Result<Bytes> {
    check_length(length, MAX_MESSAGE_BYTES).map_err(io::Error::other)?;
    let mut payload = BytesMut::zeroed(length);
    stream.read_exact(&mut payload).await?;
    Ok(payload.freeze())
}

impl Network {
    pub(super) fn listen_on_tcp(self: &Arc<Self>, address: SocketAddr) -> io::Result<()> {
        let Some(pool) = &self.tcp_pool else { return Ok(()) };
        let listener = std::net::TcpListener::bind(get_tcp_address(address))?;
        listener.set_nonblocking(true)?;
        let (network, listener) = (self.clone(), TcpListener::from_std(listener)?);
        let acceptor = TlsAcceptor::from(Arc::new(pool.credentials.build_tls_server_config()));
        self.spawn_task(async move {
            while let Ok((socket, _)) = listener.accept().await {
                let service = network.clone().serve_tcp_connection(acceptor.clone(), socket);
                network.spawn_task(async { drop(service.await) });
            }
        });
        Ok(())
    }

    async fn serve_tcp_connection(self: Arc<Self>, acceptor: TlsAcceptor, socket: TcpStream) -> io::Result<()> {
        let mut stream = Stream::from(acceptor.accept(configure_socket(socket)?).await?);
        let key = stream.get_ref().1.peer_certificates().and_then(|keys| parse_key(keys.first()?));
        loop {
            let header: RequestHeader = read_header(&mut stream).await.map_err(io::Error::other)?;
            let topology = self.get_topology();
            let sender = key.and_then(|key| topology.find_peer(&key)).filter(|peer| peer.removed_at.is_none());
            let sender = sender.ok_or(io::ErrorKind::PermissionDenied)?.id;
            let payload = read_payload(&mut stream, header.length).await?;
            let reply = self.run_handler(sender, header.method, payload).await.map_err(io::Error::other)?;
            let header = ResponseHeader::Ok(ReplyHeader { length: reply.len(), ..ReplyHeader::default() });
            write_message(&mut stream, encode_header(&header), reply).await?;
        }
    }

    /// Returns the reply to `request`, or `None` if it must go over QUIC.
    pub(super) async fn try_tcp_call(&self, request: &LocalRequest) -> Option<Bytes> {
        let (pool, topology, peer) = (self.tcp_pool.as_ref()?, self.get_topology(), request.destination);
        let is_long = request.payload.len() >= MIN_PAYLOAD_BYTES
            || self.batcher.lock().download_methods.contains(&request.method);
        let is_near = topology.is_at_local_site(peer) || (pool.crosses_sites && !topology.is_radio_path(peer));
        if !(is_long && is_near && request.expects_reply) || request.priority == Priority::Control {
            return None;
        }
        let link = self.lock_neighbor(peer).get_usable_link(Duration::ZERO)?;
        tokio::select! {
            reply = Box::pin(call_over_tcp(pool, &link, request)) => reply.inspect_err(|error| tracing::warn!(%error, "a call over TCP failed")).ok(),
            () = link.wait_until_stalled(BULK_STALL_TOLERANCE, Probing::Continuously) => None,
        }
    }
}

async fn call_over_tcp(pool: &TcpPool, link: &Link, request: &LocalRequest) -> io::Result<Bytes> {
    let LocalRequest { destination, method, priority, expects_reply, ref payload } = *request;
    let idle_stream = pool.idle_streams.lock().entry(destination).or_default().pop();
    let mut stream = match idle_stream {
        Some(stream) => stream,
        None => {
            let address = get_tcp_address(link.connection.remote_address());
            let connector = TlsConnector::from(Arc::new(pool.credentials.build_tls_client_config(link.remote_key)));
            connector.connect(address.ip().into(), configure_socket(TcpStream::connect(address).await?)?).await?.into()
        }
    };
    let header = RequestHeader { method, priority, length: payload.len(), expects_reply, envelope: None };
    write_message(&mut stream, encode_header(&header), payload.clone()).await?;
    let length = read_reply_header(&mut stream).await.map_err(io::Error::other)?.length;
    let reply = read_payload(&mut stream, length).await?;
    pool.idle_streams.lock().entry(destination).or_default().push(stream);
    Ok(reply)
}
