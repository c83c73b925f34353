//! Schedules that restore most servers from backups: repeatedly, from any earlier backup, and while other peers are
//! stopped, paused or cut off.
//!
//! A restore exceeds the fault bound of the other schedules, and decides slots again. So these have their own checker,
//! which follows the hash chains of the records instead of their slots.

mod clients;
mod faults;
mod history;
mod home;

use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use meshdrive_simenv::World;

pub use self::history::HistoryChecker;
pub use self::home::generate_home_plan;
use crate::catalogs::check_catalogs;
use crate::checker::CheckResult;
use crate::cluster::Cluster;
use crate::healing::wait_until;
use crate::plan::{CACHE_SIZES, CHUNK_SIZE, Plan, SHORT_REPAIR_DELAY_SECONDS, Topology};
use crate::profile::{LONG_RETENTION_SECONDS, PROFILES, RECORD_PROFILES};
use crate::random::Distributions;

/// The length of the workload, in paces. A cold start takes a few.
const WORKLOAD_PACE_COUNT: u32 = 80;

pub fn generate_plan(world: &World, collects_records: bool) -> Plan {
    let server_count = world.generate_choice(&[4, 5, 5, 6, 7, 7]);
    // With spare servers, two roster branches could each replace most acceptors, and only an admin can choose then.
    let has_short_delay = server_count <= 5 && world.generate_bool(0.4);
    let topology = Topology {
        server_count,
        laptop_count: world.generate_choice(&[1, 2]),
        site_count: world.generate_choice(&[1, 3]),
        shard_count: world.generate_choice(&[1, 1, 2]),
        repair_delay_seconds: if has_short_delay { SHORT_REPAIR_DELAY_SECONDS } else { 3600 },
        retention_seconds: if collects_records { 1 } else { LONG_RETENTION_SECONDS },
        chunk_size: CHUNK_SIZE,
        cache_sizes: &CACHE_SIZES,
    };
    let latency = world.generate_milliseconds(0.5..=30.0);
    // Backups and outages must outlast the lifetime of records.
    let pace_factor = if collects_records { 3 } else { 1 };
    let pace = latency * 2 + Duration::from_millis(world.generate_choice(&[100, 200, 400])) * pace_factor;
    Plan {
        profile: if collects_records { RECORD_PROFILES[0] } else { PROFILES[0] },
        topology,
        latency,
        pace,
        workload_deadline: pace * WORKLOAD_PACE_COUNT,
        expendable_server: None,
        max_body_length: 0,
    }
}

/// Runs clients and faults, and then checks that the drive converges on one history.
pub async fn run_phases(cluster: &Arc<Cluster>, history: &Arc<HistoryChecker>) -> CheckResult {
    if !home::list_home_peers(&cluster.plan).is_empty() {
        home::create_home(cluster).await?;
        // Next to a local epoch, a collected version counts as undone also without a restore.
        history.history.lock().restore_count += u32::from(cluster.plan.profile.collects_records);
    }
    // Backups of different histories meet only after several restores.
    let has_many_restores = cluster.world.generate_bool(0.3);
    cluster.world.spawn(clients::confirm_kept_heads(cluster.clone(), history.clone()));
    let faults = faults::inject_faults(cluster, history, has_many_restores);
    join(clients::run_clients(cluster, history, has_many_restores), faults).await;
    clients::verify_convergence(cluster, history).await?;
    wait_until(cluster, async || check_catalogs(cluster).await).await
}
