//! Finishes a removal once its servers are drained.

use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::interface::{DriveError, DriveResult};
use meshdrive_core::roster::Roster;
use meshdrive_roster::{Removal, RosterChange, list_served_shards};

use crate::membership::service::{BACKGROUND_TIMEOUT, Membership};

/// How often a waiting removal looks at liveness and at the replicas of its servers.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// How often, on average, each acceptor of the roster tries to finish a pending removal in place of the admin's peer.
const TAKEOVER_INTERVAL: Duration = Duration::from_secs(2);

impl Membership {
    /// Finishes `removal`, which is recorded, without waiting for the other pending removals.
    pub(crate) async fn wait_until_removed(&self, mut removal: Removal, timeout: Duration) -> DriveResult<Arc<Roster>> {
        let (mut progress, mut progress_time) = (None, self.environment.get_time());
        loop {
            let roster = self.roster.get_roster();
            removal.retain_current(&roster);
            if removal.is_empty() {
                return Ok(roster);
            }
            if self.environment.get_time() - progress_time >= timeout {
                return Err(DriveError::OutcomeUnknown);
            }
            let replica_count = self.finish_removal_if_drained(&removal, timeout).await;
            let new_progress = Some((self.roster.get_roster().version, replica_count));
            if new_progress != progress {
                (progress, progress_time) = (new_progress, self.environment.get_time());
            }
            _ = self
                .environment
                .run_with_timeout(POLL_INTERVAL, self.roster.wait_for_version(roster.version + 1))
                .await;
        }
    }

    pub(crate) async fn finish_removals_continuously(self: Arc<Self>) {
        loop {
            let version = self.roster.get_roster().version;
            if self.is_roster_acceptor() && !self.roster.get_pending_removal().is_empty() {
                self.environment.sleep(self.environment.generate_jitter(TAKEOVER_INTERVAL)).await;
                self.finish_removal_if_drained(&self.roster.get_pending_removal(), BACKGROUND_TIMEOUT).await;
                // A lost server may be stolen and online, so its rotation does not wait for another server's replicas.
                let mut peers = self.roster.get_pending_removal().peers;
                peers.retain(|&server| self.roster.is_lost(server));
                self.finish_removal_if_drained(&Removal { members: Vec::new(), peers }, BACKGROUND_TIMEOUT).await;
            } else {
                self.roster.wait_for_version(version + 1).await;
            }
        }
    }

    /// Commits `removal`, a part of the pending one, if its servers have no shards and replicas left. Returns the number
    /// of replicas left.
    async fn finish_removal_if_drained(&self, removal: &Removal, timeout: Duration) -> Option<u64> {
        let roster = self.roster.get_roster();
        let mut servers = removal.list_servers(&roster);
        let has_shards = servers.iter().any(|&server| !list_served_shards(&roster, server).is_empty());
        servers.retain(|&server| !self.roster.is_lost(server));
        let replica_count = if servers.is_empty() {
            0
        } else {
            self.replica_reporter.count_remaining_replicas(&servers, timeout).await?
        };
        if !removal.is_empty() && !has_shards && replica_count == 0 {
            let build_change = |roster: &Roster| {
                let is_pending = self.roster.get_pending_removal().contains(removal);
                is_pending
                    .then(|| Ok(RosterChange::Remove(removal.clone(), self.create_rotation(roster, removal)?)))
                    .transpose()
            };
            if let Err(error) = self.commit_change(timeout, build_change).await {
                tracing::warn!(%error, "cannot commit the pending removal");
            }
        }
        Some(replica_count)
    }
}
