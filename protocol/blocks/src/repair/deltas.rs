//! Completes the versions that were decided on deltas, if their writers did not.
//!
//! Such a version consists of its acceptors' delta and its predecessor's tree, until the predecessor's holders have
//! fetched the delta. Nothing of the file is collected before that.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use meshdrive_core::content::{Content, Holder, TreeRoot, count_replicas};
use meshdrive_core::ids::{FileKey, PeerId};

use crate::repair::retention_states::EvaluatedReference;
use crate::repair::server_view::ServerView;
use crate::repair::{Repair, STEP_TIMEOUT};
use crate::transfer::Placement;

/// A holder waits this long for the writer's own request.
const COMPLETION_DELAY: Duration = Duration::from_millis(250);
/// How many earlier versions are searched for a complete tree.
const MAX_INCOMPLETE_VERSIONS: u64 = 16;

impl Repair {
    /// Acquires the share that the newest version's `content` assigns to this server, unless it has a replica reference
    /// on that.
    pub(crate) fn complete_own_share(self: &Arc<Self>, file_key: FileKey, content: &Content) {
        // After a restart, this server's share is a matter for the acceptors' passes, which queue their copies.
        let is_own = |holder: &&Holder| **holder == self.build_own_holder(holder.stripes);
        let Some(&Holder { stripes, .. }) = content.holders.iter().find(is_own) else { return };
        let (repair, root, sources) = (self.clone(), content.root, Placement::from_holders(&content.holders));
        let lacks_reference = move |repair: &Self| {
            repair
                .block_service
                .get_reference(file_key, root)
                .is_none_or(|reference| stripes.0 & !reference.stripes.0 != 0)
        };
        if lacks_reference(self) {
            self.environment.spawn(async move {
                repair.environment.sleep(COMPLETION_DELAY).await;
                if lacks_reference(&repair)
                    && let Err(error) =
                        repair.block_service.acquire_reference(file_key, root, stripes, sources, STEP_TIMEOUT).await
                {
                    tracing::debug!(%file_key, %error, "cannot complete a version from its delta");
                    // The record counts this server, so only a pass repairs and reports the deficit.
                    repair.replica_reports.late_save_count.fetch_add(1, Ordering::SeqCst);
                }
            });
        }
    }

    /// If this server has a delta of `evaluated` and some stripe has no holder, it has the holders of the newest
    /// complete version make copies.
    pub(crate) async fn complete_delta(&self, evaluated: &mut EvaluatedReference, view: &ServerView) {
        let (file_key, version) = (evaluated.reference.file_key, evaluated.state.version);
        if count_replicas(&evaluated.state.holders, |holder| view.is_confirmed(holder)) > 0
            || self.block_service.get_delta(file_key, evaluated.reference.root).is_none()
        {
            return;
        }
        let versions = version.saturating_sub(MAX_INCOMPLETE_VERSIONS).max(1)..=version;
        let entries = self.consensus.reader.read_versions(file_key, versions, STEP_TIMEOUT).await.unwrap_or_default();
        let mut sources = vec![self.build_own_holder(Default::default())];
        for content in entries.into_iter().rev().map_while(|entry| entry.content) {
            sources.extend(content.holders.iter().filter(|holder| holder.is_delta_holder()));
            let holders = self.query_holders(file_key, content.root, view.iterate_live_servers().collect()).await;
            if count_replicas(&holders, |_| true) > 0 {
                let assignments = Placement::from_holders(&holders).assignments;
                sources.extend(holders);
                self.request_copies_from(evaluated, &assignments, sources).await;
                return;
            }
            if !content.has_delta() {
                return;
            }
        }
    }

    /// Releases the delta of `evaluated` if the tree has enough holders. Returns whether the replica reference has
    /// ended with it.
    pub(crate) async fn release_delta(&self, evaluated: &EvaluatedReference, view: &ServerView) -> bool {
        let reference = &evaluated.reference;
        let is_replicated = !view.lacks_replicas(&evaluated.state.holders, ServerView::is_confirmed);
        if is_replicated && reference.stripes.0 == 0 && !self.block_service.is_monitoring(reference) {
            return self.release_reference(reference).await;
        }
        if is_replicated {
            self.block_service.release_delta(reference);
        }
        false
    }

    /// Returns whether `content`, which has a delta, may still need the objects of earlier versions' replica
    /// references.
    pub(crate) async fn depends_on_predecessors(&self, file_key: FileKey, content: &Content) -> bool {
        let view = self.build_view();
        let lacks_replicas = async |servers| {
            view.lacks_replicas(&self.query_holders(file_key, content.root, servers).await, ServerView::is_confirmed)
        };
        lacks_replicas(content.list_tree_holders().iter().map(|holder| holder.peer).collect()).await
            && lacks_replicas(view.iterate_live_servers().collect()).await
    }

    /// Returns those of `servers` that retain stripes of `root`.
    async fn query_holders(&self, file_key: FileKey, root: TreeRoot, servers: Vec<PeerId>) -> Vec<Holder> {
        let (trees, servers) =
            ([(file_key, root)], servers.into_iter().filter(|&server| self.liveness.is_live(server)));
        let replies = join_all(servers.map(|server| self.block_service.confirm_references(server, &trees))).await;
        replies.into_iter().flatten().flatten().filter(|holder| holder.stripes.0 != 0).collect()
    }
}
