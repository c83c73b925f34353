//! An admin's statement that servers are gone for good: when it is accepted, and when it needs a recovery.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join_all, select_ok};
use meshdrive_core::codec::{hash_value, truncate_hash};
use meshdrive_core::ids::{PeerId, RequestId};
use meshdrive_core::interface::{DriveError, DriveResult, RemovalRequest};
use meshdrive_core::roster::Roster;
use meshdrive_roster::{RosterChange, is_same_name, keeps_quorum};

use crate::membership::pending_removals::POLL_INTERVAL;
use crate::membership::reporting::{RECOVERY_ADVICE, format_peer_names, is_acceptor, is_loss_recoverable};
use crate::membership::service::{Membership, convert_roster_error};
use crate::membership::wall_clock::WallTimeRequest;

/// The timeout for a reply of a server that is said to be lost: a handshake and a round trip on the slowest path.
const PROBE_TIMEOUT: Duration = Duration::from_secs(4);

impl Membership {
    /// Signs that the servers of `request` are lost. It refuses a reachable acceptor, whose votes would be ignored.
    ///
    /// If the others are no quorum but have every confirmed record, as 2 of 4 do, it recovers the drive from them.
    /// Servers that such a recovery has removed for `request_id` are dropped from `request`.
    pub(crate) async fn declare_lost(
        self: &Arc<Self>,
        request: &mut RemovalRequest,
        request_id: RequestId,
        timeout: Duration,
    ) -> DriveResult<()> {
        let recovery_id = RequestId(truncate_hash(hash_value("recovery", &request_id)));
        let result = self.declare_or_recover(request, [request_id, recovery_id], timeout).await;
        self.drop_recovered_names(request, recovery_id);
        result
    }

    fn drop_recovered_names(&self, request: &mut RemovalRequest, recovery_id: RequestId) {
        let (recovered, roster) =
            (self.find_recorded_removal(recovery_id).unwrap_or_default(), self.roster.get_roster());
        for server in recovered.peers.iter().filter_map(|&server| roster.get_peer(server)) {
            request.peers.retain(|name| !is_same_name(name, &server.name));
        }
    }

    async fn declare_or_recover(
        self: &Arc<Self>,
        request: &RemovalRequest,
        request_ids @ [_, recovery_id]: [RequestId; 2],
        timeout: Duration,
    ) -> DriveResult<()> {
        let roster = self.roster.get_roster();
        if self.resolve_removal(&roster, request)?.list_servers(&roster).is_empty() {
            return Ok(());
        }
        let (roster, has_contact) = self.refresh_roster().await;
        let removal = self.resolve_removal(&roster, request)?;
        let servers = removal.list_servers(&roster);
        if servers.is_empty() || request_ids.iter().any(|&id| self.find_recorded_removal(id).is_some()) {
            return Ok(());
        }
        self.roster.validate_change(&RosterChange::BeginRemoval(removal)).map_err(convert_roster_error)?;
        self.check_acceptors_unreachable(&roster, &servers, timeout).await?;
        let is_lost = |server| servers.contains(&server) || self.roster.is_lost(server);
        let (lost_servers, survivors): (Vec<_>, Vec<_>) =
            roster.iterate_servers().map(|server| server.id).partition(|&server| is_lost(server));
        if !has_contact && survivors != [self.environment.peer_id] {
            return Err(DriveError::Unavailable(
                "this peer reaches no other server, so it cannot tell which are lost".to_owned(),
            ));
        }
        if roster.iterate_shards().all(|(_, shard)| keeps_quorum(shard, is_lost)) {
            return self.roster.declare_lost(&servers).map_err(convert_roster_error);
        }
        if !is_loss_recoverable(&roster, &lost_servers) {
            return Err(DriveError::InvalidRequest(format!(
                "nothing was removed: too few servers would remain to take over. {RECOVERY_ADVICE}"
            )));
        }
        let peers = lost_servers.iter().filter_map(|&server| Some(roster.get_peer(server)?.name.clone())).collect();
        self.commit_recovery(&RemovalRequest { peers, ..RemovalRequest::default() }, recovery_id).await.map(drop)
    }

    /// Returns the roster of the first other server that answers, and whether any did.
    async fn refresh_roster(&self) -> (Arc<Roster>, bool) {
        let roster = self.roster.get_roster();
        let servers = roster.iterate_servers().filter(|server| server.id != self.environment.peer_id);
        let pulls = Vec::from_iter(servers.map(|server| self.roster.pull_all_records(server.id).boxed()));
        let has_contact = !pulls.is_empty() && select_ok(pulls).await.is_ok();
        (self.roster.get_roster(), has_contact)
    }

    /// Waits up to `timeout` until no acceptor among `servers` is live or answers.
    ///
    /// Liveness includes what other servers report, but is empty on a peer that has just started.
    async fn check_acceptors_unreachable(
        &self,
        roster: &Roster,
        servers: &[PeerId],
        timeout: Duration,
    ) -> DriveResult<()> {
        let acceptors = Vec::from_iter(servers.iter().copied().filter(|&server| is_acceptor(roster, server)));
        let deadline = self.environment.get_time().saturating_add(timeout);
        loop {
            let responding_server = self.find_responding_server(&acceptors).await;
            let live_server = || acceptors.iter().copied().find(|&server| self.liveness.is_live(server));
            let Some(server) = responding_server.or_else(live_server) else { return Ok(()) };
            if self.environment.get_time() >= deadline {
                return Err(DriveError::InvalidRequest(format!(
                    "server {:?} is reachable, so it is not lost; remove it without that option",
                    format_peer_names(roster, [server])
                )));
            }
            self.environment.sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns one of `servers` that answers a request of this peer.
    pub(crate) async fn find_responding_server(&self, servers: &[PeerId]) -> Option<PeerId> {
        let probe = async |&server: &PeerId| {
            self.environment.call(server, &WallTimeRequest, PROBE_TIMEOUT).await.map(|_| server)
        };
        join_all(servers.iter().map(probe)).await.into_iter().flatten().next()
    }
}
