//! The fleet file, which describes every peer of a new drive.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use meshdrive_core::roster::{LinkClass, PeerKind, Role, Site};
use meshdrive_roster::is_same_name;
use serde::Deserialize;

use crate::provision::config::{Config, LimitScope, get_default_cache_quota};
use crate::provision::identity::PublicIdentity;
use crate::provision::options::{DriveOptions, PeerOptions};
use crate::provision::values::{
    deserialize_address, deserialize_byte_count, deserialize_duration, deserialize_keyword, deserialize_rate,
};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Fleet {
    name: String,
    #[serde(default, deserialize_with = "deserialize_byte_count")]
    chunk_size: Option<u64>,
    shard_count: Option<u16>,
    #[serde(default, deserialize_with = "deserialize_duration")]
    retention: Option<Duration>,
    #[serde(default, deserialize_with = "deserialize_duration")]
    repair_delay: Option<Duration>,
    #[serde(default, rename = "peer")]
    pub peers: Vec<FleetPeer>,
    #[serde(default, rename = "site")]
    sites: Vec<FleetSite>,
    #[serde(default, rename = "member")]
    members: Vec<FleetMember>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct FleetPeer {
    pub name: String,
    pub member: String,
    site: String,
    host: Option<String>,
    #[serde(deserialize_with = "deserialize_keyword")]
    pub kind: PeerKind,
    #[serde(deserialize_with = "deserialize_address")]
    listen: SocketAddr,
    advertise: Option<String>,
    #[serde(default, deserialize_with = "deserialize_address")]
    api: Option<SocketAddr>,
    #[serde(default, deserialize_with = "deserialize_rate")]
    upload_limit: Option<u64>,
    #[serde(default, deserialize_with = "deserialize_rate")]
    download_limit: Option<u64>,
    #[serde(default, deserialize_with = "deserialize_keyword")]
    limit_scope: LimitScope,
    #[serde(default = "get_default_cache_quota", deserialize_with = "deserialize_byte_count")]
    cache_quota: u64,
    pub public_key: Option<PublicIdentity>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FleetSite {
    name: String,
    #[serde(default, deserialize_with = "deserialize_keyword")]
    link: LinkClass,
    inbound: Option<bool>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FleetMember {
    name: String,
    #[serde(deserialize_with = "deserialize_keyword")]
    role: Role,
}

impl Fleet {
    /// Checks what concerns the file as a whole. The roster checks the remaining values.
    pub fn validate(&self) -> Result<()> {
        ensure!(!self.peers.is_empty(), "a fleet needs at least one [[peer]]");
        check_distinct_names("peer", self.peers.iter().map(|peer| &peer.name))?;
        check_distinct_names("site", self.sites.iter().map(|site| &site.name))?;
        check_distinct_names("member", self.members.iter().map(|member| &member.name))?;
        let mut address_owners = HashMap::new();
        for peer in &self.peers {
            let options = self.build_peer_options(peer);
            options.validate(peer.kind)?;
            let address = options.get_address();
            // Sites behind NAT may use the same private addresses.
            let network = (!options.site.inbound).then_some(options.site.name);
            let is_dialable = peer.advertise.is_some() || !peer.listen.ip().is_unspecified();
            if is_dialable && let Some(owner) = address_owners.insert((network, address.to_lowercase()), &peer.name) {
                bail!("duplicate address {address}: peers {owner:?} and {:?} both use it", peer.name);
            }
        }
        let unused_site =
            self.sites.iter().find(|site| !self.peers.iter().any(|peer| is_same_name(&peer.site, &site.name)));
        let unmatched_peer = self.peers.iter().find(|peer| self.find_site(peer).is_none());
        if let (Some(site), Some(peer)) = (unused_site, unmatched_peer) {
            let (unused_name, peer_name, site_name) = (&site.name, &peer.name, &peer.site);
            bail!(
                "[[site]] {unused_name:?} has no peer, and site {site_name:?} of peer {peer_name:?} has no [[site]]; check both names"
            );
        }
        Ok(())
    }

    fn find_site(&self, peer: &FleetPeer) -> Option<&FleetSite> {
        self.sites.iter().find(|site| is_same_name(&site.name, &peer.site))
    }

    pub fn build_drive_options(&self) -> DriveOptions {
        let Self { chunk_size, shard_count, retention, repair_delay, .. } = *self;
        DriveOptions { name: self.name.clone(), chunk_size, shard_count, retention, repair_delay }
    }

    pub fn list_roles(&self) -> Vec<(String, Role)> {
        self.members.iter().map(|member| (member.name.clone(), member.role)).collect()
    }

    pub fn build_peer_options(&self, peer: &FleetPeer) -> PeerOptions {
        let site = self.find_site(peer);
        PeerOptions {
            name: peer.name.clone(),
            site: Site {
                name: site.map_or(&peer.site, |site| &site.name).clone(),
                link: site.map(|site| site.link).unwrap_or_default(),
                inbound: site.and_then(|site| site.inbound).unwrap_or(true),
            },
            site_settings: Default::default(),
            host: peer.host.clone(),
            listen: peer.listen,
            advertise: peer.advertise.clone(),
            api: peer.api,
        }
    }

    pub fn build_config(&self, peer: &FleetPeer) -> Config {
        let FleetPeer { upload_limit, download_limit, limit_scope, cache_quota, .. } = *peer;
        Config {
            upload_limit,
            download_limit,
            limit_scope,
            cache_quota,
            ..self.build_peer_options(peer).build_config(peer.kind)
        }
    }
}

fn check_distinct_names<'a>(table: &str, names: impl Iterator<Item = &'a String>) -> Result<()> {
    let mut spellings = HashMap::new();
    for name in names {
        if let Some(other) = spellings.insert(name.to_lowercase(), name) {
            bail!("duplicate {table} name: two [[{table}]] tables are named {other:?} and {name:?}");
        }
    }
    Ok(())
}
