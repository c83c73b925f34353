//! Authentication, listings, properties and directory trees.

use meshdrive_testbed::{Client, Consistency};

use crate::drive::{TEST_TIMEOUT, TestDrive};

#[tokio::test]
async fn request_without_the_token_or_from_another_origin_is_refused() {
    let drive = TestDrive::start_fleet().await;
    let client = Client::from_address(drive.get_address(), None).unwrap();
    // The second value encodes "user:wrong".
    for authorization in ["", "Basic dXNlcjp3cm9uZw==", "Basic !"] {
        let call = client.build_call::<()>("PROPFIND".parse().unwrap(), "/dav/");
        let response = call.with_header("authorization", authorization).send_raw().await.unwrap();
        assert_eq!(response.status(), 401);
        assert_eq!(response.headers()["www-authenticate"], "Basic realm=\"meshdrive\"");
    }
    drive.create_client("browser").expect_status(403, "PUT a", &[("origin", "http://localhost:1")], "").await;
}

#[tokio::test]
async fn spelling_and_extreme_modification_times_survive() {
    let drive = TestDrive::start_fleet().await;
    let client = drive.create_client("explorer");
    client.expect_status(201, "PUT %3Ca%3E%26", &[], "content").await;
    client.expect_status(201, "MOVE %3Ca%3E%26", &[("destination", "/dav/%3CA%3E%26")], "").await;
    for date in ["Sun, 20 Jul 1969 20:17:40 GMT", "Fri, 01 Jan 2100 00:00:00 GMT"] {
        let update = format!(
            "<propertyupdate xmlns='DAV:' xmlns:Z='urn:schemas-microsoft-com:'><set><prop>\
             <Z:Win32LastModifiedTime>{date}</Z:Win32LastModifiedTime></prop></set></propertyupdate>"
        );
        client.expect_status(207, "PROPPATCH %3Ca%3E%26", &[], &update).await;
        let listing = client.expect_status(207, "PROPFIND ", &[("depth", "1")], "").await.text;
        assert!(listing.contains("<D:href>/dav/%3CA%3E%26</D:href>") && listing.contains(date), "{listing}");
        assert_eq!(client.expect_status(206, "GET %3Ca%3E%26", &[("range", "bytes=3-")], "").await.text, "tent");
    }
    assert_eq!(drive.read_latest("<A>&").await, Some((4, "content".into())));
}

#[tokio::test]
async fn trees_are_copied_moved_and_deleted_but_never_onto_themselves() {
    let drive = TestDrive::start_fleet().await;
    let client = drive.create_client("explorer");
    drive.append_as_colleague("a/b/file", "content").await;
    for (request_line, destination) in
        [("COPY a", "/dav/A/b/c"), ("MOVE a/b", "/dav/a"), ("COPY a", "/dav/A"), ("DELETE ", "/")]
    {
        client.expect_status(403, request_line, &[("destination", destination)], "").await;
    }
    client.expect_status(201, "COPY a/", &[("destination", "/dav/copy/")], "").await;
    client.expect_status(201, "MOVE copy/", &[("destination", "/dav/moved/")], "").await;
    client.expect_status(204, "DELETE a/", &[], "").await;
    let listing = drive.get_colleague().list_directory("").with_consistency(Consistency::Latest).collect_pages().await;
    assert_eq!(Vec::from_iter(listing.unwrap().into_iter().map(|entry| entry.name)), ["moved"]);
    assert_eq!(drive.read_latest("moved/b/file").await, Some((1, "content".into())));
}

#[tokio::test]
async fn failed_member_is_reported_with_207_after_the_last_deletion() {
    let drive = TestDrive::start_fleet().await;
    let client = drive.create_client("explorer");
    client.expect_status(201, "MKCOL source", &[], "").await;
    drive.append_as_colleague("tree/kept/leased", "content").await;
    for index in 0..20 {
        drive.append_as_colleague(&format!("tree/{}/{index}", ["kept", "emptied"][index % 2]), "content").await;
    }
    drive.get_colleague().acquire_lease("tree/kept/leased", TEST_TIMEOUT).await.unwrap();
    for request_line in ["MOVE source", "COPY source", "DELETE tree"] {
        // A refused transfer has deleted nothing.
        assert_eq!(
            (list_latest(&drive, "tree/kept").await.len(), list_latest(&drive, "tree/emptied").await.len()),
            (11, 10)
        );
        let reply = client.expect_status(207, request_line, &[("destination", "/dav/tree")], "").await.text;
        assert!(reply.contains("<D:href>/dav/tree/kept/leased</D:href><D:status>HTTP/1.1 423 Locked"), "{reply}");
        assert_eq!(reply.matches("<D:response>").count(), 1, "{reply}");
    }
    for (directory, expected_names) in [("", &["source", "tree"][..]), ("tree", &["kept"]), ("tree/kept", &["leased"])]
    {
        assert_eq!(list_latest(&drive, directory).await, expected_names);
    }
}

pub async fn list_latest(drive: &TestDrive, directory: &str) -> Vec<String> {
    let listing = drive.get_colleague().list_directory(directory).with_consistency(Consistency::Latest);
    listing.collect_pages().await.unwrap().into_iter().map(|entry| entry.name).collect()
}

#[tokio::test]
async fn transfer_replaces_each_kind_of_destination_and_keeps_its_history() {
    let drive = TestDrive::start_fleet().await;
    let client = drive.create_client("explorer");
    for method in ["COPY", "MOVE"] {
        for (source_suffix, destination_suffix) in [("/new", "/old"), ("/new", ""), ("", "/old")] {
            let directory = format!("{method}-{}-{}", source_suffix.len(), destination_suffix.len());
            let [source, destination] = ["a", "b"].map(|name| format!("{directory}/{}", name.repeat(255)));
            drive.append_as_colleague(&format!("{source}{source_suffix}"), "new").await;
            drive.append_as_colleague(&format!("{destination}{destination_suffix}"), "old").await;
            let header = [("destination", &*format!("/dav/{destination}"))];
            client.expect_status(204, &format!("{method} {source}"), &header, "").await;
            assert_eq!(drive.read_latest(&format!("{destination}{source_suffix}")).await.unwrap().1, "new");
            let history = drive.get_colleague().get_history(&format!("{destination}{destination_suffix}"));
            let versions = history.with_consistency(Consistency::Latest).collect_pages().await.unwrap();
            // A member is deleted. The destination itself is replaced in one version, with no deletion in between.
            let expected_states = [(1, false, 3), (2, !destination_suffix.is_empty(), 0)];
            let states = Vec::from_iter(versions.iter().map(|info| (info.version, info.deleted, info.size)));
            assert_eq!(states, expected_states, "{directory}");
            assert_eq!(list_latest(&drive, &directory).await.len(), if method == "COPY" { 2 } else { 1 });
        }
    }
}

#[tokio::test]
async fn copied_tree_has_its_empty_directories() {
    let drive = TestDrive::start_fleet().await;
    let client = drive.create_client("explorer");
    for directory in ["a", "a/b", "a/b/empty"] {
        client.expect_status(201, &format!("MKCOL {directory}"), &[], "").await;
    }
    client.expect_status(201, "COPY a", &[("destination", "/dav/copy")], "").await;
    client.expect_status(207, "PROPFIND copy/b/empty", &[("depth", "0")], "").await;
}

#[tokio::test]
async fn quota_properties_give_the_space_of_the_drive() {
    let drive = TestDrive::start_fleet().await;
    let client = drive.create_client("explorer");
    let get_space = || drive.get_laptop().client.build_call::<serde_json::Value>("GET".parse().unwrap(), "/v1/space");
    meshdrive_testbed::retry_until_ok(TEST_TIMEOUT, get_space).await.unwrap();
    let query = "<propfind xmlns='DAV:'><prop><quota-available-bytes/><quota-used-bytes/></prop></propfind>";
    let reply = client.expect_status(207, "PROPFIND ", &[("depth", "0")], query).await.text;
    let numbers = Vec::from_iter(reply.split(['<', '>']).filter_map(|text| text.parse::<u64>().ok()));
    assert!(matches!(numbers[..], [(1..), 0]) && !reply.contains("Not Found"), "{reply}");
    assert!(!client.expect_status(207, "PROPFIND ", &[("depth", "0")], "").await.text.contains("quota"));
}

#[tokio::test]
async fn refused_move_keeps_the_directory_that_it_would_replace() {
    let drive = TestDrive::start_fleet().await;
    for path in ["source", "tree/file"] {
        drive.append_as_colleague(path, "content").await;
    }
    drive.get_colleague().acquire_lease("source", TEST_TIMEOUT).await.unwrap();
    drive.create_client("explorer").expect_status(423, "MOVE source", &[("destination", "/dav/tree")], "").await;
    assert_eq!(drive.read_latest("tree/file").await, Some((1, "content".into())));
}
