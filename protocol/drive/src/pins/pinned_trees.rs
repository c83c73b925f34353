//! Records the last complete version of each pinned file, and keeps exactly their objects from eviction.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use meshdrive_blocks::transfer::TreeWalk;
use meshdrive_core::chunk_store::{ChunkStore, Retention};
use meshdrive_core::content::TreeRoot;
use meshdrive_core::content_tree::ContentError;
use meshdrive_core::disk_mutex::DiskMutex;
use meshdrive_core::environment::{Database, Environment, Table};
use meshdrive_core::ids::{DirectoryId, FileKey, ObjectId, PathHash};
use tokio::sync::Notify;

use crate::pins::pinned_files::{PINNED_FILES, PinnedFile};
use crate::pins::previous_trees::iterate_previous_roots;
use crate::undone_saves::{iterate_undone_roots, list_stored_objects};

/// Has one row from the end of a sweep until the next change, so that a start need not sweep.
const SWEPT_MARKER: Table = Table(104);
/// Lets one sweep serve many replaced versions.
const SWEEP_DELAY: Duration = Duration::from_secs(5);
/// A sweep reads every pinned index page. The pause after it is this many times its duration.
const SWEEP_PAUSE_FACTOR: u32 = 100;
/// The duration of a sweep may include a suspend.
const MAX_SWEEP_PAUSE: Duration = Duration::from_secs(3600);

/// The new objects of one tree. Sweeps spare them while it exists, between their retention and the row that names the tree.
pub(crate) type SweepGuard = Arc<[ObjectId]>;

pub(crate) struct PinnedTrees {
    database: Arc<dyn Database>,
    store: Arc<dyn ChunkStore>,
    /// The guards that have existed since the last sweep began.
    recent_guards: DiskMutex<Vec<SweepGuard>>,
    sweep_request: Notify,
    /// Whether a sweep was requested since the last one began.
    has_new_request: DiskMutex<bool>,
}

fn build_key(pin: PathHash, file_key: FileKey) -> Vec<u8> {
    [&pin.0[..], &file_key.to_bytes()].concat()
}

impl PinnedTrees {
    pub fn start(environment: &Environment, store: Arc<dyn ChunkStore>) -> Arc<Self> {
        let database = environment.database.clone();
        let trees = Arc::new(Self {
            database,
            store,
            recent_guards: DiskMutex::default(),
            sweep_request: Notify::new(),
            has_new_request: DiskMutex::default(),
        });
        environment.spawn(trees.clone().run_sweeps(environment.clone()));
        trees
    }

    pub fn get_file(&self, pin: PathHash, file_key: FileKey) -> Option<PinnedFile> {
        self.database.get_value(PINNED_FILES, &build_key(pin, file_key))
    }

    pub fn iterate_files(&self, pin: PathHash) -> impl Iterator<Item = PinnedFile> {
        self.iterate_rows(pin.0.to_vec())
    }

    pub fn iterate_directory_files(&self, pin: PathHash, directory: DirectoryId) -> impl Iterator<Item = PinnedFile> {
        self.iterate_rows([pin.0, directory.0].concat())
    }

    pub fn sum_sizes(&self, pin: PathHash) -> u64 {
        self.iterate_files(pin).map(|file| file.size).sum()
    }

    /// Syncs the local objects of `root` that are not below `known_root`, and exempts them from eviction.
    pub async fn retain_tree(
        &self,
        root: Option<TreeRoot>,
        known_root: Option<TreeRoot>,
    ) -> Result<SweepGuard, ContentError> {
        let (guard, missing) = self.retain_objects(self.list_objects(root, known_root).await?).await?;
        match missing.first() {
            Some(id) => Err(ContentError::Unavailable(format!("object {id} is no longer on this peer"))),
            None => Ok(guard),
        }
    }

    /// Syncs `ids` and exempts them from eviction. Also returns those that are missing.
    pub async fn retain_objects(&self, ids: Vec<ObjectId>) -> Result<(SweepGuard, Vec<ObjectId>), ContentError> {
        let guard = SweepGuard::from(ids);
        self.recent_guards.lock().push(guard.clone());
        self.request_sweep();
        let missing = self.store.retain(Retention::Pin, &guard).await?;
        Ok((guard, missing))
    }

    /// Returns whether every object of `root` that is not below `known_root` is stored on this peer.
    pub async fn is_local(&self, root: Option<TreeRoot>, known_root: Option<TreeRoot>) -> bool {
        self.check_objects(root, known_root, |id| self.store.contains(id)).await
    }

    /// Returns whether every object of `root` is on the disk and pinned.
    pub async fn is_retained(&self, root: Option<TreeRoot>) -> bool {
        self.check_objects(root, None, |id| self.store.is_retained(Retention::Pin, id)).await
    }

    async fn check_objects(
        &self,
        root: Option<TreeRoot>,
        known_root: Option<TreeRoot>,
        is_present: impl Fn(ObjectId) -> bool,
    ) -> bool {
        let Ok(ids) = self.list_objects(root, known_root).await else { return false };
        for id in ids {
            tokio::task::consume_budget().await;
            if !is_present(id) {
                return false;
            }
        }
        true
    }

    pub fn put_file(&self, pin: PathHash, file: &PinnedFile, _guard: SweepGuard) {
        self.database.put_value(PINNED_FILES, build_key(pin, file.file_key), file);
        self.request_sweep();
    }

    /// Makes every version newer than the row of `file`. Its objects stay retained until one replaces it.
    pub fn reset_version(&self, pin: PathHash, file: PinnedFile) {
        self.database.put_value(PINNED_FILES, build_key(pin, file.file_key), &PinnedFile { version: 0, ..file });
    }

    pub fn remove_file(&self, pin: PathHash, file_key: FileKey) {
        self.database.delete_value(PINNED_FILES, build_key(pin, file_key));
        self.request_sweep();
    }

    pub fn remove_pin(&self, pin: PathHash) {
        self.iterate_files(pin).for_each(|file| self.remove_file(pin, file.file_key));
    }

    fn iterate_rows(&self, prefix: Vec<u8>) -> impl Iterator<Item = PinnedFile> {
        self.database.iterate_prefix(PINNED_FILES, prefix).map(|(_, file)| file)
    }

    async fn list_objects(
        &self,
        root: Option<TreeRoot>,
        known_root: Option<TreeRoot>,
    ) -> Result<Vec<ObjectId>, ContentError> {
        let Some(root) = root else { return Ok(Vec::new()) };
        Ok(TreeWalk::new(root, known_root)
            .list_objects(&*self.store)
            .await?
            .into_iter()
            .map(|object| object.id)
            .collect())
    }

    pub fn request_sweep(&self) {
        let mut has_new_request = self.has_new_request.lock();
        if !std::mem::replace(&mut *has_new_request, true) {
            self.database.delete_value(SWEPT_MARKER, []);
        }
        self.sweep_request.notify_one();
    }

    /// Records a completed sweep, unless it marked a guard's objects or a change has followed its start.
    fn record_sweep(&self) {
        let has_new_request = self.has_new_request.lock();
        if !*has_new_request && self.recent_guards.lock().is_empty() {
            self.database.put_value(SWEPT_MARKER, [], &());
        }
    }

    async fn run_sweeps(self: Arc<Self>, environment: Environment) {
        if self.database.get(SWEPT_MARKER, &[]).is_some() {
            self.sweep_request.notified().await;
        }
        loop {
            environment.sleep(SWEEP_DELAY).await;
            let start_time = environment.get_time();
            *self.has_new_request.lock() = false;
            match self.sweep_objects().await {
                Ok(()) => self.record_sweep(),
                Err(error) => tracing::warn!(%error, "cannot release the replaced versions of pinned files"),
            }
            environment.sleep(MAX_SWEEP_PAUSE.min((environment.get_time() - start_time) * SWEEP_PAUSE_FACTOR)).await;
            self.sweep_request.notified().await;
        }
    }

    /// Returns the objects that no pinned file or undone save names to the cache.
    async fn sweep_objects(&self) -> Result<(), ContentError> {
        self.recent_guards.lock().retain(|guard| Arc::strong_count(guard) > 1);
        let mut marked = HashSet::new();
        for file in self.iterate_rows(Vec::new()) {
            tokio::task::consume_budget().await;
            marked.extend(self.list_objects(file.root, None).await?);
        }
        // A file is copied to a previous tree before its row changes, so those are read second. None is ever repaired.
        for root in iterate_previous_roots(&self.database) {
            tokio::task::consume_budget().await;
            marked.extend(self.list_objects(Some(root), None).await.unwrap_or_default());
        }
        // Likewise, an undone save has its row before the pin takes another version.
        for root in iterate_undone_roots(&*self.database) {
            marked.extend(list_stored_objects(&*self.store, root).await.0);
        }
        let mut marked_guard_count = 0;
        for mut page in self.store.iterate_retained_pages(Retention::Pin, None) {
            tokio::task::yield_now().await;
            let guards = self.recent_guards.lock();
            marked.extend(guards[marked_guard_count..].iter().flat_map(|guard| guard.iter()));
            marked_guard_count = guards.len();
            page.retain(|id| !marked.contains(id));
            self.store.release(Retention::Pin, &page);
        }
        Ok(())
    }
}
