//! Keeps Samba, and the peer and the mount of each user, running.

use std::collections::BTreeMap;
use std::net::{SocketAddr, TcpListener};
use std::os::unix::process::CommandExt;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use meshdrive_platform::{ShutdownSignals, open_directory_lock};
use tokio::process::Command;
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

use super::directory::{GatewayDirectory, Login, UserDirectory};
use super::samba::{ListenAddresses, Samba};
use crate::terminal::print_diagnostic;

const RESTART_DELAY: Duration = Duration::from_secs(2);
/// The interval at which added and removed users are noticed.
const USER_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The peers share the machine's cores, and each worker costs memory.
const PEER_THREAD_COUNT: &str = "2";
/// A close at the start of an outage fails after about 7 of these, and Windows drops a connection that is silent for 60 s.
const MOUNT_TIMEOUT: &str = "5s";

/// Runs `command` again and again until `stop`, and then waits for its exit. There is no timeout: a mount may be saving.
///
/// Each process stops at the end of its standard input, so none outlives a supervisor that is killed. In a process group of
/// its own it gets no Ctrl-C, and so stops in order.
async fn supervise_process(description: String, mut command: Command, stop: CancellationToken) {
    command.process_group(0);
    while !stop.is_cancelled() {
        let run_process = async {
            let mut child = command.spawn()?;
            print_diagnostic(format!("started {description} as process {}", child.id().unwrap_or_default()));
            let input = child.stdin.take();
            stop.run_until_cancelled(child.wait()).await;
            drop(input);
            child.wait().await
        };
        match run_process.await {
            Ok(_) if stop.is_cancelled() => return,
            Ok(status) => print_diagnostic(format!("warning: {description} has stopped ({status})")),
            Err(error) => print_diagnostic(format!("warning: cannot run {description}: {error}")),
        }
        stop.run_until_cancelled(tokio::time::sleep(RESTART_DELAY)).await;
    }
}

/// Holds the lock of the user's directory while a process of the user runs.
async fn supervise_user(gateway: &GatewayDirectory, user: &UserDirectory, stop: CancellationToken) -> Result<()> {
    let lock = open_directory_lock(&user.path)?;
    lock.try_lock()?;
    let Some(record) = user.read_record()? else { return Ok(()) };
    let (mut peer_command, mut mount_command, login) = (user.build_command(), user.build_command(), &user.login);
    peer_command.args(["serve", "--stop-on-stdin-close", "--threads", PEER_THREAD_COUNT]);
    peer_command.uid(record.user_id).gid(record.user_id).current_dir("/");
    mount_command
        .args(["gateway", "mount", &login.to_string(), "--timeout", MOUNT_TIMEOUT, "--dir"])
        .arg(&gateway.path);
    // Otherwise the allocator keeps freed pages, and an idle user takes 61 MB instead of 16. See journal/smb-gateway.md.
    for command in [&mut peer_command, &mut mount_command] {
        command.env("MIMALLOC_PURGE_DELAY", "0");
    }
    // The peer's input ends only after the mount, also if the supervisor is killed, so that the open files can be saved.
    let (peer_input, mount_output) = std::io::pipe()?;
    peer_command.stdin(peer_input);
    mount_command.stdin(Stdio::piped()).stdout(mount_output);
    let peer_stop = CancellationToken::new();
    let supervise_mount = async {
        supervise_process(format!("the mount of {login}"), mount_command.into(), stop).await;
        peer_stop.cancel();
    };
    tokio::join!(
        supervise_mount,
        supervise_process(format!("the peer of {login}"), peer_command.into(), peer_stop.clone())
    );
    Ok(())
}

/// The supervision of each user, with the token that ends it.
type UserTasks = BTreeMap<Login, (JoinHandle<()>, CancellationToken)>;

/// Starts the users that were added, and stops those that were removed.
fn update_users(gateway: &GatewayDirectory, tasks: &mut UserTasks) -> Result<()> {
    let users = gateway.list_users()?;
    tasks.retain(|_, (task, _)| !task.is_finished());
    for (_, (_, stop)) in tasks.iter().filter(|(login, _)| users.iter().all(|user| user.login != **login)) {
        stop.cancel();
    }
    for user in users {
        tasks.entry(user.login.clone()).or_insert_with(|| {
            let (gateway, stop) = (gateway.clone(), CancellationToken::new());
            let task_stop = stop.clone();
            let task = tokio::spawn(async move {
                if let Err(error) = supervise_user(&gateway, &user, task_stop).await {
                    print_diagnostic(format!("warning: cannot serve {}: {error:#}", user.login));
                    tokio::time::sleep(RESTART_DELAY).await;
                }
            });
            (task, stop)
        });
    }
    Ok(())
}

/// Serves the share until a signal. `report_start` is called once the checks have passed.
pub async fn run_gateway(
    gateway: &GatewayDirectory,
    listen: &ListenAddresses,
    report_start: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let lock = open_directory_lock(&gateway.path)?;
    ensure!(lock.try_lock().is_ok(), "the gateway in {} is already running", gateway.path.display());
    // Samba goes on without an address that it cannot bind.
    for address in listen.addresses.iter().map(|address| SocketAddr::new(*address, listen.port)) {
        TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
    }
    let (samba, users_lock) = (Samba::new(gateway), gateway.lock_users()?);
    samba.prepare_instance(Some(listen)).await?;
    drop(users_lock);
    let (mut signals, samba_stop, mut tasks) =
        (ShutdownSignals::install_terminal_handlers()?, CancellationToken::new(), UserTasks::new());
    let description = format!("smbd (log: {}/log.smbd)", samba.directory.display());
    let server = tokio::spawn(supervise_process(description, samba.build_server_command(), samba_stop.clone()));
    report_start()?;
    loop {
        if let Err(error) = update_users(gateway, &mut tasks) {
            print_diagnostic(format!("warning: cannot list the users: {error:#}"));
        }
        if tokio::time::timeout(USER_POLL_INTERVAL, signals.receive_signal()).await.is_ok() {
            break;
        }
    }
    samba_stop.cancel();
    server.await?;
    // The helpers that answer remote procedure calls have left the server's process group.
    samba.stop_processes("all").await.ok();
    tasks.values().for_each(|(_, stop)| stop.cancel());
    futures::future::try_join_all(tasks.into_values().map(|(task, _)| task)).await?;
    Ok(())
}
