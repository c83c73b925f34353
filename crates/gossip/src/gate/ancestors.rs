//! The directories above the other parts of a transaction. Without them, a path to such a part would not exist.

use std::collections::BTreeSet;

use meshdrive_core::entry::EntryKind;
use meshdrive_core::ids::{DirectoryId, FileKey};
use meshdrive_core::record::LogId;

use super::transactions::Transactions;
use crate::context::Context;
use crate::policy::Read;

impl Transactions {
    /// Returns whether `directory` and each directory above it is known here, after fetching the missing ones.
    ///
    /// One that looks removed may have been created again. If `has_live_part`, that matters, and a quorum is asked.
    pub async fn fetch_ancestors(&self, mut directory: DirectoryId, has_live_part: bool, read: Read) -> bool {
        let Context { environment, consensus, .. } = &*self.context;
        let mut visited = BTreeSet::from([DirectoryId::ROOT, DirectoryId::INTERNAL]);
        while visited.insert(directory) {
            let mut location = self.locate_directory(directory, read).await;
            if location.is_none() && self.source.refresh_directory_logs(directory, read).await.is_ok() {
                location = self.locate_directory(directory, read).await;
            }
            let Some((file_key, kind)) = location else { return false };
            let timeout = environment.get_remaining_time(read.deadline);
            if has_live_part
                && kind != EntryKind::Directory
                && consensus.read_latest(LogId::File(file_key), timeout).await.is_err()
            {
                return false;
            }
            directory = file_key.directory;
        }
        true
    }

    /// Returns the log whose newest entry has the ID `directory`, and the kind of that entry.
    async fn locate_directory(&self, directory: DirectoryId, read: Read) -> Option<(FileKey, EntryKind)> {
        for file_key in self.context.heads.find_directory_logs(directory) {
            let head = self.context.heads.get_head(LogId::File(file_key))?;
            self.refresh_primaries(head.get_intent().into_iter().collect(), read).await;
            let entry = match head.get_intent() {
                Some(intent) if self.settle_intent(intent, read).await? => Some(&intent.entry),
                _ => head.entry.as_ref(),
            };
            if let Some(entry) = entry.filter(|entry| entry.directory_id == Some(directory)) {
                return Some((file_key, entry.kind));
            }
        }
        None
    }
}
