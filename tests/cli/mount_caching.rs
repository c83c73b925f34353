//! What the mount caches of a large directory, and how it follows changes.

use std::fs::{self, File};

use anyhow::Result;

use crate::mounted_user::launch_mounted_drive;
use crate::user::User;

/// Saves more files in `site` than the mount needs to begin caching.
const PUT_TREE: &str =
    "mkdir -p site/north; (cd site; seq 400 | xargs touch; echo 1 > north/plan); meshdrive put -r site";
/// The sleep outlasts the short TTL of the first entries.
const FILL_CACHES: &str = "for pass in 1 2; do du drive; sleep 1.2; done";

async fn wait_for_output(user: &User, script: &str, expected_output: &str) -> Result<()> {
    user.retry_script(&format!("test \"$({script})\" = '{expected_output}'")).await.map(drop)
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn scanned_tree_is_served_without_the_peer_and_follows_every_change() -> Result<()> {
    let (fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script(&format!("{PUT_TREE}; {FILL_CACHES}")).await?;
    fleet.peers[4].pause()?;
    let listing = ana.run_script("timeout 5 ls -l drive/site | wc -l").await;
    fleet.peers[4].resume()?;
    assert_eq!(listing?, "402\n");

    ben.run_script("meshdrive ls --consistency latest site; echo 22 | meshdrive put -f - site/7; meshdrive rm site/8")
        .await?;
    ben.run_script("echo new | meshdrive put - site/new").await?;
    wait_for_output(&ana, "stat -c %s drive/site/7", "3").await?;
    ana.retry_script("test ! -e drive/site/8").await?;
    wait_for_output(&ana, "ls drive/site | grep -xE '8|new'", "new").await?;

    // The kernel moves an entry with its TTL.
    assert_eq!(ana.run_script("cd drive/site; mv 9 moved; rm 10; ls | grep -xE '9|10|moved'").await?, "moved\n");
    ben.retry_script("meshdrive ls site/moved").await?;
    ben.run_script("echo 333 | meshdrive put -f - site/moved").await?;
    wait_for_output(&ana, "stat -c %s drive/site/moved", "4").await?;

    ben.run_script(
        "echo 4444 | meshdrive put - south/plan; meshdrive mv site/north old; meshdrive mv south site/north",
    )
    .await?;
    wait_for_output(&ana, "stat -c %s drive/site/north/plan", "5").await?;

    ana.run_script(FILL_CACHES).await?;
    fleet.peers[4].kill()?;
    ben.run_script("echo 55555 | meshdrive put -f - site/11; meshdrive rm site/12").await?;
    fleet.peers[4].start()?;
    wait_for_output(&ana, "stat -c %s drive/site/11; ls drive/site | grep -x 12", "6").await
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn entry_expires_while_calls_keep_its_directory_locked() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script(&format!("{PUT_TREE}; {FILL_CACHES}")).await?;
    let _creator = ana.spawn_command(r#"perl -e '1 while mkdir "drive/site/new-" . $count++'"#)?;
    ben.run_script("meshdrive ls --consistency latest site; echo 22 | meshdrive put -f - site/7").await?;
    wait_for_output(&ana, "stat -c %s drive/site/7", "3").await
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn reader_of_a_scanned_shapefile_stays_on_one_state() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script(&format!(
        "{PUT_TREE}; for part in shp shx dbf; do printf 1 > drive/sites.$part; done; {FILL_CACHES}"
    ))
    .await?;
    let _shapes = File::open(ana.get_path("drive/sites.shp"))?;
    ben.run_script("meshdrive ls --consistency latest; printf 2 >> drive/sites.dbf").await?;
    wait_for_output(&ana, "stat -c %s drive/sites.dbf", "2").await?;
    assert_eq!(fs::metadata(ana.get_path("drive/sites.dbf"))?.len(), 1);
    assert_eq!(fs::read_to_string(ana.get_path("drive/sites.dbf"))?, "1");
    let script = "exec 3>> drive/sites.dbf; printf 3 >&3; cat drive/sites.dbf; exec 3>&-; cat drive/sites.dbf";
    assert_eq!(ana.run_script(script).await?, "12123");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn change_of_a_colleague_updates_the_time_of_its_directory_unless_it_was_preserved() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    const GET_TIME: &str = "stat -c %.9Y drive/site";
    ben.run_script("mkdir drive/site").await?;
    for change in ["echo 1 > plan", "echo 2 > plan", "mv plan map", "rm map", "mkdir north"] {
        let old_time = ana.retry_script(GET_TIME).await?;
        ben.run_script(&format!("cd drive/site; {change}")).await?;
        ana.retry_script(&format!("test $({GET_TIME}) != {old_time}")).await?;
    }
    ben.run_script("echo 3 > drive/site/plan; touch -d @1000 drive/site").await?;
    wait_for_output(&ana, GET_TIME, "1000.000000000").await?;
    // As on a local disk, the user's own overwrite leaves the directory alone.
    assert_eq!(ben.run_script(&format!("echo 4 > drive/site/plan; sleep 1.2; {GET_TIME}")).await?, "1000.000000000\n");
    Ok(())
}
