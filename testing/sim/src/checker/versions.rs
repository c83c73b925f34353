//! Turns decided records into versions, and checks the order of each log, transactions and the directory tree.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meshdrive_core::codec::decode;
use meshdrive_core::content::REPLICA_COUNT;
use meshdrive_core::entry::{Entry, EntryKind};
use meshdrive_core::ids::{DirectoryId, FileKey, LeaseEpoch, RecordHash, RequestId, Version};
use meshdrive_core::record::{Intent, LogId, ParentLink, Prerequisite, Record, RecordKind, SignedRecord};
use meshdrive_roster::RosterChange;

use super::{CheckResult, Model, ensure};
use crate::plan::MAX_CLOCK_RATE;

#[derive(Default)]
pub struct File {
    /// The versions that have taken effect, from version 1.
    entries: Vec<Entry>,
    request_ids: BTreeSet<RequestId>,
    /// No acceptor's clock can show the current lease as expired before this virtual time.
    earliest_lease_expiry: Duration,
    /// The virtual time at which each lease that was not released lost its epoch.
    takeover_times: BTreeMap<LeaseEpoch, Duration>,
}

pub(super) fn iterate_other_parts(entry: &Entry) -> impl Iterator<Item = (FileKey, Version)> {
    entry.transaction.iter().flat_map(|transaction| transaction.other_parts.clone())
}

fn describe_record(record: &Record) -> String {
    let Record { log, slot, lease_epoch, key_version, request_id, writer, .. } = record;
    let action = match &record.kind {
        RecordKind::Write { .. } => {
            let entries = record.list_new_entries().into_iter();
            format!(
                "Write {:?}",
                entries
                    .map(|entry| (entry.version, entry.kind, entry.directory_id, &entry.transaction))
                    .collect::<Vec<_>>()
            )
        }
        RecordKind::Intent(intent) | RecordKind::ParentIntent(intent) => {
            format!("Intent {} if {:?} slot {}", intent.entry.version, intent.primary, intent.primary_slot)
        }
        RecordKind::Control(body) if *log == LogId::Roster => format!("{:?}", decode::<RosterChange>(body)),
        RecordKind::Control(_) => "Cutover".to_owned(),
        kind => format!("{kind:?}"),
    };
    format!(
        "{log:?} slot {slot} epoch {lease_epoch} key {key_version} request {request_id:?} by {writer}: {action:.400}"
    )
}

impl Model {
    /// Returns every version of `file_key` that has taken effect.
    pub fn get_entries(&self, file_key: FileKey) -> &[Entry] {
        self.files.get(&file_key).map_or(&[], |file| &file.entries)
    }

    pub fn get_entry(&self, file_key: FileKey, version: Version) -> Option<&Entry> {
        self.get_entries(file_key).get(version.checked_sub(1)? as usize)
    }

    /// Returns whether `version` of `file_key` repeats a `.shp`, so that the etag before it is still a valid base.
    pub(super) fn is_repetition(&self, file_key: FileKey, version: Version) -> bool {
        let entries = self.get_entry(file_key, version).zip(self.get_entry(file_key, version.saturating_sub(1)));
        entries.is_some_and(|(entry, base)| entry.manifest.salt[..8] == base.manifest.salt[..8])
    }

    /// Returns whether a head is a guard of the slot of `file_key` that is being decided.
    pub(super) fn is_guarded(&self, file_key: FileKey) -> bool {
        let head = self.logs.get(&LogId::File(file_key)).and_then(|log| log.get_head());
        let guard = RecordKind::Guard(file_key, head.map_or(0, |head| head.slot) + 1);
        self.logs.values().filter_map(|log| log.get_head()).any(|head| head.kind == guard)
    }

    /// Returns the key of each path that has a decided record.
    pub fn list_file_keys(&self) -> Vec<FileKey> {
        self.files.keys().copied().filter(|file_key| !file_key.is_internal()).collect()
    }

    /// Returns whether a path other than that of a volume has a decided record.
    pub fn has_files(&self) -> bool {
        self.list_file_keys().into_iter().any(|file_key| !self.get_entries(file_key).iter().any(Entry::is_volume_root))
    }

    /// Handles the first quorum of votes for `record`, before it becomes the head of its log.
    pub(super) fn apply_decision(&mut self, record: &SignedRecord) -> CheckResult {
        let Record { log, slot, .. } = **record;
        tracing::info!("decided {}", describe_record(record));
        let previous = self.get_record(log, slot - 1).cloned();
        // The roster's first record is founded, not decided.
        let is_first = slot == 1 + u64::from(log == LogId::Roster);
        let previous_hash: Option<RecordHash> = previous.as_ref().map(|previous| previous.compute_hash());
        let is_chained = is_first || previous_hash == Some(record.previous_hash);
        ensure!(is_chained, LinearHistory, "slot {slot} of {log:?} does not follow the decided record before it");
        self.count_event(match log {
            LogId::File(_) => "decided file records",
            LogId::Control(_) => "decided cutover records",
            LogId::Roster => "decided roster records",
        });
        let LogId::File(file_key) = log else { return Ok(()) };
        self.replicas.add_record(file_key, record);
        self.add_expiry(file_key, record)?;
        self.check_decided_key(record)?;
        self.check_lease(file_key, record, previous.as_deref())?;
        if let Some(intent) = previous.as_ref().and_then(|previous| previous.get_intent()) {
            let is_settled = self.find_outcome(intent, record).is_some();
            ensure!(is_settled, TransactionsAreAtomic, "slot {slot} of {log:?} follows an intent of unknown outcome");
        }
        self.check_prerequisites(record, previous.as_deref())?;
        if let RecordKind::Write { batched } = &record.kind {
            batched.iter().chain(&record.entry).try_for_each(|entry| self.add_entry(file_key, entry))?;
            self.commit_intents(file_key, record)?;
            self.commit_parent_intents(record)?;
            if !batched.is_empty() {
                let has_parts = record.entry.as_ref().is_some_and(|entry| entry.transaction.is_some());
                self.count_event(if has_parts { "committed batches of parts" } else { "committed batches of appends" });
            }
            return self.find_directory_parents().map(drop);
        }
        let is_unchanged = record.entry.as_ref() == self.get_entries(file_key).last();
        ensure!(is_unchanged, LinearHistory, "slot {slot} of {log:?} changes the version without a write");
        self.commit_parent_intents(record)?;
        // An intent's request counts when its entry takes effect.
        if record.get_intent().is_some() { Ok(()) } else { self.add_request_id(file_key, record.request_id) }
    }

    /// Checks that the prerequisites of `record` are heads, and that the slot is decided which a guard before it names.
    fn check_prerequisites(&mut self, record: &Record, previous: Option<&Record>) -> CheckResult {
        let Record { log, slot, .. } = *record;
        for &Prerequisite { file_key, .. } in &record.prerequisites {
            let head = self.logs.get(&LogId::File(file_key)).and_then(|log| log.get_head());
            let is_decided = head.is_some_and(|head| head.is_prerequisite_of(record));
            ensure!(is_decided, TransactionsAreAtomic, "slot {slot} of {log:?} lacks its prerequisite in {file_key:?}");
            self.count_event("decided prerequisites");
        }
        if let Some(&RecordKind::Guard(primary, primary_slot)) = previous.map(|previous| &previous.kind) {
            let has_ended = self.get_record(LogId::File(primary), primary_slot).is_some();
            ensure!(has_ended, LeasesFence, "slot {slot} of {log:?} follows a guard whose primary slot is undecided");
            self.count_event("records after a guard");
        }
        Ok(())
    }

    /// Returns `None` while a slot is undecided on which `intent` depends, and otherwise whether it is a parent intent
    /// that takes effect. `newest` is being decided.
    fn find_outcome(&self, intent: &Intent, newest: &SignedRecord) -> Option<bool> {
        let position = (LogId::File(intent.primary), intent.primary_slot);
        let primary = self
            .get_record(position.0, position.1)
            .or(Some(newest).filter(|_| (newest.log, newest.slot) == position))?;
        let (parent, entry) = (primary.get_parent_intent(), primary.list_new_entries().pop());
        let link = entry.map(|entry| ParentLink::new(entry, parent.and_then(|parent| parent.parent)));
        if intent.parent.is_none() || link != intent.parent {
            return Some(false);
        }
        parent.map_or(Some(true), |parent| self.find_outcome(parent, newest))
    }

    /// Gives effect to the parent intents whose last missing record is `newest`, from the top down.
    fn commit_parent_intents(&mut self, newest: &SignedRecord) -> CheckResult {
        let heads = self.logs.values().filter_map(|log| log.get_head()).filter(|head| head.log != newest.log);
        let find_intent = |head: &SignedRecord| {
            let (file_key, intent) = head.get_file_key().zip(head.get_parent_intent())?;
            let is_new = self.get_entry(file_key, intent.entry.version).is_none();
            (is_new && self.find_outcome(intent, newest)?).then(|| (file_key, intent.clone()))
        };
        let mut intents: Vec<_> = heads.chain([newest]).filter_map(find_intent).collect();
        intents.sort_by_cached_key(|(_, intent)| intent.parent.map(|link| link.depth));
        for (file_key, intent) in intents {
            self.add_entry(file_key, &intent.entry)?;
            self.count_event("committed parent intents");
        }
        Ok(())
    }

    fn check_lease(&mut self, file_key: FileKey, record: &Record, previous: Option<&Record>) -> CheckResult {
        let (now, previous_epoch) = (self.world.get_time(), previous.map_or(0, |previous| previous.lease_epoch));
        let is_revoked = previous.is_some_and(|previous| self.is_lease_revoked(previous, record));
        // A client releases a lease only through the peer that acquired it.
        let holder = previous.and_then(|previous| previous.lease).map(|lease| lease.holder);
        let is_expiry = record.kind == RecordKind::Release && holder != Some(record.writer);
        let (Record { slot, lease_epoch, .. }, file) = (record, self.files.entry(file_key).or_default());
        ensure!(*lease_epoch >= previous_epoch, LeasesFence, "the epoch falls in slot {slot} of {file_key:?}");
        let is_write = !record.list_new_entries().is_empty();
        ensure!(
            !is_revoked || *lease_epoch > previous_epoch || (record.lease.is_none() && !is_write),
            LeasesFence,
            "slot {slot} of {file_key:?} continues the lease of epoch {previous_epoch} after its holder's demotion"
        );
        let is_superseded = *lease_epoch > previous_epoch || is_expiry;
        let is_early = is_superseded && now < file.earliest_lease_expiry && !is_revoked;
        ensure!(
            !is_early,
            LeasesFence,
            "slot {slot} of {file_key:?} supersedes epoch {previous_epoch} before its expiry"
        );
        if is_superseded && previous.is_some_and(|previous| previous.lease.is_some()) && !is_revoked {
            file.takeover_times.insert(previous_epoch, now);
        }
        match record.lease {
            None => file.earliest_lease_expiry = Duration::ZERO,
            Some(lease) if record.kind == RecordKind::Acquire => {
                ensure!(*lease_epoch > previous_epoch, LeasesFence, "{file_key:?} grants epoch {lease_epoch} twice");
                file.earliest_lease_expiry = now + Duration::from_millis(lease.ttl_ms.into()).div_f64(MAX_CLOCK_RATE);
            }
            Some(_) => {}
        }
        Ok(())
    }

    /// Handles a successful renewal of the lease of `epoch`, which must last for `ttl` from the call's `start_time`.
    pub fn add_renewal(
        &mut self,
        file_key: FileKey,
        epoch: LeaseEpoch,
        start_time: Duration,
        ttl: Duration,
    ) -> CheckResult {
        self.count_event("lease renewals");
        let (file, expiry) = (self.files.entry(file_key).or_default(), start_time + ttl.div_f64(MAX_CLOCK_RATE));
        let has_lasted = file.takeover_times.get(&epoch).is_none_or(|time| *time >= expiry);
        ensure!(has_lasted, LeasesFence, "epoch {epoch} of {file_key:?} is superseded before its renewal expires");
        let head = self.logs.get(&LogId::File(file_key)).and_then(|log| log.get_head());
        if head.is_some_and(|head| head.lease_epoch == epoch && head.lease.is_some()) {
            file.earliest_lease_expiry = file.earliest_lease_expiry.max(expiry);
        }
        Ok(())
    }

    fn add_request_id(&mut self, file_key: FileKey, request_id: RequestId) -> CheckResult {
        let is_new = self.files.entry(file_key).or_default().request_ids.insert(request_id);
        ensure!(is_new, RequestAppliesOnce, "{file_key:?} decides request {request_id:?} twice");
        Ok(())
    }

    fn add_entry(&mut self, file_key: FileKey, entry: &Entry) -> CheckResult {
        let (version, expected) = (entry.version, self.get_entries(file_key).len() as u64 + 1);
        ensure!(version == expected, LinearHistory, "{file_key:?} gets version {version} instead of {expected}");
        let mut entries = self.files.values().flat_map(|file| &file.entries);
        let has_directory = (file_key.directory == DirectoryId::ROOT || file_key.is_internal())
            || entries.any(|entry| entry.directory_id == Some(file_key.directory));
        ensure!(has_directory, DirectoriesFormTree, "{file_key:?} gets a version, but its directory never existed");
        if let Some(content) = &entry.content {
            if content.has_delta() {
                self.count_event("versions with a delta");
            }
            let holders = content.holders.iter().map(|holder| holder.peer).filter(|peer| *peer != entry.author);
            let count = holders.collect::<BTreeSet<_>>().len();
            ensure!(
                count >= REPLICA_COUNT,
                SavesAreReplicated,
                "version {version} of {file_key:?} has {count} receipts"
            );
        }
        self.check_object_keys(file_key, entry)?;
        self.replicas.add_version(file_key, version, self.world.get_time());
        self.add_request_id(file_key, entry.request_id)?;
        self.mark_applied(entry.request_id)?;
        self.check_entry_path(file_key, entry)?;
        self.check_preconditions(file_key, entry)?;
        self.files.entry(file_key).or_default().entries.push(entry.clone());
        Ok(())
    }

    /// Gives effect to the intents that `primary` commits.
    fn commit_intents(&mut self, primary_key: FileKey, primary: &Record) -> CheckResult {
        let Some(transaction) = primary.entry.as_ref().and_then(|entry| entry.transaction.as_ref()) else {
            return Ok(());
        };
        let is_part = |entry: &Entry| entry.transaction.as_ref().is_some_and(|other| other.id == transaction.id);
        let find_part = |head: &SignedRecord| {
            let intent = head
                .get_intent()
                .filter(|intent| (intent.primary, intent.primary_slot) == (primary_key, primary.slot))?;
            head.get_file_key().zip(is_part(&intent.entry).then(|| intent.entry.clone()))
        };
        let parts: Vec<_> = self.logs.values().filter_map(|log| find_part(log.get_head()?)).collect();
        parts.iter().try_for_each(|(file_key, entry)| self.add_entry(*file_key, entry))?;
        for &(file_key, version) in &transaction.other_parts {
            let has_effect = self.get_entry(file_key, version).is_some_and(is_part);
            ensure!(
                has_effect,
                TransactionsAreAtomic,
                "{:?} commits without version {version} of {file_key:?}",
                transaction.id
            );
        }
        let moves_directory = parts.iter().any(|(file_key, _)| file_key.is_internal());
        self.count_event(if moves_directory { "committed directory moves" } else { "committed file moves and sets" });
        Ok(())
    }

    pub(super) fn iterate_newest_entries(&self) -> impl Iterator<Item = (FileKey, &Entry)> {
        self.files.iter().filter_map(|(file_key, file)| Some((*file_key, file.entries.last()?)))
    }

    /// Returns the parent of each existing directory, unless they do not form a forest.
    fn find_directory_parents(&self) -> Result<BTreeMap<DirectoryId, DirectoryId>, super::Violation> {
        let mut parents = BTreeMap::new();
        for (file_key, entry) in self.iterate_newest_entries() {
            if let Some(directory) = entry.directory_id.filter(|_| entry.kind == EntryKind::Directory) {
                let is_new = parents.insert(directory, file_key.directory).is_none();
                ensure!(is_new, DirectoriesFormTree, "directory {directory:?} has two names");
            }
        }
        for directory in parents.keys() {
            let mut ancestors = std::iter::successors(Some(directory), |child| parents.get(child));
            ensure!(
                ancestors.nth(parents.len() + 1).is_none(),
                DirectoriesFormTree,
                "{directory:?} is in or below a cycle"
            );
        }
        Ok(parents)
    }

    pub(super) fn has_directory(&self, directory: DirectoryId) -> bool {
        let is_link = |entry: &Entry| entry.kind == EntryKind::Directory && entry.directory_id == Some(directory);
        directory == DirectoryId::ROOT || self.iterate_newest_entries().any(|(_, entry)| is_link(entry))
    }

    /// Returns a file or directory whose parent does not exist.
    pub fn find_orphan(&self) -> Option<FileKey> {
        let existing = self.iterate_newest_entries().filter(|(_, entry)| entry.kind != EntryKind::Tombstone);
        existing.map(|(file_key, _)| file_key).find(|file_key| !self.has_directory(file_key.directory))
    }
}
