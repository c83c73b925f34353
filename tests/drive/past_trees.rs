//! Deleted entries, trees as they were, and paths after moves of their directories.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::Result;
use bytes::Bytes;
use meshdrive_client::HttpDrive;
use meshdrive_core::interface::{
    Consistency, DEFAULT_TIMEOUT, Drive, DriveError, DriveResult, FileKind, MoveRequest, PageRequest, ReadOptions,
    VersionInfo, WriteMode, WriteOptions,
};
use meshdrive_testbed::FleetSpec;

use crate::support::{build_read_options, launch_drives, parse_path, read_file, read_latest, save_file};

pub async fn move_path(drive: &HttpDrive, from: &str, to: &str) -> DriveResult<VersionInfo> {
    let (from, to) = (parse_path(from), parse_path(to));
    let from_etag = Some(drive.get_info(&from, build_read_options(Consistency::Latest)).await?.etag);
    drive.move_entry(MoveRequest { from, to, from_etag, ..MoveRequest::default() }, WriteOptions::default()).await
}

fn build_past_options(time_ns: i64) -> ReadOptions {
    ReadOptions { at: Some(time_ns), ..build_read_options(Consistency::Latest) }
}

/// Lists one entry a page. A directory's name ends with `/`, and a deleted entry's begins with `-`.
async fn list_entries(drive: &HttpDrive, path: &str, options: ReadOptions) -> DriveResult<Vec<String>> {
    let (mut names, mut cursor) = (Vec::new(), None);
    loop {
        let page = drive.list_directory(&parse_path(path), PageRequest { cursor, limit: Some(1) }, options).await?;
        for entry in page.entries {
            let suffix = if entry.kind == FileKind::Directory { "/" } else { "" };
            names.push(format!("{}{}{suffix}", if entry.deleted { "-" } else { "" }, entry.name));
        }
        cursor = page.next_cursor;
        if cursor.is_none() {
            names.sort();
            return Ok(names);
        }
    }
}

#[tokio::test]
async fn files_of_a_directory_that_was_removed_and_replaced_stay_reachable() -> Result<()> {
    let (_fleet, drives) = launch_drives(FleetSpec::new(2, 4, 1)).await?;
    let (writer, reader) = (&drives[0], &drives[4]);
    let mut files = Vec::new();
    for path in ["J/a", "J/both", "J/sub/b", "other/both", "other/new"] {
        files.push(save_file(writer, path, None, path.as_bytes()).await?);
    }
    let past = build_past_options(SystemTime::now().duration_since(UNIX_EPOCH)?.as_nanos() as i64);
    let with_deleted = ReadOptions { deleted: true, ..build_read_options(Consistency::Latest) };
    for file in &files[..3] {
        writer.delete_file(&file.path, WriteOptions { base_etag: Some(file.etag), ..Default::default() }).await?;
    }
    for path in ["J/sub", "J"] {
        writer.remove_directory(&parse_path(path), WriteOptions::default()).await?;
    }
    assert_eq!(list_entries(reader, "", with_deleted).await?, ["-J/", "other/"]);
    assert_eq!(list_entries(reader, "J", with_deleted).await?, ["-a", "-both", "-sub/"]);
    let moved = move_path(writer, "other", "J").await?;

    assert_eq!(list_entries(reader, "", with_deleted).await?, ["-other/", "J/"]);
    assert_eq!(list_entries(reader, "J", with_deleted).await?, ["-a", "-both", "-sub/", "both", "new"]);
    assert_eq!(list_entries(reader, "J/sub", with_deleted).await?, ["-b"]);
    assert_eq!(list_entries(reader, "J", past).await?, ["a", "both", "sub/"]);
    for file in &files {
        assert_eq!(read_file(reader, file.path.as_str(), past).await?, file.path.as_str().as_bytes());
    }
    assert_eq!(list_entries(reader, "", build_past_options(moved.saved_ns - 1)).await?, ["other/"]);
    assert_eq!(list_entries(reader, "", build_past_options(moved.saved_ns)).await?, ["J/"]);
    assert!(list_entries(reader, "", build_past_options(0)).await?.is_empty());
    assert!(matches!(read_file(reader, "J/new", past).await, Err(DriveError::NotFound { .. })));

    let path = parse_path("J/sub/b");
    assert!(matches!(read_latest(reader, path.as_str()).await, Err(DriveError::NotFound { .. })));
    assert_eq!(reader.list_history(&path, PageRequest::default(), ReadOptions::default()).await?.versions.len(), 2);
    reader.write_file(&path, WriteMode::Restore { version: 1 }, Bytes::new().into(), WriteOptions::default()).await?;
    assert_eq!(read_latest(writer, path.as_str()).await?, b"J/sub/b");
    assert_eq!(read_latest(writer, "J/both").await?, b"other/both");
    Ok(())
}

#[tokio::test]
async fn time_selects_each_version_of_a_long_history() -> Result<()> {
    let (_fleet, drives) = launch_drives(FleetSpec::new(2, 4, 0)).await?;
    let (path, mut times) = (parse_path("log"), Vec::new());
    for _ in 0..200 {
        let saved =
            drives[0].write_file(&path, WriteMode::Append, Bytes::new().into(), WriteOptions::default()).await?;
        times.push(saved.saved_ns);
    }
    for (version, time_ns) in (1..).zip(times) {
        assert_eq!(drives[1].get_info(&path, build_past_options(time_ns)).await?.version, version);
        let earlier = drives[1].get_info(&path, build_past_options(time_ns - 1)).await;
        assert_eq!(earlier.map_or(0, |info| info.version), version - 1);
    }
    Ok(())
}

#[tokio::test]
async fn file_id_leads_to_its_directory_after_moves() -> Result<()> {
    let (_fleet, drives) = launch_drives(FleetSpec::new(2, 4, 1)).await?;
    let (path, ttl) = (parse_path("a/b/unsaved"), Duration::from_secs(1));
    let file_id = drives[4].acquire_lease(&path, ttl, WriteOptions::default()).await?.file_id;
    for (from, to, expected) in [("a", "c", "c/b"), ("c/b", "d/E", "d/E")] {
        move_path(&drives[0], from, to).await?;
        assert_eq!(drives[4].locate_file(file_id, DEFAULT_TIMEOUT).await?, parse_path(expected));
    }
    let result = drives[4].locate_file("1".repeat(64).parse()?, DEFAULT_TIMEOUT).await;
    assert!(matches!(result, Err(DriveError::NotFound { .. })), "{result:?}");
    Ok(())
}

#[tokio::test]
async fn move_that_would_exceed_the_path_limit_is_refused() -> Result<()> {
    let (_fleet, drives) = launch_drives(FleetSpec::new(2, 4, 1)).await?;
    let suffix = format!("/{}", "x".repeat(249)).repeat(16);
    save_file(&drives[0], &format!("a{suffix}"), None, b"deep").await?;
    // A move checks the entries that its peer has received.
    read_file(&drives[4], &format!("a{suffix}"), ReadOptions { min_version: 1, ..Default::default() }).await?;
    let result = move_path(&drives[4], "a", &"b".repeat(97)).await;
    assert!(matches!(&result, Err(DriveError::InvalidRequest(detail)) if detail.contains("4097")), "{result:?}");
    let moved = move_path(&drives[4], "a", &"b".repeat(96)).await?;
    assert_eq!(read_latest(&drives[0], &format!("{}{suffix}", moved.path)).await?, b"deep");
    Ok(())
}
