//! A read-only file system with one directory for each of some past times, as Samba's `shadow_copy2` expects them.
//!
//! The drive has no snapshots: each directory is the tree at its time, from the histories of its files. A lookup finds any
//! past second, and the root lists a schedule.

use std::collections::HashMap;
use std::ffi::{OsStr, OsString};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context as _;
use bytes::Bytes;
use fuser::asynchronous::{
    AsyncAdapter, AsyncFilesystem, AttrResponse, DirEntList, DirEntListBuilder, EntryResponse, OpenResponse,
    ReadResponse, RequestContext as Context, Result,
};
use fuser::{
    Errno, FileAttr, FileHandle, FileType, FopenFlags, Forget, Generation, INodeNo, LockOwner, MountOption, OpenFlags,
    Session, SessionACL,
};
use futures::TryStreamExt;
use jiff::civil::DateTime;
use jiff::tz::Offset;
use jiff::{SignedDuration, Timestamp};
use meshdrive_client::{HttpDrive, list_all_entries};
use meshdrive_core::interface::{Administration, Drive, FileKind, FileReader, ReadOptions, VersionInfo};
use meshdrive_core::path::DrivePath;
use parking_lot::Mutex;

use crate::error::MountError;
use crate::fuse::{build_attributes, create_mount_config};
use crate::inodes::Metadata;
use crate::kernel_entries::SHORT_TTL;
use crate::listed_versions::convert_entry;
use crate::volume::{UNKNOWN_INODE, select_file_type};

const NAME_FORMAT: &str = "@GMT-%Y.%m.%d-%H.%M.%S";
/// The interval in seconds and the number of the listed times. Explorer looks a file up at each of them.
const SCHEDULE: [(i64, i64); 3] = [(900, 4), (3600, 24), (86_400, 30)];

/// A file or directory at one time. The root has no time.
struct Node {
    time: Option<Timestamp>,
    version: VersionInfo,
}

/// The entries of an open directory, by name.
type Listing = Vec<(String, Arc<Node>)>;

#[derive(Default)]
struct Tables {
    /// Each node with the number of references that the kernel holds.
    nodes: HashMap<INodeNo, (Arc<Node>, u64)>,
    numbers: HashMap<(Option<Timestamp>, DrivePath), INodeNo>,
    listings: HashMap<FileHandle, (INodeNo, Listing)>,
    readers: HashMap<FileHandle, Arc<dyn FileReader>>,
    /// The last inode number or handle.
    last_id: u64,
}

struct Snapshots {
    drive: HttpDrive,
    user_id: u32,
    timeout: Duration,
    tables: Mutex<Tables>,
}

/// Returns the listed times that are within `retention` before `now`, oldest first.
fn list_times(now: Timestamp, retention: SignedDuration) -> Vec<Timestamp> {
    let list_seconds =
        |(interval, count): (i64, i64)| (0..count).map(move |index| (now.as_second() / interval - index) * interval);
    let seconds = std::collections::BTreeSet::from_iter(SCHEDULE.into_iter().flat_map(list_seconds));
    let times = seconds.into_iter().filter_map(|second| Timestamp::from_second(second).ok());
    times.filter(|time| now.duration_since(*time) < retention).collect()
}

fn create_root(time: Option<Timestamp>) -> Arc<Node> {
    let modified_ns = time.and_then(|time| time.as_nanosecond().try_into().ok()).unwrap_or(0);
    Arc::new(Node {
        time,
        version: VersionInfo {
            kind: FileKind::Directory,
            mode: 0o755,
            modified_ns,
            saved_ns: modified_ns,
            ..VersionInfo::default()
        },
    })
}

impl Tables {
    fn get_node(&self, number: INodeNo) -> Result<Arc<Node>> {
        self.nodes.get(&number).map(|(node, _)| Arc::clone(node)).ok_or(Errno::ESTALE)
    }

    fn allocate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    /// Returns the number of `node`, which gets one more reference.
    fn add_reference(&mut self, node: &Arc<Node>) -> INodeNo {
        let key = (node.time, node.version.path.clone());
        // A save that was in progress at the time, or whose clock is slow, changes the tree afterwards.
        let is_current =
            |number: &INodeNo| self.get_node(*number).is_ok_and(|known| known.version.etag == node.version.etag);
        let number = self.numbers.get(&key).copied().filter(is_current).unwrap_or_else(|| INodeNo(self.allocate_id()));
        self.numbers.insert(key, number);
        self.nodes.entry(number).or_insert((Arc::clone(node), 0)).1 += 1;
        number
    }

    fn remove_references(&mut self, number: INodeNo, removed_count: u64) {
        let Some((node, reference_count)) = self.nodes.get_mut(&number) else { return };
        *reference_count = reference_count.saturating_sub(removed_count);
        if *reference_count == 0 {
            let key = (node.time, node.version.path.clone());
            self.nodes.remove(&number);
            if self.numbers.get(&key) == Some(&number) {
                self.numbers.remove(&key);
            }
        }
    }

    fn find_listed_node(&self, parent: INodeNo, name: &str) -> Option<Arc<Node>> {
        let (_, listing) = self.listings.values().find(|(number, _)| *number == parent)?;
        let index = listing.binary_search_by(|(other_name, _)| other_name.as_str().cmp(name)).ok()?;
        Some(Arc::clone(&listing[index].1))
    }
}

impl Snapshots {
    fn create_read_options(&self, time: Timestamp) -> ReadOptions {
        ReadOptions {
            at: time.as_nanosecond().try_into().ok().or(Some(0)),
            timeout: self.timeout,
            ..ReadOptions::default()
        }
    }

    fn describe_node(&self, number: INodeNo, node: &Node) -> FileAttr {
        build_attributes(number, Metadata::from(&node.version), Some(self.user_id))
    }

    async fn read_node(&self, parent: &Node, name: &str) -> std::result::Result<Arc<Node>, MountError> {
        let Some(time) = parent.time else {
            let time = DateTime::strptime(NAME_FORMAT, name).and_then(|time| Offset::UTC.to_timestamp(time));
            return Ok(create_root(Some(time.ok().filter(|time| *time <= Timestamp::now()).ok_or(Errno::ENOENT)?)));
        };
        let version = self.drive.get_info(&parent.version.path.join(name)?, self.create_read_options(time)).await?;
        if version.expired || version.symlink {
            return Err(Errno::ENOENT.into());
        }
        Ok(Arc::new(Node { time: Some(time), version }))
    }

    async fn read_listing(&self, Node { time, version }: &Node) -> std::result::Result<Listing, MountError> {
        let Some(time) = *time else {
            let retention = self.drive.get_settings().await?.retention_seconds.try_into().unwrap_or(i64::MAX);
            let times = list_times(Timestamp::now(), SignedDuration::from_secs(retention)).into_iter();
            return Ok(times.map(|time| (time.strftime(NAME_FORMAT).to_string(), create_root(Some(time)))).collect());
        };
        let entries = list_all_entries(&self.drive, &version.path, self.create_read_options(time)).await?;
        let create_node = |entry: meshdrive_core::interface::DirectoryEntry| {
            Some((
                entry.name.clone(),
                Arc::new(Node { time: Some(time), version: convert_entry(&version.path, entry)? }),
            ))
        };
        Ok(entries.into_iter().filter(|entry| !entry.expired && !entry.symlink).filter_map(create_node).collect())
    }
}

impl AsyncFilesystem for Snapshots {
    async fn lookup(&self, _: &Context, parent: INodeNo, name: &OsStr) -> Result<EntryResponse> {
        let name = name.to_str().ok_or(Errno::ENOENT)?;
        let (directory, listed_node) = {
            let tables = self.tables.lock();
            (tables.get_node(parent)?, tables.find_listed_node(parent, name))
        };
        let node = match listed_node {
            Some(node) => node,
            None => self.read_node(&directory, name).await?,
        };
        let number = self.tables.lock().add_reference(&node);
        Ok(EntryResponse::new(SHORT_TTL, SHORT_TTL, self.describe_node(number, &node), Generation(0)))
    }

    async fn forget(&self, forgets: &[Forget]) {
        let mut tables = self.tables.lock();
        forgets.iter().for_each(|forget| tables.remove_references(forget.ino(), forget.nlookup()));
    }

    async fn getattr(&self, _: &Context, number: INodeNo, _: Option<FileHandle>) -> Result<AttrResponse> {
        Ok(AttrResponse::new(SHORT_TTL, self.describe_node(number, &*self.tables.lock().get_node(number)?)))
    }

    async fn getxattr(&self, _: &Context, number: INodeNo, name: &OsStr) -> Result<Vec<u8>> {
        let node = self.tables.lock().get_node(number)?;
        Ok(name
            .to_str()
            .and_then(|name| node.version.extended_attributes.get_value(name))
            .ok_or(Errno::ENODATA)?
            .to_vec())
    }

    async fn listxattr(&self, _: &Context, number: INodeNo) -> Result<Vec<OsString>> {
        Ok(self
            .tables
            .lock()
            .get_node(number)?
            .version
            .extended_attributes
            .iterate_names()
            .map(OsString::from)
            .collect())
    }

    async fn open(&self, _: &Context, number: INodeNo, _: OpenFlags, _: bool) -> Result<OpenResponse> {
        let node = self.tables.lock().get_node(number)?;
        let VersionInfo { path, file_id, version, .. } = &node.version;
        let options = ReadOptions {
            version: Some(*version),
            file_key: Some(file_id.0),
            timeout: self.timeout,
            ..ReadOptions::default()
        };
        let reader = self.drive.open_file(path, options).await.map_err(MountError::from)?;
        let mut tables = self.tables.lock();
        let handle = FileHandle(tables.allocate_id());
        tables.readers.insert(handle, reader);
        Ok(OpenResponse::new(handle, FopenFlags::empty()))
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
        let reader = self.tables.lock().readers.get(&handle).cloned().ok_or(Errno::EBADF)?;
        let frames = reader
            .read_range(offset..offset.saturating_add(size.into()), self.timeout)
            .await
            .map_err(MountError::from)?;
        Ok(ReadResponse::new(Bytes::from(frames.try_collect::<Vec<_>>().await.map_err(MountError::from)?.concat())))
    }

    async fn release(&self, _: INodeNo, handle: FileHandle, _: OpenFlags, _: Option<LockOwner>, _: bool) -> Result<()> {
        self.tables.lock().readers.remove(&handle);
        Ok(())
    }

    async fn opendir(&self, _: &Context, _: INodeNo, _: OpenFlags) -> Result<OpenResponse> {
        Ok(OpenResponse::new(FileHandle(self.tables.lock().allocate_id()), FopenFlags::empty()))
    }

    async fn readdir(
        &self,
        _: &Context,
        number: INodeNo,
        handle: FileHandle,
        offset: u64,
        mut builder: DirEntListBuilder,
    ) -> Result<DirEntList> {
        if !self.tables.lock().listings.contains_key(&handle) {
            let directory = self.tables.lock().get_node(number)?;
            let listing = self.read_listing(&directory).await?;
            self.tables.lock().listings.insert(handle, (number, listing));
        }
        let tables = self.tables.lock();
        let (_, listing) = tables.listings.get(&handle).ok_or(Errno::EBADF)?;
        let entries = listing.iter().map(|(name, node)| (name.as_str(), select_file_type(node.version.kind, false)));
        let entries = [".", ".."].map(|name| (name, FileType::Directory)).into_iter().chain(entries);
        for ((name, file_type), next_offset) in entries.skip(offset as usize).zip(offset + 1..) {
            if builder.add(next_offset, name, UNKNOWN_INODE, file_type).is_err() {
                break;
            }
        }
        Ok(builder.build())
    }

    async fn releasedir(&self, _: INodeNo, handle: FileHandle, _: OpenFlags) -> Result<()> {
        self.tables.lock().listings.remove(&handle);
        Ok(())
    }
}

/// Mounts the past trees of `drive` on `mount_point`, with `user_id` as their owner. The current tokio runtime serves them
/// until they are unmounted. Every user who can reach `mount_point` is admitted.
pub fn mount_snapshots(drive: HttpDrive, mount_point: &Path, user_id: u32, timeout: Duration) -> anyhow::Result<()> {
    let mut tables = Tables::default();
    // The first number is that of the root.
    tables.add_reference(&create_root(None));
    let snapshots = Snapshots { drive, user_id, timeout, tables: Mutex::new(tables) };
    let mut config = create_mount_config(SessionACL::All);
    config.mount_options.push(MountOption::RO);
    let session =
        Session::new(AsyncAdapter::with_runtime(snapshots, tokio::runtime::Handle::current()), mount_point, &config);
    let session = session.with_context(|| format!("cannot mount on {}", mount_point.display()))?;
    tokio::task::spawn_blocking(|| session.run());
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn listed_times_become_rarer_with_age_and_end_with_the_retention() {
        let now = "2027-01-10T12:20:00Z".parse().unwrap();
        let format_times = |hour_count| {
            Vec::from_iter(
                list_times(now, SignedDuration::from_hours(hour_count))
                    .iter()
                    .map(|time| time.strftime("%d %H:%M").to_string()),
            )
        };
        assert_eq!(format_times(2), ["10 11:00", "10 11:30", "10 11:45", "10 12:00", "10 12:15"]);
        assert_eq!(format_times(72)[..4], ["08 00:00", "09 00:00", "09 13:00", "09 14:00"]);
        assert_eq!(format_times(100_000).len(), 3 + 24 + 29);
    }
}
