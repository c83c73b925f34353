//! Lease timers and renewals. The timers are in memory and decide only when a lease expires; the epoch fences.

use std::collections::BTreeMap;
use std::time::Duration;

use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::{LeaseEpoch, PeerId};
use meshdrive_core::record::{LogId, Record};
use meshdrive_core::roster::Role;
use parking_lot::Mutex;

use crate::Consensus;
use crate::messages::{Envelope, Outcome, Renew, RequiredState};
use crate::validation::{is_same_member, require};

/// The expiry time of each lease that was acquired or renewed since this start.
#[derive(Default)]
pub struct LeaseTimers(Mutex<BTreeMap<(LogId, LeaseEpoch), MonotonicTime>>);

pub fn get_lease_ttl(head: &Record) -> Option<Duration> {
    head.lease.map(|lease| Duration::from_millis(lease.ttl_ms.into()))
}

impl LeaseTimers {
    pub fn restart_timer(&self, head: &Record, now: MonotonicTime) {
        if let Some(ttl) = get_lease_ttl(head) {
            self.0.lock().insert((head.log, head.lease_epoch), now + ttl);
        }
    }

    /// Returns the time left of the lease of `head`. Renewals before `ready_time` are unknown, so one is assumed then.
    pub fn get_remaining_time(&self, head: &Record, ready_time: MonotonicTime, now: MonotonicTime) -> Duration {
        let Some(ttl) = get_lease_ttl(head) else { return Duration::ZERO };
        let expiry_time = self.0.lock().get(&(head.log, head.lease_epoch)).copied().unwrap_or_default();
        expiry_time.max(ready_time + ttl).saturating_sub(now)
    }

    pub fn evict_expired_timers(&self, now: MonotonicTime) {
        self.0.lock().retain(|_, expiry_time| *expiry_time > now);
    }
}

impl Consensus {
    pub(super) async fn handle_renew(&self, sender: PeerId, request: Envelope<Renew>) -> Outcome<bool> {
        let Renew { file_key, lease_epoch, ref proof } = request.body;
        let log = LogId::File(file_key);
        self.check_log_shard(log, request.shard)?;
        if let Some((_, head)) = proof {
            self.adopt_head(head.clone(), sender).await?;
        }
        let mut shard = self.admit_request(&request, RequiredState::Active)?;
        let role = shard.roster.get_role_at(sender, shard.roster.version);
        require!(role >= Some(Role::Writer), "the member of peer {sender} does not have the writer role");
        let is_held = |head: &Record| {
            head.lease_epoch == lease_epoch
                && head.lease.is_some_and(|lease| is_same_member(&shard.roster, lease.holder, sender))
        };
        let Some(head) = self.get_head(log).filter(|head| is_held(head)) else {
            return Ok((shard.incarnations, false));
        };
        let (timers, now) = (&self.acceptor.lease_timers, self.environment.get_time());
        if let Some((ballot, _)) = *proof {
            require!(ballot.generation == request.generation, "the ballot belongs to another generation");
            // No takeover has been promised here since the sender's ballot.
            shard.state.promises.promise_ballot(log, ballot, Duration::ZERO, now)?;
        } else {
            let votes = shard.state.votes.list_log_votes(log);
            let mut undecided = votes.iter().map(|vote| &vote.proposal.record).filter(|record| record.slot > head.slot);
            if timers.get_remaining_time(&head, shard.ready_time, now).is_zero()
                || undecided.any(|record| !is_held(record))
            {
                return Ok((shard.incarnations, false));
            }
        }
        timers.restart_timer(&head, now);
        Ok((shard.incarnations, true))
    }
}
