//! Classifies and normalizes IP addresses.

use std::net::{IpAddr, SocketAddr};

use meshdrive_core::roster::Peer;

/// Returns whether `ip` is in a range that the internet does not route, carrier-grade NAT included.
pub(crate) fn is_private_ip(ip: IpAddr) -> bool {
    match ip {
        IpAddr::V4(ip) => ip.is_private() || matches!(ip.octets(), [100, 64..128, ..]),
        IpAddr::V6(ip) => ip.is_unique_local(),
    }
}

/// Returns whether the roster lists `peer` by a private IP address.
pub(crate) fn has_private_address(peer: &Peer) -> bool {
    peer.address.parse::<SocketAddr>().is_ok_and(|address| is_private_ip(address.ip()))
}

/// Converts an IPv4-mapped IPv6 address, as a dual-stack socket reports it, to IPv4.
pub(crate) fn canonicalize_address(mut address: SocketAddr) -> SocketAddr {
    address.set_ip(address.ip().to_canonical());
    address
}
