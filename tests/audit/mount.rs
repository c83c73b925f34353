//! One `meshdrive mount` process, with its own store of unsaved edits.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use meshdrive_testbed::fleet::run_command;
use meshdrive_testbed::{Fleet, Peer, retry_until_ok};
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use crate::record::Operation;

/// How long a program may outlast its duration. One edit makes several calls, and each may be retried for 40 s.
const PROGRAM_EXIT_TIMEOUT: Duration = Duration::from_secs(300);

/// A mount starts only while its peer runs, and the peer may have a fault of its own.
const RESTART_TIMEOUT: Duration = Duration::from_secs(120);

pub struct Mount<'a> {
    pub peer: &'a Peer,
    pub mount_point: PathBuf,
    /// Holds the mount point, the log, the programs' records and the unsaved edits.
    pub directory: PathBuf,
    process: Child,
}

impl<'a> Mount<'a> {
    pub async fn start(fleet: &Fleet, peer: &'a Peer) -> Result<Self> {
        let directory = std::path::absolute(fleet.directory.join("mounts").join(&peer.spec.name))?;
        let mount_point = directory.join("drive");
        fs::create_dir_all(&directory)?;
        let process = spawn_process(fleet, peer, &directory, &mount_point).await?;
        Ok(Self { peer, mount_point, directory, process })
    }

    /// Sends SIGKILL, and mounts the drive on the same directory again.
    pub async fn restart_process(&mut self, fleet: &Fleet) -> Result<()> {
        self.process.kill().await?;
        self.detach_mount_point();
        let spawn = || spawn_process(fleet, self.peer, &self.directory, &self.mount_point);
        self.process = retry_until_ok(RESTART_TIMEOUT, spawn).await?;
        Ok(())
    }

    /// Sends SIGSTOP, and SIGCONT after `duration`.
    pub async fn pause_process(&self, duration: Duration) -> Result<()> {
        let pid = self.process.id().and_then(|id| Pid::from_raw(id.cast_signed())).context("the mount has exited")?;
        kill_process(pid, Signal::STOP)?;
        tokio::time::sleep(duration).await;
        Ok(kill_process(pid, Signal::CONT)?)
    }

    fn detach_mount_point(&self) {
        let _ = std::process::Command::new("fusermount3").arg("-uz").arg(&self.mount_point).status();
    }

    /// Runs a program in its own process, since the mount tells programs apart by process.
    pub async fn run_program(&self, directory: &str, duration: Duration) -> Result<Vec<Operation>> {
        let record_path = self.directory.join(directory).with_extension("jsonl");
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["program", &self.peer.spec.name]).arg(&self.mount_point).arg(directory);
        command.arg(humantime::format_duration(duration).to_string()).stdout(File::create(&record_path)?);
        let exit = tokio::time::timeout(duration + PROGRAM_EXIT_TIMEOUT, command.kill_on_drop(true).status()).await;
        let status = exit.with_context(|| format!("the program of {} hangs", record_path.display()))??;
        ensure!(status.success(), "the program of {} failed: {status}", record_path.display());
        fs::read_to_string(record_path)?.lines().map(|line| Ok(serde_json::from_str(line)?)).collect()
    }

    /// Runs `meshdrive unsaved` through `peer`, since the mount's own peer may be gone for good.
    pub fn run_unsaved(&self, fleet: &Fleet, peer: &Peer, arguments: &[&str]) -> Result<String> {
        let mut command = std::process::Command::new(&fleet.binary);
        command.arg("unsaved").args(arguments).arg("--data-dir").arg(&peer.data_directory);
        run_command(command.env("XDG_DATA_HOME", &self.directory))
    }

    pub fn export_unsaved_edits(&self, fleet: &Fleet, peer: &Peer) -> Result<Vec<Vec<u8>>> {
        let run_unsaved = |arguments: &[&str]| self.run_unsaved(fleet, peer, arguments);
        let export_edit = |line| {
            let edit: serde_json::Value = serde_json::from_str(line)?;
            Ok(run_unsaved(&["export", edit["id"].as_str().context("an unsaved edit has no ID")?, "-"])?.into_bytes())
        };
        run_unsaved(&["--json"])?.lines().map(export_edit).collect()
    }

    pub fn ensure_not_crashed(&mut self) -> Result<()> {
        let status = self.process.try_wait()?;
        ensure!(status.is_none(), "the mount of {} exited by itself: {status:?}", self.peer.spec.name);
        Ok(())
    }
}

impl Drop for Mount<'_> {
    fn drop(&mut self) {
        self.detach_mount_point();
    }
}

/// Runs `meshdrive mount`, and waits until the drive is mounted.
async fn spawn_process(fleet: &Fleet, peer: &Peer, directory: &Path, mount_point: &Path) -> Result<Child> {
    let log_path = directory.join("mount.log");
    let mut command = Command::new(&fleet.binary);
    command.arg("mount").arg(mount_point).arg("--data-dir").arg(&peer.data_directory);
    command.env("XDG_DATA_HOME", directory).stderr(File::options().create(true).append(true).open(&log_path)?);
    let mut process = command.stdout(Stdio::piped()).kill_on_drop(true).spawn()?;
    let output = process.stdout.as_mut().context("the mount has no standard output")?;
    let first_line = BufReader::new(output).lines().next_line().await?;
    first_line.with_context(|| format!("the mount exited; see {}", log_path.display()))?;
    Ok(process)
}
