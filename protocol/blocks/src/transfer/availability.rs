//! Whether content can be fetched now, and which servers hold it.

mod site_queries;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::StreamExt;
use futures::channel::oneshot;
use futures::future::{Shared, join_all};
use futures::stream::FuturesUnordered;
use hashlink::LruCache;
use meshdrive_core::content::{Availability, Content, Holder, Presence, REPLICA_COUNT, StripeSet, TreeRoot};
use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::{FileKey, PeerId};
use parking_lot::Mutex;

use crate::transfer::BlockService;
use crate::transfer::messages::{ConfirmReply, ConfirmRequest, MAX_REQUEST_ITEMS};
use crate::transfer::policy::outage::{Confirmation, Outage};
use crate::transfer::policy::placement::Placement;
use crate::transfer::tree_walk::TreeWalk;

/// Trees whose confirmations are remembered.
const MAX_CACHED_TREES: usize = 16_384;
/// After a search of all servers that found too little, the next one for the same tree waits this long.
const SEARCH_INTERVAL: Duration = Duration::from_secs(1);
/// A write waits this long for the holders of the version that it replaces.
const READABILITY_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
struct Confirmations {
    holders: Vec<Confirmation>,
    /// The time of the last [`BlockService::void_statements`]. Only later confirmations count.
    void_time: Option<MonotonicTime>,
    /// Stripes without any chunk.
    empty_stripes: StripeSet,
    next_search_at: MonotonicTime,
    /// Whether every live server has answered the search that set `next_search_at`.
    is_search_complete: bool,
    /// Completes when the last request to the holders that other checks may share has ended.
    shared_request: Option<Shared<oneshot::Receiver<()>>>,
    /// All batches of a download fail together, and one search serves them.
    next_download_search_at: MonotonicTime,
}

/// The holders that confirmed a tree on demand. A confirmation lasts until its holder restarts, or an [`Outage`] voids it.
pub struct ConfirmationCache(Mutex<LruCache<(FileKey, TreeRoot), Confirmations>>);

impl Default for ConfirmationCache {
    fn default() -> Self {
        Self(Mutex::new(LruCache::new(MAX_CACHED_TREES)))
    }
}

/// A tree with stripes for which no live holder is known.
struct Query {
    tree: (FileKey, TreeRoot),
    missing: StripeSet,
    /// The live servers whose statements no longer count.
    likely_holders: Vec<PeerId>,
    /// Whether every live server has answered, so that none holds the `missing` stripes.
    is_absent: bool,
}

impl Query {
    fn new(tree: (FileKey, TreeRoot), missing: StripeSet, likely_holders: Vec<PeerId>) -> Self {
        Self { tree, missing, likely_holders, is_absent: false }
    }

    fn is_resolved(&self) -> bool {
        self.missing.0 == 0
    }
}

#[async_trait]
impl Availability for BlockService {
    async fn check_contents(&self, contents: &[(FileKey, Content)], timeout: Duration) -> Vec<Presence> {
        let deadline = self.environment.get_time().saturating_add(timeout);
        let mut queries = self.build_remote_queries(contents).await;
        if !timeout.is_zero() && !queries.iter().all(Query::is_resolved) {
            self.environment
                .run_with_timeout(timeout, Box::pin(self.resolve_for_site(&mut queries, deadline)))
                .await
                .ok();
        }
        let mut trees = Vec::from_iter(queries.iter().map(|query| (query.tree.1, StripeSet(!query.missing.0))));
        self.add_site_stripes(&mut trees, self.environment.get_remaining_time(deadline)).await;
        let has_timed_out = self.environment.get_time() >= deadline;
        let get_presence = |((_, stripes), query): ((TreeRoot, StripeSet), Query)| match stripes {
            StripeSet::ALL => Presence::Present,
            _ if query.is_absent && !has_timed_out => Presence::Absent,
            _ => Presence::Unknown,
        };
        trees.into_iter().zip(queries).map(get_presence).collect()
    }

    fn prefetch_recent_content(self: Arc<Self>, file_key: FileKey) {
        self.start_tree_prefetch(file_key);
    }
}

impl BlockService {
    /// Returns the stripes of each of `contents` that this peer stores or a live server holds.
    pub(crate) async fn find_held_stripes(
        &self,
        contents: &[(FileKey, Content)],
        timeout: Duration,
    ) -> Vec<(TreeRoot, StripeSet)> {
        let mut queries = self.build_remote_queries(contents).await;
        self.resolve_queries(&mut queries, timeout).await;
        queries.iter().map(|query| (query.tree.1, StripeSet(!query.missing.0))).collect()
    }

    /// Like [`Self::build_queries`], and also subtracts the stripes that this peer stores.
    async fn build_remote_queries(&self, contents: &[(FileKey, Content)]) -> Vec<Query> {
        let mut queries = self.build_queries(contents.iter().map(|(file_key, content)| (*file_key, content)));
        for query in queries.iter_mut().filter(|query| !query.is_resolved()) {
            query.missing.0 &= !self.find_local_stripes(query.tree.1).await.0;
        }
        queries
    }

    pub(crate) async fn handle_confirm(self: Arc<Self>, _sender: PeerId, request: ConfirmRequest) -> ConfirmReply {
        let (mut stripes, mut empty_stripes) = (Vec::new(), Vec::new());
        for (file_key, root) in request.trees.into_iter().take(MAX_REQUEST_ITEMS) {
            let retained = self.find_retained_stripes(file_key, root).await;
            let other_stripes = StripeSet(if retained.0 == 0 { 0 } else { !retained.0 });
            empty_stripes.push(self.find_empty_stripes(root, other_stripes).await);
            stripes.push(retained);
        }
        ConfirmReply { boot_id: self.environment.boot_id, stripes, empty_stripes }
    }

    /// Returns whether each stripe of `content` is on this peer or has a known live holder. It sends no message.
    pub async fn is_readable(&self, file_key: FileKey, content: &Content) -> bool {
        let missing = self.build_query(file_key, content).missing;
        missing.0 == 0 || missing.0 & !self.find_local_stripes(content.root).await.0 == 0
    }

    /// Returns whether each stripe of `content` is on this peer, or a server confirms it now.
    pub async fn confirm_readable(&self, file_key: FileKey, content: &Content) -> bool {
        let local_stripes = self.find_local_stripes(content.root).await;
        self.confirm_other_stripes(file_key, content, local_stripes, READABILITY_TIMEOUT).await
    }

    /// Returns whether live servers retain every stripe of `content`. This peer's cache does not count.
    pub async fn is_served(&self, file_key: FileKey, content: &Content, timeout: Duration) -> bool {
        // No server has the whole tree of a new delta.
        self.is_delta_available(content) && self.build_query(file_key, content).is_resolved() || {
            let retained_stripes = self.find_retained_stripes(file_key, content.root).await;
            self.confirm_other_stripes(file_key, content, retained_stripes, timeout).await
        }
    }

    /// Asks for the stripes besides `own_stripes`. An earlier receipt or confirmation may be that of a released copy.
    async fn confirm_other_stripes(
        &self,
        file_key: FileKey,
        content: &Content,
        own_stripes: StripeSet,
        timeout: Duration,
    ) -> bool {
        let holders = content.list_tree_holders().into_iter().map(|holder| holder.peer);
        let likely_holders = holders.filter(|&peer| self.liveness.is_live(peer)).collect();
        let mut queries = [Query::new((file_key, content.root), StripeSet(!own_stripes.0), likely_holders)];
        self.resolve_queries(&mut queries, timeout).await;
        queries[0].is_resolved()
    }

    /// Returns `content` with the holders that have it now, which repair may have chosen since the save.
    ///
    /// It sends no message while each stripe has a holder whose receipt is still valid.
    pub async fn locate_content(&self, file_key: FileKey, content: &Content, timeout: Duration) -> Content {
        self.locate_holders(file_key, content, timeout).await.0
    }

    /// Like [`Self::locate_content`], and also returns whether each stripe has a live holder other than this peer.
    pub(crate) async fn locate_holders(
        &self,
        file_key: FileKey,
        content: &Content,
        timeout: Duration,
    ) -> (Content, bool) {
        let mut queries = [self.build_query(file_key, content)];
        self.resolve_queries(&mut queries, timeout).await;
        let mut holders = content.holders.clone();
        if queries[0].is_resolved() && !self.is_delta_available(content) {
            // Holders have confirmed the whole tree.
            holders.retain(|holder| !holder.is_delta_holder());
        }
        for holder in self.list_confirmed_holders(file_key, content.root) {
            holders.retain(|other| other.peer != holder.peer || other.is_delta_holder());
            holders.push(holder);
        }
        (Content { root: content.root, holders }, queries[0].is_resolved())
    }

    /// Returns `content` with the servers that retain it now, if one of its holders says that it lacks its share, and
    /// the others have every stripe.
    pub(crate) async fn find_moved_content(&self, file_key: FileKey, content: &Content) -> Option<Content> {
        let (topology, trees) = (self.get_topology(), [(file_key, content.root)]);
        let ask_servers = async |mut servers: Vec<PeerId>| {
            servers.retain(|&server| self.liveness.is_live(server));
            let ask_server =
                |server| self.environment.run_with_timeout(READABILITY_TIMEOUT, self.confirm_shares(server, &trees));
            let replies = join_all(servers.into_iter().map(ask_server)).await.into_iter();
            Vec::from_iter(replies.filter_map(|reply| Some(reply.ok()??.pop()?.0)))
        };
        let named = Placement::from_holders(&content.holders);
        let mut holders = ask_servers(named.iterate_peers().collect()).await;
        holders.iter().any(|holder| named.get_stripes(holder.peer).0 & !holder.stripes.0 != 0).then_some(())?;
        let servers = topology.iterate_servers().map(|server| server.id);
        holders.extend(ask_servers(servers.filter(|&server| named.get_stripes(server).0 == 0).collect()).await);
        holders.retain(|holder| holder.stripes.0 != 0);
        let delta_holders = content.holders.iter().filter(|holder| holder.is_delta_holder());
        let moved =
            Content { root: content.root, holders: holders.into_iter().chain(delta_holders.copied()).collect() };
        (moved.count_replicas(|_| true) > 0).then_some(moved)
    }

    /// Asks the likely holders and then all servers. After `timeout`, the remaining queries stay unresolved.
    async fn resolve_queries(&self, queries: &mut [Query], timeout: Duration) {
        if !timeout.is_zero() && !queries.iter().all(Query::is_resolved) {
            let mut queries = Vec::from_iter(queries);
            self.environment.run_with_timeout(timeout, self.ask_servers(&mut queries)).await.ok();
        }
    }

    async fn ask_servers(&self, queries: &mut [&mut Query]) {
        self.request_confirmations(queries, |query| query.likely_holders.clone()).await;
        self.search_servers(queries).await;
    }

    /// Asks `server` which stripes of each of `trees` it holds completely, empty ones included. Returns `None` if it does
    /// not answer.
    pub async fn confirm_references(&self, server: PeerId, trees: &[(FileKey, TreeRoot)]) -> Option<Vec<Holder>> {
        let add_empty_stripes =
            |(holder, empty): (Holder, StripeSet)| Holder { stripes: StripeSet(holder.stripes.0 | empty.0), ..holder };
        Some(self.confirm_shares(server, trees).await?.into_iter().map(add_empty_stripes).collect())
    }

    /// Like [`Self::confirm_references`], but returns the empty stripes outside the share of `server` separately. A save
    /// that builds on the tree must not assign them to it.
    async fn confirm_shares(&self, server: PeerId, trees: &[(FileKey, TreeRoot)]) -> Option<Vec<(Holder, StripeSet)>> {
        /// Covers a server that reads the index pages of many large files from disk.
        const CONFIRM_TIMEOUT: Duration = Duration::from_secs(30);
        let mut holders = Vec::with_capacity(trees.len());
        for batch in trees.chunks(MAX_REQUEST_ITEMS) {
            let request = ConfirmRequest { trees: batch.to_vec() };
            let ConfirmReply { boot_id, stripes, empty_stripes } =
                self.call_while_responsive(server, request, CONFIRM_TIMEOUT).await.ok()?;
            holders.extend(
                stripes.into_iter().map(|stripes| Holder { peer: server, boot_id, stripes }).zip(empty_stripes),
            );
        }
        (holders.len() == trees.len()).then_some(holders)
    }

    /// Returns the servers that have confirmed `root` on demand.
    pub(crate) fn list_confirmed_holders(&self, file_key: FileKey, root: TreeRoot) -> Vec<Holder> {
        let mut cache = self.confirmations.0.lock();
        cache.get(&(file_key, root)).iter().flat_map(|entry| &entry.holders).map(|it| it.holder).collect()
    }

    /// Voids the receipts and the confirmations of `root` on this peer, because its holders seem to lack it.
    pub fn void_statements(&self, file_key: FileKey, root: TreeRoot) {
        let mut cache = self.confirmations.0.lock();
        cache.entry((file_key, root)).or_insert_with(Confirmations::default).void_time =
            Some(self.environment.get_time());
    }

    /// Asks all live servers for `root`, until each of `stripes` has a holder in [`Self::list_confirmed_holders`].
    pub(crate) async fn search_holders(&self, file_key: FileKey, root: TreeRoot, stripes: StripeSet) {
        {
            let (mut cache, now) = (self.confirmations.0.lock(), self.environment.get_time());
            let entry = cache.entry((file_key, root)).or_insert_with(Confirmations::default);
            if entry.next_download_search_at > now {
                return;
            }
            entry.next_download_search_at = now + SEARCH_INTERVAL;
        }
        self.search_servers(&mut [&mut Query::new((file_key, root), stripes, Vec::new())]).await;
    }

    fn build_query(&self, file_key: FileKey, content: &Content) -> Query {
        self.build_queries([(file_key, content)].into_iter()).swap_remove(0)
    }

    /// Subtracts from each of `contents` the stripes that valid receipts or cached confirmations cover.
    fn build_queries<'a>(&self, contents: impl Iterator<Item = (FileKey, &'a Content)>) -> Vec<Query> {
        let topology = self.get_topology();
        let outage = Outage::new(&topology, &*self.liveness, self.environment.get_time());
        let build_query = |(file_key, content): (FileKey, &Content)| {
            let tree = (file_key, content.root);
            let mut query = Query::new(tree, StripeSet::ALL, Vec::new());
            let (confirmations, empty_stripes, void_time) = (self.confirmations.0.lock().get(&tree))
                .map(|entry| (entry.holders.clone(), entry.empty_stripes, entry.void_time))
                .unwrap_or_default();
            let failures = outage.list_failures_since_receipts(file_key, &content.holders);
            let has_delta = self.is_delta_available(content);
            for holder in if has_delta { content.holders.clone() } else { content.list_tree_holders() } {
                self.apply_holder(&mut query, holder, void_time.is_some() || failures.may_include_keepers(holder.peer));
            }
            if !query.is_resolved() {
                for confirmation @ Confirmation { holder, time, .. } in confirmations {
                    let failures = outage.list_failures_since_confirmation(file_key, &confirmation);
                    let is_void = void_time > Some(time) || failures.may_include_keepers(holder.peer);
                    self.apply_holder(&mut query, holder, is_void);
                }
                // The holder of any other stripe has the index pages.
                if query.missing != StripeSet::ALL {
                    query.missing.0 &= !empty_stripes.0;
                }
            }
            query
        };
        contents.map(build_query).collect()
    }

    /// Returns whether `content` has a delta whose voters are live. The other holders' boot IDs then count, although
    /// they vouch only for the predecessor. Among 3 of 5 acceptors is also one that voted for the predecessor's delta.
    fn is_delta_available(&self, content: &Content) -> bool {
        let is_live = |holder: &&Holder| match holder.peer == self.environment.peer_id {
            true => holder.boot_id == self.environment.boot_id,
            false => self.liveness.get_boot_id(holder.peer) == Some(holder.boot_id),
        };
        content.holders.iter().filter(|holder| holder.is_delta_holder()).filter(is_live).count() >= REPLICA_COUNT
    }

    /// Counts the stripes of a live `holder`, or has it asked if it has restarted or its statement `is_void`.
    fn apply_holder(&self, query: &mut Query, holder: Holder, is_void: bool) {
        match self.liveness.get_boot_id(holder.peer).filter(|_| holder.peer != self.environment.peer_id) {
            Some(boot_id) if boot_id == holder.boot_id && !is_void => query.missing.0 &= !holder.stripes.0,
            Some(_) if !query.likely_holders.contains(&holder.peer) => query.likely_holders.push(holder.peer),
            _ => {}
        }
    }

    /// Returns the stripes of `root` whose chunks are all stored here, or none if an index page is missing.
    pub(crate) async fn find_local_stripes(&self, root: TreeRoot) -> StripeSet {
        let Ok(objects) = TreeWalk::new(root, None).list_objects(&*self.store).await else {
            return StripeSet::default();
        };
        let missing = objects.iter().filter(|object| !self.store.contains(object.id));
        StripeSet(missing.fold(u64::MAX, |stripes, object| stripes & !(1 << StripeSet::get_stripe(object.id))))
    }

    /// Asks every live server, because repair may have moved the content to any of them.
    async fn search_servers(&self, queries: &mut [&mut Query]) {
        let (servers, started_at) = (self.list_other_live_servers(), self.environment.get_time());
        let list_servers = |query: &Query| match self.confirmations.0.lock().get(&query.tree) {
            Some(entry) if entry.next_search_at > started_at => Vec::new(),
            _ => servers.clone(),
        };
        let is_complete = self.request_confirmations(queries, list_servers).await;
        let mut cache = self.confirmations.0.lock();
        for query in queries.iter_mut().filter(|query| !query.is_resolved()) {
            let entry = cache.entry(query.tree).or_insert_with(Confirmations::default);
            if entry.next_search_at <= started_at {
                (entry.next_search_at, entry.is_search_complete) =
                    (self.environment.get_time() + SEARCH_INTERVAL, is_complete);
            }
            query.is_absent = is_complete && entry.is_search_complete;
        }
    }

    fn list_other_live_servers(&self) -> Vec<PeerId> {
        let mut servers: Vec<PeerId> = self.get_topology().iterate_servers().map(|server| server.id).collect();
        servers.retain(|&server| server != self.environment.peer_id && self.liveness.is_live(server));
        servers
    }

    /// Sends one request to each server that `list_servers` names for an unresolved query. Returns as soon as all
    /// queries are resolved. Returns `false` if a request has failed.
    async fn request_confirmations(
        &self,
        queries: &mut [&mut Query],
        list_servers: impl Fn(&Query) -> Vec<PeerId>,
    ) -> bool {
        let mut indexes_by_server = BTreeMap::<PeerId, Vec<usize>>::new();
        for (index, query) in queries.iter().enumerate().filter(|(_, query)| !query.is_resolved()) {
            list_servers(query).into_iter().for_each(|server| indexes_by_server.entry(server).or_default().push(index));
        }
        let (time, roster_version) = (self.environment.get_time(), self.get_topology().roster.version);
        let (mut replies, mut is_complete) = (FuturesUnordered::new(), true);
        for (server, indexes) in indexes_by_server {
            let trees: Vec<_> = indexes.iter().map(|&index| queries[index].tree).collect();
            replies.push(async move { (indexes, self.confirm_shares(server, &trees).await.unwrap_or_default()) });
        }
        while !queries.iter().all(|query| query.is_resolved())
            && let Some((indexes, holders)) = replies.next().await
        {
            is_complete &= !holders.is_empty();
            for (index, (holder, empty_stripes)) in indexes.into_iter().zip(holders) {
                self.add_confirmation(queries[index], Confirmation { holder, time, roster_version }, empty_stripes);
            }
        }
        is_complete
    }

    /// Subtracts the stripes of `confirmation` and `empty_stripes` from `query`, and caches both.
    fn add_confirmation(&self, query: &mut Query, confirmation: Confirmation, empty_stripes: StripeSet) {
        let (mut cache, holder) = (self.confirmations.0.lock(), confirmation.holder);
        query.missing.0 &= !(holder.stripes.0 | empty_stripes.0);
        let entry = cache.entry(query.tree).or_insert_with(Confirmations::default);
        entry.empty_stripes.0 |= empty_stripes.0;
        entry.holders.retain(|other| other.holder.peer != holder.peer);
        entry.holders.extend((holder.stripes.0 != 0).then_some(confirmation));
    }
}
