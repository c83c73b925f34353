//! `config.toml`: the settings that concern only one peer.

use std::net::SocketAddr;

use meshdrive_core::roster::PeerKind;
use serde::{Deserialize, Serialize};

use crate::values::{deserialize_address, deserialize_byte_count, deserialize_keyword, deserialize_rate};

/// The local settings of a peer. They are read at each start.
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
    /// The TCP address of the HTTP API.
    #[serde(default, deserialize_with = "deserialize_address")]
    pub api: Option<SocketAddr>,
    /// Bytes a second to all other peers together.
    #[serde(default, deserialize_with = "deserialize_rate")]
    pub upload_limit: Option<u64>,
    /// Bytes a second from all other peers together.
    #[serde(default, deserialize_with = "deserialize_rate")]
    pub download_limit: Option<u64>,
    /// Bytes of cached content. Replicas and pins do not count.
    #[serde(default = "get_default_cache_quota", deserialize_with = "deserialize_byte_count")]
    pub cache_quota: u64,
}

/// Returns a quota that holds a few of the largest survey files and fits on any laptop.
pub(crate) fn get_default_cache_quota() -> u64 {
    10 << 30
}
