//! Ranges, consistency, events and pins.

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt};
use meshdrive_testbed::client::Method;
use meshdrive_testbed::{Consistency, Peer, retry_until_ok};
use serde_json::Value;

use crate::support::*;

const CONSISTENCIES: [Consistency; 3] = [Consistency::Local, Consistency::Latest, Consistency::Offline];

#[tokio::test]
async fn a_range_gives_206_or_416() -> Result<()> {
    let (_fleet, writer, reader) = launch_small_fleet().await?;
    let bytes = generate_bytes(20_000);
    writer.create("file", bytes.clone()).await?;
    let read_range =
        |range| reader.read("file").with_min_version(1).with_header("range", format!("bytes={range}")).send_raw();
    let cases = [
        ("0-0", 0..1),
        ("4095-8192", 4095..8193),
        ("19000-", 19_000..20_000),
        ("-7", 19_993..20_000),
        ("19999-99999", 19_999..20_000),
    ];
    for (range, expected) in cases {
        let response = read_range(range).await?;
        assert_eq!(response.status(), 206, "{range}");
        assert_eq!(response.headers()["content-range"], format!("bytes {}-{}/20000", expected.start, expected.end - 1));
        assert_eq!(response.bytes().await?, bytes.slice(expected));
    }
    assert_eq!(read_range("20000-").await?.status(), 416);
    assert_eq!(reader.read_metadata("file").send_raw().await?.headers()["content-length"], "20000");
    Ok(())
}

#[tokio::test]
async fn min_version_waits_under_every_consistency_even_for_a_missing_path() -> Result<()> {
    let (_fleet, writer, reader) = launch_small_fleet().await?;
    for consistency in CONSISTENCIES {
        let path = format!("{consistency:?}/new/file");
        let read = |version| reader.read(&path).with_consistency(consistency).with_min_version(version);
        let waiting = tokio::spawn(read(2).with_timeout(LONG_TIMEOUT).into_future());
        assert_problem(read(1).with_timeout(SHORT_TIMEOUT).await, 503, "unavailable");
        writer.append(&path, "a").await?;
        writer.append(&path, "b").await?;
        assert_eq!(waiting.await??.bytes, "ab");
    }
    assert_eq!(assert_problem(reader.read("missing").await, 404, "not_found").version, None);
    Ok(())
}

#[tokio::test]
async fn local_reads_do_not_go_backward_across_an_old_or_empty_disk() -> Result<()> {
    let (fleet, ..) = launch_small_fleet().await?;
    for peer in [&fleet.peers[0], &fleet.peers[4]] {
        let path = &peer.spec.name;
        peer.client.append(path, "old").await?;
        peer.snapshot_disk()?;
        peer.start()?;
        fleet.wait_until_ready().await?;
        peer.client.append(path, " new").await?;
        assert_eq!(peer.client.read(path).await?.bytes, "old new");
        for lose_state in [Peer::restore_disk, Peer::wipe_disk] {
            lose_state(peer)?;
            peer.start()?;
            let first_answer = retry_until_ok(LONG_TIMEOUT, async || match peer.client.read(path).await {
                Err(error) if error.get_code() != Some("not_found") => Err(error),
                answer => Ok(answer),
            });
            assert_eq!(first_answer.await??.bytes, "old new");
            fleet.wait_until_ready().await?;
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_pinned_tree_reads_offline_after_a_restart() -> Result<()> {
    let (fleet, writer, laptop) = launch_small_fleet().await?;
    let bytes = generate_bytes(50_000);
    laptop.add_pin("future").await?;
    writer.create("future/deep/file", bytes.clone()).await?;
    let list_pins = async || anyhow::Ok(laptop.build_call::<Value>(Method::GET, "/v1/pins").await?["pins"].take());
    retry_until_ok(LONG_TIMEOUT, async || {
        let pin = list_pins().await?[0].take();
        ensure!(pin["path"] == "future" && pin["total_bytes"] == 50_000 && pin["local_bytes"] == 50_000, "{pin}");
        Ok(())
    })
    .await?;

    fleet.kill_all()?;
    fleet.peers[5].start()?;
    assert!(!retry_until_ok(LONG_TIMEOUT, || laptop.get_status()).await?.ready);
    assert_problem(laptop.read("future/deep/file").with_timeout(SHORT_TIMEOUT).await, 503, "catching_up");
    assert_eq!(laptop.read("future/deep/file").with_consistency(Consistency::Offline).await?.bytes, bytes);
    laptop.remove_pin("future").await?;
    assert_eq!(list_pins().await?, Value::Array(Vec::new()));
    Ok(())
}

#[tokio::test]
async fn a_file_that_cannot_be_fetched_is_unavailable_and_never_looks_deleted() -> Result<()> {
    let (fleet, writer, _) = launch_small_fleet().await?;
    let saved = writer.create("file", generate_bytes(2_000_000)).await?;
    let reader = &fleet.peers[5].client;
    reader.read_metadata("file").with_min_version(saved.version).await?;
    assert_eq!(reader.list_directory("").await?.items[0].version, Some(1));

    fleet.peers[..5].iter().try_for_each(Peer::kill)?;
    let entry = retry_until_ok(LONG_TIMEOUT, async || {
        let entry = reader.list_directory("").await?.items.pop().expect("the file stays listed");
        (entry.available == Some(false)).then_some(entry).context("the file is still listed as available")
    });
    assert_eq!(entry.await?.version, None);
    assert_problem(reader.read("file").with_timeout(SHORT_TIMEOUT).await, 503, "unavailable");
    Ok(())
}

#[tokio::test]
async fn events_announce_each_version_under_the_prefix() -> Result<()> {
    let (fleet, writer, laptop) = launch_small_fleet().await?;
    let streams = [laptop.watch_events("watched").await?, fleet.peers[1].client.watch_events("/watched").await?];
    let mut streams = streams.map(|stream| stream.try_filter(|event| std::future::ready(event.kind == "file")));
    let mut expect_event = async |saved: &meshdrive_testbed::client::Version| {
        for stream in &mut streams {
            let event = tokio::time::timeout(LONG_TIMEOUT, stream.try_next()).await??.context("the stream ended")?;
            assert_eq!((&event.path, &event.etag, event.deleted), (&saved.path, &saved.etag, saved.deleted));
        }
        anyhow::Ok(())
    };
    writer.create("elsewhere/file", "x").await?;
    let created = writer.create("watched/new/file", "x").await?;
    expect_event(&created).await?;
    expect_event(&writer.delete("watched/new/file", &created.etag).await?).await
}

#[tokio::test]
async fn events_follow_the_prefix_when_another_directory_takes_its_path() -> Result<()> {
    let (fleet, writer, laptop) = launch_small_fleet().await?;
    let entering = writer.create("new/watched/first", "x").await?;
    writer.create("top/watched/first", "x").await?;
    let mut streams = Vec::new();
    for client in [&laptop, &fleet.peers[1].client] {
        client.read("top/watched/first").with_consistency(Consistency::Latest).await?;
        let events = client.watch_events("top/watched/").await?;
        streams.push(events);
    }
    // An event of that file would end the streams, if it arrived after another directory has taken its path.
    let overwritten = writer.append("top/watched/first", "y").await?;
    for stream in &mut streams {
        let mut events = stream.try_filter(|event| std::future::ready(event.etag == overwritten.etag));
        tokio::time::timeout(LONG_TIMEOUT, events.try_next()).await??.context("the stream ended")?;
    }
    for (from, to) in [("top", "old"), ("new", "top")] {
        let directory = writer.list_directory("").await?.items.into_iter().find(|entry| entry.name == from);
        let etag = directory.and_then(|entry| entry.etag).context("the directory is not listed")?;
        writer.move_path(from, &etag, to, None).await?;
    }
    writer.create("old/watched/second", "x").await?;
    let saved = writer.create("top/watched/third", "x").await?;
    for stream in &mut streams {
        let mut read_event = async || {
            let event = tokio::time::timeout(LONG_TIMEOUT, stream.try_next()).await??.context("the stream ended")?;
            anyhow::Ok((event.path, event.etag))
        };
        let mut event = read_event().await?;
        // A peer that gets this version only after its directory has entered the prefix must report it, once.
        if event == ("top/watched/first".to_owned(), entering.etag.clone()) {
            event = read_event().await?;
        }
        assert_eq!(event, (saved.path.clone(), saved.etag.clone()));
    }
    Ok(())
}

#[tokio::test]
async fn a_long_history_is_paged_oldest_first() -> Result<()> {
    const VERSION_COUNT: u64 = 1100;
    let (_fleet, writer, reader) = launch_small_fleet().await?;
    let appends = futures::stream::iter(0..VERSION_COUNT)
        .map(|_| writer.append("log", "x").with_timeout(LONG_TIMEOUT).into_future());
    appends.buffer_unordered(32).try_collect::<Vec<_>>().await?;
    let get_history = || reader.get_history("log").with_consistency(Consistency::Latest);
    assert!(get_history().await?.next_cursor.is_some());
    assert!(get_history().collect_pages().await?.iter().map(|version| version.size).eq(1..=VERSION_COUNT));
    Ok(())
}

#[tokio::test]
async fn a_write_refuses_the_parameters_of_other_routes_and_changes_nothing() -> Result<()> {
    let (_fleet, writer, _) = launch_small_fleet().await?;
    let etag = writer.create("file", "text").await?.etag;
    assert_problem(writer.delete("file", &etag).with_query("dry_run", true).await, 400, "invalid_request");
    assert_problem(writer.overwrite("file", &etag, "X").with_query("offset", 1).await, 400, "invalid_request");
    assert_eq!(read_latest(&writer, "file").await?, "text");
    writer.delete("file", &etag).with_consistency(Consistency::Latest).await?;
    Ok(())
}

#[tokio::test]
async fn a_parameter_or_condition_that_would_be_ignored_is_refused() -> Result<()> {
    let (_fleet, writer, _) = launch_small_fleet().await?;
    let etag = writer.create("directory/file", "text").await?.etag;
    for name in ["version", "min_version"] {
        assert_problem(writer.list_directory("directory").with_query(name, 7).await, 400, "invalid_request");
    }
    assert_problem(writer.get_history("directory/file").with_version(1).await, 400, "invalid_request");
    assert_problem(writer.read("directory/file").with_query("offset", 1).await, 400, "invalid_request");
    let append =
        writer.append("directory/file", "X").with_header("If-Unmodified-Since", "Sat, 01 Jan 2000 00:00:00 GMT");
    assert_problem(append.await, 400, "invalid_request");
    let rename = writer.move_path("directory/file", &etag, "other", None).with_header("Meshdrive-Symlink", "true");
    assert_problem(rename.await, 400, "invalid_request");
    assert_eq!(read_latest(&writer, "directory/file").await?, "text");
    Ok(())
}
