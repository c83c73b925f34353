//! A call that fails changes nothing, and a save that fails does not make its own program stale.

use std::fs::File;
use std::io::Write;

use anyhow::{Result, ensure};
use meshdrive_client::HttpDrive;
use meshdrive_core::interface::Drive;
use meshdrive_testbed::{Fleet, retry_until_ok};

use crate::mounted_user::launch_mounted_drive;
use crate::user::{WAIT_TIMEOUT, assert_contains};

/// The index of the first user's laptop.
const LAPTOP_INDEX: usize = 4;
const READ_LOG: &str = "meshdrive cat --consistency latest log";

async fn start_laptop(fleet: &Fleet) -> Result<()> {
    fleet.peers[LAPTOP_INDEX].start()?;
    fleet.peers[LAPTOP_INDEX].wait_until_ready().await.map(drop)
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn failed_truncation_leaves_the_content() -> Result<()> {
    let (fleet, ana, ben) = launch_mounted_drive().await?;
    let mut log = File::options().create(true).append(true).open(ana.get_path("drive/log"))?;
    log.write_all(b"saved ")?;
    log.sync_all()?;
    log.write_all(b"pending ")?;
    fleet.peers[LAPTOP_INDEX].kill()?;
    ana.run_script(r#"perl -e 'exit truncate "drive/log", 0'"#).await?;
    start_laptop(&fleet).await?;
    log.write_all(b"later")?;
    log.sync_all()?;
    assert_eq!(ben.run_script(READ_LOG).await?, "saved pending later");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn logger_continues_after_the_retry_of_its_kept_edit() -> Result<()> {
    let (fleet, ana, ben) = launch_mounted_drive().await?;
    let mut log = File::options().create(true).append(true).open(ana.get_path("drive/log"))?;
    fleet.peers[LAPTOP_INDEX].kill()?;
    log.write_all(b"1")?;
    assert!(log.sync_all().is_err());
    let (drive, path) = (HttpDrive::from_data_directory(&fleet.peers[0].data_directory)?, "log".parse()?);
    retry_until_ok(WAIT_TIMEOUT, || async {
        ensure!(drive.get_lease_holder(&path, WAIT_TIMEOUT).await?.is_none(), "the lease has not expired");
        Ok(())
    })
    .await?;
    start_laptop(&fleet).await?;
    ana.retry_script("meshdrive unsaved retry").await?;
    log.write_all(b"2")?;
    log.sync_all()?;
    assert_eq!(ben.run_script(READ_LOG).await?, "12");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn forced_retry_replaces_a_later_version_although_the_failed_save_was_applied() -> Result<()> {
    let (fleet, ana, ben) = launch_mounted_drive().await?;
    let mut log = File::create(ana.get_path("drive/log"))?;
    log.write_all(b"ana")?;
    fleet.peers[LAPTOP_INDEX].kill()?;
    assert!(log.sync_all().is_err());
    drop(log);
    start_laptop(&fleet).await?;
    // A copy of the edit stands for one whose save was applied without a reply.
    ana.run_script("cp -a .local/share/meshdrive/unsaved edits").await?;
    ana.retry_script("meshdrive unsaved retry").await?;
    ana.run_script("cd edits; cp -a --parents */*/*-v2 ../.local/share/meshdrive/unsaved").await?;
    ben.retry_script("printf ben | meshdrive put --force - log").await?;
    let ids = ana.collect_field("meshdrive unsaved --json", "id").await?;
    ana.run_script(&format!("meshdrive unsaved retry --force {}", ids[0])).await?;
    assert_eq!(ben.run_script(READ_LOG).await?, "ana");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn pending_changes_without_a_lease_hide_no_save() -> Result<()> {
    let (fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script("printf old > drive/log").await?;
    let mut log = File::options().append(true).open(ana.get_path("drive/log"))?;
    log.write_all(b"ana")?;
    fleet.peers[LAPTOP_INDEX].kill()?;
    ben.retry_script("printf ben | meshdrive put --force - log").await?;
    start_laptop(&fleet).await?;
    ana.retry_script("grep ben drive/log").await?;
    assert!(log.sync_all().is_err());
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn refused_openings_hide_no_save() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    let mut log = File::create(ben.get_path("drive/log"))?;
    log.sync_all()?;
    ana.retry_script("cat drive/log").await?;
    let command = r#"perl -e '1 until open F, ">>", "drive/log"'"#;
    let _waiting_writers = (0..3).map(|_| ana.spawn_command(command)).collect::<Result<Vec<_>>>()?;
    for size in 1..=20 {
        log.write_all(b"x")?;
        log.sync_all()?;
        assert_eq!(ana.run_script(&format!("{READ_LOG} > /dev/null; cat drive/log")).await?.len(), size);
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn names_of_one_path_share_the_timeout_of_a_paused_peer() -> Result<()> {
    let (fleet, ana, _) = launch_mounted_drive().await?;
    let path = "a/b/c/d/e/f/g/h/notes";
    ana.run_script(&format!("echo notes | meshdrive put - {path}; cat drive/{path}")).await?;
    fleet.peers[LAPTOP_INDEX].pause()?;
    // With a timeout for each name, this would take 200 s and exit with 124.
    let message = ana.run_failing_script(&format!("sleep 2; timeout 60 cat drive/{path}"), 1).await?;
    assert_contains(&message, &["Input/output error"]);
    fleet.peers[LAPTOP_INDEX].resume()?;
    assert_eq!(ana.retry_script(&format!("cat drive/{path}")).await?, "notes\n");
    Ok(())
}
