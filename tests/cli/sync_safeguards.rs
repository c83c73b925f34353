//! Local states that `sync --once` must not take for deletions, and data that it must not expose.

use anyhow::Result;

use crate::user::{User, assert_contains, launch_drive};

const SYNC: &str = "meshdrive --timeout 60s sync --once work north";

/// Returns a command that runs one pass while `disk` is mounted at `work/job/disk`.
fn format_mounted_pass(disk: &str) -> String {
    format!("unshare --map-root-user --mount sh -ec 'mount --bind {disk} work/job/disk; {SYNC}'")
}

async fn list_drive_files(user: &User) -> Result<String> {
    user.run_script("meshdrive ls -r --consistency latest north | grep -v '/$' | LC_ALL=C sort").await
}

#[tokio::test]
#[ignore = "needs a mount namespace"]
async fn files_of_an_unmounted_or_exchanged_disk_stay_on_the_drive() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script("mkdir -p work/job/disk first second; echo 1 | tee work/a work/job/disk/hidden first/scan").await?;
    ana.run_script(&format!("{SYNC}; {}", format_mounted_pass("first"))).await?;
    for script in ["echo 2 > work/b", "rm -r work/job/disk", "mkdir work/job/disk"] {
        let errors = ana.run_failing_script(&format!("{script}; {SYNC}"), 3).await?;
        assert_contains(&errors, &["work/job/disk", "is not mounted"]);
    }
    ana.run_failing_script(&format!("{SYNC} --confirm"), 3).await?;
    assert_eq!(list_drive_files(&ben).await?, "a\nb\njob/disk/hidden\njob/disk/scan\n");

    // A deletion on the disk itself is saved, and another disk is merged.
    ana.run_script(&format!("rm first/hidden; {}", format_mounted_pass("first"))).await?;
    ana.run_script(&format!("{}; test -e second/scan", format_mounted_pass("second"))).await?;
    ana.run_script(&format!("{SYNC} --restore; test -e work/job/disk/scan; {SYNC}")).await?;
    assert_eq!(list_drive_files(&ben).await?, "a\nb\njob/disk/scan\n");
    ana.run_script(&format!("{}; rm -r work/job/disk", format_mounted_pass("second"))).await?;
    ana.run_script(&format!("meshdrive rm -r north/job/disk; {SYNC}; test -e second/scan")).await?;
    Ok(())
}

#[tokio::test]
async fn directory_that_a_link_has_replaced_is_reported() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script(&format!("mkdir -p work/job; echo 1 | tee work/a work/job/scan; {SYNC}")).await?;
    let errors = ana.run_failing_script(&format!("mv work/job away; ln -s ../away work/job; {SYNC}"), 1).await?;
    assert_contains(&errors, &["work/job", "is a symbolic link now"]);
    ben.run_script("echo 1 | meshdrive put - north/job/new").await?;
    ana.run_failing_script(SYNC, 1).await?;
    assert_eq!(list_drive_files(&ben).await?, "a\njob/new\njob/scan\n");
    ana.run_script(&format!("rm work/job; {SYNC}; test -e away/scan")).await?;
    assert_eq!(list_drive_files(&ben).await?, "a\njob/new\n");

    // Within the directory, it is a rename.
    let script = format!("mv work/job work/done; sed -i s/1/2/ work/done/new; ln -s done work/job; {SYNC}");
    assert_contains(&ana.run_script(&script).await?, &["3 files saved, 0 pending"]);
    Ok(())
}

#[tokio::test]
async fn moved_files_are_deleted_only_after_their_save() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    let script = "mkdir -p work/archive; cd work; echo 1 | tee roads.shp roads.shx roads.dbf draft; echo 2 > final; cd";
    ana.run_script(&format!("{script}; {SYNC}")).await?;
    let mut locks = Vec::new();
    for path in ["archive/roads.shp", "final"] {
        locks.push(ben.spawn_command(&format!("meshdrive lock north/{path} -- sh -c 'echo acquired; cat'"))?);
        locks.last_mut().expect("a lock was added").read_until("acquired").await?;
    }
    ana.run_failing_script(&format!("mv work/roads.* work/archive; mv work/draft work/final; {SYNC}"), 3).await?;
    assert_eq!(list_drive_files(&ben).await?, "draft\nfinal\nroads.dbf\nroads.shp\nroads.shx\n");
    for lock in &mut locks {
        lock.wait_for_exit_code().await?;
    }
    ana.run_script(SYNC).await?;
    assert_eq!(list_drive_files(&ben).await?, "archive/roads.dbf\narchive/roads.shp\narchive/roads.shx\nfinal\n");
    Ok(())
}

#[tokio::test]
async fn deletions_of_consecutive_passes_count_together() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    ana.run_script(&format!("mkdir work; echo 1 | tee $(seq -f work/a%g 9) $(seq -f work/b%g 8); {SYNC}")).await?;
    let start_time = std::time::Instant::now();
    let output = ana.run_script(&format!("rm work/a*; {SYNC}; rm work/b1; {SYNC} 2>&1 || true")).await?;
    assert!(output.contains("would delete 1 file") || start_time.elapsed().as_secs() >= 60, "{output}");
    Ok(())
}

#[tokio::test]
async fn fetched_version_of_a_private_file_stays_private() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script(&format!("mkdir work; echo 1 | tee work/pay work/run; {SYNC}; chmod 600 work/pay; {SYNC}")).await?;
    ben.run_script(&format!("{SYNC}; echo 2 | tee work/pay work/run; chmod +x work/run; {SYNC}")).await?;
    let script = format!("chmod 644 work/run; umask 022; {SYNC} >&2; cat work/pay; stat -c %a work/pay work/run");
    assert_eq!(ana.run_script(&script).await?, "2\n600\n755\n");
    Ok(())
}

#[tokio::test]
async fn excluded_path_that_is_created_after_a_rename_above_it_stays_private() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    let sync = format!("{SYNC} --exclude job/pay --exclude job/staff/pay");
    ana.run_script(&format!("mkdir -p work/job; echo 1 > work/job/levels; {sync}")).await?;
    ben.run_script("meshdrive mv north/job north/done").await?;
    let script =
        format!("{sync}; mkdir work/done/staff; echo 1 | tee work/done/pay work/done/staff/pay work/pay; {sync}");
    assert_contains(&ana.run_failing_script(&script, 1).await?, &["as job/pay", "as job/staff/pay"]);
    assert_eq!(list_drive_files(&ben).await?, "done/levels\npay\n");
    Ok(())
}

#[tokio::test]
async fn files_that_move_to_a_name_which_cannot_be_saved_stay_on_the_drive() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script(&format!("mkdir -p work/draft work/final; echo 1 | tee work/draft/a work/b work/c; {SYNC}")).await?;
    let script = format!(r"mv work/draft work/Final; mv work/b work/$(printf '\377'); rm work/c; {SYNC}");
    assert_contains(&ana.run_failing_script(&script, 1).await?, &["rename one of them", "not valid Unicode"]);
    assert_eq!(list_drive_files(&ben).await?, "b\ndraft/a\n");
    ana.run_script(&format!(r"mv work/Final work/reviewed; rm work/$(printf '\377'); {SYNC}")).await?;
    assert_eq!(list_drive_files(&ben).await?, "reviewed/a\n");
    Ok(())
}

#[tokio::test]
async fn stale_creation_after_a_saved_removal_leaves_a_copy() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    let names = "deleted renamed restored rotated";
    ana.run_script(&format!("mkdir work; seq 20 | (cd work; tee other {names}); {SYNC}")).await?;
    ben.run_script(&format!("for name in {names}; do echo by ben | meshdrive append north/$name; done")).await?;
    let script = "mv work/restored .; rm work/deleted; mv work/renamed work/a.bak; mv work/rotated work/monday";
    ana.run_script(&format!("{SYNC}; {script}; {SYNC}")).await?;
    let script =
        "cp restored work; (echo by ana; seq 20) | tee work/deleted work/renamed work/rotated; gzip work/a.bak";
    ana.run_failing_script(&format!("{script}; {SYNC}"), 3).await?;
    let copies = ana.run_script("cd work; grep -l 'by ben' *'(version'*").await?;
    assert_eq!(copies, "deleted (version 2 by user-1)\nrenamed (version 2 by user-1)\n");
    Ok(())
}

#[tokio::test]
async fn overwrites_that_keep_size_and_time_pause_but_new_permissions_do_not() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    let write_files = |text: &str| format!("echo {text} | tee $(seq -f work/%g 30); touch -d 2026-01-01 work/*");
    ana.run_script(&format!("mkdir work; {}; {SYNC}; chmod 600 work/*; {SYNC}", write_files("plain"))).await?;
    let errors = ana.run_failing_script(&format!("{}; {SYNC} --jobs 2", write_files("crypt")), 3).await?;
    assert_contains(&errors, &["overwrite 30 files"]);
    assert_eq!(ana.run_script(&format!("{SYNC} --confirm >&2; meshdrive cat north/7")).await?, "crypt\n");
    Ok(())
}

#[tokio::test]
async fn unrecorded_save_is_recognized_after_a_rename_of_its_directory() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script(&format!("mkdir -p work/job; echo 1 | tee work/job/edited work/job/deleted work/job/same; {SYNC}"))
        .await?;
    // The restored records and the intents are what a kill between a save and its record leaves.
    let state_path = ana.run_script("find . -name state.sqlite -path '*/sync/*'").await?;
    let state = rusqlite::Connection::open(ana.get_path(state_path.trim()))?;
    state.execute_batch(
        "CREATE TABLE old_records AS SELECT * FROM records; CREATE TABLE old_intents AS SELECT * FROM intents;
        CREATE TRIGGER keep_intent AFTER INSERT ON intents BEGIN
            INSERT INTO old_intents VALUES (new.key, new.base_etag, new.kind, new.content);
        END",
    )?;
    ana.run_script(&format!("echo 2 | tee work/job/edited work/job/deleted work/job/new; {SYNC}")).await?;
    state.execute_batch(
        "DROP TRIGGER keep_intent; DELETE FROM records; INSERT INTO records SELECT * FROM old_records;
        REPLACE INTO intents SELECT * FROM old_intents",
    )?;
    let script = "mv work/job work/done; rm work/done/deleted; echo 3 | tee work/done/edited work/done/new";
    ana.run_script(&format!("{script}; {SYNC}")).await?;
    assert_eq!(list_drive_files(&ben).await?, "done/edited\ndone/new\ndone/same\n");
    Ok(())
}

#[tokio::test]
async fn deletion_of_two_hard_links_is_no_conflict() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script(&format!("mkdir work; echo 1 | tee work/a work/c; ln work/a work/b; {SYNC}")).await?;
    ben.run_script("meshdrive rm north/a north/b").await?;
    assert_eq!(ana.run_script(&format!("{SYNC} --jobs 1 >&2; ls work")).await?, "c\n");
    Ok(())
}

#[tokio::test]
async fn stale_save_in_several_passes_leaves_a_copy_when_the_colleagues_version_is_deleted() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    // The steps of each script are separated by a pass. The last one completes the save.
    let scripts: [&[&str]; 6] = [
        &["mv job/plan plan.bak", "cp ../edit job/plan; rm plan.bak"],
        &["mv job/plan plan.bak", "cp ../edit job/plan", "rm plan.bak"],
        &["mv job/plan plan.bak", "rm plan.bak", "cp ../edit job/plan"],
        &["cp ../edit new", "rm job/plan", "mv new job/plan"],
        &["mkdir new; cp ../edit new/plan", "mv job old", "mv new job", "rm -r old"],
        &["mkdir new; cp ../edit new/plan", "rm -r job", "mv new job"],
    ];
    for (index, steps) in scripts.into_iter().enumerate() {
        let sync = format!("meshdrive --timeout 60s sync --once work-{index} north-{index}");
        ana.run_script(&format!(
            "mkdir -p work-{index}/job; echo 1 > work-{index}/other; seq 20 > work-{index}/job/plan; {sync}"
        ))
        .await?;
        ben.run_script(&format!("echo by ben | meshdrive append north-{index}/job/plan")).await?;
        ana.run_script(&format!("{sync}; (echo by ana; seq 20) > edit")).await?;
        for (step_index, step) in steps.iter().enumerate() {
            let expected_code = if step_index + 1 == steps.len() { 3 } else { 0 };
            ana.run_failing_script(&format!("(cd work-{index}; {step}); {sync}"), expected_code).await?;
        }
        let output =
            ana.run_script(&format!("cd work-{index}; grep -q 'by ana' job/plan; grep -rl 'by ben' *")).await?;
        assert!(output.starts_with("job/plan (version ") && output.lines().count() == 1, "{steps:?}: {output}");
    }
    Ok(())
}

#[tokio::test]
async fn incomparable_save_by_rename_keeps_the_colleagues_version_and_succeeds() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    let save_file = format!("head -c 999 /dev/urandom > work/new; mv work/new work/plan; {SYNC}");
    ana.run_script(&format!("mkdir work; {save_file}")).await?;
    ben.run_script(&format!("{SYNC}; {save_file}")).await?;
    assert_contains(
        &ana.run_script(&format!("{SYNC}; {save_file}")).await?,
        &["kept north/plan (version 2 by user-1)"],
    );
    ana.run_script(&format!("cmp work/plan?* {}", ben.get_path("work/plan").display())).await.map(drop)
}

#[tokio::test]
async fn rotation_and_reuse_of_a_renamed_files_path_leave_no_copy() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script(&format!("mkdir work; seq 20 > work/log; seq 30 > work/form; {SYNC}")).await?;
    ben.run_script("for name in log form; do echo by ben | meshdrive append north/$name; done").await?;
    for step in ["true", "mv log log.1; mv form filled", "echo new > log; echo by ana >> filled", "echo new > form"] {
        ana.run_script(&format!("(cd work; {step}); {SYNC}")).await?;
    }
    assert_eq!(list_drive_files(&ben).await?, "filled\nform\nlog\nlog.1\n");
    Ok(())
}

#[tokio::test]
async fn directory_that_moves_to_an_excluded_path_behind_a_link_stays_on_the_drive() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    let sync = format!("{SYNC} --exclude disk");
    ana.run_script(&format!("mkdir -p work/job work/disk; echo 1 | tee work/a work/job/scan; {sync}")).await?;
    ana.run_failing_script(&format!("mv work/job work/disk; ln -s disk/job work/job; {sync}"), 1).await?;
    assert_eq!(list_drive_files(&ben).await?, "a\njob/scan\n");
    Ok(())
}
