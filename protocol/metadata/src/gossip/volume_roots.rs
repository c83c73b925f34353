//! Keeps the root entry of a home readable at its site, whatever the state of the hash shard that has decided it.
//!
//! A peer takes no head of a shard whose epoch it has not entered, and a cut-off site can enter none. So a peer without the head
//! keeps a *copy* of the record outside the head store, where no epoch, vote or history sees it. Only path resolution reads it.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::entry::Entry;
use meshdrive_core::environment::{Method, Request, Table, WriteBatch};
use meshdrive_core::ids::{DirectoryId, FileKey, PeerId};
use meshdrive_core::liveness::Liveness;
use meshdrive_core::record::LogId;
use meshdrive_core::roster::RosterPosition;
use meshdrive_core::volumes::{Scope, Volume};
use serde::{Deserialize, Serialize};

use crate::gossip::context::Context;
use crate::gossip::hedging::HedgeTiming;
use crate::gossip::scopes::has_quorum;
use crate::gossip::{MetadataReader, ReadError};

/// Maps the log of a volume's name to the copy of a record with its root entry.
const ROOT_COPIES: Table = Table(192);
/// A root entry on this many disks of a site survives the loss of one.
const MIN_KEEPER_COUNT: usize = 2;
/// The longest wait of a read for a copy, or for the check of one.
const COPY_TIMEOUT: Duration = Duration::from_secs(2);
/// The time after which another server of the site is asked for a copy.
const COPY_SERVICE_TIME: Duration = Duration::from_millis(50);
/// The longest wait of a server for the roster that a request names.
const ROSTER_TIMEOUT: Duration = Duration::from_secs(10);

/// Asks for a record with the root entry in the given log.
#[derive(Serialize, Deserialize)]
struct FetchVolumeRoot(FileKey);

impl Request for FetchVolumeRoot {
    const METHOD: Method = Method::FETCH_VOLUME_ROOT;
    type Reply = Option<Arc<CertifiedRecord>>;
}

/// Has a server sync the roster at `position`, and the root entry in `record`.
#[derive(Serialize, Deserialize)]
struct StoreVolumeRoot {
    position: RosterPosition,
    record: Arc<CertifiedRecord>,
}

impl Request for StoreVolumeRoot {
    const METHOD: Method = Method::STORE_VOLUME_ROOT;
    type Reply = Result<(), String>;
}

fn has_root_entry(record: &CertifiedRecord, volume: &Volume) -> bool {
    let is_root_entry =
        |entry: &Entry| entry.is_volume_root() && entry.directory_id == Some(DirectoryId::for_volume_root(volume.id));
    record.log == LogId::File(volume.root) && record.entry.as_ref().is_some_and(is_root_entry)
}

impl Context {
    /// Returns this peer's record with the root entry of a volume in the log `file_key`. No version follows it.
    pub fn get_volume_root(&self, file_key: FileKey) -> Option<Arc<CertifiedRecord>> {
        let roster = self.roster.get_roster();
        let volume = roster.find_volume_by_root(file_key)?;
        let read_copy = || self.environment.database.get_value(ROOT_COPIES, &file_key.to_bytes());
        self.get_head_with_entry(file_key).or_else(read_copy).filter(|record| has_root_entry(record, volume))
    }

    /// Returns whether [`Self::get_volume_root`] has a result.
    pub fn has_volume_root(&self, file_key: FileKey) -> bool {
        self.get_volume_root(file_key).is_some()
    }

    /// Returns whether `file_key` has the root entry of a deleted volume, which no read shows.
    pub fn is_deleted_volume(&self, file_key: FileKey) -> bool {
        self.roster.get_roster().find_volume_by_root(file_key).is_some_and(|volume| volume.is_deleted)
            && self.has_volume_root(file_key)
    }

    fn get_head_with_entry(&self, file_key: FileKey) -> Option<Arc<CertifiedRecord>> {
        self.heads.get_head(LogId::File(file_key)).filter(|head| head.entry.is_some())
    }

    /// Verifies `record`, which `source` has sent, and stores it as the copy of its log.
    async fn store_root_copy(&self, record: &CertifiedRecord, source: PeerId) -> Result<(), String> {
        let roster = self.roster.get_roster();
        let volume = record.get_file_key().and_then(|file_key| roster.find_volume_by_root(file_key));
        let volume = volume.filter(|volume| has_root_entry(record, volume)).ok_or("the record has no root entry")?;
        self.heads.verify_record(record, source).await.map_err(|error| error.to_string())?;
        let mut batch = WriteBatch::default();
        batch.put(ROOT_COPIES, volume.root.to_bytes(), record);
        // A listing of the root directory reads only heads, and must not omit what a path has shown.
        self.raise_floor(volume.root, record.get_version(), &mut batch);
        self.environment.database.write(batch);
        Ok(())
    }

    /// Asks the other servers of this site for the root entry in the log `file_key`.
    async fn fetch_root_copy(&self, file_key: FileKey, timeout: Duration) {
        let topology = self.liveness.get_topology();
        let mut servers = topology.get_site_servers(topology.local_site).to_vec();
        servers.retain(|&server| server != self.environment.peer_id);
        servers.sort_by_cached_key(|&server| !self.liveness.is_live(server));
        let timing = HedgeTiming { service_time: COPY_SERVICE_TIME, timeout };
        let reply = self.hedger.call_any(servers, &FetchVolumeRoot(file_key), timing, Option::is_some).await;
        if let Some((server, Some(record))) = reply
            && let Err(error) = self.store_root_copy(&record, server).await
        {
            tracing::debug!(%server, %error, "cannot take the root entry of a home");
        }
    }

    async fn handle_store_root(self: Arc<Self>, sender: PeerId, request: StoreVolumeRoot) -> Result<(), String> {
        let StoreVolumeRoot { position, record } = request;
        self.roster.fetch_position(position, sender, ROSTER_TIMEOUT).await.map_err(|error| error.to_string())?;
        // The site's laptops get a head by an ordinary lookup.
        let is_current = self.heads.is_current(self.roster.get_roster().get_log_shard(record.log));
        if !is_current || self.heads.add_record(record.clone(), sender).await.is_err() {
            self.store_root_copy(&record, sender).await?;
        }
        self.environment.database.sync().await.map_err(|error| error.to_string())
    }

    pub(super) fn serve_volume_roots(self: &Arc<Self>) {
        self.environment.serve(self, Self::handle_store_root);
        self.environment
            .serve(self, |context, _, FetchVolumeRoot(file_key)| std::future::ready(context.get_volume_root(file_key)));
    }
}

impl MetadataReader {
    /// Returns whether `file_key` has the root entry of a volume. Any server's record of it serves, with or without a sync.
    pub(crate) async fn find_volume_root(&self, file_key: FileKey, timeout: Duration) -> bool {
        let (context, roster) = (&self.context, self.context.roster.get_roster());
        let Some(volume) = roster.find_volume_by_root(file_key) else { return false };
        if context.get_head_with_entry(file_key).is_none() {
            Box::pin(self.fetch_volume_root(volume, timeout)).await;
        }
        context.has_volume_root(file_key)
    }

    /// Gets the head of the root entry of `volume`, or else a copy.
    async fn fetch_volume_root(&self, volume: &Volume, timeout: Duration) {
        let (context, roster, file_key) = (&self.context, self.context.roster.get_roster(), volume.root);
        let shard = context.get_shard(file_key.directory);
        let is_verified = context.heads.is_verified(shard);
        let is_reachable = is_verified
            && self.has_caught_up(Scope::HashShards)
            && has_quorum(&roster, shard, |server| context.liveness.is_live(server));
        if context.has_volume_root(file_key) {
            if is_reachable {
                self.check_root_copy(file_key, timeout.min(COPY_TIMEOUT)).await;
            }
        } else {
            if is_verified {
                self.refresh_heads(&[file_key], timeout).await;
            }
            if volume.home.is_some() && !is_reachable && !context.has_volume_root(file_key) {
                context.fetch_root_copy(file_key, timeout.min(COPY_TIMEOUT)).await;
            }
        }
    }

    /// Replaces the copy of `file_key` by a quorum's head, which has no entry if a restore has undone it.
    async fn check_root_copy(&self, file_key: FileKey, timeout: Duration) {
        if self.context.consensus.reader.read_latest(LogId::File(file_key), timeout).await.is_ok() {
            self.context.environment.database.delete_value(ROOT_COPIES, file_key.to_bytes());
        }
    }

    /// Returns when the site of the home `volume` can resolve paths in it without its uplink, also after a power failure.
    ///
    /// It does nothing for a volume without a home or without a root entry.
    pub(crate) async fn send_volume_root(&self, volume: &Volume, timeout: Duration) -> Result<(), ReadError> {
        let Context { environment, liveness, roster, .. } = &*self.context;
        let Some(home) = volume.home else { return Ok(()) };
        self.find_volume_root(volume.root, timeout).await;
        let Some(record) = self.context.get_volume_root(volume.root) else { return Ok(()) };
        let request = StoreVolumeRoot { position: roster.get_roster().get_position(), record };
        let topology = liveness.get_topology();
        let servers = topology.get_site_servers(Some(home.site)).iter().filter(|&&server| liveness.is_live(server));
        let calls = servers.map(|&server| environment.call_while_live(&**liveness, server, &request, timeout));
        let keeper_count = join_all(calls).await.iter().filter(|reply| matches!(reply, Ok(Ok(())))).count();
        (keeper_count >= MIN_KEEPER_COUNT).then_some(()).ok_or_else(|| {
            ReadError::Unavailable(format!(
                "{keeper_count} servers at the home of volume {:?} have stored its directory, and {MIN_KEEPER_COUNT} \
                 must; repeat the command",
                volume.name
            ))
        })
    }
}
