//! One `meshdrive serve` process of the local drive.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, Result};
use meshdrive_client::HttpDrive;
use tokio::process::{Child, Command};

use super::local_fleet::LocalPeer;

pub struct PeerProcess {
    pub peer: &'static LocalPeer,
    pub client: HttpDrive,
    pub child: Child,
    pub data_directory: PathBuf,
    log_path: PathBuf,
}

impl PeerProcess {
    /// Starts `peer`. It stops when this process ends, because its standard input then closes.
    pub fn spawn(cluster_directory: &Path, peer: &'static LocalPeer) -> Result<Self> {
        let data_directory = cluster_directory.join(peer.name);
        let log_path = data_directory.with_added_extension("log");
        let log = File::create(&log_path).with_context(|| format!("cannot create {}", log_path.display()))?;
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["serve", "--stop-on-stdin-close", "--data-dir"]).arg(&data_directory);
        command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(log);
        let child = command.spawn().with_context(|| format!("cannot start {}", peer.name))?;
        Ok(Self { peer, client: HttpDrive::from_data_directory(&data_directory)?, child, data_directory, log_path })
    }

    /// Describes the exit of the process, or returns `None` while it runs.
    pub fn describe_exit(&mut self) -> Option<String> {
        let status = self.child.try_wait().ok()??;
        let log = fs::read_to_string(&self.log_path).unwrap_or_default();
        let last_line = log.lines().next_back().unwrap_or_default();
        Some(format!("{} stopped ({status}); {} ends with: {last_line}", self.peer.name, self.log_path.display()))
    }
}
