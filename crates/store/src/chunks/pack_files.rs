//! Reads, writes and syncs pack files, which are objects back to back with no framing.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use hashlink::LruCache;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::job_queue::{IoMode, JobQueue};
use crate::directory::{create_durable_directory, sync_directory};

/// Descriptors kept open between operations. Those of an upload of 2 GiB stay open until its sync.
const MAX_IDLE_FILES: usize = 160;
/// Carries the format version of the packs and of their index tables.
const FILE_SUFFIX: &str = ".pack1";

/// Rises with each new pack, so it orders packs by age.
pub(super) type PackId = u64;

/// The bytes of one object within a pack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Extent {
    pub pack: PackId,
    pub offset: u64,
    pub length: u64,
}

pub(super) struct PackFile {
    sync_queue: JobQueue,
    file: File,
    /// Whether this descriptor was open during all writes to the file, so that its sync reports any failed write-back.
    /// Linux forgets such a failure once another descriptor has reported it, or when it evicts a closed file's inode.
    pub has_seen_all_writes: bool,
    directory: Arc<Path>,
    /// Calls of `sync` so far.
    request_count: AtomicU64,
    /// The calls that completed syncs cover. A failure is permanent: the kernel may have discarded the dirty pages.
    synced_request_count: Mutex<Result<u64, io::ErrorKind>>,
}

impl PackFile {
    pub fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, offset)
    }

    /// Makes the file's name and all completed writes durable. Concurrent calls share one disk sync.
    pub async fn sync(self: Arc<Self>) -> io::Result<()> {
        let earlier_request_count = self.request_count.fetch_add(1, Ordering::SeqCst);
        let file = self.clone();
        self.sync_queue.run_job(move || file.sync_after(earlier_request_count)).await
    }

    fn sync_after(&self, earlier_request_count: u64) -> io::Result<()> {
        let mut outcome = self.synced_request_count.lock();
        let synced_request_count = (*outcome)?;
        if synced_request_count > earlier_request_count {
            return Ok(());
        }
        let request_count = self.request_count.load(Ordering::SeqCst);
        let sync_name = |()| if synced_request_count == 0 { sync_directory(&self.directory) } else { Ok(()) };
        let result = self.file.sync_data().and_then(sync_name);
        *outcome = result.as_ref().map(|()| request_count).map_err(io::Error::kind);
        result
    }
}

pub(super) struct PackFiles {
    io_mode: IoMode,
    directory: Arc<Path>,
    open_files: Mutex<LruCache<PackId, Arc<PackFile>>>,
}

impl PackFiles {
    pub fn open(directory: &Path, io_mode: IoMode) -> io::Result<Self> {
        create_durable_directory(directory)?;
        Ok(Self { io_mode, directory: directory.into(), open_files: Mutex::new(LruCache::new(MAX_IDLE_FILES)) })
    }

    /// Returns the length of each pack file.
    pub fn list_lengths(&self) -> io::Result<BTreeMap<PackId, u64>> {
        let mut lengths = BTreeMap::new();
        for entry in std::fs::read_dir(&self.directory)? {
            let entry = entry?;
            if let Some(Ok(pack)) = entry.file_name().to_string_lossy().strip_suffix(FILE_SUFFIX).map(str::parse) {
                lengths.insert(pack, entry.metadata()?.len());
            }
        }
        Ok(lengths)
    }

    fn get_path(&self, pack: PackId) -> PathBuf {
        self.directory.join(format!("{pack:010}{FILE_SUFFIX}"))
    }

    pub fn open_pack(&self, pack: PackId, may_create: bool) -> io::Result<Arc<PackFile>> {
        let mut open_files = self.open_files.lock();
        if let Some(file) = open_files.get(&pack) {
            return Ok(file.clone());
        }
        let file = File::options().read(true).write(true).create(may_create).open(self.get_path(pack))?;
        let file = Arc::new(PackFile {
            sync_queue: JobQueue::new(self.io_mode, 1),
            has_seen_all_writes: file.metadata()?.len() == 0,
            file,
            directory: self.directory.clone(),
            request_count: AtomicU64::new(0),
            synced_request_count: Mutex::new(Ok(0)),
        });
        open_files.insert(pack, file.clone());
        Ok(file)
    }

    pub fn read_extent(&self, extent: Extent) -> io::Result<Vec<u8>> {
        let pack = self.open_pack(extent.pack, false)?;
        // `extent` comes from a stored row, so its length is checked before it sizes an allocation.
        if extent.offset.saturating_add(extent.length) > pack.file.metadata()?.len() {
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, format!("{extent:?} ends after its pack file")));
        }
        let mut bytes = vec![0; extent.length as usize];
        pack.file.read_exact_at(&mut bytes, extent.offset)?;
        Ok(bytes)
    }

    pub fn delete_pack(&self, pack: PackId) -> io::Result<()> {
        let result = std::fs::remove_file(self.get_path(pack));
        // Closing the last descriptor frees the blocks, which is too slow to do under the lock.
        let file = self.open_files.lock().remove(&pack);
        drop(file);
        result.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn extent_beyond_the_file_is_an_error_and_not_an_allocation() {
        let directory = tempfile::tempdir().unwrap();
        let files = PackFiles::open(directory.path(), IoMode::CallingThread).unwrap();
        std::fs::write(files.get_path(1), b"abcd").unwrap();
        assert_eq!(files.read_extent(Extent { pack: 1, offset: 1, length: 3 }).unwrap(), b"bcd");
        for length in [4, 436_000_000_000, u64::MAX] {
            let error = files.read_extent(Extent { pack: 1, offset: 1, length }).unwrap_err();
            assert_eq!(error.kind(), io::ErrorKind::UnexpectedEof);
        }
    }
}
