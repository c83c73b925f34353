//! Keeps three replicas of every retained version, and discards the rest. See docs/design/repair.md.
//!
//! Each server looks after its own replica references in passes. A pass decides which replica references are still
//! needed (`collection`, `expiry`), asks the holders of the others (`confirmation`), has missing copies made (`replication`) and
//! keeps a report (`replica_reports`). The old versions of a file with many then go to the `archive`, which later
//! passes check as a whole. Between the regular passes, a `baseline` limits the work to the files that have changed.
//! `surplus` releases the copies beyond the replicas, and `rebalancing` moves shares to emptier servers.
//! `off_site_copies` sends the content of a home to another site, which remembers its `off_site_versions`. A recovery
//! continues from the `continuable_versions` among those, and copies the files of `lost_moves`.

mod adoption;
mod archive;
mod baseline;
mod checkpoints;
mod collection;
mod confirmation;
mod continuable_versions;
mod copy_queue;
mod deltas;
mod disk_problems;
mod expiry;
mod file_recovery;
mod history_search;
mod home_reports;
mod incomplete_saves;
mod laptop_reports;
mod lost_files;
mod lost_moves;
mod missing_shares;
mod object_search;
mod off_site_copies;
mod off_site_queue;
mod off_site_versions;
mod passes;
mod problems;
mod rebalancing;
mod replica_reports;
mod replication;
mod restarts;
mod retention_states;
mod scrub;
mod server_view;
mod surplus;
mod sweep;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use meshdrive_consensus::heads::HeadStore;
use meshdrive_consensus::paxos::Consensus;
use meshdrive_core::chunk_store::ChunkStore;
use meshdrive_core::disk_mutex::DiskMutex;
use meshdrive_core::environment::Environment;
use meshdrive_core::ids::{FileKey, PeerId};
use meshdrive_core::liveness::Liveness;
use meshdrive_core::roster::PeerKind;
use meshdrive_roster::RosterStore;
use parking_lot::Mutex;

pub use self::file_recovery::{Rollback, RollbackKind, RollbackPage};
pub use self::home_reports::HomeReport;
pub use self::lost_moves::ContinuedVersion;
pub use self::object_search::FoundTrees;
pub use self::problems::ReplicaSurvey;
use crate::transfer::BlockService;

/// The longest wait without progress in one step of background work. A later pass repeats a step that fails.
const STEP_TIMEOUT: Duration = Duration::from_secs(10);
/// Replica references or objects that are processed together.
const PAGE_LENGTH: usize = 512;

/// The maintenance of one peer's replicas.
pub struct Repair {
    environment: Environment,
    roster: Arc<RosterStore>,
    heads: Arc<HeadStore>,
    consensus: Arc<Consensus>,
    liveness: Arc<dyn Liveness>,
    block_service: Arc<BlockService>,
    store: Arc<dyn ChunkStore>,
    retention_states: retention_states::RetentionStateTable,
    views: DiskMutex<server_view::ViewState>,
    replica_reports: replica_reports::ReplicaReports,
    laptops: DiskMutex<laptop_reports::LaptopTable>,
    copy_queue: copy_queue::CopyQueue,
    incomplete_saves: Mutex<incomplete_saves::IncompleteSaves>,
    lost_files: Mutex<lost_files::LostFiles>,
    missing_shares: Mutex<missing_shares::MissingShares>,
    /// Serializes the changes to the archive's index.
    archive_lock: tokio::sync::Mutex<()>,
    checkpoint_lock: DiskMutex<()>,
    /// Each pending adoption of a head's trees holds a clone.
    adoption_token: Arc<()>,
    /// The files whose new replica references are due for the archive.
    grown_files: DiskMutex<BTreeSet<FileKey>>,
    /// The files with a new head or hold that the baseline does not list yet.
    reported_files: Mutex<baseline::FileSet>,
    baseline: DiskMutex<Option<baseline::Baseline>>,
    /// Those on the disk of each server's last known boot.
    final_checkpoints: Mutex<BTreeMap<PeerId, checkpoints::Checkpoints>>,
    surplus_queue: Mutex<surplus::SurplusQueue>,
    off_site_copies: off_site_copies::OffSiteCopies,
}

impl Repair {
    /// Starts the background work of a server. A laptop only takes part in `status`.
    pub fn start(
        environment: Environment,
        roster: Arc<RosterStore>,
        heads: Arc<HeadStore>,
        consensus: Arc<Consensus>,
        liveness: Arc<dyn Liveness>,
        block_service: Arc<BlockService>,
        store: Arc<dyn ChunkStore>,
    ) -> Arc<Self> {
        let retention_states = retention_states::RetentionStateTable::open(environment.clone());
        let copy_queue = copy_queue::CopyQueue::new(environment.clone(), roster.get_roster().chunk_size);
        let repair = Arc::new(Self {
            environment,
            roster,
            heads,
            consensus,
            liveness,
            block_service,
            store,
            retention_states,
            views: DiskMutex::default(),
            replica_reports: replica_reports::ReplicaReports::default(),
            laptops: DiskMutex::default(),
            copy_queue,
            incomplete_saves: Mutex::default(),
            lost_files: Mutex::default(),
            missing_shares: Mutex::default(),
            archive_lock: Default::default(),
            checkpoint_lock: DiskMutex::default(),
            adoption_token: Arc::default(),
            grown_files: DiskMutex::default(),
            reported_files: Mutex::default(),
            baseline: DiskMutex::default(),
            final_checkpoints: Mutex::default(),
            surplus_queue: Mutex::default(),
            off_site_copies: Default::default(),
        });
        if repair.is_server() {
            repair.initialize_known_disks();
            if repair.iterate_archived_pages().chain(repair.iterate_reference_pages()).next().is_none() {
                repair.block_service.finish_owners();
            }
            repair.environment.serve(&repair, |repair, _, checkpoints::FinalCheckpointsRequest| {
                std::future::ready(repair.list_final_checkpoints())
            });
            repair.environment.serve(&repair, Self::handle_copy_request);
            repair.environment.serve(&repair, Self::handle_retention_request);
            repair.environment.serve(&repair, Self::handle_checkpoint_request);
            repair.environment.serve(&repair, Self::handle_witness_request);
            repair.environment.serve(&repair, Self::handle_search_request);
            repair.environment.serve(&repair, Self::handle_keep_request);
            repair.environment.serve(&repair, Self::handle_retained_bytes_request);
            repair.environment.serve(&repair, Self::handle_versions_request);
            repair.environment.serve(&repair, Self::handle_plan_request);
            repair.environment.serve(&repair, Self::handle_restored_version_request);
            repair.environment.serve(&repair, Self::handle_moved_file_request);
            repair.serve_replica_reports();
            repair.serve_laptop_reports();
            let observer = Arc::downgrade(&repair);
            repair.heads.add_observer(Box::new(move |head| {
                observer.upgrade().inspect(|repair| repair.observe_head(head));
            }));
            let observer = Arc::downgrade(&repair);
            repair.block_service.set_reference_observer(Box::new(move |file_key| {
                let Some(repair) = observer.upgrade() else { return };
                repair.reported_files.lock().insert(file_key);
                repair.report_home_file(file_key);
                repair.surplus_queue.lock().add_file(file_key, surplus::Reason::Written, repair.environment.get_time());
            }));
            let hook = Arc::downgrade(&repair);
            repair.heads.add_write_hook(Box::new(move |previous_head, head, batch| {
                hook.upgrade().inspect(|repair| repair.follow_home_head(previous_head.map(|it| &**it), head, batch));
            }));
            let hook = Arc::downgrade(&repair);
            repair.heads.add_undo_hook(Box::new(move |head, batch| {
                hook.upgrade().inspect(|repair| repair.delete_undone_observations(head.file_key, batch));
            }));
            let stop_state = repair.take_stop_state();
            if stop_state.as_ref().is_none_or(|state| state.has_pending_adoptions) {
                repair.environment.spawn(repair.clone().resume_adoptions());
            }
            *repair.baseline.lock() = stop_state.and_then(|state| state.baseline);
            repair.environment.spawn(repair.clone().run_passes());
            repair.environment.spawn(repair.clone().observe_servers());
            repair.environment.spawn(repair.clone().run_scrubs());
            repair.environment.spawn(repair.clone().rebalance_continuously());
            repair.environment.spawn(repair.clone().watch_lost_files());
            repair.environment.spawn(repair.clone().watch_missing_shares());
            repair.environment.spawn(repair.clone().send_off_site_copies());
            repair.environment.spawn(repair.clone().store_off_site_versions());
            repair.environment.spawn(repair.clone().store_skipped_tombstones());
        } else {
            repair.environment.spawn(repair.clone().send_laptop_reports());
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
