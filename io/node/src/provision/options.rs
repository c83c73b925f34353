//! What an operator chooses for a new drive and a new peer.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use meshdrive_core::roster::{PeerKind, Site};
use meshdrive_roster::{DriveSpec, PeerSpec, SiteSettings, validate_address, validate_name};

use crate::provision::config::{Config, LimitScope, get_default_cache_quota};
use crate::provision::identity::PublicIdentity;

/// The settings of a new drive. `None` selects the default.
#[derive(Clone, Debug, Default)]
pub struct DriveOptions {
    /// The drive's display name.
    pub name: String,
    /// The most plaintext bytes in one chunk.
    pub chunk_size: Option<u64>,
    /// The number of shards.
    pub shard_count: Option<u16>,
    /// How long a superseded version stays readable.
    pub retention: Option<Duration>,
    /// How long a server may be unreachable before others take over its shards and replicas.
    pub repair_delay: Option<Duration>,
}

impl DriveOptions {
    pub(crate) fn build_spec(&self, peers: Vec<PeerSpec>) -> Result<DriveSpec> {
        let default = DriveSpec::new(&self.name, peers);
        let chunk_size = self.chunk_size.unwrap_or(default.chunk_size.into());
        Ok(DriveSpec {
            chunk_size: chunk_size.try_into().ok().with_context(|| format!("chunk_size {chunk_size} is too large"))?,
            shard_count: self.shard_count.unwrap_or(default.shard_count),
            retention_seconds: self.retention.map_or(default.retention_seconds, |duration| duration.as_secs()),
            repair_delay_seconds: self.repair_delay.map_or(default.repair_delay_seconds, |duration| duration.as_secs()),
            ..default
        })
    }
}

/// The name, location and addresses of a new peer.
#[derive(Clone, Debug)]
pub struct PeerOptions {
    /// Unique in the drive.
    pub name: String,
    /// The home site, as it is created if the drive has none of this name.
    pub site: Site,
    /// The changes to an existing site.
    pub site_settings: SiteSettings,
    /// The failure domain. Default: `name`.
    pub host: Option<String>,
    /// The UDP address to bind.
    pub listen: SocketAddr,
    /// The `host:port` that other peers dial. Default: `listen`.
    pub advertise: Option<String>,
    /// The TCP address of the HTTP API.
    pub api: Option<SocketAddr>,
}

impl PeerOptions {
    pub(crate) fn get_address(&self) -> String {
        self.advertise.clone().unwrap_or_else(|| self.listen.to_string())
    }

    /// Makes the checks that must precede the creation of any file.
    pub(crate) fn validate(&self, kind: PeerKind) -> Result<()> {
        let (name, address) = (&self.name, self.get_address());
        validate_name("the peer name", name)?;
        validate_address(&address).with_context(|| format!("peer {name:?} is invalid"))?;
        let is_wildcard = address.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_unspecified());
        ensure!(
            kind == PeerKind::Laptop || !is_wildcard,
            "other peers cannot dial server {name:?} at {address}; set advertise to its reachable HOST:PORT"
        );
        Ok(())
    }

    pub(crate) fn build_spec(&self, member: &str, kind: PeerKind, identity: PublicIdentity) -> PeerSpec {
        PeerSpec {
            name: self.name.clone(),
            member: member.to_owned(),
            site: self.site.clone(),
            host: self.host.as_ref().unwrap_or(&self.name).clone(),
            kind,
            address: self.get_address(),
            public_key: identity.public_key,
            grant_key: identity.grant_key,
        }
    }

    pub(crate) fn build_config(&self, kind: PeerKind) -> Config {
        Config {
            name: self.name.clone(),
            kind,
            listen: self.listen,
            tls_listen: Default::default(),
            api: self.api,
            upload_limit: None,
            download_limit: None,
            limit_scope: LimitScope::All,
            schedule: Vec::new(),
            cache_quota: get_default_cache_quota(),
            min_record_lifetime: None,
            extra_disks: Vec::new(),
            relays: Default::default(),
        }
    }
}
