//! Sends a request to its next hop, and on further routes when that hop stalls or fails.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use quinn::{RecvStream, SendStream, VarInt};
use scopeguard::ScopeGuard;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, timeout_at};

use crate::Network;
use crate::link::{Link, Probing};
use crate::payload::Payload;
use crate::routing::{Message, Route, RouteChoice, RouteSearch};
use crate::uplink::read_timestamp;
use crate::wire::{Envelope, Failure, ReplyHeader, RequestHeader, Tag, encode_header, read_reply_header};

/// A reply whose header has arrived.
pub(crate) struct Reply {
    /// Describes the whole route from this peer to the destination.
    pub(crate) header: ReplyHeader,
    /// Carries the payload. `None` for a notification that went straight to its destination.
    pub(crate) stream: Option<RecvStream>,
    /// `Some` if the request was relayed.
    pub(crate) request_tag: Option<Tag>,
    pub(crate) link: Arc<Link>,
    _reservation: OwnedSemaphorePermit,
}

impl Network {
    /// Delivers `message` to another peer, and returns what `consume_reply` makes of the reply.
    ///
    /// While every route in use is stalled, the message is also sent on the next one. The first result wins. The
    /// delivery fails when no route is expected to appear or recover any more.
    pub(crate) async fn deliver_message<T, F: Future<Output = Result<T, Failure>>>(
        self: &Arc<Self>,
        message: &Message,
        consume_reply: impl Fn(Reply) -> F,
    ) -> Result<T, Failure> {
        let mut search = RouteSearch::new(self, message);

        let consume_reply = &consume_reply;
        let mut attempts = FuturesUnordered::new();
        let mut active_routes: Vec<Route> = Vec::new();
        // Registered only after a search has found nothing, which keeps the event's lock off the common path.
        let mut link_change = None;
        loop {
            let live_route = active_routes.iter().find(|route| !route.link.is_stalled(route.stall_tolerance));
            let finished_attempt = if let Some(route) = live_route {
                let is_last_hop = route.next_hop == message.envelope.destination;
                let probing = if is_last_hop { Probing::UntilAcknowledged } else { Probing::Continuously };
                tokio::select! {
                    biased;
                    attempt = attempts.next() => attempt,
                    () = route.link.wait_until_stalled(route.stall_tolerance, probing) => None,
                }
            } else {
                match (search.choose_route()?, link_change.take()) {
                    (RouteChoice::Send(route), _) => {
                        self.metrics.hedged_requests.inc_by(u64::from(!attempts.is_empty()));
                        active_routes.push(route.clone());
                        attempts.push(async move {
                            let result = async { consume_reply(self.send_on_route(message, &route).await?).await };
                            (result.await, route)
                        });
                        None
                    }
                    (RouteChoice::WaitUntil(_), None) => {
                        link_change = Some((self.link_changes.listen(), Instant::now()));
                        None
                    }
                    (RouteChoice::WaitUntil(deadline), Some((listener, search_time))) => {
                        let deadline = active_routes
                            .iter()
                            .map(|route| route.link.get_recovery_deadline(search_time))
                            .map(|deadline| deadline + self.get_congestion_allowance())
                            .fold(deadline, Instant::max);
                        if search_time >= deadline {
                            return Err(search.into_failure());
                        }
                        tokio::select! {
                            biased;
                            Some(attempt) = attempts.next() => Some(attempt),
                            _ = timeout_at(deadline, listener) => None,
                        }
                    }
                }
            };
            match finished_attempt {
                Some((Err(failure @ Failure::Route(_)), route)) => {
                    active_routes.retain(|active| !Arc::ptr_eq(&active.link, &route.link));
                    search.record_failure(&route, failure);
                }
                Some((result, _)) => return result,
                None => {}
            }
        }
    }

    async fn send_on_route(&self, message: &Message, route: &Route) -> Result<Reply, Failure> {
        let Message { envelope, method, priority, successor_count, expects_reply, .. } = *message;
        let (length, connection) = (message.payload.get_length(), &route.link.connection);
        let is_last_hop = route.next_hop == envelope.destination;
        let is_relayed = !is_last_hop || message.previous_hop.is_some();
        let mut envelope = is_relayed.then_some(Envelope { relay_limit: route.relay_limit, ..envelope });
        if let (Some(envelope), None, Payload::Complete(payload)) =
            (&mut envelope, message.previous_hop, &message.payload)
        {
            envelope.nonce = rand::random();
            envelope.tag = self.compute_request_tag(envelope, method, payload)?;
        }
        let request_header = RequestHeader {
            method,
            priority,
            successor_count,
            length,
            expects_reply,
            envelope,
            send_time: read_timestamp(),
        };

        let remaining_relay_count = message.previous_hop.map(|_| if is_last_hop { 0 } else { route.relay_limit + 1 });
        let reservation = route.link.reserve_outbound(&request_header, remaining_relay_count).await?;
        let request_header = encode_header(&request_header);
        let _urgency = route.link.track_urgency(priority, length);
        self.metrics.sent_requests.inc();
        let (peer, next_hop, destination) = (self.local_id.0, route.next_hop.0, message.envelope.destination.0);
        tracing::trace!(target: "meshdrive_messages", peer, next_hop, destination, method = method.0, length, "sent");
        // A relay reports whether it could deliver a notification. From the destination, QUIC's acknowledgement suffices.
        let streams = match is_last_hop && !expects_reply {
            true => connection.open_uni().await.map(|request_stream| (request_stream, None)),
            false => connection.open_bi().await.map(|(request_stream, stream)| (request_stream, Some(stream))),
        };
        let (request_stream, mut stream) = streams.map_err(Failure::from_route_error)?;
        let mut request_stream = reset_on_drop(request_stream);
        let write_result = self
            .payload_io
            .write_message(&route.link, &mut request_stream, priority, request_header, message.payload.clone())
            .await;
        route.link.record_sent_message(priority);
        let mut header = match &mut stream {
            // A peer that refuses a request stops the write, and its response gives the reason.
            Some(stream) => read_reply_header(stream)
                .await
                .inspect(|header| route.link.record_arrival(priority, header.length, header.send_time))?,
            None => {
                write_result?;
                request_stream.stopped().await.map_err(Failure::from_route_error)?;
                ReplyHeader::default()
            }
        };
        ScopeGuard::into_inner(request_stream);

        if let Some(hint) = header.uplink {
            self.record_uplink_hint(hint);
        }
        header.round_trip = header.round_trip.saturating_add(route.link.get_round_trip());
        if is_last_hop {
            header.observed_address = Some(connection.remote_address());
        } else {
            self.record_relayed_reply(message.envelope.destination, route.next_hop, &header);
        }
        let request_tag = envelope.map(|envelope| envelope.tag);
        Ok(Reply { header, stream, request_tag, link: route.link.clone(), _reservation: reservation })
    }
}

/// Makes a dropped stream discard its unsent data. By default quinn would transmit it.
pub(crate) fn reset_on_drop(stream: SendStream) -> ScopeGuard<SendStream, fn(SendStream)> {
    scopeguard::guard(stream, |mut stream| _ = stream.reset(VarInt::default()))
}
