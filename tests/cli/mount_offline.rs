//! The mount while its peer reaches no server.

use std::fs::File;
use std::io::Write;
use std::sync::Arc;

use anyhow::{Context, Result};
use meshdrive_client::HttpDrive;
use meshdrive_mount::{RetryBase, UnsavedStore};
use meshdrive_testbed::{Fleet, retry_until_ok};

use crate::mounted_user::{MountedUser, launch_mounted_drive};
use crate::user::{User, WAIT_TIMEOUT, assert_contains, launch_drive};

/// The index of the first user's laptop.
const LAPTOP_INDEX: usize = 4;

/// Stops the laptop with SIGTERM, as a shutdown does, and kills all other peers.
async fn stop_all_peers(fleet: &Fleet, user: &User) -> Result<()> {
    let laptop = &fleet.peers[LAPTOP_INDEX];
    user.run_script(&format!("kill {}", laptop.get_pid()?.as_raw_nonzero())).await?;
    user.retry_script(&format!("grep stopped '{}'", laptop.log_path.display())).await?;
    fleet.kill_all()
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn pinned_file_is_read_offline_after_a_reboot_and_no_file_opens_for_writing() -> Result<()> {
    let (fleet, ana, _) = launch_drive().await?;
    ana.run_script("echo map | meshdrive put - maps/north; meshdrive pin maps").await?;
    stop_all_peers(&fleet, &ana).await?;
    fleet.peers[LAPTOP_INDEX].start()?;
    ana.retry_script("meshdrive pin").await?;

    let ana = MountedUser::mount(ana).await?;
    assert_eq!(ana.run_script("ls drive/maps; cat drive/maps/north").await?, "north\nmap\n");
    // The exit code is 124 if `open` waits for the mount's timeout of 10 s.
    for redirection in [">> drive/maps/north", "> drive/maps/north", "> drive/maps/new.csv"] {
        let message = ana.run_failing_script(&format!("timeout 8 sh -c 'echo edit {redirection}'"), 2).await?;
        assert_contains(&message, &["Read-only file system"]);
    }
    assert_eq!(ana.run_script("cat drive/maps/north; meshdrive unsaved --json").await?, "map\n");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn running_mount_reads_pins_and_keeps_an_edit_when_its_peer_restarts_offline() -> Result<()> {
    let (fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script("for name in north south; do echo map | meshdrive put - maps/$name; done; meshdrive pin maps")
        .await?;
    let mut file = File::options().append(true).open(ana.get_path("drive/maps/north"))?;
    file.write_all(b"edit\n")?;
    stop_all_peers(&fleet, &ana).await?;
    assert!(file.sync_all().is_err());
    drop(file);
    assert_eq!(ana.collect_field("meshdrive unsaved --json", "path").await?, ["maps/north"]);
    fleet.peers[LAPTOP_INDEX].start()?;
    ana.retry_script("meshdrive pin").await?;
    assert_eq!(ana.run_script("ls drive/maps; cat drive/maps/*").await?, "north\nsouth\nmap\nmap\n");

    fleet.peers[LAPTOP_INDEX].kill()?;
    fleet.start_all().await?;
    fleet.wait_until_ready().await?;
    assert_contains(&ana.run_script("meshdrive status").await?, &["not saved on the drive: 1"]);
    // The lease of the failed save has to expire first.
    ana.retry_script("meshdrive unsaved retry").await?;
    assert!(!ana.run_script("meshdrive status").await?.contains("not saved"));
    assert_eq!(ben.run_script("meshdrive cat --consistency latest maps/north").await?, "map\nedit\n");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn mount_shows_no_older_version_when_its_peer_restarts_offline_with_an_old_disk() -> Result<()> {
    let (fleet, mut ana, _) = launch_mounted_drive().await?;
    let laptop = &fleet.peers[LAPTOP_INDEX];
    let state_directory = laptop.data_directory.join("state").display().to_string();
    ana.run_script("for name in north south; do echo 1 | meshdrive put - maps/$name; done; meshdrive pin maps").await?;
    stop_all_peers(&fleet, &ana).await?;
    ana.run_script(&format!("cp -a '{state_directory}' old")).await?;
    fleet.start_all().await?;
    fleet.wait_until_ready().await?;
    ana.run_script("echo 2 > drive/maps/north").await?;
    fleet.kill_all()?;
    ana.run_script(&format!("rm -r '{state_directory}'; cp -a old '{state_directory}'")).await?;
    laptop.start()?;

    assert_eq!(ana.retry_script("meshdrive cat --consistency offline maps/north").await?, "1\n");
    assert_eq!(ana.run_script("cat drive/maps/south").await?, "1\n");
    assert_contains(&ana.run_failing_script("cat drive/maps/north", 1).await?, &["Input/output error"]);
    ana.restart_mount().await?;
    assert_contains(&ana.run_failing_script("cat drive/maps/north", 1).await?, &["Input/output error"]);
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn retry_of_an_edit_whose_reply_was_lost_adds_no_version() -> Result<()> {
    let (fleet, ana, _) = launch_mounted_drive().await?;
    let laptop = &fleet.peers[LAPTOP_INDEX];
    let base = laptop.client.create("plan", "0123456789").await?;
    let mut file = File::options().write(true).open(ana.get_path("drive/plan"))?;
    file.write_all(b"ana")?;
    laptop.kill()?;
    drop(file);
    laptop.start()?;

    // Applies the failed save, which sent only the changed range. The retry sends the whole file with the same key.
    let drive = HttpDrive::from_data_directory(&laptop.data_directory)?;
    let directory = ana.run_script("ls -d $PWD/.local/share/meshdrive/unsaved/*/").await?;
    let key_path = ana.get_path(".local/share/meshdrive/unsaved.key");
    let edits = UnsavedStore::open(directory.trim().into(), &key_path, Arc::new(drive), WAIT_TIMEOUT)?.list_edits()?;
    let edit = serde_json::to_value(edits.first().context("no edit is kept")?)?;
    let key = edit["idempotency_key"].as_str().context("the edit has no key")?;
    retry_until_ok(WAIT_TIMEOUT, || laptop.client.patch("plan", &base.etag, 0, "ana").with_idempotency_key(key))
        .await?;

    assert_eq!(ana.collect_field("meshdrive unsaved retry --json", "version").await?, [2]);
    assert_eq!(ana.run_script("meshdrive unsaved --json; cat drive/plan").await?, "ana3456789");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs FUSE"]
async fn retry_saves_all_files_of_a_unit_although_the_separate_save_of_one_was_applied() -> Result<()> {
    let (fleet, ana, _) = launch_mounted_drive().await?;
    let laptop = &fleet.peers[LAPTOP_INDEX];
    // Without a `.shp` these are saved and kept separately, as all parts were in format 2.
    let mut files = [File::create(ana.get_path("drive/roads.shx"))?, File::create(ana.get_path("drive/roads.dbf"))?];
    files.iter_mut().try_for_each(|file| file.write_all(b"ana"))?;
    laptop.kill()?;
    drop(files);
    laptop.start()?;

    let drive = HttpDrive::from_data_directory(&laptop.data_directory)?;
    let directory = ana.run_script("ls -d $PWD/.local/share/meshdrive/unsaved/*/").await?;
    let key_path = ana.get_path(".local/share/meshdrive/unsaved.key");
    let store = UnsavedStore::open(directory.trim().into(), &key_path, Arc::new(drive), WAIT_TIMEOUT)?;
    let unit = store.list_units()?.remove(0);
    assert_eq!(unit.len(), 2);
    // Applies the first save, and keeps its edit.
    ana.run_script(&format!("cp -a '{}/{}' edit", directory.trim(), unit[0].id)).await?;
    retry_until_ok(WAIT_TIMEOUT, || store.retry_unit(&unit[..1], RetryBase::Original)).await?;
    ana.run_script(&format!("mv edit '{}/{}'", directory.trim(), unit[0].id)).await?;

    ana.retry_script("meshdrive unsaved retry").await?;
    assert_eq!(ana.run_script("meshdrive unsaved --json; cat drive/roads.shx drive/roads.dbf").await?, "anaana");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE and GDAL"]
async fn gdal_cannot_replace_a_dataset_that_an_outage_hid_from_it() -> Result<()> {
    let (fleet, ana, _) = launch_mounted_drive().await?;
    ana.run_script("printf 'WKT,name\\n\"POINT (1 1)\",old\\n' > sites.csv; ogr2ogr drive/sites.gpkg sites.csv")
        .await?;
    fleet.peers[LAPTOP_INDEX].kill()?;
    // These are the steps of `ogr2ogr -append`.
    let mut program = ana.spawn_command(
        r#"/usr/bin/python3 -uc 'import sys; from osgeo import ogr
ogr.DontUseExceptions(); assert not ogr.Open("drive/sites.gpkg"); print("missing"); sys.stdin.read()
ogr.GetDriverByName("GPKG").CreateDataSource("drive/sites.gpkg")'"#,
    )?;
    program.read_until("missing").await?;
    fleet.peers[LAPTOP_INDEX].start()?;
    fleet.peers[LAPTOP_INDEX].wait_until_ready().await?;
    program.wait_for_exit_code().await?;
    assert_contains(&ana.run_script("ogrinfo -ro -al drive/sites.gpkg; rm drive/sites.gpkg").await?, &["= old"]);
    Ok(())
}
