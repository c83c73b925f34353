//! The number of commits that calls on the mount make. Each costs a WAN round trip.

use std::fs::File;

use anyhow::{Context, Result, ensure};
use meshdrive_testbed::client::sum_metric;
use meshdrive_testbed::{Peer, retry_until_ok};

use crate::mounted_user::launch_mounted_drive;
use crate::user::{WAIT_TIMEOUT, launch_drive};

async fn count_records(peer: &Peer) -> Result<f64> {
    let metrics = peer.client.get_metrics().await?;
    let counts =
        ["certified_records", "fast_commits"].map(|name| sum_metric(&metrics, &format!("meshdrive_consensus_{name}")));
    counts.into_iter().sum::<Option<f64>>().context("the peer counts no commits")
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn save_and_release_are_one_commit() -> Result<()> {
    let (fleet, ana, ben) = launch_mounted_drive().await?;
    for (script, max_count) in [("echo 1 > drive/plan", 2.0), ("echo 2 >> drive/plan", 2.0), ("rm drive/plan", 1.0)] {
        let old_count = count_records(&fleet.peers[4]).await?;
        ana.run_script(script).await?;
        let count = count_records(&fleet.peers[4]).await? - old_count;
        assert!(count <= max_count, "`{script}` made {count} commits");
        ben.run_script("meshdrive lock plan -- true").await?;
    }
    ana.run_script("for part in shp shx dbf; do echo 1 > drive/sites.$part; done; meshdrive lock sites.shp -- true")
        .await?;
    ana.run_script("echo 1 > drive/plan; exec 3>> drive/plan; rm drive/plan; meshdrive lock plan -- true").await?;
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn change_of_one_attribute_keeps_the_others_and_the_content_id() -> Result<()> {
    let (_fleet, ana, _) = launch_mounted_drive().await?;
    // The larger file is not sent to the voters whole.
    for size in [10, 6_000_000] {
        let script = format!(
            "head -c {size} /dev/urandom | tee local > drive/scan-{size}; cd drive
            touch -d @1000 scan-{size}; chmod 600 scan-{size}; touch -c scan-{size}; cmp ../local scan-{size}"
        );
        ana.run_script(&script).await?;
        let log = format!("meshdrive log --json scan-{size}");
        let content_ids = ana.collect_field(&log, "content_id").await?;
        assert_eq!(content_ids, vec![content_ids[0].clone(); 4]);
        assert_eq!(ana.collect_field(&log, "mode").await?[2..], [0o600; 2]);
        assert_eq!(ana.collect_field(&log, "modified_ns").await?[1..3], [1_000_000_000_000_i64; 2]);
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn restarted_mount_releases_the_lease_of_the_killed_one() -> Result<()> {
    let (fleet, mut ana, _) = launch_mounted_drive().await?;
    let _file = File::create(ana.get_path("drive/plan"))?;
    let old_count = count_records(&fleet.peers[4]).await?;
    ana.kill_and_restart_mount().await?;
    // An expiry would add no record.
    retry_until_ok(WAIT_TIMEOUT, async || {
        ensure!(count_records(&fleet.peers[4]).await? > old_count, "the lease was not released");
        Ok(())
    })
    .await?;
    ana.run_script("echo 1 > drive/plan").await.map(drop)
}

#[tokio::test]
#[ignore = "needs FUSE and perl"]
async fn creation_after_a_removal_waits_for_a_lease_without_locking_the_directory() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script("mkdir drive/jobs; echo 1 > drive/jobs/plan").await?;
    let mut program = ana.spawn_command(
        r#"perl -e '$| = 1; chdir "drive/jobs"; unlink "plan"; print "removed\n"; <STDIN>; open F, ">", "plan" or die'"#,
    )?;
    program.read_until("removed").await?;
    let mut holder = ben.spawn_command("meshdrive lock jobs/plan -- sh -c 'echo locked; read line; true'")?;
    holder.read_until("locked").await?;
    drop(program.child.stdin.take());
    ana.run_script("sleep 0.5; echo 2 > drive/jobs/other").await?;
    assert_eq!(holder.wait_for_exit_code().await?, Some(0));
    assert_eq!(program.wait_for_exit_code().await?, Some(0));
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn simultaneous_creations_of_one_name_on_one_mount_act_as_on_a_local_disk() -> Result<()> {
    let (_fleet, ana, _) = launch_mounted_drive().await?;
    let script = "cd drive; for name in 1 2 3 4 5; do
            for index in 1 2 3 4; do
                echo \"$( (set -C; true > lock-$name && echo created) 2>&1)\" & true >> log-$name &
            done; wait
        done 2>&1 | grep -v 'File exists'";
    assert_eq!(ana.run_script(script).await?, "created\n".repeat(5));
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn mount_whose_terminal_closes_still_saves_its_open_files() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    let script = "env --default-signal=HUP meshdrive mount drive > log & until mountpoint -q drive; do sleep 0.1; done
        exec 3> drive/plan; echo edit >&3; kill -HUP $!; while grep -q \" $PWD/drive \" /proc/mounts; do kill -0 $!; sleep 0.1; done
        exec 3>&-; wait $!";
    ana.run_script(script).await?;
    assert_eq!(ben.run_script("meshdrive cat --consistency latest plan").await?, "edit\n");
    Ok(())
}
