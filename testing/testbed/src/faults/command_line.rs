//! Users who fetch a file with `meshdrive get`, wait, and then save it with `put` or `append`.

use std::path::Path;
use std::process::{Output, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::RngExt;
use rand::rngs::SmallRng;
use serde::Deserialize;
use tokio::process::Command;

use super::workload::Workload;
use crate::client::Version;
use crate::content::Content;
use crate::deployment::Endpoint;
use crate::load::sample_size;
use crate::record::{Base, Change, ReadMode, ReadPart, Reply, Request, Timestamp, Write, WritePart};

/// Few enough that a colleague often saves between `get` and `put`.
const FILE_COUNT: usize = 24;
const MEDIAN_SIZE: f64 = 8e3;
const MEAN_SIZE: f64 = 100e3;
const MAX_SIZE: u64 = 2 << 20;
const MAX_EDIT_DURATION: Duration = Duration::from_secs(8);
/// Longer than a pause of the peer and the command's retries together.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(120);
const LOCAL_NAME: &str = "copy";

/// The last line that a failed command prints on standard error.
#[derive(Deserialize)]
struct Failure {
    status: u16,
    code: String,
    detail: String,
    version: Option<u64>,
}

/// Returns the edited files, which are never deleted.
pub(super) fn list_paths(workload: &Workload) -> Vec<String> {
    (0..FILE_COUNT).map(|index| format!("{}/command-line/file-{index}", workload.recorder.run_name)).collect()
}

/// Runs one edit by a new user. Does nothing for the peers of an inventory.
pub(super) async fn run_operation(workload: &Workload, rng: &mut SmallRng) {
    let Some(fleet) = &workload.deployment.fleet else { return };
    let (recorder, endpoint) = (&workload.recorder, workload.sample_endpoint(rng));
    let path = list_paths(workload).swap_remove(rng.random_range(0..FILE_COUNT));
    let home_directory = tempfile::tempdir_in(&fleet.directory).expect("the output directory is writable");
    let local_path = home_directory.path().join(LOCAL_NAME);

    let start = Timestamp::now();
    let reply = match run_transfer(workload, endpoint, home_directory.path(), ["get", &path, LOCAL_NAME]).await {
        Ok(Version { version, etag, key_version, .. }) => read_content(&local_path).map_or_else(
            |error| Reply::Malformed(format!("version {version}: {error}")),
            |content| Reply::File { version, etag, key_version, content },
        ),
        Err(reply) if local_path.exists() => Reply::Malformed(format!("`get` left a file after {reply:?}")),
        Err(reply) => reply,
    };
    let request = Request::Read { path: path.clone(), mode: ReadMode::Local, part: ReadPart::Whole };
    recorder.record_call(endpoint, start, request, &reply);
    let Reply::File { version, etag, .. } = reply else { return };
    tokio::time::sleep(MAX_EDIT_DURATION.mul_f64(rng.random::<f64>().powi(3))).await;

    let id = recorder.allocate_write_id();
    let content = Content::new(id, sample_size(rng, MEDIAN_SIZE, MEAN_SIZE).min(MAX_SIZE));
    std::fs::write(&local_path, content.to_bytes()).expect("the output directory is writable");
    let (arguments, base, change) = match rng.random_ratio(1, 4) {
        true => (["append", &path, LOCAL_NAME], None, Change::Append(content)),
        false => (["put", LOCAL_NAME, &path], Some(Base { version, etag }), Change::Put(content)),
    };
    let start = Timestamp::now();
    let result = run_transfer(workload, endpoint, home_directory.path(), arguments).await;
    let reply = result.map_or_else(|reply| reply, |version| Reply::Versions(vec![version]));
    let write = Write { id, parts: vec![WritePart { path, base, change }], lease_epoch: None };
    recorder.record_call(endpoint, start, Request::Write(write), &reply);
}

fn read_content(path: &Path) -> Result<Content> {
    Ok(Content::from_bytes(&std::fs::read(path)?)?)
}

/// Runs `meshdrive` in `home_directory`. Returns the version that it printed, or the recorded form of its failure.
async fn run_transfer(
    workload: &Workload,
    endpoint: &Endpoint,
    home_directory: &Path,
    arguments: [&str; 3],
) -> Result<Version, Reply> {
    let run_command = async {
        let fleet = workload.deployment.get_fleet()?;
        let mut command = Command::new(std::path::absolute(&fleet.binary)?);
        command.args(arguments).args(["--json", "--data-dir"]);
        command.arg(std::path::absolute(fleet.get_data_directory(&endpoint.name))?);
        command.env("XDG_DATA_HOME", std::path::absolute(home_directory)?).current_dir(home_directory);
        let peer = fleet.peers.iter().find(|peer| peer.spec.name == endpoint.name).context("unknown peer")?;
        let is_peer_older = peer.is_running_other_binary(&fleet.binary);
        parse_output(&command.stdin(Stdio::null()).kill_on_drop(true).output().await?, is_peer_older)
    };
    match tokio::time::timeout(COMMAND_TIMEOUT, run_command).await {
        Ok(result) => result.unwrap_or_else(|error| Err(Reply::Malformed(format!("{error:#}")))),
        Err(_) => Err(Reply::Interrupted(format!("the command was killed after {COMMAND_TIMEOUT:?}"))),
    }
}

/// Fails if the output is not as documented, or if the exit code or `is_peer_older` contradicts it.
fn parse_output(output: &Output, is_peer_older: bool) -> Result<Result<Version, Reply>> {
    let describe_output = || format!("{output:?}");
    if output.status.success() {
        return serde_json::from_slice(&output.stdout).map(Ok).with_context(describe_output);
    }
    let stderr = String::from_utf8_lossy(&output.stderr);
    let Failure { status, code, detail, version } =
        serde_json::from_str(stderr.lines().last().unwrap_or_default()).with_context(describe_output)?;
    let expected_exit_code = match status {
        409 | 412 | 423 | 428 => 3,
        404 => 4,
        429 | 503 | 507 => 5,
        401 | 403 => 6,
        504 => 7,
        _ => 2,
    };
    ensure!(output.status.code() == Some(expected_exit_code), describe_output());
    // With --upgrade-from, the command is newer than a peer that has not restarted yet.
    if detail.starts_with("the running peer is older than this program") {
        ensure!(is_peer_older, describe_output());
        return Ok(Err(Reply::NotSent(detail)));
    }
    Ok(Err(Reply::Problem { status, code, version, detail }))
}
