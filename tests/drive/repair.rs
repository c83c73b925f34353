//! Lost replicas are restored, and expired versions are discarded.

use std::time::Duration;

use anyhow::{Result, ensure};
use meshdrive_client::HttpDrive;
use meshdrive_core::interface::{Administration, Drive, DriveError, ReadOptions, RemovalRequest, WriteOptions};
use meshdrive_testbed::{Fleet, FleetSpec, retry_until_ok};

use crate::support::{LONG_TIMEOUT, build_content, launch_drives, read_file, read_latest, save_file, set_config_value};

const FILE_COUNT: usize = 12;

fn build_spec(server_count: usize, setting: &str, value: &str) -> FleetSpec {
    let mut spec = FleetSpec::new(3, server_count, 0);
    spec.extra.insert(setting.to_owned(), value.into());
    spec.extra.insert("shard_count".to_owned(), 8.into());
    spec
}

/// The last file is long enough to be striped.
fn build_file(index: usize) -> (String, Vec<u8>) {
    (format!("file-{index}"), build_content(index, if index + 1 == FILE_COUNT { 3_000_000 } else { 3_000 * index + 1 }))
}

async fn save_files(drive: &HttpDrive) -> Result<()> {
    for (path, content) in (0..FILE_COUNT).map(build_file) {
        let first = save_file(drive, &path, None, &content).await?;
        save_file(drive, &path, Some(&first), path.as_bytes()).await?;
    }
    Ok(())
}

async fn check_files(drive: &HttpDrive) -> Result<()> {
    for (path, content) in (0..FILE_COUNT).map(build_file) {
        ensure!(read_latest(drive, &path).await? == path.as_bytes());
        ensure!(read_file(drive, &path, ReadOptions { version: Some(1), ..Default::default() }).await? == content);
    }
    Ok(())
}

/// Restarts the fleet with almost no cache, so that only replicas keep content.
async fn shrink_caches(fleet: &Fleet) -> Result<()> {
    fleet.kill_all()?;
    fleet.peers.iter().try_for_each(|peer| set_config_value(&peer.data_directory, "cache_quota", 1))?;
    fleet.start_all().await
}

async fn wait_for_repair(drives: &[HttpDrive], expected_codes: &[&str]) -> Result<()> {
    retry_until_ok(LONG_TIMEOUT, async || {
        for drive in drives {
            let status = drive.get_status().await?;
            ensure!(
                status.ready && status.problems.iter().map(|problem| &problem.code).eq(expected_codes),
                "{status:?}"
            );
        }
        Ok(())
    })
    .await
}

#[tokio::test]
async fn wiping_every_server_in_turn_loses_no_version() -> Result<()> {
    let (fleet, drives) = launch_drives(build_spec(6, "repair_delay", "1h")).await?;
    shrink_caches(&fleet).await?;
    save_files(&drives[0]).await?;
    for pair in fleet.peers.chunks(2) {
        pair.iter().try_for_each(|peer| peer.kill().and_then(|()| peer.wipe_disk()))?;
        pair.iter().try_for_each(|peer| peer.start())?;
        wait_for_repair(&drives, &[]).await?;
    }
    check_files(&drives[0]).await
}

#[tokio::test]
async fn servers_that_stay_away_are_replaced_as_holders() -> Result<()> {
    let (fleet, drives) = launch_drives(build_spec(9, "repair_delay", "1s")).await?;
    shrink_caches(&fleet).await?;
    save_files(&drives[8]).await?;
    for stopped_count in [2, 4] {
        fleet.peers[stopped_count - 2..stopped_count].iter().try_for_each(|peer| peer.kill())?;
        retry_until_ok(LONG_TIMEOUT, async || {
            let peers = drives[8].list_peers().await?;
            ensure!(peers[..stopped_count].iter().all(|peer| peer.shard_count == 0), "{peers:?}");
            Ok(())
        })
        .await?;
        wait_for_repair(&drives[stopped_count..], &["servers_unreachable"]).await?;
    }
    // The remaining 5 servers are the acceptors of every shard, and hold 3 replicas again.
    fleet.peers[7..].iter().try_for_each(|peer| peer.kill())?;
    check_files(&drives[4]).await
}

#[tokio::test]
async fn removal_does_not_wait_for_a_briefly_absent_holder() -> Result<()> {
    let (fleet, drives) = launch_drives(build_spec(7, "repair_delay", "1h")).await?;
    shrink_caches(&fleet).await?;
    save_files(&drives[0]).await?;
    fleet.peers[1].kill()?;
    let request = RemovalRequest { peers: vec!["server-2".to_owned()], ..Default::default() };
    drives[0].remove_access(request, LONG_TIMEOUT.into()).await?;
    fleet.peers[2].kill()?;
    check_files(&drives[3]).await
}

#[tokio::test]
async fn expired_versions_and_refused_uploads_are_discarded() -> Result<()> {
    const LENGTH: usize = 500_000;
    let (fleet, drives) = launch_drives(build_spec(4, "retention", "1s")).await?;
    shrink_caches(&fleet).await?;
    let stale_base = save_file(&drives[0], "file", None, &build_content(0, LENGTH)).await?;
    let mut base = stale_base.clone();
    for seed in 1..=20 {
        base = save_file(&drives[0], "file", Some(&base), &build_content(seed, LENGTH)).await?;
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert!(save_file(&drives[0], "file", Some(&stale_base), &build_content(21, LENGTH)).await.is_err());
    for drive in &drives {
        retry_until_ok(LONG_TIMEOUT, async || {
            let stored_bytes = drive.get_status().await?.stored_bytes;
            ensure!(stored_bytes < 2 * LENGTH as u64, "{stored_bytes} bytes are stored");
            Ok(())
        })
        .await?;
    }
    assert_eq!(read_latest(&drives[1], "file").await?, build_content(20, LENGTH));
    let expired = read_file(&drives[1], "file", ReadOptions { version: Some(1), ..Default::default() }).await;
    assert!(matches!(expired, Err(DriveError::NotFound { .. })), "{:?}", expired.map(|content| content.len()));
    let options = WriteOptions { base_etag: Some(base.etag), ..WriteOptions::default() };
    let copy = drives[1].copy_version(&base.path, base.file_id.0, 1, options).await;
    assert!(matches!(copy, Err(DriveError::NotFound { .. })), "{copy:?}");
    Ok(())
}

#[tokio::test]
async fn file_whose_version_expires_during_a_read_does_not_look_deleted() -> Result<()> {
    let mut spec = FleetSpec::new(1, 4, 1);
    spec.extra.insert("retention".to_owned(), "1s".into());
    // The read would need 100 s.
    spec.peers[4].download_limit = Some(30_000);
    let (fleet, drives) = launch_drives(spec).await?;
    shrink_caches(&fleet).await?;
    let first = save_file(&drives[0], "file", None, &build_content(0, 3_000_000)).await?;
    let build_options =
        |min_version| ReadOptions { min_version, timeout: Duration::from_secs(3), ..Default::default() };
    let supersede = async {
        retry_until_ok(LONG_TIMEOUT, async || {
            ensure!(drives[4].get_status().await?.stored_bytes > 0, "the read has not begun");
            Ok(())
        })
        .await?;
        save_file(&drives[0], "file", Some(&first), b"second").await?;
        retry_until_ok(LONG_TIMEOUT, || drives[4].get_info(&first.path, build_options(2))).await?;
        // The restart ends the queued requests, which protect their chunks from collection.
        fleet.peers[4].pause()?;
        fleet.peers[..4].iter().try_for_each(|server| server.restart())?;
        for drive in &drives[..4] {
            retry_until_ok(LONG_TIMEOUT, async || {
                ensure!(drive.get_status().await?.stored_bytes < 10_000, "the first version is still stored");
                Ok(())
            })
            .await?;
        }
        fleet.peers[4].resume()
    };
    let http_read = fleet.peers[4].client.read("file").with_min_version(1).with_timeout(build_options(1).timeout);
    let (http_read, read, superseded) =
        tokio::join!(http_read, read_file(&drives[4], "file", build_options(1)), supersede);
    superseded?;
    let http_error = http_read.err().map(|error| error.to_string());
    assert!(http_error.as_ref().is_some_and(|error| error.starts_with("HTTP 503")), "{http_error:?}");
    assert!(matches!(read, Err(DriveError::Unavailable(_))), "{:?}", read.map(|content| content.len()));
    Ok(())
}
