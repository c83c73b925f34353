//! Has other servers make the missing copies.
//!
//! Every holder of a tree does this by itself. They plan alike, so they ask the same server and it copies once.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::TryFutureExt;
use futures::future::join_all;
use meshdrive_consensus::paxos::ConsensusError;
use meshdrive_core::content::{Holder, StripeSet, TreeRoot, count_replicas};
use meshdrive_core::entry::Entry;
use meshdrive_core::environment::{Method, Request};
use meshdrive_core::ids::{FileKey, PeerId, Version};
use serde::{Deserialize, Serialize};

use crate::repair::retention_states::{EvaluatedReference, RetentionState, UNCONFIRMED};
use crate::repair::server_view::ServerView;
use crate::repair::{Repair, STEP_TIMEOUT};
use crate::transfer::{Assignment, Placement, ReplicaReference};

/// A longer copy goes on at its target, and a later pass collects the result.
pub(crate) const COPY_TIMEOUT: Duration = Duration::from_secs(60);

/// Asks a server to become a holder.
#[derive(Serialize, Deserialize)]
pub(crate) struct CopyRequest {
    pub file_key: FileKey,
    pub root: TreeRoot,
    pub stripes: StripeSet,
    /// The version that names the tree.
    pub version: Version,
    /// The sources. The receiver counts them only after it has asked them.
    pub holders: Vec<Holder>,
    /// The part of the retention period that has passed, so that repair does not restart it.
    pub idle_duration: Option<Duration>,
}

impl Request for CopyRequest {
    const METHOD: Method = Method::COPY_REPLICA;
    type Reply = Result<Holder, String>;
}

fn names_tree(entry: &Entry, root: TreeRoot) -> bool {
    entry.content.as_ref().is_some_and(|content| content.root == root)
}

impl Repair {
    /// Fetches what is missing of this server's own copy. Then it has copies made until each stripe is on enough hosts
    /// and sites, or no server is left to ask.
    pub(crate) async fn restore_replicas(&self, evaluated: &mut EvaluatedReference, view: &ServerView) {
        if !view.is_retired() && !self.is_local_copy_complete(evaluated) {
            let (peer, stripes) = (self.environment.peer_id, evaluated.reference.stripes);
            self.request_copies(evaluated, &[Assignment { peer, stripes }]).await;
        }
        self.complete_delta(evaluated, view).await;
        if evaluated.state.has_expired_elsewhere(view) {
            return;
        }
        let source_stripes = view.find_source_stripes(&evaluated.state.holders);
        let mut excluded: BTreeSet<PeerId> = view.unstable.keys().copied().collect();
        let is_in_home = view.get_home(evaluated.reference.file_key).is_some();
        loop {
            let additions = self.plan_copies(evaluated, view, source_stripes, &excluded);
            let old_holders = evaluated.state.holders.clone();
            let refusers = self.request_copies(evaluated, &additions).await;
            if refusers.is_empty() && (!is_in_home || evaluated.state.holders == old_holders) {
                break;
            }
            excluded.extend(refusers);
        }
        // A target may have the other stripes in its cache. Each failure lasts a whole timeout, so there is one attempt.
        if source_stripes != StripeSet::ALL && evaluated.state.idle_since.is_none() {
            let additions = self.plan_copies(evaluated, view, StripeSet(!source_stripes.0), &excluded);
            self.request_copies(evaluated, &additions).await;
        }
    }

    /// Returns the servers outside `excluded` that must copy some of `stripes`, each with its whole new share.
    ///
    /// A stripe enters a home's site once, and the next call has the other servers there copy it on the LAN.
    fn plan_copies(
        &self,
        evaluated: &EvaluatedReference,
        view: &ServerView,
        stripes: StripeSet,
        excluded: &BTreeSet<PeerId>,
    ) -> Vec<Assignment> {
        let holders = &evaluated.state.holders;
        // A drain ends for good, so it cannot rest on a holder that may not return.
        let filter = if view.has_draining_holder(holders) { ServerView::is_confirmed } else { ServerView::is_expected };
        let has_enough_hosts = !view.lacks_replicas(holders, filter);
        let ReplicaReference { file_key, root, .. } = evaluated.reference;
        let home = view.get_home(file_key);
        if has_enough_hosts && !view.lacks_sites(file_key, holders) {
            // The home's own servers leave that to `off_site_copies`. Its sender may still count a copy that this server has released.
            let is_due = home.is_some_and(|home| !home.is_local)
                && (evaluated.reference.stripes.0 & stripes.0 != 0
                    || stripes.0 != 0 && self.block_service.is_monitoring(&evaluated.reference))
                && view.lacks_off_site_copy(evaluated, holders);
            let peer = is_due.then(|| self.block_service.find_off_site_server(file_key, excluded)).flatten();
            return Vec::from_iter(peer.map(|peer| Assignment { peer, stripes }));
        }
        let confirmed = Placement::from_holders(holders.iter().filter(|holder| view.is_confirmed(holder)));
        let planned = self.block_service.plan_repair(file_key, root, confirmed.clone(), excluded);
        let is_at_home = |peer| home.is_some_and(|home| home.servers.contains(&peer));
        let home_holders = Vec::from_iter(holders.iter().copied().filter(|holder| is_at_home(holder.peer)));
        let (present_stripes, mut entering_stripes) = (view.find_source_stripes(&home_holders).0, 0);
        let select_addition = |Assignment { peer, stripes: planned_stripes }| {
            let (old_stripes, mut share) = (confirmed.get_stripes(peer).0, planned_stripes.0 & stripes.0);
            if is_at_home(peer) {
                share &= !entering_stripes;
                entering_stripes |= share & !present_stripes;
            }
            (share & !old_stripes != 0).then_some(Assignment { peer, stripes: StripeSet(share | old_stripes) })
        };
        planned.assignments.into_iter().filter_map(select_addition).collect()
    }

    /// Adds the servers that make their copies to the holders, and returns those that answer with a failure.
    pub(crate) async fn request_copies(
        &self,
        evaluated: &mut EvaluatedReference,
        assignments: &[Assignment],
    ) -> Vec<PeerId> {
        self.request_copies_from(evaluated, assignments, evaluated.state.holders.clone()).await
    }

    /// Like [`Self::request_copies`], with other `sources` than the known holders.
    pub(crate) async fn request_copies_from(
        &self,
        evaluated: &mut EvaluatedReference,
        assignments: &[Assignment],
        sources: Vec<Holder>,
    ) -> Vec<PeerId> {
        let EvaluatedReference { reference, state, .. } = evaluated;
        let replies = assignments.iter().map(|&Assignment { peer, stripes }| {
            let request = CopyRequest {
                file_key: reference.file_key,
                root: reference.root,
                stripes,
                version: state.version,
                holders: sources.clone(),
                idle_duration: self.retention_states.get_idle_duration(state),
            };
            self.environment.call_while_live(&*self.liveness, peer, &request, COPY_TIMEOUT)
        });
        let mut refusers = Vec::new();
        for (assignment, reply) in assignments.iter().zip(join_all(replies).await) {
            match reply {
                Ok(Ok(holder)) => state.set_holder(holder),
                Ok(Err(error)) => {
                    tracing::debug!(server = %assignment.peer, file_key = %reference.file_key, error, "cannot copy a tree");
                    refusers.push(assignment.peer);
                }
                Err(error) => tracing::debug!(server = %assignment.peer, %error, "no reply to a copy request"),
            }
        }
        refusers
    }

    pub(crate) async fn handle_copy_request(
        self: Arc<Self>,
        _sender: PeerId,
        request: CopyRequest,
    ) -> Result<Holder, String> {
        let CopyRequest { file_key, root, stripes, version, ref holders, idle_duration } = request;
        let describe_error = |error| format!("cannot read version {version}: {error}");
        let entry = self.read_entry(file_key, Some(version)).await.map_err(describe_error)?;
        let entry = entry.filter(|entry| names_tree(entry, root));
        let entry = entry.ok_or_else(|| format!("version {version} does not name tree {}", root.id))?;
        // The copy's sync covers it.
        self.store_off_site_version(file_key, entry).await.map_err(describe_error)?;
        let update_retention_state = |is_new_reference: bool, own_holder: Option<Holder>| {
            let reference = self.block_service.get_reference(file_key, root).unwrap_or(ReplicaReference {
                file_key,
                root,
                stripes,
                nonce: 0,
            });
            let (mut evaluated, roster) =
                (self.retention_states.load_retention_state(reference), self.roster.get_roster());
            let state = &mut evaluated.state;
            if is_new_reference && idle_duration.is_some() {
                // This server must not witness an expiry on the sender's word.
                self.observe_superseded_version(file_key, version);
            }
            self.retention_states.adopt_version(state, version, idle_duration, is_new_reference);
            for &holder in holders.iter().filter(|holder| roster.get_peer(holder.peer).is_some()) {
                if state.holders.iter().all(|known| known.peer != holder.peer) {
                    state.set_holder(Holder { boot_id: UNCONFIRMED, ..holder });
                }
            }
            own_holder.into_iter().for_each(|holder| state.set_holder(holder));
            self.retention_states.store_retention_state(&evaluated);
        };
        // A failed or interrupted copy leaves a replica reference too, which must expire with the sender's.
        update_retention_state(self.block_service.get_reference(file_key, root).is_none(), None);
        let acquisition = self.block_service.acquire_reference(
            file_key,
            root,
            stripes,
            Placement::from_holders(holders),
            STEP_TIMEOUT,
        );
        self.copy_queue.run_copy(&request, acquisition.map_err(|error| error.to_string())).await?;
        // The copy may have been made for a request that named an earlier version.
        let own_holder = self.build_own_holder(self.confirm_tree(file_key, root, version).await);
        if stripes.0 & !own_holder.stripes.0 != 0 {
            return Err("the copy was released or damaged at once".to_owned());
        }
        update_retention_state(false, Some(own_holder));
        Ok(own_holder)
    }

    /// Returns whether the log shows that `version`, which must exist, names `root`.
    pub(crate) async fn is_named_by_version(
        &self,
        file_key: FileKey,
        root: TreeRoot,
        version: Version,
    ) -> Result<bool, ConsensusError> {
        Ok(self.read_entry(file_key, Some(version)).await?.is_some_and(|entry| names_tree(&entry, root)))
    }
}

impl RetentionState {
    /// Returns whether the tree is superseded, and has a stripe that none of the servers of `view` holds. Each holder
    /// counts retention on its own uptime, so that stripe may be gone for good, as it is with removed servers.
    pub fn has_expired_elsewhere(&self, view: &ServerView) -> bool {
        self.idle_since.is_some()
            && count_replicas(&self.holders, |holder| view.servers.contains_key(&holder.peer)) == 0
    }
}
