//! Turns a program's call into the requests that Linux sends for it, with no cache.

use std::ffi::OsStr;
use std::sync::Arc;

use fuser::{Errno, FileHandle, INodeNo, LockOwner};
use meshdrive_clientsim::{Call, Reply};
use meshdrive_core::path::DrivePath;
use rustix::fs::OFlags;

use crate::inodes::Inode;
use crate::volume::{AttributeChanges, Entry, OpenFile, Volume};

type Result<T> = std::result::Result<T, Errno>;

const MODE: u32 = 0o755;

/// One call of a program. The kernel forgets its inodes afterwards.
pub struct SystemCall<'a> {
    volume: &'a Volume,
    thread_id: u32,
    references: Vec<INodeNo>,
}

impl Drop for SystemCall<'_> {
    fn drop(&mut self) {
        self.references.iter().for_each(|number| self.volume.inodes.lock().remove_references(*number, 1));
    }
}

impl<'a> SystemCall<'a> {
    pub fn new(volume: &'a Volume, thread_id: u32) -> Self {
        Self { volume, thread_id, references: Vec::new() }
    }

    pub async fn execute_call(mut self, call: &Call) -> Result<Reply> {
        let (path, flags) = match call {
            Call::Read(path) => (path, OFlags::RDONLY),
            Call::Write(path, _) => (path, OFlags::WRONLY | OFlags::CREATE | OFlags::TRUNC),
            Call::Overwrite(path, _) => (path, OFlags::WRONLY | OFlags::CREATE),
            Call::Append(path, _) => (path, OFlags::WRONLY | OFlags::APPEND),
            _ => {
                return match self.execute_name_call(call).await {
                    Err(Errno::ESTALE) => self.execute_name_call(call).await,
                    result => result,
                };
            }
        };
        // After `ESTALE` the kernel resolves the path again, once.
        let handle = match self.open_file(path, flags).await {
            Err(Errno::ESTALE) => self.open_file(path, flags).await,
            result => result,
        }?;
        let file = self.volume.get_open_file(handle)?;
        let result = self.access_file(handle, &file, call).await;
        let close_result = self.volume.flush_file(self.thread_id, &file, LockOwner(self.thread_id.into())).await;
        let _ = self.volume.release_file(handle).await;
        result.and_then(|reply| Ok(close_result.map(|()| reply)?))
    }

    async fn look_up_entry(&mut self, (parent, name): Entry<'_>) -> Result<Arc<Inode>> {
        let inode = self.volume.handle_lookup(self.thread_id, parent, name).await?;
        self.references.push(inode.number);
        Ok(inode)
    }

    async fn resolve_parent<'p>(&mut self, path: &'p DrivePath) -> Result<Entry<'p>> {
        let mut names = path.iterate_names().map(OsStr::new);
        let (mut parent, last_name) = (INodeNo::ROOT, names.next_back().ok_or(Errno::EINVAL)?);
        for name in names {
            parent = self.look_up_entry((parent, name)).await?.number;
        }
        Ok((parent, last_name))
    }

    async fn find_entry(&mut self, entry: Entry<'_>) -> Result<Option<Arc<Inode>>> {
        match self.look_up_entry(entry).await {
            Err(Errno::ENOENT) => Ok(None),
            result => result.map(Some),
        }
    }

    async fn open_file(&mut self, path: &DrivePath, flags: OFlags) -> Result<FileHandle> {
        let entry = self.resolve_parent(path).await?;
        match self.find_entry(entry).await? {
            Some(inode) => {
                let result = self.volume.open_file(self.thread_id, inode, flags - OFlags::CREATE).await;
                self.volume.record_read_result(self.thread_id, result).await
            }
            None if flags.contains(OFlags::CREATE) => {
                let (inode, handle) = self.volume.handle_create(self.thread_id, entry, MODE, flags).await?;
                self.references.push(inode.number);
                Ok(handle)
            }
            None => Err(Errno::ENOENT),
        }
    }

    async fn access_file(&self, handle: FileHandle, file: &OpenFile, call: &Call) -> Result<Reply> {
        let size = file.inode.get_state().metadata.size;
        let (Call::Write(_, bytes) | Call::Overwrite(_, bytes) | Call::Append(_, bytes)) = call else {
            return Ok(Reply::Content(self.volume.read_file(file, 0..size).await?.into()));
        };
        self.volume.record_writing_thread(file, self.thread_id).await;
        self.volume.write_file(file, if matches!(call, Call::Append(..)) { size } else { 0 }, bytes).await?;
        if matches!(call, Call::Overwrite(..)) {
            let changes = AttributeChanges { size: Some(bytes.len() as u64), ..AttributeChanges::default() };
            self.volume.handle_setattr(self.thread_id, &file.inode, Some(handle), changes, false).await?;
        }
        Ok(Reply::Done)
    }

    async fn execute_name_call(&mut self, call: &Call) -> Result<Reply> {
        let (volume, thread_id) = (self.volume, self.thread_id);
        let entry = self.resolve_parent(call.get_path()).await?;
        match (call, self.find_entry(entry).await?) {
            (Call::CreateDirectory(_), Some(_)) => return Err(Errno::EEXIST),
            (Call::CreateDirectory(_), None) => self.references.push(volume.handle_mkdir(entry, MODE).await?.number),
            (_, None) => return Err(Errno::ENOENT),
            (Call::List(_), Some(directory)) => return self.list_directory(directory).await.map(Reply::Names),
            (Call::RemoveDirectory(_), _) => volume.handle_rmdir(entry).await?,
            (Call::Rename(_, to), _) => {
                let new_entry = self.resolve_parent(to).await?;
                self.find_entry(new_entry).await?;
                volume.handle_rename(thread_id, entry, new_entry, true).await?;
            }
            _ => volume.handle_unlink(thread_id, entry).await?,
        }
        Ok(Reply::Done)
    }

    async fn list_directory(&self, directory: Arc<Inode>) -> Result<Vec<String>> {
        let (handle, mut names) = (self.volume.open_directory(self.thread_id, directory.clone()).await?, Vec::new());
        // The first request gets `.` and `..`.
        let listing = self.volume.read_directory(self.thread_id, &directory, handle, 2, |entry| {
            names.push(entry.name.to_owned());
            true
        });
        let result = listing.await;
        self.volume.release_directory(handle);
        Ok(result.map(|()| names)?)
    }
}
