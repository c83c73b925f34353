//! The identifier by which clients name a version.

use std::fmt;

use hex::FromHex;
use serde::{Deserialize, Serialize};

use crate::epoch::EpochId;
use crate::ids::{Version, implement_text_conversions};

/// Identifies one version of a file. Its text is opaque to programs, and includes the quotes.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "String", into = "String")]
pub struct Etag {
    pub(crate) version: Version,
    pub(crate) salt: [u8; 8],
    pub(crate) epoch: EpochId,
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

implement_text_conversions!(Etag);
