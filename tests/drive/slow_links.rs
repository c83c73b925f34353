//! The timeout of a call is the longest wait without progress, so a transfer that is merely slow succeeds.

use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use meshdrive_client::HttpDrive;
use meshdrive_core::interface::{Drive, ReadOptions, WriteMode, WriteOptions};
use meshdrive_testbed::{Fleet, FleetSpec};

use crate::support::{build_content, parse_path, read_file};

const TIMEOUT: Duration = Duration::from_secs(4);
const BYTES_PER_SECOND: u64 = 100_000;

#[tokio::test]
async fn message_that_takes_longer_than_the_timeout_is_saved_and_read() -> Result<()> {
    let mut spec = FleetSpec::new(2, 4, 2);
    spec.peers[4].upload_limit = Some(BYTES_PER_SECOND);
    spec.peers[5].download_limit = Some(BYTES_PER_SECOND);
    let fleet = Fleet::launch(env!("CARGO_BIN_EXE_meshdrive"), spec).await?;
    let [writer, reader] = [4, 5].map(|index| HttpDrive::from_data_directory(&fleet.peers[index].data_directory));
    let content = Bytes::from(build_content(1, 6 * BYTES_PER_SECOND as usize));
    let options = WriteOptions { timeout: TIMEOUT, ..WriteOptions::default() };
    let saved = writer?.write_file(&parse_path("scan"), WriteMode::Replace, content.clone().into(), options).await?;
    let options = ReadOptions { timeout: TIMEOUT, min_version: saved.version, ..ReadOptions::default() };
    assert!(read_file(&reader?, "scan", options).await? == content);
    Ok(())
}

#[tokio::test]
async fn file_set_whose_records_take_longer_than_the_timeout_is_saved() -> Result<()> {
    let mut spec = FleetSpec::new(3, 6, 1);
    spec.peers[6].upload_limit = Some(BYTES_PER_SECOND);
    let fleet = Fleet::launch(env!("CARGO_BIN_EXE_meshdrive"), spec).await?;
    let paths = Vec::from_iter((0..64).map(|index| format!("job/file-{index}")));
    let files = paths.iter().map(|path| (path.as_str(), None, build_content(1, 1000)));
    let saved = tokio::time::timeout(Duration::from_secs(300), fleet.peers[6].client.save_file_set(files)).await??;
    assert_eq!(saved.items.len(), paths.len());
    Ok(())
}
