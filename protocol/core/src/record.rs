//! The records that logs decide.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::codec::{hash_value, truncate_hash};
use crate::entry::Entry;
use crate::ids::{
    DriveId, FileKey, KeyVersion, LeaseEpoch, PeerId, RecordHash, RequestId, RosterVersion, ShardId, Signature, Slot,
    Version,
};
use crate::signing::Signer;

/// Names one log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum LogId {
    /// The history of one path.
    File(FileKey),
    /// A shard's cutover records.
    Control(ShardId),
    /// The roster's changes.
    Roster,
}

/// An explicit lease. Each acceptor times its expiry on its own monotonic clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    /// The peer that acquired it.
    pub holder: PeerId,
    /// Lifetime after the acquisition and after each renewal.
    pub ttl_ms: u32,
}

/// Ends the retention period of a log's oldest versions, for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Expiry {
    /// This version and all earlier ones have expired. It is below the newest version.
    pub version: Version,
    /// The server that has signed [`compute_expiry_digest`], besides the writer of the record that raised `version`.
    pub witness: PeerId,
}

/// Returns the digest that a server signs once `version` of `file_key` has been superseded for the retention period.
pub fn compute_expiry_digest(drive_id: DriveId, file_key: FileKey, version: Version) -> [u8; 32] {
    hash_value("expiry", &(drive_id, file_key, version))
}

/// The most parent intents between a parent intent's outcome and the plain record that determines it, itself included.
pub const MAX_INTENT_DEPTH: u8 = 32;

/// The most [`Record::prerequisites`] of one record.
pub const MAX_PREREQUISITES: usize = 12;

/// Names an intent or a guard that was proposed together with its primary record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prerequisite {
    /// Its log.
    pub file_key: FileKey,
    /// Its slot.
    pub slot: Slot,
    /// Its [`Record::request_id`]. The guard of a later call may name the same primary slot.
    pub request_id: RequestId,
}

/// Names the entry that creates the directory of a parent intent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ParentLink {
    entry_hash: [u8; 32],
    /// 1 if a plain record has that entry, and otherwise 1 more than in that intent. It rules out cycles.
    pub depth: u8,
}

impl ParentLink {
    /// Names `entry`, whose record has `entry_link` if it is a parent intent.
    pub fn new(entry: &Entry, entry_link: Option<Self>) -> Self {
        let depth = entry_link.map_or(1, |link| link.depth.saturating_add(1));
        Self { entry_hash: hash_value("parent entry", entry), depth }
    }

    fn is_naming(self, entry: &Entry) -> bool {
        self.entry_hash == Self::new(entry, None).entry_hash
    }
}

impl RequestId {
    /// Returns the ID of this request's parent intent. An aborted intent must not answer for the request itself.
    pub fn derive_intent_id(self) -> Self {
        Self(truncate_hash(hash_value("intent", &self)))
    }
}

/// A version that takes effect only if `primary_slot` of `primary` decides a part of the same transaction or, for a
/// parent intent, the entry that creates its directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Intent {
    /// The log that decides the transaction.
    pub primary: FileKey,
    /// The deciding slot.
    pub primary_slot: Slot,
    /// The next version of this log if the transaction commits.
    pub entry: Entry,
    /// Present exactly in a [`RecordKind::ParentIntent`].
    #[serde(skip)]
    pub parent: Option<ParentLink>,
}

fn serialize_parent_intent<S: Serializer>(intent: &Intent, serializer: S) -> Result<S::Ok, S::Error> {
    let link = intent.parent.ok_or_else(|| serde::ser::Error::custom("a parent intent needs a link"))?;
    (intent, link).serialize(serializer)
}

fn deserialize_parent_intent<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Box<Intent>, D::Error> {
    let (intent, link) = Deserialize::deserialize(deserializer)?;
    Ok(Box::new(Intent { parent: Some(link), ..intent }))
}

impl Intent {
    /// Returns the intent of `primary_record` if that has the entry which this one names. Both have the same outcome.
    pub fn find_parent_intent<'a>(&self, primary_record: &'a Record) -> Option<&'a Self> {
        let (link, parent) = self.parent.zip(primary_record.get_parent_intent())?;
        let is_above = parent.parent.is_some_and(|parent_link| parent_link.depth < link.depth);
        (primary_record.slot == self.primary_slot && is_above && link.is_naming(&parent.entry)).then_some(parent)
    }

    /// Returns whether `primary_record`, decided in the primary log, proves that the transaction committed.
    ///
    /// `false` proves an abort only if `primary_record` is at `primary_slot`, and [`Self::find_parent_intent`] finds none.
    pub fn is_committed_by(&self, primary_record: &Record) -> bool {
        if let Some(link) = self.parent {
            return primary_record.entry.as_ref().is_some_and(|entry| link.is_naming(entry));
        }
        let get_id = |entry: &Entry| entry.transaction.as_ref().map(|transaction| transaction.id);
        primary_record.entry.as_ref().and_then(get_id).is_some_and(|id| Some(id) == get_id(&self.entry))
    }
}

/// What a record does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecordKind {
    /// Adds [`Record::entry`] as a new version: a file, a directory or a tombstone.
    Write {
        /// Consecutive versions just before [`Record::entry`] that the same slot adds, oldest first.
        batched: Vec<Entry>,
    },
    /// Starts an explicit lease.
    Acquire,
    /// Ends an explicit lease.
    Release,
    /// Prepares a part of a move or file set. The next record settles it: it builds on [`Intent::entry`] if the
    /// transaction committed, and on [`Record::entry`] if not.
    Intent(Box<Intent>),
    /// Fills a slot.
    Noop,
    /// A cutover in a control log, or a change in the roster log.
    Control(Bytes),
    /// Like [`Self::Intent`], for a version in a directory whose creation is not decided yet.
    #[serde(serialize_with = "serialize_parent_intent", deserialize_with = "deserialize_parent_intent")]
    ParentIntent(Box<Intent>),
    /// Like [`Self::Intent`] without a version: the next record follows only when this slot of another log is decided.
    /// So that slot is decided while this log keeps its version and its lease.
    Guard(FileKey, Slot),
}

/// The value of one slot. It repeats the log's whole state, so a head is useful without its predecessors.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    /// The log.
    pub log: LogId,
    /// Position in the log.
    pub slot: Slot,
    /// Hash of the record at `slot - 1`.
    pub previous_hash: RecordHash,
    /// What the record does.
    pub kind: RecordKind,
    /// The newest version of the path after this record.
    pub entry: Option<Entry>,
    /// The lease epoch after this record.
    pub lease_epoch: LeaseEpoch,
    /// The explicit lease after this record.
    pub lease: Option<Lease>,
    /// The expired versions after this record. Only a no-op changes it.
    pub expiry: Option<Expiry>,
    /// Who may attest the path through this log.
    pub link: LinkState,
    /// The intents and guards that were proposed together with this primary record, all in its directory.
    /// It is decided only if each of them is. See [`Record::is_prerequisite_of`].
    pub prerequisites: Vec<Prerequisite>,
    /// The roster against which role, signature and receipts are checked.
    pub roster_version: RosterVersion,
    /// The newest key version in that roster.
    pub key_version: KeyVersion,
    /// Identifies the call, so that a retry finds its first result.
    pub request_id: RequestId,
    /// The peer that signs the record.
    pub writer: PeerId,
}

/// The encoding of [`Record::lease`], [`Record::expiry`], [`Record::link`] and [`Record::prerequisites`]. The first two
/// variants encode like an `Option`, so records that were signed without the later fields keep their hashes.
#[derive(Serialize, Deserialize)]
enum LeaseAndExpiry<L, P> {
    None,
    Lease(Lease),
    Expiry(Expiry, Option<Lease>),
    Link(L, Option<Expiry>, Option<Lease>),
    Prerequisites(P, L, Option<Expiry>, Option<Lease>),
}

impl Serialize for Record {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { log, slot, previous_hash, kind, entry, lease_epoch, roster_version, key_version, .. } = self;
        let lease_and_expiry = match (self.expiry, self.lease) {
            (expiry, lease) if !self.prerequisites.is_empty() => {
                LeaseAndExpiry::Prerequisites(&self.prerequisites, &self.link, expiry, lease)
            }
            (expiry, lease) if self.link != LinkState::default() => LeaseAndExpiry::Link(&self.link, expiry, lease),
            (None, None) => LeaseAndExpiry::None,
            (None, Some(lease)) => LeaseAndExpiry::Lease(lease),
            (Some(expiry), lease) => LeaseAndExpiry::Expiry(expiry, lease),
        };
        let origin = (roster_version, key_version, self.request_id, self.writer);
        (log, slot, previous_hash, kind, entry, lease_epoch, lease_and_expiry, origin).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Record {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (log, slot, previous_hash, kind, entry, lease_epoch, lease_and_expiry, origin) =
            Deserialize::deserialize(deserializer)?;
        let (roster_version, key_version, request_id, writer) = origin;
        let (prerequisites, link, expiry, lease) = match lease_and_expiry {
            LeaseAndExpiry::None => Default::default(),
            LeaseAndExpiry::Lease(lease) => (Vec::new(), LinkState::default(), None, Some(lease)),
            LeaseAndExpiry::Expiry(expiry, lease) => (Vec::new(), LinkState::default(), Some(expiry), lease),
            LeaseAndExpiry::Link(link, expiry, lease) => (Vec::new(), link, expiry, lease),
            LeaseAndExpiry::Prerequisites(prerequisites, link, expiry, lease) => (prerequisites, link, expiry, lease),
        };
        Ok(Self {
            log,
            slot,
            previous_hash,
            kind,
            entry,
            lease_epoch,
            lease,
            expiry,
            link,
            prerequisites,
            roster_version,
            key_version,
            request_id,
            writer,
        })
    }
}

/// The domain of [`Record::compute_hash`].
pub const RECORD_HASH_DOMAIN: &str = "record";

impl Record {
    /// Returns the hash that votes and the next record name.
    pub fn compute_hash(&self) -> RecordHash {
        RecordHash(hash_value(RECORD_HASH_DOMAIN, self))
    }

    /// Returns the version of [`Record::entry`].
    pub fn get_version(&self) -> Version {
        self.entry.as_ref().map_or(0, |entry| entry.version)
    }

    /// Returns the newest expired version, or 0.
    pub fn get_expired_version(&self) -> Version {
        self.expiry.map_or(0, |expiry| expiry.version)
    }

    /// Returns the key of the log if it is a file log.
    pub fn get_file_key(&self) -> Option<FileKey> {
        match self.log {
            LogId::File(file_key) => Some(file_key),
            LogId::Control(_) | LogId::Roster => None,
        }
    }

    /// Returns the intent if this record is one.
    pub fn get_intent(&self) -> Option<&Intent> {
        match &self.kind {
            RecordKind::Intent(intent) | RecordKind::ParentIntent(intent) => Some(intent),
            _ => None,
        }
    }

    /// Returns the intent if this record is a parent intent.
    pub fn get_parent_intent(&self) -> Option<&Intent> {
        self.get_intent().filter(|intent| intent.parent.is_some())
    }

    /// Returns the intent if it answers for the request of its entry once it takes effect, as each parent intent does.
    pub fn get_request_intent(&self) -> Option<&Intent> {
        self.get_intent().filter(|intent| intent.entry.request_id != self.request_id)
    }

    /// Returns the slot of another log that is decided before the successor of this intent or guard.
    pub fn get_primary_position(&self) -> Option<(FileKey, Slot)> {
        match self.kind {
            RecordKind::Guard(primary, primary_slot) => Some((primary, primary_slot)),
            _ => self.get_intent().map(|intent| (intent.primary, intent.primary_slot)),
        }
    }

    /// Returns whether this is the intent or the guard that `primary` expects in this slot.
    pub fn is_prerequisite_of(&self, primary: &Record) -> bool {
        let Self { slot, request_id, .. } = *self;
        self.get_file_key()
            .is_some_and(|file_key| primary.prerequisites.contains(&Prerequisite { file_key, slot, request_id }))
            && self.get_primary_position() == primary.get_file_key().zip(Some(primary.slot))
            && self.get_intent().is_none_or(|intent| intent.is_committed_by(primary))
    }

    /// Returns the entries that first appear in this record, oldest first. Their contents need receipts.
    pub fn list_new_entries(&self) -> Vec<&Entry> {
        match &self.kind {
            RecordKind::Write { batched } => batched.iter().chain(&self.entry).collect(),
            RecordKind::Intent(intent) | RecordKind::ParentIntent(intent) => vec![&intent.entry],
            _ => Vec::new(),
        }
    }

    /// Signs this record as its writer.
    pub fn sign(self, drive_id: DriveId, signer: &dyn Signer) -> SignedRecord {
        let signature = signer.sign(&compute_writer_digest(drive_id, self.compute_hash()));
        SignedRecord { record: self, signature }
    }
}

/// Returns the digest that the writer of the record with `record_hash` signs.
pub fn compute_writer_digest(drive_id: DriveId, record_hash: RecordHash) -> [u8; 32] {
    hash_value("writer", &(drive_id, record_hash))
}

/// A record with its writer's signature.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedRecord {
    /// The record.
    pub record: Record,
    /// Signature of [`compute_writer_digest`].
    pub signature: Signature,
}

impl std::ops::Deref for SignedRecord {
    type Target = Record;

    fn deref(&self) -> &Record {
        &self.record
    }
}

/// The shards whose acceptors may attest a link.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Grants {
    /// At most [`crate::link::MAX_LISTED_GRANTS`].
    Shards(BTreeSet<ShardId>),
    /// Every hash shard.
    All,
}

impl Default for Grants {
    fn default() -> Self {
        Self::Shards(BTreeSet::new())
    }
}

/// The link of a record's directory, or of the one that its parent intent creates. It is empty in a log that never had one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkState {
    /// They last until the link ends.
    pub grants: Grants,
    /// Claims of lower slots are refuted. It never falls, and exceeds the record's own slot exactly if that is closing.
    pub min_claim_slot: Slot,
}
