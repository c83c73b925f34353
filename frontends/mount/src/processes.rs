//! What `/proc` tells about the process behind a request. FUSE itself gives only a thread ID.

pub mod descriptors;
pub mod shells;

use std::collections::HashSet;
use std::os::unix::process::ExitStatusExt;
use std::path::PathBuf;
use std::process::ExitStatus;
use std::time::Duration;

use fuser::INodeNo;
use meshdrive_core::path::DrivePath;
use procfs::process::{Process, StatFlags};
use procfs::{ProcError, ProcResult};
use rustix::process::Signal;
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

/// Unlike `stat`, `status` does not block during `execve`. `procfs` rejects it if the kernel has truncated the program's
/// name inside a character.
fn read_status_text(thread_id: u32, prefix: &str) -> ProcResult<Option<String>> {
    let status = std::fs::read(format!("/proc/{thread_id}/status"))?;
    Ok(String::from_utf8_lossy(&status)
        .lines()
        .find_map(|line| line.strip_prefix(prefix)?.split_whitespace().next().map(str::to_owned)))
}

fn read_status_field(thread_id: u32, prefix: &str) -> ProcResult<Option<i32>> {
    Ok(read_status_text(thread_id, prefix)?.and_then(|text| text.parse().ok()))
}

fn read_process_id(thread_id: u32) -> ProcResult<i32> {
    read_status_field(thread_id, "Tgid:")?.ok_or(ProcError::Incomplete(None))
}

pub async fn find_parent_id(thread_id: u32) -> Option<i32> {
    query_proc(move || read_status_field(thread_id, "PPid:")).await
}

/// Returns whether the thread is exiting. The kernel frees its memory before it closes its descriptors.
pub async fn is_exiting(thread_id: u32) -> bool {
    query_proc(move || Ok(read_status_field(thread_id, "VmPTE:")?.is_none())).await
}

/// Returns the ID of the process that runs the thread.
pub async fn find_process_id(thread_id: u32) -> Option<i32> {
    query_proc(move || read_process_id(thread_id).map(Some)).await
}

pub async fn identify_caller(thread_id: u32) -> Caller {
    query_proc(move || {
        let process_id = read_process_id(thread_id)?;
        let stat = Process::new(process_id)?.stat()?;
        let process = ProcessKey { process_id, start_time: stat.starttime };
        Ok(Caller { process, is_git: stat.comm.split('-').next() == Some("git") })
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
    query_proc(move || Ok(String::from_utf8_lossy(&std::fs::read(maps_path)?).contains(&pattern))).await
}

/// Returns whether no process is found to have a `flock` on an inode with one of `numbers` of the mount at
/// `mount_point`. Returns false if the query fails.
pub async fn are_inodes_unlocked(mount_point: PathBuf, numbers: Vec<INodeNo>) -> bool {
    // These reads never wait for the mount, but take seconds on a busy machine, so they have no timeout.
    let query = tokio::task::spawn_blocking(move || -> ProcResult<bool> {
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
    });
    matches!(query.await, Ok(Ok(true)))
}

/// Returns the working directories of all processes below `mount_point`, as the kernel names them. It omits those whose
/// entry the kernel has dropped.
pub async fn list_working_directories(mount_point: PathBuf) -> HashSet<DrivePath> {
    query_proc(move || {
        let read_path = |entry: std::fs::DirEntry| {
            let target = std::fs::read_link(entry.path().join("cwd")).ok()?;
            let text = target.strip_prefix(&mount_point).ok()?.to_str()?;
            text.parse().ok().filter(|_| !text.is_empty() && !text.ends_with(" (deleted)"))
        };
        Ok(std::fs::read_dir("/proc")?.flatten().filter_map(read_path).collect())
    })
    .await
}

pub async fn has_ended(process: ProcessKey) -> bool {
    query_proc(move || Ok(!process.is_running())).await
}

/// Returns the signal that is ending the thread's process. A normal exit also signals the other threads.
pub async fn find_fatal_signal(thread_id: u32) -> Option<i32> {
    query_proc(move || {
        let stat = Process::new(thread_id.cast_signed())?.stat()?;
        if stat.flags & StatFlags::PF_SIGNALED.bits() == 0 {
            return Ok(None);
        }
        if stat.exit_code != Some(0) {
            return Ok(stat
                .exit_code
                .map_or(Some(Signal::KILL.as_raw()), |status| ExitStatus::from_raw(status).signal()));
        }
        // The exit code of a process that the mount may not trace reads as 0. A signal that ends it without a handler
        // and without a core dump remains pending.
        let pending_mask = read_status_text(thread_id, "ShdPnd:")?.and_then(|text| u64::from_str_radix(&text, 16).ok());
        let fatal_mask = pending_mask.unwrap_or(0) & !(stat.blocked | stat.sigignore | stat.sigcatch);
        let signals = [Signal::KILL, Signal::INT, Signal::TERM, Signal::HUP].map(Signal::as_raw);
        Ok(signals.into_iter().find(|signal| fatal_mask & 1 << (signal - 1) != 0))
    })
    .await
}

/// How a parent process runs its child.
#[derive(Default)]
pub struct ChildRole {
    /// False for a copy of the parent, and for a shell's background job, which ignores `SIGINT`.
    pub is_command: bool,
    /// Whether it is in the foreground of a terminal, where Ctrl-C reaches it.
    pub is_in_foreground: bool,
    pub parent_id: i32,
}

pub async fn find_child_role(thread_id: u32) -> ChildRole {
    query_proc(move || {
        let stat = Process::new(thread_id.cast_signed())?.stat()?;
        let own_ignored_signals = stat.sigignore & !Process::new(stat.ppid)?.stat()?.sigignore;
        let is_background_job = own_ignored_signals & 1 << (Signal::INT.as_raw() - 1) != 0;
        let is_command = !is_background_job && stat.flags & StatFlags::PF_FORKNOEXEC.bits() == 0;
        Ok(ChildRole { is_command, is_in_foreground: stat.tpgid == stat.pgrp, parent_id: stat.ppid })
    })
    .await
}

pub async fn is_killed(thread_id: u32) -> bool {
    find_fatal_signal(thread_id).await.is_some()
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
