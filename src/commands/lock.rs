//! `lock`: runs a command while holding the lease of a path. `unlock`: ends anyone's lease.

use std::ffi::OsString;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use meshdrive_client::Lease;
use meshdrive_client::wire::EmptyReply;
use meshdrive_core::interface::{Administration, Drive, DriveError, DriveResult, WriteOptions};
use meshdrive_core::path::DrivePath;
use meshdrive_platform::{ProcessTree, ShutdownSignals, get_exit_signal};

use crate::arguments::parse_drive_path;
use crate::failure::SilentExit;
use crate::session::{HeldLease, LEASES_VARIABLE, Session};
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

#[derive(Args)]
pub struct UnlockArguments {
    /// The file on the drive
    #[arg(value_parser = parse_drive_path)]
    path: DrivePath,
}

pub async fn break_lease(session: &Session, UnlockArguments { path }: UnlockArguments) -> Result<()> {
    let options = WriteOptions { timeout: session.timeout, ..WriteOptions::default() };
    session.drive.break_lease(&path, options).await.context(path.clone())?;
    Ok(session.format.print_result(&EmptyReply {}, format!("{path} has no lease now"))?)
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
    let mut signals = ShutdownSignals::install_terminal_handlers()?;
    let mut processes = spawn_command(session, arguments, lease.grant.lease_epoch)?;
    let run_command = async {
        let mut is_signalled = false;
        let status = loop {
            tokio::select! {
                // A terminal signals the command too, and its exit must not hide the signal.
                biased;
                signal = signals.receive_signal() => processes.send_signal(signal),
                status = processes.wait_for_command() => break status?,
            }
            is_signalled = true;
        };
        if is_signalled || get_exit_signal(status).is_some() {
            processes.terminate().await?;
        }
        anyhow::Ok(status)
    };
    let status = tokio::select! {
        status = run_command => status?,
        error = lease.renew_until_lost(&session.drive) => {
            processes.terminate().await?;
            return Err(error).context(format!("the lease of {} was lost, so the command was stopped", arguments.path));
        }
    };
    match status.code() {
        Some(0) => Ok(()),
        // An exit code has 32 bits on Windows, and 256 must not become 0.
        Some(code) => Err(SilentExit(code.try_into().unwrap_or(u8::MAX)).into()),
        None => Err(SilentExit::from_signal(get_exit_signal(status).unwrap_or(0)).into()),
    }
}

fn spawn_command(session: &Session, arguments: &LockArguments, lease_epoch: u64) -> Result<ProcessTree> {
    let (program, program_arguments) = arguments.command.split_first().context("the command is missing")?;
    let mut leases = session.leases.clone();
    leases.push(HeldLease { path: arguments.path.clone(), lease_epoch });
    let mut command = Command::new(program);
    command.args(program_arguments).env(LEASES_VARIABLE, serde_json::to_string(&leases)?);
    command.env("MESHDRIVE_LEASE_EPOCH", lease_epoch.to_string());
    session.location.export_to(&mut command);
    ProcessTree::spawn(command).with_context(|| format!("cannot run {}", program.display()))
}
