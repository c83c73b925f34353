//! A process group that cannot outlive this process.

use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

/// The group's leader is a shell that waits for end-of-file on a pipe and then kills its own group. The kernel closes
/// the pipe however this process ends, SIGKILL included, so no peer is leaked.
#[derive(Debug)]
pub(super) struct ProcessGroup {
    leader: Child,
}

impl ProcessGroup {
    pub(super) fn new() -> io::Result<Self> {
        let mut command = Command::new("sh");
        // The kernel sends SIGHUP to an orphaned group that has a stopped member.
        command.args(["-c", "trap '' HUP; read -r line; kill -KILL 0"]).process_group(0);
        Ok(Self { leader: command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn()? })
    }

    pub(super) fn spawn(&self, command: &mut Command) -> io::Result<Child> {
        command.process_group(self.leader.id().cast_signed()).spawn()
    }
}

impl Drop for ProcessGroup {
    fn drop(&mut self) {
        // `wait` closes the leader's standard input first.
        let _ = self.leader.wait();
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;

    use super::*;

    #[test]
    fn closing_the_pipe_kills_every_member() {
        let group = ProcessGroup::new().unwrap();
        let mut member = group.spawn(Command::new("sleep").arg("600")).unwrap();
        drop(group);
        assert_eq!(member.wait().unwrap().signal(), Some(9));
    }
}
