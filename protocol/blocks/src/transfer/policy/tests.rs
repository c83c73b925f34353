//! Seeded property tests of the policies.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::capacities::Capacities;
use meshdrive_core::content::{REPLICA_COUNT, StripeSet, TreeRoot};
use meshdrive_core::ids::{FileKey, ObjectId, PeerId, PublicKey, SiteId};
use meshdrive_core::roster::{LinkClass, Peer, PeerKind, Roster};
use meshdrive_core::topology::{Health, Topology};
use meshdrive_roster::testing::{create_test_genesis, create_test_spec};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::broadcast::BroadcastPlan;
use super::placement::{Placement, Planner};
use super::tracker::{Registration, Scope, Tracker};
use super::window::Window;

const WRITER: PeerId = PeerId(0);

fn create_roster(site_count: u16, servers_per_site: u16) -> Roster {
    let describe_server = |index: u16| (index / servers_per_site, PeerKind::Server, PublicKey([index as u8; 32]));
    let servers: Vec<_> = (0..site_count * servers_per_site).map(describe_server).collect();
    create_test_genesis(&create_test_spec(&servers, 1)).get_roster()
}

fn plan_placement(roster: &Roster, seed: u8, is_striped: bool) -> (Placement, usize) {
    let topology = Topology::new(Arc::new(roster.clone()), WRITER);
    let planner = Planner::new(&topology, FileKey::from_bytes([seed; 32]), Some(WRITER), &|_| Health::Responsive);
    let mut placement = Placement::default();
    planner.fill_placement(&mut placement, REPLICA_COUNT, is_striped, &BTreeSet::new());
    let missing_count = planner.count_missing_servers(&placement);
    (placement, missing_count)
}

fn count_hosts_and_sites(peers: &[&Peer]) -> (usize, usize) {
    let (hosts, sites): (BTreeSet<_>, BTreeSet<_>) = peers.iter().map(|peer| (&peer.host, peer.site)).unzip();
    (hosts.len(), sites.len())
}

#[test]
fn placement_is_valid_whenever_the_roster_allows_it() {
    let (mut generator, template) = (StdRng::seed_from_u64(1), create_roster(3, 3));
    for seed in 0..=u8::MAX {
        let mut roster = template.clone();
        roster.sites.iter_mut().for_each(|site| site.inbound = generator.random());
        for peer in &mut roster.peers {
            peer.host = format!("{}-{}", peer.site, generator.random_range(0..3));
            peer.is_draining = generator.random_bool(0.4);
        }
        let eligible: Vec<&Peer> = roster.peers[1..].iter().filter(|peer| !peer.is_draining).collect();
        let (host_count, site_count) = count_hosts_and_sites(&eligible);
        let (placement, missing_count) = plan_placement(&roster, seed, seed % 2 == 0);
        assert_eq!(missing_count, REPLICA_COUNT.saturating_sub(host_count), "seed {seed}");
        for stripe in (0..StripeSet::STRIPE_COUNT).filter(|_| missing_count == 0) {
            let holders: Vec<&Peer> =
                placement.iterate_stripe_holders(stripe).flat_map(|id| roster.get_peer(id)).collect();
            let (holder_host_count, holder_site_count) = count_hosts_and_sites(&holders);
            assert!(holders.iter().all(|holder| eligible.contains(holder)), "seed {seed}");
            assert_eq!((holders.len(), holder_host_count), (REPLICA_COUNT, REPLICA_COUNT), "seed {seed}");
            assert!(holder_site_count >= site_count.min(2), "seed {seed}");
        }
    }
}

#[test]
fn second_site_is_required_from_the_start_of_a_server_there_until_it_is_absent() {
    let new_server = PeerId(6);
    let cases = [(false, Health::Down, 0), (true, Health::Down, 1), (true, Health::Absent, 0)];
    for (has_started, health, expected_missing_count) in cases {
        let mut roster = create_roster(2, 6);
        roster.peers.truncate(7);
        roster.roster_shard.generations[0].acceptors = vec![if has_started { new_server } else { WRITER }];
        let topology = Topology::new(Arc::new(roster), WRITER);
        let get_health = |server| if server == new_server { health } else { Health::Responsive };
        let planner = Planner::new(&topology, FileKey::from_bytes([0; 32]), Some(WRITER), &get_health);
        let mut placement = Placement::default();
        planner.fill_placement(&mut placement, REPLICA_COUNT, false, &BTreeSet::new());
        planner.remove_ineligible(&mut placement);
        assert_eq!(planner.count_missing_servers(&placement), expected_missing_count);
    }
}

#[test]
fn second_site_is_not_required_while_only_its_retired_server_has_run() {
    let (retired_server, new_server) = (PeerId(6), PeerId(7));
    for is_removed in [false, true] {
        let mut roster = create_roster(2, 6);
        roster.peers.truncate(8);
        roster.roster_shard.generations[0].acceptors = vec![retired_server];
        (roster.peers[6].is_draining, roster.peers[6].removed_at) = (true, is_removed.then_some(roster.version));
        let topology = Topology::new(Arc::new(roster), WRITER);
        let get_health = |server| if server == new_server { Health::Down } else { Health::Responsive };
        let planner = Planner::new(&topology, FileKey::from_bytes([0; 32]), Some(WRITER), &get_health);
        let mut placement = Placement::default();
        planner.fill_placement(&mut placement, REPLICA_COUNT, false, &BTreeSet::new());
        planner.remove_ineligible(&mut placement);
        assert_eq!(planner.count_missing_servers(&placement), 0);
    }
}

#[test]
fn stripes_are_spread_evenly_over_the_writers_site_and_two_well_connected_sites() {
    let mut roster = create_roster(6, 5);
    roster.sites[..4].iter_mut().for_each(|site| site.link = LinkClass::Starlink);
    let (placement, _) = plan_placement(&roster, 1, true);
    let sites: Vec<SiteId> = placement.iterate_peers().map(|peer| roster.peers[peer.0 as usize].site).collect();
    assert_eq!(sites[..4], [SiteId(0); 4]);
    assert_eq!(sites[4..].iter().collect::<BTreeSet<_>>(), BTreeSet::from([&SiteId(4), &SiteId(5)]));
    assert!(placement.assignments.iter().all(|assignment| assignment.stripes.0.count_ones() == 16));
}

#[test]
fn sites_and_servers_get_content_in_proportion_to_their_capacities() {
    let mut roster = create_roster(17, 2);
    let get_capacity = |server: &Peer| if server.id.0.is_multiple_of(4) { 3 } else { 1 };
    roster.capacities = Capacities::new(&Vec::from_iter(roster.peers.iter().map(|peer| (peer.id, get_capacity(peer)))));
    for is_striped in [false, true] {
        let mut stripe_counts = [0.0; 2];
        for assignment in
            (0..=u8::MAX).flat_map(|seed| plan_placement(&roster, seed, is_striped).0.assignments.split_off(1))
        {
            stripe_counts[usize::from(assignment.peer.0.is_multiple_of(4))] +=
                f64::from(assignment.stripes.0.count_ones() * u32::from(assignment.peer.0 > 1));
        }
        // 8 large servers have half of the capacity, and 24 small ones the other.
        assert!((0.8..1.25).contains(&(stripe_counts[1] / stripe_counts[0])), "{stripe_counts:?}");
    }
}

#[test]
fn repair_of_one_server_is_spread_over_the_unmetered_ones() {
    let mut roster = create_roster(7, 2);
    roster.sites[6].link = LinkClass::Lte;
    let (topology, lost) = (Topology::new(Arc::new(roster.clone()), WRITER), PeerId(2));
    let get_health = |server| if server == lost { Health::Absent } else { Health::Responsive };
    let mut copy_counts = BTreeMap::<PeerId, usize>::new();
    for seed in 0..=u8::MAX {
        let (mut placement, root) =
            (plan_placement(&roster, seed, false).0, TreeRoot { id: ObjectId([seed; 32]), height: 0 });
        if placement.get_stripes(lost).0 != 0 {
            let planner = Planner::for_repair(&topology, FileKey::from_bytes([seed; 32]), root, &get_health);
            planner.remove_ineligible(&mut placement);
            planner.fill_placement(&mut placement, REPLICA_COUNT, false, &BTreeSet::new());
            *copy_counts.entry(placement.assignments[2].peer).or_default() += 1;
        }
    }
    let total_count = copy_counts.values().sum::<usize>();
    assert!(copy_counts.iter().all(|(server, count)| server.0 < 12 && count * 4 < total_count), "{copy_counts:?}");
}

#[test]
fn tracker_directs_peers_to_earlier_ones_with_bounded_fan_out() {
    let (mut tracker, mut child_counts) = (Tracker::default(), BTreeMap::new());
    for peer in (0..50).map(PeerId) {
        let registration = Registration { peer, scope: Scope::Lan, root_count: 2, can_forward: true };
        let ancestors = tracker.register_downloader(registration, &[ObjectId([0; 32])], Duration::ZERO).1.remove(0);
        assert!(ancestors.iter().all(|&ancestor| ancestor < peer));
        *child_counts.entry(ancestors.first().copied()).or_insert(0) += 1;
    }
    assert_eq!(child_counts.remove(&None), Some(2));
    assert_eq!(child_counts.into_values().max(), Some(2));
}

#[test]
fn window_follows_the_delivery_rate_within_its_limit() {
    let mut roster = create_roster(1, 1);
    roster.sites[0].link = LinkClass::Geo;
    let mut window = Window::new(&Topology::new(Arc::new(roster), WRITER), 24 << 20);
    let mut now = Duration::ZERO;
    for (interval_ms, expected_chunk_count) in [(10, 24), (3000, 8)] {
        for _ in 0..100 {
            now += Duration::from_millis(interval_ms);
            window.record_start(1 << 20);
            window.record_completion(1 << 20, now);
        }
        assert_eq!(window.get_size() >> 20, expected_chunk_count);
    }
}

#[test]
fn chunks_that_share_a_gateway_at_one_site_share_one_at_another() {
    let topology = Topology::new(Arc::new(create_roster(2, 4)), WRITER);
    let find_gateways = |byte| {
        [0, 1].map(|site| topology.rank_gateways(Some(SiteId(site)), ObjectId([byte; 32]), &|_| Health::Responsive)[0])
    };
    assert_eq!((0..=u8::MAX).map(find_gateways).collect::<BTreeSet<_>>().len(), 4);
}

#[test]
fn suspect_holder_sends_no_push() {
    let (topology, suspect) = (Topology::new(Arc::new(create_roster(8, 1)), WRITER), PeerId(1));
    let mut plan = BroadcastPlan::new(&topology, 64 << 10);
    (1..4).for_each(|server| plan.add_seed(PeerId(server)));
    let get_health = |server| if server == suspect { Health::Suspect } else { Health::Responsive };
    plan.add_gateways(FileKey::from_bytes([0; 32]), &[], &get_health);
    let edges = plan.into_edges();
    assert!(edges.len() == 4 && edges.iter().all(|edge| edge.sender != suspect), "{edges:?}");
}
