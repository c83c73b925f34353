//! Collects the file system's notifications for the local directory.

use std::collections::{BTreeMap, HashMap};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use meshdrive_platform::keeps_old_names_in_watches;
use notify::event::{AccessKind, AccessMode, ModifyKind};
use notify::{Config, Event, EventKind, EventKindMask, RecommendedWatcher, RecursiveMode, Watcher as _};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::scanner::Depth;

/// With more changed paths, a scan of the whole tree is as quick.
const MAX_PATH_COUNT: usize = 100_000;

#[derive(Default)]
struct Notifications {
    changed_paths: BTreeMap<PathBuf, Depth>,
    /// The opens of each path, less its closes. Only Linux reports them.
    open_counts: HashMap<PathBuf, usize>,
    is_incomplete: bool,
}

pub struct Watcher {
    watcher: RecommendedWatcher,
    notifications: Arc<Mutex<Notifications>>,
}

fn create_config() -> Config {
    Config::default().with_follow_symlinks(false).with_event_kinds(EventKindMask::all())
}

impl Notifications {
    /// Returns whether `event` may be a change.
    fn add_event(&mut self, event: notify::Result<Event>) -> bool {
        let Some(event) = event.ok().filter(|event| !event.need_rescan() && self.changed_paths.len() < MAX_PATH_COUNT)
        else {
            self.is_incomplete = true;
            return true;
        };
        let depth = match event.kind {
            EventKind::Create(_) | EventKind::Modify(ModifyKind::Name(_)) => Some(Depth::AllDirectories),
            EventKind::Access(kind) if kind != AccessKind::Close(AccessMode::Write) => None,
            _ => Some(Depth::NewDirectories),
        };
        for path in event.paths {
            match event.kind {
                EventKind::Access(AccessKind::Open(_)) if self.open_counts.len() < MAX_PATH_COUNT => {
                    *self.open_counts.entry(path.clone()).or_default() += 1;
                }
                EventKind::Access(AccessKind::Close(_)) => {
                    if let Some(count @ 2..) = self.open_counts.remove(&path) {
                        self.open_counts.insert(path.clone(), count - 1);
                    }
                }
                EventKind::Modify(ModifyKind::Name(_)) => {
                    self.is_incomplete |= keeps_old_names_in_watches() && path.is_dir();
                }
                _ => {}
            }
            if let Some(depth) = depth {
                self.changed_paths.entry(path).and_modify(|other| *other = depth.max(*other)).or_insert(depth);
            }
        }
        depth.is_some()
    }
}

impl Watcher {
    /// Watches everything below `root`, and notifies `change_signal` of each change.
    pub fn start(root: &Path, change_signal: Arc<Notify>) -> notify::Result<Self> {
        let notifications = Arc::<Mutex<Notifications>>::default();
        let shared_notifications = notifications.clone();
        let handle_event = move |event| {
            if shared_notifications.lock().add_event(event) {
                change_signal.notify_one();
            }
        };
        let mut watcher = RecommendedWatcher::new(handle_event, create_config())?;
        watcher.watch(root, RecursiveMode::Recursive)?;
        Ok(Self { watcher, notifications })
    }

    /// Returns the paths that have changed since the last call, or `None` if some notifications were lost.
    pub fn take_changed_paths(&mut self) -> Option<BTreeMap<PathBuf, Depth>> {
        let mut notifications = self.notifications.lock();
        let (paths, is_incomplete) =
            (std::mem::take(&mut notifications.changed_paths), std::mem::take(&mut notifications.is_incomplete));
        drop(notifications);
        if paths.values().any(|depth| *depth == Depth::AllDirectories) {
            // The library's thread reports a new directory before it watches it, and answers this call only after that.
            self.watcher.configure(create_config()).ok();
        }
        (!is_incomplete).then_some(paths)
    }

    /// Returns the paths that were opened since the last call, and not closed.
    pub fn take_open_paths(&self) -> Vec<PathBuf> {
        self.notifications.lock().open_counts.drain().map(|(path, _)| path).collect()
    }
}
