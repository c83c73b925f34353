//! The choice of acceptors.

use std::collections::BTreeSet;

use meshdrive_core::ids::PeerId;
use meshdrive_core::roster::{LinkClass, Peer, Roster};
use meshdrive_roster::testing::create_test_genesis;
use meshdrive_roster::{list_served_shards, select_acceptors};

use crate::fixture::create_spec;

/// Returns a roster with 4 servers on 2 hosts at each site. Sites from `fibre_count` on have satellite links.
fn create_roster(site_count: u16, fibre_count: u16) -> Roster {
    let mut spec = create_spec((0..site_count * 4).map(|index| index / 4), u32::MAX, 256);
    for (index, peer) in (0..).zip(&mut spec.peers) {
        peer.host = format!("host-{}", index / 2);
        peer.site.link = if index / 4 < fibre_count { LinkClass::Fibre } else { LinkClass::Geo };
    }
    create_test_genesis(&spec).get_roster()
}

fn iterate_acceptor_sets(roster: &Roster) -> impl Iterator<Item = Vec<&Peer>> {
    let get_peer = |&id| roster.get_peer(id).unwrap();
    roster.iterate_shards().map(move |(_, shard)| shard.get_acceptor_set().acceptors.iter().map(get_peer).collect())
}

#[test]
fn acceptors_are_balanced_over_distinct_well_connected_sites() {
    let roster = create_roster(30, 9);
    for acceptors in iterate_acceptor_sets(&roster) {
        assert_eq!(acceptors.iter().map(|peer| peer.site).collect::<BTreeSet<_>>().len(), 5);
        assert!(acceptors.iter().all(|peer| roster.get_site(peer).is_well_connected()));
    }
    let mean = 257 * 5 / 36;
    assert!((0..36).all(|id| (mean / 2..=mean * 3 / 2).contains(&list_served_shards(&roster, PeerId(id)).len())));
}

#[test]
fn no_site_holds_a_quorum_and_no_host_holds_two_acceptors() {
    for fibre_count in 1..=3 {
        for acceptors in iterate_acceptor_sets(&create_roster(3, fibre_count)) {
            assert_eq!(acceptors.iter().map(|peer| &peer.host).collect::<BTreeSet<_>>().len(), 5);
            assert!((0..3).all(|site| acceptors.iter().filter(|peer| peer.site.0 == site).count() <= 2));
        }
    }
}

#[test]
fn absent_server_changes_only_its_own_positions() {
    let roster = create_roster(9, 9);
    for (id, shard) in roster.iterate_shards() {
        let current = &shard.get_acceptor_set().acceptors;
        let selected = select_acceptors(&roster, id, |server| server != PeerId(7));
        assert_eq!(selected.len(), 5);
        assert!(current.iter().all(|server| selected.contains(server) == (*server != PeerId(7))));
    }
}
