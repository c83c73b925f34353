//! Reports each Prepare, promise, Accept and vote to the checker when it leaves its peer, delivered or not.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use meshdrive_core::codec::decode;
use meshdrive_core::environment::{Environment, Handler, Method, Priority, Request, Transport, TransportError};
use meshdrive_core::ids::{PeerId, Signature};
use meshdrive_lease::messages::{Accept, Envelope, LogView, Prepare, Response};
use meshdrive_roster::RosterStore;
use serde::de::DeserializeOwned;

use crate::checker::{Checker, Promise, Responder};

pub const PREPARE: Method = Envelope::<Prepare>::METHOD;
pub const ACCEPT: Method = Envelope::<Accept>::METHOD;

/// Returns `environment` with a transport that reports to `checker`.
pub fn observe_transport(environment: &Environment, roster: &Arc<RosterStore>, checker: &Arc<Checker>) -> Environment {
    let (inner, peer) = (environment.transport.clone(), environment.peer_id);
    let transport = Arc::new(Observer { inner, peer, roster: roster.clone(), checker: checker.clone() });
    Environment { transport, ..environment.clone() }
}

fn decode_message<T: DeserializeOwned>(payload: &[u8]) -> T {
    decode(payload).expect("the simulated network does not change payloads")
}

#[derive(Clone)]
struct Observer {
    inner: Arc<dyn Transport>,
    peer: PeerId,
    roster: Arc<RosterStore>,
    checker: Arc<Checker>,
}

impl Observer {
    /// Returns `None` if `reply` is a rejection.
    fn open_reply<R, T: DeserializeOwned>(&self, request: &Envelope<R>, reply: &[u8]) -> Option<(Responder, T)> {
        let (incarnations, value) = decode_message::<Response<T>>(reply).result.ok()?;
        let index =
            self.roster.get_roster().get_acceptor_set(request.shard, request.generation)?.find_index(self.peer)?;
        Some((Responder { index, incarnations }, value))
    }

    fn observe_promise(&self, request: &[u8], reply: &[u8]) {
        let request: Envelope<Prepare> = decode_message(request);
        if let Some((responder, LogView { is_promised: true, head_slot, votes, .. })) = self.open_reply(&request, reply)
        {
            self.checker.check(|model| model.check_incarnation(request.shard, request.generation, &responder));
            let votes = votes.iter().map(|vote| (vote.proposal.record.slot, vote.proposal.record.signature)).collect();
            let promise = Promise { responder, head_slot, votes };
            self.checker.check(|model| model.add_promise(request.body.read.log, request.body.ballot, promise));
        }
    }

    fn observe_vote(&self, request: &[u8], reply: &[u8]) {
        let request: Envelope<Accept> = decode_message(request);
        if let Some((responder, _)) = self.open_reply::<_, Signature>(&request, reply) {
            let vote = request.body.vote;
            self.checker.check(|model| model.add_vote(vote.ballot, &vote.proposal.record, responder));
        }
    }
}

impl Transport for Observer {
    fn call(
        &self,
        peer: PeerId,
        method: Method,
        priority: Priority,
        payload: Bytes,
    ) -> BoxFuture<'static, Result<Bytes, TransportError>> {
        if method == PREPARE {
            let Prepare { read, ballot, .. } = decode_message::<Envelope<Prepare>>(&payload).body;
            self.checker.lock_model().add_prepare(read.log, ballot);
        } else if method == ACCEPT {
            let Accept { vote, .. } = decode_message::<Envelope<Accept>>(&payload).body;
            self.checker.check(|model| model.add_proposal(vote.ballot, &vote.proposal.record));
        }
        self.inner.call(peer, method, priority, payload)
    }

    fn notify(&self, peer: PeerId, method: Method, priority: Priority, payload: Bytes) {
        self.inner.notify(peer, method, priority, payload);
    }

    fn register_handler(&self, method: Method, handler: Handler) {
        let observe_reply = match method {
            PREPARE => Self::observe_promise,
            ACCEPT => Self::observe_vote,
            _ => return self.inner.register_handler(method, handler),
        };
        let observer = Arc::new(self.clone());
        let handle_request = move |sender, request: Bytes| {
            let observer = observer.clone();
            handler(sender, request.clone()).inspect_ok(move |reply| observe_reply(&observer, &request, reply)).boxed()
        };
        self.inner.register_handler(method, Arc::new(handle_request));
    }

    fn get_round_trip_time(&self, peer: PeerId) -> Option<Duration> {
        self.inner.get_round_trip_time(peer)
    }

    fn get_reply_idle_time(&self, peer: PeerId) -> Option<Duration> {
        self.inner.get_reply_idle_time(peer)
    }
}
