//! The simulator's command line.

mod campaign;
mod mutation;

use std::process::ExitCode;

use clap::Parser;
use tracing_subscriber::EnvFilter;

/// The system allocator takes a fifth of the run time.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs meshdrive's protocol code under seeded fault schedules.
#[derive(Parser)]
enum Command {
    /// Runs a range of seeds.
    Run(campaign::CampaignOptions),
    /// Runs one seed and prints its events.
    Replay {
        /// The seed.
        seed: u64,
        /// `info` shows faults, calls and decisions; `debug` adds promises and votes; `trace` adds every message.
        #[arg(long, default_value = "info")]
        log: String,
    },
    /// Removes one safety rule at a time from a copy of the source, and expects a schedule to fail.
    Mutate(mutation::MutationOptions),
}

fn main() -> anyhow::Result<ExitCode> {
    let is_success = match Command::parse() {
        Command::Run(options) => campaign::run_campaign(&options)?,
        Command::Mutate(options) => mutation::run_mutations(&options)?,
        Command::Replay { seed, log } => {
            let subscriber = tracing_subscriber::fmt().with_env_filter(EnvFilter::try_new(log)?);
            subscriber.without_time().with_ansi(false).with_target(false).log_internal_errors(false).init();
            let report = meshdrive_sim::run_schedule(seed);
            println!("{report:#?}");
            report.violation.is_none()
        }
    };
    Ok(if is_success { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
