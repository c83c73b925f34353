//! Schedules in which servers release surplus copies and move shares, among crashes, partitions, drains and lost disks.
//!
//! A round loses at most 2 disks, and ends when `status` is clean. The checks read the synced state of the disks.

mod checks;
mod faults;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, select};
use meshdrive_core::content::TreeRoot;
use meshdrive_core::ids::{FileKey, PeerId};
use meshdrive_core::interface::{Attributes, Drive, DriveResult, MoveRequest, VersionInfo, WriteMode, WriteOptions};
use meshdrive_core::path::DrivePath;
use meshdrive_simenv::World;
use parking_lot::Mutex;

use crate::Services;
use crate::checker::CheckResult;
use crate::cluster::{Backup, Cluster};
use crate::plan::{CACHE_SIZES, CHUNK_SIZE, Plan, Topology};
use crate::profile::{LONG_RETENTION_SECONDS, PROFILES};
use crate::random::Distributions;

const PATHS: [&str; 8] = ["a", "b", "c", "d/a", "d/b", "e/a", "f/a", "g/a"];
const SETTLEMENT_DURATION: Duration = Duration::from_secs(8);

pub fn generate_plan(world: &World) -> Plan {
    let topology = Topology {
        server_count: world.generate_choice(&[6, 7, 8]),
        laptop_count: 1,
        site_count: world.generate_choice(&[1, 2, 3, 4]),
        shard_count: world.generate_choice(&[1, 2]),
        repair_delay_seconds: world.generate_choice(&[2, 5]),
        retention_seconds: LONG_RETENTION_SECONDS,
        chunk_size: CHUNK_SIZE,
        cache_sizes: &CACHE_SIZES,
    };
    Plan {
        profile: PROFILES[0],
        topology,
        latency: world.generate_milliseconds(0.5..=100.0),
        pace: Duration::from_secs(1),
        workload_deadline: Duration::ZERO,
        expendable_server: None,
        max_body_length: 0,
    }
}

#[derive(Default)]
struct State {
    /// The trees of the saved versions. None expires.
    trees: BTreeSet<(FileKey, TreeRoot)>,
    /// The servers that have lost their disks, or got old ones, since `status` was last clean.
    lost_servers: BTreeSet<PeerId>,
    backups: Vec<(PeerId, Backup)>,
}

pub struct Schedule {
    cluster: Arc<Cluster>,
    state: Mutex<State>,
}

pub async fn run_phases(cluster: &Arc<Cluster>) -> CheckResult {
    let (schedule, world) = (Schedule::new(cluster), &cluster.world);
    world.sleep(SETTLEMENT_DURATION).await;
    let rounds = async {
        schedule.run_operations(12).await;
        for _ in 0..world.generate_range(2..=4) {
            join(schedule.run_operations(6), schedule.inject_faults()).await;
            schedule.verify_clean_status().await?;
        }
        schedule.count_releases();
        Ok(())
    };
    select(Box::pin(rounds), Box::pin(schedule.watch_copies())).await.factor_first().0
}

/// Changes `path` by the operation with `index`. A move and an attribute change reuse its tree.
async fn change_file(
    services: &Services,
    path: DrivePath,
    to: DrivePath,
    index: u32,
    body: Bytes,
) -> DriveResult<VersionInfo> {
    let read_etag = async |path| {
        let newest = services.namespace.read_newest_at_path(path, WriteOptions::default().timeout).await?;
        DriveResult::Ok(newest.filter(|newest| newest.is_file()).map(|newest| newest.get_etag()))
    };
    let options = WriteOptions { base_etag: read_etag(&path).await?, ..WriteOptions::default() };
    match index {
        0 if options.base_etag.is_some() => {
            let (from_etag, to_etag) = (options.base_etag, read_etag(&to).await?);
            let request =
                MoveRequest { from: path.clone(), to: to.clone(), from_etag, to_etag, ..MoveRequest::default() };
            services.move_entry(request, WriteOptions::default()).await
        }
        1 if options.base_etag.is_some() => {
            let attributes = Attributes { mode: Some(0o600), ..Attributes::default() };
            services.set_attributes(&path, WriteOptions { attributes, ..options }).await
        }
        2 => services.write_file(&path, WriteMode::Append, body.into(), options).await,
        _ => services.write_file(&path, WriteMode::Replace, body.into(), options).await,
    }
}

impl Schedule {
    pub fn new(cluster: &Arc<Cluster>) -> Self {
        Self { cluster: cluster.clone(), state: Mutex::default() }
    }

    fn get_laptop(&self) -> PeerId {
        PeerId(self.cluster.plan.topology.server_count)
    }

    async fn run_operations(&self, count: u32) {
        let world = &self.cluster.world;
        for _ in 0..count {
            let [path, to] = [(); 2].map(|()| world.generate_choice(&PATHS));
            self.run_operation(path, to, world.generate_range(0..6), world.generate_choice(&[3000, 10_000, 20_000]))
                .await;
            self.cluster.sleep_paces(world.generate_choice(&[0.1, 3.0])).await;
        }
    }

    /// Has the laptop run [`change_file`] with `length` random bytes, and records the tree.
    pub async fn run_operation(&self, path: &str, to: &str, index: u32, length: usize) -> Option<(FileKey, TreeRoot)> {
        let (path, to, mut body) = (path.parse().ok()?, to.parse().ok()?, vec![0; length]);
        self.cluster.world.fill_random(&mut body);
        let change = async move |services: Arc<Services>| {
            let saved = change_file(&services, path, to, index, body.into()).await.ok()?;
            let (file_key, timeout) = (saved.file_id.0, WriteOptions::default().timeout);
            let newest = services.namespace.read_newest_version(file_key, timeout).await.ok()??;
            Some((file_key, newest.entry.content.filter(|_| newest.entry.version == saved.version)?.root))
        };
        let tree = self.cluster.run_on_peer(self.get_laptop(), change).await??;
        tracing::info!(?tree, index, "save");
        self.state.lock().trees.insert(tree);
        Some(tree)
    }
}
