//! The connections that read. There is at most one for each thread that has read at the same time.

use std::path::{Path, PathBuf};

use parking_lot::{Condvar, Mutex};

use super::connection::{Connection, stop_peer};
use crate::OpenError;

/// SQLite discards a reader's page cache at each commit of the writer, so a larger one would gain little.
const PAGE_CACHE_BYTES: usize = 128 << 10;

pub(super) struct ReaderPool {
    path: PathBuf,
    idle_readers: Mutex<Vec<Connection>>,
    reader_returned: Condvar,
}

impl ReaderPool {
    /// Opens the first connection, so that reads go on when clients' sockets have used up the file descriptors.
    pub fn open(path: &Path) -> Result<Self, OpenError> {
        let idle_readers = Mutex::new(vec![Connection::open(path, PAGE_CACHE_BYTES)?]);
        Ok(Self { path: path.into(), idle_readers, reader_returned: Condvar::new() })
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
        idle_reader.or_else(|| Connection::open(&self.path, PAGE_CACHE_BYTES).ok()).unwrap_or_else(|| {
            let mut idle_readers = self.idle_readers.lock();
            self.reader_returned.wait_while(&mut idle_readers, |readers| readers.is_empty());
            idle_readers.swap_remove(0)
        })
    }
}
