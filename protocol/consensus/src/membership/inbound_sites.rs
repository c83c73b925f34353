//! Keeps a server that accepts inbound connections in the roster. Without one, no quorum could undo the change.

use meshdrive_core::interface::{DriveError, DriveResult};
use meshdrive_core::roster::{PeerKind, Roster};
use meshdrive_roster::{Removal, RosterChange};

use crate::membership::service::Membership;

/// Returns whether a server that remains after `removal` accepts inbound connections.
pub(crate) fn has_inbound_server(roster: &Roster, removal: &Removal) -> bool {
    removal.iterate_remaining_peers(roster).any(|peer| peer.kind == PeerKind::Server && roster.get_site(peer).inbound)
}

/// Returns whether the peers that remain after `removal` are at several sites, and have servers that no other site dials.
pub(crate) fn are_sites_disconnected(roster: &Roster, removal: &Removal) -> bool {
    let peers = Vec::from_iter(removal.iterate_remaining_peers(roster));
    peers.iter().any(|peer| peer.kind == PeerKind::Server)
        && !has_inbound_server(roster, removal)
        && peers.iter().any(|peer| peer.site != peers[0].site)
}

impl Membership {
    /// Refuses a `change` of a site or a peer that takes away the last server which other sites can dial.
    pub(crate) fn check_inbound_change(&self, roster: &Roster, change: &RosterChange) -> DriveResult<()> {
        let (mut result, removal) = (roster.clone(), self.roster.get_pending_removal());
        match *change {
            RosterChange::ChangeSite(site, settings) => {
                let site = &mut result.sites[usize::from(site.0)];
                *site = settings.apply_to(site);
            }
            RosterChange::ChangePeer { peer, site, .. } => result.peers[peer.0 as usize].site = site,
            _ => {}
        }
        if has_inbound_server(roster, &removal) && are_sites_disconnected(&result, &removal) {
            return Err(DriveError::InvalidRequest(
                "nothing was changed: no server would accept inbound connections, so the sites could not reach each \
                 other. Join a server with a public address first"
                    .to_owned(),
            ));
        }
        Ok(())
    }
}
