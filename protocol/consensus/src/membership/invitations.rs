//! Issues tickets.
//!
//! The roster has only a ticket's terms. Its secret derives from the issuer's key and the request ID, so the issuer, and no
//! other peer, can give it again to a retry.

use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::access::EVERYONE;
use meshdrive_core::codec::hash_value;
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::environment::{Method, Request};
use meshdrive_core::ids::{PeerId, PublicKey, RequestId};
use meshdrive_core::interface::{ChangeOptions, DriveError, DriveResult, Invitation, InvitationRequest};
use meshdrive_core::roster::{Peer, PeerKind, Role, Roster};
use meshdrive_core::signing::{Identity, Signer};
use meshdrive_roster::{
    AccessChange, RosterChange, TicketTerms, check_admin, find_group, find_member, get_current_role, is_same_name,
    validate_name,
};
use serde::{Deserialize, Serialize};

use crate::membership::open_tickets::format_ticket_id;
use crate::membership::reporting::format_peer_names;
use crate::membership::service::{BACKGROUND_TIMEOUT, Membership, convert_roster_error};
use crate::membership::ticket::{Contact, Ticket};

/// A ticket stays usable if any two servers are down.
const CONTACT_COUNT: usize = 3;
/// For each server. A router without hairpin NAT does not forward its own public address from the LAN.
const MAX_LAN_CONTACT_COUNT: usize = 2;
const MAX_TTL_SECONDS: u64 = 365 * 24 * 3600;

/// Asks the issuer for the ticket of a decided request of the sender's member.
#[derive(Serialize, Deserialize)]
struct TicketRequest(RequestId);

impl Request for TicketRequest {
    const METHOD: Method = Method::FETCH_TICKET;
    type Reply = DriveResult<Invitation>;
}

impl Membership {
    pub(crate) fn serve_tickets(self: &Arc<Self>) {
        self.environment.serve(self, Self::handle_ticket_request);
    }

    /// Issues a ticket, records its terms in the roster, and ends the tickets that have expired.
    pub async fn create_invitation(
        &self,
        request: InvitationRequest,
        options: impl Into<ChangeOptions>,
    ) -> DriveResult<Invitation> {
        let InvitationRequest { member, role, kind, max_uses, ttl_seconds, guest, member_ttl_seconds, unattended } =
            request.clone();
        // Request IDs of earlier releases depend on the first encoding.
        let arguments = (&member, role, kind, max_uses, ttl_seconds);
        let is_restricted = guest || member_ttl_seconds.is_some() || unattended;
        let call = match is_restricted {
            false => self.begin_call("invitation", &arguments, options),
            true => self.begin_call("invitation", &(arguments, guest, member_ttl_seconds, unattended), options),
        };
        validate_name("the member name", &member).map_err(convert_roster_error)?;
        if max_uses == 0 {
            return Err(DriveError::InvalidRequest("max_uses must be at least 1".to_owned()));
        }
        if !(1..=MAX_TTL_SECONDS).contains(&ttl_seconds) {
            return Err(DriveError::InvalidRequest(format!(
                "ttl_seconds must be 1 to {MAX_TTL_SECONDS}, not {ttl_seconds}"
            )));
        }
        self.read_roster_as_admin(call.timeout).await?;
        let now = self.read_wall_time(call.timeout).await?.earliest;
        let ticket_key = Identity::from_seed(self.derive_ticket_seed(call.request_id)).get_public_key();
        if is_restricted && self.roster.find_request(call.request_id).is_none() {
            self.record_restrictions(&request, ticket_key, now, call.timeout).await?;
        }
        let build_change = |roster: &Roster| {
            let is_temporary = check_invited_member(roster, &request)?;
            let terms = TicketTerms {
                ticket_key,
                role: resolve_role(roster, &member, role)?,
                member: member.clone(),
                kind,
                max_uses,
                expires_at: now.saturating_add_unsigned(ttl_seconds),
                // Such a ticket must end if a restore undoes its restrictions. So only this record makes it valid.
                key_version: if is_temporary || unattended { 0 } else { roster.key_version },
                issuer: self.environment.peer_id,
            };
            let expired = self.roster.list_open_tickets().into_iter().filter(|(terms, _)| terms.expires_at < now);
            let revoked = expired.map(|(terms, _)| terms.ticket_key).collect();
            Ok(Some(RosterChange::ChangeTickets { issued: Some(terms), revoked }))
        };
        self.commit_call(call, build_change).await?;
        let terms = self.find_issued_terms(call.request_id).ok_or(DriveError::OutcomeUnknown)?;
        if terms.issuer == self.environment.peer_id {
            return self.build_invitation(call.request_id, terms);
        }
        self.environment.call(terms.issuer, &TicketRequest(call.request_id), call.timeout).await.map_err(|_| {
            DriveError::Unavailable(format!(
                "an earlier call has issued ticket {}, and only {} has its secret: start that peer, or revoke the \
                 ticket and use another Idempotency-Key",
                format_ticket_id(terms.ticket_key),
                format_peer_names(&self.roster.get_roster(), [terms.issuer])
            ))
        })?
    }

    /// Adds a new member that is a guest or has an expiry, and marks the ticket of unattended laptops.
    async fn record_restrictions(
        &self,
        request: &InvitationRequest,
        ticket_key: PublicKey,
        now: i64,
        timeout: Duration,
    ) -> DriveResult<()> {
        let InvitationRequest { member, role, guest, member_ttl_seconds, .. } = request;
        if *guest || member_ttl_seconds.is_some() {
            if request.kind == PeerKind::Server || *member_ttl_seconds == Some(0) {
                let detail = "a guest or a member with an expiry cannot own a server, and its time must be above 0";
                return Err(DriveError::InvalidRequest(detail.to_owned()));
            }
            let expires_at = member_ttl_seconds.map(|seconds| now.saturating_add_unsigned(seconds));
            let build_change = |roster: &Roster| {
                let role = resolve_role(roster, member, *role)?;
                let change = match find_member(roster, member) {
                    None => Some(AccessChange::AddMember { name: member.clone(), role, is_guest: *guest, expires_at }),
                    Some(id) => {
                        check_invited_member(roster, request)?;
                        expires_at.map(|time| AccessChange::SetExpiry(id, Some(time)))
                    }
                };
                change.map(|change| self.add_key_grants(roster, change)).transpose()
            };
            self.commit_change(timeout, build_change).await?;
        }
        if request.unattended {
            let change = AccessChange::MarkUnattended(ticket_key);
            self.commit_change(timeout, |roster| self.add_key_grants(roster, change.clone()).map(Some)).await?;
        }
        Ok(())
    }

    async fn handle_ticket_request(
        self: Arc<Self>,
        sender: PeerId,
        TicketRequest(request_id): TicketRequest,
    ) -> DriveResult<Invitation> {
        let (roster, peer) = (self.read_roster_as_admin(BACKGROUND_TIMEOUT).await?, self.environment.peer_id);
        check_admin(&roster, sender).map_err(convert_roster_error)?;
        let get_member = |peer| roster.get_peer(peer).map(|peer| peer.member);
        let terms = (self.find_issued_terms(request_id))
            .filter(|terms| terms.issuer == peer && get_member(peer) == get_member(sender))
            .ok_or_else(|| {
                DriveError::Forbidden("this peer has issued no such ticket for the sender's member".into())
            })?;
        self.build_invitation(request_id, terms)
    }

    fn find_issued_terms(&self, request_id: RequestId) -> Option<TicketTerms> {
        match RosterChange::from_record(&*self.roster.find_request(request_id)?).ok()?? {
            RosterChange::ChangeTickets { issued, .. } => issued,
            _ => None,
        }
    }

    /// Ed25519 signatures are deterministic, and this one never leaves the peer.
    fn derive_ticket_seed(&self, request_id: RequestId) -> SecretKey {
        let digest = hash_value("ticket seed request", &(self.roster.get_roster().drive_id, request_id));
        SecretKey::from_bytes(hash_value("ticket seed", &self.environment.signer.sign(&digest)))
    }

    fn build_invitation(&self, request_id: RequestId, terms: TicketTerms) -> DriveResult<Invitation> {
        let roster = self.roster.get_roster();
        let ticket = Ticket {
            drive_id: roster.drive_id,
            first_hash: self.roster.export_genesis(1).map_err(convert_roster_error)?.compute_first_hash(),
            contacts: self.select_contacts(&roster),
            signed_terms: terms.sign(roster.drive_id, &*self.environment.signer),
            seed: self.derive_ticket_seed(request_id),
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
}

/// Checks that the ticket of `request` gives no more than it asks for. Returns whether its member is a guest or has an expiry.
fn check_invited_member(roster: &Roster, request: &InvitationRequest) -> DriveResult<bool> {
    let (name, member) = (&request.member, find_member(roster, &request.member));
    let is_guest = member.is_some_and(|id| roster.is_guest(id));
    let is_temporary = is_guest || member.is_some_and(|id| roster.access.expiry_times.contains_key(&id));
    let detail = match member {
        None if is_same_name(name, EVERYONE) || find_group(roster, name).is_some() => "is the name of a group",
        None if request.guest || request.member_ttl_seconds.is_some() => "has been removed meanwhile",
        Some(_) if request.guest && !is_guest => "is a member already, and cannot become a guest",
        Some(_) if is_temporary && request.kind == PeerKind::Server => "is a guest or expires, and cannot own a server",
        _ => return Ok(is_temporary),
    };
    Err(DriveError::InvalidRequest(format!("{name:?} {detail}")))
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
