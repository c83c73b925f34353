//! Gives the servers the content of versions that have outlasted a restore without it.
//!
//! A server that was not restored hands its records back, but need not be a holder. So in each new epoch, a peer checks
//! that the holders still have the versions which it has read, saved or pinned. A version that the history lacks, and whose
//! successors have no content, becomes a conflict copy.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use meshdrive_core::backoff::Backoff;
use meshdrive_core::content::StripeSet;
use meshdrive_core::entry::Entry;
use meshdrive_core::environment::{Senders, Table};
use meshdrive_core::epoch::EpochId;
use meshdrive_core::ids::{FileKey, PeerId, ShardId};
use meshdrive_core::interface::DriveResult;
use meshdrive_core::record::{LogId, Record};

use super::{Resaver, STEP_TIMEOUT};

/// Maps a big-endian shard ID to the last epoch in which this peer has checked it.
const CHECKED_EPOCHS: Table = Table(121);
const PAGE_LENGTH: usize = 256;
const PAGE_PAUSE: Duration = Duration::from_millis(1);
/// The first delay lets the restarted servers connect to each other.
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_secs(3), Duration::from_secs(600));
/// The most later versions that are searched for one with content.
const MAX_SUCCESSOR_COUNT: u64 = 64;

impl Resaver {
    pub(super) async fn check_holders_continuously(self: Arc<Self>) {
        let (database, mut backoff) = (&self.environment.database, RETRY_BACKOFF);
        let mut unchecked_entries = BTreeMap::<ShardId, Vec<(FileKey, Entry)>>::new();
        loop {
            let roster = self.roster.get_roster();
            let epochs = roster.iterate_file_shards().map(|(shard, _)| (shard, roster.epochs.get_newest_id(shard)));
            let shards = Vec::from_iter(epochs.filter(|&(shard, epoch)| {
                epoch != EpochId::INITIAL && database.get_value(CHECKED_EPOCHS, &shard.0.to_be_bytes()) != Some(epoch)
            }));
            if shards.is_empty() || !Senders::Writers.contains(&roster, self.environment.peer_id) {
                backoff = RETRY_BACKOFF;
                self.roster.wait_for_version(roster.version + 1).await;
                continue;
            }
            // During the delay, a read or a pin may move on to a version of the new epoch.
            for &(shard, _) in &shards {
                self.add_cached_entries(shard, unchecked_entries.entry(shard).or_default()).await;
            }
            self.environment.sleep(backoff.take_delay()).await;
            for (shard, epoch) in shards {
                if self.heads.get_history_epoch(shard) == Some(epoch) {
                    let mut entries = unchecked_entries.remove(&shard).unwrap_or_default();
                    self.add_cached_entries(shard, &mut entries).await;
                    match self.check_entries(&entries).await {
                        failed if failed.is_empty() => {
                            database.put_value(CHECKED_EPOCHS, shard.0.to_be_bytes(), &epoch)
                        }
                        failed => _ = unchecked_entries.insert(shard, failed),
                    }
                }
            }
        }
    }

    /// Adds the versions of `shard` that this peer can read, and of which it is no holder, to `entries`.
    async fn add_cached_entries(&self, shard: ShardId, entries: &mut Vec<(FileKey, Entry)>) {
        let get_root = |entry: &Entry| entry.content.as_ref().map(|content| content.root);
        let mut page = self.heads.list_shard(shard, None, PAGE_LENGTH);
        while let Some(last_log) = page.last().map(|head| head.log) {
            entries.extend(page.iter().flat_map(|head| self.list_readable_entries(head)).filter(
                |(file_key, entry)| {
                    get_root(entry).is_some_and(|root| {
                        self.store.contains(root.id) && self.block_service.get_reference(*file_key, root).is_none()
                    })
                },
            ));
            self.environment.sleep(PAGE_PAUSE).await;
            page = self.heads.list_shard(shard, Some(last_log), PAGE_LENGTH);
        }
        let get_key =
            |(file_key, entry): &(FileKey, Entry)| (*file_key, entry.version, get_root(entry).map(|root| root.id));
        entries.sort_by_key(get_key);
        entries.dedup_by_key(|item| get_key(item));
    }

    /// Makes the drive keep each of `entries`. Returns those for which that has failed.
    async fn check_entries(&self, entries: &[(FileKey, Entry)]) -> Vec<(FileKey, Entry)> {
        let mut failed_entries = Vec::new();
        for page in entries.chunks(PAGE_LENGTH) {
            let unconfirmed_entries = self.list_unconfirmed(page.to_vec()).await;
            for item @ (file_key, entry) in page {
                let head = self.heads.get_head(LogId::File(*file_key));
                let is_superseded =
                    head.is_some_and(|head| head.entry.iter().any(|newest| newest.version > entry.version));
                let is_unconfirmed = unconfirmed_entries.contains(item);
                let result = async {
                    if is_superseded || is_unconfirmed {
                        self.copy_last_readable_version(*file_key, entry).await?;
                    }
                    if is_unconfirmed { self.restore_content(*file_key, entry.clone()).await } else { Ok(()) }
                };
                if let Err(error) = result.await {
                    tracing::debug!(%file_key, %error, "cannot give the servers the content of a file");
                    failed_entries.push(item.clone());
                }
            }
        }
        failed_entries
    }

    /// Saves `entry` as a conflict copy if the history lacks its record, and has descendants from before this epoch but
    /// the content of none. It never replaces them, since another peer may yet return with that content.
    pub(super) async fn copy_last_readable_version(&self, file_key: FileKey, entry: &Entry) -> DriveResult<()> {
        let Ok(original) = self.open_original(file_key, entry) else { return Ok(()) };
        let (reference, roster) = (original.version.get_reference(), self.roster.get_roster());
        let epoch = roster.epochs.get_newest_id(roster.get_directory_shard(file_key.directory));
        let newest = self.namespace.read_newest_version(file_key, STEP_TIMEOUT).await?;
        let Some(newest) = newest.filter(|newest| newest.entry.version > entry.version) else { return Ok(()) };
        let numbers = entry.version..=(newest.entry.version - 1).min(entry.version + MAX_SUCCESSOR_COUNT);
        let mut versions = self.namespace.read_past_versions(file_key, numbers, STEP_TIMEOUT).await?;
        versions.push(newest);
        versions.retain(|version| version.includes(reference) && version.get_etag().get_epoch() != epoch);
        if versions.is_empty() || versions.iter().any(|version| version.get_etag() == reference.etag) {
            return Ok(());
        }
        for version in versions.into_iter().rev() {
            if self.is_on_servers(file_key, version.entry).await {
                return Ok(());
            }
        }
        self.membership.refresh_undone_changes(STEP_TIMEOUT).await?;
        self.check_verified(file_key.directory)?;
        self.check_preconditions(&[])?;
        if self.is_purged(file_key, entry) || !self.is_stored(entry).await {
            return Ok(());
        }
        self.save_copy(original).await
    }

    /// Returns whether `entry` has no content, or its present holders confirm every stripe.
    async fn is_on_servers(&self, file_key: FileKey, mut entry: Entry) -> bool {
        let Some(content) = &entry.content else { return true };
        entry.content = Some(self.block_service.locate_content(file_key, content, STEP_TIMEOUT).await);
        self.list_unconfirmed(vec![(file_key, entry)]).await.is_empty()
    }

    /// Returns the versions of the log of `head` that reads on this peer may get, now or once its intent is settled.
    fn list_readable_entries(&self, head: &Record) -> Vec<(FileKey, Entry)> {
        let Some(file_key) = head.get_file_key() else { return Vec::new() };
        let mut entries = self.metadata_reader.list_held_entries(file_key);
        entries.extend(head.entry.iter().chain(head.get_intent().map(|intent| &intent.entry)).cloned());
        entries.sort_by_key(|entry| entry.version);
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

    /// Has servers store the tree of `entry`, unless repair has moved it to others or this peer lacks a part.
    async fn restore_content(&self, file_key: FileKey, mut entry: Entry) -> DriveResult<()> {
        let Some(content) = entry.content.as_ref().filter(|_| !self.is_purged(file_key, &entry)) else { return Ok(()) };
        if !self.is_stored(&entry).await {
            return Ok(());
        }
        entry.content = Some(self.block_service.locate_content(file_key, content, STEP_TIMEOUT).await);
        for (file_key, entry) in self.list_unconfirmed(vec![(file_key, entry)]).await {
            self.namespace.replicate_version(&self.namespace.open_version(file_key, entry)?, STEP_TIMEOUT).await?;
        }
        Ok(())
    }
}
