//! Creates and opens the data directories of peers.
//!
//! [`initialize_cluster`] provisions a whole fleet from one file, and [`initialize_drive`] founds a drive with one
//! peer, which [`join_drive`] then grows. A running peer holds its [`DataDirectory`].

mod config;
mod directory;
mod fleet;
mod identity;
mod initialize;
mod join;
mod options;
mod refresh;
mod values;

pub use config::Config;
pub use directory::DataDirectory;
pub use identity::generate_identity;
pub use initialize::{initialize_cluster, initialize_drive};
pub use join::{JoinedPeer, join_drive};
pub use options::{DriveOptions, PeerOptions};
pub use values::parse_byte_count;
