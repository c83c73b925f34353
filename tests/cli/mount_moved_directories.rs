//! Open files and kept edits below a directory that a colleague renames.

use std::fs::{self, File};
use std::io::{Read, Write};

use anyhow::Result;

use crate::mounted_user::launch_mounted_drive;
use crate::user::assert_contains;

#[tokio::test]
#[ignore = "needs FUSE"]
async fn open_files_are_read_and_saved_under_the_new_name_and_keep_their_leases() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script("head -c 5000000 /dev/urandom > scan; meshdrive put scan job/day/scan; echo 1 > drive/job/log")
        .await?;
    let mut scan = File::open(ana.get_path("drive/job/day/scan"))?;
    let mut log = File::options().append(true).open(ana.get_path("drive/job/log"))?;
    let mut notes = File::create(ana.get_path("drive/job/day/notes"))?;
    let mut shapes = File::create(ana.get_path("drive/job/sites.shp"))?;
    ben.retry_script("meshdrive mv job final").await?;
    ana.run_script("meshdrive ls --consistency latest final").await?;

    let mut content = Vec::new();
    scan.read_to_end(&mut content)?;
    assert!(content == fs::read(ana.get_path("scan"))?);
    // The sleep outlasts a lease that is not renewed.
    assert_contains(&ben.run_failing_script("sleep 11; echo ben | tee -a drive/final/log", 1).await?, &["busy"]);
    for mut file in [&mut log, &mut notes, &mut shapes] {
        Write::write_all(&mut file, b"2\n")?;
        file.sync_all()?;
    }
    drop((log, notes, shapes));
    let script = "for path in log day/notes sites.shp; do meshdrive cat --consistency latest final/$path; done
        echo 3 >> drive/final/log; ls drive";
    assert_eq!(ben.run_script(script).await?, "1\n2\n2\n2\nfinal\n");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn kept_edit_is_exported_and_retried_after_the_rename() -> Result<()> {
    let (fleet, ana, ben) = launch_mounted_drive().await?;
    ben.run_script("printf 0123456789 | meshdrive put - job/plan").await?;
    ana.retry_script("ls drive/job/plan").await?;
    let mut files = [
        File::options().write(true).open(ana.get_path("drive/job/plan"))?,
        File::create(ana.get_path("drive/job/new"))?,
    ];
    fleet.peers[4].kill()?;
    for file in &mut files {
        file.write_all(b"ana")?;
        assert!(file.sync_all().is_err());
    }
    drop(files);
    ben.run_script("meshdrive mv job final").await?;
    fleet.peers[4].start()?;
    fleet.peers[4].wait_until_ready().await?;

    let ids = ana.collect_field("meshdrive unsaved --json", "id").await?;
    assert_eq!(ana.run_script(&format!("meshdrive unsaved export {} -", ids[0])).await?, "ana3456789");
    // The leases of the failed saves have to expire first.
    ana.retry_script("meshdrive unsaved retry").await?;
    assert_eq!(ana.run_script("cat drive/final/plan drive/final/new; ls drive").await?, "ana3456789anafinal\n");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn close_of_a_duplicate_after_the_rename_saves_nothing_and_keeps_the_lease() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script("mkdir drive/job; printf 1 > drive/job/log").await?;
    let mut log = File::options().append(true).open(ana.get_path("drive/job/log"))?;
    ben.retry_script("meshdrive mv job final").await?;
    ana.run_script("meshdrive ls --consistency latest final").await?;
    log.write_all(b"2")?;
    log.sync_all()?;
    log.write_all(b"3")?;
    drop(log.try_clone()?);
    assert_eq!(ben.run_script("meshdrive cat --consistency latest final/log").await?, "12");
    assert_contains(&ben.run_failing_script("echo ben | tee -a drive/final/log", 1).await?, &["busy"]);
    Ok(())
}
