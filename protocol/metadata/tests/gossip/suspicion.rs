//! Reports of failed servers, which precede their removal from the view.

use std::time::Duration;

use meshdrive_core::ids::PeerId;
use meshdrive_core::liveness::Liveness;
use meshdrive_simenv::Verdict;

use crate::cluster::*;
use crate::dissemination::measure_visibility;
use crate::writer::create_root_key;

/// Saves enough files that each server of a site is the assembler of one.
fn write_files(cluster: &Cluster) {
    for _ in 0..10 {
        cluster.write_file_from(get_laptop(0), create_root_key(&format!("{:?}", cluster.get_time())));
    }
}

fn list_suspects(cluster: &Cluster, observer: PeerId) -> Vec<PeerId> {
    iterate_peers().filter(|&peer| cluster.get_peer(observer).liveness.is_suspect(peer)).collect()
}

#[test]
fn votes_avoid_failed_servers_that_are_still_live() {
    let (cluster, failed) = (Cluster::start(), [get_server(2, 0), get_server(2, 1)]);
    cluster.pause_peer(failed[0]);
    cluster.crash_peer(failed[1]);
    let messages = cluster.record_messages(|| write_files(&cluster));
    let report_count = messages.iter().filter(|message| message.method == REPORT_SUSPECT).count();
    assert_eq!(report_count, failed.len() * (SITE_COUNT * SERVERS_PER_SITE - 1) as usize);
    for observer in iterate_peers().filter(|peer| !failed.contains(peer)) {
        assert_eq!(list_suspects(&cluster, observer), failed, "observer {observer}");
    }
    for _ in 0..10 {
        assert!(measure_visibility(&cluster, get_laptop(0), [get_laptop(2)].into_iter()) <= WAN_LATENCY / 10);
    }
    assert!(failed.iter().all(|&server| cluster.get_peer(get_laptop(0)).liveness.is_live(server)));
}

#[test]
fn suspicion_of_a_resumed_server_expires() {
    let (cluster, server) = (Cluster::start(), get_server(2, 0));
    cluster.pause_peer(server);
    write_files(&cluster);
    cluster.resume_peer(server);
    assert_eq!(list_suspects(&cluster, get_laptop(0)), [server]);
    cluster.run_for(SECOND * 7);
    write_files(&cluster);
    iterate_peers().for_each(|observer| assert_eq!(list_suspects(&cluster, observer), [], "observer {observer}"));
}

#[test]
fn server_that_pauses_while_it_waits_for_replies_reports_nobody() {
    let (cluster, server) = (Cluster::start(), get_server(2, 0));
    let world = cluster.get_world();
    let (sender, pauses) = std::sync::mpsc::channel();
    cluster.set_message_filter(move |message| {
        assert!(message.method != REPORT_SUSPECT || message.source != server);
        if message.method != ANNOUNCE || !message.is_reply || message.destination != server {
            return Verdict::Deliver;
        }
        world.pause_peer(server);
        world.schedule_action(Duration::from_millis(100), move |world| world.resume_peer(server));
        sender.send(()).unwrap();
        // A resumed process runs its timers before it has read its socket.
        Verdict::Delay(Duration::from_millis(105))
    });
    // Each announcement draws its route, so only some pass through `server`.
    (0..5).for_each(|_| write_files(&cluster));
    cluster.clear_message_filter();
    assert!(pauses.try_iter().count() > 0);
}
