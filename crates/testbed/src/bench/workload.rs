//! The benchmark's files, saves and reads.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt};
use meshdrive_wan::LinkClass;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde::Serialize;

use super::BenchOptions;
use super::floor::FloorModel;
use super::injection::list_affected_peers;
use super::site_shares::SiteShares;
use crate::client::Version;
use crate::deployment::{Deployment, Endpoint};
use crate::fleet::PeerKind;
use crate::load::{Recorder, WriteKind, sample_size, sample_weighted, sample_zipf_index};
use crate::record::{Change, ReadMode, ReadPart, Reply, Request, Timestamp, Write};

const MEDIAN_SIZE: f64 = 10e3;
const MEAN_SIZE: f64 = 200e3;
const FILES_PER_DIRECTORY: usize = 20;
const WRITE_MIX: [(WriteKind, f64); 4] =
    [(WriteKind::Overwrite, 50.0), (WriteKind::Create, 25.0), (WriteKind::Append, 20.0), (WriteKind::Delete, 5.0)];
/// The largest default save takes three minutes on a geostationary uplink.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(300);
const MIN_SETUP_CONCURRENCY: usize = 32;
const SETUP_CONCURRENCY_PER_WRITER: usize = 2;

#[derive(Clone, Copy, Debug, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub(super) enum WorkloadKind {
    /// 50% overwrites, 25% creates, 20% appends and 5% deletes, on Zipf-distributed files and directories.
    Mixed,
    /// Only new files.
    Creates,
    /// Only appends, all to one file.
    HotAppend,
}

/// One scheduled save and its reads.
pub(super) struct Trial {
    pub scheduled_start: Timestamp,
    /// The size of the saved file, or of the payload if the save failed.
    pub size: u64,
    /// The slower of the writer's and the reader's links.
    pub link: LinkClass,
    /// The least save-to-read time that the links allow, or 0 if they are not emulated.
    pub floor_ms: f64,
    /// When the save's reply arrived.
    pub save_end: Timestamp,
    /// The saved version, or the reply that reported a failure or conflict.
    pub outcome: Result<Version, Reply>,
    /// `None` if the trial was not chosen for reading.
    pub reads: Option<ReadTimes>,
}

/// Durations in milliseconds, each infinite if its step or an earlier one failed.
#[derive(Clone, Copy)]
pub(super) struct ReadTimes {
    /// From the save's reply until the reader's peer shows that version or a later one.
    pub visible_ms: f64,
    /// From then until the reader holds verified bytes.
    pub fetch_ms: f64,
    /// The load's second read: a popular file, on another peer.
    pub other_read_ms: f64,
}

pub(super) struct Workload {
    pub recorder: Recorder,
    options: BenchOptions,
    deployment: Arc<Deployment>,
    /// Indexes of the endpoints that no fault will hit.
    healthy: Vec<usize>,
    shares: SiteShares,
    floors: Option<FloorModel>,
    /// The initial files, most popular first.
    paths: Vec<String>,
}

impl Workload {
    /// Laptops are the clients, or all peers if fewer than two sites have laptops.
    pub fn new(options: BenchOptions, deployment: Arc<Deployment>) -> Result<Self> {
        let endpoints = &deployment.endpoints;
        let affected = list_affected_peers(&options, endpoints)?.concat();
        let is_healthy = |index: &usize| affected.iter().all(|peer| peer.name != endpoints[*index].name);
        let healthy: Vec<_> = (0..endpoints.len()).filter(is_healthy).collect();

        let bytes_per_second = options.rate * options.size.map_or(MEAN_SIZE, |size| size.0 as f64);
        let laptops = healthy.iter().copied().filter(|&index| endpoints[index].kind == PeerKind::Laptop);
        let mut shares = SiteShares::new(endpoints, laptops, bytes_per_second);
        if shares.count_sites() < 2 {
            shares = SiteShares::new(endpoints, healthy.iter().copied(), bytes_per_second);
        }
        ensure!(shares.count_sites() >= 2, "the benchmark needs peers at two or more sites");

        let recorder = Recorder::open(&deployment.output_directory, CLIENT_TIMEOUT)?;
        let mut rng = SmallRng::seed_from_u64(options.deployment.seed);
        let floors = FloorModel::from_deployment(&deployment);
        let mut workload = Self { recorder, options, deployment, healthy, shares, floors, paths: Vec::new() };
        workload.paths = (0..workload.options.files.get()).map(|_| workload.sample_new_path(&mut rng)).collect();
        Ok(workload)
    }

    pub fn iter_healthy_endpoints(&self) -> impl Iterator<Item = &Endpoint> + Clone {
        self.healthy.iter().map(|&index| &self.deployment.endpoints[index])
    }

    /// Returns the directory of popularity `rank`.
    pub fn format_directory(&self, rank: usize) -> String {
        format!("{}/directory-{rank:06}", self.recorder.run_name)
    }

    fn sample_new_path(&self, rng: &mut SmallRng) -> String {
        let rank = sample_zipf_index(rng, self.options.files.get().div_ceil(FILES_PER_DIRECTORY));
        format!("{}/file-{:016x}", self.format_directory(rank), rng.random::<u64>())
    }

    /// Saves the initial files through well-connected servers, so that laptops start with cold caches.
    pub async fn create_initial_files(&self) -> Result<()> {
        let endpoints = self.deployment.endpoints.iter();
        let best = endpoints.clone().map(|endpoint| (endpoint.kind, endpoint.link)).min();
        let writers = endpoints.filter(|endpoint| Some((endpoint.kind, endpoint.link)) == best);
        let concurrency = MIN_SETUP_CONCURRENCY.max(writers.clone().count() * SETUP_CONCURRENCY_PER_WRITER);
        let saves = futures::stream::iter(self.paths.iter().zip(writers.cycle())).map(|(path, writer)| async move {
            let write = self.recorder.build_write(path.clone(), WriteKind::Create, MEDIAN_SIZE as u64);
            let reply = self.recorder.send_call(writer, Request::Write(write)).await;
            ensure!(reply.is_success(), "cannot create the initial file {path} on {}: {reply:?}", writer.name);
            Ok(())
        });
        saves.buffer_unordered(concurrency).try_collect().await
    }

    fn sample_write(&self, rng: &mut SmallRng, size: u64) -> Write {
        let (kind, rank) = match self.options.workload {
            WorkloadKind::Mixed => (sample_weighted(rng, &WRITE_MIX), sample_zipf_index(rng, self.paths.len())),
            WorkloadKind::Creates => (WriteKind::Create, 0),
            WorkloadKind::HotAppend => (WriteKind::Append, 0),
        };
        let path = if matches!(kind, WriteKind::Create) { self.sample_new_path(rng) } else { self.paths[rank].clone() };
        self.recorder.build_write(path, kind, size)
    }

    pub async fn run_trial(self: Arc<Self>, scheduled_start: Timestamp, mut rng: SmallRng) -> Trial {
        let clients = self.shares.sample_clients(&mut rng);
        let [writer, reader, other_reader] = clients.map(|index| &self.deployment.endpoints[index]);
        let random_size = sample_size(&mut rng, MEDIAN_SIZE, MEAN_SIZE).min(self.options.max_size.0);
        let size = self.options.size.map_or(random_size, |size| size.0);
        let write = self.sample_write(&mut rng, size);
        let payload_bytes = if matches!(write.parts[0].change, Change::Delete) { 0 } else { size };
        let floor_ms =
            self.floors.as_ref().map_or(0.0, |floors| floors.compute_floor_ms(clients[0], clients[1], payload_bytes));
        let outcome = match self.recorder.send_call(writer, Request::Write(write)).await {
            Reply::Versions(mut versions) => Ok(versions.remove(0)),
            reply => Err(reply),
        };
        let save_end = Timestamp::now();

        let mut reads = None;
        if rng.random_ratio(self.options.read_percent, 100) {
            let (visible_ms, fetch_ms) = match &outcome {
                Ok(saved) => self.read_saved_version(reader, saved, save_end).await,
                Err(_) => (f64::INFINITY, f64::INFINITY),
            };
            let other_path = &self.paths[sample_zipf_index(&mut rng, self.paths.len())];
            let other_read_ms =
                self.time_read(other_reader, other_path, ReadMode::Local, ReadPart::Whole, &mut Timestamp::now()).await;
            reads = Some(ReadTimes { visible_ms, fetch_ms, other_read_ms });
        }
        let size = outcome.as_ref().map_or(size, |saved| saved.size);
        Trial { scheduled_start, size, link: writer.link.max(reader.link), floor_ms, save_end, outcome, reads }
    }

    async fn read_saved_version(&self, reader: &Endpoint, saved: &Version, mut clock: Timestamp) -> (f64, f64) {
        let mode = ReadMode::MinVersion(saved.version);
        let visible_ms = self.time_read(reader, &saved.path, mode, ReadPart::Metadata, &mut clock).await;
        (visible_ms, self.time_read(reader, &saved.path, mode, ReadPart::Whole, &mut clock).await)
    }

    /// Returns the milliseconds from `clock` until the read is answered, and advances `clock` to then.
    async fn time_read(
        &self,
        reader: &Endpoint,
        path: &str,
        mode: ReadMode,
        part: ReadPart,
        clock: &mut Timestamp,
    ) -> f64 {
        let reply = self.recorder.send_call(reader, Request::Read { path: path.to_owned(), mode, part }).await;
        let start = std::mem::replace(clock, Timestamp::now());
        if reply.is_answer() { clock.count_ms_since(start) } else { f64::INFINITY }
    }
}
