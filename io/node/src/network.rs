//! Connects the network to the roster.

use std::future::ready;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures::FutureExt;
use meshdrive_consensus::membership::Membership;
use meshdrive_core::roster::{Peer, PeerKind, Roster};
use meshdrive_core::signing::Identity;
use meshdrive_net::{Network, NetworkOptions, RateLimits, TLS_PORT, call_as_guest};
use meshdrive_roster::{RosterStore, SiteSettings};
use tokio::sync::watch;

use crate::limits::get_current_limits;
use crate::provision::{DataDirectory, TlsListen};
use crate::relay_announcements::{Announcement, RelayAnnouncer};
use crate::relays::{RelayAddresses, apply_relays};

/// The pause between requests for the record of this peer's removal.
const REMOVAL_PULL_INTERVAL: Duration = Duration::from_secs(2);

/// The pause between searches for sites that are wrongly declared to accept inbound connections.
const REACHABILITY_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// The pause between searches for sites whose measurements ask for another link class.
const CLASS_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A server waits this long for further measurements, and twice as long for each server that should act before it.
const RECLASSIFICATION_DELAY: Duration = Duration::from_secs(1);
/// Each change moves shards. So the pause after one of this server's changes doubles, up to this.
const MAX_RECLASSIFICATION_PAUSE: Duration = Duration::from_secs(3600);

pub(crate) fn bind_network(directory: &DataDirectory) -> anyhow::Result<Arc<Network>> {
    let config = &directory.config;
    let RateLimits { upload_limit, download_limit, limits_only_wan } = get_current_limits(config);
    let options = NetworkOptions { listen: config.listen, upload_limit, download_limit, limits_only_wan };
    let roster = Arc::new(directory.genesis.get_roster());
    let network = Network::bind(options, directory.identity.clone(), directory.peer_id, roster.clone())
        .with_context(|| format!("cannot listen on UDP address {}", config.listen))?;
    for contact in directory.read_contacts() {
        let server = roster.iterate_servers().find(|server| server.public_key == contact.public_key);
        if let Some((server, address)) = server.zip(contact.address.parse().ok()) {
            network.add_address_hint(server.id, address);
        }
    }
    if let Some(server) = roster.get_peer(directory.peer_id).filter(|peer| peer.kind == PeerKind::Server) {
        bind_tls_listener(&network, directory, &server.address)?;
    }
    Ok(network)
}

fn bind_tls_listener(
    network: &Arc<Network>,
    directory: &DataDirectory,
    advertised_address: &str,
) -> anyhow::Result<()> {
    let listen_on = |address| {
        network.listen_for_tunnels(address).with_context(|| format!("cannot listen on TCP address {address}"))
    };
    let listen_ip = directory.config.listen.ip();
    let advertised_ip = advertised_address.parse().map_or(listen_ip, |address: SocketAddr| address.ip());
    match directory.config.tls_listen {
        TlsListen::Address(address) => drop(listen_on(address)?),
        // A drive on one machine needs no tunnels.
        TlsListen::Automatic if !listen_ip.is_loopback() && !advertised_ip.is_loopback() => {
            if let Err(error) = listen_on(SocketAddr::new(listen_ip, TLS_PORT)) {
                tracing::warn!("{error:#}. Peers on networks without UDP cannot dial this server; see tls_listen");
            }
        }
        TlsListen::Automatic | TlsListen::Off => {}
    }
    Ok(())
}

/// Keeps the peers that `network` admits equal to those in `roster`, and its routes in step with `relays` and `announcer`.
pub(crate) fn follow_roster(
    network: Arc<Network>,
    roster: Arc<RosterStore>,
    mut relays: watch::Receiver<RelayAddresses>,
    announcer: &RelayAnnouncer,
) {
    let mut announcement = announcer.announcement.subscribe();
    let set_roster = move |roster: &Arc<Roster>, relays: &RelayAddresses, announcement: &Option<Announcement>| {
        let announced = announcement.as_ref().and_then(|announcement| announcement.select_relay(roster));
        network.set_roster(apply_relays(apply_relays(roster.clone(), relays), &announced.unwrap_or_default()));
    };
    let mut current = roster.get_roster();
    set_roster(&current, &relays.borrow_and_update(), &announcement.borrow_and_update());
    tokio::spawn(async move {
        loop {
            tokio::select! {
                newer = roster.wait_for_version(current.version + 1) => current = newer,
                Ok(()) = relays.changed() => {}
                Ok(()) = announcement.changed() => {}
            }
            set_roster(&current, &relays.borrow_and_update(), &announcement.borrow_and_update());
        }
    });
}

/// Opens the few requests that a peer may send before this peer's roster lists it, such as the one to join.
pub(crate) fn admit_guests(network: &Network, roster: &Arc<RosterStore>, membership: &Arc<Membership>) {
    for method in RosterStore::GUEST_METHODS {
        let roster = roster.clone();
        let handler =
            move |key, payload: bytes::Bytes| ready(roster.handle_guest_request(method, key, &payload)).boxed();
        network.register_guest_handler(method, Arc::new(handler));
    }
    for method in Membership::GUEST_METHODS {
        let membership = membership.clone();
        let handler = move |key, payload| membership.clone().handle_guest_request(method, key, payload).boxed();
        network.register_guest_handler(method, Arc::new(handler));
    }
}

/// Fetches the roster record that proves a server's report that this peer was removed.
pub(crate) async fn confirm_removal(
    network: Arc<Network>,
    store: Arc<RosterStore>,
    membership: Arc<Membership>,
    identity: Arc<Identity>,
) {
    while !membership.is_removed() {
        let reporter = network.wait_for_removal_report().await;
        let pull = async {
            let (roster, (method, request)) = (store.get_roster(), store.encode_guest_pull());
            let server = roster.get_peer(reporter).context("the server is not in the roster")?;
            let reply =
                call_as_guest(&identity, roster.drive_id, &server.address, &[], server.public_key, method, request);
            anyhow::Ok(store.apply_guest_reply(&reply.await?)?)
        };
        if let Err(error) = pull.await {
            tracing::debug!(%reporter, %error, "cannot confirm this peer's removal");
        }
        tokio::time::sleep(REMOVAL_PULL_INTERVAL).await;
    }
}

/// Records in the roster that a site is behind NAT, so that it no longer counts for relays, acceptors and replicas.
pub(crate) async fn correct_sites(network: Arc<Network>, store: Arc<RosterStore>, membership: Arc<Membership>) {
    loop {
        tokio::time::sleep(REACHABILITY_CHECK_INTERVAL).await;
        let topology = store.get_topology();
        if !topology.is_server(topology.local_peer) {
            continue;
        }
        for site in network.list_undialable_sites().await {
            let name = store.get_roster().sites[usize::from(site.0)].name.clone();
            match membership.change_site(&name, SiteSettings { link: None, inbound: Some(false) }).await {
                Ok(()) => tracing::info!(site = name, "the site is behind NAT, and is now listed as not inbound"),
                Err(error) => tracing::debug!(site = name, %error, "cannot list the site as not inbound"),
            }
        }
    }
}

/// Records in the roster that a site's link is much slower than fibre, or no longer is. Only a server runs it.
pub(crate) async fn reclassify_sites(network: Arc<Network>, store: Arc<RosterStore>, membership: Arc<Membership>) {
    let mut pause = CLASS_CHECK_INTERVAL;
    loop {
        tokio::time::sleep(pause).await;
        let (topology, classes) = (store.get_topology(), network.list_misclassified_sites());
        let is_fast = |server: &&Peer| {
            topology.is_well_connected(server.id) && classes.iter().all(|&(site, _)| site != server.site)
        };
        let rank = topology.iterate_servers().filter(is_fast).position(|server| server.id == topology.local_peer);
        let Some(rank) = rank.filter(|_| !classes.is_empty()) else { continue };
        tokio::time::sleep(RECLASSIFICATION_DELAY * (1 + 2 * rank as u32)).await;
        let classes = network.list_misclassified_sites();
        // If the sites have changed, an earlier server is at work.
        if classes.is_empty() || store.get_roster().sites != topology.roster.sites {
            continue;
        }
        match membership.reclassify_sites(&classes).await {
            Ok(()) => {
                for (site, link) in classes {
                    let site = store.get_roster().sites[usize::from(site.0)].name.clone();
                    tracing::info!(site, ?link, "the site has a new link class, which follows its measured link");
                }
                pause = (2 * pause).min(MAX_RECLASSIFICATION_PAUSE);
            }
            Err(error) => tracing::debug!(%error, "cannot change the link classes of sites"),
        }
    }
}

#[cfg(test)]
mod tests;
