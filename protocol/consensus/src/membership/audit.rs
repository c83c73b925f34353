//! Presents the roster log as an audit trail.

use std::collections::BTreeSet;
use std::time::{Duration, UNIX_EPOCH};

use meshdrive_core::access::{AccessLevel, Principal};
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::ids::{MemberId, PeerId, RosterVersion, SiteId, VolumeId};
use meshdrive_core::interface::{AuditEvent, AuditPage, DriveError, DriveResult, PageRequest, format_period};
use meshdrive_core::roster::Roster;
use meshdrive_roster::{AccessChange, JoinRequest, Removal, RosterChange, VolumeChange, derive_name_key};

use crate::membership::open_tickets::format_ticket_id;
use crate::membership::service::Membership;

/// The most records that one page reads. One with a key rotation has 85 bytes for each peer.
const MAX_PAGE_LENGTH: usize = 200;

impl Membership {
    /// Returns one page of the changes in this peer's roster, without those that servers make by themselves.
    pub fn list_audit_events(&self, PageRequest { cursor, limit }: PageRequest) -> DriveResult<AuditPage> {
        let roster = self.roster.get_roster();
        if roster.find_guest(self.environment.peer_id).is_some() {
            return Err(DriveError::Forbidden("a guest cannot read the audit trail".to_owned()));
        }
        let previous = cursor.as_deref().filter(|cursor| !cursor.is_empty()).map_or(Ok(1), str::parse::<RosterVersion>);
        let previous =
            previous.map_err(|_| DriveError::InvalidRequest("cursor is not from an earlier page".to_owned()))?;
        let previous = previous.clamp(1, roster.version);
        let last = roster.version.min(previous + limit.unwrap_or(MAX_PAGE_LENGTH).clamp(1, MAX_PAGE_LENGTH) as u64);
        let records = (previous + 1..=last).filter_map(|version| self.roster.get_record(version));
        let events = records.filter_map(|record| describe_record(&roster, &record, self.environment.peer_id)).collect();
        Ok(AuditPage { events, next_cursor: (last < roster.version).then(|| last.to_string()) })
    }
}

/// Returns the volume that `change` names.
fn find_changed_volume(roster: &Roster, change: &RosterChange) -> Option<VolumeId> {
    use AccessChange::{RetireKey, SetEntry, SetReadOnly, SetTrustedSites};
    use VolumeChange::{Create, Delete, MoveHome, SetQuota, Undelete};
    match change {
        RosterChange::ChangeVolume(Create { name, .. }) => Some(roster.find_path_volume(&name.parse().ok()?)?.id),
        RosterChange::ChangeVolume(MoveHome(id, _) | Delete(id) | Undelete(id) | SetQuota(id, _))
        | RosterChange::ChangeAccess(
            SetEntry(id, ..) | SetReadOnly(id, _) | SetTrustedSites(id, _) | RetireKey(id),
            _,
        ) => Some(*id),
        _ => None,
    }
}

/// It omits the changes of volumes that `reader` may not see.
fn describe_record(roster: &Roster, record: &CertifiedRecord, reader: PeerId) -> Option<AuditEvent> {
    let change = RosterChange::from_record(record).ok()??;
    find_changed_volume(roster, &change).is_none_or(|volume| roster.may_see_volume(reader, volume)).then_some(())?;
    let (action, detail) = describe_change(roster, &change)?;
    let writer = roster.get_peer(record.writer)?;
    Some(AuditEvent {
        roster_version: record.slot,
        // A ballot's counter is a hybrid logical clock in microseconds.
        time_ns: i64::try_from(record.ballot.counter).unwrap_or(i64::MAX).saturating_mul(1000),
        member: roster.get_member(writer).name.clone(),
        peer: writer.name.clone(),
        action: action.to_owned(),
        detail,
    })
}

fn format_variant(variant: impl std::fmt::Debug) -> String {
    format!("{variant:?}").to_ascii_lowercase()
}

fn describe_change(roster: &Roster, change: &RosterChange) -> Option<(&'static str, String)> {
    let get_member = |member: &MemberId| &roster.members[member.0 as usize].name;
    let get_peer = |peer: &PeerId| &roster.peers[peer.0 as usize].name[..];
    let get_site = |site: &SiteId| &roster.sites[usize::from(site.0)].name;
    let get_volume = |volume: &VolumeId| &roster.volumes.list_rows()[usize::from(volume.0)].name;
    let format_removal = |Removal { members, peers }: &Removal| {
        let members = members.iter().map(|member| format!("member {}", get_member(member)));
        Vec::from_iter(members.chain(peers.iter().map(|peer| format!("peer {}", get_peer(peer))))).join(", ")
    };
    Some(match change {
        RosterChange::Enrol(enrolment) => {
            let JoinRequest { peer, ticket, .. } = &enrolment.request;
            let (kind, id) = (format_variant(peer.kind), format_ticket_id(ticket.terms.ticket_key));
            let (site, issuer) = (&peer.site.name, get_peer(&ticket.terms.issuer));
            ("join", format!("{kind} {} of {} at {site}, with ticket {id} from {issuer}", peer.name, peer.member))
        }
        RosterChange::ChangeTickets { issued: Some(terms), .. } => {
            let (id, kind, role) =
                (format_ticket_id(terms.ticket_key), format_variant(terms.kind), format_variant(terms.role));
            ("invite", format!("ticket {id} for {role} {}, kind {kind}, uses {}", terms.member, terms.max_uses))
        }
        RosterChange::ChangeTickets { revoked, .. } => {
            let is_name_key = |key| roster.members.iter().any(|member| derive_name_key(&member.name) == key);
            let ids = Vec::from_iter(revoked.iter().copied().filter(|&key| !is_name_key(key)).map(format_ticket_id));
            (!ids.is_empty()).then(|| ("revoke", format!("ticket {}", ids.join(", "))))?
        }
        RosterChange::BeginRemoval(removal) | RosterChange::LockOut(removal, _) => {
            ("begin_removal", format_removal(removal))
        }
        RosterChange::Remove(removal, _) => ("remove", format_removal(removal)),
        RosterChange::Recover(recovery) => ("recover", format!("without {}", format_removal(&recovery.removal))),
        RosterChange::SetRole(member, role, _) => {
            ("set_role", format!("{} to {}", get_member(member), format_variant(role)))
        }
        RosterChange::SetDraining(servers, is_draining) => (
            if *is_draining { "drain" } else { "cancel_drain" },
            Vec::from_iter(servers.iter().map(get_peer)).join(", "),
        ),
        RosterChange::ChangeSite(site, settings) => {
            let link = settings.link.map(|link| format!(", link {}", format_variant(link))).unwrap_or_default();
            let inbound = settings.inbound.map(|inbound| format!(", inbound {inbound}")).unwrap_or_default();
            ("set_site", format!("{}{link}{inbound}", get_site(site)))
        }
        RosterChange::ChangePeer { peer, site, address } => {
            ("set_peer", format!("{}, site {}, address {address}", get_peer(peer), get_site(site)))
        }
        &RosterChange::ChangeDrive { retention_seconds, repair_delay_seconds } => {
            let [retention, repair_delay] = [retention_seconds, repair_delay_seconds].map(format_period);
            ("set_drive", format!("retention {retention}, repair delay {repair_delay}"))
        }
        RosterChange::Purge(file_key, _, version) => {
            ("purge", format!("version {version} of the file with ID {file_key}"))
        }
        RosterChange::ChangeVolume(VolumeChange::Create { name, home, list, trusted_sites, .. }) => {
            let home = home.as_ref().map(|(site, _)| format!(", home {}", get_site(site))).unwrap_or_default();
            let entries = list.iter().flatten().map(|(&principal, &level)| format_entry(roster, principal, level));
            let entries = Vec::from_iter(entries).join(" ");
            let list = list.as_ref().map(|_| format!(", access [{entries}], {}", format_sites(roster, trusted_sites)));
            ("create_volume", format!("{name}{home}{}", list.unwrap_or_default()))
        }
        RosterChange::ChangeVolume(VolumeChange::SetQuota(volume, quota_bytes)) => {
            let quota = quota_bytes.map_or("none".to_owned(), |byte_count| format!("{byte_count} bytes"));
            ("set_volume", format!("{}, quota {quota}", get_volume(volume)))
        }
        RosterChange::ChangeAccess(change, _) => describe_access_change(roster, change),
        RosterChange::ChangeVolume(VolumeChange::MoveHome(volume, site)) => {
            ("set_volume", format!("{}, home {}", get_volume(volume), get_site(site)))
        }
        RosterChange::ChangeVolume(VolumeChange::Delete(volume)) => ("delete_volume", get_volume(volume).clone()),
        RosterChange::ChangeVolume(VolumeChange::Undelete(volume)) => ("undelete_volume", get_volume(volume).clone()),
        RosterChange::EnableFeatures(level) => ("enable_features", format!("level {level}")),
        RosterChange::BeginEpoch(_)
        | RosterChange::Checkpoint(_)
        | RosterChange::BeginGenerations(_)
        | RosterChange::CompleteGenerations(_)
        | RosterChange::SuspendAttesters(_)
        | RosterChange::SetCapacities(_)
        | RosterChange::ShareKeys(_)
        | RosterChange::ReclassifySites(_) => {
            return None;
        }
    })
}

fn format_entry(roster: &Roster, principal: Principal, level: AccessLevel) -> String {
    format!("{}:{}", roster.get_principal_name(principal), format_variant(level))
}

fn format_sites(roster: &Roster, sites: &BTreeSet<SiteId>) -> String {
    let names = Vec::from_iter(sites.iter().map(|site| &roster.sites[usize::from(site.0)].name[..]));
    format!("trusted sites [{}]", names.join(" "))
}

/// Returns the action and the detail of `change`.
pub(crate) fn describe_access_change(roster: &Roster, change: &AccessChange) -> (&'static str, String) {
    let get_member = |member: MemberId| roster.get_principal_name(Principal::Member(member));
    let get_volume = |volume: VolumeId| &roster.volumes.list_rows()[usize::from(volume.0)].name;
    let format_expiry = |time: Option<i64>| {
        // The formatter fails after the year 9999.
        let time = time.map(|time| UNIX_EPOCH + Duration::from_secs(time.clamp(0, 253_402_300_799).unsigned_abs()));
        time.map_or("no expiry".to_owned(), |time| format!("expiry at {}", humantime::format_rfc3339_seconds(time)))
    };
    match *change {
        AccessChange::SetEntry(volume, principal, Some(level)) => {
            ("grant_access", format!("{}, {}", get_volume(volume), format_entry(roster, principal, level)))
        }
        AccessChange::SetEntry(volume, principal, None) => {
            ("revoke_access", format!("{}, {}", get_volume(volume), roster.get_principal_name(principal)))
        }
        AccessChange::SetReadOnly(volume, is_read_only) => {
            ("set_volume", format!("{}, read-only {is_read_only}", get_volume(volume)))
        }
        AccessChange::SetTrustedSites(volume, ref sites) => {
            ("set_volume", format!("{}, {}", get_volume(volume), format_sites(roster, sites)))
        }
        AccessChange::RetireKey(volume) => ("rotate_volume", get_volume(volume).clone()),
        AccessChange::SetGroupMember(ref group, member, is_member) => {
            (if is_member { "add_to_group" } else { "remove_from_group" }, format!("{group}, {}", get_member(member)))
        }
        AccessChange::AddMember { ref name, role, is_guest, expires_at } => {
            let action = if is_guest { "add_guest" } else { "add_member" };
            (action, format!("{} {name}, {}", format_variant(role), format_expiry(expires_at)))
        }
        AccessChange::SetExpiry(member, time) => {
            ("set_expiry", format!("{}, {}", get_member(member), format_expiry(time)))
        }
        AccessChange::MarkUnattended(key) => ("mark_unattended", format!("ticket {}", format_ticket_id(key))),
    }
}
