//! One `meshdrive mount` process, with its own store of unsaved edits.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use meshdrive_testbed::fleet::run_command;
use meshdrive_testbed::{Fleet, Peer};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use crate::record::Operation;

/// How long a program may outlast its duration. One edit makes several calls, and each may be retried for 40 s.
const PROGRAM_EXIT_TIMEOUT: Duration = Duration::from_secs(300);

pub struct Mount<'a> {
    pub peer: &'a Peer,
    pub mount_point: PathBuf,
    /// Holds the mount point, the log, the programs' records and the unsaved edits.
    directory: PathBuf,
    process: Child,
}

impl<'a> Mount<'a> {
    pub async fn start(fleet: &Fleet, peer: &'a Peer) -> Result<Self> {
        let directory = std::path::absolute(fleet.directory.join("mounts").join(&peer.spec.name))?;
        let (mount_point, log_path) = (directory.join("drive"), directory.join("mount.log"));
        fs::create_dir_all(&directory)?;
        let mut command = Command::new(&fleet.binary);
        command.arg("mount").arg(&mount_point).arg("--data-dir").arg(&peer.data_directory);
        command.env("XDG_DATA_HOME", &directory).stdout(Stdio::piped()).stderr(File::create(&log_path)?);
        let mut mount = Self { peer, mount_point, directory, process: command.kill_on_drop(true).spawn()? };
        let output = mount.process.stdout.as_mut().context("the mount has no standard output")?;
        let first_line = BufReader::new(output).lines().next_line().await?;
        first_line.with_context(|| format!("the mount exited; see {}", log_path.display()))?;
        Ok(mount)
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

    /// Exports each unsaved edit through `peer`, since the mount's own peer may be gone for good.
    pub fn export_unsaved_edits(&self, fleet: &Fleet, peer: &Peer) -> Result<Vec<Vec<u8>>> {
        let run_unsaved = |arguments: &[&str]| {
            let mut command = std::process::Command::new(&fleet.binary);
            command.arg("unsaved").args(arguments).arg("--data-dir").arg(&peer.data_directory);
            run_command(command.env("XDG_DATA_HOME", &self.directory))
        };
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
        let _ = std::process::Command::new("fusermount3").arg("-uz").arg(&self.mount_point).status();
    }
}
