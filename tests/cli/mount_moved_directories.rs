//! Open files, working directories and kept edits below a directory that is renamed.

use std::fs::{self, File};
use std::io::{Read, Write};

use anyhow::Result;

use crate::mounted_user::{MountedUser, launch_mounted_drive};
use crate::user::assert_contains;

const RENAME_COUNT: usize = 20;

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

#[tokio::test]
#[ignore = "needs FUSE"]
async fn working_directory_follows_the_rename_and_never_reaches_the_replacement() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    let steps = [
        ("ls", "day\n"),
        ("cat day", "old"),
        ("rm day", ""),
        ("printf new > new", "day\nnew\n"),
        ("mkdir new", "day\nnew\n"),
        ("mv day new", "new\n"),
    ];
    let cases = steps.into_iter().flat_map(|step| [(step, false), (step, true)]);
    for (index, ((step, expected_output), is_replaced)) in cases.enumerate() {
        let [name, new_name] = ["job", "done"].map(|prefix| format!("{prefix}-{index}"));
        ana.run_script(&format!("printf old | meshdrive put - {name}/day")).await?;
        let script = format!("cd drive/{name}; cat day; echo ready; read line || :; {{ {step}; }} > ~/output");
        let mut shell = ana.spawn_command(&format!("sh -ec '{script}'"))?;
        shell.read_until("ready").await?;
        ben.retry_script(&format!("meshdrive mv {name} {new_name}")).await?;
        if is_replaced {
            ben.run_script(&format!("printf other | meshdrive put - {name}/day")).await?;
        }
        ana.run_script(&format!("meshdrive ls --consistency latest; ! test -e drive/{name}/missing")).await?;
        assert_eq!(shell.wait_for_exit_code().await?, Some(0), "{step}");
        let output = match step {
            "ls" | "cat day" => ana.run_script("cat output").await?,
            _ => list_names(&ben, &new_name).await?,
        };
        assert_eq!(output, expected_output, "{step}");
        assert_eq!(list_names(&ben, "/").await?.lines().any(|other_name| other_name == name), is_replaced, "{step}");
        if is_replaced {
            assert_eq!(list_names(&ben, &name).await?, "day\n", "{step}");
        }
    }
    Ok(())
}

async fn list_names(user: &MountedUser, path: &str) -> Result<String> {
    let names = user.collect_field(&format!("meshdrive ls --json --consistency latest {path}"), "name").await?;
    let mut lines = Vec::from_iter(names.iter().filter_map(|name| name.as_str()).map(|name| format!("{name}\n")));
    lines.sort();
    Ok(lines.concat())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn programs_inside_a_directory_are_not_disturbed_by_its_rename_on_the_same_mount() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    let script = r#"mkdir drive/job-0; cd drive/job-0
        for writer in 1 2 3 4; do
            (for number in $(seq 10); do echo $number >> log-$writer; echo > file-$writer-$number; done; : > ~/done-$writer) &
            processes="$processes $!"
        done
        cd ~; index=0
        until [ -e done-1 ] || [ $index = 30 ]; do mv drive/job-$index drive/job-$((index + 1)); index=$((index + 1)); done
        for process in $processes; do wait $process; done
        mv drive/job-$index drive/final; cat drive/final/log-* | wc -l"#;
    assert_eq!(ana.run_script(script).await?, "40\n");
    assert_eq!(list_names(&ben, "/").await?, "final\n");
    assert_eq!(list_names(&ben, "final").await?.lines().count(), 44);
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn each_entry_that_is_created_during_a_colleagues_renames_is_in_the_renamed_directory() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    let mut program = ana.spawn_command(
        r#"perl -e '$| = 1; mkdir "drive/job-0"; chdir "drive/job-0" or die; print "ready\n"; fork; fork;
            until (-e "$ENV{HOME}/stop") { $name = "$$-" . $number++; print "$name\n" if mkdir $name } 1 while wait > 0;
            print "ended $$\n"'"#,
    )?;
    program.read_until("ready").await?;
    for index in 0..RENAME_COUNT {
        ben.retry_script(&format!("meshdrive mv job-{index} job-{}", index + 1)).await?;
    }
    ana.run_script("touch stop").await?;
    let output = program.read_until(&format!("ended {}", program.child.id().unwrap_or_default())).await?;
    let names = list_names(&ben, &format!("job-{RENAME_COUNT}")).await?;
    for name in output.lines().filter(|line| !line.starts_with("ended")) {
        assert!(names.lines().any(|listed_name| listed_name == name), "{name} is in another directory");
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn removed_directory_accepts_a_change_of_its_mode() -> Result<()> {
    let (_fleet, ana, _) = launch_mounted_drive().await?;
    let script = r#"perl -e 'mkdir "drive/job"; open F, "drive/job"; rmdir "drive/job"; chmod 0700, \*F or die $!'"#;
    ana.run_script(script).await.map(drop)
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn kernel_learns_the_new_path_of_an_idle_working_directory() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    let mut shell = ana.spawn_command("sh -ec 'mkdir -p drive/job/day; cd drive/job/day; echo ready; read line'")?;
    shell.read_until("ready").await?;
    ben.retry_script("meshdrive mv job final").await?;
    let process_id = shell.child.id().unwrap_or_default();
    ana.retry_script(&format!("readlink /proc/{process_id}/cwd | grep 'drive/final/day$'")).await.map(drop)
}

#[tokio::test]
#[ignore = "needs FUSE and GDAL"]
async fn gdal_cannot_delete_a_database_just_after_the_rename_of_its_working_directory() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script(
        "mkdir -p drive/north/job; cd drive/north/job; sqlite3 sites.gpkg 'CREATE TABLE sites(id)'; : > notes",
    )
    .await?;
    // These are the calls of `ogr2ogr -append` if SQLite gets the old path from `getcwd`.
    let mut program = ana.spawn_command(
        r#"/usr/bin/python3 -uc 'import os, sys; from osgeo import ogr
os.chdir("drive/north/job"); path = os.getcwd(); print("ready"); sys.stdin.read()
while os.path.exists(path + "/sites.gpkg"): pass
os.unlink("notes"); os.unlink("sites.gpkg")'"#,
    )?;
    program.read_until("ready").await?;
    ben.retry_script("meshdrive mv north south").await?;
    assert_eq!(program.wait_for_exit_code().await?, Some(1));
    assert_eq!(list_names(&ben, "south/job").await?, "sites.gpkg\n");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn no_call_fails_or_reaches_a_replacement_during_a_colleagues_renames() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    // Each round begins with one rename, because a call gives up if its directory moves during each of its attempts.
    let mut program = ana.spawn_command(
        r#"perl -e '$| = 1; mkdir "drive/job-0"; chdir "drive/job-0" or die; mkdir "done"; print "ready\n";
            sub check { $_[0] or print "$_[1]: $!\n" }
            until (-e "$ENV{HOME}/stop") {
                check open(F, ">", "new"), "open"; print F ++$number; check close(F), "close"; check chmod(0600, "new"), "chmod";
                check rename("new", $number % 2 ? "plan" : "done/plan"), "rename";
                check mkdir("day"), "mkdir"; check symlink("plan", "day/link"), "symlink";
                check unlink("day/link"), "unlink"; check rmdir("day"), "rmdir"; open G, ">", "$ENV{HOME}/round";
            } print "ended\n"'"#,
    )?;
    program.read_until("ready").await?;
    for index in 0..RENAME_COUNT {
        ana.run_script("rm -f round; until [ -e round ]; do sleep 0.01; done").await?;
        ben.retry_script(&format!("meshdrive mv job-{index} job-{}", index + 1)).await?;
        if index % 2 == 0 {
            ben.run_script(&format!("printf ben | meshdrive put - job-{index}/plan")).await?;
        }
    }
    ana.run_script("touch stop").await?;
    assert_eq!(program.read_until("ended").await?, "ended\n");
    assert_eq!(list_names(&ben, "/").await?.lines().count(), RENAME_COUNT / 2 + 1);
    for index in (0..RENAME_COUNT).step_by(2) {
        let script = format!("meshdrive ls --consistency latest job-{index}; meshdrive cat job-{index}/plan");
        assert_eq!(ben.run_script(&script).await?, "plan\nben");
    }
    assert_eq!(ana.run_script("meshdrive unsaved --json").await?, "");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn edit_of_a_shapefile_opens_its_next_part_after_the_rename() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script("mkdir drive/job; for part in shp shx dbf; do printf 1 > drive/job/sites.$part; done").await?;
    let mut program = ana.spawn_command(
        r#"perl -e '$| = 1; chdir "drive/job"; open S, "+<", "sites.shp"; syswrite S, 2; print "opened\n"; <STDIN>;
            open T, "+<", "sites.dbf" or die $!; syswrite T, 2; close S and close T or die $!'"#,
    )?;
    program.read_until("opened").await?;
    ben.retry_script("meshdrive mv job final").await?;
    ana.run_script("meshdrive ls --consistency latest final").await?;
    assert_eq!(program.wait_for_exit_code().await?, Some(0));
    assert_eq!(ben.run_script("meshdrive ls --consistency latest final >&2; cat drive/final/*").await?, "221");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn edit_of_a_shapefile_follows_the_users_own_rename_and_leaves_the_old_path_free() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    let creation = "mkdir drive/job; for part in shp shx dbf; do printf 1 > drive/job/sites.$part; done";
    ana.run_script(creation).await?;
    let mut program = ana.spawn_command(
        r#"perl -e '$| = 1; chdir "drive/job"; open S, "+<", "sites.shp"; open X, "+<", "sites.shx"; syswrite S, 2;
            print "opened\n"; <STDIN>; syswrite X, 2; open T, "+<", "sites.dbf" or die $!; syswrite T, 2;
            close S and close X and close T or die $!'"#,
    )?;
    program.read_until("opened").await?;
    ana.run_script(&format!("mv drive/job drive/final; {creation}")).await?;
    assert_eq!(program.wait_for_exit_code().await?, Some(0));
    let script = "for path in job/sites final/sites; do for part in shp shx dbf; do
        meshdrive cat --consistency latest $path.$part; done; done";
    assert_eq!(ben.run_script(script).await?, "111222");
    assert_eq!(ana.run_script("meshdrive unsaved --json").await?, "");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn shapefile_is_edited_during_a_colleagues_renames() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script("mkdir drive/job-0; for part in shp shx dbf; do printf 1 > drive/job-0/sites.$part; done").await?;
    let mut program = ana.spawn_command(
        r#"perl -e '$| = 1; chdir "drive/job-0" or die; print "ready\n"; sub check { $_[0] or print "$_[1]: $!\n" }
            until (-e "$ENV{HOME}/stop") {
                for (qw(shp shx dbf)) { check open($files{$_}, "+<", "sites.$_"), "open $_" }
                check syswrite($files{dbf}, 2), "write" if ++$number % 4 == 0;
                for (qw(shp shx dbf)) { check close($files{$_}), "close $_" } open G, ">", "$ENV{HOME}/round";
            } print "ended\n"'"#,
    )?;
    program.read_until("ready").await?;
    let rename_count = 2 * RENAME_COUNT;
    for index in 0..rename_count {
        ana.retry_script("rm round").await?;
        ben.retry_script(&format!("meshdrive mv job-{index} job-{}", index + 1)).await?;
    }
    ana.run_script("touch stop").await?;
    assert_eq!(program.read_until("ended").await?, "ended\n");
    assert_eq!(list_names(&ben, "/").await?, format!("job-{rename_count}\n"));
    assert_eq!(ana.run_script("meshdrive unsaved --json").await?, "");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn open_directory_gets_its_new_path_whichever_name_is_looked_up_first() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    for (index, probe) in ["! -e drive/job", "-e drive/final"].into_iter().enumerate() {
        // The mount searches for working directories by itself, so only a descriptor shows what the lookup does.
        let script = format!("mkdir -p drive/job-{index}/day; exec 3< drive/job-{index}/day; echo ready; read line");
        let mut shell = ana.spawn_command(&format!("sh -ec '{script}'"))?;
        shell.read_until("ready").await?;
        ben.retry_script(&format!("meshdrive mv job-{index} final-{index}")).await?;
        ana.retry_script(&format!("test {probe}-{index}")).await?;
        let process_id = shell.child.id().unwrap_or_default();
        ana.retry_script(&format!("readlink /proc/{process_id}/fd/3 | grep 'drive/final-{index}/day$'")).await?;
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE and GDAL"]
async fn gdal_replaces_a_database_in_a_directory_that_was_removed_and_created_again() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    let export = "ogr2ogr drive/output/sites.gpkg sites.csv";
    ana.run_script(&format!(r"printf 'name,WKT\na,POINT(1 1)\n' > sites.csv; mkdir drive/output; {export}")).await?;
    ben.retry_script("meshdrive rm -r output").await?;
    ana.retry_script("test ! -e drive/output").await?;
    ana.run_script(&format!("mkdir drive/output; {export}; {export}")).await.map(drop)
}
