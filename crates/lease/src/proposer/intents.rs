//! Finds out whether the transaction of an intent has committed.

use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::entry::Entry;
use meshdrive_core::record::{Intent, LogId};

use super::Retry;
use crate::messages::Rejection;
use crate::{Consensus, ConsensusError};

/// How often a blocked proposer reads the primary log before it aborts the transaction. Each read takes a round trip,
/// and the transaction's owner needs about four.
const OUTCOME_READ_COUNT: u32 = 5;
/// The delay after each of those reads.
const OUTCOME_READ_DELAY: Duration = Duration::from_millis(40);

impl Consensus {
    /// Returns whether the transaction of `intent` has committed, or `None` if its primary slot is undecided.
    ///
    /// It is linearizable and never aborts the transaction.
    pub async fn read_intent_outcome(
        &self,
        intent: &Intent,
        timeout: Duration,
    ) -> Result<Option<bool>, ConsensusError> {
        Ok(self.read_outcome(intent, &mut Retry::new(self, timeout)).await?)
    }

    pub(super) async fn read_outcome(&self, intent: &Intent, retry: &mut Retry<'_>) -> Result<Option<bool>, Rejection> {
        let log = LogId::File(intent.primary);
        if self.get_head_slot(log) < intent.primary_slot {
            self.read_latest_state(log, retry).await?;
        }
        let Some(head) = self.get_head(log).filter(|head| head.slot >= intent.primary_slot) else { return Ok(None) };
        if head.slot == intent.primary_slot || intent.is_committed_by(&head) {
            return Ok(Some(intent.is_committed_by(&head)));
        }
        let record = self.read_record(intent.primary, intent.primary_slot, retry).await?;
        Ok(Some(intent.is_committed_by(&record)))
    }

    /// Returns the current version of the log of `head`. An intent that stays undecided is aborted.
    ///
    /// The future is boxed because it is recursive: filling the primary slot settles that log's head too.
    pub(super) fn settle_entry<'a>(
        &'a self,
        head: Option<&'a CertifiedRecord>,
        timeout: Duration,
    ) -> BoxFuture<'a, Result<Option<Entry>, Rejection>> {
        let entry = head.and_then(|head| head.entry.clone());
        let Some(intent) = head.and_then(|head| head.get_intent()) else {
            return std::future::ready(Ok(entry)).boxed();
        };
        async move {
            let (mut retry, mut read_count) = (Retry::new(self, timeout), 0);
            loop {
                read_count += 1;
                match self.read_outcome(intent, &mut retry).await? {
                    Some(true) => return Ok(Some(intent.entry.clone())),
                    Some(false) => return Ok(entry),
                    None if read_count < OUTCOME_READ_COUNT => self.environment.sleep(OUTCOME_READ_DELAY).await,
                    None => self.decide_slot(LogId::File(intent.primary), intent.primary_slot, &mut retry).await?,
                }
            }
        }
        .boxed()
    }
}
