//! A WebDAV lock is the file's lease.

use std::time::{Duration, Instant};

use crate::drive::{LOCK_BODY, TEST_TIMEOUT, TestDrive};

async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    let start = Instant::now();
    while !condition().await {
        assert!(start.elapsed() < TEST_TIMEOUT, "the condition is still false after {TEST_TIMEOUT:?}");
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}

#[tokio::test]
async fn lock_excludes_other_writers_until_it_is_released_or_expires() {
    let drive = TestDrive::start_fleet().await;
    let editor = drive.create_client("editor");
    let token = editor.expect_status(201, "LOCK plan", &[], LOCK_BODY).await.lock_token;
    // An append that was first proposed on an older head may end as `outcome_unknown`.
    drive.get_colleague().read_metadata("plan").with_min_version(1).await.unwrap();
    assert_eq!(drive.get_colleague().append("plan", "x").await.unwrap_err().get_code(), Some("lease_held"));
    editor.expect_status(423, "PUT PLAN", &[], "without the token").await;
    let condition = format!("</dav/plan> ({token})");
    editor.expect_status(204, "PUT plan", &[("if", &condition)], "1").await;
    editor.expect_status(201, "PUT plan.tmp", &[], "2").await;
    editor.expect_status(204, "MOVE plan.tmp", &[("destination", "/dav/plan"), ("if", &condition)], "").await;
    editor.expect_status(204, "UNLOCK plan", &[("lock-token", &token)], "").await;
    editor.expect_status(412, "PUT plan", &[("if", &condition)], "after the release").await;
    drive.append_as_colleague("plan", "3").await;

    editor.expect_status(200, "LOCK plan", &[("timeout", "Second-1")], LOCK_BODY).await;
    wait_until(async || drive.get_colleague().append("plan", "4").await.is_ok()).await;
    assert_eq!(drive.read_latest("plan").await, Some((5, "234".into())));
}

#[tokio::test]
async fn lease_of_a_colleague_refuses_writes_and_names_its_holder() {
    let drive = TestDrive::start_fleet().await;
    let editor = drive.create_client("editor");
    drive.append_as_colleague("plan", "1").await;
    drive.get_colleague().acquire_lease("plan", 2 * TEST_TIMEOUT).await.unwrap();
    for (request_line, body) in [("LOCK plan", LOCK_BODY), ("PUT plan", "2"), ("DELETE plan", "")] {
        assert!(editor.expect_status(423, request_line, &[], body).await.text.contains("server-1"));
    }
    let query = "<propfind xmlns='DAV:'><prop><lockdiscovery/></prop></propfind>";
    assert!(editor.expect_status(207, "PROPFIND plan", &[], query).await.text.contains("ops on server-1"));
}

#[tokio::test]
async fn lock_holder_that_was_paused_cannot_overwrite_a_takeover() {
    let drive = TestDrive::start_fleet().await;
    let editor = drive.create_client("editor");
    drive.append_as_colleague("plan", "1").await;
    let condition = format!("({})", editor.expect_status(200, "LOCK plan", &[], LOCK_BODY).await.lock_token);
    drive.get_laptop().pause().unwrap();
    wait_until(async || drive.get_colleague().append("plan", "2").await.is_ok()).await;
    drive.get_laptop().resume().unwrap();
    // The save is refused for its lease until the peer has acquired a new one, and then for its base version.
    wait_until(async || {
        let reply = editor.send_request("PUT plan", &[("if", &condition)], "late").await;
        assert!(reply.status >= 400);
        reply.text.contains("stale_version")
    })
    .await;
    assert_eq!(drive.read_latest("plan").await, Some((2, "12".into())));
}

#[tokio::test]
async fn deletion_of_a_tree_spares_a_file_that_is_locked_meanwhile() {
    let drive = TestDrive::start_fleet().await;
    let (explorer, editor) = (drive.create_client("explorer"), drive.create_client("editor"));
    let paths = Vec::from_iter((0..100).map(|index| format!("old/{index}/levels")));
    futures::future::join_all(paths.iter().map(|path| drive.append_as_colleague(path, "1"))).await;
    let lock_files = async {
        let mut locked_paths = Vec::new();
        for path in &paths {
            if editor.send_request(&format!("LOCK {path}"), &[], LOCK_BODY).await.status == 200 {
                locked_paths.push(path);
            }
        }
        locked_paths
    };
    let (_, locked_paths) = tokio::join!(biased; explorer.send_request("DELETE old", &[], ""), lock_files);
    for path in locked_paths {
        assert!(drive.read_latest(path).await.is_some(), "{path}");
    }
}

#[tokio::test]
async fn lease_of_a_shapefile_covers_all_of_its_parts() {
    let drive = TestDrive::start_fleet().await;
    let explorer = drive.create_client("explorer");
    for path in ["job/sites.shp", "job/sites.dbf", "own.shp", "own.dbf"] {
        drive.append_as_colleague(path, "1").await;
    }
    drive.get_colleague().acquire_lease("job/sites.shp", 2 * TEST_TIMEOUT).await.unwrap();
    for method in ["PUT", "DELETE", "MOVE"] {
        explorer.expect_status(423, &format!("{method} job/sites.dbf"), &[("destination", "/dav/moved")], "").await;
    }
    explorer.expect_status(207, "DELETE job", &[], "").await;
    assert_eq!(drive.read_latest("job/sites.dbf").await, Some((1, "1".into())));
    explorer.expect_status(200, "LOCK own.shp", &[], LOCK_BODY).await;
    explorer.expect_status(204, "PUT own.dbf", &[], "2").await;
    explorer.expect_status(201, "PUT table.dbf", &[], "1").await;
}
