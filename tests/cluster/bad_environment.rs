//! Broken disks, clients and neighbors. Each gets a clear error, and nothing saved is lost.

mod pin_space;

use std::fs;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use meshdrive_testbed::{Fleet, LaunchOptions, Peer, retry_until_ok};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;

use crate::support::*;

/// Returns a peer's SQLite files, and its other state files, which hold the chunks.
fn classify_state_files(peer: &Peer) -> Result<(Vec<PathBuf>, Vec<PathBuf>)> {
    let files = list_state_files(peer);
    let database = files.iter().find(|file| fs::read(file).is_ok_and(|bytes| bytes.starts_with(b"SQLite format 3")));
    let prefix = database.context("the peer has no database")?.display().to_string();
    Ok(files.into_iter().partition(|file| file.display().to_string().starts_with(&prefix)))
}

/// Inverts every thousandth byte from `offset`, which hits every chunk and every database page.
fn corrupt_file(path: &Path, offset: usize) -> Result<()> {
    let mut bytes = fs::read(path)?;
    bytes.iter_mut().skip(offset).step_by(1000).for_each(|byte| *byte = !*byte);
    Ok(fs::write(path, bytes)?)
}

/// Waits for `peer` to exit, and returns the end of its log in lower case.
async fn wait_for_exit(peer: &Peer) -> Result<String> {
    let error =
        retry_until_ok(LONG_TIMEOUT, async || peer.ensure_not_crashed().err().context("the peer still runs")).await?;
    ensure!(error.to_string().contains("exit status: 1"), "expected an error exit: {error}");
    Ok(error.to_string().to_lowercase())
}

async fn corrupt_chunks(fleet: &Fleet, spared_peer: Option<&String>) -> Result<()> {
    fleet.kill_all()?;
    for peer in fleet.peers.iter().filter(|peer| Some(&peer.spec.name) != spared_peer) {
        classify_state_files(peer)?.1.iter().try_for_each(|file| corrupt_file(file, 100))?;
    }
    fleet.start_all().await
}

#[tokio::test]
async fn a_corrupt_chunk_is_fetched_again_from_the_last_good_replica() -> Result<()> {
    let (fleet, ..) = launch_small_fleet().await?;
    let bytes = generate_bytes(100_000);
    let saved = fleet.peers[0].client.create("file", bytes.clone()).await?;
    corrupt_chunks(&fleet, saved.replicas.last()).await?;
    for peer in &fleet.peers {
        assert_eq!(peer.client.read("file").await.context(peer.spec.name.clone())?.bytes, bytes);
    }
    Ok(())
}

#[tokio::test]
async fn a_chunk_that_is_corrupt_everywhere_is_never_served() -> Result<()> {
    let (fleet, writer, reader) = launch_small_fleet().await?;
    writer.create("file", generate_bytes(100_000)).await?;
    corrupt_chunks(&fleet, None).await?;
    for client in [&writer, &reader, &fleet.peers[0].client] {
        assert_problem(client.read("file").with_timeout(SHORT_TIMEOUT).await, 503, "unavailable");
    }
    Ok(())
}

#[tokio::test]
async fn a_peer_whose_database_is_corrupt_everywhere_reports_that_and_recovers() -> Result<()> {
    let (fleet, writer, _) = launch_small_fleet().await?;
    writer.create("file", "saved").await?;
    let peer = &fleet.peers[0];
    peer.kill()?;
    classify_state_files(peer)?.0.iter().try_for_each(|file| corrupt_file(file, 0))?;
    peer.start()?;
    peer.wait_until_ready().await?;
    assert!(fs::read_to_string(&peer.log_path)?.contains("is corrupt"));
    assert!(peer.get_state_directory().join("damaged/metadata.sqlite").exists());
    assert_eq!(peer.client.read("file").await?.bytes, "saved");
    Ok(())
}

#[tokio::test]
async fn an_upload_that_is_cut_off_saves_nothing() -> Result<()> {
    let (fleet, writer, reader) = launch_small_fleet().await?;
    let etag = writer.create("file", "saved").await?.etag;
    let body = "x".repeat(0x10000);
    let framings = [
        format!("Content-Length: 99999\r\n\r\n{body}"),
        format!("Transfer-Encoding: chunked\r\n\r\n10000\r\n{body}\r\n"),
    ];
    for target in ["PUT /v1/files/file", "POST /v1/files/file", "PATCH /v1/files/file?offset=0"] {
        for framing in &framings {
            let mut stream = UnixStream::connect(fleet.peers[4].data_directory.join("api.sock")).await?;
            stream
                .write_all(format!("{target} HTTP/1.1\r\nHost: localhost\r\nIf-Match: {etag}\r\n{framing}").as_bytes())
                .await?;
            stream.shutdown().await?;
            let mut response = String::new();
            stream.read_to_string(&mut response).await?;
            assert!(response.is_empty() || response.starts_with("HTTP/1.1 400"), "{target}: {response}");
        }
    }
    assert_eq!(writer.append("file", " only").await?.version, 2);
    assert_eq!(read_latest(&reader, "file").await?, "saved only");
    Ok(())
}

#[tokio::test]
async fn a_second_process_on_a_data_directory_exits_and_leaves_the_first_working() -> Result<()> {
    let (fleet, ..) = launch_small_fleet().await?;
    let duplicate = fleet.adopt_peer(fleet.peers[0].spec.clone())?;
    duplicate.start()?;
    let log = wait_for_exit(&duplicate).await?;
    assert!(log.contains("another") && log.contains("process"), "{log}");
    // This client has no open connection, so its success shows that the socket file still leads to the first process.
    assert_eq!(duplicate.client.create("file", "saved").await?.version, 1);
    Ok(())
}

#[tokio::test]
async fn a_peer_of_another_drive_is_rejected() -> Result<()> {
    let spec = build_small_spec();
    let fleet = Fleet::launch(BINARY, spec.clone()).await?;
    fleet.peers[4].client.create("file", "saved").await?;
    // The other drive has the same names and addresses, but its own keys.
    let other_drive = Fleet::provision(BINARY, spec, LaunchOptions::default())?;
    let stranger = &other_drive.peers[0];
    fleet.peers[0].kill()?;
    stranger.start()?;
    retry_until_ok(LONG_TIMEOUT, || stranger.client.get_status()).await?;

    let read = stranger.client.read("file").with_timeout(SHORT_TIMEOUT).await.unwrap_err();
    let write = stranger.client.append("file", "x").with_timeout(SHORT_TIMEOUT).await.unwrap_err();
    for error in [read, write] {
        assert!(matches!(error.get_code(), Some("unavailable" | "catching_up")), "{error}");
    }
    assert!(!stranger.client.get_status().await?.ready);
    let saved = fleet.peers[4].client.append("file", " again").await?;
    assert!(!saved.replicas.contains(&stranger.spec.name), "{saved:?}");
    assert_eq!(read_latest(&fleet.peers[5].client, "file").await?, "saved again");
    Ok(())
}

#[tokio::test]
#[ignore = "needs root, to mount a small file system"]
async fn a_full_disk_gives_no_receipt_and_recovers_when_space_is_freed() -> Result<()> {
    // The mount lives in the peer's own mount namespace, so it disappears with the process.
    let script = r#"mkdir -p "$4/state" && mount -t tmpfs -o size=128m tmpfs "$4/state" && exec "$@""#;
    let wrapper = ["unshare", "--mount", "sh", "-c", script, "sh"].map(Into::into).to_vec();
    let options = LaunchOptions { wrappers: [("server-1".to_owned(), wrapper)].into(), ..LaunchOptions::default() };
    let fleet = Fleet::provision(BINARY, build_small_spec(), options)?;
    fleet.start_all().await?;
    let (server, full_server, laptop) = (&fleet.peers[0].client, &fleet.peers[1], &fleet.peers[4].client);
    let bytes = generate_bytes(2_000_000);
    server.create("before", bytes.clone()).await?;

    let filler = format!("/proc/{}/root{}/filler", full_server.get_pid()?, full_server.get_state_directory().display());
    let error = io::copy(&mut Read::take(io::repeat(0), 129 << 20), &mut fs::File::create(&filler)?).unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::StorageFull);

    assert_problem(full_server.client.create("refused", bytes.clone()).await, 507, "no_space");
    // A server's save needs all three other servers; a laptop's can do without one.
    assert_problem(server.create("refused", bytes.clone()).await, 507, "no_space");
    let saved = laptop.create("during", bytes.clone()).await?;
    assert!(!saved.replicas.contains(&full_server.spec.name), "{saved:?}");

    fs::remove_file(&filler)?;
    retry_until_ok(LONG_TIMEOUT, || server.create("after", bytes.clone()).with_idempotency_key("key")).await?;
    for path in ["before", "during", "after"] {
        assert_eq!(read_latest(&full_server.client, path).await?, bytes);
    }
    assert_problem(read_latest(laptop, "refused").await, 404, "not_found");
    Ok(())
}
