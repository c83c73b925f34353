//! Tickets, settings, purges, the audit trail, recovery keys and the wording of errors.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use meshdrive_testbed::{Fleet, Peer, retry_until_ok};
use serde_json::Value;

use crate::support::{BINARY, TIMEOUT, assert_error_contains, create_spec, run_meshdrive, wait_for_problem};

#[tokio::test]
async fn removal_revokes_only_the_tickets_of_its_member_and_leaves_a_trail() -> Result<()> {
    let fleet = Fleet::launch(BINARY, create_spec(4, 1)).await?;
    let run_as_admin = async |command: &str| run_meshdrive(&fleet.peers[0].data_directory, command).await;
    let join = async |ticket: &str, options: &str| {
        run_meshdrive(&fleet.get_data_directory("new"), &format!("join {ticket} --name new {options}")).await
    };
    let revoked = run_as_admin("invite carla").await?;
    let listed: Value = serde_json::from_str(&run_as_admin("ticket list --json").await?)?;
    run_as_admin(&format!("ticket revoke {}", listed["id"].as_str().unwrap())).await?;
    let (kept, affected) = (run_as_admin("invite ben").await?, run_as_admin("invite user-0").await?);
    run_as_admin("peer remove laptop-0").await?;
    assert_eq!(serde_json::from_str::<Value>(&run_as_admin("ticket list --json").await?)?["member"], "ben");
    for ticket in [revoked, affected] {
        assert_error_contains(join(&ticket, "--site site-0").await, "revoked");
    }
    assert_error_contains(join(&kept, "--site stie-0").await, "did you mean");
    assert!(join(&kept, "--site stie-0 --link lte").await?.contains("No other peer is at stie-0"));
    run_as_admin("ticket list").await?;
    let events = run_as_admin("audit --json").await?;
    let actions =
        Vec::from_iter(events.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()["action"].take()));
    assert_eq!(actions, ["invite", "revoke", "invite", "invite", "remove", "join"]);
    Ok(())
}

#[tokio::test]
async fn admin_changes_settings_and_purges_a_version() -> Result<()> {
    let mut spec = create_spec(4, 2);
    let new_address = spec.peers.remove(5).listen;
    let fleet = Fleet::launch(BINARY, spec).await?;
    let [admin, _, _, server, laptop] = &fleet.peers[..] else { unreachable!() };
    let first = admin.client.create("plan", "secret").with_timeout(TIMEOUT).await?;
    admin.client.overwrite("plan", &first.etag, "public").with_timeout(TIMEOUT).await?;
    assert_error_contains(run_meshdrive(&admin.data_directory, "purge plan 2").await, "newest");
    assert_error_contains(run_meshdrive(&admin.data_directory, "settings --retention 30m").await, "--force");
    let move_server = format!("peer set server-3 --advertise {new_address}");
    for command in [
        "purge plan 1",
        "settings --retention 7d --force",
        "site set site-2 --link starlink",
        &move_server,
        "peer set laptop-0 --site site-1",
    ] {
        assert_error_contains(run_meshdrive(&laptop.data_directory, command).await, "admin");
        run_meshdrive(&admin.data_directory, command).await?;
    }
    for command in ["cat --version 1 plan", "restore plan 1"] {
        assert_error_contains(run_meshdrive(&admin.data_directory, command).await, "purged");
    }
    let config_path = server.data_directory.join("config.toml");
    let [old_line, new_line] = [&server.spec.listen, &new_address].map(|address| format!("listen = \"{address}\""));
    std::fs::write(&config_path, std::fs::read_to_string(&config_path)?.replace(&old_line, &new_line))?;
    server.restart()?;
    retry_until_ok(TIMEOUT, || async {
        let status = run_meshdrive(&laptop.data_directory, "status").await?;
        ensure!(
            status.contains("at site-1") && status.contains("starlink") && !status.contains("unreachable"),
            "{status}"
        );
        ensure!(run_meshdrive(&laptop.data_directory, "settings").await?.contains("7d"));
        Ok(laptop.client.append("plan", "!").await?)
    })
    .await?;
    Ok(())
}

#[tokio::test]
async fn recovery_key_replaces_the_only_admin_peer() -> Result<()> {
    let mut spec = create_spec(5, 1);
    let mut new_peer = spec.peers.remove(5);
    (new_peer.name, new_peer.api) = ("recovery-key".to_owned(), None);
    spec.peers[1..].iter_mut().for_each(|peer| peer.member = "servers".to_owned());
    let fleet = Fleet::launch(BINARY, spec).await?;
    wait_for_problem(&fleet.peers[0], "single_admin_peer").await?;
    let key = run_meshdrive(&fleet.peers[0].data_directory, "recovery-key create").await?;
    run_meshdrive(&fleet.peers[0].data_directory, "ticket list").await?;
    assert!(!fleet.peers[0].client.get_status().await?.extra["problems"].to_string().contains("single_admin_peer"));
    fleet.peers[0].kill()?;
    let (directory, roster) = (fleet.get_data_directory(&new_peer.name), fleet.peers[1].data_directory.join("roster"));
    let listen = new_peer.listen.parse()?;
    assert_error_contains(
        meshdrive_node::provision::use_recovery_key(&directory, &key[..90], &roster, listen).await,
        "mistyped",
    );
    retry_until_ok(TIMEOUT, || meshdrive_node::provision::use_recovery_key(&directory, &key, &roster, listen)).await?;
    let peer = fleet.adopt_peer(new_peer)?;
    peer.start()?;
    peer.wait_until_ready().await?;
    run_meshdrive(&directory, "peer remove --lost server-0").await.map(drop)
}

#[tokio::test]
async fn errors_of_an_outage_name_the_outcome_and_the_remedy() -> Result<()> {
    let fleet = Fleet::launch(BINARY, create_spec(5, 1)).await?;
    let (server, laptop) = (&fleet.peers[0], &fleet.peers[5]);
    server.client.create("plan", "text").with_timeout(TIMEOUT).await?;
    let put = format!("put {} new", server.data_directory.join("config.toml").display());
    let check_errors = async |peer: &Peer, remedy: &str| {
        for (command, outcome) in [
            (&put[..], "nothing was saved"),
            ("mkdir new", "nothing was saved"),
            ("invite ben", "did not complete"),
            ("cat --consistency latest plan", "plan: "),
        ] {
            retry_until_ok(TIMEOUT, || async {
                let error = run_meshdrive(&peer.data_directory, &format!("{command} --timeout=1s")).await.unwrap_err();
                let message = error.to_string().split_once("error: ").context("no message")?.1.to_owned();
                let has_protocol_term = ["shard", "acceptor", "peer 0"].iter().any(|term| message.contains(term));
                assert!(!has_protocol_term && message.len() < 200, "{message}");
                ensure!(message.contains(outcome) && message.contains(remedy), "{message}");
                Ok(())
            })
            .await?;
        }
        anyhow::Ok(())
    };
    fleet.peers[1..5].iter().try_for_each(Peer::kill)?;
    check_errors(server, "meshdrive status").await?;
    server.kill()?;
    check_errors(laptop, "you are offline").await
}

#[tokio::test]
async fn purge_covers_the_same_bytes_under_an_older_key() -> Result<()> {
    let fleet = Fleet::launch(BINARY, create_spec(4, 1)).await?;
    let admin = &fleet.peers[0];
    let run_as_admin = async |command: &str| run_meshdrive(&admin.data_directory, command).await;
    let first = admin.client.create("plan", "secret").with_timeout(TIMEOUT).await?;
    admin.client.overwrite("plan", &first.etag, "public").with_timeout(TIMEOUT).await?;
    for command in ["peer remove laptop-0", "restore plan 1"] {
        run_as_admin(command).await?;
    }
    assert_error_contains(run_as_admin("purge plan 3").await, "newest");
    assert_eq!(run_as_admin("cat --version 1 plan").await?, "secret");
    for command in ["rm plan", "purge plan 3", "purge plan 3"] {
        run_as_admin(command).await?;
    }
    assert_error_contains(run_as_admin("cat --version 1 plan").await, "purged");
    assert_eq!(run_as_admin("cat --version 2 plan").await?, "public");
    Ok(())
}

#[tokio::test]
async fn peer_with_an_old_roster_does_not_shorten_the_retention_without_force() -> Result<()> {
    let fleet = Fleet::launch(BINARY, create_spec(5, 0)).await?;
    let (late_peer, others) = fleet.peers.split_last().context("the fleet has no peer")?;
    late_peer.kill()?;
    run_meshdrive(&others[0].data_directory, "settings --retention 365d").await?;
    others.iter().try_for_each(Peer::pause)?;
    late_peer.start()?;
    retry_until_ok(TIMEOUT, || run_meshdrive(&late_peer.data_directory, "settings")).await?;
    let resume_others = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        others.iter().try_for_each(Peer::resume)
    };
    let (result, resumed) =
        tokio::join!(run_meshdrive(&late_peer.data_directory, "settings --retention 90d"), resume_others);
    assert_error_contains(result, "--force");
    resumed
}

#[tokio::test]
async fn purge_covers_the_source_of_a_restore_whose_retry_still_gets_its_result() -> Result<()> {
    let fleet = Fleet::launch(BINARY, create_spec(4, 0)).await?;
    let admin = &fleet.peers[0];
    let first = admin.client.create("plan", "secret").with_timeout(TIMEOUT).await?;
    let second = admin.client.overwrite("plan", &first.etag, "public").with_timeout(TIMEOUT).await?;
    let restore_first = |base_etag: &str, query: &str| {
        let route = format!("/v1/restores/plan?version=1{query}");
        let call = admin.client.build_call::<serde_json::Value>(meshdrive_testbed::client::Method::POST, &route);
        call.with_base(base_etag).with_idempotency_key(base_etag).with_timeout(TIMEOUT)
    };
    let file_query = format!("&file_id={}", first.file_id);
    let copied = restore_first(&second.etag, &file_query).await?;
    let copied_etag = copied["etag"].as_str().context("the reply has no etag")?;
    let restored = restore_first(copied_etag, "").await?;
    for command in ["rm plan", "purge plan 4"] {
        run_meshdrive(&admin.data_directory, command).await?;
    }
    assert_error_contains(run_meshdrive(&admin.data_directory, "cat --version 1 plan").await, "purged");
    assert_eq!(run_meshdrive(&admin.data_directory, "cat --version 2 plan").await?, "public");
    assert_eq!(restore_first(&second.etag, &file_query).await?["etag"], copied["etag"]);
    assert_eq!(restore_first(copied_etag, "").await?["etag"], restored["etag"]);
    Ok(())
}

#[tokio::test]
async fn purge_refuses_the_newest_version_of_a_file_in_a_new_directory() -> Result<()> {
    let fleet = Fleet::launch(BINARY, create_spec(4, 0)).await?;
    let admin = &fleet.peers[0];
    // Such a version is an intent for about a second.
    for index in 0..5 {
        let path = format!("new-{index}/plan");
        admin.client.create(&path, "secret").with_timeout(TIMEOUT).await?;
        assert_error_contains(run_meshdrive(&admin.data_directory, &format!("purge {path} 1")).await, "newest");
    }
    Ok(())
}

#[tokio::test]
async fn peer_restarts_for_a_new_site_after_its_binary_was_replaced() -> Result<()> {
    let fleet = Fleet::launch(BINARY, create_spec(4, 1)).await?;
    let (laptop, directory) = (&fleet.peers[4], tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?);
    let binary = directory.path().join("meshdrive");
    std::fs::hard_link(BINARY, &binary)?;
    laptop.set_binary(&binary);
    laptop.restart()?;
    retry_until_ok(TIMEOUT, || laptop.client.get_status().into_future()).await?;
    std::fs::remove_file(&binary)?;
    std::fs::hard_link(BINARY, &binary)?;
    run_meshdrive(&fleet.peers[0].data_directory, "peer set laptop-0 --site site-1").await?;
    retry_until_ok(TIMEOUT, || async {
        let log = std::fs::read_to_string(&laptop.log_path)?;
        ensure!(log.split_once("restarting").is_some_and(|(_, rest)| rest.contains("started")), "{log}");
        Ok(())
    })
    .await
}

#[tokio::test]
async fn init_keeps_a_configuration_that_was_written_beside_generated_keys() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let (data_directory, config) = (directory.path().join("peer"), "cache_quota = '1TB'");
    run_meshdrive(&data_directory, "keygen").await?;
    std::fs::write(data_directory.join("config.toml"), config)?;
    let command = "init drive --member ops --name first --site hq --listen 127.0.0.1:7400";
    assert_error_contains(run_meshdrive(&data_directory, command).await, "config.toml already exists");
    assert_eq!(std::fs::read_to_string(data_directory.join("config.toml"))?, config);
    Ok(())
}
