//! The directories above the other parts of a transaction. Without them, a path to such a part would not exist.

use std::collections::BTreeSet;

use meshdrive_core::entry::EntryKind;
use meshdrive_core::environment::Table;
use meshdrive_core::ids::{DirectoryId, FileKey};
use meshdrive_core::interface::Consistency;
use meshdrive_core::record::LogId;

use super::transactions::Transactions;
use crate::gossip::ReadPolicy;
use crate::gossip::context::Context;
use crate::gossip::policy::Read;

/// Has a row for each directory that, after a quorum sync, no log had.
const ORPHANED_DIRECTORIES: Table = Table(48);

/// A request that the answer depends on has failed.
struct Unconfirmed;

/// The log whose newest entry has a directory's ID, and the kind of that entry.
type Location = Option<(FileKey, EntryKind)>;

impl Transactions {
    /// Returns whether `directory` and each directory above it is known here, after fetching the missing ones.
    ///
    /// One that looks removed may have been created again. If `has_live_part`, that matters, and a quorum is asked.
    pub async fn fetch_ancestors(&self, mut directory: DirectoryId, has_live_part: bool, read: Read) -> bool {
        let Context { environment, consensus, .. } = &*self.context;
        let mut visited = BTreeSet::from([DirectoryId::ROOT, DirectoryId::INTERNAL]);
        while visited.insert(directory) {
            let (file_key, kind) = match self.fetch_location(directory, read).await {
                Ok(Some(location)) => location,
                // No path leads to the part on any peer.
                Ok(None) => return true,
                // A deleted part is absent with or without a path to it. A replaced directory has none.
                Err(Unconfirmed) => return !has_live_part,
            };
            let timeout = environment.get_remaining_time(read.deadline);
            if has_live_part
                && kind != EntryKind::Directory
                && consensus.reader.read_latest(LogId::File(file_key), timeout).await.is_err()
            {
                return false;
            }
            directory = file_key.directory;
        }
        true
    }

    /// Looks for `directory` here, then on this laptop's servers, then at the quorums of all shards.
    ///
    /// A removed directory has no location once another has moved to its name.
    async fn fetch_location(&self, directory: DirectoryId, read: Read) -> Result<Location, Unconfirmed> {
        let environment = &self.context.environment;
        let is_known_orphan = || environment.database.get(ORPHANED_DIRECTORIES, &directory.0).is_some();
        let mut location = self.read_location(directory, read).await?;
        if location.is_none() && !is_known_orphan() {
            self.source.refresh_directory_logs(directory, read).await.or(Err(Unconfirmed))?;
            location = self.read_location(directory, read).await?;
        }
        if location.is_some() || is_known_orphan() {
            return Ok(location);
        }
        // A listing may get here for each of its entries, and one sync serves them all.
        let timeout = environment.get_remaining_time(read.deadline);
        let _guard = environment.run_with_timeout(timeout, self.sync_lock.lock()).await.or(Err(Unconfirmed))?;
        if self.read_location(directory, read).await?.is_none() && !is_known_orphan() {
            let policy = ReadPolicy { consistency: Consistency::Latest, ..read.policy };
            self.source.refresh_directory_logs(directory, Read { policy, ..read }).await.or(Err(Unconfirmed))?;
        }
        let location = self.read_location(directory, read).await?;
        if location.is_none() {
            environment.database.put_value(ORPHANED_DIRECTORIES, directory.0, &true);
        }
        Ok(location)
    }

    async fn read_location(&self, directory: DirectoryId, read: Read) -> Result<Location, Unconfirmed> {
        for file_key in self.context.heads.find_directory_logs(directory) {
            let head = self.context.heads.get_head(LogId::File(file_key)).ok_or(Unconfirmed)?;
            self.refresh_primaries(head.get_intent().into_iter().collect(), read).await;
            let entry = match head.get_intent() {
                Some(intent) if self.settle_intent(intent, read).await.ok_or(Unconfirmed)? => Some(&intent.entry),
                _ => head.entry.as_ref(),
            };
            if let Some(entry) = entry.filter(|entry| entry.directory_id == Some(directory)) {
                return Ok(Some((file_key, entry.kind)));
            }
        }
        Ok(None)
    }
}
