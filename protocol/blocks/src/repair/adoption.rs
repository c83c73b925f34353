//! Restores the replica references of a server that has lost its database or has an old one, but still has the objects.
//!
//! A tree that a version names, and whose objects the store retains, gets a replica reference as if for a receipt. The
//! passes then find its version and its other holders.

use std::sync::Arc;

use futures::future::join_all;
use futures::{StreamExt, stream};
use meshdrive_core::chunk_store::Retention;
use meshdrive_core::content::{Holder, StripeSet, TreeRoot};
use meshdrive_core::content_tree::ContentError;
use meshdrive_core::entry::Entry;
use meshdrive_core::environment::Environment;
use meshdrive_core::ids::FileKey;
use meshdrive_core::record::Record;
use meshdrive_core::volumes::Scope;

use crate::repair::passes::POLL_INTERVAL;
use crate::repair::{PAGE_LENGTH, Repair, STEP_TIMEOUT};
use crate::transfer::TreeWalk;

/// Logs whose histories are read at once.
const CONCURRENT_LOGS: usize = 16;

impl Repair {
    /// Adopts the trees of `head` that name an earlier boot of this server as a holder. No sweep begins meanwhile.
    ///
    /// A disk from before a move has the tree only for the old name, and would release it after the retention period.
    pub(crate) fn adopt_named_trees(self: &Arc<Self>, head: &Record) -> Option<impl Future<Output = ()> + use<>> {
        let (file_key, Environment { peer_id, boot_id, .. }) = (head.get_file_key()?, &self.environment);
        let is_earlier_holder = |holder: &Holder| holder.peer == *peer_id && holder.boot_id != *boot_id;
        let entries = head.entry.iter().chain(head.get_intent().map(|intent| &intent.entry));
        let contents = entries.flat_map(|entry| &entry.content);
        let contents = contents.filter(|content| !content.has_delta() && content.holders.iter().any(is_earlier_holder));
        let roots = Vec::from_iter(contents.map(|content| content.root).filter(|&root| self.can_adopt(file_key, root)));
        (!roots.is_empty()).then(|| {
            let (repair, token) = (self.clone(), self.adoption_token.clone());
            async move {
                for root in roots {
                    if let Err(error) = repair.adopt_tree(file_key, root).await {
                        tracing::warn!(%file_key, %error, "cannot keep a tree for the version that names this server");
                    }
                }
                drop(token);
            }
        })
    }

    /// Like [`Self::adopt_named_trees`] for all stored heads, because a restart may have interrupted an adoption.
    pub(crate) fn resume_adoptions(self: Arc<Self>) -> impl Future<Output = ()> {
        let token = self.adoption_token.clone();
        async move {
            for (shard, _) in self.roster.get_roster().iterate_shards() {
                let mut cursor = None;
                while let heads @ [.., last_head] = &self.heads.list_shard(shard, cursor, PAGE_LENGTH)[..] {
                    cursor = Some(last_head.log);
                    let adoptions = Vec::from_iter(heads.iter().filter_map(|head| self.adopt_named_trees(head)));
                    stream::iter(adoptions).buffer_unordered(CONCURRENT_LOGS).count().await;
                    self.yield_to_clients().await;
                }
            }
            drop(token);
        }
    }

    /// Returns whether a head may need objects that no replica reference covers yet.
    pub(crate) fn has_pending_adoptions(&self) -> bool {
        Arc::strong_count(&self.adoption_token) > 1
    }

    fn can_adopt(&self, file_key: FileKey, root: TreeRoot) -> bool {
        self.block_service.get_reference(file_key, root).is_none()
            && self.store.is_retained(Retention::Replica, root.id)
    }

    /// Adopts the trees of all versions, and then lets a sweep release the other objects.
    ///
    /// Each scope begins when `has_caught_up` holds for its heads, so the homes need not be reachable at the same time.
    pub async fn adopt_imported_replicas(&self, has_caught_up: impl Fn(Scope) -> bool) {
        let adopt_scope = async |scope| {
            while !has_caught_up(scope) {
                self.environment.sleep(POLL_INTERVAL).await;
            }
            // The newest versions come first, because a history can be long or unreadable.
            for includes_history in [false, true] {
                while !self.adopt_versions(scope, includes_history).await {
                    self.environment.sleep(STEP_TIMEOUT).await;
                }
            }
        };
        let mut adopted_count = 0;
        // A server with an old roster learns of further homes meanwhile.
        while let scopes @ [_, ..] = &Vec::from_iter(self.roster.get_roster().iterate_scopes().skip(adopted_count))[..]
        {
            adopted_count += join_all(scopes.iter().copied().map(&adopt_scope)).await.len();
        }
        self.request_sweep();
        self.store.finish_import();
    }

    /// Returns false if a step has failed.
    async fn adopt_versions(&self, scope: Scope, includes_history: bool) -> bool {
        let (roster, mut is_complete) = (self.roster.get_roster(), true);
        for shard in roster.iterate_scope_shards(scope) {
            let mut cursor = None;
            while let heads @ [.., last_head] = &self.heads.list_shard(shard, cursor, PAGE_LENGTH)[..] {
                cursor = Some(last_head.log);
                let adoptions = Vec::from_iter(heads.iter().map(|head| self.adopt_log(head, includes_history)));
                let results: Vec<_> = stream::iter(adoptions).buffer_unordered(CONCURRENT_LOGS).collect().await;
                is_complete &= !results.contains(&None);
                self.yield_to_clients().await;
            }
        }
        is_complete
    }

    async fn adopt_log(&self, head: &Record, includes_history: bool) -> Option<()> {
        let Some(file_key) = head.get_file_key() else { return Some(()) };
        let mut entries: Vec<Entry> =
            head.entry.iter().chain(head.get_intent().map(|intent| &intent.entry)).cloned().collect();
        let mut first_version = 1;
        loop {
            for content in entries.iter().filter_map(|entry| entry.content.as_ref()) {
                self.adopt_tree(file_key, content.root).await.ok()?;
            }
            if !includes_history || first_version >= head.get_version() {
                return Some(());
            }
            let last_version = (head.get_version() - 1).min(first_version + PAGE_LENGTH as u64 - 1);
            let read = self.consensus.reader.read_versions(file_key, first_version..=last_version, STEP_TIMEOUT);
            (entries, first_version) = (read.await.ok()?, last_version + 1);
        }
    }

    /// Gives `root` a replica reference for the stripes that the store retains completely.
    pub(crate) async fn adopt_tree(&self, file_key: FileKey, root: TreeRoot) -> Result<(), ContentError> {
        if !self.can_adopt(file_key, root) {
            return Ok(());
        }
        // Without all index pages, this server was no holder of the tree.
        let Ok(objects) = TreeWalk::new(root, None).list_objects(&*self.store).await else { return Ok(()) };
        self.store.verify_objects(&Vec::from_iter(objects.iter().map(|object| object.id))).await;
        let missing = objects.iter().filter(|object| !self.store.is_retained(Retention::Replica, object.id));
        let stripes = missing.fold(u64::MAX, |stripes, object| stripes & !(1 << StripeSet::get_stripe(object.id)));
        if stripes == 0 {
            return Ok(());
        }
        self.block_service.adopt_reference(file_key, root, StripeSet(stripes), STEP_TIMEOUT).await
    }
}
