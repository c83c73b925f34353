//! Asks the acceptors of a planned generation for their boot IDs.
//!
//! Liveness can lag behind a restart, and an acceptor that is named with an old boot ID needs a catch-up.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use meshdrive_core::environment::{Method, Request};
use meshdrive_core::ids::{BootId, PeerId, ShardId};
use meshdrive_core::roster::AcceptorSet;
use serde::{Deserialize, Serialize};

use crate::membership::service::Membership;
use crate::membership::silent_attesters::SILENCE_DURATION;
use crate::paxos::MAX_EXCLUSIVE_DURATION;

/// The timeout for a live server. After it, another ballot may preempt the commit that needs the answer.
const LIVE_SERVER_TIMEOUT: Duration = MAX_EXCLUSIVE_DURATION;
/// Added to two round trips for a server that seems to be down, but may just have started.
const UNREACHABLE_SERVER_MARGIN: Duration = Duration::from_millis(200);

#[derive(Serialize, Deserialize)]
struct BootIdRequest;

impl Request for BootIdRequest {
    const METHOD: Method = Method::GET_BOOT_ID;
    type Reply = BootId;
}

/// Returns the acceptors for which a set of `plan` names no boot ID.
pub(crate) fn list_unnamed_acceptors(plan: &[(ShardId, AcceptorSet)]) -> BTreeSet<PeerId> {
    let sets = plan.iter().map(|(_, set)| set);
    sets.flat_map(|set| set.acceptors.iter().copied().filter(|&server| set.get_boot_id(server).is_none())).collect()
}

/// Returns whether `plan` names no boot ID for one of its acceptors.
pub(crate) fn lacks_boot_id(plan: &[(ShardId, AcceptorSet)]) -> bool {
    plan.iter().any(|(_, set)| set.boot_ids.len() < set.acceptors.len())
}

/// Returns whether `next` has other acceptors than `current`, or names a boot ID that `current` lacks.
pub(crate) fn is_change(current: &AcceptorSet, next: &AcceptorSet) -> bool {
    current.acceptors != next.acceptors || next.boot_ids.iter().any(|boot| !current.boot_ids.contains(boot))
}

impl Membership {
    pub(crate) fn serve_boot_id(self: &Arc<Self>) {
        self.environment.serve(self, async |this: Arc<Self>, _, BootIdRequest| this.environment.boot_id);
    }

    /// Names in each set of `plan` the boot IDs that its acceptors report now.
    ///
    /// It removes the sets with a live acceptor that does not reply. That server soon replies or ceases to be live.
    pub(crate) async fn refresh_boot_ids(&self, plan: &mut Vec<(ShardId, AcceptorSet)>) {
        let servers: BTreeSet<PeerId> = plan.iter().flat_map(|(_, set)| &set.acceptors).copied().collect();
        let silent_servers = self.list_silent_servers(SILENCE_DURATION);
        let get_timeout = |server| match self.liveness.is_live(server) && !silent_servers.contains(&server) {
            true => LIVE_SERVER_TIMEOUT,
            false => self.get_brief_timeout(server),
        };
        let replies = join_all(servers.iter().map(|&server| self.fetch_boot_id(server, get_timeout(server)))).await;
        let boot_ids: BTreeMap<PeerId, Option<BootId>> = servers.into_iter().zip(replies).collect();
        plan.retain_mut(|(_, set)| {
            let is_confirmed = set.boot_ids.iter().all(|(live_server, _)| boot_ids[live_server].is_some());
            set.boot_ids = set.acceptors.iter().filter_map(|server| Some((*server, boot_ids[server]?))).collect();
            is_confirmed
        });
    }

    pub(crate) async fn fetch_boot_id(&self, server: PeerId, timeout: Duration) -> Option<BootId> {
        self.environment.call(server, &BootIdRequest, timeout).await.ok()
    }

    /// Returns the timeout for an answer of `server` that a replacement can do without.
    pub(crate) fn get_brief_timeout(&self, server: PeerId) -> Duration {
        self.environment.transport.get_round_trip_time(server).unwrap_or_default() * 2 + UNREACHABLE_SERVER_MARGIN
    }
}
