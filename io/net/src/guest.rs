//! Requests from keys that are not in the roster, such as that of a peer that is joining.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use meshdrive_core::environment::{Method, Priority};
use meshdrive_core::ids::{DriveId, PublicKey};
use meshdrive_core::signing::Identity;
use quinn::RecvStream;
use quinn::crypto::rustls::HandshakeData;
use tokio::time::{sleep, timeout};

use crate::Network;
use crate::addresses::{race_dials, resolve_address};
use crate::congestion::CongestionControl;
use crate::endpoint::Endpoint;
use crate::link::Link;
use crate::metrics::Metrics;
use crate::payload::{Payload, PayloadIo, RateLimits};
use crate::tunnel::DialTarget;
use crate::wire::{CloseCode, Failure, RequestHeader, check_length, encode_header, read_reply_header};

/// The largest payload of a guest's request.
pub const MAX_GUEST_REQUEST_BYTES: usize = 1 << 20;
/// Requests of all guests together that are handled at once.
pub(crate) const MAX_GUEST_REQUEST_COUNT: usize = 32;
const MAX_GUEST_CONNECTION_COUNT: usize = 128;
/// A guest's connection is closed after this time, which allows for a roster commit and a long reply on a slow link.
pub(crate) const GUEST_CONNECTION_TIMEOUT: Duration = Duration::from_secs(120);
/// The TLS server name of [`call_as_guest`]. Such a connection never becomes a route, even if its key is enrolled.
pub(crate) const GUEST_SERVER_NAME: &str = "guest";
pub(crate) const GUEST_DIAL_TIMEOUT: Duration = Duration::from_secs(6);

/// Computes the reply to a request from the owner of a key that need not be in the roster.
pub type GuestHandler = Arc<dyn Fn(PublicKey, Bytes) -> BoxFuture<'static, Bytes> + Send + Sync>;

/// Why [`call_as_guest`] has no reply.
#[derive(Debug, thiserror::Error)]
pub enum GuestCallError {
    /// The request was not sent.
    #[error("cannot connect to {address}: {reason}")]
    Connect {
        /// The server's `host:port`.
        address: String,
        /// The cause.
        reason: String,
    },
    /// The request was refused or interrupted, and may have been handled.
    #[error("the request to {address} failed: {reason}")]
    Request {
        /// The server's `host:port`.
        address: String,
        /// The cause.
        reason: String,
    },
}

/// Sends one request to a guest handler of the server at `address` or one of `other_addresses`, which must own `server_key`.
pub async fn call_as_guest(
    identity: &Identity,
    drive_id: DriveId,
    address: &str,
    other_addresses: &[SocketAddr],
    server_key: PublicKey,
    method: Method,
    payload: Bytes,
) -> Result<Bytes, GuestCallError> {
    let dial_address = |remote: SocketAddr| async move {
        let local_ip: IpAddr =
            if remote.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
        let endpoint = Endpoint::bind((local_ip, 0).into(), identity, drive_id, CongestionControl::default())?;
        let target = DialTarget {
            advertised_address: address,
            address: remote,
            public_key: server_key,
            server_name: GUEST_SERVER_NAME,
        };
        let link = endpoint.dial_with_fallback(target, || true).await?;
        io::Result::Ok((endpoint, link))
    };
    let (endpoint, link) =
        race_dials(resolve_address(address), other_addresses, sleep(GUEST_DIAL_TIMEOUT), dial_address)
            .await
            .map_err(|error| GuestCallError::Connect { address: address.to_owned(), reason: error.to_string() })?;
    let result = timeout(GUEST_CONNECTION_TIMEOUT, send_guest_request(&link, method, payload)).await;
    endpoint.close().await;
    result
        .unwrap_or_else(|_| Err(Failure::Route(format!("no reply within {GUEST_CONNECTION_TIMEOUT:?}"))))
        .map_err(|failure| GuestCallError::Request { address: address.to_owned(), reason: failure.to_string() })
}

pub(crate) async fn send_guest_request(link: &Link, method: Method, payload: Bytes) -> Result<Bytes, Failure> {
    let (priority, length) = (Priority::Interactive, payload.len());
    let header = encode_header(&RequestHeader {
        method,
        priority,
        successor_count: None,
        length,
        expects_reply: true,
        envelope: None,
        send_time: 0,
    });
    let payload_io = PayloadIo::new(RateLimits::default(), Metrics::default());
    let reply = async {
        let (mut request_stream, mut stream) = link.connection.open_bi().await.map_err(Failure::from_route_error)?;
        // A server that refuses the request stops the write, and its response gives the reason.
        _ = payload_io.write_message(link, &mut request_stream, priority, header, Payload::Complete(payload)).await;
        let reply_header = read_reply_header(&mut stream).await?;
        payload_io.read_payload(link, &mut stream, priority, reply_header.length).await
    };
    reply.await.map_err(|failure| link.connection.close_reason().map_or(failure, Failure::from_route_error))
}

/// Returns whether [`call_as_guest`] opened `link`.
pub(crate) fn is_guest_call(link: &Link) -> bool {
    let handshake = link.connection.handshake_data().and_then(|data| data.downcast::<HandshakeData>().ok());
    handshake.is_some_and(|handshake| handshake.server_name.as_deref() == Some(GUEST_SERVER_NAME))
}

/// Returns the IPv4 address or the IPv6 /64 network from which `link` comes.
fn get_source_network(link: &Link) -> IpAddr {
    match link.connection.remote_address().ip().to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

impl Network {
    /// Counts `link` as a guest's until the result is dropped.
    ///
    /// Above the limit, it closes the oldest idle connection of the source that has the most. So connections that
    /// anybody can open do not keep out a guest with a ticket.
    pub(crate) fn admit_guest<'a>(&'a self, link: &'a Arc<Link>) -> impl Sized + 'a {
        let mut links = self.guest_links.lock();
        links.push(link.clone());
        if links.len() > MAX_GUEST_CONNECTION_COUNT {
            let sources: Vec<IpAddr> = links.iter().map(|link| get_source_network(link)).collect();
            let mut link_counts: HashMap<IpAddr, usize> = HashMap::new();
            sources.iter().for_each(|&source| *link_counts.entry(source).or_default() += 1);
            let victim = (0..links.len()).min_by_key(|&index| {
                (Reverse(link_counts[&sources[index]]), links[index].has_guest_request.load(Ordering::Relaxed))
            });
            links.remove(victim.unwrap_or_default()).close(CloseCode::GuestLimit);
        }
        scopeguard::guard((), |()| self.guest_links.lock().retain(|other| !Arc::ptr_eq(other, link)))
    }

    /// Returns the guest handler that answers a request, or `None` if the request needs a sender in the roster.
    pub(crate) fn find_guest_handler(
        &self,
        link: &Link,
        is_guest_call: bool,
        header: &RequestHeader,
    ) -> Result<Option<GuestHandler>, Failure> {
        if !is_guest_call && (header.envelope.is_some() || self.get_topology().find_peer(&link.remote_key).is_some()) {
            return Ok(None);
        }
        match self.guest_handlers.read().get(&header.method) {
            None if is_guest_call => Err(Failure::Refused(format!("method {} is not open to guests", header.method.0))),
            handler => Ok(handler.cloned()),
        }
    }

    pub(crate) async fn serve_guest(
        &self,
        link: &Link,
        handler: GuestHandler,
        header: &RequestHeader,
        request_stream: &mut RecvStream,
    ) -> Result<Bytes, Failure> {
        check_length(header.length, MAX_GUEST_REQUEST_BYTES)?;
        // One request per connection is buffered, and a slow sender occupies no slot that other guests need.
        let _turn = link.guest_request_lock.lock().await;
        let payload = self.payload_io.read_payload(link, request_stream, header.priority, header.length).await?;
        link.has_guest_request.store(true, Ordering::Relaxed);
        scopeguard::defer! { link.has_guest_request.store(false, Ordering::Relaxed); }
        tokio::select! {
            biased;
            _slot = self.guest_request_slots.acquire() => Ok(handler(link.remote_key, payload).await),
            error = link.connection.closed() => Err(Failure::from_route_error(error)),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use futures::FutureExt;
    use meshdrive_core::encryption::SecretKey;

    use super::*;
    use crate::testing::{ECHO, connect_to_server};

    #[tokio::test]
    async fn idle_guests_do_not_keep_out_a_new_one() {
        let (network, _connection) = connect_to_server(Default::default()).await;
        network.register_guest_handler(ECHO, Arc::new(|_, payload| ready(payload).boxed()));
        let (roster, address) = (network.get_topology().roster.clone(), network.get_local_address().unwrap());
        let (identity, server_key) = (Identity::from_seed(SecretKey::from_bytes([9; 32])), roster.peers[0].public_key);
        let [other_source, busy_source] = [[127, 0, 0, 2], [127, 0, 0, 1]]
            .map(|ip| Endpoint::bind((ip, 0).into(), &identity, roster.drive_id, Default::default()).unwrap());
        let other_link = other_source.dial_address(address, server_key, GUEST_SERVER_NAME).await.unwrap();
        let mut idle_links = Vec::new();
        for _ in 0..MAX_GUEST_CONNECTION_COUNT + 10 {
            idle_links.push(busy_source.dial_address(address, server_key, GUEST_SERVER_NAME).await.unwrap());
        }

        let payload = Bytes::from_static(b"abc");
        let address = address.to_string();
        let reply = call_as_guest(&identity, roster.drive_id, &address, &[], server_key, ECHO, payload.clone()).await;
        assert_eq!(reply.unwrap(), payload);
        assert_eq!(send_guest_request(&other_link, ECHO, payload.clone()).await, Ok(payload));
        assert!(CloseCode::GuestLimit.is_cause_of(&idle_links[0].connection.closed().await));
    }
}
