//! Limits the parts of a file set whose content is on its way to the holders.
//!
//! Each part is sent to up to 5 servers. On an uplink whose rate the transport has not measured, all parts at once would
//! queue for longer than any request may take.

use std::collections::VecDeque;

use futures::FutureExt;
use futures::future::BoxFuture;
use meshdrive_core::environment::{Environment, MonotonicTime};
use meshdrive_core::interface::DriveResult;
use meshdrive_metadata::namespace::{MAX_UNPACED_COUNT, Namespace};

use crate::saving::staged_content::StagedContent;

/// One part is sent while the receipts of another return.
const MIN_WINDOW_LENGTH: f64 = 2.0;

struct PendingPart {
    start_time: MonotonicTime,
    /// The parts that were pending at `start_time`, including this one.
    pending_count: usize,
    /// The result of [`StagedContent::wait_for_delivery`].
    delivery: BoxFuture<'static, DriveResult<MonotonicTime>>,
}

/// A window that doubles with each round trip, and shrinks while receipts take longer than the pacing interval.
pub(super) struct PartWindow<'a> {
    environment: &'a Environment,
    namespace: &'a Namespace,
    length: f64,
    pending_parts: VecDeque<PendingPart>,
}

impl<'a> PartWindow<'a> {
    pub fn new(environment: &'a Environment, namespace: &'a Namespace) -> Self {
        Self { environment, namespace, length: (MAX_UNPACED_COUNT + 1) as f64, pending_parts: VecDeque::new() }
    }

    /// Counts `content`, which has just left this peer, as pending.
    pub fn add_part(&mut self, content: &StagedContent) {
        let (start_time, pending_count) = (self.environment.get_time(), self.pending_parts.len() + 1);
        self.pending_parts.push_back(PendingPart { start_time, pending_count, delivery: content.wait_for_delivery() });
    }

    /// Waits until another part may be sent. It fails if the servers have not taken an earlier one within the timeout.
    pub async fn wait_for_capacity(&mut self) -> DriveResult<()> {
        let interval = self.namespace.get_pacing_interval();
        while let pending_count @ 1.. = self.pending_parts.len() {
            let oldest = &mut self.pending_parts[0];
            let is_late = self.environment.get_time() > oldest.start_time + interval;
            let max_count = match is_late {
                // The queue also has other messages, and the copies that earlier parts have not waited for.
                _ if 2 * self.environment.transport.get_common_delay() > interval => 1,
                true => MIN_WINDOW_LENGTH as usize,
                false => self.length as usize,
            };
            let end_time = match (&mut oldest.delivery).now_or_never() {
                Some(result) => result?,
                None if pending_count < max_count => break,
                None => (&mut oldest.delivery).await?,
            };
            let duration = end_time.saturating_sub(oldest.start_time);
            // The parts that the link carries in one interval, at least.
            let capacity = oldest.pending_count as f64 * interval.div_duration_f64(duration);
            self.length = match duration > interval {
                true => capacity.max(MIN_WINDOW_LENGTH),
                false => capacity.clamp(self.length, self.length + 1.0),
            };
            self.pending_parts.pop_front();
        }
        Ok(())
    }
}
