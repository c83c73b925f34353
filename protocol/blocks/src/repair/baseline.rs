//! Lets the passes between two full ones visit only the files that have changed.
//!
//! A full pass finds most replica references *settled*: they have enough confirmed holders and need no work. That lasts
//! until the file gets a head or a receipt, or a holder fails for good. A holder that is only absent, or has restarted
//! with the same disk, changes nothing but the number of replicas that are reachable.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::content::Holder;
use meshdrive_core::ids::{BootId, FileKey, PeerId, VolumeId};
use serde::{Deserialize, Serialize};

use crate::repair::Repair;
use crate::repair::server_view::{Presence, ServerView};

/// About 4 MB. With more changed files, the next pass is a full one.
const MAX_CHANGED_FILES: usize = 65_536;

/// A set of files that only remembers its overflow beyond [`MAX_CHANGED_FILES`].
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct FileSet {
    file_keys: BTreeSet<FileKey>,
    has_overflowed: bool,
}

impl FileSet {
    pub fn insert(&mut self, file_key: FileKey) {
        if self.file_keys.len() == MAX_CHANGED_FILES {
            *self = Self { has_overflowed: true, ..Self::default() };
        } else if !self.has_overflowed {
            self.file_keys.insert(file_key);
        }
    }

    pub fn has_overflowed(&self) -> bool {
        self.has_overflowed
    }

    pub fn list_files(&self) -> Vec<FileKey> {
        self.file_keys.iter().copied().collect()
    }
}

/// A server whose statements the settled holds rest on.
#[derive(Clone, Default, Serialize, Deserialize)]
struct CountedServer {
    /// The settled holds that have too few replicas without it.
    dependent_count: u64,
    /// A checkpoint that followed its statements, in the boot that [`Baseline::view`] names.
    checkpoint: Option<u64>,
    /// The last later boot that has shown that checkpoint.
    verified_boot_id: Option<BootId>,
}

/// What a full pass has found.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Baseline {
    /// This server's uptime at its end.
    pub end_uptime: Duration,
    /// The pages of replica references that it has read.
    pub page_count: u64,
    /// The view under which it judged every replica reference.
    view: Arc<ServerView>,
    servers: BTreeMap<PeerId, CountedServer>,
    /// The volumes of which this server has replica references. A change of another home needs no full pass.
    volumes: BTreeSet<VolumeId>,
    /// The files that it left unsettled, and those that have had a new head or hold since it began.
    pub changed_files: FileSet,
}

impl Baseline {
    pub fn new(view: Arc<ServerView>) -> Self {
        Self { view, ..Self::default() }
    }

    /// Records a replica reference that has enough confirmed `holders` under `view`.
    pub fn add_settled_reference(&mut self, file_key: FileKey, holders: &[Holder], view: &ServerView) {
        if *view != *self.view {
            return self.changed_files.insert(file_key);
        }
        // An absent holder still counts as a second site, so its loss must start a full pass.
        let confirmed = Vec::from_iter(holders.iter().copied().filter(|holder| view.is_confirmed(holder)));
        let needs_absent_holder = view.lacks_sites(file_key, &confirmed)
            || view.get_home(file_key).is_some_and(|home| view.is_single_site(home, &confirmed));
        let is_counted = |holder: &&Holder| {
            view.is_confirmed(holder) || needs_absent_holder && view.servers.contains_key(&holder.peer)
        };
        for holder in holders.iter().filter(is_counted) {
            let others: Vec<_> = holders.iter().filter(|other| other.peer != holder.peer).copied().collect();
            self.servers.entry(holder.peer).or_default().dependent_count +=
                u64::from(view.lacks_replicas(&others, ServerView::is_confirmed));
        }
    }

    /// Records that a replica reference of `file_key` was judged under `view`, or left alone because of it.
    pub fn add_visited_file(&mut self, file_key: FileKey, view: &ServerView) {
        self.volumes.extend(file_key.directory.get_volume_id());
        if !view.is_maintained(file_key) && self.view.is_maintained(file_key) {
            self.changed_files.insert(file_key);
        }
    }

    /// Returns a lower bound of the settled holds that have too few reachable replicas under `view`, which is 0 only if
    /// there are none. Returns `None` if they have to be visited.
    pub fn count_deficits(&self, view: &ServerView) -> Option<u64> {
        // A drain ends for good, so it rests only on passes that ask about every replica reference.
        let is_comparable = !self.changed_files.has_overflowed
            && (view.draining.is_empty() && self.view.draining.is_empty() && !view.is_retired())
            && (self.view.has_several_sites || !view.has_several_sites)
            && (self.view.has_majority() == view.has_majority())
            && self.volumes.iter().all(|volume| self.view.homes.get(volume) == view.homes.get(volume))
            && view.target_replica_count == self.view.target_replica_count;
        let (mut absent_count, mut deficit_count) = (0, 0);
        for (server, counted) in &self.servers {
            let get_location = |view: &ServerView| (view.host_ids[server], view.site_ids[server]);
            match *view.servers.get(server).filter(|_| get_location(view) == get_location(&self.view))? {
                Presence::Live(boot_id) if self.has_valid_statements(*server, boot_id) => {}
                Presence::Absent => {
                    (absent_count, deficit_count) = (absent_count + 1, counted.dependent_count.max(deficit_count));
                }
                Presence::Live(_) | Presence::Overdue => return None,
            }
        }
        // A replica reference with a surplus replica may depend on two absent servers together.
        (is_comparable && (absent_count <= 1 || deficit_count > 0)).then_some(deficit_count)
    }

    /// Returns the counted servers that have a new boot in `view`, each with the boot of its checkpoint.
    fn list_restarted_servers(&self, view: &ServerView) -> BTreeMap<PeerId, BTreeSet<BootId>> {
        let build_request = |(&server, counted): (&PeerId, &CountedServer)| {
            let has_restarted = !self.has_valid_statements(server, view.get_boot_id(server)?);
            (has_restarted && counted.checkpoint.is_some())
                .then_some((server, BTreeSet::from([self.view.get_boot_id(server)?])))
        };
        self.servers.iter().filter_map(build_request).collect()
    }

    fn has_valid_statements(&self, server: PeerId, boot_id: BootId) -> bool {
        [self.view.get_boot_id(server), self.servers[&server].verified_boot_id].contains(&Some(boot_id))
    }
}

impl Repair {
    /// Moves the files that were reported since the last call to the baseline, if this server has holds of them.
    pub(crate) fn collect_changed_files(&self) {
        let mut baseline = self.baseline.lock();
        let reported = std::mem::take(&mut *self.reported_files.lock());
        let Some(Baseline { changed_files, .. }) = &mut *baseline else { return };
        changed_files.has_overflowed |= reported.has_overflowed;
        for file_key in reported.file_keys {
            if !changed_files.file_keys.contains(&file_key)
                && !self.block_service.list_file_references(file_key, None, 1).is_empty()
            {
                changed_files.insert(file_key);
            }
        }
    }

    /// Has each counted server of `baseline` sync a checkpoint. The full pass has ended.
    pub(crate) async fn store_checkpoints(&self, baseline: &mut Baseline) {
        let requests = baseline.servers.keys().map(|&server| (server, BTreeSet::new())).collect();
        let replies = self.fetch_checkpoints(requests).await;
        for (server, counted) in &mut baseline.servers {
            let reply = replies.get(server).filter(|reply| Some(reply.boot_id) == baseline.view.get_boot_id(*server));
            counted.checkpoint = reply.and_then(|reply| reply.get_number(reply.boot_id));
        }
    }

    /// Asks the restarted servers for their checkpoints, and then returns [`Baseline::count_deficits`].
    pub(crate) async fn verify_baseline(&self, view: &ServerView) -> Option<u64> {
        let requests = self.baseline.lock().as_ref()?.list_restarted_servers(view);
        let replies = self.fetch_checkpoints(requests).await;
        let mut baseline = self.baseline.lock();
        let baseline = baseline.as_mut()?;
        for (server, reply) in replies {
            let counted = baseline.servers.get_mut(&server)?;
            if reply.get_number(baseline.view.get_boot_id(server)?) >= counted.checkpoint {
                counted.verified_boot_id = Some(reply.boot_id);
            }
        }
        baseline.count_deficits(view)
    }
}
