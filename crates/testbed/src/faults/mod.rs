//! The fault test: a recorded load under random faults, a final audit, and the check of the record.

mod additional;
mod audit;
mod directories;
mod events;
mod injector;
mod large_files;
mod membership;
mod pins;
mod plan;
mod restores;
mod webdav;
mod workload;

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::LocalBoxFuture;

use crate::Fleet;
use crate::check::Requirements;
use crate::deployment::{Deployment, DeploymentOptions};
use crate::load::run_open_loop;
use crate::record::{Entry, Timestamp};
use additional::{AdditionalWorkloads, WorkloadKind};
use events::Watchers;
use injector::Injector;
use plan::FaultKind;
use workload::Workload;

/// Most of the load's small files span several chunks, and the longer faults get a server replaced.
const DEFAULT_SETTINGS: [&str; 2] = ["chunk_size=4096", "repair_delay='15s'"];
/// Enough for an hour of faults.
const SPARE_SERVER_COUNT: u16 = 32;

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
    /// Run these workloads beside the main one.
    #[arg(long, value_enum, value_delimiter = ',')]
    workloads: Vec<WorkloadKind>,
    /// Let versions expire after this time. Use a small --cache-quota, or caches hide what is collected too early. With
    /// --inventory it must be the drive's setting.
    #[arg(long, value_parser = humantime::parse_duration)]
    retention: Option<Duration>,
    /// One peer in this many subscribes to events.
    #[arg(long, default_value = "11")]
    watcher_stride: NonZeroUsize,
    /// With --inventory: how many peers may stay down for good without failing the run.
    #[arg(long, default_value_t = 0, requires = "inventory")]
    max_lost_peers: usize,
}

/// Runs the fault test and prints the checker's report. Fails on any violation.
pub async fn run_faults(options: &FaultOptions) -> Result<()> {
    run_faults_within(options, async |_, _, fault_test| fault_test.await).await
}

/// As [`run_faults`], for a caller with clients of its own. `run` gets the local fleet, the duration of the load, and
/// the fault test to await. The fleet runs until `run` returns.
pub async fn run_faults_within(
    options: &FaultOptions,
    run: impl AsyncFnOnce(Option<&Fleet>, Duration, LocalBoxFuture<'_, Result<()>>) -> Result<()>,
) -> Result<()> {
    let mut deployment = options.deployment.clone();
    deployment.fleet.settings.splice(..0, DEFAULT_SETTINGS.map(String::from));
    deployment.fleet.settings.extend(options.retention.map(|retention| format!("retention={}", retention.as_secs())));
    deployment.spare_count = SPARE_SERVER_COUNT;
    let run_test = async |deployment: Arc<Deployment>| {
        run(deployment.fleet.as_ref(), options.duration, Box::pin(test_deployment(options, deployment.clone()))).await
    };
    deployment.run_with_deployment(run_test).await
}

async fn test_deployment(options: &FaultOptions, deployment: Arc<Deployment>) -> Result<()> {
    let workload = Arc::new(Workload::new(deployment)?);
    if let Some(retention) = options.retention {
        workload.recorder.append_entry(&Entry::Retention(Duration::from_secs(retention.as_secs())));
    }
    let additional = AdditionalWorkloads::prepare(workload.clone(), &options.workloads).await?;
    let watchers = Watchers::spawn(&workload, options.watcher_stride.get());
    let has_failed = Arc::new(AtomicBool::new(false));
    let load = run_open_loop(options.rate, options.duration, options.deployment.seed, {
        let workload = workload.clone();
        let has_failed = has_failed.clone();
        move |_, rng| (!has_failed.load(Ordering::Relaxed)).then(|| workload.clone().run_operation(rng))
    });
    let mut injector = Injector::new(options, &workload);
    let inject_faults = async {
        let result = injector.inject_until(Timestamp::now() + options.duration).await;
        result.inspect_err(|_| has_failed.store(true, Ordering::Relaxed))
    };
    let additional_load = additional.run_load(options.duration, options.deployment.seed, &has_failed);
    let (load_result, additional_result, injection_result) = tokio::join!(load, additional_load, inject_faults);
    load_result.and(additional_result)?;

    // The record is checked even if the fleet did not recover, since its violations often show why.
    let audit_result = match injection_result {
        Ok(()) => audit::run_audit(&workload, &additional, watchers, &mut injector, options).await,
        Err(error) => {
            watchers.drain_streams().await;
            Err(error)
        }
    };
    let mut is_clean = true;
    for recorder in additional.directories.iter().map(|load| &load.recorder).chain([&workload.recorder]) {
        let report = recorder.check_record(Requirements { needs_audit: true })?;
        println!("{report}");
        is_clean &= report.is_clean();
    }
    audit_result?;
    ensure!(is_clean, "the checker found violations");
    Ok(())
}
