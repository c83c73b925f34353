//! Answers requests for a shard's cutover.

use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::environment::wait_until;
use meshdrive_core::ids::ShardId;
use meshdrive_core::record::LogId;

use super::Acceptor;
use crate::paxos::messages::{AwaitCutover, Envelope, Outcome, Rejection, RequiredState};

/// How long an acceptor holds a request for a cutover. A stalled shard delays the others in its batch by this much.
const CUTOVER_WAIT_TIMEOUT: Duration = Duration::from_secs(1);

impl Acceptor {
    pub(crate) async fn handle_await_cutover(&self, request: Envelope<AwaitCutover>) -> Outcome<Arc<CertifiedRecord>> {
        let incarnations = self.admit_request(&request, RequiredState::Active)?.incarnations;
        let cutover = self.wait_for_cutover(request.shard, request.body);
        let head = self.environment.run_with_timeout(CUTOVER_WAIT_TIMEOUT, cutover).await.ok();
        let head = head.and_then(|()| self.logs.get_head(LogId::Control(request.shard)));
        Ok((incarnations, head.ok_or_else(|| Rejection::from_transient("its cutover is not complete"))?))
    }

    pub async fn wait_for_cutover(&self, shard: ShardId, expected: AwaitCutover) {
        let head_changes = &self.get_shard(shard).head_changes;
        wait_until(head_changes, || self.logs.has_cutover(shard, expected).then_some(())).await;
    }
}
