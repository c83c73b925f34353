//! Writes of every kind beside the moves of their directories, and the check of the file that each one changed.

use std::sync::Arc;

use futures::future::{join, join_all};
use meshdrive_core::interface::WriteOptions;

use super::{Client, Write};
use crate::Services;
use crate::checker::CallStart;
use crate::random::Distributions;

const ROTATED_DIRECTORIES: [&str; 3] = ["p", "q", "p/r"];
const ROTATED_FILES: [&str; 4] = ["p/f", "p/g", "q/f", "p/r/f"];
/// Files move among these. One is in another directory, so that a listing does not see every log that links two names.
const RENAMED_FILES: [&str; 6] = ["t/1", "t/2", "t/3", "t/4", "t/5", "u/1"];

impl Client {
    pub(super) fn capture_start(&self) -> CallStart {
        let naming_key = self.cluster.get_services(self.peer).and_then(|services| services.roster.get_naming_key());
        self.cluster.checker.lock_model().capture_start(naming_key)
    }

    /// Changes a directory before, during or after a call below it.
    pub(super) async fn write_beside_move(&self) {
        let other = Self { peer: self.cluster.world.generate_choice(&self.cluster.client_peers), ..self.clone() };
        match self.cluster.world.generate_range(0..10) {
            0 => self.write_after_replacement(&other).await,
            1 => self.lease_beside_move(&other).await,
            2 => {
                other.mark_directory(self.cluster.world.generate_choice(&ROTATED_DIRECTORIES)).await;
                let path = self.cluster.world.generate_choice(&ROTATED_FILES);
                _ = self.submit_write(Write::Append(self.create_target(path))).await;
            }
            _ => self.save_beside_move(&other).await,
        }
    }

    pub async fn mark_directory(&self, path: &str) {
        let (path, timeout) = (self.create_target(path).path, self.timeout);
        let mark = async move |services: Arc<Services>| services.namespace.mark_directory(&path, timeout).await;
        if let Some(Ok(mark)) = self.cluster.run_on_peer(self.peer, mark).await {
            self.cluster.checker.lock_model().add_mark(mark);
        }
    }

    /// Has `remover` remove a directory that this client has just emptied, and move another one to its name.
    async fn write_after_replacement(&self, remover: &Self) {
        _ = remover.submit_write(Write::CreateDirectory(self.create_target("q"))).await;
        _ = self.submit_write(Write::Append(self.create_target("s/f"))).await;
        _ = self.submit_write(Write::Delete(self.read_target("s/f").await)).await;
        if remover.submit_write(Write::RemoveDirectory(self.create_target("s"))).await.is_ok() {
            _ = remover.submit_write(remover.plan_move("q", "s").await).await;
            _ = self.submit_write(Write::Append(self.create_target("s/f"))).await;
        }
    }

    /// Acquires or renews a lease before and after `mover` has moved its directory.
    async fn lease_beside_move(&self, mover: &Self) {
        let (world, timeout, ttl) = (&self.cluster.world, self.timeout, self.cluster.plan.pace * 3);
        let path = self.create_target(world.generate_choice(&ROTATED_FILES)).path;
        let get_lease = async |lease_epoch: Option<u64>| {
            let (start, own_path) = (self.capture_start(), path.clone());
            let call = async move |services: Arc<Services>| match lease_epoch {
                Some(epoch) => services.namespace.renew_lease(&own_path, epoch, timeout).await,
                None => {
                    let options = WriteOptions { timeout, ..WriteOptions::default() };
                    services.namespace.acquire_lease(&own_path, ttl, options).await
                }
            };
            let grant = self.cluster.run_on_peer(self.peer, call).await?.ok()?;
            self.cluster.checker.check(|model| start.check_path(model, &path, grant.file_id.0));
            Some(grant.lease_epoch)
        };
        let lease_epoch = if world.generate_bool(0.5) { get_lease(None).await } else { None };
        mover.rotate_directory().await;
        get_lease(lease_epoch).await;
    }

    async fn rotate_directory(&self) {
        let world = &self.cluster.world;
        let names = world.generate_sample(&ROTATED_DIRECTORIES, 2);
        let unused_name = format!("old-{}", world.generate_range(0..u32::MAX));
        let destination = if world.generate_bool(0.5) { names[1] } else { &unused_name };
        _ = self.submit_write(self.plan_move(names[0], destination).await).await;
    }

    /// Reads the bases of a write, and has `mover` move a directory before, during or after that write.
    async fn save_beside_move(&self, mover: &Self) {
        let world = &self.cluster.world;
        let paths = world.generate_sample(&ROTATED_FILES, 2);
        let (target, other) = join(self.read_target(paths[0]), self.read_target(paths[1])).await;
        let write = match world.generate_range(0..8) {
            _ if target.base.is_none() => Write::Replace(target),
            0 => Write::Replace(target),
            1 => Write::Touch(self.create_target(paths[0])),
            2 => Write::Delete(target),
            3 => Write::FileSet(vec![other, target]),
            4 => Write::Move { source: target, destination: other },
            5 => Write::Patch(0, target),
            _ => Write::Append(self.create_target(paths[0])),
        };
        let directory_move = mover.rotate_directory();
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
                _ = self.submit_write(Write::Append(self.create_target(pair[0]))).await;
            }
            _ = self.submit_write(self.plan_move(pair[0], pair[1]).await).await;
        }
    }
}
