//! Recursive commands.

use anyhow::Result;

use crate::user::{assert_contains, launch_drive};

pub const DESCRIBE_TREE: &str =
    r"find survey -printf '%p %y %l\n' -type f -printf '%p %m %T@\n' -exec cksum {} + | sort";
pub const CREATE_TREE: &str = "
    mkdir -p survey/north/empty 'survey/södra linjen'
    head -c 40000000 /dev/urandom > survey/north/scan.las
    echo old > 'survey/södra linjen/50% #1?.txt'
    : > survey/run.sh
    chmod 755 survey/run.sh
    ln -s north/scan.las survey/latest
    touch -d '1969-07-20 20:17:40.5' survey/run.sh
    touch -d '2100-01-01' survey/north/scan.las";

#[tokio::test]
async fn tree_keeps_its_content_times_modes_links_and_empty_directories() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script(CREATE_TREE).await?;
    assert_contains(&ana.run_script("meshdrive put -r survey").await?, &["saved 4 files"]);
    assert_contains(&ben.run_script("meshdrive get -r --consistency latest survey").await?, &["fetched 4 files"]);
    assert_eq!(ben.run_script(DESCRIBE_TREE).await?, ana.run_script(DESCRIBE_TREE).await?);
    Ok(())
}

#[tokio::test]
async fn repeated_transfers_skip_unchanged_files_and_continue_past_a_refusal() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script("mkdir -p site/deep; for name in a b deep/c; do echo 1 > site/$name; done; meshdrive put -r site")
        .await?;
    ben.run_script("meshdrive get -r --consistency latest site; echo ben > site/a").await?;
    assert_contains(&ben.run_script("meshdrive put -r site").await?, &["saved 1 file", "2 unchanged"]);

    let refusal = ana.run_failing_script("echo ana | tee site/a site/b; meshdrive put -r site >&2", 3).await?;
    assert_contains(&refusal, &["site/a", "saved 1 file", "1 unchanged", "1 failed"]);
    let summary = ben.run_script("meshdrive get -r --consistency latest site").await?;
    assert_contains(&summary, &["fetched 1 file", "2 unchanged"]);
    assert_eq!(ben.run_script("cat site/a site/b").await?, "ben\nana\n");

    ben.run_failing_script("meshdrive rm site", 3).await?;
    ben.run_failing_script("meshdrive rm -r ''", 2).await?;
    assert_eq!(ben.run_script("meshdrive rm -r site >&2; meshdrive ls").await?, "");
    assert_contains(&ben.run_script("meshdrive put -r site").await?, &["saved 3 files"]);
    Ok(())
}

#[tokio::test]
async fn get_does_not_write_through_a_fetched_link() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script("mkdir shared; ln -s ../private shared/entry; meshdrive put -r shared").await?;
    ben.run_script("mkdir private; meshdrive get -r --consistency latest shared").await?;
    ana.run_script("meshdrive rm shared/entry; echo text | meshdrive put - shared/entry/file").await?;
    let error = ben.run_failing_script("meshdrive get -r --consistency latest shared", 1).await?;
    assert_contains(&error, &["symbolic link"]);
    assert_eq!(ben.run_script("ls -A private").await?, "");
    Ok(())
}

#[tokio::test]
async fn put_with_delete_makes_the_trees_match_and_dry_run_changes_nothing() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    let create = "mkdir -p survey/old/deep survey/Raw survey/empty survey/becomes-file; cd survey
        for name in old/deep/a Raw/edited Raw/Same Raw/gone becomes-directory becomes-file/b; do echo $name > $name; done
        cd ..; meshdrive put -r survey";
    ana.run_script(create).await?;
    let change =
        "cd survey; mv old new; mv Raw raw; mv raw/Same raw/SAME; mv raw/edited raw/Edited; echo 2 > raw/Edited
        rm -r empty raw/gone becomes-*; mkdir becomes-directory; echo 3 | tee becomes-file becomes-directory/c
        touch -d '2001-02-03 04:05:06.7' new/deep raw .";
    ana.run_script(change).await?;

    let list_drive = "meshdrive ls -lr --consistency latest";
    let listing = ana.run_script(list_drive).await?;
    let plan = ana.run_script("meshdrive put -r --delete --dry-run survey survey").await?;
    let expected_lines = ["delete survey/old/deep/a\n", "delete survey/empty/\n", "save survey/raw/Edited\n"];
    assert_contains(&plan, &expected_lines);
    assert_contains(&plan, &["rename survey/Raw to survey/raw\n", "create survey/new/\n", "would save 4 files"]);
    assert_eq!(ana.run_script(list_drive).await?, listing);

    ana.run_script("meshdrive put -r --delete survey survey").await?;
    ben.run_script("meshdrive get -r --consistency latest survey").await?;
    let describe = format!("{DESCRIBE_TREE}; find survey -type d -printf '%p %T@\\n' | sort");
    assert_eq!(ben.run_script(&describe).await?, ana.run_script(&describe).await?);

    let listing = ana.run_script(list_drive).await?;
    for user in [&ana, &ben] {
        assert_eq!(user.run_script("meshdrive put -r --delete survey").await?, "saved 0 files, 5 unchanged\n");
    }
    assert_eq!(ana.run_script(list_drive).await?, listing);
    Ok(())
}

#[tokio::test]
async fn put_with_delete_keeps_the_later_saves_of_a_colleague() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script("mkdir -p site/old; echo 1 | tee site/old/edited site/old/same; meshdrive put -r site").await?;
    ben.run_script("meshdrive get -r --consistency latest site; mkdir site/empty").await?;
    ben.run_script("echo 2 | tee site/old/edited site/added; meshdrive put -r site").await?;

    // A copy at another local path gives the tree no base.
    ana.run_script("meshdrive get -r --consistency latest site other; rm -r site/old").await?;
    for options in ["--dry-run", ""] {
        let error = ana.run_failing_script(&format!("meshdrive put -r --delete {options} site"), 3).await?;
        assert_contains(
            &error,
            &["site/added: not deleted", "site/old/edited: not deleted", "site/empty: not deleted"],
        );
    }
    let list_drive = "meshdrive --json ls -r --consistency latest site | sort";
    assert_eq!(
        ana.collect_field(list_drive, "path").await?,
        ["site/added", "site/empty", "site/old", "site/old/edited"]
    );
    ana.run_script("meshdrive put -r --delete --force site").await?;
    assert_eq!(ana.run_script(list_drive).await?, "");
    Ok(())
}

#[tokio::test]
async fn change_of_case_keeps_the_base_and_is_not_undone_by_a_colleague() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script("mkdir site; echo 1 > site/plan; meshdrive put -r site").await?;
    ben.run_script("meshdrive get -r --consistency latest site").await?;
    ana.run_script("mv site/plan site/PLAN; echo 2 > site/PLAN; meshdrive put -r site").await?;
    let list_drive = "meshdrive ls --consistency latest site";
    assert_eq!(ben.run_script(list_drive).await?, "PLAN\n");
    ben.run_failing_script("meshdrive put -r site", 3).await?;
    assert_eq!(ben.run_script(list_drive).await?, "PLAN\n");
    ben.run_failing_script("mv site/plan site/Plan; echo stale > site/Plan; meshdrive put -r site", 3).await?;
    assert_eq!(ben.run_script("meshdrive cat --consistency latest site/plan").await?, "2\n");
    Ok(())
}

#[tokio::test]
async fn put_of_a_backup_is_refused_or_restores_it() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script("echo good | meshdrive put - jobs/a; meshdrive get -r jobs backup").await?;
    ben.run_script("echo garbage | meshdrive put --force - jobs/a").await?;
    assert_contains(&ana.run_failing_script("meshdrive put -r backup jobs", 3).await?, &["saved version 2"]);
    assert_eq!(ana.run_script("meshdrive put -r --force backup jobs >&2; meshdrive cat jobs/a").await?, "good\n");
    Ok(())
}

#[tokio::test]
async fn get_replaces_the_content_of_another_directory() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    let script = "
        for month in january february; do echo $month | meshdrive put - $month/levels >&2; done
        for month in january february january; do meshdrive get -r $month work >&2; cat work/levels; done";
    assert_eq!(ana.run_script(script).await?, "january\nfebruary\njanuary\n");
    Ok(())
}

#[tokio::test]
async fn get_has_all_parts_of_a_file_set_that_is_saved_meanwhile() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    let save_set = "for part in maps/*/part; do echo $number > $part; done; meshdrive put -r --atomic maps >/dev/null";
    ben.run_script("for name in a b c d e f g h; do mkdir -p maps/$name; : > maps/$name/part; done").await?;
    ben.run_script(&format!("number=0; {save_set}")).await?;
    let save_sets = format!("number=0; until [ -e stop ]; do number=$((number + 1)); {save_set}; done");
    let fetch_sets = async {
        let script = "for run in $(seq 10); do
            meshdrive get -r --jobs 1 --consistency latest maps $run >&2; sort -u $run/*/part | wc -l; done";
        let result = ana.run_script(script).await;
        std::fs::write(ben.get_path("stop"), "")?;
        result
    };
    assert_eq!(tokio::try_join!(ben.run_script(&save_sets), fetch_sets)?.1, "1\n".repeat(10));
    Ok(())
}

#[tokio::test]
async fn rm_deletes_only_the_versions_that_existed_at_its_start() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script("meshdrive mkdir inbox; meshdrive rm inbox; meshdrive mkdir inbox").await?;
    ana.run_failing_script("meshdrive rm --base 1 inbox", 3).await?;

    // `rm` blocks on its output, of which a pipe holds 64 KiB, until the test reads it.
    ana.run_script("mkdir old; for index in $(seq 400); do : > old/$index; done; meshdrive put -r old").await?;
    ana.run_script("echo 1 | meshdrive put - last/levels").await?;
    let mut removal = ana.spawn_command("meshdrive --json rm -r old last")?;
    removal.read_until("old/").await?;
    ben.run_script("echo 2 | meshdrive put --force - last/levels").await?;
    removal.read_until(r#""path":"old""#).await?;
    assert_eq!(removal.wait_for_exit_code().await?, Some(3));
    assert_eq!(ben.run_script("meshdrive cat --consistency latest last/levels").await?, "2\n");
    Ok(())
}

#[tokio::test]
async fn put_with_delete_keeps_the_old_name_of_a_file_that_is_not_saved() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script("mkdir job; echo ana > job/draft; meshdrive put -r job").await?;
    ben.run_script("echo ben | meshdrive put - job/final").await?;
    ana.run_failing_script("mv job/draft job/final; meshdrive put -r --delete job", 3).await?;
    ana.run_failing_script("mkdir job/draft; meshdrive put -r --delete job", 3).await?;
    assert_eq!(ana.run_script("meshdrive cat job/draft").await?, "ana\n");
    Ok(())
}

#[tokio::test]
async fn put_saves_a_database_with_its_journal_and_a_shapefile_as_one() -> Result<()> {
    for write_header in ["head -c 8 /dev/zero", r"printf '\331\325\005\371\040\241\143\327'"] {
        check_saves_of_units(write_header).await?;
    }
    Ok(())
}

/// `write_header` prints the first bytes of the journal.
async fn check_saves_of_units(write_header: &str) -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    let write_parts = format!(
        "printf 'SQLite format 3\\0%s' $text > job/db; echo $text | tee job/roads.shp job/roads.dbf
        {{ {write_header}; echo $text; }} > job/db-journal"
    );
    ana.run_script(&format!("mkdir job; text=1; {write_parts}; meshdrive put -r job")).await?;
    ben.run_script("for name in db-journal roads.shp; do echo ben | meshdrive append job/$name; done").await?;
    ana.run_failing_script(&format!("text=2; {write_parts}; meshdrive put -r job"), 3).await?;
    let list_drive = "meshdrive ls --json --consistency latest job";
    assert_eq!(ana.collect_field(list_drive, "version").await?, [1, 2, 1, 2]);

    // A journal that the local database has consumed is deleted with the save, and one that it never had refuses it.
    ana.run_script("rm job/db-journal job/roads.*").await?;
    ana.run_failing_script("meshdrive put job/db job/db", 3).await?;
    ana.run_script("meshdrive get job/db-journal job; rm job/db-journal; meshdrive put -r job").await?;
    assert_eq!(ana.collect_field(list_drive, "name").await?, ["db", "roads.dbf", "roads.shp"]);
    Ok(())
}

#[tokio::test]
async fn get_updates_each_of_two_disks_that_take_turns_at_one_path() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    let script = "mkdir a b
        for text in 1 2 3; do
            echo $text | meshdrive put --force - job/plan >&2
            for disk in a b; do mv $disk backup; meshdrive get -r job backup >&2; mv backup $disk; done
            cat a/* b/*
        done";
    assert_eq!(ana.run_script(script).await?, "1\n1\n2\n2\n3\n3\n");
    Ok(())
}

#[tokio::test]
async fn get_follows_a_change_of_case_and_keeps_the_edits() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script("mkdir -p site/Job; echo 1 > site/Job/Plan; meshdrive put -r site; echo 2 > site/Job/Plan").await?;
    ben.run_script("meshdrive mv site/Job site/JOB").await?;
    let script = "meshdrive get -r --consistency latest site >&2; meshdrive put -r site >&2; find site -type f";
    assert_eq!(ana.run_script(script).await?, "site/JOB/Plan\n");
    ben.run_script("meshdrive mv site/JOB/Plan site/JOB/PLAN").await?;
    assert_eq!(ana.run_script(script).await?, "site/JOB/PLAN\n");
    assert_eq!(ana.run_script("cat site/JOB/PLAN").await?, "2\n");
    Ok(())
}

#[tokio::test]
async fn version_with_the_same_content_displaces_no_edit_and_makes_no_copy_stale() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script("mkdir job; echo 1 | tee job/edited job/removed; meshdrive put -r job").await?;
    ben.run_script("meshdrive get -r --consistency latest job; chmod 700 job/*; meshdrive put -r job").await?;
    ana.run_script("meshdrive rm job/removed; meshdrive put job/removed job").await?;
    let script =
        "echo 2 > job/edited; meshdrive get -r --consistency latest job >&2; meshdrive put -r job >&2; cat job/*";
    assert_eq!(ana.run_script(script).await?, "2\n1\n");
    assert_eq!(ana.run_script("meshdrive rm -r job/edited job >&2; meshdrive ls").await?, "");
    Ok(())
}

#[tokio::test]
async fn outdated_log_stays_beside_no_database() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    let write_files = r"mkdir job; printf 'SQLite format 3\0' > job/db; printf '\067\177\006\202log' > job/db-wal";
    ana.run_script(&format!("{write_files}; meshdrive put -r job")).await?;
    ben.run_script("for copy in same edited; do meshdrive get -r --consistency latest job $copy; done").await?;
    ana.run_script("echo 2 >> job/db; : > job/db-wal; meshdrive put job/db job").await?;
    let script = "echo commit >> edited/db-wal
        for copy in same edited; do meshdrive get -r --consistency latest job $copy >&2; LC_ALL=C ls $copy; done";
    assert_eq!(ben.run_script(script).await?, "db\ndb\ndb.local-1\ndb.local-1-wal\n");
    Ok(())
}

#[tokio::test]
async fn current_edits_are_neither_displaced_nor_refused() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    let edit_template =
        "echo 1 | meshdrive put - template/plan; meshdrive get -r template work; meshdrive put -r work project
        echo 2 > work/plan; meshdrive get -r project work; grep 2 work/plan";
    let round_time = "echo 1 > a; touch -d @1000.5 a; meshdrive put a; meshdrive get a b; sleep 0.1
        echo 2 > c; touch -d @1000 c; mv c b; meshdrive put b a";
    let keep_inactive_journal = r"printf 'SQLite format 3\0' > db; meshdrive put db
        head -c 512 /dev/zero | meshdrive put - db-journal; echo 2 >> db; meshdrive put db";
    for script in [edit_template, round_time, keep_inactive_journal] {
        ana.run_script(script).await?;
    }
    Ok(())
}

#[tokio::test]
async fn get_keeps_an_edited_unit_apart_from_a_colleagues_parts() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    let script = r"mkdir job; echo base | tee job/roads.shp job/roads.shx job/roads.dbf job/own.shp job/own.dbf
        printf 'SQLite format 3\0' > job/db; printf '\067\177\006\202log' > job/db-wal; meshdrive put -r job";
    ana.run_script(script).await?;
    let script = "meshdrive get -r --consistency latest job; echo ben | tee -a job/roads.dbf job/db-wal
        chmod 600 job/own.dbf; meshdrive put -r job";
    ben.run_script(script).await?;
    let script = "echo ana | tee -a job/roads.shp job/roads.shx job/roads.prj job/own.shp job/db
        meshdrive get -r --consistency latest job";
    ana.run_script(script).await?;
    let edited_names = ana.run_script("cd job; grep -l ana * | LC_ALL=C sort").await?;
    assert_eq!(edited_names, "db.local-1\nown.shp\nroads.local-1.prj\nroads.local-1.shp\nroads.local-1.shx\n");
    let contents = ana.run_script("cd job; test -e db.local-1-wal; cat roads.local-1.dbf roads.sh? roads.dbf").await?;
    assert_eq!(contents, "base\nbase\nbase\nbase\nben\n");
    Ok(())
}

#[tokio::test]
async fn put_deletes_no_file_that_the_tree_has_lacked_since_its_last_get() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    for (tree, replacement) in [
        ("past", "meshdrive get -r --at $time past past"),
        ("moved", "mv old moved"),
        ("other", "meshdrive get -r empty other"),
    ] {
        let script = format!(
            "echo 1 | meshdrive put - {tree}/own/plan; meshdrive mkdir empty; sleep 0.1; time=$(date -u +%FT%T.%NZ)
            rm -rf old; meshdrive get -r {tree} {tree}; mv {tree} old; sleep 0.1
            echo 1 | meshdrive put - {tree}/job/levels; meshdrive get -r {tree} {tree}; rm -r {tree}; {replacement}"
        );
        ana.run_script(&script).await?;
        ana.run_failing_script(&format!("meshdrive put -r --delete {tree} {tree}"), 3).await?;
        ana.run_script(&format!("meshdrive cat {tree}/job/levels")).await?;
        // What the tree has had since is deleted, also if its directory is created again.
        let script = format!("meshdrive get -r {tree} {tree}; rm -r {tree}");
        ana.run_script(&format!("{script}; mkdir {tree}; meshdrive put -r --delete {tree} {tree}")).await?;
        ana.run_script(&format!("test -z \"$(meshdrive ls {tree})\"")).await?;
    }
    Ok(())
}

#[tokio::test]
async fn spatial_index_stays_beside_no_other_geometry() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script("mkdir job; echo 1 | tee job/roads.shp job/roads.dbf job/roads.qix; meshdrive put -r job").await?;
    let get_tree = "meshdrive get -r --consistency latest job >&2; LC_ALL=C ls job";
    ben.run_script(get_tree).await?;
    ana.run_script("rm job/roads.qix; echo 2 > job/roads.dbf; meshdrive put -r job; meshdrive cat job/roads.qix")
        .await?;
    assert_eq!(ben.run_script(get_tree).await?, "roads.dbf\nroads.qix\nroads.shp\n");
    let planned_changes = ana.run_script("chmod 600 job/roads.shp; meshdrive put -r --dry-run job").await?;
    assert!(
        planned_changes.contains("would save job/roads.shp") && !planned_changes.contains("qix"),
        "{planned_changes}"
    );
    let planned_changes = ana.run_script("echo 2 > job/roads.shp; meshdrive put -r --dry-run job").await?;
    assert!(planned_changes.contains("would delete job/roads.qix\n"), "{planned_changes}");
    ana.run_script("meshdrive put -r job").await?;
    assert_eq!(ben.run_script(get_tree).await?, "roads.dbf\nroads.shp\n");
    ben.run_script("echo 3 > job/roads.dbf; meshdrive put -r job").await.map(drop)
}

#[tokio::test]
async fn deletions_keep_a_unit_whole_that_a_colleague_has_changed_or_leased() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    let list_drive = "meshdrive ls --json --consistency latest job";
    ana.run_script("mkdir job; cd job; echo 1 | tee roads.shp roads.dbf db db-wal notes; meshdrive put -r . job")
        .await?;
    ben.run_script("for name in roads.dbf db-wal; do echo ben | meshdrive append job/$name; done").await?;
    ana.run_failing_script("rm job/*; meshdrive put -r --delete job job", 3).await?;
    assert_eq!(ana.collect_field(list_drive, "name").await?, ["db", "db-wal", "roads.dbf", "roads.shp"]);
    let mut lock = ben.spawn_command("meshdrive lock job/roads.shp -- sh -c 'echo acquired; cat'")?;
    lock.read_until("acquired").await?;
    for arguments in ["-r job", "job/roads.dbf job/roads.shp"] {
        ana.run_failing_script(&format!("meshdrive rm {arguments}"), 3).await?;
        assert_eq!(ana.collect_field(list_drive, "name").await?, ["roads.dbf", "roads.shp"]);
    }
    lock.wait_for_exit_code().await?;
    assert_eq!(ana.run_script("meshdrive rm -r job >&2; meshdrive ls").await?, "");
    Ok(())
}

#[tokio::test]
async fn colleagues_spatial_index_displaces_no_edit() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script("mkdir job; cd job; echo 1 | tee a.shp a.dbf b.shp c.shp; meshdrive put -r . job").await?;
    ben.run_script("for name in a b c; do echo ben | meshdrive put - job/$name.qix; done").await?;
    let script = "cd job; echo ana | tee a.dbf b.shp c.shp c.qix >&2; meshdrive get -r --consistency latest job . >&2
        meshdrive put -r . job >&2; meshdrive get -r job ../copy >&2; cd ../copy; grep . * | LC_ALL=C sort";
    assert_eq!(ana.run_script(script).await?, "a.dbf:ana\na.qix:ben\na.shp:1\nb.shp:ana\nc.qix:ana\nc.shp:ana\n");
    Ok(())
}

#[tokio::test]
async fn get_of_another_tree_to_a_parent_directory_keeps_a_deletion_valid() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    let script = "mkdir -p work/job; echo 1 | tee work/job/a work/job/b; meshdrive put -r work/job job; rm work/job/a
        echo 1 | meshdrive put - templates/form; meshdrive get -r templates work; meshdrive put -r --delete work/job job";
    ana.run_script(script).await.map(drop)
}

#[tokio::test]
async fn index_of_a_discarded_edit_is_replaced() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    let script = "mkdir job; echo 1 > job/a.shp; meshdrive put -r job; echo edit | tee job/a.shp job/a.qix
        echo stored | meshdrive put - job/a.qix; meshdrive get -r job; rm job/a.shp; meshdrive get -r job";
    ana.run_script(script).await?;
    assert_eq!(ana.run_script("cat job/a.qix").await?, "stored\n");
    Ok(())
}

#[tokio::test]
async fn single_part_of_a_shapefile_is_refused_while_another_is_stale() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script("mkdir job; echo 1 | tee job/a.shp job/a.shx job/a.dbf job/a.prj; meshdrive put -r job").await?;
    let save_parts = "for part in job/*; do echo ben >> $part; meshdrive put $part job/; done";
    ben.run_script(&format!("meshdrive get -r --consistency latest job; {save_parts}")).await?;
    ana.run_script("meshdrive get -r --consistency latest job").await?;
    ben.run_script("echo ben >> job/a.dbf; meshdrive put -r job").await?;
    for extension in ["shp", "shx", "prj"] {
        let script = format!("echo ana >> job/a.{extension}; meshdrive put job/a.{extension} job/");
        let error = ana.run_failing_script(&script, 3).await?;
        assert!(error.contains("job/a.dbf"), "{error}");
    }
    ana.run_failing_script("meshdrive cat job/a.shp job/a.shx job/a.prj | grep ana", 1).await?;
    // The drive has the bytes of the local table, as after a concurrent `put` that has not recorded its base yet.
    ana.run_script("meshdrive cat --consistency latest job/a.dbf > job/a.dbf; meshdrive put job/a.shp job/").await?;
    ben.run_script("meshdrive get -r --consistency latest job").await?;
    // Only the table is fetched again, after a change of the geometry.
    ana.run_script("meshdrive get -r --force --consistency latest job").await?;
    ben.run_script("echo ben >> job/a.shp; meshdrive put -r job").await?;
    let script =
        "meshdrive get --consistency latest job/a.dbf job/; echo ana >> job/a.dbf; meshdrive put job/a.dbf job/";
    ana.run_script(script).await.map(drop)
}
