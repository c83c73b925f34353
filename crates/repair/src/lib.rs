//! Keeps three replicas of every retained version, and discards the rest. See docs/repair.md.
//!
//! Each server looks after its own holds in passes. A pass decides which holds are still needed (`collection`), has
//! missing copies of the others made (`replication`) and publishes what it found (`census`).

mod census;
mod collection;
mod copy_queue;
mod passes;
mod replication;
mod reviews;
mod scrub;
mod server_view;
mod sweep;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::environment::Environment;
use meshdrive_core::liveness::Liveness;
use meshdrive_core::roster::PeerKind;
use meshdrive_heads::HeadStore;
use meshdrive_lease::Consensus;
use meshdrive_roster::RosterStore;
use meshdrive_store::ChunkStore;
use meshdrive_swarm::Swarm;
use parking_lot::Mutex;

/// The longest wait without progress in one step of background work. A later pass repeats a step that fails.
const STEP_TIMEOUT: Duration = Duration::from_secs(10);
/// Holds or objects that are processed together.
const PAGE_LENGTH: usize = 512;

/// The maintenance of one peer's replicas.
pub struct Repair {
    environment: Environment,
    roster: Arc<RosterStore>,
    heads: Arc<HeadStore>,
    consensus: Arc<Consensus>,
    liveness: Arc<dyn Liveness>,
    swarm: Arc<Swarm>,
    store: Arc<ChunkStore>,
    reviews: reviews::ReviewTable,
    census: Mutex<census::CensusState>,
    copy_queue: copy_queue::CopyQueue,
}

impl Repair {
    /// Starts the background work of a server. On a laptop it only answers status queries.
    pub fn start(
        environment: Environment,
        roster: Arc<RosterStore>,
        heads: Arc<HeadStore>,
        consensus: Arc<Consensus>,
        liveness: Arc<dyn Liveness>,
        swarm: Arc<Swarm>,
        store: Arc<ChunkStore>,
    ) -> Arc<Self> {
        let reviews = reviews::ReviewTable::open(environment.clone());
        let census = Mutex::default();
        let copy_queue = copy_queue::CopyQueue::new(environment.clone(), roster.get_roster().chunk_size);
        let repair = Arc::new(Self {
            environment,
            roster,
            heads,
            consensus,
            liveness,
            swarm,
            store,
            reviews,
            census,
            copy_queue,
        });
        if repair.is_server() {
            repair.environment.serve(&repair, Self::handle_copy_request);
            repair.serve_census();
            repair.environment.spawn(repair.clone().run_passes());
            repair.environment.spawn(repair.clone().collect_reports());
            repair.environment.spawn(repair.clone().run_scrubs());
        }
        repair
    }

    /// Lets other tasks run between two pages of work that needs no message.
    async fn yield_to_clients(&self) {
        self.environment.sleep(Duration::from_millis(1)).await;
    }

    fn is_server(&self) -> bool {
        self.roster.get_roster().get_peer(self.environment.peer_id).is_some_and(|peer| peer.kind == PeerKind::Server)
    }
}
