//! Moves into and out of a volume.

use meshdrive_testbed::Consistency;

use crate::drive::{LOCK_BODY, TEST_TIMEOUT, TestDrive};

async fn start_with_volume(paths: &[&'static str]) -> TestDrive {
    let drive = TestDrive::start_fleet().await;
    drive.fleet.create_volume("archive", None).await.unwrap();
    for path in paths {
        drive.append_as_colleague(path, path).await;
    }
    drive
}

async fn read_text(drive: &TestDrive, path: &str) -> Option<String> {
    drive.read_latest(path).await.map(|(_, text)| text)
}

#[tokio::test]
async fn file_is_moved_between_volumes_unless_it_would_replace_an_unread_edit() {
    let drive = start_with_volume(&["plan", "draft", "archive/final"]).await;
    let client = drive.create_client("explorer");
    client.expect_status(201, "MOVE plan", &[("Destination", "/dav/archive/plan")], "").await;
    assert_eq!(read_text(&drive, "archive/plan").await.as_deref(), Some("plan"));
    assert_eq!(read_text(&drive, "plan").await, None);

    client.expect_status(200, "GET archive/final", &[], "").await;
    drive.append_as_colleague("archive/final", "!").await;
    client.expect_status(412, "MOVE draft", &[("Destination", "/dav/archive/final")], "").await;
    assert_eq!(read_text(&drive, "draft").await.as_deref(), Some("draft"));
    client.expect_status(400, "MOVE archive", &[("Destination", "/dav/attic")], "").await;
}

#[tokio::test]
async fn repeated_move_of_a_directory_keeps_what_the_first_has_moved() {
    let drive = start_with_volume(&["job/plan", "job/raw/scan"]).await;
    let (client, destination) = (drive.create_client("explorer"), [("Destination", "/dav/archive/job")]);
    let colleague = drive.get_colleague();
    let lease = colleague.acquire_lease("job/plan", TEST_TIMEOUT).await.unwrap();
    client.expect_status(207, "MOVE job", &destination, "").await;
    assert_eq!(read_text(&drive, "job/plan").await.as_deref(), Some("job/plan"));
    colleague.release_lease("job/plan", lease.lease_epoch).await.unwrap();
    client.expect_status(204, "MOVE job", &destination, "").await;
    for path in ["job/plan", "job/raw/scan"] {
        assert_eq!(read_text(&drive, &format!("archive/{path}")).await.as_deref(), Some(path));
    }
    assert!(colleague.read_metadata("job").with_consistency(Consistency::Latest).await.is_err());
}

#[tokio::test]
async fn first_part_takes_its_whole_shapefile_into_a_volume() {
    let paths = ["job/roads.shp", "job/roads.shx", "job/roads.dbf", "job/roads.prj"];
    let (drive, names) = (start_with_volume(&paths).await, paths.map(|path| &path[4..]));
    let client = drive.create_client("explorer");
    for name in names {
        client
            .expect_status(201, &format!("MOVE job/{name}"), &[("Destination", &format!("/dav/archive/{name}"))], "")
            .await;
        for (path, name) in paths.into_iter().zip(names) {
            assert_eq!(read_text(&drive, &format!("archive/{name}")).await.as_deref(), Some(path));
            assert_eq!(read_text(&drive, path).await, None);
        }
    }
    client.expect_status(404, "MOVE job/roads.dbf", &[("Destination", "/dav/roads.dbf")], "").await;
}

#[tokio::test]
async fn move_into_a_volume_accepts_the_clients_lock_and_names_each_failure() {
    let drive = start_with_volume(&["job/first", "job/second", "job/own"]).await;
    for path in ["job/first", "job/second"] {
        drive.get_colleague().acquire_lease(path, TEST_TIMEOUT).await.unwrap();
    }
    let client = drive.create_client("explorer");
    let token = client.expect_status(200, "LOCK job/own", &[], LOCK_BODY).await.lock_token;
    let headers = [("Destination", "/dav/archive/job"), ("If", &format!("</dav/job/own> ({token})"))];
    let text = client.expect_status(207, "MOVE job", &headers, "").await.text;
    assert!(text.contains("job/first") && text.contains("job/second") && !text.contains("job/own"), "{text}");
    assert_eq!(read_text(&drive, "archive/job/own").await.as_deref(), Some("job/own"));
    drive.create_client("rclone/v1.60").expect_status(423, "MOVE job", &headers, "").await;
}
