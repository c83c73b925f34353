//! Connects the network to the roster.

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures::FutureExt;
use meshdrive_core::signing::Identity;
use meshdrive_membership::Membership;
use meshdrive_net::{Network, NetworkOptions, call_as_guest};
use meshdrive_provision::DataDirectory;
use meshdrive_roster::RosterStore;

/// The pause between requests for the record of this peer's removal.
const REMOVAL_PULL_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) fn bind_network(directory: &DataDirectory) -> anyhow::Result<Arc<Network>> {
    let config = &directory.config;
    let options = NetworkOptions {
        listen: config.listen,
        upload_limit: config.upload_limit,
        download_limit: config.download_limit,
    };
    Network::bind(options, directory.identity.clone(), directory.peer_id, Arc::new(directory.genesis.get_roster()))
        .with_context(|| format!("cannot listen on UDP address {}", config.listen))
}

/// Keeps the peers that `network` admits equal to those in `roster`.
pub(crate) fn follow_roster(network: Arc<Network>, roster: Arc<RosterStore>) {
    let mut current = roster.get_roster();
    network.set_roster(current.clone());
    tokio::spawn(async move {
        loop {
            current = roster.wait_for_version(current.version + 1).await;
            network.set_roster(current.clone());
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
            let reply = call_as_guest(&identity, roster.drive_id, &server.address, server.public_key, method, request);
            anyhow::Ok(store.apply_guest_reply(&reply.await?)?)
        };
        if let Err(error) = pull.await {
            tracing::debug!(%reporter, %error, "cannot confirm this peer's removal");
        }
        tokio::time::sleep(REMOVAL_PULL_INTERVAL).await;
    }
}
