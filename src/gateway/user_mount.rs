//! The process with the mount of one user.

use std::time::Duration;

use anyhow::Result;
use meshdrive_core::interface::Administration;
use meshdrive_mount::{GatewayOptions, Mount, mount_snapshots};
use meshdrive_platform::ShutdownSignals;
use tokio::sync::mpsc;

use super::directory::{GatewayDirectory, Login};
use super::notify_daemon::forward_notifications;
use super::samba::Samba;
use crate::commands::mount::open_store;
use crate::session::Session;
use crate::terminal::initialize_logging;

const PEER_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// After more, the clients are told to list their directories again.
const MAX_QUEUED_NOTIFICATIONS: usize = 1024;

/// Mounts the drive for `login` until a signal or the end of standard input, and then waits for the last save.
pub async fn run_mount(gateway: &GatewayDirectory, login: &Login, session: &Session) -> Result<()> {
    initialize_logging("warn,fuser=error")?;
    let (user, record) = gateway.require_user(login)?;
    let (mount_point, samba) = (user.get_mount_point(), Samba::new(gateway));
    let mut signals = ShutdownSignals::install_handlers()?;
    let mut stop_request = std::pin::pin!(async {
        let (mut input, mut sink) = (tokio::io::stdin(), tokio::io::sink());
        tokio::select! {
            _ = signals.receive_signal() => {}
            _ = tokio::io::copy(&mut input, &mut sink) => {}
        }
    });
    // The connections to a mount that was killed stay on it. Their clients connect again.
    if user.detach_mounts() {
        samba.end_sessions(login).await?;
    }
    let wait_for_peer = async {
        while session.drive.get_status().await.is_err() {
            tokio::time::sleep(PEER_POLL_INTERVAL).await;
        }
    };
    tokio::select! {
        () = wait_for_peer => {}
        () = &mut stop_request => return Ok(()),
    }
    let (notifications, receiver) = mpsc::channel(MAX_QUEUED_NOTIFICATIONS);
    let (options, store) = (GatewayOptions { user_id: record.user_id, notifications }, open_store(session).await?);
    mount_snapshots(session.drive.clone(), &user.get_snapshot_mount_point(), record.user_id, session.timeout)?;
    let mut mount = Mount::start(session.drive.clone(), &mount_point, store, session.timeout, Some(options)).await?;
    tokio::select! {
        result = mount.wait_until_closed() => return result,
        () = forward_notifications(samba.clone(), &mount_point, receiver) => {}
        () = stop_request => {}
    }
    user.detach_mounts();
    if let Err(error) = samba.end_sessions(login).await {
        tracing::warn!("the mount of {login} runs until its clients close their files: {error:#}");
    }
    mount.wait_until_saved().await;
    Ok(())
}
