//! Turns operations on paths into reads and commits of file logs. It performs no I/O and handles no file content.
//!
//! A save is [`Namespace::begin_claimed_write`], which resolves the path, then [`PendingWrite::begin_commit`]. Each attempt
//! checks the client's base against the head and seals the manifest. A read is [`Namespace::find_version`].

mod access;
mod acknowledgements;
mod append_batches;
mod catalog;
mod claimed_paths;
mod closings;
mod commits;
mod confirmed_paths;
mod content;
mod copies;
mod damaged_manifests;
mod deleted_volumes;
mod directories;
mod directory_moves;
mod errors;
mod events;
mod expiry;
mod file_sets;
mod grants;
mod histories;
mod lease_breaking;
mod leases;
mod marks;
mod move_links;
mod moved_retries;
mod moves;
mod orphans;
mod pacing;
mod part_batches;
mod past_trees;
mod path_status;
mod quota_checks;
mod quotas;
mod reads;
mod replaced_trees;
mod resolution;
mod settlement;
mod shapefiles;
mod shared_calls;
mod stored_trees;
mod transactions;
mod undone_versions;
mod versions;
mod volumes;
mod writes;

use std::sync::Arc;

use meshdrive_consensus::heads::HeadStore;
use meshdrive_consensus::paxos::Consensus;
use meshdrive_core::environment::Environment;
use meshdrive_roster::RosterStore;

pub use self::append_batches::{AppendBuilder, AppendOrigin, SavedAppends};
pub use self::catalog::Catalog;
pub use self::commits::{WriteCommit, WriteStep};
pub use self::confirmed_paths::PathLink;
pub use self::content::{ContentBuilder, ContentCopier, VersionRetainer};
pub use self::pacing::MAX_UNPACED_COUNT;
pub use self::reads::Selection;
pub use self::resolution::DeepestAncestor;
pub use self::versions::{FileVersion, LogState, PreparedContent};
pub use self::writes::operations::BodyDigest;
pub use self::writes::{BaseRule, PendingWrite, PredictedHead};
use crate::gossip::MetadataReader;

/// The directory tree of one drive, as one peer sees it.
#[derive(Clone)]
pub struct Namespace {
    environment: Environment,
    roster: Arc<RosterStore>,
    heads: Arc<HeadStore>,
    consensus: Arc<Consensus>,
    metadata_reader: Arc<MetadataReader>,
    copier: Arc<dyn ContentCopier>,
    retainer: Option<Arc<dyn VersionRetainer>>,
    creation_locks: Arc<directories::NameLocks>,
    main_part_locks: Arc<directories::NameLocks>,
    part_queues: Arc<part_batches::PartQueues>,
    directory_proposals: Arc<writes::new_directories::DirectoryProposals>,
    directory_reads: Arc<confirmed_paths::DirectoryReads>,
    move_cache: Arc<moved_retries::MoveCache>,
    pending_grants: Arc<grants::PendingGrants>,
    own_growth: Arc<quotas::OwnGrowth>,
}

impl Namespace {
    /// Creates the namespace, and starts the recovery of files whose directory was removed during their creation.
    pub fn start(
        environment: Environment,
        roster: Arc<RosterStore>,
        heads: Arc<HeadStore>,
        consensus: Arc<Consensus>,
        metadata_reader: Arc<MetadataReader>,
        copier: Arc<dyn ContentCopier>,
    ) -> Arc<Self> {
        let (retainer, creation_locks, directory_proposals, directory_reads, move_cache) = Default::default();
        let namespace = Arc::new(Self {
            environment,
            roster,
            heads,
            consensus,
            metadata_reader,
            copier,
            retainer,
            creation_locks,
            main_part_locks: Arc::default(),
            part_queues: Arc::default(),
            directory_proposals,
            directory_reads,
            move_cache,
            pending_grants: Arc::default(),
            own_growth: Arc::default(),
        });
        namespace.start_settlement();
        orphans::OrphanRecovery::start(namespace.clone());
        namespace
    }
}
