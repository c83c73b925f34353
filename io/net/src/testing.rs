//! Real connections on loopback for the tests of private items.

use std::future::ready;
use std::net::SocketAddr;
use std::sync::Arc;

use futures::FutureExt;
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::environment::{Method, Transport};
use meshdrive_core::ids::PeerId;
use meshdrive_core::roster::PeerKind;
use meshdrive_core::signing::{Identity, Signer};
use meshdrive_roster::testing::{create_test_genesis, create_test_spec};
use quinn::{Connection, TransportConfig};

use crate::tls::Credentials;
use crate::{Network, NetworkOptions};

/// Replies with the request's payload.
pub(crate) const ECHO: Method = Method(1);
pub(crate) const LAPTOP: PeerId = PeerId(1);

/// Starts a server, and connects to it as [`LAPTOP`] with `transport_config`.
pub(crate) async fn connect_to_server(transport_config: TransportConfig) -> (Arc<Network>, Connection) {
    connect_through(transport_config, |server_address| server_address).await
}

/// Like [`connect_to_server`], to the address that `start_proxy` returns for that of the server.
pub(crate) async fn connect_through(
    transport_config: TransportConfig,
    start_proxy: impl FnOnce(SocketAddr) -> SocketAddr,
) -> (Arc<Network>, Connection) {
    let [server, laptop] = [1, 2].map(|byte| Arc::new(Identity::from_seed(SecretKey::from_bytes([byte; 32]))));
    let peers = [(0, PeerKind::Server, server.get_public_key()), (0, PeerKind::Laptop, laptop.get_public_key())];
    let roster = Arc::new(create_test_genesis(&create_test_spec(&peers, 1)).get_roster());
    let mut config = Credentials::new(&laptop, roster.drive_id).build_client_config(server.get_public_key());
    config.transport_config(transport_config.into());
    let options = NetworkOptions {
        listen: "127.0.0.1:0".parse().unwrap(),
        upload_limit: None,
        download_limit: None,
        limits_only_wan: false,
    };
    let network = Network::bind(options, server, PeerId(0), roster).unwrap();
    network.register_handler(ECHO, Arc::new(|_, payload| ready(Ok(payload)).boxed()));
    let endpoint = quinn::Endpoint::client(options.listen).unwrap();
    let connection = endpoint
        .connect_with(config, start_proxy(network.get_local_address().unwrap()), "peer")
        .unwrap()
        .await
        .unwrap();
    (network, connection)
}
