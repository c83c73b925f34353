//! The QUIC transport between the peers of a drive. docs/network.md describes its behaviour.
//!
//! [`Network`] implements [`meshdrive_core::environment::Transport`]. A request passes through these modules:
//!
//! 1. `network` accepts it from the caller, and `batching` combines it with others if its destination is busy.
//! 2. `routing` chooses the next hop from the candidates that `topology` derives from the roster.
//! 3. `outbound` sends it on one QUIC stream, and again on another route if `link` reports a stall.
//! 4. `inbound` authorizes it at the next hop, and either runs its handler or relays it from step 2.

mod ack_counter;
mod ack_margin;
mod batching;
mod congestion;
mod connections;
mod dial_window;
mod endpoint;
mod guest;
mod inbound;
mod link;
mod metrics;
mod neighbor;
mod network;
mod outbound;
mod payload;
mod rate_limit;
mod routing;
mod shared_peak;
#[cfg(test)]
mod testing;
mod tls;
mod topology;
mod trunk;
mod wire;

pub use congestion::CongestionControl;
pub use guest::{GuestCallError, GuestHandler, MAX_GUEST_REQUEST_BYTES, call_as_guest};
pub use network::{Network, NetworkOptions};
pub use wire::MAX_MESSAGE_BYTES;
