//! Each interface reports a volume's quota and that it is read-only, and keeps the refused work.

use anyhow::Result;

use crate::mount_volumes::{define_dav, mount_drive};
use crate::user::{User, assert_contains, launch_drive};

#[tokio::test]
#[ignore = "needs FUSE"]
async fn mount_and_other_interfaces_report_quota_and_read_only_and_keep_refused_edits() -> Result<()> {
    let (fleet, ..) = launch_drive().await?;
    let admin = User::create(Some(fleet.peers[0].data_directory.clone()))?;
    let (ana, dav) = (mount_drive(&fleet.peers[4]).await?, define_dav(&fleet.peers[4])?);
    fleet.create_volume("north", None).await?;
    ana.run_script("head -c 60K /dev/urandom > scan; meshdrive put scan north/old; meshdrive put scan outside").await?;
    assert_contains(&ana.run_failing_script("meshdrive volume set north --quota 1TB", 6).await?, &["admin"]);
    assert_contains(&admin.run_failing_script("meshdrive volume set north --quota 2Tb", 2).await?, &["bits or bytes"]);
    admin.run_script("meshdrive volume set north --quota 100KiB").await?;
    assert_contains(&ana.retry_script("meshdrive volume list | grep 100").await?, &["60.0 KiB", "100.0 KiB"]);

    for command in ["put scan north/new", "cp outside north/new", "mv outside north/new"] {
        let error = ana.run_failing_script(&format!("meshdrive {command}"), 5).await?;
        assert_contains(&error, &["\"north\" uses 60.0 KiB of its quota of 100.0 KiB"]);
    }
    let reply = ana.run_script(&format!("{dav}; dav PUT north/new -T scan; cat reply")).await?;
    assert_contains(&reply, &["507 ", "quota_exceeded"]);
    for script in ["cp scan drive/north/copied", "{ cat scan; } > drive/north/redirected"] {
        assert_contains(&ana.run_failing_script(script, 1).await?, &["Disk quota exceeded"]);
    }
    let error = ana.run_failing_script("mkdir job; cp scan job/synced; meshdrive sync job north --once", 5).await?;
    assert_contains(&error, &["synced", "quota"]);
    ana.run_script("cmp scan job/synced; cmp scan job/old; meshdrive cat outside | cmp scan").await?;
    ana.retry_script("test $(meshdrive unsaved --json | wc -l) = 2").await?;

    ana.run_script("rm drive/north/old; meshdrive put scan north/new").await?;
    admin.run_script("meshdrive volume set north --quota none").await?;
    ana.run_script("meshdrive sync job north --once").await?;
    for id in ana.collect_field("meshdrive unsaved --json", "id").await? {
        ana.run_script(&format!("meshdrive unsaved retry {id}")).await?;
    }
    ana.run_script("for name in copied redirected synced; do meshdrive cat north/$name | cmp scan; done").await?;

    // The file is open, and has its lease, when the volume becomes read-only.
    let mut editor = ana.spawn_command(r#"perl -e '$|=1; open F, ">>drive/north/new" or die; print "open\n"; <STDIN>; print F "edit"; close F or print "failed: $!\n"; print "done\n"'"#)?;
    editor.read_until("open").await?;
    assert_contains(&admin.run_script("meshdrive volume set north --read-only true").await?, &["read-only"]);
    drop(editor.child.stdin.take());
    assert_contains(&editor.read_until("done").await?, &["failed: Permission denied"]);
    for command in ["put scan north/late", "rm north/copied", "mv north/copied moved", "mkdir north/late"] {
        assert_contains(
            &ana.run_failing_script(&format!("meshdrive {command}"), 6).await?,
            &["\"north\" is read-only"],
        );
    }
    let reply = ana.run_script(&format!("{dav}; dav PUT north/late -T scan; cat reply")).await?;
    assert_contains(&reply, &["403 ", "is read-only"]);
    for script in ["cp scan drive/north/late", "rm drive/north/copied"] {
        assert_contains(&ana.run_failing_script(script, 1).await?, &["Permission denied"]);
    }
    let error = ana.run_failing_script("echo edit > job/synced; meshdrive sync job north --once", 6).await?;
    assert_contains(&error, &["synced", "is read-only"]);
    ana.run_script("cmp scan drive/north/copied; cmp scan job/copied; meshdrive cat north/synced | cmp scan").await?;

    admin.run_script("meshdrive volume set north --read-only false").await?;
    let ids = ana.collect_field("meshdrive unsaved --json", "id").await?;
    ana.run_script(&format!("meshdrive unsaved retry {}; meshdrive sync job north --once", ids[0])).await?;
    assert_eq!(ana.run_script("meshdrive cat north/synced; meshdrive cat north/new | tail -c 4").await?, "edit\nedit");
    Ok(())
}

#[tokio::test]
async fn sync_moves_a_shapefile_in_a_full_volume() -> Result<()> {
    let (fleet, ana, _) = launch_drive().await?;
    fleet.create_volume("north", None).await?;
    ana.retry_script("meshdrive ls north").await?;
    let sync = "meshdrive sync job north --once";
    ana.run_script(&format!("mkdir -p job/draft; for e in dbf shp shx; do echo $e > job/draft/sites.$e; done; {sync}"))
        .await?;
    let admin = User::create(Some(fleet.peers[0].data_directory.clone()))?;
    admin.run_script("meshdrive volume set north --quota 12KiB").await?;
    ana.retry_script("meshdrive volume list | grep '12.0 KiB.*12.0 KiB'").await?;
    ana.run_script(&format!("mv job/draft/* job; {sync}; {sync}")).await?;
    let files = ana.run_script("meshdrive get -r --consistency latest north copy >&2; grep -r . copy | sort").await?;
    assert_eq!(files, "copy/sites.dbf:dbf\ncopy/sites.shp:shp\ncopy/sites.shx:shx\n");
    Ok(())
}
