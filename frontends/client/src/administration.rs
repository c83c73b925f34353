//! The route of each [`Administration`] method.

use std::time::Duration;

use async_trait::async_trait;
use meshdrive_core::access::AccessLevel;
use meshdrive_core::interface::{
    Administration, AuditPage, ChangeOptions, DirectoryPage, DriveResult, DriveSettings, FileId, GroupInfo, Invitation,
    InvitationRequest, KeyRotation, MemberInfo, MountStatus, NewVolume, PageRequest, PeerInfo, PinAction, PurgeReport,
    RecoveryRequest, RelayAddress, RelayReport, RemovalRequest, Role, RollbackReport, ServerPins, SettingsChange,
    SiteConnectivity, Status, SyncStatus, TicketInfo, UndoneList, VolumeInfo, VolumeSettings, WriteOptions,
};
use meshdrive_core::path::DrivePath;
use reqwest::Method;

use crate::HttpDrive;
use crate::call::{Call, convert_error};
use crate::wire::{
    AccessGrant, ConnectivityList, DriveIdentity, EmptyReply, ExpiryChange, GroupList, MemberList, MemberToken,
    PeerList, PurgeRequest, RoleChange, SitePinList, SiteQuery, SyncList, TicketList, VolumeList, encode_segment,
};

impl Call<'_> {
    fn with_change_options(self, ChangeOptions { idempotency_key, timeout }: ChangeOptions) -> DriveResult<Self> {
        self.with_write_options(WriteOptions { idempotency_key, timeout, ..WriteOptions::default() })
    }
}

#[async_trait]
impl Administration for HttpDrive {
    async fn get_status(&self) -> DriveResult<Status> {
        Call::new(self, Method::GET, "/v1/status").receive_json().await
    }

    async fn get_drive_id(&self) -> DriveResult<String> {
        Ok(Call::new(self, Method::GET, "/v1/drive").receive_json::<DriveIdentity>().await?.drive_id)
    }

    async fn get_history_id(&self) -> DriveResult<String> {
        Ok(Call::new(self, Method::GET, "/v1/drive").receive_json::<DriveIdentity>().await?.history_id)
    }

    async fn render_metrics(&self) -> DriveResult<String> {
        let response = Call::new(self, Method::GET, "/metrics").receive_response().await?;
        response.text().await.map_err(|error| convert_error(self, false, &error))
    }

    async fn check_network(&self) -> DriveResult<Vec<SiteConnectivity>> {
        Ok(Call::new(self, Method::GET, "/v1/netcheck").receive_json::<ConnectivityList>().await?.sites)
    }

    async fn announce_relay(&self, relay: Option<RelayAddress>, timeout: Duration) -> DriveResult<RelayReport> {
        let call = match &relay {
            Some(relay) => Call::new(self, Method::PUT, "/v1/relay").with_json(relay),
            None => Call::new(self, Method::DELETE, "/v1/relay"),
        };
        call.with_timeout(timeout).receive_json().await
    }

    async fn manage_site_pins(&self, site: &str, action: PinAction, timeout: Duration) -> DriveResult<Vec<ServerPins>> {
        let call = match &action {
            PinAction::List => Call::new(self, Method::GET, "/v1/site-pins"),
            PinAction::Add(path) => Call::for_path(self, Method::PUT, "site-pins", path),
            PinAction::Remove(path) => Call::for_path(self, Method::DELETE, "site-pins", path),
        };
        let call = call.with_query(&SiteQuery { site: site.to_owned() }).with_timeout(timeout);
        Ok(call.receive_json::<SitePinList>().await?.servers)
    }

    async fn list_syncs(&self) -> DriveResult<Vec<SyncStatus>> {
        Ok(Call::new(self, Method::GET, "/v1/syncs").receive_json::<SyncList>().await?.syncs)
    }

    async fn report_sync(&self, status: SyncStatus) -> DriveResult<()> {
        Call::new(self, Method::POST, "/v1/syncs").with_json(&status).receive_json::<EmptyReply>().await.map(drop)
    }

    async fn report_mount(&self, status: MountStatus) -> DriveResult<()> {
        Call::new(self, Method::POST, "/v1/mounts").with_json(&status).receive_json::<EmptyReply>().await.map(drop)
    }

    async fn dismiss_mass_changes(&self, peer: &str, timeout: Duration) -> DriveResult<()> {
        let call = Call::new(self, Method::DELETE, &format!("/v1/peers/{}/mass-changes", encode_segment(peer)));
        call.with_timeout(timeout).receive_json::<EmptyReply>().await.map(drop)
    }

    async fn list_members(&self) -> DriveResult<Vec<MemberInfo>> {
        Ok(Call::new(self, Method::GET, "/v1/members").receive_json::<MemberList>().await?.members)
    }

    async fn derive_member_token(&self, member: &str) -> DriveResult<String> {
        let call = Call::new(self, Method::GET, &format!("/v1/member-tokens/{}", encode_segment(member)));
        Ok(call.receive_json::<MemberToken>().await?.token)
    }

    async fn list_peers(&self) -> DriveResult<Vec<PeerInfo>> {
        Ok(Call::new(self, Method::GET, "/v1/peers").receive_json::<PeerList>().await?.peers)
    }

    async fn create_invitation(&self, request: InvitationRequest, options: ChangeOptions) -> DriveResult<Invitation> {
        Call::new(self, Method::POST, "/v1/invitations")
            .with_json(&request)
            .with_change_options(options)?
            .receive_json()
            .await
    }

    async fn set_role(&self, member: &str, role: Role, options: ChangeOptions) -> DriveResult<KeyRotation> {
        let call = Call::new(self, Method::PUT, &format!("/v1/members/{}/role", encode_segment(member)));
        call.with_json(&RoleChange { role }).with_change_options(options)?.receive_json().await
    }

    async fn remove_access(&self, request: RemovalRequest, options: ChangeOptions) -> DriveResult<KeyRotation> {
        Call::new(self, Method::POST, "/v1/removals")
            .with_json(&request)
            .with_change_options(options)?
            .receive_json()
            .await
    }

    async fn recover_drive(&self, request: RecoveryRequest, options: ChangeOptions) -> DriveResult<KeyRotation> {
        Call::new(self, Method::POST, "/v1/recoveries")
            .with_json(&request)
            .with_change_options(options)?
            .receive_json()
            .await
    }

    async fn roll_back_files(&self, cursor: Option<FileId>) -> DriveResult<RollbackReport> {
        let page = PageRequest { cursor: cursor.map(|cursor| cursor.to_string()), limit: None };
        Call::new(self, Method::POST, "/v1/recoveries/rollbacks").with_page(page).receive_json().await
    }

    async fn list_replicas(
        &self,
        path: &DrivePath,
        page: PageRequest,
        timeout: Duration,
    ) -> DriveResult<DirectoryPage> {
        Call::for_path(self, Method::GET, "replicas", path).with_page(page).with_timeout(timeout).receive_json().await
    }

    async fn list_undone(&self) -> DriveResult<UndoneList> {
        Call::new(self, Method::GET, "/v1/undone").receive_json().await
    }

    async fn dismiss_undone_saves(&self) -> DriveResult<()> {
        Call::new(self, Method::DELETE, "/v1/undone/saves").receive_json::<EmptyReply>().await.map(drop)
    }

    async fn dismiss_undone_changes(&self, timeout: Duration) -> DriveResult<()> {
        let call = Call::new(self, Method::DELETE, "/v1/undone/changes").with_timeout(timeout);
        call.receive_json::<EmptyReply>().await.map(drop)
    }

    async fn get_settings(&self) -> DriveResult<DriveSettings> {
        Call::new(self, Method::GET, "/v1/settings").receive_json().await
    }

    async fn change_settings(&self, change: SettingsChange, options: ChangeOptions) -> DriveResult<()> {
        Call::new(self, Method::PATCH, "/v1/settings")
            .with_json(&change)
            .with_change_options(options)?
            .receive_json::<EmptyReply>()
            .await
            .map(drop)
    }

    async fn list_volumes(&self) -> DriveResult<Vec<VolumeInfo>> {
        Ok(Call::new(self, Method::GET, "/v1/volumes").receive_json::<VolumeList>().await?.volumes)
    }

    async fn create_volume(&self, request: NewVolume, timeout: Duration) -> DriveResult<VolumeInfo> {
        Call::new(self, Method::POST, "/v1/volumes").with_json(&request).with_timeout(timeout).receive_json().await
    }

    async fn change_volume(
        &self,
        name: &str,
        settings: VolumeSettings,
        options: ChangeOptions,
    ) -> DriveResult<VolumeInfo> {
        let call = Call::new(self, Method::PATCH, &format!("/v1/volumes/{}", encode_segment(name)));
        call.with_json(&settings).with_change_options(options)?.receive_json().await
    }

    async fn set_volume_access(
        &self,
        name: &str,
        principal: &str,
        level: Option<AccessLevel>,
        options: ChangeOptions,
    ) -> DriveResult<VolumeInfo> {
        let route = format!("/v1/volumes/{}/access/{}", encode_segment(name), encode_segment(principal));
        let call = match level {
            Some(level) => Call::new(self, Method::PUT, &route).with_json(&AccessGrant { level }),
            None => Call::new(self, Method::DELETE, &route),
        };
        call.with_change_options(options)?.receive_json().await
    }

    async fn rotate_volume_key(&self, name: &str, options: ChangeOptions) -> DriveResult<VolumeInfo> {
        let call = Call::new(self, Method::POST, &format!("/v1/volumes/{}/rotations", encode_segment(name)));
        call.with_change_options(options)?.receive_json().await
    }

    async fn list_groups(&self) -> DriveResult<Vec<GroupInfo>> {
        Ok(Call::new(self, Method::GET, "/v1/groups").receive_json::<GroupList>().await?.groups)
    }

    async fn set_group_member(
        &self,
        group: &str,
        member: &str,
        is_member: bool,
        options: ChangeOptions,
    ) -> DriveResult<()> {
        let method = if is_member { Method::PUT } else { Method::DELETE };
        let call = Call::new(
            self,
            method,
            &format!("/v1/groups/{}/members/{}", encode_segment(group), encode_segment(member)),
        );
        call.with_change_options(options)?.receive_json::<EmptyReply>().await.map(drop)
    }

    async fn set_member_expiry(
        &self,
        member: &str,
        expires_ns: Option<i64>,
        options: ChangeOptions,
    ) -> DriveResult<()> {
        let call = Call::new(self, Method::PUT, &format!("/v1/members/{}/expiry", encode_segment(member)));
        call.with_json(&ExpiryChange { expires_ns })
            .with_change_options(options)?
            .receive_json::<EmptyReply>()
            .await
            .map(drop)
    }

    async fn delete_volume(&self, name: &str, timeout: Duration) -> DriveResult<()> {
        let call = Call::new(self, Method::DELETE, &format!("/v1/volumes/{}", encode_segment(name)));
        call.with_timeout(timeout).receive_json::<EmptyReply>().await.map(drop)
    }

    async fn list_tickets(&self, timeout: Duration) -> DriveResult<Vec<TicketInfo>> {
        Ok(Call::new(self, Method::GET, "/v1/tickets")
            .with_timeout(timeout)
            .receive_json::<TicketList>()
            .await?
            .tickets)
    }

    async fn revoke_ticket(&self, id: &str, options: ChangeOptions) -> DriveResult<()> {
        Call::new(self, Method::DELETE, &format!("/v1/tickets/{}", encode_segment(id)))
            .with_change_options(options)?
            .receive_json::<EmptyReply>()
            .await
            .map(drop)
    }

    async fn list_audit_events(&self, page: PageRequest) -> DriveResult<AuditPage> {
        Call::new(self, Method::GET, "/v1/audit").with_page(page).receive_json().await
    }

    async fn purge_version(
        &self,
        path: &DrivePath,
        version: Option<u64>,
        options: ChangeOptions,
    ) -> DriveResult<PurgeReport> {
        let call = Call::new(self, Method::POST, "/v1/purges").with_json(&PurgeRequest { path: path.clone(), version });
        call.with_change_options(options)?.receive_json().await
    }

    async fn set_draining(&self, peer: &str, draining: bool, options: ChangeOptions) -> DriveResult<()> {
        let method = if draining { Method::PUT } else { Method::DELETE };
        let call = Call::new(self, method, &format!("/v1/peers/{}/drain", encode_segment(peer)));
        call.with_change_options(options)?.receive_json::<EmptyReply>().await.map(drop)
    }

    async fn break_lease(&self, path: &DrivePath, options: WriteOptions) -> DriveResult<()> {
        let call = Call::for_path(self, Method::DELETE, "leases", path).with_query(&[("force", true)]);
        call.with_write_options(options)?.receive_json::<EmptyReply>().await.map(drop)
    }
}
