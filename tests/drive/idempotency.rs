//! A used idempotency key returns the first result only for the same method and body.

use std::cell::Cell;
use std::time::Instant;

use anyhow::Result;
use bytes::Bytes;
use futures::future::join_all;
use meshdrive_client::HttpDrive;
use meshdrive_core::interface::{
    Attributes, Drive, DriveError, DriveResult, FileSetPart, MoveRequest, VersionInfo, WriteMode, WriteOptions,
};
use meshdrive_testbed::FleetSpec;

use crate::support::{LONG_TIMEOUT, build_content, launch_drives, parse_path, read_latest, save_file};

#[derive(Clone, Debug)]
enum Request {
    Write(WriteMode, Vec<u8>),
    /// The content of the second file.
    FileSet(&'static str),
    /// The suffix of the source's path.
    Move(&'static str),
    SetMode(u32),
    Delete,
}

fn build_options(key: &str) -> WriteOptions {
    WriteOptions { idempotency_key: Some(key.to_owned()), timeout: LONG_TIMEOUT, ..WriteOptions::default() }
}

/// Sends `request` for `files[0]`. The other files are the sources of moves.
async fn send_request(drive: &HttpDrive, request: Request, files: &[VersionInfo]) -> DriveResult<VersionInfo> {
    let (path, base_etag) = (&files[0].path, Some(files[0].etag));
    let options = WriteOptions { base_etag, ..build_options("key") };
    match request {
        Request::Write(mode, body) => drive.write_file(path, mode, Bytes::from(body).into(), options).await,
        Request::FileSet(content) => {
            let parts = [(path.clone(), base_etag, "main"), (parse_path(&format!("{path}.dbf")), None, content)];
            let parts = parts.map(|(path, base_etag, content)| {
                let body = Bytes::from(content).into();
                Ok(FileSetPart {
                    path,
                    base_etag,
                    lease_epoch: None,
                    attributes: Attributes::default(),
                    change: Default::default(),
                    body,
                })
            });
            Ok(drive.write_file_set(Box::pin(futures::stream::iter(parts)), build_options("key")).await?.remove(0))
        }
        Request::Move(suffix) => {
            let source =
                files.iter().find(|file| file.path.as_str().ends_with(suffix)).expect("a source has the suffix");
            let (from, from_etag) = (source.path.clone(), Some(source.etag));
            let request = MoveRequest { from, to: path.clone(), from_etag, to_etag: base_etag, ..Default::default() };
            drive.move_entry(request, build_options("key")).await
        }
        Request::SetMode(mode) => {
            let attributes = Attributes { mode: Some(mode), ..Attributes::default() };
            drive.set_attributes(path, WriteOptions { attributes, ..options }).await
        }
        Request::Delete => drive.delete_file(path, options).await,
    }
}

#[tokio::test]
async fn key_of_each_request_is_refused_for_every_other_request() -> Result<()> {
    let (_fleet, drives) = launch_drives(FleetSpec::new(2, 4, 0)).await?;
    // Long enough for the check that precedes the upload. The two bodies differ only in the last byte.
    let build_long_body = |last_byte| [build_content(1, 4 << 20), vec![last_byte]].concat();
    let requests = [
        Request::Write(WriteMode::Replace, b"one".into()),
        Request::Write(WriteMode::Replace, b"two".into()),
        Request::Write(WriteMode::Replace, build_long_body(1)),
        Request::Write(WriteMode::Replace, build_long_body(2)),
        Request::Write(WriteMode::Append, b"one".into()),
        Request::Write(WriteMode::Patch { offset: 0 }, b"one".into()),
        Request::Write(WriteMode::Patch { offset: 1 }, b"one".into()),
        Request::Write(WriteMode::Edit { ranges: vec![0..1, 2..4], size: 4 }, b"one".into()),
        Request::Write(WriteMode::Restore { version: 1 }, Vec::new()),
        Request::FileSet("one"),
        Request::FileSet("two"),
        Request::Move(".new"),
        Request::Move(".bak"),
        Request::SetMode(0o600),
        Request::SetMode(0o700),
        Request::Delete,
    ];
    for (first_index, first_request) in requests.iter().enumerate() {
        let mut files = Vec::new();
        for suffix in ["", ".new", ".bak"] {
            files.push(save_file(&drives[0], &format!("{first_index}{suffix}"), None, b"old").await?);
        }
        let first = send_request(&drives[0], first_request.clone(), &files).await?;
        for (index, request) in requests.iter().enumerate() {
            match send_request(&drives[index % 4], request.clone(), &files).await {
                Ok(retry) if index == first_index => assert_eq!(retry, first),
                Err(DriveError::IdempotencyKeyReused(detail)) if index != first_index => {
                    assert!(detail.contains("another method or body"), "{detail}");
                }
                result => panic!("request {index} after request {first_index} returned {result:?}"),
            }
        }
        let result = drives[1].create_directory(&first.path, build_options("key")).await;
        assert!(matches!(result, Err(DriveError::IdempotencyKeyReused(_))), "{result:?}");
    }
    Ok(())
}

#[tokio::test]
async fn one_of_two_concurrent_appends_with_one_key_is_saved() -> Result<()> {
    const KEY_COUNT: usize = 150;
    let (_fleet, drives) = launch_drives(FleetSpec::new(2, 4, 0)).await?;
    let path = save_file(&drives[0], "log", None, b"").await?.path;
    let format_line = |index| format!("{index:04}\n");
    // The appends queue at one log, and give up after three quarters of their timeout. On a slow machine some do, and
    // those are retried for as long as others finish.
    let finished_count = Cell::new(0);
    let append_line = async |index: usize| loop {
        let (body, options) = (Bytes::from(format_line(index)).into(), build_options(&(index / 2).to_string()));
        let (start_time, earlier_count) = (Instant::now(), finished_count.get());
        let result = drives[index % drives.len()].write_file(&path, WriteMode::Append, body, options).await;
        let has_timed_out = matches!(result, Err(DriveError::Unavailable(_) | DriveError::OutcomeUnknown))
            && start_time.elapsed() >= LONG_TIMEOUT * 3 / 4;
        if !has_timed_out || finished_count.get() == earlier_count {
            finished_count.update(|count| count + usize::from(!has_timed_out));
            return result;
        }
    };
    let results = join_all((0..2 * KEY_COUNT).map(append_line)).await;
    let content = String::from_utf8(read_latest(&drives[0], "log").await?)?;
    for (index, result) in results.iter().enumerate() {
        let is_saved = content.contains(&format_line(index));
        let is_refused = matches!(result, Err(DriveError::IdempotencyKeyReused(_)));
        assert_eq!((result.is_ok(), is_refused), (is_saved, !is_saved), "append {index}: {result:?}");
    }
    assert_eq!(content.lines().count(), KEY_COUNT);
    Ok(())
}

#[tokio::test]
async fn key_of_a_move_is_refused_for_another_move_from_either_of_its_paths() -> Result<()> {
    let (_fleet, drives) = launch_drives(FleetSpec::new(2, 4, 0)).await?;
    let send_move = async |source: &VersionInfo, to| {
        let (from, from_etag, to) = (source.path.clone(), Some(source.etag), parse_path(to));
        drives[1].move_entry(MoveRequest { from, to, from_etag, ..Default::default() }, build_options("key")).await
    };
    let original = save_file(&drives[0], "a", None, b"content").await?;
    let moved = send_move(&original, "b").await?;
    for source in [&original, &moved] {
        let result = send_move(source, "c").await;
        assert!(matches!(result, Err(DriveError::IdempotencyKeyReused(_))), "{result:?}");
    }
    assert_eq!(send_move(&original, "b").await?, moved);
    Ok(())
}
