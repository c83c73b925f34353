//! What every meshdrive crate shares: identifiers, paths, log records, the roster and encryption, the format of
//! content in [`content_tree`], and the [`interface`] that front ends call.
//!
//! Protocol crates perform no I/O themselves. They reach the clock, the network and the disk through
//! [`environment::Environment`], so the simulator runs the same code as a real peer.

pub mod access;
pub mod ancestry;
pub mod backoff;
pub mod batch_signer;
pub mod batch_window;
pub mod capacities;
pub mod certificate;
pub mod checkpoints;
pub mod chunk_store;
pub mod codec;
pub mod conflicts;
pub mod content;
pub mod content_tree;
pub mod decaying_peak;
pub mod disk_mutex;
pub mod encryption;
pub mod entry;
pub mod environment;
pub mod epoch;
mod etag;
pub mod hedging;
pub mod ids;
pub mod interface;
pub mod lineage;
pub mod link;
pub mod liveness;
pub mod path;
pub mod record;
pub mod roster;
pub mod shapefile;
pub mod signing;
pub mod token_bucket;
pub mod topology;
pub mod unicode;
pub mod volumes;
