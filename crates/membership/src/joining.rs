//! Issues tickets, and enrols the peers that present one.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::codec::{decode, encode};
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::environment::{Method, Request};
use meshdrive_core::ids::{PublicKey, RosterVersion};
use meshdrive_core::roster::{Peer, Role, Roster};
use meshdrive_core::signing::{Identity, Signer};
use meshdrive_drive::{DriveError, DriveResult, Invitation, InvitationRequest};
use meshdrive_roster::{
    Enrolment, Genesis, Grant, JoinRequest, RosterChange, TicketTerms, find_member, get_current_role, validate_name,
};
use serde::{Deserialize, Serialize};

use crate::service::{BACKGROUND_TIMEOUT, Membership, convert_roster_error};
use crate::ticket::{Contact, Ticket};

/// A ticket stays usable if any two servers are down.
const CONTACT_COUNT: usize = 3;
const MAX_TTL_SECONDS: u64 = 365 * 24 * 3600;

/// Enrols the sender. The reply holds only the first roster record. Repeating a successful request changes nothing.
#[derive(Serialize, Deserialize)]
pub struct EnrolRequest(pub JoinRequest);

impl Request for EnrolRequest {
    const METHOD: Method = Method(800);
    type Reply = DriveResult<Genesis>;
}

/// Asks, as an enrolled peer that is not running yet, for a page of the roster records after a version.
#[derive(Serialize, Deserialize)]
pub struct RecordsRequest(pub RosterVersion);

impl Request for RecordsRequest {
    const METHOD: Method = Method(801);
    type Reply = DriveResult<Vec<Arc<CertifiedRecord>>>;
}

impl Membership {
    /// The methods that [`Membership::handle_guest_request`] answers.
    pub const GUEST_METHODS: [Method; 2] = [EnrolRequest::METHOD, RecordsRequest::METHOD];

    /// Issues a ticket. The roster changes only when the ticket is used.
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
        let seed = SecretKey::from_bytes(self.environment.draw_bytes());
        let terms = TicketTerms {
            ticket_key: Identity::from_seed(seed.clone()).get_public_key(),
            role: resolve_role(&roster, &member, role)?,
            member,
            kind,
            max_uses,
            expires_at: self.get_wall_seconds().saturating_add_unsigned(ttl_seconds),
            key_version: roster.key_version,
            issuer: self.environment.peer_id,
        };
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
        servers
            .iter()
            .map(|server| Contact { address: server.address.clone(), public_key: server.public_key })
            .collect()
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
        let EnrolRequest(request) = decode_request(payload)?;
        if request.peer.public_key != sender {
            return Err(DriveError::Forbidden("a peer can enrol only its own key".to_owned()));
        }
        self.enrol_peer(request).await?;
        self.roster.export_genesis(1).map_err(convert_roster_error)
    }

    /// Adds the peer of `request` to the roster, unless it is there already.
    pub async fn enrol_peer(&self, request: JoinRequest) -> DriveResult<()> {
        let roster = self.roster.get_roster();
        if is_enrolled(&roster, request.peer.public_key)? {
            return Ok(());
        }
        // A sender without a ticket must not cause any message to the acceptors.
        request.authorize(&roster, &*self.environment.signer).map_err(convert_roster_error)?;
        if self.get_wall_seconds() > request.ticket.terms.expires_at {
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

    fn handle_records(&self, sender: PublicKey, payload: &[u8]) -> <RecordsRequest as Request>::Reply {
        let RecordsRequest(version) = decode_request(payload)?;
        if !is_enrolled(&self.roster.get_roster(), sender)? {
            return Err(DriveError::Forbidden("the sender is not enrolled".to_owned()));
        }
        Ok(self.roster.list_records_after(version))
    }

    fn get_wall_seconds(&self) -> i64 {
        self.environment.runtime.get_wall_time_ns() / 1_000_000_000
    }
}

fn decode_request<R: Request>(payload: &[u8]) -> DriveResult<R> {
    decode(payload).map_err(|error| DriveError::InvalidRequest(error.to_string()))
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
