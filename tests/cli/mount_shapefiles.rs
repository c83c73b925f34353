//! Shapefiles on two mounts: the parts are saved together, and read from one state.

use std::fs::{self, File};
use std::io::{ErrorKind, Read, Write};

use anyhow::Result;

use crate::mounted_user::launch_mounted_drive;
use crate::user::{User, assert_contains};

const CREATE_SHAPEFILE: &str = "ogr2ogr -select name -a_srs EPSG:4326 drive/sites.shp 3.csv";
/// Prints the number of features that have both a geometry and a name, and any error.
const COUNT_FEATURES: &str =
    "ogr2ogr -f CSV -lco GEOMETRY=AS_WKT /vsistdout/ drive/sites.shp 2>&1 | grep -ciE 'point.*site|error'";

/// Writes `3.csv` and `5.csv`, with that many points.
fn write_points(user: &User) -> Result<()> {
    for count in [3, 5] {
        let rows: String = (0..count).map(|index| format!("\"POINT ({index} 1)\",site-{index}\n")).collect();
        fs::write(user.get_path(&format!("{count}.csv")), format!("WKT,name\n{rows}"))?;
    }
    Ok(())
}

/// Returns the newest version numbers of the `.shp`, `.shx` and `.dbf`, and makes them visible to `user`.
async fn get_versions(user: &User) -> Result<Vec<u64>> {
    let script = "for part in shp shx dbf; do meshdrive ls --json --consistency latest sites.$part; done";
    Ok(user.collect_field(script, "version").await?.iter().filter_map(|version| version.as_u64()).collect())
}

fn open_to_append(user: &User, extension: &str) -> std::io::Result<File> {
    File::options().append(true).open(user.get_path(&format!("drive/sites.{extension}")))
}

#[tokio::test]
#[ignore = "needs FUSE, GDAL and rsync"]
async fn append_repack_and_copy_are_one_transaction_each() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    write_points(&ana)?;
    ana.run_script(&format!("{CREATE_SHAPEFILE}; mkdir 3 5; ogr2ogr 3/sites.shp 3.csv; ogr2ogr 5/sites.shp 5.csv"))
        .await?;
    let changes = [
        ("ogr2ogr -append drive/sites.shp 5.csv", "8\n"),
        ("ogrinfo drive/sites.shp -dialect sqlite -sql \"DELETE FROM sites WHERE name = 'site-1'\"", "6\n"),
        ("cp 5/sites.* drive", "5\n"),
        ("rsync 3/sites.* drive", "3\n"),
        // The headers of these states agree with each other.
        ("cp 3/sites.* drive", "3\n"),
        ("cp -r 3/. drive", "3\n"),
        ("rsync -I 3/sites.* drive", "3\n"),
        ("rsync -rI 3/ drive", "3\n"),
        // These delete each part before they write it.
        ("cp -r 3 moved; mv moved/sites.* drive", "3\n"),
        ("tar -cC 5 . | tar -xC drive", "5\n"),
        ("cp --remove-destination 3/sites.* drive", "3\n"),
    ];
    for (change, expected_count) in changes {
        let old_versions = get_versions(&ben).await?;
        ana.run_script(change).await?;
        assert_eq!(
            get_versions(&ben).await?,
            Vec::from_iter(old_versions.iter().map(|version| version + 1)),
            "{change}"
        );
        assert_eq!(ben.run_script(COUNT_FEATURES).await?, expected_count, "{change}");
    }
    assert_eq!(
        ana.run_script("meshdrive unsaved --json; ls -A drive").await?,
        "sites.dbf\nsites.prj\nsites.shp\nsites.shx\n"
    );
    // A part whose other parts never follow is saved all the same.
    ana.run_script(
        "cp 5/sites.dbf drive; cmp 5/sites.dbf drive/sites.dbf; meshdrive cat sites.dbf | cmp - 5/sites.dbf",
    )
    .await?;
    assert_eq!(ana.run_script("rm drive/sites.*; meshdrive unsaved --json; ls drive").await?, "");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE and rsync"]
async fn table_waits_for_a_slow_rsync_of_the_other_parts_and_is_saved_alone_if_they_are_unchanged() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script(
        "mkdir new; for part in shp shx dbf; do printf 1 > drive/sites.$part; printf 22 > new/sites.$part; done",
    )
    .await?;
    // The `.shp` takes twice the idle timeout.
    ana.run_script("head -c 4000000 /dev/zero > new/sites.shp; rsync -rt --bwlimit 1000 new/ drive").await?;
    let versions = get_versions(&ben).await?;
    ana.run_script("printf 333 > new/sites.dbf; rsync -rt new/ drive; cmp new/sites.dbf drive/sites.dbf").await?;
    // The `.shp` has a version for the creation of each part.
    assert_eq!((versions, get_versions(&ben).await?), (vec![4, 2, 2], vec![5, 2, 3]));
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn edit_is_invisible_until_its_last_close_and_a_reader_stays_on_one_state() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script("for part in shp shx dbf; do printf 1 > drive/sites.$part; done").await?;
    let old_versions = get_versions(&ben).await?;
    let (mut index, mut table) = (open_to_append(&ana, "shx")?, open_to_append(&ana, "dbf")?);
    index.write_all(b"2")?;
    table.write_all(b"2")?;
    drop(index);
    assert_contains(&ben.run_failing_script("echo ben | tee -a drive/sites.shp", 1).await?, &["busy"]);
    assert_eq!(get_versions(&ben).await?, old_versions);
    for user in [&ana, &ben] {
        assert_eq!(user.run_script("cat drive/sites.*").await?, "111");
    }

    let _shapes = File::open(ben.get_path("drive/sites.shp"))?;
    drop(table);
    get_versions(&ben).await?;
    assert_eq!(ben.run_script("cat drive/sites.*").await?, "12112");
    let mut old_table = String::new();
    File::open(ben.get_path("drive/sites.dbf"))?.read_to_string(&mut old_table)?;
    assert_eq!(old_table, "1");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn edit_that_outlived_its_lease_fails_at_a_write_or_is_retried_as_one() -> Result<()> {
    let (fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script("for part in shp shx dbf; do printf 1 | tee drive/sites.$part > drive/roads.$part; done").await?;
    let mut table = open_to_append(&ana, "dbf")?;
    table.write_all(b"ana")?;
    let mut roads = File::options().append(true).open(ana.get_path("drive/roads.dbf"))?;
    fleet.peers[4].pause()?;
    for name in ["sites", "roads"] {
        ben.retry_script(&format!("printf ben >> drive/{name}.shx")).await?;
    }
    fleet.peers[4].resume()?;
    fleet.peers[4].wait_until_ready().await?;

    assert_eq!(roads.write_all(b"ana").map_err(|error| error.kind()), Err(ErrorKind::StaleNetworkFileHandle));
    drop((table, roads));
    let paths = ana.collect_field("meshdrive unsaved --json", "path").await?;
    assert_eq!(paths, ["sites.shp", "sites.shx", "sites.dbf", "roads.shp", "roads.shx", "roads.dbf"]);
    assert_contains(&ana.run_failing_script("meshdrive unsaved retry", 3).await?, &["incomplete"]);
    let read_parts = "for part in shp shx dbf; do meshdrive cat --consistency latest sites.$part; done";
    assert_eq!(ben.run_script(read_parts).await?, "11ben1");

    let ids = ana.collect_field("meshdrive unsaved --json", "id").await?;
    ana.run_script(&format!("meshdrive unsaved retry --force {}", ids[2])).await?;
    assert_eq!(ben.run_script(read_parts).await?, "111ana");
    assert_eq!(ana.collect_field("meshdrive unsaved --json", "id").await?, ids[3..]);
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE and GDAL"]
async fn gdal_sees_a_refused_edit_and_repacks_a_colleagues_version_without_a_conflict_copy() -> Result<()> {
    let (fleet, ana, ben) = launch_mounted_drive().await?;
    write_points(&ana)?;
    write_points(&ben)?;
    ana.run_script(CREATE_SHAPEFILE).await?;
    // QGIS reports the results of these calls, and ignores those of `SyncToDisk` and `close`.
    let mut editor = ana.spawn_command(
        r#"/usr/bin/python3 -uc 'import sys; from osgeo import ogr
source = ogr.Open("drive/sites.shp", 1); layer = source.GetLayer(); feature = layer.GetFeature(0).Clone()
print("opened"); sys.stdin.read(); sys.exit(layer.CreateFeature(feature) != 0)'"#,
    )?;
    editor.read_until("opened").await?;
    fleet.peers[4].pause()?;
    ben.retry_script("ogr2ogr -append drive/sites.shp 5.csv").await?;
    fleet.peers[4].resume()?;
    fleet.peers[4].wait_until_ready().await?;
    assert_eq!(editor.wait_for_exit_code().await?, Some(1));

    get_versions(&ana).await?;
    ana.run_script("ogrinfo drive/sites.shp -dialect sqlite -sql \"DELETE FROM sites WHERE name = 'site-1'\"").await?;
    assert_eq!(ana.run_script(COUNT_FEATURES).await?, "6\n");
    assert_eq!(ana.run_script("ls drive").await?, "sites.dbf\nsites.prj\nsites.shp\nsites.shx\n");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn edit_of_a_killed_program_is_not_saved() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script("for part in shp shx dbf; do printf 1 > drive/sites.$part; done").await?;
    let old_versions = get_versions(&ben).await?;
    ana.run_failing_script("sh -c 'exec 3>> drive/sites.shp; echo 2 >&3; kill -9 $$'", 137).await?;
    assert_eq!(get_versions(&ben).await?, old_versions);
    assert_eq!(ana.run_script("cat drive/sites.*").await?, "111");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE and GDAL"]
async fn complete_state_is_saved_by_its_last_close_although_its_headers_disagree() -> Result<()> {
    let (_fleet, ana, _) = launch_mounted_drive().await?;
    write_points(&ana)?;
    ana.run_script(&format!("{CREATE_SHAPEFILE}; mkdir 5; ogr2ogr 5/sites.shp 5.csv")).await?;
    // The first changes the bounding box in the `.shx` alone, and the second only the text in the `.dbf`.
    let changes = [
        "printf 1 | dd of=5/sites.shx bs=1 seek=70 conv=notrunc; cp 5/sites.* drive",
        "sed -i s/site-1/mast-1/ 5/sites.dbf; cp 5/sites.dbf drive",
    ];
    for change in changes {
        let script = format!("{change}; meshdrive unsaved --json; meshdrive cat sites.dbf | cmp - 5/sites.dbf");
        assert_eq!(ana.run_script(&script).await?, "", "{change}");
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE and perl"]
async fn outage_after_the_first_open_hides_no_part_from_a_reader_and_fails_an_edit() -> Result<()> {
    let (fleet, ana, ben) = launch_mounted_drive().await?;
    ben.run_script("for part in shp shx dbf; do printf 1 | tee drive/sites.$part > drive/roads.$part; done").await?;
    ana.run_script("meshdrive ls --consistency latest").await?;
    let mut programs = Vec::new();
    for (mode, stem, last_step) in [("<", "sites", "exit(<T> != 1)"), ("+<", "roads", "exit !syswrite S, 2")] {
        let mut program = ana.spawn_command(&format!(
            r#"perl -e '$| = 1; open S, "{mode}", "drive/{stem}.shp" or die; print "opened\n"; <STDIN>;
                open T, "drive/{stem}.dbf"; {last_step}'"#
        ))?;
        program.read_until("opened").await?;
        programs.push(program);
    }
    fleet.peers[4].kill()?;
    assert_eq!([programs[0].wait_for_exit_code().await?, programs[1].wait_for_exit_code().await?], [Some(0), Some(1)]);
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE, GDAL and rsync"]
async fn stale_copy_is_refused_or_leaves_a_conflict_copy_as_a_whole() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    write_points(&ben)?;
    let print_sites = |pattern: &str| {
        format!(r#"for path in {pattern}; do ogr2ogr -f CSV -lco GEOMETRY=AS_XY /vsistdout/ "$path" | xargs; done"#)
    };
    let saves = [
        ("cp $job/* drive/$job", false),
        ("for path in $job/*; do cp $path drive/$job || :; done", false),
        ("rsync -rI $job drive", false),
        ("rm drive/$job/*; cp $job/* drive/$job", true),
        ("ogr2ogr -overwrite drive/$job/sites.shp $job/sites.shp", true),
        ("mkdir drive/old-$job; mv drive/$job/* drive/old-$job; cp $job/* drive/$job", true),
    ];
    // Each changes the bytes of one part.
    let edits = ["sed -i s/site-2/mast-2/ sites.dbf", r"printf '\100' | dd of=sites.shp bs=1 seek=119 conv=notrunc"];
    for (index, (edit, (save, is_saved))) in edits.iter().flat_map(|edit| saves.map(|save| (edit, save))).enumerate() {
        let prefix = format!("job=job-{index}; meshdrive ls -r --consistency latest > listing");
        ben.run_script(&format!("{prefix}; mkdir drive/$job; ogr2ogr -select name drive/$job/sites.shp 3.csv")).await?;
        let deletion = r#"ogrinfo $job/sites.shp -dialect sqlite -sql "DELETE FROM sites WHERE name = 'site-1'""#;
        ana.run_script(&format!("{prefix}; cp -r drive/$job .; {deletion}")).await?;
        let expected = ben.run_script(&format!("{prefix}; cd drive/$job; {edit}; {}", print_sites("*.shp"))).await?;
        ana.run_script(&format!("{prefix}; {save} || :; meshdrive lock --wait $job/sites.shp -- true")).await?;
        let actual = ben.run_script(&format!("{prefix}; {}", print_sites("drive/$job/*.shp"))).await?;
        assert!(actual.contains(&expected), "{edit}; {save}: {actual}");
        assert_eq!(actual.lines().count(), 1 + usize::from(is_saved), "{edit}; {save}: {actual}");
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE and GDAL"]
async fn current_table_is_replaced_by_a_user_who_has_read_only_older_geometry() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    write_points(&ben)?;
    ben.run_script(CREATE_SHAPEFILE).await?;
    get_versions(&ana).await?;
    ana.run_script(COUNT_FEATURES).await?;
    ben.run_script("ogr2ogr -append drive/sites.shp 5.csv").await?;
    get_versions(&ana).await?;
    ana.run_script("sed s/site-4/mast-4/ drive/sites.dbf > table; cp table drive/sites.dbf").await.map(drop)
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn part_that_was_read_again_is_replaced_and_no_part_is_moved_under_a_colleagues_lease() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script("for part in shp shx dbf; do printf 1 > drive/sites.$part; done; cat drive/sites.*").await?;
    get_versions(&ben).await?;
    ben.run_script("printf 2 >> drive/sites.shp").await?;
    get_versions(&ana).await?;
    ana.run_script("cat drive/sites.dbf; printf 3 > table; cp table drive/sites.dbf").await?;
    get_versions(&ben).await?;
    let _shapes = open_to_append(&ben, "shp")?;
    assert_contains(&ana.run_failing_script("mv drive/sites.dbf drive/table", 1).await?, &["busy"]);
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE, GDAL and rsync"]
async fn table_waits_while_rsync_copies_another_file_of_its_directory() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    write_points(&ana)?;
    ana.run_script(&format!("{CREATE_SHAPEFILE}; mkdir new; ogr2ogr new/sites.shp 5.csv")).await?;
    let old_versions = get_versions(&ben).await?;
    // The `.pdf` follows the `.dbf`, and takes twice the idle timeout.
    ana.run_script("head -c 4000000 /dev/zero > new/sites.pdf; rsync -rt --bwlimit 1000 new/ drive").await?;
    assert_eq!(get_versions(&ben).await?, Vec::from_iter(old_versions.iter().map(|version| version + 1)));
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE, GDAL and rsync"]
async fn refused_copy_fails_and_each_part_is_kept_under_its_own_name() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    write_points(&ben)?;
    ben.run_script(CREATE_SHAPEFILE).await?;
    ana.run_script("meshdrive ls --consistency latest; cp drive/sites.* .; echo >> sites.prj").await?;
    ben.run_script("ogr2ogr -append drive/sites.shp 5.csv").await?;
    let versions = get_versions(&ana).await?;
    ana.run_failing_script("rsync sites.prj drive", 23).await?;
    assert_eq!(ana.collect_field("meshdrive unsaved --json", "path").await?, ["sites.prj"]);
    ana.run_failing_script("cp -f sites.* drive", 1).await?;
    assert_eq!(ana.collect_field("meshdrive unsaved --json", "path").await?.len(), 5);
    assert_eq!(get_versions(&ben).await?, versions);
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE and rsync"]
async fn table_that_matches_the_other_parts_is_saved_while_rsync_copies_another_file() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script(
        "mkdir new; for part in shp shx dbf; do printf 1 > drive/sites.$part; done; printf 22 > new/sites.dbf",
    )
    .await?;
    ana.run_script("truncate -s 100M new/sites.pdf").await?;
    let copier = ana.spawn_command("rsync -rt --bwlimit 500 new/ drive")?;
    ben.retry_script("meshdrive cat --consistency latest sites.dbf | grep 22").await?;
    ana.run_script(&format!("kill {}", copier.child.id().unwrap_or_default())).await.map(drop)
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn stale_geometry_is_refused_at_the_old_path_of_an_archived_directory() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script("mkdir drive/job; for part in shp shx dbf; do printf 1 > drive/job/sites.$part; done").await?;
    ana.run_script("cp drive/job/* .; mv drive/job drive/archive").await?;
    ben.run_script(
        "mkdir job; printf 1 | tee job/sites.shp job/sites.shx; printf 2 > job/sites.dbf; meshdrive put -r job",
    )
    .await?;
    ana.retry_script("meshdrive ls --consistency latest job; test -e drive/job/sites.dbf").await?;
    ana.run_failing_script("printf 3 > sites.shp; cp sites.shp drive/job", 1).await.map(drop)
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn part_that_a_shell_has_opened_for_a_killed_program_is_not_saved() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script("for part in shp shx dbf; do printf old > drive/sites.$part; done").await?;
    for (code, expected_content) in
        [("syswrite STDOUT, 1; kill 15, $$", "old"), ("kill 15, $$", "old"), ("syswrite STDOUT, 1", "1")]
    {
        ana.run_script(&format!("perl -e '{code}' > drive/sites.dbf || :")).await?;
        ben.run_script("meshdrive lock --wait sites.shp -- true").await?;
        assert_eq!(ben.run_script("meshdrive cat --consistency latest sites.dbf").await?, expected_content, "{code}");
    }
    ana.run_script("{ perl -e 'kill 15, $$' || /bin/echo -n 2; } > drive/sites.dbf").await?;
    assert_eq!(ben.run_script("meshdrive cat --consistency latest sites.dbf").await?, "2");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE and vim"]
async fn vim_saves_a_part_in_place() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script("for part in shp shx dbf prj; do echo 0 > drive/sites.$part; done").await?;
    for mode in ["yes", "auto"] {
        let settings = format!("set backupcopy={mode} backupskip=");
        ana.run_script(&format!("vim -Nu NONE -es -c '{settings}' -c 's/$/ {mode}/' -c wq drive/sites.prj")).await?;
    }
    assert_eq!(ben.run_script("meshdrive cat --consistency latest sites.prj").await?, "0 yes auto\n");
    Ok(())
}
