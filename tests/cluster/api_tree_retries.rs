//! A tree request whose peer is paused, and that goes on after its retry has succeeded or its directory was replaced.

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_testbed::client::Method;
use meshdrive_testbed::{Client, Consistency, Fleet, retry_until_ok};
use serde_json::Value;

use crate::support::*;

/// Returns the fleet, the clients of two peers of one member, of which the first is peer 4, and that of a colleague.
async fn launch_two_peers() -> Result<(Fleet, [Client; 3])> {
    let mut spec = build_small_spec();
    spec.peers[4].member = spec.peers[0].member.clone();
    let fleet = Fleet::launch(BINARY, spec).await?;
    let clients = [4, 0, 5].map(|index| fleet.peers[index].client.clone());
    Ok((fleet, clients))
}

async fn change_tree(client: &Client, method: Method, target: &str, key: &str) -> Result<Value> {
    Ok(client.build_call::<Value>(method, target).with_idempotency_key(key).with_timeout(LONG_TIMEOUT).await?)
}

#[tokio::test]
async fn paused_restore_creates_nothing_after_its_retry() -> Result<()> {
    let (fleet, [laptop, desktop, colleague]) = launch_two_peers().await?;
    // The directories of each depth are a stage of the plan, so the first call is paused long before its end.
    let paths = (1..=30).map(|depth| format!("job/{}points", "d/".repeat(depth)));
    stream::iter(paths).then(|path| colleague.create(&path, "x").into_future()).try_collect::<Vec<_>>().await?;
    let target = format!("/v1/trees/job?at={}", humantime::format_rfc3339_nanos(std::time::SystemTime::now()));
    change_tree(&colleague, Method::DELETE, "/v1/trees/job", "first").await?;
    let list_job = || colleague.list_directory("job").with_consistency(Consistency::Latest).into_future();
    let retry_and_delete = async {
        while list_job().await.is_err() {}
        fleet.peers[4].pause()?;
        retry_until_ok(LONG_TIMEOUT, async || {
            let report = change_tree(&desktop, Method::POST, &target, "key").await?;
            ensure!(report["failed_count"] == 0, "{report}");
            Ok(())
        })
        .await?;
        assert_eq!(change_tree(&colleague, Method::DELETE, "/v1/trees/job", "second").await?["failed_count"], 0);
        fleet.peers[4].resume()
    };
    tokio::try_join!(change_tree(&laptop, Method::POST, &target, "key"), retry_and_delete)?;
    assert_problem(list_job().await, 404, "not_found");
    Ok(())
}

#[tokio::test]
async fn concurrent_first_calls_of_a_deletion_change_only_what_one_of_them_planned() -> Result<()> {
    let (fleet, [laptop, desktop, colleague]) = launch_two_peers().await?;
    // Each depth takes a round trip to list, so the first call is paused while it plans.
    let path = format!("job/{}points", "d/".repeat(60));
    colleague.create(&path, "old").await?;
    let next_path = path.replacen("job", "next", 1);
    colleague.create(&next_path, "new").await?;
    let start_time = std::time::Instant::now();
    laptop.build_call::<Value>(Method::DELETE, "/v1/trees/job?dry_run=true").with_timeout(LONG_TIMEOUT).await?;
    let delay = start_time.elapsed() / 4;
    let retry_and_replace = async {
        tokio::time::sleep(delay).await;
        fleet.peers[4].pause()?;
        change_tree(&desktop, Method::DELETE, "/v1/trees/job", "key").await?;
        let directory = colleague.create_directory("next").await?;
        colleague.move_path("next", directory["etag"].as_str().unwrap_or_default(), "job", None).await?;
        fleet.peers[4].resume()
    };
    // The first call may be refused.
    tokio::join!(change_tree(&laptop, Method::DELETE, "/v1/trees/job", "key"), retry_and_replace).1?;
    assert_eq!(read_latest(&colleague, &path).await?, "new");
    Ok(())
}

#[tokio::test]
async fn paused_webdav_deletion_deletes_no_part_of_a_directory_that_has_replaced_its_own() -> Result<()> {
    let (fleet, [laptop, _, colleague]) = launch_two_peers().await?;
    // Each depth takes a round trip to list, so the call is paused during its listing.
    let paths = Vec::from_iter((0..60).map(|depth| format!("{}points", "d/".repeat(depth))));
    for path in &paths {
        colleague.create(&format!("job/{path}"), "old").await?;
        colleague.create(&format!("next/{path}"), "new").await?;
    }
    let start_time = std::time::Instant::now();
    laptop.build_call::<Value>(Method::DELETE, "/v1/trees/job?dry_run=true").with_timeout(LONG_TIMEOUT).await?;
    let delay = start_time.elapsed() / 4;
    let replace_directory = async {
        tokio::time::sleep(delay).await;
        fleet.peers[4].pause()?;
        for (source, destination) in [("job", "previous"), ("next", "job")] {
            let directory = colleague.create_directory(source).await?;
            colleague.move_path(source, directory["etag"].as_str().unwrap_or_default(), destination, None).await?;
        }
        fleet.peers[4].resume()
    };
    // The deletion may be refused.
    tokio::join!(laptop.build_call::<Value>(Method::DELETE, "/dav/job").into_future(), replace_directory).1?;
    let mut kept_count = 0;
    for path in &paths {
        kept_count += usize::from(read_latest(&colleague, &format!("job/{path}")).await.is_ok());
    }
    assert!([0, paths.len()].contains(&kept_count), "{kept_count} of {} files are kept", paths.len());
    Ok(())
}
