//! The address plan, and the fields of an IPv4 packet that forwarding needs.

use std::net::{Ipv4Addr, SocketAddrV4};

/// Every site address is in 198.18.0.0/16, which RFC 2544 reserves for benchmarks.
const NETWORK: [u8; 2] = [198, 18];
pub(crate) const NETWORK_PREFIX_LENGTH: u8 = 16;
pub(crate) const MTU: u16 = 1500;
const PROTOCOL_TCP: u8 = 6;
const PROTOCOL_UDP: u8 = 17;

pub(crate) fn get_site_address(site: usize) -> Ipv4Addr {
    Ipv4Addr::new(NETWORK[0], NETWORK[1], site as u8, 1)
}

/// The 5-tuple of a packet. Ports are 0 unless the protocol is TCP or UDP.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Flow {
    pub(crate) protocol: u8,
    pub(crate) source: SocketAddrV4,
    pub(crate) destination: SocketAddrV4,
}

impl Flow {
    /// Returns `None` unless `packet` starts with an IPv4 header.
    pub(crate) fn parse_packet(packet: &[u8]) -> Option<Self> {
        let header: &[u8; 20] = packet.first_chunk().filter(|header| header[0] >> 4 == 4)?;
        let protocol = header[9];
        let ports: [u8; 4] = match protocol {
            PROTOCOL_TCP | PROTOCOL_UDP => *packet.get(usize::from(header[0] & 0xf) * 4..)?.first_chunk()?,
            _ => [0; 4],
        };
        let parse_endpoint = |address: &[u8], port: &[u8]| {
            let address = Ipv4Addr::from(*address.first_chunk::<4>()?);
            Some(SocketAddrV4::new(address, u16::from_be_bytes(*port.first_chunk()?)))
        };
        Some(Self {
            protocol,
            source: parse_endpoint(&header[12..], &ports)?,
            destination: parse_endpoint(&header[16..], &ports[2..])?,
        })
    }

    pub(crate) fn to_reversed(self) -> Self {
        Self { source: self.destination, destination: self.source, ..self }
    }

    pub(crate) fn get_destination_site(&self) -> Option<usize> {
        let site = usize::from(self.destination.ip().octets()[2]);
        (get_site_address(site) == *self.destination.ip()).then_some(site)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn udp_packet_parses_and_its_prefixes_do_not() {
        let packet = [0x45, 0, 0, 28, 0, 0, 0, 0, 64, 17, 0, 0, 198, 18, 0, 1, 198, 18, 7, 1, 0, 53, 1, 0];
        let flow = Flow::parse_packet(&packet).unwrap();
        assert_eq!(flow.source.to_string(), "198.18.0.1:53");
        assert_eq!(flow.destination.to_string(), "198.18.7.1:256");
        assert_eq!(flow.get_destination_site(), Some(7));
        assert!((0..packet.len()).all(|length| Flow::parse_packet(&packet[..length]).is_none()));
    }
}
