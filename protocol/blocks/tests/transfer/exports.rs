//! Saves whose direct copies would take longer than one copy that the holders exchange.

use std::time::Duration;

use meshdrive_core::environment::{Method, UplinkState};
use meshdrive_core::ids::PeerId;
use meshdrive_simenv::Verdict;

use crate::cluster::{Cluster, WAN_ROUND_TRIP};
use crate::files::{SMALL_LENGTH, assert_copies};

/// A gigabit uplink needs 33 ms for it.
const LENGTH: usize = 4 << 20;
const WRITER: PeerId = PeerId(1);
const SITE_COUNT: u16 = 7;

fn start_cluster() -> Cluster {
    Cluster::start_with(SITE_COUNT, 1, 1, |spec| spec.chunk_size = 1 << 20)
}

#[test]
fn four_mebibytes_leave_the_site_once_and_no_relay_sends_more() {
    let cluster = start_cluster();
    let (file, elapsed) = cluster.measure(cluster.get_peer(WRITER).save_file(None, LENGTH));
    cluster.assert_replicated(WRITER, &file.unwrap());
    assert!(elapsed < WAN_ROUND_TRIP * 8 / 5, "took {elapsed:?}");
    (0..SITE_COUNT).for_each(|site| assert_copies(cluster.count_wan_bytes(site.into(), "sent"), LENGTH, 1.02));
}

fn set_site_uplink(cluster: &Cluster, site: u32, bytes_per_second: u64, is_busy: bool) {
    for peer in [2 * site, 2 * site + 1].map(PeerId) {
        cluster.simulation.set_uplink_state(peer, UplinkState { bytes_per_second, is_busy });
    }
}

#[test]
fn small_save_leaves_a_slow_or_busy_fibre_site_once_and_is_still_pushed() {
    for (bytes_per_second, is_busy) in [(5_000_000, false), (125_000_000, true)] {
        let cluster = start_cluster();
        set_site_uplink(&cluster, 0, bytes_per_second, is_busy);
        cluster.save_file(WRITER, None, SMALL_LENGTH);
        cluster.run_for(WAN_ROUND_TRIP);
        assert_copies(cluster.count_wan_bytes(0, "sent"), SMALL_LENGTH, 1.02);
        assert!((1..SITE_COUNT).all(|site| cluster.count_wan_bytes(site.into(), "received") >= SMALL_LENGTH));
    }
}

#[test]
fn site_with_a_slow_uplink_is_neither_a_holder_nor_pushed_to() {
    for slow_site in 1..SITE_COUNT.into() {
        let cluster = start_cluster();
        set_site_uplink(&cluster, 0, 5_000_000, false);
        set_site_uplink(&cluster, slow_site as u32, 1_000_000, false);
        cluster.save_file(WRITER, None, SMALL_LENGTH);
        cluster.run_for(WAN_ROUND_TRIP);
        let has_copy = |site| cluster.count_wan_bytes(site, "received") >= SMALL_LENGTH;
        assert!((1..SITE_COUNT.into()).all(|site| has_copy(site) == (site != slow_site)));
    }
}

#[test]
fn readers_prefer_the_holder_with_the_fastest_link() {
    for fast_index in 0..3 {
        let mut cluster = start_cluster();
        let file = cluster.save_file(WRITER, None, LENGTH);
        let holders = file.list_holders();
        for holder in holders.iter().filter(|&&holder| holder != holders[fast_index]) {
            set_site_uplink(&cluster, holder.0 / 2, 1_000_000, false);
        }
        let site = (1..SITE_COUNT).find(|&site| !holders.contains(&PeerId(2 * u32::from(site)))).unwrap();
        cluster.run_for(WAN_ROUND_TRIP);
        cluster.wipe_peer(PeerId(2 * u32::from(site)));
        let count_sent_bytes = || cluster.get_peer(holders[fast_index]).count_bytes("sent", "wan");
        let earlier_count = count_sent_bytes();
        cluster.run(cluster.peers[2 * usize::from(site) + 1].read_file(&file)).unwrap();
        assert!(count_sent_bytes() - earlier_count >= LENGTH);
    }
}

#[test]
fn whole_read_of_four_mebibytes_takes_one_round_trip() {
    let mut cluster = start_cluster();
    let file = cluster.save_file(WRITER, None, LENGTH);
    cluster.run_for(WAN_ROUND_TRIP);
    let servers = (1..u32::from(SITE_COUNT)).map(|site| PeerId(2 * site));
    servers.filter(|server| !file.list_holders().contains(server)).for_each(|server| cluster.wipe_peer(server));
    for site in 1..u32::from(SITE_COUNT) {
        let (result, elapsed) = cluster.measure(cluster.get_peer(PeerId(2 * site + 1)).read_file(&file));
        result.unwrap();
        assert!(elapsed < WAN_ROUND_TRIP * 3 / 2, "took {elapsed:?}");
    }
}

#[test]
fn only_the_fragments_of_a_paused_relay_are_sent_again() {
    for site in 1..u32::from(SITE_COUNT) {
        let cluster = start_cluster();
        cluster.simulation.pause_peer(PeerId(2 * site));
        let (file, elapsed) = cluster.measure(cluster.get_peer(WRITER).save_file(None, LENGTH));
        cluster.assert_replicated(WRITER, &file.unwrap());
        assert!(elapsed < WAN_ROUND_TRIP * 9 / 2, "took {elapsed:?}");
        assert_copies(cluster.count_wan_bytes(0, "sent"), LENGTH, 1.52);
    }
}

#[test]
fn long_export_is_not_repeated_because_holders_answer_each_other_late() {
    let cluster = start_cluster();
    set_site_uplink(&cluster, 0, 150_000, false);
    let (world, mut idle_time) = (cluster.simulation.get_world(), Duration::ZERO);
    cluster.simulation.set_message_filter(move |message| match message.method {
        Method::SEND_FRAGMENT if message.source == WRITER => {
            idle_time = idle_time.max(world.get_time()) + Duration::from_millis(900);
            Verdict::Delay(idle_time - world.get_time())
        }
        Method::PING if message.source != WRITER && message.destination != WRITER => {
            Verdict::Delay(WAN_ROUND_TRIP * 10)
        }
        _ => Verdict::Deliver,
    });
    cluster.save_file(WRITER, None, LENGTH);
    assert_copies(cluster.count_wan_bytes(0, "sent"), LENGTH, 1.02);
}

#[test]
fn holders_fetch_the_objects_if_relayed_fragments_are_lost() {
    let cluster = start_cluster();
    cluster.simulation.set_message_filter(|message| {
        let is_relayed = message.method == Method::SEND_FRAGMENT && !message.is_reply && message.source != WRITER;
        if is_relayed { Verdict::Drop } else { Verdict::Deliver }
    });
    cluster.save_file(WRITER, None, LENGTH);
}
