//! `sync`.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use clap::Args;
use futures::future::OptionFuture;
use meshdrive_client::is_outage;
use meshdrive_core::interface::{Administration, DriveResult, Status};
use meshdrive_core::path::DrivePath;
use meshdrive_platform::ShutdownSignals;

use crate::arguments::parse_drive_path;
use crate::failure::{SilentExit, create_usage_error};
use crate::peer_selection::PeerLocation;
use crate::session::Session;
use crate::sync::engine::{Engine, SyncOptions};
use crate::sync::roots::Roots;
use crate::sync::store::{Answer, Store, compute_sync_id, get_state_directory, send_answer};
use crate::terminal::print_diagnostic;
use crate::transfer::batch::BatchOptions;
use crate::transfer::local_tree::list_drive_mount_points;
use crate::transfer::secrets::Secrets;

const PEER_POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Args)]
pub struct SyncArguments {
    /// The local directory
    local: PathBuf,
    /// The directory on the drive
    #[arg(value_parser = parse_drive_path)]
    path: DrivePath,
    /// Make one pass and exit, with code 3 if it met a conflict
    #[arg(long)]
    once: bool,
    /// Leave this subdirectory or file alone, on both sides; it is relative to LOCAL
    #[arg(long, value_name = "SUBDIRECTORY", value_parser = parse_exclusion)]
    exclude: Vec<DrivePath>,
    /// Save the mass deletion or overwrite that has paused the directory
    #[arg(long)]
    confirm: bool,
    /// End a pause by copying the missing or overwritten files again
    #[arg(long, conflicts_with = "confirm")]
    restore: bool,
    /// Stop at the end of standard input, and so when a supervising process is killed
    #[arg(long, hide = true, conflicts_with = "once")]
    stop_on_stdin_close: bool,
    #[command(flatten)]
    batch: BatchOptions,
}

pub fn parse_exclusion(text: &str) -> Result<DrivePath> {
    let path = parse_drive_path(&text.replace(std::path::MAIN_SEPARATOR, "/"))?;
    if path.is_root() || text.contains(['*', '?']) {
        bail!("expected the path of a subdirectory or file, without wildcards");
    }
    Ok(path)
}

/// Returns the keys of `exclusions`. One that begins with one of `local_paths` also counts as an absolute path.
fn list_excluded_keys(exclusions: &[DrivePath], local_paths: &[PathBuf]) -> Vec<String> {
    let mut keys = BTreeSet::from_iter(exclusions.iter().map(DrivePath::fold));
    for root in local_paths.iter().filter_map(|path| parse_exclusion(path.to_str()?).ok()) {
        let prefix = format!("{}/", root.fold());
        keys.extend(exclusions.iter().filter_map(|path| path.fold().strip_prefix(&prefix).map(str::to_owned)));
    }
    keys.into_iter().collect()
}

/// Resolves the symbolic links in the existing part of `path`, so that a missing directory keeps its identifier.
pub fn resolve_local_root(path: &Path) -> Result<PathBuf> {
    let path = std::path::absolute(path)?;
    let resolve_below = |ancestor: &Path| Some(ancestor.canonicalize().ok()?.join(path.strip_prefix(ancestor).ok()?));
    let resolved =
        path.ancestors().find_map(resolve_below).with_context(|| format!("cannot open {}", path.display()))?;
    Ok(resolved.components().collect())
}

pub fn check_local_root(location: &PeerLocation, path: &Path) -> Result<()> {
    let secrets = Secrets::load(location);
    let reason = if path.exists() && !path.is_dir() {
        "it is not a directory"
    } else if path.ancestors().any(|directory| secrets.is_private_directory(directory)) {
        "it holds private keys of meshdrive"
    } else if list_drive_mount_points().iter().any(|mount_point| path.starts_with(mount_point)) {
        "a drive is mounted there"
    } else {
        return Ok(());
    };
    Err(create_usage_error(format!("cannot synchronize {}: {reason}", path.display())))
}

/// Returns the peer's status and its history ID.
async fn describe_peer(session: &Session) -> DriveResult<(Status, String)> {
    Ok((session.drive.get_status().await?, session.drive.get_history_id().await?))
}

/// At login the peer may start after this process. A wait cancels a confirming `answer`, because the directory is not
/// observed meanwhile.
async fn wait_for_peer(session: &Session, answer: &mut Option<Answer>) -> Result<(Status, String)> {
    let mut is_first_attempt = true;
    loop {
        match describe_peer(session).await {
            Err(error) if is_outage(&error) => {
                if std::mem::take(&mut is_first_attempt) {
                    print_diagnostic(format!("waiting for the peer: {error}"));
                }
                if answer.take_if(|answer| *answer == Answer::Confirm).is_some() {
                    print_diagnostic("warning: --confirm is ignored; repeat it when the peer runs");
                }
                tokio::time::sleep(PEER_POLL_INTERVAL).await;
            }
            result => return Ok(result?),
        }
    }
}

pub async fn synchronize_directory(session: &Session, arguments: SyncArguments) -> Result<()> {
    let SyncArguments { local, path, once, exclude, confirm, restore, stop_on_stdin_close, batch } = arguments;
    let local_paths = [resolve_local_root(&local)?, std::path::absolute(&local)?];
    let excluded_keys = list_excluded_keys(&exclude, &local_paths);
    let [local, _] = local_paths;
    let roots = Roots { local, remote: path, excluded_keys };
    check_local_root(&session.location, &roots.local)?;
    let mut answer = confirm.then_some(Answer::Confirm).or(restore.then_some(Answer::Restore));
    let mut stdin_end =
        std::pin::pin!(async { tokio::io::copy(&mut tokio::io::stdin(), &mut tokio::io::sink()).await });
    let mut signals = None;
    loop {
        let (peer, history_id) = tokio::select! {
            peer = describe_peer(session), if once => peer?,
            peer = wait_for_peer(session, &mut answer), if !once => peer?,
            _ = &mut stdin_end, if stop_on_stdin_close => return Ok(()),
            Some(_) = OptionFuture::from(signals.as_mut().map(ShutdownSignals::receive_signal)) => return Ok(()),
        };
        let state_directory = get_state_directory(&compute_sync_id(&history_id, &roots))?;
        let Some(store) = Store::open(&state_directory)? else {
            let answer =
                answer.with_context(|| format!("another process is synchronizing {}", roots.local.display()))?;
            print_diagnostic("note: the running process gets this answer");
            return send_answer(&state_directory, answer);
        };
        let (roots, job_count) = (roots.clone(), batch.select_job_count()?);
        let options = SyncOptions { history_id, roots, is_single_pass: once, answer: answer.take(), job_count };
        let mut engine = Engine::new(session, peer, store, options)?;
        let signals = signals.insert(ShutdownSignals::install_handlers()?);
        let result = tokio::select! {
            result = engine.run_engine() => result,
            _ = &mut stdin_end, if stop_on_stdin_close => Ok(()),
            signal = signals.receive_signal() => if once { Err(SilentExit::from_signal(signal.as_raw()).into()) } else { Ok(()) },
        };
        result.and(engine.stop_engine().await)?;
        if !engine.is_outdated {
            return if once { engine.report_pass() } else { Ok(()) };
        }
        print_diagnostic("note: the drive was recovered, so both sides are merged as in a first run");
    }
}
