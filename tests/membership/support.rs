//! Fleets, and the commands that an admin runs on them.

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Result, ensure};
use meshdrive_core::interface::PeerInfo;
use meshdrive_testbed::client::Method;
use meshdrive_testbed::fleet::{PeerSpec, run_command};
use meshdrive_testbed::{Fleet, FleetSpec, Peer, retry_until_ok};
use serde_json::Value;

pub const BINARY: &str = env!("CARGO_BIN_EXE_meshdrive");
/// Only detects hangs: many fleets may share two cores.
pub const TIMEOUT: Duration = Duration::from_secs(120);
/// The shards of the file logs, and the roster's own.
pub const SHARD_COUNT: usize = 17;

/// Describes a fleet at 3 sites.
pub fn create_spec(server_count: usize, laptop_count: usize) -> FleetSpec {
    let mut spec = FleetSpec::new(3, server_count, laptop_count).with_chunk_size(4096);
    spec.extra.insert("shard_count".to_owned(), (SHARD_COUNT as i64 - 1).into());
    spec
}

/// Runs `meshdrive` with the space-separated `arguments`, and returns its output.
pub async fn run_meshdrive(data_directory: &Path, arguments: &str) -> Result<String> {
    let mut command = Command::new(BINARY);
    command.args(arguments.split_whitespace()).arg("--data-dir").arg(data_directory);
    // The commands of one fleet share their base versions.
    command.env("HOME", data_directory.with_file_name("home")).env_remove("XDG_DATA_HOME");
    command.args((!arguments.contains("--timeout")).then(|| format!("--timeout={}s", TIMEOUT.as_secs())));
    tokio::task::spawn_blocking(move || run_command(&mut command)).await?
}

/// Provisions the peer `spec` with `command`, which is `init ...` or `join ...`, and starts it.
pub async fn add_peer(fleet: &Fleet, command: &str, spec: &PeerSpec) -> Result<Peer> {
    let arguments = format!("{command} --name {} --site {} --listen {}", spec.name, spec.site, spec.listen);
    run_meshdrive(&fleet.get_data_directory(&spec.name), &arguments).await?;
    let peer = fleet.adopt_peer(spec.clone())?;
    peer.start()?;
    retry_until_ok(TIMEOUT, || peer.client.get_status().into_future()).await?;
    Ok(peer)
}

/// Waits until the peers that `observer` lists satisfy `condition`.
pub async fn wait_for_peers(observer: &Peer, condition: impl Fn(&[PeerInfo]) -> bool) -> Result<()> {
    retry_until_ok(TIMEOUT, || async {
        let reply: Value = observer.client.build_call(Method::GET, "/v1/peers").await?;
        let peers: Vec<PeerInfo> = serde_json::from_value(reply["peers"].clone())?;
        ensure!(condition(&peers), "unexpected peers: {peers:?}");
        Ok(())
    })
    .await
}

/// Waits until the status of `peer` has a problem with `code`.
pub async fn wait_for_problem(peer: &Peer, code: &str) -> Result<()> {
    retry_until_ok(TIMEOUT, || async {
        let problems = &peer.client.get_status().await?.extra["problems"];
        ensure!(problems.as_array().into_iter().flatten().any(|problem| problem["code"] == code), "{problems}");
        Ok(())
    })
    .await
}

#[track_caller]
pub fn assert_error_contains<T>(result: Result<T>, expected: &str) {
    let error = format!("{:#}", result.err().expect("the call should fail"));
    assert!(error.contains(expected), "{error}");
}
