//! What the command line concludes from the versions that a user has seen.

mod conflicts;

use anyhow::Result;

use crate::user::{assert_contains, launch_drive};

#[tokio::test]
async fn colleagues_chmod_makes_no_edit_stale() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script("mkdir site; echo 1 | tee site/plan site/index; meshdrive put -r site").await?;
    ben.run_script("meshdrive get -r --consistency latest site").await?;
    for (mode, put) in [("600", "put site/plan site/index site"), ("640", "put --atomic site/plan site/index site")] {
        ben.run_script(&format!(
            "meshdrive get -r --consistency latest site; chmod {mode} site/*; meshdrive put -r site"
        ))
        .await?;
        ana.run_script(&format!("echo {mode} | tee -a site/plan site/index; meshdrive {put}")).await?;
    }
    assert_eq!(ben.run_script("meshdrive cat --consistency latest site/index").await?, "1\n600\n640\n");
    assert_eq!(ana.collect_field("meshdrive ls --json site", "mode").await?, [0o640; 2]);

    // The size alone is no proof of equal content.
    ben.run_script("printf '2\\n600\\n640\\n' | meshdrive put --force - site/plan").await?;
    ana.run_failing_script("echo stale >> site/plan; meshdrive put site/plan site/plan", 3).await.map(drop)
}

#[tokio::test]
async fn read_through_a_peer_that_is_behind_never_goes_backward() -> Result<()> {
    let (fleet, ana, ben) = launch_drive().await?;
    ana.run_script("echo 1 | meshdrive put - site/plan; echo 1 | meshdrive put - site/log").await?;
    ben.run_script("meshdrive pin site; meshdrive get -r --consistency latest site").await?;
    ben.run_script(&format!("kill {}", fleet.peers[5].get_pid()?.as_raw_nonzero())).await?;
    ben.retry_script(&format!("grep stopped '{}'", fleet.peers[5].log_path.display())).await?;
    ana.run_script(
        "meshdrive get -r site; echo 2 > site/plan; meshdrive put -r site; echo 2 | meshdrive append site/log",
    )
    .await?;
    fleet.kill_all()?;
    fleet.peers[5].start()?;
    assert_eq!(ben.retry_script("meshdrive cat --consistency offline site/plan").await?, "1\n");

    let peer_option = format!("--data-dir '{}' --timeout 300ms", fleet.peers[5].data_directory.display());
    for command in ["get site/plan site/plan", "get -r site", "cat site/plan", "cat site/log"] {
        let script = format!("! meshdrive {peer_option} {command} --consistency offline 2>&1");
        assert_contains(&ana.run_script(&script).await?, &["has not received version 2"]);
    }
    assert_eq!(ana.run_script("cat site/plan").await?, "2\n");
    Ok(())
}

#[tokio::test]
async fn lower_version_in_a_replaced_directory_is_fetched() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    let script = "
        for text in 1 2 3; do echo $text | meshdrive append old/plan; done
        meshdrive get old/plan
        meshdrive mv old archive; echo new | meshdrive put - new/plan; meshdrive mv new old
        meshdrive get old/plan";
    ana.run_script(script).await?;
    assert_eq!(ana.run_script("cat plan").await?, "new\n");
    Ok(())
}

#[tokio::test]
async fn older_copy_does_not_inherit_the_base_of_its_path() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script("echo 1 | meshdrive put - site/notes; echo 1 | meshdrive put - site/levels").await?;
    let edit = "echo ana > old/new; mv old/new old/levels";
    for (index, (put_aside, bring_back)) in [
        ("mv work old", "rm -r work; mv old work"),
        ("mv work old", &format!("{edit}; rm -r work; mv old work")),
        ("mv work old", "echo ana >> old/levels; mv old/levels work"),
        ("cp -a work old", "rm -r work; cp -a old work"),
    ]
    .into_iter()
    .enumerate()
    {
        ana.run_script(&format!("rm -rf work old; meshdrive get -r site work; {put_aside}")).await?;
        ben.run_script(&format!("echo ben{index} | meshdrive put --force - site/levels")).await?;
        ana.run_script(&format!("meshdrive get -r --consistency latest site work; {bring_back}")).await?;
        ana.run_failing_script(&format!("echo {index} >> work/notes; meshdrive put -r work site"), 3).await?;
        assert_eq!(ana.run_script("meshdrive cat site/levels").await?, format!("ben{index}\n"));
        assert_eq!(ana.run_script("meshdrive cat site/notes | tail -1").await?, format!("{index}\n"));
        assert_eq!(ana.run_script("meshdrive get -r site work >&2; cat work/levels").await?, format!("ben{index}\n"));
    }
    // An editor may replace the fetched file, and a forced save makes any file current.
    ana.run_script("echo 2 > new; mv new work/levels; meshdrive put work/levels site").await?;
    ana.run_script("mv old/levels work; meshdrive put --force work/levels site").await?;
    ana.run_script("echo 3 >> work/levels; meshdrive put work/levels site").await.map(drop)
}

#[tokio::test]
async fn removal_does_not_make_an_older_copy_current() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    for (name, removal) in [("a", "rm a"), ("b", "mv b moved")] {
        ana.run_script(&format!("echo 1 > {name}; meshdrive put {name}")).await?;
        ben.run_script(&format!("echo 2 | meshdrive put --force - {name}")).await?;
        ana.run_script(&format!("meshdrive {removal}")).await?;
        ana.run_failing_script(&format!("meshdrive put {name}"), 3).await?;
    }
    Ok(())
}

#[tokio::test]
async fn redirected_standard_input_has_no_base() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    ana.run_script("echo 1 > a; echo 2 > b; meshdrive put /dev/stdin plan < a").await?;
    ana.run_failing_script("meshdrive put /dev/stdin plan < b", 3).await.map(drop)
}

#[tokio::test]
async fn lookup_before_a_save_waits_for_a_peer_that_is_catching_up() -> Result<()> {
    let (fleet, ana, _) = launch_drive().await?;
    fleet.kill_all()?;
    fleet.peers[4].start()?;
    ana.retry_script("meshdrive --json status | grep '\"ready\":false'").await?;
    // The first attempt and the retries take one timeout and three.
    let start_time = std::time::Instant::now();
    ana.run_failing_script("echo 1 | meshdrive --timeout 500ms put - site/plan", 5).await?;
    assert!(start_time.elapsed().as_millis() >= 1500);
    Ok(())
}

#[tokio::test]
async fn older_copy_that_an_editor_has_replaced_is_refused() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    for (index, (put_aside, bring_back, edit)) in [
        ("mv job/plan job/old", "mv job/old job/plan", "$a edit"),
        ("mv job old", "mv old/plan job", "$a edit"),
        ("mv job/plan job/old", "mv job/old job/plan", "1i edit"),
        ("cp job/plan away", "mv away job/plan; meshdrive put job/plan job/plan || true", "$a edit"),
    ]
    .into_iter()
    .enumerate()
    {
        let script = format!(
            "mkdir {index}; cd {index}; seq 3 | meshdrive put --force - job/plan; meshdrive get -r job; sleep 0.1; {put_aside}
            echo 4 | meshdrive append job/plan; sleep 0.1; meshdrive get -r job
            {bring_back}; sleep 0.1; sed -i '{edit}' job/plan"
        );
        ana.run_script(&script).await?;
        ana.run_failing_script(&format!("meshdrive put {index}/job/plan job/plan"), 3).await?;
    }
    // Only its content shows the age of a copy that has been in another directory, so both versions are kept.
    let script = "seq 3 | meshdrive put --force - job/plan; meshdrive get -r job; sleep 0.1; mv job/plan away
        echo 4 | meshdrive append job/plan; sleep 0.1; meshdrive get -r job
        mv away job/plan; sleep 0.1; sed -i '1i edit' job/plan; meshdrive put job/plan job/plan; meshdrive get -r job";
    ana.run_script(script).await?;
    assert_eq!(ana.run_script("cat job/plan job/*version*").await?, "edit\n1\n2\n3\n1\n2\n3\n4\n");
    Ok(())
}

#[tokio::test]
async fn edit_of_a_copy_that_was_fetched_again_is_saved() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    ana.run_script("(seq 20; echo count 0) | meshdrive put - plan; meshdrive get plan").await?;
    for (put_aside, edit) in
        [("rm plan", "s/count .*/count 1/"), ("mv plan old", "1i edit"), ("true", "s/count .*/count 2/")]
    {
        let script = format!(
            "{put_aside}; meshdrive cat plan | sed \"s/count .*/count $$/\" | meshdrive put --force - plan
            meshdrive get plan; sleep 0.1; sed -i '{edit}' plan; meshdrive put plan"
        );
        ana.run_script(&script).await?;
    }
    let script = "rm plan; echo wrong | meshdrive append plan; meshdrive get plan; sleep 0.1; sed -i /wrong/d plan";
    ana.run_script(&format!("{script}; meshdrive put plan")).await.map(drop)
}

#[tokio::test]
async fn edit_of_older_content_in_the_fetched_file_leaves_a_conflict_copy() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    for (index, (bring_back, save)) in [
        ("cp away job/plan; echo edit >> job/plan", "put job/plan"),
        ("(echo edit; cat away) > job/plan", "put -r --delete job"),
        ("mv away job/plan; sleep 0.1; sed -i '$a edit' job/plan", "put --atomic job/plan"),
    ]
    .into_iter()
    .enumerate()
    {
        let (path, fetch) = (format!("{index}/job"), format!("meshdrive get -r --consistency latest {index}/job job"));
        let save = format!("meshdrive {save} {path}/");
        ana.run_script(&format!("rm -rf job; seq 3 | meshdrive put - {path}/plan; {fetch}; cp job/plan away")).await?;
        ben.run_script(&format!("echo 4 | meshdrive append {path}/plan")).await?;
        let output = ana.run_script(&format!("{fetch} >&2; {bring_back}; {save} 2>&1")).await?;
        let copy_path = format!("{path}/plan (version 2 by user-1)");
        assert!(output.contains(&copy_path), "{output}");
        assert_eq!(ana.run_script(&format!("meshdrive cat '{copy_path}'")).await?, "1\n2\n3\n4\n");
        ana.run_script(&format!("meshdrive cat {path}/plan | cmp - job/plan")).await?;
    }
    Ok(())
}

#[tokio::test]
async fn copy_that_was_saved_at_two_paths_is_replaced_without_a_backup() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script("mkdir job; echo first > job/plan; meshdrive put -r job; meshdrive put -r job archive").await?;
    ben.run_script("meshdrive mv job done; echo second | meshdrive put - job/plan").await?;
    assert_eq!(ana.run_script("meshdrive get -r --consistency latest job >&2; cat job/*").await?, "second\n");
    Ok(())
}

#[tokio::test]
async fn edit_of_older_content_after_a_saved_chmod_leaves_a_conflict_copy() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    let fetch = "meshdrive get -r --consistency latest job";
    ana.run_script(&format!("mkdir job; seq 3 | tee job/stale job/fresh > away; meshdrive put -r job; {fetch}"))
        .await?;
    ben.run_script("for name in stale fresh; do echo 4 | meshdrive append job/$name; done").await?;
    ana.run_script(&format!("{fetch}; chmod +x job/*; meshdrive put -r job")).await?;
    ana.run_script("cat away > job/stale; echo edit | tee -a job/*; meshdrive put -r job").await?;
    let copies = ana.run_script(&format!("{fetch} >&2; ls job | wc -l; cat job/stale?*")).await?;
    assert_eq!(copies, "3\n1\n2\n3\n4\n");
    Ok(())
}

/// A current edit makes the same calls, and its bytes are as unrelated to both versions.
#[tokio::test]
async fn edit_of_older_content_in_an_unknown_encoding_shows_whose_version_it_replaced() {
    let (_fleet, ana, ben) = launch_drive().await.unwrap();
    let (encode, fetch) = ("gzip | tail -c +2", "meshdrive get --consistency latest job/plan");
    ana.run_script(&format!("seq 2000 | {encode} | meshdrive put - job/plan; {fetch}")).await.unwrap();
    ben.run_script(&format!("(echo ben; seq 2000) | {encode} | meshdrive put -f - job/plan")).await.unwrap();
    let script = format!("{fetch}; (seq -f 'ana %g' 50; seq 2000) | {encode} > plan; meshdrive put plan job/");
    ana.run_script(&script).await.unwrap();
    let log = ana.run_script("meshdrive log job/plan").await.unwrap();
    assert!(log.ends_with("(replaced a version by user-1; base inferred)\n"), "{log}");
}

#[tokio::test]
async fn tree_that_was_rolled_back_is_fetched_again_and_an_edit_is_counted() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    let fetch = "meshdrive get -r --consistency latest job";
    ben.run_script("for name in plan a.shp a.dbf notes; do echo monday | meshdrive put - job/$name; done").await?;
    ana.run_script(&format!("{fetch}; cp -a job snapshot")).await?;
    ben.run_script("for name in plan a.dbf; do echo tuesday | meshdrive put --force - job/$name; done").await?;
    ana.run_script(fetch).await?;
    for rollback in ["cp -a snapshot/* job", "rm -r job; cp -r snapshot job"] {
        let summary = ana.run_script(&format!("{rollback}; echo edit >> job/notes; {fetch}")).await?;
        assert!(summary.ends_with(", 1 edited locally\n"), "{summary}");
        let contents = ana.run_script("cd job; grep -r . | sort | xargs").await?;
        let expected = "a.dbf:tuesday a.local-1.dbf:monday a.local-1.shp:monday a.shp:monday notes:edit notes:monday \
                        plan.local-1:monday plan:tuesday\n";
        assert_eq!(contents, expected);
    }
    Ok(())
}

#[tokio::test]
async fn conflict_copy_of_a_shapefile_has_all_its_parts() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    let fetch = "meshdrive get -r --consistency latest job";
    ana.run_script("mkdir job; seq 3 | tee job/a.shp job/a.dbf job/a.prj; meshdrive put -r job; cp -r job away")
        .await?;
    ben.run_script(&format!("{fetch}; echo 4 | tee -a job/a.shp job/a.dbf; meshdrive put -r job")).await?;
    let edit = "cp away/* job; echo edit | tee -a job/a.shp job/a.dbf; meshdrive put -r job";
    let copies = ana.run_script(&format!("({fetch}; {edit}; {fetch}) >&2; cd job; wc -l *version* | xargs")).await?;
    let name = "a (version 2 by user-1)";
    assert_eq!(copies, format!("4 {name}.dbf 3 {name}.prj 4 {name}.shp 11 total\n"));
    Ok(())
}

#[tokio::test]
async fn turns_leave_a_conflict_copy_only_of_a_change_that_is_undone() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script("mkdir job; (seq 20; echo count 0) > job/plan; meshdrive put -r job").await?;
    let edits =
        ["$a by ben", "$a by ana", "s/count 0/count 1/", "s/count 1/count 2/", "1i wrong", "/wrong/d", "3d", "3d"];
    for (user, edit) in [&ben, &ana].into_iter().cycle().zip(edits) {
        let fetch = "meshdrive get -r --consistency latest job";
        user.run_script(&format!("{fetch}; sed -i '{edit}' job/plan; meshdrive put -r job")).await?;
    }
    assert_eq!(ana.run_script("meshdrive ls --consistency latest job").await?, "plan\nplan (version 6 by user-1)\n");
    Ok(())
}

#[tokio::test]
async fn return_to_the_fetched_content_revives_no_earlier_base() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script("seq 20 > plan; meshdrive put plan").await?;
    ben.run_script("seq 20 | sed '5a by ben' | meshdrive put --force - plan").await?;
    ana.run_script("meshdrive get --consistency latest plan").await?;
    for edit in ["$a note", "$d", "/ben/d; $a 21"] {
        ana.run_script(&format!("sed -i '{edit}' plan; meshdrive put plan")).await?;
    }
    assert_eq!(ana.run_script("meshdrive ls --consistency latest").await?, "plan\n");
    Ok(())
}

#[tokio::test]
async fn get_of_another_path_ends_the_base_of_the_replaced_file() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    let script = "for job in north south; do echo $job | meshdrive put - $job/plan; meshdrive get -r $job work; done
        echo own > plan; meshdrive put plan own; meshdrive get south/plan plan";
    ana.run_script(script).await?;
    ana.run_failing_script("meshdrive put -r work north", 3).await?;
    ana.run_failing_script("meshdrive put plan own", 3).await?;
    assert_eq!(ana.run_script("meshdrive cat north/plan; meshdrive cat own").await?, "north\nown\n");
    // One source is mirrored repeatedly.
    let script = "for text in 1 2 3; do
        echo $text | meshdrive append south/plan; meshdrive get -r south work; meshdrive put -r work mirror; done";
    ana.run_script(script).await.map(drop)
}

#[tokio::test]
async fn colleagues_chmod_displaces_no_commit_in_a_local_log() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script(r"mkdir job; printf 'SQLite format 3\0' > job/db; meshdrive put -r job").await?;
    ben.run_script("meshdrive get -r --consistency latest job; chmod 600 job/db; meshdrive put -r job").await?;
    let script = r"printf '\067\177\006\202log' > job/db-wal
        meshdrive get -r --consistency latest job >&2; meshdrive put -r job >&2; LC_ALL=C ls job";
    assert_eq!(ana.run_script(script).await?, "db\ndb-wal\n");
    Ok(())
}

#[tokio::test]
async fn get_under_one_name_of_a_file_ends_the_base_of_its_other_name() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    ana.run_script("echo 1 | meshdrive put - plan; echo 2 | meshdrive append plan; ln -s target link").await?;
    for (name, other_name) in [("link", "target"), ("target", "link")] {
        let script =
            format!("meshdrive get -f plan {name}; meshdrive get -f --version 1 plan {other_name}; echo ana >> link");
        ana.run_failing_script(&format!("{script}; meshdrive put {name} plan"), 3).await?;
    }
    ana.run_script("meshdrive get -f plan link; for text in 3 4; do echo $text >> link; meshdrive put link plan; done")
        .await
        .map(drop)
}

#[tokio::test]
async fn one_source_is_mirrored_repeatedly_through_a_link() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    let script = "ln -s target link; for text in 1 2 3; do
        echo $text | meshdrive append source; meshdrive get source target; meshdrive put link mirror; done";
    ana.run_script(script).await.map(drop)
}
