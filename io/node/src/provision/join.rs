//! Enrols a new machine in a running drive.

use std::net::SocketAddr;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use meshdrive_consensus::membership::{Contact, EnrolRequest, RecordsRequest, Ticket};
use meshdrive_core::codec::{decode, encode};
use meshdrive_core::environment::Request;
use meshdrive_core::ids::{DriveId, PublicKey};
use meshdrive_core::interface::DriveError;
use meshdrive_core::roster::{Peer, PeerKind, Roster};
use meshdrive_core::signing::Identity;
use meshdrive_net::call_as_guest;
use meshdrive_roster::{Genesis, PeerSpec, is_same_name};
use serde::Serialize;

use crate::provision::directory::{
    check_unused, complete_directory, is_provisioned, read_genesis, write_contacts, write_genesis,
};
use crate::provision::files::{create_private_directory, lock_directory};
use crate::provision::identity::{PublicIdentity, read_identity, read_or_create_identity};
use crate::provision::options::PeerOptions;

/// A peer as the roster lists it after [`join_drive`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct JoinedPeer {
    /// The drive's name.
    pub drive: String,
    /// The member who owns the peer.
    pub member: String,
    /// The peer's name.
    pub name: String,
    /// The peer's site.
    pub site: String,
    /// Server or laptop.
    pub kind: PeerKind,
    /// Whether the peer is the only one at its site.
    pub is_alone_at_site: bool,
    /// Whether access lists cover the peer only at a volume's trusted sites.
    #[serde(skip)]
    pub is_unattended: bool,
}

/// Creates the keys of a new peer in `data_directory`, and enrols it with `ticket`.
///
/// An interrupted join can be repeated without spending another use of the ticket. If `data_directory` already belongs
/// to the ticket's drive, only its roster file is updated.
pub async fn join_drive(data_directory: &Path, ticket: &str, options: &PeerOptions) -> Result<JoinedPeer> {
    let ticket: Ticket = ticket.parse()?;
    let terms = &ticket.signed_terms.terms;
    options.validate(terms.kind)?;
    create_private_directory(data_directory)?;
    let _lock = lock_directory(data_directory)?;
    let is_new = !is_provisioned(data_directory)?;
    let identity = if is_new {
        check_unused(data_directory)?;
        read_or_create_identity(data_directory)?
    } else {
        read_matching_genesis(data_directory, &ticket)?;
        read_identity(data_directory)?
    };
    let spec = options.build_spec(&terms.member, terms.kind, PublicIdentity::from(&identity));
    let request = EnrolRequest(ticket.sign_request(spec.clone()), options.site_settings);
    let genesis = enrol_with_any_contact(&identity, &ticket, &request).await?;
    let joined_peer = find_joined_peer(&genesis, &spec)?;
    write_contacts(data_directory, &ticket.contacts)?;
    if is_new {
        complete_directory(data_directory, &options.build_config(joined_peer.kind), &genesis)?;
    } else {
        write_genesis(data_directory, &genesis)?;
    }
    Ok(joined_peer)
}

/// Updates the roster file of the peer in `data_directory` through the servers of `ticket`, which reconnects a peer whose
/// known servers are all gone. Any ticket of the drive serves, and is not spent. Returns `None` if there is no peer.
pub async fn reconnect_peer(data_directory: &Path, ticket: &str) -> Result<Option<JoinedPeer>> {
    if !is_provisioned(data_directory)? {
        return Ok(None);
    }
    let ticket: Ticket = ticket.parse()?;
    let _lock = lock_directory(data_directory).context("stop the peer first")?;
    let (roster, identity) =
        (read_matching_genesis(data_directory, &ticket)?.get_roster(), read_identity(data_directory)?);
    let PublicIdentity { public_key, grant_key } = PublicIdentity::from(&identity);
    let peer = find_peer(&roster, public_key)?;
    let spec = PeerSpec {
        name: peer.name.clone(),
        member: roster.get_member(peer).name.clone(),
        site: roster.get_site(peer).clone(),
        host: peer.host.clone(),
        kind: peer.kind,
        address: peer.address.clone(),
        public_key,
        grant_key,
    };
    let request = EnrolRequest(ticket.sign_request(spec), Default::default());
    let genesis = enrol_with_any_contact(&identity, &ticket, &request).await?;
    let roster = genesis.get_roster();
    let joined_peer = describe_peer(&roster, find_peer(&roster, public_key)?);
    write_contacts(data_directory, &ticket.contacts)?;
    write_genesis(data_directory, &genesis)?;
    Ok(Some(joined_peer))
}

fn read_matching_genesis(data_directory: &Path, ticket: &Ticket) -> Result<Genesis> {
    let genesis = read_genesis(data_directory)?;
    let is_same_drive = genesis.compute_first_hash() == ticket.first_hash;
    ensure!(is_same_drive, "{} belongs to another drive; choose another data directory", data_directory.display());
    Ok(genesis)
}

fn find_peer(roster: &Roster, public_key: PublicKey) -> Result<&Peer> {
    roster.iterate_peers().find(|peer| peer.public_key == public_key).context("the roster does not list this peer")
}

pub(crate) fn describe_peer(roster: &Roster, peer: &Peer) -> JoinedPeer {
    JoinedPeer {
        drive: roster.drive_name.clone(),
        member: roster.get_member(peer).name.clone(),
        name: peer.name.clone(),
        site: roster.get_site(peer).name.clone(),
        kind: peer.kind,
        is_alone_at_site: roster.iterate_peers().all(|other| other.site != peer.site || other.id == peer.id),
        is_unattended: roster.is_unattended(peer),
    }
}

/// Returns the peer with the key of `spec`. An earlier join may have enrolled that key with other values.
fn find_joined_peer(genesis: &Genesis, spec: &PeerSpec) -> Result<JoinedPeer> {
    let roster = genesis.get_roster();
    let peer = find_peer(&roster, spec.public_key)?;
    let (name, member, site) = (&peer.name, &roster.get_member(peer).name, &roster.get_site(peer).name);
    let has_same_names = [(name, &spec.name), (member, &spec.member), (site, &spec.site.name)]
        .iter()
        .all(|(left, right)| is_same_name(left, right));
    ensure!(
        has_same_names && peer.kind == spec.kind && (peer.kind == PeerKind::Laptop || peer.address == spec.address),
        "the data directory is already enrolled as {:?} {name:?} of member {member:?} at site {site:?}, address {}; \
         repeat those values or choose another data directory",
        peer.kind,
        peer.address
    );
    Ok(describe_peer(&roster, peer))
}

/// Asks the next contact also after a refusal, because a contact's roster may be behind.
pub(crate) async fn enrol_with_any_contact(
    identity: &Identity,
    ticket: &Ticket,
    request: &EnrolRequest,
) -> Result<Genesis> {
    let mut errors = Vec::new();
    for contacts in ticket.contacts.chunk_by(|left, right| left.public_key == right.public_key) {
        let lan_addresses = contacts[1..].iter().filter_map(|contact| contact.address.parse().ok()).collect();
        match (Sponsor { identity, drive_id: ticket.drive_id, contact: &contacts[0], lan_addresses })
            .enrol_peer(ticket, request)
            .await
        {
            Ok(genesis) => return Ok(genesis),
            Err(error) => errors.push(error),
        }
    }
    let is_refusal = |error: &&anyhow::Error| {
        matches!(error.downcast_ref(), Some(DriveError::Forbidden(_) | DriveError::InvalidRequest(_)))
    };
    if let Some(refusal) = errors.iter().find(is_refusal) {
        bail!("the drive refused the enrolment: {refusal}");
    }
    let causes: Vec<String> = errors.iter().map(|error| format!("{error:#}")).collect();
    bail!("no server of the ticket completed the enrolment; repeat the command to retry: {}", causes.join("; "))
}

/// The server through which a peer enrols.
pub(crate) struct Sponsor<'a> {
    pub identity: &'a Identity,
    pub drive_id: DriveId,
    pub contact: &'a Contact,
    pub lan_addresses: Vec<SocketAddr>,
}

impl Sponsor<'_> {
    /// Sends `request`, then fetches the roster log and verifies it from the hash in the ticket.
    async fn enrol_peer(&self, ticket: &Ticket, request: &EnrolRequest) -> Result<Genesis> {
        let mut genesis = self.send_request(request).await??;
        let is_expected = genesis.get_version() == 1 && genesis.compute_first_hash() == ticket.first_hash;
        ensure!(is_expected, "the first roster record from {} does not match the ticket", self.contact.address);
        self.fetch_records(&mut genesis).await.map(|()| genesis)
    }

    pub async fn fetch_records(&self, genesis: &mut Genesis) -> Result<()> {
        loop {
            let records = self.send_request(&RecordsRequest(genesis.get_version())).await??;
            if records.is_empty() {
                return Ok(());
            }
            records.into_iter().try_for_each(|record| genesis.append_record(record, self.identity))?;
        }
    }

    async fn send_request<R: Request + Sync>(&self, request: &R) -> Result<R::Reply> {
        let Contact { address, public_key } = self.contact;
        let reply = call_as_guest(
            self.identity,
            self.drive_id,
            address,
            &self.lan_addresses,
            *public_key,
            R::METHOD,
            encode(request).into(),
        );
        Ok(decode(&reply.await?)?)
    }
}
