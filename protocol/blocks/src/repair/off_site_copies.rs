//! Gives the newest version of each file in a home a copy at another site, as soon as the link allows.
//!
//! One holder of each version, its *sender*, does that outside the passes, which would otherwise wait for the uplink. The
//! passes refill the queue after a restart, and tell the other holders of the copy.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use event_listener::Event;
use meshdrive_core::content::{Holder, StripeSet};
use meshdrive_core::content_tree::ContentError;
use meshdrive_core::entry::Entry;
use meshdrive_core::environment::wait_until;
use meshdrive_core::ids::{FileKey, PeerId};
use meshdrive_core::record::LogId;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::repair::Repair;
use crate::repair::baseline::FileSet;
use crate::repair::lost_moves::SkippedVersions;
use crate::repair::off_site_queue::{OffSiteQueue, QueuedVersion};
use crate::repair::passes::POLL_INTERVAL;
use crate::repair::retention_states::EvaluatedReference;
use crate::repair::server_view::ServerView;
use crate::transfer::{Assignment, Placement, SizeClass, TreeWalk};

/// The push of a small save arrives within this time, and its objects then need not be sent again.
const PUSH_DELAY: Duration = Duration::from_millis(100);
/// The longest wait of a report for the queue to have the earlier saves.
const FLUSH_TIMEOUT: Duration = Duration::from_millis(500);
/// The pause after a failed copy.
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// Each server that refuses a tree may have been sent all of it.
const MAX_REFUSAL_COUNT: usize = 3;

/// Files that one task has to examine.
#[derive(Default)]
pub(crate) struct FileInbox {
    files: Mutex<FileSet>,
    /// The calls of [`Self::add_file`] so far.
    added_count: AtomicU64,
    wakeups: Notify,
}

impl FileInbox {
    fn add_file(&self, file_key: FileKey) {
        self.files.lock().insert(file_key);
        self.added_count.fetch_add(1, Ordering::SeqCst);
        self.wakeups.notify_one();
    }

    pub async fn wait_for_wakeup(&self) {
        self.wakeups.notified().await;
    }
}

#[derive(Default)]
pub(crate) struct OffSiteCopies {
    pub queue: Mutex<OffSiteQueue>,
    /// The changed files of the homes at this site.
    local_files: FileInbox,
    /// The `added_count` of `local_files` up to which `queue` has them.
    examined_count: AtomicU64,
    examinations: Event,
    /// The changed files of other homes.
    pub remote_files: FileInbox,
    pub skipped_versions: SkippedVersions,
}

impl OffSiteCopies {
    pub fn count_reported_files(&self) -> u64 {
        self.local_files.added_count.load(Ordering::SeqCst)
    }

    /// Returns whether the queue has each version that this server sends among the first `reported_count` reported files.
    pub fn has_queued_files(&self, reported_count: u64) -> bool {
        self.examined_count.load(Ordering::SeqCst) >= reported_count && !self.queue.lock().has_overflowed()
    }
}

impl Repair {
    /// Has `file_key` examined if it is in a home. Its head, its replica references or their holders have changed.
    pub(crate) fn report_home_file(&self, file_key: FileKey) {
        let topology = self.roster.get_topology();
        match topology.get_home_site(file_key) {
            None => {}
            site if site == topology.local_site => self.off_site_copies.local_files.add_file(file_key),
            Some(_) => self.off_site_copies.remote_files.add_file(file_key),
        }
    }

    /// Returns whether a pass must report the file of `evaluated`, because its version is not sent or stored yet.
    pub(crate) fn has_off_site_work(&self, evaluated: &EvaluatedReference, view: &ServerView) -> bool {
        let EvaluatedReference { reference, state, is_newest, .. } = evaluated;
        view.get_home(reference.file_key).filter(|_| *is_newest).is_some_and(|home| match home.is_local {
            true => {
                view.is_single_site(home, &state.holders)
                    || self.off_site_copies.queue.lock().get_version(reference.file_key).is_some()
            }
            false => reference.stripes.0 != 0 && !self.has_off_site_version(reference.file_key, state.version),
        })
    }

    /// Empties `inbox`. After an overflow, it requests a pass, which reports the files again page by page.
    pub(crate) fn take_home_files(&self, inbox: &FileInbox) -> Vec<FileKey> {
        let files = std::mem::take(&mut *inbox.files.lock());
        self.replica_reports.late_save_count.fetch_add(files.has_overflowed().into(), Ordering::SeqCst);
        files.list_files()
    }

    /// Returns this server's replica reference on the newest version of `file_key`, and that version.
    pub(crate) fn load_newest_reference(&self, file_key: FileKey) -> Option<(EvaluatedReference, Entry)> {
        let head = self.heads.get_head(LogId::File(file_key))?;
        let entry = head.entry.as_ref()?;
        let reference = self.block_service.get_reference(file_key, entry.content.as_ref()?.root)?;
        let mut evaluated = self.retention_states.load_retention_state(reference);
        evaluated.match_head(Some(&**head)).then(|| (evaluated, entry.clone()))
    }

    /// Waits briefly until the queue reflects the files that were reported before this call, and returns whether it does.
    pub(crate) async fn flush_off_site_queue(&self) -> bool {
        let (copies, count) = (&self.off_site_copies, self.off_site_copies.count_reported_files());
        let is_examined = || copies.examined_count.load(Ordering::SeqCst) >= count;
        let examination = wait_until(&copies.examinations, || is_examined().then_some(()));
        is_examined() || self.environment.run_with_timeout(FLUSH_TIMEOUT, examination).await.is_ok()
    }

    pub(crate) async fn send_off_site_copies(self: Arc<Self>) {
        let OffSiteCopies { queue, local_files, examined_count, examinations, .. } = &self.off_site_copies;
        loop {
            if queue.lock().is_empty() {
                local_files.wait_for_wakeup().await;
            } else {
                self.environment.run_with_timeout(POLL_INTERVAL, local_files.wait_for_wakeup()).await.ok();
            }
            let reported_count = self.off_site_copies.count_reported_files();
            let file_keys = self.take_home_files(local_files);
            if !file_keys.is_empty() {
                self.environment.sleep(PUSH_DELAY).await;
            }
            let view = self.build_view();
            for file_key in file_keys {
                let version = self.describe_single_site_version(file_key, &view).await;
                queue.lock().set_version(file_key, version);
                tokio::task::consume_budget().await;
            }
            let has_overflowed = queue.lock().take_overflow();
            self.replica_reports.late_save_count.fetch_add(has_overflowed.into(), Ordering::SeqCst);
            examined_count.store(reported_count, Ordering::SeqCst);
            examinations.notify(usize::MAX);
            while view.has_several_sites && self.spawn_next_copy() {}
        }
    }

    /// Returns the newest version of `file_key` if it is at one site only, and this server is its sender.
    ///
    /// That is the first live holder in the order of the record, which all holders have. So the first one that any of them
    /// counts sends, also if it has released its own copy.
    fn load_unsent_version(&self, file_key: FileKey, view: &ServerView) -> Option<(EvaluatedReference, Entry)> {
        let (home, own_id) = (view.get_home(file_key).filter(|home| home.is_local)?, self.environment.peer_id);
        let (evaluated, entry) = self.load_newest_reference(file_key)?;
        let (holders, named_holders) = (&evaluated.state.holders, &entry.content.as_ref()?.holders);
        let rank_server = |server: PeerId| {
            (named_holders.iter().position(|holder| holder.peer == server).unwrap_or(usize::MAX), server)
        };
        let is_earlier_sender = |&Holder { peer, .. }: &Holder| {
            home.servers.contains(&peer) && view.get_boot_id(peer).is_some() && rank_server(peer) < rank_server(own_id)
        };
        (view.is_single_site(home, holders) && !holders.iter().any(is_earlier_sender)).then_some(())?;
        Some((evaluated, entry))
    }

    async fn describe_single_site_version(&self, file_key: FileKey, view: &ServerView) -> Option<QueuedVersion> {
        let (evaluated, entry) = self.load_unsent_version(file_key, view)?;
        let (root, queue) = (evaluated.reference.root, &self.off_site_copies.queue);
        if let Some(version) = queue.lock().get_version(file_key).filter(|version| version.root == root) {
            return Some(version);
        }
        let known_root = queue.lock().get_copied_tree(file_key).map(|(_, tree)| tree).filter(|&tree| tree != root);
        let objects = TreeWalk::new(root, known_root).list_objects(&*self.store).await.unwrap_or_else(|_| vec![root]);
        let byte_count = self.block_service.estimate_length(objects.iter().map(|object| object.id));
        // The other site probably has the content of a moved file, and its reply corrects a wrong guess.
        let class =
            if entry.transaction.is_some() { SizeClass::Short } else { SizeClass::from_length(byte_count as usize) };
        let drive_key = self.roster.get_manifest_key(file_key.directory, entry.manifest.key_version);
        let manifest = drive_key.and_then(|key| entry.manifest.open(&key, (file_key, entry.version)).ok());
        let now_ns = self.environment.runtime.get_wall_time_ns();
        Some(QueuedVersion { root, byte_count, class, saved_ns: manifest.map_or(now_ns, |it| it.saved_ns.min(now_ns)) })
    }

    /// Returns false if no further copy may begin now.
    fn spawn_next_copy(self: &Arc<Self>) -> bool {
        let Some((file_key, version)) = self.off_site_copies.queue.lock().begin_copy() else { return false };
        let repair = self.clone();
        self.environment.spawn(async move {
            let result = repair.copy_off_site(file_key, version).await;
            if let Err(error) = &result {
                tracing::debug!(%file_key, %error, "cannot copy a tree to another site");
                repair.environment.sleep(RETRY_DELAY).await;
            }
            repair.off_site_copies.queue.lock().end_copy(file_key, version, result.ok().flatten());
            while repair.views.lock().last_view.has_several_sites && repair.spawn_next_copy() {}
        });
        true
    }

    /// Returns the new holder, or `None` if the queue has been corrected instead.
    async fn copy_off_site(&self, file_key: FileKey, version: QueuedVersion) -> Result<Option<PeerId>, ContentError> {
        let (queue, root, view) = (&self.off_site_copies.queue, version.root, self.views.lock().last_view.clone());
        let unsent =
            self.load_unsent_version(file_key, &view).filter(|(evaluated, _)| evaluated.reference.root == root);
        let Some((mut evaluated, entry)) = unsent else {
            let version = self.describe_single_site_version(file_key, &view).await;
            queue.lock().set_version(file_key, version);
            return Ok(None);
        };
        let (mut refusers, named_holders) =
            (BTreeSet::new(), entry.content.iter().flat_map(|content| &content.holders));
        let sources = Placement::from_holders(evaluated.state.holders.iter().chain(named_holders));
        while refusers.len() < MAX_REFUSAL_COUNT
            && let Some(peer) = self.block_service.find_off_site_server(file_key, &refusers)
        {
            let copied_tree = queue.lock().get_copied_tree(file_key);
            let known_root = copied_tree.filter(|&(holder, tree)| holder == peer && tree != root).map(|(_, tree)| tree);
            let transfer =
                self.block_service.begin_off_site_transfer(file_key, (root, known_root), sources.clone(), peer).await?;
            let byte_count = transfer.estimate_length();
            let class = SizeClass::from_length(byte_count as usize);
            if class as usize > version.class as usize {
                let mut queue = queue.lock();
                if queue.get_version(file_key).is_some_and(|queued| queued.root == root) {
                    queue.set_version(file_key, Some(QueuedVersion { byte_count, class, ..version }));
                }
                return Ok(None);
            }
            let record_progress = |length| queue.lock().record_progress(file_key, root, length);
            let is_refused = match transfer.send_objects(class, record_progress).await {
                Err(ContentError::Storage(_)) => true,
                Err(error) => return Err(error),
                Ok(()) => !self
                    .request_copies(&mut evaluated, &[Assignment { peer, stripes: StripeSet::ALL }])
                    .await
                    .is_empty(),
            };
            if !is_refused {
                transfer.finish();
                let holder =
                    evaluated.state.holders.iter().find(|holder| holder.peer == peer && view.is_expected(holder));
                let Some(&holder) = holder else { break };
                // A pass may have written the state meanwhile.
                if let Some((mut current, _)) = self.load_newest_reference(file_key)
                    && (current.reference.root, current.state.version) == (root, evaluated.state.version)
                {
                    current.state.set_holder(holder);
                    self.retention_states.write_retention_state(&current);
                }
                return Ok(Some(peer));
            }
            refusers.insert(peer);
        }
        Err(ContentError::Unavailable("no server of another site has taken the copy".to_owned()))
    }
}
