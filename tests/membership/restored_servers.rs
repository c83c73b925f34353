//! Servers that all go back to a backup, while a laptop keeps the later records.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use anyhow::{Result, ensure};
use meshdrive_testbed::{Consistency, Fleet, Peer, retry_until_ok};

use crate::support::{BINARY, TIMEOUT, assert_error_contains, create_spec, run_meshdrive, wait_for_problem};

const SERVER_COUNT: usize = 5;

/// Restarts all `servers` together, with `change_disk` applied to each in between.
pub async fn restart_servers(servers: &[Peer], change_disk: impl Fn(&Peer) -> Result<()>) -> Result<()> {
    servers.iter().try_for_each(Peer::terminate)?;
    servers.iter().try_for_each(change_disk)?;
    servers.iter().try_for_each(Peer::start)?;
    futures::future::try_join_all(servers.iter().map(Peer::wait_until_ready)).await.map(drop)
}

#[tokio::test]
async fn laptop_with_undone_saves_follows_the_restored_servers() -> Result<()> {
    let fleet = Fleet::launch(BINARY, create_spec(SERVER_COUNT, 2)).await?;
    let (servers, laptops) = fleet.peers.split_at(SERVER_COUNT);
    let base = laptops[0].client.create("plan", "before the backup").with_timeout(TIMEOUT).await?;
    restart_servers(servers, Peer::snapshot_disk).await?;
    laptops[0].client.overwrite("plan", &base.etag, "undone").with_timeout(TIMEOUT).await?;
    // The second laptop only reads the save, and is off during the restore.
    laptops[1].client.read("plan").with_min_version(2).with_timeout(TIMEOUT).await?;
    laptops[1].terminate()?;
    laptops[0].pause()?;

    restart_servers(servers, Peer::restore_disk).await?;
    assert_eq!(servers[0].client.overwrite("plan", &base.etag, "new").with_timeout(TIMEOUT).await?.version, 2);
    laptops[0].resume()?;
    laptops[1].start()?;
    for laptop in laptops {
        let read_file = |consistency| laptop.client.read("plan").with_consistency(consistency).with_timeout(TIMEOUT);
        // A laptop restarts itself if its roster has undone records too.
        assert_eq!(retry_until_ok(TIMEOUT, || read_file(Consistency::Latest).into_future()).await?.bytes, "new");
        laptop.wait_until_ready().await?;
        assert_eq!(read_file(Consistency::Local).await?.bytes, "new");
        laptop.restart()?;
        laptop.wait_until_ready().await?;
        assert_eq!(read_file(Consistency::Offline).await?.bytes, "new");
    }
    Ok(())
}

#[tokio::test]
async fn state_of_another_peer_is_refused() -> Result<()> {
    let fleet = Fleet::launch(BINARY, create_spec(4, 0)).await?;
    let (first, second) = (&fleet.peers[0], &fleet.peers[1]);
    [first, second].into_iter().try_for_each(Peer::terminate)?;
    fs::remove_dir_all(second.get_state_directory())?;
    fs::rename(first.get_state_directory(), second.get_state_directory())?;
    let directory = meshdrive_node::provision::DataDirectory::open(&second.data_directory)?;
    let error = meshdrive_node::Node::start(directory).await.err().map(|error| error.to_string());
    assert!(error.as_ref().is_some_and(|error| error.contains("belongs to another peer")), "{error:?}");
    Ok(())
}

#[tokio::test]
async fn servers_that_have_all_lost_their_state_do_not_show_an_empty_drive() -> Result<()> {
    let fleet = Fleet::launch(BINARY, create_spec(4, 0)).await?;
    let (servers, client) = (&fleet.peers, &fleet.peers[0].client);
    client.create("plan", "saved").with_timeout(TIMEOUT).await?;
    // A server rewrites its roster file after the drive's first change, which an idle drive may not have made yet.
    run_meshdrive(&servers[0].data_directory, "invite ana").await?;
    for server in servers {
        retry_until_ok(TIMEOUT, || async {
            ensure!(
                server.data_directory.join("roster").metadata()?.nlink() == 1,
                "the fleet's file is still in place"
            );
            Ok(())
        })
        .await?;
    }
    servers.iter().try_for_each(Peer::snapshot_disk)?;
    servers.iter().try_for_each(Peer::wipe_disk)?;
    servers.iter().try_for_each(Peer::start)?;
    wait_for_problem(&servers[0], "catching_up").await?;
    let read_file = || client.read("plan").with_consistency(Consistency::Latest);
    let error = read_file().with_timeout(Duration::from_secs(3)).await.unwrap_err();
    assert!(matches!(error.get_code(), Some("unavailable" | "catching_up")), "{error}");

    restart_servers(servers, Peer::restore_disk).await?;
    assert_eq!(read_file().with_timeout(TIMEOUT).await?.bytes, "saved");
    Ok(())
}

#[tokio::test]
async fn removal_that_a_restore_has_undone_can_be_repeated() -> Result<()> {
    let fleet = Fleet::launch(BINARY, create_spec(4, 1)).await?;
    let servers = &fleet.peers[..4];
    fleet.peers[4].terminate()?;
    restart_servers(servers, Peer::snapshot_disk).await?;
    let roster_files = Vec::from_iter(servers.iter().map(|server| server.data_directory.join("roster")));
    let rosters = roster_files.iter().map(fs::read).collect::<Result<Vec<_>, _>>()?;
    run_meshdrive(&servers[0].data_directory, "peer remove laptop-0").await?;
    servers.iter().try_for_each(Peer::terminate)?;
    roster_files.iter().zip(rosters).try_for_each(|(path, roster)| fs::write(path, roster))?;
    servers.iter().try_for_each(|server| server.restore_disk().and_then(|()| server.start()))?;
    futures::future::try_join_all(servers.iter().map(Peer::wait_until_ready)).await?;
    assert_eq!(servers[0].client.get_status().await?.key_version, 1);
    run_meshdrive(&servers[0].data_directory, "peer remove laptop-0").await?;
    assert!(!run_meshdrive(&servers[0].data_directory, "peer list").await?.contains("laptop-0"));
    Ok(())
}

/// Waits until `meshdrive undone` on `peer` prints `expected`.
async fn wait_for_undone_list(peer: &Peer, expected: &str) -> Result<()> {
    retry_until_ok(TIMEOUT, || async {
        let output = run_meshdrive(&peer.data_directory, "undone").await?;
        ensure!(output.contains(expected), "`undone` prints {output:?}");
        Ok(())
    })
    .await
}

#[tokio::test]
async fn undone_save_and_undone_removal_can_be_dismissed() -> Result<()> {
    const EMPTY_LIST: &str = "nothing that is still undone";
    let fleet = Fleet::launch(BINARY, create_spec(SERVER_COUNT, 1)).await?;
    let (servers, laptop) = (&fleet.peers[..SERVER_COUNT], &fleet.peers[SERVER_COUNT]);
    let base = laptop.client.create("plan", "before the backup").with_timeout(TIMEOUT).await?;
    restart_servers(servers, Peer::snapshot_disk).await?;
    let get_roster_path = |server: &Peer| server.data_directory.join("roster");
    let roster = fs::read(get_roster_path(&servers[0]))?;
    run_meshdrive(&servers[0].data_directory, "peer remove server-4").await?;
    laptop.client.overwrite("plan", &base.etag, "undone").with_timeout(TIMEOUT).await?;
    laptop.terminate()?;
    restart_servers(servers, |server| {
        fs::remove_file(get_roster_path(server))?;
        fs::write(get_roster_path(server), &roster)?;
        server.restore_disk()
    })
    .await?;
    // The lease keeps the laptop from saving the file again.
    servers[0].client.acquire_lease("plan", TIMEOUT).with_timeout(TIMEOUT).await?;
    laptop.start()?;

    wait_for_undone_list(&servers[0], "only by an admin's command").await?;
    wait_for_undone_list(laptop, "plan").await?;
    assert_error_contains(run_meshdrive(&laptop.data_directory, "undone --dismiss-changes").await, "admin");
    assert!(run_meshdrive(&servers[0].data_directory, "undone --dismiss-changes").await?.contains(EMPTY_LIST));
    assert!(run_meshdrive(&servers[0].data_directory, "peer list").await?.contains("server-4"));
    assert!(!run_meshdrive(&laptop.data_directory, "undone --dismiss-saves").await?.contains("plan"));
    laptop.restart()?;
    laptop.wait_until_ready().await?;
    wait_for_undone_list(laptop, EMPTY_LIST).await?;
    let read = laptop.client.read("plan").with_consistency(Consistency::Latest).with_timeout(TIMEOUT);
    assert_eq!(read.await?.bytes, "before the backup");
    Ok(())
}
