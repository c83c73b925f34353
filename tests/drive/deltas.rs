//! A save sends what changed, and a peer with the previous version fetches no more than that.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use meshdrive_testbed::client::sum_metric;
use meshdrive_testbed::{Fleet, FleetSpec, Peer, retry_until_ok};

use crate::support::{LONG_TIMEOUT, build_content, count_object_bytes};

/// One copy of the pages and the patch.
const MAX_RECEIVED_BYTES: f64 = 5_000.0;
/// A copy for each of 5 voters and 6 holders.
const MAX_SENT_BYTES: f64 = 11.0 * MAX_RECEIVED_BYTES;

async fn read_version(peer: &Peer, path: &str, version: u64) -> Result<Bytes> {
    Ok(peer.client.read(path).with_min_version(version).with_timeout(LONG_TIMEOUT).await?.bytes)
}

#[tokio::test]
async fn small_edit_of_a_whole_file_travels_as_a_patch_also_by_temporary_file() -> Result<()> {
    let fleet = Fleet::launch(env!("CARGO_BIN_EXE_meshdrive"), FleetSpec::new(3, 6, 3)).await?;
    let [writer, reader, pinner] = [6, 7, 8].map(|index| &fleet.peers[index]);
    pinner.client.add_pin("job/survey.bin").await?;
    let mut content = build_content(0, 12 << 20);
    let mut saved = writer.client.create("job/survey.bin", content.clone()).with_timeout(LONG_TIMEOUT).await?;
    let mut previous_counts = None;
    for round in 0..5 {
        ensure!(read_version(reader, "job/survey.bin", saved.version).await? == content);
        retry_until_ok(LONG_TIMEOUT, async || {
            let pins = pinner.client.build_call::<serde_json::Value>(Default::default(), "/v1/pins").await?;
            ensure!(pins.to_string().contains(&format!("\"local_bytes\":{}", content.len())), "{pins}");
            Ok(())
        })
        .await?;
        let counts = [
            count_object_bytes(writer, "sent").await?,
            count_object_bytes(reader, "received").await?,
            count_object_bytes(pinner, "received").await?,
        ];
        if let Some(previous_counts) = previous_counts.replace(counts) {
            let [sent, read, pinned] = [0, 1, 2].map(|index| counts[index] - previous_counts[index]);
            ensure!(
                sent < MAX_SENT_BYTES && read.max(pinned) < MAX_RECEIVED_BYTES,
                "round {round}: {sent}, {read}, {pinned}"
            );
        }
        let offset = 3_000_000 + round * 500_000;
        content.splice(offset..offset + 2, *b"edited");
        saved = if round % 2 == 0 {
            writer.client.overwrite("job/survey.bin", &saved.etag, content.clone()).await?
        } else {
            let path = format!("job/lu{round}.tmp");
            let temporary = writer.client.create(&path, content.clone()).await?;
            writer.client.move_path(&path, &temporary.etag, "job/survey.bin", Some(&saved.etag)).await?
        };
    }
    // A reader without a cache needs only the servers.
    writer.kill()?;
    ensure!(read_version(&fleet.peers[0], "job/survey.bin", saved.version).await? == content);
    Ok(())
}

#[tokio::test]
async fn patched_version_survives_the_loss_of_its_writer_and_two_holders() -> Result<()> {
    let fleet = Fleet::launch(env!("CARGO_BIN_EXE_meshdrive"), FleetSpec::new(3, 6, 2)).await?;
    let (writer, reader) = (&fleet.peers[6], &fleet.peers[7]);
    let mut content = build_content(1, 300_000);
    let mut saved = writer.client.create("plan.dwg", content.clone()).await?;
    // The first version goes to its 5 voters, and to the sixth server if one of them answers a ping late.
    let initial_bytes = count_object_bytes(writer, "sent").await?;
    ensure!(initial_bytes < 6.0 * (300_000.0 + MAX_RECEIVED_BYTES));
    let late_count = sum_metric(&writer.client.get_metrics().await?, "meshdrive_late_receipts_total");
    let has_hedged_copy = late_count.context("no metric")? > 0.0 && initial_bytes >= 6.0 * 300_000.0;
    for round in 0..12 {
        content.splice(round * 20_000..round * 20_000, *b"inserted");
        saved = writer.client.overwrite("plan.dwg", &saved.etag, content.clone()).await?;
    }
    let sent_bytes = count_object_bytes(writer, "sent").await?;
    ensure!(sent_bytes - initial_bytes < 300_000.0);
    let hedged_bytes = if has_hedged_copy { 300_000.0 } else { 0.0 };
    ensure!(sent_bytes - hedged_bytes < 6.0 * 300_000.0, "{sent_bytes} bytes, {late_count:?} late receipts");
    writer.kill()?;
    for holder in fleet.peers.iter().filter(|peer| saved.replicas[..2].contains(&peer.spec.name)) {
        holder.kill()?;
    }
    let read = retry_until_ok(Duration::from_secs(60), async || read_version(reader, "plan.dwg", saved.version).await);
    ensure!(read.await? == content);
    Ok(())
}

#[tokio::test]
async fn site_with_the_previous_version_of_a_small_file_receives_only_the_patch() -> Result<()> {
    // With this many sites, some have no holder.
    let fleet = Fleet::launch(env!("CARGO_BIN_EXE_meshdrive"), FleetSpec::new(8, 8, 0)).await?;
    for (path, length) in [("one-chunk", 500_000), ("three-chunks", 2_500_000)] {
        let (writer, mut content) = (&fleet.peers[0], build_content(length, length));
        let mut saved = writer.client.create(path, content.clone()).with_timeout(LONG_TIMEOUT).await?;
        let mut counts = Vec::new();
        for round in 0..2 {
            if round > 0 {
                content.splice(1000..1000, *b"inserted");
                saved = writer.client.overwrite(path, &saved.etag, content.clone()).await?;
            }
            for peer in &fleet.peers {
                ensure!(read_version(peer, path, saved.version).await? == content);
                counts.push(count_object_bytes(peer, "received").await?);
            }
        }
        let (before, after) = counts.split_at(fleet.peers.len());
        ensure!(
            before.iter().zip(after).all(|(before, after)| after - before < MAX_RECEIVED_BYTES),
            "{path}: {counts:?}"
        );
    }
    Ok(())
}

#[tokio::test]
async fn long_range_that_is_rewritten_in_place_travels_as_patches() -> Result<()> {
    let fleet = Fleet::launch(env!("CARGO_BIN_EXE_meshdrive"), FleetSpec::new(3, 6, 1)).await?;
    let (writer, mut content) = (&fleet.peers[6], build_content(2, 10 << 20));
    let saved = writer.client.create("scan.las", content.clone()).with_timeout(LONG_TIMEOUT).await?;
    let (range, earlier_bytes) = (2_345_678..7_000_000, count_object_bytes(writer, "sent").await?);
    content[range.clone()].iter_mut().step_by(100_000).for_each(|byte| *byte ^= 1);
    let saved = writer.client.patch("scan.las", &saved.etag, range.start as u64, content[range].to_vec()).await?;
    let sent_bytes = count_object_bytes(writer, "sent").await? - earlier_bytes;
    ensure!(sent_bytes < 2.0 * MAX_SENT_BYTES, "the patch sent {sent_bytes} bytes");
    writer.kill()?;
    ensure!(read_version(&fleet.peers[0], "scan.las", saved.version).await? == content);
    Ok(())
}

#[tokio::test]
async fn cold_range_read_of_a_small_file_fetches_at_most_one_further_chunk() -> Result<()> {
    const COMPRESSED_CHUNK_BYTES: usize = 100_000;
    // The last laptop's site has no server, so nothing is pushed to it.
    let fleet = Fleet::launch(env!("CARGO_BIN_EXE_meshdrive"), FleetSpec::new(5, 4, 5)).await?;
    let (writer, reader) = (&fleet.peers[4], &fleet.peers[8]);
    let build_chunk = |seed| [build_content(seed, COMPRESSED_CHUNK_BYTES), vec![0; (1 << 20) - COMPRESSED_CHUNK_BYTES]];
    let content = Vec::from_iter((0..8).flat_map(build_chunk)).concat();
    let saved = writer.client.create("scan.las", content.clone()).with_timeout(LONG_TIMEOUT).await?;
    let range = 5 << 20..(5 << 20) + 1000;
    let read = reader.client.read("scan.las").with_min_version(saved.version).with_timeout(LONG_TIMEOUT);
    ensure!(
        read.with_header("range", format!("bytes={}-{}", range.start, range.end - 1)).await?.bytes == content[range]
    );
    // A late reply makes the reader ask up to 3 holders for the same objects.
    let received_bytes = count_object_bytes(reader, "received").await?;
    ensure!(received_bytes < 6.5 * COMPRESSED_CHUNK_BYTES as f64, "the reader received {received_bytes} bytes");
    Ok(())
}
