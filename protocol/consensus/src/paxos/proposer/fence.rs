//! Delivers the records that close links to the acceptors that could otherwise attest those links.
//!
//! A fence leaves a generation at most one attester without the records, whose single fast vote forces no decision. A
//! quorum of the others is ready, and so refutes any vote that an earlier generation casts from then on. In a sealed
//! generation no fast vote counts, so a quorum is enough.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, join, join_all, select};
use futures::{FutureExt, TryFutureExt};
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::ids::{Generation, PeerId, RosterVersion, ShardId};
use meshdrive_core::roster::Roster;
use meshdrive_core::volumes::Scope;
use parking_lot::Mutex;

use super::Proposer;
use crate::paxos::ConsensusError;
use crate::paxos::client::batcher::{BATCH_TIMEOUT, Batcher, RequestBatcher};
use crate::paxos::messages::Rejection;
use crate::paxos::messages::fences::{Fence, FenceBatch, FencedState, ReportSilentAttesters};
use crate::paxos::quorum::{Group, RESEND_MARGIN, Round};

/// How often a fence that waits reports its silent attesters, and the pause after a failed round.
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// How long the first round waits for a quorum.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(2);
/// A suspension keeps the shard's fast commits, so a fence asks for a seal only after this time.
const SEAL_DELAY: Duration = Duration::from_secs(2);
/// Each round waits twice as long as the one before, up to this multiple of the first.
const MAX_DELAY_FACTOR: u32 = 16;

/// The shards that this peer has fenced since the roster version that began the newest epoch.
pub(super) type EpochFences = Mutex<(RosterVersion, BTreeSet<ShardId>)>;

/// Why a generation is not fenced yet, and its attesters that are overdue although a quorum has answered.
type Obstacle = (Rejection, Vec<PeerId>);

/// One call of [`Proposer::fence_shards`].
struct FenceCall<'a> {
    proposer: &'a Proposer,
    batcher: Arc<RequestBatcher<Fence>>,
    obstacles: Mutex<BTreeMap<(ShardId, Generation), Obstacle>>,
}

impl Proposer {
    /// Returns whether a quorum of the acceptors of `shard` can probably attest links. Those of a home never do.
    pub fn can_attest(&self, shard: ShardId) -> bool {
        let roster = self.roster.get_roster();
        roster.get_shard(shard).filter(|_| roster.get_shard_scope(shard) == Scope::HashShards).is_some_and(|row| {
            let attesters = roster.list_attesters(shard, row.get_generation());
            row.get_acceptor_set().has_quorum(|acceptor| attesters.contains(&acceptor) && !(self.is_suspect)(acceptor))
        })
    }

    /// Returns once no call that begins later can take effect by a claim that one of `closing_heads` refutes.
    ///
    /// `granted_shards` are those that the heads grant. It needs a quorum of each. If that lacks 2 attesters, it waits for
    /// a generation in which one of them is suspended, which takes about 2 s, or else for a seal.
    pub async fn fence_shards(
        &self,
        closing_heads: Vec<Arc<CertifiedRecord>>,
        granted_shards: Vec<ShardId>,
        timeout: Duration,
    ) -> Result<(), ConsensusError> {
        let roster = self.roster.get_roster();
        let link_shards = Vec::from_iter(closing_heads.iter().map(|head| roster.get_log_shard(head.log)));
        let list_epochs =
            |roster: &Roster| Vec::from_iter(link_shards.iter().map(|&it| roster.epochs.get_newest_id(it)));
        let may_lack_grants = link_shards.iter().any(|&shard| roster.epochs.get_newest_epoch(shard).is_some());
        let other_shards = roster.iterate_scope_shards(Scope::HashShards).filter(|_| may_lack_grants);

        let environment = self.environment.clone();
        let send_requests = move |server, requests| {
            let request = FenceBatch { closing_heads: closing_heads.clone(), requests };
            environment.call(server, &request, BATCH_TIMEOUT).map_err(Rejection::from_transient).boxed()
        };
        let batcher = Batcher::new(self.environment.clone(), Box::new(send_requests));
        let call = &FenceCall { proposer: self, batcher, obstacles: Mutex::default() };
        let fences = join(
            join_all(granted_shards.iter().map(|&shard| call.fence_granted_shard(shard))),
            join_all(other_shards.map(|shard| call.announce_epoch(&roster, shard))),
        );
        let (fences, reports) = (pin!(fences), pin!(call.report_silent_attesters()));
        if self.environment.run_with_timeout(timeout, select(fences, reports)).await.is_err() {
            let cause = call.obstacles.lock().pop_first().map(|(_, (rejection, _))| rejection.to_string());
            let cause = cause.unwrap_or_else(|| "too few of them have answered".to_owned());
            return Err(ConsensusError::Unavailable(format!(
                "cannot fence the acceptors below the directory: {cause}"
            )));
        }
        // The heads and their grants may be undone.
        let is_same_epoch = list_epochs(&roster) == list_epochs(&self.roster.get_roster());
        is_same_epoch.then_some(()).ok_or_else(|| Rejection::Outdated.into())
    }
}

impl FenceCall<'_> {
    /// Fences the newest generation of `shard`.
    async fn fence_granted_shard(&self, shard: ShardId) {
        let get_generation = |roster: &Roster| roster.get_shard(shard).map_or(0, |row| row.get_generation());
        loop {
            let generation = get_generation(&self.proposer.roster.get_roster());
            if self.fence_generation(shard, generation, true, |roster| get_generation(roster) > generation).await {
                return;
            }
        }
    }

    /// Brings the newest epoch of `roster` to the attesters of `shard`, which may hold grants that it has undone.
    ///
    /// They need not be ready, and a later generation has the epoch anyway.
    async fn announce_epoch(&self, roster: &Roster, shard: ShardId) {
        let (epoch_fences, epoch_version) = (&self.proposer.epoch_fences, roster.attesters.epoch_version);
        let is_fenced =
            |fences: &(RosterVersion, BTreeSet<ShardId>)| fences.0 == epoch_version && fences.1.contains(&shard);
        if is_fenced(&epoch_fences.lock()) {
            return;
        }
        for generation in roster.list_generations_before_epoch(shard) {
            let is_retired =
                |roster: &Roster| roster.get_shard(shard).is_some_and(|row| row.complete_generation > generation);
            self.fence_generation(shard, generation, false, is_retired).await;
        }
        let (version, shards) = &mut *epoch_fences.lock();
        if std::mem::replace(version, epoch_version) != epoch_version {
            shards.clear();
        }
        shards.insert(shard);
    }

    /// Returns `true` once `generation` of `shard` is fenced, or `false` once `is_obsolete` holds for the roster.
    async fn fence_generation(
        &self,
        shard: ShardId,
        generation: Generation,
        needs_active_quorum: bool,
        is_obsolete: impl Fn(&Roster) -> bool,
    ) -> bool {
        let Proposer { environment, roster: store, client, .. } = self.proposer;
        let mut roster = store.get_roster();
        let Ok(group) = client.get_group(&roster, shard, generation) else { return true };
        let silent_attesters = Mutex::new(roster.list_attesters(shard, generation));
        let rounds = async {
            let (mut delay_factor, mut request, start_time) = (1, Fence { needs_seal: false }, environment.get_time());
            while let Err(rejection) =
                self.run_round(&group, (request, needs_active_quorum), &silent_attesters, delay_factor).await
            {
                request.needs_seal |=
                    rejection.is_none() && environment.get_time() + RETRY_INTERVAL >= start_time + SEAL_DELAY;
                delay_factor = (delay_factor * 2).min(MAX_DELAY_FACTOR);
                let mut overdue_attesters = silent_attesters.lock().clone();
                overdue_attesters.retain(|_| rejection.is_none());
                let rejection = rejection.unwrap_or_else(|| {
                    let peers = Vec::from_iter(overdue_attesters.iter().map(|peer| format!("peer {peer}"))).join(" and ");
                    Rejection::Unavailable(format!(
                        "shard {shard} has no answer from {peers}, and the other acceptors cannot go on without them yet"
                    ))
                });
                self.obstacles.lock().insert((shard, generation), (rejection, overdue_attesters));
                environment.sleep(RETRY_INTERVAL).await;
            }
        };
        let obsolescence = async {
            while !is_obsolete(&roster) {
                roster = store.wait_for_version(roster.version + 1).await;
            }
        };
        let is_fenced = matches!(select(pin!(rounds), pin!(obsolescence)).await, Either::Left(_));
        self.obstacles.lock().remove(&(shard, generation));
        is_fenced
    }

    /// Removes those that answer from `silent_attesters`. It fails with `None` if it has a quorum, and 2 of them remain.
    async fn run_round(
        &self,
        group: &Group,
        (request, needs_active_quorum): (Fence, bool),
        silent_attesters: &Mutex<Vec<PeerId>>,
        delay_factor: u32,
    ) -> Result<(), Option<Rejection>> {
        let Proposer { environment, client, is_suspect, .. } = self.proposer;
        let send_request = |acceptor| {
            let answer = client.call_in_batch(&self.batcher, group, acceptor, request);
            answer.inspect_ok(move |_| silent_attesters.lock().retain(|&attester| attester != acceptor))
        };
        let mut round = Round::new(environment, group, send_request);
        let is_counted = |&state: &FencedState| state != FencedState::Inactive || !needs_active_quorum;
        let answers = round.collect_answers(is_counted, usize::MAX, QUORUM_TIMEOUT * delay_factor).await?;
        if answers.iter().filter(|answer| answer.value == FencedState::Sealed).count() >= group.quorum_size {
            return Ok(());
        }
        let estimate_delay = |&attester: &PeerId| match is_suspect(attester) {
            true => group.get_grace_period(),
            false => client.estimate_round_trip(attester) * 3 + RESEND_MARGIN,
        };
        let timeout = silent_attesters.lock().iter().map(estimate_delay).max().unwrap_or_default();
        let is_fenced = || silent_attesters.lock().len() <= 1;
        let late_answers = async { while !is_fenced() && round.receive_late_answer().await.is_some() {} };
        _ = environment.run_with_timeout(timeout * delay_factor, late_answers).await;
        is_fenced().then_some(()).ok_or(None)
    }

    /// Never returns.
    async fn report_silent_attesters(&self) {
        let Proposer { environment, roster, .. } = self.proposer;
        loop {
            environment.sleep(RETRY_INTERVAL).await;
            let servers = BTreeSet::from_iter(self.obstacles.lock().values().flat_map(|(_, servers)| servers).copied());
            if !servers.is_empty() {
                let acceptors = roster.get_roster().roster_shard.get_acceptor_set().acceptors.clone();
                environment.notify(acceptors, &ReportSilentAttesters(servers));
            }
        }
    }
}
