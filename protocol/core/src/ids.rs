//! Identifiers and counters.

mod signature;

use std::fmt;

use serde::{Deserialize, Serialize};

pub use self::signature::{MAX_BATCH_LENGTH, Signature};
use crate::codec::{hash_value, truncate_hash};

/// Orders the proposals of one log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ballot {
    /// The acceptors that may answer it.
    pub generation: Generation,
    /// Above every counter that the proposer has seen.
    pub counter: u64,
    /// Random, so that no two proposals share a ballot, even after a disk is rolled back.
    pub nonce: u64,
}

impl Ballot {
    /// Returns the ballot below all others of `generation`. Any writer may propose at it without a Prepare.
    pub fn get_fast(generation: Generation) -> Self {
        Self { generation, counter: 0, nonce: 0 }
    }

    /// Returns whether this is the fast ballot of its generation.
    pub fn is_fast(self) -> bool {
        self == Self::get_fast(self.generation)
    }

    /// Returns the ballot under which a catch-up or handover stores a fast vote that may be decided. It is never signed.
    pub fn to_recovered(self) -> Self {
        Self { nonce: 1, ..Self::get_fast(self.generation) }
    }
}

/// Position of a record in its log, from 1. An empty log is at slot 0.
pub type Slot = u64;
/// Version of a path, from 1. A path that was never written is at version 0.
pub type Version = u64;
/// The fencing token of a file log. It rises by 1 with each acquisition.
pub type LeaseEpoch = u64;
/// Slot of the newest record in the roster log.
pub type RosterVersion = u64;
/// Selects the drive key and each volume key, from 1. It rises by 1 with each loss of access.
pub type KeyVersion = u32;
/// Number of a shard's set of acceptors, from 0. It rises by 1 with each replacement.
pub type Generation = u32;

macro_rules! define_integer_ids {
    ($($(#[$documentation:meta])* $name:ident($integer:ty);)*) => {$(
        $(#[$documentation])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $integer);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    )*};
}

define_integer_ids! {
    /// Index of a peer in the roster. It is never reused.
    PeerId(u32);
    /// Index of a member in the roster. It is never reused.
    MemberId(u32);
    /// Index of a group of members in the roster.
    GroupId(u32);
    /// Index of a site in the roster.
    SiteId(u16);
    /// Index of a shard in the roster, or [`ShardId::ROSTER`].
    ShardId(u16);
    /// Index of a volume in the roster. It is never reused.
    VolumeId(u16);
    /// Random number that a peer draws at each start.
    BootId(u64);
}

impl ShardId {
    /// The shard that holds only the roster log.
    pub const ROSTER: Self = Self(u16::MAX);
}

macro_rules! define_byte_ids {
    ($($(#[$documentation:meta])* $name:ident($length:literal);)*) => {$(
        $(#[$documentation])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(#[serde(with = "serde_bytes")] pub [u8; $length]);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.pad(&hex::encode(self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{self:.12}")
            }
        }

        impl std::str::FromStr for $name {
            type Err = hex::FromHexError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                hex::FromHex::from_hex(text).map(Self)
            }
        }
    )*};
}

define_byte_ids! {
    /// Random identifier of a drive. Every signature covers it.
    DriveId(16);
    /// Identifier of a directory. It survives moves of the directory.
    DirectoryId(16);
    /// Keyed hash of a directory's ID and a folded name.
    NameHash(16);
    /// Keyed hash of a folded path. It matches uploads with pins without revealing the path.
    PathHash(16);
    /// Identifier of a write. No log decides one twice.
    RequestId(16);
    /// Random identifier of one attempt at a move or a file set.
    TransactionId(16);
    /// BLAKE3 hash of an encrypted chunk or index page.
    ObjectId(32);
    /// Hash of a record, without its signature.
    RecordHash(32);
    /// Ed25519 public key.
    PublicKey(32);
}

impl DirectoryId {
    /// The drive's root directory.
    pub const ROOT: Self = Self([0; 16]);
    /// A directory that no path reaches. It holds the logs of [`FileKey::for_directory_moves`] outside volumes.
    pub const INTERNAL: Self = Self([0xff; 16]);
    /// The first bytes of each ID in a volume. The [`VolumeId`] and 8 hash bytes follow.
    const VOLUME_TAG: [u8; 6] = *b"\xa7vol\x00\x01";

    /// Returns the ID of a new directory that is created as `version` of `file_key`. It is in its parent's volume.
    pub fn derive(file_key: FileKey, version: Version) -> Self {
        let hash = Self(truncate_hash(hash_value("directory id", &(file_key, version))));
        hash.add_volume_id(file_key.directory.get_volume_id())
    }

    /// Returns the ID of the root directory of `volume`.
    pub fn for_volume_root(volume: VolumeId) -> Self {
        Self::ROOT.add_volume_id(Some(volume))
    }

    /// Returns the first bytes of each ID in `volume`.
    pub fn get_volume_prefix(volume: VolumeId) -> [u8; 8] {
        std::array::from_fn(|index| Self::for_volume_root(volume).0[index])
    }

    fn add_volume_id(mut self, volume: Option<VolumeId>) -> Self {
        if let Some(VolumeId(number)) = volume {
            self.0[..6].copy_from_slice(&Self::VOLUME_TAG);
            self.0[6..8].copy_from_slice(&number.to_le_bytes());
        }
        self
    }

    /// Returns the volume that contains this directory, or whose root directory it is.
    pub fn get_volume_id(self) -> Option<VolumeId> {
        self.0.starts_with(&Self::VOLUME_TAG).then(|| VolumeId(u16::from_le_bytes([self.0[6], self.0[7]])))
    }

    /// Returns the root directory of this directory's volume, or else that of the drive.
    pub fn get_volume_root(self) -> Self {
        Self::ROOT.add_volume_id(self.get_volume_id())
    }

    /// Returns whether this is the root directory of a volume.
    pub fn is_volume_root(self) -> bool {
        self != Self::ROOT && self == self.get_volume_root()
    }

    /// Returns the directory of the internal logs that concern this one: its volume's, or else [`Self::INTERNAL`].
    pub fn get_internal_directory(self) -> Self {
        Self::INTERNAL.add_volume_id(self.get_volume_id())
    }

    /// Returns whether no path leads to this directory, because it holds internal logs.
    pub fn is_internal(self) -> bool {
        self == self.get_internal_directory()
    }

    /// Returns the number that selects a hash shard. The volume's number spreads the root and internal directories.
    pub(crate) fn get_shard_hash(self) -> u16 {
        match self.get_volume_id() {
            Some(volume) => u16::from_le_bytes([self.0[8], self.0[9]]).wrapping_add(volume.0),
            None => u16::from_le_bytes([self.0[0], self.0[1]]),
        }
    }
}

impl ObjectId {
    /// Returns the ID of the object with these stored bytes.
    pub fn compute(object: &[u8]) -> Self {
        Self(blake3::hash(object).into())
    }
}

impl RecordHash {
    /// The `previous_hash` of a log's first record.
    pub const EMPTY_LOG: Self = Self([0; 32]);
}

/// Key of the log of one name in one directory. The keys of a directory are adjacent in sort order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileKey {
    /// The parent directory, which selects the shard.
    pub directory: DirectoryId,
    /// The name within `directory`.
    pub name_hash: NameHash,
}

impl FileKey {
    /// Returns the log that gets a version with each move of `directory`.
    pub fn for_directory_moves(directory: DirectoryId) -> Self {
        Self { directory: directory.get_internal_directory(), name_hash: NameHash(directory.0) }
    }

    /// Returns whether no path leads to this log.
    pub fn is_internal(self) -> bool {
        self.directory.is_internal()
    }

    /// Returns a database key with the same sort order as `self`.
    pub fn to_bytes(self) -> [u8; 32] {
        std::array::from_fn(|index| if index < 16 { self.directory.0[index] } else { self.name_hash.0[index - 16] })
    }

    /// The inverse of [`FileKey::to_bytes`].
    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        let name_hash = NameHash(std::array::from_fn(|index| bytes[16 + index]));
        Self { directory: DirectoryId(truncate_hash(bytes)), name_hash }
    }
}

impl fmt::Display for FileKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}{}", self.directory, self.name_hash)
    }
}

/// Returns the rendezvous-hashing weight of `candidate` for `key`. The candidate with the highest weight owns the key.
pub fn compute_rendezvous_weight(key: &impl Serialize, candidate: &impl Serialize) -> u64 {
    u64::from_le_bytes(truncate_hash(hash_value("rendezvous", &(key, candidate))))
}

impl BootId {
    /// Marks a holder that has given no receipt. It counts only with its vote, or after it has confirmed.
    pub const NULL: Self = Self(0);
}

/// Implements the conversions of identifiers that are serialized as the text of their `Display`.
macro_rules! implement_text_conversions {
    ($($name:ident),*) => {$(
        impl From<$name> for String {
            fn from(value: $name) -> Self {
                value.to_string()
            }
        }

        impl utoipa::PartialSchema for $name {
            fn schema() -> utoipa::openapi::RefOr<utoipa::openapi::Schema> {
                String::schema()
            }
        }

        impl utoipa::ToSchema for $name {}

        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                write!(formatter, "{}({self})", stringify!($name))
            }
        }
    )*};
}
pub(crate) use implement_text_conversions;
