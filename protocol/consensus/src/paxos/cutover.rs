//! The key cutover: which records under a superseded drive key may still be decided.
//!
//! A vote under the old key may be part of a quorum that nobody has seen, so it cannot simply be dropped. Nor may it be
//! completed at any later time. So each shard agrees once, in its control log, on a list of such votes.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::codec::{decode, encode};
use meshdrive_core::ids::{FileKey, Generation, KeyVersion, RecordHash, ShardId, Slot};
use meshdrive_core::record::{LogId, Record, RecordKind};
use meshdrive_core::roster::Roster;
use serde::{Deserialize, Serialize};

use crate::paxos::logs::{Logs, get_record};
use crate::paxos::messages::{AwaitCutover, Rejection, Vote, require};

/// Names a record and never a ballot, since completing the slot gives the same record a new ballot.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ListedRecord {
    pub file_key: FileKey,
    pub slot: Slot,
    hash: RecordHash,
    pub key_version: KeyVersion,
}

impl ListedRecord {
    pub fn from_record(record: &Record) -> Option<Self> {
        let Record { slot, key_version, .. } = *record;
        Some(Self { file_key: record.get_file_key()?, slot, hash: record.compute_hash(), key_version })
    }
}

/// The body of each record of a control log: the result of all cutovers and seals so far.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cutover {
    /// The list is final for every lower key version.
    pub key_version: KeyVersion,
    /// A record leaves the list only after a quorum has a head at or after its slot.
    pub listed: BTreeSet<ListedRecord>,
    /// No fast vote of a lower generation counts. Every slot that such votes may have decided has a head at a quorum.
    pub sealed_count: Generation,
}

impl Cutover {
    /// Returns the state of the control log with this `head`.
    pub fn from_head(head: Option<&Record>) -> Self {
        head.and_then(Self::from_record).unwrap_or(Self { key_version: 1, listed: BTreeSet::new(), sealed_count: 0 })
    }

    fn from_record(record: &Record) -> Option<Self> {
        let RecordKind::Control(body) = &record.kind else { return None };
        // Releases before 0.3.0 had no seals.
        decode(body)
            .or_else(|_| decode(body).map(|(key_version, listed)| Self { key_version, listed, sealed_count: 0 }))
            .ok()
    }

    pub fn is_sealed(&self, generation: Generation) -> bool {
        generation < self.sealed_count
    }

    /// Returns whether `vote` is a fast one that a seal excludes.
    pub fn excludes_vote(&self, vote: &Vote) -> bool {
        vote.ballot.is_fast() && self.is_sealed(vote.ballot.generation)
    }

    pub fn to_bytes(&self) -> Bytes {
        encode(self).into()
    }

    /// Checks that `record` repeats the cutover of `head`, lists votes only for key versions that had no list, or is
    /// an acceptor's seal of a later generation.
    pub fn check_successor(record: &Record, head: Option<&Record>, roster: &Roster) -> Result<(), Rejection> {
        let previous = Self::from_head(head);
        let is_valid = Self::from_record(record).is_some_and(|next| {
            let new_versions = previous.key_version..next.key_version;
            let is_extension = !new_versions.is_empty()
                && next.key_version <= roster.key_version
                && next.listed.difference(&previous.listed).all(|added| new_versions.contains(&added.key_version));
            let sealed_set = (next.sealed_count.checked_sub(1).filter(|_| next.sealed_count > previous.sealed_count))
                .and_then(|generation| roster.get_acceptor_set(roster.get_log_shard(record.log), generation));
            let is_seal = sealed_set.is_some_and(|set| set.acceptors.contains(&record.writer));
            match next.sealed_count == previous.sealed_count {
                true => is_extension || next == previous,
                false => is_seal && Self { sealed_count: previous.sealed_count, ..next } == previous,
            }
        });
        require!(
            is_valid && record.entry.is_none() && record.lease.is_none(),
            "slot {} does not extend the cutover to key version {}",
            record.slot,
            previous.key_version
        );
        Ok(())
    }
}

impl Logs {
    pub fn get_cutover(&self, shard: ShardId) -> Cutover {
        Cutover::from_head(get_record(&self.get_head(LogId::Control(shard))))
    }

    pub fn is_slot_decided(&self, listed: &ListedRecord) -> bool {
        self.get_head_slot(LogId::File(listed.file_key)) >= listed.slot
    }

    pub fn has_cutover(&self, shard: ShardId, expected: AwaitCutover) -> bool {
        let cutover = self.get_cutover(shard);
        let is_open =
            |listed: &ListedRecord| listed.key_version < expected.key_version && !self.is_slot_decided(listed);
        cutover.key_version >= expected.key_version
            && !(expected.needs_completion && cutover.listed.iter().any(is_open))
    }
}

/// Whether a record may get votes, as far as its key version is concerned.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum KeyStatus {
    /// Yes: it has the newest key, or is not in a file log.
    Current,
    /// Yes: the cutover lists it.
    Listed,
    /// Never.
    Unlisted,
    /// Not before the cutover is known.
    AwaitingCutover,
}

pub fn get_key_status(
    record: &Record,
    roster: &Roster,
    get_control_head: impl FnOnce() -> Option<Arc<CertifiedRecord>>,
) -> KeyStatus {
    let is_superseded = record.key_version < roster.key_version;
    let Some(candidate) = is_superseded.then(|| ListedRecord::from_record(record)).flatten() else {
        return KeyStatus::Current;
    };
    let cutover = Cutover::from_head(get_record(&get_control_head()));
    if cutover.key_version <= record.key_version {
        KeyStatus::AwaitingCutover
    } else if cutover.listed.contains(&candidate) {
        KeyStatus::Listed
    } else {
        KeyStatus::Unlisted
    }
}
