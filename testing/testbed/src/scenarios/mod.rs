//! Acceptance scenarios. Each fails with an error that names what differed.

mod contention;
mod recovery;
mod transfer;

use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use contention::{pause_lease_holder, race_appends, race_overwrites};
use recovery::{restart_all_peers, wipe_peers};
use transfer::{check_peak_memory, copy_large_file, copy_tree};

use crate::deployment::DeploymentOptions;
use crate::fleet::{Fleet, PeerKind, get_peers_directory};

const RACER_COUNT: usize = 10;

/// The arguments of `scenario`.
#[derive(Clone, Debug, clap::Args)]
pub struct ScenarioOptions {
    #[command(flatten)]
    deployment: DeploymentOptions,
    #[command(subcommand)]
    scenario: Scenario,
}

/// An acceptance scenario.
#[derive(Clone, Debug, clap::Subcommand)]
pub enum Scenario {
    /// Copy a directory tree in at one site and out at another with the CLI, and compare it.
    Tree {
        /// The tree to copy.
        source: PathBuf,
    },
    /// Save a large file at one site and read it at another, with no peer above 256 MB of memory.
    LargeFile {
        /// The file's size.
        #[arg(long, default_value = "2GB")]
        size: ByteSize,
    },
    /// Of 10 writers with one base exactly one wins, and the appends of 10 peers each appear exactly once.
    Race {
        /// The number of races, and of appends by each peer.
        #[arg(long, default_value_t = 50)]
        rounds: usize,
    },
    /// A paused lease holder is refused after a takeover, and none of its late writes appears.
    PausedHolder {
        /// How long the holder is paused. Its lease lasts a quarter of that.
        #[arg(long, default_value = "20s", value_parser = humantime::parse_duration)]
        pause: Duration,
    },
    /// Every version is readable while two peers are killed and wiped, and on them once they are back.
    Wipe {
        /// The indexes of the two peers. Default: every pair of servers, each in a new fleet.
        #[arg(long, num_args = 2)]
        victims: Vec<usize>,
    },
    /// Every version is readable after all peers are killed and restarted.
    RestartAll,
    /// A command succeeds. Its `meshdrive` calls select a peer of the fleet with `--peer`.
    Run {
        /// The program.
        program: PathBuf,
        /// Its arguments.
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        arguments: Vec<String>,
    },
}

/// Runs a scenario on a new fleet.
pub async fn run_scenario(options: &ScenarioOptions) -> Result<()> {
    let mut scenarios = vec![options.scenario.clone()];
    if matches!(&options.scenario, Scenario::Wipe { victims } if victims.is_empty()) {
        let peers = options.deployment.fleet.build_spec()?.peers;
        let servers = (0..peers.len()).filter(|&index| peers[index].kind == PeerKind::Server);
        let pairs = servers.flat_map(|second| (0..second).map(move |first| vec![first, second]));
        scenarios = pairs.map(|victims| Scenario::Wipe { victims }).collect();
    }
    for scenario in scenarios {
        options
            .deployment
            .run_with_deployment(async |deployment| scenario.run_on_fleet(deployment.get_fleet()?).await)
            .await?;
        println!("passed: {scenario:?}");
    }
    Ok(())
}

impl Scenario {
    /// Runs the scenario on `fleet`, which needs peers at two or more sites.
    pub async fn run_on_fleet(&self, fleet: &Fleet) -> Result<()> {
        let writer = fleet.peers.last().context("the fleet has no peers")?;
        let reader =
            fleet.peers.iter().rfind(|peer| peer.spec.site != writer.spec.site).context("the fleet has one site")?;
        match self {
            Self::Tree { source } => copy_tree(fleet, writer, reader, source).and_then(|()| check_peak_memory(fleet)),
            Self::LargeFile { size } => {
                copy_large_file(&writer.client, &reader.client, *size).await.and_then(|()| check_peak_memory(fleet))
            }
            Self::Race { rounds } => {
                let racers: Vec<_> =
                    fleet.peers.iter().rev().cycle().take(RACER_COUNT).map(|peer| &peer.client).collect();
                race_overwrites(&racers, *rounds).await?;
                race_appends(&racers, *rounds).await
            }
            Self::PausedHolder { pause } => pause_lease_holder(fleet, writer, &reader.client, *pause).await,
            Self::Wipe { victims } => wipe_peers(fleet, victims).await,
            Self::RestartAll => restart_all_peers(fleet).await,
            Self::Run { program, arguments } => {
                let mut command = Command::new(program);
                command.args(arguments).env("MESHDRIVE_CLUSTER_DIR", get_peers_directory(&fleet.directory));
                let status = command.status().with_context(|| format!("cannot run {command:?}"))?;
                ensure!(status.success(), "{command:?} failed ({status})");
                Ok(())
            }
        }
    }
}
