//! One version of one path.

mod extended_attributes;
mod provenance;

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::ToSchema;

pub use self::extended_attributes::{ExtendedAttributeError, ExtendedAttributes, MAX_EXTENDED_ATTRIBUTE_BYTES};
pub use self::provenance::Provenance;
use crate::ancestry::Ancestry;
use crate::codec::{encode, hash_value};
use crate::conflicts::Conflict;
use crate::content::Content;
use crate::encryption::{DecryptionError, SecretKey};
use crate::ids::{DirectoryId, DriveId, FileKey, KeyVersion, LeaseEpoch, PeerId, RequestId, TransactionId, Version};
use crate::lineage::Lineage;

/// The unit of [`Entry::block_count`].
pub const QUOTA_BLOCK_BYTES: u64 = 4096;
/// The permission bits of a new directory.
pub const DEFAULT_DIRECTORY_MODE: u32 = 0o755;

/// What a path is in one version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EntryKind {
    /// A file.
    File,
    /// A directory, whose ID is [`Entry::directory_id`].
    Directory,
    /// The path was deleted or moved away.
    Tombstone,
}

/// One version of one path.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// Rises by 1 with each entry of the log.
    pub version: Version,
    /// What the path is.
    pub kind: EntryKind,
    /// The write that made this version.
    pub request_id: RequestId,
    /// The peer whose client saved this version.
    pub author: PeerId,
    /// The lease epoch under which it was saved.
    pub lease_epoch: LeaseEpoch,
    /// The directory that is at this path, or that was removed from it. Recreating that directory reuses the ID.
    pub directory_id: Option<DirectoryId>,
    /// The content of a file that is not empty.
    pub content: Option<Content>,
    /// The move or file set that this version is a part of.
    pub transaction: Option<Transaction>,
    /// The newest earlier version of this log that is a part of a move or file set, or 0. It may skip parts whose
    /// transactions [`Entry::transaction`] supersedes in every log.
    pub previous_part_version: Version,
    /// The directories above this version when it was saved.
    pub ancestry: Ancestry,
    /// In a volume, the size in units of [`QUOTA_BLOCK_BYTES`], rounded up. Servers sum it without a key. Elsewhere 0.
    pub block_count: u64,
    /// The name, size and content key.
    pub manifest: SealedManifest,
}

/// Returns the digest that a peer signs to let a server add a version of `file_key` in its name, under `key_version`.
pub fn compute_delegation_digest(
    drive_id: DriveId,
    file_key: FileKey,
    request_id: RequestId,
    key_version: KeyVersion,
) -> [u8; 32] {
    hash_value("delegation", &(drive_id, file_key, request_id, key_version))
}

impl Entry {
    /// Returns whether this version is a deletion, or the source of a move.
    pub fn is_tombstone(&self) -> bool {
        self.kind == EntryKind::Tombstone
    }

    /// Returns the bytes that this version counts toward the quota of its volume.
    pub fn get_quota_bytes(&self) -> u64 {
        self.block_count.saturating_mul(QUOTA_BLOCK_BYTES)
    }

    /// Returns the [`Entry::previous_part_version`] of the next version.
    pub fn get_last_part_version(&self) -> Version {
        if self.transaction.is_some() { self.version } else { self.previous_part_version }
    }

    /// Makes this successor of `base` a part of `transaction`.
    ///
    /// Saving the same file set, or renaming the same temporary name, again and again leaves one part for readers to
    /// check. Directories keep every link, by which a peer that skipped versions notices their moves.
    pub fn into_part(self, transaction: Transaction, base: Option<&Self>) -> Self {
        let file_keys: BTreeSet<FileKey> = transaction.other_parts.iter().map(|&(file_key, _)| file_key).collect();
        let is_superseded = |base: &&Self| {
            let mut earlier_parts = base.transaction.iter().flat_map(|earlier| &earlier.other_parts);
            base.directory_id.or(self.directory_id).is_none()
                && earlier_parts.all(|(file_key, _)| file_keys.contains(file_key))
        };
        let previous_part_version = base.filter(is_superseded).unwrap_or(&self).previous_part_version;
        Self { transaction: Some(transaction), previous_part_version, ..self }
    }
}

/// The encoding of [`Entry::transaction`], [`Entry::previous_part_version`], [`Entry::ancestry`] and
/// [`Entry::block_count`]. The first two variants encode like an `Option`, so records that were signed without the later
/// fields keep their hashes.
#[derive(Serialize, Deserialize)]
enum Links<T, A> {
    None,
    FirstPart(T),
    AfterPart(Version, Option<T>),
    WithAncestry(Version, Option<T>, A),
    WithBlockCount(Version, Option<T>, A, u64),
}

impl Serialize for Entry {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { version, kind, request_id, author, lease_epoch, directory_id, content, manifest, .. } = self;
        let links = match (self.previous_part_version, self.transaction.as_ref()) {
            (part_version, transaction) if self.block_count > 0 => {
                Links::WithBlockCount(part_version, transaction, &self.ancestry, self.block_count)
            }
            (part_version, transaction) if self.ancestry.get_depth() > 0 => {
                Links::WithAncestry(part_version, transaction, &self.ancestry)
            }
            (0, None) => Links::None,
            (0, Some(transaction)) => Links::FirstPart(transaction),
            (part_version, transaction) => Links::AfterPart(part_version, transaction),
        };
        (version, kind, request_id, author, lease_epoch, directory_id, content, links, manifest).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Entry {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (version, kind, request_id, author, lease_epoch, directory_id, content, links, manifest) =
            Deserialize::deserialize(deserializer)?;
        let (previous_part_version, transaction, ancestry, block_count) = match links {
            Links::None => (0, None, Ancestry::default(), 0),
            Links::FirstPart(transaction) => (0, Some(transaction), Ancestry::default(), 0),
            Links::AfterPart(part_version, transaction) => (part_version, transaction, Ancestry::default(), 0),
            Links::WithAncestry(part_version, transaction, ancestry) => (part_version, transaction, ancestry, 0),
            Links::WithBlockCount(part_version, transaction, ancestry, count) => {
                (part_version, transaction, ancestry, count)
            }
        };
        Ok(Self {
            version,
            kind,
            request_id,
            author,
            lease_epoch,
            directory_id,
            content,
            transaction,
            previous_part_version,
            ancestry,
            block_count,
            manifest,
        })
    }
}

/// Links the parts of a move or a file set.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transaction {
    /// Equal in all parts.
    pub id: TransactionId,
    /// The versions that the transaction adds to other logs. Peers publish them together with this one. In a large
    /// file set only the primary names all others, and each of those names only the primary.
    pub other_parts: Vec<(FileKey, Version)>,
}

/// A hash of the method and the body of a request.
pub type RequestFingerprint = [u8; 16];

/// Versions with one ID have the same bytes.
pub type ContentId = [u8; 16];

/// The confidential part of an entry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The name as it was spelled.
    pub name: String,
    /// Plaintext length in bytes.
    pub size: u64,
    /// The key of the root object of [`Entry::content`]. Each index page holds the keys of its children.
    pub content_key: Option<SecretKey>,
    /// The author's wall clock at the save, in nanoseconds since 1970. It is only displayed.
    pub saved_ns: i64,
    /// Modification time in nanoseconds since 1970.
    pub modified_ns: i64,
    /// Unix permission bits.
    pub mode: u32,
    /// Whether the content is the target of a symbolic link.
    pub is_symlink: bool,
    /// Distinguishes a retry of the write from another use of its idempotency key.
    #[serde(skip)]
    pub request_fingerprint: Option<RequestFingerprint>,
    /// How the writer knew which version its change rests on.
    #[serde(skip)]
    pub base: Option<BaseKind>,
    /// The author of the file that this version deletes, or replaces without a named base.
    #[serde(skip)]
    pub replaced_author: Option<PeerId>,
    /// Present if this file is a conflict copy.
    #[serde(skip)]
    pub conflict: Option<Box<Conflict>>,
    /// The history epoch, and the versions of other epochs that this one descends from.
    #[serde(skip)]
    pub lineage: Lineage,
    /// The content ID of the version whose bytes a purge or a copy has saved again. Otherwise the root gives the ID.
    #[serde(skip)]
    pub content_id: Option<ContentId>,
    /// The bytes of the previous version that an append, a patch or an edit has left as they were.
    #[serde(skip)]
    pub kept_bytes: u64,
    /// A digest of the servers' boot IDs at the save. While it is current, no failure can have lost the content.
    #[serde(skip)]
    pub boot_digest: Option<[u8; 8]>,
    /// A later version keeps them unless its write replaces them.
    #[serde(skip)]
    pub extended_attributes: ExtendedAttributes,
    /// The newest earlier version that is the tombstone of a move or a file set, or 0. The file before it may have another name.
    #[serde(skip)]
    pub last_move_version: Version,
    /// The logs that the file has come from, and earlier versions with its bytes.
    #[serde(skip)]
    pub provenance: Provenance,
    /// Whether this version is one end of a move. Moves and file sets of releases before 0.4.0 lack it.
    #[serde(skip)]
    pub move_link: Option<Box<MoveLink>>,
}

/// What a part of a transaction records about a move.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MoveLink {
    /// It is a deletion in a file set that has no copy of the deleted file.
    Deletion,
    /// It is the tombstone or the copy of a move, and this is the other one.
    Counterpart {
        /// The counterpart's log.
        file_key: FileKey,
        /// The counterpart's version.
        version: Version,
        /// The path that the counterpart's directory had, unless that is this version's directory.
        directory_path: Option<String>,
    },
}

/// An optional field of a [`Manifest`]. The list of those that are present is sealed after the other fields.
///
/// Format 2 has nothing there, and format 4 at most a bare [`RequestFingerprint`]. A list of that length is padded.
#[derive(Serialize, Deserialize)]
enum OptionalField {
    RequestFingerprint(RequestFingerprint),
    Base(BaseKind),
    ReplacedAuthor(PeerId),
    Conflict(Box<Conflict>),
    Lineage(Lineage),
    ContentId(ContentId),
    KeptBytes(u64),
    BootDigest([u8; 8]),
    ExtendedAttributes(Vec<(String, Bytes)>),
    LastMoveVersion(Version),
    Provenance(Provenance),
    MoveLink(Box<MoveLink>),
}

/// A [`Manifest`] encrypted under one version of the drive key, and bound to its file key and version.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedManifest {
    /// The drive key that opens it.
    pub key_version: KeyVersion,
    /// Random, so that each manifest has its own key and its own etag.
    pub salt: [u8; 16],
    /// The encrypted manifest.
    pub ciphertext: Bytes,
}

impl Manifest {
    /// Encrypts this manifest for `position` under `drive_key`, whose version is `key_version`. `salt` must be random.
    pub fn seal(
        &self,
        drive_key: &SecretKey,
        key_version: KeyVersion,
        position: (FileKey, Version),
        salt: [u8; 16],
    ) -> SealedManifest {
        let mut buffer = [encode(self), self.encode_optional_fields()].concat();
        drive_key.derive_key("manifest", &salt).encrypt_once(&encode(&position), &mut buffer);
        SealedManifest { key_version, salt, ciphertext: buffer.into() }
    }

    fn encode_optional_fields(&self) -> Vec<u8> {
        let fields = [
            self.request_fingerprint.map(OptionalField::RequestFingerprint),
            self.base.map(OptionalField::Base),
            self.replaced_author.map(OptionalField::ReplacedAuthor),
            self.conflict.clone().map(OptionalField::Conflict),
            (self.lineage != Lineage::default()).then(|| OptionalField::Lineage(self.lineage.clone())),
            self.content_id.map(OptionalField::ContentId),
            (self.kept_bytes > 0).then_some(OptionalField::KeptBytes(self.kept_bytes)),
            self.boot_digest.map(OptionalField::BootDigest),
            (!self.extended_attributes.is_empty())
                .then(|| OptionalField::ExtendedAttributes(self.extended_attributes.0.clone())),
            (self.last_move_version > 0).then_some(OptionalField::LastMoveVersion(self.last_move_version)),
            (self.provenance != Provenance::default()).then(|| OptionalField::Provenance(self.provenance.clone())),
            self.move_link.clone().map(OptionalField::MoveLink),
        ];
        let mut bytes = encode(&Vec::from_iter(fields.into_iter().flatten()));
        bytes.extend((bytes.len() == size_of::<RequestFingerprint>()).then_some(0));
        bytes
    }

    fn with_optional_fields(mut self, bytes: &[u8]) -> Result<Self, DecryptionError> {
        let fields = match bytes.try_into() {
            Ok(fingerprint) => vec![OptionalField::RequestFingerprint(fingerprint)],
            Err(_) if bytes.is_empty() => Vec::new(),
            Err(_) => postcard::take_from_bytes(bytes).or(Err(DecryptionError))?.0,
        };
        for field in fields {
            match field {
                OptionalField::RequestFingerprint(fingerprint) => self.request_fingerprint = Some(fingerprint),
                OptionalField::Base(base) => self.base = Some(base),
                OptionalField::ReplacedAuthor(author) => self.replaced_author = Some(author),
                OptionalField::Conflict(conflict) => self.conflict = Some(conflict),
                OptionalField::Lineage(lineage) => self.lineage = lineage,
                OptionalField::ContentId(content_id) => self.content_id = Some(content_id),
                OptionalField::KeptBytes(kept_bytes) => self.kept_bytes = kept_bytes,
                OptionalField::BootDigest(digest) => self.boot_digest = Some(digest),
                OptionalField::ExtendedAttributes(values) => self.extended_attributes.0 = values,
                OptionalField::LastMoveVersion(version) => self.last_move_version = version,
                OptionalField::Provenance(provenance) => self.provenance = provenance,
                OptionalField::MoveLink(link) => self.move_link = Some(link),
            }
        }
        Ok(self)
    }
}

impl SealedManifest {
    /// The inverse of [`Manifest::seal`].
    pub fn open(&self, drive_key: &SecretKey, position: (FileKey, Version)) -> Result<Manifest, DecryptionError> {
        let mut buffer = zeroize::Zeroizing::new(self.ciphertext.to_vec());
        drive_key.derive_key("manifest", &self.salt).decrypt(&encode(&position), &mut buffer)?;
        let (manifest, suffix) = postcard::take_from_bytes(&buffer).or(Err(DecryptionError))?;
        Manifest::with_optional_fields(manifest, suffix)
    }
}

/// How the writer of a version knew which version its change rests on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum BaseKind {
    /// The caller named it.
    Named,
    /// Everything that the front end saw fits an edit of the replaced version, or the user has never had the file.
    Inferred,
    /// The edit may rest on older content, so the replaced version was kept as a conflict copy.
    Doubtful,
}

impl BaseKind {
    /// Every kind.
    pub const ALL: [Self; 3] = [Self::Named, Self::Inferred, Self::Doubtful];

    /// Returns the name in the HTTP API.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Named => "named",
            Self::Inferred => "inferred",
            Self::Doubtful => "doubtful",
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::decode;

    fn create_successor(base: Option<&Entry>, other_names: &[u8]) -> Entry {
        let entry = Entry {
            version: base.map_or(1, |base| base.version + 1),
            kind: EntryKind::File,
            request_id: RequestId([1; 16]),
            author: PeerId(2),
            lease_epoch: 3,
            directory_id: None,
            content: None,
            transaction: None,
            previous_part_version: base.map_or(0, Entry::get_last_part_version),
            ancestry: Default::default(),
            block_count: other_names.len() as u64,
            manifest: SealedManifest::default(),
        };
        let other_parts = other_names.iter().map(|&name| (FileKey::from_bytes([name; 32]), 1)).collect();
        let transaction = Transaction { id: TransactionId([4; 16]), other_parts };
        if other_names.is_empty() { entry } else { entry.into_part(transaction, base) }
    }

    #[test]
    fn link_skips_only_transactions_that_are_superseded_in_every_log() {
        let mut base = None;
        let versions: [(&[u8], Version); 6] = [(&[], 0), (&[1], 0), (&[1, 2], 0), (&[2], 3), (&[2], 3), (&[], 5)];
        for (other_names, expected_link) in versions {
            let entry = create_successor(base.as_ref(), other_names);
            assert_eq!(entry.previous_part_version, expected_link, "version {}", entry.version);
            assert_eq!(decode(&encode(&entry)).as_ref(), Ok(&entry));
            base = Some(entry);
        }
    }

    #[test]
    fn optional_fields_of_every_length_and_of_earlier_formats_are_decoded() {
        let decode_fields = |bytes: &[u8]| Manifest::default().with_optional_fields(bytes).unwrap();
        assert_eq!(decode_fields(&[]), Manifest::default());
        assert_eq!(decode_fields(&[1; 16]), Manifest { request_fingerprint: Some([1; 16]), ..Manifest::default() });
        for name_length in 0..20 {
            let conflict = Some(Box::new(Conflict { original_name: "a".repeat(name_length), ..Conflict::default() }));
            let (base, replaced_author) = (Some(BaseKind::Doubtful), Some(PeerId(7)));
            let manifest = Manifest { base, replaced_author, conflict, ..Manifest::default() };
            assert_eq!(decode_fields(&manifest.encode_optional_fields()), manifest);
        }
    }

    #[test]
    fn manifest_opens_only_with_its_key_and_position() {
        let manifest =
            Manifest { name: "plan.dwg".into(), size: 3, request_fingerprint: Some([5; 16]), ..Manifest::default() };
        let (drive_key, file_key) = (SecretKey::generate(), FileKey::from_bytes([1; 32]));
        let sealed = manifest.seal(&drive_key, 1, (file_key, 4), [9; 16]);
        assert_eq!(sealed.open(&drive_key, (file_key, 4)), Ok(manifest));
        assert!(sealed.open(&drive_key, (file_key, 5)).is_err());
        assert!(sealed.open(&drive_key, (FileKey::from_bytes([2; 32]), 4)).is_err());
        assert!(sealed.open(&SecretKey::generate(), (file_key, 4)).is_err());
    }
}
