//! The fan-out benchmark: one laptop rewrites a large file, and all other laptops fetch it at once.

mod probes;
mod traffic;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use serde::Deserialize;

use self::probes::measure_probes;
use self::traffic::TrafficSnapshot;
use crate::client::{Client, Method, Version};
use crate::deployment::{Deployment, DeploymentOptions};
use crate::fleet::PeerKind;
use crate::large_file::LargeFile;
use crate::statistics::Percentiles;

const PATH: &str = "fan-out/survey.las";
/// Bounds the error of each pinned peer's completion time.
const PIN_POLL_INTERVAL: Duration = Duration::from_millis(250);
const QUIET_PERIOD: Duration = Duration::from_secs(10);
/// Lets pins settle, after they are added and after a small change.
const SETTLING_PERIOD: Duration = Duration::from_secs(3);
const VERIFICATION_CONCURRENCY: usize = 8;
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
    /// The index of the writer among the laptops.
    #[arg(long, default_value_t = 0)]
    writer: usize,
    /// The laptops read the file when the save has succeeded, instead of pinning it before.
    #[arg(long)]
    unpinned: bool,
    /// When the save has succeeded, kill the writer, and kill or pause a tenth of the peers, 2 servers among them.
    #[arg(long)]
    failures: bool,
    /// Read back and compare only this many copies. Default: all.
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
    path: String,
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
        let required_count = options.writer.max(1) + 1;
        ensure!(receivers.len() >= required_count, "the run needs {required_count} laptops, got {}", receivers.len());
        let writer = receivers.remove(options.writer);
        let mut victims = Vec::new();
        if options.failures {
            let (mut generator, mut laptops) = (SmallRng::seed_from_u64(options.deployment.seed), receivers.clone());
            servers.shuffle(&mut generator);
            laptops.shuffle(&mut generator);
            let candidates = servers.into_iter().take(MAX_FAILED_SERVERS).chain(laptops);
            victims.extend(candidates.take(deployment.endpoints.len() / FAILURE_RATIO));
        }
        let path = format!("{:08x}/{PATH}", rand::random::<u32>());
        Ok(Self { options, deployment, path, writer, receivers, victims })
    }

    async fn run(&self) -> Result<()> {
        let file = LargeFile::generate(self.options.size.0);
        let base = self.get_client(self.writer).create(&self.path, "").await?;
        if !self.options.unpinned {
            try_join_all(self.receivers.iter().map(|&peer| self.get_client(peer).add_pin(&self.path).into_future()))
                .await?;
        }
        tokio::time::sleep(SETTLING_PERIOD).await;
        let ((), quiet) = measure_probes(&self.deployment, self.writer, tokio::time::sleep(QUIET_PERIOD)).await?;
        let before = TrafficSnapshot::take(&self.deployment).await;
        let saved = if self.options.failures {
            self.spread_file(&file, &base).await?
        } else {
            let (saved, busy) = measure_probes(&self.deployment, self.writer, self.spread_file(&file, &base)).await?;
            for ((name, quiet), busy) in quiet.iter().zip(busy.values()) {
                println!("{name}, ms: quiet {quiet}; meanwhile {busy}; p99 ratio {:.2}", busy.p99 / quiet.p99);
            }
            saved?
        };
        // Counting after the verification shows any byte that a peer had claimed to have and did not.
        self.verify_copies(&file, &saved).await?;
        TrafficSnapshot::take(&self.deployment).await.print_copies(&before, &self.deployment, self.writer, file.size);
        if let Some(change_size) = self.options.change_size {
            self.measure_changes(saved, change_size.0).await?;
        }
        if !self.options.unpinned {
            try_join_all(
                self.iterate_survivors().map(|peer| self.get_client(peer).remove_pin(&self.path).into_future()),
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

    async fn spread_file(&self, file: &LargeFile, base: &Version) -> Result<Version> {
        let mut start = Instant::now();
        let call = self.get_client(self.writer).overwrite(&self.path, &base.etag, file.to_body());
        let saved = call.with_header("content-length", file.size).await?;
        let elapsed = start.elapsed();
        println!("save: {elapsed:.1?}, {:.2} times the floor", elapsed.div_duration_f64(self.options.floor));
        if self.options.unpinned {
            start = Instant::now();
            // The victims forward to others until they fail.
            for &victim in self.victims.iter().filter(|victim| self.receivers.contains(victim)) {
                tokio::spawn(self.get_client(victim).read(&self.path).with_min_version(saved.version).open_stream());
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
            client.read(&self.path).with_min_version(saved.version).open_stream().await?;
            return Ok(());
        }
        let is_complete = |pin: &Pin| pin.path == self.path && pin.local_bytes == saved.size;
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

    async fn verify_copies(&self, file: &LargeFile, saved: &Version) -> Result<()> {
        let peers = self.iterate_survivors().take(self.options.verified_copies.unwrap_or(usize::MAX));
        let verifications = futures::stream::iter(peers).map(|peer| {
            let (call, file) = (self.get_client(peer).read(&self.path).with_min_version(saved.version), file.clone());
            async { tokio::spawn(async move { file.verify_response(call.open_stream().await?).await }).await? }
        });
        let verified: Vec<()> = verifications.buffer_unordered(VERIFICATION_CONCURRENCY).try_collect().await?;
        println!("copies verified: {}", verified.len());
        Ok(())
    }

    async fn measure_changes(&self, mut saved: Version, size: u64) -> Result<()> {
        for (name, offset) in [("append", saved.size), ("unaligned patch", saved.size / 3)] {
            let (change, before) = (LargeFile::generate(size), TrafficSnapshot::take(&self.deployment).await);
            let call = self.get_client(self.writer).patch(&self.path, &saved.etag, offset, change.to_body());
            saved = call.with_header("content-length", size).await?;
            tokio::time::sleep(SETTLING_PERIOD).await;
            let reads = self.iterate_survivors().map(async |peer| {
                let call = self.get_client(peer).read(&self.path).with_min_version(saved.version);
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
