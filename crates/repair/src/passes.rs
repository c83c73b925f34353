//! Schedules and runs the passes over this server's holds.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use meshdrive_core::content::{Holder, count_replicas};
use meshdrive_swarm::Hold;
use parking_lot::Mutex;

use crate::census::PassReport;
use crate::reviews::ReviewedHold;
use crate::server_view::ServerView;
use crate::{PAGE_LENGTH, Repair};

/// How often the view of the servers is compared with that of the last pass.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// After a change, further passes follow at these delays. They find the saves that were in flight during the first.
const FOLLOW_UP_DELAYS: [Duration; 2] = [Duration::from_millis(500), Duration::from_secs(15)];
/// The delay after a pass that left trees under-replicated or unreviewed.
const RETRY_DELAY: Duration = Duration::from_secs(5);
/// Otherwise a pass runs this many times in a retention period, and at least once in `MAX_PASS_INTERVAL`.
const PASSES_PER_RETENTION_PERIOD: u32 = 4;
const MAX_PASS_INTERVAL: Duration = Duration::from_secs(3600);
/// Unless the servers change or this one is draining, the pause after a pass is at least this many times its duration.
const PAUSE_FACTOR: u32 = 4;
/// Pages in progress at once, so that one slow reply does not stop the pass.
const CONCURRENT_PAGES: usize = 4;
/// Files that are reviewed at once for one page. It hides a satellite link's round trip.
const CONCURRENT_REVIEWS: usize = 32;
/// Copies that are requested at once for one page. Their targets bound the bytes in flight.
const CONCURRENT_COPIES: usize = 128;

impl Repair {
    pub(crate) async fn run_passes(self: Arc<Self>) {
        let mut last_view: Option<ServerView> = None;
        let mut repetition_count = 0;
        let mut next_pass_time = Duration::ZERO;
        loop {
            self.environment.sleep(POLL_INTERVAL).await;
            let (view, start_time) = (self.build_view(), self.environment.get_time());
            let is_repetition = last_view.as_ref() == Some(&view);
            if !view.has_majority() || is_repetition && start_time < next_pass_time {
                continue;
            }
            repetition_count = if is_repetition { repetition_count + 1 } else { 0 };
            let checks_local_copies = last_view.as_ref().is_none_or(|last| last.corrupt_count != view.corrupt_count)
                || self.census.lock().has_damaged_local_copies();
            let mut report = self.run_pass(checks_local_copies).await;
            report.live_servers = view.hash_live_servers();
            report.draining =
                last_view.iter().flat_map(|last| last.draining.intersection(&view.draining)).copied().collect();
            let mut delay = (self.get_retention() / PASSES_PER_RETENTION_PERIOD).min(MAX_PASS_INTERVAL);
            delay = FOLLOW_UP_DELAYS.get(repetition_count).map_or(delay, |&follow_up| delay.min(follow_up));
            delay = if report.is_healthy() { delay } else { delay.min(RETRY_DELAY) };
            let end_time = self.environment.get_time();
            let is_urgent = repetition_count == 0 || view.draining.contains(&self.environment.peer_id);
            next_pass_time = end_time + delay.max((end_time - start_time) * if is_urgent { 0 } else { PAUSE_FACTOR });
            self.publish_report(&view, report);
            last_view = Some(view);
        }
    }

    /// Iterates over this server's holds, in pages that are read on demand.
    pub(crate) fn iterate_hold_pages(&self) -> impl Iterator<Item = Vec<Hold>> {
        let mut cursor = None;
        std::iter::from_fn(move || {
            let page = self.swarm.list_holds(cursor.as_ref(), PAGE_LENGTH);
            cursor = Some(*page.last()?);
            Some(page)
        })
    }

    pub(crate) async fn run_pass(&self, checks_local_copies: bool) -> PassReport {
        let report = Mutex::new(PassReport::default());
        stream::iter(self.iterate_hold_pages())
            .for_each_concurrent(CONCURRENT_PAGES, |page| self.process_page(page, checks_local_copies, &report))
            .await;
        self.reviews.store_uptime();
        self.sweep_objects().await;
        report.into_inner()
    }

    async fn process_page(&self, page: Vec<Hold>, checks_local_copies: bool, report: &Mutex<PassReport>) {
        let mut holds: Vec<_> = page.into_iter().map(|hold| self.reviews.load_review(hold)).collect();
        let unreviewed_count = self.review_page(&mut holds).await;
        let mut retained = self.release_holds(holds).await;
        // A pass can take hours, so each page is judged by the servers' current state.
        let view = &self.build_view();
        self.replicate_page(&mut retained, view, checks_local_copies).await;
        for reviewed in &retained {
            self.reviews.store_review(reviewed);
            self.count_deficits(reviewed, view, checks_local_copies, &mut report.lock());
        }
        report.lock().unreviewed_count += unreviewed_count;
        self.reviews.store_uptime();
        self.yield_to_clients().await;
    }

    /// Returns the number of files whose logs could not be read, and of holds whose intents are unsettled.
    async fn review_page(&self, holds: &mut [ReviewedHold]) -> u64 {
        let files = holds.chunk_by_mut(|left, right| left.hold.file_key == right.hold.file_key);
        let reviews: Vec<_> = files.map(|holds| self.review_holds(holds)).collect();
        let results: Vec<_> = stream::iter(reviews).buffer_unordered(CONCURRENT_REVIEWS).collect().await;
        let is_unsettled = |reviewed: &&ReviewedHold| {
            reviewed.review.fence.is_some_and(|fence| !fence.is_closed) && self.is_intended(reviewed)
        };
        (results.iter().filter(|result| result.is_err()).count() + holds.iter().filter(is_unsettled).count()) as u64
    }

    /// Releases the holds that are no longer needed, and returns those of retained versions.
    async fn release_holds(&self, holds: Vec<ReviewedHold>) -> Vec<ReviewedHold> {
        let mut retained = Vec::new();
        for reviewed in holds {
            if self.is_releasable(&reviewed.review) {
                self.request_sweep();
                if self.swarm.release_hold(&reviewed.hold).await {
                    self.reviews.delete_review(&reviewed.hold);
                }
            } else if reviewed.review.version > 0 && !self.is_expired(&reviewed.review) {
                retained.push(reviewed);
            } else {
                self.reviews.store_review(&reviewed);
            }
        }
        retained
    }

    async fn replicate_page(&self, holds: &mut [ReviewedHold], view: &ServerView, checks_local_copies: bool) {
        self.confirm_holders(holds, view, checks_local_copies).await;
        let restore_copies = |reviewed| async move {
            let reviewed: &mut ReviewedHold = reviewed;
            if checks_local_copies {
                self.restore_local_copy(reviewed).await;
            }
            self.restore_replicas(reviewed, view).await;
        };
        stream::iter(holds).for_each_concurrent(CONCURRENT_COPIES, restore_copies).await;
    }

    fn count_deficits(
        &self,
        reviewed: &ReviewedHold,
        view: &ServerView,
        is_local_copy_checked: bool,
        report: &mut PassReport,
    ) {
        let holders = &reviewed.review.holders;
        let lacks_replicas =
            |filter: &dyn Fn(&Holder) -> bool| count_replicas(holders, filter) < view.target_replica_count;
        // Each holder counts retention on its own uptime, so the other stripes of a superseded tree may be gone for good.
        let has_expired_elsewhere = reviewed.review.idle_since.is_some() && count_replicas(holders, |_| true) == 0;
        report.under_replicated_count +=
            u64::from(!has_expired_elsewhere && lacks_replicas(&|holder| view.is_confirmed(holder)));
        // Neither a holder that is briefly absent nor a tree that is lost already holds up a removal.
        let is_source = |holder: &Holder| view.is_counted(holder) || view.get_boot_id(holder.peer).is_some();
        let needs_draining_server = lacks_replicas(&|holder| view.is_counted(holder))
            && count_replicas(holders, is_source) > 0
            && holders.iter().any(|holder| view.draining.contains(&holder.peer));
        report.draining_count += u64::from(needs_draining_server);
        report.damaged_count += u64::from(is_local_copy_checked && !self.is_local_copy_complete(reviewed));
    }
}
