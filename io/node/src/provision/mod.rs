//! Creates and opens the data directories of peers.
//!
//! [`initialize_cluster`] provisions a whole fleet from one file, and [`initialize_drive`] founds a drive with one
//! peer, which [`join_drive`] then grows. A running peer holds its [`DataDirectory`].

mod backup;
mod config;
mod directory;
mod files;
mod fleet;
mod identity;
mod initialize;
mod join;
mod options;
mod recovery_key;
mod refresh;
mod schedule;
mod values;

pub use meshdrive_consensus::membership::Ticket;
pub use meshdrive_roster::SiteSettings;

pub use self::config::Config;
pub(crate) use self::config::{LimitScope, TlsListen};
pub use self::directory::{DataDirectory, write_config};
pub use self::files::write_file;
pub use self::identity::generate_identity;
pub use self::initialize::{initialize_cluster, initialize_drive};
pub use self::join::{JoinedPeer, join_drive, reconnect_peer};
pub use self::options::{DriveOptions, PeerOptions};
pub use self::recovery_key::{create_recovery_key, use_recovery_key};
pub use self::schedule::ScheduleEntry;
pub use self::values::{parse_byte_count, parse_toml};
