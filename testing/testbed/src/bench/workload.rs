//! The benchmark's files, saves and reads.

use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde::Serialize;

use super::BenchOptions;
use super::floor::FloorModel;
use super::injection::list_affected_peers;
use super::save_groups::Shapefiles;
use super::site_shares::SiteShares;
use crate::client::Version;
use crate::content::CELL_BYTES;
use crate::deployment::{Deployment, Endpoint};
use crate::fleet::PeerKind;
use crate::homes::format_home_name;
use crate::load::{Recorder, WriteKind, sample_size, sample_weighted, sample_zipf_index};
use crate::record::{Call, Change, Entry, ReadMode, ReadPart, Reply, Request, Timestamp, Write, split_path};
use crate::retry_until_ok;
use crate::wan::LinkClass;

const MEDIAN_SIZE: f64 = 10e3;
const MEAN_SIZE: f64 = 200e3;
const FILES_PER_DIRECTORY: usize = 20;
const WRITE_MIX: [(WriteKind, f64); 4] =
    [(WriteKind::Overwrite, 50.0), (WriteKind::Create, 25.0), (WriteKind::Append, 20.0), (WriteKind::Delete, 5.0)];
/// The `office` workload saves one file in this many into a directory that does not exist yet.
const SAVES_PER_NEW_DIRECTORY: u32 = 15;
/// How many directories each level above a directory of the `office` workload has at most.
const OFFICE_LEVEL_SIZES: [usize; 3] = [4, 16, 64];
const MAX_NEW_DIRECTORY_COUNT: usize = 4;
/// The largest default save takes three minutes on a geostationary uplink.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(300);
const MIN_SETUP_CONCURRENCY: usize = 32;
const SETUP_CONCURRENCY_PER_WRITER: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub(super) enum WorkloadKind {
    /// 50% overwrites, 25% creates, 20% appends and 5% deletes, on Zipf-distributed files and directories.
    Mixed,
    /// Only new files.
    Creates,
    /// Only appends, all to one file.
    HotAppend,
    /// Only new files, each below 1 to 4 new directories.
    NewDirectories,
    /// Appends and patches to each file in turn. The reader fetches only the changed range. Use it with --file-size.
    RangeEdits,
    /// Like `mixed`, in directories 3 to 5 levels deep, with new directories, parts of shapefiles and crowds.
    Office,
    /// Only crowds of --crowd-size saves, which create files below the same 4 new directories at once.
    CrowdCreates,
    /// Only crowds of --crowd-size saves, which append to one file at once.
    CrowdAppends,
}

/// The input of a [`Trial`].
pub(super) struct Save {
    pub kind: String,
    pub write: Write,
    pub size: u64,
    /// The result of [`SiteShares::sample_clients`].
    pub clients: [usize; 3],
}

/// One scheduled save and its reads.
#[derive(Serialize)]
pub(super) struct Trial {
    pub scheduled_start: Timestamp,
    /// The kind of save, such as `overwrite`.
    pub kind: String,
    /// The size of the saved file, or of the payload if the save failed or only its range is read.
    pub size: u64,
    /// The bytes that the save wrote.
    pub payload_bytes: u64,
    /// The index of the writer's endpoint.
    pub writer: usize,
    /// The index of the endpoint that reads the saved version.
    pub reader: usize,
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
#[derive(Clone, Copy, Serialize)]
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
    pub shapefiles: Shapefiles,
    pub options: BenchOptions,
    pub deployment: Arc<Deployment>,
    /// Indexes of the endpoints that no fault will hit.
    healthy: Vec<usize>,
    pub shares: SiteShares,
    floors: Option<FloorModel>,
    /// The initial files, most popular first.
    paths: Vec<String>,
    /// The number of trials of `range-edits` so far.
    edit_count: AtomicUsize,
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
        let mut shares = SiteShares::new(&deployment, laptops, bytes_per_second);
        if shares.count_sites() < 2 {
            shares = SiteShares::new(&deployment, healthy.iter().copied(), bytes_per_second);
        }
        ensure!(shares.count_sites() >= 2, "the benchmark needs peers at two or more sites");
        if let Some(percent) = options.busy_site_percent.or(options.save_in_home.then_some(100)) {
            shares.set_busy_share(f64::from(percent) / 100.0);
        }

        let recorder = Recorder::open(&deployment.output_directory, CLIENT_TIMEOUT)?;
        let shapefiles = Shapefiles::new(&deployment.output_directory, CLIENT_TIMEOUT)?;
        let mut rng = SmallRng::seed_from_u64(options.deployment.seed);
        let floors = FloorModel::from_deployment(&deployment);
        let (paths, edit_count) = Default::default();
        let mut workload =
            Self { recorder, shapefiles, options, deployment, healthy, shares, floors, paths, edit_count };
        // The least popular files are one in each directory, so that all directories exist.
        let paths = (0..workload.options.files.get()).rev().map(|index| match index < workload.count_directories() {
            true => format!("{}/file", workload.format_directory(index)),
            false => workload.sample_new_path(&mut rng),
        });
        workload.paths = paths.collect();
        Ok(workload)
    }

    pub fn iter_healthy_endpoints(&self) -> impl Iterator<Item = &Endpoint> + Clone {
        self.healthy.iter().map(|&index| &self.deployment.endpoints[index])
    }

    /// Reads the history of each file with a write of unknown outcome. The checker then knows whether that write
    /// justifies a later refusal.
    pub async fn resolve_indeterminate_writes(&self) -> Result<()> {
        let paths = self.recorder.read_entries()?.into_iter().flat_map(|entry| match entry {
            Entry::Call(Call { request: Request::Write(write), reply, .. }) if reply.is_indeterminate() => write.parts,
            _ => Vec::new(),
        });
        let paths: BTreeSet<_> = paths.map(|part| part.path).collect();
        let reads = paths.into_iter().zip(self.iter_healthy_endpoints().cycle()).map(async |(path, endpoint)| {
            let request = Request::History { path, is_latest: true };
            let read_history = async || {
                let reply = self.recorder.send_call(endpoint, request.clone()).await;
                ensure!(reply.is_answer(), "{request:?} on {} got {reply:?}", endpoint.name);
                Ok(())
            };
            retry_until_ok(CLIENT_TIMEOUT, read_history).await
        });
        futures::stream::iter(reads).buffer_unordered(MIN_SETUP_CONCURRENCY).try_collect().await
    }

    /// Returns the directory of popularity `rank`.
    pub fn format_directory(&self, rank: usize) -> String {
        let level_count = if self.options.workload == WorkloadKind::Office { 1 + rank % 3 } else { 0 };
        let levels: String =
            OFFICE_LEVEL_SIZES[..level_count].iter().map(|size| format!("/group-{}", rank % size)).collect();
        let run_name = &self.recorder.run_name;
        let top_name = if self.options.save_in_home { &format_home_name(run_name, 0) } else { run_name };
        format!("{top_name}{levels}/directory-{rank:06}")
    }

    fn count_directories(&self) -> usize {
        self.options.files.get().div_ceil(FILES_PER_DIRECTORY)
    }

    pub fn sample_existing_path(&self, rng: &mut SmallRng) -> &str {
        &self.paths[sample_zipf_index(rng, self.paths.len())]
    }

    /// Returns a path of `directory_count` new directories, the first of which is beside an existing one.
    pub fn sample_new_directory(&self, rng: &mut SmallRng, directory_count: usize) -> String {
        let sibling = self.format_directory(sample_zipf_index(rng, self.count_directories()));
        let directories: String = (0..directory_count).map(|_| format!("/new-{:016x}", rng.random::<u64>())).collect();
        format!("{}{directories}", split_path(&sibling).0)
    }

    pub fn sample_save_size(&self, rng: &mut SmallRng) -> u64 {
        let random_size = sample_size(rng, MEDIAN_SIZE, MEAN_SIZE).min(self.options.max_size.0);
        self.options.size.map_or(random_size, |size| size.0)
    }

    pub fn sample_new_path(&self, rng: &mut SmallRng) -> String {
        let rank = sample_zipf_index(rng, self.count_directories());
        format!("{}/file-{:016x}", self.format_directory(rank), rng.random::<u64>())
    }

    /// Saves the initial files through well-connected servers, so that laptops start with cold caches.
    pub async fn create_initial_files(&self) -> Result<()> {
        let endpoints = self.deployment.endpoints.iter();
        let best = endpoints.clone().map(|endpoint| (endpoint.kind, endpoint.link)).min();
        let writers = endpoints.filter(|endpoint| Some((endpoint.kind, endpoint.link)) == best);
        let concurrency = MIN_SETUP_CONCURRENCY.max(writers.clone().count() * SETUP_CONCURRENCY_PER_WRITER);
        let concurrency = self.options.preload_concurrency.map_or(concurrency, NonZeroUsize::get);
        let saves = futures::stream::iter(self.paths.iter().zip(writers.cycle())).map(|(path, writer)| async move {
            let write = self.recorder.build_write(path.clone(), WriteKind::Create, self.options.file_size.0);
            let reply = self.recorder.send_call(writer, Request::Write(write)).await;
            ensure!(reply.is_success(), "cannot create the initial file {path} on {}: {reply:?}", writer.name);
            Ok(())
        });
        saves.buffer_unordered(concurrency).try_collect().await
    }

    /// Returns a write, with the name of its kind.
    fn sample_write(&self, rng: &mut SmallRng, size: u64) -> (String, Write) {
        let (kind, rank) = match self.options.workload {
            WorkloadKind::NewDirectories => {
                let directory_count = rng.random_range(1..=MAX_NEW_DIRECTORY_COUNT);
                return self.sample_write_in_new_directory(rng, directory_count, size);
            }
            WorkloadKind::Office if rng.random_ratio(1, SAVES_PER_NEW_DIRECTORY) => {
                return self.sample_write_in_new_directory(rng, 1, size);
            }
            WorkloadKind::Mixed | WorkloadKind::Office => {
                (sample_weighted(rng, &WRITE_MIX), sample_zipf_index(rng, self.paths.len()))
            }
            WorkloadKind::Creates | WorkloadKind::CrowdCreates => (WriteKind::Create, 0),
            WorkloadKind::HotAppend | WorkloadKind::CrowdAppends => (WriteKind::Append, 0),
            WorkloadKind::RangeEdits => {
                let kind = if rng.random() { WriteKind::Append } else { WriteKind::Patch(rng.random()) };
                (kind, self.edit_count.fetch_add(1, Ordering::Relaxed) % self.paths.len())
            }
        };
        let path = if matches!(kind, WriteKind::Create) { self.sample_new_path(rng) } else { self.paths[rank].clone() };
        let write = self.recorder.build_write(path, kind, size);
        let name = match (&write.parts[0].change, &write.parts[0].base) {
            (Change::Append(_), _) => "append",
            (Change::Patch(..), _) => "patch",
            (Change::Delete, _) => "delete",
            (_, Some(_)) => "overwrite",
            (_, None) => "create",
        };
        (name.to_owned(), write)
    }

    /// Returns a create below `directory_count` new directories.
    fn sample_write_in_new_directory(&self, rng: &mut SmallRng, directory_count: usize, size: u64) -> (String, Write) {
        let path = format!("{}/file", self.sample_new_directory(rng, directory_count));
        (format!("new directories: {directory_count}"), self.recorder.build_write(path, WriteKind::Create, size))
    }

    pub fn sample_save(&self, rng: &mut SmallRng) -> Save {
        let (clients, size) = (self.shares.sample_clients(rng), self.sample_save_size(rng));
        let (kind, write) = self.sample_write(rng, size);
        Save { kind, write, size, clients }
    }

    /// `recorder` records the calls for the saved file.
    pub async fn run_trial(
        &self,
        recorder: &Recorder,
        save: Save,
        scheduled_start: Timestamp,
        mut rng: SmallRng,
    ) -> Trial {
        let Save { kind, write, size, clients } = save;
        let [writer, reader, other_reader] = clients.map(|index| &self.deployment.endpoints[index]);
        let change = write.parts[0].change.clone();
        let payload_bytes = if matches!(change, Change::Delete) { 0 } else { size };
        let is_range_read = self.options.workload == WorkloadKind::RangeEdits;
        let floor_ms =
            self.floors.as_ref().map_or(0.0, |floors| floors.compute_floor_ms(clients[0], clients[1], payload_bytes));
        let outcome = match recorder.send_call(writer, Request::Write(write)).await {
            Reply::Versions(mut versions) => Ok(versions.remove(0)),
            reply => Err(reply),
        };
        let save_end = Timestamp::now();

        let mut reads = None;
        if rng.random_ratio(self.options.read_percent, 100) {
            let (visible_ms, fetch_ms) = match &outcome {
                Ok(saved) => {
                    let part = if is_range_read { select_changed_part(&change, saved) } else { ReadPart::Whole };
                    read_saved_version(recorder, reader, saved, part, save_end).await
                }
                Err(_) => (f64::INFINITY, f64::INFINITY),
            };
            let other_path = self.sample_existing_path(&mut rng);
            let other_part = if is_range_read { ReadPart::Metadata } else { ReadPart::Whole };
            let other_read_ms =
                time_read(&self.recorder, other_reader, other_path, ReadMode::Local, other_part, &mut Timestamp::now())
                    .await;
            reads = Some(ReadTimes { visible_ms, fetch_ms, other_read_ms });
        }
        let size = outcome.as_ref().ok().filter(|_| !is_range_read).map_or(size, |saved| saved.size);
        Trial {
            scheduled_start,
            kind,
            size,
            payload_bytes,
            writer: clients[0],
            reader: clients[1],
            link: writer.link.max(reader.link),
            floor_ms,
            save_end,
            outcome,
            reads,
        }
    }
}

async fn read_saved_version(
    recorder: &Recorder,
    reader: &Endpoint,
    saved: &Version,
    part: ReadPart,
    mut clock: Timestamp,
) -> (f64, f64) {
    let mode = ReadMode::MinVersion(saved.version);
    let visible_ms = time_read(recorder, reader, &saved.path, mode, ReadPart::Metadata, &mut clock).await;
    (visible_ms, time_read(recorder, reader, &saved.path, mode, part, &mut clock).await)
}

/// Returns the milliseconds from `clock` until the read is answered, and advances `clock` to then.
async fn time_read(
    recorder: &Recorder,
    reader: &Endpoint,
    path: &str,
    mode: ReadMode,
    part: ReadPart,
    clock: &mut Timestamp,
) -> f64 {
    let reply = recorder.send_call(reader, Request::Read { path: path.to_owned(), mode, part }).await;
    let start = std::mem::replace(clock, Timestamp::now());
    if reply.is_answer() { clock.count_ms_since(start) } else { f64::INFINITY }
}

/// Returns the part of `saved` that `change` wrote.
fn select_changed_part(change: &Change, saved: &Version) -> ReadPart {
    let cell_count = (saved.size / CELL_BYTES) as u32;
    match change {
        Change::Append(content) => ReadPart::Cells(cell_count - content.count_cells()..cell_count),
        Change::Patch(offset, content) => ReadPart::Cells(*offset..offset + content.count_cells()),
        _ => ReadPart::Whole,
    }
}
