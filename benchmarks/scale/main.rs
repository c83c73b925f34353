//! Measures how the cost of metadata grows with the number of peers and with the number of files.

mod idle;
mod many_files;
mod plot;
mod population;
mod queries;

use clap::Parser;

/// Each measurement starts a fleet in a new directory under TMPDIR, and deletes it afterwards.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Time the start of a fleet, then measure each peer's CPU, memory and traffic without any load.
    Idle(idle::IdleOptions),
    /// Measure restarts, saves, reads and listings on servers that already hold many files.
    ManyFiles(many_files::ManyFilesOptions),
    /// Measure `du`, `find` and a page of changes on a laptop of a drive with many files.
    Queries(queries::QueryOptions),
    /// Plot reports of `meshdrive-testbed bench --json` against the number of peers.
    Plot(plot::PlotOptions),
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Idle(options) => idle::measure_idle_fleet(&options).await,
        Command::ManyFiles(options) => many_files::measure_large_drive(&options).await,
        Command::Queries(options) => queries::measure_queries(&options).await,
        Command::Plot(options) => plot::plot_reports(&options),
    }
}
