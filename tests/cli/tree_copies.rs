//! `cp`, `--exclude` and the bulk fetch of `get -r`.

use anyhow::Result;

use crate::user::{User, assert_contains, launch_drive};

#[tokio::test]
async fn cp_copies_files_and_trees_and_replaces_nothing_without_force() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script(
        "mkdir -p job/empty job/map; echo plan > job/plan; chmod 750 job/plan job/map; ln -s plan job/link; : > job/blank
         for part in shp dbf; do echo $part > job/map/roads.$part; done; meshdrive put -r job job",
    )
    .await?;
    assert_contains(&ben.run_script("meshdrive cp -r job copy").await?, &["copied 5 files"]);
    assert_contains(&ben.run_script("meshdrive cp -r job copy").await?, &["copied 0 files, 5 unchanged"]);
    ana.run_script(
        "meshdrive get -r --consistency latest copy copy; diff -r --no-dereference job copy
         for name in plan map; do [ \"$(stat -c '%a %y' job/$name)\" = \"$(stat -c '%a %y' copy/$name)\" ]; done",
    )
    .await?;

    ana.run_script("echo edit > copy/plan; echo old > copy/map/roads.prj; meshdrive put -r copy copy").await?;
    let refusal = ben.run_failing_script("meshdrive cp -r job copy", 3).await?;
    assert_contains(&refusal, &["copy/plan exists with other content", "copy/map/roads.prj exists"]);
    ben.run_script("meshdrive cp -r --force job copy; meshdrive cp job/plan job/blank several").await?;
    assert_eq!(ben.run_script("meshdrive cat copy/plan; meshdrive ls copy/map").await?, "plan\nroads.dbf\nroads.shp\n");
    assert_eq!(ben.run_script("meshdrive ls several").await?, "blank\nplan\n");
    assert_contains(&ben.run_failing_script("meshdrive cp job other", 2).await?, &["add --recursive"]);
    assert_contains(&ben.run_failing_script("meshdrive cp -r job job/map/inner", 2).await?, &["into itself"]);
    Ok(())
}

#[tokio::test]
async fn repeated_cp_recognizes_a_copy_that_was_encrypted_again() -> Result<()> {
    let (fleet, ana, _) = launch_drive().await?;
    ana.run_script("echo plan | meshdrive put - job/plan").await?;
    User::create(Some(fleet.peers[0].data_directory.clone()))?.run_script("meshdrive member remove user-1").await?;
    assert_eq!(ana.collect_field("meshdrive cp -r job copy --json", "key_version").await?, [2]);
    assert_contains(&ana.run_script("meshdrive cp -r job copy").await?, &["1 unchanged"]);
    ana.run_script("echo edit | meshdrive append copy/plan").await?;
    ana.run_failing_script("meshdrive cp -r job copy", 3).await.map(drop)
}

#[tokio::test]
async fn excluded_paths_are_neither_saved_nor_deleted_nor_fetched() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script(
        "mkdir -p job/Cache job/old/raw; for name in plan notes Cache/tile old/raw/scan old/list; do echo $name > job/$name; done
         meshdrive put -r job job --exclude cache --exclude \"$PWD/job/notes\"
         rm -r job/old; meshdrive put -r --delete job job --exclude cache --exclude notes --exclude old/raw",
    )
    .await?;
    let list_files = "find copy -type f | sort";
    let fetch = "meshdrive get -r --consistency latest job copy";
    assert_eq!(ben.run_script(&format!("{fetch} --exclude OLD/raw > log; {list_files}")).await?, "copy/plan\n");
    assert_eq!(ben.run_script(&format!("{fetch} > log; {list_files}")).await?, "copy/old/raw/scan\ncopy/plan\n");
    assert_contains(&ben.run_failing_script(&format!("{fetch} --exclude '*.tmp'"), 2).await?, &["without wildcards"]);
    Ok(())
}

#[tokio::test]
async fn tree_of_small_files_takes_few_requests() -> Result<()> {
    const FILE_COUNT: usize = 300;
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script(&format!(
        "mkdir job; for index in $(seq {FILE_COUNT}); do echo $index > job/$index; done; meshdrive put -r job job"
    ))
    .await?;
    let log = ben
        .run_script("RUST_LOG=meshdrive_client=trace meshdrive sync --once work job 2>&1; cat work/* | wc -l")
        .await?;
    assert!(log.ends_with(&format!("\n{FILE_COUNT}\n")), "{log}");
    assert_eq!(log.matches("/v1/files/").count(), 0, "{log}");
    assert!((1..FILE_COUNT).contains(&log.matches("/internal/contents").count()), "{log}");
    Ok(())
}
