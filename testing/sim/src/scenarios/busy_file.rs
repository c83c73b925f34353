//! The busiest file of the office load, which gets a tenth of the drive's saves.

use meshdrive_core::interface::{Drive, ReadOptions};
use meshdrive_simenv::NetworkFaults;
use parking_lot::Mutex;

use super::slow_uplinks::generate_body;
use super::*;

const SITE_COUNT: u32 = 10;
const LAPTOP_COUNT: u32 = 60;
const PATH: &str = "jobs/log";
const MAX_VISIBILITY_DELAY: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum SaveKind {
    Overwrite,
    ShortAppend,
    LongAppend,
    Deletion,
}

struct BusyFile {
    simulation: Simulation,
    cluster: Arc<Cluster>,
    /// The newest version that any client has been told.
    newest: Mutex<Option<VersionInfo>>,
}

impl BusyFile {
    fn start(seed: u64) -> Self {
        Self::start_with_laptops(seed, LAPTOP_COUNT)
    }

    fn start_with_laptops(seed: u64, laptop_count: u32) -> Self {
        let topology = Topology {
            laptop_count,
            site_count: SITE_COUNT,
            chunk_size: 1 << 20,
            cache_sizes: &CACHE_SIZES[1..],
            ..build_topology(SITE_COUNT, 2)
        };
        let simulation = Simulation::new(seed);
        let cluster = start_topology(&simulation, topology);
        separate_sites(&simulation, &cluster);
        let file = Self { simulation, cluster, newest: Mutex::default() };
        file.simulation.block_on(file.save_file(SaveKind::Overwrite)).unwrap();
        file
    }

    fn choose_laptop(&self) -> PeerId {
        PeerId(SITE_COUNT + self.simulation.generate_range(0..LAPTOP_COUNT))
    }

    async fn save_file(&self, kind: SaveKind) -> DriveResult<VersionInfo> {
        let (mode, length, base_etag) = match kind {
            SaveKind::Overwrite | SaveKind::Deletion => {
                (WriteMode::Replace, 10_000, self.newest.lock().as_ref().map(|it| it.etag))
            }
            SaveKind::ShortAppend => (WriteMode::Append, 10_000, None),
            SaveKind::LongAppend => (WriteMode::Append, 400_000, None),
        };
        let body = generate_body(self.simulation.generate_range(1..u64::MAX), length);
        let (writer, options) = (
            self.cluster.get_services(self.choose_laptop()).unwrap(),
            WriteOptions { base_etag, ..Default::default() },
        );
        let saved = match kind {
            SaveKind::Deletion => writer.namespace.delete_file(&parse_path(PATH), options).await?,
            _ => writer.write_file(&parse_path(PATH), mode, body.into(), options).await?,
        };
        let mut newest = self.newest.lock();
        newest.take_if(|newest| newest.version < saved.version);
        newest.get_or_insert_with(|| saved.clone());
        Ok(saved)
    }

    /// Saves as `kind` after `delay`, and reads the result on another laptop. Returns whether the save was not refused.
    async fn save_and_read(&self, kind: SaveKind, delay: Duration) -> bool {
        self.simulation.sleep(delay).await;
        let saved = match self.save_file(kind).await {
            Err(DriveError::StaleVersion(_)) if kind == SaveKind::Overwrite => return false,
            result => result.unwrap(),
        };
        let (reader, path) = (self.cluster.get_services(self.choose_laptop()).unwrap(), parse_path(PATH));
        let options = ReadOptions { min_version: saved.version, timeout: MAX_VISIBILITY_DELAY, ..Default::default() };
        assert!(reader.open_file(&path, options).await.unwrap().get_info().version >= saved.version);
        true
    }

    /// Starts 40 saves a second for `seconds`, as 500 office saves a second do. Only a stale overwrite may fail.
    fn check_peak_load(&self, seconds: u64) {
        let saves = (0..40 * seconds).map(|index| {
            let kind = match index % 40 {
                0 => SaveKind::LongAppend,
                1..11 => SaveKind::ShortAppend,
                _ => SaveKind::Overwrite,
            };
            self.save_and_read(kind, self.simulation.generate_range(Duration::ZERO..Duration::from_secs(seconds)))
        });
        let saved_count = self.simulation.block_on(join_all(saves)).into_iter().filter(|&is_saved| is_saved).count();
        assert_eq!(self.newest.lock().as_ref().unwrap().version, 1 + saved_count as u64);
        assert_eq!(self.cluster.checker.take_results().0, None);
    }

    /// Appends a line of each laptop to `path` at once. Returns the round trips until the last one is saved.
    fn append_from_all_laptops(&self, path: &str) -> f64 {
        let (path, start_time) = (parse_path(path), self.simulation.get_time());
        let laptops = SITE_COUNT..SITE_COUNT + self.cluster.plan.topology.laptop_count;
        let format_line = |laptop: u32| format!("<{laptop}>");
        self.simulation.block_on(join_all(laptops.clone().map(async |laptop| {
            let (writer, body) = (self.cluster.get_services(PeerId(laptop)).unwrap(), Bytes::from(format_line(laptop)));
            writer.write_file(&path, WriteMode::Append, body.into(), WriteOptions::default()).await.unwrap()
        })));
        let duration = self.simulation.get_time() - start_time;
        let content = self.simulation.block_on(async {
            let options = ReadOptions { consistency: Consistency::Latest, ..Default::default() };
            let file =
                self.cluster.get_services(self.choose_laptop()).unwrap().open_file(&path, options).await.unwrap();
            file.read_range(0..u64::MAX, DEFAULT_TIMEOUT).await.unwrap().map(Result::unwrap).collect::<Vec<_>>().await
        });
        let text = String::from_utf8_lossy(&content.concat()).into_owned();
        laptops.for_each(|laptop| assert_eq!(text.matches(&format_line(laptop)).count(), 1, "laptop {laptop}"));
        assert_eq!(self.cluster.checker.take_results().0, None);
        duration.div_duration_f64(ROUND_TRIP)
    }

    /// Runs 40 rounds of saves that begin within one round trip. Returns the sorted durations of the appends.
    fn time_overlapping_appends(&self, overwrite_count: u32, append_count: u32) -> Vec<Duration> {
        self.simulation.set_network_faults(NetworkFaults { jitter: ROUND_TRIP / 12, ..NetworkFaults::default() });
        let mut durations = Vec::new();
        for round in 0..40 {
            self.simulation.run_for(Duration::from_secs(3));
            let time_save = async |index: u32| {
                let delay = self.simulation.generate_range(Duration::ZERO..ROUND_TRIP * (1 + round % 2) / 2);
                let is_append = index >= overwrite_count;
                self.simulation.sleep(delay * u32::from(is_append)).await;
                let start_time = self.simulation.get_time();
                let result = self.save_file(if is_append { SaveKind::ShortAppend } else { SaveKind::Overwrite }).await;
                is_append.then(|| result.map(|_| self.simulation.get_time() - start_time).unwrap())
            };
            let saves = join_all((0..overwrite_count + append_count).map(time_save));
            durations.extend(self.simulation.block_on(saves).into_iter().flatten());
        }
        assert_eq!(self.cluster.checker.take_results().0, None);
        durations.sort();
        durations
    }

    /// Puts each laptop `latency` away from each server.
    fn set_laptop_latency(&self, latency: Duration) {
        for laptop in SITE_COUNT..SITE_COUNT + self.cluster.plan.topology.laptop_count {
            (0..SITE_COUNT).for_each(|server| self.simulation.set_latency(PeerId(laptop), PeerId(server), latency));
        }
        self.simulation.run_for(DEFAULT_TIMEOUT * 3);
    }

    /// Crashes 2 of the file's acceptors, and delays each message by up to `jitter`.
    fn inject_faults(&self, jitter: Duration) {
        let (roster, file_key) = (self.cluster.find_newest_roster(), self.newest.lock().as_ref().unwrap().file_id.0);
        let shard = roster.get_shard(roster.get_directory_shard(file_key.directory)).unwrap();
        shard.get_acceptor_set().acceptors[..2].iter().for_each(|&it| self.cluster.stop_peer(it, World::crash_peer));
        self.simulation.run_for(DEFAULT_TIMEOUT);
        self.simulation.set_network_faults(NetworkFaults { jitter, ..NetworkFaults::default() });
    }
}

#[test]
#[ignore = "a measurement"]
fn print_durations_of_overlapping_appends() {
    for (overwrite_count, append_count) in [(0, 2), (1, 1), (1, 2), (0, 3), (1, 3), (0, 4), (0, 6)] {
        let durations = BusyFile::start(1).time_overlapping_appends(overwrite_count, append_count);
        let percentiles = [50, 90, 100].map(|percent| durations[(durations.len() - 1) * percent / 100].as_millis());
        println!("{overwrite_count} overwrites and {append_count} appends: {percentiles:?} ms");
    }
}

#[test]
fn append_whose_proposal_is_in_flight_is_not_forwarded() {
    let durations = BusyFile::start(1).time_overlapping_appends(0, 3);
    assert!(durations.iter().all(|&duration| duration < ROUND_TRIP * 10), "{durations:?}");
}

#[test]
fn simultaneous_appends_of_600_laptops_are_saved_in_25_round_trips() {
    let round_trips = BusyFile::start_with_laptops(1, 600).append_from_all_laptops(PATH);
    assert!(round_trips < 25.0, "the last append takes {round_trips} round trips");
}

#[test]
fn simultaneous_appends_to_a_missing_file_are_batched_after_its_creation() {
    let round_trips = BusyFile::start_with_laptops(1, 200).append_from_all_laptops("jobs/new");
    assert!(round_trips < 25.0, "the last append takes {round_trips} round trips");
}

#[test]
fn simultaneous_appends_are_saved_once_if_their_batcher_crashes() {
    // The batcher crashes before its first Prepare, and in each phase of its first two batches.
    for half_round_trips in [0, 1, 3, 4, 5, 7, 9] {
        let file = BusyFile::start_with_laptops(1, 150);
        let (sender, batcher) = oneshot::channel();
        let mut sender = Some(sender);
        file.simulation.set_message_filter(move |message| {
            if let Some(sender) = sender.take_if(|_| message.method == Method::FORWARD_APPEND) {
                _ = sender.send(message.destination);
            }
            Verdict::Deliver
        });
        let cluster = file.cluster.clone();
        let _crash = file.cluster.world.spawn_on(PeerId(SITE_COUNT), async move {
            let batcher = batcher.await.unwrap();
            cluster.world.sleep(ROUND_TRIP / 2 * half_round_trips).await;
            cluster.stop_peer(batcher, World::crash_peer);
        });
        file.append_from_all_laptops(PATH);
        assert_eq!((0..SITE_COUNT).filter_map(|server| file.cluster.get_services(PeerId(server))).count(), 9);
    }
}

#[test]
fn simultaneous_appends_over_geostationary_links_are_saved_within_their_timeout() {
    let file = BusyFile::start(1);
    file.set_laptop_latency(Duration::from_millis(350));
    file.append_from_all_laptops(PATH);
}

#[test]
fn busy_file_takes_appends_between_its_deletions() {
    let file = BusyFile::start(1);
    let kinds = [SaveKind::ShortAppend, SaveKind::Overwrite, SaveKind::Deletion];
    let saves = kinds.into_iter().cycle().take(600).map(async |kind| {
        file.simulation.sleep(file.simulation.generate_range(Duration::ZERO..Duration::from_secs(30))).await;
        match file.save_file(kind).await {
            Err(DriveError::StaleVersion(_) | DriveError::NotFound { .. }) if kind != SaveKind::ShortAppend => None,
            result => Some(result.unwrap()),
        }
    });
    let versions = Vec::from_iter(file.simulation.block_on(join_all(saves)).into_iter().flatten());
    assert!(versions.iter().any(|version| version.deleted));
    assert_eq!(file.newest.lock().as_ref().unwrap().version, 1 + versions.len() as u64);
    assert_eq!(file.cluster.checker.take_results().0, None);
}

#[test]
fn busiest_file_takes_its_peak_load() {
    BusyFile::start(1).check_peak_load(10);
}

#[test]
fn busiest_file_takes_its_peak_load_with_two_acceptors_down() {
    let file = BusyFile::start(1);
    file.inject_faults(ROUND_TRIP * 2 / 3);
    file.check_peak_load(30);
}

#[test]
fn busiest_file_takes_its_peak_load_with_two_acceptors_down_and_slow_machines() {
    let file = BusyFile::start(1);
    file.inject_faults(ROUND_TRIP * 3);
    file.check_peak_load(30);
}
