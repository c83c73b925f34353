//! Base versions, refusals and retries.

use anyhow::Result;
use tokio::io::AsyncReadExt;
use tokio::net::{UnixListener, UnixStream};

use crate::user::{assert_contains, launch_drive};

#[tokio::test]
async fn put_never_overwrites_a_save_that_the_local_copy_lacks() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script("echo first > plan.dwg; meshdrive put plan.dwg").await?;
    ben.run_script("meshdrive get --min-version 1 PLAN.dwg copy.dwg; echo ben >> copy.dwg").await?;
    ben.run_script("mkdir other; cd other; meshdrive put ../copy.dwg /plan.dwg").await?;

    let refusal = ana.run_failing_script("echo ana >> plan.dwg; meshdrive put plan.dwg", 3).await?;
    assert_contains(&refusal, &["user-1 saved version 2 on peer laptop-1", "--base 2"]);
    // Neither a look at the new version nor a second copy of it makes the first copy current.
    ana.run_script("meshdrive cat --min-version 2 plan.dwg; meshdrive get plan.dwg theirs.dwg").await?;
    ana.run_failing_script("meshdrive put plan.dwg", 3).await?;
    ana.run_failing_script("echo unrelated | meshdrive put - plan.dwg", 3).await?;
    ana.run_failing_script("meshdrive put --base 1 plan.dwg", 3).await?;
    ana.run_failing_script("meshdrive rm --base 1 plan.dwg", 3).await?;

    assert_eq!(ana.collect_field("meshdrive put --json --base 2 plan.dwg", "version").await?, [3]);
    assert_eq!(ben.collect_field("meshdrive put --json --force copy.dwg plan.dwg", "version").await?, [4]);
    Ok(())
}

#[tokio::test]
async fn get_keeps_unsaved_edits() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    ana.run_script("echo saved > plan.dwg; meshdrive put plan.dwg; meshdrive get plan.dwg").await?;
    ana.run_script("echo edit > plan.dwg; meshdrive get plan.dwg; echo other > plan.dwg; meshdrive get plan.dwg")
        .await?;
    ana.run_script("echo discarded > plan.dwg; meshdrive get --force plan.dwg").await?;
    let expected = "plan.dwg:saved\nplan.local-1.dwg:edit\nplan.local-2.dwg:other\n";
    assert_eq!(ana.run_script("grep . *").await?, expected);
    Ok(())
}

#[tokio::test]
async fn deleted_file_is_restored_from_its_history() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script("echo a > log.csv; meshdrive put log.csv; meshdrive rm log.csv; meshdrive put log.csv").await?;
    ben.run_script("echo b | meshdrive append log.csv; meshdrive rm log.csv").await?;
    assert_contains(&ben.run_failing_script("meshdrive cat log.csv", 4).await?, &["meshdrive log /log.csv"]);
    assert_contains(&ana.run_failing_script("meshdrive put log.csv", 3).await?, &["user-1 deleted"]);
    assert_eq!(ben.collect_field("meshdrive log --json log.csv", "deleted").await?, [false, true, false, false, true]);

    assert_eq!(ben.run_script("meshdrive restore log.csv >&2; meshdrive cat log.csv").await?, "a\nb\n");
    assert_eq!(ben.run_script("meshdrive restore log.csv 1 >&2; meshdrive get log.csv -").await?, "a\n");
    Ok(())
}

#[tokio::test]
async fn atomic_put_saves_all_files_or_none() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    let save_set = "date > a.shp; : > a.dbf; meshdrive put --json --atomic a.shp a.dbf maps";
    assert_eq!(ana.collect_field(save_set, "path").await?, ["maps/a.shp", "maps/a.dbf"]);
    assert_eq!(ana.collect_field(save_set, "version").await?, [2, 2]);
    ben.run_script("echo row | meshdrive append maps/a.dbf").await?;
    // A save of one part of a shapefile also adds a version to its `.shp`.
    let list_set = "meshdrive ls --json --consistency latest maps";
    assert_eq!(ana.collect_field(list_set, "version").await?, [3, 3]);
    assert_contains(&ana.run_failing_script(save_set, 3).await?, &["stale_version", "maps/a.dbf"]);
    assert_eq!(ana.collect_field(list_set, "version").await?, [3, 3]);
    Ok(())
}

#[tokio::test]
async fn refusal_of_a_large_upload_is_reported() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    ana.run_script("echo small | meshdrive put - scan.las; truncate -s 1G scan.las").await?;
    assert_contains(&ana.run_failing_script("meshdrive put scan.las", 3).await?, &["saved version 1"]);
    Ok(())
}

#[tokio::test]
async fn append_whose_reply_is_lost_is_retried_and_applied_once() -> Result<()> {
    let (fleet, ana, _) = launch_drive().await?;
    let proxy = UnixListener::bind(ana.get_path("api.sock"))?;
    let peer_socket = fleet.peers[4].data_directory.join("api.sock");
    let drop_first_reply = async {
        let (mut client, mut peer) = (proxy.accept().await?.0, UnixStream::connect(&peer_socket).await?);
        let (mut replies, mut requests) = peer.split();
        tokio::select! {
            result = tokio::io::copy(&mut client, &mut requests) => drop(result?),
            result = replies.read_u8() => drop(result?),
        }
        drop(client);
        // The command may open another connection before its pool has the previous one back.
        loop {
            let (mut client, mut peer) = (proxy.accept().await?.0, UnixStream::connect(&peer_socket).await?);
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut client, &mut peer).await });
        }
    };
    let result: Result<String> = tokio::select! {
        result = ana.run_script("echo once | meshdrive --data-dir . append log.csv") => result,
        result = drop_first_reply => result,
    };
    result?;
    assert_eq!(ana.run_script("meshdrive cat --consistency latest log.csv").await?, "once\n");
    Ok(())
}

#[tokio::test]
async fn append_to_a_paused_peer_ends_with_an_unknown_outcome() -> Result<()> {
    let (fleet, ana, _) = launch_drive().await?;
    fleet.peers[4].pause()?;
    ana.run_failing_script("echo once | timeout 300 meshdrive --timeout 500ms append log.csv", 7).await.map(drop)
}

#[tokio::test]
async fn unreadable_peer_is_not_skipped_for_the_local_drive() -> Result<()> {
    let script = r#"
        mkdir -p .local/share/meshdrive; cd .local/share/meshdrive
        mkdir -p peer cluster/perth-1; touch peer/config.toml cluster/perth-1/config.toml
        chmod 0 peer; trap 'chmod 700 peer' EXIT
        [ "$(id -u)" != 0 ] || without_privileges='setpriv --bounding-set -all --inh-caps -all'
        ! $without_privileges meshdrive put - plan 2>&1"#;
    assert_contains(&crate::user::User::create(None)?.run_script(script).await?, &["meshdrive/peer"]);
    Ok(())
}
