//! Short forms of the calls that the tests share.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use futures::TryStreamExt;
use meshdrive_client::HttpDrive;
use meshdrive_core::interface::{Consistency, Drive, DriveResult, ReadOptions, VersionInfo, WriteMode, WriteOptions};
use meshdrive_core::path::DrivePath;
use meshdrive_testbed::client::sum_metric;
use meshdrive_testbed::{Fleet, FleetSpec, Peer};

/// The limit on waiting for something that must happen.
pub const LONG_TIMEOUT: Duration = Duration::from_secs(90);

/// Starts a fleet, and returns it with a client for each peer.
pub async fn launch_drives(spec: FleetSpec) -> Result<(Fleet, Vec<HttpDrive>)> {
    let fleet = Fleet::launch(env!("CARGO_BIN_EXE_meshdrive"), spec.with_chunk_size(4096)).await?;
    let drives = fleet.peers.iter().map(|peer| HttpDrive::from_data_directory(&peer.data_directory));
    let drives = drives.collect::<Result<_, _>>()?;
    Ok((fleet, drives))
}

/// Changes the setting `key` of the peer in `data_directory`, for its next start.
pub fn set_config_value(data_directory: &Path, key: &str, value: i64) -> Result<()> {
    let path = data_directory.join("config.toml");
    let mut config: toml::Table = std::fs::read_to_string(&path)?.parse()?;
    config.insert(key.to_owned(), value.into());
    Ok(std::fs::write(path, config.to_string())?)
}

/// Returns the object bytes that `peer` has `sent` or `received` since it started.
pub async fn count_object_bytes(peer: &Peer, direction: &str) -> Result<f64> {
    let name = format!("meshdrive_chunk_{direction}_bytes_total");
    Ok(sum_metric(&peer.client.get_metrics().await?, &name).unwrap_or_default())
}

pub fn parse_path(path: &str) -> DrivePath {
    path.parse().expect("test paths are valid")
}

/// Returns `length` incompressible bytes that differ for each `seed`.
pub fn build_content(seed: usize, length: usize) -> Vec<u8> {
    let mut content = vec![0; length];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut content);
    content
}

pub async fn save_file(
    drive: &HttpDrive,
    path: &str,
    base: Option<&VersionInfo>,
    content: &[u8],
) -> DriveResult<VersionInfo> {
    let options = WriteOptions { base_etag: base.map(|base| base.etag), ..WriteOptions::default() };
    drive.write_file(&parse_path(path), WriteMode::Replace, Bytes::copy_from_slice(content).into(), options).await
}

pub async fn read_file(drive: &dyn Drive, path: &str, options: ReadOptions) -> DriveResult<Vec<u8>> {
    let reader = drive.open_file(&parse_path(path), options).await?;
    let pieces: Vec<Bytes> = reader.read_range(0..u64::MAX, options.timeout).await?.try_collect().await?;
    Ok(pieces.concat())
}

pub fn build_read_options(consistency: Consistency) -> ReadOptions {
    ReadOptions { consistency, ..ReadOptions::default() }
}

pub async fn read_latest(drive: &HttpDrive, path: &str) -> DriveResult<Vec<u8>> {
    read_file(drive, path, build_read_options(Consistency::Latest)).await
}

pub async fn list_names(drive: &dyn Drive, path: &str) -> DriveResult<Vec<String>> {
    let page =
        drive.list_directory(&parse_path(path), Default::default(), build_read_options(Consistency::Latest)).await?;
    Ok(page.entries.into_iter().map(|entry| entry.name).collect())
}
