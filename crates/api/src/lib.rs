//! The HTTP API of a peer: a thin layer over [`Drive`] and [`Administration`], described in docs/api.md.
//!
//! [`create_router`] builds the routes, and [`ApiServer`] serves them on the data directory's Unix socket and,
//! behind the API token, on TCP. [`wire`] holds the formats that the server shares with its client.

mod authorization;
mod byte_range;
mod extract;
mod fragments;
mod framing;
mod limits;
mod openapi;
mod routes;
mod server;
mod socket;
mod web;
pub mod wire;

use std::sync::Arc;

use meshdrive_drive::{Administration, Drive};

pub use authorization::{WEBDAV_PREFIX, parse_basic_credentials};
pub use extract::Upload;
pub use openapi::generate_openapi;
pub use routes::{create_router, respond_with_content};
pub use server::{ApiServer, serve_tcp};
pub use socket::SocketPath;

/// The peer behind the routes.
#[derive(Clone)]
pub struct Backend {
    /// Files and directories.
    pub drive: Arc<dyn Drive>,
    /// Status and membership.
    pub administration: Arc<dyn Administration>,
}
