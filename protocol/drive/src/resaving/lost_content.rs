//! Gives the servers the content of versions that have outlasted a restore without it.
//!
//! A server that was not restored hands its records back, but need not be a holder. So in each new epoch, a peer checks
//! that the holders still have the versions which it has read, saved or pinned.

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
use meshdrive_core::record::Record;

use super::{Resaver, STEP_TIMEOUT};

/// Maps a big-endian shard ID to the last epoch in which this peer has checked it.
const CHECKED_EPOCHS: Table = Table(121);
const PAGE_LENGTH: usize = 256;
const PAGE_PAUSE: Duration = Duration::from_millis(1);
/// The first delay lets the restarted servers connect to each other.
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_secs(3), Duration::from_secs(600));

impl Resaver {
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
                self.roster.wait_for_version(roster.version + 1).await;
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

    /// Returns whether the servers now have each version of `shard` that this peer can read.
    async fn check_shard(&self, shard: ShardId) -> bool {
        let (mut page, mut is_complete) = (self.heads.list_shard(shard, None, PAGE_LENGTH), true);
        while let Some(last_log) = page.last().map(|head| head.log) {
            let entries = page.iter().flat_map(|head| self.list_readable_entries(head));
            let cached_entries = Vec::from_iter(entries.filter(|(file_key, entry)| {
                entry.content.as_ref().is_some_and(|content| {
                    self.store.contains(content.root.id)
                        && self.block_service.get_reference(*file_key, content.root).is_none()
                })
            }));
            for (file_key, entry) in self.list_unconfirmed(cached_entries).await {
                if let Err(error) = self.restore_content(file_key, entry).await {
                    tracing::debug!(%file_key, %error, "cannot give the servers the content of a file");
                    is_complete = false;
                }
            }
            self.environment.sleep(PAGE_PAUSE).await;
            page = self.heads.list_shard(shard, Some(last_log), PAGE_LENGTH);
        }
        is_complete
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
