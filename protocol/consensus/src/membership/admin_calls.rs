//! Applies an admin's call at most once, however often and through whichever peer of the member it is repeated.
//!
//! The member, the idempotency key and the arguments determine the request ID of the call's roster record. A keyed call
//! that finds nothing to change commits a no-op, because its retry might otherwise undo a later change.

use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::codec::{hash_value, truncate_hash};
use meshdrive_core::ids::RequestId;
use meshdrive_core::interface::{ChangeOptions, DriveResult};
use meshdrive_core::roster::Roster;
use meshdrive_roster::RosterChange;
use serde::Serialize;

use crate::membership::service::Membership;
use crate::paxos::{BuildContext, CommitRequest, Draft};

/// One attempt of an admin's call.
#[derive(Clone, Copy)]
pub(crate) struct AdminCall {
    pub request_id: RequestId,
    pub is_keyed: bool,
    pub timeout: Duration,
}

impl Membership {
    /// Identifies the call of `operation` with `arguments`. Stored request IDs depend on both encodings.
    pub(crate) fn begin_call(
        &self,
        operation: &'static str,
        arguments: &impl Serialize,
        options: impl Into<ChangeOptions>,
    ) -> AdminCall {
        let ChangeOptions { idempotency_key, timeout } = options.into();
        let member = self.roster.get_roster().get_peer(self.environment.peer_id).map(|peer| peer.member);
        let keyed_id = idempotency_key.map(|key| truncate_hash(hash_value(operation, &(member, key, arguments))));
        let request_id = RequestId(keyed_id.unwrap_or_else(|| self.environment.generate_bytes()));
        AdminCall { request_id, is_keyed: keyed_id.is_some(), timeout }
    }

    /// Commits the change that `build_change` derives from the newest roster, unless an attempt of `call` is decided.
    ///
    /// Returns the record of `call`. A call without a key has none if there was nothing to change.
    pub(crate) async fn commit_call(
        &self,
        call: AdminCall,
        mut build_change: impl FnMut(&Roster) -> DriveResult<Option<RosterChange>> + Send,
    ) -> DriveResult<Option<Arc<CertifiedRecord>>> {
        // A member who has given up the admin role gets no ballot, and still gets the first result.
        if self.check_admin(&self.roster.get_roster()).is_err() {
            let result = self.read_roster_as_admin(call.timeout).await;
            match self.roster.find_request(call.request_id) {
                Some(record) => return Ok(Some(record)),
                None => drop(result?),
            }
        }
        let build_draft = |context: &BuildContext| {
            self.check_admin(&context.roster)?;
            match build_change(&context.roster)? {
                Some(change) => self.build_draft(context, &change),
                None => call.is_keyed.then_some(Draft::Noop).ok_or(None),
            }
        };
        let request = CommitRequest { request_id: call.request_id, ..self.build_request(call.timeout) };
        self.commit_draft(request, build_draft).await?;
        Ok(self.roster.find_request(call.request_id))
    }
}
