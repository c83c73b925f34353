//! Console control events, under the names of the corresponding Unix signals.

use std::io;
use std::process::ExitStatus;

use tokio::process::Child;
use tokio::signal::windows::{CtrlBreak, CtrlC, CtrlClose, ctrl_break, ctrl_c, ctrl_close};

use crate::termination::wait_or_kill;

/// The Unix signal that corresponds to a console event.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Signal(i32);

impl Signal {
    /// The console was closed.
    pub const HUP: Self = Self(1);
    /// Ctrl-C.
    pub const INT: Self = Self(2);
    /// Ctrl-Break.
    pub const QUIT: Self = Self(3);
    /// The reader of a pipe has exited.
    pub const PIPE: Self = Self(13);

    /// Returns the signal's number on Unix.
    pub fn as_raw(self) -> i32 {
        self.0
    }
}

/// Handlers for the console events that stop a process.
pub struct ShutdownSignals(CtrlC, CtrlBreak, CtrlClose);

impl ShutdownSignals {
    /// Replaces the default action of the events for the rest of the process's life.
    pub fn install_handlers() -> io::Result<Self> {
        Ok(Self(ctrl_c()?, ctrl_break()?, ctrl_close()?))
    }

    /// Equals [`Self::install_handlers`], since every event comes from the console.
    pub fn install_terminal_handlers() -> io::Result<Self> {
        Self::install_handlers()
    }

    /// Waits for the next event.
    pub async fn receive_signal(&mut self) -> Signal {
        tokio::select! {
            _ = self.0.recv() => Signal::INT,
            _ = self.1.recv() => Signal::QUIT,
            _ = self.2.recv() => Signal::HUP,
        }
    }
}

/// Returns `None`, because every process has an exit code.
pub fn get_exit_signal(_status: ExitStatus) -> Option<i32> {
    None
}

/// Closes the standard input of `child`, which must take that as the request to stop, and waits for its exit.
pub async fn terminate_child(child: &mut Child) -> io::Result<()> {
    drop(child.stdin.take());
    wait_or_kill(child).await
}
