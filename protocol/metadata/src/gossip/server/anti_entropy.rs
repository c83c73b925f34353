//! Periodic pulls from random servers, which repair lost pushes and route around partial partitions.

use std::sync::Arc;
use std::time::Duration;

use meshdrive_consensus::heads::HeadError;
use meshdrive_core::ids::{PeerId, ShardId};
use meshdrive_core::liveness::Liveness;
use tokio::sync::Semaphore;

use crate::gossip::context::Context;
use crate::gossip::head_hints::HeadHints;
use crate::gossip::messages::CompareShards;

/// Mean time between rounds. Several fit in the 5 s within which a saved version must be visible.
const ROUND_INTERVAL: Duration = Duration::from_millis(800);
/// One round in this many may pick any server. The others spare the uplinks of slow sites.
const UNRESTRICTED_ROUND_PERIOD: usize = 4;
/// A partner that fails during a pull does not stop the next round's.
const MAX_CONCURRENT_PULLS: usize = 3;
/// Longest wait for one reply, which may queue behind other pulls on a slow link.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
/// How much later than the partner's reply a record that the partner had may arrive by push.
const PUSH_DELAY: Duration = Duration::from_millis(50);

pub(super) fn start_anti_entropy(context: &Arc<Context>, hints: &Arc<HeadHints>) {
    let service = Arc::new((context.clone(), hints.clone()));
    context.environment.serve(&service, |service, sender, CompareShards(fingerprint, position)| async move {
        let (context @ Context { heads, roster, liveness, .. }, hints) = (&*service.0, &service.1);
        // The sender would list those shards over this site's uplink, and find nothing that their acceptors lack.
        let lagging_shards =
            if liveness.get_topology().is_local(sender) { [].into() } else { hints.list_lagging_shards() };
        let is_offered = |shard| heads.is_current(shard) && !lagging_shards.contains(&shard);
        roster.observe_position(position, sender);
        let shards = if fingerprint == heads.get_fingerprint() { Vec::new() } else { context.list_shards() };
        let get_digest = |shard| is_offered(shard).then(|| heads.get_shard_fingerprint(shard).get_digest());
        (roster.get_roster().get_position(), shards.into_iter().map(get_digest).collect())
    });
    context.environment.spawn(run_rounds(context.clone()));
}

async fn run_rounds(context: Arc<Context>) {
    let environment = &context.environment;
    let pulls = Arc::new(Semaphore::new(MAX_CONCURRENT_PULLS));
    for round_index in (0..UNRESTRICTED_ROUND_PERIOD).cycle() {
        environment.sleep(environment.generate_jitter(ROUND_INTERVAL)).await;
        let Some(partner) = select_partner(&context, round_index == 0) else { continue };
        let (context, pulls) = (context.clone(), pulls.clone());
        environment.spawn(async move {
            if let Err(error) = pull_differences(&context, partner, &pulls).await {
                tracing::debug!(%partner, %error, "anti-entropy round failed");
            }
        });
    }
}

fn select_partner(context: &Context, is_unrestricted: bool) -> Option<PeerId> {
    let topology = context.liveness.get_topology();
    let mut partners: Vec<PeerId> =
        topology.iterate_other_servers().filter(|&server| context.liveness.is_live(server)).collect();
    // A server of the own site has usually missed the same pushes.
    let is_preferred =
        |server: &PeerId| topology.well_connected_servers.contains(server) && !topology.home_servers.contains(server);
    if !is_unrestricted && partners.iter().any(is_preferred) {
        partners.retain(is_preferred);
    }
    let index = (context.environment.generate_u64() as usize).checked_rem(partners.len())?;
    Some(partners[index])
}

async fn pull_differences(context: &Context, partner: PeerId, pulls: &Semaphore) -> Result<(), HeadError> {
    let Context { environment, roster, heads, liveness, .. } = context;
    let timeout = REQUEST_TIMEOUT + liveness.estimate_round_trip(partner) * 8;
    let shards = context.list_shards();
    let request = CompareShards(heads.get_fingerprint(), roster.get_roster().get_position());
    let get_digest = |shard| heads.get_shard_fingerprint(shard).get_digest();
    let earlier_digests = Vec::from_iter(shards.iter().copied().map(get_digest));
    let (position, digests) = environment.call(partner, &request, timeout).await?;
    roster.fetch_position(position, partner, timeout).await?;
    // Under load, records are always in flight. A shard lacks nothing if it had the partner's digest at any time.
    let select_different = |((shard, earlier_digest), digest): (_, Option<_>)| {
        digest.filter(|digest| *digest != earlier_digest).map(|digest| (shard, digest))
    };
    let is_different = |&(shard, digest): &(ShardId, [u8; 8])| heads.is_current(shard) && get_digest(shard) != digest;
    let differences = shards.into_iter().zip(earlier_digests).zip(digests).filter_map(select_different);
    let differences = Vec::from_iter(differences.filter(is_different));
    if !differences.is_empty() {
        environment.sleep(PUSH_DELAY).await;
    }
    let shards = Vec::from_iter(differences.into_iter().filter(is_different).map(|(shard, _)| shard));
    if !shards.is_empty()
        && !heads.has_pull_backlog()
        && let Ok(_permit) = pulls.try_acquire()
    {
        heads.pull_shards(partner, &shards, timeout).await?;
    }
    Ok(())
}
