//! Descriptions of a new drive and of a new peer.

use std::net::{Ipv4Addr, SocketAddr};
use std::ops::RangeInclusive;

use meshdrive_core::ids::{MemberId, PeerId, PublicKey, SiteId};
use meshdrive_core::roster::{LinkClass, Member, Peer, PeerKind, Role, Roster, Site};
use meshdrive_core::unicode::iterate_lowercase;
use serde::{Deserialize, Serialize};

use crate::error::{RosterError, require};
use crate::names::{find_member, find_peer, find_site, validate_name};

const CHUNK_SIZES: RangeInclusive<u32> = 4096..=1 << 20;
const SHARD_COUNTS: RangeInclusive<u16> = 1..=4096;
/// Keeps a key rotation, with one grant for each peer, far below the message size limit, and site IDs within 16 bits.
const MAX_PEER_COUNT: usize = 50_000;
/// The limit of DNS.
const MAX_HOST_NAME_LENGTH: usize = 253;

/// The settings and first peers of a drive.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DriveSpec {
    /// The drive's display name.
    pub name: String,
    /// The most plaintext bytes in one chunk.
    pub chunk_size: u32,
    /// The number of shards of the file logs.
    pub shard_count: u16,
    /// How long a superseded version stays readable.
    pub retention_seconds: u64,
    /// How long a server may be unreachable before others take over its shards and replicas.
    pub repair_delay_seconds: u64,
    /// The peers in the order of their IDs. The first peer's member is an admin.
    pub peers: Vec<PeerSpec>,
    /// Roles by member name. Members that are not listed are writers.
    pub roles: Vec<(String, Role)>,
}

impl DriveSpec {
    /// Returns a specification with the default settings.
    pub fn new(name: impl Into<String>, peers: Vec<PeerSpec>) -> Self {
        Self {
            name: name.into(),
            chunk_size: *CHUNK_SIZES.end(),
            shard_count: 256,
            retention_seconds: 30 * 24 * 3600,
            // Longer than a reboot or an upgrade, so that neither causes any copying.
            repair_delay_seconds: 15 * 60,
            peers,
            roles: Vec::new(),
        }
    }

    pub(crate) fn validate_settings(&self) -> Result<(), RosterError> {
        let Self { chunk_size, shard_count, .. } = self;
        validate_name("the drive name", &self.name)?;
        let (minimum, maximum) = CHUNK_SIZES.into_inner();
        require!(
            CHUNK_SIZES.contains(chunk_size),
            Invalid,
            "chunk_size must be {minimum} to {maximum}, not {chunk_size}"
        );
        let (minimum, maximum) = SHARD_COUNTS.into_inner();
        require!(
            SHARD_COUNTS.contains(shard_count),
            Invalid,
            "shard_count must be {minimum} to {maximum}, not {shard_count}"
        );
        require!(self.repair_delay_seconds > 0, Invalid, "repair_delay must be at least 1 second");
        let has_server = self.peers.iter().any(|peer| peer.kind == PeerKind::Server);
        require!(has_server, Invalid, "a drive needs at least one peer with kind \"server\"");
        Ok(())
    }
}

/// The settings of a site that an operator has stated. `None` keeps the current value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteSettings {
    /// See [`Site::link`].
    pub link: Option<LinkClass>,
    /// See [`Site::inbound`].
    pub inbound: Option<bool>,
}

impl SiteSettings {
    /// Returns `site` with these settings.
    pub fn apply_to(self, site: &Site) -> Site {
        let (link, inbound) = (self.link.unwrap_or(site.link), self.inbound.unwrap_or(site.inbound));
        Site { name: site.name.clone(), link, inbound }
    }

    /// Returns the site called `name`, if `roster` has it with other settings.
    pub fn find_differing_site(self, roster: &Roster, name: &str) -> Option<SiteId> {
        let is_different = |site: &Site| self.apply_to(site) != *site;
        find_site(roster, name).filter(|site| is_different(&roster.get_declared_site(*site)))
    }
}

/// A peer before its enrolment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerSpec {
    /// Unique among the peers that are not removed.
    pub name: String,
    /// The name of the owner.
    pub member: String,
    /// The home site. If the roster has a site of this name, only [`SiteSettings`] change the other fields.
    pub site: Site,
    /// Failure domain.
    pub host: String,
    /// Server or laptop.
    pub kind: PeerKind,
    /// The `host:port` that other peers dial.
    pub address: String,
    /// Verifies the peer's signatures and connections.
    pub public_key: PublicKey,
    /// The result of [`crate::derive_grant_key`].
    pub grant_key: [u8; 32],
}

impl PeerSpec {
    /// Checks that the peer can be added to `roster`.
    pub(crate) fn validate(&self, roster: &Roster) -> Result<(), RosterError> {
        let name = &self.name;
        validate_name("the peer name", name)?;
        validate_name("the member name", &self.member)?;
        validate_name("the site name", &self.site.name)?;
        validate_name("the host name", &self.host)?;
        validate_address(&self.address)?;
        require!(roster.peers.len() < MAX_PEER_COUNT, Invalid, "a drive can enrol at most {MAX_PEER_COUNT} peers");
        require!(
            find_peer(roster, name).is_none(),
            Invalid,
            "duplicate peer name {name:?}: the drive already has such a peer"
        );
        let is_new_key =
            roster.peers.iter().all(|peer| peer.public_key != self.public_key && peer.grant_key != self.grant_key);
        require!(is_new_key, Invalid, "the public key of peer {name:?} is or was the key of another peer");
        Ok(())
    }

    /// Adds the peer to `roster`, with its site and its member if they are new. A new member gets `role`.
    pub(crate) fn add_to(&self, roster: &mut Roster, role: Role) {
        let site = find_site(roster, &self.site.name).unwrap_or_else(|| {
            roster.sites.push(self.site.clone());
            SiteId((roster.sites.len() - 1) as u16)
        });
        let member = find_member(roster, &self.member).unwrap_or_else(|| {
            roster.members.push(Member { name: self.member.clone(), roles: vec![(roster.version, Some(role))] });
            MemberId((roster.members.len() - 1) as u32)
        });
        roster.peers.push(Peer {
            id: PeerId(roster.peers.len() as u32),
            name: self.name.clone(),
            member,
            site,
            // Placement compares hosts exactly, and two spellings must not count as two failure domains.
            host: iterate_lowercase(&self.host).collect(),
            kind: self.kind,
            address: self.address.clone(),
            public_key: self.public_key,
            grant_key: self.grant_key,
            is_draining: false,
            removed_at: None,
        });
    }
}

/// Checks that `address` is an IP address or a DNS name, followed by a port.
pub fn validate_address(address: &str) -> Result<(), RosterError> {
    let is_host_name = |host: &str| {
        let is_numeric = host.bytes().all(|byte| byte.is_ascii_digit() || byte == b'.');
        host.len() <= MAX_HOST_NAME_LENGTH
            && host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte))
            && (!is_numeric || host.parse::<Ipv4Addr>().is_ok())
    };
    let port = match address.parse::<SocketAddr>() {
        Ok(socket_address) => Some(socket_address.port()),
        Err(_) => {
            address.rsplit_once(':').filter(|(host, _)| is_host_name(host)).and_then(|(_, port)| port.parse().ok())
        }
    };
    require!(
        port.is_some_and(|port| port > 0),
        Invalid,
        "the address {address:?} must be HOST:PORT with a port from 1 to 65535"
    );
    Ok(())
}
