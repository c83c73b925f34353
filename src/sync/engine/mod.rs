//! The loop that observes, plans and starts jobs. Only its thread touches the tree.

mod jobs;
mod lineage;
mod observations;
mod pauses;
mod status;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use meshdrive_core::interface::{Drive, DriveError, FileId, SyncStatus};
use tokio::sync::{Notify, mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use self::jobs::Jobs;
use self::observations::{Listings, MoveHints};
use self::pauses::Pauses;
use super::delays::Delays;
use super::exclusions::Exclusions;
use super::executor::{Executor, recover_local_move};
use super::held_leases::HeldLeases;
use super::ignored_files::IgnoredFiles;
use super::lease_holders::LeaseHolders;
use super::peer::PeerControl;
use super::remote::follow_drive;
use super::report::{Notice, forward_status};
use super::roots::Roots;
use super::scanner::Scanner;
use super::store::{Answer, Store, compute_sync_id};
use super::watcher::Watcher;
use crate::sync::model::keys::Key;
use crate::sync::model::names::list_unit_keys;
use crate::sync::model::{Schedule, Tree, Update, plan_actions, postpone_moved_deletions};
use crate::transfer::bulk_fetch::BulkFetcher;
use crate::transfer::directory_syncs::DirectorySyncs;
use crate::transfer::secrets::Secrets;

/// How often open files and the root are checked. A file that is open for less time needs no lease.
const TICK_INTERVAL: Duration = Duration::from_millis(250);
/// The next plan waits this many times as long as the last one took, so that a large backlog leaves time for the jobs.
const PLAN_PAUSE_FACTOR: u32 = 3;
/// The longest wait for the releases at exit. A lease that is not released expires.
const EXIT_TIMEOUT: Duration = Duration::from_secs(2);
const EVENT_QUEUE_LENGTH: usize = 1024;

pub struct PeerConnection {
    pub drive: Arc<dyn Drive>,
    pub control: Arc<dyn PeerControl>,
    pub peer_name: String,
    pub member: String,
    pub timeout: Duration,
    pub secrets: Secrets,
}

pub struct SyncOptions {
    pub history_id: String,
    pub roots: Roots,
    pub is_single_pass: bool,
    pub answer: Option<Answer>,
    pub job_count: usize,
    pub handle_notice: Box<dyn Fn(&Notice)>,
}

pub struct Engine {
    id: String,
    history_id: String,
    /// Whether the drive has another history now, so that this engine must stop.
    pub is_outdated: bool,
    roots: Arc<Roots>,
    is_single_pass: bool,
    handle_notice: Box<dyn Fn(&Notice)>,
    executor: Arc<Executor>,
    tree: Tree,
    /// The `file_id` of an entry directly below the root. It identifies the directory that the records describe.
    root_entry_id: Option<FileId>,
    scanner: Scanner,
    watcher: Option<Watcher>,
    /// The file systems in the local directory at the last scan. No notification reports a new one.
    mounts: Vec<(String, PathBuf)>,
    change_signal: Arc<Notify>,
    /// `None` while the local directory cannot be read.
    next_scan_time: Option<Instant>,
    listings: Listings,
    move_hints: MoveHints,
    delays: Delays,
    jobs: Jobs,
    pauses: Pauses,
    held_leases: HeldLeases,
    lease_holders: LeaseHolders,
    /// The files whose stamps may hide a write, until no job has them.
    written_keys: BTreeSet<Key>,
    /// The files with a lock file beside them.
    locked_keys: BTreeSet<Key>,
    /// The files that stay on the drive, because the user has given them a name that is not saved.
    unsaved_rename_keys: BTreeSet<Key>,
    /// By [`Tree::get_volume_key`], the last failure of the peer or the drive, until something succeeds there.
    outages: BTreeMap<Key, DriveError>,
    needs_plan: bool,
    needs_report: bool,
    /// When the last plan began, and when the next may.
    plan_times: [Instant; 2],
    status: watch::Sender<SyncStatus>,
    has_met_conflict: bool,
}

impl Engine {
    pub fn new(connection: PeerConnection, store: Store, options: SyncOptions) -> Result<Self> {
        let SyncOptions { history_id, roots, is_single_pass, answer, job_count, handle_notice } = options;
        let PeerConnection { drive, control, peer_name, member, timeout, secrets } = connection;
        let (roots, secrets, records) = (Arc::new(roots), Arc::new(secrets), store.load_records()?);
        let excluded_records = records.iter().filter(|(key, record)| roots.is_ignored(key, record.remote.kind));
        let excluded_keys = Vec::from_iter(excluded_records.map(|(key, _)| key.clone()));
        let ignored = IgnoredFiles { revoked_locks: store.load_revoked_locks()?, ..IgnoredFiles::default() };
        let root_entry_id = records.iter().find(|(key, _)| !key.contains('/')).map(|(_, record)| record.remote.file_id);
        let exclusions = Exclusions::new(&roots.excluded_keys, store.load_exclusions()?);
        let mut tree = Tree::new(records);
        store.list_unfinished_pull_keys()?.iter().try_for_each(|key| store.record_unfinished_pull(&mut tree, key))?;
        store.list_local_moves()?.into_iter().for_each(|local_move| recover_local_move(&mut tree, local_move));
        // Without records, a directory that is included again is merged, and nothing in it is deleted.
        excluded_keys.into_iter().for_each(|key| tree.apply_update(Update::Record(key, None)));
        Ok(Self {
            id: compute_sync_id(&history_id, &roots),
            history_id,
            is_outdated: false,
            is_single_pass,
            handle_notice,
            tree,
            root_entry_id,
            scanner: Scanner::new(roots.clone(), secrets.clone(), exclusions, ignored),
            watcher: None,
            mounts: Vec::new(),
            change_signal: Arc::default(),
            next_scan_time: None,
            listings: Listings::default(),
            move_hints: MoveHints::default(),
            delays: Delays::default(),
            jobs: Jobs::new(job_count),
            pauses: Pauses::new(store.load_root_state()?, answer),
            held_leases: HeldLeases::new(drive.clone(), roots.clone(), timeout),
            lease_holders: LeaseHolders::new(drive.clone(), roots.clone(), peer_name, timeout),
            written_keys: BTreeSet::new(),
            locked_keys: BTreeSet::new(),
            unsaved_rename_keys: BTreeSet::new(),
            outages: BTreeMap::new(),
            needs_plan: true,
            needs_report: true,
            plan_times: [Instant::now(); 2],
            status: watch::Sender::default(),
            has_met_conflict: false,
            executor: Arc::new(Executor {
                bulk_fetcher: BulkFetcher::start(drive.clone(), timeout),
                directory_syncs: DirectorySyncs::start(),
                control,
                drive,
                store,
                secrets,
                member,
                timeout,
            }),
            roots,
        })
    }

    /// Synchronizes until a single pass has ended, or the drive is recovered. Dropping the future is as safe as a crash.
    pub async fn run_engine(&mut self) -> Result<()> {
        let ((event_sender, mut events), mut tasks) = (mpsc::channel(EVENT_QUEUE_LENGTH), JoinSet::new());
        self.create_local_root()?;
        if self.is_single_pass {
            self.restart_listings();
        } else {
            tasks.spawn(forward_status(self.executor.control.clone(), self.status.subscribe()));
            tasks.spawn(follow_drive(
                self.executor.clone(),
                self.history_id.clone(),
                self.roots.remote.clone(),
                event_sender,
            ));
        }
        let (mut tick_time, mut delay_end, change_signal) = (Instant::now(), None, self.change_signal.clone());
        while !self.is_outdated {
            if Instant::now() >= tick_time {
                self.handle_tick()?;
                tick_time = Instant::now() + TICK_INTERVAL;
            }
            self.start_listings();
            self.needs_plan |= delay_end.take_if(|time| *time <= Instant::now()).is_some();
            if self.needs_plan && Instant::now() >= self.plan_times[1] {
                self.plan_jobs()?;
                delay_end = self.delays.find_next_time(self.plan_times[0]);
            }
            self.start_jobs()?;
            self.executor.store.save_records(&mut self.tree)?;
            if self.is_single_pass
                && !self.needs_plan
                && delay_end.is_none()
                && self.jobs.is_idle()
                && self.listings.tasks.is_empty()
            {
                return Ok(());
            }
            let plan_time = if self.needs_plan { Some(self.plan_times[1]) } else { delay_end };
            tokio::select! {
                Some(event) = events.recv() => self.handle_remote_event(event),
                Some(listing) = self.listings.tasks.join_next() => self.finish_listing(listing?)?,
                Some(job) = self.jobs.tasks.join_next() => self.finish_jobs(job?)?,
                Some(volume_key) = self.jobs.recovery.join_next() => self.finish_recovery(&volume_key?),
                Some(key) = self.lease_holders.receive_answer() => self.handle_lease_change(&key)?,
                () = change_signal.notified(), if !self.needs_plan => self.needs_plan = true,
                () = sleep_until(plan_time.map_or(tick_time, |time| time.min(tick_time))) => {}
            }
        }
        Ok(())
    }

    /// Releases the leases, and makes the files writable that colleagues' leases made read-only.
    pub async fn stop_engine(&mut self) -> Result<()> {
        self.jobs.tasks.shutdown().await;
        self.lease_holders.holders.clear();
        self.lease_holders.update_flags(&mut self.tree, &self.executor.store, &BTreeSet::new())?;
        let report = self.executor.control.report_status(SyncStatus { running: false, ..self.build_status() });
        tokio::time::timeout(EXIT_TIMEOUT, futures::future::join(report, self.held_leases.release_all())).await.ok();
        self.executor.store.save_records(&mut self.tree)?;
        self.save_recent_changes()
    }

    fn handle_tick(&mut self) -> Result<()> {
        self.check_local_root();
        if self.jobs.is_idle() {
            self.scanner.remove_partial_files();
        }
        self.poll_answer();
        if !self.is_single_pass && self.next_scan_time.is_some() {
            for key in self.held_leases.take_revoked_keys().iter().flat_map(|key| list_unit_keys(key)) {
                self.scanner.ignored.revoke_locks(&key);
                self.locked_keys.remove(&key);
                self.needs_plan = true;
            }
            let is_being_saved = |key: &str| self.jobs.busy_keys.contains(key) || self.delays.is_changing(key);
            let open_paths = self.watcher.iter().flat_map(Watcher::take_opened_paths);
            self.held_leases.candidate_keys.extend(open_paths.filter_map(|path| self.roots.find_local_key(&path)));
            self.held_leases.update_leases(
                &self.tree,
                self.root_entry_id,
                &self.locked_keys,
                self.watcher.as_ref(),
                is_being_saved,
            );
            self.record_loaded_documents();
            self.lease_holders.start_due_queries(&self.tree);
            self.retry_unavailable_files();
        }
        if std::mem::take(&mut self.needs_report) {
            self.update_read_only_flags()?;
            self.publish_status();
        }
        Ok(())
    }

    fn handle_lease_change(&mut self, key: &str) -> Result<()> {
        let is_released = !self.lease_holders.holders.contains_key(key);
        let is_other_peer = |peer: &str| peer != self.lease_holders.own_peer;
        self.delays.reset_backoff(key, |error| {
            is_released
                && matches!(error.downcast_ref(), Some(DriveError::LeaseHeld(holder)) if is_other_peer(&holder.peer))
        });
        self.lease_holders.start_due_queries(&self.tree);
        self.needs_plan = true;
        self.update_read_only_flags()
    }

    fn update_read_only_flags(&mut self) -> Result<()> {
        for key in self.lease_holders.update_flags(&mut self.tree, &self.executor.store, &self.jobs.busy_keys)? {
            self.scanner.refresh_key(&mut self.tree, &key);
        }
        Ok(())
    }

    fn plan_jobs(&mut self) -> Result<()> {
        self.observe_local_changes();
        self.adopt_file_numbers()?;
        if std::mem::take(&mut self.scanner.ignored.has_changed_revocations) {
            self.executor.store.save_revoked_locks(&self.scanner.ignored.revoked_locks)?;
        }
        if std::mem::take(&mut self.scanner.exclusions.is_changed) {
            self.executor.store.save_exclusions(&self.scanner.exclusions.identities)?;
        }
        self.limit_confirmation();
        self.restore_remote_root();
        let now = Instant::now();
        self.delays.remove_ended(&self.tree, now);
        self.outages.retain(|volume_key, _| {
            let mut failed_keys = self.delays.failures.keys();
            !self.listings.current_volumes.contains(volume_key)
                || failed_keys.any(|key| self.tree.get_volume_key(key) == volume_key)
        });
        (self.needs_plan, self.needs_report) = (false, true);
        if self.next_scan_time.is_some() && !self.listings.current_volumes.is_empty() {
            let is_delayed = |key: &str| {
                self.delays.is_delayed(key, now) || !self.is_listing_current(key) || self.is_waiting_for_drive(key)
            };
            let mut plan =
                plan_actions(&self.tree, &Schedule { busy_keys: &self.jobs.busy_keys, is_delayed: &is_delayed });
            self.unsaved_rename_keys.clear();
            if !self.scanner.problems.is_empty() || !self.scanner.ignored.files.is_empty() {
                let keys =
                    postpone_moved_deletions(&self.tree, &mut plan.actions, || self.scanner.list_skipped_files());
                self.unsaved_rename_keys.extend(keys);
            }
            self.apply_pauses(&mut plan)?;
            self.replace_doubtful_moves(&mut plan.actions)?;
            self.queue_jobs(plan.actions);
        }
        self.plan_times = [now, Instant::now() + now.elapsed() * PLAN_PAUSE_FACTOR];
        Ok(())
    }
}
