//! The peer's memory does not grow with the clients' demands, and clients that never read keep no other waiting.

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::try_join_all;
use meshdrive_client::HttpDrive;
use meshdrive_core::interface::{Drive, ReadOptions, VersionInfo, WriteMode, WriteOptions};
use meshdrive_testbed::{Fleet, FleetSpec, Peer, retry_until_ok};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::UnixStream;

use crate::support::{BINARY, LONG_TIMEOUT, generate_bytes};

/// The shares of the budget that one test uses, the connections, and the rest of a laptop.
const MAX_PEAK_BYTES: u64 = 512 << 20;

async fn launch_laptop() -> Result<(Fleet, HttpDrive)> {
    let fleet = Fleet::launch(BINARY, FleetSpec::new(1, 4, 1)).await?;
    let drive = HttpDrive::from_data_directory(&fleet.peers[4].data_directory)?;
    Ok((fleet, drive))
}

fn assert_peak_is_bounded(peer: &Peer) -> Result<()> {
    let peak_bytes = peer.measure_usage()?.peak_rss_bytes;
    ensure!(peak_bytes < MAX_PEAK_BYTES, "the peak RSS is {} MiB", peak_bytes >> 20);
    Ok(())
}

async fn save_content(drive: &HttpDrive, path: &str, content: &Bytes) -> Result<VersionInfo> {
    let options = WriteOptions { timeout: LONG_TIMEOUT, ..WriteOptions::default() };
    Ok(drive.write_file(&path.parse()?, WriteMode::Replace, content.clone().into(), options).await?)
}

async fn read_content(drive: &HttpDrive, path: &str) -> Result<Vec<u8>> {
    let reader = drive.open_file(&path.parse()?, ReadOptions::default()).await?;
    Ok(reader.read_range(0..u64::MAX, LONG_TIMEOUT).await?.map_ok(Vec::from).try_concat().await?)
}

/// Requests `target`, and reads the head of the response but not its body.
async fn begin_response(peer: &Peer, target: &str) -> Result<BufReader<UnixStream>> {
    let connect = || UnixStream::connect(peer.data_directory.join("api.sock"));
    let mut stream = BufReader::new(retry_until_ok(LONG_TIMEOUT, connect).await?);
    stream
        .write_all(format!("GET {target} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n").as_bytes())
        .await?;
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") && stream.read_line(&mut head).await? > 0 {}
    ensure!(head.starts_with("HTTP/1.1 200"), "{head}");
    Ok(stream)
}

#[tokio::test]
async fn unread_downloads_hold_no_chunks_and_resume_where_they_stopped() -> Result<()> {
    let (fleet, drive) = launch_laptop().await?;
    let content = generate_bytes(9_000_000);
    save_content(&drive, "scan", &content).await?;
    let mut unread = try_join_all((0..300).map(|_| begin_response(&fleet.peers[4], "/v1/files/scan"))).await?;
    assert!(read_content(&drive, "scan").await? == content);
    for stream in unread.iter_mut().step_by(30) {
        let mut body = Vec::new();
        stream.read_to_end(&mut body).await?;
        assert!(body == content);
    }
    assert_peak_is_bounded(&fleet.peers[4])
}

#[tokio::test]
async fn concurrent_uploads_share_one_budget() -> Result<()> {
    let (fleet, drive) = launch_laptop().await?;
    let content = generate_bytes(20_000_000);
    let paths: Vec<String> = (0..24).map(|index| format!("scan-{index}")).collect();
    try_join_all(paths.iter().map(|path| save_content(&drive, path, &content))).await?;
    assert!(read_content(&drive, &paths[23]).await? == content);
    assert_peak_is_bounded(&fleet.peers[4])
}

#[tokio::test]
async fn many_uploads_of_a_few_chunks_share_one_budget() -> Result<()> {
    let (fleet, drive) = launch_laptop().await?;
    let content = generate_bytes(2_200_000);
    let paths: Vec<String> = (0..250).map(|index| format!("photo-{index}")).collect();
    try_join_all(paths.iter().map(|path| save_content(&drive, path, &content))).await?;
    assert!(read_content(&drive, &paths[249]).await? == content);
    assert_peak_is_bounded(&fleet.peers[4])
}

#[tokio::test]
async fn edit_with_many_ranges_is_saved_as_few_chunks() -> Result<()> {
    let (fleet, drive) = launch_laptop().await?;
    // The new bytes span two chunks, so one range begins in the first and ends in the second.
    let ranges: Vec<_> = (0..100_000).map(|index| index * 25..index * 25 + 11).collect();
    let (mut expected, new_bytes) = (vec![0; 2_500_000], generate_bytes(1_100_000));
    let base = save_content(&drive, "grid", &expected.clone().into()).await?;
    for (range, bytes) in ranges.iter().zip(new_bytes.chunks(11)) {
        expected[range.start as usize..range.end as usize].copy_from_slice(bytes);
    }
    let options = WriteOptions { base_etag: Some(base.etag), ..WriteOptions::default() };
    drive.write_file(&base.path, WriteMode::Edit { ranges, size: base.size }, new_bytes.into(), options).await?;
    assert!(read_content(&drive, "grid").await? == expected);
    assert_peak_is_bounded(&fleet.peers[4])
}

#[tokio::test]
async fn subscriber_gets_every_event_beside_unread_streams() -> Result<()> {
    let (fleet, drive) = launch_laptop().await?;
    let _unread = try_join_all((0..300).map(|_| begin_response(&fleet.peers[4], "/v1/events"))).await?;
    let mut events = drive.subscribe_events("").await?;
    for index in 0..100 {
        let saved = save_content(&drive, &format!("note-{index}"), &generate_bytes(10)).await?;
        let event = tokio::time::timeout(LONG_TIMEOUT, events.try_next()).await??;
        assert_eq!(event.map(|event| event.etag), Some(saved.etag));
    }
    Ok(())
}
