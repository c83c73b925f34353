//! Saves that begin together: the parts of a shapefile, and crowds of laptops that want the same directory or file.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::workload::{Save, Trial, Workload, WorkloadKind};
use crate::load::{Recorder, WriteKind, sample_weighted};
use crate::record::{Change, ReadMode, ReadPart, Reply, Request, Timestamp};

/// The kind of each save of a crowd begins with this.
pub(super) const CROWD_PREFIX: &str = "crowd";
const SHAPEFILE_EXTENSIONS: [&str; 4] = ["shp", "shx", "dbf", "prj"];
const SHAPEFILE_PART_INTERVAL: Duration = Duration::from_millis(20);
/// The share of the `office` workload's saves that are parts of shapefiles.
const SHAPEFILE_SHARE: f64 = 1.0 / 7.0;
/// The share of those that overwrite a shapefile, if an idle one exists.
const SHAPEFILE_OVERWRITE_SHARE: f64 = 2.0 / 3.0;
/// The share of the `office` workload's saves that belong to each of the two kinds of crowd.
const CROWD_SHARE: f64 = 0.01;
const CROWD_DIRECTORY_COUNT: usize = 4;
const CROWD_APPEND_BYTES: u64 = 100;

#[derive(Clone, Copy)]
enum GroupKind {
    Single,
    Shapefile,
    CrowdCreates,
    CrowdAppends,
}

/// The shapefiles of a run.
pub(super) struct Shapefiles {
    /// Records the `.shp` files. Each change of another part adds a version to them, which the checker would reject.
    pub recorder: Recorder,
    /// The paths, without extension, of the completely saved shapefiles that no trial uses.
    idle_stems: Mutex<Vec<String>>,
}

impl Shapefiles {
    pub fn new(output_directory: &Path, client_timeout: Duration) -> Result<Self> {
        let directory = output_directory.join("shapefiles");
        std::fs::create_dir_all(&directory)?;
        Ok(Self { recorder: Recorder::open(&directory, client_timeout)?, idle_stems: Mutex::default() })
    }
}

impl Workload {
    /// Returns each kind of group with the number of such groups for each save.
    fn list_group_weights(&self) -> Vec<(GroupKind, f64)> {
        let crowd_weight = 1.0 / self.options.crowd_size.get() as f64;
        match self.options.workload {
            WorkloadKind::Office => vec![
                (GroupKind::Single, 1.0 - SHAPEFILE_SHARE - 2.0 * CROWD_SHARE),
                (GroupKind::Shapefile, SHAPEFILE_SHARE / SHAPEFILE_EXTENSIONS.len() as f64),
                (GroupKind::CrowdCreates, CROWD_SHARE * crowd_weight),
                (GroupKind::CrowdAppends, CROWD_SHARE * crowd_weight),
            ],
            WorkloadKind::CrowdCreates => vec![(GroupKind::CrowdCreates, crowd_weight)],
            WorkloadKind::CrowdAppends => vec![(GroupKind::CrowdAppends, crowd_weight)],
            _ => vec![(GroupKind::Single, 1.0)],
        }
    }

    /// Returns the number of groups a second that gives `--rate` saves a second.
    pub fn get_group_rate(&self) -> f64 {
        self.options.rate * self.list_group_weights().iter().map(|(_, weight)| weight).sum::<f64>()
    }

    /// Runs one group of saves. Fails if a `.shp` is read with other content than was saved.
    pub async fn run_group(self: Arc<Self>, scheduled_start: Timestamp, mut rng: SmallRng) -> Result<Vec<Trial>> {
        let crowd = 0..self.options.crowd_size.get();
        let saves = match sample_weighted(&mut rng, &self.list_group_weights()) {
            GroupKind::Single => vec![self.sample_save(&mut rng)],
            GroupKind::Shapefile => return self.run_shapefile_save(scheduled_start, rng).await,
            GroupKind::CrowdCreates => {
                let directory = self.sample_new_directory(&mut rng, CROWD_DIRECTORY_COUNT);
                Vec::from_iter(crowd.map(|index| {
                    let (path, size) = (format!("{directory}/file-{index}"), self.sample_save_size(&mut rng));
                    self.build_crowd_save(&mut rng, "creates", path, WriteKind::Create, size)
                }))
            }
            GroupKind::CrowdAppends => {
                let path = self.sample_existing_path(&mut rng);
                let build_save = |_| {
                    self.build_crowd_save(&mut rng, "appends", path.to_owned(), WriteKind::Append, CROWD_APPEND_BYTES)
                };
                crowd.map(build_save).collect()
            }
        };
        let tasks = saves.into_iter().map(|save| {
            let (workload, rng) = (self.clone(), SmallRng::from_rng(&mut rng));
            tokio::spawn(async move { workload.run_trial(&workload.recorder, save, scheduled_start, rng).await })
        });
        Ok(try_join_all(tasks).await?)
    }

    fn build_crowd_save(&self, rng: &mut SmallRng, name: &str, path: String, kind: WriteKind, size: u64) -> Save {
        let (write, clients) = (self.recorder.build_write(path, kind, size), self.shares.sample_clients(rng));
        Save { kind: format!("{CROWD_PREFIX} {name}"), write, size, clients }
    }

    /// Saves each part by its own request through one peer, as a GIS program does.
    async fn run_shapefile_save(&self, scheduled_start: Timestamp, mut rng: SmallRng) -> Result<Vec<Trial>> {
        let Shapefiles { recorder: main_recorder, idle_stems } = &self.shapefiles;
        let (new_stem, is_overwrite) = (self.sample_new_path(&mut rng), rng.random_bool(SHAPEFILE_OVERWRITE_SHARE));
        let stem = is_overwrite.then(|| idle_stems.lock().pop()).flatten().unwrap_or(new_stem);
        let clients = self.shares.sample_clients(&mut rng);
        let parts = SHAPEFILE_EXTENSIONS.into_iter().zip(0..).map(|(extension, index)| {
            let recorder = if index == 0 { main_recorder } else { &self.recorder };
            let (size, rng) = (self.sample_save_size(&mut rng), SmallRng::from_rng(&mut rng));
            let write = recorder.build_write(format!("{stem}.{extension}"), WriteKind::Overwrite, size);
            let scheduled_start = scheduled_start + SHAPEFILE_PART_INTERVAL * index;
            let change = write.parts[0].change.clone();
            let save = Save { kind: "shapefile part".to_owned(), write, size, clients };
            async move {
                tokio::time::sleep(scheduled_start - Timestamp::now()).await;
                (self.run_trial(recorder, save, scheduled_start, rng).await, change)
            }
        });
        let (trials, changes): (Vec<_>, Vec<_>) = futures::future::join_all(parts).await.into_iter().unzip();
        if let Ok(saved) = &trials[0].outcome {
            let (path, mode) = (saved.path.clone(), ReadMode::MinVersion(saved.version));
            let reader = &self.deployment.endpoints[clients[1]];
            let reply = main_recorder.send_call(reader, Request::Read { path, mode, part: ReadPart::Whole }).await;
            if let (Reply::File { content, .. }, Change::Put(expected)) = (&reply, &changes[0]) {
                ensure!(content == expected, "{stem}.shp has {content} on {}, expected {expected}", reader.name);
            } else {
                ensure!(!reply.is_answer() && reply.get_code() != "malformed", "a read of {stem}.shp got {reply:?}");
            }
        }
        if trials.iter().all(|trial| trial.outcome.is_ok()) {
            idle_stems.lock().insert(0, stem);
        }
        Ok(trials)
    }
}
