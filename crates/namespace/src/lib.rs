//! Turns operations on paths into reads and commits of file logs. It performs no I/O and handles no file content.
//!
//! A save is [`Namespace::begin_write`], which resolves the path, then [`PendingWrite::commit_file`], which checks the
//! client's base against the head and seals the manifest. A read is [`Namespace::find_version`].

mod acknowledgements;
mod append_batches;
mod content;
mod directories;
mod errors;
mod events;
mod file_sets;
mod leases;
mod moved_retries;
mod moves;
mod orphans;
mod reads;
mod resolution;
mod transactions;
mod versions;
mod writes;

use std::sync::{Arc, OnceLock};

pub use append_batches::{AppendBuilder, AppendOrigin, SavedAppends};
pub use content::{ContentBuilder, ContentCopier, PreparedContent, VersionRetainer};
use meshdrive_core::environment::Environment;
use meshdrive_gossip::Catalog;
use meshdrive_heads::HeadStore;
use meshdrive_lease::Consensus;
use meshdrive_roster::RosterStore;
pub use resolution::Anchor;
pub use versions::FileVersion;
pub use writes::{BaseRule, PendingWrite, PredictedHead};

/// The directory tree of one drive, as one peer sees it.
pub struct Namespace {
    environment: Environment,
    roster: Arc<RosterStore>,
    heads: Arc<HeadStore>,
    consensus: Arc<Consensus>,
    catalog: Arc<Catalog>,
    copier: Arc<dyn ContentCopier>,
    retainer: OnceLock<Arc<dyn VersionRetainer>>,
    creation_locks: directories::CreationLocks,
    move_cache: moved_retries::MoveCache,
}

impl Namespace {
    /// Creates the namespace, and starts the recovery of files whose directory was removed during their creation.
    pub fn start(
        environment: Environment,
        roster: Arc<RosterStore>,
        heads: Arc<HeadStore>,
        consensus: Arc<Consensus>,
        catalog: Arc<Catalog>,
        copier: Arc<dyn ContentCopier>,
    ) -> Arc<Self> {
        let (retainer, creation_locks, move_cache) = Default::default();
        let namespace = Arc::new(Self {
            environment,
            roster,
            heads,
            consensus,
            catalog,
            copier,
            retainer,
            creation_locks,
            move_cache,
        });
        orphans::OrphanRecovery::start(namespace.clone());
        namespace
    }
}
