//! Limits the requests to an acceptor that is catching up.
//!
//! Every call that waits for its shards would ask it again each second. After a restart of all servers those requests
//! take the processor and the links from the catch-ups that they wait for.

use std::collections::BTreeMap;
use std::time::Duration;

use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::{Generation, PeerId, ShardId};
use meshdrive_core::token_bucket::TokenBucket;
use parking_lot::Mutex;

use crate::paxos::messages::Rejection;

/// The mean interval between the requests to one acceptor, for all shards on which it is catching up.
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// The requests of this many seconds may leave at once, so that a few calls are not limited.
const BURST_SECONDS: u64 = 4;
/// A shard is asked again after this time, even if the calls of other shards take the whole budget.
const REJECTION_LIFETIME: Duration = Duration::from_secs(4);

#[derive(Default)]
struct AcceptorState {
    /// When the acceptor has last rejected a request of each shard, and in which generation.
    rejections: BTreeMap<ShardId, (Generation, MonotonicTime)>,
    budget: TokenBucket<BURST_SECONDS>,
}

#[derive(Default)]
pub struct CatchUps(Mutex<BTreeMap<PeerId, AcceptorState>>);

impl CatchUps {
    /// Fails as `acceptor` would, if it has just done so for this shard and its budget is spent.
    pub fn admit_request(
        &self,
        acceptor: PeerId,
        (shard, generation): (ShardId, Generation),
        now: MonotonicTime,
    ) -> Result<(), Rejection> {
        let mut states = self.0.lock();
        let Some(state) = states.get_mut(&acceptor) else { return Ok(()) };
        match state.rejections.get_mut(&shard).filter(|rejection| rejection.0 == generation) {
            Some((_, time)) if now >= *time + REJECTION_LIFETIME => *time = now,
            Some(_) if !state.budget.try_acquire(PROBE_INTERVAL, now) => return Err(Rejection::CatchingUp),
            _ => {}
        }
        Ok(())
    }

    /// Records an answer of `acceptor`. Its shards become ready together, so one that has recovered unblocks all.
    pub fn record_answer(
        &self,
        acceptor: PeerId,
        (shard, generation): (ShardId, Generation),
        is_catching_up: bool,
        now: MonotonicTime,
    ) {
        let mut states = self.0.lock();
        if is_catching_up {
            states.entry(acceptor).or_default().rejections.insert(shard, (generation, now));
        } else if states.get(&acceptor).is_some_and(|state| state.rejections.contains_key(&shard)) {
            states.remove(&acceptor);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waiting_calls_share_a_budget_until_one_is_answered() {
        let (catch_ups, acceptor, shards) = (CatchUps::default(), PeerId(0), [(ShardId(1), 0), (ShardId(2), 0)]);
        let count_admitted = |shard, seconds| {
            (0..100).filter(|_| catch_ups.admit_request(acceptor, shard, Duration::from_secs(seconds)).is_ok()).count()
        };
        shards.into_iter().for_each(|shard| catch_ups.record_answer(acceptor, shard, true, Duration::ZERO));
        assert_eq!(
            [count_admitted(shards[0], 0), count_admitted(shards[1], 0), count_admitted(shards[0], 1)],
            [16, 0, 4]
        );
        assert_eq!([(ShardId(3), 0), (ShardId(1), 1)].map(|shard| count_admitted(shard, 1)), [100, 100]);
        assert_eq!(shards.map(|shard| count_admitted(shard, 4)), [13, 1]);
        catch_ups.record_answer(acceptor, shards[0], false, Duration::from_secs(4));
        assert_eq!(count_admitted(shards[1], 4), 100);
    }
}
