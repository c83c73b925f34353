//! Pins: paths whose newest versions this peer downloads and never evicts.

mod changes;
mod coverage;
mod directories;
mod downloads;
mod follower;
mod lost_entries;
mod moved_files;
mod own_saves;
mod pinned_files;
mod pinned_trees;
mod previous_reads;
mod previous_trees;
mod progress;
mod relocation;
mod space;
mod verification;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use meshdrive_blocks::transfer::BlockService;
use meshdrive_consensus::heads::HeadStore;
use meshdrive_core::chunk_store::ChunkStore;
use meshdrive_core::disk_mutex::DiskMutex;
use meshdrive_core::entry::SealedManifest;
use meshdrive_core::environment::{Environment, Table};
use meshdrive_core::ids::{DirectoryId, FileKey, NameHash, PathHash};
use meshdrive_core::interface::{Consistency, DEFAULT_TIMEOUT, DriveResult, PinStatus, Problem};
use meshdrive_core::path::DrivePath;
use meshdrive_metadata::gossip::{MetadataReader, ReadPolicy, Visibility};
use meshdrive_metadata::namespace::Namespace;
use meshdrive_roster::RosterStore;

use crate::pins::follower::PinFollower;
use crate::pins::pinned_trees::PinnedTrees;
use crate::pins::previous_trees::PreviousTrees;
use crate::pins::progress::PinProgress;
use crate::pins::space::PinSpace;
use crate::task::Task;

/// Maps each pin's path hash to a sealed manifest whose name is the path.
const PINS: Table = Table(100);
/// How often a stored pin asks for the drive key that seals its path.
const KEY_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A program may replace a file or directory by deleting or moving it first. A pin keeps it this long without a successor.
const NAME_REUSE_PERIOD: Duration = Duration::from_secs(20);
/// A pin sees new versions without raising the read watermark, so the last complete version stays readable offline.
const PEEK: ReadPolicy = ReadPolicy {
    consistency: Consistency::Local,
    min_version: 0,
    timeout: DEFAULT_TIMEOUT,
    visibility: Visibility::Peek,
    needs_content: true,
};

/// The pins of this peer.
pub struct Pins {
    environment: Environment,
    roster: Arc<RosterStore>,
    heads: Arc<HeadStore>,
    namespace: Arc<Namespace>,
    metadata_reader: Arc<MetadataReader>,
    block_service: Arc<BlockService>,
    store: Arc<dyn ChunkStore>,
    space: PinSpace,
    pub(crate) trees: Arc<PinnedTrees>,
    previous_trees: PreviousTrees,
    /// The store's count of lost pinned objects when the last finished verification began.
    verified_lost_count: AtomicU64,
    active: DiskMutex<BTreeMap<PathHash, ActivePin>>,
    /// Held during each addition or removal, so that `active` and the rows of [`PINS`] agree.
    change_lock: tokio::sync::Mutex<()>,
}

struct ActivePin {
    path: DrivePath,
    progress: Arc<DiskMutex<PinProgress>>,
    follower: Task<()>,
}

impl ActivePin {
    /// Returns whether another pin succeeds this one. It then follows no change, so its rows only retain content: it
    /// takes no further version, and no read may fall back to a version because of it.
    fn has_moved(&self) -> bool {
        self.progress.lock().successor.is_some()
    }
}

fn get_seal_position(pin: PathHash) -> (FileKey, u64) {
    (FileKey { directory: DirectoryId::INTERNAL, name_hash: NameHash(pin.0) }, 0)
}

impl Pins {
    /// Resumes the stored pins.
    pub(crate) fn start(
        environment: Environment,
        roster: Arc<RosterStore>,
        heads: Arc<HeadStore>,
        namespace: Arc<Namespace>,
        metadata_reader: Arc<MetadataReader>,
        block_service: Arc<BlockService>,
        store: Arc<dyn ChunkStore>,
    ) -> Arc<Self> {
        let trees = PinnedTrees::start(&environment, store.clone());
        let (space, verified_lost_count) = (PinSpace::new(store.clone()), store.get_lost_pin_count().into());
        let pins = Arc::new(Self {
            environment,
            roster,
            heads,
            namespace,
            metadata_reader,
            block_service,
            store,
            space,
            trees,
            previous_trees: PreviousTrees::default(),
            verified_lost_count,
            active: DiskMutex::default(),
            change_lock: tokio::sync::Mutex::default(),
        });
        let observer = Arc::downgrade(&pins);
        pins.heads.add_change_observer(Box::new(move |change| {
            observer.upgrade().inspect(|pins| pins.observe_head(change.head, change.previous_head.map(|head| &**head)));
        }));
        let database = &pins.environment.database;
        for (_, (pin, sealed)) in database.scan_prefix::<(PathHash, SealedManifest)>(PINS, &[], None, usize::MAX) {
            if pins.find_seal_key(&sealed).is_some() {
                pins.resume_pin(pin, &sealed);
            } else {
                pins.environment.spawn(pins.clone().resume_pin_later(pin, sealed));
            }
        }
        pins.environment.spawn(pins.clone().run_verification());
        pins
    }

    fn resume_pin(self: &Arc<Self>, pin: PathHash, sealed: &SealedManifest) {
        let manifest = self.find_seal_key(sealed).and_then(|key| sealed.open(&key, get_seal_position(pin)).ok());
        match manifest.and_then(|manifest| manifest.name.parse().ok()) {
            Some(path) => {
                if sealed.key_version != changes::LOCAL_KEY_VERSION {
                    self.environment.database.put_value(PINS, pin.0, &(pin, self.seal_path(pin, &path)));
                }
                self.restore_local_entries(pin);
                self.activate_pin(pin, path);
            }
            None => tracing::warn!(%pin, "cannot decrypt the path of a pin"),
        }
    }

    /// After the recovery from a damaged database, the newer drive keys arrive only with the roster.
    async fn resume_pin_later(self: Arc<Self>, pin: PathHash, sealed: SealedManifest) {
        while self.roster.get_drive_key(sealed.key_version).is_none() {
            self.environment.sleep(KEY_POLL_INTERVAL).await;
        }
        let _guard = self.change_lock.lock().await;
        if self.environment.database.get(PINS, &pin.0).is_some() {
            self.resume_pin(pin, &sealed);
        }
    }

    /// Returns the progress of each pin, ordered by path.
    pub fn list_pins(&self) -> Vec<PinStatus> {
        let mut pins: Vec<_> = self
            .active
            .lock()
            .values()
            .filter(|pin| !pin.has_moved())
            .map(|pin| pin.progress.lock().describe_pin(&pin.path, self.is_verified()))
            .collect();
        for pin in &mut pins {
            if let Err(error) = self.namespace.check_path_access(&pin.path) {
                let detail = format!("the pin of /{} cannot be read: {error}", pin.path);
                let remedy = "Ask an admin for access, or remove the pin with `meshdrive unpin`.".to_owned();
                (pin.complete, pin.problem) =
                    (false, Some(Problem { code: "pin_no_access".to_owned(), detail, remedy }));
            }
        }
        pins.sort_by(|left, right| left.path.cmp(&right.path));
        pins
    }

    /// Returns whether `path` is pinned, or is a directory that directly contains a pinned path.
    pub fn overlaps_path(&self, path: &DrivePath) -> bool {
        let is_parent_of =
            |pinned: &DrivePath| pinned.split_last().is_some_and(|(parent, _)| parent.fold() == path.fold());
        self.active.lock().values().any(|pin| path.starts_with(&pin.path) || is_parent_of(&pin.path))
    }

    /// Makes the metadata reader forget the pinned version of `file_key`, unless a pin that follows the file still has it.
    fn release_file(&self, file_key: FileKey) {
        let active = self.active.lock();
        if active.iter().all(|(&pin, active)| active.has_moved() || self.trees.get_file(pin, file_key).is_none()) {
            self.metadata_reader.record_unpinned(file_key);
        }
    }

    fn activate_pin(self: &Arc<Self>, pin: PathHash, path: DrivePath) -> PinStatus {
        self.observe_links(pin);
        self.change_active_pins(|active| {
            let active_pin = active.entry(pin).or_insert_with(|| {
                let progress = Arc::new(DiskMutex::new(PinProgress::new(self.trees.sum_sizes(pin))));
                let follower = PinFollower::new(self.clone(), pin, path.clone(), progress.clone());
                ActivePin { path, progress, follower: Task::spawn(&self.environment, follower.follow_pin()) }
            });
            active_pin.progress.lock().successor = None;
            active_pin.progress.lock().describe_pin(&active_pin.path, self.is_verified())
        })
    }

    fn change_active_pins<T>(&self, change: impl FnOnce(&mut BTreeMap<PathHash, ActivePin>) -> T) -> T {
        let mut active = self.active.lock();
        let result = change(&mut active);
        self.block_service.set_pinned_paths(active.keys().copied().collect());
        result
    }

    fn hash_path(&self, path: &DrivePath) -> DriveResult<PathHash> {
        let hashes = self.namespace.hash_ancestors(path)?;
        Ok(hashes[hashes.len() - 1])
    }
}
