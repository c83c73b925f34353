//! Routes each [`Administration`] operation to the component that performs it.

use std::collections::HashMap;
use std::time::Duration;

use async_trait::async_trait;
use meshdrive_core::access::AccessLevel;
use meshdrive_core::interface::{
    Administration, AuditPage, ChangeOptions, DirectoryPage, DriveError, DriveResult, DriveSettings, FileId, GroupInfo,
    Invitation, InvitationRequest, KeyRotation, MemberInfo, MountStatus, NewVolume, PageRequest, PeerInfo, PinAction,
    PurgeReport, RecoveryRequest, RelayAddress, RelayReport, RemovalRequest, Role, RollbackReport, ServerPins,
    SettingsChange, SiteConnectivity, Status, SyncStatus, TicketInfo, UndoneList, VolumeInfo, VolumeSettings,
    WriteOptions,
};
use meshdrive_core::path::DrivePath;

use crate::Node;
use crate::explanations::REQUEST_OUTCOME;

#[async_trait]
impl Administration for Node {
    async fn get_status(&self) -> DriveResult<Status> {
        Ok(self.build_status().await)
    }

    async fn get_drive_id(&self) -> DriveResult<String> {
        Ok(self.roster.get_roster().drive_id.to_string())
    }

    async fn get_history_id(&self) -> DriveResult<String> {
        let roster = self.roster.get_roster();
        let suffix = roster.lossy_recovery_versions.last().map(|version| format!("-{version}")).unwrap_or_default();
        Ok(format!("{}{suffix}", roster.drive_id))
    }

    async fn render_metrics(&self) -> DriveResult<String> {
        self.membership.poll_restarted_acceptors().await;
        Ok(self.encode_metrics())
    }

    async fn check_network(&self) -> DriveResult<Vec<SiteConnectivity>> {
        Ok(self.check_sites().await)
    }

    async fn announce_relay(&self, relay: Option<RelayAddress>, timeout: Duration) -> DriveResult<RelayReport> {
        self.relay_announcer.announce_relay(relay, timeout).await
    }

    async fn manage_site_pins(&self, site: &str, action: PinAction, timeout: Duration) -> DriveResult<Vec<ServerPins>> {
        self.call_site_servers(site, action, timeout).await
    }

    async fn list_syncs(&self) -> DriveResult<Vec<SyncStatus>> {
        Ok(self.sync_reports.list_reports())
    }

    async fn report_sync(&self, status: SyncStatus) -> DriveResult<()> {
        self.sync_reports.add_report(status)
    }

    async fn report_mount(&self, status: MountStatus) -> DriveResult<()> {
        self.sync_reports.add_mount_report(status);
        Ok(())
    }

    async fn dismiss_mass_changes(&self, peer: &str, timeout: Duration) -> DriveResult<()> {
        self.end_mass_changes(peer, timeout).await
    }

    async fn list_members(&self) -> DriveResult<Vec<MemberInfo>> {
        Ok(self.membership.list_members())
    }

    async fn derive_member_token(&self, member: &str) -> DriveResult<String> {
        self.find_member_token(member)
    }

    async fn list_peers(&self) -> DriveResult<Vec<PeerInfo>> {
        let (reports, roster) = (self.usage.fetch_reports().await, self.roster.get_roster());
        let reports: HashMap<_, _> =
            roster.iterate_peers().filter_map(|peer| Some((&peer.name, reports.get(&peer.id)?))).collect();
        let mut peers = self.membership.list_peers();
        for peer in &mut peers {
            if let Some((time, report)) = reports.get(&peer.name) {
                (peer.version, peer.stored_bytes) = (Some(report.version.clone()), Some(report.stored_bytes));
                peer.pending_work = Some(report.pending_work);
                peer.last_contact_ns = Some(time.saturating_mul(1_000_000_000));
            }
        }
        Ok(peers)
    }

    async fn create_invitation(&self, request: InvitationRequest, options: ChangeOptions) -> DriveResult<Invitation> {
        self.explain_result(self.membership.create_invitation(request, options).await, REQUEST_OUTCOME)
    }

    async fn set_role(&self, member: &str, role: Role, options: ChangeOptions) -> DriveResult<KeyRotation> {
        self.explain_result(self.membership.set_role(member, role, options).await, REQUEST_OUTCOME)
    }

    async fn remove_access(&self, request: RemovalRequest, options: ChangeOptions) -> DriveResult<KeyRotation> {
        self.membership.check_remaining_servers(&request)?;
        self.membership.check_remaining_key_holders(&request)?;
        self.explain_result(self.membership.remove_access(request, options).await, REQUEST_OUTCOME)
    }

    async fn recover_drive(&self, request: RecoveryRequest, options: ChangeOptions) -> DriveResult<KeyRotation> {
        self.explain_result(self.membership.recover_drive(request, options).await, REQUEST_OUTCOME)
    }

    async fn roll_back_files(&self, cursor: Option<FileId>) -> DriveResult<RollbackReport> {
        if self.roster.check_current_admin(self.directory.peer_id).is_err() {
            return Err(DriveError::Forbidden("only an admin may continue the files of a recovered home".to_owned()));
        }
        self.resaver.roll_back_files(cursor).await
    }

    async fn list_replicas(
        &self,
        path: &DrivePath,
        page: PageRequest,
        timeout: Duration,
    ) -> DriveResult<DirectoryPage> {
        self.explain_result(self.list_by_replicas(path, page, timeout).await, REQUEST_OUTCOME)
    }

    async fn list_undone(&self) -> DriveResult<UndoneList> {
        Ok(UndoneList { saves: self.resaver.list_saves().await, changes: self.membership.list_undone_changes() })
    }

    async fn dismiss_undone_saves(&self) -> DriveResult<()> {
        self.resaver.dismiss_saves();
        Ok(self.environment.database.sync().await?)
    }

    async fn dismiss_undone_changes(&self, timeout: Duration) -> DriveResult<()> {
        self.explain_result(self.membership.dismiss_undone_changes(timeout).await, REQUEST_OUTCOME)
    }

    async fn get_settings(&self) -> DriveResult<DriveSettings> {
        Ok(self.membership.get_settings())
    }

    async fn change_settings(&self, change: SettingsChange, options: ChangeOptions) -> DriveResult<()> {
        self.explain_result(self.membership.change_settings(change, options).await, REQUEST_OUTCOME)
    }

    async fn list_volumes(&self) -> DriveResult<Vec<VolumeInfo>> {
        Ok(self.describe_visible_volumes().await)
    }

    async fn create_volume(&self, request: NewVolume, timeout: Duration) -> DriveResult<VolumeInfo> {
        self.explain_result(Box::pin(self.add_volume(&request, timeout)).await, REQUEST_OUTCOME)
    }

    async fn change_volume(
        &self,
        name: &str,
        settings: VolumeSettings,
        options: ChangeOptions,
    ) -> DriveResult<VolumeInfo> {
        self.explain_result(Box::pin(self.apply_volume_settings(name, settings, options)).await, REQUEST_OUTCOME)
    }

    async fn set_volume_access(
        &self,
        name: &str,
        principal: &str,
        level: Option<AccessLevel>,
        options: ChangeOptions,
    ) -> DriveResult<VolumeInfo> {
        self.explain_result(self.membership.set_volume_access(name, principal, level, options).await, REQUEST_OUTCOME)?;
        self.describe_changed_volume(name).await
    }

    async fn rotate_volume_key(&self, name: &str, options: ChangeOptions) -> DriveResult<VolumeInfo> {
        self.explain_result(self.membership.rotate_volume_key(name, options).await, REQUEST_OUTCOME)?;
        self.describe_changed_volume(name).await
    }

    async fn list_groups(&self) -> DriveResult<Vec<GroupInfo>> {
        Ok(self.membership.list_groups())
    }

    async fn set_group_member(
        &self,
        group: &str,
        member: &str,
        is_member: bool,
        options: ChangeOptions,
    ) -> DriveResult<()> {
        self.explain_result(self.membership.set_group_member(group, member, is_member, options).await, REQUEST_OUTCOME)
    }

    async fn set_member_expiry(
        &self,
        member: &str,
        expires_ns: Option<i64>,
        options: ChangeOptions,
    ) -> DriveResult<()> {
        // A mistyped date would remove the member at once.
        if expires_ns.is_some_and(|time| time <= self.environment.runtime.get_wall_time_ns()) {
            let detail =
                format!("the expiry of {member:?} is in the past; `meshdrive member remove` ends a membership now");
            return Err(DriveError::InvalidRequest(detail));
        }
        let expiry_time = expires_ns.map(|time| time.div_euclid(1_000_000_000));
        self.explain_result(self.membership.set_member_expiry(member, expiry_time, options).await, REQUEST_OUTCOME)
    }

    async fn delete_volume(&self, name: &str, timeout: Duration) -> DriveResult<()> {
        self.explain_result(Box::pin(self.remove_volume(name, timeout)).await, REQUEST_OUTCOME)
    }

    async fn list_tickets(&self, timeout: Duration) -> DriveResult<Vec<TicketInfo>> {
        self.explain_result(self.membership.list_tickets(timeout).await, REQUEST_OUTCOME)
    }

    async fn revoke_ticket(&self, id: &str, options: ChangeOptions) -> DriveResult<()> {
        self.explain_result(self.membership.revoke_ticket(id, options).await, REQUEST_OUTCOME)
    }

    async fn list_audit_events(&self, page: PageRequest) -> DriveResult<AuditPage> {
        self.membership.list_audit_events(page)
    }

    async fn read_request_note(&self, path: &DrivePath, options: &WriteOptions) -> DriveResult<Option<String>> {
        self.explain_result(self.namespace.read_request_note(path, options).await, REQUEST_OUTCOME)
    }

    async fn add_request_note(
        &self,
        path: &DrivePath,
        options: &WriteOptions,
        number: u64,
        note: &str,
    ) -> DriveResult<()> {
        self.explain_result(self.namespace.add_request_note(path, options, number, note).await, REQUEST_OUTCOME)
    }

    async fn purge_version(
        &self,
        path: &DrivePath,
        version: Option<u64>,
        options: ChangeOptions,
    ) -> DriveResult<PurgeReport> {
        self.explain_result(Box::pin(self.purge_content(path, version, options)).await, REQUEST_OUTCOME)
    }

    async fn set_draining(&self, peer: &str, draining: bool, options: ChangeOptions) -> DriveResult<()> {
        self.explain_result(self.membership.set_draining(peer, draining, options).await, REQUEST_OUTCOME)
    }

    async fn break_lease(&self, path: &DrivePath, options: WriteOptions) -> DriveResult<()> {
        self.explain_result(self.namespace.break_lease(path, options).await, REQUEST_OUTCOME)
    }
}
