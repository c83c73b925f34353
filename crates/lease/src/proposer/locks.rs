//! Lets one commit at a time run for each log of this peer, in order of arrival.

use std::collections::BTreeMap;
use std::sync::Arc;

use meshdrive_core::record::LogId;
use parking_lot::Mutex;
use tokio::sync::Mutex as AsyncMutex;

type SharedMutex = Arc<AsyncMutex<()>>;

/// The lock of each log that has commits in progress, with their number.
#[derive(Default)]
pub struct LogLocks(Mutex<BTreeMap<LogId, (SharedMutex, usize)>>);

/// Keeps the lock of one log in its [`LogLocks`].
pub struct LogLock<'a> {
    locks: &'a LogLocks,
    log: LogId,
    pub mutex: SharedMutex,
}

impl LogLocks {
    pub fn count_busy_logs(&self) -> usize {
        self.0.lock().len()
    }

    pub fn get_lock(&self, log: LogId) -> LogLock<'_> {
        let mut locks = self.0.lock();
        let (mutex, user_count) = locks.entry(log).or_default();
        *user_count += 1;
        LogLock { locks: self, log, mutex: mutex.clone() }
    }
}

impl Drop for LogLock<'_> {
    fn drop(&mut self) {
        let mut locks = self.locks.0.lock();
        match locks.get_mut(&self.log) {
            Some((_, user_count)) if *user_count > 1 => *user_count -= 1,
            _ => drop(locks.remove(&self.log)),
        }
    }
}
