//! Takes access away: removal of members and peers, and changes of role.

use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::encryption::SecretKey;
use meshdrive_core::ids::MemberId;
use meshdrive_core::interface::{DriveError, DriveResult, KeyRotation, RemovalRequest};
use meshdrive_core::roster::{Role, Roster};
use meshdrive_roster::{
    Removal, RosterChange, Rotation, find_member, get_current_role, is_same_name, keeps_quorum, list_served_shards,
    revokes_writing,
};

use crate::membership::reporting::RECOVERY_ADVICE;
use crate::membership::service::{BACKGROUND_TIMEOUT, Membership, convert_roster_error, describe_unknown_name};

/// How often a waiting removal looks at liveness and at the replicas of its servers.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// How often, on average, each acceptor of the roster tries to finish a pending removal in place of the admin's peer.
const TAKEOVER_INTERVAL: Duration = Duration::from_secs(2);
/// Bounds the work of resolving one request.
const MAX_NAME_COUNT: usize = 5_000;

impl Membership {
    /// Changes the role of `member`. Revoking write permission rotates the key, and returns after the cutover.
    pub async fn set_role(self: &Arc<Self>, member: &str, role: Role, timeout: Duration) -> DriveResult<KeyRotation> {
        let build_change = |roster: &Roster| {
            self.check_admin(roster)?;
            let id = find_member(roster, member).ok_or_else(|| describe_unknown_name("member", member))?;
            let rotation = revokes_writing(roster, id, role)
                .then(|| self.create_rotation(roster, &Removal::default()))
                .transpose()?;
            Ok((get_current_role(roster, id) != Some(role)).then_some(RosterChange::SetRole(id, role, rotation)))
        };
        let roster = self.commit_change(timeout, build_change).await?;
        match role {
            Role::Reader => self.wait_for_cutover(&roster, timeout).await,
            Role::Writer | Role::Admin => Ok(KeyRotation { key_version: roster.key_version }),
        }
    }

    /// Removes members and peers in one key rotation, and returns after the cutover. If servers must be drained first,
    /// an earlier rotation locks the members and laptops out at once.
    ///
    /// Once recorded, a removal finishes without this peer. Repeating the request waits for it again.
    pub async fn remove_access(
        self: &Arc<Self>,
        request: RemovalRequest,
        timeout: Duration,
    ) -> DriveResult<KeyRotation> {
        Self::check_name_count(&request)?;
        if request.lost {
            self.declare_lost(&request, timeout).await?;
        }
        let mut removal = Removal::default();
        let build_change = |roster: &Roster| {
            removal = self.resolve_removal(roster, &request)?;
            let lockout = removal.select_lockout(roster);
            Ok(match (removal.is_empty(), removal.list_servers(roster).is_empty()) {
                (true, _) => None,
                (false, true) => Some(RosterChange::Remove(removal.clone(), self.create_rotation(roster, &removal)?)),
                (false, false) if lockout.is_empty() => Some(RosterChange::BeginRemoval(removal.clone())),
                (false, false) => Some(RosterChange::LockOut(removal.clone(), self.create_rotation(roster, &lockout)?)),
            })
        };
        self.commit_change(timeout, build_change).await.map_err(|error| match error {
            // The statement that the servers are lost is already in effect.
            DriveError::Unavailable(_) if request.lost => DriveError::OutcomeUnknown,
            error => error,
        })?;
        let roster = self.wait_until_removed(removal, timeout).await?;
        self.wait_for_cutover(&roster, timeout).await
    }

    pub(crate) fn check_name_count(request: &RemovalRequest) -> DriveResult<()> {
        let is_valid = (1..=MAX_NAME_COUNT).contains(&(request.members.len() + request.peers.len()));
        let detail = format!("a removal must name 1 to {MAX_NAME_COUNT} members and peers");
        is_valid.then_some(()).ok_or(DriveError::InvalidRequest(detail))
    }

    /// Returns those named in `request` that are not removed yet. A reused name means its newest bearer.
    pub(crate) fn resolve_removal(&self, roster: &Roster, request: &RemovalRequest) -> DriveResult<Removal> {
        self.check_admin(roster)?;
        let mut removal = Removal::default();
        for name in &request.members {
            let index = roster.members.iter().rposition(|member| is_same_name(&member.name, name));
            removal.members.push(MemberId(index.ok_or_else(|| describe_unknown_name("member", name))? as u32));
        }
        for name in &request.peers {
            let peer = roster.peers.iter().rfind(|peer| is_same_name(&peer.name, name));
            removal.peers.push(peer.ok_or_else(|| describe_unknown_name("peer", name))?.id);
        }
        removal.retain_current(roster);
        Ok(Removal::default().merge(&removal))
    }

    /// Signs that the servers of `request` are lost. It refuses a reachable acceptor, whose votes would be ignored.
    async fn declare_lost(&self, request: &RemovalRequest, timeout: Duration) -> DriveResult<()> {
        let roster = self.roster.get_roster();
        let removal = self.resolve_removal(&roster, request)?;
        let servers = removal.list_servers(&roster);
        if servers.is_empty() {
            return Ok(());
        }
        self.roster.validate_change(&RosterChange::BeginRemoval(removal)).map_err(convert_roster_error)?;
        let start_time = self.environment.get_time();
        let is_live_acceptor =
            |server| self.liveness.is_live(server) && !list_served_shards(&roster, server).is_empty();
        while let Some(server) =
            roster.iterate_servers().find(|server| servers.contains(&server.id) && is_live_acceptor(server.id))
        {
            if self.environment.get_time() - start_time >= timeout {
                return Err(DriveError::InvalidRequest(format!(
                    "server {:?} is reachable, so it is not lost; remove it without that option",
                    server.name
                )));
            }
            self.environment.sleep(POLL_INTERVAL).await;
        }
        if !roster
            .iterate_servers()
            .any(|server| server.id != self.environment.peer_id && self.liveness.is_live(server.id))
        {
            return Err(DriveError::Unavailable(
                "this peer reaches no other server, so it cannot tell which are lost".to_owned(),
            ));
        }
        let is_lost = |server| servers.contains(&server) || self.roster.is_lost(server);
        if !roster.iterate_shards().all(|(_, shard)| keeps_quorum(shard, is_lost)) {
            return Err(DriveError::InvalidRequest(format!(
                "nothing was removed: too few servers would remain to take over. {RECOVERY_ADVICE}"
            )));
        }
        self.roster.declare_lost(&servers).map_err(convert_roster_error)
    }

    async fn wait_until_removed(&self, mut removal: Removal, timeout: Duration) -> DriveResult<Arc<Roster>> {
        let (mut progress, mut progress_time) = (None, self.environment.get_time());
        loop {
            let roster = self.roster.get_roster();
            removal.retain_current(&roster);
            if removal.is_empty() {
                return Ok(roster);
            }
            if self.environment.get_time() - progress_time >= timeout {
                return Err(DriveError::OutcomeUnknown);
            }
            let replica_count = self.finish_removal_if_drained(timeout).await;
            let new_progress = Some((self.roster.get_roster().version, replica_count));
            if new_progress != progress {
                (progress, progress_time) = (new_progress, self.environment.get_time());
            }
            _ = self
                .environment
                .run_with_timeout(POLL_INTERVAL, self.roster.wait_for_version(roster.version + 1))
                .await;
        }
    }

    pub(crate) async fn finish_removals_continuously(self: Arc<Self>) {
        loop {
            let version = self.roster.get_roster().version;
            if self.is_roster_acceptor() && !self.roster.get_pending_removal().is_empty() {
                self.environment.sleep(self.environment.generate_jitter(TAKEOVER_INTERVAL)).await;
                self.finish_removal_if_drained(BACKGROUND_TIMEOUT).await;
            } else {
                self.roster.wait_for_version(version + 1).await;
            }
        }
    }

    /// Commits the pending removal if its servers have no shards and replicas left. Returns the number of replicas left.
    async fn finish_removal_if_drained(&self, timeout: Duration) -> Option<u64> {
        let (removal, roster) = (self.roster.get_pending_removal(), self.roster.get_roster());
        let mut servers = removal.list_servers(&roster);
        let has_shards = servers.iter().any(|&server| !list_served_shards(&roster, server).is_empty());
        servers.retain(|&server| !self.roster.is_lost(server));
        let replica_count = if servers.is_empty() {
            0
        } else {
            self.replica_reporter.count_remaining_replicas(&servers, timeout).await?
        };
        if !removal.is_empty() && !has_shards && replica_count == 0 {
            let build_change = |roster: &Roster| {
                let is_unchanged = self.roster.get_pending_removal() == removal;
                is_unchanged
                    .then(|| Ok(RosterChange::Remove(removal.clone(), self.create_rotation(roster, &removal)?)))
                    .transpose()
            };
            if let Err(error) = self.commit_change(timeout, build_change).await {
                tracing::warn!(%error, "cannot commit the pending removal");
            }
        }
        Some(replica_count)
    }

    pub(crate) fn create_rotation(&self, roster: &Roster, removal: &Removal) -> DriveResult<Rotation> {
        let new_key = SecretKey::from_bytes(self.environment.generate_bytes());
        Rotation::create(roster, removal, &self.get_current_key(roster)?, &new_key).map_err(convert_roster_error)
    }
}
