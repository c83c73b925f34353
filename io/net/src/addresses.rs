//! Finds the IP addresses of a peer: from the roster, from DNS, from the last connection and from the peer itself.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, FuturesUnordered};
use futures::{Stream, StreamExt, TryFutureExt};
use meshdrive_core::codec::decode_reply;
use meshdrive_core::environment::{Database, Method, Priority, Table, Transport};
use meshdrive_core::ids::PeerId;
use meshdrive_core::roster::{Peer, PeerKind};
use quinn::Side;
use tokio::net::lookup_host;
use tokio::time::{Instant, sleep};

use crate::Network;
use crate::ip::canonicalize_address;
use crate::link::Link;

/// Big-endian peer ID to the last address that worked, where that is not the one in the roster.
const LAST_ADDRESSES: Table = Table(0);
const MAX_ADDRESS_COUNT: usize = 8;
/// A dial that takes longer than a LAN handshake also asks the peer for its addresses, through relays.
const ADDRESS_QUERY_DELAY: Duration = Duration::from_millis(100);
/// The least time from a peer's answer to the next query, unless a connection has come and gone.
const ADDRESS_QUERY_INTERVAL: Duration = Duration::from_secs(30);

impl Network {
    /// Keeps the last working address of each peer in `database`, so that a restart needs no resolver and no relay.
    pub fn persist_addresses(&self, database: &Arc<dyn Database>) {
        self.address_database.get_or_init(|| Arc::downgrade(database));
    }

    /// Adds `address` to those that are dialed for `peer`, until that peer reports its own.
    pub fn add_address_hint(&self, peer: PeerId, address: SocketAddr) {
        self.lock_neighbor(peer).interface_addresses.push(address);
    }

    fn get_address_database(&self, peer: &Peer) -> Option<Arc<dyn Database>> {
        let is_stored = peer.kind == PeerKind::Server || peer.address.parse::<SocketAddr>().is_err();
        self.address_database.get().filter(|_| is_stored)?.upgrade()
    }

    fn get_last_address(&self, peer: &Peer) -> Option<SocketAddr> {
        self.get_address_database(peer)?.get_value(LAST_ADDRESSES, &peer.id.0.to_be_bytes())
    }

    /// The source of an inbound connection may not be dialable, so it replaces no stored or listed IP address.
    pub(crate) fn store_last_address(&self, peer: &Peer, link: &Link) {
        let address = get_remote_address(link);
        let is_better = |known| known != address && link.connection.side() == Side::Client;
        if let Some(database) = self.get_address_database(peer)
            && self.get_last_address(peer).or(peer.address.parse().ok()).is_none_or(is_better)
        {
            database.put_value(LAST_ADDRESSES, peer.id.0.to_be_bytes(), &address);
        }
    }

    /// Returns the remote address of the best link to `peer`.
    pub(crate) fn get_link_address(&self, peer: PeerId) -> Option<SocketAddr> {
        self.lock_neighbor(peer).get_best_link().map(|link| get_remote_address(link))
    }

    /// Returns the addresses of `peer` that need no query.
    pub(crate) fn list_known_addresses(&self, peer: &Peer, is_nearby: bool) -> Vec<SocketAddr> {
        let mut addresses = Vec::from_iter(self.get_last_address(peer).into_iter().chain(peer.address.parse().ok()));
        let neighbor = self.lock_neighbor(peer.id);
        addresses
            .extend(neighbor.observed_address.iter().chain(neighbor.interface_addresses.iter().filter(|_| is_nearby)));
        addresses
    }

    /// Returns the addresses at which other machines can reach this peer's socket, IPv4 first.
    pub(crate) fn list_interface_addresses(&self) -> Vec<SocketAddr> {
        let Ok(socket_address) = self.get_local_address() else { return Vec::new() };
        let mut ips = vec![socket_address.ip()];
        if socket_address.ip().is_unspecified() {
            let interfaces = if_addrs::get_if_addrs().unwrap_or_default().into_iter();
            let interfaces = interfaces.filter(|interface| interface.is_oper_up() && !interface.is_link_local());
            ips = interfaces.map(|interface| interface.ip()).collect();
        }
        ips.retain(|ip| !ip.is_loopback());
        ips.sort_by_cached_key(IpAddr::is_ipv6);
        ips.into_iter().take(MAX_ADDRESS_COUNT).map(|ip| SocketAddr::new(ip, socket_address.port())).collect()
    }

    /// Asks `peer` for its interface addresses, if a query is due. Otherwise, and after a failure, it returns none.
    pub(crate) async fn query_addresses(&self, peer: PeerId) -> Vec<SocketAddr> {
        sleep(ADDRESS_QUERY_DELAY).await;
        let answer_time = self.lock_neighbor(peer).address_answer_time;
        if answer_time.is_none_or(|time| time.elapsed() >= ADDRESS_QUERY_INTERVAL)
            && let Ok(reply) = self.call(peer, Method::GET_ADDRESSES, Priority::Control, Bytes::new()).await
            && let Ok(mut addresses) = decode_reply::<Vec<SocketAddr>>(&reply)
        {
            addresses.retain(|address| !address.ip().to_canonical().is_loopback());
            addresses.truncate(MAX_ADDRESS_COUNT);
            let mut neighbor = self.lock_neighbor(peer);
            (neighbor.interface_addresses, neighbor.address_answer_time) = (addresses.clone(), Some(Instant::now()));
            return addresses;
        }
        Vec::new()
    }
}

/// Yields the result of one lookup of `address`, which is `host:port`.
pub(crate) fn resolve_address(address: &str) -> impl Stream<Item = io::Result<Vec<SocketAddr>>> {
    stream::once(lookup_host(address).map_ok(Vec::from_iter))
}

pub(crate) fn get_remote_address(link: &Link) -> SocketAddr {
    canonicalize_address(link.connection.remote_address())
}

/// Dials `known_addresses` at once, and the results of `lookups` when they arrive. Returns the first success.
pub(crate) async fn race_dials<T, F: Future<Output = io::Result<T>>>(
    lookups: impl Stream<Item = io::Result<Vec<SocketAddr>>>,
    known_addresses: &[SocketAddr],
    dial_timeout: impl Future<Output = ()>,
    dial_address: impl Fn(SocketAddr) -> F,
) -> io::Result<T> {
    let (start, mut dialed_addresses) = (Instant::now(), BTreeSet::new());
    let mut start_dial = |address: SocketAddr| {
        let is_new = !address.ip().is_unspecified() && address.port() != 0 && dialed_addresses.insert(address);
        is_new.then(|| dial_address(address))
    };
    let mut dials: FuturesUnordered<F> = known_addresses.iter().copied().filter_map(&mut start_dial).collect();
    let (mut lookups, mut dial_timeout, mut is_resolving) = (pin!(lookups), pin!(dial_timeout), true);
    let (mut last_error, mut has_resolved) =
        (io::Error::other("the address has no specific IP address and port"), false);
    while is_resolving || !dials.is_empty() {
        tokio::select! {
            biased;
            Some(result) = dials.next() => match result {
                Ok(link) => return Ok(link),
                Err(error) => last_error = error,
            },
            addresses = lookups.next(), if is_resolving => {
                has_resolved |= !matches!(&addresses, Some(Ok(addresses)) if addresses.is_empty());
                match addresses {
                    Some(Ok(addresses)) => dials.extend(addresses.into_iter().filter_map(&mut start_dial)),
                    Some(Err(error)) => last_error = error,
                    None => is_resolving = false,
                }
            }
            () = &mut dial_timeout => {
                if has_resolved && dials.is_empty() {
                    break;
                }
                let step = if has_resolved { "handshake" } else { "answer from the resolver" };
                return Err(io::Error::other(format!("no {step} within {:.0?}", start.elapsed())));
            }
        }
    }
    Err(last_error)
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn known_address_is_dialed_during_the_lookup() {
        let address = SocketAddr::from(([127, 0, 0, 1], 7400));
        let race = async |known_address: Option<SocketAddr>| {
            race_dials(stream::pending(), known_address.as_slice(), sleep(Duration::from_secs(3)), |to| ready(Ok(to)))
                .await
        };
        assert_eq!(race(Some(address)).await.unwrap(), address);
        assert_eq!(race(None).await.unwrap_err().to_string(), "no answer from the resolver within 3s");
    }
}
