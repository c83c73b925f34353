//! Builds certified no-ops.

use std::sync::Arc;

use meshdrive_core::certificate::{CertifiedRecord, SignedVote, compute_unbound_vote_digest};
use meshdrive_core::ids::{Ballot, PeerId, RecordHash, RequestId, Slot};
use meshdrive_core::record::{LogId, Record, RecordKind};
use meshdrive_core::signing::Signer;
use meshdrive_roster::Genesis;
use meshdrive_simenv::FakeSigner;

/// The writer of every record.
pub const FOUNDER: PeerId = PeerId(0);

pub fn certify_record(genesis: &Genesis, record: Record, generation: u32, voters: &[PeerId]) -> Arc<CertifiedRecord> {
    let (drive_id, ballot) = (genesis.get_roster().drive_id, Ballot { generation, counter: 1, nonce: 0 });
    let digest = compute_unbound_vote_digest(drive_id, record.compute_hash(), ballot, &[]);
    let sign_vote = |&acceptor| SignedVote {
        acceptor,
        incarnations: Vec::new(),
        signature: FakeSigner::new(acceptor).sign(&digest),
    };
    let signed = record.sign(drive_id, &FakeSigner::new(FOUNDER));
    Arc::new(CertifiedRecord { signed, ballot, votes: voters.iter().map(sign_vote).collect() })
}

pub fn create_record(log: LogId, slot: Slot) -> Record {
    Record {
        log,
        slot,
        previous_hash: RecordHash::EMPTY_LOG,
        kind: RecordKind::Noop,
        entry: None,
        lease_epoch: 0,
        lease: None,
        expiry: None,
        link: Default::default(),
        prerequisites: Vec::new(),
        roster_version: 1,
        key_version: 1,
        request_id: RequestId([slot as u8; 16]),
        writer: FOUNDER,
    }
}
