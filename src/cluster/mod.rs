//! `cluster init` and `cluster up`.

mod local_fleet;
mod peer_process;
mod up;

use std::path::PathBuf;

use anyhow::Result;
use clap::Subcommand;
use meshdrive_node::provision::initialize_cluster;

use crate::arguments::GlobalOptions;

#[derive(Subcommand)]
pub enum ClusterCommand {
    /// Run a drive of 6 servers at 3 sites on this machine until Ctrl-C. Its data is kept between runs
    Up {
        /// Add 2 servers at the site calama, and the volume camp with its home there
        #[arg(long)]
        home: bool,
    },
    /// Write a data directory for each peer of a fleet file, without starting anything
    Init {
        /// The description of the drive and its peers
        #[arg(value_name = "FLEET.toml")]
        fleet_file: PathBuf,
        /// The directory in which to create the data directories
        #[arg(long, short, value_name = "DIR")]
        output: PathBuf,
    },
}

pub async fn run_cluster_command(command: ClusterCommand, options: &GlobalOptions) -> Result<()> {
    match command {
        ClusterCommand::Up { home } => up::run_local_drive(options, home).await,
        ClusterCommand::Init { fleet_file, output } => {
            for data_directory in initialize_cluster(&fleet_file, &output)? {
                let path = data_directory.to_string_lossy();
                let result = serde_json::json!({"data_directory": path});
                options.get_output_format().print_result(&result, format!("created {path}"))?;
            }
            Ok(())
        }
    }
}
