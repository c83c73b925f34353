//! Streamed uploads that compete with other transfers.

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use meshdrive_core::interface::Drive;
use meshdrive_testbed::wan::LinkClass;
use meshdrive_testbed::{FleetSpec, retry_until_ok};

use crate::support::{
    LONG_TIMEOUT, build_content, count_object_bytes, launch_drives, parse_path, read_latest, save_file,
};

/// Just above the largest save that is not streamed.
const LENGTH: usize = 1_200_000;

async fn save_concurrently_on_all_peers(mut spec: FleetSpec) -> Result<()> {
    // The limit makes the uploads queue for their connections.
    spec.peers.iter_mut().for_each(|peer| peer.upload_limit = Some(100_000_000));
    let (fleet, drives) = launch_drives(spec).await?;
    let content = build_content(1, LENGTH);
    let paths: Vec<String> = (0..120).map(|index| format!("file-{index}")).collect();
    let saves = paths.iter().zip(drives.iter().cycle()).map(|(path, drive)| save_file(drive, path, None, &content));
    // A slow machine needs any time for them. A deadlock moves no byte, and a livelock too many.
    let (mut saves, mut byte_count) = (try_join_all(saves), 0.0);
    let max_byte_count = (2 * fleet.peers.len() * paths.len() * LENGTH) as f64;
    loop {
        if let Ok(result) = tokio::time::timeout(LONG_TIMEOUT / 2, &mut saves).await {
            break result.map(drop)?;
        }
        let byte_counts = try_join_all(fleet.peers.iter().map(|peer| count_object_bytes(peer, "received"))).await?;
        let earlier_count = std::mem::replace(&mut byte_count, byte_counts.iter().sum());
        ensure!(byte_count > earlier_count, "the uploads have stalled after {byte_count} bytes");
        ensure!(byte_count < max_byte_count, "the uploads have not finished after {byte_count} bytes");
    }
    assert!(read_latest(&drives[1], &paths[0]).await? == content);
    Ok(())
}

#[tokio::test]
async fn replication_chains_in_different_orders_do_not_deadlock() -> Result<()> {
    save_concurrently_on_all_peers(FleetSpec::new(4, 4, 0)).await
}

#[tokio::test]
async fn replication_chains_that_share_a_relay_do_not_deadlock() -> Result<()> {
    let mut spec = FleetSpec::new(5, 5, 0);
    spec.sites[1..].iter_mut().for_each(|site| site.inbound = false);
    // A well-connected hub would be first in every chain.
    spec.sites[0].link = LinkClass::Starlink;
    save_concurrently_on_all_peers(spec).await
}

#[tokio::test]
async fn upload_does_not_wait_for_pins_that_fill_the_download_limit() -> Result<()> {
    let mut spec = FleetSpec::new(1, 4, 1);
    spec.peers[4].download_limit = Some(30_000);
    let (_fleet, drives) = launch_drives(spec).await?;
    let (server, laptop) = (&drives[0], &drives[4]);
    for index in 0..16 {
        save_file(server, &format!("maps/{index}"), None, &build_content(index, LENGTH)).await?;
    }
    laptop.add_pin(&parse_path("maps")).await?;
    retry_until_ok(LONG_TIMEOUT, async || {
        ensure!(laptop.list_pins().await?[0].local_bytes > 0, "the pin has not fetched a chunk");
        Ok(())
    })
    .await?;
    let content = build_content(16, 4 * LENGTH);
    let save = save_file(laptop, "own", None, &content);
    tokio::time::timeout(LONG_TIMEOUT, save).await.context("the upload did not finish")??;
    assert!(!laptop.list_pins().await?[0].complete);
    assert!(read_latest(server, "own").await? == content);
    Ok(())
}
