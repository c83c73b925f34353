//! The fault test's load: every kind of write and read, through any peer, whether or not it is healthy.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use tokio::time::sleep;

use crate::PeerKind;
use crate::deployment::{Deployment, Endpoint, SLOW_LAPTOP_NAME};
use crate::homes::{find_home_name, format_home_name};
use crate::load::{Recorder, WriteKind, sample_size, sample_weighted, sample_zipf_index};
use crate::record::{Base, Location, ReadMode, ReadPart, Reply, Request, Timestamp, Write, split_path};

/// Sizes are small so that half an hour of history, with its replicas and caches, fits on one disk.
const MEDIAN_SIZE: f64 = 2e3;
const MEAN_SIZE: f64 = 8e3;
const MAX_SIZE: u64 = 2 << 20;
/// The load moves to a new directory tree at this interval, so directories are created under faults too.
const GENERATION_DURATION: Duration = Duration::from_secs(30);
const DIRECTORIES_PER_GENERATION: usize = 24;
const FILES_PER_GENERATION: usize = 192;
/// Leases avoid the files below this rank, so that the hottest files stay contended.
const FIRST_LEASED_RANK: usize = 16;
pub(super) const FILE_SET_SIZE: usize = 3;
pub(super) const LEASE_TTL: Duration = Duration::from_secs(4);
/// Longer than a pause and the peer's timeout together.
pub(super) const CLIENT_TIMEOUT: Duration = Duration::from_secs(40);
pub(super) const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// A write that is unsettled after this long stays indeterminate in the record.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy)]
enum Operation {
    Write,
    Lease,
    Move,
    FileSet,
}

/// How a write's first attempt is sent.
#[derive(Clone, Copy)]
enum Delivery {
    Normal,
    /// Some time after its base was chosen, which is then often stale.
    Delayed,
    /// With a `timeout_ms` that expires during the commit.
    ShortTimeout,
    /// By a client that disconnects during the commit.
    Disconnected,
    /// Through two peers of the member, concurrently or one after the other.
    Duplicated,
}

const OPERATION_MIX: [(Operation, f64); 4] =
    [(Operation::Write, 92.0), (Operation::Lease, 1.0), (Operation::Move, 4.0), (Operation::FileSet, 3.0)];
const DELIVERY_MIX: [(Delivery, f64); 5] = [
    (Delivery::Normal, 80.0),
    (Delivery::Delayed, 5.0),
    (Delivery::ShortTimeout, 5.0),
    (Delivery::Disconnected, 5.0),
    (Delivery::Duplicated, 5.0),
];

pub(super) struct Workload {
    pub deployment: Arc<Deployment>,
    pub recorder: Recorder,
    /// The names of peers that have not joined yet, or whose removal has returned. They get no new operations
    /// and no faults, and neither does the slow laptop.
    pub inactive_peers: Mutex<HashSet<String>>,
    /// By peer name, each host that is not that name.
    pub hosts: Mutex<HashMap<String, String>>,
    /// The directories are divided among these homes and the run's own directory.
    pub home_count: usize,
    /// `None` if no idempotency key expires during the run.
    record_lifetime: Option<Duration>,
    start: Timestamp,
}

/// Generates a duration of 1 ms to 3 s, uniformly in its logarithm, so that it falls inside a commit on any network.
fn sample_delay(rng: &mut SmallRng) -> Duration {
    Duration::from_millis(3000_f64.powf(rng.random()) as u64)
}

impl Workload {
    pub fn new(deployment: Arc<Deployment>, home_count: usize, record_lifetime: Option<Duration>) -> Result<Self> {
        let recorder = Recorder::open(&deployment.output_directory, CLIENT_TIMEOUT)?;
        let peers = deployment.fleet.iter().flat_map(|fleet| &fleet.peers);
        let spares = peers.clone().filter(|peer| !peer.data_directory.exists()).map(|peer| peer.spec.name.clone());
        let inactive_peers = Mutex::new(spares.chain([SLOW_LAPTOP_NAME.to_owned()]).collect());
        let hosts =
            Mutex::new(peers.filter_map(|peer| Some((peer.spec.name.clone(), peer.spec.host.clone()?))).collect());
        Ok(Self { deployment, recorder, inactive_peers, hosts, home_count, record_lifetime, start: Timestamp::now() })
    }

    pub fn get_host(&self, peer_name: &str) -> String {
        self.hosts.lock().get(peer_name).cloned().unwrap_or_else(|| peer_name.to_owned())
    }

    /// Returns the location of every server and spare, by name.
    pub fn locate_servers(&self) -> BTreeMap<String, Location> {
        let servers = self.deployment.endpoints.iter().filter(|endpoint| endpoint.kind == PeerKind::Server);
        let locate = |server: &Endpoint| Location { host: self.get_host(&server.name), site: server.site.clone() };
        servers.map(|server| (server.name.clone(), locate(server))).collect()
    }

    pub fn is_active(&self, peer_name: &str) -> bool {
        !self.inactive_peers.lock().contains(peer_name)
    }

    pub fn list_active_endpoints(&self) -> Vec<&Endpoint> {
        self.deployment.endpoints.iter().filter(|endpoint| self.is_active(&endpoint.name)).collect()
    }

    pub fn sample_endpoint(&self, rng: &mut SmallRng) -> &Endpoint {
        self.list_active_endpoints().into_iter().choose(rng).expect("the admin is never removed")
    }

    /// Generates a peer of the member of `endpoint`.
    pub fn sample_sibling<'a>(&'a self, rng: &mut SmallRng, endpoint: &'a Endpoint) -> &'a Endpoint {
        let siblings = self.list_active_endpoints().into_iter().filter(|other| other.member == endpoint.member);
        siblings.choose(rng).unwrap_or(endpoint)
    }

    pub fn get_generation(&self) -> u64 {
        (Timestamp::now() - self.start).as_secs() / GENERATION_DURATION.as_secs()
    }

    fn format_path(&self, generation: u64, rank: usize) -> String {
        let directory = rank % DIRECTORIES_PER_GENERATION;
        let top_name = self.format_top_name(directory % (self.home_count + 1));
        format!("{top_name}/generation-{generation}/directory-{directory}/file-{rank}")
    }

    /// Returns the name of the home `index`, or else that of the run's own directory.
    fn format_top_name(&self, index: usize) -> String {
        let run_name = &self.recorder.run_name;
        if index < self.home_count { format_home_name(run_name, index) } else { run_name.clone() }
    }

    pub fn sample_top_name(&self, rng: &mut SmallRng) -> String {
        self.format_top_name(rng.random_range(0..=self.home_count))
    }

    /// Generates `count` current files of one volume, since no move or file set crosses its boundary.
    fn sample_related_paths(&self, rng: &mut SmallRng, count: usize) -> Vec<String> {
        let first = self.sample_path(rng);
        let others = std::iter::repeat_with(|| self.sample_path(rng));
        let others = others.filter(|path| find_home_name(path) == find_home_name(&first));
        [first.clone()].into_iter().chain(others).take(count).collect()
    }

    /// Generates a current file: half of the time by Zipf's law, otherwise uniformly.
    pub fn sample_path(&self, rng: &mut SmallRng) -> String {
        let ranks = [sample_zipf_index(rng, FILES_PER_GENERATION), rng.random_range(0..FILES_PER_GENERATION)];
        self.format_path(self.get_generation(), ranks[rng.random_range(0..2)])
    }

    fn sample_write(&self, rng: &mut SmallRng, path: String) -> Write {
        let mix = [
            (WriteKind::Overwrite, 33.0),
            (WriteKind::Append, 35.0),
            (WriteKind::ConditionalAppend, 5.0),
            (WriteKind::Patch(rng.random()), 18.0),
            (WriteKind::Delete, 8.0),
            (WriteKind::Create, 1.0),
        ];
        self.recorder.build_write(
            path,
            sample_weighted(rng, &mix),
            sample_size(rng, MEDIAN_SIZE, MEAN_SIZE).min(MAX_SIZE),
        )
    }

    /// Runs one write operation, and beside it one unrelated read.
    pub async fn run_operation(self: Arc<Self>, mut rng: SmallRng) {
        let read = self.recorder.send_call(self.sample_endpoint(&mut rng), self.sample_read(&mut rng));
        let writer = self.sample_endpoint(&mut rng);
        let write = async {
            match sample_weighted(&mut rng, &OPERATION_MIX) {
                Operation::Write => {
                    let path = self.sample_path(&mut rng);
                    let write = self.sample_write(&mut rng, path);
                    self.run_write(&mut rng, writer, write).await;
                }
                Operation::Lease => self.run_lease_contest(&mut rng, writer).await,
                Operation::FileSet => self.run_file_set(&mut rng, writer).await,
                Operation::Move => self.run_move(&mut rng, writer).await,
            }
        };
        tokio::join!(read, write);
    }

    fn sample_read(&self, rng: &mut SmallRng) -> Request {
        let old_path =
            self.format_path(rng.random_range(0..=self.get_generation()), rng.random_range(0..FILES_PER_GENERATION));
        let path = if rng.random_ratio(1, 10) { old_path } else { self.sample_path(rng) };
        let known = self.recorder.get_known_file(&path);
        let first_cell = rng.random_range(0..known.cell_count.max(1));
        let part = match rng.random_range(0..4) {
            0 => ReadPart::Cells(first_cell..first_cell + rng.random_range(1..200)),
            _ => ReadPart::Whole,
        };
        match rng.random_range(0..20) {
            0 => Request::History { path, is_latest: rng.random() },
            1..=3 => Request::List { directory: split_path(&path).0.to_owned() },
            4..=5 if known.version > 0 => {
                Request::Read { path, mode: ReadMode::Version(rng.random_range(1..=known.version)), part }
            }
            6..=10 => Request::Read { path, mode: ReadMode::Latest, part },
            _ => Request::Read { path, mode: ReadMode::Local, part },
        }
    }

    pub async fn read_file(&self, endpoint: &Endpoint, path: &str, mode: ReadMode, part: ReadPart) -> Reply {
        self.recorder.send_call(endpoint, Request::Read { path: path.to_owned(), mode, part }).await
    }

    /// Sends `write` through `recorder`, and retries it while its outcome is unknown.
    pub async fn settle_write(
        &self,
        recorder: &Recorder,
        rng: &mut SmallRng,
        writer: &Endpoint,
        write: Write,
    ) -> Reply {
        let (request, start) = (Request::Write(write), Timestamp::now());
        let mut reply = self.send_first_attempt(recorder, rng, writer, request.clone()).await;
        if reply.is_indeterminate() {
            // A retry that a peer handles after the end of its key's lifetime is a new write.
            let deadline =
                self.record_lifetime.map_or(Timestamp::now() + SETTLE_TIMEOUT, |lifetime| start + lifetime / 2);
            while !(reply.is_success() || reply.is_conflict() || matches!(reply, Reply::Problem { status: 403, .. }))
                && Timestamp::now() < deadline
            {
                sleep(sample_delay(rng)).await;
                reply = recorder.send_call(self.sample_sibling(rng, writer), request.clone()).await;
            }
        }
        reply
    }

    /// Settles `write`, and reads what it saved.
    pub async fn run_write(&self, rng: &mut SmallRng, writer: &Endpoint, write: Write) {
        let reply = self.settle_write(&self.recorder, rng, writer, write.clone()).await;
        if let Reply::Versions(versions) = &reply
            && let Some(saved) = versions.iter().choose(rng)
        {
            let reader = self.sample_endpoint(rng);
            let read_parts = async |endpoint| {
                for part in &write.parts {
                    self.read_file(endpoint, &part.path, ReadMode::Local, ReadPart::Whole).await;
                }
            };
            let read_elsewhere = async {
                self.read_file(reader, &saved.path, ReadMode::MinVersion(saved.version), ReadPart::Metadata).await;
                read_parts(reader).await;
            };
            tokio::join!(read_elsewhere, read_parts(writer));
        }
    }

    async fn send_first_attempt(
        &self,
        recorder: &Recorder,
        rng: &mut SmallRng,
        writer: &Endpoint,
        request: Request,
    ) -> Reply {
        let delay = sample_delay(rng);
        let send_delayed = |endpoint, request| async move {
            sleep(delay).await;
            recorder.send_call(endpoint, request).await
        };
        match sample_weighted(rng, &DELIVERY_MIX) {
            Delivery::Normal => recorder.send_call(writer, request).await,
            Delivery::Delayed => send_delayed(writer, request).await,
            Delivery::ShortTimeout => recorder.send_call_with_timeouts(writer, request, Some(delay), None).await,
            Delivery::Disconnected => recorder.send_call_with_timeouts(writer, request, None, Some(delay)).await,
            Delivery::Duplicated => {
                let duplicate = send_delayed(self.sample_sibling(rng, writer), request.clone());
                tokio::join!(recorder.send_call(writer, request), duplicate).0
            }
        }
    }

    /// Two clients want one lease. A holder that stops renewing keeps writing, so its writes race the takeover.
    async fn run_lease_contest(&self, rng: &mut SmallRng, first: &Endpoint) {
        let path = self.format_path(self.get_generation(), rng.random_range(FIRST_LEASED_RANK..FILES_PER_GENERATION));
        let sessions = [first, self.sample_endpoint(rng)]
            .map(|holder| self.run_lease_session(SmallRng::from_rng(rng), holder, &path));
        futures::future::join_all(sessions).await;
    }

    async fn run_lease_session(&self, mut rng: SmallRng, holder: &Endpoint, path: &str) {
        let Some(lease_epoch) = self.acquire_lease(holder, path).await else { return };
        let is_stalled = rng.random_bool(0.5);
        let end = Timestamp::now() + if is_stalled { 2 * LEASE_TTL } else { LEASE_TTL / 2 };
        while Timestamp::now() < end {
            // Only the lease can refuse an append without a base.
            let write = if is_stalled {
                self.recorder.build_write(path.to_owned(), WriteKind::Append, 0)
            } else {
                self.recorder.send_call(holder, Request::RenewLease { path: path.to_owned(), lease_epoch }).await;
                self.sample_write(&mut rng, path.to_owned())
            };
            self.run_write(&mut rng, holder, Write { lease_epoch: Some(lease_epoch), ..write }).await;
            sleep(rng.random_range(Duration::ZERO..LEASE_TTL / 2)).await;
        }
        self.recorder.send_call(holder, Request::ReleaseLease { path: path.to_owned(), lease_epoch }).await;
    }

    async fn acquire_lease(&self, endpoint: &Endpoint, path: &str) -> Option<u64> {
        let request = Request::AcquireLease { path: path.to_owned(), ttl_ms: LEASE_TTL.as_millis() as u64 };
        let deadline = Timestamp::now() + 2 * LEASE_TTL;
        while Timestamp::now() < deadline {
            if let Reply::Lease(lease) = self.recorder.send_call(endpoint, request.clone()).await {
                return Some(lease.lease_epoch);
            }
            sleep(RETRY_INTERVAL).await;
        }
        None
    }

    async fn run_move(&self, rng: &mut SmallRng, writer: &Endpoint) {
        let [source, target] = self.sample_related_paths(rng, 2).try_into().expect("the count is 2");
        let source_file = self.read_file(writer, &source, ReadMode::Local, ReadPart::Whole).await;
        if let Reply::File { version, etag, content, .. } = source_file
            && source != target
        {
            self.run_write(rng, writer, self.recorder.build_move(source, Base { version, etag }, content, target))
                .await;
        }
    }

    async fn run_file_set(&self, rng: &mut SmallRng, writer: &Endpoint) {
        let paths = BTreeSet::from_iter(self.sample_related_paths(rng, FILE_SET_SIZE));
        let writes =
            paths.into_iter().map(|path| self.recorder.build_write(path, WriteKind::Overwrite, MEAN_SIZE as u64));
        let parts = writes.flat_map(|write| write.parts).collect();
        self.run_write(rng, writer, Write { id: self.recorder.allocate_write_id(), parts, lease_epoch: None }).await;
    }
}
