//! Independent WebDAV clients.

use std::fs;
use std::process::Command;
use std::time::{Duration, SystemTime};

use meshdrive_testbed::fleet::run_command;

use crate::drive::TestDrive;

#[tokio::test]
#[ignore = "needs litmus"]
async fn litmus_passes() {
    let drive = TestDrive::start_fleet().await;
    let (url, token) = (format!("http://{}/dav/", drive.get_address()), drive.get_laptop().read_token().unwrap());
    let mut litmus = Command::new("litmus");
    let output =
        litmus.current_dir(&drive.fleet.directory).args(["--keep-going", &url, "user", &token]).output().unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    for suite in ["basic", "copymove", "props", "locks", "http"] {
        let summary = report.lines().find(|line| line.contains(&format!("summary for `{suite}'")));
        assert!(
            summary.is_some_and(|summary| summary.contains(" 0 failed")) && !report.contains("SKIPPED"),
            "{report}"
        );
    }
    println!("{report}");
}

fn run_rclone(drive: &TestDrive, peer_index: usize, arguments: &[&str]) -> anyhow::Result<String> {
    let peer = &drive.fleet.peers[peer_index];
    let password = run_command(Command::new("rclone").args(["obscure", "--", &peer.read_token()?]))?;
    let url = format!("http://{}/dav/", peer.spec.api.as_ref().unwrap());
    let options = ["--config", "", "--webdav-url", &url, "--webdav-user", "user", "--webdav-pass", password.trim()];
    run_command(Command::new("rclone").args(arguments).args(options))
}

#[tokio::test]
#[ignore = "needs rclone"]
async fn rclone_syncs_a_tree_that_checks_out_at_another_site() {
    let drive = TestDrive::start_fleet().await;
    let tree = drive.fleet.directory.join("tree");
    fs::create_dir(&tree).unwrap();
    // rclone sends at most 100 requests a second, and `node_modules` has thousands of files after the web page's check.
    let mut copy = Command::new("sh");
    copy.args(["-c", r#"tar -c --exclude node_modules protocol io frontends testing | tar -x -C "$0""#]).arg(&tree);
    run_command(copy.current_dir(env!("CARGO_MANIFEST_DIR"))).unwrap();
    fs::write(tree.join("größe #1 100%.las"), Vec::from_iter((0..5_000_000).map(|index| (index % 251) as u8))).unwrap();
    run_rclone(&drive, 4, &["sync", "--retries", "1", tree.to_str().unwrap(), ":webdav:tree"]).unwrap();
    fs::write(tree.join("protocol/core/Cargo.toml"), "").unwrap();
    fs::remove_dir_all(tree.join("io/net")).unwrap();
    run_rclone(&drive, 4, &["sync", "--retries", "1", tree.to_str().unwrap(), ":webdav:tree"]).unwrap();
    // A peer that has just caught up shows everything saved before its start.
    drive.fleet.peers[1].restart().unwrap();
    drive.fleet.peers[1].wait_until_ready().await.unwrap();
    run_rclone(&drive, 1, &["check", "--download", tree.to_str().unwrap(), ":webdav:tree"]).unwrap();
}

#[tokio::test]
#[ignore = "needs rclone"]
async fn rclone_users_take_turns_and_a_stale_upload_changes_nothing() {
    let drive = TestDrive::start_fleet().await;
    let copy_file = |peer_index: usize, is_upload: bool| {
        let local_path = drive.fleet.directory.join(format!("plan-{peer_index}"));
        let mut paths = [":webdav:plan", local_path.to_str().unwrap()];
        paths.rotate_left(usize::from(is_upload));
        run_rclone(&drive, peer_index, &["copyto", "--ignore-times", "--retries", "1", paths[0], paths[1]])
    };
    let append_line = |peer_index: usize| {
        let path = drive.fleet.directory.join(format!("plan-{peer_index}"));
        fs::write(&path, fs::read_to_string(&path).unwrap() + &peer_index.to_string()).unwrap();
    };
    drive.append_as_colleague("plan", "0").await;
    for (version, peer_index) in (1..).zip([4, 1, 4, 1]) {
        for peer in [4, 1].map(|index| &drive.fleet.peers[index]) {
            peer.client.read("plan").with_min_version(version).await.unwrap();
        }
        copy_file(peer_index, false).unwrap();
        append_line(peer_index);
        copy_file(peer_index, true).unwrap();
    }
    append_line(4);
    assert!(copy_file(4, true).is_err());
    assert_eq!(drive.read_latest("plan").await, Some((5, "04141".into())));
    assert_eq!(run_rclone(&drive, 1, &["lsf", ":webdav:"]).unwrap().trim(), "plan");
}

#[tokio::test]
#[ignore = "needs rclone"]
async fn rclone_syncs_an_edit_of_equal_size_and_survives_a_change_of_case() {
    let drive = TestDrive::start_fleet().await;
    let tree = drive.fleet.directory.join("tree");
    fs::create_dir(&tree).unwrap();
    let run_as_owncloud =
        |arguments: &[&str]| run_rclone(&drive, 4, &[arguments, &["--webdav-vendor", "owncloud"]].concat());
    let sync_tree = || run_as_owncloud(&["sync", "--retries", "1", tree.to_str().unwrap(), ":webdav:tree"]);
    for (time_seconds, text) in [(10, "1"), (12, "2"), (12, "2")] {
        fs::write(tree.join("Plan"), text).unwrap();
        let time = SystemTime::UNIX_EPOCH + Duration::from_secs(time_seconds);
        fs::File::open(tree.join("Plan")).unwrap().set_modified(time).unwrap();
        sync_tree().unwrap();
    }
    assert_eq!(drive.read_latest("tree/plan").await, Some((2, "2".into())));
    fs::rename(tree.join("Plan"), tree.join("plan")).unwrap();
    assert!(sync_tree().is_err());
    run_as_owncloud(&["moveto", ":webdav:tree/Plan", ":webdav:tree/plan"]).unwrap();
    sync_tree().unwrap();
    assert_eq!(drive.read_latest("tree/plan").await, Some((3, "2".into())));
}
