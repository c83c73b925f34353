//! The watchers of this peer, and the queue of changes that may concern them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::StreamExt;
use futures::stream::{BoxStream, poll_fn};
use meshdrive_core::entry::Entry;
use meshdrive_core::ids::{DirectoryId, FileKey, Version};
use meshdrive_core::record::RecordKind;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::mpsc;

use crate::gossip::messages::{Change, MAX_WATCHED_TREES};
use crate::gossip::{ReadError, Visibility};

/// Most items in each queue between a change and its consumer. A stream that would exceed it ends.
pub(crate) const MAX_BACKLOG: usize = 16_384;

struct Watcher {
    /// The number of watchers added before this one.
    index: u64,
    tree: DirectoryId,
    /// The logs of the path to `tree`, if the watcher follows that path and not the directory.
    path_keys: Vec<FileKey>,
    visibility: Visibility,
    events: mpsc::Sender<Arc<(FileKey, Entry)>>,
}

type LeaseWatcher = mpsc::Sender<Box<(FileKey, Entry)>>;

pub(crate) enum FeedItem {
    Change(Change),
    /// Intents that a version from the history has proved to be versions.
    CommittedIntents(Vec<(FileKey, Version)>),
}

pub(crate) struct ChangeFeed {
    watchers: Mutex<Vec<Watcher>>,
    lease_watchers: Mutex<Vec<LeaseWatcher>>,
    added_count: AtomicU64,
    changes: mpsc::Sender<FeedItem>,
}

impl ChangeFeed {
    pub fn new() -> (Arc<Self>, mpsc::Receiver<FeedItem>) {
        let (changes, receiver) = mpsc::channel(MAX_BACKLOG);
        (
            Arc::new(Self {
                watchers: Mutex::default(),
                lease_watchers: Mutex::default(),
                added_count: AtomicU64::new(0),
                changes,
            }),
            receiver,
        )
    }

    /// Returns the watchers whose streams have not been dropped.
    fn lock_watchers(&self) -> MutexGuard<'_, Vec<Watcher>> {
        let mut watchers = self.watchers.lock();
        watchers.retain(|watcher| !watcher.events.is_closed());
        watchers
    }

    pub fn add_watcher(
        &self,
        tree: DirectoryId,
        path_keys: Vec<FileKey>,
        visibility: Visibility,
    ) -> Result<BoxStream<'static, (FileKey, Entry)>, ReadError> {
        let mut watchers = self.lock_watchers();
        if watchers.len() == MAX_WATCHED_TREES {
            return Err(ReadError::Unavailable(format!(
                "this peer already has {MAX_WATCHED_TREES} event streams and pins"
            )));
        }
        let (events, mut receiver) = mpsc::channel(MAX_BACKLOG);
        watchers.push(Watcher {
            index: self.added_count.fetch_add(1, Ordering::Relaxed),
            tree,
            path_keys,
            visibility,
            events,
        });
        Ok(poll_fn(move |context| receiver.poll_recv(context)).map(Arc::unwrap_or_clone).boxed())
    }

    pub fn list_watched_trees(&self) -> BTreeSet<DirectoryId> {
        self.lock_watchers().iter().map(|watcher| watcher.tree).collect()
    }

    pub(crate) fn has_watchers(&self) -> bool {
        !self.lock_watchers().is_empty()
    }

    /// Moves each watcher whose path `change` may lead elsewhere to the root. Returns whether there was any.
    pub fn widen_watchers(&self, change: &Change) -> bool {
        let Some(file_key) = change.head.get_file_key().filter(|_| change.displaces_directory) else { return false };
        let mut is_widened = false;
        for watcher in self.lock_watchers().iter_mut().filter(|watcher| watcher.path_keys.contains(&file_key)) {
            (watcher.tree, watcher.path_keys, is_widened) = (DirectoryId::ROOT, Vec::new(), true);
        }
        is_widened
    }

    pub fn add_lease_watcher(&self) -> BoxStream<'static, (FileKey, Entry)> {
        let (sender, mut receiver) = mpsc::channel(MAX_BACKLOG);
        let mut watchers = self.lease_watchers.lock();
        watchers.retain(|watcher| !watcher.is_closed());
        watchers.push(sender);
        poll_fn(move |context| receiver.poll_recv(context)).map(|event| *event).boxed()
    }

    pub fn push_change(&self, change: &Change) {
        if matches!(change.head.kind, RecordKind::Acquire | RecordKind::Release)
            && let Some((file_key, entry)) = change.head.get_file_key().zip(change.head.entry.as_ref())
        {
            self.lease_watchers
                .lock()
                .iter()
                .for_each(|watcher| drop(watcher.try_send(Box::new((file_key, entry.clone())))));
        }
        self.push_item(|| FeedItem::Change(change.clone()));
    }

    pub(crate) fn push_item(&self, build_item: impl FnOnce() -> FeedItem) {
        if self.has_watchers() && self.changes.try_send(build_item()).is_err() {
            self.end_streams();
        }
    }

    /// Tells every consumer that it may have missed a change.
    pub fn end_streams(&self) {
        self.watchers.lock().clear();
    }

    /// Tells the watchers of `ancestors` that they miss a change.
    pub(crate) fn end_tree_streams(&self, ancestors: &BTreeSet<DirectoryId>) {
        self.watchers.lock().retain(|watcher| !ancestors.contains(&watcher.tree));
    }

    /// Returns the number of watchers added since this peer started.
    pub(crate) fn get_added_count(&self) -> u64 {
        self.added_count.load(Ordering::Relaxed)
    }

    /// Returns whether one of the first `added_count` watchers still watches one of `ancestors`.
    pub(crate) fn has_early_watcher(&self, ancestors: &BTreeSet<DirectoryId>, added_count: u64) -> bool {
        self.lock_watchers().iter().any(|watcher| watcher.index < added_count && ancestors.contains(&watcher.tree))
    }

    /// Returns the visibility of each watcher of one of `ancestors`.
    pub(crate) fn list_visibilities(&self, ancestors: &BTreeSet<DirectoryId>) -> Vec<Visibility> {
        self.lock_watchers()
            .iter()
            .filter(|watcher| ancestors.contains(&watcher.tree))
            .map(|watcher| watcher.visibility)
            .collect()
    }

    /// Sends `entry` to each watcher of one of `ancestors`, and ends the streams that are full.
    pub(crate) fn send_event(&self, ancestors: &BTreeSet<DirectoryId>, file_key: FileKey, entry: Entry) {
        let event = Arc::new((file_key, entry));
        self.watchers
            .lock()
            .retain(|watcher| !ancestors.contains(&watcher.tree) || watcher.events.try_send(event.clone()).is_ok());
    }
}
