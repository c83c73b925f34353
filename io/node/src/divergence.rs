//! Takes a peer offline when it has records that the servers have lost.
//!
//! It then neither mixes its records with theirs nor replaces its pinned files, which may be the only copies.

use std::sync::Arc;

use meshdrive_consensus::membership::{DivergenceDetector, create_problem};
use meshdrive_core::environment::Database;
use meshdrive_core::interface::Problem;
use meshdrive_drive::Services;
use meshdrive_net::Network;

use crate::Node;
use crate::provision::DataDirectory;

pub(crate) const DIVERGENCE_CAUSE: &str =
    "the servers have lost records that this peer has, so it is disconnected. See `meshdrive status`";

pub(crate) fn start_detector(
    directory: &DataDirectory,
    services: &Services,
    network: Arc<Network>,
) -> Arc<DivergenceDetector> {
    let recovery_count = directory.genesis.get_roster().lossy_recovery_versions.len();
    let detector = DivergenceDetector::start(services.membership.clone(), recovery_count);
    let (task_detector, database) = (detector.clone(), services.environment.database.clone());
    services.environment.spawn(async move {
        task_detector.wait_for_divergence().await;
        tracing::error!("{DIVERGENCE_CAUSE}");
        disconnect_peer(&network, &*database).await;
    });
    detector
}

/// Closes the network, and makes the divergence survive a crash.
async fn disconnect_peer(network: &Network, database: &dyn Database) {
    network.close().await;
    if let Err(error) = database.sync().await {
        tracing::warn!(%error, "cannot store that this peer is disconnected");
    }
}

impl Node {
    /// Compares this peer's records with the servers' now, if they have restarted.
    pub(crate) async fn check_divergence(&self) -> Option<Problem> {
        let detector = self.divergence_detector.as_ref()?;
        detector.check_now().await;
        detector.is_diverged().then_some(())?;
        // The detector's task may be between two checks, and the problem says that this peer is disconnected.
        disconnect_peer(&self.network, &*self.environment.database).await;
        let detail = "The servers have lost saves or membership changes that this peer has seen, as after a restore \
                      from backups. It stays disconnected, because they reuse those version numbers.";
        let remedy = "Copy the files that only this machine has, with `meshdrive get -r --consistency offline` and from \
                      its synchronized directories. Then stop the peer, move state/ out of its data directory, replace \
                      `roster` with a server's, start it, and pin again.";
        Some(create_problem("history_diverged", detail.to_owned(), remedy))
    }
}
