//! Finds the descriptors that processes have of a file. FUSE reports each `close` without saying whether it is the last.

use std::fs::DirEntry;
use std::os::unix::fs::DirEntryExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use fuser::INodeNo;
use meshdrive_core::path::DrivePath;
use procfs::ProcResult;
use procfs::process::{FDPermissions, FDTarget, Process};
use rustix::fs::OFlags;

use super::queries::{query_proc, read_last_process_id};

/// A child that has only been forked in order to run another program closes its `O_CLOEXEC` descriptors in this time.
const EXEC_TIMEOUT: Duration = Duration::from_millis(100);
const EXEC_POLL_INTERVAL: Duration = Duration::from_millis(2);
const MAX_SOURCE_ENTRIES: usize = 16_384;

/// Identifies one file of the mount among the descriptors of a process.
pub struct DescriptorTarget {
    mount_point: PathBuf,
    path: PathBuf,
    inode_numbers: [INodeNo; 2],
}

impl DescriptorTarget {
    pub fn new(mount_point: &Path, path: &DrivePath, inode_numbers: [INodeNo; 2]) -> Self {
        Self { mount_point: mount_point.to_owned(), path: mount_point.join(path.as_str()), inode_numbers }
    }

    pub(super) async fn find_in_process(self, process_id: i32) -> bool {
        query_proc(move || Ok(!self.list_descriptors(process_id)?.is_empty())).await
    }

    pub(super) async fn find_in_later_processes(self, last_process_id: u32) -> bool {
        query_proc(move || {
            let Some(newest_id) = read_last_process_id().filter(|id| *id != last_process_id) else { return Ok(false) };
            // Process IDs wrap around.
            let get_distance = |id: u32| id.wrapping_sub(last_process_id + 1);
            let mut process_ids = std::fs::read_dir("/proc")?
                .filter_map(|entry| entry.ok()?.file_name().to_str()?.parse::<u32>().ok())
                .filter(|id| get_distance(*id) <= get_distance(newest_id));
            Ok(process_ids.any(|id| self.is_open_after_exec(id.cast_signed())))
        })
        .await
    }

    fn is_open_after_exec(&self, process_id: i32) -> bool {
        let deadline = Instant::now() + EXEC_TIMEOUT;
        let is_inheritable = |descriptor: &i32| {
            read_descriptor_field(process_id, *descriptor, "flags:", 8)
                .is_some_and(|flags| flags & u64::from(OFlags::CLOEXEC.bits()) == 0)
        };
        loop {
            let descriptors = self.list_descriptors(process_id).unwrap_or_default();
            if descriptors.is_empty() || descriptors.iter().any(is_inheritable) || Instant::now() > deadline {
                return !descriptors.is_empty();
            }
            std::thread::sleep(EXEC_POLL_INTERVAL);
        }
    }

    /// During a rename, after a colleague's, and in a bind mount, the kernel has another path for the file. Linux before
    /// 5.14 shows no inode numbers, so that only the path identifies it.
    fn list_descriptors(&self, process_id: i32) -> ProcResult<Vec<i32>> {
        // The kernel adds the suffix once a lookup has found another inode at the path.
        let mut unlinked_path = self.path.clone().into_os_string();
        unlinked_path.push(" (deleted)");
        let descriptors = Process::new(process_id)?.fd()?.flatten().filter(|descriptor| {
            let FDTarget::Path(target) = &descriptor.target else { return false };
            let has_inode = || {
                read_descriptor_field(process_id, descriptor.fd, "ino:", 10)
                    .is_some_and(|number| self.inode_numbers.contains(&INodeNo(number)))
            };
            let may_be_alias = target.starts_with(&self.mount_point) || target.file_name() == self.path.file_name();
            descriptor.mode().contains(FDPermissions::WRITE)
                && (*target == self.path || *target == unlinked_path || may_be_alias && has_inode())
        });
        Ok(descriptors.map(|descriptor| descriptor.fd).collect())
    }
}

/// A regular file in the directory from which a process copies.
#[derive(Clone)]
pub struct SourceFile {
    pub name: String,
    pub inode_number: u64,
}

/// A directory below `mount_point` is not read, because that request could wait for the caller's.
pub(super) fn list_source_files(process_id: i32, name: &str, mount_point: &Path) -> ProcResult<Vec<SourceFile>> {
    let source_path = Process::new(process_id)?.fd()?.flatten().find_map(|descriptor| match descriptor.target {
        FDTarget::Path(path) if path.ends_with(name) && !path.starts_with(mount_point) => Some(path),
        _ => None,
    });
    let Some(directory) = source_path.as_deref().and_then(Path::parent) else { return Ok(Vec::new()) };
    let entries = std::fs::read_dir(directory)?.take(MAX_SOURCE_ENTRIES).flatten();
    let describe_file =
        |entry: DirEntry| Some(SourceFile { name: entry.file_name().into_string().ok()?, inode_number: entry.ino() });
    Ok(entries.filter(|entry| entry.file_type().is_ok_and(|kind| kind.is_file())).filter_map(describe_file).collect())
}

/// Unlike `stat`, this sends no request to the mount.
fn read_descriptor_field(process_id: i32, descriptor: i32, prefix: &str, radix: u32) -> Option<u64> {
    let text = std::fs::read_to_string(format!("/proc/{process_id}/fdinfo/{descriptor}")).ok()?;
    text.lines().find_map(|line| u64::from_str_radix(line.strip_prefix(prefix)?.trim(), radix).ok())
}
