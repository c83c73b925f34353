//! Applies `[relays]` of `config.toml`, which reconnects sites that have no quorum to change the roster.

use std::collections::BTreeMap;
use std::sync::Arc;

use meshdrive_consensus::membership::create_problem;
use meshdrive_core::ids::PeerId;
use meshdrive_core::interface::Problem;
use meshdrive_core::roster::Roster;
use meshdrive_roster::is_same_name;

/// Maps the name of a server to the `host:port` at which it accepts connections from other sites.
pub(crate) type RelayAddresses = BTreeMap<String, String>;

pub(crate) fn find_server(roster: &Roster, name: &str) -> Option<PeerId> {
    roster.iterate_servers().find(|server| is_same_name(&server.name, name)).map(|server| server.id)
}

/// Returns the roster by which this peer routes: each server of `relays` has that address, and its site is inbound.
pub(crate) fn apply_relays(mut roster: Arc<Roster>, relays: &RelayAddresses) -> Arc<Roster> {
    for (name, address) in relays {
        if let Some(id) = find_server(&roster, name) {
            let Roster { peers, sites, .. } = Arc::make_mut(&mut roster);
            let server = &mut peers[id.0 as usize];
            server.address.clone_from(address);
            sites[usize::from(server.site.0)].inbound = true;
        }
    }
    roster
}

/// Reports a name in `relays` that is no server of `roster`.
pub(crate) fn check_relays(roster: &Roster, relays: &RelayAddresses) -> Option<Problem> {
    let name = relays.keys().find(|name| find_server(roster, name).is_none())?;
    let detail = format!("[relays] in config.toml names {name:?}, which is no server of the drive.");
    Some(create_problem("invalid_config", detail, "Use a name from `meshdrive peer list`, or delete that line."))
}
