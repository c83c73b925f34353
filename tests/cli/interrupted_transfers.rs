//! Long transfers continue where an outage, a restart or a killed command stopped them.

use std::fs;
use std::os::unix::fs::{FileExt, PermissionsExt};

use anyhow::{Context, Result, ensure};
use meshdrive_testbed::client::sum_metric;
use meshdrive_testbed::{Fleet, FleetSpec, Peer, retry_until_ok};

use crate::user::{BINARY, User, WAIT_TIMEOUT};

/// Far above the cache quota, and above what a peer has in flight.
const LENGTH: usize = 48 << 20;
const CACHE_QUOTA: u64 = 2 << 20;
const BYTES_PER_SECOND: u64 = 20_000_000;
const GET_COMMAND: &str = "meshdrive get --consistency latest --timeout 60s scan copy >&2";

/// Starts 4 servers and a slow laptop with a small cache, whose user has the file `scan`.
async fn launch_slow_laptop() -> Result<(Fleet, User, Vec<u8>)> {
    let mut spec = FleetSpec::new(2, 4, 1).with_chunk_size(32 << 10);
    let laptop = &mut spec.peers[4];
    (laptop.upload_limit, laptop.download_limit) = (Some(BYTES_PER_SECOND), Some(BYTES_PER_SECOND));
    laptop.cache_quota = Some(CACHE_QUOTA);
    let fleet = Fleet::launch(BINARY, spec).await?;
    let (user, mut content) = (User::create(Some(fleet.peers[4].data_directory.clone()))?, vec![0; LENGTH]);
    blake3::Hasher::new().finalize_xof().fill(&mut content);
    fs::write(user.get_path("scan"), &content)?;
    Ok((fleet, user, content))
}

/// Returns the object bytes that `peer` has `sent` or `received` since it started, as a fraction of the file.
async fn measure_fraction(peer: &Peer, direction: &str) -> Result<f64> {
    let name = format!("meshdrive_chunk_{direction}_bytes_total");
    Ok(sum_metric(&peer.client.get_metrics().await?, &name).unwrap_or_default() / LENGTH as f64)
}

/// Runs `get` until the kernel kills it for writing more than `length` bytes. Returns its partial file.
async fn interrupt_download(user: &User, length: u64) -> Result<fs::File> {
    let script = format!("(ulimit -c 0; ulimit -f {}; {GET_COMMAND}) || ls -AS | grep partial", length / 512);
    let names = user.run_script(&script).await?;
    Ok(fs::File::options().write(true).open(user.get_path(names.lines().next().context("`get` did not fail")?))?)
}

#[tokio::test]
async fn put_and_cat_outlast_a_restart_of_the_peer() -> Result<()> {
    let (fleet, user, content) = launch_slow_laptop().await?;
    let laptop = &fleet.peers[4];
    let restart_midway = async |direction| {
        retry_until_ok(WAIT_TIMEOUT, async || {
            ensure!(measure_fraction(laptop, direction).await? > 0.5);
            Ok(())
        })
        .await?;
        laptop.restart()?;
        laptop.wait_until_ready().await
    };
    tokio::try_join!(user.run_script("meshdrive put --timeout 30s scan"), restart_midway("sent"))?;
    let fraction = measure_fraction(laptop, "sent").await?;
    ensure!(fraction < 0.8, "after the restart, the peer sent {fraction} of the file");

    tokio::try_join!(user.run_script("meshdrive cat --timeout 30s scan > copy"), restart_midway("received"))?;
    ensure!(fs::read(user.get_path("copy"))? == content);
    Ok(())
}

#[tokio::test]
async fn killed_get_continues_with_the_intact_bytes_of_the_same_version() -> Result<()> {
    let (fleet, user, mut content) = launch_slow_laptop().await?;
    let (server_directory, laptop) = (fleet.peers[0].data_directory.display(), &fleet.peers[4]);
    let put_command = format!("meshdrive --data-dir {server_directory} put --timeout 60s scan");
    user.run_script(&put_command).await?;
    interrupt_download(&user, 2 << 20).await?;
    content[0] ^= 1;
    fs::write(user.get_path("scan"), &content)?;
    user.run_script(&format!("chmod 440 scan; {put_command}")).await?;

    // A power loss can damage the last bytes.
    interrupt_download(&user, 26 << 20).await?.write_all_at(b"damaged", 25 << 20)?;
    laptop.restart()?;
    laptop.wait_until_ready().await?;
    assert_eq!(user.run_script(&format!("{GET_COMMAND}; ls -A | grep partial || true")).await?, "");
    let fraction = measure_fraction(laptop, "received").await?;
    ensure!(fraction < 0.6, "the last `get` fetched {fraction} of the file");
    ensure!(fs::read(user.get_path("copy"))? == content);
    assert_eq!(fs::metadata(user.get_path("copy"))?.permissions().mode() & 0o777, 0o440);
    Ok(())
}
