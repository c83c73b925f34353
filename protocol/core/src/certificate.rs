//! Proof that a slot decided a record.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::codec::hash_value;
use crate::content::Content;
use crate::epoch::EpochId;
use crate::ids::{Ballot, BootId, DriveId, PeerId, RecordHash, Signature};
use crate::record::{LogId, Record, SignedRecord, compute_writer_digest};
use crate::roster::Roster;
use crate::signing::Signer;

/// Identifies one catch-up of one acceptor in one shard and generation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation {
    /// Above the counter on the acceptor's disk.
    pub counter: u32,
    /// Random, because an old disk repeats counters.
    pub nonce: u32,
}

/// The highest known incarnation of each acceptor, in the order of [`crate::roster::AcceptorSet::acceptors`].
pub type IncarnationVector = Vec<Incarnation>;

/// One acceptor's signed vote.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedVote {
    /// The acceptor.
    pub acceptor: PeerId,
    /// Its incarnation vector when it voted.
    pub incarnations: IncarnationVector,
    /// Signature of [`compute_vote_digest`].
    pub signature: Signature,
}

/// Returns the digest that an acceptor signs as its vote for `record`, whose roster version `roster` includes.
///
/// The branches of the roster log may give one generation to different epochs, and one roster version to different
/// keys. So a vote in a file's log also signs the epoch of `ballot`, and the roster record that `record` names.
pub fn compute_vote_digest(
    roster: &Roster,
    record: &Record,
    record_hash: RecordHash,
    ballot: Ballot,
    incarnations: &[Incarnation],
) -> [u8; 32] {
    if record.log == LogId::Roster {
        return compute_unbound_vote_digest(roster.drive_id, record_hash, ballot, incarnations);
    }
    let branch = (roster.get_vote_epoch(record.log, ballot.generation), roster.get_record_id(record.roster_version));
    hash_value("vote on branch", &(branch, roster.drive_id, record_hash, ballot, incarnations))
}

/// Returns the digest of a vote in the roster log, and of every vote from before storage format 5.
pub fn compute_unbound_vote_digest(
    drive_id: DriveId,
    record_hash: RecordHash,
    ballot: Ballot,
    incarnations: &[Incarnation],
) -> [u8; 32] {
    hash_value("vote", &(drive_id, record_hash, ballot, incarnations))
}

/// A record with a quorum's votes at one ballot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertifiedRecord {
    /// The decided record.
    pub signed: SignedRecord,
    /// The ballot of all `votes`.
    pub ballot: Ballot,
    /// The certificate.
    pub votes: Vec<SignedVote>,
}

/// Why a record or its certificate is not accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VerificationError {
    /// Verification may succeed after a roster update.
    #[error("the record names a roster version or generation that this peer does not have")]
    RosterTooOld,
    /// The signer is unknown, or did not sign these bytes.
    #[error("the signature of peer {0} is invalid")]
    InvalidSignature(PeerId),
    /// Votes are missing, repeated, superseded or from other peers than the acceptors.
    #[error("the votes are not a quorum of the shard's acceptors")]
    NoQuorum,
}

fn verify_signature(
    roster: &Roster,
    verifier: &dyn Signer,
    peer: PeerId,
    digest: &[u8; 32],
    signature: &Signature,
) -> Result<(), VerificationError> {
    let is_valid = roster.get_peer(peer).is_some_and(|peer| verifier.verify(&peer.public_key, digest, signature));
    is_valid.then_some(()).ok_or(VerificationError::InvalidSignature(peer))
}

impl SignedRecord {
    /// Checks the writer's signature and returns the record's hash.
    pub fn verify(&self, roster: &Roster, verifier: &dyn Signer) -> Result<RecordHash, VerificationError> {
        self.verify_with_hash(self.compute_hash(), roster, verifier)
    }

    fn verify_with_hash(
        &self,
        record_hash: RecordHash,
        roster: &Roster,
        verifier: &dyn Signer,
    ) -> Result<RecordHash, VerificationError> {
        if roster.version < self.roster_version {
            return Err(VerificationError::RosterTooOld);
        }
        let digest = compute_writer_digest(roster.drive_id, record_hash);
        verify_signature(roster, verifier, self.writer, &digest, &self.signature).map(|()| record_hash)
    }
}

impl CertifiedRecord {
    /// Returns the epoch of the certificate, provided that it is valid under `roster`.
    pub fn get_epoch(&self, roster: &Roster) -> EpochId {
        roster.get_ballot_epoch(roster.get_log_shard(self.log), self.ballot)
    }

    /// Gives each voter among the holders of `content` the boot ID under which it voted, if this record adds `content`.
    ///
    /// That is the one that the ballot's generation names, unless the voter has restarted and must confirm anyway.
    pub fn resolve_holders(&self, content: &mut Content, roster: &Roster) {
        let is_added = self.list_new_entries().iter().any(|entry| entry.content.as_ref() == Some(content));
        let set = roster.get_acceptor_set(roster.get_log_shard(self.log), self.ballot.generation).filter(|_| is_added);
        for holder in content.holders.iter_mut().filter(|holder| holder.boot_id == BootId::NULL) {
            if self.votes.iter().any(|vote| vote.acceptor == holder.peer) {
                holder.boot_id = set.and_then(|set| set.get_boot_id(holder.peer)).unwrap_or(BootId::NULL);
            }
        }
    }

    /// Checks the writer's signature and the certificate, and returns the record's hash.
    pub fn verify(&self, roster: &Roster, verifier: &dyn Signer) -> Result<RecordHash, VerificationError> {
        self.verify_with_hash(self.compute_hash(), roster, verifier)
    }

    /// Like [`Self::verify`], for a record whose hash the caller has computed from an abridged body.
    pub fn verify_with_hash(
        &self,
        record_hash: RecordHash,
        roster: &Roster,
        verifier: &dyn Signer,
    ) -> Result<RecordHash, VerificationError> {
        self.signed.verify_with_hash(record_hash, roster, verifier)?;
        let acceptor_set = roster
            .get_acceptor_set(roster.get_log_shard(self.log), self.ballot.generation)
            .ok_or(VerificationError::RosterTooOld)?;
        let may_be_unbound = self.log != LogId::Roster && self.get_epoch(roster) == EpochId::INITIAL;
        let (mut voter_indexes, mut is_unbound) = (BTreeSet::new(), false);
        for vote in &self.votes {
            let index = acceptor_set.find_index(vote.acceptor).ok_or(VerificationError::NoQuorum)?;
            let is_superseded =
                self.votes.iter().any(|other| other.incarnations.get(index) > vote.incarnations.get(index));
            if is_superseded || !voter_indexes.insert(index) {
                return Err(VerificationError::NoQuorum);
            }
            let verify_vote = |is_unbound| {
                let digest = match is_unbound {
                    true => compute_unbound_vote_digest(roster.drive_id, record_hash, self.ballot, &vote.incarnations),
                    false => compute_vote_digest(roster, self, record_hash, self.ballot, &vote.incarnations),
                };
                verify_signature(roster, verifier, vote.acceptor, &digest, &vote.signature)
            };
            if let Err(error) = verify_vote(is_unbound) {
                // The first vote shows the digest of all.
                is_unbound = may_be_unbound && voter_indexes.len() == 1 && verify_vote(true).is_ok();
                is_unbound.then_some(()).ok_or(error)?;
            }
        }
        (voter_indexes.len() >= acceptor_set.get_certificate_size(self.log, self.ballot))
            .then_some(record_hash)
            .ok_or(VerificationError::NoQuorum)
    }
}

impl std::ops::Deref for CertifiedRecord {
    type Target = Record;

    fn deref(&self) -> &Record {
        &self.signed
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{decode, decode_request, encode};

    #[test]
    fn fuzz_certified_record() {
        bolero::check!().for_each(|bytes: &[u8]| {
            if let Ok(record) = decode_request::<CertifiedRecord>(bytes) {
                assert_eq!(decode(&encode(&record)), Ok(record));
            }
        });
    }
}
