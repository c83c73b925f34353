//! What `status` says about full, slow and failing disks.

use std::collections::BTreeMap;

use meshdrive_consensus::membership::{create_problem, format_peer_names};
use meshdrive_core::chunk_store::DiskHealth;
use meshdrive_core::ids::PeerId;
use meshdrive_core::interface::Problem;
use meshdrive_core::roster::Roster;

const SPACE_REMEDY: &str =
    "Enlarge the disk, remove pins or add servers. Deleted files free their space after the retention period.";
const HARDWARE_REMEDY: &str =
    "Check the disk, and read the peer's log. Saves avoid it while other servers can take them.";

/// Returns one problem for each condition that any of `disks` has.
pub(crate) fn list_disk_problems(roster: &Roster, disks: &BTreeMap<PeerId, DiskHealth>) -> Vec<Problem> {
    let check_disks = |code, description, remedy, is_affected: fn(&DiskHealth) -> bool| {
        let peers: Vec<PeerId> = disks.iter().filter(|(_, disk)| is_affected(disk)).map(|(&peer, _)| peer).collect();
        let detail = format!("the disk {description} on {}", format_peer_names(roster, peers.iter().copied()));
        (!peers.is_empty()).then(|| create_problem(code, detail, remedy))
    };
    let problems = [
        check_disks("disk_full", "has no space for replicas or pins", SPACE_REMEDY, DiskHealth::is_full),
        check_disks("disk_nearly_full", "is nearly full", SPACE_REMEDY, |disk| {
            disk.is_nearly_full() && !disk.is_full()
        }),
        check_disks("disk_slow", "takes over 500 ms to sync", HARDWARE_REMEDY, DiskHealth::is_slow),
        check_disks("disk_errors", "has returned I/O errors", HARDWARE_REMEDY, |disk| disk.has_io_errors),
    ];
    problems.into_iter().flatten().collect()
}
