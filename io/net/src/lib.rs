//! The QUIC transport between the peers of a drive. docs/design/network.md describes its behaviour.
//!
//! [`Network`] implements [`meshdrive_core::environment::Transport`]. A request passes through these modules:
//!
//! 1. `network` accepts it from the caller, and `batching` combines it with others if its destination is busy.
//! 2. `routing` chooses the next hop from the candidates that `topology` derives from the roster.
//! 3. `outbound` sends it on one QUIC stream, and again on another route if `link` reports a stall.
//! 4. `inbound` authorizes it at the next hop, and either runs its handler or relays it from step 2.

mod ack_counter;
mod ack_margin;
mod addresses;
mod batching;
mod congestion;
mod connections;
mod diagnostics;
mod dial_window;
mod endpoint;
mod guest;
mod inbound;
mod ip;
mod link;
mod metrics;
mod neighbor;
mod network;
mod obsolete_peers;
mod outbound;
mod parity;
mod payload;
mod probing;
mod rate_limit;
mod reachability;
mod relay_tags;
mod routing;
mod shared_peak;
mod site_tunnel;
mod slow_links;
#[cfg(test)]
mod testing;
mod tls;
mod topology;
mod tunnel;
mod uplink;
mod uplink_reports;
mod visits;
mod wan_traffic;
mod wire;

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use batching::Batcher;
use bytes::Bytes;
pub use congestion::CongestionControl;
pub use diagnostics::{ServerDiagnosis, ServerRoute};
use dial_window::DialWindow;
use endpoint::Endpoint;
use event_listener::Event;
pub use guest::{GuestCallError, GuestHandler, MAX_GUEST_REQUEST_BYTES, call_as_guest};
use link::Link;
pub use link::{LinkProtocol, Traffic};
use meshdrive_core::environment::{Database, Handler, Method, Priority};
use meshdrive_core::ids::{PeerId, SiteId};
use meshdrive_core::signing::KeyAgreement;
use metrics::Metrics;
use neighbor::Neighbor;
pub use network::NetworkOptions;
use parking_lot::{Mutex, RwLock};
use payload::PayloadIo;
pub use payload::RateLimits;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use topology::RoutingTable;
pub use tunnel::TLS_PORT;
pub use uplink::LinkRates;
pub use wire::MAX_MESSAGE_BYTES;

/// One peer's connections to the other peers of its drive. It runs until [`Network::close`].
pub struct Network {
    pub(crate) local_id: PeerId,
    pub(crate) start_time: Instant,
    pub(crate) endpoint: Endpoint,
    pub(crate) key_agreement: KeyAgreement,
    pub(crate) address_database: OnceLock<Weak<dyn Database>>,
    pub(crate) dial_window: DialWindow,
    pub(crate) median_delay: slow_links::MedianDelay,
    /// The traffic since the last [`Network::take_wan_traffic`].
    pub(crate) wan_traffic: Mutex<Traffic>,
    pub(crate) payload_io: PayloadIo,
    pub(crate) metrics: Metrics,
    /// Notified when a link opens, closes, stalls or recovers, when a dial ends, and when the roster or a limit changes.
    pub(crate) link_changes: Event,
    /// The peers to which this peer keeps a connection open.
    pub(crate) maintained_peers: Mutex<HashSet<PeerId>>,
    /// A laptop's gateways, best first.
    pub(crate) gateways: Mutex<Vec<PeerId>>,
    /// The servers that may be on this laptop's LAN.
    pub(crate) visit_candidates: Mutex<Vec<PeerId>>,
    /// The server that most recently reported this peer's removal.
    pub(crate) removal_reporter: Mutex<Option<PeerId>>,
    pub(crate) guest_handlers: RwLock<HashMap<Method, GuestHandler>>,
    /// Oldest first.
    pub(crate) guest_links: Mutex<Vec<Arc<Link>>>,
    pub(crate) guest_request_slots: Semaphore,
    pub(crate) batcher: Mutex<Batcher>,
    handlers: RwLock<HashMap<Method, Handler>>,
    topology: RwLock<Arc<RoutingTable>>,
    topology_changes: Event,
    neighbors: Mutex<HashMap<PeerId, Neighbor>>,
    /// From the last relayed reply of each site. It also estimates the peers there that were never called.
    relayed_round_trips: Mutex<HashMap<SiteId, Duration>>,
    runtime: Handle,
    pub(crate) shutdown: CancellationToken,
    weak_self: Weak<Self>,
}

/// A request or notification that originates at this peer.
pub(crate) struct LocalRequest {
    pub(crate) destination: PeerId,
    pub(crate) method: Method,
    pub(crate) priority: Priority,
    pub(crate) successor_count: Option<u8>,
    pub(crate) expects_reply: bool,
    pub(crate) payload: Bytes,
}
