//! A command with every process that it starts.
//!
//! A process group would take the terminal from an editor, and a shell with job control leaves its group. So this
//! process adopts the command's orphans instead, which keeps them all its descendants.

use std::collections::BTreeMap;
use std::io;
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, ExitStatus};
use std::time::Duration;

use rustix::io::Errno;
use rustix::process::{Pid, Signal, WaitOptions, kill_process, wait};
use tokio::signal::unix::{self, SignalKind};
use tokio::time::timeout;

use crate::termination::TERMINATION_TIMEOUT;

/// A process can fork between the listing and the signal, so SIGKILL is repeated.
const KILL_INTERVAL: Duration = Duration::from_millis(50);

/// A command and its descendants. It reaps every child of this process, which therefore must start no other.
pub struct ProcessTree {
    command_id: Pid,
    command_status: Option<ExitStatus>,
    child_signals: unix::Signal,
}

impl ProcessTree {
    /// Starts `command`.
    pub fn spawn(mut command: Command) -> io::Result<Self> {
        #[cfg(target_os = "linux")]
        rustix::process::set_child_subreaper(Some(rustix::process::getpid()))?;
        let child_signals = unix::signal(SignalKind::child())?;
        Ok(Self { command_id: Pid::from_child(&command.spawn()?), command_status: None, child_signals })
    }

    /// Waits for the exit of the command itself.
    pub async fn wait_for_command(&mut self) -> io::Result<ExitStatus> {
        loop {
            self.reap_children()?;
            if let Some(status) = self.command_status {
                return Ok(status);
            }
            self.child_signals.recv().await;
        }
    }

    /// Sends `signal` to every process, parents first, so that no shell starts its next command.
    pub fn send_signal(&self, signal: Signal) {
        let mut children = list_children_by_parent();
        let mut unvisited = children.remove(&rustix::process::getpid().as_raw_pid()).unwrap_or_default();
        if self.command_status.is_none() && !unvisited.contains(&self.command_id) {
            unvisited.push(self.command_id);
        }
        while let Some(process_id) = unvisited.pop() {
            // The process has exited, or belongs to another user.
            kill_process(process_id, signal).ok();
            unvisited.extend(children.remove(&process_id.as_raw_pid()).unwrap_or_default());
        }
    }

    /// Stops every process with SIGTERM, or else with SIGKILL, and waits until none is left.
    pub async fn terminate(&mut self) -> io::Result<()> {
        self.send_signal(Signal::TERM);
        let mut exit_timeout = TERMINATION_TIMEOUT;
        loop {
            if let Ok(result) = timeout(exit_timeout, self.wait_until_empty()).await {
                return result;
            }
            self.send_signal(Signal::KILL);
            exit_timeout = KILL_INTERVAL;
        }
    }

    async fn wait_until_empty(&mut self) -> io::Result<()> {
        while self.reap_children()? {
            self.child_signals.recv().await;
        }
        Ok(())
    }

    /// Returns whether a child still runs.
    fn reap_children(&mut self) -> io::Result<bool> {
        loop {
            match wait(WaitOptions::NOHANG) {
                Ok(Some((process_id, status))) if process_id == self.command_id => {
                    self.command_status.get_or_insert(ExitStatus::from_raw(status.as_raw()));
                }
                Ok(Some(_)) => {}
                Ok(None) => return Ok(true),
                Err(Errno::CHILD) => return Ok(false),
                Err(error) => return Err(error.into()),
            }
        }
    }
}

fn list_children_by_parent() -> BTreeMap<i32, Vec<Pid>> {
    let mut children = BTreeMap::<_, Vec<_>>::new();
    #[cfg(target_os = "linux")]
    for status in procfs::process::all_processes().into_iter().flatten().flat_map(|process| process?.stat()) {
        children.entry(status.ppid).or_default().extend(Pid::from_raw(status.pid));
    }
    children
}
