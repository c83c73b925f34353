//! A user with their own home directory and default peer.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::process::{Output, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use meshdrive_testbed::{Fleet, FleetSpec, retry_until_ok};
use serde_json::Value;
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout, Command};

pub const BINARY: &str = env!("CARGO_BIN_EXE_meshdrive");
/// Reached only when a test fails.
pub const WAIT_TIMEOUT: Duration = Duration::from_secs(120);

/// Starts 4 servers and 2 laptops. Returns a user of each laptop: the members `user-0` and `user-1`, at two sites.
pub async fn launch_drive() -> Result<(Fleet, User, User)> {
    let fleet = Fleet::launch(BINARY, FleetSpec::new(2, 4, 2)).await?;
    let [first, second] = [4, 5].map(|index| User::create(Some(fleet.peers[index].data_directory.clone())));
    Ok((fleet, first?, second?))
}

pub struct User {
    home_directory: TempDir,
    data_directory: Option<PathBuf>,
}

/// A command that runs in the background, and is killed when dropped.
pub struct BackgroundCommand {
    pub child: Child,
    lines: Lines<BufReader<ChildStdout>>,
}

impl User {
    pub fn create(data_directory: Option<PathBuf>) -> Result<Self> {
        Ok(Self { home_directory: tempfile::tempdir()?, data_directory })
    }

    pub fn get_path(&self, relative_path: &str) -> PathBuf {
        self.home_directory.path().join(relative_path)
    }

    fn build_command(&self, script: &str) -> Result<Command> {
        let binary_directory = Path::new(BINARY).parent().context("the binary has no directory")?;
        let mut command = Command::new("/bin/sh");
        command.args(["-ec", script]).current_dir(&self.home_directory).stdin(Stdio::null()).kill_on_drop(true);
        command.env_clear().env("HOME", self.home_directory.path());
        command.env(
            "PATH",
            std::env::join_paths([binary_directory.as_os_str(), OsStr::new("/usr/bin"), OsStr::new("/bin")])?,
        );
        command.envs(self.data_directory.iter().map(|directory| ("MESHDRIVE_DATA_DIR", directory)));
        Ok(command)
    }

    async fn run_expecting(&self, script: &str, expected_code: i32) -> Result<Output> {
        let output = self.build_command(script)?.output().await?;
        ensure!(output.status.code() == Some(expected_code), "`{script}` should exit with {expected_code}: {output:?}");
        Ok(output)
    }

    /// Runs a shell script in the home directory, and returns its standard output.
    pub async fn run_script(&self, script: &str) -> Result<String> {
        Ok(String::from_utf8(self.run_expecting(script, 0).await?.stdout)?)
    }

    /// Runs a script that must exit with `expected_code`, and returns its standard error.
    pub async fn run_failing_script(&self, script: &str, expected_code: i32) -> Result<String> {
        Ok(String::from_utf8(self.run_expecting(script, expected_code).await?.stderr)?)
    }

    /// Runs a script that prints JSON objects, and returns the field `name` of each.
    pub async fn collect_field(&self, script: &str, name: &str) -> Result<Vec<Value>> {
        let output = self.run_script(script).await?;
        output.lines().map(|line| Ok(serde_json::from_str::<Value>(line)?[name].take())).collect()
    }

    pub async fn retry_script(&self, script: &str) -> Result<String> {
        retry_until_ok(WAIT_TIMEOUT, || self.run_script(script)).await
    }

    pub fn spawn_command(&self, command: &str) -> Result<BackgroundCommand> {
        let mut command = self.build_command(&format!("exec {command}"))?;
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
        let lines = BufReader::new(child.stdout.take().context("stdout is not piped")?).lines();
        Ok(BackgroundCommand { child, lines })
    }
}

impl BackgroundCommand {
    /// Returns the output up to and including the first line that contains `marker`.
    pub async fn read_until(&mut self, marker: &str) -> Result<String> {
        let mut output = String::new();
        while !output.contains(marker) {
            let line = tokio::time::timeout(WAIT_TIMEOUT, self.lines.next_line()).await??;
            output += &(line.with_context(|| format!("the output ended before {marker:?}: {output}"))? + "\n");
        }
        Ok(output)
    }

    pub async fn wait_for_exit_code(&mut self) -> Result<Option<i32>> {
        Ok(tokio::time::timeout(WAIT_TIMEOUT, self.child.wait()).await??.code())
    }
}

#[track_caller]
pub fn assert_contains(text: &str, expected_parts: &[&str]) {
    for part in expected_parts {
        assert!(text.contains(part), "{part:?} is missing from: {text}");
    }
}
