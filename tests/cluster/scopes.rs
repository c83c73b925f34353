//! Nothing outside a home waits for it, and a cut-off home waits for nothing outside.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use futures::stream::BoxStream;
use meshdrive_testbed::client::{Method, Version};
use meshdrive_testbed::fleet::{HOME, PeerKind};
use meshdrive_testbed::{Client, ClientError, Consistency, Fleet, FleetSpec, Peer, retry_until_ok};
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::support::{BINARY, LONG_TIMEOUT, SHORT_TIMEOUT, assert_problem, wait_for_problem};

/// The `timeout_ms` of a call that must fail without waiting for it.
const UNREACHED_TIMEOUT: Duration = Duration::from_secs(3600);

type Events = BoxStream<'static, Result<Version, ClientError>>;

/// Waits until writes below `directory` are refused because its servers are unreachable.
async fn wait_until_cut_off(client: &Client, directory: &str) -> Result<()> {
    retry_until_ok(LONG_TIMEOUT, async || {
        let reply = client.read(&format!("{directory}/absent")).with_consistency(Consistency::Latest);
        let error = reply.with_timeout(SHORT_TIMEOUT).await.err().context("the file exists")?;
        ensure!(error.get_code() == Some("unavailable"), "{error}");
        let error = client.create(&format!("{directory}/refused"), "x").with_timeout(SHORT_TIMEOUT).await.err();
        ensure!(error.as_ref().is_some_and(|error| error.to_string().contains("unreachable")), "{error:?}");
        Ok(())
    })
    .await
}

async fn assert_calls_fail_at_once(client: &Client, directory: &str) -> Result<()> {
    wait_until_cut_off(client, directory).await?;
    let path = &format!("{directory}/refused");
    let calls = async {
        assert_problem(client.create(path, "x").with_timeout(UNREACHED_TIMEOUT).await, 503, "unavailable");
        assert_problem(client.create_directory(path).with_timeout(UNREACHED_TIMEOUT).await, 503, "unavailable");
        assert_problem(
            client.acquire_lease(path, LONG_TIMEOUT).with_timeout(UNREACHED_TIMEOUT).await,
            503,
            "unavailable",
        );
        let listing = client.list_directory(directory).with_consistency(Consistency::Latest);
        assert_eq!(
            listing
                .with_timeout(UNREACHED_TIMEOUT)
                .await
                .expect_err("no quorum answers")
                .as_problem()
                .map(|it| it.status),
            Some(503)
        );
    };
    Ok(timeout(LONG_TIMEOUT, calls).await?)
}

async fn wait_for_event(events: &mut Events, path: &str) -> Result<()> {
    while timeout(LONG_TIMEOUT, events.next()).await?.context("the stream has ended")??.path != path {}
    Ok(())
}

/// Waits until the volumes in which `client` can save are `expected`.
async fn wait_for_available_volumes(client: &Client, expected: &[&str]) -> Result<()> {
    retry_until_ok(LONG_TIMEOUT, async || {
        let volumes = client.get_status().await?.extra["volumes"].take();
        let available = volumes.as_array().into_iter().flatten().filter(|volume| volume["available"] == true);
        ensure!(available.map(|volume| &volume["path"]).eq(expected), "{volumes}");
        Ok(())
    })
    .await
}

async fn move_path(client: &Client, from: &str, to: &str) -> Result<Version, ClientError> {
    let (parent, name) = from.rsplit_once('/').unwrap_or(("", from));
    let entries = client.list_directory(parent).with_consistency(Consistency::Latest).collect_pages().await?;
    let etag = entries.into_iter().find(|entry| entry.name == name).and_then(|entry| entry.etag);
    client
        .move_path(from, &etag.expect("the source exists"), to, None)
        .with_idempotency_key(format!("{from} {to}"))
        .await
}

/// Saves, locks, moves and removes below `top`, each with one attempt, and expects events on `reader`.
async fn run_operations(writer: &Client, reader: &Client, top: &str) -> Result<()> {
    let (scope_directory, _) = top.split_once('/').context("`top` has two names")?;
    let mut streams = [reader.watch_events(&format!("{scope_directory}/")).await?, reader.watch_events("").await?];
    let first = writer.create(&format!("{top}/archive/index"), "index").await?;
    for events in &mut streams {
        wait_for_event(events, &first.path).await?;
    }
    let lease = writer.acquire_lease(&first.path, LONG_TIMEOUT).await?;
    writer.release_lease(&first.path, lease.lease_epoch).await?;
    // From the fifth directory of one name on, each keyed write also commits to an internal log.
    for index in 0..6 {
        writer.create(&format!("{top}/today/draft"), "text").with_idempotency_key(index).await?;
        move_path(writer, &format!("{top}/today"), &format!("{top}/archive/day-{index}")).await?;
    }
    assert_eq!(
        reader.read(&format!("{top}/archive/day-5/draft")).with_consistency(Consistency::Latest).await?.bytes,
        "text"
    );
    assert_eq!(reader.get_history(&first.path).collect_pages().await?.len(), 1);
    let route = format!("/v1/trees/{top}/archive");
    let report = writer.build_call::<Value>(Method::DELETE, &route).with_idempotency_key(top).await?;
    ensure!((&report["deleted_count"], &report["failed_count"]) == (&json!(14), &json!(0)), "{report}");
    Ok(())
}

async fn wait_for_pin(client: &Client, path: &str, is_expected: impl Fn(&Value) -> bool) -> Result<()> {
    retry_until_ok(LONG_TIMEOUT, async || {
        let reply = client.build_call::<Value>(Method::GET, "/v1/pins").await?;
        let mut pins = reply["pins"].as_array().into_iter().flatten();
        ensure!(pins.any(|pin| pin["path"] == path && is_expected(pin)), "{reply}");
        Ok(())
    })
    .await
}

/// A catalog refuses queries while it is being built.
async fn query_catalog(client: &Client, route: &str) -> Result<Value> {
    retry_until_ok(LONG_TIMEOUT, || client.build_call::<Value>(Method::GET, route).into_future()).await
}

fn restart_peers(peers: &[&Peer]) -> Result<()> {
    peers.iter().try_for_each(|peer| peer.kill())?;
    peers.iter().try_for_each(|peer| peer.start())
}

#[tokio::test(flavor = "multi_thread")]
async fn other_paths_work_while_a_third_of_the_homes_is_cut_off() -> Result<()> {
    let mut spec = FleetSpec::for_home(6);
    // Half of the site's servers become a second site, which stays connected.
    let mut depot = spec.sites[3].clone();
    depot.name = "depot".to_owned();
    spec.peers[8..11].iter_mut().for_each(|peer| peer.site.clone_from(&depot.name));
    spec.sites.push(depot);
    let fleet = Fleet::launch(BINARY, spec).await?;
    let names = Vec::from_iter((0..9).map(|index| format!("crew-{index}")));
    let (server, laptop) = (&fleet.peers[2], &fleet.peers[11]);
    for (index, name) in names.iter().enumerate() {
        fleet.create_volume(name, Some(if index < 3 { HOME } else { "depot" })).await?;
        laptop.client.create(&format!("{name}/plan"), "plan").await?;
    }
    laptop.client.create("office/memo", "memo").await?;
    laptop.client.add_pin("").await?;
    wait_for_pin(&laptop.client, "", |pin| pin["complete"] == true && pin["local_bytes"] == 40).await?;

    fleet.pause_sites(|site| site == HOME)?;
    assert_calls_fail_at_once(&laptop.client, "crew-0").await?;
    assert_eq!(laptop.client.read("crew-0/plan").await?.bytes, "plan");
    restart_peers(&[server, laptop])?;
    let available = Vec::from_iter(names[3..].iter().map(String::as_str));
    for peer in [server, laptop] {
        peer.wait_until_ready().await?;
        wait_for_available_volumes(&peer.client, &available).await?;
        wait_for_problem(&peer.client, "home_unavailable", "crew-2").await?;
        assert_eq!(peer.client.list_directory("").collect_pages().await?.len(), names.len() + 1);
        wait_until_cut_off(&peer.client, "crew-1").await?;
        let read = peer.client.read("crew-1/plan").with_timeout(UNREACHED_TIMEOUT).into_future();
        assert_problem(timeout(LONG_TIMEOUT, read).await?, 503, "catching_up");
    }
    run_operations(&laptop.client, &server.client, "office/laptop").await?;
    run_operations(&server.client, &laptop.client, "office/server").await?;
    run_operations(&laptop.client, &server.client, "crew-8/laptop").await?;

    let omitted = json!(names[..3]);
    let usage = query_catalog(&laptop.client, "/v1/usage/").await?;
    assert_eq!((&usage["file_count"], &usage["omitted_volumes"]), (&json!(7), &omitted), "{usage}");
    let matches = query_catalog(&server.client, "/v1/trees/?pattern=plan&walk=false").await?;
    assert_eq!((matches["entries"].as_array().map(Vec::len), &matches["omitted_volumes"]), (Some(6), &omitted));
    for route in ["/v1/changes/?walk=false", "/v1/conflicts/"] {
        assert_eq!(query_catalog(&laptop.client, route).await?["omitted_volumes"], omitted);
    }
    assert_eq!(query_catalog(&laptop.client, "/v1/usage/office").await?.get("omitted_volumes"), None);

    // The pin keeps what it has of the cut-off homes, and follows the other paths.
    server.client.create("office/later", "later").await?;
    let has_later_file = |pin: &Value| pin["local_bytes"] == 45 && pin["total_bytes"] == 45;
    wait_for_pin(&laptop.client, "", |pin| has_later_file(pin) && pin["problem"]["code"] == "pin_home_unavailable")
        .await?;
    assert_eq!(laptop.client.read("crew-1/plan").with_consistency(Consistency::Offline).await?.bytes, "plan");

    // A stream that has had no events of a home ends when that returns, unless its prefix excludes the home.
    for (peer, events) in
        [(server, server.client.watch_events("").await?), (laptop, laptop.client.watch_events("").await?)]
    {
        let mut office_events = peer.client.watch_events("off").await?;
        fleet.pause_sites(|_| false)?;
        timeout(LONG_TIMEOUT, events.count()).await?;
        let saved = fleet.peers[0].client.create(&format!("office/{}.txt", peer.spec.name), "").await?;
        wait_for_event(&mut office_events, &saved.path).await?;
    }
    wait_for_pin(&laptop.client, "", |pin| has_later_file(pin) && pin["complete"] == true).await?;
    retry_until_ok(LONG_TIMEOUT, async || {
        let usage = query_catalog(&laptop.client, "/v1/usage/").await?;
        ensure!(usage["current_bytes"] == 45 && usage.get("omitted_volumes").is_none(), "{usage}");
        Ok(())
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn cut_off_home_works_with_two_of_five_servers_down_and_after_restarts() -> Result<()> {
    let fleet = Fleet::launch_with_home(BINARY, FleetSpec::for_home(5)).await?;
    let (servers, laptops) =
        (fleet.list_site_peers(HOME, PeerKind::Server), fleet.list_site_peers(HOME, PeerKind::Laptop));
    let [writer, reader] = [0, 1].map(|index| &laptops[index].client);
    writer.create("office/memo", "memo").await?;
    writer.create("camp/pinned/first", "first").await?;
    for client in [writer, reader] {
        retry_until_ok(LONG_TIMEOUT, || client.read("office/memo").into_future()).await?;
    }

    fleet.pause_sites(|site| site != HOME)?;
    assert_calls_fail_at_once(writer, "office").await?;
    assert_eq!(writer.list_directory("").collect_pages().await?.len(), 2);
    run_operations(writer, reader, "camp/outage").await?;
    let usage = query_catalog(reader, "/v1/usage/camp").await?;
    assert_eq!((&usage["file_count"], &usage["current_bytes"]), (&json!(1), &json!(5)), "{usage}");

    servers[3..].iter().try_for_each(|server| server.kill())?;
    laptops[1].kill()?;
    laptops[1].wipe_disk()?;
    laptops[1].start()?;
    restart_peers(&laptops[..1])?;
    for client in [writer, reader] {
        wait_for_available_volumes(client, &[HOME]).await?;
        assert!(!client.get_status().await?.ready);
        assert_calls_fail_at_once(client, "office").await?;
        assert_eq!(client.list_directory("").with_consistency(Consistency::Offline).collect_pages().await?.len(), 2);
    }
    run_operations(writer, reader, "camp/restart").await?;
    reader.add_pin("camp/pinned").await?;
    wait_for_pin(reader, "camp/pinned", |pin| pin["complete"] == true && pin["local_bytes"] == 5).await
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_crosses_the_boundary_of_a_volume() -> Result<()> {
    let fleet = Fleet::launch(BINARY, crate::support::build_small_spec()).await?;
    let client = &fleet.peers[4].client;
    for name in ["first", "second"] {
        fleet.create_volume(name, None).await?;
    }
    let mut saved_ns = 0;
    for path in ["first/a/file", "first/top", "plain/file"] {
        saved_ns =
            client.build_call::<Value>(Method::PUT, &format!("/v1/files/{path}")).with_body("x").await?["saved_ns"]
                .as_i64()
                .context("no saved_ns")?;
    }
    for (from, to) in [("first/a/file", "second/new/file"), ("first/a", "a"), ("plain", "FIRST/plain")] {
        let problem = assert_problem(move_path(client, from, to).await, 400, "invalid_request");
        assert_eq!(problem.body["crosses_volumes"], true, "{from} to {to}");
    }
    let parts = ["first/part", "plain/part"].map(|path| (path, None, b"x".to_vec()));
    assert_eq!(assert_problem(client.save_file_set(parts).await, 400, "invalid_request").body["crosses_volumes"], true);
    assert!(client.list_directory("second").collect_pages().await?.is_empty());

    assert_problem(move_path(client, "first", "renamed").await, 400, "invalid_request");
    assert_problem(client.remove_directory("second").await, 400, "invalid_request");
    assert_problem(client.acquire_lease("second", LONG_TIMEOUT).await, 400, "invalid_request");
    assert_problem(client.build_call::<Value>(Method::DELETE, "/v1/trees/first").await, 400, "invalid_request");
    client.create_directory("first").await?;
    run_operations(client, &fleet.peers[5].client, "second/work").await?;

    // A restore of a volume or of the drive marks the subdirectories in place of their root.
    let time = jiff::Timestamp::from_nanosecond(saved_ns.into())?;
    for route in ["/v1/trees/first", "/v1/trees/"] {
        for path in ["first/later", "first/a/later"] {
            client.create(path, "x").await?;
        }
        let report = client.build_call::<Value>(Method::POST, route).with_query("at", time).await?;
        ensure!(report["failed_count"] == 0, "{report}");
        assert_eq!(client.list_directory("first").collect_pages().await?.len(), 2);
        assert_eq!(client.list_directory("first/a").collect_pages().await?.len(), 1);
    }
    Ok(())
}
