//! The fan-out benchmark: one laptop rewrites a large file, and all other laptops fetch it at once.
//!
//! In a fleet without laptops, the servers take their roles.

mod probes;
mod traffic;
mod verification;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use futures::future::try_join_all;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use serde::Deserialize;

use self::probes::measure_probes;
use self::traffic::TrafficSnapshot;
use self::verification::RunFile;
pub use self::verification::{VerifyCopiesOptions, verify_host_copies};
use crate::client::{Client, Method, Version};
use crate::deployment::{Deployment, DeploymentOptions};
use crate::fleet::PeerKind;
use crate::large_file::LargeFile;
use crate::statistics::Percentiles;

/// Bounds the error of each pinned peer's completion time.
const PIN_POLL_INTERVAL: Duration = Duration::from_millis(250);
const QUIET_PERIOD: Duration = Duration::from_secs(10);
/// Lets pins settle, after they are added and after a small change.
const SETTLING_PERIOD: Duration = Duration::from_secs(3);
/// With --failures, one in this many peers fails.
const FAILURE_RATIO: usize = 10;
/// More failed servers could leave a chunk without any holder.
const MAX_FAILED_SERVERS: usize = 2;

/// The arguments of `fan-out`.
#[derive(Clone, Debug, clap::Args)]
pub struct FanOutOptions {
    #[command(flatten)]
    deployment: DeploymentOptions,
    /// The size of the file.
    #[arg(long, default_value = "2GB")]
    size: ByteSize,
    /// The time of one copy on the writer's uplink. Results are reported as multiples of it.
    #[arg(long, default_value = "40s", value_parser = humantime::parse_duration)]
    floor: Duration,
    /// The index of the writer among the laptops, or among the servers if there is no laptop.
    #[arg(long, default_value_t = 0)]
    writer: usize,
    /// The laptops read the file when the save has succeeded, instead of pinning it before.
    #[arg(long)]
    unpinned: bool,
    /// When the save has succeeded, kill the writer, and kill or pause a tenth of the peers, 2 servers among them.
    #[arg(long)]
    failures: bool,
    /// Run no small saves and lease renewals beside the transfer. On scaled links they take a large share of the bandwidth.
    #[arg(long)]
    no_probes: bool,
    /// For an inventory: names of peers that another program stops once the save has succeeded, separated by commas.
    #[arg(long, value_delimiter = ',', requires = "inventory", conflicts_with_all = ["failures", "change_size"])]
    failing_peers: Vec<String>,
    /// Determines the file's path and content. Default: a random number.
    #[arg(long)]
    run_id: Option<u32>,
    /// Print the laptops' progress at this interval.
    #[arg(long, value_parser = humantime::parse_duration)]
    progress_interval: Option<Duration>,
    /// Read back only this many copies, and leave the others to `verify-copies` on each host. Default: all.
    #[arg(long)]
    verified_copies: Option<usize>,
    /// Afterwards, append and patch this many bytes, and report what each peer receives.
    #[arg(long, conflicts_with = "failures")]
    change_size: Option<ByteSize>,
}

#[derive(Deserialize)]
struct PinList {
    pins: Vec<Pin>,
}

#[derive(Deserialize)]
struct Pin {
    path: String,
    local_bytes: u64,
}

/// One run. Peers are indexes into the deployment's endpoints.
struct FanOut<'a> {
    options: &'a FanOutOptions,
    deployment: Arc<Deployment>,
    file: RunFile,
    writer: usize,
    receivers: Vec<usize>,
    victims: Vec<usize>,
}

/// Runs the benchmark, prints its figures and verifies every copy.
pub async fn run_fan_out(options: &FanOutOptions) -> Result<()> {
    options.deployment.run_with_deployment(async |deployment| FanOut::new(options, deployment)?.run().await).await
}

impl<'a> FanOut<'a> {
    fn new(options: &'a FanOutOptions, deployment: Arc<Deployment>) -> Result<Self> {
        let (mut receivers, mut servers): (Vec<usize>, Vec<usize>) =
            (0..deployment.endpoints.len()).partition(|&index| deployment.endpoints[index].kind == PeerKind::Laptop);
        if receivers.is_empty() {
            receivers = std::mem::take(&mut servers);
        }
        let required_count = options.writer.max(1) + 1;
        ensure!(receivers.len() >= required_count, "the run needs {required_count} laptops, got {}", receivers.len());
        let writer = receivers.remove(options.writer);
        let find_peer = |name: &String| {
            let index = deployment.endpoints.iter().position(|endpoint| endpoint.name == *name);
            index.with_context(|| format!("--failing-peers names the unknown peer {name}"))
        };
        let mut victims = options.failing_peers.iter().map(find_peer).collect::<Result<Vec<_>>>()?;
        if options.failures {
            let (mut generator, mut laptops) = (SmallRng::seed_from_u64(options.deployment.seed), receivers.clone());
            servers.shuffle(&mut generator);
            laptops.shuffle(&mut generator);
            let candidates = servers.into_iter().take(MAX_FAILED_SERVERS).chain(laptops);
            victims.extend(candidates.take(deployment.endpoints.len() / FAILURE_RATIO));
        }
        let run_id = options.run_id.unwrap_or_else(rand::random);
        println!("run ID: {run_id}");
        Ok(Self { options, deployment, file: RunFile::new(run_id, options.size), writer, receivers, victims })
    }

    async fn run(&self) -> Result<()> {
        let base = self.get_client(self.writer).create(&self.file.path, "").await?;
        if !self.options.unpinned {
            try_join_all(
                self.receivers.iter().map(|&peer| self.get_client(peer).add_pin(&self.file.path).into_future()),
            )
            .await?;
        }
        // The first probes wait for handshakes, which would raise the quiet value.
        measure_probes(&self.deployment, self.writer, tokio::time::sleep(SETTLING_PERIOD)).await?;
        let has_probes = !self.options.no_probes && self.victims.is_empty() && !self.options.failures;
        let quiet_period = if has_probes { QUIET_PERIOD } else { Duration::ZERO };
        let ((), quiet) = measure_probes(&self.deployment, self.writer, tokio::time::sleep(quiet_period)).await?;
        let before = TrafficSnapshot::take(&self.deployment).await;
        let saved = if !has_probes {
            self.spread_file(&base).await?
        } else {
            let (saved, busy) = measure_probes(&self.deployment, self.writer, self.spread_file(&base)).await?;
            for ((name, quiet), busy) in quiet.iter().zip(busy.values()) {
                println!("{name}, ms: quiet {quiet}; meanwhile {busy}; p99 ratio {:.2}", busy.p99 / quiet.p99);
            }
            saved?
        };
        let after = TrafficSnapshot::take(&self.deployment).await;
        after.print_copies(&before, &self.deployment, self.writer, saved.size);
        for &victim in &self.victims {
            ensure!(!after.has_answered(victim), "{} was not stopped", self.deployment.endpoints[victim].name);
        }
        let peers = self.iterate_survivors().take(self.options.verified_copies.unwrap_or(usize::MAX));
        let endpoints = peers.map(|peer| &self.deployment.endpoints[peer]);
        self.file.verify_copies(endpoints.map(|peer| (peer.name.clone(), peer.client.clone())).collect()).await?;
        if let Some(change_size) = self.options.change_size {
            self.measure_changes(saved, change_size.0).await?;
        }
        // A peer may evict a copy once its pin is removed, so the pins stay for `verify-copies`.
        if !self.options.unpinned && self.options.verified_copies.is_none() {
            try_join_all(
                self.iterate_survivors().map(|peer| self.get_client(peer).remove_pin(&self.file.path).into_future()),
            )
            .await?;
        }
        Ok(())
    }

    fn get_client(&self, peer: usize) -> &Client {
        &self.deployment.endpoints[peer].client
    }

    fn iterate_survivors(&self) -> impl Iterator<Item = usize> {
        self.receivers.iter().copied().filter(|peer| !self.victims.contains(peer))
    }

    async fn spread_file(&self, base: &Version) -> Result<Version> {
        tokio::select! {
            result = self.save_and_wait(base) => result,
            never = self.print_progress() => never,
        }
    }

    async fn print_progress(&self) -> ! {
        let Some(interval) = self.options.progress_interval else { std::future::pending().await };
        let (start, before) = (Instant::now(), TrafficSnapshot::take(&self.deployment).await);
        loop {
            tokio::time::sleep(interval).await;
            let (elapsed, after) = (start.elapsed(), TrafficSnapshot::take(&self.deployment).await);
            let seconds_per_byte = self.options.floor.as_secs_f64() / self.file.content.size as f64;
            let compute_lag =
                |peer| elapsed.as_secs_f64() - after.count_received_bytes(&before, peer) * seconds_per_byte;
            let lags: Percentiles = self.iterate_survivors().map(compute_lag).collect();
            println!("at {elapsed:.1?}, seconds behind the floor's rate: {lags}");
        }
    }

    async fn save_and_wait(&self, base: &Version) -> Result<Version> {
        let (file, mut start) = (&self.file.content, Instant::now());
        let call = self.get_client(self.writer).overwrite(&self.file.path, &base.etag, file.to_body());
        let saved = call.with_header("content-length", file.size).await?;
        let elapsed = start.elapsed();
        println!("save: {elapsed:.1?}, {:.2} times the floor", elapsed.div_duration_f64(self.options.floor));
        if self.options.unpinned {
            start = Instant::now();
            // The victims forward to others until they fail.
            for &victim in self.victims.iter().filter(|victim| self.receivers.contains(victim)) {
                tokio::spawn(
                    self.get_client(victim).read(&self.file.path).with_min_version(saved.version).open_stream(),
                );
            }
        }
        let completions = try_join_all(self.iterate_survivors().map(async |peer| {
            let endpoint = &self.deployment.endpoints[peer];
            self.wait_for_copy(&endpoint.client, &saved).await.with_context(|| format!("on {}", endpoint.name))?;
            anyhow::Ok((peer, start.elapsed().as_secs_f64()))
        }));
        self.print_completions(tokio::try_join!(completions, self.inject_failures())?.0);
        Ok(saved)
    }

    async fn wait_for_copy(&self, client: &Client, saved: &Version) -> Result<()> {
        if self.options.unpinned {
            // The status line is sent only when every byte is on the peer.
            client.read(&self.file.path).with_min_version(saved.version).open_stream().await?;
            return Ok(());
        }
        let is_complete = |pin: &Pin| pin.path == self.file.path && pin.local_bytes == saved.size;
        while !client.build_call::<PinList>(Method::GET, "/v1/pins").await?.pins.iter().any(is_complete) {
            tokio::time::sleep(PIN_POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Readers start only now, so their victims fail a quarter of the way through, when others depend on them.
    async fn inject_failures(&self) -> Result<()> {
        if !self.options.failures {
            return Ok(());
        }
        let peers = &self.deployment.get_fleet()?.peers;
        peers[self.writer].kill()?;
        if self.options.unpinned {
            tokio::time::sleep(self.options.floor / 4).await;
        }
        let mut victims = self.victims.iter().map(|&victim| &peers[victim]).enumerate();
        victims.try_for_each(|(index, peer)| if index % 2 == 0 { peer.kill() } else { peer.pause() })
    }

    /// Compares each link class with its own bound: the floor, or one copy on its downlink if that is longer.
    fn print_completions(&self, completions: Vec<(usize, f64)>) {
        if let Some(&(peer, _)) = completions.iter().max_by(|left, right| left.1.total_cmp(&right.1)) {
            let endpoint = &self.deployment.endpoints[peer];
            println!("last peer: {} at {}", endpoint.name, endpoint.site);
        }
        let mut classes = BTreeMap::<String, (f64, Vec<f64>)>::new();
        for (peer, seconds) in completions {
            let wan_site = self.deployment.fleet.as_ref().and_then(|fleet| fleet.peers[peer].get_wan_site());
            let bit_rate = wan_site.map_or(f64::INFINITY, |(wan, site)| wan.get_link(site).download_bits_per_second);
            let link_seconds = self.options.size.0 as f64 * 8.0 / bit_rate;
            let bound = link_seconds.max(self.options.floor.as_secs_f64());
            let class = format!("{:?}", self.deployment.endpoints[peer].link).to_lowercase();
            classes.entry(class).or_insert((bound, Vec::new())).1.push(seconds);
        }
        for (class, (bound, seconds)) in classes {
            let seconds: Percentiles = seconds.into_iter().collect();
            println!(
                "complete on {class}, s: {seconds}; last: {:.2} times the bound of {bound:.1}",
                seconds.max / bound
            );
        }
    }

    async fn measure_changes(&self, mut saved: Version, size: u64) -> Result<()> {
        for (name, offset) in [("append", saved.size), ("unaligned patch", saved.size / 3)] {
            let (change, before) = (LargeFile::generate(size), TrafficSnapshot::take(&self.deployment).await);
            let call = self.get_client(self.writer).patch(&self.file.path, &saved.etag, offset, change.to_body());
            saved = call.with_header("content-length", size).await?;
            tokio::time::sleep(SETTLING_PERIOD).await;
            let reads = self.iterate_survivors().map(async |peer| {
                let call = self.get_client(peer).read(&self.file.path).with_min_version(saved.version);
                change.verify_response(call.with_range(offset..offset + size).open_stream().await?).await
            });
            try_join_all(reads).await?;
            let after = TrafficSnapshot::take(&self.deployment).await;
            let received = self.iterate_survivors().map(|peer| after.count_received_bytes(&before, peer) / size as f64);
            println!("{name}: received by each peer, times its size: {}", received.collect::<Percentiles>());
        }
        Ok(())
    }
}
