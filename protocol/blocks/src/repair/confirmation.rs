//! Asks holders what they retain. Only a holder's own receipt or answer makes its copy count.
//!
//! Either stays valid until the holder crashes or changes its disk, and only for the versions that it covers. A holder
//! that loses an object in that time asks all others again, restores the count, and reports the deficit until then.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use meshdrive_core::content::{Holder, StripeSet, TreeRoot};
use meshdrive_core::environment::{Method, Priority, Request};
use meshdrive_core::ids::{BootId, FileKey, PeerId, Version};
use meshdrive_core::record::LogId;
use serde::{Deserialize, Serialize};

use crate::repair::retention_states::{EvaluatedReference, UNCONFIRMED};
use crate::repair::server_view::ServerView;
use crate::repair::{PAGE_LENGTH, Repair};
use crate::transfer::TreeWalk;

/// Covers a server that reads the index pages of many large files from disk.
pub(crate) const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(60);

/// Asks which stripes of each tree the receiver retains for the version that names it.
#[derive(Serialize, Deserialize)]
pub(crate) struct RetentionRequest(Vec<(FileKey, TreeRoot, Version)>);

impl Request for RetentionRequest {
    const METHOD: Method = Method::CONFIRM_RETENTION;
    type Reply = (BootId, Vec<StripeSet>);

    fn get_priority(&self) -> Priority {
        Priority::Interactive
    }
}

impl Repair {
    pub(crate) async fn handle_retention_request(
        self: Arc<Self>,
        _sender: PeerId,
        request: RetentionRequest,
    ) -> (BootId, Vec<StripeSet>) {
        let mut stripes = Vec::new();
        for (file_key, root, version) in request.0.into_iter().take(PAGE_LENGTH) {
            stripes.push(self.confirm_tree(file_key, root, version).await);
        }
        (self.environment.boot_id, stripes)
    }

    /// Returns the stripes of `root` that this server retains, and will retain for as long as `version` needs them.
    pub(crate) async fn confirm_tree(&self, file_key: FileKey, root: TreeRoot, version: Version) -> StripeSet {
        if self.store.has_imported_replicas() {
            // A failure leaves the tree to the search of all versions.
            self.adopt_tree(file_key, root).await.ok();
        }
        if self.store.has_unverified_packs()
            && let Ok(objects) = TreeWalk::new(root, None).list_objects(&*self.store).await
        {
            self.store.verify_objects(&Vec::from_iter(objects.iter().map(|object| object.id))).await;
        }
        if !self.knows_version(file_key, root, version) {
            // The replica reference is then not released before a search of the history, which finds the version.
            self.block_service.renew_reference(file_key, root);
        }
        self.block_service.find_retained_stripes(file_key, root).await
    }

    /// Returns whether this server has seen that `version` or a later one names `root`.
    fn knows_version(&self, file_key: FileKey, root: TreeRoot, version: Version) -> bool {
        let Some(reference) = self.block_service.get_reference(file_key, root) else { return false };
        let mut evaluated = self.retention_states.load_retention_state(reference);
        // Without a receipt horizon, a release follows a search, so the head need not be stored in the retention state.
        if evaluated.state.version < version && evaluated.state.horizon.is_none() {
            evaluated.match_head(self.heads.get_head(LogId::File(file_key)).as_deref().map(|head| &**head));
        }
        evaluated.state.version >= version
    }

    /// Checks this server's own copies, and asks the live holders whose last statement is not valid any more.
    ///
    /// With `checks_local_copies`, no earlier check of an own copy is valid. For the replica references that pass
    /// `is_audited`, no earlier statement is.
    pub(crate) async fn confirm_holders(
        &self,
        references: &mut [EvaluatedReference],
        view: &ServerView,
        checks_local_copies: bool,
        is_audited: impl Fn(&EvaluatedReference) -> bool,
    ) {
        let mut indexes_by_server = BTreeMap::<PeerId, Vec<usize>>::new();
        for (index, evaluated) in references.iter_mut().enumerate() {
            let is_audited = is_audited(evaluated);
            // The stored state implies the result, so it needs no write.
            self.continue_statements(&mut evaluated.state.holders, view);
            self.continue_statements(&mut evaluated.unchanged_state.holders, view);
            // A record may name this server for stripes although its replica reference covers only a delta.
            let is_confirmed = evaluated.state.holders.contains(&self.build_own_holder(evaluated.reference.stripes));
            if is_audited || checks_local_copies || !is_confirmed {
                let stripes = self
                    .block_service
                    .find_retained_stripes(evaluated.reference.file_key, evaluated.reference.root)
                    .await;
                evaluated.state.set_holder(self.build_own_holder(stripes));
            }
            // The others go on counting a damaged copy, so this server's count must not rest on an old statement.
            let asks_all = is_audited || !self.is_local_copy_complete(evaluated);
            for holder in evaluated.state.holders.iter_mut().filter(|holder| holder.peer != self.environment.peer_id) {
                if view.get_boot_id(holder.peer).is_some_and(|boot_id| asks_all || boot_id != holder.boot_id) {
                    holder.boot_id = UNCONFIRMED;
                    indexes_by_server.entry(holder.peer).or_default().push(index);
                }
            }
        }
        self.request_statements(references, indexes_by_server).await;
    }

    /// Asks all other live servers about the trees with a stripe that no known holder can supply. Repair may have
    /// copied it while this server was down. For a tree that seems to be only at its home, it asks the off-site server.
    pub(crate) async fn search_unknown_holders(&self, references: &mut [EvaluatedReference], view: &ServerView) {
        let mut indexes_by_server = BTreeMap::<PeerId, Vec<usize>>::new();
        for (index, evaluated @ EvaluatedReference { reference, state, .. }) in references.iter().enumerate() {
            let is_known = |server: &PeerId| state.holders.iter().any(|holder| holder.peer == *server);
            if view.find_source_stripes(&state.holders) != StripeSet::ALL {
                for server in view.iterate_live_servers().filter(|server| !is_known(server)) {
                    indexes_by_server.entry(server).or_default().push(index);
                }
            } else if view.lacks_off_site_copy(evaluated, &state.holders)
                && let Some(server) = self.block_service.find_off_site_server(reference.file_key, &BTreeSet::new())
            {
                indexes_by_server.entry(server).or_default().push(index);
            }
        }
        indexes_by_server.remove(&self.environment.peer_id);
        self.request_statements(references, indexes_by_server).await;
    }

    /// Asks each server about the `references` at its indexes, and records the answers.
    async fn request_statements(
        &self,
        references: &mut [EvaluatedReference],
        indexes_by_server: BTreeMap<PeerId, Vec<usize>>,
    ) {
        let replies = indexes_by_server.iter().map(|(&server, indexes)| {
            let trees = indexes.iter().map(|&index| &references[index]);
            let trees = trees
                .map(|EvaluatedReference { reference, state, .. }| (reference.file_key, reference.root, state.version));
            let request = RetentionRequest(trees.collect());
            self.environment.call_while_live(&*self.liveness, server, &request, CONFIRMATION_TIMEOUT)
        });
        for ((&peer, indexes), reply) in indexes_by_server.iter().zip(join_all(replies).await) {
            let Ok((boot_id, stripes)) = reply else { continue };
            for (&index, stripes) in indexes.iter().zip(stripes) {
                references[index].state.set_holder(Holder { peer, boot_id, stripes });
            }
        }
    }

    pub(crate) fn build_own_holder(&self, stripes: StripeSet) -> Holder {
        Holder { peer: self.environment.peer_id, boot_id: self.environment.boot_id, stripes }
    }

    /// Returns whether this server has confirmed all stripes of its replica reference since its start.
    pub(crate) fn is_local_copy_complete(&self, evaluated: &EvaluatedReference) -> bool {
        evaluated.reference.stripes.0 == 0
            || evaluated.state.holders.contains(&self.build_own_holder(evaluated.reference.stripes))
    }
}
