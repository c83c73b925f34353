//! What a query of the whole drive needs of gossip.

use std::time::Duration;

use meshdrive_core::entry::Entry;
use meshdrive_core::ids::{FileKey, PeerId};
use meshdrive_core::interface::Consistency;
use meshdrive_core::liveness::Liveness;
use meshdrive_core::record::LogId;
use meshdrive_core::volumes::Scope;

use crate::gossip::messages::Coverage;
use crate::gossip::policy::Read;
use crate::gossip::scopes::has_quorum;
use crate::gossip::view::Selection;
use crate::gossip::{ListedEntry, MetadataReader, ReadError, ReadPolicy, Visibility};

/// A drive at its peak rate has some hundred moves in progress. A crashed writer of file sets may leave many more logs held.
const HELD_PAGE_LENGTH: usize = 4096;

impl MetadataReader {
    /// Returns the first `count` servers of the ranking that all peers share.
    pub(crate) fn list_top_servers(&self, count: usize) -> Vec<PeerId> {
        self.context.liveness.get_topology().monitor_ranking.iter().copied().take(count).collect()
    }

    /// Makes this server's published view include every version of `scope` that was decided before the call.
    pub(crate) async fn sync_scope(&self, scope: Scope, timeout: Duration) -> Result<(), ReadError> {
        let (context, roster) = (&self.context, self.context.roster.get_roster());
        let read = Read::begin(&context.environment, ReadPolicy::new(Consistency::Latest, timeout));
        let build_error = |shard| ReadError::Unavailable(format!("no quorum of shard {shard} answered"));
        let shards = context.list_scope_shards(scope);
        if let Some(&shard) =
            shards.iter().find(|&&it| !has_quorum(&roster, it, |server| context.liveness.is_live(server)))
        {
            return Err(build_error(shard));
        }
        let synced_shards = context.consensus.recovery.sync_shards(&shards, timeout).await;
        for shard in shards {
            synced_shards.contains(&shard).then_some(()).ok_or_else(|| build_error(shard))?;
            context.check_acceptors(shard, read).await?;
            context.check_epoch(shard, read).await?;
        }
        let mut after = None;
        loop {
            let held_keys = self.view.list_scope_held_logs(scope, after, HELD_PAGE_LENGTH);
            let selections = self.view.select_entries(&held_keys, Coverage::Current, read).await;
            if !selections.iter().all(|selection| matches!(selection, Selection::Published(..))) {
                return Err(ReadError::Unavailable(
                    "a move or file set has reached the server only in part".to_owned(),
                ));
            }
            after = held_keys.get(HELD_PAGE_LENGTH - 1).copied();
            if after.is_none() {
                return Ok(());
            }
        }
    }

    /// Adds to each of the published `entries` whether it passes the visibility filter. It raises no read watermark.
    pub(crate) async fn check_entries(&self, entries: Vec<(FileKey, Entry)>, timeout: Duration) -> Vec<ListedEntry> {
        let policy = ReadPolicy { visibility: Visibility::Peek, ..ReadPolicy::new(Consistency::Local, timeout) };
        let versions = Vec::from_iter(entries.iter().map(|(file_key, entry)| (*file_key, entry)));
        let results = self.visibility_filter.check_versions(&versions, Read::begin(&self.context.environment, policy));
        let results = results.await;
        let describe_entry = |((file_key, entry), result): ((FileKey, Entry), Result<(), _>)| {
            let lease = self.context.heads.get_head(LogId::File(file_key)).and_then(|head| head.lease);
            ListedEntry { file_key, is_available: result.is_ok() || entry.is_tombstone(), entry, lease }
        };
        entries.into_iter().zip(results).map(describe_entry).collect()
    }
}
