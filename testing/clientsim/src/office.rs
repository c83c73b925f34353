//! Runs the simulated drive on Tokio's paused clock, so that front ends call it from their own tasks.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::Ordering;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use futures::TryStreamExt;
use meshdrive_client::PossessionStore;
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::ids::PeerId;
use meshdrive_core::interface::{Consistency, DEFAULT_TIMEOUT, Drive, DriveResult, FileKind, PageRequest, ReadOptions};
use meshdrive_core::path::DrivePath;
use meshdrive_core::roster::PeerKind;
use meshdrive_core::signing::Signer;
use meshdrive_drive::Services;
use meshdrive_roster::testing::{create_test_genesis, create_test_spec, derive_grant_seed};
use meshdrive_roster::{Genesis, RosterStore};
use meshdrive_simenv::{FakeSigner, Simulation};
use meshdrive_store::{PackStore, PackStoreOptions};
use tokio::time::{Instant, sleep};

use crate::UserPeer;

/// The two laptops follow the servers. Each peer has its own member.
const SERVER_COUNT: u32 = 4;
const SITE_COUNT: u32 = 3;
const LATENCY: Duration = Duration::from_millis(10);
/// The drive catches up with Tokio's clock this often. A call thus gets each message up to this much later.
const TICK_INTERVAL: Duration = Duration::from_millis(5);
/// A schedule that takes longer hangs.
const MAX_DURATION: Duration = Duration::from_secs(3600);

/// The content of each file of the drive.
pub type Files = BTreeMap<DrivePath, Vec<u8>>;

/// A drive with two users.
pub struct Office {
    /// The laptop of each user.
    pub peers: [UserPeer; 2],
    servers: Vec<Arc<Services>>,
    simulation: Simulation,
}

/// Founding a drive costs more than a schedule.
static GENESIS: LazyLock<Genesis> = LazyLock::new(|| {
    let describe_peer = |index| {
        let kind = if index < SERVER_COUNT { PeerKind::Server } else { PeerKind::Laptop };
        ((index % SITE_COUNT) as u16, kind, FakeSigner::new(PeerId(index)).get_public_key())
    };
    create_test_genesis(&create_test_spec(&Vec::from_iter((0..SERVER_COUNT + 2).map(describe_peer)), 1))
});

fn start_peer(simulation: &Simulation, peer: PeerId, directory: &Path) -> Arc<Services> {
    let environment = simulation.start_peer(peer);
    let roster =
        RosterStore::start(environment.clone(), &GENESIS, derive_grant_seed(peer)).expect("the genesis is valid");
    let options = PackStoreOptions { cache_quota: 1 << 30, memory_cache_bytes: 1 << 20 };
    let store = PackStore::open_synchronous(&directory.join(peer.to_string()), environment.database.clone(), options);
    Arc::new(Services::start(environment, roster, store.expect("the temporary directory is writable"), |blocks| blocks))
}

/// Runs `scenario` on a new drive and a new runtime. Equal seeds give equal drives.
pub fn run_office<T>(seed: u64, scenario: impl AsyncFnOnce(&Office) -> T) -> T {
    // On a disk, `fsync` would take most of the time.
    let directory = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir());
    let (directory, simulation) = (directory.expect("the temporary directory is writable"), Simulation::new(seed));
    simulation.set_default_latency(LATENCY);
    let servers = (0..SERVER_COUNT).map(|index| start_peer(&simulation, PeerId(index), directory.path())).collect();
    let peers = [SERVER_COUNT, SERVER_COUNT + 1].map(|index| {
        let (name, services) = (format!("peer-{index}"), start_peer(&simulation, PeerId(index), directory.path()));
        let directory = directory.path().join(&name);
        std::fs::create_dir(&directory).expect("the temporary directory is writable");
        let possessions = PossessionStore::new(services.environment.database.clone(), SecretKey::from_bytes([2; 32]));
        UserPeer { services, possessions: possessions.into(), name, directory, is_offline: Arc::default() }
    });
    simulation.run_for(DEFAULT_TIMEOUT);
    let office = Office { peers, servers, simulation };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    runtime.expect("a runtime without I/O needs no resources").block_on(async {
        tokio::select! {
            biased;
            () = office.run_drive() => panic!("seed {seed} still runs after {MAX_DURATION:?}"),
            output = scenario(&office) => output,
        }
    })
}

impl Office {
    async fn run_drive(&self) {
        let start_time = Instant::now();
        while start_time.elapsed() < MAX_DURATION {
            sleep(TICK_INTERVAL).await;
            self.simulation.run_for(TICK_INTERVAL);
        }
    }

    /// Separates the laptop of the user with `index` from all other peers for `duration`.
    pub async fn run_outage(&self, index: usize, duration: Duration) {
        self.simulation.isolate_peer(self.peers[index].services.environment.peer_id);
        self.peers[index].is_offline.store(true, Ordering::Relaxed);
        sleep(duration).await;
        self.simulation.heal_network();
        self.peers[index].is_offline.store(false, Ordering::Relaxed);
    }

    /// Returns a server, which no outage affects.
    pub fn get_server(&self) -> Arc<dyn Drive> {
        self.servers[0].clone()
    }

    /// Reads the newest version of every file from a server.
    pub async fn read_files(&self) -> DriveResult<Files> {
        let (drive, mut files, mut directories) = (self.get_server(), Files::new(), vec![DrivePath::ROOT]);
        let options = ReadOptions { consistency: Consistency::Latest, ..ReadOptions::default() };
        while let Some(directory) = directories.pop() {
            for entry in drive.list_directory(&directory, PageRequest::default(), options).await?.entries {
                let path = directory.join(&entry.name)?;
                if entry.kind == FileKind::Directory {
                    directories.push(path);
                    continue;
                }
                let blocks = drive.open_file(&path, options).await?.read_range(0..u64::MAX, DEFAULT_TIMEOUT).await?;
                files.insert(path, blocks.try_collect::<Vec<_>>().await?.concat());
            }
        }
        Ok(files)
    }
}
