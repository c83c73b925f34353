//! The watchers of this peer, and the queue of changes that may concern them.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::{BoxStream, poll_fn};
use meshdrive_core::entry::Entry;
use meshdrive_core::ids::{DirectoryId, FileKey};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::mpsc;

use super::MAX_BACKLOG;
use crate::messages::{Change, MAX_WATCHED_TREES};
use crate::{Exposure, ReadError};

struct Watcher {
    tree: DirectoryId,
    exposure: Exposure,
    events: mpsc::Sender<Arc<(FileKey, Entry)>>,
}

pub(crate) struct ChangeFeed {
    watchers: Mutex<Vec<Watcher>>,
    changes: mpsc::Sender<Change>,
}

impl ChangeFeed {
    pub fn new() -> (Arc<Self>, mpsc::Receiver<Change>) {
        let (changes, receiver) = mpsc::channel(MAX_BACKLOG);
        (Arc::new(Self { watchers: Mutex::default(), changes }), receiver)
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
        exposure: Exposure,
    ) -> Result<BoxStream<'static, (FileKey, Entry)>, ReadError> {
        let mut watchers = self.lock_watchers();
        if watchers.len() == MAX_WATCHED_TREES {
            return Err(ReadError::Unavailable(format!(
                "this peer already has {MAX_WATCHED_TREES} event streams and pins"
            )));
        }
        let (events, mut receiver) = mpsc::channel(MAX_BACKLOG);
        watchers.push(Watcher { tree, exposure, events });
        Ok(poll_fn(move |context| receiver.poll_recv(context)).map(Arc::unwrap_or_clone).boxed())
    }

    pub fn list_watched_trees(&self) -> BTreeSet<DirectoryId> {
        self.lock_watchers().iter().map(|watcher| watcher.tree).collect()
    }

    pub(super) fn has_watchers(&self) -> bool {
        !self.lock_watchers().is_empty()
    }

    pub fn push_change(&self, change: &Change) {
        if self.has_watchers() && self.changes.try_send(change.clone()).is_err() {
            self.end_streams();
        }
    }

    /// Tells every consumer that it may have missed a change.
    pub fn end_streams(&self) {
        self.watchers.lock().clear();
    }

    /// Returns the exposure of each watcher of one of `ancestors`.
    pub(super) fn list_exposures(&self, ancestors: &BTreeSet<DirectoryId>) -> Vec<Exposure> {
        self.lock_watchers()
            .iter()
            .filter(|watcher| ancestors.contains(&watcher.tree))
            .map(|watcher| watcher.exposure)
            .collect()
    }

    /// Sends `entry` to each watcher of one of `ancestors`, and ends the streams that are full.
    pub(super) fn send_event(&self, ancestors: &BTreeSet<DirectoryId>, file_key: FileKey, entry: Entry) {
        let event = Arc::new((file_key, entry));
        self.watchers
            .lock()
            .retain(|watcher| !ancestors.contains(&watcher.tree) || watcher.events.try_send(event.clone()).is_ok());
    }
}
