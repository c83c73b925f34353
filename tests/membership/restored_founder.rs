//! A founder whose whole data directory goes back to before the drive grew.

use std::fs;
use std::process::Command;
use std::time::Duration;

use anyhow::Result;
use meshdrive_testbed::fleet::run_command;
use meshdrive_testbed::{Consistency, Fleet, LaunchOptions, retry_until_ok};

use crate::support::{BINARY, TIMEOUT, add_peer, create_spec, run_meshdrive};

#[tokio::test]
async fn restored_founder_never_denies_a_saved_file() -> Result<()> {
    let mut spec = create_spec(4, 0);
    let specs = spec.peers.clone();
    spec.peers.truncate(1);
    let mut fleet = Fleet::provision(BINARY, spec, LaunchOptions::default())?;
    let (founder, backup) = (fleet.peers[0].data_directory.clone(), fleet.get_data_directory("backup"));
    fs::remove_dir_all(&founder)?;
    fleet.peers = vec![add_peer(&fleet, "init grown --member ops --shard-count 16", &specs[0]).await?];
    run_command(Command::new("cp").arg("-a").args([&founder, &backup]))?;
    let join_command = format!("join {}", run_meshdrive(&founder, "invite ops --kind server --uses 3").await?);
    for spec in &specs[1..] {
        fleet.peers.push(add_peer(&fleet, &join_command, spec).await?);
    }
    fleet.wait_until_ready().await?;
    retry_until_ok(TIMEOUT, || fleet.peers[1].client.create("file", "saved").with_idempotency_key("key").into_future())
        .await?;

    fleet.kill_all()?;
    fs::remove_dir_all(&founder)?;
    fs::rename(&backup, &founder)?;
    fleet.peers[0].start()?;
    let client = &fleet.peers[0].client;
    retry_until_ok(TIMEOUT, || client.get_status().into_future()).await?;
    let read_file = || client.read("file").with_consistency(Consistency::Latest);
    assert_eq!(read_file().with_timeout(Duration::from_millis(200)).await.unwrap_err().get_code(), Some("unavailable"));
    // A `local` read waits for another acceptor for its whole timeout, and must then fail too.
    let local_read = client.read("file").with_timeout(Duration::from_secs(7));
    assert_eq!(local_read.await.unwrap_err().get_code(), Some("unavailable"));
    fleet.peers[1..].iter().try_for_each(|peer| peer.start())?;
    assert_eq!(client.read("file").with_timeout(TIMEOUT).await?.bytes, "saved");
    assert_eq!(read_file().with_timeout(TIMEOUT).await?.bytes, "saved");
    Ok(())
}

#[tokio::test]
async fn first_two_servers_answer_no_read_since_they_may_be_restored_backups() -> Result<()> {
    let fleet = Fleet::provision(BINARY, create_spec(2, 0), LaunchOptions::default())?;
    fleet.peers.iter().try_for_each(|peer| peer.start())?;
    // The ticket shows that the two have a quorum.
    retry_until_ok(TIMEOUT, || run_meshdrive(&fleet.peers[0].data_directory, "invite ana")).await?;
    for consistency in [Consistency::Latest, Consistency::Local] {
        let read = fleet.peers[0].client.read("file").with_consistency(consistency);
        assert_eq!(read.with_timeout(Duration::from_secs(3)).await.unwrap_err().get_code(), Some("unavailable"));
    }
    Ok(())
}
