//! Finds out which holders still have their copies, and has other servers make the missing ones.
//!
//! Every holder of a tree does this by itself. They plan alike, so they ask the same server and it copies once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::TryFutureExt;
use futures::future::join_all;
use meshdrive_core::content::{Holder, StripeSet, TreeRoot, count_replicas};
use meshdrive_core::environment::{Method, Request};
use meshdrive_core::ids::{FileKey, PeerId, Version};
use meshdrive_swarm::{Assignment, Hold, Placement};
use serde::{Deserialize, Serialize};

use crate::reviews::ReviewedHold;
use crate::server_view::ServerView;
use crate::{Repair, STEP_TIMEOUT};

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
    pub holders: Vec<Holder>,
    /// The part of the retention period that has passed, so that repair does not restart it.
    pub idle_duration: Option<Duration>,
}

impl Request for CopyRequest {
    const METHOD: Method = Method(900);
    type Reply = Result<Holder, String>;
}

impl Repair {
    /// Asks each live holder that has restarted since its last confirmation which stripes it still has.
    /// With `checks_local_copies`, it asks this server about every hold.
    pub(crate) async fn confirm_holders(
        &self,
        holds: &mut [ReviewedHold],
        view: &ServerView,
        checks_local_copies: bool,
    ) {
        let mut indexes_by_server = BTreeMap::<PeerId, BTreeSet<usize>>::new();
        for (index, reviewed) in holds.iter().enumerate() {
            let has_restarted = |holder: &&Holder| view.get_boot_id(holder.peer).is_some_and(|id| id != holder.boot_id);
            let servers = reviewed.review.holders.iter().filter(has_restarted).map(|holder| holder.peer);
            for server in servers.chain(checks_local_copies.then_some(self.environment.peer_id)) {
                indexes_by_server.entry(server).or_default().insert(index);
            }
        }
        let confirmations = indexes_by_server.iter().map(|(&server, indexes)| {
            let trees: Vec<_> =
                indexes.iter().map(|&index| (holds[index].hold.file_key, holds[index].hold.root)).collect();
            async move { self.swarm.confirm_holds(server, &trees).await.unwrap_or_default() }
        });
        for (indexes, holders) in indexes_by_server.values().zip(join_all(confirmations).await) {
            indexes.iter().zip(holders).for_each(|(&index, holder)| holds[index].review.set_holder(holder));
        }
    }

    /// Fetches the objects of this server's own hold that are missing or were found corrupt.
    pub(crate) async fn restore_local_copy(&self, reviewed: &mut ReviewedHold) {
        let (peer, stripes) = (self.environment.peer_id, reviewed.hold.stripes);
        if !self.is_local_copy_complete(reviewed) {
            self.request_copies(reviewed, &[Assignment { peer, stripes }]).await;
        }
    }

    /// Returns whether this server has confirmed all stripes of its hold.
    pub(crate) fn is_local_copy_complete(&self, reviewed: &ReviewedHold) -> bool {
        Placement::from_holders(&reviewed.review.holders).get_stripes(self.environment.peer_id) == reviewed.hold.stripes
    }

    /// Has copies made until each stripe has enough holders, or no server is left to ask.
    pub(crate) async fn restore_replicas(&self, reviewed: &mut ReviewedHold, view: &ServerView) {
        let mut excluded = BTreeSet::new();
        // Failures at several targets point to the sources, so the remaining servers are not tried.
        for _ in 0..view.target_replica_count {
            let holders = &reviewed.review.holders;
            if count_replicas(holders, |holder| view.is_counted(holder)) >= view.target_replica_count
                || !view.has_majority()
            {
                return;
            }
            let confirmed = Placement::from_holders(holders.iter().filter(|holder| view.is_confirmed(holder)));
            let mut additions =
                self.swarm.plan_repair(reviewed.hold.file_key, confirmed.clone(), &excluded).assignments;
            additions.retain(|assignment| confirmed.get_stripes(assignment.peer) != assignment.stripes);
            let refusers = self.request_copies(reviewed, &additions).await;
            if refusers.is_empty() {
                return;
            }
            excluded.extend(refusers);
        }
    }

    /// Adds the servers that make their copies to the holders, and returns those that answer with a failure.
    async fn request_copies(&self, reviewed: &mut ReviewedHold, assignments: &[Assignment]) -> Vec<PeerId> {
        let ReviewedHold { hold, review, .. } = reviewed;
        let replies = assignments.iter().map(|&Assignment { peer, stripes }| {
            let request = CopyRequest {
                file_key: hold.file_key,
                root: hold.root,
                stripes,
                version: review.version,
                holders: review.holders.clone(),
                idle_duration: self.reviews.get_idle_duration(review),
            };
            self.environment.call_while_live(&*self.liveness, peer, &request, COPY_TIMEOUT)
        });
        let mut refusers = Vec::new();
        for (assignment, reply) in assignments.iter().zip(join_all(replies).await) {
            match reply {
                Ok(Ok(holder)) => review.set_holder(holder),
                Ok(Err(error)) => {
                    tracing::debug!(server = %assignment.peer, file_key = %hold.file_key, error, "cannot copy a tree");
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
        let update_review = |own_holder: Option<Holder>| {
            let hold = self.swarm.get_hold(file_key, root).unwrap_or(Hold { file_key, root, stripes, nonce: 0 });
            let mut reviewed = self.reviews.load_review(hold);
            self.reviews.adopt_version(&mut reviewed.review, version, idle_duration);
            holders.iter().copied().chain(own_holder).for_each(|holder| reviewed.review.set_holder(holder));
            self.reviews.store_review(&reviewed);
        };
        // A failed or interrupted copy leaves a hold too, which must expire with the sender's.
        update_review(None);
        let acquisition =
            self.swarm.acquire_hold(file_key, root, stripes, Placement::from_holders(holders), STEP_TIMEOUT);
        self.copy_queue.run_copy(&request, acquisition.map_err(|error| error.to_string())).await?;
        let own_holder = Holder { peer: self.environment.peer_id, boot_id: self.environment.boot_id, stripes };
        self.swarm.get_hold(file_key, root).ok_or("the hold was released at once")?;
        update_review(Some(own_holder));
        Ok(own_holder)
    }
}
