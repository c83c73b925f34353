//! Bases outlast a rename and a restore, and belong to one machine.

use std::process::Command;

use meshdrive_testbed::Consistency;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpSocket;

use crate::drive::{LOCK_BODY, TEST_TIMEOUT, TestDrive};
use crate::saves::list_conflict_copies;

/// Renames the file whose version has `etag`, and waits until the laptop shows that.
async fn rename_as_colleague(drive: &TestDrive, from: &str, etag: &str, to: &str) {
    drive.get_colleague().move_path(from, etag, to, None).await.unwrap();
    drive.get_laptop().client.read(to).with_consistency(Consistency::Latest).await.unwrap();
}

#[tokio::test]
async fn base_follows_a_colleagues_rename_of_the_file() {
    let drive = TestDrive::start_fleet().await;
    let editor = drive.create_client("editor");
    for name in ["current", "stale", "reread", "locked"] {
        let etag = drive.append_as_colleague(name, "first").await;
        editor.expect_status(200, &format!("GET {name}"), &[], "").await;
        rename_as_colleague(&drive, name, &etag, &format!("{name}-2")).await;
    }
    editor.expect_status(204, "PUT current-2", &[], "rewritten").await;
    for path in ["stale-2", "reread-2", "locked-2"] {
        drive.append_as_colleague(path, " ben").await;
    }
    editor.expect_status(412, "DELETE stale-2", &[], "").await;
    editor.expect_status(412, "PUT stale-2", &[], "first ana").await;
    drive.create_client("uploader").expect_status(412, "PUT stale-2", &[], "first ana").await;
    editor.expect_status(200, "GET stale-2", &[], "").await;
    editor.expect_status(204, "PUT stale-2", &[], "first ben ana").await;
    editor.expect_status(204, "PUT stale-2", &[], "rewritten").await;

    let token = editor.expect_status(200, "LOCK locked-2", &[], LOCK_BODY).await.lock_token;
    editor.expect_status(412, "PUT locked-2", &[("if", &format!("({token})"))], "first ana").await;

    editor.expect_status(200, "GET reread-2", &[], "").await;
    editor.expect_status(204, "PUT reread-2", &[], "first ana").await;
    assert_eq!(list_conflict_copies(&drive).await, ["reread-2 (version 2 by ops)"]);
}

#[tokio::test]
async fn colleagues_backup_of_a_known_file_is_replaced_in_turns() {
    let drive = TestDrive::start_fleet().await;
    let editor = drive.create_client("editor");
    drive.append_as_colleague("plan", "first").await;
    editor.expect_status(200, "GET plan", &[], "").await;
    let etag = drive.append_as_colleague("plan", " second").await;
    rename_as_colleague(&drive, "plan", &etag, "plan.old").await;
    drive.append_as_colleague("plan", "first second third").await;
    editor.expect_status(200, "GET plan", &[], "").await;
    editor.expect_status(204, "MOVE plan", &[("destination", "/dav/plan.old")], "").await;
    editor.expect_status(201, "PUT plan", &[], "first second third fourth").await;
    assert_eq!(list_conflict_copies(&drive).await, [""; 0]);
}

#[tokio::test]
async fn save_whose_base_is_newer_than_a_restored_data_directory_keeps_the_colleagues_version() {
    let drive = TestDrive::start_fleet().await;
    let (editor, laptop) = (drive.create_client("editor"), drive.get_laptop());
    let (directory, backup) = (&laptop.data_directory, laptop.data_directory.with_extension("backup"));
    laptop.kill().unwrap();
    assert!(Command::new("cp").arg("-a").arg(directory).arg(&backup).status().unwrap().success());
    laptop.start().unwrap();
    laptop.wait_until_ready().await.unwrap();
    for path in ["plan", "unread"] {
        drive.append_as_colleague(path, "first").await;
    }
    editor.expect_status(200, "GET plan", &[], "").await;
    for path in ["plan", "unread"] {
        drive.append_as_colleague(path, " ben").await;
    }
    editor.expect_status(204, "PUT unread", &[], "no restore has happened").await;

    laptop.kill().unwrap();
    std::fs::remove_dir_all(directory).unwrap();
    std::fs::rename(backup, directory).unwrap();
    for _ in 0..2 {
        laptop.restart().unwrap();
        laptop.wait_until_ready().await.unwrap();
    }
    editor.expect_status(204, "PUT plan", &[], "ana first").await;
    assert_eq!(list_conflict_copies(&drive).await, ["plan (version 2 by ops)"]);
}

/// Sends `request_line` from the loopback address `host`, and checks that it succeeds.
async fn send_from_host(drive: &TestDrive, host: &str, request_line: &str, body: &str) {
    let (socket, token) = (TcpSocket::new_v4().unwrap(), drive.get_laptop().read_token().unwrap());
    socket.bind(format!("{host}:0").parse().unwrap()).unwrap();
    let mut stream = socket.connect(drive.get_address().parse().unwrap()).await.unwrap();
    let headers =
        format!("Host: a\r\nConnection: close\r\nAuthorization: Bearer {token}\r\nContent-Length: {}", body.len());
    stream.write_all(format!("{request_line} HTTP/1.1\r\n{headers}\r\n\r\n{body}").as_bytes()).await.unwrap();
    let mut response = String::new();
    tokio::time::timeout(TEST_TIMEOUT, stream.read_to_string(&mut response)).await.unwrap().unwrap();
    assert!(response.starts_with("HTTP/1.1 20"), "{request_line}: {response}");
}

#[tokio::test]
async fn two_machines_with_one_user_name_keep_each_others_saves() {
    let drive = TestDrive::start_fleet().await;
    let [office, field] = ["127.0.0.2", "127.0.0.3"];
    drive.append_as_colleague("direct", "base").await;
    for (host, request_line, body) in [
        (office, "GET /dav/direct", ""),
        (field, "GET /dav/direct", ""),
        (office, "PUT /dav/direct", "base office"),
        (field, "PUT /dav/direct", "base field"),
        (office, "GET /dav/direct", ""),
        (office, "PUT /dav/direct", "base field office"),
        (office, "PUT /dav/direct", "rewritten"),
    ] {
        send_from_host(&drive, host, request_line, body).await;
    }

    let editor = drive.create_client("editor");
    let [office, field] = [office, field].map(|host| [("x-forwarded-for", host), ("destination", "/dav/backup")]);
    editor.expect_status(201, "PUT proxied", &field, "base").await;
    editor.expect_status(200, "GET proxied", &office, "").await;
    editor.expect_status(204, "PUT proxied", &office, "base office").await;
    editor.expect_status(201, "MOVE proxied", &field, "").await;
    editor.expect_status(201, "PUT proxied", &field, "base field").await;
    assert_eq!(list_conflict_copies(&drive).await, ["direct (version 2 by user-0)", "proxied (version 2 by user-0)"]);
}

#[tokio::test]
async fn no_part_of_a_shapefile_is_moved_while_another_one_would_be_refused() {
    let drive = TestDrive::start_fleet().await;
    let explorer = drive.create_client("explorer");
    for path in ["sites.shp", "sites.dbf", "sites.prj"] {
        drive.append_as_colleague(path, "first").await;
        explorer.expect_status(200, &format!("GET {path}"), &[], "").await;
    }
    drive.append_as_colleague("sites.dbf", " ben").await;
    for expected_status in [412, 201] {
        for extension in ["shp", "prj", "dbf"] {
            let headers = [("destination", &*format!("/dav/moved.{extension}"))];
            explorer.expect_status(expected_status, &format!("MOVE sites.{extension}"), &headers, "").await;
        }
        explorer.send_request("GET sites.dbf", &[], "").await;
    }
}

#[tokio::test]
async fn conflict_copy_of_a_shapefile_has_every_part_from_before_the_first_request() {
    let drive = TestDrive::start_fleet().await;
    let editor = drive.create_client("editor");
    let extensions = ["shx", "shp", "dbf"];
    for (stem, is_removed_first) in [("roads", false), ("sites", true)] {
        for (text, changed_extensions) in [("first", &extensions[..]), (" ben", &extensions[1..])] {
            for extension in changed_extensions {
                drive.append_as_colleague(&format!("{stem}.{extension}"), text).await;
            }
            for extension in extensions {
                editor.expect_status(200, &format!("GET {stem}.{extension}"), &[], "").await;
            }
        }
        for extension in extensions.iter().filter(|_| is_removed_first) {
            editor.expect_status(204, &format!("DELETE {stem}.{extension}"), &[], "").await;
        }
        for extension in extensions {
            let status = if is_removed_first { 201 } else { 204 };
            editor.expect_status(status, &format!("PUT {stem}.{extension}"), &[], "first ana").await;
        }
    }
    let mut contents = Vec::new();
    for name in list_conflict_copies(&drive).await {
        contents.push(format!("{}: {}", &name[name.len() - 3..], drive.read_latest(&name).await.unwrap().1));
    }
    assert_eq!(contents, [["dbf: first ben", "shp: first ben", "shx: first"]; 2].concat());
}

#[tokio::test]
async fn directory_that_another_program_of_the_user_has_replaced_leaves_no_copy() {
    let drive = TestDrive::start_fleet().await;
    let (editor, explorer) = (drive.create_client("editor"), drive.create_client("explorer"));
    for (client, status, request_line, body) in [
        (&editor, 201, "MKCOL job", ""),
        (&editor, 201, "PUT job/plan", "a b"),
        (&editor, 200, "GET job/plan", ""),
        (&explorer, 201, "MKCOL next", ""),
        (&explorer, 201, "PUT next/plan", "c d"),
        (&explorer, 204, "MOVE next", ""),
        (&editor, 200, "GET job/plan", ""),
        (&editor, 204, "PUT job/plan", "e f"),
    ] {
        client.expect_status(status, request_line, &[("destination", "/dav/job")], body).await;
    }
    assert_eq!(drive.get_laptop().client.list_directory("job").collect_pages().await.unwrap().len(), 1);
}

/// Returns 20 lines, in which the colleague has changed each of `changed_indexes`.
pub fn build_table(changed_indexes: &[usize]) -> String {
    let format_line = |index| match changed_indexes.contains(&index) {
        true => format!("station {index} was levelled again\n"),
        false => format!("station {index} height {}\n", index * 7),
    };
    (0..20).map(format_line).collect()
}

/// Saves [`build_table`] as the colleague, and waits until the laptop shows it. Returns the new etag.
pub async fn save_table(drive: &TestDrive, path: &str, base_etag: Option<&str>, changed_indexes: &[usize]) -> String {
    let (colleague, text) = (drive.get_colleague(), build_table(changed_indexes));
    let saved = match base_etag {
        Some(etag) => colleague.overwrite(path, etag, text).await.unwrap(),
        None => colleague.create(path, text).await.unwrap(),
    };
    drive.get_laptop().client.read_metadata(path).with_min_version(saved.version).await.unwrap();
    saved.etag
}

/// Uploads `text` with another program of the user, and returns the new etag.
async fn upload_file(drive: &TestDrive, path: &str, text: &str) -> String {
    drive.create_client("uploader").expect_status(201, &format!("PUT {path}"), &[], text).await;
    drive.get_colleague().read(path).with_consistency(Consistency::Latest).await.unwrap().etag
}

#[tokio::test]
async fn lock_is_no_read_of_the_colleagues_version() {
    let drive = TestDrive::start_fleet().await;
    let fetched_etag = save_table(&drive, "fetched", None, &[]).await;
    drive.get_laptop().client.read("fetched").await.unwrap();
    let uploaded_etag = upload_file(&drive, "uploaded", &build_table(&[])).await;
    let editor = drive.create_client("editor");
    for (name, etag) in [("fetched", fetched_etag), ("uploaded", uploaded_etag)] {
        save_table(&drive, name, Some(&etag), &[5]).await;
        let token = editor.expect_status(200, &format!("LOCK {name}"), &[], LOCK_BODY).await.lock_token;
        let text = build_table(&[]) + "a new row\n";
        editor.expect_status(204, &format!("PUT {name}"), &[("if", &format!("({token})"))], &text).await;
        assert_eq!(drive.read_latest(&format!("{name} (version 2 by ops)")).await, Some((1, build_table(&[5]))));
    }
}

#[tokio::test]
async fn version_from_another_interface_counts_after_an_own_save() {
    let drive = TestDrive::start_fleet().await;
    let etag = upload_file(&drive, "plan", "draft").await;
    let etag = save_table(&drive, "plan", Some(&etag), &[]).await;
    drive.get_laptop().client.read("plan").await.unwrap();
    save_table(&drive, "plan", Some(&etag), &[5]).await;
    let uploader = drive.create_client("uploader");
    uploader.expect_status(200, "GET plan", &[], "").await;
    uploader.expect_status(204, "PUT plan", &[], &(build_table(&[]) + "a new row\n")).await;
    assert_eq!(drive.read_latest("plan (version 3 by ops)").await, Some((1, build_table(&[5]))));
}
