//! The background process that keeps a laptop's peer and its synchronized directories running.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use meshdrive_core::path::DrivePath;
use meshdrive_platform::{LocalListener, ShutdownSignals, open_directory_lock, terminate_child};
use serde::{Deserialize, Serialize};
use tokio::process::{Child, Command};

use crate::terminal::print_diagnostic;

const SETTINGS_FILE: &str = "settings.toml";
const RESTART_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    pub data_directory: PathBuf,
    #[serde(default, rename = "directory")]
    pub directories: Vec<DirectorySettings>,
}

/// The arguments of one `sync`.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DirectorySettings {
    pub local: PathBuf,
    pub path: DrivePath,
    #[serde(default)]
    pub exclude: Vec<DrivePath>,
}

impl Settings {
    /// Returns `None` before the first `setup`.
    pub fn read_file(directory: &Path) -> Result<Option<Self>> {
        let path = directory.join(SETTINGS_FILE);
        let read_settings = || anyhow::Ok(toml::from_str(&fs::read_to_string(&path)?)?);
        path.try_exists()?.then(read_settings).transpose().with_context(|| format!("cannot read {}", path.display()))
    }

    pub fn write_file(&self, directory: &Path) -> Result<()> {
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        file.write_all(toml::to_string(self)?.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(directory.join(SETTINGS_FILE))?;
        Ok(())
    }

    /// Each process stops when its standard input closes, so none outlives a supervisor that is killed.
    fn build_commands(&self) -> Result<Vec<Command>> {
        let program = std::env::current_exe()?;
        let build_command = |name| {
            let mut command = Command::new(&program);
            command.args([name, "--stop-on-stdin-close", "--data-dir"]).arg(&self.data_directory).stdin(Stdio::piped());
            command
        };
        let sync_commands = self.directories.iter().map(|DirectorySettings { local, path, exclude }| {
            let mut command = build_command("sync");
            command.args(exclude.iter().map(|path| format!("--exclude={path}"))).arg(local).arg(format!("/{path}"));
            command
        });
        Ok(sync_commands.chain([build_command("serve")]).collect())
    }
}

/// Runs the processes of `settings` until a signal, or until a client of the socket in `directory` sends a byte.
pub async fn run_supervisor(directory: &Path, settings: &Settings) -> Result<()> {
    let lock = open_directory_lock(directory)?;
    ensure!(lock.try_lock().is_ok(), "meshdrive is already running in the background");
    let (mut signals, mut listener) = (ShutdownSignals::install_handlers()?, LocalListener::bind(directory)?);
    let mut commands = settings.build_commands()?;
    let mut children = commands.iter_mut().map(Command::spawn).collect::<Result<Vec<_>, _>>()?;
    tokio::select! {
        _ = signals.receive_signal() => {}
        result = receive_stop_request(&mut listener) => result?,
        result = restart_children(&mut commands, &mut children) => result?,
    }
    // The peer stops last, so that the others can release their leases.
    let (peer, others) = children.split_last_mut().expect("the last command is the peer");
    try_join_all(others.iter_mut().map(terminate_child)).await?;
    Ok(terminate_child(peer).await?)
}

async fn receive_stop_request(listener: &mut LocalListener) -> Result<()> {
    while tokio::io::AsyncReadExt::read_u8(&mut listener.accept().await?).await.is_err() {}
    Ok(())
}

async fn restart_children(commands: &mut [Command], children: &mut [Child]) -> Result<()> {
    loop {
        tokio::time::sleep(RESTART_INTERVAL).await;
        for (command, child) in commands.iter_mut().zip(&mut *children) {
            let Some(status) = child.try_wait()? else { continue };
            print_diagnostic(format!("restarting {:?} ({status})", command.as_std()));
            match command.spawn() {
                Ok(new_child) => *child = new_child,
                Err(error) => print_diagnostic(format!("warning: cannot restart it: {error}")),
            }
        }
    }
}
