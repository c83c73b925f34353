//! Gathers the fast proposals of a busy peer into batches, whose records share one signature and leave together.
//!
//! The transport puts the requests of a batch into one message for each acceptor, which syncs and signs its votes for
//! them once. Each record keeps its own slot, round and outcome.

use std::time::Duration;

use meshdrive_core::batch_signer::BatchSigner;
use meshdrive_core::batch_window::BatchWindow;
use meshdrive_core::ids::{DriveId, Signature};
use meshdrive_core::record::{Record, RecordKind, compute_writer_digest};

use super::Proposer;

/// With commits to fewer logs in progress, a record waits for no other.
const MIN_BUSY_LOG_COUNT: usize = 16;
/// A batch stays open this long for each such log, so that the delay is a small part of the time that the commits take.
const DELAY_PER_LOG: Duration = Duration::from_micros(250);
const MAX_DELAY: Duration = Duration::from_millis(40);

#[derive(Default)]
pub(super) struct ProposalBatches {
    window: BatchWindow,
    signer: BatchSigner,
}

impl Proposer {
    /// Signs `record` for the fast ballot, together with other records if this peer is busy.
    pub(super) async fn sign_fast_record(&self, record: &Record, drive_id: DriveId) -> Signature {
        let (environment, log_count) = (&self.environment, self.commit_locks.count_busy_logs());
        let digest = compute_writer_digest(drive_id, record.compute_hash());
        // The retry of a lease call builds the same record again, and its earlier votes count only under the same signature.
        if log_count >= MIN_BUSY_LOG_COUNT && !matches!(record.kind, RecordKind::Acquire | RecordKind::Release) {
            let max_delay = (DELAY_PER_LOG * log_count as u32).min(MAX_DELAY);
            let closing = self.batches.window.join_batch(environment, (), max_delay, |_| futures::future::ok(()));
            if let Ok(signature) = self.batches.signer.sign_when_ready(environment, digest, closing).await {
                return signature;
            }
        }
        environment.signer.sign(&digest)
    }
}
