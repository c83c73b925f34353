//! A stale save on the mount is refused or leaves a conflict copy, and taking turns causes neither.

use anyhow::Result;

use crate::mounted_user::{MountedUser, launch_mounted_drive};

const COPY_BACK_COMMANDS: [&str; 8] = [
    "cp $name drive/$name",
    "cp -f $name drive/$name",
    "cp -b $name drive/$name",
    "mv $name drive/$name",
    "install $name drive/$name",
    "rsync $name drive/$name",
    "rsync --inplace --no-whole-file $name drive/$name",
    "tar -c $name | tar -x -C drive",
];

/// Replaces `name` through the peer of `author`, and waits until the peer of `reader` shows that version.
async fn save_for_reader(author: &MountedUser, reader: &MountedUser, name: &str, text: &str) -> Result<()> {
    author.run_script(&format!("printf '{text}' | meshdrive put --force - {name}")).await?;
    reader.run_script("meshdrive ls --consistency latest").await.map(drop)
}

async fn list_conflict_copies(user: &MountedUser) -> Result<Vec<String>> {
    let names = user.collect_field("meshdrive ls --json --consistency latest", "name").await?;
    Ok(names
        .iter()
        .filter_map(|name| name.as_str().filter(|name| name.contains(" (version ")).map(str::to_owned))
        .collect())
}

async fn read_latest(user: &MountedUser, name: &str) -> Result<String> {
    user.run_script(&format!("meshdrive cat --consistency latest '{name}'")).await
}

#[tokio::test]
#[ignore = "needs FUSE and rsync"]
async fn stale_copy_is_refused_or_saved_with_a_conflict_copy() -> Result<()> {
    let (_fleet, mut ana, ben) = launch_mounted_drive().await?;
    // What happens on the mount between the colleague's save and the stale one.
    let steps = ["true", "cat drive/$name", "sed -i '1i title' drive/$name", "echo more >> drive/$name"];
    let cases = steps.iter().flat_map(|step| COPY_BACK_COMMANDS.map(|command| (*step, command)));
    let cases: Vec<_> = cases.enumerate().map(|(index, case)| (format!("notes-{index}"), case)).collect();
    for (name, _) in &cases {
        save_for_reader(&ben, &ana, name, "first\nbase\n").await?;
        ana.run_script(&format!("cp drive/{name} .; echo ana >> {name}")).await?;
        save_for_reader(&ben, &ana, name, "first\nbase\nrow by ben\n").await?;
    }
    ana.restart_mount().await?;
    for (name, (step, command)) in &cases {
        let output = ana.run_script(&format!("name={name}; {step}; if {command}; then echo saved; fi")).await?;
        let copies = list_conflict_copies(&ben).await?;
        let copy_name = copies.iter().find(|copy_name| copy_name.starts_with(&format!("{name} ")));
        let is_saved = output.contains("saved");
        assert_eq!(copy_name.is_some(), is_saved, "{step}; {command}");
        assert!(read_latest(&ben, copy_name.unwrap_or(name)).await?.contains("ben"), "{step}; {command}");
        assert_eq!(read_latest(&ben, name).await?.contains("ana"), is_saved, "{step}; {command}");
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE and rsync"]
async fn current_copy_is_saved_without_a_conflict_copy() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    for (index, command) in COPY_BACK_COMMANDS.iter().enumerate() {
        let name = format!("notes-{index}");
        save_for_reader(&ben, &ana, &name, "base\n").await?;
        ana.run_script(&format!("cat drive/{name}")).await?;
        save_for_reader(&ben, &ana, &name, "ben\nbase\n").await?;
        ana.run_script(&format!("cat drive/{name} > {name}; echo ana >> {name}")).await?;
        ben.run_script(&format!("chmod 600 drive/{name}")).await?;
        ana.run_script(&format!("meshdrive ls --consistency latest; name={name}; {command}")).await?;
        assert_eq!(read_latest(&ben, &name).await?, "ben\nbase\nana\n", "{command}");
    }
    assert_eq!(list_conflict_copies(&ben).await?, [""; 0]);
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn opening_without_reading_changes_no_base() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    for text in ["1", "22"] {
        for name in ["read", "unread"] {
            save_for_reader(&ben, &ana, name, text).await?;
        }
        ana.run_script(if text == "1" { "cat drive/read; : < drive/unread" } else { ": < drive/read" }).await?;
    }
    ana.run_script("echo ana > edit; cp edit drive/unread; ! cp edit drive/read").await?;
    assert_eq!([read_latest(&ben, "read").await?, read_latest(&ben, "unread").await?], ["22", "ana\n"]);
    assert_eq!(list_conflict_copies(&ben).await?, [""; 0]);
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn editor_that_reopens_the_file_while_it_saves_leaves_a_conflict_copy() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    for (name, first_step) in [("opened", ""), ("saved", "save();")] {
        save_for_reader(&ben, &ana, name, "first\nbase\n").await?;
        let mut editor = ana.spawn_command(&format!(
            r#"perl -e '$| = 1; sub load {{ open F, "drive/{name}"; return join "", <F> }}
                sub save {{ load(); open F, ">", "drive/{name}" or die; print F $text; close F or die }}
                $text = load(); {first_step} print "ready\n"; <STDIN>; $text .= "ana\n"; save()'"#
        ))?;
        editor.read_until("ready").await?;
        save_for_reader(&ben, &ana, name, "first\nbase\nben\n").await?;
        assert_eq!(editor.wait_for_exit_code().await?, Some(0));
    }
    let copies = list_conflict_copies(&ben).await?;
    assert_eq!(copies, ["opened (version 2 by user-1)", "saved (version 3 by user-1)"]);
    assert_eq!(read_latest(&ben, &copies[1]).await?, "first\nbase\nben\n");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn document_whose_lock_file_was_deleted_is_no_longer_a_base() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    save_for_reader(&ben, &ana, "report", "first").await?;
    let mut editor = ana.spawn_command(
        r#"perl -e '$| = 1; $lock = "drive/.~lock.report#"; sub load { open F, "drive/report"; <F>; close F }
            open L, ">", $lock; close L; load(); unlink $lock or die; print "closed\n"; <STDIN>;
            load(); open F, ">", "drive/report" or die; print F "ana"; close F or die'"#,
    )?;
    editor.read_until("closed").await?;
    save_for_reader(&ben, &ana, "report", "ben").await?;
    assert_eq!(editor.wait_for_exit_code().await?, Some(0));
    assert_eq!(list_conflict_copies(&ben).await?, [""; 0]);
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE, vim and GDAL"]
async fn taking_turns_with_vim_and_gdal_is_never_refused_and_leaves_no_conflict_copy() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    for (turn, backup_mode) in ["yes", "no", "auto", "yes", "no"].into_iter().enumerate() {
        let script = format!(
            r#"meshdrive ls --consistency latest; sleep 1.1
            vim -Nu NONE -es --cmd 'set backup backupskip= backupcopy={backup_mode}' -c 'normal Goturn' -c wq drive/notes
            printf 'WKT,name\n"POINT (1 {turn})",turn\n' > points.csv
            for file in drive/points.gpkg drive/points.geojson; do ogr2ogr -append $file points.csv; done
            cat drive/* > /dev/null"#
        );
        [&ana, &ben][turn % 2].run_script(&script).await?;
    }
    assert_eq!(read_latest(&ben, "notes").await?.matches("turn").count(), 5);
    for name in ["points.gpkg", "points.geojson"] {
        assert_eq!(ana.run_script(&format!("ogrinfo -ro -al drive/{name}")).await?.matches("OGRFeature").count(), 5);
    }
    assert_eq!(list_conflict_copies(&ben).await?, [""; 0]);
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE and rsync"]
async fn stale_copy_at_a_path_that_a_colleague_vacated_leaves_a_conflict_copy() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    let commands =
        ["cp $name drive/temp; mv drive/temp drive/$name", "cp $name drive/$name", "rsync $name drive/$name"];
    for (index, command) in commands.iter().enumerate() {
        let name = format!("notes-{index}");
        save_for_reader(&ben, &ana, &name, "base\n").await?;
        ana.run_script(&format!("cp drive/{name} .; echo ana >> {name}")).await?;
        save_for_reader(&ben, &ana, &name, "base\nben\n").await?;
        ben.run_script(&format!("cat drive/{name}; mv drive/{name} drive/{name}~")).await?;
        ana.retry_script(&format!("meshdrive ls --consistency latest; test ! -e drive/{name}")).await?;
        ana.run_script(&format!("name={name}; {command}")).await?;
        let copies = list_conflict_copies(&ben).await?;
        assert_eq!(copies.len(), index + 1, "{command}");
        assert_eq!(read_latest(&ben, &format!("{name} (version 2 by user-1)")).await?, "base\nben\n", "{command}");
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn process_removes_a_link_that_it_created_in_place_of_its_own_file() -> Result<()> {
    let (_fleet, ana, _) = launch_mounted_drive().await?;
    // git tests for symbolic links in this way.
    let script = r#"cd drive; perl -e 'open F, ">", "probe"; close F;
        unlink "probe" and symlink "target", "probe" and unlink "probe" or die $!'; ls"#;
    assert_eq!(ana.run_script(script).await?, "");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE and perl"]
async fn stale_copy_that_is_written_in_place_after_a_read_leaves_a_conflict_copy() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    for (name, refresh) in [("stale", ""), ("current", "cp drive/current .;")] {
        save_for_reader(&ben, &ana, name, "first\nbase\n").await?;
        ana.run_script(&format!("cp drive/{name} .")).await?;
        save_for_reader(&ben, &ana, name, "first\nrow by ben\nbase\n").await?;
        let update = r#"open F, "+<", "drive/$ARGV[0]" or die; read F, $header, 1; seek F, 0, 0;
            print F <>, "ana\n"; truncate F, tell F; close F or die"#;
        ana.run_script(&format!("{refresh} perl -e '{update}' {name}")).await?;
    }
    assert_eq!(list_conflict_copies(&ben).await?, ["stale (version 2 by user-1)"]);
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE and perl"]
async fn backup_file_is_replaced_unless_the_program_has_read_an_older_version() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    save_for_reader(&ben, &ana, "plan.bak", "base\n").await?;
    let mut editor = ana.spawn_command(
        r#"perl -e '$| = 1; open F, "drive/plan.bak"; print <F>; <STDIN>; open F, ">", "drive/plan.bak" or exit 3'"#,
    )?;
    editor.read_until("base").await?;
    save_for_reader(&ben, &ana, "plan.bak", "ben\n").await?;
    assert_eq!(editor.wait_for_exit_code().await?, Some(3));
    ana.run_script("echo backup > drive/plan.bak").await.map(drop)
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn lock_files_and_temporary_files_that_users_create_in_turn_leave_no_conflict_copy() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    for (index, user) in [&ana, &ben, &ana, &ben].into_iter().enumerate() {
        // The other user reads the lock file too, as when a document is opened while it is in use.
        let script = format!(
            "meshdrive ls --consistency latest; cd drive; echo {index} > scratch; cat scratch; rm scratch
            echo {index} > .~lock.plan.odt#; cat .~lock.plan.odt#; echo saved {index} > .~lock.plan.odt#"
        );
        user.run_script(&script).await?;
        let other = if index % 2 == 0 { &ben } else { &ana };
        other.run_script("meshdrive ls --consistency latest; cat drive/.~lock.plan.odt#").await?;
        user.run_script("rm drive/.~lock.plan.odt#").await?;
    }
    assert_eq!(list_conflict_copies(&ben).await?, [""; 0]);
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn stale_editor_is_refused_whatever_its_name_and_however_the_file_was_read_or_replaced() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    let truncation = r#"open(F, ">", $path) && close F"#;
    let cleared_append = r#"open(F, ">>", $path) && fcntl(F, F_SETFL, 0) && sysseek(F, 0, 0) && syswrite F, "x""#;
    // The program's name, the content that it reads, whether the directory is replaced, and how it saves.
    let cases = [
        ("editor", "", false, truncation),
        ("ööööööööö", "old", false, truncation),
        ("editor", "old", true, truncation),
        ("editor", "old", false, cleared_append),
    ];
    for (index, (name, old_text, is_replaced, save)) in cases.into_iter().enumerate() {
        let path = format!("job-{index}/notes");
        ana.run_script(&format!("ln -sf /usr/bin/perl {name}; printf '{old_text}' | meshdrive put - {path}")).await?;
        let mut editor = ana.spawn_command(&format!(
            r#"./{name} -MFcntl -e '$| = 1; $path = "drive/{path}"; open F, "+<", $path; <F>; close F; print "read\n";
                <STDIN>; exit !({save})'"#
        ))?;
        editor.read_until("read").await?;
        if is_replaced {
            ben.retry_script(&format!("meshdrive mv job-{index} archive")).await?;
        }
        save_for_reader(&ben, &ana, &path, "ben").await?;
        // The mount deletes the bases of the processes that it takes for ended ones.
        ana.retry_script(&format!("for index in $(seq 70); do grep ben drive/{path}; done")).await?;
        assert_eq!(editor.wait_for_exit_code().await?, Some(1), "case {index}");
        assert_eq!(read_latest(&ben, &path).await?, "ben");
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn refused_deletion_keeps_no_unrelated_file() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    save_for_reader(&ben, &ana, "raw.csv", "old").await?;
    let mut program = ana.spawn_command(
        r#"perl -e '$| = 1; open F, "drive/raw.csv"; <F>; close F; print "read\n"; <STDIN>;
            open F, ">", "drive/report.pdf"; close F; exit !unlink "drive/raw.csv"'"#,
    )?;
    program.read_until("read").await?;
    save_for_reader(&ben, &ana, "raw.csv", "ben").await?;
    assert_eq!(program.wait_for_exit_code().await?, Some(1));
    assert_eq!(ana.run_script("meshdrive unsaved --json").await?, "");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn editor_that_stays_open_after_its_save_leaves_a_conflict_copy_of_content_that_cannot_be_compared() -> Result<()>
{
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    let mut editor = ana.spawn_command(
        r#"perl -e '$| = 1; sub save { open F, ">", "drive/scan"; print F map { chr rand 256 } 1..4000; close F or die }
            save; print "saved\n"; <STDIN>; save'"#,
    )?;
    editor.read_until("saved").await?;
    ben.run_script("head -c 4000 /dev/urandom | meshdrive put --force - scan").await?;
    ana.run_script("meshdrive ls --consistency latest; cat drive/scan > copy").await?;
    assert_eq!(editor.wait_for_exit_code().await?, Some(0));
    assert_eq!(list_conflict_copies(&ben).await?, ["scan (version 2 by user-1)"]);
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn emptied_file_is_overwritten_only_after_a_read() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    for (name, read, expected_content) in [("blind", "", ""), ("reread", "sysread F, $text, 9;", "new")] {
        save_for_reader(&ben, &ana, name, "old").await?;
        let mut editor = ana.spawn_command(&format!(
            r#"perl -e '$| = 1; open F, "drive/{name}"; <F>; close F; print "read\n"; <STDIN>;
                open F, "+<", "drive/{name}"; {read} exit !(syswrite(F, "new") && close F)'"#
        ))?;
        editor.read_until("read").await?;
        save_for_reader(&ben, &ana, name, "").await?;
        assert_eq!(editor.wait_for_exit_code().await?, Some(read.is_empty().into()), "{name}");
        assert_eq!(read_latest(&ben, name).await?, expected_content);
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn own_replacement_of_a_directory_makes_no_program_stale() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    save_for_reader(&ben, &ana, "current/plan", "one").await?;
    save_for_reader(&ben, &ana, "next/plan", "two").await?;
    ana.run_script("cd drive; cat current/plan; mv current old; mv next current; printf new > current/plan").await?;
    assert_eq!(read_latest(&ben, "current/plan").await?, "new");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn own_change_after_the_replacement_of_a_directory_leaves_the_user_stale() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    for (directory, command) in [("append", "cat suffix >>"), ("mode", "chmod 600")] {
        let path = format!("{directory}/notes");
        save_for_reader(&ben, &ana, &path, "old").await?;
        ana.run_script(&format!("printf x > suffix; cat drive/{path}")).await?;
        ben.retry_script(&format!("meshdrive mv {directory} {directory}-archive")).await?;
        save_for_reader(&ben, &ana, &path, "ben").await?;
        ana.retry_script(&format!("{command} drive/{path}")).await?;
        ana.run_failing_script(&format!("cp suffix drive/{path}"), 1).await?;
        assert!(read_latest(&ben, &path).await?.starts_with("ben"));
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn base_follows_a_rename_and_the_replacement_of_a_directory() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    let (append, replacement) =
        ("echo ben >> $job/plan", r"mv $job $job-old; mkdir $job; printf 'old\nben\n' > $job/plan");
    // What Ana does after her read, what Ben does, and how Ana saves.
    let cases = [
        (":", replacement, "cp -f ~/plan $job/plan"),
        (":", replacement, "tar -cC ~ plan | tar -xC $job"),
        (":", replacement, "cat $job/plan; cp ~/plan $job/plan"),
        ("mv $job other; mv other $job", replacement, "cp ~/plan $job/plan"),
        (":", append, "mv $job/plan $job/final; cp ~/plan $job/final"),
        (":", append, "mv $job/plan $job/draft; mv $job/draft $job/plan; cp ~/plan $job/plan"),
        (":", append, "cat $job/plan; mv $job/plan $job/final; cp ~/plan $job/final"),
        (":", "mv $job/plan $job/final; echo ben >> $job/final", "cp ~/plan $job/final"),
        (":", "echo ben >> $job/plan; mv $job/plan $job/final", "cp ~/plan $job/new; mv $job/new $job/final"),
    ];
    for (index, (own_step, colleagues_step, save)) in cases.into_iter().enumerate() {
        for is_current in [false, true] {
            let job = format!("job-{index}-{is_current}");
            let run_step = async |user: &MountedUser, step: &str| {
                user.run_script(&format!("job={job}; meshdrive ls --consistency latest $job; cd drive; {step}")).await
            };
            save_for_reader(&ben, &ana, &format!("{job}/plan"), "old\n").await?;
            run_step(&ana, &format!("cat $job/plan > ~/plan; {own_step}")).await?;
            run_step(&ben, colleagues_step).await?;
            ana.retry_script(&format!("meshdrive ls --consistency latest {job}; test drive/{job}/* -nt plan")).await?;
            let fetch = if is_current { "cat $job/* > ~/plan" } else { ":" };
            let output =
                run_step(&ana, &format!("{fetch}; echo ana >> ~/plan; if {save}; then echo saved; fi")).await?;
            let contents = run_step(&ben, "cat $job/*").await?;
            assert!(contents.contains("\nben\n"), "{job}: {contents}");
            assert!(!is_current || output.contains("saved") && !contents.contains("(version"), "{job}: {contents}");
        }
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn new_process_updates_an_emptied_file_and_a_rewrite_in_append_mode_is_compared() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    for (name, new_text) in [("queue", ""), ("plan", "old\nben\n")] {
        save_for_reader(&ben, &ana, name, "old\n").await?;
        ana.run_script(&format!("cat drive/{name}")).await?;
        save_for_reader(&ben, &ana, name, new_text).await?;
    }
    ana.run_script(
        r#"perl -e 'open F, "+<", "drive/queue"; syswrite F, "job" and close F or die $!'
        perl -e 'open F, "+>>", "drive/plan"; sysseek F, 0, 0; sysread F, $text, 1; truncate F, 0; print F "old\nana\n"'"#,
    )
    .await?;
    assert_eq!(list_conflict_copies(&ben).await?, ["plan (version 2 by user-1)"]);
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn rewrite_after_a_saved_truncation_is_compared_with_the_colleagues_version() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    for (name, text) in [("stale", r"old\nana\n"), ("current", r"old\nben\nana\n")] {
        save_for_reader(&ben, &ana, name, "old\n").await?;
        ana.run_script(&format!("cat drive/{name}")).await?;
        save_for_reader(&ben, &ana, name, "old\nben\n").await?;
        ana.run_script(&format!(
            r#"perl -e 'open F, "+<", "drive/{name}"; <F>; truncate F, 0; close F; open F, "+<", "drive/{name}";
                print F "{text}"; close F or die $!'"#
        ))
        .await?;
    }
    assert_eq!(list_conflict_copies(&ben).await?, ["stale (version 2 by user-1)"]);
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE and sqlite3"]
async fn stale_copy_of_a_database_leaves_a_conflict_copy_after_the_users_own_commit() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    let insert_row = |path: &str| format!("sqlite3 {path} 'INSERT INTO points VALUES (randomblob(99))'");
    ben.run_script("sqlite3 drive/points.db 'CREATE TABLE points(data)'").await?;
    ana.run_script(&format!("meshdrive ls --consistency latest; cp drive/points.db .; {}", insert_row("points.db")))
        .await?;
    ben.run_script(&insert_row("drive/points.db")).await?;
    let copy_back = "cp points.db drive";
    ana.run_script(&format!("meshdrive ls --consistency latest; {}; {copy_back}", insert_row("drive/points.db")))
        .await?;
    ana.run_script(&format!("{}; {copy_back}", insert_row("points.db"))).await?;
    assert_eq!(list_conflict_copies(&ben).await?, ["points (version 3 by user-0).db"]);
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn second_copy_by_a_user_who_has_only_saved_leaves_a_conflict_copy() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    let save = "meshdrive ls --consistency latest; head -c 4000 /dev/urandom > scan; cp scan drive";
    for user in [&ana, &ana, &ben, &ana, &ana] {
        user.run_script(save).await?;
    }
    assert_eq!(list_conflict_copies(&ben).await?, ["scan (version 3 by user-1)"]);
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE and GDAL"]
async fn gdal_creates_no_dataset_between_the_two_renames_of_a_colleagues_update() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    let append = r"printf 'WKT,name\nPOINT (1 1),site\n' > new.csv; ogr2ogr -append -nln sites drive/sites.fgb new.csv";
    ben.run_script(&format!("{append}; {append}; mv drive/sites.fgb drive/sites.fgb.ogr_bak")).await?;
    ana.run_script(&format!("meshdrive ls --consistency latest; {append} || :")).await?;
    assert_eq!(ben.run_script("meshdrive ls --consistency latest").await?, "sites.fgb.ogr_bak\n");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn rotations_and_backups_are_not_stale_and_an_archived_directory_leaves_its_bases() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    for name in ["log", "notes", "job/plan"] {
        save_for_reader(&ben, &ana, name, "old\n").await?;
        ana.run_script(&format!("cat drive/{name}")).await?;
    }
    for day in 1..=3 {
        for name in ["log", "notes"] {
            save_for_reader(&ben, &ana, name, &format!("old\nday {day}\n")).await?;
        }
        ana.run_script(&format!("cd drive; mv log log.1; [ {day} != 3 ] || rm notes.orig; sed -i.orig '$aana' notes"))
            .await?;
    }
    let copies = list_conflict_copies(&ben).await?;
    assert!(copies.iter().all(|name| !name.ends_with(".orig") && !name.starts_with("log")), "{copies:?}");

    ana.run_script("mv drive/job drive/archive").await?;
    save_for_reader(&ben, &ana, "job/plan", "old\nben\n").await?;
    ana.retry_script("test -e drive/job/plan").await?;
    ana.run_script("echo ana > plan; cp plan drive/job").await?;
    assert_eq!(read_latest(&ben, "job/plan (version 1 by user-1)").await?, "old\nben\n");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn open_editor_is_refused_at_the_old_path_of_a_directory_that_its_user_has_archived() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    save_for_reader(&ben, &ana, "job/plan", "old\n").await?;
    let mut editor = ana.spawn_command(
        r#"perl -e '$| = 1; open F, "drive/job/plan"; print <F>; close F; <STDIN>; open F, ">", "drive/job/plan" or exit 3'"#,
    )?;
    editor.read_until("old").await?;
    ana.run_script("mv drive/job drive/archive").await?;
    save_for_reader(&ben, &ana, "job/plan", "old\nben\n").await?;
    ana.retry_script("test -e drive/job/plan").await?;
    assert_eq!(editor.wait_for_exit_code().await?, Some(3));
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn partial_read_by_another_program_does_not_make_a_copy_current() -> Result<()> {
    let (_fleet, mut ana, ben) = launch_mounted_drive().await?;
    let cases = [("partial", "head -c 1"), ("complete", "cksum")];
    for (name, reader) in cases {
        ana.run_script(&format!("head -c 9000000 /dev/urandom > {name}; cp {name} drive")).await?;
        ben.run_script(&format!("echo ben | meshdrive append {name}")).await?;
        ana.run_script(&format!("meshdrive ls --consistency latest; {reader} drive/{name} > /dev/null")).await?;
    }
    ana.restart_mount().await?;
    ana.run_script("for name in partial complete; do echo ana >> $name; cp $name drive; done").await?;
    assert_eq!(list_conflict_copies(&ben).await?, ["partial (version 2 by user-1)"]);
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn copy_by_a_user_who_has_only_saved_keeps_what_a_colleague_has_written() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    for (name, colleagues_text, step) in [
        ("appended", r"one two\nben\n", "echo three > $name"),
        ("current", r"one two\nben\n", r"printf 'one two\nben\nana\n' > $name"),
        ("generated", r"four\n", "echo three > $name"),
        ("inserted", r"ben\none two\n", "echo three > $name"),
    ] {
        ana.run_script(&format!("echo one two > {name}; cp {name} drive")).await?;
        save_for_reader(&ben, &ana, name, colleagues_text).await?;
        ana.run_script(&format!("name={name}; {step}; cp $name drive")).await?;
    }
    let expected_names = ["appended", "generated", "inserted"].map(|name| format!("{name} (version 2 by user-1)"));
    assert_eq!(list_conflict_copies(&ben).await?, expected_names);
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn stale_edit_of_a_file_that_a_colleague_has_renamed_and_edited_leaves_a_conflict_copy() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    let saves = [
        "cp buffer drive/draft-$index; mv drive/draft-$index drive/final-$index",
        "cat drive/final-$index; cp buffer drive/final-$index",
    ];
    for (index, save) in saves.iter().enumerate() {
        save_for_reader(&ben, &ana, &format!("draft-{index}"), "one\ntwo\n").await?;
        ana.run_script(&format!("sed s/one/ana/ drive/draft-{index} > buffer")).await?;
        ben.run_script(&format!("mv drive/draft-{index} drive/final-{index}; echo ben >> drive/final-{index}")).await?;
        ana.run_script(&format!("meshdrive ls --consistency latest; index={index}; {save}")).await?;
    }
    assert_eq!(list_conflict_copies(&ben).await?, ["final-0 (version 2 by user-1)", "final-1 (version 2 by user-1)"]);
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn file_that_a_refused_program_deletes_is_kept_under_its_own_name() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    save_for_reader(&ben, &ana, "notes.txt", "old\n").await?;
    let mut program = ana.spawn_command(
        r#"perl -e '$| = 1; chdir "drive"; open F, "notes.txt"; print <F>; close F; <STDIN>;
            open F, ">", "out.txt"; print F "ana"; close F; unlink "notes.txt" and die; unlink "out.txt" or die'"#,
    )?;
    program.read_until("old").await?;
    save_for_reader(&ben, &ana, "notes.txt", "ben").await?;
    assert_eq!(program.wait_for_exit_code().await?, Some(0));
    assert_eq!(ana.collect_field("meshdrive unsaved --json", "path").await?, ["out.txt"]);
    ana.retry_script("meshdrive unsaved retry").await?;
    assert_eq!([read_latest(&ben, "notes.txt").await?, read_latest(&ben, "out.txt").await?], ["ben", "ana"]);
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE and sqlite3"]
async fn stale_copy_that_the_backup_api_writes_over_a_database_leaves_a_conflict_copy() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    let insert_row = |path: &str, name: &str| format!("sqlite3 {path} \"INSERT INTO points VALUES ('{name}')\"");
    for mode in ["delete", "wal"] {
        let path = format!("drive/{mode}.db");
        ben.run_script(&format!("sqlite3 {path} 'PRAGMA journal_mode = {mode}; CREATE TABLE points(name)'")).await?;
        ana.run_script(&format!("meshdrive ls --consistency latest; cp {path} copy; {}", insert_row("copy", "ana")))
            .await?;
        // The database becomes larger than the copy.
        ben.run_script(&format!("{}; sqlite3 {path} 'CREATE TABLE notes(text)'", insert_row(&path, "ben"))).await?;
        // The second backup replaces only the user's own version.
        let backup = format!("sqlite3 copy '.backup {path}'");
        ana.run_script(&format!("meshdrive ls --consistency latest; {backup}; {backup}")).await?;
    }
    let script = r#"meshdrive ls --consistency latest >&2; cd drive
        for path in delete.db wal.db *version*; do sqlite3 "$path" 'SELECT * FROM points'; done"#;
    assert_eq!(ben.run_script(script).await?, "ana\nana\nben\nben\n");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE and sqlite3"]
async fn stale_copy_of_a_logged_database_leaves_one_conflict_copy_after_the_users_own_commits() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    let insert_row = |path: &str, name: &str| format!("sqlite3 {path} \"INSERT INTO points VALUES ('{name}')\"");
    ben.run_script("sqlite3 drive/points.db 'PRAGMA journal_mode = WAL; CREATE TABLE points(name)'").await?;
    let own_edit = insert_row("points.db", "by ana");
    ana.run_script(&format!("meshdrive ls --consistency latest; cp drive/points.db .; {own_edit}")).await?;
    ben.run_script(&insert_row("drive/points.db", "by ben")).await?;
    let commit = insert_row("drive/points.db", "later");
    ana.run_script(&format!("meshdrive ls --consistency latest; {commit}; {commit}")).await?;
    assert_eq!(list_conflict_copies(&ben).await?, [""; 0]);
    ana.run_script(&format!("cp points.db drive; {own_edit}; cp points.db drive")).await?;
    ana.run_script(&format!("{commit}; sqlite3 drive/points.db VACUUM")).await?;
    let copies = list_conflict_copies(&ben).await?;
    assert_eq!(copies.len(), 1, "{copies:?}");
    ben.run_script(&format!("meshdrive cat '{}' | grep -q 'by ben'", copies[0])).await.map(drop)
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn users_take_turns_with_a_backup_of_any_name() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    save_for_reader(&ben, &ana, "notes", r"1\n2\n3\n4\n5\n").await?;
    for (number, user) in (1..).zip([&ana, &ben, &ana, &ben, &ana]) {
        user.run_script(&format!("meshdrive ls --consistency latest; perl -i.old -pe 's/{number}/done/' drive/notes"))
            .await?;
    }
    assert_eq!(read_latest(&ben, "notes").await?, "done\n".repeat(5));
    assert_eq!(list_conflict_copies(&ben).await?, [""; 0]);
    assert_eq!(ana.run_script("meshdrive unsaved --json").await?, "");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn stale_draft_that_a_colleague_has_moved_replaces_no_save_without_a_conflict_copy() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script("cd drive; mkdir ana ben approved; seq 9 > plan; sed s/1/ana/ plan > ana/plan").await?;
    let refresh = "meshdrive ls -r --consistency latest; cd drive";
    ben.run_script(&format!("{refresh}; sed s/9/ben/ plan > ben/plan; mv ben/plan plan; mv ana/plan approved")).await?;
    ana.run_script(&format!("{refresh}; mv approved/plan plan || :")).await?;
    ben.run_script(&format!("{refresh}; grep ben plan*")).await.map(drop)
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn edits_in_turns_leave_no_copy_after_a_reused_name() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    let refresh = "meshdrive ls --consistency latest; cd drive";
    ana.run_script(r"printf 'site north\nstatus open\n' > drive/state").await?;
    ben.run_script(&format!(
        "{refresh}; sed -i s/open/review/ state; echo north > untitled; mv untitled north; echo height 10 >> north"
    ))
    .await?;
    ana.run_script(&format!(
        "{refresh}; echo south > untitled; cat untitled; mv untitled south; sed -i s/10/12/ north
        sed -i s/review/done/ state; sed -i s/done/open/ state"
    ))
    .await?;
    let copies = list_conflict_copies(&ben).await?;
    // A return to the first content has the bytes of a stale copy.
    assert!(copies.len() <= 1 && copies.iter().all(|name| name.starts_with("state (")), "{copies:?}");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn stale_directory_that_is_renamed_to_a_removed_one_gets_conflict_copies() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    let names = ["current", "day/stale", ".git/HEAD", "sites.dbf", "sites.shp", "sites.shx", "unchanged"];
    for name in names {
        save_for_reader(&ben, &ana, &format!("job/{name}"), r"old\n").await?;
    }
    let refresh = "meshdrive ls -r --consistency latest; cd drive";
    ana.run_script(&format!("{refresh}; cp -r job new")).await?;
    for name in &names[..5] {
        save_for_reader(&ben, &ana, &format!("job/{name}"), r"old\nben\n").await?;
    }
    ana.run_script(&format!("{refresh}; cp job/current new; rm -r job; mv new job; mv job other; mv other job"))
        .await?;
    let script =
        "meshdrive ls -r --consistency latest >&2; cd drive/job; find . -name '*(version*' | cut -d '(' -f 1 | sort
        cat day/*version* *version*.dbf *version*.shp *version*.shx";
    let output = ben.run_script(script).await?;
    assert_eq!(output, "./day/stale \n./sites \n./sites \n./sites \n".to_owned() + &"old\nben\n".repeat(3) + "old\n");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE and rsync"]
async fn save_under_the_old_name_of_a_renamed_file_keeps_its_base() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    for (index, (program, fetch)) in [("cp", ":"), ("rsync", ":"), ("cp", "cp drive/$new buffer")].iter().enumerate() {
        let prefix = format!("meshdrive ls --consistency latest; old=draft-{index}; new=final-{index}");
        save_for_reader(&ben, &ana, &format!("draft-{index}"), r"one\ntwo\n").await?;
        ana.run_script(&format!("{prefix}; cp drive/$old buffer")).await?;
        ben.run_script(&format!("{prefix}; mv drive/$old drive/$new; echo ben >> drive/$new")).await?;
        ana.retry_script(&format!("{prefix}; test ! -e drive/$old")).await?;
        let edit = format!("{fetch}; sed -i s/one/ana/ buffer");
        ana.run_script(&format!("{prefix}; {program} buffer drive/$old; {edit}; {program} buffer drive/$new")).await?;
    }
    assert_eq!(list_conflict_copies(&ben).await?, ["final-0 (version 2 by user-1)", "final-1 (version 2 by user-1)"]);
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn users_take_turns_to_read_and_rotate_a_log() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script("echo 0 > drive/log").await?;
    for (number, user) in (1..).zip([&ben, &ana, &ben, &ana, &ben, &ana]) {
        let rotation = format!("cat log; mv log log.1; cat log.1; echo {number} > log");
        user.run_script(&format!("meshdrive ls --consistency latest; cd drive; {rotation}")).await?;
    }
    assert_eq!(ben.run_script("meshdrive ls --consistency latest").await?, "log\nlog.1\n");
    assert_eq!(read_latest(&ben, "log.1").await?, "5\n");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn overwrite_after_the_users_own_edit_of_the_newest_version_leaves_no_conflict_copy() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script("echo one two three > drive/notes").await?;
    save_for_reader(&ben, &ana, "notes", r"one two three\nben\n").await?;
    ana.run_script("sed -i '$aana' drive/notes").await?;
    ana.run_script("echo new > drive/notes").await?;
    assert_eq!(list_conflict_copies(&ben).await?, [""; 0]);
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn directory_that_returns_to_its_path_gets_no_copy_of_an_earlier_removal() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    let refresh = "meshdrive ls -r --consistency latest >&2; cd drive";
    ana.run_script("mkdir drive/job; echo draft > drive/job/plan").await?;
    ben.run_script(&format!("{refresh}; mkdir new; echo final > new/plan; rm -r job; mv new job; cat job/plan"))
        .await?;
    ben.run_script("cd drive; mv job done; mv done job").await?;
    assert_eq!(ana.run_script("meshdrive ls --consistency latest job").await?, "plan\n");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn stale_draft_with_a_long_history_of_a_colleagues_appends_is_no_rotation() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    for (user, script) in [
        (&ben, "echo one > draft; mv draft final"),
        (&ana, "cp final ~/buffer"),
        (&ben, "echo one correction > draft; mv draft final"),
        (&ana, "cp ~/buffer draft"),
        (&ben, "for number in $(seq 70); do echo $number >> draft; done"),
        (&ana, "mv draft final || :"),
        (&ben, "grep correction final*"),
    ] {
        user.run_script(&format!("meshdrive ls --consistency latest; cd drive; {script}")).await?;
    }
    Ok(())
}

const WRITE_TABLE: &str = "for index in $(seq 20); do echo station $index height $((index * 7)); done";

/// Replaces a value of the file `name`, and waits until the mount of `reader` shows that.
async fn edit_table(author: &MountedUser, reader: &MountedUser, name: &str) -> Result<()> {
    let edit = "sed 's/height 35/levelled by ben/'";
    author.run_script(&format!("{WRITE_TABLE} | {edit} | meshdrive put --force - {name}")).await?;
    reader.retry_script(&format!("grep -c 'by ben' drive/{name}")).await.map(drop)
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn copy_from_get_counts_after_an_own_save_on_the_mount() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script("echo draft > drive/plan").await?;
    ben.run_script(&format!("{WRITE_TABLE} | meshdrive put --force - plan")).await?;
    ana.run_script("meshdrive get --min-version 2 plan; echo ana >> plan").await?;
    edit_table(&ben, &ana, "plan").await?;
    ana.run_script("cp plan drive/plan").await?;
    assert!(read_latest(&ben, "plan (version 3 by user-1)").await?.contains("by ben"));
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn retry_of_a_stale_save_leaves_the_conflict_copy_that_the_save_would_have_left() -> Result<()> {
    let (fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script(&format!("{WRITE_TABLE} > stale; cp stale drive/stale; cp stale drive/current")).await?;
    ana.run_script("sed 's/height 35/levelled by ben/' stale > current").await?;
    let mut commands = Vec::new();
    for name in ["stale", "current"] {
        edit_table(&ben, &ana, name).await?;
        let script = format!("{{ cat {name}; /bin/echo ana; echo ready >&3; read line || :; }} 3>&1 > drive/{name}");
        commands.push(ana.spawn_command(&format!("bash -c '{script}'"))?);
        commands.last_mut().unwrap().read_until("ready").await?;
    }
    fleet.peers[4].kill()?;
    for command in &mut commands {
        assert_eq!(command.wait_for_exit_code().await?, Some(0));
    }
    fleet.peers[4].start()?;
    fleet.peers[4].wait_until_ready().await?;
    ana.retry_script("[ $(meshdrive unsaved --json | wc -l) = 0 ]").await?;
    assert_eq!(list_conflict_copies(&ben).await?, ["stale (version 2 by user-1)"]);
    assert!(read_latest(&ben, "stale (version 2 by user-1)").await?.contains("by ben"));
    assert!(read_latest(&ben, "stale").await?.contains("ana") && read_latest(&ben, "current").await?.contains("ana"));
    Ok(())
}
