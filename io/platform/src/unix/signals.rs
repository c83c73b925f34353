//! Receiving and sending the signals that stop a process.

use std::io;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;

use futures::FutureExt;
use futures::future::select_all;
pub use rustix::process::Signal;
use rustix::process::{Pid, kill_process};
use tokio::process::Child;
use tokio::signal::unix::{self, SignalKind};

use crate::termination::wait_or_kill;

/// Handlers for the signals that stop a process. A signal that arrives between two waits is kept.
pub struct ShutdownSignals(Vec<(Signal, unix::Signal)>);

impl ShutdownSignals {
    /// Replaces the default action of SIGINT and SIGTERM for the rest of the process's life.
    pub fn install_handlers() -> io::Result<Self> {
        Self::from_signals([Signal::INT, Signal::TERM])
    }

    /// Also handles SIGHUP and SIGQUIT, unless they are ignored, as under `nohup`.
    pub fn install_terminal_handlers() -> io::Result<Self> {
        let terminal_signals = [Signal::HUP, Signal::QUIT].into_iter().filter(|&signal| !is_ignored(signal));
        Self::from_signals(terminal_signals.chain([Signal::INT, Signal::TERM]))
    }

    fn from_signals(signals: impl IntoIterator<Item = Signal>) -> io::Result<Self> {
        let install = |signal: Signal| Ok((signal, unix::signal(SignalKind::from_raw(signal.as_raw()))?));
        signals.into_iter().map(install).collect::<io::Result<_>>().map(Self)
    }

    /// Waits for the next signal and returns it.
    pub async fn receive_signal(&mut self) -> Signal {
        let waits = self.0.iter_mut().map(|(signal, handler)| Box::pin(handler.recv().map(|_| *signal)));
        select_all(waits).await.0
    }
}

#[cfg(target_os = "linux")]
fn is_ignored(signal: Signal) -> bool {
    let status = procfs::process::Process::myself().and_then(|process| process.status());
    status.is_ok_and(|status| status.sigign >> (signal.as_raw() - 1) & 1 == 1)
}

#[cfg(not(target_os = "linux"))]
fn is_ignored(_signal: Signal) -> bool {
    false
}

/// Sends a signal to a child process, unless it has exited.
fn signal_child(child: &Child, signal: Signal) -> io::Result<()> {
    match child.id().and_then(|id| Pid::from_raw(id.cast_signed())) {
        Some(process_id) => Ok(kill_process(process_id, signal)?),
        None => Ok(()),
    }
}

/// Returns the number of the signal that ended a process, if one did.
pub fn get_exit_signal(status: ExitStatus) -> Option<i32> {
    status.signal()
}

/// Stops a child process and waits for its exit.
pub async fn terminate_child(child: &mut Child) -> io::Result<()> {
    signal_child(child, Signal::TERM)?;
    wait_or_kill(child).await
}
