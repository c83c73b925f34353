//! Finding out what happened to a tree, and undoing it.

use anyhow::Result;

use crate::user::{User, assert_contains, launch_drive};

/// Saves the tree `job`, and writes a time after that to the file `time`.
const SAVE_TREE: &str = "mkdir -p job/raw/day job/empty job/maps; cd job
    for name in a b c Case kind raw/day/d maps/m same; do echo $name > $name; done; ln -s a link; : > zero
    chmod 700 raw; chmod 600 a; touch -d 2020-02-02 a b c raw/day/d; cd ..
    meshdrive put -r job job; date --iso-8601=ns | tr , . > time";
const RESTORE_TREE: &str = "meshdrive restore -r job --at $(cat time)";
const COMPARE_TREE: &str = "meshdrive check job job; rm -rf copy; meshdrive get -r --consistency latest job copy
    describe() { (cd $1; find . -type f -printf '%p %m %T@\n' -o -printf '%p %y %m\n' | sort); }
    describe job > expected; describe copy | diff expected -";

async fn list_lines(user: &User, script: &str) -> Result<Vec<String>> {
    Ok(user.run_script(script).await?.lines().map(str::to_owned).collect())
}

#[tokio::test]
async fn restore_undoes_every_kind_of_change_and_can_be_repeated() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script(SAVE_TREE).await?;
    let list_content_ids = || ana.collect_field("meshdrive ls -r --json --consistency latest job", "content_id");
    let content_ids = list_content_ids().await?;
    // The new `b` has the size and the time of the old one.
    ben.run_script(
        "echo X > x; touch -d 2020-02-02 x; meshdrive put --force x job/a; meshdrive mv job/a job/a.locked
        meshdrive put --force x job/b; meshdrive rm job/c job/kind job/empty job/link job/zero; meshdrive put x job/kind/new/x
        meshdrive rm -r job/maps; meshdrive put x job/maps; meshdrive mv job/raw job/moved; meshdrive mv job/Case job/CASE",
    )
    .await?;
    let plan = ana.run_script(&format!("{RESTORE_TREE} --dry-run")).await?;
    assert_contains(&plan, &["restore job/a\n", "delete job/a.locked\n", "restore job/raw/day/\n", "1 unchanged"]);
    ana.run_failing_script("meshdrive check job job", 3).await?;

    let mut lock = ben.spawn_command("meshdrive lock --ttl 1m job/b -- sh -c 'echo locked; cat'")?;
    lock.read_until("locked").await?;
    assert_contains(&ana.run_failing_script(RESTORE_TREE, 3).await?, &["job/b", "user-1"]);
    lock.wait_for_exit_code().await?;
    // Any of the new files may be the failed one under another name, so the first run has deleted none of them.
    let script = "for path in a.locked kind/new/x maps moved/day/d; do meshdrive cat job/$path; done";
    assert_eq!(ana.run_script(script).await?, "X\nX\nX\nraw/day/d\n");
    let paths = ana.collect_field(&format!("{RESTORE_TREE} --json"), "path").await?;
    let mut paths = Vec::from_iter(paths.iter().filter_map(|path| path.as_str()?.split(" version").next()));
    paths.sort_unstable();
    let expected_paths = [
        "job/a.locked",
        "job/b",
        "job/kind",
        "job/kind (replaced",
        "job/maps (replaced",
        "job/maps/m",
        "job/moved/day/d",
    ];
    assert_eq!(paths, expected_paths);
    ana.run_script(COMPARE_TREE).await?;
    assert_eq!(list_content_ids().await?, content_ids);
    assert_eq!(ana.run_script(&format!("{RESTORE_TREE} --json")).await?, "");
    Ok(())
}

#[tokio::test]
async fn restore_after_a_removal_encrypts_again_and_only_once() -> Result<()> {
    let (fleet, ana, ben) = launch_drive().await?;
    ana.run_script(SAVE_TREE).await?;
    ben.run_script("echo X > x; meshdrive put --force x job/a; meshdrive rm job/b").await?;
    User::create(Some(fleet.peers[0].data_directory.clone()))?.run_script("meshdrive member remove user-1").await?;
    assert_eq!(ana.collect_field(&format!("{RESTORE_TREE} --json"), "key_version").await?, [2, 2]);
    assert_eq!(ana.run_script(&format!("{RESTORE_TREE} --json")).await?, "");
    ana.run_script(COMPARE_TREE).await?;
    assert_eq!(ana.collect_field("meshdrive log -r --json --member user-1", "path").await?, ["job/b", "job/a"]);
    Ok(())
}

#[tokio::test]
async fn deleted_tree_comes_back_without_what_was_deleted_before() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    ana.run_script(&format!("echo old | meshdrive put - job/old; meshdrive rm job/old; {SAVE_TREE}")).await?;
    assert_contains(&ana.run_failing_script("meshdrive restore -r job", 2).await?, &["not deleted"]);
    ana.run_failing_script("meshdrive restore -r job --at '1h ago'", 4).await?;
    assert_contains(&ana.run_failing_script("meshdrive rm -r job; meshdrive restore job", 2).await?, &["--recursive"]);
    assert_eq!(list_lines(&ana, "meshdrive find --deleted OL").await?, ["job/old  (deleted)"]);
    ana.run_script(&format!("meshdrive restore -r job; {COMPARE_TREE}")).await?;
    assert_eq!(list_lines(&ana, "meshdrive find '[c-m]' job").await?, ["job/c", "job/maps/m", "job/raw/day/d"]);
    Ok(())
}

#[tokio::test]
async fn log_follows_moves_in_both_directions() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script("echo 1 | meshdrive append d/a; echo 2 | meshdrive append d/a; date -Ins | tr , . > time").await?;
    ben.run_script("meshdrive mv d/a e/b; echo 3 | meshdrive append e/b; meshdrive mv e/b c").await?;
    let log = "meshdrive log --json --consistency latest";
    for path in ["d/a", "e/b", "c"] {
        let paths = ana.collect_field(&format!("{log} --follow {path}"), "path").await?;
        assert_eq!(paths, ["d/a", "d/a", "d/a", "e/b", "e/b", "e/b", "c"], "{path}");
    }
    assert_eq!(ana.collect_field(&format!("{log} c"), "moved_from").await?, ["e/b"]);
    assert_contains(&ben.run_script("meshdrive log c").await?, &["user-0", "as d/a  (moved to e/b)"]);
    assert_eq!(ana.collect_field(&format!("{log} -r --since $(cat time)"), "path").await?, ["c", "e/b", "e/b", "e"]);
    assert_eq!(ana.collect_field(&format!("{log} -r d --member USER-1"), "moved_to").await?, ["e/b"]);
    assert_eq!(ana.run_script("meshdrive restore c --at $(cat time) >&2; meshdrive cat c").await?, "1\n2\n");

    // The file returns to its first path, whose directory is then renamed.
    ana.run_script("meshdrive mv c d/a; meshdrive mv d f").await?;
    let paths = ana.collect_field(&format!("{log} --follow d/a"), "path").await?;
    assert_eq!(paths, ["f/a", "f/a", "f/a", "e/b", "e/b", "e/b", "c", "c", "c", "f/a"]);
    Ok(())
}

#[tokio::test]
async fn check_compares_by_content() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    ana.run_script(&format!("{SAVE_TREE}; echo X > job/b; touch -d 2020-02-02 job/b; touch job/a job/new; rm job/c"))
        .await?;
    let script = "meshdrive check --json job job || test $? = 3";
    assert_eq!(ana.collect_field(script, "path").await?, ["job/b", "job/c", "job/new"]);
    assert_eq!(ana.collect_field(script, "difference").await?, ["differs", "only_on_drive", "only_local"]);
    assert_eq!(ana.run_script("meshdrive check job/a job/a").await?, "1 equal file, 0 differences\n");
    Ok(())
}

#[tokio::test]
async fn deleted_tree_is_never_restored_from_another_directory_of_its_path() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    let save_files = "for path in job/plan job/raw/old draft/plan draft/scratch next/raw/new; do
        echo $path | meshdrive put - $path; done";
    ana.run_script(&format!("{save_files}; meshdrive rm draft/scratch; meshdrive mv job archive")).await?;
    ana.run_script("meshdrive mv draft job; meshdrive rm -r job; meshdrive restore -r job").await?;
    assert_eq!(list_lines(&ana, "meshdrive ls -r job; meshdrive cat job/plan").await?, ["plan", "draft/plan"]);

    ana.run_script("meshdrive rm -r next/raw; meshdrive mv archive old; meshdrive mv next archive").await?;
    ana.run_script("meshdrive restore -r archive/raw").await?;
    assert_eq!(list_lines(&ana, "meshdrive ls -r archive/raw").await?, ["new"]);
    Ok(())
}

#[tokio::test]
async fn rest_of_a_deletion_is_undone_after_one_of_its_directories() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    ana.run_script("mkdir -p job/raw/day; echo 1 | tee job/plan job/raw/day/points; chmod 700 job/raw").await?;
    ana.run_script("meshdrive put -r job; meshdrive rm -r job; meshdrive restore -r job/raw/day").await?;
    assert_eq!(ana.collect_field("meshdrive ls --json job", "mode").await?, [0o700]);
    ana.run_script("meshdrive restore -r job; meshdrive check job job").await?;
    Ok(())
}

#[tokio::test]
async fn rest_of_a_deletion_is_undone_after_one_of_its_files() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    ana.run_script("mkdir -p job/raw; echo 1 | tee job/plan job/raw/points; chmod 700 job/raw").await?;
    ana.run_script("meshdrive put -r job; meshdrive rm -r job; meshdrive restore job/raw/points").await?;
    assert_eq!(ana.collect_field("meshdrive ls --json job", "mode").await?, [0o700]);
    ana.run_script("meshdrive restore -r job; meshdrive check job job").await?;
    Ok(())
}

#[tokio::test]
async fn deletion_is_undone_after_another_directory_took_the_path() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    ana.run_script(
        "echo old | meshdrive put - job/plan; meshdrive rm -r job; meshdrive mkdir new; meshdrive mv new job",
    )
    .await?;
    assert_eq!(ana.run_script("meshdrive restore job/plan > /dev/null; meshdrive cat job/plan").await?, "old\n");
    Ok(())
}

/// Returns a script that saves each of `paths` with its path as its content, and then writes the time to the file `time`.
fn build_save_script(paths: &str) -> String {
    format!("for path in {paths}; do echo $path | meshdrive put - $path; done; date -Ins | tr , . > time")
}

/// Runs `restore`, which must fail, while `holder` has the lease of `leased_path`.
async fn restore_during_lease(user: &User, restore: &str, holder: &User, leased_path: &str) -> Result<()> {
    let mut lock =
        holder.spawn_command(&format!("meshdrive lock --ttl 1m {leased_path} -- sh -c 'echo locked; cat'"))?;
    lock.read_until("locked").await?;
    user.run_failing_script(restore, 3).await?;
    lock.wait_for_exit_code().await.map(drop)
}

#[tokio::test]
async fn failed_restore_leaves_each_renamed_file_under_one_of_its_names() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script(&build_save_script("job/report job/final/notes job/log job/log.1")).await?;
    ana.run_script(
        "meshdrive rm -r job/final job/log.1; meshdrive mv job/report job/final; meshdrive mv job/log job/log.1",
    )
    .await?;
    restore_during_lease(&ana, RESTORE_TREE, &ben, "job/log").await?;
    assert_eq!(ana.run_script("meshdrive cat job/final; meshdrive cat job/log.1").await?, "job/report\njob/log\n");
    ana.run_script(RESTORE_TREE).await?;
    assert_eq!(list_lines(&ana, "meshdrive ls -r job").await?, ["final/", "final/notes", "log", "log.1", "report"]);
    assert_eq!(ana.run_script("meshdrive cat job/log; meshdrive cat job/log.1").await?, "job/log\njob/log.1\n");
    Ok(())
}

#[tokio::test]
async fn directory_that_was_renamed_and_renamed_back_is_not_deleted() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    ana.run_script(&build_save_script("job/plan")).await?;
    ana.run_script("meshdrive mv job done; meshdrive mv done job; echo new | meshdrive put - job/survey").await?;
    assert_contains(&ana.run_failing_script("meshdrive restore -r job", 2).await?, &["is not deleted"]);
    assert_eq!(list_lines(&ana, "meshdrive ls -r job").await?, ["plan", "survey"]);
    Ok(())
}

#[tokio::test]
async fn entry_stays_if_the_version_that_would_replace_it_is_purged() -> Result<()> {
    let (fleet, ana, _) = launch_drive().await?;
    ana.run_script(&build_save_script("job/export")).await?;
    ana.run_script("meshdrive rm job/export; echo new | meshdrive put - job/export/points").await?;
    User::create(Some(fleet.peers[0].data_directory.clone()))?.run_script("meshdrive purge job/export 1").await?;
    let is_purged =
        "for attempt in $(seq 600); do meshdrive cat --version 1 job/export || exit 0; sleep 0.1; done; false";
    ana.run_script(is_purged).await?;
    assert_eq!(ana.run_script(&format!("! {RESTORE_TREE} >&2 && meshdrive cat job/export/points")).await?, "new\n");
    Ok(())
}

#[tokio::test]
async fn shapefile_and_database_are_restored_whole_or_not_at_all() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script(&build_save_script("job/roads.shp job/roads.shx job/roads.dbf job/db job/other")).await?;
    let list_content_ids = || ana.collect_field("meshdrive ls --json --consistency latest job", "content_id");
    let old_content_ids = list_content_ids().await?;
    ben.run_script("for name in roads.dbf roads.qix db db-wal; do echo new | meshdrive put --force - job/$name; done")
        .await?;
    restore_during_lease(&ana, RESTORE_TREE, &ben, "job/roads.shp").await?;
    let names = list_lines(&ana, "meshdrive ls job; meshdrive cat job/roads.dbf; meshdrive cat job/db").await?;
    assert_eq!(names, ["db", "other", "roads.dbf", "roads.qix", "roads.shp", "roads.shx", "new", "job/db"]);
    ana.run_script(RESTORE_TREE).await?;
    assert_eq!(list_content_ids().await?, old_content_ids);
    assert_eq!(ana.run_script(&format!("{RESTORE_TREE} --json")).await?, "");
    Ok(())
}

#[tokio::test]
async fn deletion_is_undone_whole_although_a_colleague_changed_the_tree_meanwhile() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script(&build_save_script("job/a/first job/b job/c job/d")).await?;
    ana.run_script("meshdrive rm -r job/a").await?;
    ben.run_script("meshdrive rm job/b; echo ben | meshdrive put --force - job/c; meshdrive mv job/d job/e").await?;
    restore_during_lease(&ana, "meshdrive rm -r job; meshdrive restore -r job", &ben, "job/a/first").await?;
    ana.run_script("meshdrive rm job/b; meshdrive restore -r job").await?;
    assert_eq!(list_lines(&ana, "meshdrive ls -r job; meshdrive cat job/c").await?, ["a/", "a/first", "c", "e", "ben"]);
    assert_contains(&ana.run_failing_script("meshdrive restore -r job", 2).await?, &["not deleted"]);
    Ok(())
}

#[tokio::test]
async fn log_has_a_deleted_directory_whose_name_a_file_has_taken() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    ana.run_script(&build_save_script("job/export/day/points")).await?;
    ana.run_script("meshdrive rm -r job/export; echo 1 | meshdrive put - job/export").await?;
    for arguments in ["job", "job/export", "job --at $(date -Ins | tr , .)"] {
        let paths = ana.collect_field(&format!("meshdrive log -r --json {arguments}"), "path").await?;
        assert_eq!(paths.iter().filter(|path| *path == "job/export/day/points").count(), 2, "{arguments}: {paths:?}");
        assert_eq!(paths.iter().filter(|path| *path == "job/export").count(), 3, "{arguments}: {paths:?}");
    }
    Ok(())
}

#[tokio::test]
async fn deletion_is_undone_whole_although_it_saved_a_version_with_the_same_content() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    ana.run_script("mkdir job; echo 1 | tee job/first job/main; meshdrive put -r job; meshdrive rm job/first").await?;
    ana.run_script("meshdrive restore job/main 1; meshdrive rm -r job; meshdrive restore -r job").await?;
    assert_eq!(list_lines(&ana, "meshdrive ls job").await?, ["first", "main"]);
    Ok(())
}
