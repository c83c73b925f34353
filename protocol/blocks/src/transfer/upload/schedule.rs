//! How an inline upload uses the uplink. That depends on what else this peer is saving.
//!
//! A lone save spends bandwidth to save round trips. The saves of an import spend round trips to save bandwidth.

use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::token_bucket::TokenBucket;
use parking_lot::Mutex;

use super::UploadOptions;
use crate::transfer::BlockService;
use crate::transfer::monitor::Tolerance;
use crate::transfer::policy::placement::Planner;
use crate::transfer::uplink_queue::{PendingBytes, QueueState, SizeClass};

/// A writer's saves are eager up to this many saves and bytes a second. Above that the writer is importing, and
/// throughput matters more.
const EAGER_RATES: (f64, f64) = (100.0, 8e6);
/// They are occasional up to these rates, which a person who edits stays below and a copy of a directory exceeds at once.
const OCCASIONAL_RATES: (f64, f64) = (4.0, 64e3);
/// Saves are within a rate again at most this long after they have exceeded it.
const MAX_DEBT: Duration = Duration::from_secs(1);
/// Sites that are closer than this share a building. Neither extra copies nor extra round trips matter between them.
pub const MIN_WAN_ROUND_TRIP_TIME: Duration = Duration::from_millis(5);

/// The decisions for one upload, which hold for all its attempts.
#[derive(Clone, Copy, Debug)]
pub struct Schedule {
    pub class: SizeClass,
    pub queue: QueueState,
    /// Whether it has spare holders, and is pushed to the other sites.
    pub is_eager: bool,
    /// Whether only one copy may leave the site.
    pub is_import: bool,
    /// Whether a copy may go to an acceptor at another slow site, whose bytes may be metered, to save a round trip.
    pub is_occasional: bool,
    /// See [`Planner::is_local_save`].
    pub is_local: bool,
}

impl Schedule {
    /// Decides for `length` new bytes, which count as pending until the second result is dropped.
    pub fn decide(
        block_service: &Arc<BlockService>,
        options: &UploadOptions,
        length: usize,
    ) -> (Self, Option<PendingBytes>) {
        let (class, topology) = (SizeClass::from_length(length), block_service.get_topology());
        let (author, get_health) =
            (options.author.or(Some(topology.local_peer)), |server| block_service.get_health(server, Tolerance::High));
        let is_local = topology.get_home_site(options.file_key).is_some()
            && Planner::new(&topology, options.file_key, author, &get_health).is_local_save();
        if length == 0 {
            let queue = QueueState::default();
            return (Self { class, queue, is_eager: false, is_import: false, is_occasional: true, is_local }, None);
        }
        let (pending_bytes, queue) = (!is_local).then(|| block_service.add_pending_bytes(class, length)).unzip();
        let queue = queue.unwrap_or_default();
        let is_within = |budget: &Mutex<TokenBucket>, (save_rate, byte_rate): (f64, f64)| {
            let (mut budget, now) = (budget.lock(), block_service.environment.get_time());
            budget.charge_cost(
                Duration::from_secs_f64((length as f64 / byte_rate).max(1.0 / save_rate)),
                MAX_DEBT,
                now,
            );
            budget.get_debt(now).is_zero()
        };
        let is_eager =
            is_within(&block_service.eager_save_budget, EAGER_RATES) && (queue.is_empty || !queue.is_backlogged);
        let has_wan = || block_service.get_wan_round_trip_time() >= Some(MIN_WAN_ROUND_TRIP_TIME);
        let is_import = queue.is_backlogged || (!is_eager && has_wan());
        let is_occasional = is_within(&block_service.occasional_save_budget, OCCASIONAL_RATES) && !is_import;
        (Self { class, queue, is_eager, is_import, is_occasional, is_local }, pending_bytes)
    }

    /// Returns whether the requests for receipts, and so the commit, wait until the fragments have arrived. Otherwise
    /// they leave with the last fragment, which saves a round trip.
    pub fn awaits_acknowledgements(self) -> bool {
        self.queue.is_backlogged && !self.queue.is_empty
    }
}
