//! The cost of a fleet that nobody uses.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use meshdrive_testbed::client::sum_metric;
use meshdrive_testbed::statistics::Percentiles;
use meshdrive_testbed::wan::{Profile, WanConfig};
use meshdrive_testbed::{Fleet, FleetSpec, LaunchOptions, Peer};

#[derive(clap::Args)]
pub struct IdleOptions {
    /// The meshdrive binary under test.
    #[arg(long, default_value = "target/release/meshdrive")]
    binary: PathBuf,
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u16).range(1..))]
    sites: u16,
    #[arg(long, default_value_t = 20)]
    servers: usize,
    #[arg(long, default_value_t = 80)]
    laptops: usize,
    /// The emulated network between the sites, `fibre` or `field`. It needs root. Default: loopback.
    #[arg(long)]
    profile: Option<Profile>,
    /// How long to measure. The fleet first settles for half as long.
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    duration: Duration,
}

/// The name of each figure, and the factor that converts a counter's rate per second into its unit.
const RATES: [(&str, f64); 3] = [("CPU, % of a core", 100.0), ("requests sent/s", 1.0), ("payload sent, B/s", 1.0)];

struct Sample {
    time: Instant,
    /// The counters of [`RATES`].
    counters: [f64; 3],
    rss_bytes: u64,
}

async fn sample_peers(peers: &[Peer]) -> Result<Vec<Sample>> {
    let mut samples = Vec::new();
    for peer in peers {
        let metrics = peer.client.get_metrics().await?;
        let read_counter = |name| sum_metric(&metrics, name).with_context(|| format!("the metric {name} is missing"));
        let usage = peer.measure_usage()?;
        let counters = [
            usage.cpu_time.as_secs_f64(),
            read_counter("meshdrive_network_sent_requests_total")?,
            read_counter("meshdrive_network_sent_bytes_total")?,
        ];
        samples.push(Sample { time: Instant::now(), counters, rss_bytes: usage.rss_bytes });
    }
    Ok(samples)
}

fn list_site_bytes(fleet: &Fleet) -> Vec<u64> {
    fleet.wan.iter().flat_map(|wan| (0..wan.get_site_count()).map(|site| wan.get_counters(site).sent_bytes)).collect()
}

pub async fn measure_idle_fleet(options: &IdleOptions) -> Result<()> {
    let spec = FleetSpec::new(options.sites.into(), options.servers, options.laptops);
    let wan = options.profile.map(|profile| WanConfig::new(profile, options.sites.into()));
    let fleet = Fleet::provision(&options.binary, spec, LaunchOptions { wan, ..LaunchOptions::default() })?;
    let groups = [("server", 0..options.servers), ("laptop", options.servers..fleet.peers.len())];
    for (kind, indexes) in groups.clone() {
        let (peers, start_time) = (&fleet.peers[indexes], Instant::now());
        peers.iter().try_for_each(Peer::start)?;
        for peer in peers {
            peer.wait_until_ready().await?;
        }
        println!("{} {kind}s, started together, are ready after {:.1?}", peers.len(), start_time.elapsed());
    }

    tokio::time::sleep(options.duration / 2).await;
    let first_samples = sample_peers(&fleet.peers).await?;
    let first_site_bytes = list_site_bytes(&fleet);
    tokio::time::sleep(options.duration).await;
    let site_bytes = list_site_bytes(&fleet).into_iter().zip(first_site_bytes);
    let last_samples = sample_peers(&fleet.peers).await?;

    for (kind, indexes) in groups {
        let samples = || first_samples[indexes.clone()].iter().zip(&last_samples[indexes.clone()]);
        for (index, (name, factor)) in RATES.into_iter().enumerate() {
            let compute_rate = |(first, last): (&Sample, &Sample)| {
                factor * (last.counters[index] - first.counters[index]) / (last.time - first.time).as_secs_f64()
            };
            let Percentiles { p50, max, .. } = samples().map(compute_rate).collect();
            println!("{kind} {name}: median {p50:.2}, max {max:.2}");
        }
        println!("{kind} RSS, MB: {}", samples().map(|(_, last)| last.rss_bytes as f64 / 1e6).collect::<Percentiles>());
    }
    if fleet.wan.is_some() {
        let rates = site_bytes.map(|(last, first)| (last - first) as f64 / 1e3 / options.duration.as_secs_f64());
        println!("site uplink with all headers, KB/s: {}", rates.collect::<Percentiles>());
    }
    Ok(())
}
