//! A laptop's requests for heads, and the subscriptions that make most of them unnecessary.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::Shared;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::{DirectoryId, FileKey, NameHash, PeerId, Slot};
use meshdrive_core::record::LogId;
use parking_lot::Mutex;

use super::coverage::CoverageMarks;
use super::polling::Poller;
use crate::context::Context;
use crate::hedging::HedgeTiming;
use crate::messages::{
    FilesReply, HeadQuery, LookUpFiles, QueryHeads, QueryPastParts, QueryReply, SUBSCRIPTION_LIFETIME,
};
use crate::past_parts::PartRange;
use crate::source::{Coverage, CoveredPage};

/// Bounds the memory for subscriptions at about 400 KB. Reaching it drops them all, which only costs lookups.
const MAX_SUBSCRIPTIONS: usize = 4096;
/// How late a reply may be, besides the round trips, before a read uses the stored heads or asks again.
const REPLY_TIMEOUT: Duration = Duration::from_millis(750);
/// Time for a server to read one page of a directory.
const QUERY_SERVICE_TIME: Duration = Duration::from_millis(25);
/// Time for a server at a well-connected site to run a quorum sync.
const SYNC_SERVICE_TIME: Duration = Duration::from_millis(300);

/// The files whose next change every connected server will push.
#[derive(Default)]
struct Subscriptions {
    /// The value of [`super::attachments::Attachments::epoch`] under which they were made.
    epoch: u64,
    /// The slot that the servers know this laptop to have, and the expiry time. The push of a newer head ends the
    /// subscription by making the slots differ, in whichever order it and the lookup's reply arrive.
    files: BTreeMap<FileKey, (Slot, MonotonicTime)>,
}

impl Subscriptions {
    fn update_files<'a>(
        &mut self,
        epoch: u64,
        slots: impl Iterator<Item = (&'a FileKey, &'a Slot)>,
        expiry_time: MonotonicTime,
    ) {
        if epoch < self.epoch {
            return;
        }
        if epoch > self.epoch || self.files.len() >= MAX_SUBSCRIPTIONS {
            *self = Self { epoch, files: BTreeMap::new() };
        }
        self.files.extend(slots.map(|(&file_key, &slot)| (file_key, (slot, expiry_time))));
    }
}

pub(super) struct LookupClient {
    context: Arc<Context>,
    poller: Arc<Poller>,
    marks: Arc<CoverageMarks>,
    subscriptions: Mutex<Subscriptions>,
    unanswered_lookups: Mutex<BTreeMap<Vec<FileKey>, Shared<oneshot::Receiver<()>>>>,
}

impl LookupClient {
    pub fn new(context: Arc<Context>, poller: Arc<Poller>, marks: Arc<CoverageMarks>) -> Arc<Self> {
        Arc::new(Self { context, poller, marks, subscriptions: Mutex::default(), unanswered_lookups: Mutex::default() })
    }

    pub fn is_subscribed(&self, file_key: FileKey) -> bool {
        let epoch = self.poller.attachments.lock().epoch;
        let subscription = {
            let subscriptions = self.subscriptions.lock();
            subscriptions.files.get(&file_key).copied().filter(|_| subscriptions.epoch == epoch)
        };
        subscription.is_some_and(|(slot, expiry_time)| {
            self.context.environment.get_time() < expiry_time
                && self.context.heads.get_slot(LogId::File(file_key)) == slot
        })
    }

    fn compute_timeout(&self, server: PeerId) -> Duration {
        REPLY_TIMEOUT + self.context.liveness.estimate_round_trip(server) * 8
    }

    /// Asks all connected servers for `file_keys`. It returns at the first reply with current coverage, or after all.
    ///
    /// Concurrent calls for the same files share one lookup: every save into a new directory asks for that directory.
    pub async fn look_up_files(self: &Arc<Self>, file_keys: &[FileKey]) {
        let start_lookup = || {
            let (first_reply_guard, first_reply) = oneshot::channel();
            self.context.environment.spawn(self.clone().collect_replies(file_keys.to_vec(), first_reply_guard));
            first_reply.shared()
        };
        let first_reply = self.unanswered_lookups.lock().entry(file_keys.to_vec()).or_insert_with(start_lookup).clone();
        first_reply.map(drop).await
    }

    /// Drops `first_reply_guard` at the first current reply. The files are subscribed until a server fails to confirm.
    async fn collect_replies(self: Arc<Self>, file_keys: Vec<FileKey>, first_reply_guard: oneshot::Sender<()>) {
        let Context { environment, heads, metrics, .. } = &*self.context;
        let known_slots = file_keys.iter().map(|&file_key| (file_key, heads.get_slot(LogId::File(file_key)))).collect();
        let request = LookUpFiles { boot_id: environment.boot_id, known_slots };
        let (epoch, sessions) = {
            let attachments = self.poller.attachments.lock();
            (attachments.epoch, attachments.list_sessions())
        };
        let mut calls = FuturesUnordered::new();
        for &(server, session_id) in &sessions {
            let call = environment.call(server, &request, self.compute_timeout(server));
            calls.push(call.map(move |result| (server, session_id, result)));
        }
        metrics.lookups.inc_by(u64::from(!sessions.is_empty()));
        let mut first_reply_guard = Some(first_reply_guard);
        let mut release_callers = || {
            if let Some(_guard) = first_reply_guard.take() {
                self.unanswered_lookups.lock().remove(&file_keys);
            }
        };
        let mut expiry_time = environment.get_time() + SUBSCRIPTION_LIFETIME;
        let mut slots = vec![Slot::MAX; file_keys.len()];
        while let Some((server, session_id, result)) = calls.next().await {
            let reply = match result {
                Ok(reply) if self.store_reply(server, &request, &reply).await => Some(reply),
                _ => None,
            };
            match reply.as_ref().filter(|reply| session_id.is_some() && reply.subscribed_in == session_id) {
                Some(reply) => {
                    for (slot, &(file_key, known_slot)) in slots.iter_mut().zip(&request.known_slots) {
                        let newer_head = reply.newer_heads.iter().find(|head| head.log == LogId::File(file_key));
                        *slot = newer_head.map_or(known_slot, |head| head.slot).min(*slot);
                    }
                }
                None => expiry_time = MonotonicTime::ZERO,
            }
            self.subscriptions.lock().update_files(epoch, file_keys.iter().zip(&slots), expiry_time);
            if reply.is_some() {
                release_callers();
            }
        }
        release_callers();
    }

    /// Returns whether `reply` is valid and makes every requested file current.
    async fn store_reply(&self, server: PeerId, request: &LookUpFiles, reply: &FilesReply) -> bool {
        let is_complete = reply.coverages.len() == request.known_slots.len();
        if !is_complete || self.context.add_records(&reply.newer_heads, server).await.is_err() {
            return false;
        }
        for (&(file_key, _), &coverage) in request.known_slots.iter().zip(&reply.coverages) {
            self.marks.record_file(file_key, coverage);
        }
        reply.coverages.iter().all(|&coverage| coverage == Coverage::Current)
    }

    /// Returns the query for one page of `directory`, which leaves out the heads that are stored here.
    pub fn build_page_query(&self, directory: DirectoryId, after: Option<NameHash>, limit: usize) -> HeadQuery {
        let heads = self.context.heads.list_directory(directory, after, limit);
        let known_slots = heads.iter().filter_map(|head| Some((head.get_file_key()?.name_hash, head.slot))).collect();
        HeadQuery::Page { directory, after, limit, known_slots }
    }

    /// Returns the connected servers, the nearest first.
    fn list_nearest_servers(&self) -> Vec<PeerId> {
        let mut servers: Vec<PeerId> =
            self.poller.attachments.lock().list_sessions().iter().map(|session| session.0).collect();
        servers.sort_by_cached_key(|&server| self.context.liveness.estimate_round_trip(server));
        servers
    }

    /// Stores the newest parts of `range` from the first connected server that has any.
    pub async fn query_past_parts(&self, range: PartRange, timeout: Duration) {
        let (servers, request) = (self.list_nearest_servers(), QueryPastParts(range));
        let timing = HedgeTiming { service_time: QUERY_SERVICE_TIME, timeout };
        let reply = self.context.hedger.call_any(servers, &request, timing, |parts| !parts.is_empty()).await;
        for part in reply.into_iter().flat_map(|(_, parts)| parts) {
            self.context.store_past_part(range.file_key, &part);
        }
    }

    /// Stores the heads that the nearest connected server finds for `query`.
    ///
    /// With `sync_timeout`, the server first runs a quorum sync, for which this call waits at most that long.
    pub async fn query_heads(&self, query: HeadQuery, sync_timeout: Option<Duration>) -> Option<CoveredPage> {
        let Context { environment, hedger, .. } = &*self.context;
        let servers = self.list_nearest_servers();
        let timing = match sync_timeout {
            Some(timeout) => HedgeTiming { service_time: SYNC_SERVICE_TIME, timeout },
            None => {
                HedgeTiming { service_time: QUERY_SERVICE_TIME, timeout: self.compute_timeout(*servers.last()?) * 2 }
            }
        };
        let request = QueryHeads { boot_id: environment.boot_id, query, is_latest: sync_timeout.is_some() };
        let is_current = |reply: &QueryReply| reply.coverage == Coverage::Current;
        let (server, reply) = hedger.call_any(servers, &request, timing, is_current).await?;
        self.context.add_records(&reply.heads, server).await.ok()?;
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
