//! Real programs write on one mount, and their results are checked on a mount at another site.

use anyhow::Result;

use crate::mounted_user::launch_mounted_drive;
use crate::trees::{CREATE_TREE, DESCRIBE_TREE};
use crate::user::assert_contains;

#[tokio::test]
#[ignore = "needs FUSE and rsync"]
async fn cp_rsync_and_tar_keep_a_tree() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script(CREATE_TREE).await?;
    std::fs::write(ben.get_path("expected"), ana.run_script(DESCRIBE_TREE).await?)?;
    let copy_tree = "
        mkdir drive/cp drive/tar
        cp -a survey drive/cp
        rsync -a survey drive/rsync
        tar -c --format=posix survey | tar -x -C drive/tar";
    ana.run_script(copy_tree).await?;
    ben.retry_script(&format!(
        "for copy in cp rsync tar; do (cd drive/$copy; {DESCRIBE_TREE}) | diff expected -; done"
    ))
    .await?;
    assert_eq!(ben.run_script("rm -r drive/cp drive/tar; mv -T drive/rsync drive/RSYNC; ls drive").await?, "RSYNC\n");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE, git and vim"]
async fn git_clones_and_commits_a_file_that_vim_saved() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    let clone_edit_and_commit = "
        git config --global user.name ana; git config --global user.email ana@example.invalid
        git init -q origin; echo 0 > origin/notes; git -C origin add notes; git -C origin commit -qm first
        git clone -q origin drive/project; cd drive/project
        for mode in yes no auto; do vim -Nu NONE -es --cmd \"set backupskip= backupcopy=$mode\" -c \"normal Go$mode\" -c wq notes; done
        git commit -qam second; git gc -q";
    ana.run_script(clone_edit_and_commit).await?;
    let inspect = "cd drive/project; git fsck --strict; git log --format=%s | grep second; git show HEAD:notes | cmp - notes; cat notes";
    assert_eq!(ben.retry_script(inspect).await?, "second\n0\nyes\nno\nauto\n");
    assert_eq!(ben.run_script("meshdrive cat --version 1 project/notes").await?, "0\n");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE and sqlite3"]
async fn sqlite_works_with_and_without_its_write_ahead_log() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    for mode in ["delete", "wal"] {
        let create_script = |sql: &str| format!("sqlite3 -bail drive/{mode}.db '{sql}'");
        let fill = "CREATE TABLE points AS SELECT value, randomblob(500) FROM generate_series(1, 5000)";
        ana.run_script(&create_script(&format!("PRAGMA journal_mode = {mode}; {fill}"))).await?;
        ben.run_script("meshdrive ls --consistency latest").await?;
        ben.run_script(&create_script("DELETE FROM points WHERE value % 5 = 0; VACUUM")).await?;
        ana.run_script("meshdrive ls --consistency latest").await?;
        assert_eq!(
            ana.run_script(&create_script("PRAGMA integrity_check; SELECT count(*) FROM points")).await?,
            "ok\n4000\n"
        );
    }
    assert_eq!(ana.run_script("meshdrive unsaved --json").await?, "");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE and GDAL"]
async fn gdal_reads_its_formats_at_another_site_and_a_window_over_http() -> Result<()> {
    let (fleet, ana, ben) = launch_mounted_drive().await?;
    let write_formats = r#"
        printf 'WKT,name\n"POINT (20.2 67.8)",kiruna\n"POINT (115.8 -31.9)",perth\n' > sites.csv
        ogr2ogr drive/sites.gpkg sites.csv
        ogr2ogr drive/sites.shp sites.csv
        gdal_create -outsize 8192 8192 -burn 7 -co TILED=YES drive/terrain.tif"#;
    ana.run_script(write_formats).await?;
    ben.run_script("meshdrive ls --consistency latest").await?;

    let (address, token) = (&fleet.peers[5].spec.listen, fleet.peers[5].read_token()?);
    let read_window = format!(
        "export GDAL_HTTP_HEADERS='Authorization: Bearer {token}'
        gdal_translate -q -srcwin 4000 4000 100 100 /vsicurl/http://{address}/v1/files/terrain.tif window.tif
        gdalinfo -mm window.tif"
    );
    assert_contains(&ben.run_script(&read_window).await?, &["Size is 100, 100", "Min/Max=7.000,7.000"]);
    let fetched_bytes = ben.collect_field("meshdrive status --json", "stored_bytes").await?[0].as_u64();
    assert!(fetched_bytes.is_some_and(|bytes| (1..8 << 20).contains(&bytes)), "{fetched_bytes:?} of 64 MiB");

    assert_contains(&ben.run_script("gdalinfo -mm drive/terrain.tif").await?, &["Min/Max=7.000,7.000"]);
    for name in ["sites.gpkg", "sites.shp"] {
        assert_contains(&ben.run_script(&format!("ogrinfo -ro -al drive/{name}")).await?, &["Count: 2", "kiruna"]);
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE and git"]
async fn users_take_turns_in_one_git_working_tree_without_a_refusal_or_a_conflict_copy() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script("git init -q drive/project").await?;
    for (turn, user) in [&ana, &ben, &ana, &ben].into_iter().enumerate() {
        let script = format!(
            "meshdrive ls -r --consistency latest > listing; sleep 1.1; cd drive/project; echo {turn} >> notes; git add notes
            git -c user.name=user -c user.email=user@example.invalid commit -qm {turn}; git status --short"
        );
        assert_eq!(user.run_script(&script).await?, "");
    }
    let inspect = "cd drive/project; git fsck --strict; git log --format=%s; find . -name '*(version*'";
    assert_eq!(ben.run_script(inspect).await?, "3\n2\n1\n0\n");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn df_shows_the_space_of_the_drive() -> Result<()> {
    let (_fleet, ana, _ben) = launch_mounted_drive().await?;
    // Unlike the local disk, the drive is empty.
    ana.retry_script("df --output=used,avail drive | grep -E '^ *0 +[1-9]'").await.map(drop)
}
