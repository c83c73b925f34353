//! The names and attributes that the kernel caches for a long time, and their expiry.
//!
//! The expiry of one entry waits, uninterruptibly, for the kernel's lock of its directory. A call can hold that lock for
//! several timeouts, and only the mount can end it. So single entries expire only while no such call is in progress,
//! and otherwise all entries expire together, which takes no lock.

use std::collections::{HashMap, HashSet};
use std::ffi::OsString;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use fuser::{INodeNo, Notifier};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

/// How long the kernel keeps an entry that the mount does not expire. `open` always checks for a newer version.
pub const SHORT_TTL: Duration = Duration::from_secs(1);
/// How long it keeps one that the mount expires when it changes.
pub const LONG_TTL: Duration = Duration::from_secs(3600);
/// A program makes consecutive calls within this time.
const MIN_IDLE_DURATION: Duration = Duration::from_millis(20);
/// After waiting this long for the calls to pause, all entries expire.
const MAX_EXPIRY_DELAY: Duration = Duration::from_millis(500);

#[derive(Clone)]
struct KernelEntry {
    parent: INodeNo,
    name: OsString,
    grant_time: Instant,
    has_early_expiry: bool,
}

/// Each collection has at most one element for each inode that the kernel knows.
#[derive(Default)]
struct EntryTable {
    /// The inodes that have ever had [`LONG_TTL`]. A rename can overtake an expiry.
    granted_inodes: HashSet<INodeNo>,
    valid_entries: HashMap<INodeNo, KernelEntry>,
    outdated_entries: HashMap<INodeNo, KernelEntry>,
    directory_call_count: usize,
    last_call_time: Option<Instant>,
}

#[derive(Default)]
pub struct KernelEntries {
    table: Mutex<EntryTable>,
    expiry_request: Notify,
}

/// A call in progress, for which the kernel may hold the lock of a directory.
pub struct DirectoryCall<'a>(&'a KernelEntries);

impl Drop for DirectoryCall<'_> {
    fn drop(&mut self) {
        let mut table = self.0.table.lock();
        table.directory_call_count -= 1;
        table.last_call_time = Some(Instant::now());
    }
}

impl KernelEntries {
    pub fn begin_directory_call(&self) -> DirectoryCall<'_> {
        self.table.lock().directory_call_count += 1;
        DirectoryCall(self)
    }

    fn is_idle(&self) -> bool {
        let table = self.table.lock();
        table.directory_call_count == 0 && table.last_call_time.is_none_or(|time| time.elapsed() >= MIN_IDLE_DURATION)
    }

    /// Records that the kernel gets [`LONG_TTL`] for the entry `name` of `parent`, which leads to the inode `number`.
    pub fn insert_entry(&self, number: INodeNo, parent: INodeNo, name: OsString) {
        let mut table = self.table.lock();
        table.granted_inodes.insert(number);
        table
            .valid_entries
            .insert(number, KernelEntry { parent, name, grant_time: Instant::now(), has_early_expiry: false });
    }

    pub fn select_ttl(&self, number: INodeNo) -> Duration {
        if self.table.lock().valid_entries.contains_key(&number) { LONG_TTL } else { SHORT_TTL }
    }

    /// Records that the kernel drops the entry by itself.
    pub fn remove_entry(&self, number: INodeNo) {
        let mut table = self.table.lock();
        table.granted_inodes.remove(&number);
        table.valid_entries.remove(&number);
        table.outdated_entries.remove(&number);
    }

    /// Records that the kernel moves the entry, with its TTL, to `name` in `parent`.
    pub fn move_entry(&self, number: INodeNo, parent: INodeNo, name: OsString) {
        let mut table = self.table.lock();
        if table.granted_inodes.contains(&number) {
            table.valid_entries.remove(&number);
            table
                .outdated_entries
                .insert(number, KernelEntry { parent, name, grant_time: Instant::now(), has_early_expiry: false });
            self.expiry_request.notify_one();
        }
    }

    /// Makes the kernel look the entry up again, and read the attributes again.
    pub fn expire_entry(&self, number: INodeNo) {
        let mut table = self.table.lock();
        if let Some(entry) = table.valid_entries.remove(&number) {
            table.outdated_entries.insert(number, entry);
            self.expiry_request.notify_one();
        }
    }

    pub fn expire_all(&self) {
        let mut table = self.table.lock();
        let entries = std::mem::take(&mut table.valid_entries);
        table.outdated_entries.extend(entries);
        self.expiry_request.notify_one();
    }

    /// The kernel may not have processed the reply with a recent grant yet, and would then undo the expiry. So such an entry
    /// expires at once, and again later.
    fn take_due_entries(&self) -> Vec<(INodeNo, KernelEntry)> {
        let mut due_entries = Vec::new();
        self.table.lock().outdated_entries.retain(|number, entry| {
            let is_recent = entry.grant_time.elapsed() < SHORT_TTL;
            if !std::mem::replace(&mut entry.has_early_expiry, true) || !is_recent {
                due_entries.push((*number, entry.clone()));
            }
            is_recent
        });
        due_entries
    }

    /// Sends the expiries to the kernel. It never returns.
    pub async fn send_expiries(self: &Arc<Self>, notifier: Notifier) {
        loop {
            if self.table.lock().outdated_entries.is_empty() {
                self.expiry_request.notified().await;
            }
            let deadline = Instant::now() + MAX_EXPIRY_DELAY;
            while !self.is_idle() && Instant::now() < deadline {
                tokio::time::sleep(MIN_IDLE_DURATION).await;
            }
            let entries = self.take_due_entries();
            let (shared_self, notifier) = (Arc::clone(self), notifier.clone());
            let sending = tokio::task::spawn_blocking(move || shared_self.notify_kernel(&notifier, &entries));
            if let Ok(Err(error)) = sending.await {
                tracing::debug!(%error, "cannot expire the kernel's entries");
            }
            tokio::time::sleep(MIN_IDLE_DURATION).await;
        }
    }

    fn notify_kernel(&self, notifier: &Notifier, entries: &[(INodeNo, KernelEntry)]) -> io::Result<()> {
        let is_expired =
            |(_, entry): &(_, KernelEntry)| self.is_idle() && notifier.expire_entry(entry.parent, &entry.name).is_ok();
        if !entries.iter().all(is_expired) {
            notifier.inc_epoch()?;
        }
        // A negative offset leaves the inode's pages alone.
        entries.iter().try_for_each(|(number, _)| notifier.inval_inode(*number, -1, 0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recently_granted_entry_expires_at_once_and_again_later() {
        let (entries, number) = (KernelEntries::default(), INodeNo(2));
        let set_grant_time = |time| entries.table.lock().outdated_entries.get_mut(&number).unwrap().grant_time = time;
        entries.insert_entry(number, INodeNo::ROOT, "plan".into());
        entries.expire_entry(number);
        set_grant_time(Instant::now() + LONG_TTL);
        assert_eq!([(); 2].map(|()| entries.take_due_entries().len()), [1, 0]);
        set_grant_time(Instant::now() - SHORT_TTL);
        assert_eq!([(); 2].map(|()| entries.take_due_entries().len()), [1, 0]);
    }
}
