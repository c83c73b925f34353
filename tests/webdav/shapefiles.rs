//! A client that saves or moves the parts of a shapefile by separate requests.

use futures::future::join_all;

use crate::drive::TestDrive;

const NAMES: [&str; 5] = ["sites.dbf", "sites.prj", "sites.qix", "sites.shp", "sites.shx"];

#[tokio::test]
async fn first_move_to_another_directory_moves_all_parts_and_the_others_succeed() {
    let drive = TestDrive::start_fleet().await;
    let explorer = drive.create_client("explorer");
    for directory in ["job", "archive", "final"] {
        explorer.expect_status(201, &format!("MKCOL {directory}"), &[], "").await;
    }
    for name in NAMES {
        explorer.expect_status(201, &format!("PUT job/{name}"), &[], name).await;
    }
    let move_part = async |name: &str, from: &str, to: &str, status| {
        let headers = [("destination", &*format!("/dav/{to}/{name}")), ("overwrite", "F")];
        explorer.expect_status(status, &format!("MOVE {from}/{name}"), &headers, "").await;
    };
    move_part(NAMES[0], "job", "archive", 201).await;
    for name in NAMES {
        assert_eq!(drive.read_latest(&format!("job/{name}")).await, None, "{name}");
        move_part(name, "job", "archive", 201).await;
        move_part(name, "job", "final", 404).await;
    }
    // rclone sends several requests at once.
    let record_parts = ["sites.dbf", "sites.shp", "sites.shx"];
    join_all(record_parts.map(|name| move_part(name, "archive", "final", 201))).await;
    for name in NAMES {
        assert_eq!(drive.read_latest(&format!("final/{name}")).await, Some((1, name.to_owned())));
    }
}

#[tokio::test]
async fn etag_of_the_main_part_stays_valid_after_a_save_of_another_part() {
    let drive = TestDrive::start_fleet().await;
    let editor = drive.create_client("editor");
    let etag = drive.append_as_colleague("sites.shp", "first").await;
    editor.expect_status(200, "GET sites.shp", &[("if-match", &etag)], "").await;
    editor.expect_status(201, "PUT sites.dbf", &[], "second").await;
    assert_eq!(drive.read_latest("sites.shp").await, Some((2, "first".to_owned())));
    editor.expect_status(204, "PUT sites.shp", &[("if-match", &etag)], "second").await;
    editor.expect_status(412, "PUT sites.shp", &[("if-match", &etag)], "third").await;
}
