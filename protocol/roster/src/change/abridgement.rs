//! Records of key rotations without their grants.
//!
//! A rotation has a grant for every peer, and none is needed after the next rotation, whose key opens all earlier ones.
//! A record's hash is the root of a BLAKE3 tree. So the chaining values of the subtrees that hold only grants replace
//! those bytes, and the record keeps its hash, its signatures and its validity.

use std::ops::Range;

use blake3::hazmat::{ChainingValue, HasherExt, Mode, left_subtree_len, merge_subtrees_non_root, merge_subtrees_root};
use blake3::{CHUNK_LEN, Hasher};
use bytes::Bytes;
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::codec::{decode, encode};
use meshdrive_core::ids::RecordHash;
use meshdrive_core::record::{RECORD_HASH_DOMAIN, Record, RecordKind};
use serde::{Deserialize, Serialize};

use crate::change::RosterChange;
use crate::error::RosterError;

/// The first byte of an abridged record's body. No variant of [`RosterChange`] has this index.
const ABRIDGED_TAG: u8 = 0x7f;
/// The grants of about 50,000 peers. It bounds the work of a verification.
const MAX_OMITTED_CHUNK_COUNT: usize = 4096;
/// A key and its tag. With a fixed length, the end of a body has only one interpretation.
const SEALED_PREDECESSOR_LENGTH: usize = 48;

/// The body of an abridged record.
#[derive(Serialize, Deserialize)]
struct Abridgement {
    /// Its rotation has no grants.
    change: RosterChange,
    /// The encoded grants consist of these bytes, the omitted chunks of the hash input, and `trailing_bytes`.
    leading_bytes: Bytes,
    omitted_chunk_count: usize,
    trailing_bytes: Bytes,
    /// Of the largest subtrees within the omitted chunks, from left to right.
    chaining_values: Vec<ChainingValue>,
}

fn get_abridged_body(record: &Record) -> Option<&[u8]> {
    let RecordKind::Control(body) = &record.kind else { return None };
    body.strip_prefix(&[ABRIDGED_TAG])
}

/// Returns whether `record` is a rotation without its grants.
pub(crate) fn is_abridged(record: &Record) -> bool {
    get_abridged_body(record).is_some()
}

/// Returns the change of `record`, without grants, if it is abridged.
pub(crate) fn decode_abridged_change(record: &Record) -> Result<Option<RosterChange>, RosterError> {
    Ok(get_abridged_body(record).map(decode::<Abridgement>).transpose()?.map(|abridgement| abridgement.change))
}

/// Returns the hash that `record` has, or had before it was abridged.
pub(crate) fn compute_original_hash(record: &Record) -> Result<RecordHash, RosterError> {
    let Some(body) = get_abridged_body(record) else { return Ok(record.compute_hash()) };
    let hash = decode::<Abridgement>(body)?.compute_hash(record);
    hash.ok_or_else(|| RosterError::Invalid(format!("the abridged roster record {} is inconsistent", record.slot)))
}

/// Returns the abridged record `stored` with the grants of `whole`, if that is its original.
pub(crate) fn restore_grants(stored: &CertifiedRecord, whole: &Record) -> Option<CertifiedRecord> {
    if !is_abridged(stored) || is_abridged(whole) || compute_original_hash(stored) != Ok(whole.compute_hash()) {
        return None;
    }
    // Only the stored signatures are verified.
    let mut record = stored.clone();
    record.signed.record = whole.clone();
    Some(record)
}

/// Returns `record` without its grants, or `None` if it has none or is a recovery.
pub(crate) fn abridge_record(record: &CertifiedRecord) -> Option<CertifiedRecord> {
    let mut change = RosterChange::from_record(record).ok()??;
    let grants = Bytes::from(encode(&std::mem::take(&mut change.get_final_rotation()?.grants)));
    let (input, grants_end) = build_hash_input(record, &mut change, &grants)?;
    let grants_start = grants_end - grants.len();
    let omitted_start = grants_start.next_multiple_of(CHUNK_LEN).min(grants_end);
    let omitted_chunk_count = (grants_end - omitted_start) / CHUNK_LEN;
    let omitted = omitted_start..omitted_start + omitted_chunk_count * CHUNK_LEN;
    let mut chaining_values = Vec::new();
    hash_tree(&input, &omitted, &mut |subtree| {
        chaining_values.push(hash_subtree(&input, subtree));
        chaining_values.last().copied()
    })?;
    let abridgement = Abridgement {
        change,
        leading_bytes: grants.slice(..omitted.start - grants_start),
        omitted_chunk_count,
        trailing_bytes: grants.slice(omitted.end - grants_start..),
        chaining_values,
    };
    let mut abridged = record.clone();
    abridged.signed.record.kind = RecordKind::Control(encode(&(ABRIDGED_TAG, abridgement)).into());
    (compute_original_hash(&abridged) == Ok(record.compute_hash())).then_some(abridged)
}

impl Abridgement {
    fn compute_hash(mut self, record: &Record) -> Option<RecordHash> {
        let omitted_length =
            Some(self.omitted_chunk_count).filter(|&count| count <= MAX_OMITTED_CHUNK_COUNT)? * CHUNK_LEN;
        let grants = [&self.leading_bytes[..], &vec![0; omitted_length], &self.trailing_bytes].concat();
        let (input, grants_end) = build_hash_input(record, &mut self.change, &grants)?;
        let omitted_end = grants_end - self.trailing_bytes.len();
        let mut chaining_values = self.chaining_values.into_iter();
        let hash = hash_tree(&input, &(omitted_end - omitted_length..omitted_end), &mut |_| chaining_values.next());
        hash.filter(|_| chaining_values.len() == 0)
    }
}

/// Returns what [`Record::compute_hash`] hashes if the body of `record` is `change` with the encoded `grants`, and the
/// offset at which those end. `change` must have no grants itself.
fn build_hash_input(record: &Record, change: &mut RosterChange, grants: &[u8]) -> Option<(Vec<u8>, usize)> {
    let rotation = change.get_final_rotation()?;
    let is_valid = rotation.grants.is_empty() && rotation.sealed_predecessor.len() == SEALED_PREDECESSOR_LENGTH;
    let (rotation_length, predecessor) =
        is_valid.then(|| (encode(rotation).len(), encode(&rotation.sealed_predecessor)))?;
    let body = encode(change);
    let kind = RecordKind::Control([&body[..body.len() - rotation_length], grants, &predecessor].concat().into());
    let body_end = encode(&(RECORD_HASH_DOMAIN, record.log, record.slot, record.previous_hash, &kind)).len();
    Some((encode(&(RECORD_HASH_DOMAIN, Record { kind, ..record.clone() })), body_end - predecessor.len()))
}

/// Supplies the chaining value of the omitted subtree with the given range of the input.
type OmittedSubtrees<'a> = dyn FnMut(Range<usize>) -> Option<ChainingValue> + 'a;

/// Returns the BLAKE3 hash of `input`. Each largest subtree within `omitted` has the value from `get_omitted` instead.
fn hash_tree(input: &[u8], omitted: &Range<usize>, get_omitted: &mut OmittedSubtrees) -> Option<RecordHash> {
    if input.len() <= CHUNK_LEN {
        return Some(RecordHash(blake3::hash(input).into()));
    }
    let [left, right] = hash_children(input, 0..input.len(), omitted, get_omitted)?;
    Some(RecordHash(merge_subtrees_root(&left, &right, Mode::Hash).into()))
}

fn hash_children(
    input: &[u8],
    parent: Range<usize>,
    omitted: &Range<usize>,
    get_omitted: &mut OmittedSubtrees,
) -> Option<[ChainingValue; 2]> {
    let mut hash_child = |child: Range<usize>| {
        if omitted.start <= child.start && child.end <= omitted.end {
            get_omitted(child)
        } else if child.len() <= CHUNK_LEN {
            Some(hash_subtree(input, child))
        } else {
            let [left, right] = hash_children(input, child, omitted, get_omitted)?;
            Some(merge_subtrees_non_root(&left, &right, Mode::Hash))
        }
    };
    let middle = parent.start + left_subtree_len(parent.len() as u64) as usize;
    Some([hash_child(parent.start..middle)?, hash_child(middle..parent.end)?])
}

fn hash_subtree(input: &[u8], subtree: Range<usize>) -> ChainingValue {
    Hasher::new().set_input_offset(subtree.start as u64).update(&input[subtree]).finalize_non_root()
}
