//! Writes, paths and idempotent retries.

use std::collections::HashSet;

use anyhow::Result;
use meshdrive_testbed::client::{Method, Version};
use meshdrive_testbed::{Consistency, retry_until_ok};

use crate::support::*;

#[tokio::test]
async fn each_kind_of_write_adds_one_version() -> Result<()> {
    let (_fleet, writer, reader) = launch_small_fleet().await?;
    let path = "a/b/c.las";
    let created = writer.create(path, "abc").await?;
    let overwritten = writer.overwrite(path, &created.etag, "abc").await?;
    let appended = writer.append(path, "def").with_base(&overwritten.etag).await?;
    let patched = writer.patch(path, &appended.etag, 5, "XYZ").await?;
    let deleted = writer.delete(path, &patched.etag).await?;
    let tombstone = assert_problem(reader.read(path).with_min_version(5).await, 404, "not_found");
    assert_eq!(tombstone.version, Some(5));
    let recreated = writer.create(path, "").await?;

    let saved = [created, overwritten, appended, patched, deleted, recreated];
    let contents = [Some("abc"), Some("abc"), Some("abcdef"), Some("abcdeXYZ"), None, Some("")];
    for ((version, content), number) in saved.iter().zip(contents).zip(1..) {
        assert_eq!((version.version, version.lease_epoch, version.key_version), (number, number, 1));
        assert_eq!(
            (version.path.as_str(), version.member.as_str(), &version.file_id),
            (path, "user-0", &saved[0].file_id)
        );
        assert_eq!((version.deleted, version.size), (content.is_none(), content.map_or(0, str::len) as u64));
        if let Some(content) = content {
            let file = reader.read(path).with_version(number).with_consistency(Consistency::Latest).await?;
            assert_eq!(
                (file.version, &file.etag, file.key_version, file.bytes),
                (number, &version.etag, 1, content.into())
            );
        }
    }
    assert_eq!(saved.iter().map(|version| &version.etag).collect::<HashSet<_>>().len(), saved.len());
    let history = reader.get_history(path).with_consistency(Consistency::Latest).collect_pages().await?;
    assert_eq!(history.len(), saved.len());
    for (listed, saved) in history.into_iter().zip(saved) {
        // A reply names the first receipts, and a history every server that was sent the content.
        assert!(saved.replicas.iter().all(|replica| listed.replicas.contains(replica)), "{listed:?} {saved:?}");
        assert_eq!((saved.replicas.len() < 3, listed.replicas.is_empty()), (saved.size == 0, saved.size == 0));
        assert_eq!(Version { replicas: saved.replicas.clone(), ..listed }, saved);
    }
    Ok(())
}

#[tokio::test]
async fn a_success_names_three_replicas_besides_the_writer() -> Result<()> {
    let (fleet, ..) = launch_small_fleet().await?;
    let mut replicas = fleet.peers[0].client.create("file", generate_bytes(50_000)).await?.replicas;
    replicas.sort();
    assert_eq!(replicas, ["server-1", "server-2", "server-3"]);

    fleet.peers[1].kill()?;
    assert_problem(
        fleet.peers[0].client.create("other", "bytes").with_timeout(SHORT_TIMEOUT).await,
        503,
        "unavailable",
    );
    fleet.peers[1].start()?;
    fleet.wait_until_ready().await?;
    assert_problem(read_latest(&fleet.peers[1].client, "other").await, 404, "not_found");
    Ok(())
}

#[tokio::test]
async fn a_write_with_a_stale_or_missing_base_is_refused() -> Result<()> {
    let (_fleet, first, second) = launch_small_fleet().await?;
    let stale = first.create("file", "old").await?.etag;
    let current = first.overwrite("file", &stale, "new").await?.etag;
    let stale_writes = [
        second.overwrite("file", &stale, "x"),
        second.append("file", "x").with_base(&stale),
        second.patch("file", &stale, 0, "x"),
        second.delete("file", &stale),
    ];
    for write in stale_writes {
        assert_problem(write.await, 412, "stale_version");
    }
    for (method, query) in [(Method::PUT, ""), (Method::PATCH, "?offset=0"), (Method::DELETE, "")] {
        let write = second.build_call::<Version>(method, &format!("/v1/files/file{query}")).with_body("x");
        assert_problem(write.await, 428, "precondition_required");
    }
    assert_problem(second.patch("file", &current, 4, "x").await, 400, "invalid_request");
    assert_eq!(second.patch("file", &current, 3, "er").await?.version, 3);
    assert_eq!(read_latest(&first, "file").await?, "newer");
    Ok(())
}

#[tokio::test]
async fn an_etag_of_another_file_or_of_a_deleted_version_is_stale() -> Result<()> {
    let (_fleet, client, _) = launch_small_fleet().await?;
    let (first, second) = (client.create("first", "x").await?, client.create("second", "x").await?);
    assert_problem(client.overwrite("first", &second.etag, "y").await, 412, "stale_version");
    client.delete("first", &first.etag).await?;
    assert_problem(client.overwrite("first", &first.etag, "y").await, 412, "stale_version");
    Ok(())
}

#[tokio::test]
async fn a_retry_through_any_peer_of_the_member_returns_the_first_result() -> Result<()> {
    let (fleet, other_member, _) = launch_small_fleet().await?;
    let append = |index: usize| fleet.peers[index].client.append("log", "once ").with_idempotency_key("key");
    let first = append(0).await?;
    let created = fleet.peers[0].client.create("deleted", "x").await?;
    let delete = |index: usize| fleet.peers[index].client.delete("deleted", &created.etag).with_idempotency_key("key");
    let deletion = delete(0).await?;
    other_member.append("log", "other").with_idempotency_key("key").await?;
    fleet.kill_all()?;
    fleet.start_all().await?;
    for index in [0, 1] {
        assert_eq!(append(index).await?, first);
        assert_eq!(delete(index).await?, deletion);
    }
    assert_eq!(read_latest(&other_member, "log").await?, "once other");
    Ok(())
}

#[tokio::test]
async fn a_write_without_a_quorum_fails_and_its_retry_applies_once() -> Result<()> {
    let (fleet, client, _) = launch_small_fleet().await?;
    client.create("log", "a").await?;
    fleet.peers[1..3].iter().try_for_each(|peer| peer.pause())?;
    let append = || client.append("log", "b").with_idempotency_key("key");
    let error = append().with_timeout(SHORT_TIMEOUT).await.unwrap_err();
    assert!(matches!(error.get_code(), Some("unavailable" | "outcome_unknown")), "{error}");
    fleet.peers[1..3].iter().try_for_each(|peer| peer.resume())?;
    assert_eq!(retry_until_ok(LONG_TIMEOUT, append).await?.version, 2);
    assert_eq!(read_latest(&client, "log").await?, "ab");
    Ok(())
}

#[tokio::test]
async fn paths_keep_their_spelling_and_compare_after_normalization_and_case_folding() -> Result<()> {
    let (_fleet, writer, reader) = launch_small_fleet().await?;
    let (spelling, equivalent) = ("Caf\u{e9}/Plan #1 +50%?.DWG", "CAFE\u{301}/plan #1 +50%?.dwg");
    assert_eq!(writer.create(spelling, "plan").await?.path, spelling);
    assert_eq!(read_latest(&reader, equivalent).await?, "plan");
    assert_problem(reader.create(equivalent, "x").await, 428, "precondition_required");
    assert_eq!(reader.list_directory("caf\u{e9}").await?.items[0].name, "Plan #1 +50%?.DWG");
    Ok(())
}

#[tokio::test]
async fn invalid_paths_and_parameters_are_refused() -> Result<()> {
    let (fleet, client, _) = launch_small_fleet().await?;
    let longest_name = "n".repeat(255);
    let longest_path = format!("{}/{}/x", [longest_name.as_str(); 15].join("/"), &longest_name[1..]);
    assert_eq!(client.create(&longest_path, "x").await?.path.len(), 4096);

    let too_long = [format!("{longest_name}n"), format!("{longest_path}x")];
    let paths = ["%FF", "a//b", "a/./b", "a/../b", "%2E%2E/b", "a%2Fb", "a%2fb", "a%00b", &too_long[0], &too_long[1]];
    let queries = ["a?timeout_ms=soon", "a?consistency=strong", "a?version=-1", "a?min_version=x", "a?minVersion=1"];
    for (method, target) in paths.map(|path| ("PUT", path)).into_iter().chain(queries.map(|query| ("GET", query))) {
        let response = send_raw_request(&fleet.peers[4], method, &format!("/v1/files/{target}")).await?;
        let expected_parts = ["HTTP/1.1 400", "application/problem+json", "\"invalid_request\""];
        assert!(expected_parts.iter().all(|part| response.contains(part)), "{target}: {response}");
    }
    assert_eq!(client.list_directory("").await?.items.len(), 1);
    Ok(())
}

#[tokio::test]
async fn file_id_without_a_version_is_refused_also_with_deleted_entries() -> Result<()> {
    let (_fleet, writer, _) = launch_small_fleet().await?;
    writer.create("first", "1").await?;
    let file_id = writer.create("second", "2").await?.file_id;
    let target = format!("/v1/info/first?deleted=true&file_id={file_id}");
    assert_problem(writer.build_call::<serde_json::Value>(Method::GET, &target).await, 400, "invalid_request");
    Ok(())
}
