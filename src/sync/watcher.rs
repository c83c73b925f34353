//! Collects the file system's notifications for the local directory.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use meshdrive_platform::{is_open_for_writing, keeps_old_names_in_watches};
use notify::event::{AccessKind, AccessMode, ModifyKind};
use notify::{Config, Event, EventKind, EventKindMask, RecommendedWatcher, RecursiveMode, Watcher as _};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::scanner::Depth;

/// With more changed paths, a scan of the whole tree is as quick.
const MAX_PATH_COUNT: usize = 100_000;
/// A program that has closed a file after writing may be about to open it again, which a query of the file could disturb.
const REOPEN_WINDOW: Duration = Duration::from_millis(100);

#[derive(Default)]
struct Notifications {
    changed_paths: BTreeMap<PathBuf, Depth>,
    /// The paths that were opened, with the time of the last close after writing. Only Linux reports opens. It merges
    /// equal events, so their number does not show whether a file is still open.
    opened_paths: HashMap<PathBuf, Option<Instant>>,
    /// The files that were closed after an open for writing.
    written_paths: HashSet<PathBuf>,
    /// The paths whose next open is this process's own query.
    queried_paths: HashSet<PathBuf>,
    /// The directories that cannot be watched until their permissions or their paths change.
    unwatched_paths: Vec<PathBuf>,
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
        if let Err(notify::Error { kind: notify::ErrorKind::Io(cause), paths, .. }) = &event
            && matches!(cause.kind(), ErrorKind::PermissionDenied | ErrorKind::InvalidFilename)
            && self.unwatched_paths.len() < MAX_PATH_COUNT
        {
            // The scanner cannot read it either, and reports that.
            self.unwatched_paths.extend_from_slice(paths);
            return false;
        }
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
            if event.kind == EventKind::Access(AccessKind::Close(AccessMode::Write))
                && self.written_paths.len() < MAX_PATH_COUNT
            {
                self.written_paths.insert(path.clone());
            }
            match event.kind {
                EventKind::Access(AccessKind::Open(_)) if self.queried_paths.remove(&path) => {}
                EventKind::Access(_) if self.opened_paths.len() >= MAX_PATH_COUNT => {}
                EventKind::Access(AccessKind::Open(_)) => _ = self.opened_paths.entry(path.clone()).or_default(),
                EventKind::Access(AccessKind::Close(AccessMode::Write)) => {
                    self.opened_paths.insert(path.clone(), Some(Instant::now()));
                }
                EventKind::Modify(ModifyKind::Metadata(_)) => {
                    self.is_incomplete |= self.unwatched_paths.iter().any(|unwatched| unwatched.starts_with(&path));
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
        if notifications.lock().is_incomplete {
            // Another watcher at once would meet the same error.
            return Err(notify::Error::generic("some directories cannot be watched"));
        }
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

    /// Returns the files that programs may have written and have closed since the last call. Only Linux reports them.
    pub fn take_written_paths(&self) -> HashSet<PathBuf> {
        std::mem::take(&mut self.notifications.lock().written_paths)
    }

    /// Returns the paths that were opened since they were last returned, except those that a program is reopening.
    pub fn take_opened_paths(&self) -> Vec<PathBuf> {
        let mut notifications = self.notifications.lock();
        notifications.queried_paths.clear();
        let is_due = |_: &PathBuf, close_time: &mut Option<Instant>| {
            close_time.is_none_or(|time| time.elapsed() > REOPEN_WINDOW)
        };
        notifications.opened_paths.extract_if(is_due).map(|(path, _)| path).collect()
    }

    /// Returns whether a program has `path` open for writing. Returns `None` if one is reopening it, so that
    /// [`Self::take_opened_paths`] will return it. The query itself does not count as an open.
    pub fn query_writer(&self, path: &Path) -> Option<bool> {
        let mut notifications = self.notifications.lock();
        if notifications.opened_paths.get(path).is_some_and(Option::is_some) {
            return None;
        }
        notifications.queried_paths.insert(path.to_owned());
        drop(notifications);
        Some(is_open_for_writing(path).unwrap_or(false))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn path_is_returned_after_two_merged_opens_and_one_close() {
        let directory = tempfile::tempdir().unwrap();
        let (watcher, path) = (Watcher::start(directory.path(), Arc::default()).unwrap(), PathBuf::from("/plan.dwg"));
        let report_open_and_close = || {
            for kind in [AccessKind::Open(AccessMode::Any), AccessKind::Close(AccessMode::Read)] {
                watcher.notifications.lock().add_event(Ok(Event::new(EventKind::Access(kind)).add_path(path.clone())));
            }
        };
        report_open_and_close();
        assert!(watcher.take_opened_paths().contains(&path));
        assert_eq!(watcher.query_writer(&path), Some(false));
        report_open_and_close();
        assert!(!watcher.take_opened_paths().contains(&path));
    }
}
