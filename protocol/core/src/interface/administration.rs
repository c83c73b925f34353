//! Status and membership operations.

use std::time::Duration;

use async_trait::async_trait;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::access::AccessLevel;
use crate::interface::{
    AuditPage, DirectoryPage, DriveError, DriveResult, DriveSettings, GroupInfo, MassChange, MountStatus, NewVolume,
    PageRequest, PendingWork, PinAction, PurgeReport, RelayAddress, RelayReport, ServerPins, SettingsChange,
    SiteConnectivity, SyncStatus, TicketInfo, UndoneList, VolumeInfo, VolumeSettings, VolumeStatus, WriteOptions,
};
use crate::path::DrivePath;
pub use crate::roster::{LinkClass, PeerKind, Role};

/// The health and membership of a drive. Changes need the admin role.
#[async_trait]
pub trait Administration: Send + Sync {
    /// Describes this peer and its view of the drive.
    async fn get_status(&self) -> DriveResult<Status>;
    /// Returns [`Status::drive_id`], without asking any other peer.
    async fn get_drive_id(&self) -> DriveResult<String>;
    /// Returns the drive's ID until its first recovery, and another value after each.
    ///
    /// A recovery may undo versions, so base versions that were recorded under another value prove nothing.
    async fn get_history_id(&self) -> DriveResult<String>;
    /// Returns this peer's metrics in the Prometheus text format.
    async fn render_metrics(&self) -> DriveResult<String>;
    /// Tests the connections from this peer to each site with a server.
    async fn check_network(&self) -> DriveResult<Vec<SiteConnectivity>>;
    /// Sets or clears the relay of this peer and of the servers of its site. It needs no quorum.
    async fn announce_relay(&self, relay: Option<RelayAddress>, timeout: Duration) -> DriveResult<RelayReport>;
    /// Applies `action` on each server of `site`, and returns their pins. It needs an admin, and no quorum.
    async fn manage_site_pins(&self, site: &str, action: PinAction, timeout: Duration) -> DriveResult<Vec<ServerPins>>;
    /// Returns the last report of each synchronized directory that uses this peer.
    async fn list_syncs(&self) -> DriveResult<Vec<SyncStatus>>;
    /// Replaces the report with the ID of `status`.
    async fn report_sync(&self, status: SyncStatus) -> DriveResult<()>;
    /// Replaces the report with the ID of `status`.
    async fn report_mount(&self, status: MountStatus) -> DriveResult<()>;
    /// Removes the mass changes of `peer` from [`Status::mass_changes`], for every admin.
    async fn dismiss_mass_changes(&self, peer: &str, timeout: Duration) -> DriveResult<()>;
    /// Returns the members that are not removed. A guest gets only those with whom it shares a volume.
    async fn list_members(&self) -> DriveResult<Vec<MemberInfo>>;
    /// Returns the token with which `member` opens files on this peer's TCP listener, until that member's removal.
    async fn derive_member_token(&self, member: &str) -> DriveResult<String>;
    /// Returns the peers that are not removed.
    async fn list_peers(&self) -> DriveResult<Vec<PeerInfo>>;
    /// Issues a ticket with which new peers join.
    async fn create_invitation(&self, request: InvitationRequest, options: ChangeOptions) -> DriveResult<Invitation>;
    /// Changes the role of `member`. Revoking write permission rotates the drive key.
    async fn set_role(&self, member: &str, role: Role, options: ChangeOptions) -> DriveResult<KeyRotation>;
    /// Removes members and peers in one key rotation, and returns when the cutover is complete.
    async fn remove_access(&self, request: RemovalRequest, options: ChangeOptions) -> DriveResult<KeyRotation>;
    /// Continues the drive without servers that were a quorum of some shards. Saves that only they had are lost.
    async fn recover_drive(&self, request: RecoveryRequest, options: ChangeOptions) -> DriveResult<KeyRotation>;
    /// Continues the files after `cursor` in recovered homes from their newest versions with an off-site copy.
    async fn roll_back_files(&self, cursor: Option<super::FileId>) -> DriveResult<super::RollbackReport>;
    /// Lists the directory at `path`. A file is available only if the live servers have a replica of its newest version.
    /// One that is not keeps its version if this peer has it in its cache.
    async fn list_replicas(&self, path: &DrivePath, page: PageRequest, timeout: Duration)
    -> DriveResult<DirectoryPage>;
    /// Returns what this peer knows a restore to have undone, and is not repeated yet.
    async fn list_undone(&self) -> DriveResult<UndoneList>;
    /// Forgets the undone saves that this peer has failed to save again. It needs no role.
    async fn dismiss_undone_saves(&self) -> DriveResult<()>;
    /// Declares that the undone changes which this peer knows of need no repetition.
    async fn dismiss_undone_changes(&self, timeout: Duration) -> DriveResult<()>;
    /// Returns the drive's settings.
    async fn get_settings(&self) -> DriveResult<DriveSettings>;
    /// Changes the settings of the drive, a site or a peer.
    async fn change_settings(&self, change: SettingsChange, options: ChangeOptions) -> DriveResult<()>;
    /// Returns the volumes that are not deleted, with their usage. Only an admin gets those that it cannot read.
    async fn list_volumes(&self) -> DriveResult<Vec<VolumeInfo>>;
    /// Creates a volume. Repeating the call finishes an interrupted one.
    async fn create_volume(&self, request: NewVolume, timeout: Duration) -> DriveResult<VolumeInfo>;
    /// Changes the volume `name`. The move of a home only begins.
    async fn change_volume(
        &self,
        name: &str,
        settings: VolumeSettings,
        options: ChangeOptions,
    ) -> DriveResult<VolumeInfo>;
    /// Gives the member or group `principal` the `level` in the volume `name`, or takes it off the list.
    async fn set_volume_access(
        &self,
        name: &str,
        principal: &str,
        level: Option<AccessLevel>,
        options: ChangeOptions,
    ) -> DriveResult<VolumeInfo>;
    /// Gives the volume `name`, which has an access list, a new key.
    async fn rotate_volume_key(&self, name: &str, options: ChangeOptions) -> DriveResult<VolumeInfo>;
    /// Returns the groups. A guest gets only its own.
    async fn list_groups(&self) -> DriveResult<Vec<GroupInfo>>;
    /// Adds `member` to `group`, which it creates if necessary, or takes it out.
    async fn set_group_member(
        &self,
        group: &str,
        member: &str,
        is_member: bool,
        options: ChangeOptions,
    ) -> DriveResult<()>;
    /// Sets when the membership of `member` ends, in nanoseconds since 1970, or that it does not.
    async fn set_member_expiry(&self, member: &str, expires_ns: Option<i64>, options: ChangeOptions)
    -> DriveResult<()>;
    /// Deletes the empty volume `name`, whose name stays reserved.
    async fn delete_volume(&self, name: &str, timeout: Duration) -> DriveResult<()>;
    /// Returns the tickets with which peers can still join.
    async fn list_tickets(&self, timeout: Duration) -> DriveResult<Vec<TicketInfo>>;
    /// Ends the ticket `id`.
    async fn revoke_ticket(&self, id: &str, options: ChangeOptions) -> DriveResult<()>;
    /// Returns one page of the changes of the membership and the settings.
    async fn list_audit_events(&self, page: PageRequest) -> DriveResult<AuditPage>;
    /// Ends the retention period of a superseded `version`, and removes its overwritten bytes from the newest one.
    /// Without `version`, it removes all overwritten bytes from that.
    async fn purge_version(
        &self,
        path: &DrivePath,
        version: Option<u64>,
        options: ChangeOptions,
    ) -> DriveResult<PurgeReport>;
    /// Asks a quorum for the newest note of this member's request for `path` with the idempotency key in `options`.
    ///
    /// A request of many writes stores its progress in notes. Only a peer's own process can reach them.
    async fn read_request_note(&self, _path: &DrivePath, _options: &WriteOptions) -> DriveResult<Option<String>> {
        Err(DriveError::InvalidRequest("only a peer's own API takes an Idempotency-Key for a tree".to_owned()))
    }
    /// Adds `note` to that request, unless it already has `number` notes.
    async fn add_request_note(
        &self,
        path: &DrivePath,
        options: &WriteOptions,
        _number: u64,
        _note: &str,
    ) -> DriveResult<()> {
        self.read_request_note(path, options).await.map(drop)
    }
    /// Starts or cancels the transfer of the shards and replicas of the server `peer` to other servers.
    async fn set_draining(&self, peer: &str, draining: bool, options: ChangeOptions) -> DriveResult<()>;
    /// Ends the lease of `path`, whoever holds it. `options` gives the idempotency key and the timeout.
    async fn break_lease(&self, path: &DrivePath, options: WriteOptions) -> DriveResult<()>;
}

/// The options of a change of the membership or the settings.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChangeOptions {
    /// A retry with this key and the same arguments, through any peer of the same member, changes nothing further.
    pub idempotency_key: Option<String>,
    /// The longest wait without progress.
    pub timeout: Duration,
}

impl From<Duration> for ChangeOptions {
    fn from(timeout: Duration) -> Self {
        Self { idempotency_key: None, timeout }
    }
}

impl From<WriteOptions> for ChangeOptions {
    fn from(WriteOptions { idempotency_key, timeout, .. }: WriteOptions) -> Self {
        Self { idempotency_key, timeout }
    }
}

/// One peer's view of itself and of the drive.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// The drive's name.
    pub drive: String,
    /// The drive's random identifier, in hexadecimal.
    pub drive_id: String,
    /// This peer's name.
    pub peer: String,
    /// The member who owns this peer.
    pub member: String,
    /// What this peer may do. It is the member's role, but with access lists at most `writer` for a server or an
    /// unattended laptop. Null after a removal.
    pub role: Option<Role>,
    /// This peer's site.
    pub site: String,
    /// Server or laptop.
    pub kind: PeerKind,
    /// Whether this peer has caught up, and can read and save outside the volumes with a home.
    pub ready: bool,
    /// Whether calls outside those volumes fail at once, since this peer reaches only the servers of homes.
    #[serde(default)]
    pub cut_off: bool,
    /// The newest version of the drive key.
    pub key_version: u32,
    /// The newest roster version.
    pub roster_version: u64,
    /// Bytes of replicas, pins and cache on this peer.
    pub stored_bytes: u64,
    /// Every site.
    pub sites: Vec<SiteStatus>,
    /// Every volume.
    #[serde(default)]
    pub volumes: Vec<VolumeStatus>,
    /// The number of closed volumes that `volumes` omits, because this peer has no access to them. It is 0 for a guest.
    #[serde(default)]
    pub hidden_volume_count: u64,
    /// Everything that needs attention.
    pub problems: Vec<Problem>,
    /// On an admin's peer, the mass changes of the last 7 days that nobody has dismissed.
    #[serde(default)]
    pub mass_changes: Vec<MassChange>,
}

/// The health of one site.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SiteStatus {
    /// The site's name.
    pub name: String,
    /// Its link to the backbone.
    pub link: LinkClass,
    /// Enrolled servers.
    pub server_count: usize,
    /// Servers that this peer can reach.
    pub live_server_count: usize,
    /// Enrolled laptops.
    pub laptop_count: usize,
    /// Bytes that the peers at the site have sent over its WAN link in this calendar month of UTC; null if unknown.
    pub wan_sent_bytes: Option<u64>,
    /// The same for received bytes.
    pub wan_received_bytes: Option<u64>,
}

/// A condition that needs attention.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    /// Stable identifier, such as `no_quorum`.
    pub code: String,
    /// What is wrong.
    pub detail: String,
    /// What to do.
    pub remedy: String,
}

/// What a token other than a peer's API token permits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TokenScope {
    /// The operations on files, and reading the status.
    Files,
    /// Reading the metrics.
    Monitoring,
}

/// The tokens that a peer gives to the users of WebDAV and the page.
pub trait UserTokens: Send + Sync {
    /// Returns what `token` permits under the current roster.
    fn find_scope(&self, token: &str) -> Option<TokenScope>;
}

/// One member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MemberInfo {
    /// The member's name.
    pub name: String,
    /// What the member may do.
    pub role: Role,
    /// The names of the member's peers.
    pub peers: Vec<String>,
    /// Whether the member has only the volumes that list it.
    #[serde(default)]
    pub guest: bool,
    /// When the membership ends, in nanoseconds since 1970.
    pub expires_ns: Option<i64>,
}

/// One peer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PeerInfo {
    /// The peer's name.
    pub name: String,
    /// Its owner.
    pub member: String,
    /// Its home site.
    pub site: String,
    /// Its failure domain.
    pub host: String,
    /// Server or laptop.
    pub kind: PeerKind,
    /// The address that other peers dial.
    pub address: String,
    /// Whether this peer can reach the server; null for a laptop.
    pub live: Option<bool>,
    /// Whether the server is being drained.
    pub draining: bool,
    /// Shards of which it is an acceptor.
    pub shard_count: usize,
    /// The release of meshdrive in its last report.
    pub version: Option<String>,
    /// The bytes of replicas, pins and cache in its last report.
    pub stored_bytes: Option<u64>,
    /// The time of that report, in nanoseconds since 1970. A server reports every 30 s, and a laptop every 10 minutes.
    pub last_contact_ns: Option<i64>,
    /// What its synchronized directories and mounts had not saved at that report.
    pub pending_work: Option<PendingWork>,
}

/// The terms of a ticket.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct InvitationRequest {
    /// The member who will own the new peers. It is created at the first join if it does not exist.
    pub member: String,
    /// The role of a new member, by default writer. For an existing member it must be null or the current role.
    pub role: Option<Role>,
    /// The kind of the new peers.
    pub kind: PeerKind,
    /// How many peers may join with the ticket.
    #[schema(minimum = 1)]
    pub max_uses: u32,
    /// How long the ticket is valid.
    #[schema(minimum = 1, maximum = 31_536_000)]
    pub ttl_seconds: u64,
    /// Whether a new member is a guest, which has only the volumes that list it.
    #[serde(default)]
    pub guest: bool,
    /// How long the member stays, counted from the invitation.
    pub member_ttl_seconds: Option<u64>,
    /// Whether the new laptops are unattended, so that access lists treat them as servers.
    #[serde(default)]
    pub unattended: bool,
}

impl InvitationRequest {
    /// Returns the terms of a ticket for one peer of `member`, which is a writer if it is new.
    pub fn new(member: String, kind: PeerKind, ttl_seconds: u64) -> Self {
        Self {
            member,
            role: None,
            kind,
            max_uses: 1,
            ttl_seconds,
            guest: false,
            member_ttl_seconds: None,
            unattended: false,
        }
    }
}

/// A ticket.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Invitation {
    /// The secret argument of `meshdrive join`.
    pub ticket: String,
}

/// Who loses access in one key rotation.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct RemovalRequest {
    /// Members to remove with all their peers.
    #[schema(max_items = 5000)]
    pub members: Vec<String>,
    /// Single peers to remove.
    #[schema(max_items = 5000)]
    pub peers: Vec<String>,
    /// Declares that the removed servers are gone for good, so that catch-up and the removal stop waiting for them.
    pub lost: bool,
    /// Removes members even if too few servers remain to save.
    pub force: bool,
}

/// The servers that a recovery removes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RecoveryRequest {
    /// Every server that is gone for good. All others must be reachable.
    #[schema(min_items = 1, max_items = 5000)]
    pub lost_servers: Vec<String>,
}

/// The result of a change of access.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct KeyRotation {
    /// The version of the drive key after the change.
    pub key_version: u32,
}
