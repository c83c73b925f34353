//! The identifiers by which clients name a file and a version. They are serialized as the text of the HTTP API.

use std::fmt;
use std::str::FromStr;

use hex::FromHex;
use serde::{Deserialize, Serialize};
use utoipa::openapi::{RefOr, Schema};
use utoipa::{PartialSchema, ToSchema};

use crate::epoch::EpochId;
use crate::ids::{DirectoryId, FileKey, NameHash, Slot, Version};
use crate::interface::DriveError;
use crate::lineage::Ancestor;

/// Identifies one version of a file. Its text is opaque to programs, and includes the quotes.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "String", into = "String")]
pub struct Etag {
    version: Version,
    salt: [u8; 8],
    epoch: EpochId,
}

impl Etag {
    /// The etag of the root directory, which has no version. Its text is empty.
    pub const NONE: Self = Self::new(0, [0; 8]);
    /// Matches no version. It stands for any text that the drive has not issued.
    pub const UNMATCHED: Self = Self::new(0, [0xff; 8]);

    /// Returns the etag of `version`, whose manifest's salt begins with `salt`.
    pub const fn new(version: Version, salt: [u8; 8]) -> Self {
        Self { version, salt, epoch: EpochId::INITIAL }
    }

    /// Returns this etag for a version that was saved in the history epoch `epoch`.
    pub const fn with_epoch(self, epoch: EpochId) -> Self {
        Self { epoch, ..self }
    }

    /// Returns the history epoch in which the version was saved. Within one, a file's higher version descends from a lower.
    pub fn get_epoch(self) -> EpochId {
        self.epoch
    }

    /// Returns whether a write with the etag `base` may replace this version: it is that version, or only repetitions
    /// of a `.shp` have followed it. Those keep the first bytes of its salt.
    pub fn accepts_base(self, base: Self) -> bool {
        self.salt == base.salt && self.version >= base.version
    }

    /// Returns the version number, or 0 for [`Self::NONE`] and [`Self::UNMATCHED`].
    pub fn get_version(self) -> Version {
        self.version
    }
}

/// Never fails: HTTP requires that an unknown etag fails its precondition, and not the request's validation.
impl From<&str> for Etag {
    fn from(text: &str) -> Self {
        let parse_fields = || {
            let (version, salt) = text.strip_prefix('"')?.strip_suffix('"')?.split_once('-')?;
            let (salt, epoch) = salt.split_once('-').unwrap_or((salt, "0"));
            Some(Self::new(version.parse().ok()?, FromHex::from_hex(salt).ok()?).with_epoch(epoch.parse().ok()?))
        };
        if text.is_empty() { Self::NONE } else { parse_fields().unwrap_or(Self::UNMATCHED) }
    }
}

impl From<String> for Etag {
    fn from(text: String) -> Self {
        text.as_str().into()
    }
}

impl fmt::Display for Etag {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::NONE => Ok(()),
            Self { version, salt, epoch: EpochId::INITIAL } => write!(formatter, "\"{version}-{}\"", hex::encode(salt)),
            Self { version, salt, epoch } => write!(formatter, "\"{version}-{}-{epoch}\"", hex::encode(salt)),
        }
    }
}

impl From<Etag> for Ancestor {
    fn from(Etag { version, salt, epoch }: Etag) -> Self {
        Self { epoch, version, salt }
    }
}

impl From<Ancestor> for Etag {
    fn from(Ancestor { epoch, version, salt }: Ancestor) -> Self {
        Self { version, salt, epoch }
    }
}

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

macro_rules! implement_text_conversions {
    ($($name:ident),*) => {$(
        impl From<$name> for String {
            fn from(value: $name) -> Self {
                value.to_string()
            }
        }

        impl PartialSchema for $name {
fn schema() -> RefOr<Schema> { String::schema() }
}

impl ToSchema for $name {}

impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{}({self})", stringify!($name))
            }
        }
    )*};
}

implement_text_conversions!(Etag, FileId, TreeMark);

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
