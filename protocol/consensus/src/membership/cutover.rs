//! Drives a key cutover in every shard and tracks its progress.

use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use meshdrive_core::environment::{MonotonicTime, wait_until};
use meshdrive_core::ids::{KeyVersion, ShardId};
use meshdrive_core::interface::{DriveError, DriveResult, KeyRotation};
use meshdrive_core::roster::Roster;

use crate::membership::service::{BACKGROUND_TIMEOUT, Membership};
use crate::paxos::ROTATION_DELAY;

/// The mean pause before a shard's cutover is driven again.
const RETRY_DELAY: Duration = Duration::from_millis(500);

impl Membership {
    /// Waits until no record under a key older than that of `roster` can be decided, and no peer has a roster lease for one.
    ///
    /// After `timeout` without a finished shard the outcome is unknown, and the cutover continues in the background.
    pub(crate) async fn wait_for_cutover(
        self: &Arc<Self>,
        roster: &Roster,
        timeout: Duration,
    ) -> DriveResult<KeyRotation> {
        let key_version = roster.key_version;
        if let Entry::Vacant(entry) = self.cutovers.lock().entry(key_version) {
            let shards: Vec<ShardId> = roster.iterate_file_shards().map(|(id, _)| id).collect();
            entry.insert(shards.iter().copied().collect());
            self.environment.spawn(self.clone().drive_cutovers(key_version, shards));
        }
        let count_shards = || self.cutovers.lock().get(&key_version).map_or(0, |shards| shards.len());
        let mut shard_count = count_shards();
        while shard_count > 0 {
            let progress =
                wait_until(&self.cutover_progress, || Some(count_shards()).filter(|&count| count != shard_count));
            shard_count =
                self.environment.run_with_timeout(timeout, progress).await.or(Err(DriveError::OutcomeUnknown))?;
        }
        if key_version > 1 {
            let lease_end_time = self.get_rotation_time(key_version) + ROTATION_DELAY;
            self.environment.sleep(self.environment.get_remaining_time(lease_end_time)).await;
        }
        Ok(KeyRotation { key_version })
    }

    /// Returns when this process first had a roster with `key_version`, which it must have by now.
    fn get_rotation_time(&self, key_version: KeyVersion) -> MonotonicTime {
        *self.rotation_times.lock().entry(key_version).or_insert_with(|| self.environment.get_time())
    }

    /// Notes the time of each rotation, so that the wait for the roster leases overlaps the cutover.
    pub(crate) async fn time_rotations(self: Arc<Self>) {
        let mut roster = self.roster.get_roster();
        loop {
            self.get_rotation_time(roster.key_version);
            roster = self.roster.wait_for_version(roster.version + 1).await;
        }
    }

    async fn drive_cutovers(self: Arc<Self>, key_version: KeyVersion, shards: Vec<ShardId>) {
        join_all(shards.into_iter().map(|shard| self.drive_shard_cutover(key_version, shard))).await;
    }

    async fn drive_shard_cutover(&self, key_version: KeyVersion, shard: ShardId) {
        while let Err(error) = self.consensus.proposer.drive_cutover(shard, key_version, BACKGROUND_TIMEOUT).await {
            tracing::debug!(%shard, key_version, %error, "the cutover is incomplete");
            self.environment.sleep(self.environment.generate_jitter(RETRY_DELAY)).await;
        }
        self.cutovers.lock().entry(key_version).or_default().remove(&shard);
        self.cutover_progress.notify(usize::MAX);
    }
}
