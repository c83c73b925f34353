//! Reads the [`ProcessTable`] from `/proc`.

use std::collections::HashSet;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::time::Duration;

use async_trait::async_trait;
use fuser::INodeNo;
use meshdrive_core::path::DrivePath;
use procfs::process::{Process, StatFlags};
use procfs::{ProcError, ProcResult};
use rustix::process::Signal;

use super::descriptors::{DescriptorTarget, SourceFile, list_source_files};
use super::queries::{query_proc, read_last_process_id};
use super::{Caller, ChildRole, ProcessKey, ProcessTable};

const CALL_READ_INTERVAL: Duration = Duration::from_millis(1);
const MAX_CALL_READS: usize = 1000;
/// `/proc/locks` is read in pages, and omits a held lock if an earlier one is released between two pages.
const LOCK_LIST_READS: usize = 10;
/// The numbers of `rename`, `renameat` and `renameat2`, for 64-bit and then for 32-bit programs.
const RENAME_CALLS: &[i64] =
    if cfg!(target_arch = "x86_64") { &[82, 264, 316, 38, 302, 353] } else { &[38, 276, 329, 382] };
/// The numbers of `dup2` and `dup3` for 64-bit programs.
const DUP_CALLS: &[i64] = if cfg!(target_arch = "x86_64") {
    &[33, 292]
} else if cfg!(target_arch = "aarch64") {
    &[24]
} else {
    &[]
};

/// Returns the number of the thread's system call. The kernel shows it once the thread waits for the mount's reply.
fn read_call_number(thread_id: u32) -> ProcResult<Option<i64>> {
    for _ in 0..MAX_CALL_READS {
        let text = std::fs::read_to_string(format!("/proc/{thread_id}/syscall"))?;
        if let Some(Ok(number)) = text.split(' ').next().map(str::parse) {
            return Ok(Some(number));
        }
        std::thread::sleep(CALL_READ_INTERVAL);
    }
    Ok(None)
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

/// The processes of this machine.
pub struct ProcFiles;

#[async_trait]
impl ProcessTable for ProcFiles {
    async fn identify_caller(&self, thread_id: u32) -> Caller {
        query_proc(move || {
            let process_id = read_process_id(thread_id)?;
            let stat = Process::new(process_id)?.stat()?;
            let process = ProcessKey { process_id, start_time: stat.starttime };
            Ok(Caller { process, is_git: stat.comm.split('-').next() == Some("git") })
        })
        .await
    }

    async fn find_process_id(&self, thread_id: u32) -> Option<i32> {
        query_proc(move || read_process_id(thread_id).map(Some)).await
    }

    async fn find_parent_id(&self, thread_id: u32) -> Option<i32> {
        query_proc(move || read_status_field(thread_id, "PPid:")).await
    }

    async fn is_exiting(&self, thread_id: u32) -> bool {
        query_proc(move || Ok(read_status_field(thread_id, "VmPTE:")?.is_none())).await
    }

    async fn find_fatal_signal(&self, thread_id: u32) -> Option<i32> {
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
            let pending_mask =
                read_status_text(thread_id, "ShdPnd:")?.and_then(|text| u64::from_str_radix(&text, 16).ok());
            let fatal_mask = pending_mask.unwrap_or(0) & !(stat.blocked | stat.sigignore | stat.sigcatch);
            let signals = [Signal::KILL, Signal::INT, Signal::TERM, Signal::HUP].map(Signal::as_raw);
            Ok(signals.into_iter().find(|signal| fatal_mask & 1 << (signal - 1) != 0))
        })
        .await
    }

    async fn find_child_role(&self, thread_id: u32) -> ChildRole {
        query_proc(move || {
            let stat = Process::new(thread_id.cast_signed())?.stat()?;
            let own_ignored_signals = stat.sigignore & !Process::new(stat.ppid)?.stat()?.sigignore;
            let is_background_job = own_ignored_signals & 1 << (Signal::INT.as_raw() - 1) != 0;
            let is_command = !is_background_job && stat.flags & StatFlags::PF_FORKNOEXEC.bits() == 0;
            Ok(ChildRole { is_command, is_in_foreground: stat.tpgid == stat.pgrp, parent_id: stat.ppid })
        })
        .await
    }

    async fn get_program_name(&self, thread_id: u32) -> String {
        query_proc(move || Ok(Process::new(thread_id.cast_signed())?.stat()?.comm)).await
    }

    async fn may_be_renaming(&self, thread_id: u32) -> bool {
        if !cfg!(any(target_arch = "x86_64", target_arch = "aarch64")) {
            return true;
        }
        let is_other_call = query_proc(move || {
            let program_name = Process::new(thread_id.cast_signed())?.stat()?.comm;
            // A worker of io_uring is in no system call of its own.
            if program_name == "mv" || program_name.starts_with("iou-wrk") {
                return Ok(false);
            }
            Ok(read_call_number(thread_id)?.is_some_and(|number| !RENAME_CALLS.contains(&number)))
        });
        !is_other_call.await
    }

    async fn is_replacing_descriptor(&self, thread_id: u32) -> bool {
        query_proc(move || Ok(read_call_number(thread_id)?.is_some_and(|number| DUP_CALLS.contains(&number)))).await
    }

    async fn list_argument_names(&self, process: ProcessKey) -> Vec<String> {
        let arguments: Vec<String> = query_proc(move || Process::new(process.process_id)?.cmdline()).await;
        arguments.iter().map(|argument| argument.rsplit('/').next().unwrap_or_default().to_owned()).collect()
    }

    async fn has_loaded_library(&self, process: ProcessKey, library_name: &str) -> bool {
        let (maps_path, pattern) = (format!("/proc/{}/maps", process.process_id), format!("/{library_name}"));
        query_proc(move || Ok(String::from_utf8_lossy(&std::fs::read(maps_path)?).contains(&pattern))).await
    }

    async fn list_source_files(&self, process: ProcessKey, name: &str, mount_point: &Path) -> Vec<SourceFile> {
        let (name, mount_point) = (name.to_owned(), mount_point.to_owned());
        query_proc(move || list_source_files(process.process_id, &name, &mount_point)).await
    }

    async fn has_ended(&self, process: ProcessKey) -> bool {
        query_proc(move || Ok(!Self.is_running(process))).await
    }

    fn is_running(&self, process: ProcessKey) -> bool {
        Process::new(process.process_id)
            .and_then(|process| process.stat())
            .is_ok_and(|stat| stat.starttime == process.start_time)
    }

    fn get_last_process_id(&self) -> Option<u32> {
        read_last_process_id()
    }

    async fn has_descriptor(&self, process_id: i32, target: DescriptorTarget) -> bool {
        target.find_in_process(process_id).await
    }

    async fn has_inherited_descriptor(&self, last_process_id: u32, target: DescriptorTarget) -> bool {
        target.find_in_later_processes(last_process_id).await
    }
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
