//! A short outage costs the other servers nothing for their settled holds, and is still reported and repaired.

use std::sync::atomic::Ordering;
use std::time::Duration;

use meshdrive_core::content::{Content, REPLICA_COUNT};
use meshdrive_core::ids::PeerId;
use meshdrive_simenv::Verdict;

use super::cluster::{Cluster, WRITER};

const PASS_INTERVAL: Duration = Duration::from_secs(600);
const REPAIR_DELAY: Duration = Duration::from_secs(60);
const OUTAGE_DURATION: Duration = Duration::from_secs(8);
const SERVER: PeerId = PeerId(1);

impl Cluster {
    pub fn start_with_rare_passes() -> Self {
        let cluster = Self::start_with(|spec| {
            (spec.retention_seconds, spec.repair_delay_seconds) = (4 * PASS_INTERVAL.as_secs(), REPAIR_DELAY.as_secs());
        });
        // The passes that follow the start end before the first save.
        cluster.simulation.run_for(REPAIR_DELAY);
        cluster
    }

    /// Saves `file_count` files, and returns just after the next full pass.
    pub fn save_settled_files(&self, file_count: usize) -> Vec<Content> {
        let contents = (0..file_count).map(|index| self.save_file(&format!("file-{index}")).1).collect();
        let elapsed_seconds = self.simulation.get_time().as_secs() % PASS_INTERVAL.as_secs();
        self.simulation.run_for(PASS_INTERVAL + Duration::from_secs(30) - Duration::from_secs(elapsed_seconds));
        contents
    }

    /// Returns the replica references that the servers other than [`SERVER`] have visited.
    fn sum_visited_references(&self) -> u64 {
        let servers = (0..WRITER.0).map(PeerId).filter(|&server| server != SERVER);
        servers
            .map(|server| self.get_repair(server).replica_reports.visited_reference_count.load(Ordering::Relaxed))
            .sum()
    }

    fn assert_deficit_is_reported(&self) {
        let codes = self.list_problem_codes(WRITER);
        assert!(codes.contains(&"under_replicated".to_owned()), "{codes:?}");
    }

    pub fn assert_contents_are_replicated(&self, contents: &[Content]) {
        self.wait_for_clean_status();
        assert!(contents.iter().all(|content| self.count_retaining_hosts(content.root) >= REPLICA_COUNT));
    }
}

/// Returns the replica references that the other servers visit because of a partition of [`SERVER`], and because of its
/// crash.
fn measure_outages(file_count: usize) -> [u64; 2] {
    let mut cluster = Cluster::start_with_rare_passes();
    cluster.save_settled_files(file_count);
    [false, true].map(|is_crash| {
        let start_count = cluster.sum_visited_references();
        if is_crash {
            cluster.simulation.crash_peer(SERVER);
        }
        cluster.simulation.set_message_filter(|message| {
            if [message.source, message.destination].contains(&SERVER) { Verdict::Drop } else { Verdict::Deliver }
        });
        cluster.simulation.run_for(OUTAGE_DURATION);
        cluster.assert_deficit_is_reported();
        cluster.simulation.clear_message_filter();
        if is_crash {
            cluster.peers[SERVER.0 as usize] = cluster.start_peer(SERVER);
        }
        cluster.simulation.run_for(REPAIR_DELAY);
        assert_eq!(cluster.list_problem_codes(WRITER), [""; 0]);
        cluster.sum_visited_references() - start_count
    })
}

#[test]
fn short_outage_makes_no_other_server_visit_its_settled_references() {
    assert_eq!([30, 300].map(measure_outages), [[0; 2]; 2]);
}

#[test]
fn file_that_was_saved_after_the_last_full_pass_is_counted_and_repaired() {
    let mut cluster = Cluster::start_with_rare_passes();
    cluster.save_settled_files(0);
    let (_, content) = cluster.save_file("new");
    cluster.simulation.crash_peer(content.holders[0].peer);
    cluster.simulation.run_for(OUTAGE_DURATION);
    cluster.assert_deficit_is_reported();
    cluster.wipe_peer(content.holders[0].peer);
    cluster.assert_contents_are_replicated(&[content]);
}

#[test]
fn settled_references_are_repaired_after_each_kind_of_loss() {
    let losses: [fn(&mut Cluster); 3] = [
        |cluster| cluster.wipe_peer(SERVER),
        |cluster| {
            cluster.simulation.stop_peer(SERVER);
            std::fs::remove_dir_all(cluster.directory.path().join(SERVER.to_string())).unwrap();
            cluster.peers[SERVER.0 as usize] = cluster.start_peer(SERVER);
        },
        |cluster| {
            cluster.simulation.crash_peer(SERVER);
            cluster.simulation.run_for(REPAIR_DELAY);
        },
    ];
    for lose_replicas in losses {
        let mut cluster = Cluster::start_with_rare_passes();
        let contents = cluster.save_settled_files(20);
        lose_replicas(&mut cluster);
        cluster.assert_contents_are_replicated(&contents);
    }
}

#[test]
fn backup_with_an_earlier_checkpoint_of_the_same_boot_confirms_nothing() {
    let mut cluster = Cluster::start_with_rare_passes();
    cluster.save_settled_files(20);
    let backup = cluster.simulation.snapshot_disk(SERVER);
    let contents: Vec<_> = (0..20).map(|index| cluster.save_file(&format!("later-{index}")).1).collect();
    cluster.save_settled_files(0);
    cluster.simulation.crash_peer(SERVER);
    cluster.simulation.restore_disk(SERVER, backup);
    cluster.peers[SERVER.0 as usize] = cluster.start_peer(SERVER);
    cluster.assert_contents_are_replicated(&contents);
}
