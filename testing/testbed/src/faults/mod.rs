//! The fault test: a recorded load under random faults, a final audit, and the check of the record.

mod access;
mod additional;
mod audit;
mod bit_flips;
mod command_line;
mod directories;
mod disks;
mod events;
mod home_outages;
mod imports;
mod injector;
mod large_files;
mod link_usage;
mod membership;
mod pins;
mod plan;
mod procedures;
mod restores;
mod slow_uploads;
mod small_edits;
mod swaps;
mod webdav;
mod workload;

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use additional::AdditionalWorkloads;
use anyhow::{Context, Result, ensure};
use disks::DiskChecker;
use events::Watchers;
use futures::future::LocalBoxFuture;
use injector::Injector;
use plan::FaultKind;
use procedures::{Operator, Procedure};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use workload::Workload;

use crate::check::Requirements;
use crate::client::Method;
use crate::deployment::{Deployment, DeploymentOptions};
use crate::homes::create_homes;
use crate::load::run_open_loop;
use crate::record::{Entry, Mechanism, Timestamp};
use crate::wait::POLL_INTERVAL;
use crate::{Fleet, Peer};

/// Most of the load's small files span several chunks, and the longer faults get a server replaced.
const DEFAULT_SETTINGS: [&str; 2] = ["chunk_size=4096", "repair_delay='15s'"];
/// Enough for half an hour of faults.
const SPARE_SERVER_COUNT: u16 = 96;
/// The audit reads every version's record, and clients repeat their keys for minutes.
const LONG_RECORD_LIFETIME: Duration = Duration::from_secs(24 * 3600);
/// The product's minimum.
const SHORT_RECORD_LIFETIME: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum WorkloadKind {
    /// Moves and removals of directories, which race writes in them.
    Directories,
    /// Writes of 2 to 8 MiB.
    LargeFiles,
    /// Offline reads of pinned files that other peers change.
    Pins,
    /// Restores of old versions, which race their collection under --retention.
    Restores,
    /// WebDAV clients that save without etags: in place, by rename and under a lock.
    Webdav,
    /// Offline reads of pinned files that the pinning peers change too, also by file sets and moves.
    PinnedWrites,
    /// New files from one more laptop, whose uplink they saturate.
    SlowUploads,
    /// Small edits of compressible and other files of up to 5 MiB, most of them saved as whole files.
    SmallEdits,
    /// Edits with `meshdrive get`, followed by `put` or `append`.
    CommandLine,
    /// Directories that exchange their names, beside writes, leases, reads and pins below them.
    Swaps,
    /// Bursts of concurrent writes through one peer, which commits them in batches.
    Imports,
    /// Calls of all peers in a volume, while members and a group gain and lose access to it.
    Access,
    /// Calls of all peers in a volume, while it is made read-only and writable again.
    ReadOnly,
}

impl WorkloadKind {
    /// Returns the operations a second.
    fn get_rate(self) -> f64 {
        match self {
            Self::Directories | Self::Pins | Self::ReadOnly => 6.0,
            Self::Swaps | Self::Access => 15.0,
            Self::Imports => 0.4,
            Self::SmallEdits => 4.0,
            // A tenth of these writes stays within half of an LTE uplink.
            Self::LargeFiles => 0.3,
            Self::CommandLine | Self::Restores | Self::Webdav | Self::PinnedWrites | Self::SlowUploads => 3.0,
        }
    }
}

/// The arguments of `faults`.
#[derive(Clone, Debug, clap::Args)]
pub struct FaultOptions {
    #[command(flatten)]
    deployment: DeploymentOptions,
    /// Write operations a second. Each is accompanied by about four reads.
    #[arg(long, default_value_t = 50.0)]
    rate: f64,
    /// How long the load runs. With 0s, --inventory and the --output of an earlier run, only that run's audit is done.
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// The longest that one fault lasts.
    #[arg(long, default_value = "25s", value_parser = humantime::parse_duration)]
    max_fault_duration: Duration,
    /// Inject only these faults. Default: all that the profile supports.
    #[arg(long, value_enum, value_delimiter = ',', conflicts_with = "inventory")]
    only: Vec<FaultKind>,
    /// Inject no random faults, but follow these procedures of an operator in a cycle.
    #[arg(long, value_enum, value_delimiter = ',', conflicts_with_all = ["inventory", "only", "shared_hosts"])]
    procedures: Vec<Procedure>,
    /// Run this binary without faults for the first quarter of the load, and then upgrade the peers to --binary.
    #[arg(long, conflicts_with = "inventory")]
    upgrade_from: Option<PathBuf>,
    /// Run these workloads beside the main one.
    #[arg(long, value_enum, value_delimiter = ',')]
    workloads: Vec<WorkloadKind>,
    /// Create this many homes, at each site in turn, and run most of the main workload in them. The final audit destroys 2
    /// servers, so each site needs 5.
    #[arg(long, default_value_t = 0)]
    homes: usize,
    /// Let versions expire after this time. Use a small --cache-quota, or caches hide what is collected too early. With
    /// --inventory it must be the drive's setting.
    #[arg(long, value_parser = humantime::parse_duration)]
    retention: Option<Duration>,
    /// Let servers collect superseded records after --retention, or after 30 s if that is longer.
    #[arg(long, requires = "retention", conflicts_with_all = ["inventory", "procedures", "upgrade_from"])]
    collect_records: bool,
    /// Enrol this many more servers after a quarter of the load. The run fails unless replicas move to other servers.
    #[arg(long, default_value_t = 0, conflicts_with_all = ["inventory", "procedures"])]
    added_servers: usize,
    /// Make the final audit destroy the servers that accept inbound connections, instead of two random ones.
    #[arg(long, conflicts_with = "inventory")]
    destroy_relays: bool,
    /// One peer in this many subscribes to events.
    #[arg(long, default_value = "11")]
    watcher_stride: NonZeroUsize,
    /// With --inventory: how many peers may stay down for good without failing the run.
    #[arg(long, default_value_t = 0, requires = "inventory")]
    max_lost_peers: usize,
}

impl FaultOptions {
    /// Returns `--seed`.
    pub fn get_seed(&self) -> u64 {
        self.deployment.seed
    }

    /// Returns `None` if no record is collected during the run.
    fn get_record_lifetime(&self) -> Option<Duration> {
        self.retention.filter(|_| self.collect_records).map(|retention| retention.max(SHORT_RECORD_LIFETIME))
    }

    fn changes_access(&self) -> bool {
        self.workloads.iter().any(|kind| matches!(kind, WorkloadKind::Access | WorkloadKind::ReadOnly))
    }

    fn validate_combination(&self) -> Result<()> {
        // A paused peer must handle a retry within the lifetime of its key.
        let max_duration = self.get_record_lifetime().map_or(Duration::MAX, |lifetime| lifetime / 3);
        ensure!(
            self.max_fault_duration <= max_duration,
            "--collect-records needs --max-fault-duration {max_duration:?} or less"
        );
        ensure!(
            !self.changes_access() || (self.retention.is_none() && self.procedures.is_empty()),
            "the workloads access and read-only cannot be combined with --retention or --procedures"
        );
        Ok(())
    }
}

/// Runs the fault test and prints the checker's report. Fails on any violation. `inspector` is the
/// `meshdrive-testbed` binary.
pub async fn run_faults(options: &FaultOptions, inspector: PathBuf) -> Result<()> {
    run_faults_within(options, Some(inspector), async |_, _, fault_test| fault_test.await).await
}

/// As [`run_faults`], for a caller with clients of its own. `run` gets the local fleet, the duration of the load, and
/// the fault test to await. The fleet runs until `run` returns. Without `inspector`, no disks are checked.
pub async fn run_faults_within(
    options: &FaultOptions,
    inspector: Option<PathBuf>,
    run: impl AsyncFnOnce(Option<&Fleet>, Duration, LocalBoxFuture<'_, Result<()>>) -> Result<()>,
) -> Result<()> {
    options.validate_combination()?;
    let mut deployment = options.deployment.clone();
    deployment.fleet.settings.splice(..0, DEFAULT_SETTINGS.map(String::from));
    deployment.fleet.settings.extend(options.retention.map(|retention| format!("retention={}", retention.as_secs())));
    deployment.fleet.min_record_lifetime =
        options.get_record_lifetime().or(options.retention.map(|_| LONG_RECORD_LIFETIME));
    deployment.has_admin_laptop = options.changes_access();
    deployment.spare_count = SPARE_SERVER_COUNT;
    deployment.has_procedure_spares = !options.procedures.is_empty();
    deployment.first_binary.clone_from(&options.upgrade_from);
    deployment.has_slow_laptop = options.workloads.contains(&WorkloadKind::SlowUploads);
    let run_test = async |deployment: Arc<Deployment>| {
        let fault_test = Box::pin(test_deployment(options, inspector, deployment.clone()));
        tokio::select! {
            result = run(deployment.fleet.as_ref(), options.duration, fault_test) => result,
            () = supervise_peers(&deployment) => unreachable!("supervision does not end"),
        }
    };
    deployment.run_with_deployment(run_test).await
}

/// Restarts the peers that exit because of flipped bits. The injector reports any other exit.
async fn supervise_peers(deployment: &Deployment) {
    loop {
        let _ = deployment.fleet.iter().flat_map(|fleet| &fleet.peers).try_for_each(Peer::ensure_not_crashed);
        tokio::time::sleep(10 * POLL_INTERVAL).await;
    }
}

async fn test_deployment(
    options: &FaultOptions,
    inspector: Option<PathBuf>,
    deployment: Arc<Deployment>,
) -> Result<()> {
    let workload = Arc::new(Workload::new(deployment, options.homes, options.get_record_lifetime())?);
    let (peers, run_name) = (workload.list_active_endpoints(), &workload.recorder.run_name);
    create_homes(&workload.deployment, &peers, run_name, options.homes).await?;
    let disks = DiskChecker::new(&workload, inspector);
    tokio::select! {
        result = run_load_and_audit(options, &workload, &disks) => result,
        error = disks.run_checks() => Err(error),
    }
}

/// Runs the upgrade, and then the procedures or the random faults, for the duration of the load.
async fn disturb_drive(
    options: &FaultOptions,
    workload: &Workload,
    disks: &DiskChecker<'_>,
    injector: &mut Injector<'_>,
) -> Result<()> {
    let end = Timestamp::now() + options.duration;
    let Some(fleet) = &workload.deployment.fleet else { return injector.inject_until(end).await };
    let mut operator = Operator { workload, disks, fleet, rng: SmallRng::seed_from_u64(options.deployment.seed) };
    if options.upgrade_from.is_some() {
        // The status of an earlier release says less about the disks.
        disks
            .suspend_during(async {
                tokio::time::sleep(options.duration / 4).await;
                operator.upgrade_peers().await
            })
            .await?;
    }
    if options.added_servers > 0 {
        injector.inject_until(Timestamp::now() + options.duration / 4).await?;
        // A move is seen only for an object that an earlier check has seen.
        disks.wait_for_clean_status().await?;
        membership::add_servers(workload, options.added_servers, &mut operator.rng).await?;
        injector.inject_until(end).await?;
        disks.wait_for_moved_object().await;
    }
    for &procedure in options.procedures.iter().cycle().take_while(|_| Timestamp::now() < end) {
        operator.run_procedure(procedure).await?;
    }
    injector.inject_until(end).await
}

/// Records the settings that the checker's rules depend on.
async fn record_settings(options: &FaultOptions, workload: &Workload, disks: &DiskChecker<'_>) -> Result<()> {
    let mut entries = Vec::from_iter(options.retention.map(|it| Entry::Retention(Duration::from_secs(it.as_secs()))));
    entries.extend(options.get_record_lifetime().map(Entry::RecordLifetime));
    if options.homes > 0 {
        let call = workload.deployment.endpoints[0].client.build_call::<serde_json::Value>(Method::GET, "/v1/settings");
        let seconds = call.await?["repair_delay_seconds"].as_u64().context("the settings lack repair_delay_seconds")?;
        entries.push(Entry::RepairDelay(Duration::from_secs(seconds)));
    }
    let mechanisms = [
        (Mechanism::Batches, options.workloads.contains(&WorkloadKind::Imports) && disks.reads_disks()),
        (Mechanism::Rebalancing, options.added_servers > 0),
        (Mechanism::RecordCollection, options.collect_records),
    ];
    entries.extend(mechanisms.into_iter().filter(|(_, is_tested)| *is_tested).map(|it| Entry::RequiredMechanism(it.0)));
    entries.iter().for_each(|entry| workload.recorder.append_entry(entry));
    Ok(())
}

async fn run_load_and_audit(options: &FaultOptions, workload: &Arc<Workload>, disks: &DiskChecker<'_>) -> Result<()> {
    record_settings(options, workload, disks).await?;
    let additional = AdditionalWorkloads::prepare(workload.clone(), &options.workloads).await?;
    let watchers = Watchers::spawn(workload, options.watcher_stride.get());
    let fleet = workload.deployment.fleet.as_ref();
    let (start, start_counters) = (Timestamp::now(), link_usage::read_counters(fleet));
    let has_failed = Arc::new(AtomicBool::new(false));
    let load = run_open_loop(options.rate, options.duration, options.deployment.seed, {
        let workload = workload.clone();
        let has_failed = has_failed.clone();
        move |_, rng| (!has_failed.load(Ordering::Relaxed)).then(|| workload.clone().run_operation(rng))
    });
    let mut injector = Injector::new(options, workload, disks);
    let inject_faults = async {
        let result = disturb_drive(options, workload, disks, &mut injector).await;
        result.inspect_err(|_| has_failed.store(true, Ordering::Relaxed))
    };
    let additional_load = additional.run_load(options.duration, options.deployment.seed, &has_failed);
    let (load_result, additional_result, injection_result) = tokio::join!(load, additional_load, inject_faults);
    link_usage::print_link_usage(fleet, &start_counters, Timestamp::now() - start);
    load_result.and(additional_result)?;

    // The record is checked even if the fleet did not recover, since its violations often show why.
    let audit_result = match injection_result {
        Ok(()) => audit::run_audit(workload, &additional, watchers, &mut injector, options).await,
        Err(error) => {
            watchers.drain_streams().await;
            Err(error)
        }
    };
    workload.recorder.append_entry(&Entry::Servers(workload.locate_servers()));
    let mut is_clean = true;
    let fault_entries =
        Vec::from_iter(workload.recorder.read_entries()?.into_iter().filter(|entry| matches!(entry, Entry::Fault(_))));
    for recorder in additional.list_recorders() {
        fault_entries.iter().for_each(|entry| recorder.append_entry(entry));
    }
    for recorder in additional.list_recorders().chain([&workload.recorder]) {
        let report = recorder.check_record(Requirements { needs_audit: true })?;
        println!("{report}");
        is_clean &= report.is_clean();
    }
    audit_result?;
    ensure!(is_clean, "the checker found violations");
    Ok(())
}
