//! Checks the results of writes and removals against what is decided.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use memchr::memmem::Finder;
use meshdrive_core::access::AccessLevel;
use meshdrive_core::content::REPLICA_COUNT;
use meshdrive_core::entry::{Entry, EntryKind};
use meshdrive_core::ids::{FileKey, KeyVersion, LeaseEpoch, PeerId, RequestId, Version, VolumeId};
use meshdrive_core::interface::VersionInfo;
use meshdrive_core::record::{LogId, Record, RecordKind, SignedRecord};
use meshdrive_core::roster::{PeerKind, Roster};

use super::versions::iterate_other_parts;
use super::{CheckResult, Effect, Model, Rule, Violation, ensure};

/// What a client requires of the versions before its write.
#[derive(Clone, Debug)]
pub struct Preconditions {
    pub base: Option<(FileKey, Version)>,
    pub must_be_absent: bool,
    pub lease_epoch: Option<LeaseEpoch>,
    /// The base of a move's source, or those of a file set's other files.
    pub other_bases: Vec<(FileKey, Version)>,
    pub is_move: bool,
    /// Whether the write must repeat or guard a `.shp`.
    pub has_main_part: bool,
}

struct Request {
    preconditions: Preconditions,
    effect: Effect,
    start_time: Duration,
    min_key_version: KeyVersion,
    is_applied: bool,
    is_refused: bool,
}

#[derive(Default)]
pub struct Requests {
    requests: BTreeMap<RequestId, Request>,
    /// The highest key version that a removal has returned.
    min_key_version: KeyVersion,
    /// The highest key version whose cutover is complete, which is at least `min_key_version`.
    cutover_key_version: KeyVersion,
    /// For each peer that lost write permission, the key version that its removal or demotion returned.
    revocations: BTreeMap<PeerId, KeyVersion>,
    disk_loss_times: BTreeMap<PeerId, Duration>,
    /// Whether a roster lease may outlast a removal.
    has_clock_fault: bool,
    /// The newest roster of any voter.
    roster: Option<Arc<Roster>>,
}

impl Model {
    pub fn begin_request(&mut self, request_id: RequestId, preconditions: Preconditions, effect: Effect) {
        let (start_time, min_key_version) = (self.world.get_time(), self.requests.min_key_version);
        let request =
            Request { preconditions, effect, start_time, min_key_version, is_applied: false, is_refused: false };
        self.requests.requests.insert(request_id, request);
    }

    pub(super) fn get_effect(&self, request_id: RequestId) -> Option<&Effect> {
        self.requests.requests.get(&request_id).map(|request| &request.effect)
    }

    pub fn mark_refused(&mut self, request_id: RequestId) -> CheckResult {
        self.update_request(request_id, |request| request.is_refused = true)
    }

    pub(super) fn mark_applied(&mut self, request_id: RequestId) -> CheckResult {
        let is_first = self.requests.requests.get(&request_id).is_none_or(|request| !request.is_applied);
        ensure!(is_first, RequestAppliesOnce, "{request_id:?} adds versions to two logs");
        self.update_request(request_id, |request| request.is_applied = true)
    }

    fn update_request(&mut self, request_id: RequestId, update: impl FnOnce(&mut Request)) -> CheckResult {
        let Some(request) = self.requests.requests.get_mut(&request_id) else { return Ok(()) };
        update(request);
        ensure!(!(request.is_applied && request.is_refused), RefusalIsFinal, "{request_id:?} is refused and decided");
        Ok(())
    }

    /// Checks `entry`, which is about to become the next version of `file_key`.
    pub(super) fn check_preconditions(&self, file_key: FileKey, entry: &Entry) -> CheckResult {
        let Entry { version, lease_epoch, request_id, .. } = *entry;
        let (key_version, min_key_version) = (entry.manifest.key_version, self.requests.cutover_key_version);
        ensure!(
            key_version >= min_key_version,
            NoDecisionUnderOldKey,
            "{request_id:?} takes effect under key {key_version}"
        );
        let Some(Request { preconditions, .. }) = self.requests.requests.get(&request_id) else { return Ok(()) };
        let exists = self.get_entries(file_key).last().is_some_and(|base| base.kind != EntryKind::Tombstone);
        let actual_base = (file_key, version - 1);
        let has_base = if preconditions.is_move && entry.transaction.is_none() {
            // Both paths name one entry, perhaps only since a concurrent directory move, so nothing is replaced.
            preconditions.other_bases == [actual_base]
        } else {
            let has_part = |&(other_key, base): &(FileKey, Version)| {
                iterate_other_parts(entry).any(|part| part == (other_key, base + 1))
            };
            let is_base = |(base_key, base)| {
                base_key == file_key && base < version && (base + 1..version).all(|it| self.is_repetition(file_key, it))
            };
            preconditions.base.is_none_or(is_base)
                && !(preconditions.must_be_absent && exists)
                && preconditions.other_bases.iter().all(has_part)
        };
        ensure!(has_base, LinearHistory, "{request_id:?} with {preconditions:?} becomes version {version}");
        let is_ordered = !preconditions.has_main_part || entry.transaction.is_some() || self.is_guarded(file_key);
        ensure!(is_ordered, LeasesFence, "{request_id:?} changes a part without a record in the log of its `.shp`");
        let has_lease = preconditions.lease_epoch.is_none_or(|epoch| epoch == lease_epoch);
        ensure!(has_lease, LeasesFence, "{request_id:?} with {preconditions:?} is decided in epoch {lease_epoch}");
        Ok(())
    }

    /// Returns the decided version that a successful write described as `info`.
    pub fn find_saved_entry(&self, info: &VersionInfo) -> Result<(FileKey, Entry), Violation> {
        let file_key = self.files.keys().copied().find(|file_key| *file_key == info.file_id.0);
        let saved = file_key.and_then(|file_key| Some((file_key, self.get_entry(file_key, info.version)?.clone())));
        saved.ok_or_else(|| {
            Violation::new(Rule::OnlyDecidedRecordsAreUsed, format!("{info:?} is saved but not decided"))
        })
    }

    pub fn observe_roster(&mut self, roster: Arc<Roster>) {
        if self.requests.roster.as_ref().is_none_or(|known| known.version < roster.version) {
            self.requests.roster = Some(roster);
        }
    }

    /// Returns the closed volume of `entry`, if it is in one, and the first key version of its key.
    pub(super) fn identify_key(&self, file_key: FileKey, entry: &Entry) -> (Option<VolumeId>, KeyVersion) {
        let (directory, key_version) = (file_key.directory, entry.manifest.key_version);
        self.requests.roster.as_ref().map_or((None, key_version), |roster| {
            (roster.find_closed_volume(directory).map(|it| it.id), roster.get_first_key_version(directory, key_version))
        })
    }

    /// Returns whether the holder of the lease in `previous` lost write permission before `record`, which ends a lease.
    pub(super) fn is_lease_revoked(&self, previous: &Record, record: &Record) -> bool {
        self.requests.roster.as_ref().zip(previous.lease).is_some_and(|(roster, lease)| {
            let mut versions = previous.roster_version..=record.roster_version;
            let volume = record.get_file_key().and_then(|file_key| file_key.directory.get_volume_id());
            versions.any(|version| roster.get_access_at(lease.holder, volume, version) < Some(AccessLevel::Write))
        })
    }

    pub fn add_disk_loss(&mut self, peer: PeerId) {
        self.requests.disk_loss_times.insert(peer, self.world.get_time());
        self.replicas.forget_disk(peer);
        self.watermarks.forget_disk(peer);
    }

    pub(super) fn has_lost_disk(&self, peer: PeerId, since: Duration) -> bool {
        self.requests.disk_loss_times.get(&peer).is_some_and(|&time| time >= since)
    }

    /// Searches the synced bytes of every disk for `entry` or a later version, and for the record that has its grants.
    /// A disk that was lost since the request began counts as having had them.
    pub fn check_replication(
        &self,
        (writer, roster): (PeerId, &Roster),
        request_id: RequestId,
        file_key: FileKey,
        entry: &Entry,
    ) -> CheckResult {
        let later_entries = &self.get_entries(file_key)[entry.version as usize - 1..];
        let salts: Vec<Finder> = later_entries.iter().map(|entry| Finder::new(&entry.manifest.salt)).collect();
        // A roster record names the key version that it replaces.
        let mut roster_records = self.logs.get(&LogId::Roster).into_iter().flat_map(|log| log.iterate_records());
        let rotation = roster_records.rfind(|record| record.key_version < entry.manifest.key_version);
        let rotation = rotation.map(|record| Finder::new(record.signature.as_bytes()));
        let has_synced = |peer, patterns: &[Finder]| {
            patterns.is_empty()
                || self
                    .world
                    .has_durable_value(peer, |value| patterns.iter().any(|pattern| pattern.find(value).is_some()))
        };
        let start_time = self.requests.requests[&request_id].start_time;
        let has_lost_disk = |peer| self.has_lost_disk(peer, start_time);
        let is_replica = |peer: &&PeerId| {
            has_lost_disk(**peer) || has_synced(**peer, &salts) && has_synced(**peer, rotation.as_slice())
        };
        let holders: Vec<&PeerId> = self.peers.iter().filter(is_replica).take(REPLICA_COUNT + 1).collect();
        // After a retry through another peer of the member, either peer may be regarded as the writer.
        let count = holders.len() - usize::from(holders.contains(&&writer) && holders.contains(&&entry.author));
        ensure!(
            count >= REPLICA_COUNT,
            SavesAreReplicated,
            "{request_id:?} succeeds with {count} copies of {file_key:?}"
        );
        self.check_saved_content((writer, roster), has_lost_disk, file_key, entry)
    }

    pub fn add_cutover(&mut self, key_version: KeyVersion) {
        self.requests.cutover_key_version = self.requests.cutover_key_version.max(key_version);
    }

    /// Records that a removal or demotion of `peers` has returned `key_version`.
    pub fn add_revocation(&mut self, peers: &[PeerId], key_version: KeyVersion) {
        self.add_cutover(key_version);
        self.requests.min_key_version = self.requests.min_key_version.max(key_version);
        for &peer in peers {
            self.requests.revocations.entry(peer).or_insert(key_version);
        }
        self.count_event("returned removals and demotions");
    }

    pub fn add_clock_fault(&mut self) {
        self.requests.has_clock_fault = true;
    }

    /// Checks the key version of the roster lease that `peer` has now.
    pub fn check_roster_lease(&self, peer: PeerId, key_version: KeyVersion) -> CheckResult {
        let is_valid = key_version >= self.requests.min_key_version || self.requests.has_clock_fault;
        ensure!(is_valid, RosterLeasesEnd, "peer {peer} still has a roster lease for key {key_version}");
        Ok(())
    }

    /// Like [`Self::check_proposed_key`], for a proposal that relies on a roster lease.
    pub fn check_fast_key(&self, record: &Record) -> CheckResult {
        if self.requests.has_clock_fault { Ok(()) } else { self.check_proposed_key(record) }
    }

    pub(super) fn check_proposed_key(&self, record: &Record) -> CheckResult {
        for Entry { request_id, manifest, .. } in record.list_new_entries() {
            let min_key_version = self.requests.requests.get(request_id).map_or(0, |request| request.min_key_version);
            let key_version = manifest.key_version;
            ensure!(
                key_version >= min_key_version,
                NoProposalUnderOldKey,
                "{request_id:?} is sent under key {key_version}"
            );
        }
        Ok(())
    }

    /// Checks a classic vote for `record` by an acceptor that had `key_version` when the request arrived.
    pub fn check_voted_key(&self, record: &Record, key_version: KeyVersion) -> CheckResult {
        let Record { log, slot, .. } = *record;
        let cutovers = self
            .logs
            .iter()
            .filter(|(log, _)| matches!(log, LogId::Control(_)))
            .flat_map(|(_, log)| log.iterate_records());
        let lists_record = |cutover: &SignedRecord| matches!(&cutover.kind, RecordKind::Control(body) if Finder::new(&record.compute_hash().0).find(body).is_some());
        ensure!(
            record.key_version >= key_version
                || record.get_file_key().is_none()
                || cutovers.into_iter().any(lists_record),
            NoDecisionUnderOldKey,
            "an acceptor with key {key_version} votes for an unlisted older record in slot {slot} of {log:?}"
        );
        Ok(())
    }

    pub(super) fn check_decided_key(&self, record: &Record) -> CheckResult {
        let Record { log, slot, key_version, writer, .. } = *record;
        let is_current = key_version >= self.requests.cutover_key_version;
        ensure!(is_current, NoDecisionUnderOldKey, "slot {slot} of {log:?} is decided under key {key_version}");
        let is_revoked = self.requests.revocations.get(&writer).is_some_and(|revoked_at| key_version >= *revoked_at);
        // A server records the expiry of a lease, whatever the role of its member.
        let peer = self.requests.roster.as_ref().and_then(|roster| roster.get_peer(writer));
        let is_server = peer.is_some_and(|peer| {
            peer.kind == PeerKind::Server && peer.removed_at.is_none_or(|version| version > record.roster_version)
        });
        let is_same_epoch = self.get_record(log, slot - 1).is_some_and(|head| head.lease_epoch == record.lease_epoch);
        let is_expiry = record.kind == RecordKind::Release && is_server && is_same_epoch;
        ensure!(
            !is_revoked || record.kind == RecordKind::Noop || is_expiry,
            RevocationHolds,
            "peer {writer} writes slot {slot} of {log:?}"
        );
        Ok(())
    }
}
