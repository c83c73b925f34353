//! `sync --once` between the directories of two users.

use anyhow::Result;

use crate::user::{User, assert_contains, launch_drive};

const SYNC: &str = "meshdrive --timeout 60s sync --once work jobs/north";

/// Runs `script` in the user's directory, and then one pass. Returns the output of both.
async fn edit_and_sync(user: &User, script: &str) -> Result<String> {
    user.run_script(&format!("mkdir -p work; (cd work; {script}); {SYNC}")).await
}

/// As [`edit_and_sync`], for a pass that must exit with 3. Returns its standard error.
async fn edit_and_expect_refusal(user: &User, script: &str) -> Result<String> {
    user.run_failing_script(&format!("(cd work; {script}); {SYNC}"), 3).await
}

async fn assert_same_trees(first: &User, second: &User) -> Result<()> {
    first.run_script(&format!("diff -r --no-dereference work {}", second.get_path("work").display())).await.map(drop)
}

#[tokio::test]
async fn changes_travel_in_both_directions_and_renames_stay_renames() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    let script = "mkdir -p a/b empty old; echo 1 > a/b/f; echo 2 > g; echo 3 > old/h; : > zero; ln -s g link
        echo 4 > field-journal; head -c 5000000 /dev/urandom > large; echo 5 > run; echo 6 > kind";
    edit_and_sync(&ana, script).await?;
    assert_contains(&ben.run_script(SYNC).await?, &["9 files saved, 0 pending"]);
    assert_same_trees(&ana, &ben).await?;
    let inodes = ben.run_script("stat -c %i work/a/b/f work/large").await?;

    let script = "mv a moved; mkdir new; mv large new/scan; mv g G; rm -r old; chmod +x run; rm kind; mkdir kind";
    let renames = ["north/a to jobs/north/moved", "north/large to jobs/north/new/scan", "north/G"];
    assert_contains(&edit_and_sync(&ana, script).await?, &renames);
    // This edit follows the directory that was renamed meanwhile.
    assert_contains(&edit_and_sync(&ben, "echo edited >> a/b/f").await?, &renames);
    assert_eq!(ben.run_script("test -x work/run; stat -c %i work/moved/b/f work/new/scan").await?, inodes);
    ana.run_script(SYNC).await?;
    assert_same_trees(&ana, &ben).await?;
    assert_eq!(ana.run_script("cat work/moved/b/f; test -d work/kind; test ! -e work/old").await?, "1\nedited\n");
    for user in [&ana, &ben] {
        assert_eq!(user.run_script(SYNC).await?, "7 files saved, 0 pending, 0 in conflict\n");
    }
    Ok(())
}

#[tokio::test]
async fn execute_permission_that_changes_after_a_rename_is_fetched() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    edit_and_sync(&ana, "for name in set cleared both own; do echo $name > $name; done; chmod +x cleared").await?;
    ben.run_script(SYNC).await?;
    let script = "for name in *; do mv $name $name.sh; done; chmod +x set.sh both.sh; chmod -x cleared.sh";
    edit_and_sync(&ana, script).await?;
    edit_and_sync(&ben, "mv both both.sh; chmod +x own").await?;
    for user in [&ana, &ben] {
        let names = user.run_script(&format!("{SYNC} >&2; cd work; find * -perm -u+x | xargs")).await?;
        assert_eq!(names, "both.sh own.sh set.sh\n");
    }
    assert_eq!(ben.run_script(SYNC).await?, "4 files saved, 0 pending, 0 in conflict\n");
    Ok(())
}

#[tokio::test]
async fn unit_is_fetched_beside_empty_sidecars() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    edit_and_sync(&ana, ": > field").await?;
    ben.run_script(&format!("{SYNC}; touch work/field-journal work/field-wal")).await?;
    edit_and_sync(&ana, "echo new | tee field field-journal").await?;
    // The process would wait 45 s for each open of a file whose opens it blocks.
    ben.run_script(&format!("timeout --signal KILL 40 {SYNC}")).await?;
    assert_eq!(ben.run_script("cat work/field work/field-journal").await?, "new\nnew\n");
    Ok(())
}

#[tokio::test]
async fn stale_changes_are_refused_and_kept() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    edit_and_sync(&ana, "for name in plan.dwg edited deleted same; do echo base > $name; done").await?;
    ben.run_script(SYNC).await?;
    edit_and_sync(&ana, "echo ana | tee plan.dwg edited; echo both > same; rm deleted; mkdir kind").await?;
    let script = "echo ben | tee plan.dwg deleted kind; echo both > same; rm edited";
    let errors = edit_and_expect_refusal(&ben, script).await?;
    assert_contains(&errors, &["your edit is kept as", "plan (conflict by user-1 ", "so it is not deleted"]);
    assert_contains(&ana.run_script(SYNC).await?, &["6 files saved, 0 pending, 3 in conflict"]);
    assert_same_trees(&ana, &ben).await?;
    let contents = ana.run_script("cd work; cat plan.dwg edited same plan?*.dwg deleted* kind?*").await?;
    assert_eq!(contents, "ana\nana\nboth\nben\nben\nben\n");
    let conflicts = "meshdrive --json conflicts --consistency latest jobs/north | grep plan";
    assert_contains(&ana.run_script(conflicts).await?, &["\"member\":\"user-1\"", "\"other_member\":\"user-0\""]);
    ben.run_script(SYNC).await.map(drop)
}

#[tokio::test]
async fn save_from_an_editor_that_missed_a_fetched_version_keeps_that_version() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    edit_and_sync(&ana, "seq 20 > notes.txt").await?;
    ben.run_script(&format!("{SYNC}; cp work/notes.txt buffer")).await?;
    edit_and_sync(&ana, "sed -i 's/^5$/station five was moved/' notes.txt").await?;
    ben.run_script(SYNC).await?;
    edit_and_expect_refusal(&ben, "sed 's/^15$/fifteen is lost/' ../buffer > notes.txt").await?;
    assert_contains(&ben.run_script("cat work/'notes (version 2 by user-0).txt'").await?, &["five was moved"]);
    // Taking turns leaves no further copy.
    for user in [&ana, &ben] {
        user.run_script(SYNC).await?;
        assert_contains(&edit_and_sync(user, "sed -i '1i checked' notes.txt").await?, &["2 files saved"]);
    }
    Ok(())
}

#[tokio::test]
async fn stale_edit_that_resembles_the_colleagues_leaves_a_copy() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    let names = "saved-in-place saved-by-rename indexed opened";
    let write_files = |names: &str, row: &str| {
        format!("for name in {names}; do printf '101,5120.31,FENCE\\n102,5122.80,FENCE\\n{row}' > $name; done")
    };
    edit_and_sync(&ana, &write_files("saved-in-place saved-by-rename", "")).await?;
    edit_and_sync(&ben, &write_files("indexed opened", "")).await?;
    ana.run_script(&format!("{SYNC}; cat work/indexed")).await?;
    ben.run_script(SYNC).await?;
    edit_and_sync(&ben, &write_files(names, "103,5125.10,FENCE")).await?;
    // This program reads the old version only after its replacement.
    ana.run_script(&format!("exec 3< work/opened; {SYNC} 3<&-; cat work/indexed")).await?;
    let stale_saves = write_files("saved-in-place indexed opened new", "103,5125.77,FENCE");
    edit_and_expect_refusal(&ana, &format!("{stale_saves}; mv new saved-by-rename")).await?;
    assert_eq!(ana.run_script("grep -l 5125.10 work/*'(version 2 by user-1)' | wc -l").await?, "4\n");
    Ok(())
}

#[tokio::test]
async fn missing_or_empty_directory_and_mass_changes_wait_for_an_answer() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    let count_files = || ana.run_script("meshdrive ls --consistency latest jobs/north/data | wc -l");
    edit_and_sync(&ana, "mkdir data; for index in $(seq 30); do echo $index > data/$index; done").await?;
    for script in ["mv work away", "mkdir work", "rmdir work; mv away work; rm -r work/*"] {
        assert_contains(&ana.run_failing_script(&format!("{script}; {SYNC}"), 3).await?, &["paused", "--restore"]);
    }
    assert_contains(&ana.run_script(&format!("{SYNC} --restore")).await?, &["30 files saved, 0 pending"]);

    let errors = edit_and_expect_refusal(&ana, "for file in data/*; do echo encrypted > $file; done").await?;
    assert_contains(&errors, &["overwrite 30 files"]);
    assert_eq!(ana.run_script("meshdrive cat --consistency latest jobs/north/data/7").await?, "7\n");
    ana.run_script(&format!("{SYNC} --confirm")).await?;
    assert_contains(&edit_and_expect_refusal(&ana, "rm data/??").await?, &["delete 21 files"]);
    assert_eq!(count_files().await?, "30\n");
    ana.run_script(&format!("{SYNC} --confirm")).await?;
    assert_eq!(count_files().await?, "9\n");

    // Another directory at the same path is merged.
    ana.run_failing_script(&format!("mv work away; mkdir -p work/data; echo backup > work/data/1; {SYNC}"), 3).await?;
    assert_eq!(ana.run_script("cat work/data/1 work/data/1?* work/data/9").await?, "encrypted\nbackup\nencrypted\n");
    let errors = ana.run_failing_script(&format!("meshdrive mv jobs/north jobs/south; {SYNC}"), 3).await?;
    assert_contains(&errors, &["was deleted or moved on the drive"]);
    ana.run_script(&format!("{SYNC} --restore")).await?;
    assert_eq!(count_files().await?, "10\n");
    Ok(())
}

#[tokio::test]
async fn excluded_temporary_and_secret_files_stay_where_they_are() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    edit_and_sync(&ana, "mkdir Scans; echo 1 | tee Scans/a b b~ b.tmp '~$b' .~lock.c# b.dwl Cargo.lock").await?;
    let list_files = "cd work; find . -type f | LC_ALL=C sort";
    let output = ben.run_script(&format!("{SYNC} --exclude scans/ > log; {list_files}")).await?;
    assert_eq!(output, "./Cargo.lock\n./b\n");
    let script = format!("{SYNC} --exclude Scans > log; rm -r work/Scans; {SYNC} > log; cat work/Scans/a");
    assert_eq!(ana.run_script(&script).await?, "1\n");

    let script = format!("cp $MESHDRIVE_DATA_DIR/identity work/key; mkfifo work/pipe; echo 2 > work/B; {SYNC}");
    assert_contains(&ben.run_failing_script(&script, 1).await?, &["private key", "not a file", "rename one of them"]);
    assert_eq!(ana.run_script(SYNC).await?, "3 files saved, 0 pending, 0 in conflict\n");
    ben.run_failing_script("meshdrive sync --once $MESHDRIVE_DATA_DIR/state backup", 2).await.map(drop)
}

#[tokio::test]
async fn parts_of_a_unit_are_saved_and_refused_together() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    edit_and_sync(&ana, "echo base | tee roads.shp roads.shx roads.dbf").await?;
    ben.run_script(SYNC).await?;
    edit_and_sync(&ana, "echo ana > roads.dbf").await?;
    assert_eq!(ana.collect_field("meshdrive --json log jobs/north/roads.shp", "version").await?, [1, 2]);
    edit_and_expect_refusal(&ben, "echo ben > roads.shx").await?;
    let contents = ben.run_script("cd work; cat roads.shp roads.shx roads.dbf roads?*.shp roads?*.shx roads?*.dbf");
    assert_eq!(contents.await?, "base\nbase\nana\nbase\nben\nbase\n");

    // The copy is what a killed program leaves: its only commit is in the log.
    let connection = rusqlite::Connection::open(ana.get_path("points.db"))?;
    connection.execute_batch("PRAGMA journal_mode = WAL; CREATE TABLE points AS SELECT 7 AS x")?;
    edit_and_sync(&ana, "cp ../points.db* .").await?;
    assert_eq!(ben.run_script(&format!("{SYNC} > log; cd work; ls points*")).await?, "points.db\n");
    let connection = rusqlite::Connection::open(ben.get_path("work/points.db"))?;
    assert_eq!(connection.query_row("SELECT x FROM points", [], |row| row.get::<_, i64>(0))?, 7);
    Ok(())
}

#[tokio::test]
async fn pause_ends_when_the_deleted_files_are_back_although_another_was_edited() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    edit_and_sync(&ana, "mkdir photos; echo first | tee notes $(seq -f photos/%g 12)").await?;
    edit_and_expect_refusal(&ana, "mv photos ../photos; echo second >> notes").await?;
    edit_and_sync(&ana, "mv ../photos photos").await?;
    assert_eq!(ana.run_script("meshdrive cat jobs/north/notes").await?, "first\nsecond\n");
    Ok(())
}

#[tokio::test]
async fn pause_lasts_if_the_deleted_files_return_with_other_content() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    edit_and_sync(&ana, "echo newest | tee notes $(seq -f photo-%g 12)").await?;
    edit_and_expect_refusal(&ana, "rm photo-*").await?;
    edit_and_expect_refusal(&ana, "echo old | tee $(seq -f photo-%g 12)").await?;
    ana.run_failing_script(&format!("{SYNC} --restore"), 3).await?;
    assert_eq!(ana.run_script("meshdrive cat jobs/north/photo-1; cat work/photo-1").await?, "newest\nnewest\n");
    Ok(())
}

/// Returns each file of `jobs/north` on the drive with its lines, as `path:line`.
async fn read_drive_lines(user: &User) -> Result<String> {
    let script = "cd $(mktemp -d -p .); meshdrive get -r --consistency latest jobs/north copy > log; cd copy";
    user.run_script(&format!("{script}; grep -r . | LC_ALL=C sort")).await
}

#[tokio::test]
async fn changes_follow_a_renamed_directory_and_spare_a_new_one_of_its_name() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    edit_and_sync(&ana, "mkdir job site; echo old > job/old; echo template > site/form").await?;
    let script = "for name in job site; do meshdrive mv jobs/north/$name jobs/north/old-$name; done
        echo new | meshdrive put - jobs/north/job/new; echo template | meshdrive put - jobs/north/site/form";
    ben.run_script(script).await?;
    edit_and_sync(&ana, "mv job done; echo filled > site/form").await?;
    assert_eq!(read_drive_lines(&ben).await?, "done/old:old\njob/new:new\nold-site/form:filled\nsite/form:template\n");
    Ok(())
}

#[tokio::test]
async fn edit_follows_the_rename_of_its_own_file_among_equal_ones() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    edit_and_sync(&ana, "touch -d 2026-01-01 a b c d").await?;
    ben.run_script("for name in a b c; do meshdrive mv jobs/north/$name jobs/north/site-$name; done").await?;
    ben.run_script("meshdrive rm jobs/north/d").await?;
    edit_and_expect_refusal(&ana, "for name in a b d; do echo $name > $name; done").await?;
    let lines = read_drive_lines(&ben).await?;
    assert!(lines.starts_with("d (conflict by ") && lines.ends_with("):d\nsite-a:a\nsite-b:b\n"), "{lines}");
    Ok(())
}

#[tokio::test]
async fn interrupted_pull_is_not_saved_as_a_local_change() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    edit_and_sync(&ana, "mkdir job; echo first | tee job/deleted job/replaced").await?;
    // The restored records and the intents are what a kill between a replacement and its record leaves.
    let state_directory = ana.run_script("dirname $(find . -name state.sqlite -path '*/sync/*')").await?;
    let state = rusqlite::Connection::open(ana.get_path(&format!("{}/state.sqlite", state_directory.trim())))?;
    state.execute_batch(
        "CREATE TABLE old_records AS SELECT * FROM records; CREATE TABLE old_intents AS SELECT * FROM intents;
        CREATE TRIGGER keep_intent AFTER INSERT ON intents BEGIN
            INSERT INTO old_intents VALUES (new.key, new.base_etag, new.kind, new.content);
        END",
    )?;
    ben.run_script("meshdrive mv jobs/north/job away; echo other | meshdrive put - jobs/north/job/replaced").await?;
    ana.run_script(SYNC).await?;
    state.execute_batch(
        "DROP TRIGGER keep_intent; REPLACE INTO records SELECT * FROM old_records;
        REPLACE INTO intents SELECT * FROM old_intents",
    )?;
    ben.run_script("meshdrive mv jobs/north/job other; meshdrive mv away jobs/north/job").await?;
    ana.run_script(SYNC).await?;
    assert_eq!(read_drive_lines(&ben).await?, "job/deleted:first\njob/replaced:first\n");
    edit_and_sync(&ana, "grep first job/replaced; rm job/deleted").await?;
    assert_eq!(read_drive_lines(&ben).await?, "job/replaced:first\n");
    Ok(())
}

#[tokio::test]
async fn other_directory_at_the_path_on_the_drive_pauses() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    edit_and_sync(&ana, "echo first > notes").await?;
    ben.run_script("meshdrive mv jobs/north jobs/old; meshdrive mkdir jobs/north").await?;
    assert_contains(&edit_and_expect_refusal(&ana, "test -e notes").await?, &["was deleted or moved on the drive"]);
    assert_contains(&ana.run_script(&format!("cat work/notes; {SYNC} --restore")).await?, &["first", "1 file saved"]);
    Ok(())
}

#[tokio::test]
async fn excluded_directory_stays_private_after_a_rename_and_in_the_printed_command() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    let sync = format!("{SYNC} --exclude job/private --exclude $PWD/work/keys");
    ana.run_script("mkdir -p work/job/private; cd work; echo secret | tee keys job/private/pay > job/levels").await?;
    ana.run_script(&format!("echo levels > work/job/levels; {sync}")).await?;
    ben.run_script("meshdrive mv jobs/north/job jobs/north/done").await?;
    assert_contains(&ana.run_failing_script(&sync, 1).await?, &["was excluded as job/private"]);
    ana.run_script(&format!("mv work/done/private work/hidden; {sync} --exclude hidden")).await?;
    assert_eq!(read_drive_lines(&ben).await?, "done/levels:levels\n");
    let errors = ana.run_failing_script(&format!("mv work away; {sync}"), 3).await?;
    assert_contains(&errors, &["--exclude=job/private --exclude=keys"]);
    Ok(())
}

#[tokio::test]
async fn rename_does_not_split_a_shapefile_whose_lease_a_colleague_holds() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    edit_and_sync(&ana, "echo base | tee roads.shp roads.shx roads.dbf").await?;
    let mut lock = ben.spawn_command("meshdrive lock jobs/north/roads.shp -- sh -c 'echo acquired; cat'")?;
    lock.read_until("acquired").await?;
    for script in ["mv roads.dbf tracks.dbf", "mv roads.shp tracks.shp; mv roads.shx tracks.shx"] {
        edit_and_expect_refusal(&ana, script).await?;
        assert_contains(&read_drive_lines(&ben).await?, &["roads.shp:base", "roads.shx:base", "roads.dbf:base"]);
    }
    Ok(())
}

#[tokio::test]
async fn stale_editor_leaves_a_copy_after_a_creation_rename_deletion_or_other_save() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    edit_and_sync(&ben, "for name in renamed deleted other; do (echo $name; seq 20) > $name; done").await?;
    ana.run_script(&format!("{SYNC}; cp -r work buffers; seq 20 > buffers/created")).await?;
    edit_and_sync(&ben, "mv renamed monday; rm deleted").await?;
    ana.run_script(SYNC).await?;
    edit_and_sync(
        &ben,
        "for name in renamed deleted other created; do (echo $name; seq 20; echo by ben) > $name; done",
    )
    .await?;
    edit_and_expect_refusal(&ana, "cp ../buffers/created .").await?;
    edit_and_sync(&ana, "sed -i 's/^5$/five/' other").await?;
    let script = "for name in renamed deleted other created; do (echo by ana; cat ../buffers/$name) > $name; done";
    edit_and_expect_refusal(&ana, script).await?;
    assert_eq!(ana.run_script("grep -l 'by ben' work/*'(version '* | wc -l").await?, "4\n");
    Ok(())
}

async fn has_access_times(user: &User) -> Result<bool> {
    Ok(user.run_script("echo 1 > probe; touch -a -d @1 probe; grep -q 1 probe; stat -c %X probe").await? != "1\n")
}

/// Returns whether a stale save of `line_count` lines, which `compress` encodes, leaves a copy after a read of the newest.
async fn has_copy_after_stale_save(ana: &User, ben: &User, compress: &str, line_count: u32) -> Result<bool> {
    let name = format!("points-{line_count}");
    edit_and_sync(ana, &format!("seq {line_count} | {compress} > {name}")).await?;
    ben.run_script(SYNC).await?;
    edit_and_sync(ben, &format!("(echo by ben; seq {line_count}) | {compress} > {name}")).await?;
    ana.run_script(&format!("{SYNC}; cksum work/{name}; sleep 0.1")).await?;
    let script =
        format!("(seq {line_count}; echo by ana) | {compress} > work/{name}; {SYNC} > log || test $? = 3; ls work");
    Ok(ana.run_script(&script).await?.contains(&format!("{name} (version 2 by user-1)")))
}

#[tokio::test]
async fn gzip_file_leaves_a_copy_only_after_a_stale_save() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    for line_count in [2000, 400_000] {
        assert!(has_copy_after_stale_save(&ana, &ben, "gzip", line_count).await?, "{line_count} lines");
    }
    ben.run_script(SYNC).await?;
    edit_and_sync(&ben, "(zcat < points-2000; echo checked) | gzip > new; mv new points-2000").await.map(drop)
}

/// After a read of the newest version, such a save looks like an edit of it.
#[tokio::test]
async fn save_in_an_unknown_encoding_records_whose_version_it_has_replaced() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    let has_copy = has_copy_after_stale_save(&ana, &ben, "gzip | tail -c +2", 2000).await?;
    assert_eq!(has_copy, !has_access_times(&ana).await?);
    let log = "meshdrive --json log --consistency latest jobs/north/points-2000 | tail -n 1";
    assert_eq!(ana.collect_field(log, "base").await?, [if has_copy { "doubtful" } else { "inferred" }]);
    assert_eq!(ana.collect_field(log, "replaced_member").await?, ["user-1"]);
    Ok(())
}

#[tokio::test]
async fn large_file_leaves_a_copy_only_if_the_save_undoes_the_colleagues_changes() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    edit_and_sync(&ana, "seq -f 'point %020g' 350000 | tee points > ../buffer").await?;
    ben.run_script(SYNC).await?;
    edit_and_sync(&ben, "echo by ben >> points").await?;
    ana.run_script(&format!("{SYNC}; grep -q ben work/points; sleep 0.1")).await?;
    edit_and_expect_refusal(&ana, "(echo by ana; cat ../buffer) > points").await?;
    ben.run_script(&format!("{SYNC}; grep -q 'by ben' work/points?*; grep -q ana work/points; sleep 0.1")).await?;
    // Without access times, it is unknown whether the newest version was read.
    let expected_code = if has_access_times(&ben).await? { 0 } else { 3 };
    ben.run_failing_script(&format!("echo checked >> work/points; {SYNC}"), expected_code).await?;
    Ok(())
}

#[tokio::test]
async fn older_dataset_that_is_copied_back_leaves_a_copy_of_the_whole_unit() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    let add_row = |user: &User, directory: &str, name: &str| {
        let connection = rusqlite::Connection::open(user.get_path(&format!("{directory}/points.db")))?;
        connection
            .execute_batch(&format!("CREATE TABLE IF NOT EXISTS points (x); INSERT INTO points VALUES ('{name}')"))
    };
    edit_and_sync(&ben, "echo base | tee roads.shp roads.prj").await?;
    // Taking turns leaves no copy.
    for (user, name) in [(&ben, "first"), (&ana, "second"), (&ben, "third"), (&ana, "fourth")] {
        user.run_script(SYNC).await?;
        add_row(user, "work", name)?;
        user.run_script(SYNC).await?;
    }
    ana.run_script("cp -r work copy; echo ana >> copy/roads.prj").await?;
    add_row(&ana, "copy", "ana")?;
    ben.run_script(SYNC).await?;
    add_row(&ben, "work", "by ben")?;
    edit_and_sync(&ben, "echo by ben >> roads.prj").await?;
    ana.run_script(&format!("{SYNC}; cat work/* | wc")).await?;
    edit_and_expect_refusal(&ana, "cp ../copy/* .").await?;
    ana.run_script("cd work; grep 'by ben' points?*.db; grep 'by ben' roads?*.prj; grep base roads?*.shp")
        .await
        .map(drop)
}

#[tokio::test]
async fn stored_log_of_an_older_version_is_not_applied() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    let connection = rusqlite::Connection::open(ben.get_path("points.db"))?;
    connection.execute_batch("PRAGMA journal_mode = WAL; CREATE TABLE points AS SELECT 1 AS x")?;
    ben.run_script("mkdir old; cp points.db points.db-wal old; touch -d 2026-01-01 old/*").await?;
    connection.execute_batch("INSERT INTO points VALUES (2)")?;
    drop(connection);
    ana.run_script("echo first | meshdrive put - jobs/north/points.db").await?;
    ana.run_script(&format!("meshdrive put --force - jobs/north/points.db < {}", ben.get_path("points.db").display()))
        .await?;
    // It comes last, because a `put` of the database would delete it.
    ben.run_script("meshdrive put --force old/points.db-wal jobs/north/points.db-wal").await?;
    assert_contains(&ana.run_failing_script(SYNC, 3).await?, &["is older than its database"]);
    ben.run_script(&format!("{SYNC}; cmp points.db work/points.db; cmp old/points.db-wal work/points*.db.wal")).await?;
    ben.run_failing_script("test -e work/points.db-wal", 1).await.map(drop)
}

#[tokio::test]
async fn hot_journal_that_is_stored_with_its_database_is_rolled_back() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    edit_and_sync(&ana, "true").await?;
    // The copy is the journal of the last commit. Without `fsync`, SQLite writes its header at once.
    let connection = rusqlite::Connection::open(ana.get_path("points.db"))?;
    connection.execute_batch(
        "PRAGMA synchronous = OFF; CREATE TABLE points AS SELECT 1 AS x; BEGIN; INSERT INTO points VALUES (2)",
    )?;
    std::fs::copy(ana.get_path("points.db-journal"), ana.get_path("journal"))?;
    connection.execute_batch("COMMIT")?;
    ana.run_script(
        "meshdrive put points.db jobs/north/points.db; meshdrive put --force journal jobs/north/points.db-journal",
    )
    .await?;
    // A process that opens a file whose opens it blocks waits for the kernel's `lease-break-time` of 45 s.
    assert_eq!(ana.run_script(&format!("timeout --signal KILL 40 {SYNC} > log; ls work")).await?, "points.db\n");
    let connection = rusqlite::Connection::open(ana.get_path("work/points.db"))?;
    assert_eq!(connection.query_row("SELECT count(*) FROM points", [], |row| row.get::<_, i64>(0))?, 1);
    Ok(())
}

#[tokio::test]
async fn excluded_file_stays_private_after_a_rename_of_its_directory_and_a_save_by_rename() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    let sync = format!("{SYNC} --exclude job/pay");
    ana.run_script(&format!("mkdir -p work/job; echo 1 | tee work/job/pay work/job/levels; {sync}")).await?;
    ben.run_script("meshdrive mv jobs/north/job jobs/north/done").await?;
    ana.run_failing_script(&sync, 1).await?;
    let script = format!("sed -i s/1/2/ work/done/pay; echo public > work/pay; {sync}");
    assert_contains(&ana.run_failing_script(&script, 1).await?, &["was excluded as job/pay"]);
    assert_eq!(read_drive_lines(&ben).await?, "done/levels:1\npay:public\n");
    Ok(())
}

#[tokio::test]
async fn moved_shapefiles_cause_no_pause_but_deleted_ones_do() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    let script = "mkdir archive; for name in a b c; do echo $name | tee $name.shp $name.shx $name.dbf $name.prj; done";
    edit_and_sync(&ana, script).await?;
    edit_and_sync(&ana, "mv *.* archive").await?;
    assert_eq!(ana.collect_field("meshdrive --json ls --consistency latest jobs/north", "name").await?, ["archive"]);
    assert_contains(&edit_and_expect_refusal(&ana, "rm archive/*").await?, &["delete 12 files"]);
    Ok(())
}

#[tokio::test]
async fn deletion_removes_a_directory_with_new_attributes_but_not_another_of_its_name() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ben.run_script(
        "mkdir -p source/old source/replaced; touch source/old/a source/b; meshdrive put -r source jobs/north",
    )
    .await?;
    ana.run_script(SYNC).await?;
    let script = "touch -d 2026-01-01 source/old; meshdrive put -r source jobs/north
        meshdrive mv jobs/north/replaced away; meshdrive mkdir jobs/north/replaced";
    ben.run_script(script).await?;
    edit_and_sync(&ana, "rm -r old replaced").await?;
    let names = ana.collect_field("meshdrive --json ls --consistency latest jobs/north", "name").await?;
    assert_eq!(names, ["b", "replaced"]);
    Ok(())
}
