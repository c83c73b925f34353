//! How laptops get their roster leases.

use meshdrive_core::environment::Method;
use meshdrive_core::ids::PeerId;
use meshdrive_core::roster::PeerKind;
use meshdrive_simenv::World;

use crate::cluster::*;

const LAPTOP: PeerId = PeerId(5);

/// Starts 5 servers at their own sites, then [`LAPTOP`] and `server_count` servers at the slow site.
fn start_slow_site(server_count: usize) -> Cluster {
    let mut layout: Vec<_> = (0..5).map(|site| (site, PeerKind::Server)).collect();
    layout.push((SLOW_SITE, PeerKind::Laptop));
    layout.extend(vec![(SLOW_SITE, PeerKind::Server); server_count]);
    let cluster = Cluster::start_with_layout(&layout);
    for (near, far) in (5..layout.len() as u32).flat_map(|near| (0..5).map(move |far| (near, far))) {
        cluster.set_latency(PeerId(near), PeerId(far), SECOND * 325 / 1000);
    }
    cluster.run_for(SECOND * 20);
    cluster
}

fn has_lease(cluster: &Cluster, peer: PeerId) -> bool {
    cluster.get_peer(peer).consensus.roster_lease.covers_key(1)
}

#[test]
fn lease_has_no_gap_on_a_geostationary_link_and_costs_few_requests() {
    for (server_count, max_request_count) in [(0, 15), (1, 15), (2, 0)] {
        let cluster = start_slow_site(server_count);
        let messages = cluster.record_messages(|| {
            assert!(!cluster.run_until(SECOND * 60, || !has_lease(&cluster, LAPTOP)), "{server_count} servers");
        });
        let requests = messages.iter().filter(|message| message.method == Method::REQUEST_LEASE_OFFER);
        let request_count = requests.filter(|message| message.source == LAPTOP).count();
        assert!(request_count <= max_request_count, "{request_count} requests with {server_count} servers");
    }
}

#[test]
fn one_server_cannot_extend_a_lease() {
    let cluster = start_slow_site(1);
    cluster.drop_messages(|message| message.method == Method::REQUEST_LEASE_OFFER);
    cluster.run_for(SECOND * 8);
    assert_eq!([LAPTOP, PeerId(6)].map(|peer| has_lease(&cluster, peer)), [false, true]);
    cluster.clear_message_filter();
    assert!(cluster.run_until(SECOND * 10, || has_lease(&cluster, LAPTOP)));
}

#[test]
fn leases_end_within_8_seconds_without_a_quorum() {
    let cluster = start_slow_site(2);
    (0..3).for_each(|id| cluster.crash_peer(PeerId(id)));
    cluster.run_for(SECOND * 8);
    assert!((3..8).all(|id| !has_lease(&cluster, PeerId(id))));
}

#[test]
fn lease_ends_while_a_laptop_is_stopped_even_if_one_clock_hides_that() {
    let faults = [(World::freeze_peer as fn(&World, PeerId), 0), (World::suspend_peer, -8_000_000_000)];
    for (stop_peer, wall_offset_ns) in faults {
        let cluster = start_slow_site(2);
        stop_peer(&cluster, LAPTOP);
        cluster.run_for(SECOND * 8);
        cluster.set_wall_clock_offset(LAPTOP, wall_offset_ns);
        cluster.resume_peer(LAPTOP);
        assert!(!has_lease(&cluster, LAPTOP));
        assert!(cluster.run_until(SECOND * 5, || has_lease(&cluster, LAPTOP)));
    }
}
