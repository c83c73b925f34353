//! Tests the ways from this peer to one server, for `meshdrive netcheck`.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures::future::OptionFuture;
use meshdrive_core::codec::decode_reply;
use meshdrive_core::environment::{Method, Priority, Transport};
use meshdrive_core::ids::PeerId;
use meshdrive_core::roster::Peer;
use tokio::time::{sleep, timeout};

use crate::Network;
use crate::addresses::{race_dials, resolve_address};
use crate::guest::GUEST_SERVER_NAME;
use crate::link::LinkProtocol;
use crate::tunnel::DialTarget;
use crate::uplink::LinkRates;
use crate::wire::CloseCode;

/// Allows for a tunnel's three round trips on a geostationary link, with one retransmission.
const CHECK_TIMEOUT: Duration = Duration::from_secs(4);

/// The way by which a request has reached a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ServerRoute {
    /// The server is this peer.
    Local,
    /// A connection to the server itself.
    Direct(LinkProtocol),
    /// Through other servers, of which this is the first.
    Relayed(Option<PeerId>),
}

/// The result of [`Network::check_server`].
pub struct ServerDiagnosis {
    /// The route of a request and the rates of the server's site, or why the request failed.
    pub reply: Result<(ServerRoute, LinkRates), String>,
    /// The results of new connections. A server that other sites cannot dial has none.
    pub dials: Vec<(LinkProtocol, io::Result<()>)>,
}

impl Network {
    /// Sends `server` a request, and meanwhile dials it over each link protocol.
    pub async fn check_server(&self, server: &Peer) -> ServerDiagnosis {
        let is_dialable = server.id != self.local_id && self.get_topology().is_dialable_server(server);
        let is_loopback = self.list_known_addresses(server, false).iter().any(|address| address.ip().is_loopback());
        let dial_if = |is_tested: bool, link_protocol| {
            OptionFuture::from(
                is_tested.then_some(async move { (link_protocol, self.test_dial(server, link_protocol).await) }),
            )
        };
        let (reply, udp_dial, tls_dial) = tokio::join!(
            self.query_link_rates(server.id),
            dial_if(is_dialable, LinkProtocol::Udp),
            dial_if(is_dialable && !is_loopback, LinkProtocol::Tls)
        );
        let reply = reply.map(|rates| (self.get_route(server.id), rates));
        ServerDiagnosis { reply, dials: udp_dial.into_iter().chain(tls_dial).collect() }
    }

    async fn query_link_rates(&self, server: PeerId) -> Result<LinkRates, String> {
        let reply = timeout(CHECK_TIMEOUT, self.call(server, Method::GET_LINK_RATES, Priority::Control, Bytes::new()));
        let rates = reply.await.ok().and_then(|reply| decode_reply(&reply.ok()?).ok());
        rates.ok_or_else(|| self.get_connection_error(server).unwrap_or_else(|| "no relay reaches it".to_owned()))
    }

    fn get_route(&self, server: PeerId) -> ServerRoute {
        let neighbor = self.lock_neighbor(server);
        match neighbor.get_usable_link(Duration::from_secs(1)) {
            _ if server == self.local_id => ServerRoute::Local,
            Some(link) => ServerRoute::Direct(link.link_protocol),
            None => ServerRoute::Relayed(neighbor.last_relay),
        }
    }

    async fn test_dial(&self, server: &Peer, link_protocol: LinkProtocol) -> io::Result<()> {
        let (advertised_address, public_key, server_name) = (&*server.address, server.public_key, GUEST_SERVER_NAME);
        let dial_address = |address| async move {
            let target = DialTarget { advertised_address, address, public_key, server_name };
            match link_protocol {
                LinkProtocol::Udp => self.endpoint.dial_address(address, public_key, server_name).await,
                LinkProtocol::Tls => self.endpoint.dial_tunnel(target.connect_tcp().await?, target).await,
            }
        };
        let known_addresses = self.list_known_addresses(server, self.get_topology().is_local(server.id));
        let dial = race_dials(resolve_address(&server.address), &known_addresses, sleep(CHECK_TIMEOUT), dial_address);
        dial.await.map(|link| link.close(CloseCode::Redundant))
    }
}
