//! What the users of the applications record.

use meshdrive_testbed::record::Timestamp;
use serde::Serialize;

/// Unique within a run, and exact as a coordinate.
pub type EditId = u32;

pub const ROWS_PER_EDIT: usize = 20;

/// A kind of document. A run has one of each, in a directory of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Format {
    RollbackDatabase,
    WalDatabase,
    GeoPackage,
    Shapefile,
    /// Edited by vim and `sed -i`.
    EditedText,
    /// Copied off the mount, edited there, and put back by `cp`, `mv`, `install` or `rsync`.
    CopiedText,
}

impl Format {
    pub const ALL: [Self; 6] = [
        Self::RollbackDatabase,
        Self::WalDatabase,
        Self::GeoPackage,
        Self::Shapefile,
        Self::EditedText,
        Self::CopiedText,
    ];

    pub fn get_path(self) -> &'static str {
        match self {
            Self::RollbackDatabase => "rollback/survey.db",
            Self::WalDatabase => "wal/survey.db",
            Self::GeoPackage => "geopackage/survey.gpkg",
            Self::Shapefile => "shapefile/survey.shp",
            Self::EditedText => "edited/notes.txt",
            Self::CopiedText => "copied/notes.txt",
        }
    }

    /// Returns whether its programs replace the whole file, so that a conflict copy may have to keep an edit.
    pub fn is_text(self) -> bool {
        matches!(self, Self::EditedText | Self::CopiedText)
    }

    /// Returns how many rows one edit adds. Those of a database change several pages.
    pub fn count_rows_per_edit(self) -> usize {
        if self.is_text() { 1 } else { ROWS_PER_EDIT }
    }

    pub fn is_database(self) -> bool {
        matches!(self, Self::RollbackDatabase | Self::WalDatabase | Self::GeoPackage)
    }
}

/// One run of a program.
#[derive(Clone, Debug, Serialize)]
pub struct Operation {
    pub start: Timestamp,
    pub end: Timestamp,
    /// The peer whose mount the program used.
    pub peer: String,
    pub format: Format,
    pub action: Action,
}

#[derive(Clone, Debug, Serialize)]
pub enum Action {
    Edit {
        id: EditId,
        command: String,
        outcome: Outcome,
    },
    Read(ReadResult),
    /// The user restored a text that their own program had removed at the operation's start, and not written again.
    Restoration,
}

/// What a program reported of its save.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub enum Outcome {
    Confirmed,
    /// Committed with a setting under which SQLite itself may lose the commit in a crash.
    Unsynced,
    Failed(String),
}

#[derive(Clone, Debug, Serialize)]
pub enum ReadResult {
    /// The document is intact, and has these edits in this order, each with its number of consecutive rows.
    Edits(Vec<(EditId, usize)>),
    /// The file does not exist. vim, `install` and `cp -f` remove it before they write it again, and may fail in between.
    Missing,
    Corrupt(String),
    Failed(String),
}
