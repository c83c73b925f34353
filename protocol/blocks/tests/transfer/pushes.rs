//! Small saves reach other sites before their records do.

use futures::future::try_join_all;
use meshdrive_core::content::Content;
use meshdrive_core::ids::PeerId;

use crate::cluster::{Cluster, WAN_ROUND_TRIP};
use crate::files::{PendingSave, SMALL_LENGTH, SavedFile, TIMEOUT, assert_copies, assert_round_trips};
use crate::uploads::make_first_site_slow;

const SITE_COUNT: u16 = 9;
const WRITER: PeerId = PeerId(5);

/// Saves, and waits for as long as the Accept and the announcement of the record would take.
fn save_and_announce(cluster: &Cluster, base: Option<&SavedFile>, length: usize) -> SavedFile {
    let file = cluster.save_file(WRITER, base, length);
    cluster.run_for(WAN_ROUND_TRIP * 3 / 2);
    file
}

#[track_caller]
fn assert_read_from_lan(cluster: &Cluster, site: u16, file: &SavedFile) {
    let (result, elapsed) = cluster.measure(cluster.peers[usize::from(site) * 3 + 2].read_file(file));
    result.unwrap();
    assert_round_trips(elapsed, 0);
}

#[test]
fn small_save_enters_each_well_connected_site_once_during_the_commit() {
    let cluster = Cluster::start(SITE_COUNT, 2, 1);
    let file = save_and_announce(&cluster, None, SMALL_LENGTH);
    for site in 0..SITE_COUNT {
        assert_read_from_lan(&cluster, site, &file);
        assert_copies(cluster.count_wan_bytes(site.into(), "received"), SMALL_LENGTH, 1.02);
    }
}

#[test]
fn site_of_a_voter_gets_no_second_copy() {
    for server_index in 0..2 {
        let cluster = Cluster::start(SITE_COUNT, 2, 1);
        let (writer, voters) =
            (cluster.get_peer(WRITER), Vec::from_iter((2..7).map(|site| PeerId(site * 3 + server_index))));
        let mut save = PendingSave::begin_with_voters(writer, None, SMALL_LENGTH, voters.clone());
        cluster.run(save.add_bytes(SMALL_LENGTH)).unwrap();
        let file = cluster.run(save.finish(writer)).unwrap();
        let file = SavedFile { content: Content::from_voters(file.tree.root, &voters), ..file };
        cluster.run_for(WAN_ROUND_TRIP);
        for site in 0..SITE_COUNT {
            assert_read_from_lan(&cluster, site, &file);
            assert_copies(cluster.count_wan_bytes(site.into(), "received"), SMALL_LENGTH, 1.02);
        }
    }
}

#[test]
fn long_export_is_at_thirty_sites_with_its_receipts_and_no_site_sends_two_copies() {
    const LENGTH: usize = 2 << 20;
    let cluster = Cluster::start_with(30, 2, 1, |spec| spec.chunk_size = 1 << 20);
    let file = cluster.save_file(WRITER, None, LENGTH);
    cluster.run_for(WAN_ROUND_TRIP / 10);
    for site in 0..30 {
        assert_copies(cluster.count_wan_bytes(site, "sent"), LENGTH, 1.6);
        assert_copies(cluster.count_wan_bytes(site, "received"), LENGTH, 1.02);
        assert!(site == cluster.get_site(WRITER) || cluster.count_wan_bytes(site, "received") > LENGTH, "site {site}");
    }
    (0..30).for_each(|site| assert_read_from_lan(&cluster, site, &file));
}

#[test]
fn servers_of_the_voters_sites_share_the_push_to_thirty_sites() {
    const LENGTH: usize = 64 << 10;
    let cluster = Cluster::start(30, 4, 1);
    let (writer, voters) = (cluster.get_peer(PeerId(4)), Vec::from_iter((1..6).map(|site| PeerId(site * 5))));
    let mut save = PendingSave::begin_with_voters(writer, None, LENGTH, voters);
    cluster.run(save.add_bytes(LENGTH)).unwrap();
    cluster.run(save.finish(writer)).unwrap();
    cluster.run_for(WAN_ROUND_TRIP / 10);
    assert!((1..30).all(|site| cluster.count_wan_bytes(site, "received") / LENGTH == 2));
    // Five servers alone would send 11 copies each.
    cluster.peers.iter().for_each(|peer| assert_copies(peer.count_sent_bytes(), LENGTH, 6.1));
}

#[test]
fn short_save_reaches_each_site_with_any_server_paused() {
    for server in (0..u32::from(SITE_COUNT) * 3).filter(|index| index % 3 < 2) {
        let cluster = Cluster::start(SITE_COUNT, 2, 1);
        cluster.simulation.pause_peer(PeerId(server));
        let file = save_and_announce(&cluster, None, 10_000);
        (0..SITE_COUNT).for_each(|site| assert_read_from_lan(&cluster, site, &file));
    }
}

#[test]
fn small_save_bypasses_suspect_servers() {
    let cluster = Cluster::start(SITE_COUNT, 2, 1);
    for server in (0..u32::from(SITE_COUNT)).map(|site| PeerId(site * 3)) {
        cluster.simulation.pause_peer(server);
        cluster.liveness.suspects.lock().push(server);
    }
    let file = save_and_announce(&cluster, None, SMALL_LENGTH);
    (0..SITE_COUNT).for_each(|site| assert_read_from_lan(&cluster, site, &file));
}

#[test]
fn site_that_missed_the_base_of_an_append_fetches_it_during_the_commit() {
    let mut cluster = Cluster::start(SITE_COUNT, 2, 1);
    let base = save_and_announce(&cluster, None, SMALL_LENGTH);
    let peers = (0..u32::from(SITE_COUNT) * 3).map(PeerId);
    peers
        .filter(|peer| *peer != WRITER && !base.list_holders().contains(peer))
        .for_each(|peer| cluster.wipe_peer(peer));
    let file = save_and_announce(&cluster, Some(&base), 100);
    (0..SITE_COUNT).for_each(|site| assert_read_from_lan(&cluster, site, &file));
}

#[test]
fn slow_site_receives_pushes_only_after_it_has_read_in_the_directory() {
    let cluster = Cluster::start_with(SITE_COUNT, 2, 1, make_first_site_slow);
    let first = save_and_announce(&cluster, None, 10_000);
    assert_eq!(cluster.count_wan_bytes(0, "received"), 0);
    cluster.run(cluster.peers[2].read_file(&first)).unwrap();
    assert_read_from_lan(&cluster, 0, &save_and_announce(&cluster, None, 10_000));
    assert_copies(cluster.count_wan_bytes(0, "received"), 20_000, 1.02);
}

#[test]
fn pushes_pause_while_all_writers_together_exceed_the_budget() {
    const ROUND_COUNT: usize = 14;
    const SAVES_PER_WRITER: usize = 10;
    const LENGTH: usize = 1000;
    let cluster = Cluster::start(SITE_COUNT, 2, 1);
    let writers = || cluster.peers.iter().skip(2).step_by(3).flat_map(|writer| [writer; SAVES_PER_WRITER]);
    let count_copies =
        || (0..SITE_COUNT).map(|site| cluster.count_wan_bytes(site.into(), "received")).sum::<usize>() / LENGTH;
    let copy_counts = [(); ROUND_COUNT].map(|()| {
        let earlier_count = count_copies();
        cluster.run(try_join_all(writers().map(|writer| writer.save_file(None, LENGTH)))).unwrap();
        cluster.run_for(WAN_ROUND_TRIP);
        count_copies() - earlier_count
    });
    assert!(copy_counts.iter().sum::<usize>() < copy_counts[0] * ROUND_COUNT * 2 / 3, "{copy_counts:?}");
    cluster.run_for(TIMEOUT);
    let file = save_and_announce(&cluster, None, LENGTH);
    (0..SITE_COUNT).for_each(|site| assert_read_from_lan(&cluster, site, &file));
}
