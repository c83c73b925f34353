//! The sequences of requests by which rclone would lose data, and the sizes on which it relies.

use meshdrive_testbed::retry_until_ok;

use crate::drive::{TEST_TIMEOUT, TestDrive};

const RCLONE: &str = "rclone/v1.60";
const LISTING: [(&str, &str); 1] = [("depth", "1")];

#[tokio::test]
async fn other_spelling_is_neither_found_nor_written() {
    let drive = TestDrive::start_fleet().await;
    let rclone = drive.create_client(RCLONE);
    drive.append_as_colleague("Site/Plan", "1").await;
    rclone.expect_status(207, "PROPFIND Site", &LISTING, "").await;
    for request_line in ["PROPFIND Site/plan", "PROPFIND site", "GET Site/plan", "DELETE Site/plan", "DELETE site"] {
        rclone.expect_status(404, request_line, &[], "").await;
    }
    for request_line in ["PUT Site/plan", "PUT site/Plan", "PUT site/new", "MKCOL site"] {
        rclone.expect_status(409, request_line, &[], "").await;
    }
    rclone.expect_status(201, "MOVE Site/Plan", &[("destination", "/dav/Site/plan")], "").await;
    assert_eq!(rclone.expect_status(200, "GET Site/plan", &[], "").await.text, "1");
}

#[tokio::test]
async fn deletion_removes_only_what_was_listed() {
    let drive = TestDrive::start_fleet().await;
    let rclone = drive.create_client(RCLONE);
    drive.append_as_colleague("log", "1").await;
    // The upload was sent while the peer was down.
    rclone.expect_status(409, "DELETE log", &[], "").await;
    rclone.expect_status(207, "PROPFIND ", &LISTING, "").await;
    rclone.expect_status(400, "PUT log", &[("x-oc-mtime", "invalid")], "").await;
    rclone.expect_status(207, "PROPFIND ", &LISTING, "").await;
    rclone.expect_status(207, "PROPFIND log", &[], "").await;
    rclone.expect_status(409, "DELETE log", &[], "").await;
    rclone.expect_status(207, "PROPFIND ", &LISTING, "").await;
    rclone.expect_status(204, "DELETE log", &[], "").await;

    rclone.expect_status(201, "MKCOL inbox", &[], "").await;
    rclone.expect_status(207, "PROPFIND inbox", &LISTING, "").await;
    drive.append_as_colleague("inbox/levels", "1").await;
    rclone.expect_status(409, "DELETE inbox", &[], "").await;
    rclone.expect_status(207, "PROPFIND inbox", &LISTING, "").await;
    rclone.expect_status(204, "DELETE inbox", &[], "").await;
}

#[tokio::test]
async fn ranges_come_from_the_listed_version_also_after_a_restart() {
    let drive = TestDrive::start_fleet().await;
    let rclone = drive.create_client(RCLONE);
    drive.append_as_colleague("grid", "aaaa").await;
    rclone.expect_status(207, "PROPFIND ", &LISTING, "").await;
    drive.create_client("editor").expect_status(204, "PUT grid", &[], "bbbbbb").await;
    assert_eq!(rclone.expect_status(206, "GET grid", &[("range", "bytes=0-3")], "").await.text, "aaaa");
    drive.get_laptop().restart().unwrap();
    drive.get_laptop().wait_until_ready().await.unwrap();
    assert_eq!(rclone.expect_status(206, "GET grid", &[("range", "bytes=2-")], "").await.text, "aa");
    rclone.expect_status(207, "PROPFIND ", &LISTING, "").await;
    assert_eq!(rclone.expect_status(206, "GET grid", &[("range", "bytes=2-")], "").await.text, "bbbb");
}

#[tokio::test]
async fn upload_keeps_its_modification_time() {
    let drive = TestDrive::start_fleet().await;
    let rclone = drive.create_client(RCLONE);
    for time in ["86400", "86400.5"] {
        rclone.expect_status(201, &format!("PUT {time}"), &[("x-oc-mtime", time)], "1").await;
        let text = rclone.expect_status(207, &format!("PROPFIND {time}"), &[], "").await.text;
        assert!(text.contains("Fri, 02 Jan 1970 00:00:00 GMT"), "{text}");
    }
}

#[tokio::test]
async fn unavailable_file_is_listed_with_its_size() {
    let drive = TestDrive::start_fleet().await;
    let (rclone, laptop) = (drive.create_client(RCLONE), &drive.get_laptop().client);
    drive.get_colleague().append("scan", vec![7; 3_000_000]).await.unwrap();
    laptop.read_metadata("scan").with_min_version(1).await.unwrap();
    laptop.list_directory("").collect_pages().await.unwrap();
    drive.fleet.peers[..4].iter().for_each(|server| server.pause().unwrap());
    let list_unavailable_file = || async {
        let entries = laptop.list_directory("").collect_pages().await?;
        anyhow::ensure!(entries[0].size.is_none(), "the file is still available");
        Ok(())
    };
    retry_until_ok(TEST_TIMEOUT, list_unavailable_file).await.unwrap();
    let text = rclone.expect_status(207, "PROPFIND ", &LISTING, "").await.text;
    assert!(text.contains(">3000000</"), "{text}");
}

#[tokio::test]
async fn first_range_of_an_equally_long_file_comes_from_the_listed_version() {
    let drive = TestDrive::start_fleet().await;
    let rclone = drive.create_client(RCLONE);
    drive.append_as_colleague("grid", "aaaa").await;
    rclone.expect_status(207, "PROPFIND ", &LISTING, "").await;
    drive.create_client("editor").expect_status(204, "PUT grid", &[], "bbbb").await;
    assert_eq!(rclone.expect_status(206, "GET grid", &[("range", "bytes=0-1")], "").await.text, "aa");
}

#[tokio::test]
async fn other_unicode_form_is_found_but_is_no_second_file() {
    let drive = TestDrive::start_fleet().await;
    let rclone = drive.create_client(RCLONE);
    drive.append_as_colleague("\u{e9}", "1").await;
    for path in ["%C3%A9", "e%CC%81"] {
        rclone.expect_status(207, &format!("PROPFIND {path}"), &[], "").await;
    }
    rclone.expect_status(409, "DELETE %C3%A9", &[], "").await;
    rclone.expect_status(404, "DELETE e%CC%81", &[], "").await;
}

#[tokio::test]
async fn ranges_come_from_the_listed_version_after_a_failed_upload_and_under_an_alias() {
    let drive = TestDrive::start_fleet().await;
    let (rclone, editor) = (drive.create_client(RCLONE), drive.create_client("editor"));
    for (path, alias) in [("grid", "grid"), ("%C3%A9", "e%CC%81")] {
        editor.expect_status(201, &format!("PUT {path}"), &[], "aaaa").await;
        rclone.expect_status(200, &format!("GET {alias}"), &[], "").await;
        if path == alias {
            rclone.expect_status(400, &format!("PUT {path}"), &[("x-oc-mtime", "invalid")], "").await;
        }
        editor.expect_status(204, &format!("PUT {path}"), &[], "bbbb").await;
        rclone.expect_status(207, &format!("PROPFIND {alias}"), &[], "").await;
        assert_eq!(rclone.expect_status(206, &format!("GET {alias}"), &[("range", "bytes=0-1")], "").await.text, "bb");
    }
}

#[tokio::test]
async fn range_does_not_continue_one_of_another_version_after_a_listing() {
    let drive = TestDrive::start_fleet().await;
    let rclone = drive.create_client(RCLONE);
    let [first_half, second_half] = ["bytes=0-1", "bytes=2-3"].map(|range| [("range", range)]);
    drive.append_as_colleague("grid", "aaaa").await;
    assert_eq!(rclone.expect_status(206, "GET grid", &first_half, "").await.text, "aa");
    drive.create_client("editor").expect_status(204, "PUT grid", &[], "bbbb").await;
    for _ in 0..2 {
        rclone.expect_status(207, "PROPFIND ", &LISTING, "").await;
        rclone.expect_status(412, "GET grid", &second_half, "").await;
    }
    // A parallel download has completed, although its last request ends where the next download begins.
    for range in [first_half, second_half, first_half] {
        assert_eq!(rclone.expect_status(206, "GET grid", &range, "").await.text, "bb");
    }
    drive.create_client("editor").expect_status(204, "PUT grid", &[], "cccc").await;
    rclone.expect_status(207, "PROPFIND ", &LISTING, "").await;
    assert_eq!(rclone.expect_status(206, "GET grid", &second_half, "").await.text, "cc");
}
