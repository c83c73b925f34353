//! The recovery of a primary record that was proposed together with its intents and guards.
//!
//! Two fast votes can force a record, although its prerequisites have lost their slots. Such a record has no fast
//! certificate, because each voter has voted for the prerequisites first. So the proposer may ignore it, and must.

use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use meshdrive_core::record::{LogId, Prerequisite, Record};

use super::Proposer;
use crate::paxos::messages::Rejection;
use crate::paxos::retry::Retry;

impl Proposer {
    /// Decides the slots of the prerequisites of `primary`, and returns whether each holds the expected record.
    ///
    /// The future is boxed because it is recursive: it selects the votes of those slots.
    pub(super) fn decide_prerequisites<'a>(
        &'a self,
        primary: &'a Record,
        timeout: Duration,
    ) -> BoxFuture<'a, Result<bool, Rejection>> {
        let decide_prerequisite = move |&Prerequisite { file_key, slot, .. }: &Prerequisite| async move {
            let (log, retry) = (LogId::File(file_key), &mut Retry::new(&self.environment, &self.metrics, timeout));
            if self.reader.is_slot_open(log, slot, retry).await? {
                self.decide_slot(log, slot, retry).await?;
            }
            let Some(head) = self.logs.get_head(log) else { return Ok(false) };
            // A prerequisite gets its successor only from voters that have a head at or after the primary's slot.
            if head.slot > slot
                && self.reader.read_quorum(primary.log, Vec::new(), retry).await?.get_head_slot() >= primary.slot
            {
                return Err(Rejection::Outdated);
            }
            Ok(head.is_prerequisite_of(primary))
        };
        let results = try_join_all(Vec::from_iter(primary.prerequisites.iter().map(decide_prerequisite)));
        results.map(|results| Ok(!results?.contains(&false))).boxed()
    }
}
