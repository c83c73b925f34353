//! Pinned paths follow the drive and stay readable offline.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use meshdrive_client::HttpDrive;
use meshdrive_core::interface::{Administration, Consistency, Drive, DriveError, MoveRequest, WriteMode, WriteOptions};
use meshdrive_testbed::client::sum_metric;
use meshdrive_testbed::{FleetSpec, Peer, retry_until_ok};

use crate::past_trees::move_path;
use crate::support::{
    LONG_TIMEOUT, build_content, build_read_options, launch_drives, parse_path, read_file, save_file, set_config_value,
};

pub async fn wait_for_pinned_bytes(drive: &HttpDrive, expected_bytes: u64) -> Result<()> {
    retry_until_ok(LONG_TIMEOUT, async || {
        let pin = drive.list_pins().await?.remove(0);
        ensure!(pin.complete && (pin.total_bytes, pin.local_bytes) == (expected_bytes, expected_bytes), "{pin:?}");
        Ok(())
    })
    .await
}

#[tokio::test]
async fn pinned_tree_follows_changes_and_reads_offline_after_a_restart() -> Result<()> {
    let (fleet, drives) = launch_drives(FleetSpec::new(2, 4, 1)).await?;
    let (writer, laptop) = (&drives[1], &drives[4]);
    laptop.add_pin(&parse_path("jobs/north")).await?;
    let first = save_file(writer, "jobs/north/scans/a.las", None, &build_content(1, 30_000)).await?;
    let deleted = save_file(writer, "jobs/north/notes.txt", None, &build_content(2, 100)).await?;
    save_file(writer, "jobs/south/b.las", None, &build_content(3, 7_000)).await?;
    wait_for_pinned_bytes(laptop, 30_100).await?;

    save_file(writer, "jobs/north/scans/a.las", Some(&first), &build_content(4, 2_000_000)).await?;
    writer.delete_file(&deleted.path, WriteOptions { base_etag: Some(deleted.etag), ..Default::default() }).await?;
    let south = writer.get_info(&parse_path("jobs/south"), Default::default()).await?;
    let (to, from_etag) = (parse_path("jobs/north/south"), Some(south.etag));
    writer
        .move_entry(MoveRequest { from: south.path, to, from_etag, ..Default::default() }, Default::default())
        .await?;
    wait_for_pinned_bytes(laptop, 2_007_000).await?;

    fleet.kill_all()?;
    fleet.peers[4].start()?;
    retry_until_ok(LONG_TIMEOUT, || laptop.list_pins()).await?;
    let offline = build_read_options(Consistency::Offline);
    assert_eq!(read_file(laptop, "jobs/north/scans/a.las", offline).await?, build_content(4, 2_000_000));
    assert_eq!(read_file(laptop, "jobs/north/south/b.las", offline).await?, build_content(3, 7_000));
    Ok(())
}

#[tokio::test]
async fn pin_of_one_file_ignores_its_neighbors() -> Result<()> {
    let (_fleet, drives) = launch_drives(FleetSpec::new(2, 4, 1)).await?;
    let (writer, laptop) = (&drives[1], &drives[4]);
    let first = save_file(writer, "jobs/a.las", None, &build_content(1, 9_000)).await?;
    laptop.add_pin(&parse_path("Jobs/A.las")).await?;
    wait_for_pinned_bytes(laptop, 9_000).await?;
    save_file(writer, "jobs/b.las", None, &build_content(2, 500)).await?;
    save_file(writer, "jobs/a.las", Some(&first), &build_content(3, 12_000)).await?;
    wait_for_pinned_bytes(laptop, 12_000).await?;

    laptop.remove_pin(&first.path).await?;
    assert_eq!(laptop.list_pins().await?, []);
    assert!(matches!(laptop.remove_pin(&first.path).await, Err(DriveError::NotFound { .. })));
    Ok(())
}

async fn wait_for_complete_pins(drive: &HttpDrive, expected: &[(&str, u64)]) -> Result<()> {
    retry_until_ok(LONG_TIMEOUT, async || {
        let pins = drive.list_pins().await?;
        let sizes = Vec::from_iter(pins.iter().map(|pin| (pin.path.as_str(), pin.local_bytes)));
        ensure!(sizes == expected && pins.iter().all(|pin| pin.complete), "{pins:?}");
        Ok(())
    })
    .await
}

#[tokio::test]
async fn pin_follows_moves_of_directories_also_across_a_restart() -> Result<()> {
    let (fleet, drives) = launch_drives(FleetSpec::new(2, 4, 1)).await?;
    let (writer, laptop) = (&drives[1], &drives[4]);
    save_file(writer, "jobs/north/a.las", None, &build_content(1, 30_000)).await?;
    save_file(writer, "jobs/index", None, b"north").await?;
    for path in ["jobs/index", "jobs/north"] {
        laptop.add_pin(&parse_path(path)).await?;
    }
    wait_for_complete_pins(laptop, &[("jobs/index", 5), ("jobs/north", 30_000)]).await?;
    for (from, to) in [("jobs/north", "jobs/west"), ("jobs/west", "jobs/north")] {
        move_path(writer, from, to).await?;
        wait_for_complete_pins(laptop, &[("jobs/index", 5), (to, 30_000)]).await?;
    }

    fleet.peers[4].kill()?;
    move_path(writer, "jobs", "done").await?;
    fleet.peers[4].start()?;
    save_file(writer, "done/north/b.las", None, b"points").await?;
    wait_for_complete_pins(laptop, &[("done/index", 5), ("done/north", 30_006)]).await?;

    fleet.kill_all()?;
    fleet.peers[4].start()?;
    retry_until_ok(LONG_TIMEOUT, || laptop.list_pins()).await?;
    let content = read_file(laptop, "done/north/a.las", build_read_options(Consistency::Offline)).await?;
    assert_eq!(content, build_content(1, 30_000));
    Ok(())
}

#[tokio::test]
async fn path_of_a_replaced_directory_stays_pinned() -> Result<()> {
    let (_fleet, drives) = launch_drives(FleetSpec::new(2, 4, 1)).await?;
    let (writer, laptop) = (&drives[1], &drives[4]);
    save_file(writer, "maps/a", None, b"old").await?;
    save_file(writer, "maps.new/a", None, b"newer").await?;
    laptop.add_pin(&parse_path("maps")).await?;
    wait_for_complete_pins(laptop, &[("maps", 3)]).await?;
    move_path(writer, "maps", "maps.old").await?;
    wait_for_complete_pins(laptop, &[("maps.old", 3)]).await?;
    move_path(writer, "maps.new", "maps").await?;
    wait_for_complete_pins(laptop, &[("maps", 5), ("maps.old", 3)]).await
}

async fn count_received_bytes(peer: &Peer) -> Result<f64> {
    sum_metric(&peer.client.get_metrics().await?, "meshdrive_chunk_received_bytes_total").context("no such metric")
}

#[tokio::test]
async fn superseded_version_stops_spreading_while_a_running_read_finishes() -> Result<()> {
    const LENGTH: usize = 10_000_000;
    let mut spec = FleetSpec::new(1, 4, 2);
    // The pin would need 100 s for the first version, and the read needs 5 s.
    (spec.peers[4].download_limit, spec.peers[5].download_limit) = (Some(100_000), Some(2_000_000));
    let (fleet, drives) = launch_drives(spec).await?;
    let (writer, pinned, reader) = (&drives[0], &drives[4], &drives[5]);
    let first = save_file(writer, "a.las", None, &build_content(1, LENGTH)).await?;
    pinned.add_pin(&first.path).await?;

    let supersede = async {
        for peer in &fleet.peers[4..] {
            retry_until_ok(LONG_TIMEOUT, async || {
                ensure!(count_received_bytes(peer).await? > 300_000.0, "no chunks have arrived");
                Ok(())
            })
            .await?;
        }
        save_file(writer, "a.las", Some(&first), &build_content(2, 1000)).await?;
        wait_for_pinned_bytes(pinned, 1000).await
    };
    let read = async {
        let start = Instant::now();
        let content = read_file(reader, "a.las", build_read_options(Consistency::Latest)).await?;
        ensure!(content == build_content(1, LENGTH), "the read did not stay on the first version");
        ensure!(start.elapsed() > Duration::from_millis(4500), "the read exceeded its peer's download_limit");
        Ok(())
    };
    tokio::try_join!(supersede, read)?;
    assert!(count_received_bytes(&fleet.peers[4]).await? < LENGTH as f64 / 2.0);
    Ok(())
}

#[tokio::test]
async fn pinned_file_that_is_saved_faster_than_it_downloads_becomes_readable_offline() -> Result<()> {
    // One version takes 2 s to download.
    const LENGTH: usize = 200_000;
    let (fleet, drives) = launch_drives(FleetSpec::new(2, 4, 1)).await?;
    let (writer, laptop) = (&drives[1], &drives[4]);
    fleet.kill_all()?;
    set_config_value(&fleet.peers[4].data_directory, "download_limit", LENGTH as i64 / 2)?;
    fleet.start_all().await?;
    laptop.add_pin(&parse_path("scan.las")).await?;
    let save_continuously = async {
        let mut base = None;
        loop {
            base = Some(save_file(writer, "scan.las", base.as_ref(), &build_content(1, LENGTH)).await?);
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    // Downloads of one file are sequential, so this much includes a whole version unless they are abandoned.
    let downloads = retry_until_ok(LONG_TIMEOUT, async || {
        let stored_bytes = laptop.get_status().await?.stored_bytes;
        ensure!(stored_bytes >= 2 * LENGTH as u64, "{stored_bytes} bytes are stored");
        Ok(())
    });
    tokio::select! {
        result = save_continuously => return result,
        result = downloads => result?,
    }
    fleet.kill_all()?;
    fleet.peers[4].start()?;
    retry_until_ok(LONG_TIMEOUT, || laptop.list_pins()).await?;
    assert!(read_file(laptop, "scan.las", build_read_options(Consistency::Offline)).await? == build_content(1, LENGTH));
    Ok(())
}

#[tokio::test]
async fn pin_that_lost_data_is_incomplete_until_it_has_healed() -> Result<()> {
    let (fleet, drives) = launch_drives(FleetSpec::new(2, 4, 1)).await?;
    let (laptop, content) = (&drives[4], build_content(1, 600_000));
    let saved = save_file(&drives[1], "job/a.las", None, &content[..500_000]).await?;
    laptop.add_pin(&parse_path("job")).await?;
    wait_for_pinned_bytes(laptop, 500_000).await?;
    drives[1]
        .write_file(&saved.path, WriteMode::Append, Bytes::from(content[500_000..].to_vec()).into(), Default::default())
        .await?;
    wait_for_pinned_bytes(laptop, 600_000).await?;

    for is_deleted in [false, true] {
        fleet.kill_all()?;
        for entry in std::fs::read_dir(fleet.peers[4].get_state_directory().join("chunks"))? {
            let path = entry?.path();
            let mut bytes = std::fs::read(&path)?;
            bytes.iter_mut().skip(50_000).step_by(100_000).for_each(|byte| *byte ^= 1);
            if is_deleted { std::fs::remove_file(path)? } else { std::fs::write(path, bytes)? }
        }
        fleet.peers[4].start()?;
        retry_until_ok(LONG_TIMEOUT, async || {
            let pin = laptop.list_pins().await?.remove(0);
            ensure!(!pin.complete && pin.local_bytes < pin.total_bytes, "{pin:?}");
            let problems = laptop.get_status().await?.problems;
            ensure!(problems.iter().any(|problem| problem.code == "pin_damaged"), "{problems:?}");
            Ok(())
        })
        .await?;
        fleet.peers[..4].iter().try_for_each(Peer::start)?;
        wait_for_pinned_bytes(laptop, 600_000).await?;

        fleet.kill_all()?;
        fleet.peers[4].start()?;
        retry_until_ok(LONG_TIMEOUT, || laptop.list_pins()).await?;
        assert!(read_file(laptop, "job/a.las", build_read_options(Consistency::Offline)).await? == content);
    }
    Ok(())
}
