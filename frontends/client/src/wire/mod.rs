//! The HTTP forms of paths, options and errors. Each is encoded and decoded in one module, for server and client.

mod bulk_reads;
mod headers;
mod messages;
mod path;
mod problem;
mod version_status;

pub use bulk_reads::*;
pub use headers::*;
pub use messages::*;
pub use path::*;
pub use problem::*;
pub use version_status::*;
