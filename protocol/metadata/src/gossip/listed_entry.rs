//! One name in a listing.

use meshdrive_core::entry::Entry;
use meshdrive_core::ids::FileKey;
use meshdrive_core::record::Lease;

/// One name in a directory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ListedEntry {
    /// The name's log.
    pub file_key: FileKey,
    /// The visible version.
    pub entry: Entry,
    /// `false` if no version passes the visibility filter. Then `entry` is the newest one, of any kind, and only its
    /// name counts.
    pub is_available: bool,
    /// The explicit lease in the newest record. It may have expired.
    pub lease: Option<Lease>,
}
