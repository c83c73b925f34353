//! Counts the copies on the disks.

use std::time::Duration;

use meshdrive_core::content::{REPLICA_COUNT, StripeSet, TreeRoot};
use meshdrive_core::ids::{FileKey, PeerId};
use meshdrive_core::roster::Peer;

use super::Schedule;
use crate::checker::{CheckResult, count_copies, ensure};
use crate::healing::{check_readiness, wait_until};

/// Shorter than any repair takes.
const POLL_INTERVAL: Duration = Duration::from_millis(200);

impl Schedule {
    /// Returns the servers in the roster that have all of `tree` as a replica.
    pub fn list_holders(&self, (file_key, root): (FileKey, TreeRoot)) -> Vec<PeerId> {
        let (roster, model) = (self.cluster.find_newest_roster(), self.cluster.checker.lock_model());
        let servers = roster.iterate_servers().map(|server| server.id);
        servers.filter(|&server| model.find_held_stripes(server, file_key, root) == StripeSet::ALL).collect()
    }

    /// Checks that each tree is on 3 servers, where each disk that was lost in this round counts as one.
    pub fn check_copies(&self) -> CheckResult {
        let (state, roster) = (self.state.lock(), self.cluster.find_newest_roster());
        let model = self.cluster.checker.lock_model();
        for &(file_key, root) in &state.trees {
            let servers = roster.iterate_servers().filter(|server| !state.lost_servers.contains(&server.id));
            let copies =
                Vec::from_iter(servers.map(|server| (server.id, model.find_held_stripes(server.id, file_key, root))));
            ensure!(
                count_copies(&copies) + state.lost_servers.len() >= REPLICA_COUNT,
                ReleasesKeepReplicas,
                "tree {} of {file_key:?} has the copies {copies:?} after the loss of {:?}",
                root.id,
                state.lost_servers
            );
        }
        Ok(())
    }

    pub(super) async fn watch_copies(&self) -> CheckResult {
        loop {
            self.cluster.world.sleep(POLL_INTERVAL).await;
            self.check_copies()?;
        }
    }

    /// Waits for a clean status, and checks that each tree is then on 3 servers at 2 sites, and stays so.
    pub async fn verify_clean_status(&self) -> CheckResult {
        let check_status = async || {
            check_readiness(&self.cluster)?;
            let list_problems = async |services: std::sync::Arc<crate::Services>| services.repair.list_problems().await;
            let problems =
                self.cluster.run_on_peer(self.get_laptop(), list_problems).await.ok_or("the laptop is down")?;
            problems.is_empty().then_some(()).ok_or_else(|| format!("status reports {problems:?}"))
        };
        wait_until(&self.cluster, check_status).await?;
        self.state.lock().lost_servers.clear();
        for _ in 0..2 {
            self.check_copies()?;
            self.check_sites()?;
            self.cluster.sleep_paces(8.0).await;
        }
        Ok(())
    }

    fn check_sites(&self) -> CheckResult {
        let (state, roster) = (self.state.lock(), self.cluster.find_newest_roster());
        let staying_servers = roster.iterate_servers().filter(|server| !server.is_draining);
        let expected =
            count_copies(&Vec::from_iter(staying_servers.map(|server| (server.site, StripeSet::ALL)))).min(2);
        let model = self.cluster.checker.lock_model();
        for &(file_key, root) in &state.trees {
            let find_copy = |server: &Peer| (server.site, model.find_held_stripes(server.id, file_key, root));
            let copies = Vec::from_iter(roster.iterate_servers().map(find_copy));
            ensure!(
                count_copies(&copies) >= expected,
                ReleasesKeepReplicas,
                "tree {} of {file_key:?} has the copies {copies:?}, by site",
                root.id
            );
        }
        Ok(())
    }

    pub(super) fn count_releases(&self) {
        let (checker, trees) = (&self.cluster.checker, self.state.lock().trees.clone());
        let servers = self.cluster.plan.topology.list_servers();
        for tree @ (file_key, root) in trees {
            let count =
                servers.iter().filter(|&&server| checker.lock_model().has_released(server, file_key, root)).count();
            checker.add_count("released shares", count as u64);
            checker.add_count(
                "surplus copies at the end",
                self.list_holders(tree).len().saturating_sub(REPLICA_COUNT) as u64,
            );
            checker.add_count("trees at the end", 1);
        }
    }
}
