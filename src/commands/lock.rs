//! `lock`: runs a command while holding the lease of a path.

use std::ffi::OsString;
use std::os::unix::process::ExitStatusExt;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use meshdrive_client::Lease;
use meshdrive_drive::{Drive, DriveError, DrivePath, DriveResult};
use tokio::process::{Child, Command};

use crate::arguments::parse_drive_path;
use crate::failure::SilentExit;
use crate::session::{HeldLease, LEASES_VARIABLE, Session};
use crate::signals::{ShutdownSignals, signal_child, terminate_child};
use crate::terminal::print_diagnostic;

/// The pause before asking again for a lease that someone else holds.
const POLL_INTERVAL: Duration = Duration::from_millis(250);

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
    let lease = acquire_lease(session, &arguments).await.context(path.clone())?;
    let result = supervise_command(session, &arguments, &lease).await;
    let is_lease_lost = result.as_ref().is_err_and(|error| error.is::<DriveError>());
    if !is_lease_lost
        && let Err(error) = session.drive.release_lease(path, lease.grant.lease_epoch, session.timeout).await
    {
        print_diagnostic(format!("warning: cannot release the lease of {path}: {error}"));
    }
    result
}

async fn acquire_lease(session: &Session, arguments: &LockArguments) -> DriveResult<Lease> {
    loop {
        match Lease::acquire(&session.drive, &arguments.path, arguments.ttl, session.timeout).await {
            Err(DriveError::LeaseHeld(_)) if arguments.wait => tokio::time::sleep(POLL_INTERVAL).await,
            result => return result,
        }
    }
}

async fn supervise_command(session: &Session, arguments: &LockArguments, lease: &Lease) -> Result<()> {
    let mut signals = ShutdownSignals::install_handlers()?;
    let mut child = spawn_command(session, arguments, lease.grant.lease_epoch)?;
    let mut lease_loss = pin!(lease.renew_until_lost(&session.drive));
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
