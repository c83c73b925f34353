//! `init`, `invite` and `join`.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use anyhow::Result;
use futures::future::try_join_all;
use meshdrive_node::provision::DataDirectory;
use meshdrive_testbed::{Fleet, LaunchOptions, retry_until_ok};

use crate::load::Load;
use crate::support::{
    BINARY, SHARD_COUNT, TIMEOUT, add_peer, assert_error_contains, create_spec, run_meshdrive, wait_for_peers,
};

#[tokio::test]
async fn drive_grows_from_one_peer_and_survives_the_loss_of_state() -> Result<()> {
    let mut spec = create_spec(7, 1);
    let specs = spec.peers.clone();
    spec.peers.truncate(1);
    let mut fleet = Fleet::provision(BINARY, spec, LaunchOptions::default())?;
    let admin = fleet.peers[0].data_directory.clone();
    fs::remove_dir_all(&admin)?;
    fleet.peers = vec![add_peer(&fleet, "init grown --member ops --shard-count 16", &specs[0]).await?];

    let join_command = format!("join {}", run_meshdrive(&admin, "invite ops --kind server --uses 6").await?);
    for spec in &specs[1..4] {
        assert!(!fleet.peers[0].client.get_status().await?.ready);
        fleet.peers.push(add_peer(&fleet, &join_command, spec).await?);
    }
    fleet.wait_until_ready().await?;
    let load = Load::start(&fleet.peers[1], &fleet.peers[2]).await?;
    let servers = try_join_all(specs[4..7].iter().map(|spec| add_peer(&fleet, &join_command, spec))).await?;
    fleet.peers.extend(servers);
    assert_error_contains(add_peer(&fleet, &join_command, &specs[7]).await, "limit of 6 uses");
    wait_for_peers(&fleet.peers[0], |peers| {
        peers.len() == 7
            && peers.iter().all(|peer| peer.shard_count > 0)
            && peers.iter().map(|peer| peer.shard_count).sum::<usize>() == 5 * SHARD_COUNT
    })
    .await?;
    let files = load.stop().await?;

    let join_command = format!("join {}", run_meshdrive(&admin, "invite ana --role reader").await?);
    fleet.peers.push(add_peer(&fleet, &join_command, &specs[7]).await?);
    fleet.wait_until_ready().await?;
    for index in [0, 6, 7] {
        fleet.peers[index].wipe_disk()?;
        fleet.peers[index].start()?;
    }
    fleet.wait_until_ready().await?;
    files.verify_on(&fleet.peers[0]).await?;
    files.verify_on(&fleet.peers[7]).await?;

    let create_file = || fleet.peers[7].client.create("by-ana", "text").with_timeout(TIMEOUT);
    assert_eq!(create_file().await.unwrap_err().get_code(), Some("forbidden"));
    run_meshdrive(&admin, "member set-role ana writer").await?;
    assert_eq!(create_file().await?.member, "ana");
    Ok(())
}

#[tokio::test]
async fn interrupted_join_spends_one_use_and_no_join_overwrites_another_drive() -> Result<()> {
    let mut spec = create_spec(4, 1);
    let laptop = spec.peers.remove(4);
    let fleet = Fleet::launch(BINARY, spec).await?;
    let ticket = run_meshdrive(&fleet.peers[0].data_directory, "invite ana").await?;
    let directory = fleet.get_data_directory(&laptop.name);
    let join_command = format!("join {ticket} --site {} --name {}", laptop.site, laptop.name);
    run_meshdrive(&directory, &join_command).await?;
    for file in ["roster", "config.toml"] {
        fs::remove_file(directory.join(file))?;
    }
    assert_error_contains(run_meshdrive(&directory, &format!("{join_command}-renamed")).await, "already enrolled");
    add_peer(&fleet, &format!("join {ticket}"), &laptop).await?.wait_until_ready().await?;

    let other_fleet = Fleet::provision(BINARY, create_spec(1, 0), LaunchOptions::default())?;
    assert_error_contains(run_meshdrive(&other_fleet.peers[0].data_directory, &join_command).await, "another drive");
    Ok(())
}

#[tokio::test]
async fn join_in_an_open_directory_can_be_repeated_and_a_server_replaces_its_roster_file() -> Result<()> {
    let mut spec = create_spec(4, 1);
    let laptop = spec.peers.remove(4);
    let fleet = Fleet::launch(BINARY, spec).await?;
    let server_directory = &fleet.peers[0].data_directory;
    let join_command = format!("join {}", run_meshdrive(server_directory, "invite ana").await?);
    let directory = fleet.get_data_directory(&laptop.name);
    fs::create_dir(&directory)?;
    fs::set_permissions(&directory, Permissions::from_mode(0o755))?;
    run_meshdrive(&directory, &format!("{join_command} --site {} --name {}", laptop.site, laptop.name)).await?;
    assert_eq!(fs::metadata(&directory)?.permissions().mode() & 0o777, 0o700);
    // A join that is killed before its last write leaves this state.
    fs::remove_file(directory.join("roster"))?;
    add_peer(&fleet, &join_command, &laptop).await?.terminate()?;

    retry_until_ok(TIMEOUT, || async {
        fs::copy(server_directory.join("roster"), directory.join("roster"))?;
        DataDirectory::open(&directory).map(drop)
    })
    .await
}
