//! A save is based on the content that the client read.

use std::time::Duration;

use meshdrive_testbed::{Consistency, retry_until_ok};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::drive::{LOCK_BODY, TEST_TIMEOUT, TestDrive};

const FILE_SYSTEM_USER_AGENT: &str = "WebDAVFS/3.0.0 (03008000) Darwin/24.0.0";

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

pub async fn list_conflict_copies(drive: &TestDrive) -> Vec<String> {
    let listing = drive.get_colleague().list_directory("").with_consistency(Consistency::Latest).collect_pages().await;
    listing.unwrap().into_iter().map(|entry| entry.name).filter(|name| name.contains(" (version ")).collect()
}

#[tokio::test]
async fn etag_that_davfs2_fetches_for_a_write_is_no_base_of_the_user() {
    let drive = TestDrive::start_fleet().await;
    let client = drive.create_client("davfs2/1.6.1 neon/0.32.5");
    for (name, content) in [("current", "first\nsecond\nedit\n"), ("stale", "first\nedit\n")] {
        let read_request = format!("GET {name}");
        drive.append_as_colleague(name, "first\n").await;
        client.expect_status(200, &read_request, &[], "").await;
        let etag = drive.append_as_colleague(name, "second\n").await;
        client.expect_status(200, &read_request, &[], "").await;
        client.expect_status(204, &format!("PUT {name}"), &[("if-match", &etag)], content).await;
    }
    assert_eq!(list_conflict_copies(&drive).await, ["stale (version 2 by ops)"]);
}

#[tokio::test]
async fn indexer_behind_the_same_client_does_not_hide_a_conflict_even_under_a_lock() {
    let drive = TestDrive::start_fleet().await;
    let system = drive.create_client(FILE_SYSTEM_USER_AGENT);
    for text in ["1", "2"] {
        drive.append_as_colleague("plan", text).await;
        system.expect_status(200, "GET plan", &[], "").await;
    }
    let token = system.expect_status(200, "LOCK plan", &[], LOCK_BODY).await.lock_token;
    system.expect_status(200, "GET plan", &[], "").await;
    system.expect_status(204, "PUT plan", &[("if", &format!("({token})"))], "1 edited").await;
    assert_eq!(drive.read_latest("plan (version 2 by ops)").await, Some((1, "12".into())));
    assert_eq!(drive.read_latest("plan").await, Some((3, "1 edited".into())));
}

#[tokio::test]
async fn every_kind_of_save_after_reads_of_both_versions_keeps_the_colleagues_as_a_file() {
    let drive = TestDrive::start_fleet().await;
    let system = drive.create_client("rclone/v1.60");
    drive.append_as_colleague("e (version 2 by ops).dwg", "unrelated").await;
    for (stem, requests, copy_name) in [
        ("a", &[("PUT a.dwg", "")][..], "a (version 2 by ops).dwg"),
        ("b", &[("COPY temporary", "/dav/b.dwg")], "b (version 2 by ops).dwg"),
        ("c", &[("MOVE temporary", "/dav/c.dwg")], "c (version 2 by ops).dwg"),
        ("d", &[("MOVE d.dwg", "/dav/backup"), ("MOVE temporary", "/dav/d.dwg")], "d (version 2 by ops).dwg"),
        ("e", &[("DELETE e.dwg", ""), ("PUT e.dwg", "")], "e (version 2 by ops, 2).dwg"),
    ] {
        let path = format!("{stem}.dwg");
        system.expect_status(201, &format!("PUT {path}"), &[], "1").await;
        drive.append_as_colleague(&path, "2").await;
        system.send_request("PUT temporary", &[], "edited").await;
        system.expect_status(412, requests[0].0, &[("destination", requests[0].1)], "edited").await;
        system.expect_status(200, &format!("GET {path}"), &[], "").await;
        for (request_line, destination) in requests {
            let reply = system.send_request(request_line, &[("destination", destination)], "edited").await;
            assert!(matches!(reply.status, 201 | 204), "{request_line}: {reply:?}");
        }
        assert_eq!(drive.read_latest(copy_name).await, Some((1, "12".into())), "{requests:?}");
        assert_eq!(drive.read_latest(&path).await.unwrap().1, "edited");
        assert_eq!(drive.read_latest("temporary").await.is_none(), requests.last().unwrap().0.starts_with("MOVE"));
    }
    system.expect_status(204, "PUT a.dwg", &[], "next").await;
    assert_eq!(list_conflict_copies(&drive).await.len(), 6);
}

#[tokio::test]
async fn edit_of_the_newest_content_is_saved_without_a_conflict_copy() {
    let drive = TestDrive::start_fleet().await;
    let editor = drive.create_client("editor");
    editor.expect_status(201, "PUT plan", &[], "first").await;

    // Only the newest content was read since the last save.
    drive.append_as_colleague("plan", " 2").await;
    editor.expect_status(200, "GET plan", &[], "").await;
    editor.expect_status(204, "PUT plan", &[], "rewritten").await;

    // The older content was read under a lock that has ended.
    let token = editor.expect_status(200, "LOCK plan", &[], LOCK_BODY).await.lock_token;
    editor.expect_status(200, "GET plan", &[], "").await;
    editor.expect_status(204, "UNLOCK plan", &[("lock-token", &token)], "").await;
    drive.append_as_colleague("plan", " 4").await;
    editor.expect_status(200, "GET plan", &[], "").await;
    editor.expect_status(204, "PUT plan", &[], "body").await;

    // Both were read, and the edit has the colleague's change.
    editor.expect_status(200, "GET plan", &[], "").await;
    drive.append_as_colleague("plan", " 6").await;
    editor.expect_status(200, "GET plan", &[], "").await;
    editor.expect_status(204, "PUT plan", &[], "title body 6").await;

    // The colleague has changed only the mode.
    let chmod = drive.get_colleague().build_call::<()>("PATCH".parse().unwrap(), "/v1/info/plan");
    assert_eq!(chmod.with_header("meshdrive-mode", "600").send_raw().await.unwrap().status(), 200);
    drive.get_laptop().client.read("plan").with_min_version(8).await.unwrap();
    editor.expect_status(204, "PUT plan", &[], "last").await;
    assert_eq!(list_conflict_copies(&drive).await, [""; 0]);
}

#[tokio::test]
async fn stale_upload_by_another_program_than_the_reader_is_refused_and_so_is_its_cleanup() {
    let drive = TestDrive::start_fleet().await;
    drive.append_as_colleague("plan", "1").await;
    drive.create_client("browser").expect_status(200, "GET plan", &[], "").await;
    drive.append_as_colleague("plan", "2").await;
    for request_line in ["PUT plan", "DELETE plan"] {
        drive.create_client("rclone/v1.60").expect_status(412, request_line, &[], "").await;
    }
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

#[tokio::test]
async fn own_save_without_a_reply_does_not_make_the_client_stale() {
    let drive = TestDrive::start_fleet().await;
    let (editor, token) = (drive.create_client("editor"), drive.get_laptop().read_token().unwrap());
    for delay_ms in 0..20 {
        let path = format!("plan-{delay_ms}");
        editor.expect_status(201, &format!("PUT {path}"), &[], "1").await;
        let mut stream = TcpStream::connect(drive.get_address()).await.unwrap();
        let head =
            format!("PUT /dav/{path} HTTP/1.1\r\nHost: a\r\nUser-Agent: editor\r\nAuthorization: Bearer {token}");
        stream.write_all(format!("{head}\r\nContent-Length: 1\r\n\r\n2").as_bytes()).await.unwrap();
        tokio::time::sleep(Duration::from_millis(delay_ms)).await;
        drop(stream);
        // A repetition loses against the first request for as long as that is in flight.
        let repeat_save = || async {
            let reply = editor.send_request(&format!("PUT {path}"), &[], "2").await;
            anyhow::ensure!(reply.status == 204, "{reply:?}");
            Ok(())
        };
        retry_until_ok(TEST_TIMEOUT, repeat_save).await.unwrap();
    }
}

#[tokio::test]
async fn save_whose_base_was_lost_with_the_state_keeps_the_colleagues_version() {
    let drive = TestDrive::start_fleet().await;
    let (editor, laptop) = (drive.create_client("editor"), drive.get_laptop());
    for (path, is_restored) in [("restored", true), ("wiped", false)] {
        laptop.snapshot_disk().unwrap();
        laptop.start().unwrap();
        laptop.wait_until_ready().await.unwrap();
        for (text, is_read) in [("first", true), (" ben", false)] {
            for path in [path, &format!("{path}-current")] {
                drive.append_as_colleague(path, text).await;
                editor.expect_status(200, &format!("{} {path}", if is_read { "GET" } else { "HEAD" }), &[], "").await;
            }
        }
        if is_restored { laptop.restore_disk() } else { laptop.wipe_disk() }.unwrap();
        laptop.start().unwrap();
        laptop.wait_until_ready().await.unwrap();
        editor.expect_status(204, &format!("PUT {path}"), &[], "ana first").await;
        editor.expect_status(204, &format!("PUT {path}"), &[], "rewritten").await;
        editor.expect_status(204, &format!("PUT {path}-current"), &[], "ana first ben").await;
    }
    assert_eq!(list_conflict_copies(&drive).await, ["restored (version 2 by ops)", "wiped (version 2 by ops)"]);
}

#[tokio::test]
async fn delayed_save_of_an_abandoned_version_keeps_the_later_one() {
    let drive = TestDrive::start_fleet().await;
    let editor = drive.create_client("editor");
    for text in ["first", " ben"] {
        drive.append_as_colleague("plan", text).await;
        editor.expect_status(200, "GET plan", &[], "").await;
    }
    editor.expect_status(204, "PUT plan", &[], "first ben second").await;
    editor.expect_status(204, "PUT plan", &[], "first delayed").await;
    assert_eq!(drive.read_latest("plan (version 3 by user-0)").await, Some((1, "first ben second".into())));
}

#[tokio::test]
async fn no_part_of_a_shapefile_is_saved_while_another_one_is_stale() {
    let drive = TestDrive::start_fleet().await;
    let editor = drive.create_client("editor");
    for path in ["sites.shp", "sites.shx", "sites.DBF", "sites.cpg", "table.dbf", "table.shx"] {
        drive.append_as_colleague(path, "first").await;
        editor.expect_status(200, &format!("GET {path}"), &[], "").await;
    }
    for path in ["sites.DBF", "table.dbf"] {
        drive.append_as_colleague(path, " ben").await;
    }
    for path in ["sites.shp", "sites.shx"] {
        let refusal = editor.expect_status(412, &format!("PUT {path}"), &[], "edited").await;
        assert!(refusal.text.contains("ops saved version 2"), "{refusal:?}");
    }
    drive.create_client("uploader").expect_status(412, "PUT sites.shp", &[], "edited").await;
    editor.expect_status(204, "PUT table.shx", &[], "no shapefile").await;
    editor.expect_status(204, "PUT sites.cpg", &[], "UTF-8").await;
    let other_program = drive.create_client("other");
    other_program.expect_status(200, "GET sites.shx", &[], "").await;
    other_program.expect_status(204, "PUT sites.shx", &[], "first").await;
    editor.expect_status(200, "GET sites.DBF", &[], "").await;
    for path in ["sites.shp", "sites.shx", "sites.DBF"] {
        editor.expect_status(204, &format!("PUT {path}"), &[], "first ben edited").await;
    }
    assert_eq!(list_conflict_copies(&drive).await, [""; 0]);
}
