//! Observes the drive: its event streams and its listings.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_core::interface::{DriveError, DriveResult, ReadOptions, VersionInfo};
use meshdrive_core::path::DrivePath;
use tokio::sync::mpsc;
use tokio::time::sleep;

use super::executor::Executor;
use super::peer::PeerControl;
use crate::session::allow_missing;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const ROOT_POLL_INTERVAL: Duration = Duration::from_secs(5);
/// Work resumes after this time even if the peer is not ready, because the outage may affect only other files.
const MAX_OUTAGE_WAIT: Duration = Duration::from_secs(30);

pub enum RemoteEvent {
    /// No later version will be missed, but earlier ones may have been.
    Subscribed,
    Interrupted(DriveError),
    /// The drive has been recovered, or replaced by another.
    Recovered,
    Version(Box<VersionInfo>),
    /// The lease of this file may have been acquired or released.
    LeaseChange(DrivePath),
}

/// Sends the changes below `root`, and subscribes again after each interruption.
pub async fn follow_drive(
    executor: Arc<Executor>,
    history_id: String,
    root: DrivePath,
    events: mpsc::Sender<RemoteEvent>,
) {
    while !events.is_closed() {
        let result = tokio::select! {
            result = forward_events(&executor, &history_id, &root, &events) => result,
            () = wait_for_root_change(&executor, &root) => Ok(()),
        };
        if let Err(error) = result {
            events.send(RemoteEvent::Interrupted(error)).await.ok();
            sleep(RETRY_INTERVAL).await;
        }
    }
}

async fn forward_events(
    Executor { drive, control, .. }: &Executor,
    history_id: &str,
    root: &DrivePath,
    events: &mpsc::Sender<RemoteEvent>,
) -> DriveResult<()> {
    let prefix = if root.is_root() { String::new() } else { format!("{root}/") };
    let versions = drive.subscribe_events(&prefix).await?.map_ok(|info| RemoteEvent::Version(info.into()));
    let lease_changes = drive.subscribe_lease_hints(&prefix).await?.map_ok(|info| RemoteEvent::LeaseChange(info.path));
    // A laptop changes its history only by a restart, which ends the subscriptions.
    let is_same_history = control.get_history_id().await? == history_id;
    let first_event = if is_same_history { RemoteEvent::Subscribed } else { RemoteEvent::Recovered };
    let mut changes = stream::iter([Ok(first_event)]).chain(stream::select(versions, lease_changes));
    while let Some(event) = changes.try_next().await? {
        events.send(event).await.ok();
    }
    Ok(())
}

/// No event reports a move of `root` or of a directory above it, or a recovery that the peer has survived.
async fn wait_for_root_change(Executor { drive, control, .. }: &Executor, root: &DrivePath) {
    let mut first_state = None;
    loop {
        if let Ok(info) = allow_missing(drive.get_info(root, ReadOptions::default()).await)
            && let Ok(history_id) = control.get_history_id().await
        {
            let state = (info.map(|info| info.etag), history_id);
            if *first_state.get_or_insert_with(|| state.clone()) != state {
                return;
            }
        }
        sleep(ROOT_POLL_INTERVAL).await;
    }
}

/// Returns when it is worth trying `path` again after an outage.
pub async fn wait_for_recovery(control: Arc<dyn PeerControl>, path: DrivePath) {
    let wait_until_ready = async {
        while !control.is_ready(&path).await {
            sleep(RETRY_INTERVAL).await;
        }
    };
    tokio::time::timeout(MAX_OUTAGE_WAIT, wait_until_ready).await.ok();
}
