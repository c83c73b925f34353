//! Translates FUSE requests into operations of the [`Volume`].

use std::ffi::{OsStr, OsString};
use std::io;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use fuser::asynchronous::{
    AsyncFilesystem, AttrResponse, DirEntList, DirEntListBuilder, EntryResponse, OpenResponse, ReadResponse,
    RequestContext as Context, Result, StatfsResponse, WriteData,
};
use fuser::{
    Errno, FileAttr, FileHandle, FileType, FopenFlags, Forget, Generation, INodeNo, InitFlags, KernelConfig, LockOwner,
    Mode, OpenFlags, Owner, RenameFlags, SecurityContext, SetAttr, TimeOrNow, WriteFlags,
};
use meshdrive_drive::DrivePath;
use rustix::fs::OFlags;

use crate::error::MountResult;
use crate::inodes::Inode;
use crate::volume::{AttributeChanges, Volume, get_current_time, select_file_type};

/// How long the kernel keeps names and attributes. `open` always checks for a newer one.
const CACHE_TTL: Duration = Duration::from_secs(1);
/// The size of a read or write that the mount asks programs to use, and the largest that the kernel sends.
const PREFERRED_IO_BYTES: u32 = 1 << 20;
/// The unit of `st_blocks`.
const SECTOR_BYTES: u64 = 512;
/// One more than the longest link target that the kernel accepts, so that it refuses a longer one.
const LINK_READ_BYTES: u64 = 4096;
/// The extended attribute that names the holder of a file's lease.
const LEASE_ATTRIBUTE: &str = "user.meshdrive.lease";

pub struct FuseAdapter(pub Volume);

fn convert_to_system_time(nanoseconds: i64) -> SystemTime {
    let distance = Duration::from_nanos(nanoseconds.unsigned_abs());
    if nanoseconds < 0 { SystemTime::UNIX_EPOCH - distance } else { SystemTime::UNIX_EPOCH + distance }
}

fn convert_to_nanoseconds(time: TimeOrNow) -> Result<i64> {
    let TimeOrNow::SpecificTime(time) = time else { return Ok(get_current_time()) };
    let timestamp = jiff::Timestamp::try_from(time).or(Err(Errno::EOVERFLOW))?;
    timestamp.as_nanosecond().try_into().or(Err(Errno::EOVERFLOW))
}

fn convert_flags(flags: OpenFlags) -> OFlags {
    OFlags::from_bits_retain(flags.0.cast_unsigned())
}

fn describe_inode(inode: &Inode) -> FileAttr {
    let state = inode.state.lock();
    let metadata = state.metadata;
    let modified_time = convert_to_system_time(metadata.modified_ns);
    FileAttr {
        ino: inode.number,
        size: metadata.size,
        blocks: metadata.size.div_ceil(SECTOR_BYTES),
        atime: modified_time,
        mtime: modified_time,
        ctime: convert_to_system_time(metadata.changed_ns),
        crtime: modified_time,
        kind: select_file_type(metadata.kind, metadata.is_symlink),
        perm: (metadata.mode & 0o7777) as u16,
        // For a directory, 1 tells `find` that the number of subdirectories is unknown.
        nlink: u32::from(!state.is_detached),
        uid: rustix::process::getuid().as_raw(),
        gid: rustix::process::getgid().as_raw(),
        rdev: 0,
        blksize: PREFERRED_IO_BYTES,
        flags: 0,
    }
}

fn describe_entry(inode: &Inode) -> EntryResponse {
    EntryResponse::new(CACHE_TTL, CACHE_TTL, describe_inode(inode), Generation(0))
}

/// An inode's content changes only through this kernel, so its cached pages stay valid. They are dropped for a
/// read-write handle, because the mount must see whether it reads before it writes.
fn describe_handle(handle: FileHandle, flags: OFlags) -> OpenResponse {
    OpenResponse::new(
        handle,
        if flags.contains(OFlags::RDWR) { FopenFlags::empty() } else { FopenFlags::FOPEN_KEEP_CACHE },
    )
}

impl FuseAdapter {
    /// Runs `change`. No lookup during or after it uses an earlier listing, also when the kernel repeats it after `ESTALE`.
    async fn run_change<T>(&self, change: impl Future<Output = MountResult<T>>) -> Result<T> {
        self.0.listed_versions.lock().invalidate_all();
        let result = change.await;
        self.0.listed_versions.lock().invalidate_all();
        Ok(result?)
    }

    /// Runs `change`, which adds or removes the entry `name` of the directory `parent`.
    async fn change_entry<T, F>(&self, parent: INodeNo, name: &OsStr, change: impl FnOnce(DrivePath) -> F) -> Result<T>
    where
        F: Future<Output = MountResult<T>>,
    {
        let result = self.run_change(change(self.0.get_child_path(parent, name)?)).await?;
        self.0.touch_directory(parent);
        Ok(result)
    }
}

impl AsyncFilesystem for FuseAdapter {
    async fn init(&self, config: &mut KernelConfig) -> io::Result<()> {
        // Without KILLPRIV_V2 the kernel asks for an extended attribute before each write. The mount is `nosuid`.
        let capabilities =
            InitFlags::FUSE_ATOMIC_O_TRUNC | InitFlags::FUSE_PARALLEL_DIROPS | InitFlags::FUSE_HANDLE_KILLPRIV_V2;
        config
            .add_capabilities(capabilities & config.capabilities())
            .map_err(|missing| io::Error::other(format!("FUSE lacks {missing:?}")))
    }

    async fn destroy(&self) {
        self.0.opened_versions.write_snapshot();
    }

    async fn lookup(&self, context: &Context, parent: INodeNo, name: &OsStr) -> Result<EntryResponse> {
        Ok(describe_entry(&*self.0.look_up_path(context.pid(), self.0.get_child_path(parent, name)?).await?))
    }

    async fn forget(&self, forgets: &[Forget]) {
        let mut inodes = self.0.inodes.lock();
        forgets.iter().for_each(|forget| inodes.remove_references(forget.ino(), forget.nlookup()));
    }

    async fn getattr(&self, _: &Context, number: INodeNo, _: Option<FileHandle>) -> Result<AttrResponse> {
        Ok(AttrResponse::new(CACHE_TTL, describe_inode(&*self.0.get_inode(number)?)))
    }

    async fn setattr(
        &self,
        context: &Context,
        number: INodeNo,
        changes: SetAttr,
        _: Option<FileHandle>,
        _: bool,
    ) -> Result<AttrResponse> {
        let inode = self.0.get_inode(number)?;
        let modified_ns = changes.mtime.map(convert_to_nanoseconds).transpose()?;
        let changes =
            AttributeChanges { size: changes.size, mode: changes.mode.map(|mode| mode.bits().into()), modified_ns };
        self.run_change(self.0.set_attributes(context.pid(), &inode, changes)).await?;
        Ok(AttrResponse::new(CACHE_TTL, describe_inode(&inode)))
    }

    async fn getxattr(&self, _: &Context, number: INodeNo, name: &OsStr) -> Result<Vec<u8>> {
        if name != LEASE_ATTRIBUTE {
            return Err(Errno::ENOTSUP);
        }
        Ok(self.0.describe_lease_holder(&self.0.get_inode(number)?.get_path()).await?.into_bytes())
    }

    async fn readlink(&self, _: &Context, number: INodeNo) -> Result<PathBuf> {
        let target = self.0.read_content(&*self.0.get_inode(number)?, 0..LINK_READ_BYTES).await?;
        Ok(OsString::from_vec(target.into()).into())
    }

    async fn mknod(
        &self,
        _: &Context,
        _: INodeNo,
        _: &OsStr,
        _: FileType,
        _: Mode,
        _: Mode,
        _: u32,
        _: Owner,
        _: &[SecurityContext<'_>],
    ) -> Result<EntryResponse> {
        Err(Errno::EPERM)
    }

    async fn mkdir(
        &self,
        _: &Context,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _: Mode,
        _: Owner,
        _: &[SecurityContext<'_>],
    ) -> Result<EntryResponse> {
        let inode = self.change_entry(parent, name, |path| self.0.create_directory(path, mode.bits().into())).await?;
        Ok(describe_entry(&inode))
    }

    async fn symlink(
        &self,
        _: &Context,
        parent: INodeNo,
        name: &OsStr,
        target: &Path,
        _: Owner,
        _: &[SecurityContext<'_>],
    ) -> Result<EntryResponse> {
        let target = Bytes::copy_from_slice(target.as_os_str().as_bytes());
        Ok(describe_entry(&*self.change_entry(parent, name, |path| self.0.create_symlink(path, target)).await?))
    }

    async fn create(
        &self,
        context: &Context,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _: Mode,
        flags: OpenFlags,
        _: bool,
        _: Owner,
        _: &[SecurityContext<'_>],
    ) -> Result<(EntryResponse, OpenResponse)> {
        let flags = convert_flags(flags);
        let create = |path| self.0.create_file(context.pid(), path, mode.bits().into(), flags);
        let (inode, handle) = self.change_entry(parent, name, create).await?;
        Ok((describe_entry(&inode), describe_handle(handle, flags)))
    }

    async fn unlink(&self, context: &Context, parent: INodeNo, name: &OsStr) -> Result<()> {
        self.change_entry(parent, name, |path| self.0.remove_file(context.pid(), path)).await
    }

    async fn rmdir(&self, _: &Context, parent: INodeNo, name: &OsStr) -> Result<()> {
        self.change_entry(parent, name, |path| async move { self.0.remove_directory(&path).await }).await
    }

    async fn rename(
        &self,
        context: &Context,
        parent: INodeNo,
        name: &OsStr,
        new_parent: INodeNo,
        new_name: &OsStr,
        flags: RenameFlags,
        _: Option<Owner>,
    ) -> Result<()> {
        if !RenameFlags::RENAME_NOREPLACE.contains(flags) {
            return Err(Errno::EINVAL);
        }
        let to = self.0.get_child_path(new_parent, new_name)?;
        self.change_entry(parent, name, |from| self.0.rename_entry(context.pid(), from, to, flags.is_empty())).await?;
        self.0.touch_directory(new_parent);
        Ok(())
    }

    async fn open(&self, context: &Context, number: INodeNo, flags: OpenFlags, _: bool) -> Result<OpenResponse> {
        let flags = convert_flags(flags);
        Ok(describe_handle(self.0.open_file(context.pid(), self.0.get_inode(number)?, flags).await?, flags))
    }

    async fn read(
        &self,
        _: &Context,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
    ) -> Result<ReadResponse> {
        let range = offset..offset.saturating_add(size.into());
        Ok(ReadResponse::new(self.0.read_file(&*self.0.get_open_file(handle)?, range).await?))
    }

    async fn write(
        &self,
        _: &Context,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        data: WriteData,
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
    ) -> Result<u32> {
        self.0.write_file(&*self.0.get_open_file(handle)?, offset, &data).await?;
        Ok(data.len() as u32)
    }

    async fn flush(&self, _: &Context, _: INodeNo, handle: FileHandle, _: LockOwner) -> Result<()> {
        Ok(self.0.flush_file(&*self.0.get_open_file(handle)?).await?)
    }

    async fn fsync(&self, _: &Context, _: INodeNo, handle: FileHandle, _: bool) -> Result<()> {
        Ok(self.0.sync_file(&*self.0.get_open_file(handle)?).await?)
    }

    async fn release(&self, _: INodeNo, handle: FileHandle, _: OpenFlags, _: Option<LockOwner>, _: bool) -> Result<()> {
        Ok(self.0.release_file(handle).await?)
    }

    async fn opendir(&self, _: &Context, _: INodeNo, _: OpenFlags) -> Result<OpenResponse> {
        Ok(OpenResponse::new(self.0.open_directory(), FopenFlags::empty()))
    }

    async fn readdir(
        &self,
        _: &Context,
        number: INodeNo,
        handle: FileHandle,
        offset: u64,
        mut builder: DirEntListBuilder,
    ) -> Result<DirEntList> {
        let path = self.0.get_inode(number)?.get_path();
        let listing = self.0.read_directory(&path, handle, offset, |entry| {
            builder.add(entry.next_offset, entry.name, entry.number, entry.file_type).is_ok()
        });
        listing.await?;
        Ok(builder.build())
    }

    /// Every change of a directory is saved before it returns.
    async fn fsyncdir(&self, _: &Context, _: INodeNo, _: FileHandle, _: bool) -> Result<()> {
        Ok(())
    }

    async fn releasedir(&self, _: INodeNo, handle: FileHandle, _: OpenFlags) -> Result<()> {
        self.0.release_directory(handle);
        Ok(())
    }

    /// Reports the disk that holds the drafts, which limits the size of one save.
    async fn statfs(&self, _: &Context, _: INodeNo) -> Result<StatfsResponse> {
        let disk = rustix::fs::statvfs(self.0.unsaved.get_directory()).map_err(io::Error::from)?;
        let mut response = StatfsResponse::default();
        (response.blocks, response.bfree, response.bavail) = (disk.f_blocks, disk.f_bfree, disk.f_bavail);
        (response.bsize, response.frsize) = (disk.f_frsize as u32, disk.f_frsize as u32);
        Ok(response)
    }
}
