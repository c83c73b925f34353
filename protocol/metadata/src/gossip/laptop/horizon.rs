//! After a checkpoint, confirms every stored head at a server that has synced since.

use std::sync::atomic::Ordering;
use std::time::Duration;

use meshdrive_core::backoff::Backoff;
use meshdrive_core::ids::{DirectoryId, FileKey, RosterVersion};
use meshdrive_core::record::LogId;
use meshdrive_core::volumes::Scope;

use super::LaptopSource;
use crate::gossip::messages::MAX_LOOKUP_LENGTH;

/// The pauses while no server has synced.
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(10));
/// Longest wait for one page.
const PAGE_TIMEOUT: Duration = Duration::from_secs(60);

impl LaptopSource {
    /// Brings every stored head, and every stored absence, of `scope` up to a quorum sync that began after `checkpoint`.
    pub(super) async fn confirm_since(&self, scope: Scope, checkpoint: RosterVersion) {
        let (filter, mut after) = ((&*self.context.roster.get_roster(), scope), None);
        while let Some(directory) = self.marks.list_directories(filter, after, 1).pop() {
            self.confirm_pages(directory, checkpoint).await;
            after = Some(directory);
        }
        // A head has no mark if a transaction or a commit has brought it, and a mark has no head if the file is absent.
        let mut file_keys = self.marks.list_files(filter, None, MAX_LOOKUP_LENGTH);
        while let Some(&last_key) = file_keys.last() {
            file_keys.retain(|&file_key| self.context.heads.get_slot(LogId::File(file_key)) == 0);
            self.confirm_files(&file_keys, checkpoint).await;
            file_keys = self.marks.list_files(filter, Some(last_key), MAX_LOOKUP_LENGTH);
        }
        let mut file_keys = Vec::new();
        for shard in self.context.list_scope_shards(scope) {
            let mut heads = self.context.heads.list_shard(shard, None, MAX_LOOKUP_LENGTH);
            while let Some(last_log) = heads.last().map(|head| head.log) {
                file_keys.extend(heads.iter().filter_map(|head| head.get_file_key()));
                if let Some(start) = file_keys.len().checked_sub(MAX_LOOKUP_LENGTH) {
                    self.confirm_files(&file_keys.split_off(start), checkpoint).await;
                }
                heads = self.context.heads.list_shard(shard, Some(last_log), MAX_LOOKUP_LENGTH);
            }
        }
        self.confirm_files(&file_keys, checkpoint).await;
    }

    async fn confirm_pages(&self, directory: DirectoryId, checkpoint: RosterVersion) {
        let (mut after, mut backoff) = (None, RETRY_BACKOFF);
        loop {
            let length = self.page_length.load(Ordering::Relaxed);
            let query = self.lookups.build_page_query(directory, after, length);
            match self.lookups.confirm_page(query, checkpoint, PAGE_TIMEOUT).await {
                Some(None) => return,
                Some(end) => (after, backoff) = (end, RETRY_BACKOFF),
                None => self.context.environment.sleep(backoff.take_delay()).await,
            }
        }
    }

    async fn confirm_files(&self, file_keys: &[FileKey], checkpoint: RosterVersion) {
        let mut backoff = RETRY_BACKOFF;
        while !file_keys.is_empty() && !self.lookups.confirm_files(file_keys, checkpoint, PAGE_TIMEOUT).await {
            self.context.environment.sleep(backoff.take_delay()).await;
        }
    }
}
