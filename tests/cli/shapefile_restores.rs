//! `restore` of one part of a shapefile restores all parts.

use anyhow::Result;

use crate::user::{User, assert_contains, launch_drive};

const PRINT_PARTS: &str = "for name in $(meshdrive ls --consistency latest job); do echo $name $(meshdrive cat --consistency latest job/$name); done";

#[tokio::test]
async fn parts_that_were_saved_together_are_restored_together() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script(
        "save() { text=$1; shift; for name; do echo $text > $name; done; meshdrive put --atomic \"$@\" job/; }
        save first a.shp a.shx a.DBF a.prj; date --iso-8601=ns | tr , . > time; save second a.shp a.shx a.DBF a.qix",
    )
    .await?;
    let first_state = "a.DBF first\na.prj first\na.shp first\na.shx first\n";
    let plan = ana.run_script("meshdrive restore --dry-run job/a.shx 1").await?;
    assert_contains(&plan, &["would restore version 1 of job/a.DBF", "would delete job/a.qix"]);

    let mut lock = ben.spawn_command("meshdrive lock --ttl 1m job/a.shp -- sh -c 'echo locked; cat'")?;
    lock.read_until("locked").await?;
    assert_contains(&ana.run_failing_script("meshdrive restore job/a.dbf 1", 3).await?, &["user-1"]);
    lock.wait_for_exit_code().await?;

    ana.run_script("meshdrive restore job/a.shp --at $(cat time)").await?;
    assert_eq!(ana.run_script(PRINT_PARTS).await?, first_state);
    ana.run_script("meshdrive restore job/a.dbf 2").await?;
    let second_state = "a.DBF second\na.prj first\na.qix second\na.shp second\na.shx second\n";
    assert_eq!(ana.run_script(PRINT_PARTS).await?, second_state);

    ana.run_script("for extension in shp shx DBF prj qix; do meshdrive mv job/a.$extension job/b.$extension; done")
        .await?;
    ana.run_script("meshdrive restore job/b.shp --at $(cat time)").await?;
    assert_eq!(ana.run_script(PRINT_PARTS).await?, first_state.replace("a.", "b."));
    Ok(())
}

#[tokio::test]
async fn version_of_a_separately_saved_part_is_restored_with_the_others_of_its_upload() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    ana.run_script(
        "for text in first second; do for name in a.shp a.shx a.dbf table.dbf; do
            echo $text | meshdrive put --force - job/$name
        done; done",
    )
    .await?;
    // Each of the 6 saves of a part has added a version of the `.shp`.
    for (arguments, text) in [("a.shx 1", "first"), ("a.shp 6", "second"), ("a.shp 1", "first")] {
        ana.run_script(&format!("meshdrive restore job/{arguments}; meshdrive restore job/table.dbf 1")).await?;
        let expected = format!("a.dbf {text}\na.shp {text}\na.shx {text}\ntable.dbf first\n");
        assert_eq!(ana.run_script(PRINT_PARTS).await?, expected, "{arguments}");
    }

    // The `.dbf` is uploaded again with the same bytes.
    ana.run_script(
        "for text in first other; do
            echo same | meshdrive put --force - b.dbf; echo $text | meshdrive put --force - b.shp
        done; meshdrive restore b.shp 1",
    )
    .await?;
    assert_eq!(ana.run_script("meshdrive cat b.shp").await?, "first\n");
    Ok(())
}

#[tokio::test]
async fn restore_of_a_version_keeps_what_other_parts_gained_before_it_was_replaced() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    ana.run_script(
        "save() { text=$1; shift; for name; do echo $text > $name; done; meshdrive put --atomic \"$@\" job/; }
        save first a.shp a.shx a.dbf; save second a.shp a.prj; save third a.shp a.dbf; meshdrive restore job/a.dbf 1
        save first b.shp b.shx; save first b.dbf; save second b.shp; meshdrive restore job/b.shp 1",
    )
    .await?;
    let expected = "a.dbf first\na.prj second\na.shp second\na.shx first\nb.dbf first\nb.shp first\nb.shx first\n";
    assert_eq!(ana.run_script(PRINT_PARTS).await?, expected);
    Ok(())
}

#[tokio::test]
async fn version_never_selects_an_incomplete_or_half_replaced_state() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    ana.run_script(
        "save() { text=$1; shift; for name; do echo $text > $name; done; meshdrive put --force --atomic \"$@\" job/; }
        save first a.shp; save second a.shp a.dbf
        save first b.shp b.dbf; save second b.dbf; save second b.shp b.dbf",
    )
    .await?;
    assert_contains(&ana.run_failing_script("meshdrive restore job/a.shp 1", 2).await?, &["before job/a.dbf existed"]);
    ana.run_script("meshdrive restore job/b.shp 1").await?;
    assert!(ana.run_script(PRINT_PARTS).await?.ends_with("b.dbf first\nb.shp first\n"));
    Ok(())
}

#[tokio::test]
async fn version_never_selects_the_projection_or_index_of_the_next_state() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    ana.run_script(
        "save() { text=$1; shift; for name; do echo $text > $name; done; meshdrive put --force --atomic \"$@\" job/; }
        save first a.shp a.dbf a.prj; save second a.prj; save second a.shp
        save first b.shp b.dbf; save second b.qix; save second b.shp; meshdrive restore job/b.shp 1",
    )
    .await?;
    ana.run_script("meshdrive restore job/a.shp 1").await?;
    let expected = "a.dbf first\na.prj first\na.shp first\nb.dbf first\nb.shp first\n";
    assert_eq!(ana.run_script(PRINT_PARTS).await?, expected);
    Ok(())
}

#[tokio::test]
async fn version_never_selects_a_half_deleted_state() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    // The mount adds a version of the `.shp` to the deletion of each other part.
    ana.run_script(
        "save() { text=$1; shift; for name; do echo $text > $name; done; meshdrive put --force --atomic \"$@\" job/; }
        save first a.shp a.shx a.dbf; save second a.shp a.shx a.dbf
        meshdrive rm job/a.dbf; save third a.shp a.shx; meshdrive rm job/a.shp job/a.shx",
    )
    .await?;
    assert_contains(&ana.run_failing_script("meshdrive restore job/a.shp 3", 2).await?, &["job/a.dbf was deleted"]);
    ana.run_script("meshdrive restore job/a.shp 1").await?;
    assert_eq!(ana.run_script(PRINT_PARTS).await?, "a.dbf first\na.shp first\na.shx first\n");
    Ok(())
}

#[tokio::test]
async fn part_that_was_saved_alone_before_the_next_state_is_not_restored_with_the_old_one() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    ana.run_script(
        "save() { text=$1; shift; for name; do echo $text > $name; done; meshdrive put --force --atomic \"$@\" job/; }
        save first a.shp a.dbf; save second a.cpg; save second a.shp
        save first b.shp b.dbf b.prj; save second b.prj; save second b.shp b.dbf
        save first c.shp c.dbf; save second c.qix; save second c.shp c.dbf; meshdrive restore job/c.shp 1",
    )
    .await?;
    ana.run_script("meshdrive restore job/a.shp 1; meshdrive restore job/b.shp 1").await?;
    let expected = "a.dbf first\na.shp first\nb.dbf first\nb.prj first\nb.shp first\nc.dbf first\nc.shp first\n";
    assert_eq!(ana.run_script(PRINT_PARTS).await?, expected);
    Ok(())
}

#[tokio::test]
async fn projection_that_completed_an_upload_of_single_parts_is_restored() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    ana.run_script(
        "for name in a.shp a.dbf a.prj; do echo first | meshdrive put - job/$name; done
        echo second | tee a.shp > a.dbf; meshdrive put --force --atomic a.shp a.dbf job/; meshdrive restore job/a.shp 1",
    )
    .await?;
    assert_eq!(ana.run_script(PRINT_PARTS).await?, "a.dbf first\na.prj first\na.shp first\n");
    Ok(())
}

#[tokio::test]
#[ignore = "needs GDAL"]
async fn state_from_the_middle_of_an_upload_is_refused_if_its_parts_disagree() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    // The second line has one more vertex, within the same bounds. So only the length in the `.shx` differs.
    ana.run_script(
        "for line in '0 0,2 2' '0 0,1 2,2 2'; do
            printf 'WKT,name\\n\"LINESTRING(%s)\",a\\n' \"$line\" > line.csv; rm -f a.*; ogr2ogr a.shp line.csv
            for name in a.shp a.shx a.dbf; do meshdrive put --force $name job/; done
        done",
    )
    .await?;
    assert_contains(&ana.run_failing_script("meshdrive restore job/a.shp 4", 2).await?, &["does not match"]);
    ana.run_script("meshdrive restore job/a.shp 1; meshdrive restore job/a.shp 5").await?;
    ana.run_script("for name in a.shp a.shx; do meshdrive cat job/$name | cmp - $name; done").await.map(drop)
}

#[tokio::test]
async fn dry_run_offers_no_purged_version() -> Result<()> {
    let (fleet, ana, _) = launch_drive().await?;
    ana.run_script(
        "save() { text=$1; shift; for name; do echo $text > $name; done; meshdrive put --force --atomic \"$@\" job/; }
        save first a.shp a.dbf plan; date --iso-8601=ns | tr , . > time; save second a.shp a.dbf plan other",
    )
    .await?;
    let admin = User::create(Some(fleet.peers[0].data_directory.clone()))?;
    admin.run_script("meshdrive purge job/plan 1; meshdrive purge job/a.dbf 1").await?;
    ana.run_script(
        "for attempt in $(seq 600); do meshdrive cat --version 1 job/a.dbf || exit 0; sleep 0.1; done; false",
    )
    .await?;
    for arguments in ["job/plan 1", "job/a.shp 1", "job/a.shp --at $(cat time)", "-r job --at $(cat time)"] {
        let output = ana.run_script(&format!("! meshdrive restore --dry-run {arguments} 2> errors")).await?;
        assert!(!output.contains("job/"), "{arguments}: {output}");
        assert_contains(&ana.run_script("cat errors").await?, &["purged"]);
    }
    Ok(())
}
