//! Connects the network to the roster.

use std::future::ready;
use std::sync::Arc;

use anyhow::Context;
use futures::FutureExt;
use meshdrive_membership::Membership;
use meshdrive_net::{Network, NetworkOptions};
use meshdrive_provision::DataDirectory;
use meshdrive_roster::RosterStore;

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
