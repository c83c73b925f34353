//! Checks a record against the drive's promises, using only what clients sent and received.
//!
//! `index` groups the calls by file, `attribution` finds the write behind each version and its expected content, and
//! each other module checks one promise.

mod access;
mod attribution;
mod conflict_copies;
mod coverage;
mod directories;
mod disks;
mod durability;
mod events;
mod freshness;
mod homes;
mod index;
mod integrity;
mod leases;
mod linear_history;
mod pins;
mod progress;
mod removal;
mod retention;
mod swap_versions;
mod swaps;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fmt;

pub(crate) use durability::REPLICA_COUNT;
pub use events::EventCounts;
use index::Index;
pub(crate) use progress::VISIBILITY_BOUND;
pub(crate) use retention::list_expired_versions;
use serde::Serialize;

use crate::record::{Call, Entry, Mechanism};
use crate::statistics::Percentiles;

/// One bug tends to cause many violations of a rule; the first few identify it.
const MAX_PRINTED_PER_RULE: usize = 4;

/// A checked property. docs/testing/testbed.md maps each to its promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Rule {
    /// P1: a success names replicas besides the writer on 3 hosts, at 2 sites if the drive has 2.
    Replication,
    /// P1: the final audit lists and reads every version that any client saw.
    Durability,
    /// P1: whenever a status is clean, the disks of 3 hosts retain every object of every retained version.
    CleanStatus,
    /// P1: they also retain it at 2 sites. In a home that holds for newest versions, after `repair_delay`.
    SecondSite,
    /// P1: a history lacks a version only once the lifetime of its record has passed.
    Collection,
    /// P1: a superseded version stays readable for the retention period, and is then collected.
    Retention,
    /// P1: a saved file is at exactly one path, whichever directories were moved or removed.
    Reachability,
    /// P3: once a pin is complete, its files can be read on that peer whatever happens to the others.
    OfflineReads,
    /// P2: a write, a lease or a `latest` read acts on a file that had the call's path during the call.
    PathResolution,
    /// P2: each version comes from exactly one write that was not refused, and each write makes at most one.
    ExactlyOnce,
    /// P2: a version follows the base that its write named, and every version seen before that write began.
    Succession,
    /// P2: all replies agree on a version's etag, size, lease epoch and key version, and no two share an etag.
    Agreement,
    /// P2: a write is refused as a conflict only if there was one.
    JustifiedRefusal,
    /// P2: a conflict copy has the version that a WebDAV save replaced, on a peer that had also read an older one.
    ConflictCopy,
    /// P2: lease epochs rise, and no write under a superseded lease follows the takeover.
    Fencing,
    /// P2: nobody else writes or acquires while a lease is live.
    LeaseExclusion,
    /// P2: a move or file set changes all of its files or none.
    Atomicity,
    /// P3: a read returns exactly the bytes of the version that it names.
    Integrity,
    /// P3: every reply has a documented format, status and code.
    ReplyFormat,
    /// P4: a peer never answers with a version older than one that it has shown or acknowledged.
    MonotonicReads,
    /// P4: `latest`, `min_version` and `version` reads return what they ask for.
    RequestedVersion,
    /// P4: connected peers see a saved version within 5 s at p99.
    Visibility,
    /// P4: after healing, every peer lists the newest versions.
    Convergence,
    /// P4: the versions of one file rise within an event stream.
    EventOrder,
    /// P4: an event stream leaves out only versions whose content was unavailable.
    EventCompleteness,
    /// P5: after a removal, versions use the new key, and the removed member neither reads nor writes them.
    Revocation,
    /// P5: a peer saves and leases only with write access, and shows only versions from a time with read access.
    AccessControl,
    /// A grant takes effect on each peer, which is then not denied until it loses that access.
    GrantedAccess,
    /// While a home's site is cut off, each peer there works in it, and each other peer works outside it.
    HomeAvailability,
    /// The record shows each mechanism that the run is meant to test.
    Coverage,
    /// Enough calls succeed for the other rules to mean something, and every file is writable after healing.
    Progress,
}

/// What a record must contain to pass.
#[derive(Clone, Copy, Debug)]
pub struct Requirements {
    /// Whether the record must end with a final audit.
    pub needs_audit: bool,
}

/// The violations found, each with the calls that prove it.
#[derive(Debug, Default, Serialize)]
pub struct Violations(pub BTreeMap<Rule, Vec<String>>);

impl Violations {
    fn add<'a>(&mut self, rule: Rule, message: String, evidence: impl IntoIterator<Item = &'a Call>) {
        let text = evidence.into_iter().fold(message, |text, call| format!("{text}\n      {call}"));
        self.0.entry(rule).or_default().push(text);
    }
}

/// The result of checking a record.
#[derive(Debug, Serialize)]
pub struct CheckReport {
    /// By kind of request, the number of replies with each code, the audit excluded.
    pub reply_counts: BTreeMap<&'static str, BTreeMap<String, usize>>,
    /// The number of faults of each kind.
    pub fault_counts: BTreeMap<String, usize>,
    /// The number of clean statuses that were compared with the servers' disks.
    pub disk_check_count: usize,
    /// For each mechanism that the run is meant to test, how often the record shows it.
    pub evidence_counts: BTreeMap<Mechanism, usize>,
    /// The number of files.
    pub file_count: usize,
    /// The number of versions of all files.
    pub version_count: usize,
    /// Milliseconds from a success until another connected peer showed that version.
    pub visibility_ms: Percentiles,
    /// The event streams.
    pub event_counts: EventCounts,
    /// Empty if the record passes.
    pub violations: Violations,
}

impl CheckReport {
    /// Returns whether no rule was violated.
    pub fn is_clean(&self) -> bool {
        self.violations.0.is_empty()
    }
}

/// Checks `entries` against every rule.
pub fn check_record(entries: &[Entry], requirements: Requirements) -> CheckReport {
    let mut violations = Violations::default();
    let entries_without_refusals = access::AccessTimeline::from_entries(entries).map(|timeline| {
        let writes = index::group_writes(entries);
        let mut index = Index::new(entries, &writes);
        attribution::attribute_versions(&mut index, &mut Violations::default());
        access::check_access(&index, &timeline, &mut violations);
        timeline.remove_refusals(entries)
    });
    let reply_counts = progress::count_replies(&Index::new(entries, &BTreeMap::new()));
    let entries = entries_without_refusals.as_deref().unwrap_or(entries);
    let writes = index::group_writes(entries);
    let mut index = Index::new(entries, &writes);
    integrity::check_reply_formats(&index, &mut violations);
    if entries.iter().any(|entry| matches!(entry, Entry::DirectoryWorkload)) {
        directories::check_directories(&index, &mut violations);
        progress::check_each_kind_succeeds(&index, &mut violations);
    } else if entries.iter().any(|entry| matches!(entry, Entry::SwapWorkload)) {
        swaps::check_swaps(&index, &mut violations);
        pins::check_offline_reads(&index, |reply| !reply.is_answer(), &mut violations);
        progress::check_each_kind_succeeds(&index, &mut violations);
    } else {
        attribution::attribute_versions(&mut index, &mut violations);
        durability::check_durability(&index, requirements, &mut violations);
        disks::check_disks(&index, &mut violations);
        retention::check_retention(&index, &mut violations);
        retention::check_collection(&index, &mut violations);
        homes::check_home_outages(&index, &mut violations);
        coverage::check_coverage(&index, &mut violations);
        linear_history::check_linear_history(&index, &mut violations);
        conflict_copies::check_conflict_copies(&index, &mut violations);
        leases::check_leases(&index, &mut violations);
        integrity::check_integrity(&index, &mut violations);
        pins::check_pins(&index, &mut violations);
        freshness::check_freshness(&index, &mut violations);
        removal::check_removals(&index, &mut violations);
        progress::check_progress(&index, &mut violations);
    }
    let visibility_ms = progress::check_visibility(&index, &mut violations);
    let event_counts = events::check_events(&index, &mut violations);

    let mut fault_counts = BTreeMap::new();
    for fault in &index.faults {
        *fault_counts.entry(fault.kind.clone()).or_default() += 1;
    }
    CheckReport {
        reply_counts,
        evidence_counts: index
            .required_mechanisms
            .iter()
            .map(|&it| (it, coverage::count_evidence(&index, it)))
            .collect(),
        fault_counts,
        disk_check_count: index.disk_checks.len(),
        file_count: index.files.len(),
        version_count: index.files.values().map(|file| file.versions.len()).sum(),
        visibility_ms,
        event_counts,
        violations,
    }
}

impl fmt::Display for CheckReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (rule, messages) in &self.violations.0 {
            writeln!(formatter, "VIOLATION {rule:?}, {} in all:", messages.len())?;
            for message in messages.iter().take(MAX_PRINTED_PER_RULE) {
                writeln!(formatter, "  - {message}")?;
            }
        }
        for (kind, counts) in &self.reply_counts {
            writeln!(formatter, "{kind} replies: {counts:?}")?;
        }
        if let EventCounts { streams: streams @ 1.., open_streams, justified_omissions } = self.event_counts {
            writeln!(
                formatter,
                "event streams: {streams}, {open_streams} open; {justified_omissions} justified omissions"
            )?;
        }
        writeln!(formatter, "faults: {:?}; disk checks: {}", self.fault_counts, self.disk_check_count)?;
        if !self.evidence_counts.is_empty() {
            writeln!(formatter, "evidence: {:?}", self.evidence_counts)?;
        }
        writeln!(formatter, "visibility on connected peers, ms: {}", self.visibility_ms)?;
        let violation_count: usize = self.violations.0.values().map(Vec::len).sum();
        write!(
            formatter,
            "checked {} versions of {} files: {violation_count} violations",
            self.version_count, self.file_count
        )
    }
}
