//! The UDP socket, the QUIC parameters and the handshakes.

use std::io;
use std::net::{Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use aws_lc_rs::hmac;
use futures::future::join;
use meshdrive_core::codec::{hash_value, truncate_hash};
use meshdrive_core::ids::{DriveId, PublicKey};
use meshdrive_core::signing::{Identity, Signer};
use quinn::{
    AckFrequencyConfig, ConnectionError, EndpointConfig, MtuDiscoveryConfig, TransportConfig, TransportErrorCode,
    VarInt,
};
use quinn_proto::HashedConnectionIdGenerator;
use rustls::AlertDescription;
use socket2::{Domain, Socket, Type};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::ack_counter::AckCounting;
use crate::ack_margin::AckMargin;
use crate::congestion::CongestionControl;
use crate::link::{ControllerHandles, INITIAL_RECEIVE_WINDOW, INITIAL_STREAM_LIMIT, Link, LinkProtocol, MEMBER_WINDOW};
use crate::obsolete_peers::ObsoleteKeys;
use crate::tls::{Credentials, get_remote_key};
use crate::uplink::MAX_ACK_DELAY;
use crate::wire::{CloseCode, MAX_MESSAGE_BYTES, PROTOCOL_VERSIONS};

/// Keep-alives are at most 20 s apart, so every connection survives a pause of 25 s.
const IDLE_TIMEOUT_MS: u32 = 45_000;
/// Holds the bursts of several senders while the process is descheduled. Linux caps it at `net.core.rmem_max`.
const SOCKET_BUFFER_BYTES: usize = 8 << 20;
/// Makes a dialer repeat its first packet after 0.3, 0.9 and 2.1 s.
const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(100);
/// Long enough to transmit the closing packets. Their acknowledgement is not needed.
const CLOSE_TIMEOUT: Duration = Duration::from_millis(100);
/// Path MTU discovery searches up to this size, which more than doubles throughput on loopback and with jumbo frames.
/// quinn hands the kernel 10 packets at once, and together they must fit in 64 KiB.
pub(crate) const MAX_UDP_PAYLOAD_BYTES: u16 = 6500;
/// A receiver delays its acknowledgement for up to this many packets. With QUIC's default of 1, a download's
/// acknowledgements take a fifth of a satellite uplink.
const MAX_UNACKNOWLEDGED_PACKETS: u32 = 9;
/// Datagrams serve only as one-byte probes and as reports of uplink traffic.
const DATAGRAM_BUFFER_BYTES: usize = 2048;

pub(crate) struct Endpoint {
    pub(crate) quic: quinn::Endpoint,
    pub(crate) config: EndpointConfig,
    pub(crate) credentials: Credentials,
    pub(crate) server_config: quinn::ServerConfig,
    /// The tasks of the open tunnels.
    pub(crate) tunnels: TaskTracker,
    /// Makes the tunnels close their connections.
    pub(crate) closing: CancellationToken,
    congestion_control: CongestionControl,
    pub(crate) ack_margin: Arc<AckMargin>,
    pub(crate) obsolete_keys: ObsoleteKeys,
}

impl Endpoint {
    /// Binds an endpoint that dials, and accepts no connection before `start_listening`.
    pub(crate) fn bind(
        address: SocketAddr,
        identity: &Identity,
        drive_id: DriveId,
        congestion_control: CongestionControl,
    ) -> io::Result<Self> {
        let socket = bind_socket(address, Type::DGRAM)
            .map_err(|error| io::Error::new(error.kind(), format!("cannot bind UDP address {address}: {error}")))?;
        let result = socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES);
        if let Err(error) = result.and(socket.set_send_buffer_size(SOCKET_BUFFER_BYTES)) {
            tracing::warn!(%error, "cannot enlarge the UDP socket buffers, which limits throughput");
        }
        let config = build_endpoint_config(identity);
        let socket = meshdrive_platform::wrap_udp_socket(socket.into())?;
        let quic =
            quinn::Endpoint::new_with_abstract_socket(config.clone(), None, socket, Arc::new(quinn::TokioRuntime))?;
        let credentials = Credentials::new(identity, drive_id);
        Ok(Self {
            quic,
            config,
            tunnels: TaskTracker::new(),
            closing: CancellationToken::new(),
            server_config: credentials.build_server_config(),
            credentials,
            congestion_control,
            ack_margin: Arc::default(),
            obsolete_keys: ObsoleteKeys::default(),
        })
    }

    pub(crate) fn start_listening(&self) {
        self.quic.set_server_config(Some(self.server_config.clone()));
    }

    /// Closes every connection, and waits briefly so that the remote peers are told.
    pub(crate) async fn close(&self) {
        self.quic.close(CloseCode::Shutdown.into(), CloseCode::Shutdown.get_reason());
        self.closing.cancel();
        self.tunnels.close();
        _ = timeout(CLOSE_TIMEOUT, join(self.quic.wait_idle(), self.tunnels.wait())).await;
    }

    /// Connects to the owner of `server_key` over UDP.
    pub(crate) async fn dial_address(
        &self,
        address: SocketAddr,
        server_key: PublicKey,
        server_name: &str,
    ) -> io::Result<Link> {
        self.dial_through(&self.quic, LinkProtocol::Udp, address, server_key, server_name).await
    }

    pub(crate) async fn dial_through(
        &self,
        quic: &quinn::Endpoint,
        link_protocol: LinkProtocol,
        address: SocketAddr,
        server_key: PublicKey,
        server_name: &str,
    ) -> io::Result<Link> {
        let handles = ControllerHandles::default();
        let mut config = self.credentials.build_client_config(server_key);
        config.transport_config(self.build_transport_config(&handles));
        let protocol_mismatch = TransportErrorCode::crypto(AlertDescription::NoApplicationProtocol.into());
        match quic.connect_with(config, address, server_name).map_err(io::Error::other)?.await {
            Ok(connection) => self.create_link(connection, link_protocol, handles),
            Err(ConnectionError::ConnectionClosed(close)) if close.error_code == protocol_mismatch => {
                Err(io::Error::other("the remote peer belongs to another drive or needs a newer meshdrive here"))
            }
            Err(error) => Err(error.into()),
        }
    }

    pub(crate) async fn accept_connection(
        &self,
        incoming: quinn::Incoming,
        link_protocol: LinkProtocol,
    ) -> io::Result<Link> {
        let handles = ControllerHandles::default();
        let mut config = self.server_config.clone();
        config.transport_config(self.build_transport_config(&handles));
        self.create_link(incoming.accept_with(Arc::new(config))?.await?, link_protocol, handles)
    }

    /// Closes `connection` instead if the remote peer speaks only obsolete versions of the protocol.
    fn create_link(
        &self,
        connection: quinn::Connection,
        link_protocol: LinkProtocol,
        handles: ControllerHandles,
    ) -> io::Result<Link> {
        let version = self.credentials.get_protocol_version(&connection).unwrap_or_default();
        let is_obsolete = !PROTOCOL_VERSIONS.contains(&version);
        self.obsolete_keys.record_handshake(get_remote_key(&connection), is_obsolete);
        if is_obsolete {
            connection.close(CloseCode::ObsoleteVersion.into(), CloseCode::ObsoleteVersion.get_reason());
            let minimum = PROTOCOL_VERSIONS.start();
            return Err(io::Error::other(format!(
                "the remote peer uses wire protocol {version}, expected at least {minimum}; upgrade meshdrive there"
            )));
        }
        Ok(Link::new(connection, link_protocol, handles, self.ack_margin.clone()))
    }

    fn build_transport_config(&self, handles: &ControllerHandles) -> Arc<TransportConfig> {
        let mut ack_frequency = AckFrequencyConfig::default();
        ack_frequency.max_ack_delay(Some(MAX_ACK_DELAY)).ack_eliciting_threshold(MAX_UNACKNOWLEDGED_PACKETS.into());
        let mut mtu_discovery = MtuDiscoveryConfig::default();
        mtu_discovery.upper_bound(MAX_UDP_PAYLOAD_BYTES);
        let factory = self.congestion_control.build_factory(&handles.inputs);
        let mut config = TransportConfig::default();
        config
            .congestion_controller_factory(Arc::new(AckCounting { inner: factory, counter: handles.acks.clone() }))
            .ack_frequency_config(Some(ack_frequency))
            .mtu_discovery_config(Some(mtu_discovery))
            .initial_rtt(INITIAL_ROUND_TRIP)
            .max_idle_timeout(Some(VarInt::from_u32(IDLE_TIMEOUT_MS).into()))
            .max_concurrent_bidi_streams(INITIAL_STREAM_LIMIT.into())
            .max_concurrent_uni_streams(INITIAL_STREAM_LIMIT.into())
            .stream_receive_window(VarInt::from_u32(MAX_MESSAGE_BYTES as u32))
            .receive_window(INITIAL_RECEIVE_WINDOW.into())
            .send_window(MEMBER_WINDOW.into())
            .datagram_receive_buffer_size(Some(DATAGRAM_BUFFER_BYTES))
            .datagram_send_buffer_size(DATAGRAM_BUFFER_BYTES);
        Arc::new(config)
    }
}

/// Binds `address`. A wildcard address of either family serves both IPv4 and IPv6, where the host has both.
pub(crate) fn bind_socket(address: SocketAddr, socket_type: Type) -> io::Result<Socket> {
    let bind_address = |address: SocketAddr| {
        let socket = Socket::new(Domain::for_address(address), socket_type, None)?;
        if address.ip() == Ipv6Addr::UNSPECIFIED {
            socket.set_only_v6(false)?;
        }
        // On Unix, the TCP connections of the previous run would block the port. On Windows the option would share it.
        socket.set_reuse_address(cfg!(unix) && socket_type == Type::STREAM)?;
        socket.bind(&address.into())?;
        Ok(socket)
    };
    if address.ip().is_unspecified()
        && let Ok(socket) = bind_address((Ipv6Addr::UNSPECIFIED, address.port()).into())
    {
        return Ok(socket);
    }
    bind_address(address)
}

/// Derives the stateless-reset and connection-ID keys from the identity. A restarted peer therefore recognizes packets
/// of its earlier connections and resets them, and their other ends reconnect without waiting for a timeout.
fn build_endpoint_config(identity: &Identity) -> EndpointConfig {
    let reset_key = identity.derive_grant_seed().derive_key("stateless reset", &());
    let id_key = u64::from_le_bytes(truncate_hash(hash_value("connection id", &identity.get_public_key())));
    let mut config = EndpointConfig::new(Arc::new(hmac::Key::new(hmac::HMAC_SHA256, reset_key.as_bytes())));
    config.max_udp_payload_size(MAX_UDP_PAYLOAD_BYTES).expect("QUIC permits 1,200 to 65,527 bytes");
    // Every neighbor needs a reset right after a restart. A reset is smaller than the packet that causes it.
    config.min_reset_interval(Duration::ZERO);
    config.cid_generator(move || Box::new(HashedConnectionIdGenerator::from_key(id_key)));
    config
}

#[cfg(test)]
mod tests {
    use meshdrive_core::encryption::SecretKey;

    use super::*;

    const DRIVE_ID: DriveId = DriveId([1; 16]);

    fn bind_endpoint(seed: u8, is_obsolete: bool) -> (Endpoint, PublicKey) {
        let identity = Identity::from_seed(SecretKey::from_bytes([seed; 32]));
        let address = ([127, 0, 0, 1], 0).into();
        let mut endpoint = Endpoint::bind(address, &identity, DRIVE_ID, CongestionControl::default()).unwrap();
        if is_obsolete {
            endpoint.credentials.protocols.drain(..PROTOCOL_VERSIONS.count());
            endpoint.server_config = endpoint.credentials.build_server_config();
        }
        endpoint.start_listening();
        (endpoint, identity.get_public_key())
    }

    #[tokio::test]
    async fn peer_with_an_obsolete_version_is_told_to_upgrade() {
        let ((server, server_key), (client, client_key)) = (bind_endpoint(1, false), bind_endpoint(2, true));
        let config = client.credentials.build_client_config(server_key);
        let dial = client.quic.connect_with(config, server.quic.local_addr().unwrap(), "peer").unwrap();
        let (connection, link) = tokio::join!(dial, async {
            server.accept_connection(server.quic.accept().await.unwrap(), LinkProtocol::Udp).await
        });
        assert!(link.err().unwrap().to_string().contains("wire protocol 6, expected at least 7"));
        assert!(connection.unwrap().closed().await.to_string().contains("upgrade meshdrive here"));
        assert_eq!(server.obsolete_keys.list_keys(), [client_key]);

        let (upgraded_client, _) = bind_endpoint(2, false);
        let dial = upgraded_client.dial_address(server.quic.local_addr().unwrap(), server_key, "peer");
        let (_link, link) = tokio::join!(dial, async {
            server.accept_connection(server.quic.accept().await.unwrap(), LinkProtocol::Udp).await
        });
        assert!(link.is_ok() && server.obsolete_keys.list_keys().is_empty());
    }
}
