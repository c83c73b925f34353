//! Completes a fast proposal that has left its writer before the receipts for its content.
//!
//! The acceptor asks the holders that the record names. Its vote then has the same receipts as any other, and they are as
//! recent, because the record's predecessor was decided before the request.

use std::sync::Arc;

use super::Acceptor;
use crate::paxos::messages::{Proposal, Vote};

impl Acceptor {
    /// Adds the receipts that the proposal of `vote` lacks. Returns false if a holder gives none.
    pub(super) async fn add_fetched_receipts(&self, vote: &mut Vote) -> bool {
        let record = &vote.proposal.record;
        let ([entry], Some(file_key)) = (&record.list_new_entries()[..], record.get_file_key()) else { return true };
        let content = entry.content.as_ref().filter(|content| !content.is_held_by_voters());
        let Some(content) = content.filter(|_| vote.proposal.receipts.is_empty()) else { return true };
        let Some(receipts) = self.holder.fetch_receipts(file_key, content, record.writer).await else { return false };
        vote.proposal = Arc::new(Proposal { record: record.clone(), receipts });
        true
    }
}
