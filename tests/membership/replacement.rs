//! Replacement of servers.

use std::fs;

use anyhow::{Result, ensure};
use meshdrive_testbed::{Fleet, LaunchOptions, retry_until_ok};

use crate::load::Load;
use crate::support::{BINARY, TIMEOUT, add_peer, assert_error_contains, create_spec, run_meshdrive, wait_for_peers};

#[tokio::test]
async fn every_original_server_is_replaced_under_load() -> Result<()> {
    let mut spec = create_spec(12, 3);
    let replacements: Vec<_> = spec.peers.drain(6..12).collect();
    let mut fleet = Fleet::launch(BINARY, spec).await?;
    let (writer, reader, offline_laptop) = (6, 7, 8);
    fleet.peers[offline_laptop].kill()?;
    let load = Load::start(&fleet.peers[writer], &fleet.peers[reader]).await?;

    let mut admin = fleet.peers[0].data_directory.clone();
    for (index, spec) in replacements.iter().enumerate() {
        let ticket = run_meshdrive(&admin, "invite ops --kind server").await?;
        let server = add_peer(&fleet, &format!("join {ticket}"), spec).await?;
        server.wait_until_ready().await?;
        admin = server.data_directory.clone();
        fleet.peers.push(server);
        run_meshdrive(&admin, &format!("peer remove server-{index}")).await?;
        fleet.peers[index].wipe_disk()?;
    }
    let files = load.stop().await?;

    // Neither laptop's first roster record names a server that still exists, and no cache may stand in for a replica.
    fleet.peers[writer].wipe_disk()?;
    fleet.peers[reader].wipe_disk()?;
    let (ticket, laptop) = (run_meshdrive(&admin, "invite user-2").await?, &fleet.peers[offline_laptop]);
    run_meshdrive(
        &laptop.data_directory,
        &format!("join {ticket} --name {} --site {}", laptop.spec.name, laptop.spec.site),
    )
    .await?;
    for laptop in [&fleet.peers[reader], laptop] {
        laptop.start()?;
        laptop.wait_until_ready().await?;
        files.verify_on(laptop).await?;
    }
    Ok(())
}

#[tokio::test]
async fn laptop_that_knows_no_current_server_returns_with_any_ticket_and_keeps_its_pins() -> Result<()> {
    let mut spec = create_spec(8, 1);
    let replacements: Vec<_> = spec.peers.drain(4..8).collect();
    let mut fleet = Fleet::launch(BINARY, spec).await?;
    let (client, data_directory) = (fleet.peers[4].client.clone(), fleet.peers[4].data_directory.clone());
    client.add_pin("survey").await?;
    let base = client.create("survey/notes", "first").with_timeout(TIMEOUT).await?;
    fleet.peers[4].terminate()?;
    let ticket = run_meshdrive(&fleet.peers[0].data_directory, "invite ops --kind server --uses 4").await?;
    for spec in &replacements {
        let server = add_peer(&fleet, &format!("join {ticket}"), spec).await?;
        server.wait_until_ready().await?;
        fleet.peers.push(server);
    }
    let admin = &fleet.peers[5].data_directory;
    run_meshdrive(admin, "peer remove server-0 server-1 server-2 server-3").await?;
    fleet.peers[..4].iter().try_for_each(|server| server.wipe_disk())?;

    let (laptop, join) = (&fleet.peers[4], format!("join {}", run_meshdrive(admin, "invite somebody-else").await?));
    assert_error_contains(run_meshdrive(&fleet.get_data_directory("new"), &join).await, "a new peer needs --site");
    laptop.start()?;
    retry_until_ok(TIMEOUT, async || {
        let problems = client.get_status().await?.extra["problems"].to_string();
        ensure!(problems.contains("meshdrive join TICKET") && !problems.contains("--lost"), "{problems}");
        Ok(())
    })
    .await?;
    assert_error_contains(run_meshdrive(&data_directory, &join).await, "stop the peer first");
    laptop.terminate()?;
    run_meshdrive(&data_directory, &join).await?;
    laptop.start()?;
    laptop.wait_until_ready().await?;
    assert!(run_meshdrive(&data_directory, "pin").await?.contains("survey"));
    assert_eq!(client.overwrite("survey/notes", &base.etag, "edited").with_timeout(TIMEOUT).await?.version, 2);
    Ok(())
}

#[tokio::test]
async fn absent_server_loses_its_shards_and_regains_them_without_an_admin() -> Result<()> {
    let mut spec = create_spec(7, 2);
    spec.extra.insert("repair_delay".to_owned(), "3s".into());
    spec.peers[0].member = "admin".to_owned();
    let fleet = Fleet::launch(BINARY, spec).await?;
    let load = Load::start(&fleet.peers[7], &fleet.peers[8]).await?;
    fleet.peers[0].kill()?;
    wait_for_peers(&fleet.peers[1], |peers| peers[0].shard_count == 0).await?;
    fleet.peers[0].start()?;
    wait_for_peers(&fleet.peers[1], |peers| peers[0].shard_count > 0).await?;
    fleet.peers[0].wait_until_ready().await?;
    load.stop().await?.verify_on(&fleet.peers[0]).await
}

#[tokio::test]
async fn drive_restarts_without_a_server_that_is_declared_lost() -> Result<()> {
    let fleet = Fleet::launch(BINARY, create_spec(6, 0)).await?;
    let files = Load::start(&fleet.peers[5], &fleet.peers[1]).await?.stop().await?;
    fleet.kill_all()?;
    let (admin, remaining_servers) = (&fleet.peers[0], &fleet.peers[..5]);
    remaining_servers.iter().try_for_each(|server| server.start())?;
    wait_for_peers(admin, |peers| peers[..5].iter().all(|peer| peer.live == Some(true))).await?;
    assert!(!admin.client.get_status().await?.ready);

    run_meshdrive(&admin.data_directory, "peer remove server-5 --lost").await?;
    for server in remaining_servers {
        server.wait_until_ready().await?;
    }
    assert_eq!(admin.client.create("later", "text").with_timeout(TIMEOUT).await?.key_version, 2);
    files.verify_on(&fleet.peers[2]).await
}

#[tokio::test]
async fn server_catches_up_after_every_server_that_it_knew_was_removed() -> Result<()> {
    let mut spec = create_spec(7, 0);
    let replacements = spec.peers.split_off(3);
    let mut fleet = Fleet::provision(BINARY, spec, LaunchOptions::default())?;
    fleet.peers.iter().try_for_each(|server| server.start())?;
    wait_for_peers(&fleet.peers[0], |peers| peers.iter().all(|peer| peer.live == Some(true))).await?;
    let ticket = run_meshdrive(&fleet.peers[0].data_directory, "invite ops --kind server --uses 4").await?;
    let roster_file = fleet.peers[2].data_directory.join("roster");
    let first_roster = fs::read(&roster_file)?;
    for spec in &replacements {
        fleet.peers.push(add_peer(&fleet, &format!("join {ticket}"), spec).await?);
    }
    fleet.wait_until_ready().await?;
    run_meshdrive(&fleet.peers[3].data_directory, "peer remove server-0 server-1").await?;
    fleet.peers[..3].iter().try_for_each(|server| server.wipe_disk())?;

    fs::write(roster_file, first_roster)?;
    fleet.peers[2].start()?;
    fleet.peers[2].wait_until_ready().await?;
    assert_eq!(fleet.peers[2].client.create("later", "text").with_timeout(TIMEOUT).await?.key_version, 2);
    Ok(())
}
