//! Clients and an admin that go on working through restores, and the checks after the last one.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use meshdrive_core::codec::{hash_value, truncate_hash};
use meshdrive_core::entry::Entry;
use meshdrive_core::ids::{FileKey, PeerId, RequestId, ShardId};
use meshdrive_core::interface::{Consistency, DEFAULT_TIMEOUT, MoveRequest, WriteMode, WriteOptions};
use meshdrive_core::path::DrivePath;
use meshdrive_core::record::LogId;
use meshdrive_core::roster::{Role, Roster};
use meshdrive_metadata::gossip::ReadPolicy;

use super::HistoryChecker;
use super::history::{Position, get_position};
use super::home::{VOLUME_NAME, list_home_peers};
use crate::Services;
use crate::checker::{CheckResult, ensure};
use crate::cluster::Cluster;
use crate::healing::wait_until;
use crate::plan::{ADMIN_PEER, get_peer_name};
use crate::random::Distributions;

const FILE_PATHS: [&str; 3] = ["a", "b", "d/c"];
/// It is below the shortest lifetime of records.
const CONFIRMATION_INTERVAL: Duration = Duration::from_millis(250);

fn list_file_paths(cluster: &Cluster) -> [DrivePath; 3] {
    let prefix = if list_home_peers(&cluster.plan).is_empty() { String::new() } else { format!("{VOLUME_NAME}/") };
    FILE_PATHS.map(|path| format!("{prefix}{path}").parse().expect("the paths are valid"))
}

#[derive(Clone, Copy, Debug)]
enum Operation {
    Save,
    ReadLatest,
    ReadLocal,
    ReadHistory,
    Move,
    /// A demotion rotates the key, so the branches of the roster get different keys under one version.
    ChangeRole,
    /// Replaces an acceptor, so the branches of the roster get different generations under one number.
    ChangeDraining,
}

/// One call on one peer.
struct Call {
    cluster: Arc<Cluster>,
    history: Arc<HistoryChecker>,
    services: Arc<Services>,
    timeout: Duration,
}

pub async fn run_clients(cluster: &Arc<Cluster>, history: &Arc<HistoryChecker>, has_many_restores: bool) {
    use Operation::*;
    let Cluster { world, plan, .. } = &**cluster;
    let mut mix = [[Save; 8], [Save; 8], [ReadLatest; 8], [ReadLocal; 8]].concat();
    mix.extend([ReadHistory; 6]);
    mix.extend([Move, Move, ChangeRole, ChangeDraining].into_iter().filter(|_| world.generate_bool(0.4)));
    // Checkpoints and restores make many branches. Two that differ in an acceptor can both keep a quorum, and then need an admin.
    let has_many_branches = plan.profile.collects_records || has_many_restores;
    mix.retain(|operation| !has_many_branches || !matches!(operation, ChangeDraining));
    let client_peers = [&cluster.client_peers[..], &list_home_peers(plan).repeat(2)].concat();
    while cluster.is_workload_running() {
        let operation = world.generate_choice(&mix);
        let peer = match operation {
            ChangeRole | ChangeDraining => ADMIN_PEER,
            _ => world.generate_choice(&client_peers),
        };
        if let Some(call) = Call::new(cluster, history, peer, plan.pace * world.generate_choice(&[2, 8, 16])) {
            call.services.environment.clone().spawn(call.run_operation(operation));
        }
        cluster.sleep_paces(0.5).await;
    }
    // No call lasts longer.
    world.sleep(plan.pace * 16).await;
}

/// Has each peer find the heads that it has dropped without a report in the history, before they can be collected.
pub async fn confirm_kept_heads(cluster: Arc<Cluster>, history: Arc<HistoryChecker>) {
    loop {
        cluster.world.sleep(CONFIRMATION_INTERVAL).await;
        let logs = history.history.lock().list_logs_with_dropped_heads();
        for (peer, file_key) in logs {
            if let Some(call) = Call::new(&cluster, &history, peer, DEFAULT_TIMEOUT) {
                call.services.environment.clone().spawn(async move { _ = call.read_history(file_key).await });
            }
        }
    }
}

impl Call {
    fn new(cluster: &Arc<Cluster>, history: &Arc<HistoryChecker>, peer: PeerId, timeout: Duration) -> Option<Self> {
        Some(Self {
            cluster: cluster.clone(),
            history: history.clone(),
            services: cluster.get_services(peer)?,
            timeout,
        })
    }

    async fn run_operation(self, operation: Operation) {
        let Cluster { world, plan, .. } = &*self.cluster;
        let paths = world.generate_sample(&list_file_paths(&self.cluster), 2);
        let [path, other_path] = [0, 1].map(|index| paths[index].clone());
        let (membership, last_server) = (&self.services.membership, PeerId(plan.topology.server_count - 1));
        let policy = ReadPolicy::new(Consistency::Local, self.timeout);
        match operation {
            Operation::Save => _ = self.save_file(&path).await,
            Operation::ReadLatest => {
                if let Some(file_key) = self.select_file_key() {
                    self.read_latest(file_key).await;
                }
            }
            Operation::ReadHistory => {
                if let Some(file_key) = self.select_file_key() {
                    _ = self.read_history(file_key).await;
                }
            }
            Operation::ReadLocal => _ = self.services.namespace.find_version(&path, None, policy).await,
            Operation::Move => {
                let namespace = &self.services.namespace;
                let read_etag = async |path| Some(namespace.find_version(path, None, policy).await.ok()?.1.etag);
                let (from_etag, to_etag) = (read_etag(&path).await, read_etag(&other_path).await);
                let request = MoveRequest { from: path, to: other_path, from_etag, to_etag, ..MoveRequest::default() };
                _ = namespace.move_entry(request, WriteOptions { timeout: self.timeout, ..Default::default() }).await;
            }
            Operation::ChangeRole => {
                let (member, role) =
                    (plan.topology.get_member_name(PeerId(1)), world.generate_choice(&[Role::Reader, Role::Writer]));
                _ = membership.set_role(&member, role, self.timeout).await;
            }
            Operation::ChangeDraining if plan.topology.server_count > 5 => {
                _ = membership.set_draining(&get_peer_name(last_server), world.generate_bool(0.6), self.timeout).await;
            }
            Operation::ChangeDraining => {}
        }
    }

    fn select_file_key(&self) -> Option<FileKey> {
        let file_keys = Vec::from_iter(self.history.history.lock().list_file_keys());
        self.cluster.world.generate_sample(&file_keys, 1).pop()
    }

    /// Returns the number of restores so far, unless the acceptors of the roster are still returning from one.
    ///
    /// Until then, a shard whose acceptors were not restored can go on saving on a roster branch that is about to lose.
    /// So can a home that is cut off, and was restored to a time before its acceptors changed.
    fn count_finished_restores(&self) -> Option<u32> {
        let roster = self.services.roster.get_roster();
        let is_caught_up = |server| {
            self.cluster
                .get_services(server)
                .is_some_and(|peer| !peer.consensus.recovery.is_catching_up(ShardId::ROSTER))
        };
        let set = roster.roster_shard.get_acceptor_set();
        let is_finished =
            set.acceptors.len() == self.cluster.plan.topology.server_count as usize || set.has_quorum(is_caught_up);
        let list_home_acceptors = |roster: &Roster| {
            let sets = roster.shards[roster.count_hash_shards()..].iter().flat_map(|shard| shard.get_active_sets());
            BTreeSet::from_iter(sets.flat_map(|set| &set.acceptors).copied())
        };
        let knows_home = list_home_acceptors(&roster) == list_home_acceptors(&self.cluster.find_newest_roster());
        (is_finished && knows_home).then(|| self.history.history.lock().restore_count)
    }

    /// Appends nothing to `path`, so no restore loses content.
    async fn save_file(&self, path: &DrivePath) -> Result<(), String> {
        let (peer, key) =
            (self.services.environment.peer_id, self.cluster.world.generate_range(0..u64::MAX).to_string());
        let member = self.services.roster.get_roster().get_peer(peer).map(|peer| peer.member);
        let request_id = RequestId(truncate_hash(hash_value("request id", &(member, &key))));
        let options = WriteOptions { idempotency_key: Some(key), timeout: self.timeout, ..WriteOptions::default() };
        let restore_count = self.count_finished_restores();
        let result = self.services.saver.save_file(path, WriteMode::Append, Bytes::new().into(), options).await;
        tracing::info!(%peer, %path, result = ?result.as_ref().map(|info| info.version), "save");
        result.map_err(|error| format!("peer {peer} cannot save {path}: {error}"))?;
        self.cluster.checker.add_count("saved writes", 1);
        if restore_count == Some(self.history.history.lock().restore_count) {
            self.cluster.checker.add_count("saves after a restore", u64::from(restore_count > Some(0)));
            self.history.check(|history| history.add_save(request_id));
        }
        Ok(())
    }

    async fn read_latest(&self, file_key: FileKey) -> Option<Position> {
        let (restore_count, saved) = {
            let history = self.history.history.lock();
            (history.restore_count, history.get_saved_record(file_key))
        };
        let state = self.services.consensus.reader.read_latest(LogId::File(file_key), self.timeout).await.ok()?;
        let head = get_position(state.head.as_deref());
        if restore_count == self.history.history.lock().restore_count {
            self.history.check(|history| history.check_latest_head(file_key, saved, head));
        }
        Some(head)
    }

    /// Compares the versions of `file_key` up to this peer's head with those that other peers have read in its epoch.
    async fn read_history(&self, file_key: FileKey) -> Result<(), String> {
        let (peer, heads) = (self.services.environment.peer_id, &self.services.heads);
        let shard = self.services.roster.get_roster().get_directory_shard(file_key.directory);
        let get_epoch = || heads.get_history_epoch(shard).filter(|_| heads.is_verified(shard));
        let epoch = get_epoch().ok_or_else(|| format!("peer {peer} has not verified shard {shard}"))?;
        let last_version = heads.get_head(LogId::File(file_key)).map_or(0, |head| head.get_version());
        let entries = self.services.consensus.reader.read_versions(file_key, 1..=last_version, self.timeout).await;
        let entries =
            entries.map_err(|error| format!("peer {peer} cannot read the history of {file_key:?}: {error}"))?;
        if get_epoch() == Some(epoch) {
            self.cluster.checker.add_count("histories read", 1);
            self.history.check(|history| history.add_read_versions(peer, (epoch, file_key), entries));
        }
        Ok(())
    }
}

/// Runs `operation` as a task of `peer`.
async fn run_call<T: Send + 'static, F: Future<Output = Result<T, String>> + Send + 'static>(
    cluster: &Arc<Cluster>,
    history: &Arc<HistoryChecker>,
    peer: PeerId,
    operation: impl FnOnce(Call) -> F,
) -> Result<T, String> {
    let call = Call::new(cluster, history, peer, DEFAULT_TIMEOUT).ok_or_else(|| format!("peer {peer} is down"))?;
    cluster.world.spawn_on(peer, operation(call)).await.map_err(|_| format!("peer {peer} has restarted"))?
}

/// Returns whether `entry` is the version with its number in the history of `file_key`, or `None` if that is collected.
async fn has_version(cluster: &Cluster, file_key: FileKey, entry: Option<&Entry>) -> Option<bool> {
    let version = entry.map_or(0, |entry| entry.version);
    let read = async move |services: Arc<Services>| {
        services.consensus.reader.read_past_entries(file_key, version..=version, DEFAULT_TIMEOUT).await
    };
    let Some(Ok(history)) = cluster.run_on_peer(ADMIN_PEER, read).await else { return Some(entry.is_none()) };
    let is_collected = cluster.plan.profile.collects_records && history.collected_version > 0;
    (!is_collected).then(|| history.entries.first() == entry)
}

/// Checks that all peers reach one roster and the same versions, that those have every save, and that saves go on.
pub async fn verify_convergence(cluster: &Arc<Cluster>, history: &Arc<HistoryChecker>) -> CheckResult {
    let peers = Vec::from_iter((0..cluster.plan.topology.get_joining_peer().0).map(PeerId));
    wait_until(cluster, async || check_rosters(cluster, &peers)).await?;
    let file_keys = history.history.lock().list_file_keys();
    for &file_key in &file_keys {
        for &peer in &peers {
            let compare_reads = async move |call: Call| {
                call.compare_reads(file_key).await?;
                call.read_history(file_key).await
            };
            wait_until(cluster, async || run_call(cluster, history, peer, compare_reads).await).await?;
        }
    }
    let Some(services) = cluster.get_services(ADMIN_PEER) else { return Ok(()) };
    for file_key in file_keys {
        let head = services.heads.get_head(LogId::File(file_key));
        let head = get_position(head.as_deref());
        let dropped = history.history.lock().list_dropped_records(file_key, head);
        for (peer, record) in dropped {
            // The history keeps a record whose successors up to the head are lost, so it need not be an ancestor.
            ensure!(
                has_version(cluster, file_key, record.entry.as_ref()).await == Some(true),
                UndoneHeadsAreHandedOver,
                "peer {peer} has dropped slot {} of {file_key:?} silently",
                record.slot
            );
        }
        let stored_saves = history.history.lock().list_stored_ancestors(file_key, head);
        for record in stored_saves {
            ensure!(
                has_version(cluster, file_key, record.list_new_entries().pop()).await != Some(false),
                BackupsKeepSaves,
                "the history omits the save in slot {} of {file_key:?}",
                record.slot
            );
        }
    }
    for path in list_file_paths(cluster) {
        let peer = cluster.world.generate_choice(&[ADMIN_PEER, PeerId(cluster.plan.topology.server_count)]);
        let save_file = || {
            let path = path.clone();
            async move |call: Call| call.save_file(&path).await
        };
        wait_until(cluster, async || run_call(cluster, history, peer, save_file()).await).await?;
    }
    Ok(())
}

impl Call {
    /// Fails unless a `local` read returns the version that a quorum shows.
    async fn compare_reads(&self, file_key: FileKey) -> Result<(), String> {
        let (peer, reader) = (self.services.environment.peer_id, &self.services.metadata_reader);
        let read_entry = async |consistency| {
            let entry = reader.get_entry(file_key, ReadPolicy::new(consistency, self.timeout)).await;
            entry.map_err(|error| format!("peer {peer} cannot read {file_key:?} as {consistency:?}: {error}"))
        };
        let local_entry = read_entry(Consistency::Local).await?;
        self.read_latest(file_key).await.ok_or_else(|| format!("peer {peer} cannot read the head of {file_key:?}"))?;
        let admin = self.cluster.get_services(ADMIN_PEER).ok_or("the admin is down")?;
        let [own_head, admin_head] = [&self.services, &admin]
            .map(|services| get_position(services.heads.get_head(LogId::File(file_key)).as_deref()));
        let is_equal = own_head == admin_head && local_entry == read_entry(Consistency::Latest).await?;
        is_equal
            .then_some(())
            .ok_or_else(|| format!("peer {peer} has {own_head:?} of {file_key:?}, not {admin_head:?}"))
    }
}

fn check_rosters(cluster: &Cluster, peers: &[PeerId]) -> Result<(), String> {
    let get_services = |peer| cluster.get_services(peer).ok_or_else(|| format!("peer {peer} is down"));
    let expected_head = get_services(ADMIN_PEER)?.roster.get_head();
    peers.iter().try_for_each(|&peer| {
        let services = get_services(peer)?;
        let (head, roster) = (services.roster.get_head(), services.roster.get_roster());
        let mut shards = services.consensus.recovery.list_catching_up_shards();
        shards
            .extend(roster.iterate_file_shards().map(|(shard, _)| shard).filter(|&id| !services.heads.is_verified(id)));
        if head.signed.signature != expected_head.signed.signature {
            return Err(format!("roster {} of peer {peer} is not the admin's {}", head.slot, expected_head.slot));
        }
        shards.is_empty().then_some(()).ok_or_else(|| format!("peer {peer} is catching up on {shards:?}"))
    })
}
