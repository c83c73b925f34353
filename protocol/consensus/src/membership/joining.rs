//! Issues tickets, and enrols the peers that present one.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::codec::{decode_request, encode};
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::environment::{Method, Request};
use meshdrive_core::ids::{PublicKey, RosterVersion, SiteId};
use meshdrive_core::interface::{DriveError, DriveResult, Invitation, InvitationRequest};
use meshdrive_core::roster::{LinkClass, Peer, PeerKind, Role, Roster, Site};
use meshdrive_core::signing::{Identity, Signer};
use meshdrive_roster::{
    Enrolment, Genesis, Grant, JoinRequest, RosterChange, SiteSettings, TicketTerms, find_member, get_current_role,
    is_same_name, validate_name,
};
use serde::{Deserialize, Serialize};

use crate::membership::service::{BACKGROUND_TIMEOUT, Membership, convert_roster_error};
use crate::membership::site_names::check_site_name;
use crate::membership::ticket::{Contact, Ticket};

/// A ticket stays usable if any two servers are down.
const CONTACT_COUNT: usize = 3;
/// For each server. A router without hairpin NAT does not forward its own public address from the LAN.
const MAX_LAN_CONTACT_COUNT: usize = 2;
const MAX_TTL_SECONDS: u64 = 365 * 24 * 3600;

/// Enrols the sender and changes its site's settings.
///
/// The reply holds only the first roster record. Repeating a successful request changes nothing.
#[derive(Serialize, Deserialize)]
pub struct EnrolRequest(pub JoinRequest, pub SiteSettings);

impl Request for EnrolRequest {
    const METHOD: Method = Method::ENROL;
    type Reply = DriveResult<Genesis>;
}

/// Asks, as an enrolled peer that is not running yet, for a page of the roster records after a version.
#[derive(Serialize, Deserialize)]
pub struct RecordsRequest(pub RosterVersion);

impl Request for RecordsRequest {
    const METHOD: Method = Method::FETCH_ENROLMENT_RECORDS;
    type Reply = DriveResult<Vec<Arc<CertifiedRecord>>>;
}

impl Membership {
    /// The methods that [`Membership::handle_guest_request`] answers.
    pub const GUEST_METHODS: [Method; 2] = [EnrolRequest::METHOD, RecordsRequest::METHOD];

    /// Issues a ticket, and records its terms in the roster.
    pub async fn create_invitation(&self, request: InvitationRequest, timeout: Duration) -> DriveResult<Invitation> {
        let InvitationRequest { member, role, kind, max_uses, ttl_seconds } = request;
        validate_name("the member name", &member).map_err(convert_roster_error)?;
        if max_uses == 0 {
            return Err(DriveError::InvalidRequest("max_uses must be at least 1".to_owned()));
        }
        if !(1..=MAX_TTL_SECONDS).contains(&ttl_seconds) {
            return Err(DriveError::InvalidRequest(format!(
                "ttl_seconds must be 1 to {MAX_TTL_SECONDS}, not {ttl_seconds}"
            )));
        }
        let roster = self.read_roster_as_admin(timeout).await?;
        let seed = SecretKey::from_bytes(self.environment.generate_bytes());
        let now = self.read_wall_time(timeout).await?.earliest;
        let terms = TicketTerms {
            ticket_key: Identity::from_seed(seed.clone()).get_public_key(),
            role: resolve_role(&roster, &member, role)?,
            member,
            kind,
            max_uses,
            expires_at: now.saturating_add_unsigned(ttl_seconds),
            key_version: roster.key_version,
            issuer: self.environment.peer_id,
        };
        self.record_ticket(&terms, now, timeout).await?;
        let ticket = Ticket {
            drive_id: roster.drive_id,
            first_hash: self.roster.export_genesis(1).map_err(convert_roster_error)?.compute_first_hash(),
            contacts: self.select_contacts(&roster),
            signed_terms: terms.sign(roster.drive_id, &*self.environment.signer),
            seed,
        };
        Ok(Invitation { ticket: ticket.to_string() })
    }

    /// Prefers live servers that any site can dial, at distinct sites. The order is otherwise fixed, so concurrent
    /// joins queue at one server instead of competing for the roster log.
    fn select_contacts(&self, roster: &Roster) -> Vec<Contact> {
        let mut servers: Vec<&Peer> = Vec::new();
        for _ in 0..CONTACT_COUNT {
            let best = roster.iterate_servers().filter(|server| !servers.contains(server)).min_by_key(|server| {
                let (site, shares_site) =
                    (roster.get_site(server), servers.iter().any(|other| other.site == server.site));
                (!site.inbound, !self.liveness.is_live(server.id), server.is_draining, shares_site, site.link)
            });
            servers.extend(best);
        }
        let list_contacts = |server: &Peer| {
            let lan_addresses = self.environment.transport.list_lan_addresses(server.id).into_iter();
            let lan_addresses = lan_addresses.map(|address| address.to_string()).filter(|text| *text != server.address);
            let addresses = [server.address.clone()].into_iter().chain(lan_addresses.take(MAX_LAN_CONTACT_COUNT));
            Vec::from_iter(addresses.map(|address| Contact { address, public_key: server.public_key }))
        };
        servers.into_iter().flat_map(list_contacts).collect()
    }

    /// Answers a request from the owner of the key `sender`, which need not be in the roster.
    pub async fn handle_guest_request(self: Arc<Self>, method: Method, sender: PublicKey, payload: Bytes) -> Bytes {
        if method == EnrolRequest::METHOD {
            encode(&self.handle_enrol(sender, &payload).await).into()
        } else {
            encode(&self.handle_records(sender, &payload)).into()
        }
    }

    async fn handle_enrol(&self, sender: PublicKey, payload: &[u8]) -> <EnrolRequest as Request>::Reply {
        let EnrolRequest(request, settings) = parse_request(payload)?;
        if request.peer.public_key != sender {
            return Err(DriveError::Forbidden("a peer can enrol only its own key".to_owned()));
        }
        let site_name = request.peer.site.name.clone();
        let check_permission =
            |kind, role| check_site_change(&self.roster.get_roster(), &site_name, settings, kind, role);
        // The first check spares the ticket. It is unverified, so the second one reads the roster.
        check_permission(request.ticket.terms.kind, Some(request.ticket.terms.role))?;
        let roster = self.roster.get_roster();
        if !is_enrolled(&roster, sender)? {
            // The refusal names another site, which only the holder of a valid ticket may learn.
            self.check_ticket(&roster, &request)?;
            check_site_name(&roster, &site_name, settings)?;
            self.plan_site_change(&roster, &site_name, settings)?;
        }
        self.enrol_peer(request).await?;
        let roster = self.roster.get_roster();
        let is_sender =
            |peer: &&Peer| peer.public_key == sender && is_same_name(&roster.get_site(peer).name, &site_name);
        if let Some(peer) = roster.iterate_peers().find(is_sender) {
            check_permission(peer.kind, roster.get_role_at(peer.id, roster.version))?;
            self.change_site(&site_name, settings).await?;
        }
        self.roster.export_genesis(1).map_err(convert_roster_error)
    }

    /// Gives the site `name` the `settings`, unless it has them.
    pub async fn change_site(&self, name: &str, settings: SiteSettings) -> DriveResult<()> {
        if settings.find_differing_site(&self.roster.get_roster(), name).is_some() {
            self.commit_change(BACKGROUND_TIMEOUT, |roster| self.plan_site_change(roster, name, settings)).await?;
        }
        Ok(())
    }

    fn plan_site_change(
        &self,
        roster: &Roster,
        name: &str,
        settings: SiteSettings,
    ) -> DriveResult<Option<RosterChange>> {
        let change = settings.find_differing_site(roster, name).map(|site| RosterChange::ChangeSite(site, settings));
        change.iter().try_for_each(|change| self.check_inbound_change(roster, change))?;
        Ok(change)
    }

    /// Gives each of the sites that are declared as fibre its measured class, unless it has it.
    pub async fn reclassify_sites(&self, classes: &[(SiteId, LinkClass)]) -> DriveResult<()> {
        let build_change = |roster: &Roster| {
            let mut classes = classes.to_vec();
            classes.retain(|&(site, link)| roster.sites[usize::from(site.0)].link != link);
            Ok((!classes.is_empty()).then_some(RosterChange::ReclassifySites(classes)))
        };
        self.commit_change(BACKGROUND_TIMEOUT, build_change).await.map(drop)
    }

    /// Adds the peer of `request` to the roster, unless it is there already.
    pub async fn enrol_peer(&self, request: JoinRequest) -> DriveResult<()> {
        let roster = self.roster.get_roster();
        if is_enrolled(&roster, request.peer.public_key)? {
            return Ok(());
        }
        // A sender without a ticket must not cause any message to the acceptors.
        self.check_ticket(&roster, &request)?;
        if self.read_wall_time(BACKGROUND_TIMEOUT).await?.latest > request.ticket.terms.expires_at {
            return Err(DriveError::Forbidden("the ticket has expired; ask an admin for a new one".to_owned()));
        }
        let build_change = |roster: &Roster| {
            if is_enrolled(roster, request.peer.public_key)? {
                return Ok(None);
            }
            let grant = Grant::seal(
                roster.drive_id,
                roster.key_version,
                &self.get_current_key(roster)?,
                &request.peer.grant_key,
            );
            let enrolment = Enrolment { request: request.clone(), grant: grant.map_err(convert_roster_error)? };
            Ok(Some(RosterChange::Enrol(Box::new(enrolment))))
        };
        self.commit_change(BACKGROUND_TIMEOUT, build_change).await.map(drop)
    }

    fn check_ticket(&self, roster: &Roster, request: &JoinRequest) -> DriveResult<()> {
        request.authorize(roster, &*self.environment.signer).map_err(convert_roster_error)?;
        self.roster.check_ticket(&request.ticket.terms).map_err(convert_roster_error)
    }

    fn handle_records(&self, sender: PublicKey, payload: &[u8]) -> <RecordsRequest as Request>::Reply {
        let RecordsRequest(version) = parse_request(payload)?;
        if !is_enrolled(&self.roster.get_roster(), sender)? {
            return Err(DriveError::Forbidden("the sender is not enrolled".to_owned()));
        }
        Ok(self.roster.list_records_after(version))
    }
}

/// Refuses `settings` that would change the site `name`, unless the peer is a server or belongs to an admin.
fn check_site_change(
    roster: &Roster,
    name: &str,
    settings: SiteSettings,
    kind: PeerKind,
    role: Option<Role>,
) -> DriveResult<()> {
    let is_permitted = kind == PeerKind::Server || role == Some(Role::Admin);
    let Some(site) = settings.find_differing_site(roster, name).filter(|_| !is_permitted) else { return Ok(()) };
    let Site { link, inbound, .. } = roster.get_declared_site(site);
    Err(DriveError::Forbidden(format!(
        "site {name:?} has link = {link:?} and inbound = {inbound}, which only a server or an admin can change; \
         omit --link, --inbound and --no-inbound"
    )))
}

fn parse_request<R: Request>(payload: &[u8]) -> DriveResult<R> {
    decode_request(payload).map_err(|error| DriveError::InvalidRequest(error.to_string()))
}

/// Returns whether `public_key` belongs to a peer, or an error if that peer was removed.
fn is_enrolled(roster: &Roster, public_key: PublicKey) -> DriveResult<bool> {
    match roster.peers.iter().find(|peer| peer.public_key == public_key) {
        Some(peer) if peer.removed_at.is_some() => {
            Err(DriveError::Forbidden(format!("peer {:?} was removed; join with a new data directory", peer.name)))
        }
        peer => Ok(peer.is_some()),
    }
}

/// Refuses a `requested` role that the new peers would not have, since they act with their member's current role.
fn resolve_role(roster: &Roster, member: &str, requested: Option<Role>) -> DriveResult<Role> {
    match (find_member(roster, member).and_then(|id| get_current_role(roster, id)), requested) {
        (Some(current), Some(requested)) if current != requested => Err(DriveError::InvalidRequest(format!(
            "member {member:?} already has the role {current:?}; omit the role, or change it first"
        ))),
        (current, requested) => Ok(current.or(requested).unwrap_or(Role::Writer)),
    }
}
