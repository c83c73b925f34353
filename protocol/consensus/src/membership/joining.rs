//! Enrols the peers that present a ticket.

use std::sync::Arc;

use bytes::Bytes;
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::codec::{decode_request, encode};
use meshdrive_core::environment::{Method, Request};
use meshdrive_core::ids::{PublicKey, RosterVersion, SiteId};
use meshdrive_core::interface::{DriveError, DriveResult};
use meshdrive_core::record::LogId;
use meshdrive_core::roster::{LinkClass, Peer, PeerKind, Role, Roster, Site};
use meshdrive_roster::{Enrolment, Genesis, Grant, JoinRequest, RosterChange, SiteSettings, find_member, is_same_name};
use serde::{Deserialize, Serialize};

use crate::membership::service::{BACKGROUND_TIMEOUT, Membership, convert_consensus_error, convert_roster_error};
use crate::membership::site_names::check_site_name;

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
            self.check_ticket(&roster, &request).await?;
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

    /// Records the `capacities` of the servers, in ascending order of their IDs, unless the roster has similar ratios.
    pub async fn set_capacities(&self, capacities: &[(meshdrive_core::ids::PeerId, u64)]) -> DriveResult<()> {
        let build_change = |roster: &Roster| {
            Ok(roster.capacities.is_outdated(capacities).then(|| RosterChange::SetCapacities(capacities.to_vec())))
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
        self.check_ticket(&roster, &request).await?;
        if self.read_wall_time(BACKGROUND_TIMEOUT).await?.latest > request.ticket.terms.expires_at {
            return Err(DriveError::Forbidden("the ticket has expired; ask an admin for a new one".to_owned()));
        }
        let build_change = |roster: &Roster| {
            if is_enrolled(roster, request.peer.public_key)? {
                return Ok(None);
            }
            let grant = match find_member(roster, &request.peer.member).is_some_and(|member| roster.is_guest(member)) {
                true => Ok(Grant::EMPTY),
                false => Grant::seal(
                    roster.drive_id,
                    roster.key_version,
                    &self.get_current_key(roster)?,
                    &request.peer.grant_key,
                ),
            };
            let enrolment = Enrolment { request: request.clone(), grant: grant.map_err(convert_roster_error)? };
            Ok(Some(RosterChange::Enrol(Box::new(enrolment))))
        };
        self.commit_change(BACKGROUND_TIMEOUT, build_change).await.map(drop)
    }

    async fn check_ticket(&self, roster: &Roster, request: &JoinRequest) -> DriveResult<()> {
        request.authorize(roster, &*self.environment.signer).map_err(convert_roster_error)?;
        // Only its record makes a restricted ticket valid, and that may not have arrived yet.
        if request.ticket.terms.key_version == 0 && self.roster.check_ticket(&request.ticket.terms).is_err() {
            self.consensus
                .reader
                .read_latest(LogId::Roster, BACKGROUND_TIMEOUT)
                .await
                .map_err(convert_consensus_error)?;
        }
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
