//! The fleet file that `meshdrive cluster init` reads.

use std::time::Duration;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::wan::{LinkClass, Wan};

/// The member of every server. The first peer's member is the drive's admin.
pub const ADMIN_MEMBER: &str = "ops";
/// The first peer's port on a host or emulated site that no other fleet uses.
pub(crate) const FIRST_PORT: u16 = 7400;

/// Whether a peer stores replicas and votes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum PeerKind {
    /// Always on: stores, votes and relays.
    Server,
    /// Reads, writes and caches.
    Laptop,
}

/// One `[[peer]]` table.
#[derive(Clone, Debug, Serialize)]
pub struct PeerSpec {
    /// The peer's name, which is also its data directory's name.
    pub name: String,
    /// The member that owns the peer.
    pub member: String,
    /// The site's name.
    pub site: String,
    /// The failure domain.
    pub host: Option<String>,
    /// Server or laptop.
    pub kind: PeerKind,
    /// The UDP address to bind.
    pub listen: String,
    /// The address that other peers dial.
    pub advertise: Option<String>,
    /// The TCP address of the HTTP API.
    pub api: Option<String>,
    /// Bytes a second to all other peers together.
    pub upload_limit: Option<u64>,
    /// Bytes a second from all other peers together.
    pub download_limit: Option<u64>,
    /// Bytes of evictable chunks.
    pub cache_quota: Option<u64>,
    /// The value in the peer's `config.toml`.
    #[serde(skip)]
    pub min_record_lifetime: Option<Duration>,
}

/// One `[[site]]` table.
#[derive(Clone, Debug, Serialize)]
pub struct SiteSpec {
    /// The site's name.
    pub name: String,
    /// The site's connection to the backbone.
    pub link: LinkClass,
    /// Whether other sites can dial its peers.
    pub inbound: bool,
}

/// A fleet file. Change any field before the launch.
#[derive(Clone, Debug, Serialize)]
pub struct FleetSpec {
    /// The drive's name.
    pub name: String,
    /// The chunk size in bytes.
    pub chunk_size: Option<u32>,
    /// Further top-level keys.
    #[serde(flatten)]
    pub extra: toml::Table,
    /// The peers, servers first.
    #[serde(rename = "peer")]
    pub peers: Vec<PeerSpec>,
    /// The sites.
    #[serde(rename = "site")]
    pub sites: Vec<SiteSpec>,
}

impl FleetSpec {
    /// Describes a fleet on loopback: `server-0`, `server-1`, ... of the member [`ADMIN_MEMBER`], then `laptop-0`,
    /// `laptop-1`, ... of the members `user-0`, `user-1`, ... Server or laptop `n` is at `site-{n % site_count}`.
    ///
    /// Each fleet gets a random loopback IP address and ports below the ephemeral range, so concurrent fleets do not
    /// collide and no other socket takes a port while its peer restarts.
    pub fn new(site_count: usize, server_count: usize, laptop_count: usize) -> Self {
        let sites: Vec<_> = (0..site_count)
            .map(|index| SiteSpec { name: format!("site-{index}"), link: LinkClass::Fibre, inbound: true })
            .collect();
        let [b, c, d]: [u8; 3] = std::array::from_fn(|_| rand::random_range(1..255));
        let first_port: usize = rand::random_range(10_000..20_000);
        let servers = (0..server_count).map(|index| (PeerKind::Server, index));
        let laptops = (0..laptop_count).map(|index| (PeerKind::Laptop, index));
        let peers = servers.chain(laptops).zip(first_port..).map(|((kind, index), port)| {
            let (name, member) = match kind {
                PeerKind::Server => (format!("server-{index}"), ADMIN_MEMBER.to_owned()),
                PeerKind::Laptop => (format!("laptop-{index}"), format!("user-{index}")),
            };
            let listen = format!("127.{b}.{c}.{d}:{port}");
            let site = sites[index % site_count].name.clone();
            let api = Some(listen.clone());
            PeerSpec {
                name,
                member,
                site,
                host: None,
                kind,
                listen,
                advertise: None,
                api,
                upload_limit: None,
                download_limit: None,
                cache_quota: None,
                min_record_lifetime: None,
            }
        });
        Self { name: "testbed".to_owned(), chunk_size: None, extra: toml::Table::new(), peers: peers.collect(), sites }
    }

    /// Sets the chunk size, so that small files have many chunks.
    pub fn with_chunk_size(self, chunk_size: u32) -> Self {
        Self { chunk_size: Some(chunk_size), ..self }
    }

    /// Gives each site its link in `wan`, unless `has_undeclared_links`, and each peer an address at its site.
    pub(super) fn attach_to_wan(&mut self, wan: &Wan, has_undeclared_links: bool) -> Result<()> {
        let (site_count, link_count) = (self.sites.len(), wan.get_site_count());
        ensure!(site_count == link_count, "the fleet has {site_count} sites, but the WAN has {link_count} links");
        for (index, site) in self.sites.iter_mut().enumerate() {
            let link = wan.get_link(index);
            if !has_undeclared_links {
                (site.link, site.inbound) = (link.class, link.accepts_inbound);
            }
            for (peer, port) in self.peers.iter_mut().filter(|peer| peer.site == site.name).zip(FIRST_PORT..) {
                peer.listen = format!("{}:{port}", wan.get_address(index));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn a_full_size_fleet_serializes_with_distinct_addresses() {
        let text = toml::to_string(&FleetSpec::new(30, 120, 2280).with_chunk_size(4096)).unwrap();
        let file: toml::Table = toml::from_str(&text).unwrap();
        let peers = file["peer"].as_array().unwrap();
        let addresses: HashSet<_> = peers.iter().map(|peer| peer["listen"].as_str().unwrap()).collect();
        assert_eq!(addresses.len(), 2400);
        assert_eq!(file["chunk_size"].as_integer(), Some(4096));
        assert_eq!(peers[121]["site"].as_str(), Some("site-1"));
        assert_eq!(peers[121]["kind"].as_str(), Some("laptop"));
    }
}
