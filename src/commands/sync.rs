//! `sync`.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use futures::future::OptionFuture;
use meshdrive_client::{Interface, is_outage};
use meshdrive_core::interface::{Administration, DriveResult, Status, SyncStatus};
use meshdrive_core::path::DrivePath;
use meshdrive_platform::ShutdownSignals;

use crate::arguments::parse_drive_path;
use crate::failure::SilentExit;
use crate::session::Session;
use crate::sync::engine::{Engine, PeerConnection, SyncOptions};
use crate::sync::peer::HttpPeer;
use crate::sync::registry::open_registered_store;
use crate::sync::report::Notice;
use crate::sync::root_arguments::create_roots;
use crate::sync::roots::Roots;
use crate::sync::store::{Answer, compute_sync_id, select_state_directory, send_answer};
use crate::terminal::{initialize_logging, print_diagnostic};
use crate::transfer::batch::BatchOptions;
use crate::transfer::exclusions::parse_exclusion;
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

/// Another process synchronizes this local directory with the same path, and reports its status.
#[derive(Debug)]
struct AlreadyRunning(PathBuf);

impl std::fmt::Display for AlreadyRunning {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "another process is synchronizing {}", self.0.display())
    }
}

/// Returns the peer's status and its history ID.
async fn describe_peer(session: &Session) -> DriveResult<(Status, String)> {
    Ok((session.drive.get_status().await?, session.drive.get_history_id().await?))
}

fn create_connection(Session { drive, timeout, location, .. }: &Session, peer: Status) -> PeerConnection {
    let drive = drive.with_interface(Interface::Sync);
    PeerConnection {
        drive: Arc::new(drive.clone()),
        control: Arc::new(HttpPeer { drive }),
        peer_name: peer.peer,
        member: peer.member,
        timeout: *timeout,
        secrets: Secrets::load(location),
    }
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
    let roots = create_roots(&session.location, &arguments.local, arguments.path.clone(), &arguments.exclude)?;
    initialize_logging("error")?;
    let is_supervised = arguments.stop_on_stdin_close;
    let result = run_engines(session, &roots, arguments).await;
    // Nobody reads the output of a process in the background.
    if let Some(error) = result.as_ref().err().filter(|error| is_supervised && !error.is::<AlreadyRunning>())
        && let Ok(history_id) = session.drive.get_history_id().await
    {
        let (id, local_path) = (compute_sync_id(&history_id, &roots), roots.local.display().to_string());
        let paused = Some(format!("{error:#}"));
        session
            .drive
            .report_sync(SyncStatus { id, local_path, path: roots.remote, paused, ..SyncStatus::default() })
            .await
            .ok();
    }
    result
}

/// Runs one engine for each history of the drive.
async fn run_engines(session: &Session, roots: &Roots, arguments: SyncArguments) -> Result<()> {
    let SyncArguments { once, confirm, restore, stop_on_stdin_close, batch, .. } = arguments;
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
        let state_directory = select_state_directory(&peer.drive_id, &history_id, roots)?;
        let Some(store) = open_registered_store(&state_directory, &peer.drive_id, roots)? else {
            let answer = answer.with_context(|| AlreadyRunning(roots.local.clone()))?;
            print_diagnostic("note: the running process gets this answer");
            return send_answer(&state_directory, answer);
        };
        let (roots, job_count, format) = (roots.clone(), batch.select_job_count()?, session.format);
        let handle_notice = Box::new(move |notice: &Notice| notice.print_notice(format));
        let options =
            SyncOptions { history_id, roots, is_single_pass: once, answer: answer.take(), job_count, handle_notice };
        let mut engine = Engine::new(create_connection(session, peer), store, options)?;
        let signals = signals.insert(ShutdownSignals::install_handlers()?);
        let result = tokio::select! {
            result = engine.run_engine() => result,
            _ = &mut stdin_end, if stop_on_stdin_close => Ok(()),
            signal = signals.receive_signal() => if once { Err(SilentExit::from_signal(signal.as_raw()).into()) } else { Ok(()) },
        };
        result.and(engine.stop_engine().await)?;
        if !engine.is_outdated {
            return if once { engine.report_pass(format) } else { Ok(()) };
        }
        print_diagnostic("note: the drive was recovered, so all files are compared again");
    }
}
