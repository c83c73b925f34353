//! Small saves and lease renewals at a fixed rate, which show whether a bulk transfer delays them.

use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use anyhow::Result;
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::task::JoinSet;

use crate::deployment::{Deployment, Endpoint};
use crate::statistics::Percentiles;

const PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// Small enough that a link whose rate is scaled down is not loaded by the probes themselves.
const SAVE_BYTES: usize = 1000;
const PRINTED_PROBE_COUNT: usize = 6;
const LEASE_TTL: Duration = Duration::from_secs(10);

/// Runs `operation`, and returns its output and the latencies of each kind of probe meanwhile, in milliseconds.
pub(super) async fn measure_probes<T>(
    deployment: &Deployment,
    writer: usize,
    operation: impl Future<Output = T>,
) -> Result<(T, BTreeMap<&'static str, Percentiles>)> {
    let writer = &deployment.endpoints[writer];
    let (local, remote): (Vec<&Endpoint>, Vec<_>) =
        deployment.endpoints.iter().partition(|peer| peer.site == writer.site);
    let directory = format!("probes-{:08x}", rand::random::<u32>());
    let lease_path = format!("{directory}/leased");
    writer.client.create(&lease_path, "").await?;
    let lease = writer.client.acquire_lease(&lease_path, LEASE_TTL).await?;

    let start = tokio::time::Instant::now();
    let (mut operation, mut ticks, mut probes) =
        (pin!(operation), tokio::time::interval(PROBE_INTERVAL), JoinSet::new());
    let output = loop {
        let scheduled_at = tokio::select! {
            output = &mut operation => break output,
            scheduled_at = ticks.tick() => scheduled_at,
        };
        let mut start_probe = |name, peer: &Endpoint, call: BoxFuture<'static, bool>| {
            let origin = format!("{} at {:.1?}", peer.name, scheduled_at - start);
            let measure = move |is_ok| if is_ok { scheduled_at.elapsed().as_secs_f64() * 1e3 } else { f64::INFINITY };
            probes.spawn(call.map(move |is_ok| (name, measure(is_ok), origin)));
        };
        for (name, peers) in [("small saves at the writer's site", &local), ("small saves at other sites", &remote)] {
            if let Some(peer) = rand::seq::IndexedRandom::choose(&peers[..], &mut rand::rng()) {
                let call = peer.client.create(&format!("{directory}/{}", rand::random::<u64>()), vec![0; SAVE_BYTES]);
                start_probe(name, peer, call.into_future().map(|result| result.is_ok()).boxed());
            }
        }
        let renewal = writer.client.renew_lease(&lease_path, lease.lease_epoch);
        start_probe("lease renewals on the writer", writer, renewal.into_future().map(|result| result.is_ok()).boxed());
    };
    let mut latencies = BTreeMap::<_, Vec<f64>>::new();
    let mut results = probes.join_all().await;
    results.sort_by(|left, right| right.1.total_cmp(&left.1));
    let slowest =
        results.iter().take(PRINTED_PROBE_COUNT).map(|(_, latency, origin)| format!("{latency:.0} on {origin}"));
    println!("slowest probes, ms: {}", slowest.collect::<Vec<_>>().join(", "));
    results.into_iter().for_each(|(name, latency, _)| latencies.entry(name).or_default().push(latency));
    Ok((output, latencies.into_iter().map(|(name, values)| (name, values.into_iter().collect())).collect()))
}
