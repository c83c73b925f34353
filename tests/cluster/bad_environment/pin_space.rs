//! Pins on a laptop with a small disk.

use anyhow::{Context, Result, ensure};
use meshdrive_client::HttpDrive;
use meshdrive_core::interface::{Administration, Drive};
use meshdrive_testbed::client::sum_metric;
use meshdrive_testbed::{Fleet, FleetSpec, LaunchOptions, retry_until_ok};

use crate::support::*;

#[tokio::test]
#[ignore = "needs root, to mount a small file system"]
async fn pin_that_does_not_fit_waits_until_space_is_freed() -> Result<()> {
    const FILE_BYTES: usize = 40_000_000;
    let script = r#"mkdir -p "$4/state" && mount -t tmpfs -o size=128m tmpfs "$4/state" &&
        fallocate --length 80M "$4/state/filler" && exec "$@""#;
    let wrapper = ["unshare", "--mount", "sh", "-c", script, "sh"].map(Into::into).to_vec();
    let options = LaunchOptions { wrappers: [("laptop-0".to_owned(), wrapper)].into(), ..LaunchOptions::default() };
    let fleet = Fleet::provision(BINARY, FleetSpec::new(1, 4, 1), options)?;
    fleet.start_all().await?;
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

async fn wait_for_complete_pin(drive: &HttpDrive, byte_count: u64) -> Result<()> {
    retry_until_ok(LONG_TIMEOUT, async || {
        let pin = drive.list_pins().await?.remove(0);
        ensure!(pin.complete && pin.local_bytes == byte_count && pin.problem.is_none(), "{pin:?}");
        Ok(())
    })
    .await
}
