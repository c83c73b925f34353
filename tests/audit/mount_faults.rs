//! The fault test of the mount. It mounts the drive on every peer of the testbed's fault test, lets programs edit the
//! same files through all mounts, and checks what their system calls returned. [`applications`] does so with real programs.

mod applications;
mod check;
mod mount;
mod program;
mod record;

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use futures::future::{LocalBoxFuture, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_testbed::faults::{FaultOptions, run_faults_within};
use meshdrive_testbed::record::{Entry, Fault, Timestamp, read_record};
use meshdrive_testbed::{Client, Consistency, Fleet, Peer, retry_until_ok};
use nix::errno::Errno;

use check::Evidence;
use mount::Mount;
use program::{ProgramOptions, list_paths, read_file, run_program};
use record::{Action, Operation};

/// Each mount runs one program in each of these. Every second peer pins the last.
const DIRECTORIES: [&str; 3] = ["mount-a", "mount-b", "mount-pinned"];
/// Covers the detection of the two servers that the fault test destroys at its end.
const AUDIT_TIMEOUT: Duration = Duration::from_secs(60);
const CONCURRENT_READS_PER_FILE: usize = 4;
const MAX_PRINTED_VIOLATIONS_PER_RULE: usize = 8;

#[derive(Parser)]
enum Arguments {
    /// Run the test. Needs /dev/fuse and fusermount3.
    Run(Box<FaultOptions>),
    /// Run SQLite, GDAL and editors on the mounts of laptops, and pause and kill those mounts. Also needs sqlite3,
    /// ogr2ogr, vim and rsync.
    Applications(Box<FaultOptions>),
    #[command(hide = true)]
    Program(ProgramOptions),
}

fn main() -> Result<()> {
    let (options, has_applications) = match Arguments::parse() {
        Arguments::Run(options) => (options, false),
        Arguments::Applications(options) => (options, true),
        Arguments::Program(options) => return run_program(options),
    };
    tokio::runtime::Runtime::new()?.block_on(run_faults_within(&options, None, async |fleet, duration, fault_test| {
        let fleet = fleet.context("mounts need a local fleet; omit --inventory")?;
        match has_applications {
            true => applications::test_applications(fleet, duration, options.get_seed(), fault_test).await,
            false => test_mounts(fleet, duration, fault_test).await,
        }
    }))
}

async fn test_mounts(fleet: &Fleet, duration: Duration, fault_test: LocalBoxFuture<'_, Result<()>>) -> Result<()> {
    let started_peers = fleet.peers.iter().filter(|peer| peer.get_pid().is_ok());
    let mut mounts = try_join_all(started_peers.map(|peer| Mount::start(fleet, peer))).await?;
    for mount in mounts.iter().step_by(2) {
        mount.peer.client.add_pin(DIRECTORIES[DIRECTORIES.len() - 1]).await?;
    }
    let programs = mounts.iter().flat_map(|mount| DIRECTORIES.map(|directory| mount.run_program(directory, duration)));
    let (operations, http_result) = tokio::join!(try_join_all(programs), fault_test);
    mounts.iter_mut().try_for_each(Mount::ensure_not_crashed)?;
    let mount_result = audit_mounts(fleet, &mounts, operations?.concat()).await;
    http_result.and(mount_result)
}

async fn audit_mounts(fleet: &Fleet, mounts: &[Mount<'_>], operations: Vec<Operation>) -> Result<()> {
    print_outcome_counts(&operations);
    let mut evidence = Evidence { operations, faults: read_faults(fleet)?, ..Evidence::default() };
    let remaining_mounts: Vec<_> = mounts.iter().filter(|mount| is_remaining(mount.peer, &evidence.faults)).collect();
    let peer = remaining_mounts.first().context("no mounted peer remains")?.peer;
    let histories = DIRECTORIES.into_iter().flat_map(list_paths).map(async |path| {
        let history = retry_until_ok(AUDIT_TIMEOUT, || read_history(&peer.client, &path)).await;
        history.with_context(|| format!("cannot read every version of {path}")).map(|history| (path, history))
    });
    evidence.histories.extend(try_join_all(histories).await?);
    for mount in mounts {
        evidence.unsaved_edits.insert(mount.peer.spec.name.clone(), mount.export_unsaved_edits(fleet, peer)?);
    }

    let mut violations = evidence.list_violations();
    print_violations(&mut violations);
    try_join_all(remaining_mounts.iter().map(|mount| wait_for_convergence(mount, &evidence))).await?;
    println!("{} mounts converged; {} violations", remaining_mounts.len(), violations.len());
    ensure!(violations.is_empty(), "the checker of the mounts found violations");
    Ok(())
}

fn print_violations<Rule: Ord + std::fmt::Debug>(violations: &mut [(Rule, String)]) {
    violations.sort();
    for group in violations.chunk_by(|first, second| first.0 == second.0) {
        println!("{} mount violations of {:?}", group.len(), group[0].0);
        group.iter().take(MAX_PRINTED_VIOLATIONS_PER_RULE).for_each(|(_, message)| println!("  {message}"));
    }
}

/// Returns whether `peer` is running and still enrolled.
fn is_remaining(peer: &Peer, faults: &[Fault]) -> bool {
    peer.get_pid().is_ok() && !faults.iter().any(|fault| is_removal(fault) && fault.peers.contains(&peer.spec.name))
}

fn is_removal(fault: &Fault) -> bool {
    fault.kind == "Removal"
}

/// Returns the injected faults. A removed peer stays disconnected.
fn read_faults(fleet: &Fleet) -> Result<Vec<Fault>> {
    let faults = read_record(&fleet.directory.join("record.jsonl"))?.into_iter().filter_map(|entry| match entry {
        Entry::Fault(fault) if is_removal(&fault) => Some(Fault { end: Timestamp::now(), ..fault }),
        Entry::Fault(fault) => Some(fault),
        _ => None,
    });
    Ok(faults.collect())
}

async fn read_history(client: &Client, path: &str) -> Result<Vec<Vec<u8>>> {
    let newest_version = match client.read(path).with_consistency(Consistency::Latest).await {
        Err(error) if error.get_code() == Some("not_found") => 0,
        result => result?.version,
    };
    let reads = stream::iter(1..=newest_version).map(|version| client.read(path).with_version(version).into_future());
    let files: Vec<_> = reads.buffered(CONCURRENT_READS_PER_FILE).try_collect().await?;
    Ok([Vec::new()].into_iter().chain(files.into_iter().map(|file| file.bytes.into())).collect())
}

async fn wait_for_convergence(mount: &Mount<'_>, evidence: &Evidence) -> Result<()> {
    let reads = evidence.histories.iter().map(|(path, history)| {
        retry_until_ok(AUDIT_TIMEOUT, move || async move {
            let local_path = mount.mount_point.join(path);
            let result = tokio::task::spawn_blocking(move || read_file(&local_path)).await?;
            let (name, length) = (&mount.peer.spec.name, result.as_ref().map(Vec::len));
            ensure!(result.as_ref().ok() == history.last(), "{name} lacks the newest {path}; bytes read: {length:?}");
            Ok(())
        })
    });
    try_join_all(reads).await.map(drop)
}

fn print_outcome_counts(operations: &[Operation]) {
    let mut counts: BTreeMap<String, BTreeMap<String, usize>> = BTreeMap::new();
    for Operation { action, failure, .. } in operations {
        let kind = if let Action::Edit { method, .. } = action { format!("{method:?}") } else { "Read".to_owned() };
        let outcome =
            failure.as_ref().map(|failure| format!("{:?} {:?}", failure.call, Errno::from_raw(failure.errno)));
        *counts.entry(kind).or_default().entry(outcome.unwrap_or("success".to_owned())).or_default() += 1;
    }
    counts.iter().for_each(|(kind, outcomes)| println!("mount {kind}: {outcomes:?}"));
}
