//! The `meshdrive-testbed` command.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::Parser;
use meshdrive_testbed::bench::{BenchOptions, run_bench};
use meshdrive_testbed::check::{Requirements, check_record};
use meshdrive_testbed::fan_out::{FanOutOptions, VerifyCopiesOptions, run_fan_out, verify_host_copies};
use meshdrive_testbed::faults::{FaultOptions, run_faults};
use meshdrive_testbed::inspection::inspect_disk;
use meshdrive_testbed::inventory::{ProvisionOptions, provision_hosts};
use meshdrive_testbed::record::read_record;
use meshdrive_testbed::scenarios::{ScenarioOptions, run_scenario};
use meshdrive_testbed::uploads::{UploadOptions, measure_uploads};

/// Benchmarks and fault tests that treat meshdrive peers as a black box.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Measure save-to-read latency under an open-loop load, and check every byte.
    Bench(BenchOptions),
    /// Spread a large rewrite to every laptop, and verify every copy.
    FanOut(FanOutOptions),
    /// Verify the copies that a fan-out run left on the laptops of one host.
    VerifyCopies(VerifyCopiesOptions),
    /// Copy files into the drive over a limited uplink, and count the bytes, the time and the failed saves.
    Uploads(UploadOptions),
    /// Run a load under random faults, audit the drive, and check the record against the promises.
    Faults(FaultOptions),
    /// Check the record of an earlier run.
    Check {
        /// The record.jsonl file.
        record: PathBuf,
        /// Accept a record without a final audit, such as a benchmark's.
        #[arg(long)]
        no_audit: bool,
    },
    /// Print as JSON the replicas and versions in a copy of a server's state/ directory.
    InspectDisk {
        /// The copy, which this command modifies.
        state_directory: PathBuf,
    },
    /// Run an acceptance scenario.
    Scenario(ScenarioOptions),
    /// Write the data directories and the inventory of a drive that runs on other machines.
    Provision(ProvisionOptions),
}

#[tokio::main]
async fn main() -> Result<()> {
    match Command::parse() {
        Command::Bench(options) => run_bench(&options).await,
        Command::FanOut(options) => run_fan_out(&options).await,
        Command::VerifyCopies(options) => verify_host_copies(&options).await,
        Command::Uploads(options) => measure_uploads(&options).await.map(|report| println!("{report}")),
        Command::Faults(options) => run_faults(&options, std::env::current_exe()?).await,
        Command::Check { record, no_audit } => {
            let report = check_record(&read_record(&record)?, Requirements { needs_audit: !no_audit });
            println!("{report}");
            ensure!(report.is_clean(), "the checker found violations");
            Ok(())
        }
        Command::InspectDisk { state_directory } => {
            println!("{}", serde_json::to_string(&inspect_disk(&state_directory).await?)?);
            Ok(())
        }
        Command::Scenario(options) => run_scenario(&options).await,
        Command::Provision(options) => provision_hosts(&options),
    }
}
