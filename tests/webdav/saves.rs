//! A save is based on the version that the client opened.

use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::drive::{LOCK_BODY, TestDrive};

const FILE_SYSTEM_USER_AGENT: &str = "WebDAVFS/3.0.0 (03008000) Darwin/24.0.0";
/// Longer than the time after a refusal in which a file system client's read counts as automatic.
const RELOAD_DELAY: Duration = Duration::from_millis(5100);

#[tokio::test]
async fn every_kind_of_stale_save_is_refused_also_after_a_restart() {
    let drive = TestDrive::start_fleet().await;
    drive.append_as_colleague("plan", "1").await;
    drive.create_client("editor/1").expect_status(200, "GET plan", &[], "").await;
    drive.get_laptop().restart().unwrap();
    drive.get_laptop().wait_until_ready().await.unwrap();
    drive.append_as_colleague("plan", "2").await;
    assert_eq!(drive.create_client("indexer").expect_status(200, "GET plan", &[], "").await.text, "12");

    let editor = drive.create_client("editor/2");
    editor.expect_status(207, "PROPFIND plan", &[], "").await;
    editor.expect_status(200, "HEAD plan", &[], "").await;
    let refusal = editor.expect_status(412, "PUT PLAN", &[], "edited").await;
    assert!(refusal.text.contains("ops saved version 2"), "{refusal:?}");
    editor.expect_status(201, "PUT plan.tmp", &[], "edited").await;
    let onto_plan = [("destination", "/dav/plan")];
    editor.expect_status(412, "MOVE plan.tmp", &onto_plan, "").await;
    editor.expect_status(412, "COPY plan.tmp", &onto_plan, "").await;
    editor.expect_status(412, "MOVE plan", &[("destination", "/dav/plan.bak")], "").await;
    editor.expect_status(412, "DELETE plan", &[], "").await;
    assert_eq!(drive.read_latest("plan").await, Some((2, "12".into())));
    assert_eq!(drive.read_latest("plan.tmp").await, Some((1, "edited".into())));

    editor.expect_status(200, "GET plan", &[], "").await;
    editor.expect_status(204, "MOVE plan.tmp", &onto_plan, "").await;
    assert_eq!(drive.read_latest("plan").await, Some((3, "edited".into())));
}

#[tokio::test]
async fn save_with_a_backup_continues_the_history_and_stays_protected() {
    let drive = TestDrive::start_fleet().await;
    let editor = drive.create_client("editor");
    editor.expect_status(201, "PUT plan", &[], "first").await;
    editor.expect_status(201, "PUT plan.tmp", &[], "second").await;
    editor.expect_status(201, "MOVE plan", &[("destination", "/dav/plan.bak")], "").await;
    editor.expect_status(201, "MOVE plan.tmp", &[("destination", "/dav/plan")], "").await;
    editor.expect_status(204, "DELETE plan.bak", &[], "").await;
    assert_eq!(drive.read_latest("plan").await, Some((3, "second".into())));

    let etag = drive.append_as_colleague("plan", "!").await;
    editor.expect_status(412, "PUT plan", &[("if-match", "*")], "third").await;
    editor.expect_status(204, "PUT plan", &[("if-match", &etag)], "third").await;
    editor.expect_status(412, "PUT plan", &[("if-match", &etag)], "fourth").await;

    drive.create_client("other").expect_status(204, "DELETE plan", &[], "").await;
    editor.expect_status(412, "PUT plan", &[], "fourth").await;
    editor.expect_status(404, "GET plan", &[], "").await;
    editor.expect_status(201, "PUT plan", &[], "fourth").await;
}

#[tokio::test]
async fn lookup_between_the_renames_of_another_save_keeps_the_base() {
    let drive = TestDrive::start_fleet().await;
    let (editor, other) = (drive.create_client("editor"), drive.create_client("other"));
    editor.expect_status(201, "PUT plan", &[], "first").await;
    other.expect_status(201, "MOVE plan", &[("destination", "/dav/plan.bak")], "").await;
    editor.expect_status(404, "PROPFIND plan", &[], "").await;
    other.expect_status(201, "PUT plan", &[], "second").await;
    editor.expect_status(412, "PUT plan", &[], "stale").await;
}

#[tokio::test]
async fn file_created_between_the_renames_of_a_save_is_not_replaced() {
    let drive = TestDrive::start_fleet().await;
    let editor = drive.create_client("editor");
    editor.expect_status(201, "PUT plan", &[], "first").await;
    editor.expect_status(201, "PUT plan.tmp", &[], "second").await;
    editor.expect_status(201, "MOVE plan", &[("destination", "/dav/plan.bak")], "").await;
    drive.append_as_colleague("plan", "colleague").await;
    editor.expect_status(412, "MOVE plan.tmp", &[("destination", "/dav/plan")], "").await;
    assert_eq!(drive.read_latest("plan").await, Some((3, "colleague".into())));
}

#[tokio::test]
async fn indexer_behind_the_same_client_does_not_hide_a_conflict_even_under_an_old_lock() {
    let drive = TestDrive::start_fleet().await;
    let (system, rclone) = (drive.create_client(FILE_SYSTEM_USER_AGENT), drive.create_client("rclone/v1.60"));
    for text in ["1", "2"] {
        drive.append_as_colleague("plan", text).await;
        system.expect_status(200, "GET plan", &[], "").await;
        rclone.expect_status(200, "GET plan", &[], "").await;
    }
    rclone.expect_status(412, "PUT plan", &[], "edited").await;
    let token = system.expect_status(200, "LOCK plan", &[], LOCK_BODY).await.lock_token;
    tokio::time::sleep(2 * RELOAD_DELAY).await;
    system.expect_status(200, "GET plan", &[], "").await;
    system.expect_status(412, "PUT plan", &[("if", &format!("({token})"))], "edited").await;
    assert_eq!(drive.read_latest("plan").await, Some((2, "12".into())));
}

#[tokio::test]
async fn refused_save_succeeds_only_after_a_reload_of_the_refused_version() {
    let drive = TestDrive::start_fleet().await;
    let system = drive.create_client(FILE_SYSTEM_USER_AGENT);
    for path in ["retried", "changed", "reloaded"] {
        for text in ["1", "2"] {
            drive.append_as_colleague(path, text).await;
            system.expect_status(200, &format!("GET {path}"), &[], "").await;
        }
        system.expect_status(412, &format!("PUT {path}"), &[], "edited").await;
    }
    // The file system client refreshes its cache at once, and an autosave follows later.
    system.expect_status(200, "GET retried", &[], "").await;
    drive.append_as_colleague("changed", "3").await;
    tokio::time::sleep(RELOAD_DELAY).await;
    system.expect_status(412, "PUT retried", &[], "edited").await;
    for (path, expected_status) in [("changed", 412), ("reloaded", 204)] {
        system.expect_status(200, &format!("GET {path}"), &[], "").await;
        system.expect_status(expected_status, &format!("PUT {path}"), &[], "edited").await;
    }
}

#[tokio::test]
async fn incomplete_upload_saves_nothing() {
    let drive = TestDrive::start_fleet().await;
    drive.append_as_colleague("old", "kept").await;
    let token = drive.get_laptop().read_token().unwrap();
    for path in ["old", "new"] {
        for (is_cut_off, headers_and_body) in [
            (true, "Transfer-Encoding: chunked\r\n\r\n5\r\nhello\r\n"),
            (true, "Content-Length: 9\r\n\r\nhello"),
            (false, "Transfer-Encoding: chunked\r\nX-Expected-Entity-Length: 9\r\n\r\n5\r\nhello\r\n0\r\n\r\n"),
            (false, "Content-Length: 5\r\nContent-Range: bytes 0-4/9\r\n\r\nhello"),
        ] {
            let mut stream = TcpStream::connect(drive.get_address()).await.unwrap();
            let head =
                format!("PUT /dav/{path} HTTP/1.1\r\nHost: a\r\nConnection: close\r\nAuthorization: Bearer {token}");
            stream.write_all(format!("{head}\r\n{headers_and_body}").as_bytes()).await.unwrap();
            if is_cut_off {
                stream.shutdown().await.unwrap();
            }
            let mut response = String::new();
            stream.read_to_string(&mut response).await.unwrap();
            assert!(response.starts_with("HTTP/1.1 400") || is_cut_off && response.is_empty(), "{response}");
        }
    }
    assert_eq!(drive.read_latest("old").await, Some((1, "kept".into())));
    assert_eq!(drive.read_latest("new").await, None);
}
