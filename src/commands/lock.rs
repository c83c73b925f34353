//! `lock`: runs a command while holding the lease of a path.

use std::ffi::OsString;
use std::os::unix::process::ExitStatusExt;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use meshdrive_client::retry_write;
use meshdrive_drive::{Drive, DriveError, DrivePath, DriveResult, LeaseGrant, WriteOptions};
use tokio::process::{Child, Command};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::arguments::parse_drive_path;
use crate::failure::SilentExit;
use crate::session::{HeldLease, LEASES_VARIABLE, Session};
use crate::signals::{ShutdownSignals, signal_child, terminate_child};
use crate::terminal::print_diagnostic;

/// Renewing after a third of the lifetime leaves the other two thirds for retries.
const RENEWALS_PER_TTL: u32 = 3;
/// The pause before asking again for a held lease, or repeating a failed renewal.
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Args)]
pub struct LockArguments {
    /// The file on the drive; it need not exist
    #[arg(value_parser = parse_drive_path)]
    path: DrivePath,
    /// How long the lease outlives this process if it is killed
    #[arg(long, default_value = "10s", value_name = "DURATION", value_parser = humantime::parse_duration)]
    ttl: Duration,
    /// Wait while someone else holds the lease, instead of failing
    #[arg(long, short)]
    wait: bool,
    /// The command to run. The meshdrive commands that it starts write under the lease
    #[arg(last = true, required = true)]
    command: Vec<OsString>,
}

pub async fn run_under_lease(session: &Session, arguments: LockArguments) -> Result<()> {
    let path = &arguments.path;
    let (grant, request_time) = acquire_lease(session, &arguments).await.context(path.clone())?;
    let result = supervise_command(session, &arguments, &grant, request_time).await;
    let is_lease_lost = result.as_ref().is_err_and(|error| error.is::<DriveError>());
    if !is_lease_lost && let Err(error) = session.drive.release_lease(path, grant.lease_epoch, session.timeout).await {
        print_diagnostic(format!("warning: cannot release the lease of {path}: {error}"));
    }
    result
}

/// Returns the lease, and a time that is not after the start of its lifetime.
async fn acquire_lease(session: &Session, arguments: &LockArguments) -> DriveResult<(LeaseGrant, Instant)> {
    loop {
        let request_time = Instant::now();
        let options = WriteOptions { timeout: session.timeout, ..WriteOptions::default() };
        match retry_write(options, |options| session.drive.acquire_lease(&arguments.path, arguments.ttl, options)).await
        {
            Err(DriveError::LeaseHeld(_)) if arguments.wait => sleep(RETRY_INTERVAL).await,
            Ok(grant) if request_time.elapsed() > arguments.ttl / RENEWALS_PER_TTL => {
                let renewal_time = Instant::now();
                let renewal = session.drive.renew_lease(&arguments.path, grant.lease_epoch, session.timeout);
                return Ok((renewal.await?, renewal_time));
            }
            result => return Ok((result?, request_time)),
        }
    }
}

async fn supervise_command(
    session: &Session,
    arguments: &LockArguments,
    grant: &LeaseGrant,
    request_time: Instant,
) -> Result<()> {
    let mut signals = ShutdownSignals::install_handlers()?;
    let mut child = spawn_command(session, arguments, grant.lease_epoch)?;
    let mut lease_loss = pin!(renew_until_lost(session, &arguments.path, grant, request_time));
    let status = loop {
        tokio::select! {
            status = child.wait() => break status?,
            signal = signals.receive_signal() => signal_child(&child, signal)?,
            error = &mut lease_loss => {
                terminate_child(&mut child).await?;
                return Err(error).context(format!("the lease of {} was lost, so the command was stopped", arguments.path));
            }
        }
    };
    match status.code() {
        Some(0) => Ok(()),
        Some(code) => Err(SilentExit(code as u8).into()),
        None => Err(SilentExit::from_signal(status.signal().unwrap_or(0)).into()),
    }
}

fn spawn_command(session: &Session, arguments: &LockArguments, lease_epoch: u64) -> Result<Child> {
    let (program, program_arguments) = arguments.command.split_first().context("the command is missing")?;
    let mut leases = session.leases.clone();
    leases.push(HeldLease { path: arguments.path.clone(), lease_epoch });
    let mut command = Command::new(program);
    command.args(program_arguments).env(LEASES_VARIABLE, serde_json::to_string(&leases)?);
    command.env("MESHDRIVE_LEASE_EPOCH", lease_epoch.to_string());
    session.location.export_to(&mut command);
    command.spawn().with_context(|| format!("cannot run {}", program.display()))
}

/// Returns when a renewal is refused, or when none has succeeded for a whole lifetime.
async fn renew_until_lost(
    session: &Session,
    path: &DrivePath,
    grant: &LeaseGrant,
    mut renewal_time: Instant,
) -> DriveError {
    let ttl = Duration::from_millis(grant.ttl_ms);
    let renewal_interval = ttl / RENEWALS_PER_TTL;
    while renewal_time.elapsed() < ttl {
        sleep_until(renewal_time + renewal_interval).await;
        let request_time = Instant::now();
        let renewal = session.drive.renew_lease(path, grant.lease_epoch, renewal_interval);
        match timeout_at(renewal_time + ttl, renewal).await {
            Ok(Ok(_)) => renewal_time = request_time,
            Ok(Err(error @ (DriveError::StaleLease(_) | DriveError::Forbidden(_)))) => return error,
            Ok(Err(_)) => sleep(RETRY_INTERVAL).await,
            Err(_) => break,
        }
    }
    DriveError::StaleLease(grant.lease_epoch)
}
