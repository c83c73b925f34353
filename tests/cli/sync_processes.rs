//! Running `sync` processes: leases, open files, outages and pauses.

use std::fs::File;
use std::io::Write;

use anyhow::Result;
use rusqlite::Connection;

use crate::user::{BackgroundCommand, User, launch_drive};

const SYNC: &str = "meshdrive sync work north";

pub async fn start_sync(user: &User) -> Result<BackgroundCommand> {
    let process = user.spawn_command(&format!("{SYNC} > log 2> errors"))?;
    wait_for_status(user, "north is running").await.map(|()| process)
}

pub async fn wait_for_status(user: &User, pattern: &str) -> Result<()> {
    user.retry_script(&format!("meshdrive status | tee /dev/stderr | grep '{pattern}'")).await.map(drop)
}

#[tokio::test]
async fn file_is_leased_and_read_only_elsewhere_while_it_is_open_or_has_a_lock_file() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    let _processes = [start_sync(&ana).await?, start_sync(&ben).await?];
    ana.run_script("echo first > work/plan.dwg").await?;
    ben.retry_script("grep first work/plan.dwg").await?;

    let mut file = File::options().append(true).open(ana.get_path("work/plan.dwg"))?;
    file.write_all(b"half")?;
    wait_for_status(&ben, "locked .*plan.dwg: user-0 is editing").await?;
    ben.retry_script("stat -c %A work/plan.dwg | grep '^-r-'").await?;
    wait_for_status(&ana, "pending .*plan.dwg: a program has it open").await?;
    assert_eq!(ben.run_script("meshdrive cat --consistency latest north/plan.dwg").await?, "first\n");
    file.write_all(b" and rest\n")?;
    drop(file);
    ben.retry_script("grep 'half and rest' work/plan.dwg; stat -c %A work/plan.dwg | grep '^-rw'").await?;

    ben.run_script("echo ben > work/plan.dwl").await?;
    wait_for_status(&ana, "locked .*plan.dwg: user-1 is editing").await?;
    ben.run_script("echo second >> work/plan.dwg").await?;
    ana.retry_script("grep second work/plan.dwg; stat -c %A work/plan.dwg | grep '^-r-'").await?;
    ben.run_script("rm work/plan.dwl").await?;
    assert_eq!(ana.retry_script("stat -c %A work/plan.dwg | grep -q '^-rw'; ls work").await?, "plan.dwg\n");
    Ok(())
}

#[tokio::test]
async fn editor_with_a_lock_file_may_rewrite_the_colleagues_words() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    let _processes = [start_sync(&ana).await?, start_sync(&ben).await?];
    ana.run_script("echo 101 FENCE > work/plan.dwg").await?;
    ben.retry_script("grep FENCE work/plan.dwg").await?;
    ben.run_script("echo 101 a new GATE > work/plan.dwg").await?;
    ana.retry_script("sleep 0.1; grep GATE work/plan.dwg").await?;
    ana.run_script("echo ana > work/plan.dwl").await?;
    wait_for_status(&ben, "locked .*plan.dwg: user-0 is editing").await?;
    ana.run_script("sed -i 's/new GATE/WALL/' work/plan.dwg; rm work/plan.dwl").await?;
    ben.retry_script("grep WALL work/plan.dwg").await?;
    assert_eq!(ben.run_script("meshdrive ls --consistency latest north").await?, "plan.dwg\n");
    Ok(())
}

#[tokio::test]
async fn open_database_is_not_replaced() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    let _processes = [start_sync(&ana).await?, start_sync(&ben).await?];
    let [ana_path, ben_path] = [&ana, &ben].map(|user| user.get_path("work/points.db"));
    let compare_files = format!("cmp {} {}", ana_path.display(), ben_path.display());
    Connection::open(&ana_path)?.execute_batch("CREATE TABLE points AS SELECT 1 AS x")?;
    ben.retry_script(&compare_files).await?;
    let reader = Connection::open_with_flags(&ben_path, rusqlite::OpenFlags::SQLITE_OPEN_READ_ONLY)?;
    Connection::open(&ana_path)?.execute_batch("UPDATE points SET x = 2")?;
    wait_for_status(&ben, "pending .*points.db: a program has it open").await?;
    ben.run_failing_script(&compare_files, 1).await?;
    drop(reader);
    ben.retry_script(&compare_files).await.map(drop)
}

#[tokio::test]
async fn work_without_a_peer_arrives_by_itself_and_a_pause_takes_its_answer() -> Result<()> {
    let (fleet, ana, ben) = launch_drive().await?;
    let _processes = [start_sync(&ana).await?, start_sync(&ben).await?];
    let compare_trees = format!("diff -r work {}", ben.get_path("work").display());
    ana.run_script("cd work; mkdir a; echo base | tee a/moved edited deleted stale").await?;
    for user in [&ana, &ben] {
        wait_for_status(user, "4 files saved, 0 pending").await?;
    }
    fleet.peers[4].kill()?;
    wait_for_status(&ben, "north is running").await?;
    ana.run_script("cd work; mv a b; rm deleted; echo ana | tee -a edited new stale").await?;
    ben.run_script("echo ben >> work/stale").await?;
    ben.retry_script("meshdrive cat north/stale | grep ben").await?;
    fleet.peers[4].start()?;
    ben.retry_script("cd work; grep ana stale?*; grep ana edited; grep ana new; ls b/moved; test ! -e deleted").await?;
    wait_for_status(&ana, "conflict .*stale (conflict by user-0").await?;
    wait_for_status(&ana, "5 files saved, 0 pending").await?;
    ana.retry_script(&compare_trees).await?;

    ana.run_script("mv work unmounted; mkdir work").await?;
    wait_for_status(&ana, "would delete 5 files").await?;
    ana.run_script(&format!("{SYNC} --restore")).await?;
    ana.retry_script(&format!("diff -r work unmounted; {compare_trees}")).await.map(drop)
}

#[tokio::test]
async fn new_file_does_not_create_a_moved_directory_again() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    let _process = start_sync(&ana).await?;
    ana.run_script("echo first > work/levels").await?;
    wait_for_status(&ana, "1 file saved, 0 pending").await?;
    ben.run_script("meshdrive mv north south").await?;
    ana.run_script("echo new > work/notes; echo ana > work/notes.dwl").await?;
    wait_for_status(&ana, "north is paused").await?;
    assert_eq!(ana.run_script("cat work/levels; meshdrive ls --consistency latest /").await?, "first\nsouth/\n");
    Ok(())
}

#[tokio::test]
async fn edit_through_one_hard_link_is_saved_under_both_names() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    ana.run_script("mkdir -p work/archive; echo first > work/plan; ln work/plan work/archive/plan").await?;
    let _process = start_sync(&ana).await?;
    wait_for_status(&ana, "2 files saved, 0 pending").await?;
    ana.run_script("echo second >> work/plan").await?;
    ana.retry_script("meshdrive cat north/archive/plan | grep second").await.map(drop)
}

#[tokio::test]
async fn confirmation_without_a_peer_does_not_apply_to_later_deletions() -> Result<()> {
    let (fleet, ana, _) = launch_drive().await?;
    ana.run_script("mkdir work; cd work; echo 1 | tee notes $(seq -f a%g 20) $(seq -f b%g 10)").await?;
    let _process = start_sync(&ana).await?;
    wait_for_status(&ana, "31 files saved, 0 pending").await?;
    ana.run_script("mkdir away; mv work/a* away").await?;
    wait_for_status(&ana, "is paused").await?;
    fleet.peers[4].kill()?;
    ana.retry_script("grep offline errors").await?;
    // The command would wait for the peer, so the test writes the answer as it does.
    let answer_path = "$(echo .local/share/meshdrive/sync/*/)answer";
    ana.run_script(&format!("echo '\"Confirm\"' > {answer_path}")).await?;
    ana.retry_script(&format!("test ! -e {answer_path}")).await?;
    // The warning shows that the directory was observed after the answer.
    ana.run_script("mkfifo work/pipe").await?;
    ana.retry_script("grep 'not a file' errors").await?;
    ana.run_script("rm work/pipe work/b*").await?;
    fleet.peers[4].start()?;
    wait_for_status(&ana, "would delete 30 files").await?;
    ana.run_script("echo new > work/new").await?;
    ana.retry_script("meshdrive cat north/new").await?;
    assert_eq!(ana.run_script("meshdrive ls --consistency latest north | wc -l").await?, "32\n");
    Ok(())
}

#[tokio::test]
async fn lease_is_released_after_a_rename_of_its_directory() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script("mkdir -p work/job; echo first > work/job/plan.dwg; echo ana > work/job/plan.dwl").await?;
    let mut process = start_sync(&ana).await?;
    ben.retry_script("meshdrive --json ls --consistency latest north/job | grep '\"lease_member\":\"user-0\"'").await?;
    ben.retry_script("meshdrive cat north/job/plan.dwg; meshdrive mv north/job north/done").await?;
    // A process that exits releases its leases, and waits for that for 2 s.
    let start_time = std::time::Instant::now();
    ana.run_script(&format!("kill {}", process.child.id().expect("the process is running"))).await?;
    process.wait_for_exit_code().await?;
    if start_time.elapsed().as_secs() < 2 {
        ben.run_script("echo ben | meshdrive append north/done/plan.dwg").await?;
    }
    Ok(())
}

#[tokio::test]
async fn save_that_renames_the_only_file_away_causes_no_pause() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    ana.run_script("mkdir work; echo first > work/plan").await?;
    let _process = start_sync(&ana).await?;
    wait_for_status(&ana, "1 file saved, 0 pending").await?;
    let start_time = std::time::Instant::now();
    ana.run_script("mv work/plan work/plan~; sleep 0.3; echo second > work/plan").await?;
    // A directory that stays empty for 1 s pauses.
    if start_time.elapsed().as_millis() < 900 {
        ana.retry_script("meshdrive cat north/plan | grep second || grep paused errors").await?;
        assert_eq!(ana.run_script("meshdrive cat north/plan").await?, "second\n");
    }
    Ok(())
}
