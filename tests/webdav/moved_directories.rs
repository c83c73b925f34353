//! Bases and locks follow a file whose directory is moved.

use meshdrive_testbed::{Client, Consistency};

use crate::drive::{LOCK_BODY, TestDrive};

/// Moves the only directory of the drive, and waits until the laptop shows that.
async fn move_as_colleague(drive: &TestDrive, from: &str, to: &str) {
    let list_root = |client: &Client| client.list_directory("").with_consistency(Consistency::Latest).collect_pages();
    let etag = list_root(drive.get_colleague()).await.unwrap().remove(0).etag.unwrap();
    drive.get_colleague().move_path(from, &etag, to, None).await.unwrap();
    list_root(&drive.get_laptop().client).await.unwrap();
}

#[tokio::test]
async fn stale_save_is_refused_at_the_new_path_and_at_the_old_one() {
    let drive = TestDrive::start_fleet().await;
    let editor = drive.create_client("editor");
    for path in ["site/plan", "site/notes"] {
        drive.append_as_colleague(path, "1").await;
        editor.expect_status(200, &format!("GET {path}"), &[], "").await;
    }
    drive.append_as_colleague("site/plan", "2").await;
    move_as_colleague(&drive, "site", "renamed").await;
    editor.expect_status(412, "PUT renamed/plan", &[], "stale").await;
    editor.expect_status(412, "DELETE renamed", &[], "").await;
    editor.expect_status(204, "PUT renamed/notes", &[], "current").await;

    editor.expect_status(201, "MOVE renamed", &[("destination", "/dav/archive")], "").await;
    drive.get_laptop().restart().unwrap();
    drive.get_laptop().wait_until_ready().await.unwrap();
    editor.expect_status(412, "PUT archive/plan", &[], "stale").await;
    drive.get_colleague().list_directory("").with_consistency(Consistency::Latest).collect_pages().await.unwrap();
    drive.append_as_colleague("renamed/notes", "other file").await;
    editor.expect_status(412, "PUT renamed/notes", &[], "edit of the moved file").await;
    editor.expect_status(201, "PUT renamed/plan", &[], "new file").await;
}

#[tokio::test]
async fn save_by_swapping_directories_keeps_the_client_current() {
    let drive = TestDrive::start_fleet().await;
    let editor = drive.create_client("editor");
    drive.append_as_colleague("package/data", "1").await;
    editor.expect_status(200, "GET package/data", &[], "").await;
    for _ in 0..2 {
        editor.expect_status(201, "MKCOL temporary", &[], "").await;
        editor.expect_status(201, "PUT temporary/data", &[], "2").await;
        editor.expect_status(201, "MOVE package", &[("destination", "/dav/backup")], "").await;
        editor.expect_status(201, "MOVE temporary", &[("destination", "/dav/package")], "").await;
        editor.expect_status(204, "DELETE backup", &[], "").await;
        editor.expect_status(204, "PUT package/data", &[], "3").await;
    }
    let listing = drive.get_laptop().client.list_directory("package").collect_pages().await.unwrap();
    assert_eq!(listing.len(), 1);
}

#[tokio::test]
async fn lock_follows_its_file_and_leaves_the_old_path_free() {
    let drive = TestDrive::start_fleet().await;
    let (editor, other) = (drive.create_client("editor"), drive.create_client("other"));
    drive.append_as_colleague("site/plan", "1").await;
    let token = editor.expect_status(200, "LOCK site/plan", &[], LOCK_BODY).await.lock_token;
    let condition = format!("({token})");
    move_as_colleague(&drive, "site", "renamed").await;

    other.expect_status(201, "MKCOL site", &[], "").await;
    other.expect_status(201, "PUT site/plan", &[], "other file").await;
    editor.expect_status(412, "PUT site/plan", &[("if", &condition)], "2").await;
    other.expect_status(423, "PUT renamed/plan", &[], "2").await;
    editor.expect_status(204, "PUT renamed/plan", &[("if", &condition)], "2").await;
    editor.expect_status(204, "UNLOCK site/plan", &[("lock-token", &token)], "").await;
    other.expect_status(204, "PUT renamed/plan", &[], "3").await;
}
