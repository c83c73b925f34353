//! A `MOVE` or `COPY` replaces a directory whole or not at all.

use futures::future::join_all;
use meshdrive_testbed::retry_until_ok;

use crate::drive::{TEST_TIMEOUT, TestDrive};
use crate::resources::list_latest;

const FILE_COUNT: usize = 100;

#[tokio::test]
async fn reader_never_sees_a_part_of_a_replaced_directory() {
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
            let listing = reader.send_request(&format!("PROPFIND {method}"), &[("depth", "1")], "").await.text;
            anyhow::ensure!(listing.matches("<D:response>").count() < FILE_COUNT + 2, "all members are listed");
            assert_eq!(list_latest(&drive, method).await, ["plan"]);
            Ok(())
        });
        tokio::join!(client.expect_status(204, &request_line, &headers, ""), wait_for_first_change).1.unwrap();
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
    assert_eq!(list_latest(&drive, "").await, ["target"]);
}
