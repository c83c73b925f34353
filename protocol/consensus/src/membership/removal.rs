//! Takes access away: removal of members and peers, and changes of role.

use std::collections::BTreeSet;
use std::sync::Arc;

use meshdrive_core::content::REPLICA_COUNT;
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::ids::{MemberId, RequestId};
use meshdrive_core::interface::{ChangeOptions, DriveError, DriveResult, KeyRotation, RemovalRequest};
use meshdrive_core::roster::{PeerKind, Role, Roster};
use meshdrive_roster::{Removal, RosterChange, Rotation, find_member, get_current_role, is_same_name, revokes_writing};

use crate::membership::admin_calls::AdminCall;
use crate::membership::inbound_sites::{are_sites_disconnected, has_inbound_server};
use crate::membership::service::{Membership, convert_roster_error, describe_unknown_name};

/// Bounds the work of resolving one request.
const MAX_NAME_COUNT: usize = 5_000;

impl Membership {
    /// Changes the role of `member`. Revoking write permission rotates the key, and returns after the cutover.
    pub async fn set_role(
        self: &Arc<Self>,
        member: &str,
        role: Role,
        options: impl Into<ChangeOptions>,
    ) -> DriveResult<KeyRotation> {
        let call = self.begin_call("role", &(member, role), options);
        let build_change = |roster: &Roster| {
            let id = find_member(roster, member).ok_or_else(|| describe_unknown_name("member", member))?;
            self.plan_role_change(roster, id, role)
        };
        let record = self.commit_call(call, build_change).await?;
        let roster = self.roster.get_roster();
        // A former admin loses the keys of the closed volumes.
        if role == Role::Reader || record.as_ref().is_some_and(|record| record.key_version < roster.key_version) {
            self.wait_for_cutover(&roster, call.timeout).await?;
        }
        // A roster record names the key version of the roster that it changes.
        let next_record = record.and_then(|record| self.roster.get_record(record.slot + 1));
        Ok(KeyRotation { key_version: next_record.map_or(roster.key_version, |record| record.key_version) })
    }

    /// Returns the change that gives `role` to `member`, unless it has that role.
    pub(crate) fn plan_role_change(
        &self,
        roster: &Roster,
        member: MemberId,
        role: Role,
    ) -> DriveResult<Option<RosterChange>> {
        let rotation = revokes_writing(roster, member, role)
            .then(|| self.create_rotation(roster, &Removal::default()))
            .transpose()?;
        Ok((get_current_role(roster, member) != Some(role)).then_some(RosterChange::SetRole(member, role, rotation)))
    }

    /// Removes members and peers in one key rotation, and returns after the cutover. If servers must be drained first,
    /// an earlier rotation locks the members and laptops out at once.
    ///
    /// Once recorded, a removal finishes without this peer. Repeating the request waits for it again. With the same
    /// idempotency key, it waits for those that the first call resolved, also if others have taken their names since.
    pub async fn remove_access(
        self: &Arc<Self>,
        mut request: RemovalRequest,
        options: impl Into<ChangeOptions>,
    ) -> DriveResult<KeyRotation> {
        Self::check_name_count(&request)?;
        let call @ AdminCall { request_id, timeout, .. } = self.begin_call("removal", &request, options);
        if self.find_recorded_removal(request_id).is_none() {
            self.revoke_invitations(&mut request, call).await?;
            if request.lost {
                self.declare_lost(&mut request, request_id, timeout).await?;
            }
            self.record_removal(&request, call).await.map_err(|error| match error {
                // The statement that the servers are lost is already in effect.
                DriveError::Unavailable(_) if request.lost => DriveError::OutcomeUnknown,
                error => error,
            })?;
        }
        let removal = self.find_recorded_removal(request_id).unwrap_or_default();
        let roster = self.wait_until_removed(removal, timeout).await?;
        self.wait_for_cutover(&roster, timeout).await
    }

    /// Refuses to remove members with whose servers the drive would stop saving, unless `request` is forced.
    pub fn check_remaining_servers(&self, request: &RemovalRequest) -> DriveResult<()> {
        let (roster, pending_removal) = (self.roster.get_roster(), self.roster.get_pending_removal());
        let is_checked = !(request.force || request.lost || request.members.is_empty());
        // The removal itself reports an unknown name, which may also be that of an open ticket.
        let mut request = request.clone();
        request.members.retain(|name| find_member(&roster, name).is_some());
        let Some(removal) = self.resolve_removal(&roster, &request).ok().filter(|_| is_checked) else { return Ok(()) };
        // The removal of this peer's own member is refused with or without force.
        if roster.get_peer(self.environment.peer_id).is_some_and(|peer| removal.includes_peer(peer)) {
            return Ok(());
        }
        let count_hosts = |removal: &Removal| {
            let servers = removal
                .iterate_remaining_peers(&roster)
                .filter(|peer| peer.kind == PeerKind::Server && !peer.is_draining);
            BTreeSet::from_iter(servers.map(|server| &server.host)).len()
        };
        let (host_count, min_host_count) = (count_hosts(&removal.merge(&pending_removal)), REPLICA_COUNT + 1);
        if host_count >= min_host_count || count_hosts(&pending_removal) < min_host_count {
            return Ok(());
        }
        let servers = removal.list_servers(&roster).into_iter().filter_map(|id| roster.get_peer(id));
        let names = Vec::from_iter(servers.map(|server| server.name.as_str())).join(", ");
        Err(DriveError::InvalidRequest(format!(
            "nothing was removed: saves need servers on {min_host_count} hosts, and without {names} only {host_count} \
             would remain. Join replacements first, or use force to stop all saving until then"
        )))
    }

    pub(crate) fn find_recorded_removal(&self, request_id: RequestId) -> Option<Removal> {
        match RosterChange::from_record(&*self.roster.find_request(request_id)?).ok()? {
            Some(
                RosterChange::BeginRemoval(removal)
                | RosterChange::LockOut(removal, _)
                | RosterChange::Remove(removal, _),
            ) => Some(removal),
            Some(RosterChange::Recover(recovery)) => Some(recovery.removal),
            _ => Some(Removal::default()),
        }
    }

    /// Commits the first record of the removal.
    async fn record_removal(&self, request: &RemovalRequest, call: AdminCall) -> DriveResult<()> {
        let AdminCall { request_id, timeout, .. } = call;
        if !request.members.is_empty() {
            let build_change = |roster: &Roster| {
                let change = self.plan_ticket_revocation(roster, request)?;
                Ok(change.filter(|_| self.find_recorded_removal(request_id).is_none()))
            };
            self.commit_change(timeout, build_change).await?;
        }
        let build_change = |roster: &Roster| {
            let removal = self.resolve_removal(roster, request)?;
            if !request.lost {
                check_inbound_server(roster, &removal, &self.roster.get_pending_removal())?;
            }
            let lockout = removal.select_lockout(roster);
            Ok(match (removal.is_empty(), removal.list_servers(roster).is_empty()) {
                (true, _) => None,
                (false, true) => Some(RosterChange::Remove(removal.clone(), self.create_rotation(roster, &removal)?)),
                (false, false) if lockout.is_empty() => Some(RosterChange::BeginRemoval(removal)),
                (false, false) => Some(RosterChange::LockOut(removal, self.create_rotation(roster, &lockout)?)),
            })
        };
        self.commit_call(call, build_change).await.map(drop)
    }

    /// Revokes the tickets for those members of `request` that were removed earlier and invited again. The rotation
    /// revokes the tickets for the others.
    fn plan_ticket_revocation(&self, roster: &Roster, request: &RemovalRequest) -> DriveResult<Option<RosterChange>> {
        self.resolve_removal(roster, request)?;
        let removed_names = request.members.iter().filter(|name| find_member(roster, name).is_none());
        let revoked = Vec::from_iter(removed_names.flat_map(|name| self.roster.list_ticket_keys(name)));
        Ok((!revoked.is_empty()).then_some(RosterChange::ChangeTickets { issued: None, revoked }))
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

    pub(crate) fn create_rotation(&self, roster: &Roster, removal: &Removal) -> DriveResult<Rotation> {
        let new_key = SecretKey::from_bytes(self.environment.generate_bytes());
        Rotation::create(roster, removal, &self.get_current_key(roster)?, &new_key).map_err(convert_roster_error)
    }
}

/// Refuses to retire the last server that accepts inbound connections, if peers remain at several sites.
///
/// A removal with members is exempt, because it must lock them out whatever that costs.
fn check_inbound_server(roster: &Roster, removal: &Removal, pending_removal: &Removal) -> DriveResult<()> {
    let disconnects_sites =
        has_inbound_server(roster, pending_removal) && are_sites_disconnected(roster, &removal.merge(pending_removal));
    if disconnects_sites && removal.members.is_empty() {
        return Err(DriveError::InvalidRequest(
            "nothing was removed: no remaining server accepts inbound connections, so the sites could not reach each \
             other. Join a server with a public address first"
                .to_owned(),
        ));
    }
    Ok(())
}
