//! Pins: paths whose newest versions this peer downloads and never evicts.

mod downloads;
mod follower;
mod own_saves;
mod pinned_trees;
mod progress;

use std::collections::BTreeMap;
use std::sync::Arc;

use meshdrive_core::entry::{Manifest, SealedManifest};
use meshdrive_core::environment::{Environment, Table};
use meshdrive_core::ids::{DirectoryId, FileKey, NameHash, PathHash};
use meshdrive_drive::{Consistency, DEFAULT_TIMEOUT, DriveError, DrivePath, DriveResult, PinStatus};
use meshdrive_gossip::{Catalog, Exposure, ReadPolicy};
use meshdrive_namespace::Namespace;
use meshdrive_roster::RosterStore;
use meshdrive_store::ChunkStore;
use meshdrive_swarm::Swarm;
use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;

use crate::pins::follower::PinFollower;
use crate::pins::pinned_trees::PinnedTrees;
use crate::pins::progress::PinProgress;

/// Maps each pin's path hash to a sealed manifest whose name is the path.
const PINS: Table = Table(100);
/// Each pin has a task and a subscription. A pin of a directory covers any number of files.
const MAX_PIN_COUNT: usize = 256;
/// A pin sees new versions without raising the floor, so the last complete version stays readable offline.
const PEEK: ReadPolicy =
    ReadPolicy { consistency: Consistency::Local, min_version: 0, timeout: DEFAULT_TIMEOUT, exposure: Exposure::Peek };

pub(crate) struct Pins {
    environment: Environment,
    roster: Arc<RosterStore>,
    namespace: Arc<Namespace>,
    catalog: Arc<Catalog>,
    swarm: Arc<Swarm>,
    trees: Arc<PinnedTrees>,
    active: Mutex<BTreeMap<PathHash, ActivePin>>,
}

struct ActivePin {
    path: DrivePath,
    progress: Arc<Mutex<PinProgress>>,
    follower: AbortOnDropHandle<()>,
}

fn get_seal_position(pin: PathHash) -> (FileKey, u64) {
    (FileKey { directory: DirectoryId::INTERNAL, name_hash: NameHash(pin.0) }, 0)
}

impl Pins {
    /// Resumes the stored pins.
    pub fn start(
        environment: Environment,
        roster: Arc<RosterStore>,
        namespace: Arc<Namespace>,
        catalog: Arc<Catalog>,
        swarm: Arc<Swarm>,
        store: Arc<ChunkStore>,
    ) -> Arc<Self> {
        let trees = PinnedTrees::start(&environment, store);
        let pins = Arc::new(Self { environment, roster, namespace, catalog, swarm, trees, active: Mutex::default() });
        pins.namespace.set_version_retainer(pins.clone());
        let database = &pins.environment.database;
        for (_, (pin, sealed)) in database.scan_prefix::<(PathHash, SealedManifest)>(PINS, &[], None, MAX_PIN_COUNT) {
            let drive_key = pins.roster.get_drive_key(sealed.key_version);
            let manifest = drive_key.and_then(|drive_key| sealed.open(&drive_key, get_seal_position(pin)).ok());
            match manifest.and_then(|manifest| manifest.name.parse().ok()) {
                Some(path) => drop(pins.activate_pin(pin, path)),
                None => tracing::warn!(%pin, "cannot decrypt the path of a pin"),
            }
        }
        pins
    }

    pub async fn add_pin(self: &Arc<Self>, path: &DrivePath) -> DriveResult<PinStatus> {
        let pin = self.hash_path(path)?;
        if self.active.lock().keys().filter(|&&other| other != pin).count() >= MAX_PIN_COUNT {
            return Err(DriveError::TooLarge(format!("this peer has {MAX_PIN_COUNT} pins; pin a directory instead")));
        }
        let key_version = self.roster.get_roster().key_version;
        let manifest = Manifest { name: path.to_string(), ..Manifest::default() };
        let drive_key = self.namespace.get_drive_key(key_version)?;
        let sealed = manifest.seal(&drive_key, key_version, get_seal_position(pin), self.environment.draw_bytes());
        self.environment.database.put_value(PINS, pin.0, &(pin, sealed));
        self.environment.database.sync().await?;
        Ok(self.activate_pin(pin, path.clone()))
    }

    pub async fn remove_pin(&self, path: &DrivePath) -> DriveResult<()> {
        let pin = self.hash_path(path)?;
        let removed = self.change_active_pins(|active| active.remove(&pin));
        let build_error =
            || DriveError::NotFound { detail: format!("{:?} is not pinned", path.as_str()), version: None };
        let follower = removed.ok_or_else(build_error)?.follower;
        follower.abort();
        // The follower must have stopped before its rows are deleted. Its only result is the cancellation.
        follower.await.ok();
        self.trees.remove_pin(pin);
        self.environment.database.delete_value(PINS, pin.0);
        Ok(self.environment.database.sync().await?)
    }

    pub fn list_pins(&self) -> Vec<PinStatus> {
        let mut pins: Vec<_> =
            self.active.lock().values().map(|pin| pin.progress.lock().describe_pin(&pin.path)).collect();
        pins.sort_by(|left, right| left.path.cmp(&right.path));
        pins
    }

    /// Returns whether `path` is pinned, or is a directory that directly contains a pinned path.
    pub fn overlaps_path(&self, path: &DrivePath) -> bool {
        let is_parent_of =
            |pinned: &DrivePath| pinned.split_last().is_some_and(|(parent, _)| parent.fold() == path.fold());
        self.active.lock().values().any(|pin| path.starts_with(&pin.path) || is_parent_of(&pin.path))
    }

    fn activate_pin(self: &Arc<Self>, pin: PathHash, path: DrivePath) -> PinStatus {
        self.change_active_pins(|active| {
            let active_pin = active.entry(pin).or_insert_with(|| {
                let progress = Arc::new(Mutex::new(PinProgress::new(self.trees.sum_sizes(pin))));
                let follower = PinFollower::new(self.clone(), pin, path.clone(), progress.clone());
                ActivePin { path, progress, follower: AbortOnDropHandle::new(tokio::spawn(follower.follow_pin())) }
            });
            active_pin.progress.lock().describe_pin(&active_pin.path)
        })
    }

    fn change_active_pins<T>(&self, change: impl FnOnce(&mut BTreeMap<PathHash, ActivePin>) -> T) -> T {
        let mut active = self.active.lock();
        let result = change(&mut active);
        self.swarm.set_pinned_paths(active.keys().copied().collect());
        result
    }

    fn hash_path(&self, path: &DrivePath) -> DriveResult<PathHash> {
        let hashes = path.hash_ancestors(&self.namespace.get_naming_key()?);
        Ok(hashes[hashes.len() - 1])
    }
}
