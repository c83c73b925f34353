//! Bulk transfers on an emulated slow link finish, and starve no other call of their site.

use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, bail};
use clap::Parser;
use futures::future::try_join_all;
use meshdrive_testbed::uploads::{UploadOptions, measure_uploads};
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

/// Runs `meshdrive-testbed uploads` with `arguments`, and checks that every file was saved with one attempt and one copy.
async fn check_upload(arguments: &str) -> Result<()> {
    let arguments = ["uploads", "--binary", BINARY, "--time-limit", "300s"].into_iter().chain(arguments.split(' '));
    let report = measure_uploads(&UploadOptions::try_parse_from(arguments)?).await?;
    assert_eq!((report.saved_count, report.failed_save_count), (report.file_count, 0), "{report:?}");
    // The idle traffic counts too, and a busy machine sends it for longer. One repeated file would exceed this.
    assert!(report.count_copies() < 1.3, "{report:?}");
    Ok(())
}

#[tokio::test]
#[ignore = "needs root, for the WAN emulator"]
async fn photos_leave_a_site_that_has_an_acceptor_once() -> Result<()> {
    check_upload("--fibre-sites 2 --interface sync --rates 15,8 --files 5 --sizes 3MB").await
}

#[tokio::test]
#[ignore = "needs root, for the WAN emulator"]
async fn bursts_of_two_laptops_that_take_several_timeouts_are_saved() -> Result<()> {
    check_upload("--link lte --interface burst --rates 3 --laptops 2 --files 24 --sizes 50KB,300KB").await
}

#[tokio::test]
#[ignore = "needs root, for the WAN emulator"]
async fn upload_survives_an_outage_and_the_crashes_of_both_ends_of_its_site_tunnel() -> Result<()> {
    check_upload("--interface burst --rates 8 --files 24 --sizes 200KB,2MB,200KB,5MB --fault-duration 4s").await
}
