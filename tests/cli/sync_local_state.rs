//! What `sync` makes of the local machine: nested roots, ignored names, file numbers, permissions, errors and locks.

use std::fs::File;
use std::os::unix::fs::OpenOptionsExt;
use std::sync::Arc;

use anyhow::Result;

use crate::sync_processes::{start_sync, wait_for_status};
use crate::user::{User, assert_contains, launch_drive};

const SYNC: &str = "meshdrive --timeout 60s sync --once work north";

async fn list_drive_paths(user: &User) -> Result<String> {
    user.run_script("meshdrive ls -r --consistency latest north | LC_ALL=C sort | paste -s -d ,").await
}

#[tokio::test]
async fn local_files_belong_to_one_synchronized_directory() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    let process = start_sync(&ana).await?;
    for arguments in ["work/inner other", "work south", "work/inner north/inner"] {
        let errors = ana.run_failing_script(&format!("meshdrive sync --once {arguments}"), 2).await?;
        assert_contains(&errors, &["shares files with", "stop that process"]);
    }
    drop(process);
    // Passes in turns would copy without end too.
    ana.retry_script(SYNC).await?;
    for arguments in ["work/all /", "work/inner north/inner/deeper", "work/inner north"] {
        assert_contains(
            &ana.run_failing_script(&format!("meshdrive sync --once {arguments}"), 2).await?,
            &["end that pair"],
        );
    }
    ana.run_script(&format!(
        "meshdrive sync --once work/inner north/inner; {SYNC} --exclude all; meshdrive sync --once work/all /"
    ))
    .await?;
    ana.run_failing_script(SYNC, 2).await.map(drop)
}

#[tokio::test]
async fn temporary_name_hides_no_directory_and_deletes_no_file() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script(&format!("mkdir -p 'work/lot 7'; echo 1 | tee 'work/lot 7/a' work/plan work/trashed; {SYNC}"))
        .await?;
    ben.run_script(SYNC).await?;
    let script = "cd work; mv 'lot 7' 'lot 7~'; mkdir '#4 shaft#' .Trash-0; mv trashed .Trash-0; mv plan plan.tmp
        echo 2 | tee '#4 shaft#/b' '#5 shaft#' Thumbs.db; cd";
    let output = ana.run_script(&format!("{script}; {SYNC} 2>&1")).await?;
    assert_contains(&output, &["work/#5 shaft# is not saved", "work/plan.tmp is not saved", "work/plan is pending"]);
    assert!(!output.contains("Thumbs.db"), "{output}");
    assert_eq!(list_drive_paths(&ben).await?, "#4 shaft#/,#4 shaft#/b,lot 7~/,lot 7~/a,plan\n");
    ben.run_script(&format!("{SYNC}; cat 'work/lot 7~/a' 'work/#4 shaft#/b' work/plan")).await?;

    let _process = start_sync(&ana).await?;
    wait_for_status(&ana, "ignored .*#5 shaft#: it has the name of a temporary file").await?;
    ben.run_script("echo 3 | meshdrive put - north/new.tmp/c").await?;
    ana.retry_script("cat work/new.tmp/c; rm work/plan.tmp").await?;
    ben.retry_script("! meshdrive cat north/plan").await.map(drop)
}

#[tokio::test]
async fn ignored_file_does_not_bring_a_deleted_directory_back() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script(&format!(
        "mkdir work; cd work; mkdir -p a/b c d e; echo 1 | tee kept a/b/f c/f d/f e/f; cd; {SYNC}"
    ))
    .await?;
    ben.run_script("meshdrive rm -r north/a north/c; echo 2 | meshdrive put - north/d/.DS_Store; echo 2 | meshdrive put - north/e/f~").await?;
    let script = "echo 2 | tee work/a/desktop.ini work/a/b/Thumbs.db work/c/f~; rm -r work/d work/e";
    assert_contains(&ana.run_script(&format!("{script}; {SYNC}; {SYNC} 2>&1")).await?, &["while it has \"f~\""]);
    assert_eq!(list_drive_paths(&ben).await?, "e/,e/f~,kept\n");
    assert_eq!(ana.run_script("cd work; find * | LC_ALL=C sort | xargs").await?, "c c/f~ kept\n");
    ana.run_script(&format!("mv work/c/f~ work/c/f; {SYNC}")).await?;
    assert_eq!(list_drive_paths(&ben).await?, "c/,c/f,e/,e/f~,kept\n");
    Ok(())
}

/// Runs `script` with the functions `mount_card` and `unmount_card`, for an exFAT disk at `card` with `card/work`.
async fn run_with_exfat_disk(user: &User, script: &str) -> Result<String> {
    let preamble = "PATH=$PATH:/usr/sbin; mkdir card; truncate -s 16M image; mkfs.exfat image >&2
        device=$(losetup --find --show image); trap 'umount --lazy card; losetup --detach $device' EXIT
        mount_card() { mount.exfat-fuse -d $device card > /dev/null 2>&1 & until mountpoint -q card; do kill -0 $!; sleep 0.1; done; }
        unmount_card() { umount card; wait; }
        mount_card; mkdir card/work; ln -s card/work work";
    user.run_script(&format!("{preamble}\n{script}")).await
}

#[tokio::test]
#[ignore = "needs root, exfat-fuse and exfatprogs"]
async fn changes_apply_after_an_exfat_disk_has_assigned_new_file_numbers() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    // Each round looks up more entries before the root, and the first none, so that the root keeps its number.
    let script = format!(
        "mkdir card/p card/q card/r work/private
        for round in 0 1 3; do
            mkdir work/$round; for name in deleted edited renamed same their-deleted their-edited; do echo $name > work/$round/$name; done
            echo of its own size >> work/$round/renamed; {SYNC} --exclude private >&2; unmount_card; mount_card
            for name in $(echo p q r | tr ' ' '\\n' | head -n $round); do stat card/$name >&2; done
            stat work/$round/same >&2; rm work/$round/deleted; echo new > work/$round/edited; mv work/$round/renamed work/$round/moved
            meshdrive rm north/$round/their-deleted >&2; echo new | meshdrive put --force - north/$round/their-edited >&2
            {SYNC} --exclude private > log; grep -q \"renamed north/$round/renamed\" log
            meshdrive ls --consistency latest north/$round | xargs
            (meshdrive cat north/$round/edited; cat work/$round/their-edited; ls work/$round) | xargs
        done"
    );
    let expected_round = "edited moved same their-edited\nnew new edited moved same their-edited\n";
    assert_eq!(run_with_exfat_disk(&ana, &script).await?, expected_round.repeat(3));
    Ok(())
}

#[tokio::test]
#[ignore = "needs root, exfat-fuse and exfatprogs"]
async fn backup_on_an_exfat_disk_is_merged() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    let script = format!(
        "echo old | tee work/plan work/same >&2; touch -d 2026-01-01 work/*; cp -r --preserve=timestamps card/work card/backup
        echo new | tee work/plan work/later >&2; {SYNC} >&2; mv card/work card/away; mv card/backup card/work
        {SYNC} >&2 || test $? = 3; meshdrive cat north/plan; meshdrive cat north/later"
    );
    assert_eq!(run_with_exfat_disk(&ana, &script).await?, "new\nnew\n");
    Ok(())
}

#[tokio::test]
async fn other_root_is_merged_although_it_has_a_directory_of_the_first() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script(&format!("mkdir -p work/job other; echo 1 | tee work/plan work/job/scan; {SYNC}")).await?;
    ana.run_script(&format!("mv work/job other; mv work away; mv other work; {SYNC}")).await?;
    assert_eq!(list_drive_paths(&ben).await?, "job/,job/scan,plan\n");
    Ok(())
}

#[tokio::test]
#[ignore = "needs root, exfat-fuse and exfatprogs"]
async fn name_that_the_file_system_rejects_fails_with_a_backoff() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ben.run_script("for name in 'at 10:30' 'why?/a' plan; do echo 1 | meshdrive put - \"north/$name\"; done").await?;
    let script = format!(
        "{SYNC} 2>&1 || echo exit code $?; ls work; RUST_LOG=meshdrive::sync=debug meshdrive sync work north > log 2>&1 &
        for attempt in $(seq 600); do test $(grep -c '^warning' log) = 2 && break; sleep 0.1; done
        sleep 8; meshdrive status; kill $!; wait $!; grep -c 'action=Pull' log"
    );
    let output = run_with_exfat_disk(&ana, &script).await?;
    assert_contains(
        &output,
        &["exit code 1", "\nplan\n", "failed    north/at 10:30: the local file system rejects", "failed    north/why?"],
    );
    // The delays double from 1 s, so that this many attempts take over an hour.
    assert!((1..20).contains(&output.lines().last().unwrap_or_default().parse::<u32>()?), "{output}");
    Ok(())
}

#[tokio::test]
async fn directory_whose_name_an_ignored_file_has_fails() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ben.run_script("echo 1 | meshdrive put - north/old~/plan").await?;
    let errors = ana.run_failing_script(&format!("mkdir work; echo 2 > work/old~; {SYNC}"), 1).await?;
    assert_contains(&errors, &["work/old~: the local file system rejects its name, or has another entry under it"]);
    ana.run_script(&format!("rm work/old~; {SYNC}; cat work/old~/plan")).await.map(drop)
}

#[tokio::test]
#[ignore = "needs root"]
async fn unreadable_directory_fails_without_further_scans_until_it_is_readable() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script("mkdir -p work/private work/lost+found; echo 1 | tee work/plan work/private/pay; chown 4242 work/*/; chmod 700 work/*/").await?;
    let prefix = "setpriv --inh-caps=-all --bounding-set=-all";
    assert_contains(
        &ana.run_failing_script(&format!("{prefix} {SYNC}"), 1).await?,
        &["work/private: Permission denied"],
    );
    let process = ana.spawn_command(&format!("{prefix} meshdrive sync work north"))?;
    wait_for_status(&ana, "north is running").await?;
    wait_for_status(&ana, "failed .*private: Permission denied").await?;
    // Each new watcher has a new thread.
    let find_watcher =
        format!("grep -l notify-rs /proc/{}/task/*/comm", process.child.id().expect("the process is running"));
    let watcher_thread = ana.run_script(&find_watcher).await?;
    ana.run_script("echo 2 > work/plan").await?;
    ben.retry_script("meshdrive cat north/plan | grep 2").await?;
    assert_eq!(ana.run_script(&find_watcher).await?, watcher_thread);
    ana.run_script("chmod 755 work/private").await?;
    ben.retry_script("meshdrive cat north/private/pay").await?;
    ana.run_script("echo 2 > work/private/pay").await?;
    ben.retry_script("meshdrive cat north/private/pay | grep 2").await.map(drop)
}

#[tokio::test]
#[ignore = "needs git"]
async fn repository_stays_intact_after_commits_in_turns_and_at_once() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    let format_commit = |name: &str| {
        format!(
            "echo 1 > work/{name}; git -C work add {name}; git -C work -c user.name=a -c user.email=a@b commit -m {name}"
        )
    };
    ana.run_script("git init --initial-branch main work").await?;
    for (index, user) in [&ana, &ben].repeat(3).into_iter().enumerate() {
        user.run_script(&format!("{SYNC}; {}; {SYNC}", format_commit(&format!("turn-{index}")))).await?;
    }
    ana.run_script(&format!("{SYNC}; {}; {SYNC}", format_commit("by-ana"))).await?;
    assert!(!list_drive_paths(&ana).await?.contains(" ("));
    ben.run_failing_script(&format!("{}; {SYNC}", format_commit("by-ben")), 3).await?;
    let output = ana
        .run_script(&format!("{SYNC} >&2; cd work; git fsck >&2; git gc; git branch; git log --all --oneline"))
        .await?;
    assert_contains(&output, &["main.conflict-by-user-1-", "by-ana", "by-ben", "turn-0"]);
    Ok(())
}

#[tokio::test]
#[ignore = "needs root and acl"]
async fn fetched_version_and_refused_edit_have_the_access_of_the_replaced_file() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    let write_files = "for name in group allowed denied plain shared refused; do echo $HOME > work/$name; done";
    let restrict_files =
        "cd work; chown 4241:4244 group refused; chmod 640 group refused; chmod 600 allowed; chmod 664 shared
        setfacl -m u:4243:r allowed refused; setfacl -m u:4242:- denied; setfacl -d -m u:4242:rw .; cd";
    ana.run_script(&format!("mkdir work; {write_files}; {SYNC}; {restrict_files}; {SYNC}")).await?;
    let access_lists = ana.run_script("getfacl work/*").await?;
    ben.run_script(&format!("{SYNC}; {write_files}; {SYNC}")).await?;
    ana.run_failing_script(&format!("echo edit > work/refused; {SYNC}"), 3).await?;
    ana.run_script(&format!("mv work/refused?* copy; diff -r work {}", ben.get_path("work").display())).await?;
    assert_eq!(ana.run_script("getfacl work/*").await?, access_lists);
    assert_eq!(
        ana.run_script("getfacl copy | tail -n +2").await?,
        ana.run_script("getfacl work/refused | tail -n +2").await?
    );
    Ok(())
}

#[tokio::test]
async fn read_only_mode_stays_on_its_machine() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    let list_modes = "stat -c %A work/* | cut -c 3 | xargs";
    ana.run_script(&format!(
        "mkdir work; echo 1 | tee put work/new; chmod 444 put work/new; meshdrive put put north/put; {SYNC}"
    ))
    .await?;
    assert_eq!(ben.run_script(&format!("{SYNC} >&2; {list_modes}")).await?, "w w\n");
    ben.run_script(&format!("echo 2 | tee -a work/*; {SYNC}")).await?;
    assert_eq!(ana.run_script(&format!("{SYNC} >&2; {list_modes}")).await?, "- w\n");
    let script = "mkdir other; cd other; meshdrive get -r --consistency latest north work >&2";
    assert_eq!(ana.run_script(&format!("{script}; {list_modes}")).await?, "w w\n");
    Ok(())
}

#[tokio::test]
async fn mark_of_a_lease_ends_on_a_copy_and_on_a_file_without_a_record() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script("mkdir work; echo 1 > work/plan").await?;
    let _process = start_sync(&ana).await?;
    wait_for_status(&ana, "1 file saved, 0 pending").await?;
    ben.retry_script("meshdrive cat north/plan").await?;
    let mut lock = ben.spawn_command("meshdrive lock north/plan -- sh -c 'echo acquired; cat'")?;
    lock.read_until("acquired").await?;
    ana.retry_script("stat -c %A work/plan | grep '^-r-'").await?;
    ana.run_script("cp work/plan work/copy").await?;
    ana.retry_script("stat -c %A work/copy | grep '^-rw'").await?;
    ben.retry_script(&format!("{SYNC}; stat -c %A work/copy | grep '^-rw'")).await?;
    // In another root, the file loses its record.
    ana.run_script("mkdir other; ln work/plan other; mv work away; mv other work").await?;
    ana.retry_script("cat work/copy").await?;
    lock.wait_for_exit_code().await?;
    ana.retry_script("stat -c %A work/plan | grep '^-rw'").await.map(drop)
}

#[tokio::test]
async fn abandoned_lock_file_holds_no_lease() -> Result<()> {
    let (fleet, ana, ben) = launch_drive().await?;
    let admin = User::create(Some(fleet.peers[0].data_directory.clone()))?;
    ana.run_script("mkdir work; cd work; echo 1 | tee old.dwg old.dwl plan.dwg plan.dwl; touch -d 2020-01-01 old.dwl")
        .await?;
    let process = start_sync(&ana).await?;
    let list_leased_names =
        "meshdrive ls -l --consistency latest north | grep 'leased by' | grep -o '[a-z]*.dwg' | xargs";
    let wait_for_plan = format!("test \"$({list_leased_names})\" = plan.dwg");
    wait_for_status(&ana, "2 files saved, 0 pending").await?;
    wait_for_status(&ana, "ignored .*old.dwl: an abandoned lock file").await?;
    ben.retry_script(&wait_for_plan).await?;
    admin.run_script("meshdrive unlock north/plan.dwg").await?;
    wait_for_status(&ana, "ignored .*plan.dwl: an abandoned lock file").await?;
    ben.run_script("for name in old plan; do echo 2 | meshdrive put --force - north/$name.dwg; done").await?;
    ana.retry_script("grep 2 work/old.dwg; grep 2 work/plan.dwg").await?;
    drop(process);
    ana.retry_script(SYNC).await?;
    let _process = start_sync(&ana).await?;
    ben.run_script("echo 3 | meshdrive put --force - north/plan.dwg").await?;
    ana.retry_script("grep 3 work/plan.dwg").await?;
    // A save shows that the editor is running after all.
    ana.run_script("echo 4 >> work/plan.dwg").await?;
    ben.retry_script(&wait_for_plan).await.map(drop)
}

#[tokio::test]
async fn nonblocking_reader_never_fails_during_saves_and_fetches() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script("mkdir work; echo 0 > work/log").await?;
    let _process = start_sync(&ana).await?;
    ben.retry_script("meshdrive cat north/log").await?;
    let (path, running_token) = (ana.get_path("work/log"), Arc::new(()));
    let weak_token = Arc::downgrade(&running_token);
    let reader = std::thread::spawn(move || {
        while weak_token.strong_count() > 0 {
            File::options().read(true).custom_flags(nix::libc::O_NONBLOCK).open(&path)?;
        }
        anyhow::Ok(())
    });
    for index in 0..10 {
        ben.run_script(&format!("echo ben {index} | meshdrive append north/log")).await?;
        ana.retry_script(&format!("grep 'ben {index}' work/log; echo ana {index} >> work/log")).await?;
        ben.retry_script(&format!("meshdrive cat north/log | grep 'ana {index}'")).await?;
    }
    drop(running_token);
    reader.join().expect("the reader does not panic")
}

#[tokio::test]
async fn file_that_both_users_rename_has_one_name_after_a_change_of_its_mode() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script(&format!("mkdir work; echo run > work/process; {SYNC}")).await?;
    ben.run_script(SYNC).await?;
    ana.run_script(&format!("mv work/process work/process.sh; chmod +x work/process.sh; {SYNC}")).await?;
    ben.run_script(&format!("mv work/process work/process-north; {SYNC}; test -x work/process-north")).await?;
    assert_eq!(ana.run_script(&format!("{SYNC} >&2; find work -type f -perm -u+x")).await?, "work/process-north\n");
    assert_eq!(list_drive_paths(&ana).await?, "process-north\n");
    Ok(())
}

#[tokio::test]
async fn partial_file_is_deleted_once_it_is_unlocked_and_also_if_it_appears_between_scans() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    ana.run_script("mkdir -p work/old; touch work/old/.meshdrive-partial-abandoned").await?;
    // A killed process holds its locks until the system has ended it.
    let locked_file = File::create(ana.get_path("work/old/.meshdrive-partial-locked"))?;
    locked_file.lock()?;
    let _process = start_sync(&ana).await?;
    ana.retry_script("test ! -e work/old/.meshdrive-partial-abandoned").await?;
    // It is left by a job that fails to delete it. Its removal also shows that the first cleanup has ended.
    ana.run_script("touch work/.meshdrive-partial-later").await?;
    ana.retry_script("test ! -e work/.meshdrive-partial-later").await?;
    ana.run_script("test -e work/old/.meshdrive-partial-locked").await?;
    drop(locked_file);
    ana.retry_script("test ! -e work/old/.meshdrive-partial-locked").await.map(drop)
}

/// Puts `work` on tmpfs, until the result is dropped.
async fn create_tmpfs_directory(user: &User) -> Result<tempfile::TempDir> {
    let directory = tempfile::tempdir_in("/dev/shm")?;
    user.run_script(&format!("ln -s {} work", directory.path().display())).await.map(|_| directory)
}

/// Returns a command that changes `saved` to `draft` in each of `paths`. On tmpfs it changes no size and no time.
fn format_mapped_edit(paths: &str) -> String {
    format!(
        "python3 -c 'import mmap, sys
for path in sys.argv[1:]:
    with open(path, \"r+b\") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[:] = mapping[:].replace(b\"saved\", b\"draft\")' {paths}"
    )
}

#[tokio::test]
#[ignore = "needs python3 and tmpfs at /dev/shm"]
async fn edit_that_keeps_size_and_times_survives_a_colleagues_save_and_deletion() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    let _directory = create_tmpfs_directory(&ana).await?;
    ben.run_script(&format!("mkdir work; echo saved | tee work/deleted work/replaced work/unedited; {SYNC}")).await?;
    ana.run_script(&format!("{SYNC}; {}", format_mapped_edit("work/deleted work/replaced"))).await?;
    ben.run_script(&format!("rm work/deleted; echo newer | tee work/replaced work/unedited; {SYNC}")).await?;
    ana.run_failing_script(SYNC, 3).await?;
    let output = ben
        .run_script(&format!("{SYNC} >&2; cd work; grep '' * | sed 's/ (conflict.*)/-copy/' | LC_ALL=C sort | xargs"))
        .await?;
    assert_eq!(output, "deleted-copy:draft replaced-copy:draft replaced:newer unedited:newer\n");
    Ok(())
}

#[tokio::test]
#[ignore = "needs python3 and tmpfs at /dev/shm"]
async fn running_process_saves_an_edit_that_keeps_size_and_times() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    let _directory = create_tmpfs_directory(&ana).await?;
    ben.run_script("echo saved | meshdrive put - north/grid").await?;
    ana.run_script(SYNC).await?;
    let _process = start_sync(&ana).await?;
    ana.run_script(&format_mapped_edit("work/grid")).await?;
    ben.retry_script("meshdrive cat north/grid | grep draft").await.map(drop)
}
