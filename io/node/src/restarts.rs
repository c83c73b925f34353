//! The roster changes that a peer follows by a restart.

use std::time::Duration;

use meshdrive_roster::{Genesis, RosterError};

use crate::Node;

/// The pause after a failed write of the roster file.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

impl Node {
    /// Returns when this peer must restart, and its roster file has the log to start from.
    ///
    /// That is when it leaves a branch of the roster log that a restore or a recovery has undone, and when it is moved to
    /// another site.
    pub async fn wait_until_restart_is_needed(&self) {
        loop {
            let genesis = tokio::select! {
                genesis = self.roster.wait_for_replacement_log() => Ok(genesis),
                genesis = self.export_changed_log() => genesis,
            };
            match genesis.map_err(Into::into).and_then(|genesis| self.directory.replace_roster_file(genesis)) {
                Ok(()) => return,
                Err(error) => tracing::warn!("cannot write the roster file for a restart: {error:#}"),
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

    async fn export_changed_log(&self) -> Result<Genesis, RosterError> {
        let mut roster = self.roster.get_roster();
        let first_site = roster.get_peer(self.directory.peer_id).map(|peer| peer.site);
        while roster.get_peer(self.directory.peer_id).map(|peer| peer.site) == first_site {
            roster = self.roster.wait_for_version(roster.version + 1).await;
        }
        self.roster.export_genesis(roster.version)
    }
}
