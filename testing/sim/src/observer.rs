//! Reports each Prepare, promise, Accept and vote to the checker when it leaves its peer, delivered or not.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use meshdrive_consensus::paxos::messages::{Accept, Envelope, FastAccept, LogView, Prepare, Response};
use meshdrive_core::codec::decode;
use meshdrive_core::environment::{
    Environment, Handler, Method, Priority, Request, Transport, TransportError, UplinkState,
};
use meshdrive_core::ids::{Ballot, KeyVersion, PeerId, Signature};
use meshdrive_roster::RosterStore;
use serde::de::DeserializeOwned;

use crate::checker::{Checker, Promise, Responder, ensure};

pub const PREPARE: Method = Envelope::<Prepare>::METHOD;
pub const ACCEPT: Method = Envelope::<Accept>::METHOD;
pub const FAST_ACCEPT: Method = Envelope::<FastAccept>::METHOD;

/// Returns `environment` with a transport that reports to `checker`.
pub fn observe_transport(environment: &Environment, roster: &Arc<RosterStore>, checker: &Arc<Checker>) -> Environment {
    let (inner, peer) = (environment.transport.clone(), environment.peer_id);
    let transport =
        Arc::new(Observer { inner, peer, key_version: 0, roster: roster.clone(), checker: checker.clone() });
    Environment { transport, ..environment.clone() }
}

fn decode_message<T: DeserializeOwned>(payload: &[u8]) -> T {
    decode(payload).expect("the simulated network does not change payloads")
}

#[derive(Clone)]
struct Observer {
    inner: Arc<dyn Transport>,
    peer: PeerId,
    /// The peer's key version when the observed request arrived.
    key_version: KeyVersion,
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
        self.check_promise(&decode_message(request), reply);
    }

    fn check_promise(&self, request: &Envelope<Prepare>, reply: &[u8]) {
        if let Some((responder, LogView { is_promised: true, head_slot, closed_slot, votes, .. })) =
            self.open_reply(request, reply)
        {
            self.checker.check(|model| model.check_incarnation(request.shard, request.generation, &responder));
            self.checker.check(|model| {
                votes.iter().try_for_each(|vote| model.check_returned_vote(self.peer, &vote.proposal.record))
            });
            let fast_slots =
                votes.iter().filter(|vote| vote.ballot.is_fast()).map(|vote| vote.proposal.record.slot).collect();
            let votes = votes.iter().map(|vote| (vote.proposal.record.slot, vote.proposal.record.signature)).collect();
            let promise = Promise { responder, head_slot, closed_slot, votes, fast_slots };
            self.checker.check(|model| model.add_promise(request.body.read.log, request.body.ballot, promise));
        }
    }

    fn observe_fast_answer(&self, request: &[u8], reply: &[u8]) {
        let Envelope { shard, generation, epoch, roster, body: FastAccept { prepare, proposal, .. } } =
            decode_message(request);
        let (request, ballot) =
            (Envelope { shard, generation, epoch, roster, body: prepare }, Ballot::get_fast(generation));
        let mut response: Response<LogView> = decode_message(reply);
        response.result.iter_mut().for_each(|(_, view)| view.restore_vote(generation, &proposal));
        let reply = &meshdrive_core::codec::encode(&response);
        self.check_promise(&request, reply);
        if let Some((responder, LogView { signed_vote: Some(vote), votes, .. })) = self.open_reply(&request, reply)
            && votes[0].ballot == ballot
        {
            let voter = Responder { incarnations: vote.incarnations, ..responder };
            self.checker.check(|model| {
                let key_version = proposal.record.key_version;
                ensure!(
                    key_version >= self.key_version,
                    NoDecisionUnderOldKey,
                    "peer {} votes under key {key_version}",
                    self.peer
                );
                model.check_fast_vote(generation, &proposal.record, &voter)
            });
            self.checker.lock_model().observe_roster(self.roster.get_roster());
            self.checker.check(|model| model.check_voter_content(self.peer, &proposal.record));
            self.checker.add_count("fast votes for batched records", proposal.record.signature.has_proof().into());
            self.checker.check(|model| model.add_vote(ballot, &proposal.record, voter));
        }
    }

    fn observe_vote(&self, request: &[u8], reply: &[u8]) {
        let request: Envelope<Accept> = decode_message(request);
        if let Some((responder, _)) = self.open_reply::<_, Signature>(&request, reply) {
            self.checker.lock_model().observe_roster(self.roster.get_roster());
            let vote = request.body.vote;
            self.checker
                .add_count("classic votes for batched records", vote.proposal.record.signature.has_proof().into());
            self.checker.check(|model| model.check_voter_content(self.peer, &vote.proposal.record));
            self.checker.check(|model| model.check_voted_key(&vote.proposal.record, self.key_version));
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
        } else if method == FAST_ACCEPT {
            let FastAccept { prepare, proposal, .. } = decode_message::<Envelope<FastAccept>>(&payload).body;
            self.checker.lock_model().add_prepare(prepare.read.log, prepare.ballot);
            self.checker.lock_model().add_fast_proposal(&proposal.record);
            self.checker.check(|model| model.check_fast_key(&proposal.record));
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
            FAST_ACCEPT => Self::observe_fast_answer,
            _ => return self.inner.register_handler(method, handler),
        };
        let observer = self.clone();
        let handle_request = move |sender, request: Bytes| {
            let observer = Self { key_version: observer.roster.get_roster().key_version, ..observer.clone() };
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

    fn get_uplink_state(&self) -> Option<UplinkState> {
        self.inner.get_uplink_state()
    }

    fn get_site_uplink_rate(&self) -> Option<u64> {
        self.inner.get_site_uplink_rate()
    }
}
