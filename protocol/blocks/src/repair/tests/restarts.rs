//! A clean restart costs nothing for settled files, and hides no loss.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use meshdrive_core::ids::PeerId;
use meshdrive_simenv::Verdict;

use super::cluster::{Cluster, WRITER};
use crate::repair::confirmation::RetentionRequest;
use crate::repair::replication::CopyRequest;
use crate::transfer::messages::ConfirmRequest;

const SERVER: PeerId = PeerId(1);
/// Covers the passes that follow a start.
const SETTLE_DURATION: Duration = Duration::from_secs(20);

impl Cluster {
    /// Stops `server` cleanly, calls `change_disk`, and starts it again.
    fn restart_cleanly(&mut self, server: PeerId, change_disk: impl FnOnce(&Self)) {
        self.get_repair(server).stop();
        self.simulation.stop_peer(server);
        change_disk(self);
        self.peers[server.0 as usize] = self.start_peer(server);
        self.simulation.run_for(SETTLE_DURATION);
    }
}

#[test]
fn rolling_restart_visits_no_settled_reference_and_sends_no_query() {
    let mut cluster = Cluster::start_with_rare_passes();
    cluster.save_settled_files(30);
    let query_count = Arc::new(AtomicUsize::new(0));
    let counter = query_count.clone();
    cluster.simulation.set_message_filter(move |message| {
        let is_query = message.is_request::<RetentionRequest>() || message.is_request::<ConfirmRequest>();
        counter.fetch_add(is_query.into(), Ordering::Relaxed);
        Verdict::Deliver
    });
    for server in (0..2 * WRITER.0).map(|index| PeerId(index % WRITER.0)) {
        cluster.restart_cleanly(server, |_| {});
        assert_eq!(cluster.list_problem_codes(WRITER), [""; 0]);
        assert_eq!(cluster.get_repair(server).replica_reports.visited_reference_count.load(Ordering::Relaxed), 0);
    }
    assert_eq!(query_count.load(Ordering::Relaxed), 0);
}

#[test]
fn packs_that_are_deleted_during_a_clean_stop_are_repaired() {
    let mut cluster = Cluster::start_with_rare_passes();
    let contents = cluster.save_settled_files(20);
    cluster.restart_cleanly(SERVER, |cluster| {
        std::fs::remove_dir_all(cluster.directory.path().join(SERVER.to_string())).unwrap();
    });
    cluster.assert_contents_are_replicated(&contents);
}

#[test]
fn backup_of_a_clean_stop_confirms_nothing_of_a_later_boot() {
    let (mut cluster, mut backup) = (Cluster::start_with_rare_passes(), None);
    cluster.restart_cleanly(SERVER, |cluster| backup = Some(cluster.simulation.snapshot_disk(SERVER)));
    let contents = cluster.save_settled_files(20);
    cluster.restart_cleanly(SERVER, |cluster| cluster.simulation.restore_disk(SERVER, backup.unwrap()));
    cluster.assert_contents_are_replicated(&contents);
}

#[test]
fn file_whose_holders_all_return_with_backups_of_clean_stops_is_reported() {
    let (mut cluster, mut backups) = (Cluster::start_with_rare_passes(), Vec::new());
    for server in (0..WRITER.0).map(PeerId) {
        cluster.restart_cleanly(server, |cluster| backups.push(cluster.simulation.snapshot_disk(server)));
    }
    let (_, content) = cluster.save_file("file");
    cluster.simulation.set_message_filter(|message| match message.is_request::<CopyRequest>() {
        true => Verdict::Drop,
        false => Verdict::Deliver,
    });
    for server in content.holders.iter().map(|holder| holder.peer) {
        let backup = backups[server.0 as usize].clone();
        cluster.restart_cleanly(server, |cluster| cluster.simulation.restore_disk(server, backup));
    }
    cluster.simulation.clear_message_filter();
    cluster.simulation.run_for(SETTLE_DURATION);
    assert_eq!(cluster.list_problem_codes(WRITER), ["content_unavailable"]);
}
