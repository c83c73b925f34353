//! One file behind several inodes: its locks, its serial number and its mode.

use anyhow::Result;

use crate::mounted_user::{MountedUser, launch_mounted_drive};
use crate::user::{assert_contains, launch_drive};

#[tokio::test]
#[ignore = "needs FUSE"]
async fn lock_excludes_other_spellings_and_later_versions() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script("mkdir drive/Jobs; echo 1 > drive/Jobs/Lock").await?;
    let mut holder = ana.spawn_command("flock drive/Jobs/Lock sh -c 'echo locked; read line; true'")?;
    holder.read_until("locked").await?;
    ana.run_failing_script("flock -n drive/jobs/lock true", 1).await?;
    ben.run_script("echo 2 | meshdrive put --force - Jobs/Lock").await?;
    ana.retry_script("grep 2 drive/Jobs/Lock").await?;
    ana.run_failing_script("flock -n drive/Jobs/Lock true", 1).await?;
    ana.run_failing_script("flock --shared --wait 0.2 drive/Jobs/Lock true", 1).await?;

    let mut waiter = ana.spawn_command("flock drive/Jobs/Lock true")?;
    assert_eq!(holder.wait_for_exit_code().await?, Some(0));
    assert_eq!(waiter.wait_for_exit_code().await?, Some(0));
    ana.run_script("flock -s drive/Jobs/Lock flock -sn drive/jobs/lock true").await?;
    // As on a local disk, a lock stays with the file that this mount replaced.
    ana.run_script("cd drive/Jobs; flock Lock sh -ec 'echo 3 > new; mv new Lock; flock -n Lock true'").await?;
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn spellings_are_one_file_that_can_be_renamed_to_another_spelling() -> Result<()> {
    let (_fleet, ana, _) = launch_mounted_drive().await?;
    ana.run_script("echo text > drive/Report.txt; test drive/REPORT.txt -ef drive/Report.txt").await?;
    assert_contains(&ana.run_failing_script("cp drive/Report.txt drive/report.txt", 1).await?, &["same file"]);
    assert_eq!(ana.run_script("cd drive; mv Report.txt report.txt; ls; cat *").await?, "report.txt\ntext\n");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE and root"]
async fn change_without_the_capability_clears_the_set_id_bits() -> Result<()> {
    let (_fleet, ana, _) = launch_mounted_drive().await?;
    for change in ["echo x >> drive/tool", "echo x > drive/tool", "truncate -s 1 drive/tool"] {
        let script = format!(
            "echo old > drive/tool; chmod 6755 drive/tool
            setpriv --bounding-set -fsetid --inh-caps -fsetid sh -c '{change}'; stat -c %a drive/tool"
        );
        assert_eq!(ana.run_script(&script).await?, "755\n", "{change}");
    }
    let script = "chmod 4755 drive/tool; echo x >> drive/tool; stat -c %a drive/tool";
    assert_eq!(ana.run_script(script).await?, "4755\n");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE and perl"]
async fn lock_of_a_directory_excludes_other_spellings_and_its_case_can_still_change() -> Result<()> {
    let (_fleet, ana, _) = launch_mounted_drive().await?;
    check_directory_locks(&ana).await
}

#[tokio::test]
#[ignore = "needs FUSE, perl and root"]
async fn lock_of_a_directory_excludes_other_spellings_without_ptrace() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    let ana = MountedUser::mount_without_ptrace(ana).await?;
    check_directory_locks(&ana).await?;
    // The working directory has an inode that no lookup can replace.
    ana.run_script("exec 3< drive/Jobs; cd drive/JOBS; ls; flock 3; ! flock -n . true").await.map(drop)
}

async fn check_directory_locks(ana: &MountedUser) -> Result<()> {
    ana.run_script("mkdir -p drive/Jobs/North; ls drive/jobs/north").await?;
    for script in ["flock drive/Jobs flock -n drive/JOBS true", "flock drive/jobs/north flock -n drive/Jobs/North true"]
    {
        ana.run_failing_script(script, 1).await?;
    }
    ana.run_script("cd drive/Jobs; ls ../jobs; /bin/pwd; rmdir ../JOBS/NORTH").await?;
    let rename_with_perl = "perl -e '-d $ARGV[1] and rename $ARGV[0], $ARGV[1] or die'";
    for (program, from, to) in
        [("mv -T", "Jobs", "jobs"), (rename_with_perl, "jobs", "JOBS"), (rename_with_perl, "jobs", "Jobs")]
    {
        assert_eq!(
            ana.run_script(&format!("cd drive; {program} {from} {to}; meshdrive ls")).await?,
            format!("{to}/\n")
        );
        ana.run_failing_script("flock drive/jobs flock -n drive/JOBS true", 1).await?;
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn one_of_two_mounts_creates_a_directory_and_a_rename_replaces_a_colleagues_new_file() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    for index in 0..10 {
        let script = format!("mkdir drive/{index} && echo created; test -d drive/{index}");
        let outputs = tokio::try_join!(ana.run_script(&script), ben.run_script(&script))?;
        assert_eq!(outputs.0 + &outputs.1, "created\n");
        tokio::try_join!(ana.run_script("echo 1 > drive/ana"), ben.run_script("echo 2 > drive/ben"))?;
        // A rename that is in progress holds the destination as a lease does.
        let rename = "perl -e 'until (rename $ARGV[0], $ARGV[1]) { $!{EBUSY} or die $! }'";
        let scripts = ["ana", "ben"].map(|name| format!("{rename} drive/{name} drive/{index}/plan"));
        tokio::try_join!(ana.run_script(&scripts[0]), ben.run_script(&scripts[1]))?;
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE and perl"]
async fn colleagues_append_between_stat_and_open_changes_the_inode_number_except_for_cp() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script("echo 1 > drive/log").await?;
    for (name, expected_exit_code) in [("cp", 0), ("tail", 1)] {
        ana.run_script(&format!("ln -s /usr/bin/perl {name}")).await?;
        let mut program = ana.spawn_command(&format!(
            r#"./{name} -e '$| = 1; $number = (stat "drive/log")[1]; print "listed\n"; <STDIN>;
                open F, "drive/log" or die; exit((stat F)[1] != $number)'"#
        ))?;
        program.read_until("listed").await?;
        ben.run_script("echo 2 | meshdrive append log").await?;
        ana.run_script("meshdrive cat --consistency latest log").await?;
        assert_eq!(program.wait_for_exit_code().await?, Some(expected_exit_code), "{name}");
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn cp_tells_a_renamed_file_from_the_next_one_at_its_path() -> Result<()> {
    let (_fleet, ana, _ben) = launch_mounted_drive().await?;
    // Each pause outlasts the kernel's entry, so that the shell and then `cp` look the name up under one process ID.
    ana.run_script(
        "cd drive; echo good > config; sleep 2.2; test -f config; mv config config.bak; sh -c 'echo broken > config'
        sleep 2.2; exec cp config.bak config",
    )
    .await?;
    ana.run_script("grep -x good drive/config").await?;
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn mv_recognizes_the_file_that_it_has_just_moved() -> Result<()> {
    let (_fleet, ana, _) = launch_mounted_drive().await?;
    ana.run_script("cd drive; for name in north south all; do mkdir $name; echo $name > $name/plan; done").await?;
    ana.run_failing_script("cd drive; mv north/plan south/plan all", 1).await?;
    assert_eq!(ana.run_script("cat drive/all/plan drive/south/plan").await?, "north\nsouth\n");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn rotation_of_a_log_to_which_a_colleague_appends_keeps_no_edit() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script("echo 1 > drive/log; echo 0 > drive/log.1").await?;
    let _appender = ben.spawn_command("sh -c 'while :; do echo line | meshdrive append log > /dev/null; done'")?;
    for _ in 0..20 {
        ana.retry_script("mv drive/log drive/log.1").await?;
    }
    assert_eq!(ana.run_script("meshdrive unsaved --json").await?, "");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE and root, to remount"]
async fn unchanged_file_keeps_its_inode_number_after_the_kernel_has_forgotten_it() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    let get_number = "stat -c %i drive/plan";
    let first_number = ana.run_script(&format!("echo old > drive/plan; {get_number}")).await?;
    // A remount evicts the unused entries of this file system alone.
    let evict_inodes = "mount -i -o remount drive; sleep 0.2";
    for _ in 0..3 {
        assert_eq!(ana.run_script(&format!("{evict_inodes}; {get_number}")).await?, first_number);
    }
    ana.run_script(evict_inodes).await?;
    ben.run_script("echo new | meshdrive put --force - plan").await?;
    ana.retry_script("grep new drive/plan").await?;
    assert_ne!(ana.run_script(get_number).await?, first_number);
    Ok(())
}
