//! Pins on a laptop with a small disk.

use anyhow::{Context, Result, ensure};
use meshdrive_client::HttpDrive;
use meshdrive_core::interface::{
    Administration, Consistency, Drive, FileSetPart, MoveRequest, ReadOptions, VersionInfo, WriteOptions,
};
use meshdrive_testbed::client::sum_metric;
use meshdrive_testbed::{Fleet, FleetSpec, LaunchOptions, retry_until_ok};

use crate::support::*;

/// More than half of the space that [`launch_with_small_disk`] leaves for pins.
const LARGE_FILE_BYTES: usize = 15_000_000;

/// Starts 4 servers, and a laptop with about 22 MiB for pins.
async fn launch_with_small_disk() -> Result<Fleet> {
    let script = r#"mkdir -p "$4/state" && mount -t tmpfs -o size=128m tmpfs "$4/state" &&
        fallocate --length 80M "$4/state/filler" && exec "$@""#;
    let wrapper = ["unshare", "--mount", "sh", "-c", script, "sh"].map(Into::into).to_vec();
    let options = LaunchOptions { wrappers: [("laptop-0".to_owned(), wrapper)].into(), ..LaunchOptions::default() };
    let fleet = Fleet::provision(BINARY, FleetSpec::new(1, 4, 1), options)?;
    fleet.start_all().await?;
    Ok(fleet)
}

#[tokio::test]
#[ignore = "needs root, to mount a small file system"]
async fn pin_that_does_not_fit_waits_until_space_is_freed() -> Result<()> {
    const FILE_BYTES: usize = 40_000_000;
    let fleet = launch_with_small_disk().await?;
    let (server, laptop) = (&fleet.peers[0].client, &fleet.peers[4]);
    let drive = HttpDrive::from_data_directory(&laptop.data_directory)?;
    server.create("job/notes", generate_bytes(1000)).await?;
    drive.add_pin(&"job".parse()?).await?;
    wait_for_complete_pin(&drive, 1000).await?;

    // The pin exists during the upload, whose announcements must start no prefetch either.
    server.create("job/scan", generate_bytes(FILE_BYTES)).await?;
    let problem = retry_until_ok(LONG_TIMEOUT, async || {
        let pin = drive.list_pins().await?.remove(0);
        ensure!(pin.local_bytes == 1000 && !pin.complete, "{pin:?}");
        pin.problem.context("the pin reports no problem")
    })
    .await?;
    assert_eq!(problem.code, "pin_no_space");
    assert!(drive.get_status().await?.problems.contains(&problem));
    laptop.client.create("own", generate_bytes(100_000)).await?;
    let received_bytes = sum_metric(&laptop.client.get_metrics().await?, "meshdrive_chunk_received_bytes_total");
    assert!(received_bytes.is_some_and(|bytes| bytes < 100e3), "{received_bytes:?}");

    std::fs::remove_file(format!("/proc/{}/root{}/filler", laptop.get_pid()?, laptop.get_state_directory().display()))?;
    wait_for_complete_pin(&drive, FILE_BYTES as u64 + 1000).await
}

/// Pins `job` on a small disk. Returns the drives of a server and of the laptop, once that has `job/first`.
async fn launch_pin(first_file_bytes: usize) -> Result<(Fleet, HttpDrive, HttpDrive)> {
    let fleet = launch_with_small_disk().await?;
    let connect_drive = |index: usize| HttpDrive::from_data_directory(&fleet.peers[index].data_directory);
    let (writer, laptop) = (connect_drive(0)?, connect_drive(4)?);
    fleet.peers[0].client.create("job/first", generate_bytes(first_file_bytes)).await?;
    laptop.add_pin(&"job".parse()?).await?;
    wait_for_complete_pin(&laptop, first_file_bytes as u64).await?;
    Ok((fleet, writer, laptop))
}

async fn move_path(drive: &HttpDrive, from: &str, to: &str) -> Result<VersionInfo> {
    let (from, to) = (from.parse()?, to.parse()?);
    let options = ReadOptions { consistency: Consistency::Latest, ..Default::default() };
    let from_etag = Some(drive.get_info(&from, options).await?.etag);
    Ok(drive.move_entry(MoveRequest { from, to, from_etag, ..Default::default() }, Default::default()).await?)
}

#[tokio::test]
#[ignore = "needs root, to mount a small file system"]
async fn pin_releases_a_renamed_and_deleted_file_for_one_that_does_not_fit() -> Result<()> {
    let (fleet, writer, laptop) = launch_pin(LARGE_FILE_BYTES).await?;
    fleet.peers[0].client.create("job/second", generate_bytes(LARGE_FILE_BYTES + 1)).await?;
    retry_until_ok(LONG_TIMEOUT, async || laptop.list_pins().await?.remove(0).problem.context("the pin fits")).await?;
    let moved = move_path(&writer, "job/first", "job/obsolete").await?;
    writer.delete_file(&moved.path, WriteOptions { base_etag: Some(moved.etag), ..Default::default() }).await?;
    wait_for_complete_pin(&laptop, LARGE_FILE_BYTES as u64 + 1).await
}

#[tokio::test]
#[ignore = "needs root, to mount a small file system"]
async fn pin_releases_a_replaced_directory_for_one_that_does_not_fit() -> Result<()> {
    let (fleet, writer, laptop) = launch_pin(LARGE_FILE_BYTES).await?;
    fleet.peers[0].client.create("staging/second", generate_bytes(LARGE_FILE_BYTES + 1)).await?;
    fleet.peers[4].pause()?;
    move_path(&writer, "job", "archive").await?;
    move_path(&writer, "staging", "job").await?;
    fleet.peers[4].resume()?;
    wait_for_complete_pin(&laptop, LARGE_FILE_BYTES as u64 + 1).await
}

#[tokio::test]
#[ignore = "needs root, to mount a small file system"]
async fn pin_completes_a_file_set_that_fits_only_once() -> Result<()> {
    let (_fleet, writer, laptop) = launch_pin(1000).await?;
    let parts = [("job/large", LARGE_FILE_BYTES), ("job/small", 5)].map(|(path, length)| {
        let (path, body) = (path.parse().unwrap(), generate_bytes(length).into());
        let (attributes, change) = Default::default();
        Ok(FileSetPart { path, base_etag: None, lease_epoch: None, attributes, change, body })
    });
    writer.write_file_set(Box::pin(futures::stream::iter(parts)), WriteOptions::default()).await?;
    wait_for_complete_pin(&laptop, LARGE_FILE_BYTES as u64 + 1005).await
}

#[tokio::test]
#[ignore = "needs root, to mount a small file system"]
async fn renamed_file_and_directory_keep_their_pinned_version_if_the_newest_does_not_fit() -> Result<()> {
    let (fleet, writer, laptop) = launch_pin(1_000_000).await?;
    let base = writer.get_info(&"job/first".parse()?, ReadOptions::default()).await?;
    fleet.peers[0].client.overwrite("job/first", &base.etag.to_string(), generate_bytes(3 * LARGE_FILE_BYTES)).await?;
    retry_until_ok(LONG_TIMEOUT, async || laptop.list_pins().await?.remove(0).problem.context("the pin fits")).await?;
    move_path(&writer, "job/first", "job/second").await?;
    move_path(&writer, "job", "done").await?;
    // The old pin ends after 60 s.
    tokio::time::sleep(std::time::Duration::from_secs(70)).await;
    fleet.peers[..4].iter().try_for_each(|server| server.kill())?;
    // A read while the servers still count as live would show the move, and later reads must not go back before it.
    retry_until_ok(LONG_TIMEOUT, async || {
        let status = laptop.get_status().await?;
        ensure!(status.sites.iter().all(|site| site.live_server_count == 0), "{:?}", status.sites);
        Ok(())
    })
    .await?;
    let read = fleet.peers[4].client.read("done/first").with_consistency(meshdrive_testbed::Consistency::Offline);
    assert!(read.await?.bytes == generate_bytes(1_000_000));
    Ok(())
}

async fn wait_for_complete_pin(drive: &HttpDrive, byte_count: u64) -> Result<()> {
    retry_until_ok(LONG_TIMEOUT, async || {
        let pin = drive.list_pins().await?.remove(0);
        ensure!(pin.complete && pin.local_bytes == byte_count && pin.problem.is_none(), "{pin:?}");
        Ok(())
    })
    .await
}
