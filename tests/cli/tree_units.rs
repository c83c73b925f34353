//! `cp`, `mv`, `get -r` and `--exclude` change all parts of a unit or none, and no other file.

use anyhow::Result;
use meshdrive_client::HttpDrive;
use meshdrive_client::trees::{CopyOptions, TreeCopy};
use meshdrive_core::interface::{Consistency, Drive, ReadOptions};

use crate::user::{User, WAIT_TIMEOUT, assert_contains, launch_drive};

/// Defines `write_database PATH TEXT`, `write_log PATH TEXT` and `write_parts STEM TEXT EXTENSION...`.
const FUNCTIONS: &str = r#"write_database() { printf 'SQLite format 3\0%s' $2 > $1; }
    write_log() { printf '\067\177\006\202%s' $2 > $1-wal; }
    write_parts() { stem=$1; text=$2; shift 2; for extension; do echo $text > $stem.$extension; done; }"#;

async fn list_files(user: &User, path: &str) -> Result<String> {
    user.run_script(&format!("meshdrive ls -r --consistency latest {path} | grep -v '/$' | LC_ALL=C sort | xargs"))
        .await
}

#[tokio::test]
async fn cp_of_a_database_replaces_its_log_and_no_file_that_only_has_such_a_name() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    ana.run_script(&format!(
        "{FUNCTIONS}; mkdir -p job/new job/old; cd job; write_database new/db new; write_database old/db old; write_log old/db old
         echo new > new/field; echo old > old/field; : > old/field-journal; echo notes > old/db-journal; meshdrive put -r . job"
    ))
    .await?;
    ana.run_script("meshdrive cp job/old/db job/old/field copy/").await?;
    assert_eq!(list_files(&ana, "copy").await?, "db db-wal field\n");
    ana.run_script("meshdrive cp --force job/new/db job/old/db").await?;
    assert_eq!(list_files(&ana, "job/old").await?, "db db-journal field field-journal\n");
    ana.run_script("meshdrive cp -r --force job/new job/old").await?;
    assert_eq!(list_files(&ana, "job/old").await?, "db db-journal field field-journal\n");
    Ok(())
}

#[tokio::test]
async fn cp_of_a_shapefile_replaces_all_parts_or_none() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    ana.run_script(&format!(
        "{FUNCTIONS}; mkdir -p job/new job/old; write_parts job/new/roads new shp shx DBF
         write_parts job/old/roads old shp shx dbf prj qix; meshdrive put -r job job"
    ))
    .await?;
    let (copy, read_table) = ("meshdrive cp --force job/new/roads.shp job/old/", "meshdrive cat job/old/roads.dbf");
    assert_contains(&ana.run_failing_script(copy, 3).await?, &["roads.prj is a part of the replaced shapefile"]);
    assert_eq!(ana.run_script(read_table).await?, "old\n");
    ana.run_script(&format!("meshdrive rm job/old/roads.prj; {copy}")).await?;
    assert_eq!(list_files(&ana, "job/old").await?, "roads.DBF roads.shp roads.shx\n");
    assert_eq!(ana.run_script(read_table).await?, "new\n");

    // Parts that are copied one at a time stay.
    ana.run_script(
        "for extension in dbf shx shp; do meshdrive cp --force job/new/roads.$extension copy/lanes.$extension; done",
    )
    .await?;
    ana.run_script("meshdrive cp job/new/roads.shp copy/roads.bak").await?;
    assert_eq!(list_files(&ana, "copy").await?.to_lowercase(), "lanes.dbf lanes.shp lanes.shx roads.bak\n");
    Ok(())
}

#[tokio::test]
async fn cp_goes_on_after_a_failed_entry_and_skips_equal_bytes() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    ana.run_script(
        "mkdir -p job/photos; for name in a b photos/1; do echo $name > job/$name; done
         meshdrive put -r job job; meshdrive put -r job equal; meshdrive put job/a blocked/photos",
    )
    .await?;
    assert_contains(&ana.run_script("meshdrive cp -r job equal").await?, &["copied 0 files, 3 unchanged"]);
    ana.run_failing_script("meshdrive cp job/a job/missing job/b selection/", 4).await?;
    assert_eq!(list_files(&ana, "selection").await?, "a b\n");
    ana.run_failing_script("meshdrive cp -r job blocked", 3).await?;
    assert_eq!(list_files(&ana, "blocked").await?, "a b photos\n");
    Ok(())
}

#[tokio::test]
async fn mv_within_a_volume_takes_the_log_of_a_database_and_deletes_that_of_the_replaced_one() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    ana.run_script(&format!(
        "{FUNCTIONS}; mkdir job; cd job; for name in a b; do write_database $name $name; write_log $name $name; done
         write_database closed closed; write_log orphan orphan; echo notes | tee field field-journal a-journal
         meshdrive put -r . job; meshdrive mv job/field job/text; meshdrive mv job/a job/c"
    ))
    .await?;
    let other_names = "field-journal orphan-wal text";
    assert_eq!(list_files(&ana, "job").await?, format!("a-journal b b-wal c c-wal closed {other_names}\n"));
    for name in ["b", "orphan"] {
        let error = ana.run_failing_script(&format!("meshdrive mv job/closed job/{name}"), 3).await?;
        assert_contains(&error, &[&format!("job/{name}-wal exists"), "--force"]);
    }
    let log = ana.run_script("meshdrive mv --force job/c job/b >&2; meshdrive cat job/b-wal | tail -c 1").await?;
    assert_eq!(log, "a");
    ana.run_script("meshdrive mv --force job/closed job/b").await?;
    assert_eq!(list_files(&ana, "job").await?, format!("a-journal b {other_names}\n"));
    assert_contains(&ana.run_script("meshdrive log job/b").await?, &["job/closed"]);
    Ok(())
}

#[tokio::test]
async fn log_keeps_its_kind_beside_a_name_that_is_too_long_for_a_journal() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    let [long, too_long] = [250, 253].map(|length| "x".repeat(length));
    ana.run_script(&format!(
        "{FUNCTIONS}; mkdir job; cd job; write_database a 1; write_log a 1; meshdrive put -r . job
         meshdrive mv job/a job/{long}; meshdrive cp job/{long} job/b; meshdrive mv job/{long} job/c"
    ))
    .await?;
    for command in ["mv", "cp"] {
        let error = ana.run_script(&format!("! meshdrive {command} job/c job/{too_long} 2>&1")).await?;
        assert_contains(&error, &["job/c-wal", "too long"]);
    }
    assert_eq!(list_files(&ana, "job").await?, "b b-wal c c-wal\n");
    Ok(())
}

#[tokio::test]
async fn sync_excludes_all_parts_of_an_excluded_unit() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    let sync = "meshdrive sync --once work job --exclude db --exclude roads.dbf --exclude field > log";
    ana.run_script(&format!(
        "{FUNCTIONS}; mkdir work; cd work; write_database db 1; write_log db 1; write_parts roads 1 shp shx dbf
         echo notes | tee field field-journal; cd ..; {sync}"
    ))
    .await?;
    assert_eq!(list_files(&ana, "job").await?, "field-journal\n");
    ana.run_script("meshdrive put -r work/db work/db-wal work/roads.* job/").await?;
    ben.retry_script("meshdrive cat job/db; meshdrive cat job/roads.shp").await?;
    assert_eq!(ben.run_script(&format!("{sync}; ls work")).await?, "field-journal\n");
    Ok(())
}

#[tokio::test]
async fn mv_between_volumes_takes_all_parts_of_a_unit() -> Result<()> {
    let (fleet, ana, _) = launch_drive().await?;
    fleet.create_volume("camp", None).await?;
    ana.run_script(&format!(
        "{FUNCTIONS}; mkdir job; cd job; write_database db 1; write_log db 1; write_parts roads 1 shp shx dbf
         echo 1 | tee field field-journal; meshdrive put -r . job
         for name in db roads.shp field; do meshdrive mv job/$name camp/; done"
    ))
    .await?;
    assert_eq!(list_files(&ana, "camp").await?, "db db-wal field roads.dbf roads.shp roads.shx\n");
    assert_eq!(list_files(&ana, "job").await?, "field-journal\n");
    Ok(())
}

#[tokio::test]
async fn mv_between_volumes_replaces_no_deliberate_copy_of_an_earlier_version() -> Result<()> {
    let (fleet, ana, _) = launch_drive().await?;
    fleet.create_volume("camp", None).await?;
    ana.run_script("echo 1 | meshdrive put - plan; meshdrive cp plan camp/; echo 2 | meshdrive put --force - plan")
        .await?;
    // A refused move does not make the file a copy of the next one.
    for _ in 0..2 {
        ana.run_failing_script("meshdrive mv plan camp/", 3).await?;
    }
    assert_eq!(ana.run_script("meshdrive cat camp/plan").await?, "1\n");
    Ok(())
}

#[tokio::test]
async fn mv_between_volumes_replaces_its_own_copy_of_an_earlier_version() -> Result<()> {
    let (fleet, ana, ben) = launch_drive().await?;
    fleet.create_volume("camp", None).await?;
    ana.run_script(
        "mkdir -p job/deeper; for index in $(seq 120); do echo 1 > job/$(printf %0250d $index); done
         echo 1 > job/deeper/plan; meshdrive put -r job job",
    )
    .await?;
    // `mv` blocks on its output, of which a pipe holds 64 KiB. It then copies the last file, and cannot delete its source.
    let mut command =
        ana.spawn_command("sh -c 'meshdrive --json --timeout 60s mv --jobs 1 job camp/job; echo exit $?'")?;
    command.read_until("job/").await?;
    let mut lock = ben.spawn_command("meshdrive lock --ttl 60s job/deeper/plan -- sh -c 'echo locked; read line; echo 2 | meshdrive put --force - job/deeper/plan'")?;
    lock.read_until("locked").await?;
    assert!(command.read_until("exit ").await?.ends_with("exit 3\n"));
    drop(lock.child.stdin.take());
    assert_eq!(lock.wait_for_exit_code().await?, Some(0));
    let read_copy = "meshdrive cat --consistency latest camp/job/deeper/plan";
    assert_eq!(ana.run_script(&format!("{read_copy}; meshdrive mv job camp/job >&2; {read_copy}")).await?, "1\n2\n");
    Ok(())
}

#[tokio::test]
async fn move_between_volumes_copies_no_file_that_was_deleted_or_renamed_after_its_listing() -> Result<()> {
    let (fleet, ana, ben) = launch_drive().await?;
    fleet.create_volume("camp", None).await?;
    ana.run_script("mkdir job; echo 1 | tee job/kept job/deleted job/renamed; meshdrive put -r job job").await?;
    let drive = HttpDrive::from_data_directory(&fleet.peers[4].data_directory)?;
    let read_options = ReadOptions { consistency: Consistency::Latest, timeout: WAIT_TIMEOUT, ..Default::default() };
    let roots = vec![(drive.get_info(&"job".parse()?, read_options).await?, "camp/job".parse()?)];
    let options = CopyOptions { deletes_sources: true, timeout: WAIT_TIMEOUT, ..CopyOptions::default() };
    let copy = TreeCopy::plan_copy(&drive, roots, options).await?;
    ben.run_script("meshdrive rm job/deleted; meshdrive mv job/renamed job/final").await?;
    assert!(copy.run_steps().await.is_err());
    assert_eq!(list_files(&ana, "/").await?, "camp/job/kept job/final\n");
    Ok(())
}

#[tokio::test]
async fn get_installs_no_part_of_a_unit_if_one_fails() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    let format_save =
        |text| format!("{FUNCTIONS}; mkdir -p job; write_parts job/roads {text} shp shx dbf; meshdrive put -r job job");
    let fetch = "meshdrive get -r --force --consistency latest job job";
    ben.run_script(&format_save("old")).await?;
    ana.run_script(&format!("{fetch}; rm job/roads.shx; mkdir job/roads.shx")).await?;
    ben.run_script(&format_save("new")).await?;
    ana.run_failing_script(fetch, 1).await?;
    assert_eq!(ana.run_script("ls -A job | wc -l; cat job/roads.shp job/roads.dbf").await?, "3\nold\nold\n");
    assert_eq!(ana.run_script(&format!("rmdir job/roads.shx; {fetch} >&2; cat job/*")).await?, "new\n".repeat(3));
    Ok(())
}

#[tokio::test]
async fn exclusion_of_a_main_file_covers_its_unit() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    let options = "--exclude roads.shp --exclude db --exclude field";
    ana.run_script(&format!(
        "{FUNCTIONS}; mkdir job; cd job; write_database db 1; write_log db 1; write_parts roads 1 shp shx dbf
         echo 1 | tee field field-journal; meshdrive put -r . job"
    ))
    .await?;
    let fetch = format!("meshdrive get -r --consistency latest {options} job job >&2; ls job");
    assert_eq!(ben.run_script(&fetch).await?, "field-journal\n");
    ana.run_script(&format!("rm job/*; meshdrive put -r --delete {options} job job")).await?;
    assert_eq!(list_files(&ana, "job").await?, "db db-wal field roads.dbf roads.shp roads.shx\n");
    Ok(())
}

#[tokio::test]
async fn put_with_delete_keeps_what_was_missing_when_a_get_excluded_it() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ben.run_script(
        "mkdir -p job/Raw; echo 1 | tee job/plan job/notes job/Raw/early job/Raw/late; meshdrive put -r job job",
    )
    .await?;
    let (fetch, save) = ("meshdrive get -r --consistency latest job job", "meshdrive put -r --delete job job");
    ana.run_script(&format!(
        "{fetch}; rm job/notes job/Raw/early; {fetch} --exclude raw --exclude notes; rm job/Raw/late"
    ))
    .await?;
    ana.run_failing_script(save, 3).await?;
    assert_eq!(list_files(&ana, "job").await?, "Raw/early notes plan\n");
    ana.run_script(&format!("{fetch}; rm job/notes job/Raw/early; {save}")).await?;
    assert_eq!(list_files(&ana, "job").await?, "plan\n");
    Ok(())
}

#[tokio::test]
async fn copy_keeps_the_spelling_of_its_destination() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    ana.run_script(
        "echo 1 | meshdrive put - SCAN.LAS; echo 2 | meshdrive put - job/old/scan.las
         meshdrive cp SCAN.LAS job/new/scan.las; meshdrive cp --force SCAN.LAS job/old/scan.las",
    )
    .await?;
    assert_eq!(list_files(&ana, "job").await?, "new/scan.las old/scan.las\n");
    Ok(())
}
