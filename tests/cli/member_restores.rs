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
