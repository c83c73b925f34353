//! The watchers of this peer, and the queue of changes that may concern them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::StreamExt;
use futures::stream::{BoxStream, poll_fn};
use meshdrive_core::entry::Entry;
use meshdrive_core::ids::{DirectoryId, FileKey, Version};
use meshdrive_core::path::fold_name;
use meshdrive_core::record::RecordKind;
use meshdrive_core::roster::Roster;
use meshdrive_core::volumes::{Scope, Volume};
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
    /// The first value of `tree`. No move takes a directory out of its scope.
    first_tree: DirectoryId,
    /// The logs of the path to `tree`, if the watcher follows that path and not the directory.
    path_keys: Vec<FileKey>,
    /// The folded prefix of an *event stream*, which ends rather than omit a version below it. Any other watcher only
    /// needs to learn of each file's newest state.
    prefix: Option<String>,
    visibility: Visibility,
    events: mpsc::Sender<Arc<(FileKey, Entry)>>,
}

impl Watcher {
    /// Returns whether the file of `scope` is watched, or has the name of a directory above the prefix.
    fn is_watching(&self, scope: &EventScope) -> bool {
        self.has_saved_path(scope)
            || scope.directories.contains(&self.tree)
                && self.prefix.as_ref().zip(scope.path.as_ref()).is_none_or(|(prefix, path)| is_concerned(prefix, path))
    }

    fn needs_event(&self, scope: &EventScope) -> bool {
        self.has_saved_path(scope)
            || scope.directories.contains(&self.tree)
                && self.prefix.as_ref().zip(scope.path.as_ref()).is_none_or(|(prefix, path)| path.starts_with(prefix))
    }

    fn has_saved_path(&self, scope: &EventScope) -> bool {
        self.prefix.as_ref().is_some_and(|prefix| scope.saved_paths.iter().any(|path| path.starts_with(prefix)))
    }

    fn is_watching_scope(&self, roster: &Roster, scope: Scope) -> bool {
        match scope {
            Scope::Home(shard) if self.first_tree == DirectoryId::ROOT => (self.prefix.as_ref())
                .zip(roster.get_shard_volume(shard))
                .is_none_or(|(prefix, volume)| is_concerned(prefix, &fold_name(&volume.name))),
            _ => roster.get_directory_scope(self.first_tree) == scope,
        }
    }

    fn is_event_stream(&self, added_count: u64, has_prefix: impl Fn(&str) -> bool) -> bool {
        self.index < added_count && self.prefix.as_deref().is_some_and(has_prefix)
    }
}

/// What selects the watchers of a file.
#[derive(Clone)]
pub(crate) struct EventScope {
    /// The directories above the file.
    pub directories: BTreeSet<DirectoryId>,
    /// The folded path, if the manifests reveal it.
    pub path: Option<Arc<str>>,
    /// The other folded paths at which the versions were saved. Only event streams match them.
    pub saved_paths: BTreeSet<Arc<str>>,
}

/// Returns whether `path`, or a path below it, can start with `prefix`. Both are folded.
pub(crate) fn is_concerned(prefix: &str, path: &str) -> bool {
    path.starts_with(prefix) || prefix.strip_prefix(path).is_some_and(|rest| rest.starts_with('/'))
}

type LeaseWatcher = mpsc::Sender<Box<(FileKey, Entry)>>;

pub(crate) enum FeedItem {
    Change(Change),
    /// Intents that a version from the history has proved to be versions, or versions that a read has withheld.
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

    /// Returns the index of the new watcher, and its stream.
    pub fn add_watcher(
        &self,
        tree: DirectoryId,
        path_keys: Vec<FileKey>,
        prefix: Option<String>,
        visibility: Visibility,
    ) -> Result<(u64, BoxStream<'static, (FileKey, Entry)>), ReadError> {
        let mut watchers = self.lock_watchers();
        if watchers.len() == MAX_WATCHED_TREES {
            return Err(ReadError::Unavailable(format!(
                "this peer already has {MAX_WATCHED_TREES} event streams and pins"
            )));
        }
        let (events, mut receiver) = mpsc::channel(MAX_BACKLOG);
        let index = self.added_count.fetch_add(1, Ordering::Relaxed);
        watchers.push(Watcher { index, tree, first_tree: tree, path_keys, prefix, visibility, events });
        Ok((index, poll_fn(move |context| receiver.poll_recv(context)).map(Arc::unwrap_or_clone).boxed()))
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

    /// Returns the first and the current tree of the watcher `index`, unless its stream has ended.
    pub fn get_watcher_trees(&self, index: u64) -> Option<(DirectoryId, DirectoryId)> {
        let watchers = self.lock_watchers();
        watchers.iter().find(|watcher| watcher.index == index).map(|watcher| (watcher.first_tree, watcher.tree))
    }

    /// Makes the watcher `index` follow `path_keys` too, if they lead through its tree. Returns whether they do.
    pub fn extend_watcher_path(&self, index: u64, path_keys: &[FileKey]) -> bool {
        let mut watchers = self.lock_watchers();
        let is_above = |watcher: &Watcher| {
            watcher.tree == DirectoryId::ROOT || path_keys.iter().any(|key| key.directory == watcher.tree)
        };
        let watcher = watchers.iter_mut().find(|watcher| watcher.index == index && is_above(watcher));
        watcher.map(|watcher| watcher.path_keys = path_keys.to_vec()).is_some()
    }

    /// Moves the watcher `index` to `tree`, unless it has been widened since it got `path_keys`.
    pub fn narrow_watcher(&self, index: u64, path_keys: &[FileKey], tree: DirectoryId) {
        let mut watchers = self.lock_watchers();
        let watcher = watchers.iter_mut().find(|watcher| watcher.index == index && watcher.path_keys == path_keys);
        watcher.into_iter().for_each(|watcher| watcher.tree = tree);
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

    /// Tells every consumer that it may have missed a change in `scope`, unless it needs none.
    pub fn end_scope_streams(&self, roster: &Roster, scope: Scope) {
        self.watchers.lock().retain(|watcher| !watcher.is_watching_scope(roster, scope));
    }

    /// Ends the streams that cover any path of `volume`.
    pub(crate) fn end_volume_streams(&self, volume: &Volume) {
        let name = fold_name(&volume.name);
        self.watchers.lock().retain(|watcher| match watcher.first_tree {
            DirectoryId::ROOT => watcher.prefix.as_ref().is_some_and(|prefix| !is_concerned(prefix, &name)),
            tree => tree.get_volume_id() != Some(volume.id),
        });
    }

    /// Tells the watchers of `scope` that they miss a change.
    pub(crate) fn end_tree_streams(&self, scope: &EventScope) {
        self.watchers.lock().retain(|watcher| !watcher.is_watching(scope));
    }

    /// Returns whether one of the first `added_count` watchers is an event stream whose prefix `has_prefix` accepts.
    pub(crate) fn has_event_stream(&self, added_count: u64, has_prefix: impl Fn(&str) -> bool) -> bool {
        self.lock_watchers().iter().any(|watcher| watcher.is_event_stream(added_count, &has_prefix))
    }

    /// Ends the streams that [`Self::has_event_stream`] looks for.
    pub(crate) fn end_event_streams(&self, added_count: u64, has_prefix: impl Fn(&str) -> bool) {
        self.watchers.lock().retain(|watcher| !watcher.is_event_stream(added_count, &has_prefix));
    }

    /// Returns the number of watchers added since this peer started.
    pub(crate) fn get_added_count(&self) -> u64 {
        self.added_count.load(Ordering::Relaxed)
    }

    /// Returns whether one of the first `added_count` watchers still watches `scope`.
    pub(crate) fn has_early_watcher(&self, scope: &EventScope, added_count: u64) -> bool {
        self.lock_watchers().iter().any(|watcher| watcher.index < added_count && watcher.is_watching(scope))
    }

    /// Returns the visibility of each watcher of `scope`.
    pub(crate) fn list_visibilities(&self, scope: &EventScope) -> Vec<Visibility> {
        self.lock_watchers()
            .iter()
            .filter(|watcher| watcher.is_watching(scope))
            .map(|watcher| watcher.visibility)
            .collect()
    }

    /// Sends `entry` to each watcher of `scope`, and ends the streams that are full.
    pub(crate) fn send_event(&self, scope: &EventScope, file_key: FileKey, entry: Entry) {
        self.repeat_event(scope, (file_key, entry), 0);
    }

    /// Like [`Self::send_event`], for a version that the first `informed_count` watchers have received. Of those, only the
    /// streams of hints get it again.
    pub(crate) fn repeat_event(&self, scope: &EventScope, event: (FileKey, Entry), informed_count: u64) {
        let event = Arc::new(event);
        self.watchers.lock().retain(|watcher| {
            let takes_hints = watcher.prefix.is_none() && watcher.visibility == Visibility::Peek;
            let is_recipient = watcher.needs_event(scope) && (takes_hints || watcher.index >= informed_count);
            !is_recipient || watcher.events.try_send(event.clone()).is_ok()
        });
    }
}
