//! Lease timers and renewals. The timers are in memory and decide only when a lease expires; the epoch fences.

use std::collections::BTreeMap;
use std::time::Duration;

use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::{LeaseEpoch, PeerId};
use meshdrive_core::record::{LogId, Record};
use parking_lot::Mutex;

use super::{Acceptor, AdmittedShard};
use crate::paxos::logs::{get_lease_ttl, has_valid_lease};
use crate::paxos::messages::{Envelope, Outcome, Renew, RequiredState};
use crate::paxos::validation::{check_write_access, is_same_member};

struct LeaseTimer {
    expiry_time: MonotonicTime,
    /// Whether every takeover that this acceptor has promised can no longer be decided.
    is_uncontested: bool,
}

/// The timer of each lease that was acquired or renewed since this start.
#[derive(Default)]
pub struct LeaseTimers(Mutex<BTreeMap<(LogId, LeaseEpoch), LeaseTimer>>);

impl LeaseTimers {
    pub fn restart_timer(&self, head: &Record, now: MonotonicTime) {
        if let Some(ttl) = get_lease_ttl(head) {
            self.0
                .lock()
                .insert((head.log, head.lease_epoch), LeaseTimer { expiry_time: now + ttl, is_uncontested: false });
        }
    }

    /// Records that this acceptor has promised no ballot above that of `head`.
    pub fn mark_uncontested(&self, head: &Record) {
        if let Some(timer) = self.0.lock().get_mut(&(head.log, head.lease_epoch)) {
            timer.is_uncontested = true;
        }
    }

    /// Records that this acceptor has promised a takeover of the lease of `head`.
    pub fn mark_contested(&self, head: &Record) {
        if let Some(timer) = self.0.lock().get_mut(&(head.log, head.lease_epoch)) {
            timer.is_uncontested = false;
        }
    }

    /// Returns whether the lease of `head` has excluded all takeovers here, without a gap or a catch-up.
    fn is_continuous(&self, head: &Record, ready_time: MonotonicTime, now: MonotonicTime) -> bool {
        let timers = self.0.lock();
        timers.get(&(head.log, head.lease_epoch)).zip(get_lease_ttl(head)).is_some_and(|(timer, ttl)| {
            timer.is_uncontested && timer.expiry_time > now && timer.expiry_time >= ready_time + ttl
        })
    }

    /// Returns the time left of the lease of `head`. Renewals before `ready_time` are unknown, so one is assumed then.
    pub fn get_remaining_time(&self, head: &Record, ready_time: MonotonicTime, now: MonotonicTime) -> Duration {
        let Some(ttl) = get_lease_ttl(head) else { return Duration::ZERO };
        let expiry_time =
            self.0.lock().get(&(head.log, head.lease_epoch)).map(|timer| timer.expiry_time).unwrap_or_default();
        expiry_time.max(ready_time + ttl).saturating_sub(now)
    }

    /// Returns the leases whose timers it has evicted.
    pub fn evict_expired_timers(&self, now: MonotonicTime) -> Vec<(LogId, LeaseEpoch)> {
        self.0.lock().extract_if(.., |_, timer| timer.expiry_time <= now).map(|(lease, _)| lease).collect()
    }

    pub fn has_timer(&self, log: LogId, epoch: LeaseEpoch) -> bool {
        self.0.lock().contains_key(&(log, epoch))
    }
}

impl Acceptor {
    /// Returns the time until the lease of `head` expires here, or zero if it has none.
    pub(super) fn get_lease_remaining(&self, shard: &AdmittedShard, head: &Record) -> Duration {
        let remaining = || self.lease_timers.get_remaining_time(head, shard.ready_time, self.environment.get_time());
        if has_valid_lease(head, &shard.roster) { remaining() } else { Duration::ZERO }
    }

    pub(super) async fn handle_renew(&self, sender: PeerId, request: Envelope<Renew>) -> Outcome<bool> {
        let Renew { file_key, lease_epoch, ref proof } = request.body;
        let log = LogId::File(file_key);
        self.check_log_shard(log, request.shard)?;
        if let Some(head) = proof {
            self.check_ballot(sender, &request, log, head.ballot)?;
            self.logs.adopt_head(head.clone(), sender).await?;
        }
        let mut shard = self.admit_request(&request, RequiredState::Active)?;
        check_write_access(&shard.roster, sender, file_key, shard.roster.version)?;
        let is_held = |head: &Record| {
            head.lease_epoch == lease_epoch
                && has_valid_lease(head, &shard.roster)
                && head.lease.is_some_and(|lease| is_same_member(&shard.roster, lease.holder, sender))
        };
        let Some(head) = self.logs.get_head(log).filter(|head| is_held(head)) else {
            return Ok((shard.incarnations, false));
        };
        let (timers, now) = (&self.lease_timers, self.environment.get_time());
        if let Some(ballot) = proof.as_ref().map(|proof| proof.ballot) {
            // No takeover has been promised here since the sender's ballot.
            shard.state.promises.promise_ballot(log, ballot, Duration::ZERO, now)?;
        } else {
            let votes = shard.state.votes.list_log_votes(log);
            let mut undecided = votes.iter().map(|vote| &vote.proposal.record).filter(|record| record.slot > head.slot);
            if !timers.is_continuous(&head, shard.ready_time, now) || undecided.any(|record| !is_held(record)) {
                return Ok((shard.incarnations, false));
            }
        }
        timers.restart_timer(&head, now);
        timers.mark_uncontested(&head);
        Ok((shard.incarnations, true))
    }
}
