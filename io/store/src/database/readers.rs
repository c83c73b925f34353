//! The connections that read. There is at most one for each thread that has read at the same time, up to a limit.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::{Condvar, Mutex};

use super::connection::Connection;
use super::failure::stop_peer;
use crate::OpenError;
use crate::blocking::run_disk_call;

/// Each connection has a page cache of its own.
const MAX_READER_COUNT: usize = 12;

pub(super) struct ReaderPool {
    path: PathBuf,
    page_cache_bytes: usize,
    idle_readers: Mutex<Vec<Connection>>,
    reader_count: AtomicUsize,
    reader_returned: Condvar,
}

impl ReaderPool {
    /// Opens the first connection, so that reads go on when clients' sockets have used up the file descriptors.
    pub fn open(path: &Path, page_cache_bytes: usize) -> Result<Self, OpenError> {
        let idle_readers = Mutex::new(vec![Connection::open(path, page_cache_bytes)?]);
        Ok(Self {
            path: path.into(),
            page_cache_bytes,
            idle_readers,
            reader_count: 1.into(),
            reader_returned: Condvar::new(),
        })
    }

    /// Stops the peer if `query` fails.
    pub fn run_query<T>(&self, query: impl FnOnce(&Connection) -> Result<T, OpenError>) -> T {
        run_disk_call(|| {
            let reader = self.take_reader();
            let result = query(&reader).unwrap_or_else(|error| stop_peer(&error));
            self.idle_readers.lock().push(reader);
            self.reader_returned.notify_one();
            result
        })
    }

    pub fn close_readers(&mut self) {
        self.idle_readers.get_mut().clear();
    }

    fn open_reader(&self) -> Option<Connection> {
        let is_allowed = self.reader_count.fetch_add(1, Ordering::Relaxed) < MAX_READER_COUNT;
        let reader = is_allowed.then(|| Connection::open(&self.path, self.page_cache_bytes).ok()).flatten();
        self.reader_count.fetch_sub(reader.is_none().into(), Ordering::Relaxed);
        reader
    }

    fn take_reader(&self) -> Connection {
        let idle_reader = self.idle_readers.lock().pop();
        idle_reader.or_else(|| self.open_reader()).unwrap_or_else(|| {
            let mut idle_readers = self.idle_readers.lock();
            self.reader_returned.wait_while(&mut idle_readers, |readers| readers.is_empty());
            idle_readers.swap_remove(0)
        })
    }
}
