//! Workloads that run beside the main one, each on its own files and with its own schedule.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use rand::rngs::SmallRng;
use serde_json::json;
use tokio::sync::Semaphore;

use super::access::AccessWorkload;
use super::directories::DirectoryWorkload;
use super::membership::create_volume;
use super::swaps::SwapWorkload;
use super::workload::{CLIENT_TIMEOUT, Workload};
use super::{WorkloadKind, command_line, imports, large_files, pins, restores, slow_uploads, small_edits, webdav};
use crate::homes::format_home_name;
use crate::load::{Recorder, WriteKind, run_open_loop};
use crate::record::{Request, Timestamp};
use crate::{PeerKind, retry_until_ok};

const SETUP_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) struct AdditionalWorkloads {
    workload: Arc<Workload>,
    kinds: Vec<WorkloadKind>,
    upload_permits: Semaphore,
    pub directories: Option<DirectoryWorkload>,
    pub swaps: Option<Arc<SwapWorkload>>,
    pub access: Vec<(WorkloadKind, AccessWorkload)>,
}

impl AdditionalWorkloads {
    /// Creates the files that `kinds` expect to exist.
    pub async fn prepare(workload: Arc<Workload>, kinds: &[WorkloadKind]) -> Result<Arc<Self>> {
        let paths = kinds.iter().flat_map(|kind| match kind {
            WorkloadKind::Webdav => webdav::list_paths(&workload),
            WorkloadKind::CommandLine => command_line::list_paths(&workload),
            _ => pins::list_paths(&workload, *kind),
        });
        try_join_all(paths.map(|path| create_file(&workload, path))).await?;
        let (mut directories, mut swaps, mut access) = (None, None, Vec::new());
        for &kind in kinds {
            match kind {
                WorkloadKind::Directories => {
                    let recorder = create_recorder(&workload, "directories").await?;
                    directories = Some(DirectoryWorkload::new(workload.clone(), recorder));
                }
                WorkloadKind::Swaps => {
                    let recorder = create_recorder(&workload, "swaps").await?;
                    swaps = Some(Arc::new(SwapWorkload::new(workload.clone(), recorder)));
                }
                WorkloadKind::Access | WorkloadKind::ReadOnly => {
                    access.push((kind, AccessWorkload::prepare(workload.clone(), kind == WorkloadKind::Access).await?));
                }
                _ => {}
            }
        }
        let upload_permits = Semaphore::new(slow_uploads::CONCURRENCY);
        Ok(Arc::new(Self { workload, kinds: kinds.to_vec(), upload_permits, directories, swaps, access }))
    }

    /// Returns the recorders of the workloads that have their own.
    pub fn list_recorders(&self) -> impl Iterator<Item = &Recorder> {
        let recorders = self.directories.iter().map(|load| &load.recorder);
        let recorders = recorders.chain(self.swaps.iter().map(|load| &load.recorder));
        recorders.chain(self.access.iter().map(|(_, load)| &load.recorder))
    }

    /// Runs each workload for `duration`, or until `has_failed` is set.
    pub async fn run_load(self: &Arc<Self>, duration: Duration, seed: u64, has_failed: &Arc<AtomicBool>) -> Result<()> {
        let loads = self.kinds.iter().map(|&kind| {
            let (workloads, has_failed) = (self.clone(), has_failed.clone());
            // The main workload uses `seed` itself.
            run_open_loop(kind.get_rate(), duration, seed ^ ((kind as u64 + 1) << 32), move |_, rng| {
                (!has_failed.load(Ordering::Relaxed)).then(|| workloads.clone().run_operation(kind, rng))
            })
        });
        let changes = self.access.iter().map(|(_, load)| load.run_changes(Timestamp::now() + duration, seed));
        tokio::try_join!(try_join_all(loads), try_join_all(changes)).map(drop)
    }

    async fn run_operation(self: Arc<Self>, kind: WorkloadKind, mut rng: SmallRng) {
        match kind {
            WorkloadKind::Directories => {
                self.directories.as_ref().expect("each kind was prepared").run_operation(&mut rng).await;
            }
            WorkloadKind::Swaps => self.swaps.as_ref().expect("each kind was prepared").run_operation(&mut rng).await,
            WorkloadKind::Access | WorkloadKind::ReadOnly => {
                let (_, load) = self.access.iter().find(|(other, _)| *other == kind).expect("each kind was prepared");
                load.run_operation(&mut rng).await;
            }
            WorkloadKind::Imports => imports::run_operation(&self.workload, &mut rng).await,
            WorkloadKind::CommandLine => command_line::run_operation(&self.workload, &mut rng).await,
            WorkloadKind::LargeFiles => large_files::run_operation(&self.workload, &mut rng).await,
            WorkloadKind::Pins => pins::run_operation(&self.workload, &mut rng).await,
            WorkloadKind::PinnedWrites => pins::run_write_operation(&self.workload, &mut rng).await,
            WorkloadKind::Restores => restores::run_operation(&self.workload, &mut rng).await,
            WorkloadKind::SlowUploads => {
                slow_uploads::run_operation(&self.workload, &self.upload_permits, &mut rng).await
            }
            WorkloadKind::SmallEdits => small_edits::run_operation(&self.workload, &mut rng).await,
            WorkloadKind::Webdav => webdav::run_operation(&self.workload, &mut rng).await,
        }
    }
}

/// Creates the record in the subdirectory `name`. In a run with homes, the directory of its load is one more home.
async fn create_recorder(workload: &Workload, name: &str) -> Result<Recorder> {
    let mut recorder = Recorder::create_in(&workload.deployment.output_directory.join(name), CLIENT_TIMEOUT)?;
    if workload.home_count > 0 {
        recorder.run_name = format_home_name(&recorder.run_name, 0);
        create_volume(workload, &recorder.run_name, json!({"home": workload.deployment.endpoints[0].site})).await?;
    }
    Ok(recorder)
}

/// Creates `path` and waits until every server has it, so that a pin cannot be complete without it.
async fn create_file(workload: &Workload, path: String) -> Result<()> {
    let request = Request::Write(workload.recorder.build_write(path.clone(), WriteKind::Create, 0));
    retry_until_ok(SETUP_TIMEOUT, async || {
        let reply = workload.recorder.send_call(&workload.deployment.endpoints[0], request.clone()).await;
        ensure!(reply.is_success(), "cannot create {path}: {reply:?}");
        Ok(())
    })
    .await?;
    let servers = workload.list_active_endpoints().into_iter().filter(|endpoint| endpoint.kind == PeerKind::Server);
    let reads =
        servers.map(|server| server.client.read_metadata(&path).with_min_version(1).with_timeout(SETUP_TIMEOUT));
    try_join_all(reads.map(IntoFuture::into_future)).await.with_context(|| format!("a server cannot read {path}"))?;
    Ok(())
}
