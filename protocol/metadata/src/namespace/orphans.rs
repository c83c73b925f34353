//! Keeps every saved file reachable when its creation races the removal of its directory.
//!
//! The two writes go to different logs, so both can succeed. Every server notices the result. The first to
//! act recreates the directory or, if its name is taken, moves its entries to `lost+found`. If no server may write
//! in the volume, they leave that to the laptops by [`delegation`].
//!
//! The servers also notice a directory whose move a recovery or a restore has kept only in part, and repair its
//! [`directory_links`].

mod delegation;
mod directory_links;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use event_listener::Event;
use hashlink::LruCache;
use meshdrive_consensus::heads::HeadChange;
use meshdrive_core::entry::{Entry, EntryKind};
use meshdrive_core::environment::{MonotonicTime, Table, wait_until};
use meshdrive_core::ids::{DirectoryId, FileKey};
use meshdrive_core::interface::{Consistency, DEFAULT_TIMEOUT, DriveError, DriveResult, WriteOptions};
use meshdrive_core::path::{DrivePath, LOST_AND_FOUND};
use meshdrive_core::record::{Intent, LogId, Record};
use meshdrive_core::roster::PeerKind;
use parking_lot::Mutex;

use crate::gossip::ReadPolicy;
use crate::namespace::reads::MAX_PAGE_LENGTH;
use crate::namespace::replaced_trees::ReplacedDirectory;
use crate::namespace::resolution::Directory;
use crate::namespace::writes::WriteOrigin;
use crate::namespace::writes::operations::Operation;
use crate::namespace::{BaseRule, FileVersion, Namespace, PendingWrite};

/// Directories that may have entries although no path leads to them. Stored, so that a restart resumes the check.
const SUSPECTED_DIRECTORIES: Table = Table(70);
/// Maps a suspected directory to the log from which this server has last seen it leave.
const FORMER_LINKS: Table = Table(225);
/// The delay before a check lets records that are in flight arrive. It grows with the server's position in the roster,
/// so that usually one server acts and the others find nothing left to do.
const CHECK_DELAY: Duration = Duration::from_secs(1);
const CHECK_STAGGER: Duration = Duration::from_millis(250);
/// How long the entries of a replaced directory are left to its mover. It grows with the server's position in the roster.
const MOVER_DELAY: Duration = Duration::from_secs(10);
const MOVER_STAGGER: Duration = Duration::from_secs(2);
/// Bounds the remembered links at about 300 KB.
const MAX_RECENT_LINKS: usize = 4096;

pub(crate) struct OrphanRecovery {
    namespace: Arc<Namespace>,
    suspicions: Event,
    /// The suspected directories that need a repair which this server may not write, with the logs that may link them.
    delegated_directories: Mutex<BTreeMap<DirectoryId, Vec<FileKey>>>,
    delegations: Event,
    /// The log that last showed each directory. Checking it again spares a scan for each new file.
    recent_links: Mutex<LruCache<DirectoryId, FileKey>>,
    /// When this peer first found replaced entries in each directory.
    replacement_times: Mutex<BTreeMap<DirectoryId, MonotonicTime>>,
}

impl OrphanRecovery {
    pub fn start(namespace: Arc<Namespace>) {
        let recent_links = Mutex::new(LruCache::new(MAX_RECENT_LINKS));
        let (suspicions, delegated_directories, delegations, replacement_times) = Default::default();
        let recovery = Arc::new(Self {
            namespace,
            suspicions,
            delegated_directories,
            delegations,
            recent_links,
            replacement_times,
        });
        let observer = Arc::downgrade(&recovery);
        recovery.namespace.heads.add_change_observer(Box::new(move |change| {
            if let Some(recovery) = observer.upgrade() {
                recovery.inspect_change(change);
            }
        }));
        recovery.start_delegation();
        recovery.namespace.environment.clone().spawn(recovery.run_checks());
    }

    fn inspect_change(&self, change: &HeadChange<'_>) {
        let (Some(file_key), Some(entry)) = (change.head.get_file_key(), &change.head.entry) else { return };
        let Namespace { environment, roster, .. } = &*self.namespace;
        let roster = roster.get_roster();
        if roster.get_peer(environment.peer_id).is_none_or(|peer| peer.kind != PeerKind::Server) {
            return;
        }
        let parent = (entry.kind != EntryKind::Tombstone).then_some(file_key.directory);
        let removed = entry.directory_id.filter(|_| entry.kind != EntryKind::Directory);
        // The source of an unsettled move still looks like a link, so its end can reveal an orphan too.
        let previous_id = change.previous_head.and_then(|head| head.entry.as_ref()?.directory_id);
        let is_suspect = |&directory_id: &DirectoryId| !self.is_linked(directory_id);
        let is_new = change.previous_head.is_none_or(|previous| previous.get_version() != entry.version);
        let misplaced = entry.directory_id.filter(|&id| {
            is_new && entry.kind == EntryKind::Directory && self.is_misplaced(id, entry.get_last_part_version() > 0)
        });
        let departed = previous_id.filter(|&id| entry.directory_id != Some(id) && !self.is_linked(id));
        departed.inspect(|id| environment.database.put_value(FORMER_LINKS, id.0, &file_key));
        for directory_id in parent.into_iter().chain(removed).chain(previous_id).filter(is_suspect).chain(misplaced) {
            environment.database.put_value(SUSPECTED_DIRECTORIES, directory_id.0, &directory_id);
            self.suspicions.notify(1);
        }
    }

    /// Returns whether the local heads show a directory with this ID.
    fn is_linked(&self, directory_id: DirectoryId) -> bool {
        let is_link = |file_key| self.is_link(file_key, directory_id);
        let recent_link = self.recent_links.lock().get(&directory_id).copied();
        if directory_id == directory_id.get_volume_root() || recent_link.is_some_and(is_link) {
            return true;
        }
        let link = self.namespace.heads.find_directory_logs(directory_id).into_iter().find(|log| is_link(*log));
        if let Some(link) = link {
            self.recent_links.lock().insert(directory_id, link);
        }
        link.is_some()
    }

    fn is_link(&self, file_key: FileKey, directory_id: DirectoryId) -> bool {
        let head = self.namespace.heads.get_head(LogId::File(file_key));
        let entry = head.as_ref().and_then(|head| self.find_current_entry(head));
        entry.is_some_and(|entry| entry.kind == EntryKind::Directory && entry.directory_id == Some(directory_id))
    }

    /// Returns whether several local heads may link `directory_id`. With `checks_ancestors`, it also returns whether that
    /// holds for a directory above it, or whether those form a cycle.
    fn is_misplaced(&self, mut directory_id: DirectoryId, checks_ancestors: bool) -> bool {
        let (heads, mut visited) = (&self.namespace.heads, BTreeSet::new());
        while visited.insert(directory_id) {
            // An intent may still be aborted.
            let may_link = |log: &FileKey| {
                heads.get_head(LogId::File(*log)).is_some_and(|head| {
                    let mut entries = head.entry.iter().chain(head.get_parent_intent().map(|intent| &intent.entry));
                    entries.any(|it| it.kind == EntryKind::Directory && it.directory_id == Some(directory_id))
                })
            };
            match Vec::from_iter(heads.find_directory_logs(directory_id).into_iter().filter(may_link))[..] {
                [link] if checks_ancestors && !directory_id.is_volume_root() => directory_id = link.directory,
                [] | [_] => return false,
                _ => break,
            }
        }
        true
    }

    /// Returns the entry that `head` leaves, unless the local heads cannot tell.
    fn find_current_entry<'a>(&self, head: &'a Record) -> Option<&'a Entry> {
        let heads = &self.namespace.heads;
        let is_committed = |intent: &&Intent| {
            let intent = heads.find_deciding_intent(intent);
            heads.get_head(LogId::File(intent.primary)).is_some_and(|primary| intent.is_committed_by(&primary))
        };
        let new_entry = head.get_parent_intent().filter(is_committed).map(|intent| &intent.entry);
        new_entry.or(head.entry.as_ref().filter(|_| !self.is_decided_intent(head)))
    }

    /// Returns whether `head` is an intent whose transaction has ended, so that its entry may be out of date.
    fn is_decided_intent(&self, head: &Record) -> bool {
        head.get_intent()
            .is_some_and(|intent| self.namespace.heads.get_slot(LogId::File(intent.primary)) >= intent.primary_slot)
    }

    /// Records the outcome of each move or creation of `directory_id` that its writer left unsettled.
    async fn settle_moves(&self, directory_id: DirectoryId) -> DriveResult<()> {
        let Namespace { heads, consensus, .. } = &*self.namespace;
        for log in heads.find_directory_logs(directory_id).into_iter().map(LogId::File) {
            if let Some(head) = heads.get_head(log).filter(|head| self.is_decided_intent(head)) {
                let result = consensus.proposer.fill_slot(log, head.slot + 1, DEFAULT_TIMEOUT).await;
                result.map_err(|error| self.namespace.convert_consensus_error(error))?;
            }
        }
        Ok(())
    }

    async fn run_checks(self: Arc<Self>) {
        let environment = &self.namespace.environment;
        let iterate_suspects = || environment.database.iterate_prefix::<DirectoryId>(SUSPECTED_DIRECTORIES, Vec::new());
        loop {
            wait_until(&self.suspicions, || iterate_suspects().next().map(drop)).await;
            let position = self.namespace.find_server_index().unwrap_or(0);
            environment.sleep(environment.generate_jitter(CHECK_DELAY) + CHECK_STAGGER * position as u32).await;
            for (_, directory_id) in iterate_suspects() {
                match self.check_directory(directory_id).await {
                    Ok(()) => drop(self.replacement_times.lock().remove(&directory_id)),
                    Err(error) => {
                        tracing::debug!(%directory_id, %error, "the check for orphaned entries will be repeated")
                    }
                }
            }
        }
    }

    async fn check_directory(&self, directory_id: DirectoryId) -> DriveResult<()> {
        let is_writer = self.namespace.roster.get_roster().may_write(self.namespace.environment.peer_id, directory_id);
        if is_writer {
            self.namespace.check_reachable(FileKey::for_directory_moves(directory_id))?;
        }
        self.delegated_directories.lock().remove(&directory_id);
        let database = &self.namespace.environment.database;
        let load_former_link = || database.get_value::<FileKey>(FORMER_LINKS, &directory_id.0);
        let (former_link, orphan) = (load_former_link(), self.find_local_orphan(directory_id));
        if orphan.is_some()
            || is_writer && former_link.is_some() && !self.is_linked(directory_id)
            || self.is_misplaced(directory_id, true)
        {
            let saved_link = orphan.as_ref().and_then(|orphan| orphan.ancestry.list_logs(directory_id)?.pop());
            let known_logs = Vec::from_iter(former_link.into_iter().chain(saved_link.map(|(log, _)| log)));
            if !is_writer {
                self.delegate_repair(directory_id, known_logs);
                return Ok(());
            }
            self.settle_moves(directory_id).await?;
            self.namespace.repair_directory(directory_id, &known_logs).await?;
        }
        if orphan.is_some() {
            return self.recover_entries(directory_id).await;
        }
        if former_link.is_some() && load_former_link() == former_link {
            database.delete_value(FORMER_LINKS, directory_id.0);
        }
        database.delete_value(SUSPECTED_DIRECTORIES, directory_id.0);
        // A record that arrived after the first test has just had its suspicion deleted.
        if self.find_local_orphan(directory_id).is_some()
            || load_former_link().is_some()
            || self.is_misplaced(directory_id, true)
        {
            database.put_value(SUSPECTED_DIRECTORIES, directory_id.0, &directory_id);
        }
        Ok(())
    }

    fn find_local_orphan(&self, directory_id: DirectoryId) -> Option<Entry> {
        let mut cursor = None;
        while !self.is_linked(directory_id) {
            let heads = self.namespace.heads.list_directory(directory_id, cursor, MAX_PAGE_LENGTH);
            if let Some(entry) = heads.iter().filter_map(|head| head.entry.as_ref()).find(|entry| !entry.is_tombstone())
            {
                return Some(entry.clone());
            }
            let Some(last) = heads.last().and_then(|head| head.get_file_key()) else { break };
            cursor = Some(last.name_hash);
        }
        None
    }

    async fn recover_entries(&self, directory_id: DirectoryId) -> DriveResult<()> {
        while self.recover_page(directory_id).await? {}
        Ok(())
    }

    /// Recovers one page of the orphans in `directory_id`, and returns whether it had any.
    async fn recover_page(&self, directory_id: DirectoryId) -> DriveResult<bool> {
        let policy = ReadPolicy::new(Consistency::Latest, DEFAULT_TIMEOUT);
        // The owner is read before the entries, so entries that preceded a later removal do not undo that removal.
        let owner = match self.find_owner(directory_id).await? {
            None => self.find_owner_in_all_shards(directory_id).await?,
            owner => owner,
        };
        if owner.as_ref().is_some_and(|owner| owner.get_directory_id().is_some()) {
            return Ok(false);
        }
        let mut page = self.namespace.list_entries(directory_id, None, MAX_PAGE_LENGTH, policy).await?;
        if !page.entries.is_empty()
            && let Some(replaced) = self.namespace.find_replaced_directory(directory_id).await?
        {
            page.entries.retain(|listed| replaced.open_replaced_entry(&self.namespace, listed).is_none());
            if page.entries.is_empty() {
                self.continue_replacement(replaced).await?;
                return Err(DriveError::Unavailable("the replaced directory may still have entries".into()));
            }
        }
        if let Some(tombstone) = owner.as_ref().filter(|owner| owner.is_tombstone() && !page.entries.is_empty()) {
            match self.recreate_directory(tombstone).await {
                // The lease reserves the name for a file.
                Err(DriveError::LeaseHeld(_)) => {}
                result => return result.map(|()| true),
            }
        }
        let mut result = Ok(!page.entries.is_empty());
        for listed in page.entries {
            // A directory that is created at the owner's path gets this ID again, and its entries are no orphans.
            if let Some(owner) = &owner
                && self.namespace.read_entry(owner.file_key, policy).await?.as_ref() != Some(&owner.entry)
            {
                break;
            }
            // An entry that cannot be moved now must not hide the others.
            let recovery = match self.namespace.open_version(listed.file_key, listed.entry) {
                Ok(orphan) => self.namespace.move_to_lost_and_found(&orphan).await,
                Err(error) => Err(error),
            };
            result = recovery.and(result);
        }
        result
    }

    /// Deletes the entries of `replaced`, once its mover has had time for that.
    async fn continue_replacement(&self, replaced: ReplacedDirectory) -> DriveResult<()> {
        let now = self.namespace.environment.get_time();
        let first_time = *self.replacement_times.lock().entry(replaced.id).or_insert(now);
        let position = self.namespace.find_server_index().unwrap_or(0);
        if now < first_time + MOVER_DELAY + MOVER_STAGGER * position as u32 {
            return Ok(());
        }
        self.namespace.delete_replaced_tree(replaced).await
    }

    /// Returns `None` only if no log names `directory_id`, which happens when another directory was moved onto its name.
    async fn find_owner_in_all_shards(&self, directory_id: DirectoryId) -> DriveResult<Option<FileVersion>> {
        let policy = ReadPolicy::new(Consistency::Latest, DEFAULT_TIMEOUT);
        let roster = self.namespace.roster.get_roster();
        let shards = Vec::from_iter(roster.iterate_scope_shards(roster.get_directory_scope(directory_id)));
        let move_log = FileKey::for_directory_moves(directory_id);
        let last_move = self.namespace.read_version(move_log, policy).await?;
        // A laptop's servers sync the shards when it looks for the owner.
        let is_synced = self.namespace.find_server_index().is_none()
            || self.namespace.consensus.recovery.sync_shards(&shards, DEFAULT_TIMEOUT).await.len() == shards.len();
        let owner = self.find_owner(directory_id).await?;
        // The shards are synced at different instants, so a directory that moved meanwhile could be missed.
        if !is_synced || last_move != self.namespace.read_version(move_log, policy).await? {
            return Err(DriveError::Unavailable(
                "the shards could not be synced between two moves of the directory".into(),
            ));
        }
        Ok(owner)
    }

    /// Returns the newest version of the path that has, or retains, `directory_id`.
    async fn find_owner(&self, directory_id: DirectoryId) -> DriveResult<Option<FileVersion>> {
        self.namespace.find_directory(directory_id, ReadPolicy::new(Consistency::Latest, DEFAULT_TIMEOUT)).await
    }

    async fn recreate_directory(&self, tombstone: &FileVersion) -> DriveResult<()> {
        let write = self.namespace.begin_write_on(tombstone)?;
        let build_draft = |state| {
            write.check_base(&state)?;
            write.build_write_draft(
                &state,
                self.namespace.draft_version(&state, EntryKind::Directory, &write.location.name),
            )
        };
        write.commit_draft(write.build_request(), build_draft).await.map(drop)
    }
}

impl Namespace {
    async fn move_to_lost_and_found(&self, orphan: &FileVersion) -> DriveResult<()> {
        // The version separates files that were created under one name at different times.
        let parent = format!("{}-{}", format_directory_id(orphan.file_key.directory), orphan.entry.version);
        let destination =
            self.begin_recovered_write(orphan.file_key.directory, &[&parent, &orphan.manifest.name]).await?;
        let policy = ReadPolicy::new(Consistency::Latest, DEFAULT_TIMEOUT);
        let source = self.begin_write_on(orphan)?;
        if self.read_entry(destination.get_file_key(), policy).await?.is_some() {
            let first = self.read_past_versions(destination.get_file_key(), 1..=1, DEFAULT_TIMEOUT).await?.pop();
            let fingerprint = first.and_then(|first| first.manifest.request_fingerprint);
            if fingerprint == Some(build_copy_operation(orphan).compute_fingerprint()) {
                return source.commit_deletion().await.map(drop);
            }
        }
        match self.commit_move(source, destination.clone()).await {
            // The lease forbids a deletion, so the file is copied now, and deleted when the lease has ended.
            Err(DriveError::LeaseHeld(_)) if orphan.is_file() => {
                destination.with_operation(build_copy_operation(orphan)).commit_copy(orphan).await.map(drop)
            }
            result => result.map(drop),
        }
    }

    /// Begins the write of `names` below the `lost+found` of the volume of `directory_id`, or below a similar name if that is
    /// a file or is leased.
    async fn begin_recovered_write(&self, directory_id: DirectoryId, names: &[&str]) -> DriveResult<PendingWrite<'_>> {
        let (directory, roster) = (format_directory_id(directory_id), self.roster.get_roster());
        let volume = roster.get_directory_volume(directory_id);
        let prefix = volume.map_or(String::new(), |volume| format!("{}/", volume.name));
        let begin_write = async |top_name: &str| {
            let top: DrivePath = format!("{prefix}{top_name}").parse()?;
            let path = names.iter().try_fold(top, |path, name| path.join(name))?;
            self.begin_write(&path, BaseRule::RequiredIfExists, WriteOptions::default()).await
        };
        match begin_write(LOST_AND_FOUND).await {
            Err(DriveError::PathConflict(_) | DriveError::LeaseHeld(_)) => {
                begin_write(&format!("{LOST_AND_FOUND}-{directory}")).await
            }
            result => result,
        }
    }

    /// Begins a write that is based on `base`, to which no path leads.
    pub(crate) fn begin_write_on(&self, base: &FileVersion) -> DriveResult<PendingWrite<'_>> {
        let directory = Directory::from_id(base.file_key.directory, DrivePath::ROOT);
        let location = self.locate_child(&directory, &base.manifest.name)?;
        let options = WriteOptions { base_etag: Some(base.get_etag()), ..WriteOptions::default() };
        Ok(PendingWrite {
            origin: WriteOrigin::Recovery,
            ..self.begin_write_at(location, BaseRule::RequiredIfExists, options)
        })
    }
}

/// Returns 16 digits that tell `directory_id` from others. All IDs of one volume have the same first half.
fn format_directory_id(directory_id: DirectoryId) -> String {
    hex::encode(&directory_id.0[if directory_id.get_volume_id().is_some() { 8..16 } else { 0..8 }])
}

fn build_copy_operation(orphan: &FileVersion) -> Operation {
    Operation::Copy { source: orphan.file_key, version: orphan.entry.version }
}
