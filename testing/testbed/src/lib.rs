//! Black-box testing of meshdrive. This crate starts a `meshdrive` binary and calls its HTTP API. Only
//! [`inspection`] links code under test, to decode stored formats. [`wan`] emulates the links between sites.
//!
//! ```no_run
//! use meshdrive_testbed::{Fleet, FleetSpec};
//!
//! # async fn run() -> anyhow::Result<()> {
//! // 3 sites, 6 servers (peers 0 to 5) and 2 laptops (peers 6 and 7).
//! let fleet = Fleet::launch("target/release/meshdrive", FleetSpec::new(3, 6, 2)).await?;
//! let saved = fleet.peers[6].client.create("plans/a.dwg", "first").await?;
//! fleet.peers[0].kill()?;
//! let file = fleet.peers[7].client.read("plans/a.dwg").with_min_version(saved.version).await?;
//! assert_eq!(file.bytes, "first");
//! # Ok(())
//! # }
//! ```

pub mod bench;
pub mod check;
pub mod client;
pub mod content;
mod deployment;
pub mod fan_out;
pub mod faults;
pub mod fleet;
mod homes;
pub mod inspection;
pub mod inventory;
mod large_file;
mod link_options;
mod load;
pub mod record;
pub mod scenarios;
pub mod statistics;
pub mod uploads;
mod wait;
pub mod wan;

pub use client::{Client, ClientError, Consistency};
pub use fleet::{Fleet, FleetSpec, LaunchOptions, Peer, PeerKind};
pub use wait::retry_until_ok;
