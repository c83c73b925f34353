//! Reads, writes and syncs pack files, which are objects back to back with no framing.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use hashlink::LruCache;
use meshdrive_core::disk_mutex::DiskMutex;
use parking_lot::Mutex;

use super::job_queue::{IoMode, JobQueue};
use super::member_lists::MemberLists;
use super::pack_directory::{Extent, PackDescriptor, PackDirectory, PackId};

/// Descriptors kept open between operations. Those of an upload of 2 GiB stay open until its sync.
const MAX_IDLE_FILES: usize = 160;

pub(super) struct PackFile {
    sync_queue: JobQueue,
    file: Box<dyn PackDescriptor>,
    /// Whether this descriptor was open during all writes to the file, so that its sync reports any failed write-back.
    /// Linux forgets such a failure once another descriptor has reported it, or when it evicts a closed file's inode.
    pub has_seen_all_writes: bool,
    directory: Arc<dyn PackDirectory>,
    /// Calls of `sync` so far.
    request_count: AtomicU64,
    /// The calls that completed syncs cover. A failure is permanent: the kernel may have discarded the dirty pages.
    synced_request_count: Mutex<Result<u64, io::ErrorKind>>,
}

impl PackFile {
    pub fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_bytes(offset, bytes)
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
        let sync_name = |()| if synced_request_count == 0 { self.directory.sync_names() } else { Ok(()) };
        let result = self.file.sync_writes().and_then(sync_name);
        *outcome = result.as_ref().map(|()| request_count).map_err(io::Error::kind);
        result
    }
}

pub(super) struct PackFiles {
    pub io_mode: IoMode,
    /// Only a store of replicas has them.
    pub member_lists: Option<MemberLists>,
    directory: Arc<dyn PackDirectory>,
    open_files: DiskMutex<LruCache<PackId, Arc<PackFile>>>,
}

impl PackFiles {
    pub fn new(directory: Arc<dyn PackDirectory>, io_mode: IoMode) -> Self {
        Self { io_mode, member_lists: None, directory, open_files: DiskMutex::new(LruCache::new(MAX_IDLE_FILES)) }
    }

    pub fn read_change_time(&self, pack: PackId) -> Option<i64> {
        self.directory.read_change_time(pack)
    }

    /// Returns the length of the file that has the name of `pack`, 0 if there is none, and `None` after an error.
    pub fn read_length(&self, pack: PackId) -> Option<u64> {
        self.directory
            .read_length(pack)
            .map_or_else(|error| (error.kind() == io::ErrorKind::NotFound).then_some(0), Some)
    }

    pub fn open_pack(&self, pack: PackId, may_create: bool) -> io::Result<Arc<PackFile>> {
        let mut open_files = self.open_files.lock();
        if let Some(file) = open_files.get(&pack) {
            return Ok(file.clone());
        }
        let file = self.directory.open_file(pack, may_create)?;
        let file = Arc::new(PackFile {
            sync_queue: JobQueue::new(self.io_mode, 1),
            has_seen_all_writes: file.read_length()? == 0,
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
        if extent.offset.saturating_add(extent.length) > pack.file.read_length()? {
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, format!("{extent:?} ends after its pack file")));
        }
        let mut bytes = vec![0; extent.length as usize];
        pack.file.read_bytes(extent.offset, &mut bytes)?;
        Ok(bytes)
    }

    /// Makes the next operation on `pack` open its file again.
    pub fn close_pack(&self, pack: PackId) {
        // Closing the last descriptor of a deleted file frees the blocks, which is too slow to do under the lock.
        let file = self.open_files.lock().remove(&pack);
        drop(file);
    }

    pub fn delete_pack(&self, pack: PackId) -> io::Result<()> {
        let result = self.directory.remove_file(pack);
        self.close_pack(pack);
        result.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })?;
        self.member_lists.iter().for_each(|lists| lists.delete_list(pack));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::chunks::pack_directory::SystemDirectory;

    #[test]
    fn extent_beyond_the_file_is_an_error_and_not_an_allocation() {
        let directory = tempfile::tempdir().unwrap();
        let packs = SystemDirectory::create(directory.path()).unwrap();
        std::fs::write(packs.get_file_path(1), b"abcd").unwrap();
        let files = PackFiles::new(Arc::new(packs), IoMode::CallingThread);
        assert_eq!(files.read_extent(Extent { pack: 1, offset: 1, length: 3 }).unwrap(), b"bcd");
        for length in [4, 436_000_000_000, u64::MAX] {
            let error = files.read_extent(Extent { pack: 1, offset: 1, length }).unwrap_err();
            assert_eq!(error.kind(), io::ErrorKind::UnexpectedEof);
        }
    }
}
