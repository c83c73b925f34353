//! The one interface that every front end calls: HTTP, the command line, the mount and WebDAV.
//!
//! A running peer implements [`Drive`] and [`Administration`], and so does the HTTP client.

mod administration;
mod bulk_reads;
mod connectivity;
mod drive;
mod error;
mod mass_changes;
mod replies;
mod requests;
mod settings;
mod syncs;
mod trees;
mod undone;
mod version_ids;
mod volume_changes;
mod volumes;

pub use self::administration::*;
pub use self::bulk_reads::*;
pub use self::connectivity::*;
pub use self::drive::*;
pub use self::error::*;
pub use self::mass_changes::*;
pub use self::replies::*;
pub use self::requests::*;
pub use self::settings::*;
pub use self::syncs::*;
pub use self::trees::*;
pub use self::undone::*;
pub use self::version_ids::*;
pub use self::volume_changes::*;
pub use self::volumes::*;
