//! Directories, listings and moves.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt};
use meshdrive_testbed::client::Method;
use meshdrive_testbed::{Client, Consistency};

use crate::support::*;

#[tokio::test]
async fn a_directory_is_created_listed_and_removed_only_when_empty() -> Result<()> {
    let (_fleet, client, _) = launch_small_fleet().await?;
    client.create_directory("top/empty").await?;
    let file = client.create("top/file", "abc").await?;
    let mut entries = client.list_directory("top").await?.items;
    entries.sort_by(|left, right| left.name.cmp(&right.name));
    let names: Vec<_> = entries.iter().map(|entry| (entry.name.as_str(), entry.kind.as_str())).collect();
    assert_eq!(names, [("empty", "directory"), ("file", "file")]);
    assert_eq!((entries[1].size, entries[1].version, entries[1].etag.as_ref()), (Some(3), Some(1), Some(&file.etag)));

    client.remove_directory("top/empty").await?;
    assert_problem(client.remove_directory("top").await, 409, "path_conflict");
    client.delete("top/file", &file.etag).await?;
    assert_eq!(client.list_directory("top").await?.items, []);
    client.remove_directory("top").await?;
    assert_problem(client.list_directory("top").await, 404, "not_found");

    let recreated = client.create("top/file", "new").await?;
    assert_eq!((recreated.version, recreated.file_id), (3, file.file_id));
    Ok(())
}

#[tokio::test]
async fn a_file_and_a_directory_cannot_share_a_path() -> Result<()> {
    let (_fleet, first, second) = launch_small_fleet().await?;
    first.create("directory/file", "x").await?;
    assert_problem(second.create("directory", "x").await, 409, "path_conflict");
    assert_problem(second.append("directory", "x").await, 409, "path_conflict");
    assert_problem(second.create("directory/file/child", "x").await, 409, "path_conflict");
    assert_problem(second.create_directory("directory/file").await, 409, "path_conflict");
    Ok(())
}

#[tokio::test]
async fn a_large_listing_is_paged_without_gaps_or_repeats() -> Result<()> {
    let (_fleet, client, _) = launch_small_fleet().await?;
    let names: BTreeSet<_> = (0..1100).map(|index| format!("file-{index}")).collect();
    let creates = futures::stream::iter(&names).map(|name| client.create(&format!("large/{name}"), "").into_future());
    creates.buffer_unordered(32).try_collect::<Vec<_>>().await?;
    assert!(client.list_directory("large").await?.next_cursor.is_some());
    let mut listed: Vec<_> =
        client.list_directory("large").collect_pages().await?.into_iter().map(|entry| entry.name).collect();
    listed.sort();
    assert_eq!(listed, Vec::from_iter(names));
    Ok(())
}

#[tokio::test]
async fn a_move_adds_a_version_at_the_target_and_a_tombstone_at_the_source() -> Result<()> {
    let (_fleet, writer, reader) = launch_small_fleet().await?;
    let (source, target) = (writer.create("a/source", "moved").await?, writer.create("b/target", "replaced").await?);
    let send_move = |from_etag, to_etag| writer.move_path("a/source", from_etag, "b/target", to_etag);
    assert_problem(send_move(&source.etag, None).await, 428, "precondition_required");
    assert_problem(send_move(&source.etag, Some(&source.etag)).await, 412, "stale_version");
    assert_problem(send_move(&target.etag, Some(&target.etag)).await, 412, "stale_version");
    for _ in 0..2 {
        let moved = send_move(&source.etag, Some(&target.etag)).with_idempotency_key("key").await?;
        assert_eq!((moved.path.as_str(), moved.version, &moved.file_id), ("b/target", 2, &target.file_id));
    }
    assert_eq!(reader.read("b/target").with_min_version(2).await?.bytes, "moved");
    assert_eq!(assert_problem(reader.read("a/source").await, 404, "not_found").version, Some(2));
    Ok(())
}

#[tokio::test]
async fn a_directory_moves_with_its_files_but_not_into_itself() -> Result<()> {
    let (_fleet, writer, reader) = launch_small_fleet().await?;
    let original = writer.create("old/deep/file", "moved").await?;
    let etag = writer.list_directory("").await?.items.remove(0).etag.context("a directory has an etag")?;
    let cycle = writer.move_path("old", &etag, "old/deep/inside", None).await.unwrap_err();
    assert!(matches!(cycle.get_code(), Some("path_conflict" | "invalid_request")), "{cycle}");

    assert_eq!(writer.move_path("old", &etag, "new", None).await?.path, "new");
    assert_eq!(read_latest(&reader, "new/deep/file").await?, "moved");
    assert_problem(reader.read("old/deep/file").with_consistency(Consistency::Latest).await, 404, "not_found");
    assert_ne!(reader.create("old/deep/file", "other").await?.file_id, original.file_id);
    assert_eq!(read_latest(&writer, "new/deep/file").await?, "moved");
    Ok(())
}

#[tokio::test]
async fn ranges_of_one_version_stay_on_their_file_across_a_restart() -> Result<()> {
    let (fleet, reader, writer) = launch_small_fleet().await?;
    writer.create("current/map", "AAAA").await?;
    writer.create("next/map", "BBBB").await?;
    let read_range =
        |range| reader.read("current/map").with_consistency(Consistency::Latest).with_version(1).with_range(range);
    assert_eq!(read_range(0..2).await?.bytes, "AA");
    for (from, to) in [("current", "previous"), ("next", "current")] {
        let directory = writer.create_directory(from).await?;
        writer.move_path(from, directory["etag"].as_str().context("the reply has no etag")?, to, None).await?;
    }
    fleet.peers[4].restart()?;
    fleet.peers[4].wait_until_ready().await?;
    assert_problem(read_range(2..4).await, 409, "path_conflict");
    Ok(())
}

#[tokio::test]
async fn exclusive_creation_of_an_existing_directory_is_refused() -> Result<()> {
    let (_fleet, first, second) = launch_small_fleet().await?;
    let create_exclusively =
        || first.create_directory("job").with_header("if-none-match", "*").with_idempotency_key("key");
    assert_eq!(create_exclusively().await?["etag"], create_exclusively().await?["etag"]);
    assert_problem(
        second.create_directory("job").with_header("if-none-match", "*").await,
        428,
        "precondition_required",
    );
    Ok(())
}

#[tokio::test]
async fn description_with_deleted_entries_is_never_below_its_min_version() -> Result<()> {
    let (_fleet, client, _) = launch_small_fleet().await?;
    client.delete("file", &client.create("file", "x").await?.etag).await?;
    let describe = |min_version| {
        let call = client.build_call::<serde_json::Value>(Method::GET, "/v1/info/file?deleted=true");
        call.with_min_version(min_version)
    };
    assert_eq!(describe(2).await?["deleted"], true);
    assert_problem(describe(3).with_timeout(SHORT_TIMEOUT).await, 503, "unavailable");
    Ok(())
}

#[tokio::test]
async fn retry_of_a_tree_request_changes_no_later_save() -> Result<()> {
    let (_fleet, ana, ben) = launch_small_fleet().await?;
    let delete_tree =
        |key| ana.build_call::<serde_json::Value>(Method::DELETE, "/v1/trees/job").with_idempotency_key(key);
    ana.create("job/old", "x").await?;
    let report = delete_tree("complete").await?;
    ben.create("job/new", "x").await?;
    assert_eq!(delete_tree("complete").await?, report);
    let restore = ana.build_call::<serde_json::Value>(Method::POST, "/v1/trees/job").with_idempotency_key("complete");
    assert_problem(restore.await, 400, "invalid_request");

    let lease = ben.acquire_lease("job/new", LONG_TIMEOUT).await?;
    assert_eq!(delete_tree("partial").await?["deleted_count"], 0);
    ben.release_lease("job/new", lease.lease_epoch).await?;
    ben.create("job/later", "x").await?;
    assert_eq!(delete_tree("partial").await?["deleted_count"], 1);
    assert_eq!(read_latest(&ben, "job/later").await?, "x");
    Ok(())
}

#[tokio::test]
async fn retry_of_an_incomplete_tree_request_is_refused_if_another_directory_has_the_path() -> Result<()> {
    let (_fleet, ana, ben) = launch_small_fleet().await?;
    let change_tree = |method, path: &str| {
        ana.build_call::<serde_json::Value>(method, &format!("/v1/trees/{path}")).with_idempotency_key("key")
    };
    for path in ["current/open", "next/plan", "job/old"] {
        ben.create(path, "x").await?;
    }
    ben.acquire_lease("current/open", LONG_TIMEOUT).await?;
    assert_eq!(change_tree(Method::DELETE, "current").await?["deleted_count"], 0);
    for (from, to) in [("current", "archive"), ("next", "current")] {
        let directory = ben.create_directory(from).await?;
        ben.move_path(from, directory["etag"].as_str().context("the reply has no etag")?, to, None).await?;
    }
    assert_problem(change_tree(Method::DELETE, "current").await, 409, "path_conflict");
    assert_eq!(read_latest(&ben, "current/plan").await?, "x");

    ben.build_call::<serde_json::Value>(Method::DELETE, "/v1/trees/job").await?;
    let lease = ben.acquire_lease("job", LONG_TIMEOUT).await?;
    assert_eq!(change_tree(Method::POST, "job").await?["restored_count"], 0);
    ben.release_lease("job", lease.lease_epoch).await?;
    ben.create("job/new", "x").await?;
    assert_problem(change_tree(Method::POST, "job").await, 400, "invalid_request");
    Ok(())
}

#[tokio::test]
async fn a_retry_of_a_tree_deletion_changes_only_what_its_first_call_planned() -> Result<()> {
    let (_fleet, ana, ben) = launch_small_fleet().await?;
    // The plan of the first call has two pages.
    let creations =
        (0..1010).map(|index| ana.create(&format!("job/old/{index}"), "").with_timeout(LONG_TIMEOUT).into_future());
    futures::stream::iter(creations).buffer_unordered(32).try_collect::<Vec<_>>().await?;
    ben.create("job/open", "a").await?;
    ben.create("results/survey", "survey").await?;
    let results = ben.create_directory("results").await?;
    let empty = ben.create_directory("empty").await?;
    let epoch = ben.acquire_lease("job/open", LONG_TIMEOUT * 10).await?.lease_epoch;
    let delete_tree = || {
        let call = ana.build_call::<serde_json::Value>(Method::DELETE, "/v1/trees/job");
        call.with_idempotency_key("key").with_timeout(LONG_TIMEOUT)
    };
    assert_eq!(delete_tree().await?["deleted_count"], 1011);
    ben.move_path("results", results["etag"].as_str().context("the reply has no etag")?, "job/results", None).await?;
    ben.move_path("empty", empty["etag"].as_str().context("the reply has no etag")?, "job/empty", None).await?;
    ben.release_lease("job/open", epoch).await?;

    let report = delete_tree().await?;
    assert_eq!((&report["deleted_count"], &report["changes"][0]["path"]), (&1.into(), &"job/open".into()), "{report}");
    assert_eq!(read_latest(&ben, "job/results/survey").await?, "survey");
    Ok(())
}

#[tokio::test]
async fn a_retry_completes_the_undeletion_of_a_moved_directory() -> Result<()> {
    let (_fleet, ana, ben) = launch_small_fleet().await?;
    ben.create("job/plan", "plan").await?;
    let directory = ben.create_directory("job").await?;
    ben.move_path("job", directory["etag"].as_str().context("the reply has no etag")?, "archive", None).await?;
    let restore_tree =
        || ana.build_call::<serde_json::Value>(Method::POST, "/v1/trees/job").with_idempotency_key("key");
    // The lease stops the first call, and the new directory is what a later interruption would leave.
    let epoch = ben.acquire_lease("job", LONG_TIMEOUT).await?.lease_epoch;
    assert_eq!(restore_tree().await?["restored_count"], 0);
    ben.release_lease("job", epoch).await?;
    ben.create("job/new", "new").await?;

    restore_tree().await?;
    assert_eq!([read_latest(&ben, "job/plan").await?, read_latest(&ben, "job/new").await?], ["plan", "new"]);

    // That call has refused to delete `new`, so it has stored no report.
    let directory = ben.create_directory("job").await?;
    ben.move_path("job", directory["etag"].as_str().context("the reply has no etag")?, "other", None).await?;
    assert_problem(restore_tree().await, 409, "path_conflict");
    Ok(())
}

/// Returns the sorted names in `path`, as a quorum has them.
async fn list_latest_names(client: &Client, path: &str) -> Result<Vec<String>> {
    let entries = client.list_directory(path).with_consistency(Consistency::Latest).await?.items;
    Ok(Vec::from_iter(BTreeSet::from_iter(entries.into_iter().map(|entry| entry.name))))
}

/// Returns the target of a request that restores `job` to the time of its new file `job/marker`.
async fn build_restore_target(client: &Client) -> Result<String> {
    let saved = client.build_call::<serde_json::Value>(Method::PUT, "/v1/files/job/marker").await?;
    let time_ns = saved["saved_ns"].as_i64().context("the reply has no saved_ns")?;
    let time = std::time::UNIX_EPOCH + std::time::Duration::from_nanos(time_ns.try_into()?);
    Ok(format!("/v1/trees/job?at={}", humantime::format_rfc3339_nanos(time)))
}

async fn move_directory(client: &Client, from: &str, to: &str) -> Result<()> {
    let directory = client.create_directory(from).await?;
    client.move_path(from, directory["etag"].as_str().context("the reply has no etag")?, to, None).await?;
    Ok(())
}

#[tokio::test]
async fn a_retry_of_a_tree_restore_undoes_no_later_deletion_or_move() -> Result<()> {
    let (_fleet, ana, ben) = launch_small_fleet().await?;
    let (draft, withdrawn) = (ben.create("job/draft", "1").await?, ben.create("job/withdrawn", "1").await?);
    let (leased, nested) = (ben.create("job/leased", "1").await?, ben.create("job/swapped/nested", "1").await?);
    ben.create("job/moved/plan", "1").await?;
    let target = build_restore_target(&ben).await?;
    let restore_tree = || ana.build_call::<serde_json::Value>(Method::POST, &target).with_idempotency_key("key");
    ben.delete("job/withdrawn", &withdrawn.etag).await?;
    ben.delete("job/leased", &leased.etag).await?;
    ben.delete("job/swapped/nested", &nested.etag).await?;
    let epoch = ben.acquire_lease("job/leased", LONG_TIMEOUT).await?.lease_epoch;
    assert_eq!(restore_tree().await?["restored_count"], 2);

    ben.move_path("job/draft", &draft.etag, "final", None).await?;
    ben.build_call::<serde_json::Value>(Method::DELETE, "/v1/trees/job/withdrawn").await?;
    move_directory(&ben, "job/moved", "archive").await?;
    move_directory(&ben, "job/swapped", "backup").await?;
    ben.create_directory("job/swapped").await?;
    ben.release_lease("job/leased", epoch).await?;
    let report = restore_tree().await?;
    assert_eq!(list_latest_names(&ben, "job").await?, ["leased", "marker", "swapped"], "{report}");
    assert!(list_latest_names(&ben, "job/swapped").await?.is_empty(), "{report}");
    assert_eq!((&report["restored_count"], &report["failed_count"]), (&1.into(), &5.into()), "{report}");
    Ok(())
}

#[tokio::test]
async fn a_retry_of_a_tree_restore_completes_the_directories_that_its_first_call_created() -> Result<()> {
    let (_fleet, ana, ben) = launch_small_fleet().await?;
    let paths = ["job/removed/deep/plan", "job/moved/deep/plan", "job/replaced/plan", "job/leased"];
    for path in paths {
        ben.create(path, "1").await?;
    }
    let target = build_restore_target(&ben).await?;
    let restore_tree = || ana.build_call::<serde_json::Value>(Method::POST, &target).with_idempotency_key("key");
    ben.append("job/leased", "2").await?;
    move_directory(&ben, "job/moved", "archive").await?;
    ben.build_call::<serde_json::Value>(Method::DELETE, &format!("/v1/trees/{}", paths[0])).await?;
    let mut epochs = Vec::new();
    for path in [paths[0], paths[3]] {
        epochs.push((path, ben.acquire_lease(path, LONG_TIMEOUT).await?.lease_epoch));
    }
    for path in ["job/removed", "job/replaced"] {
        ben.build_call::<serde_json::Value>(Method::DELETE, &format!("/v1/trees/{path}")).await?;
    }
    ben.create("job/replaced", "a file").await?;
    assert_ne!(restore_tree().await?["failed_count"], 0);

    for (path, epoch) in epochs {
        ben.release_lease(path, epoch).await?;
    }
    let report = restore_tree().await?;
    assert_eq!(report["failed_count"], 0, "{report}");
    for path in paths {
        assert_eq!(read_latest(&ben, path).await?, "1");
    }
    Ok(())
}

#[tokio::test]
async fn attribute_headers_of_a_file_set_are_the_defaults_of_its_parts() -> Result<()> {
    let (_fleet, client, _) = launch_small_fleet().await?;
    let body = concat!(
        r#"{"path": "a", "size": 0}"#,
        "\n",
        r#"{"path": "b", "size": 0, "attributes": {"mode": 448}}"#,
        "\n",
        r#"{"path": "c", "size": 0}"#,
        "\n"
    );
    let call = client.build_call::<serde_json::Value>(Method::POST, "/v1/file-sets");
    let reply = call.with_header("meshdrive-mode", "600").with_body(body).await?;
    assert_eq!([0, 1, 2].map(|index| reply["versions"][index]["mode"].clone()), [0o600, 0o700, 0o600]);
    Ok(())
}

#[tokio::test]
async fn changes_are_listed_after_a_file_has_taken_the_name_of_a_moved_directory() -> Result<()> {
    let (_fleet, client, _) = launch_small_fleet().await?;
    client.create("job/notes/first", "1").await?;
    move_directory(&client, "job/notes", "kept").await?;
    client.remove_directory("job").await?;
    client.create("new/notes", "2").await?;
    move_directory(&client, "new", "job").await?;
    let changes = client.build_call::<serde_json::Value>(Method::GET, "/v1/changes/").await?;
    let versions = changes["versions"].as_array().context("the reply has no versions")?;
    assert!(
        ["kept/first", "job/notes"].iter().all(|path| versions.iter().any(|version| version["path"] == *path)),
        "{changes}"
    );
    Ok(())
}
