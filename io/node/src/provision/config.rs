//! `config.toml`: the settings that concern only one peer.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use meshdrive_core::roster::PeerKind;
use meshdrive_roster::validate_address;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};

use crate::provision::schedule::ScheduleEntry;
use crate::provision::values::{
    deserialize_address, deserialize_byte_count, deserialize_duration, deserialize_keyword, deserialize_rate,
    deserialize_text, read_toml, resolve_address,
};

pub(crate) const CONFIG_FILE: &str = "config.toml";

/// The local settings of a peer. They are read at each start, and the rate limits and relays also while it runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The peer's name in the roster.
    pub name: String,
    /// The peer's kind in the roster.
    #[serde(deserialize_with = "deserialize_keyword")]
    pub kind: PeerKind,
    /// The UDP address for other peers.
    #[serde(deserialize_with = "deserialize_address")]
    pub listen: SocketAddr,
    /// Where a server accepts the peers that cannot use UDP.
    #[serde(default, skip_serializing)]
    pub tls_listen: TlsListen,
    /// The TCP address of the HTTP API.
    #[serde(default, deserialize_with = "deserialize_address")]
    pub api: Option<SocketAddr>,
    /// Bytes a second to all other peers together.
    #[serde(default, deserialize_with = "deserialize_rate")]
    pub upload_limit: Option<u64>,
    /// Bytes a second from all other peers together.
    #[serde(default, deserialize_with = "deserialize_rate")]
    pub download_limit: Option<u64>,
    /// The traffic that `upload_limit` and `download_limit` count.
    #[serde(default, deserialize_with = "deserialize_keyword", skip_serializing_if = "LimitScope::is_default")]
    pub limit_scope: LimitScope,
    /// Other rate limits for parts of the week.
    #[serde(default, skip_serializing)]
    pub schedule: Vec<ScheduleEntry>,
    /// Bytes of cached content. Replicas and pins do not count.
    #[serde(default = "get_default_cache_quota", deserialize_with = "deserialize_byte_count")]
    pub cache_quota: u64,
    /// How long a server keeps superseded records and idempotency keys, if the retention period is shorter.
    /// Without it, the server collects none.
    #[serde(default, deserialize_with = "deserialize_duration", skip_serializing)]
    pub min_record_lifetime: Option<Duration>,
    /// Directories for content, each on a further disk.
    #[serde(default, skip_serializing)]
    pub extra_disks: Vec<PathBuf>,
    /// The `host:port` of each named server that this peer dials and routes through, whatever the roster says.
    #[serde(default, deserialize_with = "deserialize_relays", skip_serializing)]
    pub relays: BTreeMap<String, String>,
}

impl Config {
    /// Reads the `config.toml` in `data_directory`.
    pub fn read_from(data_directory: &Path) -> anyhow::Result<Self> {
        read_toml(&data_directory.join(CONFIG_FILE))
    }

    /// Returns the upload limit and the download limit at the local `time`.
    pub fn get_limits_at(&self, time: jiff::civil::DateTime) -> [Option<u64>; 2] {
        let entries = || self.schedule.iter().filter(|entry| entry.contains_time(time));
        [
            entries().find_map(|entry| entry.upload_limit).unwrap_or(self.upload_limit),
            entries().find_map(|entry| entry.download_limit).unwrap_or(self.download_limit),
        ]
    }
}

fn deserialize_relays<'de, D: Deserializer<'de>>(deserializer: D) -> Result<BTreeMap<String, String>, D::Error> {
    let relays = BTreeMap::<String, String>::deserialize(deserializer)?;
    relays.values().try_for_each(|address| validate_address(address)).map_err(D::Error::custom)?;
    Ok(relays)
}

/// The TCP address on which a server accepts other peers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum TlsListen {
    /// Port 443 at the IP address of `listen`, if the server can bind it.
    #[default]
    Automatic,
    /// None.
    Off,
    /// This one. The server does not start without it.
    Address(SocketAddr),
}

impl<'de> Deserialize<'de> for TlsListen {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserialize_text(deserializer, |text| match text.to_lowercase().as_str() {
            "off" | "false" => Ok(Self::Off),
            _ => resolve_address(text).map(Self::Address),
        })
    }
}

/// The traffic that a peer's rate limits count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LimitScope {
    /// The traffic with all other peers.
    #[default]
    All,
    /// The traffic with peers that are not on this peer's LAN.
    Wan,
}

impl LimitScope {
    fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

/// Returns a quota that holds a few of the largest survey files and fits on any laptop.
pub(crate) fn get_default_cache_quota() -> u64 {
    10 << 30
}
