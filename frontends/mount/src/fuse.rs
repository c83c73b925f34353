//! Translates FUSE requests into operations of the [`Volume`].

use std::ffi::{OsStr, OsString};
use std::io;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use fuser::asynchronous::{
    AsyncFilesystem, AttrResponse, DirEntPlusList, DirEntPlusListBuilder, EntryResponse, LockResponse, OpenResponse,
    ReadResponse, RequestContext as Context, Result, StatfsResponse, WriteData,
};
use fuser::{
    Config, CopyFileRangeFlags, Errno, FileAttr, FileHandle, FileType, FopenFlags, Forget, Generation, INodeNo,
    InitFlags, KernelConfig, LockOwner, LockType, Mode, MountOption, OpenFlags, Owner, RenameFlags, SecurityContext,
    SessionACL, SetAttr, TimeOrNow, WriteFlags, XattrFlags,
};
use meshdrive_client::shapefile::PartName;
use rustix::fs::OFlags;

use crate::inodes::{Inode, Metadata};
use crate::kernel_entries::{LONG_TTL, SHORT_TTL};
use crate::locks::{FileLock, LockKind};
use crate::metadata_cache::Epoch;
use crate::sqlite::Sidecar;
use crate::volume::{AttributeChanges, ListedEntry, MIN_CACHED_NAME_COUNT, Volume, get_current_time, select_file_type};

/// The size of a read or write that the mount asks programs to use, and the largest that the kernel sends.
const PREFERRED_IO_BYTES: u32 = 1 << 20;
/// The `st_blksize` of a shapefile's part during an edit. The C library takes it as its buffer size, so it writes each
/// record at once. GDAL reports the failure of that write, but not that of a later flush.
const UNBUFFERED_IO_BYTES: u32 = 16;
/// The unit of `st_blocks`.
const SECTOR_BYTES: u64 = 512;
/// One more than the longest link target that the kernel accepts, so that it refuses a longer one.
const LINK_READ_BYTES: u64 = 4096;
/// `df` visits every mount, so a hung peer must not block it.
const SPACE_TIMEOUT: Duration = Duration::from_secs(2);

pub struct FuseAdapter(pub Arc<Volume>);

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

pub fn create_mount_config(acl: SessionACL) -> Config {
    let mut config = Config::default();
    config.acl = acl;
    config.mount_options = vec![
        MountOption::FSName("meshdrive".to_owned()),
        MountOption::DefaultPermissions,
        MountOption::NoAtime,
        MountOption::NoDev,
        MountOption::NoSuid,
    ];
    config
}

/// `gateway_user_id` owns the files of a gateway. Samba refuses an open for full access unless the owner may execute the file.
pub fn build_attributes(number: INodeNo, metadata: Metadata, gateway_user_id: Option<u32>) -> FileAttr {
    let (uid, gid, mode) = match gateway_user_id {
        Some(id) => (id, id, metadata.mode | rustix::fs::Mode::XUSR.bits()),
        None => (rustix::process::getuid().as_raw(), rustix::process::getgid().as_raw(), metadata.mode),
    };
    let modified_time = convert_to_system_time(metadata.modified_ns);
    FileAttr {
        ino: number,
        size: metadata.size,
        blocks: metadata.size.div_ceil(SECTOR_BYTES),
        atime: modified_time,
        mtime: modified_time,
        ctime: convert_to_system_time(metadata.changed_ns),
        crtime: modified_time,
        kind: select_file_type(metadata.kind, metadata.is_symlink),
        perm: (mode & 0o7777) as u16,
        // For a directory, 1 tells `find` that the number of subdirectories is unknown.
        nlink: 1,
        uid,
        gid,
        rdev: 0,
        blksize: PREFERRED_IO_BYTES,
        flags: 0,
    }
}

fn describe_inode(volume: &Volume, inode: &Inode) -> FileAttr {
    let state = inode.state.lock();
    let metadata = Metadata { size: state.checkpointed_size.unwrap_or(state.metadata.size), ..state.metadata };
    let is_edited_part = state.shapefile_key.is_some() && state.saved.is_some();
    FileAttr {
        nlink: u32::from(!state.is_detached),
        blksize: if is_edited_part { UNBUFFERED_IO_BYTES } else { PREFERRED_IO_BYTES },
        ..build_attributes(inode.number, metadata, volume.get_gateway_user_id())
    }
}

/// A reply to a lookup cannot carry a serial number, so the kernel must ask for the attributes of another spelling.
fn select_attribute_ttl(inode: &Inode, ttl: Duration) -> Duration {
    if inode.serial_number == inode.number && !inode.state.lock().has_other_serial_numbers {
        ttl
    } else {
        Duration::ZERO
    }
}

/// Returns whether the inode at the name of `inode` may depend on the caller.
fn is_unit_file(inode: &Inode) -> bool {
    let path = inode.get_path();
    inode.is_database_file() || Sidecar::parse_path(&path).is_some() || PartName::parse(&path).is_some()
}

impl FuseAdapter {
    /// `cp` skips a file if `stat` showed another version than `open` then finds, so few names are not cached at all.
    fn describe_entry(&self, inode: &Inode) -> EntryResponse {
        let is_cached = inode.is_directory()
            || !is_unit_file(inode)
                && !self.0.is_gateway()
                && self.0.inodes.lock().get_inode_count() >= MIN_CACHED_NAME_COUNT;
        let entry_ttl = if is_cached { SHORT_TTL } else { Duration::ZERO };
        EntryResponse::new(
            select_attribute_ttl(inode, SHORT_TTL),
            entry_ttl,
            describe_inode(&self.0, inode),
            Generation(0),
        )
    }

    /// Describes the entry `name` of `parent`, which is the same for all callers and was current in `epoch`.
    fn describe_common_entry(
        &self,
        epoch: Option<Epoch>,
        parent: INodeNo,
        name: &OsStr,
        inode: &Inode,
    ) -> EntryResponse {
        if !self.0.grant_long_ttl(epoch, parent, name, inode) {
            return self.describe_entry(inode);
        }
        EntryResponse::new(
            select_attribute_ttl(inode, LONG_TTL),
            LONG_TTL,
            describe_inode(&self.0, inode),
            Generation(0),
        )
    }

    /// Returns false if `builder` is full.
    fn add_listed_entry(&self, builder: &mut DirEntPlusListBuilder, directory: &Inode, entry: &ListedEntry) -> bool {
        let ListedEntry { name, file_type, number, next_offset, .. } = *entry;
        let Some((inode, epoch)) = self.0.resolve_entry(directory, entry) else {
            return builder.add_without_attr(next_offset, name, number, file_type).is_ok();
        };
        let response = self.describe_common_entry(Some(epoch), directory.number, name.as_ref(), &inode);
        let result = builder.add(next_offset, name, &response);
        result.inspect_err(|_| self.0.inodes.lock().remove_references(inode.number, 1)).is_ok()
    }

    /// `mv` sees two serial numbers for two spellings, because it refuses to rename a file to itself.
    async fn describe_attributes(&self, context: &Context, inode: &Inode) -> AttrResponse {
        let is_shared =
            inode.serial_number != inode.number && self.0.processes.get_program_name(context.pid()).await != "mv";
        let own_number = if is_shared { inode.serial_number } else { inode.number };
        let ino = self.0.find_first_serial_number(context.pid(), inode).unwrap_or(own_number);
        let ttl = select_attribute_ttl(inode, self.0.kernel_entries.select_ttl(inode.number));
        AttrResponse::new(ttl, FileAttr { ino, ..describe_inode(&self.0, inode) })
    }

    /// Describes a `fcntl` request for the bytes from `start` to `last`.
    fn create_lock(
        &self,
        handle: FileHandle,
        owner: LockOwner,
        (start, last): (u64, u64),
        lock_type: LockType,
        process_id: u32,
    ) -> Result<FileLock> {
        let (inode, range) = (self.0.get_open_file(handle)?.inode.clone(), start..last.saturating_add(1));
        Ok(FileLock { inode, handle, kind: LockKind::Fcntl, owner, process_id, range, lock_type })
    }

    async fn set_lock(&self, context: &Context, request: FileLock, is_non_blocking: bool) -> Result<()> {
        self.0.acquire_lock_lease(context.pid(), &request).await?;
        let result = match self.0.try_set_lock(context.pid(), &request).await.map_err(Errno::from) {
            Err(Errno::EAGAIN) if !is_non_blocking => {
                context.interruptible(self.0.locks.wait_for_lock(&request)).await?
            }
            result => result,
        };
        result.and(self.0.release_lock_lease(request.handle).await)
    }

    /// After `ENOSYS` the kernel refuses each such call by itself.
    fn require_gateway(&self) -> Result<()> {
        if self.0.is_gateway() { Ok(()) } else { Err(Errno::ENOSYS) }
    }

    async fn change_extended_attribute(
        &self,
        context: &Context,
        number: INodeNo,
        change: (&OsStr, Option<&[u8]>),
        must_exist: Option<bool>,
    ) -> Result<()> {
        self.require_gateway()?;
        let result =
            self.0.change_extended_attribute(context.pid(), &self.0.get_inode(number)?, change, must_exist).await;
        result.map_err(|errno| self.0.translate_refusal(errno))
    }

    /// An inode's content changes only through this kernel, so its cached pages stay valid. They are dropped if the
    /// mount must see whether the handle reads.
    fn describe_handle(&self, handle: FileHandle) -> Result<OpenResponse> {
        let file = self.0.get_open_file(handle)?;
        // An edit that can no longer be saved fails at its next read too.
        if file.is_direct || file.inode.is_edited_part() && file.flags.contains(OFlags::RDWR) {
            return Ok(OpenResponse::new(handle, FopenFlags::FOPEN_DIRECT_IO));
        }
        let may_keep_cache = self.0.may_keep_cache(&file);
        Ok(OpenResponse::new(handle, if may_keep_cache { FopenFlags::FOPEN_KEEP_CACHE } else { FopenFlags::empty() }))
    }
}

impl AsyncFilesystem for FuseAdapter {
    async fn init(&self, config: &mut KernelConfig) -> io::Result<()> {
        // Without KILLPRIV_V2 the kernel asks for an extended attribute before each write.
        let capabilities = InitFlags::FUSE_ATOMIC_O_TRUNC
            | InitFlags::FUSE_PARALLEL_DIROPS
            | InitFlags::FUSE_DO_READDIRPLUS
            | InitFlags::FUSE_HANDLE_KILLPRIV_V2
            | InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP
            | InitFlags::FUSE_POSIX_LOCKS
            | InitFlags::FUSE_FLOCK_LOCKS;
        config
            .add_capabilities(capabilities & config.capabilities())
            .map_err(|missing| io::Error::other(format!("FUSE lacks {missing:?}")))
    }

    async fn lookup(&self, context: &Context, parent: INodeNo, name: &OsStr) -> Result<EntryResponse> {
        self.0.watch.record_use();
        let _call = self.0.kernel_entries.begin_directory_call();
        let epoch = self.0.metadata_cache.lock().get_epoch();
        let inode = self.0.handle_lookup(context.pid(), parent, name).await?;
        let is_second_spelling = |shared: Arc<Inode>| shared.number != inode.number;
        if inode.is_directory()
            && self.0.inodes.lock().find_directory(&inode.get_path()).is_some_and(is_second_spelling)
        {
            return Ok(EntryResponse::new(SHORT_TTL, Duration::ZERO, describe_inode(&self.0, &inode), Generation(0)));
        }
        let is_common = !is_unit_file(&inode)
            || PartName::parse(&inode.get_path()).is_some_and(|part| self.0.is_common_part(&part, &inode));
        Ok(self.describe_common_entry(epoch.filter(|_| is_common), parent, name, &inode))
    }

    async fn forget(&self, forgets: &[Forget]) {
        let mut inodes = self.0.inodes.lock();
        forgets.iter().for_each(|forget| inodes.remove_references(forget.ino(), forget.nlookup()));
    }

    async fn getattr(&self, context: &Context, number: INodeNo, _: Option<FileHandle>) -> Result<AttrResponse> {
        self.0.watch.record_use();
        self.0.creations.wait_for_acquisition(context.pid(), number).await;
        Ok(self.describe_attributes(context, &*self.0.get_inode(number)?).await)
    }

    async fn setattr(
        &self,
        context: &Context,
        number: INodeNo,
        changes: SetAttr,
        handle: Option<FileHandle>,
        clears_set_id_bits: bool,
    ) -> Result<AttrResponse> {
        let inode = self.0.get_inode(number)?;
        let modified_ns = changes.mtime.map(convert_to_nanoseconds).transpose()?;
        let mode = changes.mode.map(|mode| mode.bits().into());
        let changes = AttributeChanges { size: changes.size, mode, modified_ns, extended_attributes: None };
        let result = self.0.handle_setattr(context.pid(), &inode, handle, changes, clears_set_id_bits).await;
        result.map_err(|errno| self.0.translate_refusal(errno))?;
        Ok(self.describe_attributes(context, &inode).await)
    }

    async fn getxattr(&self, _: &Context, number: INodeNo, name: &OsStr) -> Result<Vec<u8>> {
        Ok(self.0.read_extended_attribute(&*self.0.get_inode(number)?, name).await?)
    }

    async fn listxattr(&self, _: &Context, number: INodeNo) -> Result<Vec<OsString>> {
        self.require_gateway()?;
        Ok(self.0.get_inode(number)?.get_extended_attributes().iterate_names().map(OsString::from).collect())
    }

    async fn setxattr(
        &self,
        context: &Context,
        number: INodeNo,
        name: &OsStr,
        value: &[u8],
        flags: XattrFlags,
        _: bool,
    ) -> Result<()> {
        let must_exist = (!flags.is_empty()).then(|| flags.contains(XattrFlags::XATTR_REPLACE));
        self.change_extended_attribute(context, number, (name, Some(value)), must_exist).await
    }

    async fn removexattr(&self, context: &Context, number: INodeNo, name: &OsStr) -> Result<()> {
        self.change_extended_attribute(context, number, (name, None), Some(true)).await
    }

    async fn readlink(&self, _: &Context, number: INodeNo) -> Result<PathBuf> {
        let target = self.0.read_content(&*self.0.get_inode(number)?, 0..LINK_READ_BYTES).await?;
        Ok(OsString::from_vec(target.into()).into())
    }

    /// GNU tar creates a regular file this way if it has extended attributes.
    async fn mknod(
        &self,
        context: &Context,
        parent: INodeNo,
        name: &OsStr,
        kind: FileType,
        mode: Mode,
        _: Mode,
        _: u32,
        _: Owner,
        _: &[SecurityContext<'_>],
    ) -> Result<EntryResponse> {
        if kind != FileType::RegularFile {
            return Err(Errno::EPERM);
        }
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL;
        let result = self.0.handle_create(context.pid(), (parent, name), mode.bits().into(), flags).await;
        let (inode, handle) = result.map_err(|errno| self.0.translate_refusal(errno))?;
        self.0.release_file(handle).await.map_err(|error| self.0.translate_refusal(error))?;
        Ok(self.describe_entry(&inode))
    }

    async fn mkdir(
        &self,
        context: &Context,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _: Mode,
        _: Owner,
        _: &[SecurityContext<'_>],
    ) -> Result<EntryResponse> {
        let inode = self.0.handle_mkdir((parent, name), mode.bits().into()).await?;
        self.0.tree_copies.record_directory(context.pid(), inode.number);
        Ok(self.describe_entry(&inode))
    }

    async fn symlink(
        &self,
        context: &Context,
        parent: INodeNo,
        name: &OsStr,
        target: &Path,
        _: Owner,
        _: &[SecurityContext<'_>],
    ) -> Result<EntryResponse> {
        let target = Bytes::copy_from_slice(target.as_os_str().as_bytes());
        Ok(self.describe_entry(&*self.0.handle_symlink(context.pid(), (parent, name), &target).await?))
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
        let result =
            self.0.handle_create(context.pid(), (parent, name), mode.bits().into(), convert_flags(flags)).await;
        let (inode, handle) = result.map_err(|errno| self.0.translate_refusal(errno))?;
        Ok((self.describe_entry(&inode), self.describe_handle(handle)?))
    }

    async fn unlink(&self, context: &Context, parent: INodeNo, name: &OsStr) -> Result<()> {
        self.0.handle_unlink(context.pid(), (parent, name)).await.map_err(|errno| self.0.translate_refusal(errno))
    }

    async fn rmdir(&self, _: &Context, parent: INodeNo, name: &OsStr) -> Result<()> {
        self.0.handle_rmdir((parent, name)).await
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
        let result =
            self.0.handle_rename(context.pid(), (parent, name), (new_parent, new_name), flags.is_empty()).await;
        result.map_err(|errno| self.0.translate_refusal(errno))
    }

    async fn open(
        &self,
        context: &Context,
        number: INodeNo,
        flags: OpenFlags,
        clears_set_id_bits: bool,
    ) -> Result<OpenResponse> {
        let flags = convert_flags(flags);
        let result = self.0.open_file(context.pid(), self.0.get_inode(number)?, flags).await;
        let handle = match self.0.record_read_result(context.pid(), result).await {
            Ok(handle) => handle,
            Err(errno) => return Err(self.0.translate_open_error(context.pid(), errno).await),
        };
        if clears_set_id_bits {
            self.0.clear_set_id_bits(context.pid(), &self.0.get_open_file(handle)?.inode).await?;
        }
        self.describe_handle(handle)
    }

    async fn read(
        &self,
        context: &Context,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
    ) -> Result<ReadResponse> {
        let range = offset..offset.saturating_add(size.into());
        let file = self.0.get_open_file(handle)?;
        match self.0.record_read_result(context.pid(), self.0.read_file(&file, range).await).await {
            // SQLite reports `EIO` from a read as a malformed database.
            Err(Errno::EIO) if file.inode.is_database_file() => Err(Errno::ETIMEDOUT),
            result => result.map(ReadResponse::new),
        }
    }

    async fn write(
        &self,
        context: &Context,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        data: WriteData,
        write_flags: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
    ) -> Result<u32> {
        let file = self.0.get_open_file(handle)?;
        self.0.record_writing_thread(&file, context.pid()).await;
        self.0.write_file(&file, offset, &data).await.map_err(|error| self.0.translate_refusal(error))?;
        if write_flags.contains(WriteFlags::FUSE_WRITE_CACHE) {
            self.0.record_mapped_write(&file).await;
        }
        if write_flags.contains(WriteFlags::FUSE_WRITE_KILL_SUIDGID) {
            self.0.clear_set_id_bits(context.pid(), &file.inode).await?;
        }
        self.0.schedule_lock_file_save(file);
        Ok(data.len() as u32)
    }

    async fn copy_file_range(
        &self,
        context: &Context,
        _: INodeNo,
        source_handle: FileHandle,
        source_offset: u64,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        length: u64,
        _: CopyFileRangeFlags,
    ) -> Result<u64> {
        if source_offset != offset {
            return Err(Errno::EOPNOTSUPP);
        }
        let (source, file) = (self.0.get_open_file(source_handle)?, self.0.get_open_file(handle)?);
        self.0.record_writing_thread(&file, context.pid()).await;
        Ok(self.0.copy_range(&source, &file, offset..offset.saturating_add(length)).await?)
    }

    async fn flush(&self, context: &Context, number: INodeNo, handle: FileHandle, owner: LockOwner) -> Result<()> {
        let result = self.0.flush_file(context.pid(), &*self.0.get_open_file(handle)?, owner).await;
        self.0
            .locks
            .remove_locks(|lock| (lock.kind, lock.owner, lock.inode.number) == (LockKind::Fcntl, owner, number));
        Ok(result?)
    }

    async fn getlk(
        &self,
        _: &Context,
        _: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
        start: u64,
        last: u64,
        lock_type: LockType,
    ) -> Result<Option<LockResponse>> {
        let conflict = self.0.locks.find_conflict(&self.create_lock(handle, owner, (start, last), lock_type, 0)?);
        Ok(conflict
            .map(|lock| LockResponse::new(lock.range.start, lock.range.end - 1, lock.lock_type, lock.process_id)))
    }

    async fn setlk(
        &self,
        context: &Context,
        _: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
        start: u64,
        last: u64,
        lock_type: LockType,
        process_id: u32,
        is_non_blocking: bool,
    ) -> Result<()> {
        let request = self.create_lock(handle, owner, (start, last), lock_type, process_id)?;
        self.set_lock(context, request, is_non_blocking).await
    }

    async fn flock(
        &self,
        context: &Context,
        _: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
        lock_type: LockType,
        process_id: u32,
        is_non_blocking: bool,
    ) -> Result<()> {
        let request = self.create_lock(handle, owner, (0, u64::MAX), lock_type, process_id)?;
        self.set_lock(context, FileLock { kind: LockKind::Flock, ..request }, is_non_blocking).await
    }

    async fn fsync(&self, _: &Context, _: INodeNo, handle: FileHandle, _: bool) -> Result<()> {
        Ok(self.0.sync_file(&*self.0.get_open_file(handle)?).await?)
    }

    async fn release(&self, _: INodeNo, handle: FileHandle, _: OpenFlags, _: Option<LockOwner>, _: bool) -> Result<()> {
        let _pending_save = self.0.deferred_saves.token();
        self.0.locks.remove_locks(|lock| lock.handle == handle);
        let lease_result = self.0.release_lock_lease(handle).await;
        self.0.release_file(handle).await?;
        lease_result
    }

    async fn opendir(&self, context: &Context, number: INodeNo, _: OpenFlags) -> Result<OpenResponse> {
        self.0.watch.record_use();
        let handle = self.0.open_directory(context.pid(), self.0.get_inode(number)?).await?;
        Ok(OpenResponse::new(handle, FopenFlags::empty()))
    }

    async fn readdirplus(
        &self,
        context: &Context,
        number: INodeNo,
        handle: FileHandle,
        offset: u64,
        mut builder: DirEntPlusListBuilder,
    ) -> Result<DirEntPlusList> {
        let _call = self.0.kernel_entries.begin_directory_call();
        let directory = self.0.get_inode(number)?;
        let add_entry = |entry: ListedEntry| self.add_listed_entry(&mut builder, &directory, &entry);
        self.0.read_directory(context.pid(), &directory, handle, offset, add_entry).await?;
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
        let space = tokio::time::timeout(SPACE_TIMEOUT, self.0.drive.get_space()).await;
        // While the drive's space is unknown, the disk that holds the drafts is the only known limit.
        (response.blocks, response.bfree, response.bavail) = match space {
            Ok(Ok(space)) => {
                let [used, available] =
                    [space.used_bytes, space.available_bytes].map(|bytes| bytes / disk.f_frsize.max(1));
                (used + available, available, available)
            }
            _ => (disk.f_blocks, disk.f_bfree, disk.f_bavail),
        };
        (response.bsize, response.frsize) = (disk.f_frsize as u32, disk.f_frsize as u32);
        Ok(response)
    }
}
