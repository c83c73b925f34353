//! Independent WebDAV clients.

use std::fs;
use std::path::Path;
use std::process::Command;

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

fn run_rclone(
    drive: &TestDrive,
    peer_index: usize,
    arguments: &[&str],
    local_directory: &Path,
) -> anyhow::Result<String> {
    let peer = &drive.fleet.peers[peer_index];
    let password = run_command(Command::new("rclone").args(["obscure", "--", &peer.read_token()?]))?;
    let url = format!("http://{}/dav/", peer.spec.api.as_ref().unwrap());
    let options = ["--config", "", "--webdav-url", &url, "--webdav-user", "user", "--webdav-pass", password.trim()];
    run_command(Command::new("rclone").args(arguments).arg(local_directory).arg(":webdav:tree").args(options))
}

#[tokio::test]
#[ignore = "needs rclone"]
async fn rclone_syncs_a_tree_that_checks_out_at_another_site() {
    let drive = TestDrive::start_fleet().await;
    let tree = drive.fleet.directory.join("tree");
    fs::create_dir(&tree).unwrap();
    // rclone sends at most 100 requests a second, and `node_modules` has thousands of files after the web page's check.
    let mut copy = Command::new("sh");
    copy.args(["-c", r#"tar -c --exclude node_modules . | tar -x -C "$0""#]).arg(&tree);
    run_command(copy.current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/crates"))).unwrap();
    fs::write(tree.join("größe #1 100%.las"), Vec::from_iter((0..5_000_000).map(|index| (index % 251) as u8))).unwrap();
    run_rclone(&drive, 4, &["sync", "--retries", "1"], &tree).unwrap();
    fs::write(tree.join("core/Cargo.toml"), "").unwrap();
    fs::remove_dir_all(tree.join("net")).unwrap();
    run_rclone(&drive, 4, &["sync", "--retries", "1"], &tree).unwrap();
    // A peer that has just caught up shows everything saved before its start.
    drive.fleet.peers[1].restart().unwrap();
    drive.fleet.peers[1].wait_until_ready().await.unwrap();
    run_rclone(&drive, 1, &["check", "--download"], &tree).unwrap();
}
