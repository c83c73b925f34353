//! An admin's changes of access lists, groups and read-only volumes.

use std::collections::BTreeSet;
use std::sync::Arc;

use meshdrive_core::access::{AccessLevel, Principal, Recipient};
use meshdrive_core::ids::MemberId;
use meshdrive_core::interface::{ChangeOptions, DriveError, DriveResult, RemovalRequest};
use meshdrive_core::roster::Roster;
use meshdrive_core::volumes::{Scope, Volume};
use meshdrive_roster::{AccessChange, RosterChange, find_group, find_member};

use crate::membership::admin_calls::AdminCall;
use crate::membership::names::{resolve_principal, resolve_sites, resolve_volume};
use crate::membership::service::{Membership, convert_roster_error, describe_unknown_name};

pub(crate) fn resolve_member(roster: &Roster, name: &str) -> DriveResult<MemberId> {
    find_member(roster, name).ok_or_else(|| describe_unknown_name("member", name))
}

impl Membership {
    /// Gives `principal` the `level` in the closed `volume`, or removes its entry.
    pub async fn set_volume_access(
        self: &Arc<Self>,
        volume: &str,
        principal: &str,
        level: Option<AccessLevel>,
        options: impl Into<ChangeOptions>,
    ) -> DriveResult<()> {
        let call = self.begin_call("volume access", &(volume, principal, level), options);
        let build_change = |roster: &Roster, row: &Volume| {
            let principal = resolve_principal(roster, principal)?;
            let is_needed = !row.is_closed() || row.get_entry(principal) != level;
            Ok(is_needed.then_some(AccessChange::SetEntry(row.id, principal, level)))
        };
        let was_higher = |roster: &Roster, row: &Volume| {
            let history = resolve_principal(roster, principal).ok().and_then(|it| row.access.list.as_ref()?.get(&it));
            history.is_none_or(|history| history.iterate_values().any(|&earlier| earlier > level))
        };
        self.change_volume_access(call, volume, was_higher, build_change).await
    }

    /// Stops or resumes all writes in `volume`.
    pub async fn set_volume_read_only(
        self: &Arc<Self>,
        volume: &str,
        is_read_only: bool,
        options: impl Into<ChangeOptions>,
    ) -> DriveResult<()> {
        let call = self.begin_call("read-only", &(volume, is_read_only), options);
        let build_change = |_: &Roster, row: &Volume| {
            Ok((row.is_read_only() != is_read_only).then_some(AccessChange::SetReadOnly(row.id, is_read_only)))
        };
        self.change_volume_access(call, volume, |_, _| is_read_only, build_change).await
    }

    /// Replaces the sites at which the list of the closed `volume` covers servers and unattended laptops.
    pub async fn set_trusted_sites(
        self: &Arc<Self>,
        volume: &str,
        sites: &[String],
        options: impl Into<ChangeOptions>,
    ) -> DriveResult<()> {
        let call = self.begin_call("trusted sites", &(volume, sites), options);
        let build_change = |roster: &Roster, row: &Volume| {
            let sites = resolve_sites(roster, sites)?;
            Ok((row.get_trusted_sites() != sites).then_some(AccessChange::SetTrustedSites(row.id, sites)))
        };
        self.change_volume_access(call, volume, |_, _| true, build_change).await
    }

    /// Gives the closed `volume` a new key.
    pub async fn rotate_volume_key(
        self: &Arc<Self>,
        volume: &str,
        options: impl Into<ChangeOptions>,
    ) -> DriveResult<()> {
        let call = self.begin_call("volume rotation", &volume, options);
        self.change_volume_access(call, volume, |_, _| true, |_, row| Ok(Some(AccessChange::RetireKey(row.id)))).await
    }

    /// Adds `member` to `group`, which it creates if necessary, or takes it out.
    pub async fn set_group_member(
        self: &Arc<Self>,
        group: &str,
        member: &str,
        is_member: bool,
        options: impl Into<ChangeOptions>,
    ) -> DriveResult<()> {
        let call = self.begin_call("group", &(group, member, is_member), options);
        let build_change = |roster: &Roster| {
            let member = resolve_member(roster, member)?;
            let was_member = match find_group(roster, group) {
                Some(id) => roster.list_groups(member).contains(&id),
                None if is_member => false,
                None => return Err(describe_unknown_name("group", group)),
            };
            Ok((was_member != is_member).then(|| AccessChange::SetGroupMember(group.to_owned(), member, is_member)))
        };
        self.commit_access_change(call, build_change).await?;
        let roster = self.roster.get_roster();
        let principal = find_group(&roster, group).filter(|_| !is_member).map(Principal::Group);
        let volumes = roster.iterate_volumes().filter(|volume| principal.and_then(|it| volume.get_entry(it)).is_some());
        self.finish_access_change(call, volumes.map(Volume::get_scope).collect()).await
    }

    /// Refuses to remove the last peers that have the key of a closed volume, unless `request` is forced.
    pub fn check_remaining_key_holders(&self, request: &RemovalRequest) -> DriveResult<()> {
        let roster = self.roster.get_roster();
        let Some(removal) = self.resolve_removal(&roster, request).ok().filter(|_| !request.force) else {
            return Ok(());
        };
        let is_removed = |recipient: &Recipient| matches!(*recipient, Recipient::Peer(id) if removal.includes_peer(&roster.peers[id.0 as usize]));
        let loses_key = |volume: &&Volume| {
            let mut holders = volume.access.recipients.iter().filter(|(_, is_granted)| **is_granted).peekable();
            holders.peek().is_some() && holders.all(|(recipient, _)| is_removed(recipient))
        };
        roster.iterate_volumes().find(loses_key).map_or(Ok(()), |volume| {
            Err(DriveError::InvalidRequest(format!(
                "nothing was removed: no remaining peer has the key of volume {:?}. Connect an admin's or a writer's \
                 peer that has it, so that it grants it, or use force to give up the volume's files",
                volume.name
            )))
        })
    }

    /// `may_revoke` gets the result. It must hold for a repetition too, so that this also waits for the cutover.
    async fn change_volume_access(
        self: &Arc<Self>,
        call: AdminCall,
        volume: &str,
        may_revoke: impl Fn(&Roster, &Volume) -> bool + Send,
        build_change: impl Fn(&Roster, &Volume) -> DriveResult<Option<AccessChange>> + Send + Sync,
    ) -> DriveResult<()> {
        self.commit_access_change(call, |roster| build_change(roster, resolve_volume(roster, volume)?)).await?;
        let roster = self.roster.get_roster();
        let row = resolve_volume(&roster, volume).into_iter().filter(|row| may_revoke(&roster, row));
        let scopes = row.map(Volume::get_scope).collect();
        self.finish_access_change(call, scopes).await
    }

    pub(crate) async fn commit_access_change(
        &self,
        call: AdminCall,
        build_change: impl Fn(&Roster) -> DriveResult<Option<AccessChange>> + Send + Sync,
    ) -> DriveResult<()> {
        let build_record =
            |roster: &Roster| build_change(roster)?.map(|it| self.add_key_grants(roster, it)).transpose();
        self.commit_call(call, build_record).await.map(drop)
    }

    /// Returns `change` with the grants that it makes necessary. So no outage leaves a home between the two.
    pub(crate) fn add_key_grants(&self, roster: &Roster, change: AccessChange) -> DriveResult<RosterChange> {
        let successor = change.build_successor(roster).map_err(convert_roster_error)?;
        Ok(RosterChange::ChangeAccess(change, self.roster.build_key_grants(&successor)))
    }

    /// Grants the keys that the record of `call` had no room for, and waits until nobody has lost access to `scopes` and
    /// can still use it.
    async fn finish_access_change(self: &Arc<Self>, call: AdminCall, scopes: BTreeSet<Scope>) -> DriveResult<()> {
        let roster = self.roster.get_roster();
        self.share_keys(call.timeout).await.or(Err(DriveError::OutcomeUnknown))?;
        if !scopes.is_empty() {
            self.wait_for_scope_cutovers(&roster, &scopes, call.timeout).await?;
        }
        Ok(())
    }
}
