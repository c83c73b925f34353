//! Checks the cause of a rare stall: a replacement that sends a ready server into a catch-up. It also
//! sees each removal as soon as a peer does.

use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::environment::Environment;
use meshdrive_core::roster::Roster;

use super::{CheckResult, Checker, ensure};
use crate::Services;

const POLL_INTERVAL: Duration = Duration::from_millis(20);

impl Checker {
    /// Checks each roster that the peer of `services` gets after it has caught up. It runs until the peer stops.
    pub async fn watch_rosters(self: Arc<Self>, services: Arc<Services>) {
        while !services.consensus.recovery.list_catching_up_shards().is_empty() {
            services.environment.sleep(POLL_INTERVAL).await;
        }
        let mut previous = services.roster.get_roster();
        loop {
            let roster = services.roster.wait_for_version(previous.version + 1).await;
            self.check(|_| check_new_generations(&previous, &roster, &services.environment));
            let removed_servers =
                previous.iterate_servers().filter(|server| roster.iterate_servers().all(|other| other.id != server.id));
            removed_servers.for_each(|server| self.check(|model| model.check_drain(server.id, &roster)));
            previous = roster;
        }
    }
}

fn check_new_generations(previous: &Roster, roster: &Roster, environment: &Environment) -> CheckResult {
    let (peer, version) = (environment.peer_id, previous.version);
    for (shard, old_row) in previous.iterate_shards() {
        let row = roster.get_shard(shard).expect("no roster record removes a shard");
        let mut boot_ids = row.generations[old_row.generations.len()..].iter().flat_map(|set| &set.boot_ids);
        ensure!(
            boot_ids.all(|&(acceptor, boot_id)| acceptor != peer || boot_id == environment.boot_id),
            BootIdsAreCurrent,
            "peer {peer} was ready at roster version {version}, and shard {shard} then named its old boot ID"
        );
    }
    Ok(())
}
