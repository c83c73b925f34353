//! Clients that contend for a few paths, and an admin who changes the membership meanwhile.

mod administration;
mod cutovers;
mod paths;
mod reads;
mod shapefiles;
mod writes;

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{RemoteHandle, join_all};
use meshdrive_core::ids::PeerId;
use meshdrive_core::interface::Consistency;
use meshdrive_core::path::DrivePath;
use meshdrive_core::volumes::Volume;

pub use self::administration::Administrator;
pub use self::cutovers::watch_cutovers;
pub use self::writes::{Target, Write};
use crate::Services;
use crate::cluster::Cluster;
use crate::healing::create_client;
use crate::profile::Operation;
use crate::random::Distributions;

/// Paths whose directories never move, so that each is always the same log.
const FILE_PATHS: [&str; 4] = ["a", "b", "d/c", "e/c"];
/// Paths that are created, removed and moved into each other.
const DIRECTORY_PATHS: [&str; 6] = ["x", "y", "x", "y", "x/z", "y/z"];
const NESTED_FILE_PATHS: [&str; 4] = ["x/f", "y/f", "x/z/f", "x"];

/// Calls one peer, and gives each result to the checker.
#[derive(Clone)]
pub struct Client {
    pub cluster: Arc<Cluster>,
    pub peer: PeerId,
    pub timeout: Duration,
    /// The volume's directory with a slash, or nothing. All paths of this client begin with it.
    pub prefix: String,
}

/// Begins operations at random times, without waiting for earlier ones, until the workload's deadline. The result
/// completes when all of them have returned.
pub async fn run_clients(cluster: &Arc<Cluster>) -> impl Future<Output = Vec<()>> + use<> {
    let Cluster { world, plan, .. } = &**cluster;
    let mix = [world.generate_mix(plan.profile.operations), vec![Operation::Append, Operation::Read]].concat();

    let paths = &FILE_PATHS[..if plan.profile.has_large_file { 1 } else { world.generate_range(1..=FILE_PATHS.len()) }];
    let interval = world.generate_choice(&[0.3, 0.5, 1.0]);
    let mut operations: Vec<RemoteHandle<()>> = Vec::new();
    while cluster.is_workload_running() {
        let timeout = (plan.pace + plan.latency * 2) * world.generate_choice(&[1, 4, 16, 16]);
        let mut client = Client { timeout, ..create_client(cluster, world.generate_choice(&cluster.client_peers)) };
        if let volumes @ [_, ..] = &Vec::from_iter(cluster.find_newest_roster().iterate_volumes().map(Some))[..] {
            // The first home gets most operations, so that they still conflict.
            let volumes = [volumes, &[None], &[volumes[0]; 4]].concat();
            client = client.in_volume(world.generate_choice(&volumes));
        }
        let lacks_large_file = plan.profile.has_large_file && !cluster.checker.lock_model().has_files();
        let operation = if lacks_large_file { Operation::AppendLarge } else { world.generate_choice(&mix) };
        let (task, handle) = client.run_operation(operation, paths).remote_handle();
        world.spawn(task);
        operations.push(handle);
        cluster.sleep_paces(interval).await;
    }
    join_all(operations)
}

impl Client {
    pub fn in_volume(self, volume: Option<&Volume>) -> Self {
        Self { prefix: volume.map_or(String::new(), |volume| format!("{}/", volume.name)), ..self }
    }

    /// Returns `path` in this client's volume, unless it is there already.
    pub fn create_target(&self, path: &str) -> Target {
        Target::new(&format!("{}{}", self.prefix, path.strip_prefix(&self.prefix).unwrap_or(path)))
    }

    async fn run_operation(self, operation: Operation, paths: &'static [&'static str]) {
        let world = &self.cluster.world;
        let path = world.generate_choice(paths);
        let distinct_paths = world.generate_sample(&FILE_PATHS[..paths.len().max(2)], world.generate_range(2..=3));
        let write = match operation {
            Operation::Append => Write::Append(self.create_target(path)),
            Operation::AppendLarge => Write::AppendLarge(self.create_target(path)),
            Operation::AppendInBatch => return self.append_in_batch(path).await,
            Operation::Overwrite => Write::Replace(self.read_target(path).await),
            Operation::Patch => {
                let target = self.read_target(path).await;
                Write::Patch(world.generate_range(0..=target.size), target)
            }
            Operation::Touch => Write::Touch(self.read_target(path).await),
            Operation::Delete => Write::Delete(self.read_target(path).await),
            Operation::SaveFileSet => {
                Write::FileSet(join_all(distinct_paths.iter().map(|path| self.read_target(path))).await)
            }
            Operation::UploadShapefile => return self.upload_shapefile().await,
            Operation::MoveFile => self.plan_move(distinct_paths[0], distinct_paths[1]).await,
            Operation::WriteUnderLease => return self.write_under_lease(path).await,
            Operation::ChangeTree => return self.change_tree().await,
            Operation::SaveInNewDirectories => return self.save_in_new_directories().await,
            Operation::WriteBesideMove => return self.write_beside_move().await,
            Operation::Read => return self.read_repeatedly().await,
            Operation::List => return self.list_directory().await,
            Operation::ReadHistory => return self.read_history(self.generate_file_key()).map(drop).await,
            Operation::ReadContent => {
                return self.read_content(self.generate_file_key(), self.generate_consistency()).map(drop).await;
            }
            Operation::Pin => return self.change_pin().await,
            Operation::Watch => return self.watch_events().await,
            Operation::WatchPrefix => return self.watch_prefix().await,
            Operation::SaveLargeFileSet => return self.save_large_file_set().await,
            Operation::SaveBatch => return self.save_batch(paths).await,
            Operation::RenameRepeatedly => return self.rename_repeatedly().await,
        };
        let _ = self.submit_write(write).await;
    }

    /// Appends from several peers at once, which makes the file hot, so that they forward their appends to one server.
    async fn append_in_batch(&self, path: &str) {
        let Cluster { world, client_peers, .. } = &*self.cluster;
        let authors = (0..world.generate_range(2..=6))
            .map(|_| Self { peer: world.generate_choice(client_peers), ..self.clone() });
        join_all(authors.map(async |author| author.submit_write(Write::Append(self.create_target(path))).await)).await;
    }

    /// Saves many files at once, and last `paths`, which other operations use too. A rival takes some of the same slots.
    async fn save_batch(&self, paths: &[&str]) {
        let Cluster { world, client_peers, .. } = &*self.cluster;
        let (rival, directory) = (
            Self { peer: world.generate_choice(client_peers), ..self.clone() },
            world.generate_choice(&["", "d/", "e/"]),
        );
        let new_paths = (0..world.generate_range(20..=32)).map(|index| format!("{directory}batch-{index}"));
        let paths = Vec::from_iter(new_paths.chain(paths.iter().map(ToString::to_string)));
        let rival_paths = paths.iter().rev().filter(|_| world.generate_bool(0.1));
        let saves = paths.iter().map(|path| (self, path)).chain(rival_paths.map(|path| (&rival, path)));
        let saves = saves.map(|(client, path)| match world.generate_bool(0.5) {
            true => client.submit_write(Write::Append(self.create_target(path))),
            false => client.submit_write(Write::Replace(self.create_target(path))),
        });
        join_all(Vec::from_iter(saves)).await;
    }

    /// Pins the whole drive or, less often, removes that pin.
    async fn change_pin(&self) {
        let is_removal = self.cluster.world.generate_bool(0.2);
        self.cluster.checker.lock_model().add_pin(self.peer);
        let change = async move |services: Arc<Services>| match is_removal {
            true => services.pins.remove_pin(&DrivePath::ROOT).await,
            false => services.pins.add_pin(&DrivePath::ROOT).await.map(drop),
        };
        let result = self.cluster.run_on_peer(self.peer, change).await;
        tracing::info!(peer = %self.peer, is_removal, ?result, "pin change");
    }

    pub async fn plan_move(&self, source: &str, destination: &str) -> Write {
        Write::Move { source: self.read_target(source).await, destination: self.read_target(destination).await }
    }

    /// Runs two conflicting changes at once, on two peers.
    async fn change_tree(&self) {
        let world = &self.cluster.world;
        let rival = Self { peer: world.generate_choice(&self.cluster.client_peers), ..self.clone() };
        let changes = [(self, "x", "y/z"), (&rival, "y", "x/z")].map(async |(client, source, destination)| {
            let directory = client.read_target(world.generate_choice(&DIRECTORY_PATHS)).await;
            let write = match world.generate_range(0..6) {
                0 => Write::Append(self.create_target(world.generate_choice(&NESTED_FILE_PATHS))),
                _ if directory.base.is_none() => Write::CreateDirectory(directory),
                1 => Write::RemoveDirectory(directory),
                2 => client.plan_move(directory.path.as_str(), world.generate_choice(&DIRECTORY_PATHS)).await,
                _ => client.plan_move(source, destination).await,
            };
            client.submit_write(write).await
        });
        join_all(changes).await;
    }

    /// Saves files below a name that is still missing, from several peers at once, while others take or remove its names.
    async fn save_in_new_directories(&self) {
        let Cluster { world, client_peers, plan, .. } = &*self.cluster;
        let top_name = format!("n{}", world.get_time().div_duration_f64(plan.pace * 2) as u64);
        let generate_path = |suffixes: &[&str]| format!("{top_name}{}", world.generate_choice(suffixes));
        let changes = (0..world.generate_range(1..=4)).map(async |_| {
            let client =
                Self { peer: world.generate_choice(&[self.peer, world.generate_choice(client_peers)]), ..self.clone() };
            let write = match world.generate_range(0..10) {
                0 => Write::Append(self.create_target(&generate_path(&["", "/m"]))),
                1 => client.plan_move(world.generate_choice(&DIRECTORY_PATHS), &generate_path(&["", "/m"])).await,
                2 => {
                    self.cluster.sleep_paces(0.3).await;
                    Write::RemoveDirectory(self.create_target(&generate_path(&["", "/m", "/m/o"])))
                }
                3 | 4 => Write::Replace(self.create_target(&generate_path(&["/f", "/m/f", "/m/o/f"]))),
                _ => Write::Append(self.create_target(&generate_path(&["/f", "/m/f", "/m/g", "/m/o/f"]))),
            };
            client.submit_write(write).await
        });
        join_all(changes).await;
    }

    fn generate_consistency(&self) -> Consistency {
        use Consistency::{Latest, Local, Offline};
        self.cluster.world.generate_choice(&[Local, Local, Local, Latest, Offline])
    }
}
