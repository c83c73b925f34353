//! Tells a slow fetch from a stalled one.
//!
//! On a slow or shared link one object can take longer than the timeout, and a reader behind a gateway receives none
//! of its bytes meanwhile. So a fetch that has completed nothing for a while follows its open requests upstream. It
//! is progressing if they lead to a peer that has the objects, and bytes from that peer are arriving.

use std::collections::{BTreeSet, HashSet};
use std::future::ready;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use meshdrive_core::ids::{ObjectId, PeerId};
use parking_lot::Mutex;

use crate::transfer::BlockService;
use crate::transfer::messages::{MAX_REQUEST_ITEMS, ProgressReply, ProgressRequest};

/// The longest chain of proxies: a slow site's gateway, its upstream server, and the upstream server's gateway.
const MAX_PROXY_COUNT: u8 = 3;

/// A request for objects that has no reply yet.
pub struct OpenRequest {
    source: PeerId,
    ids: Vec<ObjectId>,
}

/// The open requests of this peer, among some that have ended.
#[derive(Default)]
pub struct OpenRequests(Mutex<Vec<Weak<OpenRequest>>>);

impl OpenRequests {
    /// Registers a request for `ids` to `source`, until the result is dropped.
    pub fn register_request(&self, source: PeerId, ids: &[ObjectId]) -> Arc<OpenRequest> {
        let (request, mut requests) = (Arc::new(OpenRequest { source, ids: ids.to_vec() }), self.0.lock());
        if requests.len() == requests.capacity() {
            requests.retain(|request| request.strong_count() > 0);
            let open_count = requests.len();
            requests.reserve(open_count);
        }
        requests.push(Arc::downgrade(&request));
        request
    }

    fn list_sources(&self, ids: &[ObjectId]) -> BTreeSet<PeerId> {
        let (ids, requests) = (ids.iter().collect::<HashSet<_>>(), self.0.lock());
        let requests = requests.iter().filter_map(Weak::upgrade);
        requests.filter(|request| request.ids.iter().any(|id| ids.contains(id))).map(|request| request.source).collect()
    }
}

impl BlockService {
    /// Returns whether, within the last `period`, bytes have moved on a link that is to carry one of `ids` here.
    pub(crate) async fn is_receiving(&self, ids: Vec<ObjectId>, period: Duration) -> bool {
        self.query_sources(ProgressRequest { ids, period, proxy_limit: MAX_PROXY_COUNT }).await
    }

    /// Returns whether `peer` answers that it has the object `id`.
    pub(crate) async fn query_object(&self, peer: PeerId, id: ObjectId, timeout: Duration) -> bool {
        let request = ProgressRequest { ids: vec![id], period: Duration::ZERO, proxy_limit: 0 };
        self.call_while_responsive(peer, request, timeout).await.is_ok_and(|reply| reply.is_stored)
    }

    pub(crate) async fn handle_progress(
        self: Arc<Self>,
        sender: PeerId,
        mut request: ProgressRequest,
    ) -> ProgressReply {
        request.ids.truncate(MAX_REQUEST_ITEMS);
        let is_stored = request.ids.iter().any(|&id| self.store.contains(id));
        let is_progressing = match request.proxy_limit.min(MAX_PROXY_COUNT).checked_sub(1) {
            _ if is_stored && self.is_supplying_site(sender, request.period) => true,
            Some(proxy_limit) => self.query_sources(ProgressRequest { proxy_limit, ..request }).await,
            None => false,
        };
        ProgressReply { is_stored, is_progressing }
    }

    async fn query_sources(&self, request: ProgressRequest) -> bool {
        let request = &request;
        let query_source = |source| async move {
            let Ok(reply) = self.environment.call(source, request, request.period).await else { return false };
            let idle_time = self.environment.transport.get_reply_idle_time(source);
            reply.is_progressing || (reply.is_stored && idle_time.is_some_and(|idle_time| idle_time < request.period))
        };
        let queries: FuturesUnordered<_> =
            self.open_requests.list_sources(&request.ids).into_iter().map(query_source).collect();
        queries.any(ready).await
    }
}
