//! A volume's access list and its read-only flag: who can write and read, and from when.

use std::collections::BTreeMap;

use super::index::{FileLog, Index};
use super::{Rule, Violations};
use crate::record::{AccessLevel, Call, Entry, ReadMode, Reply, Request, Timestamp};

/// The level of each peer as a function of time.
pub(super) struct AccessTimeline<'a> {
    initial_levels: &'a BTreeMap<String, AccessLevel>,
    /// By peer, the attempts to change its level, which follow each other, with that level.
    changes: BTreeMap<&'a str, Vec<(&'a Call, AccessLevel)>>,
}

impl<'a> AccessTimeline<'a> {
    /// Returns `None` unless `entries` are the record of an access workload.
    pub fn from_entries(entries: &'a [Entry]) -> Option<Self> {
        let (mut initial_levels, mut changes) = (None, BTreeMap::<_, Vec<_>>::new());
        for entry in entries {
            match entry {
                Entry::AccessWorkload(levels) => initial_levels = Some(levels),
                Entry::Call(call @ Call { request: Request::SetAccess { peers, level, .. }, .. }) => {
                    peers.iter().for_each(|peer| changes.entry(peer.as_str()).or_default().push((call, *level)));
                }
                _ => {}
            }
        }
        Some(Self { initial_levels: initial_levels?, changes })
    }

    /// Returns the levels that `peer` can have had at some time from `start` to `end`.
    fn list_levels(&self, peer: &str, start: Timestamp, end: Timestamp) -> Vec<AccessLevel> {
        let mut levels = vec![self.initial_levels.get(peer).copied().unwrap_or(AccessLevel::None)];
        for &(call, level) in self.changes.get(peer).into_iter().flatten().filter(|(call, _)| call.start <= end) {
            if call.reply.is_success() && call.end < start {
                levels.clear();
            }
            levels.push(level);
        }
        levels
    }

    fn may_have(&self, peer: &str, level: AccessLevel, start: Timestamp, end: Timestamp) -> bool {
        self.list_levels(peer, start, end).iter().any(|&possible| possible >= level)
    }

    fn may_lack(&self, peer: &str, level: AccessLevel, start: Timestamp, end: Timestamp) -> bool {
        self.list_levels(peer, start, end).iter().any(|&possible| possible < level)
    }

    /// Returns the last change of `peer` that had returned at `time`.
    fn find_change_before(&self, peer: &str, time: Timestamp) -> Option<&'a Call> {
        let mut calls = self.changes.get(peer)?.iter().map(|(call, _)| *call);
        calls.rfind(|call| call.reply.is_success() && call.end < time)
    }

    /// Returns `entries` without the refusals that [`check_access`] judges, and that the other rules would take for
    /// missing files or for a lack of progress.
    pub fn remove_refusals(&self, entries: &[Entry]) -> Vec<Entry> {
        let mut is_audit = false;
        let is_kept = |entry: &&Entry| {
            is_audit |= matches!(entry, Entry::AuditStart(_));
            let Entry::Call(call) = entry else { return true };
            let Some(level) = get_required_level(call).filter(|_| !is_audit) else { return true };
            let may_be_applied = matches!(call.request, Request::Write(_)) && call.reply.is_indeterminate();
            let may_be_refused = is_denial(call) || self.may_lack(&call.peer, level, call.start, call.end);
            call.reply.is_success() || may_be_applied || !may_be_refused
        };
        entries.iter().filter(is_kept).cloned().collect()
    }
}

fn get_required_level(call: &Call) -> Option<AccessLevel> {
    match call.request {
        Request::Write(_) | Request::AcquireLease { .. } => Some(AccessLevel::Write),
        Request::Read { .. } | Request::List { .. } | Request::History { .. } => Some(AccessLevel::Read),
        _ => None,
    }
}

fn is_denial(call: &Call) -> bool {
    matches!(call.reply, Reply::Problem { status: 403 | 404, .. })
}

pub(super) fn check_access(index: &Index<'_>, timeline: &AccessTimeline<'_>, violations: &mut Violations) {
    // By peer: a level that it has used, from when it must have had that level, and the call.
    let mut uses = BTreeMap::<_, Vec<_>>::new();
    for (path, file) in &index.files {
        for (&number, version) in &file.versions {
            let Some(first_seen) = version.observations.iter().map(|seen| seen.call).min_by_key(|call| call.end) else {
                continue;
            };
            let earliest_decision = get_earliest_decision(file, number);
            let attempts = version.candidates.iter().flat_map(|(log, _)| log.iter_unrefused_attempts());
            let may_write = |attempt: &Call| {
                let start = earliest_decision.max(attempt.start);
                timeline.may_have(&attempt.peer, AccessLevel::Write, start, first_seen.end)
            };
            if let Some(attempt) = attempts.clone().next().filter(|_| !attempts.clone().any(may_write)) {
                let message = format!("{path}: {} saved version {number} without write access", attempt.peer);
                let change = timeline.find_change_before(&attempt.peer, earliest_decision.max(attempt.start));
                violations.add(Rule::AccessControl, message, change.into_iter().chain([attempt, first_seen]));
            }
            for call in version.observations.iter().map(|seen| seen.call) {
                if !timeline.may_have(&call.peer, AccessLevel::Read, earliest_decision, call.end) {
                    let message = format!("{path}: {} showed version {number} without read access", call.peer);
                    let change = timeline.find_change_before(&call.peer, earliest_decision);
                    violations.add(Rule::AccessControl, message, change.into_iter().chain([call]));
                }
                let is_writer =
                    attempts.clone().all(|attempt| attempt.peer == call.peer) && version.get_write().is_some();
                let level = if is_writer { AccessLevel::Write } else { AccessLevel::Read };
                uses.entry(&call.peer).or_default().push((level, earliest_decision, call));
            }
        }
    }
    for &call in &index.calls {
        let (peer, Some(level)) = (&call.peer, get_required_level(call)) else { continue };
        if matches!(call.reply, Reply::Lease(_)) && !timeline.may_have(peer, level, call.start, call.end) {
            let change = timeline.find_change_before(peer, call.start);
            let message = format!("{peer} got a lease without write access");
            violations.add(Rule::AccessControl, message, change.into_iter().chain([call]));
        }
        let may_be_expired =
            index.retention.is_some() && matches!(call.request, Request::Read { mode: ReadMode::Version(_), .. });
        // A peer learns of a grant after the admin's call has returned, so only its own use shows that it knows.
        let is_known_grant = |&&(used_level, since, use_call): &&(AccessLevel, Timestamp, &Call)| {
            used_level >= level
                && use_call.end < call.start
                && !timeline.may_lack(peer, level, since, call.end)
                && !index.faults.iter().any(|fault| fault.resets_peer(peer, use_call.start, call.end))
        };
        if is_denial(call)
            && !may_be_expired
            && let Some(&(_, _, use_call)) = uses.get(peer).into_iter().flatten().find(is_known_grant)
        {
            let message = format!("{peer} was denied, although it has had {level:?} access since an earlier call");
            violations.add(Rule::GrantedAccess, message, [use_call, call]);
        }
    }
    check_grants(index, timeline, violations);
}

/// Returns a time before which version `number` was not decided: its write had not begun, or a `latest` read that began
/// then returned an earlier version.
fn get_earliest_decision(file: &FileLog<'_>, number: u64) -> Timestamp {
    let write_start = file.versions[&number].candidates.iter().map(|(log, _)| log.get_start()).min();
    let earlier_observations = file.versions.range(..number).flat_map(|(_, version)| &version.observations);
    let calls = earlier_observations.map(|seen| seen.call);
    let latest_reads = calls.filter(|call| matches!(call.request, Request::Read { mode: ReadMode::Latest, .. }));
    latest_reads.map(|call| call.start).chain(write_start).max().unwrap_or(Timestamp(0))
}

/// Checks that each peer that tries to use a level gets a success before the next change of its level.
fn check_grants(index: &Index<'_>, timeline: &AccessTimeline<'_>, violations: &mut Violations) {
    for (&peer, changes) in &timeline.changes {
        for (position, &(change, level)) in changes.iter().enumerate().filter(|(_, (call, _))| call.reply.is_success())
        {
            let end = changes.get(position + 1).map_or(Timestamp(u64::MAX), |(next, _)| next.start);
            let calls = index.calls.iter().copied().filter(|call| call.peer == peer && call.start > change.end);
            let mut calls = calls.filter(|call| call.end < end && get_required_level(call) == Some(level));
            let is_removed =
                index.faults.iter().any(|fault| fault.kind == "Removal" && fault.resets_peer(peer, change.end, end));
            if let Some(last_call) = calls.clone().next_back()
                && !calls.any(|call| call.reply.is_success())
                && !is_removed
            {
                violations.add(
                    Rule::GrantedAccess,
                    format!("{peer} never got its {level:?} access"),
                    [change, last_call],
                );
            }
        }
    }
}
