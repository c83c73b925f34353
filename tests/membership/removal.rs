//! Removal of members and laptops while others save.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use meshdrive_core::ids::PeerId;
use meshdrive_node::provision::DataDirectory;
use meshdrive_testbed::{Fleet, LaunchOptions, retry_until_ok};

use crate::load::Load;
use crate::support::{
    BINARY, TIMEOUT, add_peer, assert_error_contains, create_spec, run_meshdrive, wait_for_peers, wait_for_problem,
};

#[tokio::test]
async fn consecutive_rotations_fail_no_save_of_a_remaining_member() -> Result<()> {
    let fleet = Fleet::launch(BINARY, create_spec(6, 6)).await?;
    let (admin, laptops) = (&fleet.peers[0], &fleet.peers[6..]);
    let load = Load::start(&laptops[0], &laptops[1]).await?;
    assert_eq!(
        laptops[2].client.remove_member("user-0").with_timeout(TIMEOUT).await.unwrap_err().get_code(),
        Some("forbidden")
    );
    assert_error_contains(run_meshdrive(&admin.data_directory, "member remove ops").await, "last admin");

    for (command, key_version) in
        ["member remove user-2 user-3", "peer remove laptop-4", "member set-role user-5 reader"].into_iter().zip(2..)
    {
        run_meshdrive(&admin.data_directory, command).await?;
        assert_eq!(laptops[1].client.append("journal", "line").with_timeout(TIMEOUT).await?.key_version, key_version);
    }
    for laptop in &laptops[2..5] {
        wait_for_problem(laptop, "removed").await?;
    }
    for laptop in &laptops[2..] {
        assert_eq!(
            laptop.client.append("journal", "late").with_timeout(TIMEOUT).await.unwrap_err().get_code(),
            Some("forbidden")
        );
    }
    load.stop().await?.verify_on(&laptops[5]).await
}

#[tokio::test]
async fn removal_finishes_after_the_admin_peer_dies() -> Result<()> {
    let mut spec = create_spec(7, 3);
    spec.peers[1..6].iter_mut().for_each(|server| server.member = "field".to_owned());
    spec.extra.extend(toml::toml! { member = [{ name = "field", role = "reader" }] });
    spec.peers[6].member = "contractor".to_owned();
    spec.peers[9].member = spec.peers[0].member.clone();
    let fleet = Fleet::provision(BINARY, spec, LaunchOptions::default())?;
    let roster = DataDirectory::open(&fleet.peers[9].data_directory)?.genesis.get_roster();
    fleet.start_all().await?;
    let (writer, admin) = (&fleet.peers[7], &fleet.peers[9]);
    let load = Load::start(writer, &fleet.peers[8]).await?;

    // With both possible replacements in one of the contractor's shards down, the removal stops midway.
    let mut acceptor_sets = roster.iterate_shards().map(|(_, shard)| &shard.get_acceptor_set().acceptors);
    let acceptors = acceptor_sets.find(|acceptors| acceptors.contains(&PeerId(6))).unwrap();
    let replacements: Vec<usize> = (0..7).filter(|&index| !acceptors.contains(&PeerId(index as u32))).collect();
    let acceptors: Vec<_> = acceptors.iter().map(|id| &fleet.peers[id.0 as usize]).collect();
    replacements.iter().try_for_each(|&index| fleet.peers[index].kill())?;
    for acceptor in &acceptors {
        wait_for_peers(acceptor, |peers| replacements.iter().all(|&index| peers[index].live == Some(false))).await?;
    }
    let removal = tokio::spawn(admin.client.remove_member("contractor").with_timeout(TIMEOUT).into_future());
    wait_for_problem(acceptors[0], "removal_pending").await?;
    let locked_out = &fleet.peers[6].client;
    assert_eq!(writer.client.create("secret", "text").with_timeout(TIMEOUT).await?.key_version, 2);
    retry_until_ok(TIMEOUT, || async {
        let error = locked_out.append("late", "text").await.err().context("the locked-out server can save")?;
        ensure!(error.get_code() == Some("forbidden"), error);
        Ok(())
    })
    .await?;
    assert!(locked_out.read("secret").with_min_version(1).with_timeout(Duration::from_secs(1)).await.is_err());
    admin.kill()?;
    assert!(removal.await?.is_err());
    replacements.iter().try_for_each(|&index| fleet.peers[index].start())?;

    wait_for_peers(writer, |peers| peers.iter().all(|peer| peer.member != "contractor")).await?;
    assert_eq!(writer.client.create("later", "text").with_timeout(TIMEOUT).await?.key_version, 3);
    load.stop().await?.verify_on(&fleet.peers[1]).await
}

#[tokio::test]
async fn old_rosters_and_old_tickets_do_not_undo_a_removal() -> Result<()> {
    let mut spec = create_spec(6, 2);
    let second_laptop = spec.peers.remove(7);
    let fleet = Fleet::launch(BINARY, spec).await?;
    let (admin, laptop) = (&fleet.peers[0], &fleet.peers[6]);
    run_meshdrive(&admin.data_directory, "member set-role user-0 admin").await?;
    let own_ticket = run_meshdrive(&laptop.data_directory, "invite user-9").await?;
    let received_ticket = run_meshdrive(&admin.data_directory, "invite user-0").await?;
    let rolled_back_peers = &fleet.peers[4..];
    rolled_back_peers.iter().try_for_each(|peer| peer.snapshot_disk().and_then(|()| peer.start()))?;
    fleet.wait_until_ready().await?;

    assert_eq!(admin.client.remove_member("user-0").with_timeout(TIMEOUT).await?.key_version, 2);
    rolled_back_peers.iter().try_for_each(|peer| peer.restore_disk())?;
    rolled_back_peers.iter().try_for_each(|peer| peer.start())?;
    retry_until_ok(TIMEOUT, || async {
        let error = laptop.client.create("late", "text").await.unwrap_err();
        ensure!(error.get_code() == Some("forbidden"), error);
        Ok(())
    })
    .await?;
    for (ticket, expected) in [(own_ticket, "not signed by a current admin"), (received_ticket, "revoked")] {
        assert_error_contains(add_peer(&fleet, &format!("join {ticket}"), &second_laptop).await, expected);
    }
    fleet.peers[5].wait_until_ready().await?;
    let saved = fleet.peers[5].client.create("late", "text").with_timeout(TIMEOUT).await?;
    assert_eq!((saved.version, saved.key_version), (1, 2));
    Ok(())
}

#[tokio::test]
async fn removal_does_not_wait_for_servers_that_never_started() -> Result<()> {
    let mut spec = create_spec(9, 0);
    let unstarted_servers = spec.peers.split_off(6);
    let fleet = Fleet::launch(BINARY, spec).await?;
    let admin = &fleet.peers[0].data_directory;
    let ticket = run_meshdrive(admin, "invite ops --kind server --uses 3").await?;
    for server in &unstarted_servers {
        let command = format!("join {ticket} --name {} --site {} --listen {}", server.name, server.site, server.listen);
        run_meshdrive(&fleet.get_data_directory(&server.name), &command).await?;
    }
    run_meshdrive(admin, &format!("peer remove {}", unstarted_servers[0].name)).await.map(drop)
}

#[tokio::test]
async fn repeated_peer_remove_spares_a_replacement_until_the_peers_were_listed() -> Result<()> {
    let fleet = Fleet::launch(BINARY, create_spec(4, 1)).await?;
    let (admin, name) = (&fleet.peers[0], &fleet.peers[4].spec.name);
    let run_as_admin = async |command: &str| run_meshdrive(&admin.data_directory, command).await;
    let removal = format!("peer remove {name}");
    run_as_admin(&removal).await?;
    // Neither this listing nor the repetition shows another bearer of the name.
    run_as_admin("peer list").await?;
    run_as_admin(&removal).await?;
    let ticket = run_as_admin("invite ana").await?;
    let join = format!("join {} --name {name} --site {}", ticket.trim(), admin.spec.site);
    run_meshdrive(&fleet.get_data_directory("replacement"), &join).await?;
    for suffix in ["", " --lost", ""] {
        assert_error_contains(run_as_admin(&format!("{removal}{suffix}")).await, "NOT removed");
    }
    assert!(run_as_admin("peer list").await?.contains(name));
    run_as_admin(&removal).await?;
    assert!(!run_as_admin("peer list").await?.contains(name));
    Ok(())
}

#[tokio::test]
async fn server_whose_removal_is_pending_administers_nothing() -> Result<()> {
    let fleet = Fleet::launch(BINARY, create_spec(5, 1)).await?;
    let (admin, server) = (&fleet.peers[0], &fleet.peers[4]);
    // Each file has 3 holders, so the removed server has some of them.
    for index in 0..20 {
        fleet.peers[5].client.create(&format!("job/{index}"), "content").await?;
    }
    // The drain cannot end without these two.
    fleet.peers[1..3].iter().try_for_each(|peer| peer.kill())?;
    let site_pins = format!("pin --site {} job", server.spec.site);
    let check_refusals = async {
        wait_for_problem(server, "removal_pending").await?;
        for command in ["unlock job/0", &site_pins, "invite zoe"] {
            assert_error_contains(run_meshdrive(&server.data_directory, command).await, "is being removed");
        }
        Ok(())
    };
    tokio::select! {
        result = run_meshdrive(&admin.data_directory, "peer remove server-4") => panic!("{result:?}"),
        result = check_refusals => result,
    }
}
