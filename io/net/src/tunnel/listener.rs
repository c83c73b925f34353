//! Accepts tunnels on a server's TCP port.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use socket2::Type;
use tokio::net::TcpListener;
use tokio::sync::oneshot;
use tokio::time::sleep;
use tokio_rustls::TlsAcceptor;

use crate::Network;
use crate::endpoint::bind_socket;

/// A further handshake replaces the oldest, so idle connections, which anybody can open, keep out no peer.
const MAX_HANDSHAKE_COUNT: usize = 256;
/// The pause after a failed `accept`, which would fail again at once if the process has no free descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Both ends then send packets of at most 1,084 bytes, which pass a VPN that drops longer ones without an ICMP message.
#[cfg(unix)]
const MAX_SEGMENT_BYTES: u32 = 1024;

impl Network {
    /// Accepts tunnels on the TCP `address` until the network closes. Returns the bound address.
    pub fn listen_for_tunnels(self: &Arc<Self>, address: SocketAddr) -> io::Result<SocketAddr> {
        let socket = bind_socket(address, Type::STREAM)?;
        #[cfg(unix)]
        socket.set_tcp_mss(MAX_SEGMENT_BYTES)?;
        socket.listen(MAX_HANDSHAKE_COUNT as i32)?;
        socket.set_nonblocking(true)?;
        let listener = TcpListener::from_std(socket.into())?;
        let bound_address = listener.local_addr()?;
        self.spawn_task(self.clone().accept_tunnels(listener));
        Ok(bound_address)
    }

    async fn accept_tunnels(self: Arc<Self>, listener: TcpListener) {
        let acceptor = TlsAcceptor::from(Arc::new(self.endpoint.credentials.build_tls_server_config()));
        // Oldest first. Dropping one cancels its handshake.
        let mut handshakes = VecDeque::<oneshot::Sender<()>>::new();
        loop {
            let Ok((stream, address)) = listener.accept().await else {
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            };
            handshakes.retain(|handshake| !handshake.is_closed());
            if handshakes.len() == MAX_HANDSHAKE_COUNT {
                handshakes.pop_front();
            }
            let ((handshake, cancellation), network, acceptor) = (oneshot::channel(), self.clone(), acceptor.clone());
            handshakes.push_back(handshake);
            self.spawn_task(async move {
                tokio::select! {
                    () = network.complete_handshake(address, network.endpoint.accept_tunnel(&acceptor, stream)) => {}
                    _ = cancellation => {}
                }
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use bytes::Bytes;
    use futures::FutureExt;
    use meshdrive_core::encryption::SecretKey;
    use meshdrive_core::signing::{Identity, Signer};
    use tokio::io::AsyncReadExt;
    use tokio::net::TcpStream;

    use super::*;
    use crate::endpoint::Endpoint;
    use crate::guest::{GUEST_SERVER_NAME, send_guest_request};
    use crate::testing::{ECHO, connect_to_server};
    use crate::tunnel::DialTarget;

    #[tokio::test]
    async fn tunnel_passes_idle_connections_checks_the_key_and_ends_with_its_server() {
        let (network, _connection) = connect_to_server(Default::default()).await;
        network.register_guest_handler(ECHO, Arc::new(|_, payload| ready(payload).boxed()));
        let any_port = SocketAddr::from(([127, 0, 0, 1], 0));
        let (address, roster) = (network.listen_for_tunnels(any_port).unwrap(), network.get_topology().roster.clone());
        let connect_tcp = async || TcpStream::connect(address).await.unwrap();
        let mut idle_streams = Vec::new();
        for _ in 0..=MAX_HANDSHAKE_COUNT {
            idle_streams.push(connect_tcp().await);
        }
        assert!(idle_streams[0].read_u8().await.is_err());

        let identity = Identity::from_seed(SecretKey::from_bytes([9; 32]));
        let client = Endpoint::bind(any_port, &identity, roster.drive_id, Default::default()).unwrap();
        let public_key = roster.peers[0].public_key;
        let target =
            DialTarget { advertised_address: "localhost:1", address, public_key, server_name: GUEST_SERVER_NAME };
        let wrong_target = DialTarget { public_key: identity.get_public_key(), ..target };
        let error = client.dial_tunnel(connect_tcp().await, wrong_target).await.err().unwrap();
        assert!(error.to_string().contains("the remote public key is"), "{error}");

        let link = client.dial_tunnel(connect_tcp().await, target).await.unwrap();
        let payload = Bytes::from_iter((0..1_000_000_u32).map(|index| (index % 251) as u8));
        assert!(send_guest_request(&link, ECHO, payload.clone()).await == Ok(payload));
        network.close().await;
        assert_ne!(link.connection.closed().await, quinn::ConnectionError::TimedOut);
    }
}
