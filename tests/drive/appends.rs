//! Appends to a file that is hot enough to be batched.

use anyhow::Result;
use bytes::Bytes;
use futures::future::try_join_all;
use meshdrive_drive::{Drive, WriteMode, WriteOptions};
use meshdrive_testbed::FleetSpec;

use crate::support::{LONG_TIMEOUT, launch_drives, parse_path, read_latest};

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
