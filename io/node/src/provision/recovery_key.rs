//! Recovery keys: the private key of an admin's peer that has no machine yet.

use std::path::Path;

use anyhow::{Context, Result, bail};
use meshdrive_consensus::membership::{Contact, EnrolRequest, Ticket};
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::roster::{PeerKind, Site};
use meshdrive_core::signing::{Identity, Signer};
use meshdrive_roster::{Genesis, SiteSettings};

use crate::provision::directory::{check_unused, complete_directory, read_roster_file};
use crate::provision::files::{create_private_directory, lock_directory};
use crate::provision::identity::{PublicIdentity, write_identity};
use crate::provision::join::{JoinedPeer, Sponsor, describe_peer, enrol_with_any_contact};
use crate::provision::options::PeerOptions;

/// Names the format and its version. The seed and the hash of the drive's first record follow it.
const PREFIX: &str = "meshdrive-recovery-1:";

fn build_options(name: &str, site: Site) -> PeerOptions {
    let (site_settings, listen) = (SiteSettings::default(), ([0, 0, 0, 0], 7400).into());
    PeerOptions { name: name.to_owned(), site, site_settings, host: None, listen, advertise: None, api: None }
}

/// Enrols the laptop `name` with `ticket`, and returns its key. Nothing is written to disk.
pub async fn create_recovery_key(ticket: &str, name: &str, site: Site) -> Result<String> {
    let (ticket, seed): (Ticket, _) = (ticket.parse()?, SecretKey::generate());
    let identity = Identity::from_seed(seed.clone());
    let spec = build_options(name, site).build_spec(
        &ticket.signed_terms.terms.member,
        PeerKind::Laptop,
        PublicIdentity::from(&identity),
    );
    enrol_with_any_contact(&identity, &ticket, &EnrolRequest(ticket.sign_request(spec), SiteSettings::default()))
        .await?;
    Ok(format!("{PREFIX}{}:{}", hex::encode(seed.as_bytes()), ticket.first_hash))
}

/// Creates the data directory of the peer with `key`. It needs one server that `roster_file` lists, and no quorum.
pub async fn use_recovery_key(
    data_directory: &Path,
    key: &str,
    roster_file: &Path,
    listen: std::net::SocketAddr,
) -> Result<JoinedPeer> {
    let key = key.trim_start_matches('\u{feff}').split_whitespace().collect::<String>().to_ascii_lowercase();
    let mut genesis = read_roster_file(roster_file)?;
    let digits =
        key.strip_prefix(PREFIX).and_then(|rest| rest.strip_suffix(&format!(":{}", genesis.compute_first_hash())));
    let seed = digits.and_then(|digits| hex::FromHex::from_hex(digits).ok()).map(SecretKey::from_bytes);
    let seed = seed.context("the recovery key is mistyped, or belongs to another drive than the roster file")?;
    let identity = Identity::from_seed(seed.clone());
    fetch_from_any_server(&identity, &mut genesis).await?;
    let roster = genesis.get_roster();
    let peer = roster
        .iterate_peers()
        .find(|peer| peer.public_key == identity.get_public_key())
        .context("the recovery key was removed")?;
    let site = roster.get_site(peer);
    create_private_directory(data_directory)?;
    let _lock = lock_directory(data_directory)?;
    check_unused(data_directory)?;
    write_identity(data_directory, &seed)?;
    let options = PeerOptions { listen, ..build_options(&peer.name, site.clone()) };
    complete_directory(data_directory, &options.build_config(peer.kind), &genesis)?;
    Ok(describe_peer(&roster, peer))
}

async fn fetch_from_any_server(identity: &Identity, genesis: &mut Genesis) -> Result<()> {
    let roster = genesis.get_roster();
    let fetches = roster.iterate_servers().map(|server| {
        let (contact, mut genesis) =
            (Contact { address: server.address.clone(), public_key: server.public_key }, genesis.clone());
        Box::pin(async move {
            let sponsor = Sponsor { identity, drive_id: roster.drive_id, contact: &contact, lan_addresses: Vec::new() };
            sponsor.fetch_records(&mut genesis).await.map(|()| genesis)
        })
    });
    match futures::future::select_ok(fetches).await {
        Ok((current, _)) => *genesis = current,
        Err(error) => bail!("the recovery key is mistyped or removed, or no server is reachable: {error:#}"),
    }
    Ok(())
}
