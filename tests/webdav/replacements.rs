//! A `MOVE` replaces a directory whole or not at all, and a `COPY` deletes nothing before it is complete.

use futures::future::join_all;
use meshdrive_testbed::{Consistency, retry_until_ok};

use crate::bases::{build_table, save_table};
use crate::drive::{TEST_TIMEOUT, TestDrive};
use crate::resources::list_latest;

const FILE_COUNT: usize = 100;

#[tokio::test]
async fn reader_never_sees_a_deletion_before_the_replacement() {
    let drive = TestDrive::start_fleet().await;
    let (client, reader) = (drive.create_client("explorer"), drive.create_client("reader"));
    drive.append_as_colleague("next/plan", "plan").await;
    for method in ["COPY", "MOVE"] {
        let paths = Vec::from_iter((0..FILE_COUNT).map(|index| format!("{method}/{index}")));
        drive.append_as_colleague(&format!("{method}/inner/file"), "old").await;
        join_all(paths.iter().map(|path| drive.append_as_colleague(path, "old"))).await;
        let (request_line, destination) = (format!("{method} next"), format!("/dav/{method}"));
        let headers = [("destination", &*destination)];
        let wait_for_first_change = retry_until_ok(TEST_TIMEOUT, || async {
            let listing = reader.send_request(&format!("PROPFIND {method}"), &[("depth", "1")], "").await;
            anyhow::ensure!(listing.status == 207, "{listing:?}");
            anyhow::ensure!(listing.text.matches("<D:response>").count() < FILE_COUNT + 2, "all members are listed");
            let names = list_latest(&drive, method).await;
            assert!(names == ["plan"] || method == "COPY" && names.contains(&"plan".to_owned()), "{names:?}");
            Ok(())
        });
        tokio::join!(client.expect_status(204, &request_line, &headers, ""), wait_for_first_change).1.unwrap();
        assert_eq!(list_latest(&drive, method).await, ["plan"]);
    }
    assert_eq!(list_latest(&drive, "").await, ["COPY", "MOVE"]);
}

#[tokio::test]
async fn file_and_directory_replace_each_other() {
    let drive = TestDrive::start_fleet().await;
    let client = drive.create_client("explorer");
    for path in ["file", "tree/member", "target/inner/old"] {
        drive.append_as_colleague(path, "content").await;
    }
    client.expect_status(200, "GET target/inner/old", &[], "").await;
    for method in ["COPY", "MOVE"] {
        client.expect_status(204, &format!("{method} file"), &[("destination", "/dav/target")], "").await;
        client.expect_status(204, "PUT target", &[], "edited").await;
        client.expect_status(204, &format!("{method} tree"), &[("destination", "/dav/target")], "").await;
        assert_eq!(list_latest(&drive, "target").await, ["member"]);
        client.expect_status(200, "GET target/member", &[], "").await;
        client.expect_status(204, "PUT target/member", &[], "edited").await;
    }
    client.expect_status(201, "MKCOL target/inner", &[], "").await;
    client.expect_status(201, "PUT target/inner/old", &[], "new").await;
    // The client has had a file at that path, and has not read the colleague's that it moved there.
    assert_eq!(list_latest(&drive, "").await, ["target", "target (version 5 by user-0)"]);
}

#[tokio::test]
async fn copy_continues_the_histories_and_deletes_nothing_if_a_file_fails() {
    let drive = TestDrive::start_fleet().await;
    let client = drive.create_client("explorer");
    for path in ["next/plan", "next/new", "next/kind/member", "job/plan", "job/kind", "job/old"] {
        drive.append_as_colleague(path, &path[..3]).await;
    }
    for path in ["next/dated", "next/a.shp", "next/a.dbf"] {
        client.expect_status(201, &format!("PUT {path}"), &[("x-oc-mtime", "86400")], "1").await;
    }
    let onto_job = [("destination", "/dav/job")];
    client.expect_status(204, "COPY next", &onto_job, "").await;
    for name in ["dated", "a.shp", "a.dbf"] {
        let properties = client.expect_status(207, &format!("PROPFIND job/{name}"), &[], "").await.text;
        assert!(!properties.contains("Jan 1970"), "{properties}");
        for directory in ["job", "next"] {
            client.expect_status(204, &format!("DELETE {directory}/{name}"), &[], "").await;
        }
    }
    assert_eq!(list_latest(&drive, "job").await, ["kind", "new", "plan"]);
    assert_eq!(drive.read_latest("job/plan").await, Some((2, "nex".into())));
    assert_eq!(drive.read_latest("job/kind/member").await, Some((1, "nex".into())));
    client.expect_status(204, "PUT job/plan", &[], "edited").await;

    drive.append_as_colleague("next/leased", "new").await;
    drive.append_as_colleague("job/old", "old").await;
    drive.get_colleague().acquire_lease("job/leased", TEST_TIMEOUT).await.unwrap();
    client.expect_status(207, "COPY next", &onto_job, "").await;
    assert_eq!(list_latest(&drive, "job").await, ["kind", "new", "old", "plan"]);
    client.expect_status(204, "COPY next", &[onto_job[0], ("depth", "0")], "").await;
    assert_eq!(list_latest(&drive, "job").await, [""; 0]);
}

#[tokio::test]
async fn stale_save_after_the_replacement_of_its_directory_keeps_the_colleagues_version() {
    let drive = TestDrive::start_fleet().await;
    let editor = drive.create_client("editor");
    editor.expect_status(201, "MKCOL job", &[], "").await;
    editor.expect_status(201, "PUT job/plan", &[], "first").await;
    drive.append_as_colleague("next/plan", "first ben").await;
    drive.create_client("explorer").expect_status(204, "MOVE next", &[("destination", "/dav/job")], "").await;
    editor.expect_status(200, "GET job/plan", &[], "").await;
    editor.expect_status(204, "PUT job/plan", &[], "ana first").await;
    assert_eq!(list_latest(&drive, "job").await, ["plan", "plan (version 1 by ops)"]);
}

#[tokio::test]
async fn outage_after_the_first_change_leaves_no_part_of_the_replaced_directory() {
    let drive = TestDrive::start_fleet().await;
    let (client, servers) = (drive.create_client("explorer"), &drive.fleet.peers[..4]);
    let paths = Vec::from_iter((0..FILE_COUNT).map(|index| format!("job/{index}")));
    join_all(paths.iter().map(|path| drive.append_as_colleague(path, "old"))).await;
    drive.append_as_colleague("next/plan", "plan").await;
    let pause_at_first_change = retry_until_ok(TEST_TIMEOUT, || async {
        anyhow::ensure!(client.send_request("HEAD job/0", &[], "").await.status == 404, "job/0 exists");
        servers.iter().try_for_each(|server| server.pause())
    });
    tokio::join!(client.send_request("MOVE next", &[("destination", "/dav/job")], ""), pause_at_first_change)
        .1
        .unwrap();
    servers.iter().for_each(|server| server.resume().unwrap());
    let list_entries = || {
        let listing = drive.get_colleague().list_directory("job");
        listing.with_consistency(Consistency::Latest).collect_pages()
    };
    let entries = retry_until_ok(TEST_TIMEOUT, list_entries).await.unwrap();
    assert_eq!(Vec::from_iter(entries.into_iter().map(|entry| entry.name)), ["plan"]);
}

#[tokio::test]
async fn replaced_directory_keeps_a_conflict_copy_of_exactly_the_members_that_the_user_has_not_seen() {
    let drive = TestDrive::start_fleet().await;
    let client = drive.create_client("explorer");
    for method in ["COPY", "MOVE"] {
        client.expect_status(201, &format!("MKCOL new-{method}"), &[], "").await;
        for (name, changed_indexes) in [("current", &[5][..]), ("stale", &[])] {
            let path = format!("{method}/{name}");
            let etag = save_table(&drive, &path, None, &[]).await;
            drive.get_laptop().client.read(&path).await.unwrap();
            save_table(&drive, &path, Some(&etag), &[5]).await;
            let text = build_table(changed_indexes) + "a new row\n";
            client.expect_status(201, &format!("PUT new-{path}"), &[], &text).await;
        }
        let destination = format!("/dav/{method}");
        client.expect_status(204, &format!("{method} new-{method}"), &[("destination", &destination)], "").await;
        assert_eq!(list_latest(&drive, method).await, ["current", "stale", "stale (version 2 by ops)"]);
        let copy = drive.read_latest(&format!("{method}/stale (version 2 by ops)")).await;
        assert_eq!(copy, Some((1, build_table(&[5]))));
    }
    assert_eq!(list_latest(&drive, "new-COPY").await, ["current", "stale"]);
}
