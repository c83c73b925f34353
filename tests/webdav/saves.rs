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
async fn save_after_a_read_that_may_be_an_indexers_keeps_the_colleagues_version_as_a_file() {
    let drive = TestDrive::start_fleet().await;
    let system = drive.create_client("rclone/v1.60");
    system.expect_status(201, "PUT temporary", &[], "edited").await;
    drive.append_as_colleague("e (version 2 by ops).dwg", "unrelated").await;
    for (stem, request_line, destination, expected_status, copy_name) in [
        ("a", "PUT a.dwg", "", 204, "a (version 2 by ops).dwg"),
        ("b", "COPY temporary", "/dav/b.dwg", 204, "b (version 2 by ops).dwg"),
        ("c", "MOVE temporary", "/dav/c.dwg", 204, "c (version 2 by ops).dwg"),
        ("d", "MOVE d.dwg", "/dav/backup", 201, "d (version 2 by ops).dwg"),
        ("e", "DELETE e.dwg", "", 204, "e (version 2 by ops, 2).dwg"),
    ] {
        let headers = [("destination", destination)];
        system.expect_status(201, &format!("PUT {stem}.dwg"), &[], "1").await;
        drive.append_as_colleague(&format!("{stem}.dwg"), "2").await;
        system.expect_status(412, request_line, &headers, "").await;
        system.expect_status(200, &format!("GET {stem}.dwg"), &[], "").await;
        system.expect_status(expected_status, request_line, &headers, "").await;
        assert_eq!(drive.read_latest(copy_name).await, Some((1, "12".into())), "{request_line}");
    }
    system.expect_status(204, "PUT a.dwg", &[], "next").await;
    let listing = system.expect_status(207, "PROPFIND ", &[("depth", "1")], "").await.text;
    assert_eq!(listing.matches("version%20").count(), 6, "{listing}");
}

#[tokio::test]
async fn directory_is_not_replaced_after_a_colleague_saved_an_opened_file_in_it() {
    let drive = TestDrive::start_fleet().await;
    let editor = drive.create_client("editor");
    editor.expect_status(201, "MKCOL temporary", &[], "").await;
    drive.append_as_colleague("map.gdb/table", "1").await;
    editor.expect_status(200, "GET map.gdb/table", &[], "").await;
    drive.append_as_colleague("map.gdb/table", "2").await;
    editor.expect_status(412, "MOVE temporary", &[("destination", "/dav/map.gdb")], "").await;
    editor.expect_status(200, "GET map.gdb/table", &[], "").await;
    editor.expect_status(409, "DELETE map.gdb", &[], "").await;
    assert_eq!(drive.read_latest("map.gdb/table").await, Some((2, "12".into())));
}

#[tokio::test]
async fn unescaped_delimiter_in_the_request_line_changes_nothing() {
    let drive = TestDrive::start_fleet().await;
    drive.append_as_colleague("a/b", "kept").await;
    let headers = format!("HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {}", drive.get_laptop().read_token().unwrap());
    for (request, escape) in [("DELETE /dav/a/#x", "%23"), ("POST /v1/files/a/b#x", "%23"), ("DELETE /dav/a/?x", "%3F")]
    {
        let mut stream = TcpStream::connect(drive.get_address()).await.unwrap();
        let valid_request = format!("POST /v1/files/c%23 {headers}\r\nContent-Length: 1\r\n\r\n#");
        let requests = format!("{valid_request}{request} {headers}\r\nConnection: close\r\n\r\n");
        stream.write_all(requests.as_bytes()).await.unwrap();
        let mut responses = String::new();
        stream.read_to_string(&mut responses).await.unwrap();
        let (success, refusal) = responses.split_once("HTTP/1.1 400").expect(&responses);
        assert!(success.starts_with("HTTP/1.1 20") && refusal.contains(escape), "{responses}");
    }
    assert_eq!(drive.read_latest("a/b").await, Some((1, "kept".into())));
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
