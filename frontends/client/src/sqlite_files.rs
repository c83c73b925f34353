//! Recognizes a SQLite database and the files beside it.

mod mismatches;
mod origins;

use std::ops::Range;

use meshdrive_core::path::DrivePath;

pub use self::mismatches::{DATABASE_HEADER_BYTES, is_mismatched_sidecar, is_other_lineage};
pub use self::origins::{SidecarOrigin, find_sidecar_origin};

/// The first bytes of a database.
pub const DATABASE_MAGIC: &[u8] = b"SQLite format 3\0";
/// The counter in the header of a database that each change of the schema increments.
pub const SCHEMA_COOKIE_RANGE: Range<u64> = 40..44;
/// The first bytes of a synced journal.
pub const JOURNAL_MAGIC: [u8; 8] = [0xd9, 0xd5, 0x05, 0xf9, 0x20, 0xa1, 0x63, 0xd7];
/// With the lowest bit set, the checksums read big-endian words.
pub const LOG_MAGIC: u32 = 0x377f_0682;
/// The second field of a log, and the first of its index.
pub const LOG_FORMAT_VERSION: u32 = 3_007_000;

/// A file that SQLite keeps beside a database.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sidecar {
    /// The rollback journal.
    Journal,
    /// The write-ahead log.
    Log,
    /// The shared index of the log.
    LogIndex,
}

impl Sidecar {
    /// Every kind.
    pub const ALL: [Self; 3] = [Self::Journal, Self::Log, Self::LogIndex];

    /// Returns what follows the database's name.
    pub fn get_suffix(self) -> &'static str {
        match self {
            Self::Journal => "-journal",
            Self::Log => "-wal",
            Self::LogIndex => "-shm",
        }
    }

    /// Returns the path of the database and the kind of sidecar, if `path` has the name of one.
    pub fn parse_path(path: &DrivePath) -> Option<(DrivePath, Self)> {
        let parse = |sidecar: Self| Some((path.as_str().strip_suffix(sidecar.get_suffix())?.parse().ok()?, sidecar));
        Self::ALL.into_iter().find_map(parse)
    }

    /// Returns `None` if the name would be too long.
    pub fn create_path(self, database_path: &DrivePath) -> Option<DrivePath> {
        format!("{database_path}{}", self.get_suffix()).parse().ok()
    }
}

/// Returns whether a file whose first 8 bytes are `prefix` can be a sidecar. A journal begins with zeros until it is synced.
pub fn has_sidecar_prefix(prefix: &[u8]) -> bool {
    prefix.iter().all(|byte| *byte == 0)
        || has_active_sidecar_prefix(prefix)
        || prefix.starts_with(&LOG_FORMAT_VERSION.to_ne_bytes())
}

/// Returns whether a file that begins with `prefix` is a journal or log that SQLite applies to the database beside it.
pub fn has_active_sidecar_prefix(prefix: &[u8]) -> bool {
    prefix.starts_with(&JOURNAL_MAGIC)
        || prefix.first_chunk().is_some_and(|magic| u32::from_be_bytes(*magic) & !1 == LOG_MAGIC)
}
