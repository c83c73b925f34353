//! The HTTP forms of paths, options and errors. Each is encoded and decoded in one module, for server and client.

mod headers;
mod messages;
mod path;
mod problem;

pub use headers::*;
pub use messages::*;
pub use path::*;
pub use problem::*;
