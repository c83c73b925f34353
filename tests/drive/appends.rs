//! Appends and moves apply exactly once: in batches, after a key rotation, and across a directory move.

use anyhow::Result;
use bytes::Bytes;
use futures::future::try_join_all;
use meshdrive_core::interface::{Administration, Drive, MoveRequest, RemovalRequest, WriteMode, WriteOptions};
use meshdrive_testbed::FleetSpec;

use crate::support::{LONG_TIMEOUT, build_content, launch_drives, list_names, parse_path, read_latest, save_file};

#[tokio::test]
async fn burst_of_appends_gives_each_its_own_version_and_replicas() -> Result<()> {
    const APPEND_COUNT: usize = 600;
    let (_fleet, drives) = launch_drives(FleetSpec::new(2, 5, 0)).await?;
    let path = parse_path("log");
    // Every append is sent through two peers of one member at once.
    let appends = (0..2 * APPEND_COUNT).map(|call_index| {
        let line = format!("{:04}\n", call_index / 2);
        let options =
            WriteOptions { idempotency_key: Some(line.trim().to_owned()), timeout: LONG_TIMEOUT, ..Default::default() };
        drives[call_index % drives.len()].write_file(&path, WriteMode::Append, Bytes::from(line).into(), options)
    });
    let versions = try_join_all(appends).await?;
    let content = String::from_utf8(read_latest(&drives[0], "log").await?)?;
    let lines: Vec<&str> = content.lines().collect();
    assert_eq!(lines.len(), APPEND_COUNT);
    for (call_index, info) in versions.iter().enumerate() {
        assert_eq!(lines[info.version as usize - 1].parse::<usize>()?, call_index / 2);
        assert!(info.replicas.len() >= 3 && !info.replicas.contains(&info.peer), "{info:?}");
    }
    Ok(())
}

#[tokio::test]
async fn append_that_encrypts_a_large_file_again_keeps_its_turn() -> Result<()> {
    let mut spec = FleetSpec::new(2, 4, 1);
    // Sending the file again takes 2 s, which is longer than an append waits in a queue.
    spec.peers[1].upload_limit = Some(1_000_000);
    let (_fleet, drives) = launch_drives(spec).await?;
    let content = build_content(1, 2_000_000);
    let path = save_file(&drives[0], "log", None, &content).await?.path;
    drives[0]
        .remove_access(RemovalRequest { members: vec!["user-0".into()], ..Default::default() }, LONG_TIMEOUT.into())
        .await?;
    let options = WriteOptions { timeout: LONG_TIMEOUT, ..WriteOptions::default() };
    assert_eq!(drives[1].write_file(&path, WriteMode::Append, Bytes::from("!").into(), options).await?.key_version, 2);
    assert_eq!(read_latest(&drives[2], "log").await?, [&content[..], b"!"].concat());
    Ok(())
}

#[tokio::test]
async fn retry_after_a_directory_move_returns_the_first_result() -> Result<()> {
    let (_fleet, drives) = launch_drives(FleetSpec::new(2, 4, 0)).await?;
    let append = async |key: &str| {
        let options = WriteOptions { idempotency_key: Some(key.into()), ..WriteOptions::default() };
        drives[0].write_file(&parse_path("old/day/log"), WriteMode::Append, Bytes::from("line").into(), options).await
    };
    let first = append("first").await?;
    let directory = drives[0].get_info(&parse_path("old"), Default::default()).await?;
    let request = MoveRequest {
        from: directory.path,
        to: parse_path("new"),
        from_etag: Some(directory.etag),
        ..Default::default()
    };
    drives[0].move_entry(request, WriteOptions::default()).await?;
    assert_eq!(append("first").await?, first);
    assert_eq!(list_names(&drives[1], "").await?, ["new"]);
    assert_ne!(append("second").await?.file_id, first.file_id);
    assert_eq!(append("first").await?, first);
    Ok(())
}

#[tokio::test]
async fn retried_move_returns_the_first_result_also_after_its_parent_was_moved() -> Result<()> {
    let (_fleet, drives) = launch_drives(FleetSpec::new(2, 4, 0)).await?;
    let drive = &drives[0];
    let create_file = async |path: &str| {
        drive.write_file(&parse_path(path), WriteMode::Append, Bytes::from("x").into(), WriteOptions::default()).await
    };
    let send_move = async |request: &MoveRequest| {
        let options = WriteOptions { idempotency_key: Some(request.from.as_str().into()), ..WriteOptions::default() };
        drive.move_entry(request.clone(), options).await
    };
    try_join_all(["old/file", "old/case", "old/directory/file"].map(create_file)).await?;
    let mut moves = Vec::new();
    for (from, to) in [("old/file", "file"), ("old/case", "old/CASE"), ("old/directory", "old/renamed"), ("old", "new")]
    {
        let source = drive.get_info(&parse_path(from), Default::default()).await?;
        let request =
            MoveRequest { from: source.path, to: parse_path(to), from_etag: Some(source.etag), ..Default::default() };
        let first = send_move(&request).await?;
        assert_eq!(send_move(&request).await?, first);
        moves.push((request, first));
    }
    for path in ["unrelated", "old/file"] {
        create_file(path).await?;
        for (request, first) in &moves {
            assert_eq!(&send_move(request).await?, first, "after creating {path}");
        }
    }
    assert_eq!(list_names(drive, "old").await?, ["file"]);

    // Concurrent calls all see a directory at the source.
    let source = drive.get_info(&parse_path("new"), Default::default()).await?;
    let request =
        MoveRequest { from: source.path, to: parse_path("last"), from_etag: Some(source.etag), ..Default::default() };
    let results = try_join_all([&request; 4].map(send_move)).await?;
    assert!(results.iter().all(|result| *result == results[0]), "{results:?}");
    Ok(())
}
