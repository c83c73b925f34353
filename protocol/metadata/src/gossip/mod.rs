//! Spreads certified records to every peer, and decides which version of a file a peer may show.
//!
//! A server holds every head: pushes deliver them, and anti-entropy repairs what pushes miss. At a slow site it
//! knows every slot, and fetches the records that the site uses. A laptop holds the heads that it has used,
//! and asks its servers for others. On both, [`MetadataReader`] passes each read, listing and event through
//! the visibility filter. docs/design/gossip.md describes the protocols.

mod access;
mod change_feed;
mod checkpoints;
mod context;
mod directory_use;
mod dissemination;
mod drive_queries;
mod eviction;
mod floors;
mod founding;
mod head_hints;
mod hedging;
mod horizon;
mod laptop;
mod listed_entry;
mod listing;
mod liveness;
mod messages;
mod metadata_reader;
mod metrics;
mod outcomes;
mod past_parts;
mod pinned_reads;
mod policy;
mod proposals;
mod reported_usage;
mod scopes;
mod server;
mod skipped_versions;
mod source;
mod topology;
mod undo;
mod view;
mod visibility_filter;
mod volume_roots;
mod volume_usage;
mod watermarks;

pub use self::eviction::Eviction;
pub use self::listed_entry::ListedEntry;
pub(crate) use self::listing::EntryPage;
pub use self::listing::ListingCursor;
pub use self::liveness::ServerLiveness;
pub use self::metadata_reader::MetadataReader;
pub use self::policy::{ReadError, ReadPolicy, Visibility};
pub(crate) use self::view::ChangedLog;

/// The name in the version of a directory's move log that marks it as replaced. The other versions have an empty name.
pub(crate) const REPLACEMENT_MARKER_NAME: &str = "replaced";
