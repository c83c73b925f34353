//! The background process that keeps a laptop's peer and its synchronized directories running.

use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use meshdrive_client::HttpDrive;
use meshdrive_core::interface::{Administration, SyncStatus};
use meshdrive_platform::{LocalListener, ShutdownSignals, open_directory_lock, terminate_child};
use tokio::process::{Child, Command};

use crate::arguments::parse_drive_path;
use crate::background_settings::{DirectorySettings, SETTINGS_FILE, Settings};
use crate::terminal::print_diagnostic;

const RESTART_INTERVAL: Duration = Duration::from_secs(5);
const REPORT_INTERVAL: Duration = Duration::from_secs(1);

/// Each process stops when its standard input closes, so none outlives a supervisor that is killed.
fn build_command(name: &str, settings: &Settings) -> Result<Command> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args([name, "--stop-on-stdin-close", "--data-dir"]).arg(&settings.data_directory).stdin(Stdio::piped());
    Ok(command)
}

fn build_sync_command(directory: &DirectorySettings, settings: &Settings) -> Result<Command> {
    let mut command = build_command("sync", settings)?;
    command.args(directory.exclude.iter().map(|path| format!("--exclude={path}")));
    command.arg(directory.expand_local_path()?).arg(format!("/{}", parse_drive_path(&directory.path)?));
    Ok(command)
}

/// Returns a status for each entry of `settings` that cannot be synchronized. `directory` has their file.
pub fn describe_invalid_directories(directory: &Path, settings: &Settings) -> Vec<SyncStatus> {
    let describe_entry = |(index, (entry, result)): (usize, (&DirectorySettings, Result<()>))| {
        let (error, settings_path) = (result.err()?, directory.join(SETTINGS_FILE));
        Some(SyncStatus {
            id: format!("settings-{index}"),
            local_path: entry.local.display().to_string(),
            path: parse_drive_path(&entry.path).unwrap_or_default(),
            paused: Some(format!(
                "{error:#}. Correct directory {} in {}, and run `meshdrive stop` and `meshdrive start`",
                index + 1,
                settings_path.display()
            )),
            ..SyncStatus::default()
        })
    };
    settings.validate_directories().into_iter().enumerate().filter_map(describe_entry).collect()
}

/// Repeats `reports` without end, because the peer forgets them when it restarts.
async fn repeat_reports(data_directory: &Path, reports: &[SyncStatus]) {
    while !reports.is_empty() {
        if let Ok(peer) = HttpDrive::from_data_directory(data_directory) {
            futures::future::join_all(reports.iter().map(|report| peer.report_sync(report.clone()))).await;
        }
        tokio::time::sleep(REPORT_INTERVAL).await;
    }
    std::future::pending().await
}

/// Runs the processes of `settings` until a signal, or until a client of the socket in `directory` sends a byte.
pub async fn run_supervisor(directory: &Path, settings: &Settings) -> Result<()> {
    let lock = open_directory_lock(directory)?;
    ensure!(lock.try_lock().is_ok(), "meshdrive is already running in the background");
    let (mut signals, mut listener) = (ShutdownSignals::install_handlers()?, LocalListener::bind(directory)?);
    let reports = describe_invalid_directories(directory, settings);
    reports.iter().flat_map(|report| &report.paused).for_each(|reason| print_diagnostic(format!("warning: {reason}")));
    let valid_directories = settings.validate_directories().into_iter().filter(|(_, result)| result.is_ok());
    let sync_commands = valid_directories.map(|(directory, _)| build_sync_command(directory, settings));
    let mut commands = sync_commands.chain([build_command("serve", settings)]).collect::<Result<Vec<_>>>()?;
    let mut children = commands.iter_mut().map(Command::spawn).collect::<Result<Vec<_>, _>>()?;
    tokio::select! {
        _ = signals.receive_signal() => {}
        result = receive_stop_request(&mut listener) => result?,
        () = repeat_reports(&settings.data_directory, &reports) => {}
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
