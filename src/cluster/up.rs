//! `cluster up`: runs a whole drive on this machine, with one process for each peer.

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::join_all;
use meshdrive_client::retry_write;
use meshdrive_core::interface::{
    Administration, Drive, NewVolume, ReadOptions, Status, WriteMode, WriteOptions, find_volume,
};
use meshdrive_core::path::DrivePath;
use meshdrive_platform::{ShutdownSignals, open_directory_lock, terminate_child};
use serde_json::json;
use tokio::time::{Instant, sleep};

use super::local_fleet::{HOME_SITE, HOME_VOLUME, provision_if_missing};
use super::peer_process::PeerProcess;
use crate::arguments::GlobalOptions;
use crate::locations::DEFAULT_PEER;
use crate::peer_selection::find_default_peer;
use crate::session::is_ready_except_for_space;
use crate::terminal::{OutputFormat, print_diagnostic, print_json, print_line, print_table, quote_argument};

/// Generous, because six peers may share two busy cores.
const START_TIMEOUT: Duration = Duration::from_secs(120);
const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(50);
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(500);
const DEMONSTRATION_FILE: &str = "welcome.txt";

pub async fn run_local_drive(options: &GlobalOptions, has_home: bool) -> Result<()> {
    let selection = &options.selection;
    let directory = selection.data_directory.clone().map_or_else(|| selection.get_cluster_directory(), Ok)?;
    let directory = std::path::absolute(directory)?;
    fs::create_dir_all(&directory).with_context(|| format!("cannot create {}", directory.display()))?;
    let directory_lock = open_directory_lock(&directory)?;
    ensure!(directory_lock.try_lock().is_ok(), "`cluster up` is already running in {}", directory.display());

    let mut signals = ShutdownSignals::install_handlers()?;
    let peers = provision_if_missing(&directory, has_home)?;
    let mut processes =
        peers.into_iter().map(|peer| PeerProcess::spawn(&directory, peer)).collect::<Result<Vec<_>>>()?;
    let result = tokio::select! {
        // Ctrl-C also reaches the peers, whose exit is then no failure.
        biased;
        _ = signals.receive_signal() => Ok(()),
        result = supervise_peers(&mut processes, &directory, options.get_output_format(), has_home) => result,
    };
    for termination in join_all(processes.iter_mut().map(|process| terminate_child(&mut process.child))).await {
        termination?;
    }
    result?;
    let text = format!("Stopped every peer. The data is kept in {}.", directory.display());
    Ok(options.get_output_format().print_result(&json!({"ready": false}), text)?)
}

async fn supervise_peers(
    processes: &mut Vec<PeerProcess>,
    directory: &Path,
    format: OutputFormat,
    has_home: bool,
) -> Result<()> {
    let readiness = tokio::time::timeout(START_TIMEOUT, wait_until_ready(processes)).await;
    readiness.with_context(|| format!("the peers are not ready; their logs are in {}", directory.display()))??;
    if has_home {
        create_home(&processes[0]).await.with_context(|| format!("cannot create the volume {HOME_VOLUME}"))?;
    }
    if format == OutputFormat::Json {
        let peers = processes.iter().map(|process| {
            let data_directory = process.data_directory.to_string_lossy();
            json!({"name": process.peer.name, "pid": process.child.id(), "data_directory": data_directory})
        });
        print_json(&json!({"ready": true, "peers": Vec::from_iter(peers)}))?;
    } else {
        print_peers(processes, directory)?;
        let (writer, reader) = (&processes[0], &processes[1 % processes.len()]);
        // The user may have locked or replaced the file, or removed too many servers for a save.
        if let Err(error) = demonstrate_save_and_read(writer, reader).await {
            print_diagnostic(format!("cannot append to {DEMONSTRATION_FILE}: {error:#}"));
        }
        print_usage(directory, reader.peer.name, if has_home { processes } else { &[] })?;
    }
    // A peer that the user kills stays down, so that they can watch the drive go on without it.
    while !processes.is_empty() {
        sleep(EXIT_POLL_INTERVAL).await;
        processes.retain_mut(|process| process.describe_exit().map(print_diagnostic).is_none());
    }
    bail!("every peer has stopped")
}

/// Waits until every peer is ready. It stops the removed ones, and takes them out of `processes`.
async fn wait_until_ready(processes: &mut Vec<PeerProcess>) -> Result<()> {
    loop {
        if let Some(exit) = processes.iter_mut().find_map(PeerProcess::describe_exit) {
            bail!(exit);
        }
        let statuses = join_all(processes.iter().map(|process| process.client.get_status())).await;
        let statuses = Vec::from_iter(statuses.into_iter().map(Result::ok));
        if let Some(index) =
            statuses.iter().position(|status| status.as_ref().is_some_and(|status| has_problem(status, "removed")))
        {
            terminate_child(&mut processes.remove(index).child).await?;
            ensure!(!processes.is_empty(), "every peer of the local drive was removed");
        } else if statuses.iter().all(|status| status.as_ref().is_some_and(is_started)) {
            return Ok(());
        }
        sleep(READINESS_POLL_INTERVAL).await;
    }
}

fn has_problem(status: &Status, code: &str) -> bool {
    status.problems.iter().any(|problem| problem.code == code)
}

/// Returns whether the peer is ready, or as ready as it gets in a drive with too few servers or too little space for a save.
fn is_started(status: &Status) -> bool {
    let server_count: usize = status.sites.iter().map(|site| site.server_count).sum();
    let live_count: usize = status.sites.iter().map(|site| site.live_server_count).sum();
    is_ready_except_for_space(status)
        || (live_count == server_count && has_problem(status, "too_few_servers") && !has_problem(status, "catching_up"))
}

fn print_peers(processes: &[PeerProcess], directory: &Path) -> Result<()> {
    print_line(format!("A drive of {} servers is running in {}.", processes.len(), directory.display()))?;
    print_line("")?;
    let rows = processes.iter().map(|PeerProcess { peer, child, .. }| {
        [peer.name.into(), peer.site.into(), peer.member.into(), child.id().unwrap_or_default().to_string()]
    });
    print_table(["PEER", "SITE", "MEMBER", "PID"], rows)?;
    Ok(print_line("")?)
}

/// Appends a line instead of overwriting the file, which the user may have edited.
async fn demonstrate_save_and_read(writer: &PeerProcess, reader: &PeerProcess) -> Result<()> {
    let path: DrivePath = DEMONSTRATION_FILE.parse()?;
    let line =
        Bytes::from(format!("Hello from {} at {}\n", writer.peer.site, jiff::ZonedDateTime::now().strftime("%F %T")));
    let start_time = Instant::now();
    let append = |options| writer.client.write_file(&path, WriteMode::Append, line.clone().into(), options);
    let saved = retry_write(WriteOptions::default(), append).await?;
    print_line(format!(
        "{} saved version {} of {path}, with copies on {}.",
        writer.peer.name,
        saved.version,
        saved.replicas.join(", ")
    ))?;

    let options = ReadOptions { min_version: saved.version, ..ReadOptions::default() };
    let file = reader.client.open_file(&path, options).await?;
    let new_bytes = file.read_range(saved.size - line.len() as u64..saved.size, options.timeout).await?;
    let text = String::from_utf8_lossy(&new_bytes.try_collect::<Vec<_>>().await?.concat()).into_owned();
    let elapsed_ms = start_time.elapsed().as_millis();
    Ok(print_line(format!("{} read it {elapsed_ms} ms after the save began: {:?}", reader.peer.name, text.trim_end()))?)
}

/// Creates the volume, unless an earlier run did.
async fn create_home(admin: &PeerProcess) -> Result<()> {
    let request = NewVolume { name: HOME_VOLUME.to_owned(), home: Some(HOME_SITE.to_owned()), ..NewVolume::default() };
    if find_volume(&admin.client.get_status().await?.volumes, &HOME_VOLUME.parse()?).is_none() {
        admin.client.create_volume(request, START_TIMEOUT).await?;
    }
    Ok(())
}

/// Returns the commands that show an outage of the home's uplink, or nothing without `processes`.
fn format_outage_usage(program: &str, processes: &[PeerProcess]) -> String {
    let (home, others): (Vec<_>, Vec<_>) = processes.iter().partition(|process| process.peer.site == HOME_SITE);
    let Some(home_peer) = home.first().map(|process| process.peer.name) else { return String::new() };
    let ids = Vec::from_iter(others.iter().filter_map(|process| Some(process.child.id()?.to_string()))).join(" ");
    format!(
        "
The volume {HOME_VOLUME} has its home at {HOME_SITE}, which goes on saving there while the other sites are paused:

  kill -STOP {ids}
  {program} --peer {home_peer} put FILE {HOME_VOLUME}/
  {program} --peer {home_peer} status
  kill -CONT {ids}
  {program} ls -l {HOME_VOLUME}
"
    )
}

fn print_usage(directory: &Path, other_peer: &str, home_processes: &[PeerProcess]) -> Result<()> {
    let is_default = find_default_peer().is_ok_and(|default_peer| default_peer == directory.join(DEFAULT_PEER));
    let export = format!("  export MESHDRIVE_CLUSTER_DIR={}\n", quote_argument(&directory.to_string_lossy()));
    let export = if is_default { "" } else { &export };
    let program = quote_argument(&std::env::args_os().next().unwrap_or_default().to_string_lossy());
    let outage_usage = format_outage_usage(&program, home_processes);
    let usage = format!(
        "
Ready. In another terminal (commands call {DEFAULT_PEER} unless --peer names another):

{export}  {program} put FILE
  {program} --peer {other_peer} ls -l
  {program} --peer {other_peer} cat {DEMONSTRATION_FILE}
  {program} status
{outage_usage}
Press Ctrl-C to stop every peer. The data is kept for the next run."
    );
    Ok(usage.lines().try_for_each(print_line)?)
}
