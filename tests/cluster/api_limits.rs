//! Requests past a stated limit get a clear refusal, change nothing, and leave the peer working.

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

/// Sends the head of a request that creates the file `path`, and none of its `length` bytes.
async fn begin_upload(peer: &Peer, path: &str, length: u64) -> Result<(OwnedReadHalf, OwnedWriteHalf)> {
    // Connecting fails at once while the listener's backlog is full.
    let connect = || UnixStream::connect(peer.data_directory.join("api.sock"));
    let mut stream = meshdrive_testbed::retry_until_ok(LONG_TIMEOUT, connect).await?;
    let target = format!("/v1/files/{path}?timeout_ms=600000");
    let head = format!("PUT {target} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {length}\r\n\r\n");
    stream.write_all(head.as_bytes()).await?;
    Ok(stream.into_split())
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

    let (reader, _writer) = begin_upload(&fleet.peers[4], "new", 1 << 50).await?;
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
async fn requests_above_the_concurrency_limit_are_refused_as_overloaded() -> Result<()> {
    const EXCESS_COUNT: usize = 20;
    rlimit::increase_nofile_limit(u64::MAX)?;
    let (fleet, client, other_client) = launch_small_fleet().await?;
    let (mut responses, mut writers) = (FuturesUnordered::new(), Vec::new());
    for index in 0..MAX_CONCURRENT_REQUESTS + EXCESS_COUNT {
        let (reader, writer) = begin_upload(&fleet.peers[4], &format!("stalled-{index}"), 1).await?;
        responses.push(read_response(reader));
        writers.push(writer);
    }

    // The admitted uploads wait for their bodies, so these refusals did not wait for a free slot.
    for _ in 0..EXCESS_COUNT {
        let response = tokio::time::timeout(LONG_TIMEOUT, responses.select_next_some()).await??;
        assert!(response.starts_with("HTTP/1.1 429") && response.contains("4096 concurrent requests"), "{response}");
    }
    assert_problem(client.create("refused", "content").await, 429, "overloaded");
    other_client.create("other", "content").await?;

    drop((responses, writers));
    meshdrive_testbed::retry_until_ok(LONG_TIMEOUT, async || client.create("later", "content").await).await?;
    for path in ["refused", "stalled-0"] {
        assert_problem(read_latest(&other_client, path).await, 404, "not_found");
    }
    Ok(())
}
