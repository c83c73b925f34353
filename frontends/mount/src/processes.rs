//! What `/proc` tells about the process behind a request. FUSE itself gives only a thread ID.

use std::path::PathBuf;
use std::time::Duration;

use fuser::INodeNo;
use meshdrive_core::path::DrivePath;
use procfs::ProcResult;
use procfs::process::{FDPermissions, FDTarget, Process, StatFlags};
use serde::{Deserialize, Serialize};

/// Parts of `/proc` block while their process is in `execve`, which may in turn be waiting for this mount.
const QUERY_TIMEOUT: Duration = Duration::from_secs(2);
/// The timeout passes in steps, so that a pause of the mount uses up only one of them.
const QUERY_STEP_COUNT: u32 = 20;
const CALL_READ_INTERVAL: Duration = Duration::from_millis(1);
const MAX_CALL_READS: usize = 1000;
/// `/proc/locks` is read in pages, and omits a held lock if an earlier one is released between two pages.
const LOCK_LIST_READS: usize = 10;
/// The numbers of `rename`, `renameat` and `renameat2`, for 64-bit and then for 32-bit programs.
const RENAME_CALLS: &[i64] =
    if cfg!(target_arch = "x86_64") { &[82, 264, 316, 38, 302, 353] } else { &[38, 276, 329, 382] };

/// A process ID with the start time that tells it from a later process with the same ID.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ProcessKey {
    pub process_id: i32,
    pub start_time: u64,
}

impl ProcessKey {
    fn read(process_id: i32) -> ProcResult<Self> {
        Ok(Self { process_id, start_time: Process::new(process_id)?.stat()?.starttime })
    }

    pub fn is_running(self) -> bool {
        Self::read(self.process_id).is_ok_and(|key| key == self)
    }
}

/// The origin of a request. All callers that `/proc` does not show share the default value.
#[derive(Clone, Copy, Debug, Default)]
pub struct Caller {
    pub process: ProcessKey,
    pub is_git: bool,
}

async fn query_proc<T: Default + Send + 'static>(query: impl FnOnce() -> ProcResult<T> + Send + 'static) -> T {
    let mut answer = tokio::task::spawn_blocking(query);
    for _ in 0..QUERY_STEP_COUNT {
        if let Ok(result) = tokio::time::timeout(QUERY_TIMEOUT / QUERY_STEP_COUNT, &mut answer).await {
            return result.ok().and_then(Result::ok).unwrap_or_default();
        }
    }
    T::default()
}

pub async fn identify_caller(thread_id: u32) -> Caller {
    query_proc(move || {
        let status = Process::new(thread_id.cast_signed())?.status()?;
        Ok(Caller { process: ProcessKey::read(status.tgid)?, is_git: status.name.split('-').next() == Some("git") })
    })
    .await
}

/// Returns the name of the program that runs the thread, or an empty string.
pub async fn get_program_name(thread_id: u32) -> String {
    query_proc(move || Ok(Process::new(thread_id.cast_signed())?.stat()?.comm)).await
}

/// Returns false if the thread is known to be in another call than a rename, and not to be preparing one as `mv` does.
pub async fn may_be_renaming(thread_id: u32) -> bool {
    if !cfg!(any(target_arch = "x86_64", target_arch = "aarch64")) {
        return true;
    }
    let is_other_call = query_proc(move || {
        let program_name = Process::new(thread_id.cast_signed())?.stat()?.comm;
        // A worker of io_uring is in no system call of its own.
        if program_name == "mv" || program_name.starts_with("iou-wrk") {
            return Ok(false);
        }
        // The kernel shows the call once the thread has begun to wait for the mount's reply.
        for _ in 0..MAX_CALL_READS {
            let text = std::fs::read_to_string(format!("/proc/{thread_id}/syscall"))?;
            if let Some(Ok(number)) = text.split(' ').next().map(str::parse) {
                return Ok(!RENAME_CALLS.contains(&number));
            }
            std::thread::sleep(CALL_READ_INTERVAL);
        }
        Ok(false)
    });
    !is_other_call.await
}

/// Returns the program and the arguments of `process`, each without its directory.
pub async fn list_argument_names(process: ProcessKey) -> Vec<String> {
    let arguments: Vec<String> = query_proc(move || Process::new(process.process_id)?.cmdline()).await;
    arguments.iter().map(|argument| argument.rsplit('/').next().unwrap_or_default().to_owned()).collect()
}

/// Returns whether `process` has mapped a file whose name begins with `library_name`.
pub async fn has_loaded_library(process: ProcessKey, library_name: &str) -> bool {
    let (maps_path, pattern) = (format!("/proc/{}/maps", process.process_id), format!("/{library_name}"));
    query_proc(move || Ok(std::fs::read_to_string(maps_path)?.contains(&pattern))).await
}

/// Returns whether no process is found to have a `flock` on an inode with one of `numbers` of the mount at
/// `mount_point`. Returns false if the query fails.
pub async fn are_inodes_unlocked(mount_point: PathBuf, numbers: Vec<INodeNo>) -> bool {
    query_proc(move || {
        let mounts = Process::myself()?.mountinfo()?;
        let mount = mounts.into_iter().rfind(|mount| mount.mount_point == mount_point);
        let device = mount.and_then(|mount| {
            let (major, minor) = mount.majmin.split_once(':')?;
            Some(format!("{:02x}:{:02x}", major.parse::<u32>().ok()?, minor.parse::<u32>().ok()?))
        });
        let Some(device) = device else { return Ok(false) };
        let file_ids = Vec::from_iter(numbers.iter().map(|number| format!(" {device}:{} ", number.0)));
        for _ in 0..LOCK_LIST_READS {
            // `procfs::locks` rejects the line of a process that waits to break a lease, which names no file.
            let locks = std::fs::read_to_string("/proc/locks")?;
            if file_ids.iter().any(|file_id| locks.contains(file_id)) {
                return Ok(false);
            }
        }
        Ok(true)
    })
    .await
}

pub async fn has_ended(process: ProcessKey) -> bool {
    query_proc(move || Ok(!process.is_running())).await
}

/// Returns whether a signal is ending the thread.
pub async fn is_killed(thread_id: u32) -> bool {
    query_proc(move || {
        let flags = Process::new(thread_id.cast_signed())?.stat()?.flags;
        Ok(flags & StatFlags::PF_SIGNALED.bits() != 0)
    })
    .await
}

/// Returns whether `process` is known to have a writable descriptor of the file with one of `inode_numbers` on
/// `mount_point`. During a rename, and after a colleague's, the kernel has another path than `path` for it.
///
/// Linux before 5.14 shows no inode numbers, so that only `path` identifies the file.
pub async fn has_writable_descriptor(
    process: ProcessKey,
    mount_point: PathBuf,
    path: &DrivePath,
    inode_numbers: [INodeNo; 2],
) -> bool {
    let path = mount_point.join(path.as_str());
    // The kernel adds the suffix once a lookup has found another inode at the path.
    let mut unlinked_path = path.clone().into_os_string();
    unlinked_path.push(" (deleted)");
    query_proc(move || {
        Ok(Process::new(process.process_id)?.fd()?.flatten().any(|descriptor| {
            let FDTarget::Path(target) = &descriptor.target else { return false };
            let has_inode =
                || read_inode_number(process, descriptor.fd).is_some_and(|number| inode_numbers.contains(&number));
            descriptor.mode().contains(FDPermissions::WRITE)
                && (*target == path || *target == unlinked_path || target.starts_with(&mount_point) && has_inode())
        }))
    })
    .await
}

/// Unlike `stat`, this sends no request to the mount.
fn read_inode_number(process: ProcessKey, descriptor: i32) -> Option<INodeNo> {
    let text = std::fs::read_to_string(format!("/proc/{}/fdinfo/{descriptor}", process.process_id)).ok()?;
    text.lines().find_map(|line| line.strip_prefix("ino:")?.trim().parse().ok()).map(INodeNo)
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::sync::mpsc;

    use super::*;

    #[tokio::test]
    async fn query_outlasts_a_pause_of_the_mount() {
        let (sender, receiver) = mpsc::channel();
        let mut query = pin!(query_proc(move || Ok(receiver.recv().is_ok())));
        assert!(futures::poll!(&mut query).is_pending());
        tokio::time::sleep(QUERY_TIMEOUT + QUERY_TIMEOUT / 10).await;
        assert!(futures::poll!(&mut query).is_pending());
        sender.send(()).unwrap();
        assert!(query.await);
    }
}
