//! The connections that read. There is at most one for each thread that has read at the same time.

use std::path::{Path, PathBuf};

use parking_lot::{Condvar, Mutex};

use super::connection::{Connection, stop_peer};
use crate::OpenError;

pub(super) struct ReaderPool {
    path: PathBuf,
    page_cache_bytes: usize,
    idle_readers: Mutex<Vec<Connection>>,
    reader_returned: Condvar,
}

impl ReaderPool {
    /// Opens the first connection, so that reads go on when clients' sockets have used up the file descriptors.
    pub fn open(path: &Path, page_cache_bytes: usize) -> Result<Self, OpenError> {
        let idle_readers = Mutex::new(vec![Connection::open(path, page_cache_bytes)?]);
        Ok(Self { path: path.into(), page_cache_bytes, idle_readers, reader_returned: Condvar::new() })
    }

    /// Stops the peer if `query` fails.
    pub fn run_query<T>(&self, query: impl FnOnce(&Connection) -> Result<T, OpenError>) -> T {
        let reader = self.take_reader();
        let result = query(&reader).unwrap_or_else(|error| stop_peer(&error));
        self.idle_readers.lock().push(reader);
        self.reader_returned.notify_one();
        result
    }

    pub fn close_readers(&mut self) {
        self.idle_readers.get_mut().clear();
    }

    fn take_reader(&self) -> Connection {
        let idle_reader = self.idle_readers.lock().pop();
        idle_reader.or_else(|| Connection::open(&self.path, self.page_cache_bytes).ok()).unwrap_or_else(|| {
            let mut idle_readers = self.idle_readers.lock();
            self.reader_returned.wait_while(&mut idle_readers, |readers| readers.is_empty());
            idle_readers.swap_remove(0)
        })
    }
}
