//! A record, grouped by write and by file.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use crate::client::Version;
use crate::content::{Content, WriteId};
use crate::inspection::remove_epoch;
use crate::record::{
    Call, ConflictCopy, DiskCheck, Entry, EventStream, Fault, HomeOutage, Location, Mechanism, ReadPart, Reply,
    Request, Timestamp, Write, WritePart,
};

/// A write with all of its attempts.
pub(super) struct WriteLog<'a> {
    pub write: &'a Write,
    /// In the order sent; never empty.
    pub attempts: Vec<&'a Call>,
}

impl<'a> WriteLog<'a> {
    pub fn get_start(&self) -> Timestamp {
        self.attempts[0].start
    }

    pub fn find_success(&self) -> Option<&'a Call> {
        self.attempts.iter().copied().find(|call| call.reply.is_success())
    }

    /// Returns the attempts that can have applied the write.
    pub fn iter_unrefused_attempts(&self) -> impl Iterator<Item = &'a Call> + Clone {
        self.attempts.iter().copied().filter(|call| call.reply.is_success() || call.reply.is_indeterminate())
    }

    /// Returns whether the client never learned if the write was applied.
    pub fn is_indeterminate(&self) -> bool {
        self.attempts.iter().any(|call| call.reply.is_indeterminate())
            && !self.attempts.iter().any(|call| matches!(call.reply.get_code(), "ok" | "stale_version"))
    }
}

/// What one reply said about one version. `None` means that the reply has no such field.
#[derive(Clone, Copy)]
pub(super) struct Observation<'a> {
    pub call: &'a Call,
    pub version: u64,
    pub etag: Option<&'a str>,
    pub size: Option<u64>,
    pub is_deleted: Option<bool>,
    pub lease_epoch: Option<u64>,
    pub key_version: Option<u64>,
    pub member: Option<&'a str>,
    pub file_id: Option<&'a str>,
    pub replicas: Option<&'a [String]>,
}

impl<'a> Observation<'a> {
    pub fn new(call: &'a Call, version: u64) -> Self {
        Self {
            call,
            version,
            etag: None,
            size: None,
            is_deleted: None,
            lease_epoch: None,
            key_version: None,
            member: None,
            file_id: None,
            replicas: None,
        }
    }

    fn from_version(call: &'a Call, version: &'a Version) -> Self {
        Self {
            call,
            version: version.version,
            etag: Some(&version.etag),
            size: Some(version.size),
            is_deleted: Some(version.deleted),
            lease_epoch: Some(version.lease_epoch),
            key_version: Some(version.key_version),
            member: Some(&version.member),
            file_id: Some(&version.file_id),
            replicas: Some(&version.replicas[..]).filter(|replicas| !replicas.is_empty()),
        }
    }

    /// Returns whether the reply's bytes, size and deletion flag are those of `state`.
    pub fn matches_state(&self, state: &FileState) -> bool {
        let FileState::Present(expected) = state else {
            return self.is_deleted != Some(false);
        };
        let has_expected_bytes = match (&self.call.request, &self.call.reply) {
            (Request::Read { part: ReadPart::Whole, .. }, Reply::File { content, .. }) => content == expected,
            (Request::Read { part: ReadPart::Cells(range), .. }, Reply::File { content, .. }) => {
                *content == expected.slice_cells(range.clone())
            }
            _ => true,
        };
        has_expected_bytes
            && self.is_deleted != Some(true)
            && self.size.is_none_or(|size| size == expected.count_bytes())
    }
}

/// A file at one version.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum FileState {
    Absent,
    Present(Content),
}

/// Everything known about one version of a file.
#[derive(Default)]
pub(super) struct VersionLog<'a> {
    pub observations: Vec<Observation<'a>>,
    /// The writes that can have made it: one, unless several indeterminate writes fit.
    pub candidates: Vec<(&'a WriteLog<'a>, &'a WritePart)>,
    /// `None` if the record does not determine it.
    pub state: Option<FileState>,
}

impl<'a> VersionLog<'a> {
    /// Returns the write that made this version, if only one can have.
    pub fn get_write(&self) -> Option<(&'a WriteLog<'a>, &'a WritePart)> {
        if let [candidate] = self.candidates[..] { Some(candidate) } else { None }
    }

    /// Returns whether this version's write can have begun before `time`.
    pub fn may_exist_at(&self, time: Timestamp) -> bool {
        self.candidates.is_empty() || self.candidates.iter().any(|(write, _)| write.get_start() <= time)
    }

    /// Returns the first observed value of a field, with the call that observed it.
    pub fn find_field<T>(&self, get_field: impl Fn(&Observation<'a>) -> Option<T>) -> Option<(T, &'a Call)> {
        self.observations.iter().find_map(|observation| Some((get_field(observation)?, observation.call)))
    }
}

/// Everything known about one path.
#[derive(Default)]
pub(super) struct FileLog<'a> {
    /// Reads, history requests, and lease and lock calls that name the path.
    pub calls: Vec<&'a Call>,
    pub writes: Vec<(&'a WriteLog<'a>, &'a WritePart)>,
    pub versions: BTreeMap<u64, VersionLog<'a>>,
}

impl<'a> FileLog<'a> {
    pub fn iter_observations(&self) -> impl Iterator<Item = &Observation<'a>> {
        self.versions.values().flat_map(|version| &version.observations)
    }

    /// Returns whether the write that superseded `version` can have begun `duration` before `time`.
    fn may_be_superseded_for(&self, version: u64, duration: Duration, time: Timestamp) -> bool {
        let mut writes = self.versions.get(&(version + 1)).into_iter().flat_map(|successor| &successor.candidates);
        writes.any(|(write, _)| write.get_start() + duration <= time)
    }
}

/// The input of every rule.
pub(super) struct Index<'a> {
    pub calls: Vec<&'a Call>,
    pub faults: Vec<&'a Fault>,
    pub event_streams: Vec<&'a EventStream>,
    pub conflict_copies: Vec<&'a ConflictCopy>,
    pub disk_checks: Vec<&'a DiskCheck>,
    /// `None` if the record does not say where the servers run.
    pub servers: Option<&'a BTreeMap<String, Location>>,
    pub writes: &'a BTreeMap<WriteId, WriteLog<'a>>,
    /// By etag, the name of the peer that wrote the version, if the servers' disks show it.
    pub writers: HashMap<&'a str, &'a String>,
    pub files: BTreeMap<String, FileLog<'a>>,
    pub audit_start: Option<Timestamp>,
    /// `None` if no version expires during the run.
    pub retention: Option<Duration>,
    /// `None` if no record is collected during the run.
    pub record_lifetime: Option<Duration>,
    /// `None` if the drive has no homes.
    pub repair_delay: Option<Duration>,
    pub home_outages: Vec<&'a HomeOutage>,
    pub required_mechanisms: Vec<Mechanism>,
    pub undone_saves: Vec<(&'a String, &'a serde_json::Value)>,
}

/// Groups the write calls of `entries` by write ID.
pub(super) fn group_writes(entries: &[Entry]) -> BTreeMap<WriteId, WriteLog<'_>> {
    let mut writes = BTreeMap::new();
    for entry in entries {
        if let Entry::Call(call @ Call { request: Request::Write(write), .. }) = entry {
            writes.entry(write.id).or_insert(WriteLog { write, attempts: Vec::new() }).attempts.push(call);
        }
    }
    writes.values_mut().for_each(|log| log.attempts.sort_by_cached_key(|call| call.start));
    writes
}

impl<'a> Index<'a> {
    pub fn new(entries: &'a [Entry], writes: &'a BTreeMap<WriteId, WriteLog<'a>>) -> Self {
        let mut index = Self {
            calls: Vec::new(),
            faults: Vec::new(),
            event_streams: Vec::new(),
            conflict_copies: Vec::new(),
            disk_checks: Vec::new(),
            servers: None,
            writes,
            writers: HashMap::new(),
            files: BTreeMap::new(),
            audit_start: None,
            retention: None,
            record_lifetime: None,
            repair_delay: None,
            home_outages: Vec::new(),
            required_mechanisms: Vec::new(),
            undone_saves: Vec::new(),
        };
        for entry in entries {
            match entry {
                Entry::Call(call) => index.add_call(call),
                Entry::Fault(fault) => index.faults.push(fault),
                Entry::EventStream(stream) => index.event_streams.push(stream),
                Entry::AuditStart(time) => index.audit_start = Some(*time),
                Entry::Retention(retention) => index.retention = Some(*retention),
                Entry::ConflictCopy(copy) => index.conflict_copies.push(copy),
                Entry::DiskCheck(check) => index.disk_checks.push(check),
                Entry::Servers(servers) => index.servers = Some(servers),
                Entry::RecordLifetime(lifetime) => index.record_lifetime = Some(*lifetime),
                Entry::RepairDelay(delay) => index.repair_delay = Some(*delay),
                Entry::HomeOutage(outage) => index.home_outages.push(outage),
                Entry::RequiredMechanism(mechanism) => index.required_mechanisms.push(*mechanism),
                Entry::UndoneSaves(saves) => index.undone_saves.extend(saves),
                Entry::DirectoryWorkload | Entry::SwapWorkload | Entry::AccessWorkload(_) => {}
            }
        }
        for log in writes.values() {
            for part in &log.write.parts {
                index.get_file_mut(&part.path).writes.push((log, part));
            }
        }
        index.identify_writers();
        index
    }

    /// Fills `writers`. The API does not tell which of several senders of a write saved it, but its stored record has
    /// that peer's ID. The writes with only one sender give the name of each ID.
    fn identify_writers(&mut self) {
        let peer_ids: HashMap<_, _> = self.disk_checks.iter().flat_map(|check| &check.writers).collect();
        let mut names = HashMap::new();
        for log in self.writes.values() {
            if let Some(Call { peer, reply: Reply::Versions(versions), .. }) = log.find_success()
                && log.attempts.iter().all(|attempt| attempt.peer == *peer)
            {
                names.extend(
                    versions.iter().filter_map(|version| Some((*peer_ids.get(&remove_epoch(&version.etag))?, peer))),
                );
            }
        }
        self.writers = peer_ids.iter().filter_map(|(etag, id)| Some((etag.as_str(), *names.get(id)?))).collect();
    }

    pub fn is_audit(&self, call: &Call) -> bool {
        self.audit_start.is_some_and(|audit_start| call.start >= audit_start)
    }

    /// Returns whether the write that superseded `version` can have begun a retention period before `time`.
    pub fn may_be_expired(&self, file: &FileLog<'_>, version: u64, time: Timestamp) -> bool {
        self.retention.is_some_and(|retention| file.may_be_superseded_for(version, retention, time))
    }

    /// Like [`Self::may_be_expired`], for the lifetime of the version's record.
    pub fn may_be_collected(&self, file: &FileLog<'_>, version: u64, time: Timestamp) -> bool {
        self.record_lifetime.is_some_and(|lifetime| file.may_be_superseded_for(version, lifetime, time))
    }

    fn get_file_mut(&mut self, path: &str) -> &mut FileLog<'a> {
        self.files.entry(path.to_owned()).or_default()
    }

    fn add_observation(&mut self, path: &str, observation: Observation<'a>) {
        self.get_file_mut(path).versions.entry(observation.version).or_default().observations.push(observation);
    }

    fn add_call(&mut self, call: &'a Call) {
        self.calls.push(call);
        if let Request::Read { path, .. }
        | Request::History { path, .. }
        | Request::Lock { path, .. }
        | Request::Unlock { path, .. }
        | Request::AcquireLease { path, .. }
        | Request::RenewLease { path, .. }
        | Request::ReleaseLease { path, .. } = &call.request
        {
            self.get_file_mut(path).calls.push(call);
        }
        let observe_present =
            |version, etag| Observation { etag, is_deleted: Some(false), ..Observation::new(call, version) };
        match (&call.request, &call.reply) {
            (_, Reply::Versions(versions)) => {
                for version in versions {
                    self.add_observation(&version.path, Observation::from_version(call, version));
                }
            }
            (Request::Write(Write { parts, .. }), Reply::Done) => {
                for (path, base) in parts.iter().filter_map(|part| Some((&part.path, part.base.as_ref()?))) {
                    self.add_observation(path, observe_present(base.version + 1, None));
                }
            }
            (Request::Read { path, .. }, Reply::File { version, etag, key_version, .. }) => {
                let key_version = Some(*key_version);
                self.add_observation(
                    path,
                    Observation { key_version, ..observe_present(*version, Some(etag.as_str())) },
                );
            }
            (Request::Read { path, .. }, Reply::Problem { status: 404, version: Some(version), .. }) => {
                self.add_observation(path, Observation { is_deleted: Some(true), ..Observation::new(call, *version) });
            }
            (Request::List { directory }, Reply::Listing(entries)) => {
                for entry in entries.iter().filter(|entry| entry.kind == "file") {
                    let Some(version) = entry.version else { continue };
                    let observation =
                        Observation { size: entry.size, ..observe_present(version, entry.etag.as_deref()) };
                    self.add_observation(&format!("{directory}/{}", entry.name), observation);
                }
            }
            _ => {}
        }
    }
}
