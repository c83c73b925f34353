//! The data plane: where encrypted content is stored, and how it moves between peers. See docs/transfer.md.
//!
//! - `policy` holds the decisions, as pure functions and data structures.
//! - `upload` is the writer's side: it sends objects to their holders and collects receipts.
//! - `holder` is the server's side: it stores replicas, signs receipts and records holds.
//! - `download` fetches objects through the site's gateway and from neighbours, and serves them to others.
//!
//! An *object* is a chunk or an index page. Nothing here needs a key.

mod availability;
mod download;
mod holder;
mod messages;
mod metrics;
mod monitor;
mod policy;
mod progress;
mod push;
mod service;
mod tree_walk;
mod upload;

pub use download::Download;
pub use holder::{Hold, Sweep};
pub use policy::placement::{Assignment, Placement};
pub use service::Swarm;
pub use tree_walk::TreeWalk;
pub use upload::{Upload, UploadOptions};
