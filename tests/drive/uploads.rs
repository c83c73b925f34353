//! Concurrent streamed uploads.

use anyhow::{Context, Result};
use futures::future::try_join_all;
use meshdrive_testbed::FleetSpec;

use crate::support::{LONG_TIMEOUT, build_content, launch_drives, read_latest, save_file};

#[tokio::test]
async fn replication_chains_in_different_orders_do_not_deadlock() -> Result<()> {
    let mut spec = FleetSpec::new(4, 4, 0);
    // The limit makes the uploads queue for their connections.
    spec.peers.iter_mut().for_each(|peer| peer.upload_limit = Some(100_000_000));
    let (_fleet, drives) = launch_drives(spec).await?;
    let content = build_content(1, 1_200_000);
    let paths: Vec<String> = (0..120).map(|index| format!("file-{index}")).collect();
    let saves = paths.iter().zip(drives.iter().cycle()).map(|(path, drive)| save_file(drive, path, None, &content));
    tokio::time::timeout(LONG_TIMEOUT, try_join_all(saves)).await.context("the uploads did not finish")??;
    assert!(read_latest(&drives[1], &paths[0]).await? == content);
    Ok(())
}
