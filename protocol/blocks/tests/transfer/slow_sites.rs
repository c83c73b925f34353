//! A slow site holds and forwards other sites' content only where a save needs its replica.

use meshdrive_core::environment::UplinkState;
use meshdrive_core::ids::PeerId;
use meshdrive_core::roster::LinkClass;

use crate::cluster::{Cluster, WAN_ROUND_TRIP};
use crate::files::{LARGE_LENGTH, SMALL_LENGTH};
use crate::uploads::make_first_site_slow;

#[test]
fn slow_site_is_no_spare() {
    let cluster = Cluster::start_with(4, 1, 1, make_first_site_slow);
    cluster.save_file(PeerId(3), None, 10_000);
    cluster.run_for(WAN_ROUND_TRIP);
    assert_eq!(cluster.count_wan_bytes(0, "received"), 0);
}

#[test]
fn slow_site_is_no_holder_instead_of_fibre_sites_that_are_slower_than_the_writer() {
    let cluster = Cluster::start_with(4, 1, 1, make_first_site_slow);
    for server in [4, 6].map(PeerId) {
        cluster.simulation.set_uplink_state(server, UplinkState { bytes_per_second: 2_500_000, is_busy: false });
    }
    assert!(!cluster.save_file(PeerId(3), None, SMALL_LENGTH).list_holders().contains(&PeerId(0)));
}

#[test]
fn slow_holders_forward_nothing_of_a_large_save() {
    let cluster = Cluster::start_with(4, 1, 1, |spec| {
        spec.peers
            .iter_mut()
            .filter(|peer| peer.site.name != "site-0")
            .for_each(|peer| peer.site.link = LinkClass::Lte);
    });
    cluster.assert_replicated(PeerId(1), &cluster.save_file(PeerId(1), None, LARGE_LENGTH));
    assert_eq!([1, 2, 3].map(|site| cluster.count_wan_bytes(site, "sent")), [0; 3]);
}
