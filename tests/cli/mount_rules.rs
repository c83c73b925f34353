//! The promises of the drive, as the mount keeps them.

use std::fs::{File, Permissions};
use std::io::{Read, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;

use crate::mounted_user::launch_mounted_drive;
use crate::user::assert_contains;

#[tokio::test]
#[ignore = "needs FUSE"]
async fn close_saves_one_version_and_frees_the_lease() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script("{ echo a; /bin/echo b; ls drive > listing; echo c; } > drive/log").await?;
    assert_eq!(ben.collect_field("echo d | meshdrive append --json log", "version").await?, [2]);
    ana.run_script("echo e >> drive/log").await?;
    assert_eq!(ben.run_script("echo f >> drive/log; cat drive/log").await?, "a\nb\nc\nd\ne\nf\n");
    assert_eq!(ana.run_script("cat listing").await?, "log\n");

    // `flock` creates its file through a read-only descriptor.
    ana.run_script("flock drive/lock true").await?;
    assert_eq!(ben.collect_field("echo d | meshdrive append --json lock", "version").await?, [2]);
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn second_writer_is_refused_and_sees_the_holder_through_renames() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script("mkdir drive/old").await?;
    let mut file = File::create(ana.get_path("drive/old/draft"))?;
    file.write_all(b"first ")?;
    ana.run_script("mv drive/old/draft drive/old/plan; mv drive/old drive/new").await?;
    ben.retry_script("cat drive/new/plan").await?;
    assert_contains(&ben.run_failing_script("echo ben | tee drive/new/plan", 1).await?, &["busy"]);
    let holder = ben.run_script("getfattr --only-values -n user.meshdrive.lease drive/new/plan").await?;
    assert_eq!(holder, "user-0 on laptop-0");

    file.write_all(b"second")?;
    file.sync_all()?;
    assert_eq!(ben.run_script("meshdrive cat --consistency latest new/plan").await?, "first second");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn open_file_stays_on_its_version() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script("head -c 5000000 /dev/urandom > scan; meshdrive put scan").await?;
    let mut file = File::open(ana.get_path("drive/scan"))?;
    let mut content = vec![0; 100];
    file.read_exact(&mut content)?;
    ben.run_script("echo short | meshdrive put --force - scan").await?;
    assert_eq!(ana.run_script("meshdrive cat --min-version 2 scan >&2; cat drive/scan").await?, "short\n");
    ana.run_script("rm drive/scan").await?;
    file.read_to_end(&mut content)?;
    assert!(content == std::fs::read(ana.get_path("scan"))?);
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn every_way_of_saving_is_refused_after_a_colleague_saved_even_if_an_indexer_read_since() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    let ways_of_saving = [
        r#"rename "drive/temp", "drive/plan""#,
        r#"rename("drive/plan", "drive/plan.bak") && rename "drive/temp", "drive/plan""#,
        r#"unlink("drive/plan") && rename "drive/temp", "drive/plan""#,
        r#"open(F, ">", "drive/plan") && syswrite(F, "ana") && close F"#,
        r#"open(F, "+<", "drive/plan") && syswrite(F, "ana") && close F"#,
    ];
    for save in ways_of_saving {
        let editor = format!(
            r#"perl -e '$| = 1; open F, "drive/plan"; <F>; close F; print "opened\n"; <STDIN>;
                open F, ">", "drive/temp"; print F "ana"; close F; exit !({save})'"#
        );
        ana.run_script("printf old | meshdrive put --force - plan").await?;
        let mut stale_editor = ana.spawn_command(&editor)?;
        stale_editor.read_until("opened").await?;
        ben.run_script("printf ben | meshdrive put --force - plan").await?;
        ana.retry_script("grep ben drive/plan").await?;
        assert_eq!(stale_editor.wait_for_exit_code().await?, Some(1), "{save}");
        assert_eq!(ben.run_script("meshdrive cat --consistency latest plan").await?, "ben", "{save}");

        ana.run_script(&editor).await?;
        assert_eq!(ben.run_script("meshdrive cat --consistency latest plan").await?, "ana", "{save}");
    }
    assert_eq!(ben.run_script("meshdrive cat --version 1 plan").await?, "old");
    assert_eq!(ana.collect_field("meshdrive unsaved --json", "path").await?, ["plan"; 3]);
    ana.run_failing_script("meshdrive unsaved retry", 3).await?;
    let ids = ana.collect_field("meshdrive unsaved --json", "id").await?;
    assert_eq!(ana.run_script(&format!("meshdrive unsaved export {} -", ids[0])).await?, "ana");
    ana.run_script(&format!("meshdrive unsaved retry --force {}; meshdrive unsaved discard {}", ids[0], ids[1]))
        .await?;
    assert_eq!(ana.collect_field("meshdrive unsaved --json", "id").await?, ids[2..]);
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn writer_whose_lease_was_taken_over_is_refused_and_keeps_its_edit() -> Result<()> {
    let (fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script("printf 0123456789 | tee drive/plan drive/notes drive/locked").await?;
    let open_and_edit = |path| -> Result<File> {
        let mut file = File::options().write(true).open(ana.get_path(path))?;
        file.write_all(b"ana")?;
        Ok(file)
    };
    let (notes, locked) = (open_and_edit("drive/notes")?, open_and_edit("drive/locked")?);
    let plan = open_and_edit("drive/plan")?;
    fleet.peers[4].pause()?;
    ben.run_script(
        "meshdrive lock --wait locked -- true; printf ben | meshdrive lock --wait plan -- meshdrive put -f - plan",
    )
    .await?;
    fleet.peers[4].resume()?;
    fleet.peers[4].wait_until_ready().await?;

    // The lease of `locked` was superseded without a save, and that of `notes` has at most expired.
    for file in [&plan, &locked, &locked] {
        assert_eq!(file.sync_all().map_err(|error| error.kind()), Err(std::io::ErrorKind::StaleNetworkFileHandle));
    }
    notes.sync_all()?;
    drop(plan);
    ana.retry_script("grep ben drive/plan").await?;
    let ids = ana.collect_field("meshdrive unsaved --json", "id").await?;
    assert_eq!(ids.len(), 2);
    assert_eq!(ana.run_script(&format!("meshdrive unsaved export {} copy; cat copy", ids[0])).await?, "ana3456789");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn idle_writer_without_a_lease_hides_no_save_and_is_refused_later() -> Result<()> {
    let (fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script("printf old > drive/plan").await?;
    let mut plan = File::options().append(true).open(ana.get_path("drive/plan"))?;
    fleet.peers[4].pause()?;
    ben.run_script("printf ben | meshdrive lock --wait plan -- meshdrive put -f - plan").await?;
    fleet.peers[4].resume()?;
    fleet.peers[4].wait_until_ready().await?;

    plan.sync_all()?;
    ana.retry_script("grep ben drive/plan").await?;
    plan.write_all(b"ana")?;
    assert_eq!(plan.sync_all().map_err(|error| error.kind()), Err(std::io::ErrorKind::StaleNetworkFileHandle));
    assert_eq!(ana.collect_field("meshdrive unsaved --json", "size").await?, [6]);
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn temporary_file_is_kept_if_the_peer_dies_before_its_rename() -> Result<()> {
    let (fleet, ana, _) = launch_mounted_drive().await?;
    ana.run_script("mkdir drive/site; echo old > drive/site/plan; echo new > drive/site/temp").await?;
    let mut notes = File::create(ana.get_path("drive/site/notes"))?;
    notes.write_all(b"refused")?;
    fleet.peers[4].kill()?;
    // The sleep outlasts the kernel's cache of the names.
    ana.run_failing_script("sleep 2; mv drive/site/temp drive/site/plan", 1).await?;
    let ids = ana.collect_field("meshdrive unsaved --json", "id").await?;
    assert_eq!(ana.run_script(&format!("meshdrive unsaved export {} -", ids[0])).await?, "new\n");
    drop(notes);
    for _ in 0..3 {
        assert!(File::open(ana.get_path("drive/site/notes")).is_err(), "the refused draft was opened");
    }
    fleet.peers[4].start()?;
    fleet.peers[4].wait_until_ready().await?;
    ana.run_script(&format!("rm drive/site/temp; meshdrive unsaved retry {}", ids[0])).await?;
    assert_eq!(ana.run_script("cat drive/site/plan").await?, "new\n");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn stale_save_is_refused_after_a_restart_of_the_mount() -> Result<()> {
    let (_fleet, mut ana, ben) = launch_mounted_drive().await?;
    ana.run_script("printf old > drive/plan").await?;
    let editor = r#"perl -e '$| = 1; open F, "drive/plan"; <F>; close F; print "opened\n"; <STDIN>;
        exit !(open(F, ">", "drive/plan") && close F)'"#;
    let mut stale_editor = ana.spawn_command(editor)?;
    stale_editor.read_until("opened").await?;
    ana.restart_mount().await?;
    ben.run_script("printf ben | meshdrive put --force - plan").await?;
    ana.retry_script("grep ben drive/plan").await?;
    assert_eq!(stale_editor.wait_for_exit_code().await?, Some(1));
    assert_eq!(ben.run_script("meshdrive cat --consistency latest plan").await?, "ben");
    ana.run_script(editor).await.map(drop)
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn attributes_of_a_temporary_file_are_saved_by_its_rename_or_fsync_or_else_by_themselves() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    let create_file = |name: &str| -> Result<_> {
        let path = ana.get_path(&format!("drive/{name}"));
        File::create_new(&path)?.write_all(b"content")?;
        std::fs::set_permissions(&path, Permissions::from_mode(0o751))?;
        File::open(&path)?.set_modified(UNIX_EPOCH + Duration::from_secs(5))?;
        assert_eq!(path.metadata()?.mode() & 0o777, 0o751);
        Ok(path)
    };
    let describe = |name| format!("meshdrive log --json --consistency latest {name} | tail -1");
    let check = |name| format!("{} | grep '\"mode\":489' | grep '\"modified_ns\":5000000000'", describe(name));
    std::fs::rename(create_file(".renamed")?, ana.get_path("drive/plan"))?;
    ben.run_script(&check("plan")).await?;
    assert_eq!(ben.collect_field(&describe("plan"), "moved_from").await?, [".renamed"]);
    File::open(create_file(".synced")?)?.sync_all()?;
    ben.run_script(&check(".synced")).await?;
    create_file("visible")?;
    ben.run_script(&check("visible")).await?;
    create_file(".left")?;
    ben.retry_script(&check(".left")).await.map(drop)
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn recursive_copy_holds_the_lease_of_its_next_file_and_releases_an_unused_one() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script("mkdir source; cd source; echo 1 | tee a b c").await?;
    let copy_file = |name: &str| {
        let mut source = File::open(ana.get_path(&format!("source/{name}")))?;
        std::io::copy(&mut source, &mut File::create_new(ana.get_path(&format!("drive/job/{name}")))?)
    };
    std::fs::create_dir(ana.get_path("drive/job"))?;
    copy_file("a")?;
    copy_file("b")?;
    let socket = "--unix-socket \"$MESHDRIVE_DATA_DIR/api.sock\"";
    ben.retry_script(&format!("curl -sS {socket} http://localhost/v1/leases/job/c | grep user-0")).await?;
    ben.retry_script("echo 2 | meshdrive put - job/c").await?;
    assert!(copy_file("c").is_err_and(|error| error.kind() == std::io::ErrorKind::AlreadyExists));
    assert_eq!(ben.run_script("cat drive/job/a drive/job/b drive/job/c").await?, "1\n1\n2\n");
    Ok(())
}
