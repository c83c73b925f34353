//! The UDP socket, the QUIC parameters and the handshakes.

use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use aws_lc_rs::hmac;
use futures::future::select_ok;
use meshdrive_core::codec::{hash_value, truncate_hash};
use meshdrive_core::ids::{DriveId, PublicKey};
use meshdrive_core::signing::{Identity, Signer};
use quinn::{
    AckFrequencyConfig, ConnectionError, EndpointConfig, MtuDiscoveryConfig, TransportConfig, TransportErrorCode,
    VarInt,
};
use quinn_proto::HashedConnectionIdGenerator;
use rustls::AlertDescription;
use tokio::net::lookup_host;
use tokio::time::{Instant, timeout};

use crate::ack_counter::AckCounting;
use crate::ack_margin::AckMargin;
use crate::congestion::CongestionControl;
use crate::link::{
    ControllerHandles, INITIAL_RECEIVE_WINDOW, INITIAL_STREAM_LIMIT, Link, MAX_ACK_DELAY, MEMBER_WINDOW,
};
use crate::tls::Credentials;
use crate::wire::{CloseCode, MAX_MESSAGE_BYTES};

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
const MAX_UDP_PAYLOAD_BYTES: u16 = 6500;
/// A receiver delays its acknowledgement for up to this many packets. With QUIC's default of 1, a download's
/// acknowledgements take a fifth of a satellite uplink.
const MAX_UNACKNOWLEDGED_PACKETS: u32 = 9;
/// Datagrams serve only as one-byte probes.
const DATAGRAM_BUFFER_BYTES: usize = 256;

pub(crate) struct Endpoint {
    pub(crate) quic: quinn::Endpoint,
    credentials: Credentials,
    server_config: quinn::ServerConfig,
    congestion_control: CongestionControl,
    pub(crate) ack_margin: Arc<AckMargin>,
}

impl Endpoint {
    /// Binds an endpoint that dials, and accepts no connection before `start_listening`.
    pub(crate) fn bind(
        address: SocketAddr,
        identity: &Identity,
        drive_id: DriveId,
        congestion_control: CongestionControl,
    ) -> io::Result<Self> {
        let socket = std::net::UdpSocket::bind(address)
            .map_err(|error| io::Error::new(error.kind(), format!("cannot bind UDP address {address}: {error}")))?;
        let options = socket2::SockRef::from(&socket);
        let result = options.set_recv_buffer_size(SOCKET_BUFFER_BYTES);
        if let Err(error) = result.and(options.set_send_buffer_size(SOCKET_BUFFER_BYTES)) {
            tracing::warn!(%error, "cannot enlarge the UDP socket buffers, which limits throughput");
        }
        let quic = quinn::Endpoint::new(build_endpoint_config(identity), None, socket, Arc::new(quinn::TokioRuntime))?;
        let credentials = Credentials::new(identity, drive_id);
        Ok(Self {
            quic,
            server_config: credentials.build_server_config(),
            credentials,
            congestion_control,
            ack_margin: Arc::default(),
        })
    }

    pub(crate) fn start_listening(&self) {
        self.quic.set_server_config(Some(self.server_config.clone()));
    }

    /// Closes every connection, and waits briefly so that the remote peers are told.
    pub(crate) async fn close(&self) {
        self.quic.close(CloseCode::Shutdown.into(), CloseCode::Shutdown.get_reason());
        _ = timeout(CLOSE_TIMEOUT, self.quic.wait_idle()).await;
    }

    /// Connects to the owner of `server_key`.
    pub(crate) async fn dial_address(
        &self,
        address: SocketAddr,
        server_key: PublicKey,
        server_name: &str,
    ) -> io::Result<Link> {
        let handles = ControllerHandles::default();
        let mut config = self.credentials.build_client_config(server_key);
        config.transport_config(self.build_transport_config(&handles));
        let protocol_mismatch = TransportErrorCode::crypto(AlertDescription::NoApplicationProtocol.into());
        match self.quic.connect_with(config, address, server_name).map_err(io::Error::other)?.await {
            Ok(connection) => Ok(Link::new(connection, handles, self.ack_margin.clone())),
            Err(ConnectionError::ConnectionClosed(close)) if close.error_code == protocol_mismatch => {
                Err(io::Error::other("the remote peer belongs to another drive or uses another protocol version"))
            }
            Err(error) => Err(error.into()),
        }
    }

    pub(crate) async fn accept_connection(&self, incoming: quinn::Incoming) -> io::Result<Link> {
        let handles = ControllerHandles::default();
        let mut config = self.server_config.clone();
        config.transport_config(self.build_transport_config(&handles));
        Ok(Link::new(incoming.accept_with(Arc::new(config))?.await?, handles, self.ack_margin.clone()))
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

/// Dials `observed_address` and every IP address of `host_and_port` at once, and returns the first success.
pub(crate) async fn race_dials<T, F: Future<Output = io::Result<T>>>(
    host_and_port: &str,
    observed_address: Option<SocketAddr>,
    dial_timeout: impl Future<Output = ()>,
    dial_address: impl Fn(SocketAddr) -> F,
) -> io::Result<T> {
    let race = async {
        let mut addresses = BTreeSet::from_iter(observed_address);
        match lookup_host(host_and_port).await {
            Ok(resolved_addresses) => addresses.extend(resolved_addresses),
            Err(error) if addresses.is_empty() => return Err(error),
            Err(_) => {}
        }
        addresses.retain(|address| !address.ip().is_unspecified() && address.port() != 0);
        if addresses.is_empty() {
            return Err(io::Error::other("the address has no specific IP address and port"));
        }
        Ok(select_ok(addresses.into_iter().map(|address| Box::pin(dial_address(address)))).await?.0)
    };
    let start = Instant::now();
    tokio::select! {
        biased;
        result = race => result,
        () = dial_timeout => Err(io::Error::other(format!("no QUIC handshake within {:.0?}", start.elapsed()))),
    }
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
