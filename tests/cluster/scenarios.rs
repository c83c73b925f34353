//! The testbed's acceptance scenarios on 12 peers, with small sizes and short pauses.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use meshdrive_testbed::scenarios::Scenario;
use meshdrive_testbed::{Fleet, FleetSpec};

use crate::support::BINARY;

async fn run_scenario(scenario: Scenario) -> Result<()> {
    scenario.run_on_fleet(&Fleet::launch(BINARY, FleetSpec::new(3, 6, 6)).await?).await
}

#[tokio::test]
async fn a_directory_tree_comes_out_identical_at_another_site() -> Result<()> {
    run_scenario(Scenario::Tree { source: Path::new(env!("CARGO_MANIFEST_DIR")).join("testing/testbed") }).await
}

#[tokio::test]
async fn a_large_file_comes_out_identical_at_another_site() -> Result<()> {
    run_scenario(Scenario::LargeFile { size: ByteSize::mb(40) }).await
}

#[tokio::test]
async fn one_racing_writer_wins_and_each_append_appears_once() -> Result<()> {
    run_scenario(Scenario::Race { rounds: 10 }).await
}

#[tokio::test]
async fn a_paused_lease_holder_is_fenced() -> Result<()> {
    run_scenario(Scenario::PausedHolder { pause: Duration::from_secs(4) }).await
}

#[tokio::test]
async fn nothing_is_lost_when_both_servers_of_a_site_are_wiped() -> Result<()> {
    run_scenario(Scenario::Wipe { victims: vec![0, 3] }).await
}

#[tokio::test]
async fn nothing_is_lost_when_all_peers_are_killed() -> Result<()> {
    run_scenario(Scenario::RestartAll).await
}
