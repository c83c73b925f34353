//! Schedules and runs the passes over this server's replica references.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::content::{Content, Holder, StripeSet, count_replicas};
use meshdrive_core::environment::WriteBatch;
use meshdrive_core::ids::FileKey;
use meshdrive_core::record::LogId;
use parking_lot::Mutex;

use crate::repair::baseline::Baseline;
use crate::repair::history_search::HistoryIndexes;
use crate::repair::replica_reports::{CompletedPass, PassReport};
use crate::repair::retention_states::{EvaluatedReference, UNCONFIRMED};
use crate::repair::server_view::{HomeView, ServerView};
use crate::repair::surplus::{Reason, add_move_target};
use crate::repair::{PAGE_LENGTH, Repair};
use crate::transfer::ReplicaReference;

/// How often the view of the servers is compared with that of the last pass.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// After a change, further passes follow at these delays. They find versions whose records gossip has skipped.
const FOLLOW_UP_DELAYS: [Duration; 2] = [Duration::from_millis(500), Duration::from_secs(15)];
/// The delay after a pass that left work undone.
const RETRY_DELAY: Duration = Duration::from_secs(5);
/// A full pass runs this many times in a retention period, and at least once in `MAX_PASS_INTERVAL`.
const PASSES_PER_RETENTION_PERIOD: u32 = 4;
const MAX_PASS_INTERVAL: Duration = Duration::from_secs(3600);
/// Unless the servers change or this one is draining, the pause after a pass is this many times its duration.
const PAUSE_FACTOR: u32 = 4;
/// A page takes far less work than this. A longer pass has waited for a timeout, which must not delay the next report.
const MAX_PAUSE_PER_PAGE: Duration = Duration::from_secs(2);
/// Once in each regular interval, a pass asks all holders about this many pages of replica references: about 600 kB to
/// each copy.
const AUDITED_PAGE_COUNT: u64 = 16;
/// It asks about more pages if the rotation would otherwise take more audits than this: a week of hourly ones.
const MAX_AUDIT_PERIOD: u64 = 168;
/// Pages in progress at once, so that one slow reply does not stop the pass.
const CONCURRENT_PAGES: usize = 4;
/// Files that are evaluated at once for one page. It hides a satellite link's round trip.
const CONCURRENT_EVALUATIONS: usize = 32;
/// Copies that are requested at once for one page. Their targets bound the bytes in flight.
const CONCURRENT_COPIES: usize = 128;
/// The replica references of a file are evaluated after this many new versions, so that no more are left to a pass
/// after a restart.
pub(crate) const FILE_EVALUATION_VERSION_COUNT: u64 = 1024;
/// Further files wait for the next pass.
const MAX_GROWN_FILES: usize = 1024;

/// The state that the pages of one pass share.
#[derive(Default)]
pub(crate) struct Pass {
    /// Whether the store has dropped objects since the last pass that found no damage.
    pub checks_local_copies: bool,
    /// The index of the first audited page, and the distance between audited pages.
    pub audit: Option<(u64, u64)>,
    pub history_indexes: HistoryIndexes,
    pub report: Mutex<PassReport>,
    /// What a full pass has found so far.
    pub baseline: Option<Mutex<Baseline>>,
    /// The files whose surplus copies are due for release.
    pub surplus_files: BTreeMap<FileKey, Reason>,
}

/// Iterates over the pages that `list_page` reads on demand, each after the last replica reference of the previous one.
pub(crate) fn iterate_pages(
    list_page: impl Fn(Option<&ReplicaReference>) -> Vec<ReplicaReference>,
) -> impl Iterator<Item = Vec<ReplicaReference>> {
    let mut cursor = None;
    std::iter::from_fn(move || {
        let page = list_page(cursor.as_ref());
        cursor = Some(*page.last()?);
        Some(page)
    })
}

impl Repair {
    /// Samples the servers also during a long pass, so that no restart goes unnoticed.
    pub(crate) async fn observe_servers(self: Arc<Self>) {
        loop {
            self.build_view();
            self.environment.sleep(POLL_INTERVAL).await;
        }
    }

    /// Requests a repair if `head` adds a version whose receipts are no longer enough. No earlier pass has seen it.
    pub(crate) fn observe_head(self: &Arc<Self>, head: &CertifiedRecord) {
        let (LogId::File(file_key), view) = (head.log, self.views.lock().last_view.clone()) else { return };
        self.reported_files.lock().insert(file_key);
        self.report_home_file(file_key);
        if let Some(content) = head.entry.iter().flat_map(|entry| &entry.content).find(|content| content.has_delta()) {
            self.complete_own_share(file_key, content);
        }
        self.record_missing_share(head);
        if let Some(adoption) = self.adopt_named_trees(head) {
            self.environment.spawn(adoption);
        }
        if head.list_new_entries().iter().any(|entry| entry.version.is_multiple_of(FILE_EVALUATION_VERSION_COUNT)) {
            let mut grown_files = self.grown_files.lock();
            if grown_files.len() < MAX_GROWN_FILES {
                grown_files.insert(file_key);
            }
        }
        for content in head.list_new_entries().into_iter().flat_map(|entry| &entry.content) {
            let mut content = content.clone();
            head.resolve_holders(&mut content, &self.roster.get_roster());
            // A copy into a home can be saved with the receipts of its source's holders.
            let lacks_home_copy = view.get_home(file_key).is_some_and(|home| {
                home.has_quorum && content.count_replicas(|holder| home.servers.contains(&holder.peer)) == 0
            });
            // Outside a home, a holder has failed or changed its site during the save.
            let is_urgent = lacks_home_copy
                || view.get_home(file_key).is_none()
                || view.lacks_replicas(&content.holders, ServerView::is_confirmed);
            if !view.has_deficit(file_key, &content.holders)
                || self.block_service.get_reference(file_key, content.root).is_none()
            {
                continue;
            } else if is_urgent {
                self.replica_reports.late_save_count.fetch_add(1, Ordering::SeqCst);
                break;
            }
            self.incomplete_saves.lock().add_file(file_key);
        }
    }

    pub(crate) async fn run_passes(self: Arc<Self>) {
        let (mut last_view, mut last_late_save_count) = (None::<Arc<ServerView>>, 0);
        let (mut repetition_count, mut checked_corrupt_count) = (0, 0);
        let mut full_page_count = self.baseline.lock().as_ref().map_or(0, |baseline| baseline.page_count);
        // A random start keeps a server that restarts daily from auditing the same pages.
        let mut audit_count = self.environment.generate_u64() % MAX_AUDIT_PERIOD;
        let [mut pause_end_time, mut next_pass_time] = [Duration::ZERO; 2];
        let mut next_full_pass_time = self.environment.get_time() + self.get_full_pass_delay(self.get_pass_interval());
        let mut next_audit_time = self.environment.get_time() + self.get_pass_interval();
        loop {
            self.environment.sleep(POLL_INTERVAL).await;
            let (view, start_time) = (self.build_view(), self.environment.get_time());
            let late_save_count = self.replica_reports.late_save_count.load(Ordering::SeqCst);
            self.collect_changed_files();
            let is_repetition = last_view.as_ref() == Some(&view);
            let is_due = start_time >= next_pass_time || late_save_count != last_late_save_count;
            if !view.has_majority() && !view.homes.values().any(HomeView::is_maintained) {
                continue;
            } else if is_repetition && (!is_due || start_time < pause_end_time) {
                self.evaluate_grown_file(&view).await;
                self.complete_due_saves().await;
                self.release_due_surplus().await;
                continue;
            }
            repetition_count = if is_repetition { repetition_count + 1 } else { 0 };
            let loss_count = self.store.get_loss_count();
            let checks_local_copies =
                view.corrupt_count != checked_corrupt_count || self.has_unchecked_loss(loss_count);
            let mut pass = Pass { checks_local_copies, ..Pass::default() };
            let mut delay = self.get_pass_interval();
            if start_time >= next_audit_time {
                let period = full_page_count.div_ceil(AUDITED_PAGE_COUNT).clamp(1, MAX_AUDIT_PERIOD);
                pass.audit = Some((audit_count % period, period));
                (audit_count, next_audit_time) = (audit_count + 1, start_time + delay);
            }
            let may_be_partial = start_time < next_full_pass_time && pass.audit.is_none() && !pass.checks_local_copies;
            self.fetch_final_checkpoints(&view).await;
            let partial_page_count = if may_be_partial { self.run_partial_pass(&view, &pass).await } else { None };
            if partial_page_count.is_none() {
                pass.baseline = Some(Mutex::new(Baseline::new(view.clone())));
                full_page_count = self.run_pass(&pass).await;
                next_full_pass_time = self.environment.get_time() + delay;
            }
            let page_count = partial_page_count.unwrap_or(full_page_count);
            let report = pass.report.into_inner();
            if report.damaged_count == 0 {
                checked_corrupt_count = view.corrupt_count;
                if pass.checks_local_copies {
                    self.store_checked_loss_count(loss_count);
                }
            }
            delay = FOLLOW_UP_DELAYS.get(repetition_count).map_or(delay, |&follow_up| delay.min(follow_up));
            delay = if report.is_healthy() { delay } else { delay.min(RETRY_DELAY) };
            let end_time = self.environment.get_time();
            let is_urgent = repetition_count == 0 || view.is_retired() && !report.is_healthy();
            let pause = ((end_time - start_time) * PAUSE_FACTOR).min(MAX_PAUSE_PER_PAGE * page_count as u32);
            pause_end_time = end_time + if is_urgent { Duration::ZERO } else { pause };
            next_pass_time = next_full_pass_time.min(end_time + delay);
            let reported_file_count = self.off_site_copies.count_reported_files();
            *self.replica_reports.last_pass.lock() =
                Some(CompletedPass { view: view.clone(), late_save_count, reported_file_count, report });
            (last_view, last_late_save_count) = (Some(view), late_save_count);
            if let Some(mut baseline) = pass.baseline.map(Mutex::into_inner) {
                (baseline.end_uptime, baseline.page_count) = (self.retention_states.get_uptime(), full_page_count);
                self.store_checkpoints(&mut baseline).await;
                *self.baseline.lock() = Some(baseline);
            }
        }
    }

    /// Visits the changed files of the baseline, and returns the number of their pages. Returns `None` if `view` needs a
    /// full pass.
    async fn run_partial_pass(&self, view: &ServerView, pass: &Pass) -> Option<u64> {
        self.verify_baseline(view).await?;
        let archived_deficit_count = self.evaluate_archive().await;
        // They include the replica references that have just left the archive.
        self.collect_changed_files();
        let settled_deficit_count = self.baseline.lock().as_ref()?.count_deficits(view)?;
        let changed_files = self.baseline.lock().as_ref()?.changed_files.list_files();
        let page_count = self.process_files(changed_files, pass).await;
        if self.store.get_health().is_nearly_full() {
            self.sweep_objects().await;
        }
        // A replica reference of a changed file may be in both counts.
        let count = &mut pass.report.lock().under_replicated_count;
        *count = settled_deficit_count.max(*count) + archived_deficit_count;
        Some(page_count)
    }

    /// Processes the replica references of `file_keys` that are not archived, and returns the number of their pages.
    pub(crate) async fn process_files(&self, file_keys: Vec<FileKey>, pass: &Pass) -> u64 {
        let mut page_count = 0;
        let references = file_keys.into_iter().flat_map(|file_key| self.iterate_file_pages(file_key));
        let pages = stream::iter(references.flatten()).boxed().chunks(PAGE_LENGTH).inspect(|_| page_count += 1);
        pages.for_each_concurrent(CONCURRENT_PAGES, |page| self.process_page(page, false, pass)).await;
        page_count
    }

    /// Processes the files whose surplus is due. It runs between passes, which write the same retention states.
    async fn release_due_surplus(&self) {
        let surplus_files = self.take_due_surplus();
        if !surplus_files.is_empty() {
            self.process_files(surplus_files.keys().copied().collect(), &Pass { surplus_files, ..Pass::default() })
                .await;
        }
        self.sweep_if_due().await;
    }

    pub(crate) fn iterate_file_pages(&self, file_key: FileKey) -> impl Iterator<Item = Vec<ReplicaReference>> {
        iterate_pages(move |after| self.block_service.list_file_references(file_key, after, PAGE_LENGTH))
    }

    /// Processes the replica references of one grown file while `view` lasts, and requests a pass if that leaves work
    /// undone.
    async fn evaluate_grown_file(&self, view: &ServerView) {
        // Otherwise passes follow each other anyway, and no replica reference could be archived.
        let is_healthy = self.replica_reports.last_pass.lock().as_ref().is_some_and(|pass| pass.report.is_healthy());
        let Some(file_key) = self.grown_files.lock().pop_first().filter(|_| is_healthy) else { return };
        let pass = Pass::default();
        stream::iter(self.iterate_file_pages(file_key).take_while(|_| *self.build_view() == *view))
            .for_each_concurrent(CONCURRENT_PAGES, |page| self.process_page(page, false, &pass))
            .await;
        if !pass.report.into_inner().is_healthy() {
            self.replica_reports.late_save_count.fetch_add(1, Ordering::SeqCst);
        }
    }

    async fn count_references(&self) -> u64 {
        let mut reference_count = 0;
        for page in self.iterate_reference_pages() {
            reference_count += page.len() as u64;
            self.yield_to_clients().await;
        }
        reference_count
    }

    fn record_progress(&self, reference_count: usize) {
        let subtract = |count: u64| Some(count.saturating_sub(reference_count as u64));
        _ = self.replica_reports.pending_reference_count.fetch_update(Ordering::Relaxed, Ordering::Relaxed, subtract);
    }

    fn get_pass_interval(&self) -> Duration {
        (self.get_retention() / PASSES_PER_RETENTION_PERIOD).min(MAX_PASS_INTERVAL)
    }

    /// Iterates over this server's replica references that are not archived.
    pub(crate) fn iterate_reference_pages(&self) -> impl Iterator<Item = Vec<ReplicaReference>> {
        iterate_pages(|after| self.block_service.list_references(after, PAGE_LENGTH))
    }

    pub(crate) fn iterate_archived_pages(&self) -> impl Iterator<Item = Vec<ReplicaReference>> {
        iterate_pages(|after| self.block_service.list_archived_references(after, PAGE_LENGTH))
    }

    /// Returns the number of pages that were not archived.
    pub(crate) async fn run_pass(&self, pass: &Pass) -> u64 {
        let under_replicated_count = self.evaluate_archive().await;
        pass.report.lock().under_replicated_count += under_replicated_count;
        let is_draining = self.build_view().draining.contains(&self.environment.peer_id);
        let reference_count = if is_draining { self.count_references().await } else { 0 };
        self.replica_reports.pending_reference_count.store(reference_count, Ordering::Relaxed);
        let mut page_count = 0;
        let process_page = |page| {
            let is_audited = pass.audit.is_some_and(|(first_index, period)| page_count % period == first_index);
            page_count += 1;
            self.process_page(page, is_audited, pass)
        };
        stream::iter(self.iterate_reference_pages()).for_each_concurrent(CONCURRENT_PAGES, process_page).await;
        if pass.audit.is_some() {
            let archived_page_count = self.count_archived_references().div_ceil(PAGE_LENGTH as u64);
            for _ in 0..archived_page_count.min(AUDITED_PAGE_COUNT).max(archived_page_count / MAX_AUDIT_PERIOD) {
                self.process_page(self.unarchive_audit_page().await, true, pass).await;
            }
        }
        self.retention_states.store_uptime();
        self.delete_obsolete_observations().await;
        self.sweep_objects().await;
        page_count
    }

    async fn process_page(&self, mut page: Vec<ReplicaReference>, is_audited: bool, pass: &Pass) {
        // A pass can take hours, so each page is judged by the servers' current state.
        let (view, page_length) = (&*self.build_view(), page.len());
        if let Some(mut baseline) = pass.baseline.as_ref().map(Mutex::lock) {
            page.iter().for_each(|reference| baseline.add_visited_file(reference.file_key, view));
        }
        page.retain(|reference| view.is_maintained(reference.file_key));
        if view.draining.contains(&self.environment.peer_id) {
            // Only the logs of those files show which of their trees and receipts are needed.
            pass.report.lock().draining_count += (page_length - page.len()) as u64;
        }
        let mut references: Vec<_> =
            page.into_iter().map(|reference| self.retention_states.load_retention_state(reference)).collect();
        if view.is_retired() {
            // The first evaluation sets the receipt horizons, and the second closes them.
            self.evaluate_page(&mut references, view, pass).await;
        }
        let unevaluated_count = self.evaluate_page(&mut references, view, pass).await;
        let usable_receipt_count =
            references.iter().filter(|evaluated| view.is_retired() && evaluated.is_open()).count();
        // A save in flight may yet name such a copy, with a receipt from before the damage.
        for EvaluatedReference { reference, .. } in
            references.iter().filter(|evaluated| pass.checks_local_copies && evaluated.is_open())
        {
            let stripes = self.block_service.find_retained_stripes(reference.file_key, reference.root).await;
            pass.report.lock().damaged_count += u64::from(stripes != reference.stripes);
        }
        let reference_count = references.len();
        self.replica_reports.visited_reference_count.fetch_add(reference_count as u64, Ordering::Relaxed);
        let mut retained = self.release_references(references, view, pass).await;
        self.record_progress(reference_count - retained.len());
        let is_audited =
            |evaluated: &EvaluatedReference| view.is_retired() || is_audited && !self.expires_soon(evaluated);
        retained.iter_mut().for_each(|evaluated| add_move_target(evaluated, &pass.surplus_files));
        self.confirm_holders(&mut retained, view, pass.checks_local_copies, is_audited).await;
        self.search_unknown_holders(&mut retained, view).await;
        stream::iter(&mut retained)
            .for_each_concurrent(CONCURRENT_COPIES, |evaluated| {
                self.restore_replicas(evaluated, view).map(|()| self.record_progress(1))
            })
            .await;
        for evaluated in &retained {
            if !self.release_delta(evaluated, view).await {
                self.retention_states.store_retention_state(evaluated);
                self.count_deficits(evaluated, view, &mut pass.report.lock());
                if self.has_off_site_work(evaluated, view) {
                    self.report_home_file(evaluated.reference.file_key);
                }
                if let Some(baseline) = &pass.baseline {
                    let (file_key, holders) = (evaluated.reference.file_key, &evaluated.state.holders);
                    match unevaluated_count == 0 && self.is_stable(evaluated, view) {
                        true => baseline.lock().add_settled_reference(file_key, holders, view),
                        false => baseline.lock().changed_files.insert(file_key),
                    }
                }
            }
        }
        self.release_surplus(&mut retained, &pass.surplus_files, view).await;
        self.archive_references(&retained, view).await;
        pass.report.lock().unevaluated_count += unevaluated_count;
        pass.report.lock().draining_count += usable_receipt_count as u64;
        self.retention_states.store_uptime();
        self.yield_to_clients().await;
    }

    /// Returns whether the replica reference of a retained version has enough confirmed holders, and no work is left
    /// for it.
    pub(crate) fn is_stable(&self, evaluated: &EvaluatedReference, view: &ServerView) -> bool {
        let holders = &evaluated.state.holders;
        (evaluated.reference.stripes.0 != 0 || self.block_service.is_monitoring(&evaluated.reference))
            && evaluated.intended_holders.is_none()
            && self.is_local_copy_complete(evaluated)
            && !view.has_draining_holder(holders)
            && view.is_replicated(evaluated, holders)
            // A later pass has the version sent once another site is reachable.
            && !(evaluated.is_newest
                && view.get_home(evaluated.reference.file_key).is_some_and(|home| view.is_single_site(home, holders)))
    }

    /// Returns whether other holders may have released the tree already, because they saw it superseded earlier.
    pub(crate) fn expires_soon(&self, evaluated: &EvaluatedReference) -> bool {
        let idle_duration = self.retention_states.get_idle_duration(&evaluated.state);
        idle_duration.is_some_and(|duration| duration + 2 * self.get_pass_interval() >= self.get_lifetime(evaluated))
    }

    /// Returns the number of files whose logs could not be read, and of unsettled intents whose holders are too few.
    async fn evaluate_page(&self, references: &mut [EvaluatedReference], view: &ServerView, pass: &Pass) -> u64 {
        let files = references.chunk_by_mut(|left, right| left.reference.file_key == right.reference.file_key);
        let retention_states: Vec<_> = files
            .map(|references| self.evaluate_references(references, view.is_retired(), &pass.history_indexes))
            .collect();
        let results: Vec<_> = stream::iter(retention_states).buffer_unordered(CONCURRENT_EVALUATIONS).collect().await;
        let lacks_replicas = |EvaluatedReference { reference, intended_holders, .. }: &&EvaluatedReference| {
            intended_holders.clone().is_some_and(|holders| {
                let mut content = Content { root: reference.root, holders };
                self.heads.resolve_holders(reference.file_key, &mut content);
                view.has_deficit(reference.file_key, &content.holders)
            })
        };
        let intents = references.iter().filter(|evaluated| evaluated.is_open()).filter(lacks_replicas);
        (results.iter().filter(|result| result.is_err()).count() + intents.count()) as u64
    }

    /// Releases the replica references that are no longer needed, and returns those of retained versions.
    async fn release_references(
        &self,
        references: Vec<EvaluatedReference>,
        view: &ServerView,
        pass: &Pass,
    ) -> Vec<EvaluatedReference> {
        let mut retained = Vec::new();
        for mut evaluated in references {
            if evaluated.state.version != evaluated.stored_version
                && self.block_service.is_monitoring(&evaluated.reference)
            {
                // A record may name servers that have released their copies too, and count this one.
                evaluated.state.holders.iter_mut().for_each(|holder| holder.boot_id = UNCONFIRMED);
            }
            let is_needed = evaluated.is_releasable && self.is_needed_off_site(&evaluated, view).await;
            if evaluated.is_releasable && !is_needed {
                let mut batch = WriteBatch::default();
                if self.release_reference(&evaluated.reference).await
                    && view.get_home(evaluated.reference.file_key).is_some()
                {
                    self.delete_off_site_versions(evaluated.reference.file_key, evaluated.state.version, &mut batch);
                    self.environment.database.write(batch);
                }
            } else if evaluated.state.version > 0 && !self.is_expired(&evaluated) {
                retained.push(evaluated);
            } else {
                self.retention_states.store_retention_state(&evaluated);
                pass.baseline
                    .iter()
                    .for_each(|baseline| baseline.lock().changed_files.insert(evaluated.reference.file_key));
            }
        }
        retained
    }

    /// Returns false if `reference` stays, because it has changed since it was read.
    pub(crate) async fn release_reference(&self, reference: &ReplicaReference) -> bool {
        let is_released = self.block_service.release_reference(reference).await;
        if is_released {
            self.retention_states.delete_retention_state(reference);
        }
        is_released
    }

    fn count_deficits(&self, evaluated: &EvaluatedReference, view: &ServerView, report: &mut PassReport) {
        let (file_key, holders) = (evaluated.reference.file_key, &evaluated.state.holders);
        let home = view.get_home(file_key);
        // No server can copy a version of a destroyed home that has lost a stripe, or its record in the history.
        let is_lost = home.is_some()
            && (count_replicas(holders, |holder| view.servers.contains_key(&holder.peer)) == 0
                || !evaluated.is_newest && self.predates_home_recovery(file_key, evaluated.state.version));
        let has_deficit =
            view.has_deficit(file_key, holders) && !is_lost && !evaluated.state.has_expired_elsewhere(view);
        // A sender that still counts the released copy does not report the version.
        let has_lost_off_site_copy = home.is_some_and(|home| !home.is_local)
            && !is_lost
            && self.block_service.is_monitoring(&evaluated.reference)
            && view.lacks_off_site_copy(evaluated, holders);
        report.under_replicated_count += u64::from(has_deficit || has_lost_off_site_copy);
        if let Some(volume) = file_key.directory.get_volume_id().filter(|_| home.is_some() && has_deficit) {
            *report.incomplete_counts.entry(volume).or_default() += u64::from(view.lacks_sites(file_key, holders));
        }
        let lacks_replicas = view.lacks_replicas(holders, ServerView::is_confirmed)
            || home.is_some_and(|home| !home.is_local) && view.lacks_off_site_copy(evaluated, holders)
            || view.needs_draining_site(evaluated);
        // A tree that is lost already does not hold up a removal.
        let is_source = |holder: &Holder| view.is_expected(holder) || view.get_boot_id(holder.peer).is_some();
        let is_draining = view.has_draining_holder(holders) || view.is_retired() && evaluated.reference.stripes.0 == 0;
        report.draining_count += u64::from(lacks_replicas && is_draining && count_replicas(holders, is_source) > 0);
        report.damaged_count += u64::from(!view.is_retired() && !self.is_local_copy_complete(evaluated));
        // The record may count only servers that have released their copies.
        let is_monitoring = self.block_service.is_monitoring(&evaluated.reference);
        let stripes = if is_monitoring { StripeSet::ALL } else { evaluated.reference.stripes };
        let lost_stripes = stripes.0 & !view.find_source_stripes(holders).0;
        report.lost_count += u64::from(evaluated.is_newest && lost_stripes != 0);
    }
}
