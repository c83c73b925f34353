//! A data directory of any released format must open whole in every later release.
//!
//! Never regenerate a released fixture. For a new format, add a fixture beside it with the ignored test below.

use std::path::{Path, PathBuf};

use anyhow::Result;
use bytes::Bytes;
use meshdrive_core::interface::{
    Administration, Drive, MoveRequest, ReadOptions, RemovalRequest, WriteMode, WriteOptions,
};
use meshdrive_node::Node;
use meshdrive_node::provision::DataDirectory;
use meshdrive_testbed::FleetSpec;

use crate::support::{LONG_TIMEOUT, launch_drives, list_names, parse_path, read_file, save_file};

/// The only server of a drive that began with four. Its keys protect nothing but this test data.
fn get_fixture_path(format_version: u32) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/fixtures/format-{format_version}"))
}

fn build_fixture_content(seed: usize, length: usize) -> Vec<u8> {
    (0..length).map(|index| (index % 251 + seed) as u8).collect()
}

fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    for entry in walkdir::WalkDir::new(source) {
        let entry = entry?;
        let target = destination.join(entry.path().strip_prefix(source)?);
        if entry.file_type().is_dir() {
            std::fs::create_dir(target)?;
        } else if entry.file_type().is_file() {
            std::fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}

#[tokio::test]
async fn every_version_in_format_2_is_readable() -> Result<()> {
    check_fixture(2).await
}

#[tokio::test]
async fn every_version_in_format_4_is_readable() -> Result<()> {
    check_fixture(4).await
}

async fn check_fixture(format_version: u32) -> Result<()> {
    let scratch_directory = tempfile::tempdir()?;
    let path = scratch_directory.path().join("peer");
    copy_directory(&get_fixture_path(format_version), &path)?;
    let mut directory = DataDirectory::open(&path)?;
    directory.config.listen = "127.0.0.1:0".parse()?;
    let node = Node::start(directory).await?;
    let expected_versions = [
        (
            "Plans/site.dwg",
            vec![
                Some(build_fixture_content(1, 10_000)),
                Some(build_fixture_content(2, 10)),
                Some(build_fixture_content(3, 5_000)),
            ],
        ),
        ("save.tmp", vec![Some(build_fixture_content(3, 5_000)), None]),
        ("log", vec![Some(Vec::new()), Some(b"one".to_vec()), Some(b"onetwo".to_vec())]),
    ];
    let options = ReadOptions { timeout: LONG_TIMEOUT, ..ReadOptions::default() };
    for (path, contents) in expected_versions {
        let history = node.list_history(&parse_path(path), Default::default(), options).await?.versions;
        assert_eq!(history.len(), contents.len(), "{path}");
        for (info, expected) in history.iter().zip(contents) {
            let content = read_file(&*node, path, ReadOptions { version: Some(info.version), ..options }).await;
            assert_eq!((info.deleted, content.ok()), (expected.is_none(), expected), "{info:?}");
        }
    }
    assert_eq!(list_names(&*node, "").await?, ["Plans", "log"]);
    assert_eq!(node.list_pins().await?[0].path, parse_path("Plans"));
    assert_eq!(node.get_status().await?.key_version, 3);
    Ok(())
}

#[tokio::test]
#[ignore = "writes the fixture, and fails if it exists"]
async fn write_fixture() -> Result<()> {
    let mut spec = FleetSpec::new(1, 4, 1);
    spec.extra.insert("shard_count".to_owned(), 2.into());
    let (fleet, drives) = launch_drives(spec).await?;
    let drive = &drives[0];
    drive.add_pin(&parse_path("Plans")).await?;
    let first = save_file(&drives[4], "Plans/site.dwg", None, &build_fixture_content(1, 10_000)).await?;
    let second = save_file(drive, "Plans/site.dwg", Some(&first), &build_fixture_content(2, 10)).await?;
    let temporary = save_file(drive, "save.tmp", None, &build_fixture_content(3, 5_000)).await?;
    let (from_etag, to_etag) = (Some(temporary.etag), Some(second.etag));
    let request = MoveRequest { from: temporary.path, to: second.path, from_etag, to_etag, ..Default::default() };
    drive.move_entry(request, WriteOptions::default()).await?;
    let log = save_file(drive, "log", None, b"").await?.path;
    drive.write_file(&log, WriteMode::Append, Bytes::from("one").into(), WriteOptions::default()).await?;
    drive
        .remove_access(RemovalRequest { members: vec!["user-0".into()], ..Default::default() }, LONG_TIMEOUT.into())
        .await?;
    drive.write_file(&log, WriteMode::Append, Bytes::from("two").into(), WriteOptions::default()).await?;
    let peers = (1..4).map(|index| format!("server-{index}")).collect();
    let rotation = drive.remove_access(RemovalRequest { peers, ..Default::default() }, LONG_TIMEOUT.into()).await?;
    assert_eq!(rotation.key_version, 3);
    // A crash leaves the write-ahead log and the redo log in the fixture too.
    fleet.kill_all()?;
    copy_directory(&fleet.peers[0].data_directory, &get_fixture_path(4))
}
