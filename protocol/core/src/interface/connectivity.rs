//! The result of a check of the network.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// How this peer reaches one site.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SiteConnectivity {
    /// The site's name.
    pub name: String,
    /// The best route to any of its servers.
    pub route: Route,
    /// The round trip to that server.
    pub round_trip_ms: Option<f64>,
    /// What the site has learned of its uplink.
    pub upload_rate: Option<LinkRate>,
    /// What the site has learned of its downlink.
    pub download_rate: Option<LinkRate>,
    /// Its servers, best route first.
    pub servers: Vec<ServerConnectivity>,
}

/// How this peer reaches one server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ServerConnectivity {
    /// The server's name.
    pub name: String,
    /// Its UDP address in the roster.
    pub address: String,
    /// The route of a request to it.
    pub route: Route,
    /// The first relay of a relayed route.
    pub relay: Option<String>,
    /// Why it is unreachable.
    pub error: Option<String>,
    /// The results of new connections. A server that this peer is not meant to dial has none.
    pub dials: Vec<DialResult>,
}

/// The way to a server, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Route {
    /// The server is this peer.
    Local,
    /// A connection over UDP.
    Direct,
    /// A connection over TLS on TCP port 443.
    DirectTls,
    /// Through other servers.
    Relayed,
    /// None.
    Unreachable,
}

/// The result of one new connection.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DialResult {
    /// `direct` or `direct_tls`.
    pub route: Route,
    /// Why it failed, or null.
    pub error: Option<String>,
}

/// The measured rate of one direction of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LinkRate {
    /// The rate.
    pub bytes_per_second: u64,
    /// Whether the link was too fast to measure, and carries at least that.
    pub is_lower_bound: bool,
}

/// A server that accepts connections from other sites at an address that the roster does not have.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RelayAddress {
    /// The name of the server.
    pub server: String,
    /// Its public `host:port`.
    pub address: String,
}

/// The result of a change of a site's relay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RelayReport {
    /// The servers of the site that did not answer, or that do not take a relay from this peer.
    pub missed_servers: Vec<String>,
}
