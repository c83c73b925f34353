//! Tells the checker when each cutover is complete.
//!
//! A removal returns only 9 s later, when the roster leases have ended and most schedules are quiet. The cutover must
//! exclude decisions under older keys without that wait.

use std::sync::Arc;

use futures::future::try_join_all;
use meshdrive_core::ids::KeyVersion;
use meshdrive_core::interface::DEFAULT_TIMEOUT;

use crate::Services;
use crate::cluster::Cluster;
use crate::plan::ADMIN_PEER;

/// Runs until the schedule ends.
pub async fn watch_cutovers(cluster: Arc<Cluster>) {
    let mut key_version = 1;
    loop {
        match cluster.run_on_peer(ADMIN_PEER, |services| drive_next_cutover(services, key_version)).await.flatten() {
            Some(new_key_version) => {
                key_version = new_key_version;
                tracing::info!(key_version, "cutover complete");
                cluster.checker.lock_model().add_cutover(key_version);
                cluster.world.release_held_messages();
            }
            None => cluster.sleep_paces(0.5).await,
        }
    }
}

/// Waits for a key version after `key_version`, and returns it if the cutover of every shard succeeds.
async fn drive_next_cutover(services: Arc<Services>, key_version: KeyVersion) -> Option<KeyVersion> {
    let mut roster = services.roster.get_roster();
    while roster.key_version <= key_version {
        roster = services.roster.wait_for_version(roster.version + 1).await;
    }
    let drive_shard =
        |(shard, _)| services.consensus.proposer.drive_cutover(shard, roster.key_version, DEFAULT_TIMEOUT);
    let cutovers: Vec<_> = roster.iterate_file_shards().map(drive_shard).collect();
    try_join_all(cutovers).await.ok().map(|_| roster.key_version)
}
