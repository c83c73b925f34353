//! Writes of every kind beside the moves of their directories, and the check of the file that each one changed.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::{join, join_all};
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::ids::{DirectoryId, FileKey};
use meshdrive_core::path::{DrivePath, derive_file_key};

use super::{Client, Target, Write};
use crate::checker::{CheckResult, Model, ensure};
use crate::random::Distributions;

const ROTATED_DIRECTORIES: [&str; 3] = ["p", "q", "p/r"];
const ROTATED_FILES: [&str; 4] = ["p/f", "p/g", "q/f", "p/r/f"];
/// Files move among these. One is in another directory, so that a listing does not see every log that links two names.
const RENAMED_FILES: [&str; 6] = ["t/1", "t/2", "t/3", "t/4", "t/5", "u/1"];

/// The number of versions that each log had when a request began.
pub(super) struct VersionCounts(BTreeMap<FileKey, usize>);

impl VersionCounts {
    pub fn capture(model: &Model) -> Self {
        Self(model.list_file_keys().into_iter().map(|file_key| (file_key, model.get_entries(file_key).len())).collect())
    }

    /// Checks that `path` has led to `changed_key` at some time since the request began.
    pub fn check_path(
        &self,
        model: &Model,
        naming_key: &SecretKey,
        path: &DrivePath,
        changed_key: FileKey,
    ) -> CheckResult {
        let (mut directories, mut file_keys) = (BTreeSet::from([DirectoryId::ROOT]), Vec::new());
        for name in path.iterate_names() {
            file_keys = directories.iter().map(|&directory| derive_file_key(naming_key, directory, name)).collect();
            let list_entries = |file_key: &FileKey| {
                &model.get_entries(*file_key)[self.0.get(file_key).map_or(0, |count| count.saturating_sub(1))..]
            };
            directories = file_keys.iter().flat_map(list_entries).filter_map(|entry| entry.directory_id).collect();
        }
        ensure!(file_keys.contains(&changed_key), LinearHistory, "a write to {path:?} changes {changed_key:?}");
        Ok(())
    }
}

impl Client {
    /// Reads the bases of a write, and has another peer move a directory before, during or after that write.
    pub(super) async fn write_beside_move(&self) {
        let world = &self.cluster.world;
        let paths = world.generate_sample(&ROTATED_FILES, 2);
        let (target, other) = join(self.read_target(paths[0]), self.read_target(paths[1])).await;
        let write = match world.generate_range(0..8) {
            _ if target.base.is_none() => Write::Replace(target),
            0 => Write::Replace(target),
            1 => Write::Touch(Target::new(paths[0])),
            2 => Write::Delete(target),
            3 => Write::FileSet(vec![other, target]),
            4 => Write::Move { source: target, destination: other },
            _ => Write::Append(Target::new(paths[0])),
        };
        let mover = Self { peer: world.generate_choice(&self.cluster.client_peers), ..self.clone() };
        let names = world.generate_sample(&ROTATED_DIRECTORIES, 2);
        let unused_name = format!("old-{}", world.generate_range(0..u32::MAX));
        let destination = if world.generate_bool(0.5) { names[1] } else { &unused_name };
        let directory_move = async { mover.submit_write(mover.plan_move(names[0], destination).await).await };
        match world.generate_range(0..3) {
            0 => _ = join(directory_move, self.submit_write(write)).await,
            1 => _ = (directory_move.await, self.submit_write(write).await),
            _ => _ = (self.submit_write(write).await, directory_move.await),
        }
    }

    /// Saves so many files together that the secondaries name only their primary.
    pub(super) async fn save_large_file_set(&self) {
        let paths = self.cluster.world.generate_sample(&[&RENAMED_FILES[..], &["t/6", "u/2"]].concat(), 7);
        let targets = join_all(paths.iter().map(|path| self.read_target(path))).await;
        _ = self.submit_write(Write::FileSet(targets)).await;
    }

    /// Moves one file through several names, and sometimes changes it in between.
    pub(super) async fn rename_repeatedly(&self) {
        let world = &self.cluster.world;
        let paths = world.generate_sample(&RENAMED_FILES, world.generate_range(2..=5));
        for pair in paths.windows(2).take_while(|_| self.cluster.is_workload_running()) {
            if world.generate_bool(0.2) || self.read_target(pair[0]).await.base.is_none() {
                _ = self.submit_write(Write::Append(Target::new(pair[0]))).await;
            }
            _ = self.submit_write(self.plan_move(pair[0], pair[1]).await).await;
        }
    }
}
