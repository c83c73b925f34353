//! Receiving and sending the signals that stop a process.

use std::io;

use rustix::process::{Pid, Signal, kill_process};
use tokio::process::Child;
use tokio::signal::unix::{self, SignalKind};

/// Handlers for SIGINT and SIGTERM. A signal that arrives between two waits is kept.
pub struct ShutdownSignals {
    interrupt: unix::Signal,
    terminate: unix::Signal,
}

impl ShutdownSignals {
    /// Replaces the default action of both signals for the rest of the process's life.
    pub fn install_handlers() -> io::Result<Self> {
        Ok(Self {
            interrupt: unix::signal(SignalKind::interrupt())?,
            terminate: unix::signal(SignalKind::terminate())?,
        })
    }

    /// Waits for the next signal and returns it.
    pub async fn receive_signal(&mut self) -> Signal {
        tokio::select! {
            _ = self.interrupt.recv() => Signal::INT,
            _ = self.terminate.recv() => Signal::TERM,
        }
    }
}

/// Sends a signal to a child process, unless it has exited.
pub fn signal_child(child: &Child, signal: Signal) -> io::Result<()> {
    match child.id().and_then(|id| Pid::from_raw(id.cast_signed())) {
        Some(process_id) => Ok(kill_process(process_id, signal)?),
        None => Ok(()),
    }
}

/// How long a child may take to exit after SIGTERM before it gets SIGKILL.
const TERMINATION_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(10);

/// Stops a child process and waits for its exit.
pub async fn terminate_child(child: &mut Child) -> io::Result<()> {
    signal_child(child, Signal::TERM)?;
    match tokio::time::timeout(TERMINATION_TIMEOUT, child.wait()).await {
        Ok(status) => status.map(drop),
        Err(_) => child.kill().await,
    }
}
