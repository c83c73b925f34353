//! Tells subscribers about the progress of commits on this peer.

use std::sync::Arc;

use futures::Stream;
use meshdrive_core::certificate::{CertifiedRecord, SignedVote};
use meshdrive_core::ids::Ballot;
use meshdrive_core::record::{Intent, RecordKind, SignedRecord};
use tokio::sync::broadcast::error::RecvError;
use tokio::sync::broadcast::{self};

/// A subscriber that falls this far behind misses events, which delays gossip and loses no record.
const QUEUE_LENGTH: usize = 1024;

/// A write that is not known to be decided.
pub struct ProposedWrite {
    /// The record.
    pub record: SignedRecord,
    /// The ballot that proposes it.
    pub ballot: Ballot,
    /// This peer's synced vote, or `None` if this peer is the proposer.
    pub vote: Option<SignedVote>,
}

/// One step of a commit.
#[derive(Clone)]
pub enum CommitEvent {
    /// This peer has proposed a write, or has voted for one.
    Proposed(Arc<ProposedWrite>),
    /// This peer has certified a file or control record.
    Certified(Arc<CertifiedRecord>),
}

#[derive(Clone)]
pub struct EventSender(broadcast::Sender<CommitEvent>);

impl EventSender {
    pub fn new() -> Self {
        Self(broadcast::Sender::new(QUEUE_LENGTH))
    }

    pub fn subscribe(&self) -> impl Stream<Item = CommitEvent> + use<> {
        futures::stream::unfold(self.0.subscribe(), |mut receiver| async {
            loop {
                match receiver.recv().await {
                    Ok(event) => return Some((event, receiver)),
                    Err(RecvError::Lagged(_)) => {}
                    Err(RecvError::Closed) => return None,
                }
            }
        })
    }

    pub fn report_proposal(&self, record: &SignedRecord, ballot: Ballot, vote: Option<&SignedVote>) {
        // A reader needs the intents too, and these may be proposed together with their primary.
        let is_beside_primary =
            |intent: &Intent| record.get_file_key().is_some_and(|key| key.directory == intent.primary.directory);
        let is_awaited = matches!(record.kind, RecordKind::Write { .. } | RecordKind::ParentIntent(_))
            || record.get_intent().is_some_and(is_beside_primary);
        // The records of a batch reach the sites in one announcement.
        if is_awaited && !record.signature.has_proof() {
            let write = ProposedWrite { record: record.clone(), ballot, vote: vote.cloned() };
            _ = self.0.send(CommitEvent::Proposed(Arc::new(write)));
        }
    }

    pub fn report_certificate(&self, record: &Arc<CertifiedRecord>) {
        _ = self.0.send(CommitEvent::Certified(record.clone()));
    }
}
