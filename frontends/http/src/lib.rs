//! The HTTP front ends of a peer.
//!
//! - [`api`] has the server, the routes under `/v1` and the web page.
//! - [`webdav`] adds the routes under `/dav`.

pub mod api;
pub mod webdav;
