//! Clients that contend for a few paths, and an admin who changes the membership meanwhile.

mod administration;
mod reads;
mod writes;

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{RemoteHandle, join_all};
use meshdrive_core::ids::PeerId;
use meshdrive_drive::Consistency;

pub use self::administration::{Administrator, Change};
pub use self::writes::{Target, Write};
use crate::cluster::Cluster;
use crate::random::Distributions;

/// Paths whose directories never move, so that each is always the same log.
const FILE_PATHS: [&str; 4] = ["a", "b", "d/c", "e/c"];
/// Paths that are created, removed and moved into each other.
const DIRECTORY_PATHS: [&str; 6] = ["x", "y", "x", "y", "x/z", "y/z"];
const NESTED_FILE_PATHS: [&str; 4] = ["x/f", "y/f", "x/z/f", "x"];

#[derive(Clone, Copy, Debug)]
pub enum Operation {
    Append,
    AppendInBatch,
    Overwrite,
    Delete,
    WriteUnderLease,
    SaveFileSet,
    MoveFile,
    ChangeTree,
    Read,
    List,
    ReadHistory,
    Watch,
}

/// Calls one peer, and gives each result to the checker.
#[derive(Clone)]
pub struct Client {
    pub cluster: Arc<Cluster>,
    pub peer: PeerId,
    pub timeout: Duration,
}

/// Begins operations at random times, without waiting for earlier ones, until the workload's deadline. The result
/// completes when all of them have returned.
pub async fn run_clients(cluster: &Arc<Cluster>) -> impl Future<Output = Vec<()>> + use<> {
    let Cluster { world, plan, .. } = &**cluster;
    let mix = [world.draw_mix(plan.profile.operations), vec![Operation::Append, Operation::Read]].concat();

    let paths = &FILE_PATHS[..world.draw_range(1..=FILE_PATHS.len())];
    let interval = world.draw_choice(&[0.3, 0.5, 1.0]);
    let mut operations: Vec<RemoteHandle<()>> = Vec::new();
    while cluster.is_workload_running() {
        let timeout = (plan.pace + plan.latency * 2) * world.draw_choice(&[1, 4, 16, 16]);
        let client = Client { cluster: cluster.clone(), peer: world.draw_choice(&cluster.client_peers), timeout };
        let (task, handle) = client.run_operation(world.draw_choice(&mix), paths).remote_handle();
        world.spawn(task);
        operations.push(handle);
        cluster.sleep_paces(interval).await;
    }
    join_all(operations)
}

impl Client {
    async fn run_operation(self, operation: Operation, paths: &'static [&'static str]) {
        let world = &self.cluster.world;
        let path = world.draw_choice(paths);
        let distinct_paths = world.draw_sample(&FILE_PATHS[..paths.len().max(2)], world.draw_range(2..=3));
        let write = match operation {
            Operation::Append => Write::Append(Target::new(path)),
            Operation::AppendInBatch => return self.append_in_batch(path).await,
            Operation::Overwrite => Write::Replace(self.read_target(path).await),
            Operation::Delete => Write::Delete(self.read_target(path).await),
            Operation::SaveFileSet => {
                Write::FileSet(join_all(distinct_paths.iter().map(|path| self.read_target(path))).await)
            }
            Operation::MoveFile => self.plan_move(distinct_paths[0], distinct_paths[1]).await,
            Operation::WriteUnderLease => return self.write_under_lease(path).await,
            Operation::ChangeTree => return self.change_tree().await,
            Operation::Read => return self.read_repeatedly().await,
            Operation::List => return self.list_directory().await,
            Operation::ReadHistory => return self.read_history(self.draw_file_key()).map(drop).await,
            Operation::Watch => return self.watch_events().await,
        };
        let _ = self.submit_write(write).await;
    }

    /// Has several peers forward appends to one server at once.
    async fn append_in_batch(&self, path: &str) {
        let Cluster { world, plan, client_peers, .. } = &*self.cluster;
        let write = Write::ForwardedAppend(Target::new(path), world.draw_choice(&plan.topology.list_servers()));
        let authors = world.draw_sample(client_peers, world.draw_range(1..=3));
        join_all(authors.into_iter().map(async |peer| Self { peer, ..self.clone() }.submit_write(write.clone()).await))
            .await;
    }

    async fn plan_move(&self, source: &str, destination: &str) -> Write {
        Write::Move { source: self.read_target(source).await, destination: self.read_target(destination).await }
    }

    /// Runs two conflicting changes at once, on two peers.
    async fn change_tree(&self) {
        let world = &self.cluster.world;
        let rival = Self { peer: world.draw_choice(&self.cluster.client_peers), ..self.clone() };
        let changes = [(self, "x", "y/z"), (&rival, "y", "x/z")].map(async |(client, source, destination)| {
            let directory = client.read_target(world.draw_choice(&DIRECTORY_PATHS)).await;
            let write = match world.draw_range(0..6) {
                0 => Write::Append(Target::new(world.draw_choice(&NESTED_FILE_PATHS))),
                _ if directory.base.is_none() => Write::CreateDirectory(directory),
                1 => Write::RemoveDirectory(directory),
                2 => client.plan_move(directory.path.as_str(), world.draw_choice(&DIRECTORY_PATHS)).await,
                _ => client.plan_move(source, destination).await,
            };
            client.submit_write(write).await
        });
        join_all(changes).await;
    }

    fn draw_consistency(&self) -> Consistency {
        use Consistency::{Latest, Local, Offline};
        self.cluster.world.draw_choice(&[Local, Local, Local, Latest, Offline])
    }
}
