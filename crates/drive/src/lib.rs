//! The one interface that every front end calls: HTTP, the command line, the mount and WebDAV.
//!
//! A running peer implements [`Drive`] and [`Administration`], and so does the HTTP client.

mod administration;
mod error;
mod interface;
mod replies;
mod requests;

pub use administration::*;
pub use error::*;
pub use interface::*;
pub use meshdrive_core::path::{DrivePath, PathError};
pub use replies::*;
pub use requests::*;
