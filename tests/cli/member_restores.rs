//! Undoing the changes of one member.

use anyhow::Result;

use crate::user::{User, assert_contains, launch_drive};

const RECORD_TIME: &str = "date --iso-8601=ns | tr , . > time";
const RESTORE: &str = "meshdrive restore -r job --member User-1 --since $(cat time)";
/// `save TEXT PATH...` replaces or creates files.
const SAVE: &str = "save() { text=$1; shift; for path; do echo $text | meshdrive put --force - job/$path; done; }";

async fn read_tree(user: &User) -> Result<String> {
    let script = "rm -rf copy; meshdrive get -r --consistency latest job copy >&2; cd copy
        (grep -r . .; find . -type d -empty) | cut -c3- | LC_ALL=C sort | xargs";
    Ok(user.run_script(script).await?.trim().to_owned())
}

#[tokio::test]
async fn only_the_members_changes_are_undone() -> Result<()> {
    let (fleet, ana, ben) = launch_drive().await?;
    let paths = "before after gone renamed taken left/f right/f swap/f out/f cleared/f roads.shp roads.shx roads.dbf";
    ana.run_script(&format!(
        "{SAVE}; save old {paths}; echo old | meshdrive put - outside; {RECORD_TIME}; save ana before"
    ))
    .await?;
    ben.run_script(&format!(
        "{SAVE}; save bad before after renamed taken left/f out/f new/note shared/note roads.dbf
        for move in renamed:renamed.locked taken:taken.locked left:temporary right:left temporary:right swap:new/inner
        do meshdrive mv job/${{move%:*}} job/${{move#*:}}; done
        meshdrive mv job/out moved-out; meshdrive mv outside job/inside
        meshdrive rm job/gone; meshdrive rm -r job/cleared; save bad swap/f cleared",
    ))
    .await?;
    ana.run_script(&format!("{SAVE}; save ana after taken right/added shared/added roads.shx")).await?;

    let plan = ana.run_script(&format!("{RESTORE} --dry-run")).await?;
    assert_contains(&plan, &["move job/new/inner/ to job/swap/", "delete job/renamed.locked\n", "restore job/gone\n"]);
    // A lease interrupts the first run, which then deletes nothing.
    let mut lock = ben.spawn_command("meshdrive lock --ttl 1m job/before -- sh -c 'echo locked; cat'")?;
    lock.read_until("locked").await?;
    assert_contains(&ana.run_failing_script(RESTORE, 3).await?, &["job/before", "it is not deleted"]);
    lock.wait_for_exit_code().await?;
    let kept_lines = [
        "keep job/after: user-0 has saved it since",
        "keep job/inside: it was moved here from outside, which is not restored",
        "keep job/roads.dbf: user-0 has changed its part job/roads.shx since",
        "keep job/shared: it has entries that stay",
        "keep job/taken: user-0 has saved it since",
    ];
    let output = ana.run_script(RESTORE).await?;
    assert_contains(&output, &kept_lines);
    assert_eq!(output.matches("keep ").count(), kept_lines.len(), "{output}");
    let expected = "after:ana before:ana cleared/f:old gone:old inside:old left/added:ana left/f:old out/f:old renamed:old \
        right/f:old roads.dbf:bad roads.shp:old roads.shx:ana shared/added:ana swap/f:old taken:ana";
    assert_eq!(read_tree(&ana).await?, expected);
    assert_contains(&ana.run_script(RESTORE).await?, &["restored or deleted 0 files"]);

    // The root itself was renamed, and the restore follows the removal of the member.
    ana.run_script(RECORD_TIME).await?;
    ben.run_script(&format!(
        "{SAVE}; save bad gone; meshdrive mv job/gone job/gone.locked; meshdrive mv job job.locked"
    ))
    .await?;
    User::create(Some(fleet.peers[0].data_directory.clone()))?.run_script("meshdrive member remove user-1").await?;
    assert_contains(&ana.run_script(RESTORE).await?, &["move job.locked/ to job/", "restored or deleted 2 files"]);
    assert_eq!(read_tree(&ana).await?, expected);
    assert_eq!(ana.run_script(&format!("{RESTORE} --json")).await?, "");

    let errors = ana.run_failing_script("meshdrive restore -r job --member typo --since today", 4).await?;
    assert_contains(&errors, &["\"typo\" has changed nothing"]);
    ana.run_failing_script("meshdrive restore -r job --member user-1", 2).await.map(drop)
}

#[tokio::test]
async fn colleagues_content_in_the_members_versions_stays() -> Result<()> {
    let (fleet, ana, ben) = launch_drive().await?;
    fleet.create_volume("job", None).await?;
    ana.retry_script("meshdrive ls job").await?;
    ben.retry_script("meshdrive ls job").await?;
    let script = "for name in moved uploaded; do echo $name | meshdrive put - inbox/$name; done";
    ana.run_script(&format!("{SAVE}; {script}; save first kept.txt undone.txt")).await?;
    let fetch = "for name in kept.txt undone.txt; do meshdrive get --consistency latest job/$name $name; done";
    ben.run_script(fetch).await?;
    ana.run_script(&format!("{SAVE}; save 'first,ana-1' kept.txt; save 'first,ana-2' undone.txt; {RECORD_TIME}"))
        .await?;
    ben.run_script(&format!(
        "{fetch}; for name in kept.txt undone.txt; do echo first,ben > $name; meshdrive put $name job/$name; done
        meshdrive mv inbox/moved job/moved
        meshdrive get --consistency latest inbox/uploaded uploaded; meshdrive put uploaded job/uploaded
        meshdrive rm inbox/uploaded; echo ben | meshdrive put - job/own",
    ))
    .await?;
    ana.run_script(&format!("{SAVE}; save later kept.txt")).await?;
    assert_eq!(read_tree(&ana).await?.matches("(version 2 by user-0)").count(), 2);

    let output = ana.run_script(RESTORE).await?;
    assert_contains(
        &output,
        &["keep job/moved: it was moved here from inbox/moved", "a colleague's version of job/kept.txt"],
    );
    let restored = "kept (version 2 by user-0).txt:first,ana-1 kept.txt:later";
    assert_eq!(read_tree(&ana).await?, format!("{restored} moved:moved undone.txt:first,ana-2 uploaded:uploaded"));
    // With both ends in the tree, the files return.
    ana.run_script(&RESTORE.replace(" job ", " / ")).await?;
    assert_eq!(read_tree(&ana).await?, format!("{restored} undone.txt:first,ana-2"));
    assert_eq!(ana.run_script("meshdrive cat inbox/moved; meshdrive cat inbox/uploaded").await?, "moved\nuploaded\n");
    Ok(())
}

#[tokio::test]
async fn file_that_was_moved_from_an_unreadable_volume_stays() -> Result<()> {
    let (fleet, ana, ben) = launch_drive().await?;
    let admin = User::create(Some(fleet.peers[0].data_directory.clone()))?;
    admin.run_script("meshdrive volume create camp; meshdrive member set-role user-0 admin").await?;
    ana.retry_script("meshdrive volume create payroll --access user-1:write").await?;
    ben.retry_script("meshdrive ls payroll; meshdrive ls camp").await?;
    ben.retry_script("echo pay | meshdrive put --force - payroll/pay").await?;
    ana.retry_script("echo plan | meshdrive put --force - camp/plan").await?;
    ana.run_script(&format!("{SAVE}; save old note; {RECORD_TIME}")).await?;
    ben.retry_script("meshdrive cp camp/plan job/plan").await?;
    ben.run_script(&format!("meshdrive mv payroll/pay job/pay; {SAVE}; save bad pay")).await?;
    assert_eq!(read_tree(&ana).await?, "note:old pay:bad plan:plan");
    assert_contains(&ana.run_script(RESTORE).await?, &["keep job/pay: it came from a directory that you cannot read"]);
    assert_eq!(read_tree(&ana).await?, "note:old pay:pay");
    Ok(())
}

#[tokio::test]
async fn colleagues_save_between_the_members_saves_is_listed() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script(&format!("{SAVE}; save old appended renamed restored; {RECORD_TIME}")).await?;
    ben.run_script(&format!("{SAVE}; save bad appended renamed restored")).await?;
    ana.run_script(
        "echo row | meshdrive append job/appended -; meshdrive mv job/renamed job/new-name
        meshdrive restore job/restored 1",
    )
    .await?;
    ben.run_script(&format!("{SAVE}; save worse appended new-name restored")).await?;
    for _ in 0..2 {
        let output = ana.run_script(RESTORE).await?;
        assert_contains(&output, &["keep job/appended: its version 3", "keep job/new-name: its version 1"]);
        assert!(!output.contains("keep job/restored"), "{output}");
        assert_eq!(read_tree(&ana).await?, "appended:bad appended:row new-name:bad restored:old");
    }
    Ok(())
}

#[tokio::test]
async fn renames_are_undone_in_a_full_volume() -> Result<()> {
    let (fleet, ana, ben) = launch_drive().await?;
    fleet.create_volume("job", None).await?;
    ana.retry_script("meshdrive ls job").await?;
    ben.retry_script("meshdrive ls job").await?;
    ana.run_script(&format!("{SAVE}; for name in a b c roads.shp roads.dbf; do save $name $name; done; {RECORD_TIME}"))
        .await?;
    let expected = read_tree(&ana).await?;
    let rename = "for move in a:x/a b:b.locked roads.shp:old.shp roads.dbf:old.dbf
        do meshdrive mv job/${move%:*} job/${move#*:}; done";
    ben.run_script(&format!("{SAVE}; {rename}; save bad-b b.locked; save bad-c c.locked; meshdrive rm job/c")).await?;
    User::create(Some(fleet.peers[0].data_directory.clone()))?
        .run_script("meshdrive volume set job --quota 20KiB")
        .await?;
    ana.retry_script("meshdrive volume list | grep '20.0 KiB.*20.0 KiB'").await?;
    ana.run_script(RESTORE).await?;
    assert_eq!(read_tree(&ana).await?, expected);
    Ok(())
}

#[tokio::test]
async fn overwrite_from_the_members_own_deleted_file_is_undone() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script(&format!("{SAVE}; save old plan; {RECORD_TIME}")).await?;
    ben.run_script(
        "echo bad | meshdrive put - scratch/plan; meshdrive cp --force scratch/plan job/plan; meshdrive rm scratch/plan",
    )
    .await?;
    ana.run_script(RESTORE).await?;
    assert_eq!(read_tree(&ana).await?, "plan:old");
    Ok(())
}

#[tokio::test]
async fn colleagues_file_stays_after_two_moves_between_volumes_and_an_append() -> Result<()> {
    let (fleet, ana, ben) = launch_drive().await?;
    fleet.create_volume("scratch", None).await?;
    ben.retry_script("meshdrive ls scratch").await?;
    ana.run_script(&format!("{SAVE}; save old plan; echo first | meshdrive put - archive/log; {RECORD_TIME}")).await?;
    ben.run_script(
        "meshdrive cat --consistency latest archive/log; meshdrive mv archive/log scratch/log
        echo second | meshdrive append scratch/log -; meshdrive mv scratch/log job/log",
    )
    .await?;
    assert_contains(&ana.run_script(RESTORE).await?, &["keep job/log: it was moved here from scratch/log"]);
    assert_eq!(read_tree(&ana).await?, "log:first log:second plan:old");
    Ok(())
}
