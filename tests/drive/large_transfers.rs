//! Long saves continue after an interruption, and long reads can begin at once.

use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_client::HttpDrive;
use meshdrive_core::interface::{Administration, Body, Consistency, Drive, RemovalRequest, WriteMode, WriteOptions};
use meshdrive_testbed::{FleetSpec, Peer, retry_until_ok};

use crate::support::{
    LONG_TIMEOUT, build_content, build_read_options, count_object_bytes, launch_drives, parse_path, read_latest,
    save_file,
};

const LENGTH: usize = 6 << 20;

/// Sends 90% of `content` as the body of `scan.las`, and abandons the save once `servers` have 3 copies of that.
async fn interrupt_save(drive: &HttpDrive, servers: &[Peer], content: &Bytes) -> Result<()> {
    let stream = stream::iter([Ok(content.slice(..LENGTH * 9 / 10))]).chain(stream::pending()).boxed();
    let (path, options) = (parse_path("scan.las"), WriteOptions { timeout: LONG_TIMEOUT, ..WriteOptions::default() });
    let save = drive.write_file(&path, WriteMode::Replace, Body { stream, length: Some(LENGTH as u64) }, options);
    let upload = retry_until_ok(LONG_TIMEOUT, async || {
        let mut received_bytes = 0.0;
        for server in servers {
            received_bytes += count_object_bytes(server, "received").await?;
        }
        ensure!(received_bytes > 3.0 * 0.89 * LENGTH as f64, "the servers have {received_bytes} bytes");
        Ok(())
    });
    tokio::select! {
        result = save => panic!("an incomplete body gave {result:?}"),
        result = upload => result,
    }
}

#[tokio::test]
async fn save_that_a_restart_interrupts_sends_only_the_rest() -> Result<()> {
    let (fleet, drives) = launch_drives(FleetSpec::new(3, 6, 1)).await?;
    let (writer, content) = (&fleet.peers[6], Bytes::from(build_content(0, LENGTH)));
    interrupt_save(&drives[6], &fleet.peers[..6], &content).await?;
    writer.restart()?;
    writer.wait_until_ready().await?;

    save_file(&drives[6], "scan.las", None, &content).await?;
    let sent_bytes = count_object_bytes(writer, "sent").await?;
    ensure!(sent_bytes < 0.2 * LENGTH as f64, "the second attempt sent {sent_bytes} bytes");
    writer.kill()?;
    ensure!(read_latest(&drives[0], "scan.las").await? == content);
    Ok(())
}

#[tokio::test]
async fn streamed_read_begins_before_the_download_ends_and_stays_on_its_version() -> Result<()> {
    let mut spec = FleetSpec::new(1, 4, 1);
    spec.peers[4].download_limit = Some(2_000_000);
    let (fleet, drives) = launch_drives(spec).await?;
    let content = build_content(1, LENGTH);
    let saved = save_file(&drives[0], "scan.las", None, &content).await?;
    let reader = drives[4].open_file(&saved.path, build_read_options(Consistency::Latest)).await?;
    let blocks = reader.stream_range(5..u64::MAX, Duration::from_secs(30)).await?;
    let received_bytes = count_object_bytes(&fleet.peers[4], "received").await?;
    ensure!(received_bytes < 0.9 * LENGTH as f64, "the reply began after {received_bytes} bytes");

    save_file(&drives[0], "scan.las", Some(&saved), b"replaced").await?;
    ensure!(blocks.try_collect::<Vec<_>>().await?.concat() == content[5..]);
    Ok(())
}

#[tokio::test]
async fn streamed_read_fails_if_the_holders_are_lost() -> Result<()> {
    let mut spec = FleetSpec::new(1, 4, 1);
    spec.peers[4].download_limit = Some(2_000_000);
    let (fleet, drives) = launch_drives(spec).await?;
    let saved = save_file(&drives[0], "scan.las", None, &build_content(2, 4 * LENGTH)).await?;
    let reader = drives[4].open_file(&saved.path, build_read_options(Consistency::Latest)).await?;
    let blocks = reader.stream_range(0..u64::MAX, Duration::from_secs(3)).await?;
    fleet.peers[..4].iter().try_for_each(|server| server.kill())?;
    ensure!(blocks.try_collect::<Vec<_>>().await.is_err());
    Ok(())
}

fn count_pack_bytes(peer: &Peer) -> Result<u64> {
    let packs = std::fs::read_dir(peer.get_state_directory().join("chunks"))?.flatten();
    Ok(packs.filter_map(|pack| Some(pack.metadata().ok()?.len())).sum())
}

/// Removes a member, which rotates the drive key.
async fn rotate_key(admin: &HttpDrive) -> Result<()> {
    let request = RemovalRequest { members: vec!["user-1".into()], ..Default::default() };
    Ok(admin.remove_access(request, LONG_TIMEOUT.into()).await.map(drop)?)
}

#[tokio::test]
async fn save_that_resumes_after_a_removal_sends_everything_again() -> Result<()> {
    let (fleet, drives) = launch_drives(FleetSpec::new(2, 4, 2)).await?;
    let (writer, content) = (&fleet.peers[4], Bytes::from(build_content(3, LENGTH)));
    interrupt_save(&drives[4], &fleet.peers[..4], &content).await?;
    // The writer may not have heard of the removal when it resumes.
    writer.kill()?;
    rotate_key(&drives[0]).await?;
    writer.start()?;
    writer.wait_until_ready().await?;
    assert_eq!(save_file(&drives[4], "scan.las", None, &content).await?.key_version, 2);
    ensure!(count_object_bytes(writer, "sent").await? > LENGTH as f64);
    ensure!(read_latest(&drives[0], "scan.las").await? == content);
    Ok(())
}

#[tokio::test]
async fn writer_keeps_only_its_cache_quota_and_encrypts_a_resumed_save_again_after_a_removal() -> Result<()> {
    let mut spec = FleetSpec::new(2, 4, 2);
    spec.peers[4].cache_quota = Some(500_000);
    let (fleet, drives) = launch_drives(spec).await?;
    let (writer, content) = (&fleet.peers[4], Bytes::from(build_content(4, LENGTH)));
    interrupt_save(&drives[4], &fleet.peers[..4], &content).await?;
    writer.restart()?;
    writer.wait_until_ready().await?;

    let (sender, receiver) = futures::channel::mpsc::unbounded();
    sender.unbounded_send(Ok(content.slice(..LENGTH - 1000)))?;
    let (path, options) = (parse_path("scan.las"), WriteOptions { timeout: LONG_TIMEOUT, ..WriteOptions::default() });
    let save =
        drives[4].write_file(&path, WriteMode::Replace, Body { stream: receiver.boxed(), length: None }, options);
    let finish_body = async {
        retry_until_ok(LONG_TIMEOUT / 2, async || {
            ensure!(count_object_bytes(writer, "sent").await? > 0.09 * LENGTH as f64);
            let pack_bytes = count_pack_bytes(writer)?;
            ensure!(pack_bytes < 1_000_000, "the writer's packs have {pack_bytes} bytes");
            Ok(())
        })
        .await?;
        rotate_key(&drives[0]).await?;
        sender.unbounded_send(Ok(content.slice(LENGTH - 1000..)))?;
        sender.close_channel();
        Ok(())
    };
    let (saved, ()) = tokio::try_join!(async { anyhow::Ok(save.await?) }, finish_body)?;
    assert_eq!(saved.key_version, 2);
    ensure!(count_object_bytes(writer, "sent").await? > LENGTH as f64);
    writer.kill()?;
    ensure!(read_latest(&drives[0], "scan.las").await? == content);
    Ok(())
}

#[tokio::test]
async fn first_append_after_a_removal_never_has_the_whole_file_on_the_writer() -> Result<()> {
    let mut spec = FleetSpec::new(2, 4, 2);
    spec.chunk_size = Some(16 << 10);
    spec.peers[4].cache_quota = Some(500_000);
    let (fleet, drives) = launch_drives(spec).await?;
    let (writer, mut content) = (&fleet.peers[4], build_content(5, 4 * LENGTH));
    let path = save_file(&drives[0], "scan.las", None, &content).await?.path;
    rotate_key(&drives[0]).await?;

    let options = WriteOptions { timeout: LONG_TIMEOUT, ..WriteOptions::default() };
    let mut append = drives[4].write_file(&path, WriteMode::Append, Bytes::from("end").into(), options);
    let mut peak_bytes = 0;
    let saved = loop {
        peak_bytes = peak_bytes.max(count_pack_bytes(writer)?);
        if let Ok(result) = tokio::time::timeout(Duration::from_millis(10), &mut append).await {
            break result?;
        }
    };
    assert_eq!(saved.key_version, 2);
    ensure!(peak_bytes < content.len() as u64, "the writer's packs had {peak_bytes} bytes");
    content.extend(b"end");
    ensure!(read_latest(&drives[0], "scan.las").await? == content);
    Ok(())
}
