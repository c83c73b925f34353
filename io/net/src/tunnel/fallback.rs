//! Decides when a peer uses a tunnel instead of UDP, and when it returns to UDP.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::select_ok;
use meshdrive_core::backoff::Backoff;
use meshdrive_core::ids::PeerId;
use tokio::time::sleep;

use super::DialTarget;
use crate::Network;
use crate::endpoint::Endpoint;
use crate::link::{Link, LinkProtocol};

/// A dial tries TCP once its first packet and one retransmission are unanswered.
const TUNNEL_DELAY: Duration = Duration::from_millis(400);
/// A UDP link that has been stalled for this long no longer shows that UDP passes.
const UDP_STALL_TOLERANCE: Duration = Duration::from_secs(1);
/// The times between the attempts to replace a tunnel by UDP.
const UDP_RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(30));

impl Endpoint {
    /// Connects to `target` over UDP. If that gets no answer and `may_tunnel` then holds, it also tries a tunnel.
    pub(crate) async fn dial_with_fallback(
        &self,
        target: DialTarget<'_>,
        may_tunnel: impl Fn() -> bool,
    ) -> io::Result<Link> {
        let dial_udp = || self.dial_address(target.address, target.public_key, target.server_name);
        let fallback = async {
            sleep(TUNNEL_DELAY).await;
            may_tunnel().then_some(())?;
            let stream = target.connect_tcp().await.ok()?;
            // An outage may just have ended. A new UDP dial then wins, because it needs one round trip less.
            let dials = [dial_udp().boxed(), self.dial_tunnel(stream, target).boxed()];
            select_ok(dials).await.ok().map(|(link, _)| link)
        };
        tokio::select! {
            biased;
            result = dial_udp() => result,
            Some(link) = fallback => Ok(link),
        }
    }
}

impl Network {
    /// Returns whether UDP reaches a server that can relay for this peer: any for a laptop, and one of another site for a server.
    pub(crate) fn has_udp_route(&self) -> bool {
        let topology = self.get_topology();
        let tolerance = UDP_STALL_TOLERANCE + self.endpoint.ack_margin.get_duplication_delay();
        topology
            .iterate_servers()
            .filter(|server| !(topology.is_local_server() && topology.is_local(server.id)))
            .filter_map(|server| self.lock_neighbor(server.id).get_usable_link(tolerance))
            .any(|link| link.link_protocol == LinkProtocol::Udp)
    }

    /// Dials `peer` over UDP from time to time, while its best link is a tunnel.
    pub(crate) async fn retry_udp(self: &Arc<Self>, peer: PeerId) -> ! {
        let mut backoff = UDP_RETRY_BACKOFF;
        loop {
            sleep(backoff.take_delay()).await;
            if self.lock_neighbor(peer).get_best_link().is_some_and(|link| link.link_protocol == LinkProtocol::Tls) {
                self.dial_peer(peer, || false).boxed().await;
            }
        }
    }
}
