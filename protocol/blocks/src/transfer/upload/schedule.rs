//! How an inline upload uses the uplink. That depends on what else this peer is saving.
//!
//! A lone save spends bandwidth to save round trips. The saves of an import spend round trips to save bandwidth.

use std::sync::Arc;
use std::time::Duration;

use crate::transfer::BlockService;
use crate::transfer::uplink_queue::{PendingBytes, QueueState, SizeClass};

/// A writer's saves are eager up to this rate. Above it the writer is importing, and throughput matters more.
const EAGER_SAVES_PER_SECOND: f64 = 100.0;
/// The same limit in bytes.
const EAGER_BYTES_PER_SECOND: f64 = 8e6;
/// Saves are eager again at most this long after an import.
const MAX_EAGER_DEBT: Duration = Duration::from_secs(1);
/// Sites that are closer than this share a building. Neither extra copies nor extra round trips matter between them.
pub const MIN_WAN_ROUND_TRIP_TIME: Duration = Duration::from_millis(5);

/// The decisions for one upload, which hold for all its attempts.
#[derive(Clone, Copy, Debug)]
pub struct Schedule {
    pub class: SizeClass,
    pub queue: QueueState,
    /// Whether it has spare holders, and is pushed to the other sites.
    pub is_eager: bool,
    /// Whether only one copy may leave the site, and none may go to a slow site that is not needed as a holder.
    pub is_import: bool,
}

impl Schedule {
    /// Decides for `length` new bytes, which count as pending until the second result is dropped.
    pub fn decide(block_service: &Arc<BlockService>, length: usize) -> (Self, Option<PendingBytes>) {
        let class = SizeClass::from_length(length);
        if length == 0 {
            return (Self { class, queue: QueueState::default(), is_eager: false, is_import: false }, None);
        }
        let (pending_bytes, queue) = block_service.add_pending_bytes(class, length);
        let cost = Duration::from_secs_f64((length as f64 / EAGER_BYTES_PER_SECOND).max(1.0 / EAGER_SAVES_PER_SECOND));
        let (mut budget, now) = (block_service.eager_save_budget.lock(), block_service.environment.get_time());
        budget.charge_cost(cost, MAX_EAGER_DEBT, now);
        let is_eager = budget.get_debt(now).is_zero() && (queue.is_empty || !queue.is_backlogged);
        drop(budget);
        let has_wan = || block_service.get_wan_round_trip_time() >= Some(MIN_WAN_ROUND_TRIP_TIME);
        let is_import = queue.is_backlogged || (!is_eager && has_wan());
        (Self { class, queue, is_eager, is_import }, Some(pending_bytes))
    }

    /// Returns whether the requests for receipts, and so the commit, wait until the fragments have arrived. Otherwise
    /// they leave with the last fragment, which saves a round trip.
    pub fn awaits_acknowledgements(self) -> bool {
        self.queue.is_backlogged && !self.queue.is_empty
    }
}
