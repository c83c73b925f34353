//! Saves, with and without failing holders.

use std::time::Duration;

use meshdrive_core::chunk_store::ChunkStore;
use meshdrive_core::content_tree::ContentError;
use meshdrive_core::environment::{Method, StorageError};
use meshdrive_core::ids::PeerId;
use meshdrive_core::roster::LinkClass;
use meshdrive_roster::DriveSpec;
use meshdrive_simenv::Verdict;

use crate::cluster::Cluster;
use crate::files::{LARGE_LENGTH, PendingSave, SMALL_LENGTH, TIMEOUT, assert_copies, assert_round_trips};

pub fn make_first_site_slow(spec: &mut DriveSpec) {
    spec.peers.iter_mut().filter(|peer| peer.site.name == "site-0").for_each(|peer| peer.site.link = LinkClass::Lte);
}

#[track_caller]
fn assert_exported_once(cluster: &Cluster, length: usize) {
    let byte_count = cluster.count_wan_bytes(0, "sent");
    assert!(byte_count >= length, "only {byte_count} bytes were counted");
    assert_copies(byte_count, length, 1.02);
}

#[test]
fn small_save_takes_one_round_trip_with_any_two_servers_paused() {
    let (cluster, writer) = (Cluster::start(3, 2, 1), PeerId(2));
    let servers = [0, 1, 3, 4, 6, 7].map(PeerId);
    for (index, &first) in servers.iter().enumerate() {
        for &second in &servers[index + 1..] {
            [first, second].into_iter().for_each(|server| cluster.simulation.pause_peer(server));
            let (file, elapsed) = cluster.measure(cluster.get_peer(writer).save_file(None, SMALL_LENGTH));
            assert_round_trips(elapsed, 1);
            cluster.assert_replicated(writer, &file.unwrap());
            [first, second].into_iter().for_each(|server| cluster.simulation.resume_peer(server));
        }
    }
}

#[test]
fn server_is_no_holder_of_its_own_append() {
    let cluster = Cluster::start(2, 2, 1);
    let base = cluster.save_file(PeerId(2), None, SMALL_LENGTH);
    let writer = base.list_holders()[0];
    assert!(!cluster.save_file(writer, Some(&base), 100).list_holders().contains(&writer));
}

#[test]
fn errors_count_the_missing_servers() {
    for length in [SMALL_LENGTH, LARGE_LENGTH] {
        let get_error = |cluster: &Cluster| cluster.run(cluster.peers[0].save_file(None, length)).err().unwrap();
        assert!(get_error(&Cluster::start(2, 1, 0)).to_string().starts_with("2 more servers are needed"));
        let cluster = Cluster::start(2, 2, 0);
        cluster.simulation.pause_peer(PeerId(3));
        assert!(get_error(&cluster).to_string().starts_with("1 more server is needed"));
    }
}

#[test]
fn large_save_finishes_without_a_spare_server_if_all_answer_late() {
    let cluster = Cluster::start(2, 2, 0);
    cluster.simulation.set_message_filter(|_| Verdict::Delay(Duration::from_millis(1500)));
    cluster.assert_replicated(PeerId(0), &cluster.save_file(PeerId(0), None, LARGE_LENGTH));
}

#[test]
fn full_server_gives_no_receipt() {
    for length in [SMALL_LENGTH, LARGE_LENGTH] {
        let cluster = Cluster::start(5, 1, 0);
        cluster.simulation.set_disk_full(PeerId(1), true);
        assert!(!cluster.save_file(PeerId(0), None, length).list_holders().contains(&PeerId(1)));
        cluster.simulation.set_disk_full(PeerId(2), true);
        let error = cluster.run(cluster.peers[0].save_file(None, length)).err();
        assert_eq!(error, Some(ContentError::Storage(StorageError::NoSpace)));
    }
}

#[test]
fn large_save_is_striped_and_leaves_the_writer_once() {
    let (cluster, writer) = (Cluster::start(4, 4, 1), PeerId(4));
    let file = cluster.save_file(writer, None, LARGE_LENGTH);
    assert_eq!(file.content.holders.len(), 12);
    assert_copies(cluster.get_peer(writer).count_sent_bytes(), LARGE_LENGTH, 1.02);
    assert_exported_once(&cluster, LARGE_LENGTH);
}

#[test]
fn append_to_a_large_file_moves_only_the_new_bytes() {
    let cluster = Cluster::start(4, 2, 1);
    let base = cluster.save_file(PeerId(2), None, LARGE_LENGTH);
    let count_sent_bytes = || cluster.peers.iter().map(|peer| peer.count_sent_bytes()).sum::<usize>();
    let sent_before = count_sent_bytes();
    let (file, elapsed) = cluster.measure(cluster.peers[2].save_file(Some(&base), SMALL_LENGTH));
    assert_round_trips(elapsed, 1);
    cluster.assert_replicated(PeerId(2), &file.unwrap());
    // Each of the 8 servers is also pushed the changed index pages.
    assert_copies(count_sent_bytes() - sent_before - 8 * (7 << 10), SMALL_LENGTH, 3.5);
}

#[test]
fn small_save_leaves_a_slow_site_once() {
    let cluster = Cluster::start_with(4, 2, 1, make_first_site_slow);
    cluster.save_file(PeerId(2), None, SMALL_LENGTH);
    assert_exported_once(&cluster, SMALL_LENGTH);
}

#[test]
fn congested_slow_uplink_still_carries_one_copy() {
    let cluster = Cluster::start_with(4, 2, 1, make_first_site_slow);
    cluster.simulation.set_message_filter(|message| match message.source.0 < 3 && message.destination.0 >= 3 {
        true if message.payload.len() >= SMALL_LENGTH => Verdict::Delay(TIMEOUT * 2),
        true => Verdict::Delay(Duration::from_millis(300)),
        false => Verdict::Deliver,
    });
    cluster.save_file(PeerId(2), None, SMALL_LENGTH);
    assert_exported_once(&cluster, SMALL_LENGTH);
}

#[test]
fn upload_whose_window_takes_minutes_leaves_the_writer_once() {
    let (cluster, writer) = (Cluster::start(3, 2, 1), PeerId(2));
    let mut queueing_delay = Duration::ZERO;
    cluster.simulation.set_message_filter(move |message| {
        if message.source != writer || message.payload.len() < crate::cluster::CHUNK_SIZE {
            return Verdict::Deliver;
        }
        queueing_delay += Duration::from_secs(2);
        Verdict::Delay(queueing_delay)
    });
    cluster.save_file(writer, None, LARGE_LENGTH);
    assert_copies(cluster.get_peer(writer).count_sent_bytes(), LARGE_LENGTH, 1.02);
}

#[test]
fn lost_replies_along_a_chain_cost_one_timeout() {
    let (cluster, writer) = (Cluster::start(3, 2, 1), PeerId(2));
    let mut reply_counts = [0, 0];
    cluster.simulation.set_message_filter(move |message| {
        if message.method != Method::STORE_OBJECT || !message.is_reply {
            return Verdict::Deliver;
        }
        let is_for_writer = message.destination == writer;
        reply_counts[usize::from(is_for_writer)] += 1;
        match (is_for_writer, reply_counts[usize::from(is_for_writer)]) {
            // The writer then outwaits the holder whose reply is lost.
            (true, 1) => Verdict::Delay(Duration::from_secs(5)),
            (false, 20) | (true, 40) => Verdict::Drop,
            _ => Verdict::Deliver,
        }
    });
    let (file, elapsed) = cluster.measure(cluster.get_peer(writer).save_file(None, LARGE_LENGTH));
    cluster.assert_replicated(writer, &file.unwrap());
    assert!(elapsed < Duration::from_secs(70), "{elapsed:?}");
}

/// Simulator seed 15289 met this, and its retries then took over 120 s.
#[test]
fn lost_receipts_on_an_idle_uplink_fail_the_save_within_the_transit_timeout() {
    let (cluster, writer) = (Cluster::start(3, 2, 1), PeerId(2));
    cluster.simulation.set_message_filter(move |message| {
        let is_receipt = message.is_reply && message.method == Method::REQUEST_RECEIPT;
        if is_receipt { Verdict::Drop } else { Verdict::Deliver }
    });
    let (result, elapsed) = cluster.measure(cluster.get_peer(writer).save_file(None, 4 * SMALL_LENGTH));
    assert!(result.is_err() && elapsed < Duration::from_secs(60) + 2 * TIMEOUT, "took {elapsed:?}");
}

/// Saves on a drive without a spare server. A holder pauses for half the timeout at each of `pause_times`.
fn save_with_pausing_holder(pause_times: &[Duration], get_chunk_delay: fn(u32) -> Duration) {
    let (cluster, writer, holder) = (Cluster::start(2, 2, 0), PeerId(0), PeerId(3));
    let mut chunk_delays = (0..).map(get_chunk_delay);
    cluster.simulation.set_message_filter(move |message| {
        let is_chunk = message.source == writer && message.payload.len() >= crate::cluster::CHUNK_SIZE;
        if is_chunk { Verdict::Delay(chunk_delays.next().unwrap()) } else { Verdict::Deliver }
    });
    for &time in pause_times {
        cluster.simulation.schedule_action(time, move |world| world.pause_peer(holder));
        cluster.simulation.schedule_action(time + TIMEOUT / 2, move |world| world.resume_peer(holder));
    }
    cluster.save_file(writer, None, LARGE_LENGTH);
}

#[test]
fn chunk_that_was_queued_for_longer_than_the_timeout_is_retried() {
    save_with_pausing_holder(&[TIMEOUT * 2], |_| TIMEOUT * 2);
}

#[test]
fn chunk_is_retried_repeatedly_while_its_upload_progresses() {
    save_with_pausing_holder(&[TIMEOUT / 2, TIMEOUT * 3], |index| Duration::from_millis(300) * (index * 37 % 128));
}

#[test]
fn save_at_a_slow_site_that_is_cut_off_fails_within_its_timeout() {
    let cluster = Cluster::start_with(4, 2, 1, make_first_site_slow);
    let peers: Vec<PeerId> = (0..12).map(PeerId).collect();
    cluster.simulation.partition_network(&peers[..3], &peers[3..]);
    let (result, elapsed) = cluster.measure(cluster.peers[2].save_file(None, SMALL_LENGTH));
    assert!(result.is_err() && elapsed <= TIMEOUT + Duration::from_secs(1), "took {elapsed:?}");
}

#[test]
fn large_append_does_not_pass_through_a_slow_holders_uplink() {
    let cluster = Cluster::start_with(4, 2, 1, make_first_site_slow);
    let base = cluster.save_file(PeerId(2), None, LARGE_LENGTH);
    cluster.save_file(PeerId(5), Some(&base), LARGE_LENGTH);
    assert_exported_once(&cluster, LARGE_LENGTH);
}

#[test]
fn small_save_from_a_slow_site_survives_any_paused_server() {
    for server in [0, 1, 3, 4, 6, 7].map(PeerId) {
        let cluster = Cluster::start_with(3, 2, 1, make_first_site_slow);
        cluster.simulation.pause_peer(server);
        let (file, elapsed) = cluster.measure(cluster.peers[2].save_file(None, SMALL_LENGTH));
        cluster.assert_replicated(PeerId(2), &file.unwrap());
        assert_round_trips(elapsed, 3);
    }
}

#[test]
fn holders_that_fail_during_an_upload_are_replaced_or_topped_up() {
    let faults: [fn(&mut Cluster, PeerId); 3] = [
        |cluster, server| cluster.simulation.crash_peer(server),
        |cluster, server| cluster.simulation.pause_peer(server),
        Cluster::wipe_peer,
    ];
    for (inject_fault, length_before) in
        faults.into_iter().flat_map(|fault| [(fault, LARGE_LENGTH * 5 / 8), (fault, LARGE_LENGTH)])
    {
        let (mut cluster, writer) = (Cluster::start(4, 2, 1), PeerId(2));
        let mut save = PendingSave::begin(cluster.get_peer(writer), None, LARGE_LENGTH);
        cluster.run(save.add_bytes(length_before)).unwrap();
        cluster.run_for(crate::cluster::WAN_ROUND_TRIP * 3);
        let mut holders: Vec<PeerId> = (0..12).map(PeerId).filter(|&peer| peer != writer).collect();
        holders.retain(|&peer| cluster.get_peer(peer).store.get_usage().cached_bytes > 0);
        inject_fault(&mut cluster, holders[0]);
        inject_fault(&mut cluster, holders[3]);
        cluster.run(save.add_bytes(LARGE_LENGTH - length_before)).unwrap();
        let file = cluster.run(save.finish(cluster.get_peer(writer))).unwrap();
        cluster.assert_replicated(writer, &file);
    }
}

/// Restarts every peer but `writer` without a cache, and has all evict what they may.
fn restart_without_caches(cluster: &mut Cluster, writer: PeerId) {
    cluster.cache_quota = 0;
    for peer in (0..cluster.peers.len() as u32).map(PeerId).filter(|&peer| peer != writer) {
        cluster.run(cluster.get_peer(peer).store.sync_cache_index()).unwrap();
        cluster.restart_peer(peer);
    }
}

fn count_cached_bytes(cluster: &Cluster) -> usize {
    cluster.peers.iter().for_each(|peer| cluster.run(peer.store.reclaim_space()));
    cluster.peers.iter().map(|peer| peer.store.get_usage().cached_bytes as usize).sum()
}

#[test]
fn holders_keep_a_running_upload_across_restarts_and_release_an_abandoned_one() {
    for is_abandoned in [false, true] {
        let (mut cluster, writer) = (Cluster::start(3, 2, 1), PeerId(2));
        cluster.cache_quota = 0;
        cluster.restart_peer(writer);
        let mut save = PendingSave::begin(cluster.get_peer(writer), None, LARGE_LENGTH);
        cluster.run(save.add_bytes(LARGE_LENGTH)).unwrap();
        cluster.run_for(TIMEOUT);
        restart_without_caches(&mut cluster, writer);
        cluster.run_for(Duration::from_secs(600));
        assert!(count_cached_bytes(&cluster) >= 3 * LARGE_LENGTH);
        if is_abandoned {
            drop(save);
            cluster.run_for(Duration::from_secs(130));
            restart_without_caches(&mut cluster, writer);
            assert!(count_cached_bytes(&cluster) < LARGE_LENGTH / 2);
        } else {
            cluster.assert_replicated(writer, &cluster.run(save.finish(cluster.get_peer(writer))).unwrap());
            cluster.run_for(TIMEOUT);
            assert!(cluster.peers.iter().all(|peer| peer.store.list_protected_uploads().is_empty()));
        }
    }
}

#[test]
fn append_fails_if_the_chunks_of_its_base_are_lost() {
    let mut cluster = Cluster::start(2, 2, 1);
    let base = cluster.save_file(PeerId(2), None, 100);
    (0..6).for_each(|peer| cluster.wipe_peer(PeerId(peer)));
    let result = cluster.run(cluster.peers[2].save_file(Some(&base), 100));
    assert!(matches!(result, Err(ContentError::Unavailable(_))));
}
