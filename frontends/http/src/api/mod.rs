//! The HTTP API of a peer: a thin layer over [`Drive`] and [`Administration`], described in docs/api.md.
//!
//! [`create_router`] builds the routes, and [`ApiServer`] serves them on the data directory's Unix socket and,
//! behind the API token, on TCP. [`meshdrive_client::wire`] holds the formats that the server shares with its client.

mod authorization;
mod bulk_reads;
mod byte_range;
mod checksum;
mod conditions;
mod content_headers;
mod error;
mod extract;
mod files_token;
mod fragments;
mod framing;
mod limits;
mod possessions;
mod range_series;
mod routes;
mod server;
mod web;

use std::sync::Arc;

use meshdrive_client::PossessionStore;
use meshdrive_core::interface::{Administration, Drive};

pub use self::authorization::Tokens;
pub(crate) use self::authorization::{WEBDAV_PREFIX, parse_basic_credentials};
pub(crate) use self::conditions::check_write_conditions;
pub(crate) use self::content_headers::respond_with_headers;
pub(crate) use self::error::respond_with_problem;
pub use self::extract::Upload;
pub use self::range_series::store_range_series;
pub use self::routes::openapi::generate_openapi;
pub(crate) use self::routes::respond_with_content;
pub use self::routes::{Delivery, create_router};
pub use self::server::{ApiServer, serve_tcp};
pub use self::web::forward_tree_changes;

/// The peer behind the routes.
#[derive(Clone)]
pub struct Backend {
    /// Files and directories.
    pub drive: Arc<dyn Drive>,
    /// Status and membership.
    pub administration: Arc<dyn Administration>,
    /// `None` if `drive` calls the API of a peer, which then records the reads and saves.
    pub possessions: Option<Arc<PossessionStore>>,
}
