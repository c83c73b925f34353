//! Turns a draft into a signed successor of the head.

use std::sync::Arc;

use meshdrive_core::entry::Entry;
use meshdrive_core::ids::{RecordHash, RequestId, Signature};
use meshdrive_core::record::{Lease, LogId, Record, RecordKind};

use super::prepare::Prepared;
use crate::consensus::get_record;
use crate::cutover::Cutover;
use crate::messages::{Proposal, Rejection};
use crate::validation::require;
use crate::{Consensus, Draft, LeaseClaim};

impl Consensus {
    /// Builds, signs and checks the record of `draft`. `entry` is the current version, with any intent settled.
    pub(super) fn build_proposal(
        &self,
        prepared: &Prepared,
        entry: Option<Entry>,
        (request_id, claim): (RequestId, LeaseClaim),
        draft: Draft,
    ) -> Result<Arc<Proposal>, Rejection> {
        let (log, roster) = (prepared.turn.log, &prepared.roster);
        let head = get_record(&prepared.view.head);
        let mut record = Record {
            log,
            slot: prepared.view.get_head_slot() + 1,
            previous_hash: head.map_or(RecordHash::EMPTY_LOG, Record::compute_hash),
            kind: match log {
                // The head of a control log must always hold the cutover, so a no-op repeats it.
                LogId::Control(_) => RecordKind::Control(Cutover::from_head(head).to_bytes()),
                LogId::File(_) | LogId::Roster => RecordKind::Noop,
            },
            entry,
            lease_epoch: head.map_or(0, |head| head.lease_epoch),
            lease: head.and_then(|head| head.lease),
            roster_version: roster.version,
            key_version: roster.key_version,
            request_id,
            writer: self.environment.peer_id,
        };
        let receipts = apply_draft(&mut record, claim, draft)?;
        let proposal = Proposal { record: record.sign(roster.drive_id, &*self.environment.signer), receipts };
        self.check_proposal(&proposal, head, roster)?;
        Ok(Arc::new(proposal))
    }
}

/// Changes the no-op `record` as `draft` says, and returns the draft's receipts.
fn apply_draft(record: &mut Record, claim: LeaseClaim, draft: Draft) -> Result<Vec<Signature>, Rejection> {
    let is_allowed = match draft {
        Draft::Write { .. } | Draft::Intent { .. } => claim != LeaseClaim::Ignored,
        Draft::Acquire { .. } => claim == LeaseClaim::Unleased,
        Draft::Release => matches!(claim, LeaseClaim::Held(_)),
        Draft::Noop | Draft::Control(_) => true,
    };
    require!(is_allowed, "the lease claim {claim:?} does not allow this kind of record");
    let mut new_receipts = Vec::new();
    match draft {
        Draft::Write { mut entries, receipts } => {
            record.entry = entries.pop();
            (record.kind, new_receipts) = (RecordKind::Write { batched: entries }, receipts);
        }
        Draft::Intent { intent, receipts } => (record.kind, new_receipts) = (RecordKind::Intent(intent), receipts),
        Draft::Acquire { ttl_ms } => {
            (record.kind, record.lease) = (RecordKind::Acquire, Some(Lease { holder: record.writer, ttl_ms }));
            record.lease_epoch += 1;
        }
        Draft::Release => (record.kind, record.lease) = (RecordKind::Release, None),
        Draft::Noop => {}
        Draft::Control(body) => record.kind = RecordKind::Control(body),
    }
    let entry_count = record.list_new_entries().len() as u64;
    if claim == LeaseClaim::Unleased && entry_count > 0 {
        // Each entry acquires, writes and releases.
        (record.lease_epoch, record.lease) = (record.lease_epoch + entry_count, None);
    }
    Ok(new_receipts)
}
