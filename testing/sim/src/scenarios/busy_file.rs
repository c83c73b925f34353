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
}

struct BusyFile {
    simulation: Simulation,
    cluster: Arc<Cluster>,
    /// The newest version that any client has been told.
    newest: Mutex<Option<VersionInfo>>,
}

impl BusyFile {
    fn start(seed: u64) -> Self {
        let topology = Topology {
            laptop_count: LAPTOP_COUNT,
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
            SaveKind::Overwrite => (WriteMode::Replace, 10_000, self.newest.lock().as_ref().map(|it| it.etag)),
            SaveKind::ShortAppend => (WriteMode::Append, 10_000, None),
            SaveKind::LongAppend => (WriteMode::Append, 400_000, None),
        };
        let body = generate_body(self.simulation.generate_range(1..u64::MAX), length);
        let (writer, options) = (
            self.cluster.get_services(self.choose_laptop()).unwrap(),
            WriteOptions { base_etag, ..Default::default() },
        );
        let saved = writer.write_file(&parse_path(PATH), mode, body.into(), options).await?;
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
fn busiest_file_takes_its_peak_load() {
    BusyFile::start(1).check_peak_load(10);
}

#[test]
fn busiest_file_takes_its_peak_load_with_two_acceptors_down() {
    let file = BusyFile::start(1);
    file.inject_faults(ROUND_TRIP * 2 / 3);
    file.check_peak_load(30);
}

/// A known issue. See journal/busiest-file.md.
#[test]
#[should_panic(expected = "called `Result::unwrap()` on an `Err` value")]
fn busiest_file_takes_its_peak_load_with_two_acceptors_down_and_slow_machines() {
    let file = BusyFile::start(1);
    file.inject_faults(ROUND_TRIP * 3);
    file.check_peak_load(30);
}
