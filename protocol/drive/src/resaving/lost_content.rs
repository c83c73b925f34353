//! Keeps the versions that this peer has read, saved or pinned, when the servers may have lost their content.
//!
//! A server that was not restored hands its records back, but need not be a holder. So in each new epoch, a peer has the
//! holders confirm those versions. It also checks one whenever a head arrives that does not supersede it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use meshdrive_core::backoff::Backoff;
use meshdrive_core::content::StripeSet;
use meshdrive_core::entry::Entry;
use meshdrive_core::environment::{Senders, Table, WriteBatch};
use meshdrive_core::epoch::EpochId;
use meshdrive_core::ids::{FileKey, PeerId, ShardId};
use meshdrive_core::interface::{DriveResult, VersionStatus};
use meshdrive_core::record::{LogId, Record};
use meshdrive_core::roster::PeerKind;
use meshdrive_metadata::namespace::FileVersion;

use super::{Resaver, STEP_TIMEOUT};
use crate::undone_saves::UndoneSave;

/// Maps a big-endian shard ID to the last epoch in which this peer has checked it.
const CHECKED_EPOCHS: Table = Table(121);
const PAGE_LENGTH: usize = 256;
const PAGE_PAUSE: Duration = Duration::from_millis(1);
/// The first delay lets the restarted servers connect to each other.
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_secs(3), Duration::from_secs(600));

/// Iterates over the entry of `head` and that of its intent.
fn iterate_entries(head: &Record) -> impl Iterator<Item = &Entry> {
    head.entry.iter().chain(head.get_intent().map(|intent| &intent.entry))
}

impl Resaver {
    /// Adds a row to `batch`, which stores `head`, for each held version that `head` is the first not to supersede. So the
    /// row precedes every read and every update of a pin that could drop the version.
    pub(super) fn keep_held_versions(&self, previous_head: &Record, head: &Record, batch: &mut WriteBatch) {
        let Some(file_key) = head.get_file_key().filter(|file_key| !file_key.is_internal()) else { return };
        let (roster, peer_id) = (self.roster.get_roster(), self.environment.peer_id);
        // A peer without access can neither tell whether a version is superseded, nor save it again.
        if roster.is_hidden(peer_id, file_key.directory) {
            return;
        }
        // A server gets every head of the drive, and its cache serves other peers.
        let entries = match roster.get_peer(peer_id).is_some_and(|peer| peer.kind == PeerKind::Server) {
            true => Vec::from_iter(self.metadata_reader.get_pinned_entry(file_key)),
            false => self.metadata_reader.list_held_entries(file_key),
        };
        for entry in entries.into_iter().filter(|entry| entry.version > head.get_expired_version()) {
            // Without the key of a later version, the result is unknown.
            let is_superseded_by = |head: &Record| {
                let later = iterate_entries(head).filter(|later| later.version > entry.version).last();
                let Some(later) = later else { return Some(true) };
                Some(
                    self.namespace
                        .open_version(file_key, later.clone())
                        .ok()?
                        .manifest
                        .lineage
                        .has_read_from(entry.version),
                )
            };
            if let Some(content) = &entry.content
                && is_superseded_by(head) != Some(true)
                && is_superseded_by(previous_head) != Some(false)
                && self.store.contains(content.root.id)
            {
                UndoneSave::from_unconfirmed(file_key, entry, self.environment.runtime.get_wall_time_ns())
                    .add_to(batch);
                self.pending_logs.lock().insert(file_key);
            }
        }
    }

    pub(super) async fn check_holders_continuously(self: Arc<Self>) {
        let (database, mut backoff) = (&self.environment.database, RETRY_BACKOFF);
        loop {
            let roster = self.roster.get_roster();
            let epochs = roster.iterate_file_shards().map(|(shard, _)| (shard, roster.epochs.get_newest_id(shard)));
            let shards = Vec::from_iter(epochs.filter(|&(shard, epoch)| {
                epoch != EpochId::INITIAL && database.get_value(CHECKED_EPOCHS, &shard.0.to_be_bytes()) != Some(epoch)
            }));
            if shards.is_empty() || !Senders::Writers.contains(&roster, self.environment.peer_id) {
                backoff = RETRY_BACKOFF;
                self.roster.wait_for_change(&roster).await;
                continue;
            }
            self.environment.sleep(backoff.take_delay()).await;
            for (shard, epoch) in shards {
                if self.heads.get_history_epoch(shard) == Some(epoch) && self.check_shard(shard).await {
                    database.put_value(CHECKED_EPOCHS, shard.0.to_be_bytes(), &epoch);
                }
            }
        }
    }

    /// Checks the versions of `shard` that this peer can read, and of which it is no holder. Returns whether all are kept.
    async fn check_shard(&self, shard: ShardId) -> bool {
        let is_cached = |(file_key, entry): &(FileKey, Entry)| {
            entry.content.as_ref().is_some_and(|content| {
                self.store.contains(content.root.id)
                    && self.block_service.get_reference(*file_key, content.root).is_none()
            })
        };
        let (mut page, mut is_complete) = (self.heads.list_shard(shard, None, PAGE_LENGTH), true);
        while let Some(last_log) = page.last().map(|head| head.log) {
            let entries =
                Vec::from_iter(page.iter().flat_map(|head| self.list_readable_entries(head)).filter(is_cached));
            let unconfirmed_entries = self.list_unconfirmed(entries.clone()).await;
            for item @ (file_key, entry) in &entries {
                // The history may lack the record of a superseded version whose holders still have it.
                let head = self.heads.get_head(LogId::File(*file_key));
                if (head.is_some_and(|head| head.get_version() > entry.version) || unconfirmed_entries.contains(item))
                    && let Err(error) = self.keep_version(*file_key, entry).await
                {
                    tracing::debug!(%file_key, %error, "cannot give the servers the content of a file");
                    is_complete = false;
                }
            }
            self.environment.sleep(PAGE_PAUSE).await;
            page = self.heads.list_shard(shard, Some(last_log), PAGE_LENGTH);
        }
        is_complete
    }

    /// Makes the drive serve `entry`, or else adds the row that saves it again.
    async fn keep_version(&self, file_key: FileKey, entry: &Entry) -> DriveResult<()> {
        let Ok(original) = self.open_original(file_key, entry) else { return Ok(()) };
        // The intent of an aborted transaction was never a version.
        let is_decided =
            self.heads.get_head(LogId::File(file_key)).is_some_and(|head| head.get_version() >= entry.version);
        if !self.is_stored(entry).await {
            return Ok(());
        } else if !is_decided {
            return self.restore_content(&original.version).await;
        }
        if self.restore_version(&original.version).await? == VersionStatus::Undone {
            let mut batch = WriteBatch::default();
            UndoneSave::from_unconfirmed(file_key, entry.clone(), self.environment.runtime.get_wall_time_ns())
                .add_to(&mut batch);
            self.environment.database.write(batch);
            self.new_rows.notify_one();
        }
        Ok(())
    }

    /// Uploads the content of `version` if the drive's records include it, and then returns its status.
    pub(super) async fn restore_version(&self, version: &FileVersion) -> DriveResult<VersionStatus> {
        if self.find_undone_volume(version.file_key, &version.entry).is_some() {
            return Ok(VersionStatus::Undone);
        }
        let status = self.namespace.read_status(version.get_reference(), STEP_TIMEOUT).await?;
        if status == VersionStatus::Saved {
            self.restore_content(version).await?;
        }
        self.verify_status(version.get_reference(), status, STEP_TIMEOUT).await
    }

    /// Returns the versions of the log of `head` that reads on this peer may get, now or once its intent is settled.
    fn list_readable_entries(&self, head: &Record) -> Vec<(FileKey, Entry)> {
        let is_readable = |log: &FileKey| !self.roster.get_roster().is_hidden(self.environment.peer_id, log.directory);
        let Some(file_key) = head.get_file_key().filter(is_readable) else { return Vec::new() };
        let mut entries = self.metadata_reader.list_held_entries(file_key);
        entries.extend(iterate_entries(head).cloned());
        entries.sort_by_cached_key(|entry| entry.version);
        entries.dedup_by_key(|entry| entry.version);
        entries.retain(|entry| entry.version > head.get_expired_version());
        entries.into_iter().map(|entry| (file_key, entry)).collect()
    }

    /// Returns those of `entries` of which the named holders do not confirm every stripe. It asks one after another.
    async fn list_unconfirmed(&self, entries: Vec<(FileKey, Entry)>) -> Vec<(FileKey, Entry)> {
        let mut stripes = vec![0; entries.len()];
        for rank in 0.. {
            let mut requests = BTreeMap::<PeerId, Vec<_>>::new();
            for (index, (file_key, entry)) in entries.iter().enumerate() {
                let content = entry.content.as_ref().filter(|_| stripes[index] != StripeSet::ALL.0);
                if let Some((content, holder)) = content.and_then(|content| Some((content, content.holders.get(rank)?)))
                {
                    requests.entry(holder.peer).or_default().push((index, (*file_key, content.root)));
                }
            }
            if requests.is_empty() {
                break;
            }
            let replies = requests.into_iter().filter(|&(server, _)| self.liveness.is_live(server)).map(
                async |(server, items)| {
                    let (indexes, trees): (Vec<_>, Vec<_>) = items.into_iter().unzip();
                    indexes
                        .into_iter()
                        .zip(self.block_service.confirm_references(server, &trees).await.unwrap_or_default())
                },
            );
            join_all(replies)
                .await
                .into_iter()
                .flatten()
                .for_each(|(index, holder)| stripes[index] |= holder.stripes.0);
        }
        entries
            .into_iter()
            .zip(stripes)
            .filter(|(_, stripes)| *stripes != StripeSet::ALL.0)
            .map(|(entry, _)| entry)
            .collect()
    }

    /// Has servers store the tree of `version`, unless they have it, it may be collected, or this peer lacks a part.
    async fn restore_content(&self, version: &FileVersion) -> DriveResult<()> {
        let FileVersion { file_key, entry, .. } = version;
        let Some(content) = entry.content.as_ref().filter(|_| !self.is_collectable(version)) else { return Ok(()) };
        if self.is_stored(entry).await && !self.block_service.is_served(*file_key, content, STEP_TIMEOUT).await {
            self.namespace.replicate_version(version, STEP_TIMEOUT).await?;
        }
        Ok(())
    }
}
