//! Bulk transfers on an emulated slow link starve no other call of their site.

use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, bail};
use futures::future::try_join_all;
use meshdrive_testbed::wan::{LinkClass, Profile, WanConfig};
use meshdrive_testbed::{Client, Fleet, FleetSpec, LaunchOptions};

use crate::support::{BINARY, generate_bytes, read_latest};

/// Starts a fibre site and a site on `link`, and returns the fleet with the client of each site's laptop.
async fn launch_two_sites(link: LinkClass) -> Result<(Fleet, Client, Client)> {
    let wan = WanConfig { links: vec![LinkClass::Fibre.into(), link.into()], ..WanConfig::new(Profile::Field, 2) };
    let options = LaunchOptions { wan: Some(wan), ..LaunchOptions::default() };
    let fleet = Fleet::provision(BINARY, FleetSpec::new(2, 8, 2), options)?;
    fleet.start_all().await?;
    let [fast, slow] = [8, 9].map(|index| fleet.peers[index].client.clone());
    Ok((fleet, fast, slow))
}

#[tokio::test]
#[ignore = "needs root, for the WAN emulator"]
async fn renewals_and_small_saves_overtake_an_upload() -> Result<()> {
    let (_fleet, reader, writer) = launch_two_sites(LinkClass::Lte).await?;
    let (large, small) = (generate_bytes(25_000_000), generate_bytes(100_000));
    let mut version = writer.create("notes", "").await?;
    // The upload keeps 5 s of chunks queued, so a renewal that waited behind them would lose the lease.
    let lease_epoch = writer.acquire_lease("notes", Duration::from_secs(5)).await?.lease_epoch;
    let mut upload = pin!(writer.create("survey", large.clone()).into_future());
    let edit_notes = async {
        for _ in 0..10 {
            writer.renew_lease("notes", lease_epoch).await?;
            version = writer.overwrite("notes", &version.etag, small.clone()).with_lease(lease_epoch).await?;
        }
        anyhow::Ok(())
    };
    tokio::select! {
        result = &mut upload => bail!("the upload ended before the small saves: {result:?}"),
        result = edit_notes => result?,
    }
    upload.await?;
    assert!(read_latest(&reader, "survey").await? == large);
    Ok(())
}

#[tokio::test]
#[ignore = "needs root, for the WAN emulator"]
async fn reads_that_queue_for_longer_than_their_timeout_succeed() -> Result<()> {
    let (_fleet, writer, reader) = launch_two_sites(LinkClass::Geo).await?;
    let content = generate_bytes(5_000_000);
    let paths: Vec<_> = (0..16).map(|index| format!("scan-{index}")).collect();
    try_join_all(paths.iter().map(|path| writer.create(path, content.clone()).into_future())).await?;
    // Together the files take 32 s on the link.
    let read_file = |path: &String| reader.read(path).with_min_version(1).with_timeout(Duration::from_secs(5));
    let files = try_join_all(paths.iter().map(|path| read_file(path).into_future())).await?;
    assert!(files.iter().all(|file| file.bytes == content));
    Ok(())
}
