//! Registers the acceptor's handlers, and makes the checks that all requests share.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use meshdrive_core::codec::encode;
use meshdrive_core::environment::wait_until;
use meshdrive_core::ids::{Ballot, PeerId, ShardId};
use meshdrive_core::record::LogId;

use super::Acceptor;
use crate::paxos::client::STEP_TIMEOUT;
use crate::paxos::client::batcher::MAX_BATCH_LENGTH;
use crate::paxos::messages::fences::FenceBatch;
use crate::paxos::messages::{
    Abandon, AcceptorRequest, Decided, Envelope, EnvelopeBatch, KnownIncarnations, Outcome, ReadLog, Rejection,
    RequiredState, Response, SyncHead, require,
};
use crate::paxos::validation::check_proposer_role;

/// How long a request waits for the end of a catch-up or handover. Most take less, and the sender need not poll.
const READINESS_TIMEOUT: Duration = Duration::from_secs(1);
/// The answers of a batch after this size are replaced by rejections, and the sender asks for them again.
const BATCH_REPLY_BYTES: usize = 1 << 20;

impl Acceptor {
    pub(super) fn serve_requests(self: &Arc<Self>) {
        self.serve_envelopes(|this, sender, request| async move { this.handle_prepare(sender, request).await });
        self.serve_envelopes(|this, _, request| async move { this.handle_await_slot(request).await });
        self.serve_envelopes(|this, sender, request| async move { this.handle_accept(sender, request).await });
        self.serve_envelopes(|this, sender, request| async move { this.handle_fast_accept(sender, request).await });
        self.serve_envelopes(
            |this, _, request: Envelope<ReadLog>| async move { this.handle_read(&request, &request.body) },
        );
        self.serve_envelopes(|this, sender, request| async move { this.handle_renew(sender, request).await });
        self.serve_envelopes(|this, sender, request| async move { this.handle_query(sender, request).await });
        self.serve_batches(|this, sender, request| async move { this.handle_query(sender, request).await });
        self.serve_batches(|this, _, request| async move { this.handle_await_cutover(request).await });
        self.serve_batches(|this, _, request| async move { this.handle_read_state(request).await });
        self.serve_batches(|this, _, request| async move { this.handle_lookup(&request) });

        let environment = &self.environment;
        environment.serve(self, |this, sender, FenceBatch { closing_heads, requests }| async move {
            let (this, closing_heads) = (&this, &closing_heads);
            let answer_request = |request| async move {
                this.check_envelope(sender, &request).await?;
                this.handle_fence(sender, &request, closing_heads).await
            };
            let results = join_all(requests.into_iter().take(MAX_BATCH_LENGTH).map(answer_request)).await;
            results.into_iter().map(|result| this.build_response(result)).collect()
        });
        environment.serve(self, |this, sender, Decided(record)| async move {
            if let Err(cause) = this.logs.adopt_head(record, sender).await {
                tracing::debug!(%sender, %cause, "ignored a decided record");
            }
        });
        environment.serve(self, |this, sender, SyncHead(record)| async move {
            this.logs.adopt_head(record, sender).await?;
            Ok(this.environment.database.sync().await?)
        });
        environment.serve(self, |this, sender, Abandon { log, ballot }| async move {
            let roster = this.roster.get_roster();
            if let Some(shard) = this.shards.get(roster.get_log_shard(log))
                && check_proposer_role(&roster, sender, log).is_ok()
            {
                shard.state.lock().promises.abandon_ballot(log, ballot, this.environment.get_time());
            }
        });
        environment.serve(self, |this, sender, KnownIncarnations(incarnations)| async move {
            let roster = this.roster.get_roster();
            for (shard, generation, incarnation) in incarnations {
                if roster.get_acceptor_set(shard, generation).is_some_and(|set| set.acceptors.contains(&sender)) {
                    this.observe_own_incarnation(shard, generation, incarnation);
                }
            }
        });
    }

    fn serve_envelopes<R, F>(self: &Arc<Self>, handle_request: fn(Arc<Self>, PeerId, Envelope<R>) -> F)
    where
        R: AcceptorRequest,
        F: Future<Output = Outcome<R::Value>> + Send + 'static,
    {
        self.environment.serve(self, move |this, sender, request: Envelope<R>| async move {
            let result = async {
                this.check_envelope(sender, &request).await?;
                this.wait_for_readiness(&request).await;
                handle_request(this.clone(), sender, request).await
            };
            this.build_response(result.await)
        });
    }

    fn serve_batches<R, F>(self: &Arc<Self>, handle_request: fn(Arc<Self>, PeerId, Envelope<R>) -> F)
    where
        R: AcceptorRequest,
        F: Future<Output = Outcome<R::Value>> + Send + 'static,
    {
        self.environment.serve(self, move |this, sender, EnvelopeBatch(requests)| async move {
            let this = &this;
            let answer_request = |request| async move {
                this.check_envelope(sender, &request).await?;
                handle_request(this.clone(), sender, request).await
            };
            let results = join_all(requests.into_iter().take(MAX_BATCH_LENGTH).map(answer_request)).await;
            let mut byte_count = 0;
            let limit_size = |result| {
                if byte_count >= BATCH_REPLY_BYTES {
                    return Err(Rejection::from_transient("its reply is full"));
                }
                byte_count += encode(&result).len();
                result
            };
            results.into_iter().map(limit_size).map(|result| this.build_response(result)).collect()
        });
    }

    /// Fetches the sender's roster, and checks that the sender is a member and that the shard exists.
    async fn check_envelope<R>(&self, sender: PeerId, request: &Envelope<R>) -> Result<(), Rejection> {
        let roster = self.roster.fetch_position(request.roster, sender, STEP_TIMEOUT).await;
        let roster = roster.map_err(Rejection::from_transient)?;
        require!(roster.get_role_at(sender, roster.version).is_some(), "peer {sender} is not a member of the drive");
        require!(roster.get_shard(request.shard).is_some(), "shard {} does not exist", request.shard);
        Ok(())
    }

    pub(super) fn check_log_shard(&self, log: LogId, shard: ShardId) -> Result<(), Rejection> {
        let is_in_shard =
            log != LogId::Control(ShardId::ROSTER) && self.roster.get_roster().get_log_shard(log) == shard;
        require!(is_in_shard, "log {log:?} is not in shard {shard}");
        Ok(())
    }

    /// Checks that `sender` may use `ballot` in `log`, which must be in the shard of `request`.
    pub(super) fn check_ballot<R>(
        &self,
        sender: PeerId,
        request: &Envelope<R>,
        log: LogId,
        ballot: Ballot,
    ) -> Result<(), Rejection> {
        self.check_log_shard(log, request.shard)?;
        require!(ballot.generation == request.generation, "the ballot belongs to another generation");
        let roster = self.roster.get_roster();
        require!(
            roster.get_ballot_epoch(request.shard, ballot) == request.epoch,
            "the ballot belongs to another epoch"
        );
        check_proposer_role(&roster, sender, log)?;
        let is_in_range = ballot.counter <= self.client.ballot_clock.get_counter_limit();
        is_in_range
            .then_some(())
            .ok_or_else(|| Rejection::Unavailable(format!("ballot counter {} is out of range", ballot.counter)))
    }

    async fn wait_for_readiness<R>(&self, request: &Envelope<R>) {
        let is_catching_up =
            || matches!(self.admit_request(request, RequiredState::Active), Err(Rejection::CatchingUp));
        if is_catching_up() {
            let changes = &self.get_shard(request.shard).generation_changes;
            let readiness = wait_until(changes, || (!is_catching_up()).then_some(()));
            // After a timeout the handler rejects the request.
            let _ = self.environment.run_with_timeout(READINESS_TIMEOUT, readiness).await;
        }
    }

    /// The roster is read last, so it covers everything in `result`.
    fn build_response<T>(&self, result: Outcome<T>) -> Response<T> {
        Response { roster: self.roster.get_roster().get_position(), result }
    }
}
