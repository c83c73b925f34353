//! Files with content: the only code that combines metadata and blocks.
//!
//! `saving/save.rs` has the steps of one save in order, and `reading/read.rs` those of one read. `pins` keeps files
//! readable offline. [`Services`] starts these and every service below them, in a real peer and in the simulator.

mod operations;
mod pins;
mod purging;
mod reading;
mod resaving;
mod saving;
mod task;
mod undone_saves;

use std::ops::Bound;
use std::sync::Arc;

use meshdrive_blocks::repair::Repair;
use meshdrive_blocks::transfer::{BlockService, VoteHolder};
use meshdrive_consensus::heads::HeadStore;
use meshdrive_consensus::membership::Membership;
use meshdrive_consensus::paxos::Consensus;
use meshdrive_core::chunk_store::ChunkStore;
use meshdrive_core::content::Availability;
use meshdrive_core::entry::Entry;
use meshdrive_core::environment::Environment;
use meshdrive_core::liveness::Liveness;
use meshdrive_metadata::gossip::{Eviction, MetadataReader, ServerLiveness};
use meshdrive_metadata::namespace::{Catalog, Namespace};
use meshdrive_roster::RosterStore;

pub use self::pins::Pins;
pub use self::resaving::Resaver;
use self::resaving::ResaverServices;
pub use self::saving::FileSaver;
use self::saving::Uploader;
pub use self::undone_saves::UNDONE_SAVES;

/// The services of one run of one peer. `operations` implements `Drive` on them.
#[expect(missing_docs, reason = "the type of each field describes it")]
pub struct Services {
    pub environment: Environment,
    pub store: Arc<dyn ChunkStore>,
    pub roster: Arc<RosterStore>,
    pub heads: Arc<HeadStore>,
    pub liveness: Arc<ServerLiveness>,
    pub block_service: Arc<BlockService>,
    pub consensus: Arc<Consensus>,
    pub metadata_reader: Arc<MetadataReader>,
    pub repair: Arc<Repair>,
    pub membership: Arc<Membership>,
    pub namespace: Arc<Namespace>,
    pub catalog: Arc<Catalog>,
    pub pins: Arc<Pins>,
    pub saver: Arc<FileSaver>,
    pub resaver: Arc<Resaver>,
}

/// A laptop evicts heads once it has more than one for this many bytes of its cache quota. Each takes about 1.4 KB.
const CACHE_BYTES_PER_HEAD: u64 = 100_000;

/// An undone save is compared with the head of its log until it is saved again.
fn needs_eviction(environment: &Environment, roster: &RosterStore, heads: &HeadStore, store: &dyn ChunkStore) -> bool {
    !roster.get_topology().is_server(environment.peer_id)
        && heads.get_fingerprint().head_count > store.get_cache_quota() / CACHE_BYTES_PER_HEAD
        && environment.database.scan(UNDONE_SAVES, Bound::Unbounded, Bound::Unbounded, 1).is_empty()
}

impl Services {
    /// Starts every service. The visibility filter asks the result of `wrap_availability` whether content can be
    /// fetched.
    pub fn start(
        environment: Environment,
        roster: Arc<RosterStore>,
        store: Arc<dyn ChunkStore>,
        wrap_availability: impl FnOnce(Arc<BlockService>) -> Arc<dyn Availability>,
    ) -> Self {
        let heads = HeadStore::start(environment.clone(), roster.clone());
        // The services below add their undo hooks.
        let _deferral = heads.defer_epoch_changes();
        let liveness = ServerLiveness::start(environment.clone(), roster.clone());
        let block_service = BlockService::start(environment.clone(), roster.clone(), store.clone(), liveness.clone());
        let (holder, servers) = (Arc::new(VoteHolder(block_service.clone())), liveness.clone());
        let find_downtime = move |server| {
            (!servers.is_live(server) || servers.is_suspect(server)).then(|| servers.get_downtime(server))
        };
        let consensus = Consensus::start(environment.clone(), roster.clone(), heads.clone(), holder, find_downtime);
        let blocks = block_service.clone();
        consensus.proposer.write_admission.set_delay_source(move || blocks.estimate_queueing_delay());
        let is_local = |entry: &Entry| entry.content.as_ref().is_some_and(|content| store.contains(content.root.id));
        let eviction = needs_eviction(&environment, &roster, &heads, &*store).then(|| {
            Eviction::begin(&environment, &heads, Pins::list_pinned_directories(&environment.database), &is_local)
        });
        let metadata_reader = MetadataReader::start(
            environment.clone(),
            roster.clone(),
            heads.clone(),
            consensus.clone(),
            liveness.clone(),
            wrap_availability(block_service.clone()),
        );
        eviction.into_iter().for_each(|eviction| eviction.finish(&metadata_reader, &is_local));
        let repair = Repair::start(
            environment.clone(),
            roster.clone(),
            heads.clone(),
            consensus.clone(),
            liveness.clone(),
            block_service.clone(),
            store.clone(),
        );
        let membership =
            Membership::start(environment.clone(), roster.clone(), consensus.clone(), liveness.clone(), repair.clone());
        let uploader = Uploader::start(block_service.clone(), store.clone(), roster.clone(), liveness.clone());
        let namespace = Namespace::start(
            environment.clone(),
            roster.clone(),
            heads.clone(),
            consensus.clone(),
            metadata_reader.clone(),
            uploader.clone(),
        );
        let pins = Pins::start(
            environment.clone(),
            roster.clone(),
            heads.clone(),
            namespace.clone(),
            metadata_reader.clone(),
            block_service.clone(),
            store.clone(),
        );
        let namespace = namespace.with_retainer(pins.clone());
        let saver = Arc::new(FileSaver::start(
            consensus.clone(),
            environment.clone(),
            liveness.clone(),
            namespace.clone(),
            roster.clone(),
            uploader,
        ));
        let resaver = Resaver::start(ResaverServices {
            environment: &environment,
            roster: &roster,
            heads: &heads,
            store: &store,
            block_service: &block_service,
            metadata_reader: &metadata_reader,
            namespace: &namespace,
            repair: &repair,
            membership: &membership,
            liveness: liveness.clone(),
            pins: &pins,
            saver: &saver,
        });
        Self {
            environment,
            store,
            roster,
            heads,
            liveness,
            block_service,
            consensus,
            metadata_reader,
            repair,
            membership,
            catalog: Catalog::start(namespace.clone()),
            namespace,
            pins,
            saver,
            resaver,
        }
    }
}
