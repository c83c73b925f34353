//! `setup`, `start` and `stop`: the peer and the synchronized directories of a laptop, in the background.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf, absolute};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use clap::Args;
use meshdrive_client::HttpDrive;
use meshdrive_core::interface::{Administration, SyncStatus};
use meshdrive_core::path::DrivePath;
use meshdrive_platform::{
    SocketPath, add_login_command, create_private_directory, open_directory_lock, remove_login_command, spawn_detached,
};
use serde_json::json;
use tokio::io::AsyncWriteExt;

use super::enrolment::{JoinArguments, enrol_peer, print_site_hint};
use crate::arguments::{GlobalOptions, parse_drive_path};
use crate::background_settings::{DirectorySettings, SETTINGS_FILE, Settings};
use crate::failure::create_usage_error;
use crate::locations::get_user_directory;
use crate::supervisor::{describe_invalid_directories, run_supervisor};
use crate::sync::registry::check_disjoint_roots;
use crate::sync::root_arguments::resolve_local_root;
use crate::terminal::print_diagnostic;
use crate::transfer::exclusions::parse_exclusion;

const LOG_FILE: &str = "meshdrive.log";
const START_TIMEOUT: Duration = Duration::from_secs(60);
const START_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Args)]
pub struct SetupArguments {
    #[command(flatten)]
    join: JoinArguments,
    /// The local directory to synchronize
    local: PathBuf,
    /// The directory on the drive
    #[arg(value_parser = parse_drive_path)]
    path: DrivePath,
    /// Do not synchronize this subdirectory or file of LOCAL
    #[arg(long, value_name = "SUBDIRECTORY", value_parser = parse_exclusion)]
    exclude: Vec<DrivePath>,
}

#[derive(Args)]
pub struct StartArguments {
    /// Stay in the foreground, and log to standard error
    #[arg(long)]
    foreground: bool,
}

#[derive(Args)]
pub struct StopArguments {
    /// Do not start at login any more
    #[arg(long)]
    disable: bool,
}

pub async fn set_up_laptop(
    SetupArguments { join, local, path, exclude }: SetupArguments,
    options: &GlobalOptions,
) -> Result<()> {
    let (directory, local) = (create_background_directory()?, absolute(local)?);
    let data_directory = absolute(options.selection.get_data_directory()?)?;
    let exclude = exclude.iter().map(DrivePath::to_string).collect();
    let entry = DirectorySettings { local: local.clone(), path: path.to_string(), exclude };
    let settings = add_directory(&directory, data_directory, entry)?;
    fs::create_dir_all(&local).with_context(|| format!("cannot create the directory {}", local.display()))?;
    let was_running = stop_supervisor(&directory).await?;
    let joined = match enrol_peer(join, options).await {
        Err(error) if was_running => return start_supervisor(&directory).await.and(Err(error)),
        joined => joined?,
    };
    let text = format!(
        "Joined {} as {}. {} is synchronized with /{path}, now and after each login.",
        joined.drive,
        joined.name,
        local.display()
    );
    settings.write_file(&directory)?;
    start_supervisor(&directory).await?;
    add_login_command(&std::env::current_exe()?, "start").context("meshdrive runs, but cannot start at login")?;
    options.get_output_format().print_result(&joined, text)?;
    print_site_hint(&joined, options.get_output_format())?;
    check_directories(&directory, &settings)
}

/// Returns the settings in `directory` with `entry`. It never ends or redirects a pair that an earlier `setup` has made.
fn add_directory(directory: &Path, data_directory: PathBuf, mut entry: DirectorySettings) -> Result<Settings> {
    let roots = entry.resolve_roots(&data_directory)?;
    let Some(old_settings) = Settings::read_file(directory)? else {
        return Ok(Settings { data_directory, directories: vec![entry] });
    };
    let settings_path = directory.join(SETTINGS_FILE).display().to_string();
    let has_old_peer = old_settings.data_directory.join("config.toml").exists();
    if has_old_peer && resolve_local_root(&old_settings.data_directory)? != resolve_local_root(&data_directory)? {
        bail!(create_usage_error(format!(
            "the peer in {} is set up already, and only one can run in the background; use `join`, `serve` and `sync` with --data-dir for another, or run `meshdrive stop` and delete {settings_path}",
            old_settings.data_directory.display()
        )));
    }
    let mut directories = Vec::new();
    for old_entry in old_settings.directories {
        match old_entry.resolve_roots(&data_directory) {
            Ok(old_roots) if (&old_roots.local, old_roots.remote.fold()) == (&roots.local, roots.remote.fold()) => {
                entry.exclude =
                    BTreeSet::from_iter(entry.exclude.into_iter().chain(old_entry.exclude)).into_iter().collect();
                continue;
            }
            Ok(old_roots) => check_disjoint_roots(&roots, &old_roots)
                .with_context(|| format!("{settings_path} has another directory"))?,
            Err(_) => {}
        }
        // The directories of a deleted peer may belong to another drive.
        if has_old_peer {
            directories.push(old_entry);
        } else {
            print_diagnostic(format!(
                "note: {} belonged to a deleted peer, and needs a new `setup`",
                old_entry.local.display()
            ));
        }
    }
    directories.push(entry);
    Ok(Settings { data_directory, directories })
}

/// Fails with the reason for each directory of `settings` that cannot be synchronized.
fn check_directories(directory: &Path, settings: &Settings) -> Result<()> {
    let describe_report = |report: SyncStatus| {
        format!("{} is not synchronized: {}", report.local_path, report.paused.unwrap_or_default())
    };
    let details = Vec::from_iter(describe_invalid_directories(directory, settings).into_iter().map(describe_report));
    if details.is_empty() { Ok(()) } else { Err(create_usage_error(details.join("; "))) }
}

pub async fn start_processes(StartArguments { foreground }: StartArguments, options: &GlobalOptions) -> Result<()> {
    let directory = create_background_directory()?;
    if foreground {
        return run_supervisor(&directory, &require_settings(&directory)?).await;
    }
    start_supervisor(&directory).await?;
    let text = format!("meshdrive runs in the background. Its log is {}.", directory.join(LOG_FILE).display());
    options.get_output_format().print_result(&json!({"running": true}), text)?;
    check_directories(&directory, &require_settings(&directory)?)
}

pub async fn stop_processes(StopArguments { disable }: StopArguments, options: &GlobalOptions) -> Result<()> {
    stop_supervisor(&create_background_directory()?).await?;
    if disable
        && let Err(error) = remove_login_command()
        && error.kind() != io::ErrorKind::NotFound
    {
        return Err(error).context("cannot remove the login command");
    }
    Ok(options.get_output_format().print_result(&json!({"running": false}), "meshdrive is stopped.")?)
}

fn create_background_directory() -> Result<PathBuf> {
    let directory = get_user_directory()?.join("background");
    create_private_directory(&directory).with_context(|| format!("cannot create {}", directory.display()))?;
    Ok(directory)
}

fn require_settings(directory: &Path) -> Result<Settings> {
    Settings::read_file(directory)?.context("nothing is set up: run `meshdrive setup` first")
}

/// Starts the supervisor unless it runs, and waits until its peer answers, which needs no network.
async fn start_supervisor(directory: &Path) -> Result<()> {
    let peer = HttpDrive::from_data_directory(&require_settings(directory)?.data_directory)?;
    let log_path = directory.join(LOG_FILE);
    if SocketPath::resolve(directory)?.connect().await.is_err() {
        fs::rename(&log_path, log_path.with_added_extension("old")).ok();
        let log = File::options().append(true).create(true).open(&log_path)?;
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["start", "--foreground"]).current_dir(directory);
        spawn_detached(command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log))?;
    }
    let wait_for_peer = async {
        while peer.get_status().await.is_err() {
            tokio::time::sleep(START_POLL_INTERVAL).await;
        }
    };
    if tokio::time::timeout(START_TIMEOUT, wait_for_peer).await.is_err() {
        let log = fs::read_to_string(&log_path).unwrap_or_default();
        let cause =
            log.lines().rev().find_map(|line| line.strip_prefix("error: ")).unwrap_or("it may still be starting");
        bail!("the peer does not answer: {cause}; see {}", log_path.display());
    }
    Ok(())
}

/// Waits until every process has exited, and returns whether the supervisor was running.
async fn stop_supervisor(directory: &Path) -> Result<bool> {
    let Ok(mut connection) = SocketPath::resolve(directory)?.connect().await else { return Ok(false) };
    connection.write_u8(0).await?;
    let lock = open_directory_lock(directory)?;
    tokio::task::spawn_blocking(move || lock.lock()).await??;
    Ok(true)
}
