//! Asks the holders of a tree once for a whole site.
//!
//! Every watcher and reader of a version checks it at about the same time. A laptop leaves that to the file's gateway, and
//! the gateway's concurrent checks share one request to each holder. So the holders' load grows with the number of sites,
//! and not with that of laptops.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::join_all;
use meshdrive_core::content::{Holder, StripeSet, TreeRoot};
use meshdrive_core::environment::{Method, MonotonicTime, Request};
use meshdrive_core::hedging::{Attempt, run_hedged};
use meshdrive_core::ids::{FileKey, PeerId, RosterVersion};
use meshdrive_core::topology::Health;
use serde::{Deserialize, Serialize};

use super::{Confirmations, Query};
use crate::transfer::BlockService;
use crate::transfer::messages::MAX_REQUEST_ITEMS;
use crate::transfer::monitor::Tolerance;
use crate::transfer::policy::outage::Confirmation;

/// The greatest age of a confirmation that a server passes on without asking its holder again.
const MAX_SHARED_AGE: Duration = Duration::from_secs(5);
/// The longest time for which a server asks the holders for one request.
const MAX_QUERY_TIME: Duration = Duration::from_secs(10);

/// Asks a server of the sender's site for the holders of some trees.
#[derive(Clone, Serialize, Deserialize)]
pub struct FindHoldersRequest {
    /// Each tree, with the stripes that need a holder, and the servers to ask first.
    trees: Vec<((FileKey, TreeRoot), StripeSet, Vec<PeerId>)>,
    /// An older confirmation would be void on the sender.
    max_age: Duration,
    timeout: Duration,
}

#[derive(Serialize, Deserialize)]
pub struct FindHoldersReply {
    trees: Vec<TreeHolders>,
    /// The servers that the replier considers down, and so has not asked.
    skipped_servers: Vec<PeerId>,
}

#[derive(Serialize, Deserialize)]
struct TreeHolders {
    /// Each with the replier's roster version at the confirmation.
    holders: Vec<(Holder, RosterVersion)>,
    empty_stripes: StripeSet,
    /// See [`Query::is_absent`].
    is_absent: bool,
}

impl Request for FindHoldersRequest {
    const METHOD: Method = Method::FIND_HOLDERS;
    type Reply = FindHoldersReply;
}

impl BlockService {
    /// Resolves `queries` through this site's servers, or directly if this peer is one or has none.
    pub(super) async fn resolve_for_site(&self, queries: &mut [Query], deadline: MonotonicTime) {
        let topology = self.get_topology();
        let get_health = |server| self.get_health(server, Tolerance::Low);
        let mut groups = BTreeMap::<Option<PeerId>, (Vec<PeerId>, Vec<&mut Query>)>::new();
        for query in queries.iter_mut().filter(|query| !query.is_resolved()) {
            let mut gateways = topology.rank_site_servers(topology.local_site, &query.tree.0, &get_health);
            gateways.retain(|&server| get_health(server) < Health::Down && !topology.is_server(topology.local_peer));
            groups.entry(gateways.first().copied()).or_insert((gateways, Vec::new())).1.push(query);
        }
        let mut resolutions = Vec::new();
        for (gateways, queries) in groups.values_mut() {
            for batch in queries.chunks_mut(MAX_REQUEST_ITEMS) {
                resolutions.push(self.resolve_batch(gateways, batch, deadline));
            }
        }
        join_all(resolutions).await;
    }

    async fn resolve_batch(&self, gateways: &[PeerId], queries: &mut [&mut Query], deadline: MonotonicTime) {
        let (start_time, max_age) = (self.environment.get_time(), self.compute_max_age(queries));
        let trees = queries.iter().map(|query| (query.tree, query.missing, query.likely_holders.clone())).collect();
        let request = FindHoldersRequest { trees, max_age, timeout: self.environment.get_remaining_time(deadline) };
        let Some(reply) = self.ask_gateways(gateways, &request).await else {
            // The silence of congested gateways is no failure, and the holders would be congested by all laptops.
            if gateways.is_empty() || !self.environment.retry_budget.is_congested(self.environment.get_time()) {
                self.ask_servers_once(queries, start_time.saturating_sub(max_age)).await;
            }
            return;
        };
        let time = start_time.saturating_sub(max_age);
        for (query, TreeHolders { holders, empty_stripes, is_absent }) in queries.iter_mut().zip(reply.trees) {
            for (holder, roster_version) in holders {
                self.add_confirmation(query, Confirmation { holder, time, roster_version }, empty_stripes);
            }
            query.is_absent = is_absent;
        }
        // The gateway may be cut off from servers that this laptop reaches.
        let mut skipped_servers = self.list_other_live_servers();
        skipped_servers.retain(|server| reply.skipped_servers.contains(server));
        let absences = Vec::from_iter(queries.iter_mut().map(|query| std::mem::take(&mut query.is_absent)));
        let is_complete = self.request_confirmations(queries, |_| skipped_servers.clone()).await;
        queries.iter_mut().zip(absences).for_each(|(query, is_absent)| query.is_absent = is_absent && is_complete);
    }

    /// Returns the age up to which a confirmation of `queries` follows every failure and voiding that this peer knows of.
    fn compute_max_age(&self, queries: &[&mut Query]) -> Duration {
        let (topology, now) = (self.get_topology(), self.environment.get_time());
        let down_servers = topology
            .iterate_servers()
            .filter(|server| server.id != topology.local_peer && !self.liveness.is_live(server.id));
        let max_age = down_servers.map(|server| self.liveness.get_downtime(server.id)).fold(MAX_SHARED_AGE, Ord::min);
        let cache = self.confirmations.0.lock();
        let void_times = queries.iter().filter_map(|query| cache.peek(&query.tree)?.void_time);
        void_times.map(|time| now.saturating_sub(time)).fold(max_age, Ord::min)
    }

    /// Sends `request` to the first of `gateways`, and to the next whenever one stops answering pings.
    async fn ask_gateways(&self, gateways: &[PeerId], request: &FindHoldersRequest) -> Option<FindHoldersReply> {
        let mut unasked = gateways.iter().copied();
        let start_attempt = |_| {
            let gateway = unasked.next()?;
            let result = self.call_while_responsive(gateway, request.clone(), request.timeout).map(Result::ok);
            let is_congested = self.environment.retry_budget.is_congested(self.environment.get_time());
            let hedge =
                self.wait_until_unresponsive(gateway, if is_congested { Tolerance::High } else { Tolerance::Low });
            Some(Attempt { result, hedge, hedges_on_failure: true })
        };
        run_hedged(start_attempt).await
    }

    pub(crate) async fn handle_find_holders(
        self: Arc<Self>,
        _: PeerId,
        request: FindHoldersRequest,
    ) -> FindHoldersReply {
        let (environment, topology) = (&self.environment, self.get_topology());
        let min_time = environment.get_time().saturating_sub(request.max_age.min(MAX_SHARED_AGE));
        let (live_servers, mut queries, mut own_holders) = (self.list_other_live_servers(), Vec::new(), Vec::new());
        for (tree @ (file_key, root), missing, first_servers) in request.trees.into_iter().take(MAX_REQUEST_ITEMS) {
            let stripes = self.find_retained_stripes(file_key, root).await;
            let empty_stripes =
                self.find_empty_stripes(root, StripeSet(if stripes.0 == 0 { 0 } else { !stripes.0 })).await;
            let likely_holders = live_servers.iter().copied().filter(|server| first_servers.contains(server)).collect();
            queries.push(Query::new(tree, StripeSet(missing.0 & !(stripes.0 | empty_stripes.0)), likely_holders));
            own_holders
                .push((Holder { peer: environment.peer_id, boot_id: environment.boot_id, stripes }, empty_stripes));
        }
        let mut references = Vec::from_iter(&mut queries);
        let resolution = self.ask_servers_once(&mut references, min_time);
        environment.run_with_timeout(request.timeout.min(MAX_QUERY_TIME), resolution).await.ok();
        let describe_tree = |(query, (own_holder, own_empty_stripes)): (Query, (Holder, StripeSet))| {
            let (confirmations, empty_stripes) = self.list_recent_confirmations(query.tree, min_time);
            let holders = confirmations.into_iter().map(|it| (it.holder, it.roster_version));
            TreeHolders {
                holders: holders
                    .chain((own_holder.stripes.0 != 0).then_some((own_holder, topology.roster.version)))
                    .collect(),
                empty_stripes: StripeSet(empty_stripes.0 | own_empty_stripes.0),
                is_absent: query.is_absent,
            }
        };
        let is_skipped = |server: &PeerId| *server != environment.peer_id && !live_servers.contains(server);
        FindHoldersReply {
            trees: queries.into_iter().zip(own_holders).map(describe_tree).collect(),
            skipped_servers: topology.iterate_servers().map(|server| server.id).filter(is_skipped).collect(),
        }
    }

    /// Returns the confirmations of `tree` since `min_time` whose holders have run ever since, and its empty stripes.
    fn list_recent_confirmations(
        &self,
        tree: (FileKey, TreeRoot),
        min_time: MonotonicTime,
    ) -> (Vec<Confirmation>, StripeSet) {
        let (mut confirmations, empty_stripes, void_time) = (self.confirmations.0.lock().peek(&tree))
            .map(|entry| (entry.holders.clone(), entry.empty_stripes, entry.void_time))
            .unwrap_or_default();
        confirmations.retain(|&Confirmation { holder, time, .. }| {
            time >= min_time
                && void_time <= Some(time)
                && self.liveness.get_boot_id(holder.peer) == Some(holder.boot_id)
        });
        (confirmations, empty_stripes)
    }

    /// Like [`Self::ask_servers`], but it counts the confirmations since `min_time`, and waits for the running request about
    /// a tree instead of sending another.
    async fn ask_servers_once(&self, queries: &mut [&mut Query], min_time: MonotonicTime) {
        let mut pending = Vec::from_iter(queries.iter_mut().map(|query| &mut **query));
        let mut has_waited = false;
        while !pending.is_empty() {
            let (completion_guard, completion) = oneshot::channel::<()>();
            let (completion, mut other_requests, mut own_queries) = (completion.shared(), Vec::new(), Vec::new());
            for query in std::mem::take(&mut pending) {
                let (confirmations, empty_stripes) = self.list_recent_confirmations(query.tree, min_time);
                confirmations.iter().for_each(|it| query.missing.0 &= !(it.holder.stripes.0 | empty_stripes.0));
                if query.is_resolved() {
                    continue;
                }
                let mut cache = self.confirmations.0.lock();
                let entry = cache.entry(query.tree).or_insert_with(Confirmations::default);
                if let Some(request) = entry.shared_request.clone().filter(|it| it.clone().now_or_never().is_none()) {
                    other_requests.push(request);
                    pending.push(query);
                } else if entry.next_search_at > self.environment.get_time() && has_waited {
                    // The awaited search has asked the likely holders too.
                    query.is_absent = entry.is_search_complete;
                } else {
                    entry.shared_request = Some(completion.clone());
                    own_queries.push(query);
                }
            }
            self.ask_servers(&mut own_queries).await;
            has_waited = true;
            drop(completion_guard);
            join_all(other_requests).await;
        }
    }
}
