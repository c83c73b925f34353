//! The identifiers by which clients name a file and a version. They are serialized as the text of the HTTP API.

use std::fmt;
use std::str::FromStr;

use hex::FromHex;
use serde::{Deserialize, Serialize};

pub use crate::etag::Etag;
use crate::ids::{DirectoryId, FileKey, NameHash, Slot, implement_text_conversions};
use crate::interface::DriveError;

/// Identifies the history of one name in one directory. Its text begins with the ID of that directory.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct FileId(pub FileKey);

impl FileId {
    /// The file ID of the root directory, which is no entry of a directory. Its text is empty.
    pub const NONE: Self = Self(FileKey { directory: DirectoryId::ROOT, name_hash: NameHash([0; 16]) });

    /// Returns the directory that the file is an entry of.
    pub fn get_directory(self) -> DirectoryId {
        self.0.directory
    }
}

impl Default for FileId {
    fn default() -> Self {
        Self::NONE
    }
}

impl FromStr for FileId {
    type Err = DriveError;

    fn from_str(text: &str) -> Result<Self, DriveError> {
        if text.is_empty() {
            return Ok(Self::NONE);
        }
        let build_error = |_| DriveError::InvalidRequest(format!("{text:?} is not a file ID"));
        FromHex::from_hex(text).map(|bytes| Self(FileKey::from_bytes(bytes))).map_err(build_error)
    }
}

impl TryFrom<String> for FileId {
    type Error = DriveError;

    fn try_from(text: String) -> Result<Self, DriveError> {
        text.parse()
    }
}

impl fmt::Display for FileId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if *self == Self::NONE { Ok(()) } else { self.0.fmt(formatter) }
    }
}

/// A record in the log of a directory. Each write below that directory which begins afterwards names it or a later one.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct TreeMark {
    /// The log of the directory.
    pub file_key: FileKey,
    /// The slot of the record.
    pub slot: Slot,
}

impl TryFrom<String> for TreeMark {
    type Error = DriveError;

    fn try_from(text: String) -> Result<Self, DriveError> {
        let parse_parts = |(file_id, slot): (&str, &str)| {
            Some(Self { file_key: file_id.parse::<FileId>().ok()?.0, slot: slot.parse().ok()? })
        };
        let build_error = || DriveError::InvalidRequest(format!("{text:?} is not a mark from /v1/marks"));
        text.split_once('-').and_then(parse_parts).ok_or_else(build_error)
    }
}

impl fmt::Display for TreeMark {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.file_key, self.slot)
    }
}

implement_text_conversions!(FileId, TreeMark);

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::encode;

    #[test]
    fn identifiers_are_stored_as_their_text() {
        for text in ["", "\"7-0123456789abcdef\"", "\"7-0123456789abcdef-00000000000000ff\""] {
            assert_eq!(encode(&Etag::from(text)), encode(&text));
        }
        for text in [String::new(), "0f".repeat(32)] {
            assert_eq!(encode(&text.parse::<FileId>().unwrap()), encode(&text));
        }
    }

    #[test]
    fn foreign_etag_matches_no_version_and_foreign_file_id_is_rejected() {
        for text in ["\"abc\"", "\"7-01\"", "7-0123456789abcdef", "W/\"7-0123456789abcdef\""] {
            assert_eq!(Etag::from(text), Etag::UNMATCHED);
        }
        assert_eq!("0f".parse::<FileId>(), Err(DriveError::InvalidRequest("\"0f\" is not a file ID".to_owned())));
    }
}
