//! Enrols a new machine in a running drive.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use meshdrive_core::codec::{decode, encode};
use meshdrive_core::environment::Request;
use meshdrive_core::roster::PeerKind;
use meshdrive_core::signing::Identity;
use meshdrive_drive::DriveError;
use meshdrive_membership::{Contact, EnrolRequest, RecordsRequest, Ticket};
use meshdrive_net::call_as_guest;
use meshdrive_roster::{Genesis, PeerSpec, is_same_name};
use serde::Serialize;

use crate::directory::{
    check_unused, complete_directory, create_private_directory, is_provisioned, lock_directory, read_genesis,
    write_genesis,
};
use crate::identity::{PublicIdentity, read_identity, read_or_create_identity};
use crate::options::PeerOptions;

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
}

/// Creates the keys of a new peer in `data_directory`, and enrols it with `ticket`.
///
/// An interrupted join can be repeated without spending another use of the ticket. If `data_directory` already belongs
/// to the ticket's drive, only its roster file is updated, which reconnects a peer whose known servers are all gone.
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
        let is_same_drive = read_genesis(data_directory)?.compute_first_hash() == ticket.first_hash;
        ensure!(is_same_drive, "{} belongs to another drive; choose another data directory", data_directory.display());
        read_identity(data_directory)?
    };
    let spec = options.build_spec(&terms.member, terms.kind, PublicIdentity::from(&identity));
    let genesis = enrol_with_any_contact(&identity, &ticket, &spec).await?;
    let joined_peer = find_joined_peer(&genesis, &spec)?;
    if is_new {
        complete_directory(data_directory, &options.build_config(joined_peer.kind), &genesis)?;
    } else {
        write_genesis(data_directory, &genesis)?;
    }
    Ok(joined_peer)
}

/// Returns the peer with the key of `spec`. An earlier join may have enrolled that key with other values.
fn find_joined_peer(genesis: &Genesis, spec: &PeerSpec) -> Result<JoinedPeer> {
    let roster = genesis.get_roster();
    let peer = roster
        .iterate_peers()
        .find(|peer| peer.public_key == spec.public_key)
        .context("the roster does not list the new peer")?;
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
    Ok(JoinedPeer {
        drive: roster.drive_name.clone(),
        member: member.clone(),
        name: name.clone(),
        site: site.clone(),
        kind: peer.kind,
    })
}

/// Asks the next contact also after a refusal, because a contact's roster may be behind.
async fn enrol_with_any_contact(identity: &Identity, ticket: &Ticket, spec: &PeerSpec) -> Result<Genesis> {
    let request = EnrolRequest(ticket.sign_request(spec.clone()));
    let mut errors = Vec::new();
    for contact in &ticket.contacts {
        match (Sponsor { identity, ticket, contact }).enrol_peer(&request).await {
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
struct Sponsor<'a> {
    identity: &'a Identity,
    ticket: &'a Ticket,
    contact: &'a Contact,
}

impl Sponsor<'_> {
    /// Sends `request`, then fetches the roster log and verifies it from the hash in the ticket.
    async fn enrol_peer(&self, request: &EnrolRequest) -> Result<Genesis> {
        let mut genesis = self.send_request(request).await??;
        let is_expected = genesis.get_version() == 1 && genesis.compute_first_hash() == self.ticket.first_hash;
        ensure!(is_expected, "the first roster record from {} does not match the ticket", self.contact.address);
        loop {
            let records = self.send_request(&RecordsRequest(genesis.get_version())).await??;
            if records.is_empty() {
                return Ok(genesis);
            }
            records.into_iter().try_for_each(|record| genesis.append_record(record, self.identity))?;
        }
    }

    async fn send_request<R: Request + Sync>(&self, request: &R) -> Result<R::Reply> {
        let Contact { address, public_key } = self.contact;
        let reply =
            call_as_guest(self.identity, self.ticket.drive_id, address, *public_key, R::METHOD, encode(request).into());
        Ok(decode(&reply.await?)?)
    }
}
