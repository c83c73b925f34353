//! Typed requests between peers.

use std::any::TypeId;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Either, select};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{Environment, HandlerError, Method};
use crate::codec::{DecodeError, decode_reply, decode_request, encode};
use crate::ids::PeerId;
use crate::liveness::Liveness;
use crate::topology::Visits;

/// How often a call checks that its server is still live.
const LIVENESS_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// The most receivers of a request that is passed along a chain. See [`Transport::call_chain`].
pub const MAX_CHAIN_LENGTH: usize = 5;

/// The order in which messages use a busy link. A reply has its request's priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Priority {
    /// Large transfers and background work.
    Bulk,
    /// A part of long content that a client is waiting for. A transport gives long interactive messages this priority.
    LongInteractive,
    /// Content that a client is waiting for.
    Interactive,
    /// Commits, renewals, gossip and liveness.
    Control,
}

/// What a transport has measured about the path from this peer to other sites.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UplinkState {
    /// The lower of the site's uplink rate and this peer's upload limit.
    pub bytes_per_second: u64,
    /// Whether messages above [`Priority::Bulk`] leave no capacity for speculative copies.
    pub is_busy: bool,
}

impl UplinkState {
    /// Returns how long the idle uplink needs for `length` bytes.
    pub fn compute_transfer_time(self, length: usize) -> Duration {
        Duration::from_secs_f64(length as f64 / self.bytes_per_second.max(1) as f64)
    }
}

/// Why a request has no reply. In every case the request may still have been handled.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TransportError {
    /// There is no route, the connection failed, or the peer refused the message.
    #[error("peer {peer} is unreachable: {reason}")]
    Unreachable {
        /// The destination.
        peer: PeerId,
        /// The cause.
        reason: String,
    },
    /// No reply arrived within the caller's timeout.
    #[error(transparent)]
    Timeout(#[from] super::TimeoutError),
    /// The reply is malformed.
    #[error(transparent)]
    Malformed(#[from] DecodeError),
}

/// Computes the encoded reply to an encoded request from an authenticated peer. It runs to completion even if the
/// caller stops waiting.
pub type Handler = Arc<dyn Fn(PeerId, Bytes) -> BoxFuture<'static, Result<Bytes, HandlerError>> + Send + Sync>;

/// Delivers messages to any peer of the drive, this one included, directly or through servers.
///
/// Messages may be lost, delayed, reordered and duplicated, so handlers are idempotent.
pub trait Transport: Send + Sync {
    /// Sends `payload` when the future is first polled, and waits for the reply without a timeout. Dropping the
    /// future abandons the reply. It may cancel the request too, unless `priority` is [`Priority::Control`].
    fn call(
        &self,
        peer: PeerId,
        method: Method,
        priority: Priority,
        payload: Bytes,
    ) -> BoxFuture<'static, Result<Bytes, TransportError>>;

    /// Like [`Self::call`], for a request that `peer` passes along a chain of `successor_count` further peers before
    /// it replies. `successor_count` is below [`MAX_CHAIN_LENGTH`].
    ///
    /// A transport that limits unanswered requests must limit those of each `successor_count` separately. Otherwise
    /// chains in different orders deadlock. The default is for a transport without such a limit.
    fn call_chain(
        &self,
        peer: PeerId,
        method: Method,
        priority: Priority,
        _successor_count: u8,
        payload: Bytes,
    ) -> BoxFuture<'static, Result<Bytes, TransportError>> {
        self.call(peer, method, priority, payload)
    }

    /// Sends `payload` and expects no reply. The message is dropped if the queue to `peer` is full.
    fn notify(&self, peer: PeerId, method: Method, priority: Priority, payload: Bytes);

    /// Installs the handler of `method`, which gets requests of every sender. Services use [`Environment::serve`].
    fn register_handler(&self, method: Method, handler: Handler);

    /// Returns the estimated round-trip time to `peer`, if one is known.
    fn get_round_trip_time(&self, peer: PeerId) -> Option<Duration>;

    /// Like [`Self::get_round_trip_time`], but without any queueing. The default is for a transport that measures none.
    fn get_min_round_trip_time(&self, peer: PeerId) -> Option<Duration> {
        self.get_round_trip_time(peer)
    }

    /// Returns the time since bytes of a reply below [`Priority::Control`] last arrived from `peer`, if any have.
    fn get_reply_idle_time(&self, peer: PeerId) -> Option<Duration>;

    /// Returns whether the direct connection to `peer` has stopped acknowledging packets, or acknowledges them much
    /// later than those to other servers. The default is for a transport without acknowledgements.
    fn is_unresponsive(&self, _peer: PeerId) -> bool {
        false
    }

    /// Returns the queueing delay that most of this peer's connections to servers have, and which is therefore its own.
    fn get_common_delay(&self) -> Duration {
        Duration::ZERO
    }

    /// Returns the state of this peer's uplink. The default is for a transport that does not measure it.
    fn get_uplink_state(&self) -> Option<UplinkState> {
        None
    }

    /// Returns the bytes a second of this site's uplink, whatever the upload limits of its peers.
    fn get_site_uplink_rate(&self) -> Option<u64> {
        None
    }

    /// Returns the bytes a second that the site of `peer` has measured for its link in the slower direction, if any.
    fn get_site_link_rate(&self, _peer: PeerId) -> Option<u64> {
        None
    }

    /// Returns the visits that this peer knows of. The default is for a transport in which no peer moves.
    fn get_visits(&self) -> Visits {
        Visits::default()
    }

    /// At a site without a server, returns the laptops on this peer's LAN that fetch content for the others. It may
    /// include this peer. The default is for a transport that cannot tell where a laptop is.
    fn list_gateway_laptops(&self) -> Vec<PeerId> {
        Vec::new()
    }

    /// Returns the addresses that `server` is known to have on its LAN. The default is for a transport without any.
    fn list_lan_addresses(&self, _server: PeerId) -> Vec<SocketAddr> {
        Vec::new()
    }
}

/// A message type and the type of its reply.
pub trait Request: Serialize + DeserializeOwned + Send + 'static {
    /// Declared in [`super::METHODS`], and unique among all request types.
    const METHOD: Method;
    /// The reply; `()` for notifications.
    type Reply: Serialize + DeserializeOwned + Send + 'static;

    /// Returns the priority of this request and its reply.
    fn get_priority(&self) -> Priority {
        Priority::Control
    }

    /// Returns the `successor_count` for [`Transport::call_chain`], if this request is passed along a chain.
    fn get_successor_count(&self) -> Option<u8> {
        None
    }

    /// Decodes a request. One with a long field overrides this, to use [`crate::codec::share_bytes`].
    fn decode_request(payload: &Bytes) -> Result<Self, DecodeError> {
        decode_request(payload)
    }

    /// Like [`Self::decode_request`], for the reply.
    fn decode_reply(payload: &Bytes) -> Result<Self::Reply, DecodeError> {
        decode_reply(payload)
    }
}

impl Environment {
    /// Sends `request` to `peer` and waits at most `timeout` for the reply.
    pub fn call<R: Request>(
        &self,
        peer: PeerId,
        request: &R,
        timeout: Duration,
    ) -> BoxFuture<'static, Result<R::Reply, TransportError>> {
        let (priority, payload) = (request.get_priority(), encode(request).into());
        let reply = match request.get_successor_count() {
            Some(successor_count) => self.transport.call_chain(peer, R::METHOD, priority, successor_count, payload),
            None => self.transport.call(peer, R::METHOD, priority, payload),
        };
        let environment = self.clone();
        async move { Ok(R::decode_reply(&environment.run_with_timeout(timeout, reply).await??)?) }.boxed()
    }

    /// Like [`Self::call`], but fails once `liveness` shows that `server` is paused, cut off or has restarted.
    pub fn call_while_live<'a, R: Request>(
        &'a self,
        liveness: &'a dyn Liveness,
        server: PeerId,
        request: &R,
        timeout: Duration,
    ) -> impl Future<Output = Result<R::Reply, TransportError>> + use<'a, R> {
        let boot_id = liveness.get_boot_id(server);
        wait_for_reply(server, self.call(server, request, timeout), async move {
            while boot_id.is_some() && liveness.get_boot_id(server) == boot_id {
                self.sleep(LIVENESS_CHECK_INTERVAL).await;
            }
        })
    }

    /// Sends `request` to each of `peers` and expects no reply.
    pub fn notify<R: Request>(&self, peers: impl IntoIterator<Item = PeerId>, request: &R) {
        let payload = Bytes::from(encode(request));
        for peer in peers {
            self.transport.notify(peer, R::METHOD, request.get_priority(), payload.clone());
        }
    }

    /// Answers each request of type `R` from an allowed sender with `handle_request(service, sender, request)`.
    pub fn serve<S, R, F>(
        &self,
        service: &Arc<S>,
        handle_request: impl Fn(Arc<S>, PeerId, R) -> F + Send + Sync + 'static,
    ) where
        S: Send + Sync + 'static,
        R: Request,
        F: Future<Output = R::Reply> + Send + 'static,
    {
        self.serve_encoded(service, move |service, sender, request| {
            handle_request(service, sender, request).map(|reply| Bytes::from(encode(&reply)))
        });
    }

    /// Like [`Self::serve`], for a handler that encodes its own reply.
    pub fn serve_encoded<S, R, F>(
        &self,
        service: &Arc<S>,
        handle_request: impl Fn(Arc<S>, PeerId, R) -> F + Send + Sync + 'static,
    ) where
        S: Send + Sync + 'static,
        R: Request,
        F: Future<Output = Bytes> + Send + 'static,
    {
        let declaration = const { R::METHOD.get_declaration() };
        self.authorizer.register_request_type(R::METHOD, TypeId::of::<R>());
        let (environment, service) = (self.clone(), service.clone());
        let run_handler = Arc::new(move |sender, payload: Bytes| {
            let reply = R::decode_request(&payload).map(|request| handle_request(service.clone(), sender, request));
            async move { Ok(reply?.await) }.boxed()
        });
        let handler = move |sender, payload| {
            if environment.is_authorized(declaration.senders, sender) {
                return run_handler(sender, payload);
            }
            let (environment, run_handler) = (environment.clone(), run_handler.clone());
            async move {
                environment.wait_for_authorization(declaration, sender).await?;
                run_handler(sender, payload).await
            }
            .boxed()
        };
        self.transport.register_handler(R::METHOD, Arc::new(handler));
    }
}

/// Waits for `reply` from `peer`, and fails if `peer_failure`, a failure detector, completes first.
pub async fn wait_for_reply<T>(
    peer: PeerId,
    reply: impl Future<Output = Result<T, TransportError>>,
    peer_failure: impl Future<Output = ()>,
) -> Result<T, TransportError> {
    match select(pin!(reply), pin!(peer_failure)).await {
        Either::Left((result, _)) => result,
        Either::Right(_) => Err(TransportError::Unreachable { peer, reason: "it has stopped responding".into() }),
    }
}
