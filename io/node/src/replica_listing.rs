//! Lists a directory by what the servers hold, whatever this peer has in its cache.

use std::time::Duration;

use futures::future::join_all;
use meshdrive_core::content::{Availability, Content, Presence, StripeSet};
use meshdrive_core::interface::{Consistency, DirectoryEntry, DirectoryPage, DriveError, DriveResult, PageRequest};
use meshdrive_core::liveness::Liveness;
use meshdrive_core::path::DrivePath;
use meshdrive_core::record::LogId;
use meshdrive_metadata::gossip::ReadPolicy;

use crate::Node;

impl Node {
    pub(crate) async fn list_by_replicas(
        &self,
        path: &DrivePath,
        page: PageRequest,
        timeout: Duration,
    ) -> DriveResult<DirectoryPage> {
        let mut page =
            self.namespace.list_directory(path, &page, ReadPolicy::new(Consistency::Latest, timeout)).await?;
        let find_tree = |listed: &DirectoryEntry| {
            let file_key = listed.file_id.0;
            let head = self.heads.get_head(LogId::File(file_key))?;
            let mut entries = head.entry.iter().chain(head.get_intent().map(|intent| &intent.entry));
            Some((file_key, entries.find(|entry| Some(entry.version) == listed.version)?.content.as_ref()?.root))
        };
        let (trees, entries): (Vec<_>, Vec<_>) =
            page.entries.iter_mut().filter_map(|entry| Some((find_tree(entry)?, entry))).unzip();
        let roster = self.roster.get_roster();
        let servers = roster.iterate_servers().filter(|server| self.liveness.is_live(server.id));
        let replies = join_all(servers.map(|server| self.block_service.confirm_references(server.id, &trees))).await;
        let replies: Vec<_> = (replies.into_iter().collect::<Option<_>>())
            .ok_or_else(|| DriveError::Unavailable("a server did not report its replicas; try again".to_owned()))?;
        let (mut lost_contents, mut lost_entries) = (Vec::new(), Vec::new());
        for (index, (entry, &(file_key, root))) in entries.into_iter().zip(&trees).enumerate() {
            entry.available =
                replies.iter().fold(0, |stripes, holders| stripes | holders[index].stripes.0) == StripeSet::ALL.0;
            if !entry.available {
                self.block_service.void_statements(file_key, root);
                lost_contents.push((file_key, Content { root, holders: Vec::new() }));
                lost_entries.push(entry);
            }
        }
        // The listing may have counted a holder that has released its copy. A version remains only if it is in a cache.
        let presences = self.block_service.check_contents(&lost_contents, timeout).await;
        for (entry, _) in lost_entries.into_iter().zip(presences).filter(|&(_, presence)| presence != Presence::Present)
        {
            (entry.size, entry.version, entry.etag, entry.content_id) = (None, None, None, None);
        }
        Ok(page)
    }
}
