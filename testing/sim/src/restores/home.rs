//! The variant whose files are in a home. Only that site's servers are restored, and it is often cut off meanwhile.

use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::ids::PeerId;
use meshdrive_core::interface::{DEFAULT_TIMEOUT, Drive, NewVolume, WriteOptions};
use meshdrive_simenv::World;

use crate::Services;
use crate::checker::CheckResult;
use crate::cluster::Cluster;
use crate::healing::wait_until;
use crate::plan::{ADMIN_PEER, Plan, Topology};
use crate::random::Distributions;

pub const VOLUME_NAME: &str = "h";
const SITE_COUNT: u32 = 3;
/// It has at most 2 acceptors of the roster, and not the admin.
const HOME_SITE: u16 = 2;
/// No other variant has this many servers.
const MIN_SERVER_COUNT: u32 = 3 * SITE_COUNT;
/// About the time from the start until the home exists.
const CREATION_DURATION: Duration = Duration::from_secs(5);

/// Returns a plan whose home has 3 to 5 servers and a laptop.
pub fn generate_home_plan(world: &World) -> Plan {
    let plan = super::generate_plan(world, world.generate_bool(0.15));
    let topology = Topology {
        server_count: MIN_SERVER_COUNT + SITE_COUNT * world.generate_choice(&[0, 1, 1, 1, 2]),
        laptop_count: SITE_COUNT,
        site_count: SITE_COUNT,
        shard_count: 1,
        repair_delay_seconds: 3600,
        ..plan.topology
    };
    Plan { topology, workload_deadline: plan.workload_deadline + CREATION_DURATION, ..plan }
}

/// Returns the peers at the site of the home, or none if the plan has no home.
pub fn list_home_peers(Plan { topology, .. }: &Plan) -> Vec<PeerId> {
    let peers = (0..topology.get_joining_peer().0).map(PeerId);
    peers.filter(|&peer| topology.server_count >= MIN_SERVER_COUNT && topology.get_site(peer) == HOME_SITE).collect()
}

/// Creates the home, and waits until every peer has its root entry.
pub async fn create_home(cluster: &Arc<Cluster>) -> CheckResult {
    let site = cluster.find_newest_roster().sites[usize::from(HOME_SITE)].name.clone();
    let request = NewVolume { name: VOLUME_NAME.to_owned(), home: Some(site), ..NewVolume::default() };
    for peer in (0..cluster.plan.topology.get_joining_peer().0).map(PeerId) {
        let create_volume = async || {
            let request = request.clone();
            let call = async move |services: Arc<Services>| {
                let path = request.name.parse()?;
                if peer == ADMIN_PEER {
                    services.membership.add_volume_row(&request, DEFAULT_TIMEOUT).await?;
                    services.create_directory(&path, WriteOptions::default()).await?;
                }
                services.get_info(&path, Default::default()).await
            };
            let result = cluster.run_on_peer(peer, call).await.ok_or_else(|| format!("peer {peer} is down"))?;
            result.map(drop).map_err(|error| format!("peer {peer} lacks the home: {error}"))
        };
        wait_until(cluster, create_volume).await?;
    }
    Ok(())
}
