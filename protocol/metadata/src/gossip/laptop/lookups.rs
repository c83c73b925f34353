//! A laptop's requests for heads, and the subscriptions that make most of them unnecessary.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::{Either, Shared, join_all, select};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, stream};
use meshdrive_consensus::heads::Voucher;
use meshdrive_core::content::Availability;
use meshdrive_core::disk_mutex::DiskMutex;
use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::{DirectoryId, FileKey, NameHash, PeerId, RosterVersion, ShardId, Slot};
use meshdrive_core::liveness::Liveness;
use meshdrive_core::record::LogId;
use meshdrive_core::roster::LinkClass;
use meshdrive_core::volumes::Scope;
use parking_lot::Mutex;

use super::attachments::ConnectionId;
use super::coverage::CoverageMarks;
use super::polling::Poller;
use super::subscriptions::{SubscriptionState, Subscriptions};
use crate::gossip::context::Context;
use crate::gossip::hedging::HedgeTiming;
use crate::gossip::messages::{
    ClosureReply, Coverage, FilesReply, HeadQuery, LookUpFiles, PartRange, QueryClosures, QueryHeads, QueryReply,
    SUBSCRIPTION_LIFETIME,
};
use crate::gossip::source::CoveredPage;

/// How late a reply may be, besides the round trips, before a read uses the stored heads or asks again.
const REPLY_TIMEOUT: Duration = Duration::from_millis(750);
/// Time for a server to read one page of a directory.
const QUERY_SERVICE_TIME: Duration = Duration::from_millis(25);
/// A page is requested from the next server too after this time, even if its own server answers probes.
const MAX_PAGE_DELAY: Duration = Duration::from_millis(1500);
/// A server counts as stalled if its probe takes this multiple of the time of another server's.
const STALL_FACTOR: u32 = 4;
/// Time for a server at a well-connected site to run a quorum sync.
const SYNC_SERVICE_TIME: Duration = Duration::from_millis(300);
/// The longest pause within a reply on a congested link.
const MAX_REPLY_PAUSE: Duration = Duration::from_secs(5);
/// Bytes that arrived this shortly before a request count as arriving during it.
const RECENT_REPLY_AGE: Duration = Duration::from_millis(200);

pub(super) struct LookupClient {
    context: Arc<Context>,
    poller: Arc<Poller>,
    marks: Arc<CoverageMarks>,
    availability: Arc<dyn Availability>,
    subscriptions: DiskMutex<Subscriptions>,
    unanswered_lookups: Mutex<BTreeMap<FileKey, Shared<oneshot::Receiver<()>>>>,
}

impl LookupClient {
    pub fn new(
        context: Arc<Context>,
        poller: Arc<Poller>,
        marks: Arc<CoverageMarks>,
        availability: Arc<dyn Availability>,
    ) -> Arc<Self> {
        let (subscriptions, unanswered_lookups) = Default::default();
        Arc::new(Self { context, poller, marks, availability, subscriptions, unanswered_lookups })
    }

    /// Returns whether a read of `file_key` needs no lookup. It renews a partial subscription in the background.
    pub fn check_subscription(self: &Arc<Self>, file_key: FileKey) -> bool {
        let Context { environment, heads, .. } = &*self.context;
        let (shard, slot) = (self.context.get_shard(file_key.directory), heads.get_slot(LogId::File(file_key)));
        let connections = Vec::from_iter(self.list_synced_servers(shard).into_iter().map(|(_, id)| id));
        let state = self.subscriptions.lock().get_state(file_key, slot, &connections, environment.get_time());
        if state == SubscriptionState::Partial {
            drop(self.start_lookup(&[file_key], Some(file_key)));
        }
        state != SubscriptionState::Missing
    }

    fn list_synced_servers(&self, shard: ShardId) -> Vec<(PeerId, ConnectionId)> {
        let roster = self.context.roster.get_roster();
        self.poller.attachments.lock().iterate_synced_servers(&roster, shard).collect()
    }

    fn compute_timeout(&self, server: PeerId) -> Duration {
        REPLY_TIMEOUT + self.context.liveness.estimate_round_trip(server) * 8
    }

    /// Asks all connected servers for `file_keys`, which are in one scope. The result completes at the first reply with current coverage, or
    /// after all.
    ///
    /// Concurrent calls for a file share one lookup: every save into a new directory asks for that directory. The content
    /// of `read_key` may be read next.
    pub fn start_lookup(
        self: &Arc<Self>,
        file_keys: &[FileKey],
        read_key: Option<FileKey>,
    ) -> impl Future<Output = ()> + use<> {
        let mut lookups = self.unanswered_lookups.lock();
        let new_keys = Vec::from_iter(file_keys.iter().copied().filter(|file_key| !lookups.contains_key(file_key)));
        if !new_keys.is_empty() {
            let (first_reply_guard, first_reply) = oneshot::channel();
            lookups.extend(new_keys.iter().copied().zip(std::iter::repeat(first_reply.shared())));
            self.context.environment.spawn(self.clone().collect_replies(new_keys, read_key, first_reply_guard));
        }
        join_all(Vec::from_iter(file_keys.iter().map(|file_key| lookups[file_key].clone()))).map(drop)
    }

    /// Returns how long a lookup waits for a reply before it also fetches the file's content, or `None` if it never does.
    ///
    /// Without a server on the LAN, the lookup and the fetch would take a WAN round trip each.
    fn get_prefetch_delay(&self, file_key: FileKey) -> Option<Duration> {
        let Context { environment, liveness, .. } = &*self.context;
        let (topology, shard) = (liveness.get_topology(), self.context.get_shard(file_key.directory));
        let servers = self.list_synced_servers(shard);
        if servers.is_empty() || topology.get_link_class(environment.peer_id) != LinkClass::Fibre {
            None
        } else if servers.iter().any(|&(server, _)| topology.is_local(server) && !liveness.is_suspect(server)) {
            topology
                .may_lose_all_local_servers()
                .then(|| liveness.suspicions.get_reply_timeout(environment.get_time()) / 2)
        } else {
            Some(Duration::ZERO)
        }
    }

    /// Drops `first_reply_guard` at the first current reply. The files are subscribed from the first confirmation on.
    async fn collect_replies(
        self: Arc<Self>,
        file_keys: Vec<FileKey>,
        read_key: Option<FileKey>,
        first_reply_guard: oneshot::Sender<()>,
    ) {
        let Context { environment, heads, liveness, metrics, .. } = &*self.context;
        let known_slots = file_keys.iter().map(|&file_key| (file_key, heads.get_slot(LogId::File(file_key)))).collect();
        let (request, start_time) = (LookUpFiles { boot_id: environment.boot_id, known_slots }, environment.get_time());
        let (mut calls, mut servers, mut pending) = (FuturesUnordered::new(), Vec::new(), Vec::new());
        {
            let (scope, attachments) = (self.context.get_scope(file_keys[0].directory), self.poller.attachments.lock());
            for (server, session_id) in attachments.list_sessions(scope) {
                servers.push((server, session_id, attachments.get_connection(server)));
                pending.extend(attachments.get_connection(server));
            }
        }
        for &session in &servers {
            calls.push(
                environment
                    .call(session.0, &request, self.compute_timeout(session.0))
                    .map(move |result| (session, result)),
            );
        }
        metrics.lookups.inc_by(u64::from(!servers.is_empty()));
        let mut early_result = None;
        if let Some(file_key) = read_key
            && let Some(delay) = self.get_prefetch_delay(file_key)
        {
            early_result = environment.run_with_timeout(delay, calls.next()).await.ok().flatten();
            if !matches!(early_result, Some((_, Ok(_)))) {
                self.availability.clone().prefetch_recent_content(file_key);
            }
        }
        let mut first_reply_guard = Some(first_reply_guard);
        let mut release_callers = || {
            if let Some(_guard) = first_reply_guard.take() {
                let mut lookups = self.unanswered_lookups.lock();
                file_keys.iter().for_each(|file_key| _ = lookups.remove(file_key));
            }
        };
        let (mut results, mut confirmations) = (stream::iter(early_result).chain(calls), Vec::new());
        while let Some(((server, session_id, connection), result)) = results.next().await {
            if result.is_ok() && liveness.get_topology().is_local(server) {
                liveness.suspicions.record_reply_time(environment.get_time() - start_time, environment.get_time());
            }
            let reply = match result {
                Ok(answer) if self.store_reply(server, &request, &answer).await => Some(answer.0),
                _ => None,
            };
            pending.retain(|&other| Some(other) != connection);
            let confirmation = reply.as_ref().filter(|reply| session_id.is_some() && reply.subscribed_in == session_id);
            confirmations.extend(connection.zip(confirmation.map(|reply| list_subscribed_slots(&request, reply))));
            for (index, &file_key) in file_keys.iter().enumerate() {
                let slots = confirmations.iter().map(|(connection, slots)| (*connection, slots[index]));
                self.subscriptions.lock().update_file(file_key, slots, &pending, start_time + SUBSCRIPTION_LIFETIME);
            }
            if reply.is_some() {
                release_callers();
            }
        }
        release_callers();
    }

    /// Returns whether a server that has last synced after `checkpoint` may supply heads of `directory`.
    fn admit_server(&self, directory: DirectoryId, checkpoint: RosterVersion) -> bool {
        self.context.horizon.admit_server(self.context.get_scope(directory), checkpoint)
    }

    /// Returns whether `reply` is valid and makes every requested file current.
    async fn store_reply(
        &self,
        server: PeerId,
        request: &LookUpFiles,
        answer: &(FilesReply, Voucher, RosterVersion),
    ) -> bool {
        let (reply, voucher, checkpoint) = answer;
        let is_admitted = |&(file_key, _): &(FileKey, Slot)| self.admit_server(file_key.directory, *checkpoint);
        let is_usable =
            reply.coverages.len() == request.known_slots.len() && request.known_slots.first().is_none_or(is_admitted);
        if !is_usable || self.context.add_vouched_records(&reply.newer_heads, server, Some(voucher)).await.is_err() {
            return false;
        }
        for (&(file_key, _), &coverage) in request.known_slots.iter().zip(&reply.coverages) {
            self.marks.record_file(file_key, coverage);
        }
        reply.coverages.iter().all(|&coverage| coverage == Coverage::Current)
    }

    /// Returns whether a server that has synced after `checkpoint` has confirmed the heads of all `file_keys`.
    ///
    /// There is at least one, and all are in one scope.
    pub async fn confirm_files(&self, file_keys: &[FileKey], checkpoint: RosterVersion, timeout: Duration) -> bool {
        let Context { environment, heads, hedger, .. } = &*self.context;
        let known_slots = file_keys.iter().map(|&file_key| (file_key, heads.get_slot(LogId::File(file_key)))).collect();
        let (request, timing) = (
            LookUpFiles { boot_id: environment.boot_id, known_slots },
            HedgeTiming { service_time: timeout / 16, timeout },
        );
        let is_synced = |answer: &(_, _, RosterVersion)| answer.2 >= checkpoint;
        let servers = self.list_nearest_servers(self.context.get_scope(file_keys[0].directory));
        match hedger.call_any(servers, &request, timing, is_synced).await {
            Some((server, answer)) if is_synced(&answer) => self.store_reply(server, &request, &answer).await,
            _ => false,
        }
    }

    /// Like [`Self::confirm_files`], for one page of a directory. Returns the end of the page.
    pub async fn confirm_page(
        &self,
        query: HeadQuery,
        checkpoint: RosterVersion,
        timeout: Duration,
    ) -> Option<Option<NameHash>> {
        let request = QueryHeads { boot_id: self.context.environment.boot_id, query, is_latest: false };
        let page = self.send_query(request, HedgeTiming { service_time: timeout / 16, timeout }, checkpoint).await?;
        (page.coverage == Coverage::Current).then_some(page.end)
    }

    /// Returns the query for one page of `directory`, which leaves out the heads that are stored here.
    pub fn build_page_query(&self, directory: DirectoryId, after: Option<NameHash>, limit: usize) -> HeadQuery {
        let heads = self.context.heads.list_directory(directory, after, limit);
        let known_slots = heads.iter().filter_map(|head| Some((head.get_file_key()?.name_hash, head.slot))).collect();
        HeadQuery::Page { directory, after, limit, known_slots }
    }

    /// Returns the connected servers to ask about `scope`, the nearest first.
    pub fn list_nearest_servers(&self, scope: Scope) -> Vec<PeerId> {
        let mut servers: Vec<PeerId> =
            self.poller.attachments.lock().list_sessions(scope).iter().map(|session| session.0).collect();
        servers.sort_by_cached_key(|&server| self.context.liveness.estimate_round_trip(server));
        servers
    }

    /// Stores the answers for the first `ranges` from a connected server that knows any, and returns their number.
    pub async fn query_closures(&self, ranges: &[PartRange], timeout: Duration) -> usize {
        let scope = ranges.first().map_or(Scope::HashShards, |range| self.context.get_scope(range.file_key.directory));
        let (servers, request) = (self.list_nearest_servers(scope), QueryClosures(ranges.to_vec()));
        // A summary can take long on a slow link, which the replies of further servers would fill.
        let timing = HedgeTiming { service_time: timeout / 4, timeout };
        let is_known = |(replies, _): &(Vec<_>, _)| replies.iter().any(|reply| !matches!(reply, ClosureReply::Unknown));
        let deadline = self.context.environment.get_time() + timeout;
        let Some((server, (replies, position))) =
            self.context.hedger.call_any(servers, &request, timing, is_known).await
        else {
            return 0;
        };
        if replies.iter().any(|reply| matches!(reply, ClosureReply::Summary(_))) {
            let Context { environment, roster, .. } = &*self.context;
            let has_roster =
                roster.fetch_position(position, server, environment.get_remaining_time(deadline)).await.is_ok();
            let crossing = self.context.wait_for_crossing(scope, environment.get_remaining_time(deadline));
            if !has_roster || !crossing.await {
                return 0;
            }
        }
        ranges.iter().zip(&replies).map(|(&range, reply)| self.context.store_closure(range, reply)).count()
    }

    /// Returns whether a connected server answers a request that has no content.
    pub async fn probe_servers(&self, scope: Scope) -> bool {
        let servers = self.list_nearest_servers(scope);
        let Some(&farthest_server) = servers.last() else { return false };
        let timing =
            HedgeTiming { service_time: QUERY_SERVICE_TIME, timeout: self.compute_timeout(farthest_server) * 2 };
        let request = LookUpFiles { boot_id: self.context.environment.boot_id, known_slots: Vec::new() };
        self.context.hedger.call_any(servers, &request, timing, |_| true).await.is_some()
    }

    /// Returns whether bytes of any reply from a server are still arriving, since about `start_time` if that is given. On a
    /// congested link they do while probes and polls time out.
    pub fn is_receiving(&self, start_time: Option<MonotonicTime>) -> bool {
        let now = self.context.environment.get_time();
        let age = start_time.map_or(MAX_REPLY_PAUSE, |start_time| now - start_time + RECENT_REPLY_AGE);
        self.has_received_within(age.min(MAX_REPLY_PAUSE))
    }

    /// Returns whether the last byte of a reply from any server is younger than `max_idle_time`.
    pub fn has_received_within(&self, max_idle_time: Duration) -> bool {
        let Context { environment, roster, .. } = &*self.context;
        let roster = roster.get_roster();
        let mut idle_times =
            roster.iterate_servers().filter_map(|server| environment.transport.get_reply_idle_time(server.id));
        idle_times.any(|idle_time| idle_time < max_idle_time)
    }

    /// Returns the round-trip time to the nearest connected server, or zero without one.
    pub fn estimate_round_trip(&self, scope: Scope) -> Duration {
        self.list_nearest_servers(scope)
            .first()
            .map_or(Duration::ZERO, |&server| self.context.liveness.estimate_round_trip(server))
    }

    /// Stores the heads that the nearest connected server finds for `query`, within `timeout`.
    ///
    /// If `is_latest`, the server first runs a quorum sync. No other server is asked during `transfer_time`.
    pub async fn query_heads(
        &self,
        query: HeadQuery,
        is_latest: bool,
        transfer_time: Option<Duration>,
        timeout: Duration,
    ) -> Option<CoveredPage> {
        let service_time = if is_latest { SYNC_SERVICE_TIME } else { QUERY_SERVICE_TIME };
        let timing =
            HedgeTiming { service_time: service_time + transfer_time.unwrap_or_default().min(timeout / 4), timeout };
        self.send_query(QueryHeads { boot_id: self.context.environment.boot_id, query, is_latest }, timing, 0).await
    }

    /// Completes when a query should go to the next of `servers` too: after `delay` at the earliest, and then as soon as
    /// another server answers a probe much sooner than `server`.
    ///
    /// A page that is merely late shows a busy server, link or laptop, to which a second page would add. A `latest` query
    /// may wait for a quorum that only the next server reaches.
    async fn wait_for_stall(&self, server: PeerId, servers: &[PeerId], delay: Duration, is_latest: bool) {
        let Context { environment, liveness, .. } = &*self.context;
        let probe = LookUpFiles { boot_id: environment.boot_id, known_slots: Vec::new() };
        let detect_stall = async {
            let mut interval = delay;
            loop {
                let (start_time, reply) = (environment.get_time(), environment.call(server, &probe, MAX_PAGE_DELAY));
                let wait_for_others = async {
                    environment.sleep(liveness.estimate_round_trip(server) * 3 / 2).await;
                    let others = servers.iter().filter(|&&other| other != server);
                    let mut replies = FuturesUnordered::from_iter(
                        others.map(|&other| environment.call(other, &probe, MAX_PAGE_DELAY)),
                    );
                    while replies.next().await.is_some_and(|reply| reply.is_err()) {}
                    environment.sleep((environment.get_time() - start_time) * (STALL_FACTOR - 1)).await;
                };
                if !matches!(select(pin!(reply), pin!(wait_for_others)).await, Either::Left((Ok(_), _))) {
                    return;
                }
                interval *= 2;
                environment.sleep(interval).await;
            }
        };
        environment.sleep(delay).await;
        if !is_latest {
            _ = environment.run_with_timeout(MAX_PAGE_DELAY.saturating_sub(delay), detect_stall).await;
        }
    }

    /// Stores the reply of the nearest connected server that has synced after `min_checkpoint`.
    async fn send_query(
        &self,
        request: QueryHeads,
        timing: HedgeTiming,
        min_checkpoint: RosterVersion,
    ) -> Option<CoveredPage> {
        let (hedger, directory) = (&self.context.hedger, request.query.get_directory());
        let is_admitted = |checkpoint| checkpoint >= min_checkpoint && self.admit_server(directory, checkpoint);
        let servers = self.list_nearest_servers(self.context.get_scope(directory));
        let is_final = |(reply, _, checkpoint): &(QueryReply, Voucher, RosterVersion)| {
            reply.coverage == Coverage::Current && is_admitted(*checkpoint)
        };
        let wait_for_hedge = |server, delay| self.wait_for_stall(server, &servers, delay, request.is_latest);
        let (server, (reply, voucher, checkpoint)) =
            hedger.call_with_hedge(servers.clone(), &request, timing, is_final, wait_for_hedge).await?;
        is_admitted(checkpoint).then_some(())?;
        self.context.add_vouched_records(&reply.heads, server, Some(&voucher)).await.ok()?;
        let page = CoveredPage { coverage: reply.coverage, end: reply.end };
        if let HeadQuery::Page { directory, after, .. } = request.query {
            if page.end.is_some() && page.end <= after {
                return None;
            }
            self.marks.record_page(directory, after, &page);
        }
        Some(page)
    }
}

/// Returns, for each file of `request`, the slot that the sender of `reply` now knows this laptop to have.
fn list_subscribed_slots(request: &LookUpFiles, reply: &FilesReply) -> Vec<Slot> {
    let find_newer_head = |file_key| reply.newer_heads.iter().find(|head| head.log == LogId::File(file_key));
    request
        .known_slots
        .iter()
        .map(|&(file_key, slot)| find_newer_head(file_key).map_or(slot, |head| head.slot))
        .collect()
}
