//! What a client of the tree API can rely on: stored plans, exact counts, pages of changes, and deleted trees.

use std::collections::BTreeSet;

use anyhow::Result;
use meshdrive_testbed::Client;
use meshdrive_testbed::client::Method;
use serde_json::{Value, json};

use crate::support::*;

async fn call_api(client: &Client, method: Method, target: &str) -> Result<Value> {
    Ok(client.build_call::<Value>(method, target).with_timeout(LONG_TIMEOUT).await?)
}

fn select_fields<const COUNT: usize>(object: &Value, names: [&str; COUNT]) -> Value {
    json!(names.map(|name| &object[name]).to_vec())
}

#[tokio::test]
async fn restore_changes_only_the_versions_that_its_dry_run_has_stored() -> Result<()> {
    let (_fleet, ana, ben) = launch_small_fleet().await?;
    let mut etags = Vec::new();
    for path in ["job/a", "job/b", "job/c"] {
        etags.push(ana.create(path, "old").await?.etag);
    }
    let target = format!("/v1/trees/job?at={}", humantime::format_rfc3339_nanos(std::time::SystemTime::now()));
    ana.overwrite("job/a", &etags[0], "wrong").await?;
    let shown = ana.overwrite("job/b", &etags[1], "wrong").await?;
    let restore =
        |query: &str| ana.build_call::<Value>(Method::POST, &format!("{target}{query}")).with_idempotency_key("key");
    assert_problem(restore("&store_plan=true").await, 400, "invalid_request");
    assert_eq!(restore("&dry_run=true&store_plan=true").await?["restored_count"], 2);
    assert_eq!(read_latest(&ben, "job/a").await?, "wrong");

    ben.overwrite("job/b", &shown.etag, "new").await?;
    ben.overwrite("job/c", &etags[2], "new").await?;
    ben.create("job/d", "new").await?;
    assert_eq!(
        select_fields(&restore("").await?, ["restored_count", "deleted_count", "failed_count"]),
        json!([1, 0, 3])
    );
    for (path, expected) in [("job/a", "old"), ("job/b", "new"), ("job/c", "new"), ("job/d", "new")] {
        assert_eq!(read_latest(&ben, path).await?, expected, "{path}");
    }
    Ok(())
}

#[tokio::test]
async fn retry_of_a_deletion_counts_what_its_first_call_has_deleted() -> Result<()> {
    let (_fleet, ana, ben) = launch_small_fleet().await?;
    for path in ["job/a", "job/b", "job/inner/c"] {
        ana.create(path, "x").await?;
    }
    let delete = async || {
        let report = ana.build_call::<Value>(Method::DELETE, "/v1/trees/job").with_idempotency_key("key").await?;
        anyhow::Ok(select_fields(&report, ["earlier_deleted_count", "deleted_count", "failed_count", "unknown_count"]))
    };
    let lease = ben.acquire_lease("job/a", LONG_TIMEOUT).await?;
    assert_eq!(delete().await?, json!([0, 3, 2, 0]));
    ben.release_lease("job/a", lease.lease_epoch).await?;
    assert_eq!(delete().await?, json!([3, 2, 0, 0]));
    Ok(())
}

#[tokio::test]
async fn pages_of_changes_have_each_version_once_also_within_a_file_set() -> Result<()> {
    let (_fleet, ana, _) = launch_small_fleet().await?;
    ana.save_file_set(["job/a", "job/b", "job/c", "job/d"].map(|path| (path, None, b"x".to_vec()))).await?;
    for _ in 0..7 {
        ana.append("job/a", "x").await?;
    }
    let (mut versions, mut cursor) = (Vec::new(), Some(String::new()));
    while let Some(position) = cursor {
        let page = call_api(&ana, Method::GET, &format!("/v1/changes/job?limit=3&cursor={position}")).await?;
        versions.extend(page["versions"].as_array().into_iter().flatten().map(|version| version["etag"].to_string()));
        cursor = page["next_cursor"].as_str().map(str::to_owned);
    }
    assert_eq!((versions.len(), BTreeSet::from_iter(&versions).len()), (11, 11));
    assert_problem(ana.build_call::<Value>(Method::GET, "/v1/changes/job?cursor=7").await, 400, "invalid_request");
    Ok(())
}

#[tokio::test]
async fn time_before_the_deletion_of_a_tree_shows_all_its_entries() -> Result<()> {
    let (_fleet, ana, _) = launch_small_fleet().await?;
    let mut end_times = Vec::new();
    for paths in [&["job/a", "job/b"][..], &["job/c", "job/d", "job/inner/e"]] {
        for path in paths {
            ana.create(path, "x").await?;
        }
        call_api(&ana, Method::DELETE, "/v1/trees/job").await?;
        end_times.push(format!("?at={}", humantime::format_rfc3339_nanos(std::time::SystemTime::now())));
    }
    for (query, expected_count) in [(end_times[0].as_str(), 2), ("", 3)] {
        let start = call_api(&ana, Method::GET, &format!("/v1/deletions/job{query}")).await?;
        let listing =
            call_api(&ana, Method::GET, &format!("/v1/dirs/job?at={}", start["before"].as_str().unwrap())).await?;
        assert_eq!(listing["entries"].as_array().map(Vec::len), Some(expected_count), "{query}");
    }
    Ok(())
}

#[tokio::test]
async fn retry_of_a_restore_brings_back_no_directory_that_was_deleted_again() -> Result<()> {
    let (_fleet, ana, _) = launch_small_fleet().await?;
    ana.create("job/inner/plan", "x").await?;
    call_api(&ana, Method::DELETE, "/v1/trees/job").await?;
    let restore =
        || ana.build_call::<Value>(Method::POST, "/v1/restores/job/inner/plan?version=1").with_idempotency_key("key");
    let restored = restore().await?;
    call_api(&ana, Method::DELETE, "/v1/trees/job").await?;
    assert_eq!(restore().await?["etag"], restored["etag"]);
    assert_problem(
        ana.build_call::<Value>(Method::POST, "/v1/restores/job/inner/plan?version=9").await,
        404,
        "not_found",
    );
    assert_problem(ana.build_call::<Value>(Method::GET, "/v1/info/job?consistency=latest").await, 404, "not_found");
    Ok(())
}
