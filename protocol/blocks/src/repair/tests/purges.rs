//! The release of purged versions.

use std::time::Duration;

use super::cluster::Cluster;
use crate::repair::STEP_TIMEOUT;

#[test]
fn servers_release_only_the_purged_version() {
    let cluster = Cluster::start();
    let admin = cluster.start_membership();
    let [(file_key, first), (_, purged), (_, newest)] = [(); 3].map(|()| cluster.save_file("plan"));
    cluster.simulation.block_on(admin.purge_version(file_key, purged.root, 2, STEP_TIMEOUT)).unwrap();
    cluster.simulation.run_for(Duration::from_secs(3 * 3600));
    let counts = [first, purged, newest].map(|content| cluster.count_retaining_hosts(content.root));
    assert_eq!(counts, [3, 0, 3]);
    cluster.wait_for_clean_status();
}
