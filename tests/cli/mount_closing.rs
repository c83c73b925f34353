//! What `close` saves, and which lease it ends, when several processes or descriptors share a file.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::FileExt;

use anyhow::Result;

use crate::mounted_user::launch_mounted_drive;
use crate::user::assert_contains;

const READ_LOG: &str = "meshdrive cat --consistency latest log";

#[tokio::test]
#[ignore = "needs FUSE"]
async fn close_of_a_child_that_has_written_saves_and_keeps_the_lease() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    let mut shell = ana.spawn_command("sh -c '{ /bin/echo child; echo closed >&3; read line; } 3>&1 >> drive/log'")?;
    shell.read_until("closed").await?;
    assert_eq!(ben.run_script(READ_LOG).await?, "child\n");
    assert_contains(&ben.run_failing_script("echo ben | tee -a drive/log", 1).await?, &["busy"]);
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn inherited_descriptor_keeps_the_lease() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    let mut launcher = ana.spawn_command(
        r#"perl -e '$| = 1; open F, ">>", "drive/log"; fork or do { open STDOUT, ">&F"; <STDIN>; exec "echo", "ana" };
            close F; print "closed\n"; wait'"#,
    )?;
    launcher.read_until("closed").await?;
    assert_contains(&ben.run_failing_script("echo ben | tee -a drive/log", 1).await?, &["busy"]);
    assert_eq!(launcher.wait_for_exit_code().await?, Some(0));
    assert_eq!(ben.run_script("echo ben >> drive/log; cat drive/log").await?, "ana\nben\n");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn overwrite_by_a_killed_program_is_kept_and_its_append_is_saved() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script("printf complete > drive/log").await?;
    for redirection in [">>", ">"] {
        ana.run_script(&format!("! perl -e 'syswrite STDOUT, 12; kill 9, $$' {redirection} drive/log")).await?;
        assert_eq!(ben.run_script(READ_LOG).await?, "complete12");
    }
    assert_eq!(ana.run_script("cat drive/log").await?, "complete12");
    assert_contains(&ana.run_failing_script("meshdrive unsaved retry", 1).await?, &["may be incomplete"]);
    let ids = ana.collect_field("meshdrive unsaved --json", "id").await?;
    ana.retry_script(&format!("meshdrive unsaved retry --force {}", ids[0])).await?;
    assert_eq!(ben.run_script(READ_LOG).await?, "12");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn other_process_truncates_replaces_and_changes_the_mode_of_an_open_file() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script("printf 0123456789 > drive/log").await?;
    let mut log = File::options().append(true).open(ana.get_path("drive/log"))?;
    ana.run_script(r#"perl -MFcntl -e 'sysopen F, "drive/log", O_RDONLY | O_TRUNC or die'"#).await?;
    log.write_all(b"new")?;
    ana.run_script("chmod 600 drive/log").await?;
    assert_eq!(ben.run_script(&format!("{READ_LOG}; stat -c '%s %a' drive/log")).await?, "0 600\n");
    log.sync_all()?;
    assert_eq!(ben.run_script(READ_LOG).await?, "new");

    let mut replaced_file = File::create(ana.get_path("drive/out"))?;
    replaced_file.write_all(b"obsolete")?;
    ana.run_script("echo fixed > drive/fixed; mv drive/fixed drive/out; rm drive/out").await?;
    replaced_file.sync_all()?;
    assert_eq!(ana.run_script("ls drive").await?, "log\n");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn scattered_writes_are_saved() -> Result<()> {
    const WRITE_COUNT: u64 = 220_000;
    const FIRST_OFFSET: u64 = 10_000_000;
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script("head -c 20000000 /dev/zero > drive/points").await?;
    let file = File::options().write(true).open(ana.get_path("drive/points"))?;
    (0..WRITE_COUNT).try_for_each(|index| file.write_all_at(b"b", FIRST_OFFSET + index * 2))?;
    file.sync_all()?;
    let count = ben.run_script("meshdrive cat --consistency latest points | tr -dc b | wc -c").await?;
    assert_eq!(count, format!("{WRITE_COUNT}\n"));
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn overwrite_by_a_live_program_is_saved_after_another_process_is_killed() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    // The killed process shares the descriptor and writes, or has its own idle one.
    let cases = [(r#"syswrite F, "b""#, "ab"), (r#"close F; open G, ">>", "drive/log""#, "a")];
    for (child_code, expected_content) in cases {
        ana.run_script(&format!(
            r#"printf previous > drive/log; perl -e 'open F, ">", "drive/log"; syswrite F, "a";
                fork or do {{ {child_code}; kill 9, $$ }}; wait; close F or die $!'"#
        ))
        .await?;
        assert_eq!(ben.run_script(READ_LOG).await?, expected_content);
    }
    assert_eq!(ana.run_script("meshdrive unsaved --json").await?, "");
    Ok(())
}
