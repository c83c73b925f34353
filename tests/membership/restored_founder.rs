//! A founder whose whole data directory goes back to before the drive grew.

use std::fs;
use std::process::Command;
use std::time::Duration;

use anyhow::Result;
use meshdrive_core::interface::PeerInfo;
use meshdrive_testbed::fleet::run_command;
use meshdrive_testbed::{Consistency, Fleet, LaunchOptions, Peer, retry_until_ok};

use crate::support::{BINARY, SHARD_COUNT, TIMEOUT, add_peer, create_spec, run_meshdrive, wait_for_peers};

/// Grows a drive to 4 servers and saves `file`. Then only its first `founder_count` servers run, from backups that were made
/// before the others joined.
async fn restore_founders(founder_count: usize) -> Result<Fleet> {
    let mut spec = create_spec(4, 0);
    let specs = spec.peers.clone();
    spec.peers.truncate(1);
    let mut fleet = Fleet::provision(BINARY, spec, LaunchOptions::default())?;
    let founder = fleet.peers[0].data_directory.clone();
    let get_backup = |fleet: &Fleet, index: usize| fleet.get_data_directory(&format!("backup-{index}"));
    fs::remove_dir_all(&founder)?;
    fleet.peers = vec![add_peer(&fleet, "init grown --member ops --shard-count 16", &specs[0]).await?];
    for spec in &specs[1..] {
        if fleet.peers.len() == founder_count {
            fleet.peers.iter().try_for_each(Peer::terminate)?;
            for (index, peer) in fleet.peers.iter().enumerate() {
                run_command(Command::new("cp").arg("-a").args([&peer.data_directory, &get_backup(&fleet, index)]))?;
            }
            fleet.peers.iter().try_for_each(Peer::start)?;
        }
        let ticket = retry_until_ok(TIMEOUT, || run_meshdrive(&founder, "invite ops --kind server")).await?;
        fleet.peers.push(add_peer(&fleet, &format!("join {ticket}"), spec).await?);
        let is_acceptor = |peer: &PeerInfo| peer.shard_count == SHARD_COUNT;
        wait_for_peers(&fleet.peers[0], |peers| peers.iter().all(is_acceptor)).await?;
    }
    fleet.wait_until_ready().await?;
    retry_until_ok(TIMEOUT, || fleet.peers[1].client.create("file", "saved").with_idempotency_key("key").into_future())
        .await?;

    fleet.kill_all()?;
    for (index, peer) in fleet.peers[..founder_count].iter().enumerate() {
        fs::remove_dir_all(&peer.data_directory)?;
        fs::rename(get_backup(&fleet, index), &peer.data_directory)?;
        peer.start()?;
    }
    Ok(fleet)
}

#[tokio::test]
async fn restored_founders_rejoin_although_they_have_issued_a_ticket() -> Result<()> {
    for founder_count in [1, 2] {
        let fleet = restore_founders(founder_count).await?;
        retry_until_ok(TIMEOUT, || run_meshdrive(&fleet.peers[0].data_directory, "invite ana")).await?;
        fleet.peers[founder_count..].iter().try_for_each(Peer::start)?;
        for peer in &fleet.peers {
            let read_file = || peer.client.read("file").with_consistency(Consistency::Latest).into_future();
            assert_eq!(retry_until_ok(TIMEOUT, read_file).await?.bytes, "saved");
        }
        fleet.wait_until_ready().await?;
    }
    Ok(())
}

#[tokio::test]
async fn restored_founder_never_denies_a_saved_file() -> Result<()> {
    let fleet = restore_founders(1).await?;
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
