//! The services that every part of `gossip` uses.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use event_listener::Event;
use futures::FutureExt;
use futures::future::try_join_all;
use meshdrive_consensus::heads::{HeadError, HeadStore, Voucher};
use meshdrive_consensus::paxos::Consensus;
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::entry::{DEFAULT_DIRECTORY_MODE, Entry, Manifest};
use meshdrive_core::environment::{Environment, MonotonicTime, wait_until};
use meshdrive_core::ids::{DirectoryId, FileKey, PeerId, ShardId};
use meshdrive_core::liveness::Liveness;

use crate::gossip::hedging::Hedger;
use crate::gossip::horizon::Horizon;
use crate::gossip::metrics::Metrics;
use crate::gossip::policy::Read;
use crate::gossip::reported_usage::ReportedUsage;
use crate::gossip::{ReadError, ServerLiveness};

/// Records that one task verifies, which takes about 5 ms. Larger batches are verified in parallel.
const RECORDS_PER_TASK: usize = 32;

pub(crate) struct Context {
    pub environment: Environment,
    pub roster: Arc<meshdrive_roster::RosterStore>,
    pub heads: Arc<HeadStore>,
    pub consensus: Arc<Consensus>,
    pub liveness: Arc<ServerLiveness>,
    pub hedger: Hedger,
    pub horizon: Horizon,
    pub metrics: Metrics,
    pub reported_usage: ReportedUsage,
}

impl Context {
    pub fn get_shard(&self, directory: DirectoryId) -> ShardId {
        self.roster.get_roster().get_directory_shard(directory)
    }

    /// Returns `None` if this peer lacks the key of `entry`, or its manifest is damaged.
    pub fn open_manifest(&self, file_key: FileKey, entry: &Entry) -> Option<Manifest> {
        match self.roster.get_manifest_key(file_key.directory, entry.manifest.key_version) {
            Some(key) => entry.manifest.open(&key, (file_key, entry.version)).ok(),
            None => self.describe_volume_root(file_key, entry),
        }
    }

    /// Returns whether this peer has the key of `entry`, or needs none for it.
    pub fn has_manifest_key(&self, file_key: FileKey, entry: &Entry) -> bool {
        self.roster.get_manifest_key(file_key.directory, entry.manifest.key_version).is_some()
            || self.describe_volume_root(file_key, entry).is_some()
    }

    /// Returns the manifest that a guest, which has no drive key, shows for the root entry of a volume.
    pub fn describe_volume_root(&self, file_key: FileKey, entry: &Entry) -> Option<Manifest> {
        let roster = self.roster.get_roster();
        let volume = roster.find_volume_by_root(file_key).filter(|_| entry.is_volume_root())?;
        let manifest = Manifest { name: volume.name.clone(), mode: DEFAULT_DIRECTORY_MODE, ..Manifest::default() };
        roster.is_guest(roster.get_peer(self.environment.peer_id)?.member).then_some(manifest)
    }

    pub fn is_server(&self) -> bool {
        self.liveness.get_topology().is_server(self.environment.peer_id)
    }

    /// Returns whether any other peer that is a server seems live.
    pub fn has_live_server(&self) -> bool {
        self.liveness.get_topology().iterate_other_servers().any(|server| self.liveness.is_live(server))
    }

    pub fn list_shards(&self) -> Vec<ShardId> {
        self.roster.get_roster().iterate_file_shards().map(|(shard, _)| shard).collect()
    }

    /// Returns the live one of a site's `servers` that `file_key` selects. A suspect is the last choice.
    pub fn choose_server(&self, servers: &[PeerId], file_key: FileKey) -> Option<PeerId> {
        let (earlier, later) = servers.split_at(usize::from(file_key.name_hash.0[1]).checked_rem(servers.len())?);
        let mut live_servers = later.iter().chain(earlier).copied().filter(|&server| self.liveness.is_live(server));
        live_servers.clone().find(|&server| !self.liveness.is_suspect(server)).or_else(|| live_servers.next())
    }

    /// Returns the directories above `file_keys`, or `None` if the record of one has not arrived yet.
    ///
    /// A directory without a record counts as being in the log that `assumed_logs` has for it.
    pub fn collect_ancestors(
        &self,
        mut file_keys: Vec<FileKey>,
        assumed_logs: &BTreeMap<DirectoryId, FileKey>,
    ) -> Option<BTreeSet<DirectoryId>> {
        let mut ancestors = BTreeSet::from([DirectoryId::ROOT]);
        while let Some(FileKey { directory, .. }) = file_keys.pop() {
            if !directory.is_internal() && ancestors.insert(directory) {
                let logs = self.heads.find_directory_logs(directory);
                file_keys.extend(if logs.is_empty() { vec![*assumed_logs.get(&directory)?] } else { logs });
            }
        }
        Some(ancestors)
    }

    /// Waits until `condition` holds, testing it after each notification of `changes`. Returns `false` at `deadline`.
    pub async fn wait_for_condition(
        &self,
        changes: &Event,
        deadline: MonotonicTime,
        condition: impl Fn() -> bool,
    ) -> bool {
        let wait = wait_until(changes, || condition().then_some(()));
        let timeout = self.environment.get_remaining_time(deadline);
        condition() || self.environment.run_with_timeout(timeout, wait).await.is_ok()
    }

    /// Waits until the heads of `shard` are checked against its newest epoch. An `offline` read may return undone ones.
    pub async fn check_epoch(&self, shard: ShardId, read: Read) -> Result<(), ReadError> {
        if read.is_offline() || self.heads.is_verified(shard) {
            return Ok(());
        }
        if self.is_cut_off(shard) {
            return Err(ReadError::CatchingUp(self.describe_cut_off(shard)));
        }
        let (timeout, verification) =
            (self.environment.get_remaining_time(read.deadline), self.heads.wait_until_verified(shard));
        let result = self.environment.run_with_timeout(timeout, Box::pin(verification)).await;
        result.map_err(|_| ReadError::CatchingUp(HeadError::OtherEpoch(shard).to_string()))
    }

    /// Verifies and stores `records`, which came from `source`.
    pub async fn add_records(&self, records: &[Arc<CertifiedRecord>], source: PeerId) -> Result<(), HeadError> {
        self.add_vouched_records(records, source, None).await
    }

    /// Like [`Self::add_records`], but with the `voucher` of a server it also takes records of earlier epochs.
    pub async fn add_vouched_records(
        &self,
        records: &[Arc<CertifiedRecord>],
        source: PeerId,
        voucher: Option<&Voucher>,
    ) -> Result<(), HeadError> {
        if let Some(voucher) = voucher {
            self.heads.accept_voucher(voucher, source).await?;
        }
        let add_batch = |batch: &[Arc<CertifiedRecord>]| {
            let (heads, batch, voucher) = (self.heads.clone(), batch.to_vec(), voucher.cloned());
            async move {
                for record in batch {
                    heads.add_vouched_record(record, source, voucher.as_ref()).await?;
                }
                Ok(())
            }
        };
        let result = if records.len() <= RECORDS_PER_TASK {
            add_batch(records).await
        } else {
            let mut handles = Vec::new();
            for batch in records.chunks(RECORDS_PER_TASK) {
                let (task, handle) = add_batch(batch).remote_handle();
                self.environment.spawn(task);
                handles.push(handle);
            }
            try_join_all(handles).await.map(drop)
        };
        result.inspect_err(|error| match error {
            HeadError::OtherEpoch(_) => tracing::debug!(%source, %error, "ignored a received record"),
            _ => tracing::warn!(%source, %error, "cannot store a received record"),
        })
    }
}

/// Wakes the tasks that wait for a file. Files share signals, so a wake-up may be spurious.
pub(crate) struct FileSignals([Event; 256]);

impl FileSignals {
    pub fn new() -> Self {
        Self(std::array::from_fn(|_| Event::new()))
    }

    pub fn get_signal(&self, file_key: FileKey) -> &Event {
        &self.0[usize::from(file_key.name_hash.0[0])]
    }
}
