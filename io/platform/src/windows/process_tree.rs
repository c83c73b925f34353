//! A command with every process that it starts. This process joins a job object first, so all its descendants do.

use std::io;
use std::os::windows::io::{AsRawHandle, HandleOrNull, OwnedHandle};
use std::process::{Command, ExitStatus};
use std::ptr::null_mut;
use std::time::Duration;

use tokio::process::Child;
use windows_sys::Win32::Foundation::ERROR_MORE_DATA;
use windows_sys::Win32::System::JobObjects::{
    AssignProcessToJobObject, CreateJobObjectW, JobObjectBasicProcessIdList, QueryInformationJobObject,
};
use windows_sys::Win32::System::Threading::{GetCurrentProcess, OpenProcess, PROCESS_TERMINATE, TerminateProcess};

use super::Signal;
use super::ffi::{check_result, get_error_code};

/// A process can start another between the listing and its termination, so both are repeated.
const KILL_INTERVAL: Duration = Duration::from_millis(50);

/// `JOBOBJECT_BASIC_PROCESS_ID_LIST` with a longer array.
#[derive(Default)]
#[repr(C)]
struct ProcessIdList {
    assigned_count: u32,
    listed_count: u32,
    process_ids: [usize; 32],
}

/// A command and its descendants. This process must start no other child.
pub struct ProcessTree {
    job: OwnedHandle,
    command: Child,
}

impl ProcessTree {
    /// Starts `command`.
    pub fn spawn(command: Command) -> io::Result<Self> {
        // SAFETY: both arguments are optional, and nothing else owns the handle.
        let job = unsafe { HandleOrNull::from_raw_handle(CreateJobObjectW(null_mut(), null_mut())) };
        let job = OwnedHandle::try_from(job).map_err(|_| io::Error::last_os_error())?;
        // SAFETY: both handles are open.
        check_result(unsafe { AssignProcessToJobObject(job.as_raw_handle(), GetCurrentProcess()) })?;
        Ok(Self { job, command: tokio::process::Command::from(command).spawn()? })
    }

    /// Waits for the exit of the command itself.
    pub async fn wait_for_command(&mut self) -> io::Result<ExitStatus> {
        self.command.wait().await
    }

    /// Has no effect, because the console has sent its event to each of its processes.
    pub fn send_signal(&self, _signal: Signal) {}

    /// Kills every process, and waits until none is left.
    pub async fn terminate(&mut self) -> io::Result<()> {
        loop {
            let process_ids = self.list_descendants()?;
            if process_ids.is_empty() {
                return Ok(());
            }
            process_ids.into_iter().for_each(kill_process);
            tokio::time::sleep(KILL_INTERVAL).await;
        }
    }

    /// Returns as many of the running descendants as fit in a [`ProcessIdList`].
    fn list_descendants(&self) -> io::Result<Vec<u32>> {
        let (job, mut list, size) =
            (self.job.as_raw_handle(), ProcessIdList::default(), size_of::<ProcessIdList>() as u32);
        // SAFETY: the handle is open, and `list` has the stated size and the layout of the class.
        let result = unsafe {
            QueryInformationJobObject(job, JobObjectBasicProcessIdList, (&raw mut list).cast(), size, null_mut())
        };
        check_result(result)
            .or_else(|error| if get_error_code(&error) == ERROR_MORE_DATA { Ok(()) } else { Err(error) })?;
        let process_ids = list.process_ids.iter().take(list.listed_count as usize).map(|&id| id as u32);
        Ok(process_ids.filter(|&id| id != std::process::id()).collect())
    }
}

/// Does nothing if the process has exited.
fn kill_process(process_id: u32) {
    // SAFETY: nothing else owns the handle, and it is open while it is used.
    unsafe {
        if let Ok(process) =
            OwnedHandle::try_from(HandleOrNull::from_raw_handle(OpenProcess(PROCESS_TERMINATE, 0, process_id)))
        {
            TerminateProcess(process.as_raw_handle(), 1);
        }
    }
}
