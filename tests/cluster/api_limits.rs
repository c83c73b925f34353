//! Requests past a stated limit get a clear refusal, change nothing, and leave the peer working.

mod memory;

use anyhow::Result;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use meshdrive_testbed::Peer;
use meshdrive_testbed::client::Method;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;
use tokio::net::unix::{OwnedReadHalf, OwnedWriteHalf};

use crate::support::*;

const MAX_CONCURRENT_REQUESTS: usize = 4096;
const MAX_CONCURRENT_FILE_WRITES: usize = 2048;

/// Sends the head of a request for the file `path`, and none of the `length` bytes of its body. A read waits for version 1.
async fn begin_request(peer: &Peer, method: &str, path: &str, length: u64) -> Result<(OwnedReadHalf, OwnedWriteHalf)> {
    // Connecting fails at once while the listener's backlog is full.
    let connect = || UnixStream::connect(peer.data_directory.join("api.sock"));
    let mut stream = meshdrive_testbed::retry_until_ok(LONG_TIMEOUT, connect).await?;
    let target = format!("/v1/files/{path}?timeout_ms=600000{}", if method == "GET" { "&min_version=1" } else { "" });
    let head = format!("{method} {target} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {length}\r\n\r\n");
    stream.write_all(head.as_bytes()).await?;
    Ok(stream.into_split())
}

/// Begins more than `limit` requests that cannot finish, and expects the refusal of the excess with `expected_detail`.
/// Returns the connections.
async fn exceed_limit(peer: &Peer, method: &str, limit: usize, expected_detail: &str) -> Result<impl Sized + use<>> {
    const EXCESS_COUNT: usize = 20;
    let (mut responses, mut writers) = (FuturesUnordered::new(), Vec::new());
    for _ in 0..limit + EXCESS_COUNT {
        let (reader, writer) = begin_request(peer, method, "stalled", u64::from(method == "PUT")).await?;
        responses.push(read_response(reader));
        writers.push(writer);
    }
    for _ in 0..EXCESS_COUNT {
        let response = tokio::time::timeout(LONG_TIMEOUT, responses.select_next_some()).await??;
        assert!(response.starts_with("HTTP/1.1 429") && response.contains(expected_detail), "{response}");
    }
    Ok((responses, writers))
}

/// Reads a response up to the end of its JSON body.
async fn read_response(mut stream: OwnedReadHalf) -> Result<String> {
    let mut response = Vec::new();
    while !response.ends_with(b"}") && stream.read_buf(&mut response).await? > 0 {}
    Ok(String::from_utf8(response)?)
}

#[tokio::test]
async fn oversized_bodies_are_refused_as_too_large() -> Result<()> {
    let (fleet, client, _) = launch_small_fleet().await?;
    client.create("file", "content").await?;

    let (reader, _writer) = begin_request(&fleet.peers[4], "PUT", "new", 1 << 50).await?;
    let response = read_response(reader).await?;
    assert!(response.starts_with("HTTP/1.1 413") && response.contains("too_large"), "{response}");

    let body = json!({"from": "file", "to": "new", "padding": " ".repeat(4 << 20)});
    for route in ["/v1/moves", "/v1/file-sets"] {
        assert_problem(client.build_call::<Value>(Method::POST, route).with_json(&body).await, 413, "too_large");
    }

    assert_eq!(read_latest(&client, "file").await?, "content");
    assert_problem(read_latest(&client, "new").await, 404, "not_found");
    Ok(())
}

#[tokio::test]
#[ignore = "needs a limit of at least 5,000 open files"]
async fn requests_above_the_concurrency_limits_are_refused_as_overloaded() -> Result<()> {
    rlimit::increase_nofile_limit(u64::MAX)?;
    let (fleet, client, other_client) = launch_small_fleet().await?;
    let saves = exceed_limit(&fleet.peers[4], "PUT", MAX_CONCURRENT_FILE_WRITES, "2048 concurrent file writes").await?;
    assert_problem(client.create("refused", "content").await, 429, "overloaded");
    other_client.create("other", "content").await?;
    assert_eq!(read_latest(&client, "other").await?, "content");

    let read_limit = MAX_CONCURRENT_REQUESTS - MAX_CONCURRENT_FILE_WRITES;
    let reads = exceed_limit(&fleet.peers[4], "GET", read_limit, "4096 concurrent requests").await?;
    assert_problem(client.read("other").await, 429, "overloaded");

    drop((saves, reads));
    meshdrive_testbed::retry_until_ok(LONG_TIMEOUT, async || client.create("later", "content").await).await?;
    for path in ["refused", "stalled"] {
        assert_problem(read_latest(&other_client, path).await, 404, "not_found");
    }
    Ok(())
}
