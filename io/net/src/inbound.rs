//! Receives requests: authorizes each against the roster, then runs its handler or relays it.

use std::future::{pending, ready};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use meshdrive_core::environment::{Method, Priority};
use meshdrive_core::ids::PeerId;
use meshdrive_core::roster::{Peer, PeerKind};
use quinn::{ConnectionError, RecvStream, SendStream};
use scopeguard::ScopeGuard;
use tokio::time::{Instant, timeout};

use crate::Network;
use crate::link::{INITIAL_STREAM_LIMIT, Link, Probing};
use crate::outbound::{Reply, reset_on_drop};
use crate::payload::Payload;
use crate::probing::{answer_train, write_train};
use crate::relay_tags::check_tag;
use crate::routing::{BULK_STALL_TOLERANCE, Message};
use crate::topology::RoutingTable;
use crate::uplink::read_timestamp;
use crate::wire::{
    Envelope, Failure, MAX_MESSAGE_BYTES, ReplyHeader, RequestHeader, ResponseHeader, Tag, check_length, encode_header,
    read_header,
};

/// How long a request that names an unknown peer waits for the roster record that enrols it.
const ROSTER_TIMEOUT: Duration = Duration::from_secs(2);
/// Streams that arrive within this time may all be in flight at once on the slowest link.
const STREAM_COUNT_PERIOD: Duration = Duration::from_secs(1);

enum Response {
    /// The tag is `Some` if the request was relayed.
    Local(Bytes, Option<Tag>),
    Relayed(Reply),
    /// The answer to a probe, which is not paced.
    Train(Bytes),
}

impl Network {
    /// Serves the streams that the remote end of `link` opens, and returns why the connection ended.
    pub(crate) async fn serve_streams(self: &Arc<Self>, link: &Arc<Link>, is_guest_call: bool) -> ConnectionError {
        // Each stream's task holds a clone, so the reference count is the number of streams in progress.
        let stream_tracker = Arc::new(());
        let (mut period_start, mut period_stream_count, mut has_raised_limits) = (Instant::now(), 0, false);
        loop {
            let streams = tokio::select! {
                streams = link.connection.accept_bi() => streams.map(|(response, request)| (request, Some(response))),
                stream = link.connection.accept_uni() => stream.map(|request| (request, None)),
                Ok(datagram) = link.connection.read_datagram() => {
                    self.handle_datagram(link, &datagram);
                    continue;
                }
            };
            let (request_stream, response_stream) = match streams {
                Ok(streams) => streams,
                Err(error) => return error,
            };

            if period_start.elapsed() > STREAM_COUNT_PERIOD {
                (period_start, period_stream_count) = (Instant::now(), Arc::strong_count(&stream_tracker));
            }
            period_stream_count += 1;
            let is_busy = period_stream_count > INITIAL_STREAM_LIMIT as usize / 2;
            if is_busy && !has_raised_limits && self.get_topology().find_peer(&link.remote_key).is_some() {
                link.raise_stream_limits();
                has_raised_limits = true;
            }
            let (network, link, stream_tracker) = (self.clone(), link.clone(), stream_tracker.clone());
            self.spawn_task(async move {
                network.serve_stream(&link, is_guest_call, request_stream, response_stream).await;
                drop(stream_tracker);
            });
        }
    }

    async fn serve_stream(
        self: &Arc<Self>,
        link: &Link,
        is_guest_call: bool,
        mut request_stream: RecvStream,
        response_stream: Option<SendStream>,
    ) {
        let mut priority = Priority::Control;
        let response = async {
            let header: RequestHeader = read_header(&mut request_stream).await?;
            priority = header.priority;
            match self.find_guest_handler(link, is_guest_call, &header)? {
                Some(handler) => {
                    Ok(Response::Local(self.serve_guest(link, handler, &header, &mut request_stream).await?, None))
                }
                None => self.serve_member(link, &header, &mut request_stream, response_stream.as_ref()).await,
            }
        };
        let response = response.await;
        drop(request_stream);
        let result = match response_stream {
            Some(stream) => self.send_response(link, stream, priority, response).await,
            None => response.map(drop),
        };
        if let Err(failure) = result {
            tracing::debug!(address = %link.connection.remote_address(), %failure, "a request was not answered");
        }
    }

    async fn serve_member(
        self: &Arc<Self>,
        link: &Link,
        header: &RequestHeader,
        request_stream: &mut RecvStream,
        response_stream: Option<&SendStream>,
    ) -> Result<Response, Failure> {
        let RequestHeader { method, priority, successor_count, length, expects_reply, envelope, send_time } = *header;
        link.record_arrival(priority, length, send_time);
        check_length(length, MAX_MESSAGE_BYTES)?;
        let sender = self.authorize_request(link, envelope).await?;
        let _reservation = link.reserve_inbound(length)?;
        let envelope = envelope.unwrap_or(Envelope::new(sender, self.local_id, 0));
        if envelope.origin != sender {
            self.lock_neighbor(envelope.origin).record_working_relay(sender);
        }
        if envelope.destination == self.local_id {
            self.check_own_method(envelope.origin, method)?;
            if method == Method::PROBE_LINK && self.may_probe() {
                return answer_train(request_stream, length).await.map(Response::Train);
            }
            let payload = self.payload_io.read_payload(link, request_stream, priority, length).await?;
            let is_relayed = envelope.origin != sender;
            if is_relayed {
                check_tag(Some(envelope.tag), self.compute_request_tag(&envelope, method, &payload)?)?;
            }
            let reply = match method {
                Method::SEND_BATCH => self.handle_batch(envelope.origin, &payload).await.map(|()| Bytes::new())?,
                _ => self.run_handler(envelope.origin, method, payload).await?,
            };
            let tag = is_relayed.then(|| self.compute_reply_tag(envelope.origin, envelope.tag, &reply)).transpose()?;
            return Ok(Response::Local(reply, tag));
        }

        self.metrics.relayed_requests.inc();
        let (payload, reader) = self.payload_io.stream_payload(link, request_stream, priority, length);
        let message =
            Message { envelope, previous_hop: Some(sender), method, priority, successor_count, expects_reply, payload };
        let cancellation = async {
            match response_stream.filter(|_| expects_reply) {
                Some(stream) => _ = stream.stopped().await,
                None => pending().await,
            }
        };
        // Boxed, so that requests that are not relayed do not allocate its state.
        let delivery = Box::pin(self.deliver_message(&message, |reply| ready(Ok(Response::Relayed(reply)))));
        tokio::select! {
            biased;
            Err(failure) = reader => Err(failure),
            response = delivery => response,
            () = cancellation => Err(Failure::from_route_error("the previous hop cancelled the request")),
        }
    }

    /// Returns the peer at the other end of `link` if it may send a request with `envelope`.
    async fn authorize_request(&self, link: &Link, envelope: Option<Envelope>) -> Result<PeerId, Failure> {
        let check_roster =
            |topology: &RoutingTable| check_sender(topology, topology.find_peer(&link.remote_key)?, envelope);
        match check_roster(&self.get_topology()) {
            Some(result) => result,
            None => timeout(ROSTER_TIMEOUT, self.wait_for_topology(check_roster)).await.unwrap_or_else(|_| {
                let (peer, version) = (self.local_id, self.get_topology().roster.version);
                Err(Failure::Route(format!(
                    "the sender or destination is not in roster version {version} of peer {peer}"
                )))
            }),
        }
    }

    async fn send_response(
        &self,
        link: &Link,
        stream: SendStream,
        priority: Priority,
        response: Result<Response, Failure>,
    ) -> Result<(), Failure> {
        let mut stream = reset_on_drop(stream);
        let admitted_response = response.and_then(|response| {
            let header = match &response {
                Response::Local(payload, tag) => {
                    ReplyHeader { length: payload.len(), tag: *tag, ..ReplyHeader::default() }
                }
                Response::Relayed(reply) => reply.header,
                Response::Train(train) => ReplyHeader { length: train.len(), ..ReplyHeader::default() },
            };
            let header = ReplyHeader { uplink: self.build_uplink_hint(link), send_time: read_timestamp(), ..header };
            check_length(header.length, MAX_MESSAGE_BYTES)?;
            Ok((ResponseHeader::Ok(header), response, Some(link.reserve_inbound(header.length)?)))
        });
        let (header, response, _reservation) =
            admitted_response.unwrap_or_else(|failure| (Err(failure), Response::Local(Bytes::new(), None), None));
        let _urgency = link.track_urgency(priority, header.as_ref().map_or(0, |header| header.length));
        let header = encode_header(&header);
        match response {
            Response::Local(payload, _) => {
                self.payload_io.write_message(link, &mut stream, priority, header, Payload::Complete(payload)).await?;
            }
            Response::Train(train) => Box::pin(write_train(link, &mut stream, header, train)).await?,
            Response::Relayed(reply) => Box::pin(self.relay_reply(link, &mut stream, priority, header, reply)).await?,
        }
        link.record_sent_message(priority);
        // The reply occupies memory until it is acknowledged, and is discarded if the caller cancels before that.
        if stream.stopped().await == Ok(None) {
            ScopeGuard::into_inner(stream);
        }
        Ok(())
    }

    async fn relay_reply(
        &self,
        link: &Link,
        stream: &mut SendStream,
        priority: Priority,
        header: Bytes,
        mut reply: Reply,
    ) -> Result<(), Failure> {
        let Some(reply_stream) = &mut reply.stream else {
            return self
                .payload_io
                .write_message(link, stream, priority, header, Payload::Complete(Bytes::new()))
                .await;
        };
        let (payload, reader) =
            self.payload_io.stream_payload(&reply.link, reply_stream, priority, reply.header.length);
        // Part of the reply has left, so only the origin can start over. The reset of `stream` tells it to.
        let monitored_reader = async {
            tokio::select! {
                biased;
                result = reader => result,
                () = reply.link.wait_until_stalled(BULK_STALL_TOLERANCE, Probing::Continuously) => {
                    Err(Failure::from_route_error("the next hop stalled during its reply"))
                }
            }
        };
        tokio::try_join!(monitored_reader, self.payload_io.write_message(link, stream, priority, header, payload))
            .map(drop)
    }
}

/// Decides whether `sender` may send a request with `envelope`. Returns `None` if the roster lacks a peer that it names.
fn check_sender(topology: &RoutingTable, sender: &Peer, envelope: Option<Envelope>) -> Option<Result<PeerId, Failure>> {
    let origin = match envelope {
        Some(envelope) => {
            topology.roster.get_peer(envelope.destination).and(topology.roster.get_peer(envelope.origin))?
        }
        None => sender,
    };
    Some(if let Some(removed_peer) = [sender, origin].into_iter().find(|peer| peer.removed_at.is_some()) {
        Err(Failure::Route(format!("peer {} was removed from the drive", removed_peer.id)))
    } else if origin.id != sender.id && sender.kind != PeerKind::Server {
        Err(Failure::Refused(format!("peer {} is not a server, so it cannot relay for peer {}", sender.id, origin.id)))
    } else {
        Ok(sender.id)
    })
}

#[cfg(test)]
mod tests {
    use meshdrive_core::codec::hash_value;

    use super::*;
    use crate::testing::{ECHO, connect_to_server};
    use crate::wire::read_reply_header;

    fn encode_request(declared_length: usize, payload: &[u8]) -> Vec<u8> {
        let (method, priority) = (ECHO, Priority::Control);
        let header = RequestHeader {
            method,
            priority,
            successor_count: None,
            length: declared_length,
            expects_reply: true,
            envelope: None,
            send_time: 0,
        };
        [&encode_header(&header), payload].concat()
    }

    #[tokio::test]
    async fn malformed_requests_are_refused_and_the_connection_survives() {
        let (_network, connection) = connect_to_server(Default::default()).await;
        let send_bytes = async |bytes: &[u8]| {
            let (mut request_stream, mut response_stream) = connection.open_bi().await.unwrap();
            request_stream.write_all(bytes).await.unwrap();
            drop(request_stream);
            read_reply_header(&mut response_stream).await
        };

        for (bytes, expected) in [
            (encode_request(usize::MAX, b""), "exceeds the limit of 16777216 bytes"),
            (encode_request(5, b"abc"), "ended 2 bytes early"),
            (encode_request(2, b"abc"), "longer than its declared 2 bytes"),
            (vec![0xff; 100], "exceeds the limit of 512 bytes"),
            (vec![0, 2, 0xff, 0xff], "cannot decode"),
        ] {
            let failure = send_bytes(&bytes).await.unwrap_err().to_string();
            assert!(failure.contains(expected), "{failure}");
        }
        let valid_request = encode_request(3, b"abc");
        for length in 0..valid_request.len() {
            send_bytes(&valid_request[..length]).await.unwrap_err();
            send_bytes(&[&valid_request[..length], &hash_value("noise", &length)].concat()).await.unwrap_err();
        }
        assert_eq!(send_bytes(&valid_request).await.unwrap().length, 3);
    }
}
