//! The save-to-read benchmark: from the scheduled start of a save until a reader at another site holds verified bytes.

mod floor;
mod injection;
mod report;
mod resources;
mod save_groups;
mod site_shares;
mod uplink_usage;
mod watchers;
mod workload;

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use injection::{BenchFault, inject_faults};
use report::BenchReport;
use resources::measure_resources;
use serde::Serialize;
use watchers::Watchers;
use workload::{Workload, WorkloadKind};

use crate::check::Requirements;
use crate::deployment::{Deployment, DeploymentOptions};
use crate::homes::create_homes;
use crate::load::run_open_loop;
use crate::record::Timestamp;

/// The arguments of `bench`.
#[derive(Clone, Debug, Serialize, clap::Args)]
pub struct BenchOptions {
    #[command(flatten)]
    #[serde(flatten)]
    deployment: DeploymentOptions,
    /// Saves a second.
    #[arg(long, default_value_t = 50.0)]
    rate: f64,
    /// How long to measure.
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// How long the load runs before the measurement.
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    warmup: Duration,
    /// Which files the saves change.
    #[arg(long, value_enum, default_value_t = WorkloadKind::Mixed)]
    workload: WorkloadKind,
    /// The number of files that exist before the load starts.
    #[arg(long, default_value = "1000")]
    files: NonZeroUsize,
    /// How many of those files are created at once. Default: 2 for each server, and at least 32.
    #[arg(long)]
    preload_concurrency: Option<NonZeroUsize>,
    /// The number of saves in a crowd.
    #[arg(long, default_value = "6")]
    crowd_size: NonZeroUsize,
    /// The size of each initial file.
    #[arg(long, default_value = "10KB")]
    file_size: ByteSize,
    /// The size of every save. Default: log-normal with a median of 10 KB and a mean of 200 KB.
    #[arg(long)]
    size: Option<ByteSize>,
    /// The cap on log-normal sizes.
    #[arg(long, default_value = "64MiB")]
    max_size: ByteSize,
    /// The percentage of saves that the first site makes. Default: equal shares, up to half of each site's uplink.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..100))]
    busy_site_percent: Option<u32>,
    /// Create this many homes, at each site in turn. Each site needs 3 servers.
    #[arg(long, default_value_t = 0)]
    homes: usize,
    /// The first site makes all saves, in the first of --homes.
    #[arg(long, requires = "homes", conflicts_with = "busy_site_percent")]
    save_in_home: bool,
    /// The percentage of saves that are followed by their two reads.
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..=100))]
    read_percent: u32,
    /// Kill, pause, cut off or remove --victims during the middle third of the run.
    #[arg(long, value_enum)]
    fault: Option<BenchFault>,
    /// The shell command of `--fault command`. It runs in the victim's network, and must undo its fault after $FAULT_SECONDS.
    /// $VICTIM_PID, $VICTIM_PORT and $VICTIM_DIRECTORY describe the victim.
    #[arg(long, required_if_eq("fault", "command"))]
    fault_command: Option<String>,
    /// The peers that --fault hits. They get no client requests.
    #[arg(long, value_delimiter = ',', default_value = "server-0,server-1")]
    victims: Vec<String>,
    /// Subscribe this many peers to events, and time each success until all have it.
    #[arg(long, default_value_t = 0)]
    watchers: usize,
    /// The popularity rank of the directory that --watchers subscribe to. Rank n gets 1/(n+1) of the saves of rank 0.
    #[arg(long, default_value_t = 0)]
    watched_rank: usize,
    /// Subscribe --watchers to the whole drive instead.
    #[arg(long, conflicts_with = "watched_rank")]
    watch_all: bool,
    /// After the load, wait this long, and then measure the idle peers' resources for as long again.
    #[arg(long, value_parser = humantime::parse_duration)]
    idle: Option<Duration>,
    /// Also write the report to this file as JSON.
    #[arg(long)]
    json: Option<PathBuf>,
}

/// Runs the benchmark and prints its report. Fails if any answer was wrong.
pub async fn run_bench(options: &BenchOptions) -> Result<()> {
    options
        .deployment
        .run_with_deployment(async |deployment| {
            let report = measure_deployment(options, deployment).await?;
            println!("{report}");
            if let Some(path) = &options.json {
                std::fs::write(path, serde_json::to_vec_pretty(&report)?)
                    .with_context(|| format!("cannot write {}", path.display()))?;
            }
            ensure!(report.check.is_clean(), "the checker found violations");
            Ok(())
        })
        .await
}

async fn measure_deployment(options: &BenchOptions, deployment: Arc<Deployment>) -> Result<BenchReport> {
    let workload = Arc::new(Workload::new(options.clone(), deployment.clone())?);
    let peers = Vec::from_iter(&deployment.endpoints);
    create_homes(&deployment, &peers, &workload.recorder.run_name, options.homes).await?;
    eprintln!("creating {} files", options.files);
    workload.create_initial_files().await?;
    let prefix = if options.watch_all { String::new() } else { workload.format_directory(options.watched_rank) + "/" };
    let watchers = Watchers::start(workload.iter_healthy_endpoints().take(options.watchers), &prefix).await?;

    let start = Timestamp::now() + options.warmup;
    let load = run_open_loop(workload.get_group_rate(), options.warmup + options.duration, options.deployment.seed, {
        let workload = workload.clone();
        move |scheduled_start, rng| Some(workload.clone().run_group(scheduled_start, rng))
    });
    let measurement = async {
        tokio::time::sleep(options.warmup).await;
        (uplink_usage::read_sent_bytes(&deployment), measure_resources(&deployment, options.duration).await)
    };
    let (trials, (earlier_bytes, mut resources), faults) =
        tokio::join!(load, measurement, inject_faults(options, &deployment, &workload.recorder, start));
    let mut trials = Vec::from_iter(trials?.into_iter().collect::<Result<Vec<_>>>()?.into_iter().flatten());
    trials.sort_by_cached_key(|trial| trial.scheduled_start);
    trials.retain(|trial| trial.scheduled_start >= start);
    std::fs::write(deployment.output_directory.join("trials.json"), serde_json::to_vec(&trials)?)?;
    resources.extend(uplink_usage::summarize_usage(&deployment, &trials, &earlier_bytes));

    let watcher_delay_ms = watchers.measure_delays(&trials).await;
    if let Some(idle_duration) = options.idle {
        tokio::time::sleep(idle_duration).await;
        let idle_resources = measure_resources(&deployment, idle_duration).await;
        resources.extend(idle_resources.into_iter().map(|(name, percentiles)| (format!("idle {name}"), percentiles)));
    }
    workload.resolve_indeterminate_writes().await?;
    let check = workload.recorder.check_record(Requirements { needs_audit: false })?;
    let groups = report::group_trials(&trials, &faults?, start);
    Ok(BenchReport { options: options.clone(), start, groups, watcher_delay_ms, resources, check })
}
