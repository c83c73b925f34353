//! Fleets and assertions that the tests share.

use std::fmt::Debug;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use meshdrive_testbed::client::Problem;
use meshdrive_testbed::{Client, ClientError, Consistency, Fleet, FleetSpec, Peer};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;

pub const BINARY: &str = env!("CARGO_BIN_EXE_meshdrive");
/// The limit on waiting for something that must happen.
pub const LONG_TIMEOUT: Duration = Duration::from_secs(60);
/// The `timeout_ms` of a call that is expected to time out.
pub const SHORT_TIMEOUT: Duration = Duration::from_millis(500);

/// The smallest drive that can save: 4 servers (peers 0 to 3), and 2 laptops at different sites (peers 4 and 5).
pub fn build_small_spec() -> FleetSpec {
    FleetSpec::new(2, 4, 2).with_chunk_size(4096)
}

/// Starts the small fleet, and returns it with the clients of its two laptops.
pub async fn launch_small_fleet() -> Result<(Fleet, Client, Client)> {
    let fleet = Fleet::launch(BINARY, build_small_spec()).await?;
    let [first, second] = [4, 5].map(|index| fleet.peers[index].client.clone());
    Ok((fleet, first, second))
}

pub fn generate_bytes(length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    SmallRng::seed_from_u64(length as u64).fill_bytes(&mut bytes);
    bytes.into()
}

pub async fn read_latest(client: &Client, path: &str) -> Result<Bytes, ClientError> {
    Ok(client.read(path).with_consistency(Consistency::Latest).await?.bytes)
}

#[track_caller]
pub fn assert_problem<T: Debug>(reply: Result<T, ClientError>, status: u16, code: &str) -> Problem {
    match reply {
        Err(ClientError::Problem(problem)) if problem.status == status && problem.code == code => *problem,
        other => panic!("expected {status} {code}, got {other:?}"),
    }
}

/// Waits until the status of `client` has a problem with `code` whose detail contains `text`.
pub async fn wait_for_problem(client: &Client, code: &str, text: &str) -> Result<()> {
    meshdrive_testbed::retry_until_ok(LONG_TIMEOUT, async || {
        let problems = client.get_status().await?.extra["problems"].take();
        let is_expected =
            |problem: &serde_json::Value| problem["code"] == code && problem["detail"].to_string().contains(text);
        anyhow::ensure!(problems.as_array().into_iter().flatten().any(is_expected), "no {code} in {problems}");
        Ok(())
    })
    .await
}

/// Sends a request with no body and an unnormalized `target`, and returns the whole response.
pub async fn send_raw_request(peer: &Peer, method: &str, target: &str) -> Result<String> {
    let mut stream = UnixStream::connect(peer.data_directory.join("api.sock")).await?;
    let request =
        format!("{method} {target} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Length: 0\r\n\r\n");
    stream.write_all(request.as_bytes()).await?;
    let mut response = String::new();
    stream.read_to_string(&mut response).await?;
    Ok(response)
}

/// Returns the regular files under a peer's `state/`.
pub fn list_state_files(peer: &Peer) -> Vec<std::path::PathBuf> {
    let entries = walkdir::WalkDir::new(peer.get_state_directory()).into_iter().flatten();
    entries.filter(|entry| entry.file_type().is_file()).map(|entry| entry.into_path()).collect()
}
