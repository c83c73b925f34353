//! Peers whose databases or packs are damaged give right answers, and recover without an operator.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use meshdrive_testbed::{Client, Consistency, Fleet, Peer, retry_until_ok};

use crate::support::*;

const FILE_COUNT: usize = 20;
/// Larger than what a peer pushes to other sites or keeps in memory.
const LARGE_FILE_BYTES: usize = 3_000_000;

fn list_packs(peer: &Peer) -> Vec<PathBuf> {
    list_state_files(peer).into_iter().filter(|path| path.extension().is_some_and(|suffix| suffix == "pack1")).collect()
}

fn invert_bytes(path: &Path, offsets: impl Iterator<Item = usize>) -> Result<()> {
    let mut bytes = fs::read(path)?;
    let length = bytes.len();
    offsets.take_while(|&offset| offset < length).for_each(|offset| bytes[offset] ^= 0xff);
    Ok(fs::write(path, bytes)?)
}

async fn wait_for_complete_pin(peer: &Peer, is_complete: bool) -> Result<()> {
    retry_until_ok(LONG_TIMEOUT, async || {
        let response = send_raw_request(peer, "GET", "/v1/pins").await?;
        ensure!(response.contains(&format!(r#""complete":{is_complete}"#)), "{response}");
        // A pin is also complete while the record of its only file has not reached the peer.
        ensure!(!is_complete || !response.contains(r#""total_bytes":0,"#), "{response}");
        Ok(())
    })
    .await
}

/// Stops `peer`, and moves all its rows into the database file.
fn stop_and_checkpoint(peer: &Peer) -> Result<rusqlite::Connection> {
    // A killed peer can have the rows of its last 15 s only in the redo log.
    peer.terminate()?;
    let database = rusqlite::Connection::open(peer.get_state_directory().join("metadata.sqlite"))?;
    database.query_one("PRAGMA wal_checkpoint(TRUNCATE)", (), |_| Ok(()))?;
    Ok(database)
}

#[tokio::test]
async fn server_whose_index_hides_heads_restarts_itself_and_keeps_its_replicas() -> Result<()> {
    let (fleet, writer, _) = launch_small_fleet().await?;
    for index in 0..FILE_COUNT {
        writer.create(&format!("job/{index}"), generate_bytes(5000 + index)).await?;
    }
    let server = &fleet.peers[0];
    let stored_bytes = server.client.get_status().await?.extra["stored_bytes"].as_u64();
    // With the second index out of the schema, the deletion reaches only the table and its own index.
    let database = stop_and_checkpoint(server)?;
    database.execute_batch(
        "PRAGMA writable_schema = ON; CREATE TEMP TABLE saved AS SELECT * FROM sqlite_schema WHERE name = 'checksums';
         DELETE FROM sqlite_schema WHERE name = 'checksums'; PRAGMA writable_schema = RESET;
         DELETE FROM entries WHERE key >= x'0014' AND key < x'0015';
         PRAGMA writable_schema = ON; INSERT INTO sqlite_schema SELECT * FROM saved;",
    )?;
    drop(database);
    server.start()?;

    for index in 0..FILE_COUNT {
        let read_file = async || match server.client.read(&format!("job/{index}")).await {
            Err(error) if error.get_code() != Some("not_found") => Err(error),
            reply => Ok(reply),
        };
        assert_eq!(retry_until_ok(LONG_TIMEOUT, read_file).await??.bytes, generate_bytes(5000 + index));
    }
    server.ensure_not_crashed()?;
    let status = server.client.get_status().await?.extra;
    assert!(status["problems"].to_string().contains("state_recovered"), "{status}");
    assert!(status["stored_bytes"].as_u64() >= stored_bytes, "{status}");
    assert!(!fs::read_to_string(&server.log_path)?.contains("dropped a corrupt object"));
    Ok(())
}

#[tokio::test]
async fn laptop_with_a_corrupt_database_keeps_its_pins_and_shows_nothing_until_it_has_caught_up() -> Result<()> {
    let (fleet, writer, client) = launch_small_fleet().await?;
    let laptop = &fleet.peers[5];
    writer.create("job/file", generate_bytes(LARGE_FILE_BYTES)).await?;
    client.add_pin("job").await?;
    wait_for_complete_pin(laptop, true).await?;
    drop(stop_and_checkpoint(laptop)?);
    fleet.kill_all()?;
    invert_bytes(&laptop.get_state_directory().join("metadata.sqlite"), 0..4096)?;

    laptop.start()?;
    wait_for_complete_pin(laptop, false).await?;
    let offline_read = client.read("job/file").with_consistency(Consistency::Offline).with_timeout(SHORT_TIMEOUT).await;
    assert!(matches!(offline_read.unwrap_err().get_code(), Some("unavailable" | "catching_up")));
    fleet.peers[..4].iter().try_for_each(Peer::start)?;
    wait_for_complete_pin(laptop, true).await?;
    assert_eq!(client.read("job/file").await?.bytes, generate_bytes(LARGE_FILE_BYTES));
    let metrics = client.get_metrics().await?;
    let received_bytes = meshdrive_testbed::client::sum_metric(&metrics, "meshdrive_chunk_received_bytes_total");
    assert!(received_bytes.context("no metric")? < 100_000.0, "{received_bytes:?}");
    Ok(())
}

#[tokio::test]
async fn pin_with_corrupt_or_deleted_packs_is_incomplete_until_it_is_downloaded_again() -> Result<()> {
    let (fleet, writer, client) = launch_small_fleet().await?;
    let (servers, laptop) = (&fleet.peers[..4], &fleet.peers[5]);
    writer.create("job/file", generate_bytes(LARGE_FILE_BYTES)).await?;
    fleet.peers[4].kill()?;
    client.add_pin("job").await?;
    let corrupt_pack = |path: &PathBuf| invert_bytes(path, (0..).step_by(100_000));
    let delete_pack = |path: &PathBuf| Ok(fs::remove_file(path)?);
    for damage_pack in [&corrupt_pack as &dyn Fn(&PathBuf) -> Result<()>, &delete_pack] {
        wait_for_complete_pin(laptop, true).await?;
        servers.iter().try_for_each(Peer::kill)?;
        list_packs(laptop).iter().try_for_each(damage_pack)?;
        wait_for_complete_pin(laptop, false).await?;
        servers.iter().try_for_each(Peer::start)?;
    }
    wait_for_complete_pin(laptop, true).await?;
    servers.iter().try_for_each(Peer::kill)?;
    let offline_read = client.read("job/file").with_consistency(Consistency::Offline).await?;
    assert_eq!(offline_read.bytes, generate_bytes(LARGE_FILE_BYTES));
    Ok(())
}

#[tokio::test]
async fn server_that_cannot_write_packs_sends_whole_files_and_is_named() -> Result<()> {
    let (fleet, writer, reader) = launch_small_fleet().await?;
    let server = &fleet.peers[0];
    let pack_directory = server.get_state_directory().join("chunks");
    fs::remove_dir(&pack_directory)?;
    fs::write(&pack_directory, "")?;
    let saved = writer.create("file", generate_bytes(LARGE_FILE_BYTES)).await?;
    assert!(!saved.replicas.contains(&server.spec.name), "{saved:?}");
    let content = server.client.read("file").with_min_version(1).await?;
    assert_eq!(content.bytes, generate_bytes(LARGE_FILE_BYTES));
    assert!(fs::read_to_string(&server.log_path)?.contains("cannot write a pack"));
    wait_for_problem(&reader, "disk_errors", &server.spec.name).await
}

#[tokio::test]
async fn peer_runs_although_its_log_cannot_be_written() -> Result<()> {
    let wrapper = ["sh", "-c", r#"RUST_LOG=info exec "$@" 2>/dev/full"#, "sh"].map(Into::into).to_vec();
    let wrappers = [("server-1".to_owned(), wrapper)].into();
    let options = meshdrive_testbed::LaunchOptions { wrappers, ..Default::default() };
    let fleet = meshdrive_testbed::Fleet::provision(BINARY, build_small_spec(), options)?;
    fleet.start_all().await?;
    assert_eq!(fleet.peers[1].client.create("file", "saved").await?.version, 1);
    Ok(())
}

async fn wait_for_checked_replicas(peer: &Peer) -> Result<()> {
    retry_until_ok(LONG_TIMEOUT, async || {
        let problems = peer.client.get_status().await?.extra["problems"].to_string();
        let codes = ["catching_up", "checking_replicas", "under_replicated", "content_unavailable"];
        ensure!(!codes.iter().any(|code| problems.contains(code)), "{problems}");
        Ok(())
    })
    .await
}

/// Saves two versions of `file`, and kills all peers. Returns a server that holds both.
async fn save_versions_and_kill<'a>(fleet: &'a Fleet, writer: &Client) -> Result<&'a Peer> {
    let first = writer.create("file", generate_bytes(50_000)).await?;
    let second = writer.overwrite("file", &first.etag, generate_bytes(60_000)).await?;
    fleet.kill_all()?;
    let is_holder = |peer: &&Peer| [&first, &second].iter().all(|saved| saved.replicas.contains(&peer.spec.name));
    fleet.peers.iter().find(is_holder).context("no server holds both versions")
}

#[tokio::test]
async fn last_copies_outlive_the_deletion_of_their_database() -> Result<()> {
    let (fleet, writer, reader) = launch_small_fleet().await?;
    let holder = save_versions_and_kill(&fleet, &writer).await?;
    // A salvage would find the rows of so short a run in the write-ahead log.
    let is_database_file = |path: &PathBuf| path.to_string_lossy().contains("metadata.sqlite");
    list_state_files(holder).into_iter().filter(is_database_file).try_for_each(fs::remove_file)?;
    for peer in fleet.peers.iter().filter(|peer| peer.spec.name != holder.spec.name) {
        fs::remove_dir_all(peer.get_state_directory().join("chunks"))?;
    }
    fleet.start_all().await?;
    for (version, length) in [(2, 60_000), (1, 50_000)] {
        let content = retry_until_ok(LONG_TIMEOUT, async || reader.read("file").with_version(version).await).await?;
        assert_eq!(content.bytes, generate_bytes(length));
    }
    wait_for_checked_replicas(holder).await
}

#[tokio::test]
async fn hole_in_a_restored_pack_is_found_before_the_status_is_clean() -> Result<()> {
    let (fleet, writer, _) = launch_small_fleet().await?;
    let holder = save_versions_and_kill(&fleet, &writer).await?;
    // The start verifies the packs, and records that.
    fleet.start_all().await?;
    wait_for_checked_replicas(holder).await?;
    drop(stop_and_checkpoint(holder)?);
    for path in list_packs(holder) {
        let mut bytes = fs::read(&path)?;
        bytes.iter_mut().skip(20_000).take(4096).for_each(|byte| *byte = 0);
        fs::write(path, bytes)?;
    }
    holder.start()?;
    wait_for_checked_replicas(holder).await?;
    assert!(fs::read_to_string(&holder.log_path)?.contains("dropped a corrupt object"));
    Ok(())
}

#[tokio::test]
async fn status_reports_files_whose_packs_are_gone_on_all_servers() -> Result<()> {
    let (fleet, writer, reader) = launch_small_fleet().await?;
    save_versions_and_kill(&fleet, &writer).await?;
    fleet.peers.iter().try_for_each(|peer| fs::remove_dir_all(peer.get_state_directory().join("chunks")))?;
    fleet.start_all().await?;
    wait_for_problem(&reader, "content_unavailable", "at least 1 files").await
}
