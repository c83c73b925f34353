//! Liveness: enough calls succeed, and saved versions become visible in time.

use std::collections::BTreeMap;
use std::time::Duration;

use super::index::Index;
use super::{Rule, Violations};
use crate::record::{Call, Change, ReadMode, ReadPart, Request};
use crate::statistics::Percentiles;

/// The share of writes that must be saved, and of reads that must be answered. It allows for deliberate conflicts,
/// calls to stopped peers and restarts of the whole fleet.
const MIN_SUCCESS_RATIO: f64 = 0.5;
/// P4's bound on the 99th percentile. A peer also gets this long after a fault before it counts as connected.
pub(crate) const VISIBILITY_BOUND: Duration = Duration::from_secs(5);
/// A request sent later than this after the success says little about when the version became visible.
const MAX_PROBE_DELAY: Duration = Duration::from_millis(500);
/// A smaller sample has no 99th percentile.
const MIN_VISIBILITY_SAMPLES: usize = 100;
/// Larger writes are counted apart.
const MAX_SMALL_WRITE_BYTES: u64 = 2 << 20;
/// With fewer calls of one kind, faults and conflicts alone can make all of them fail.
const MIN_CALLS_FOR_A_SUCCESS: usize = 50;

pub(super) fn count_replies(index: &Index<'_>) -> BTreeMap<&'static str, BTreeMap<String, usize>> {
    let mut counts: BTreeMap<_, BTreeMap<_, _>> = BTreeMap::new();
    for call in index.calls.iter().filter(|call| !index.is_audit(call)) {
        let kind = match &call.request {
            Request::Write(write) if write.parts.len() > 1 => "multi-file write",
            Request::Write(write) => match &write.parts[0].change {
                Change::Restore(..) => "restore",
                Change::WebDavSave(..) => "WebDAV save",
                Change::Put(content) | Change::Append(content) | Change::Patch(_, content)
                    if content.count_bytes() > MAX_SMALL_WRITE_BYTES =>
                {
                    "large write"
                }
                _ => "write",
            },
            Request::Read { mode: ReadMode::Pinned, .. } => "pinned read",
            Request::Read { mode: ReadMode::WebDav(_), .. } => "WebDAV read",
            Request::Read { .. } => "read",
            Request::List { .. } => "listing",
            Request::History { .. } => "history",
            Request::AcquireLease { .. } | Request::RenewLease { .. } | Request::ReleaseLease { .. } => "lease",
            Request::Remove { .. } => "removal",
            Request::SetAccess { .. } => "access change",
            Request::ReceiveEvent => "event",
            Request::RemoveDirectory { .. } => "directory removal",
            Request::AddPin { .. } => "pin",
            Request::Lock { .. } | Request::Unlock { .. } => "WebDAV lock",
        };
        *counts.entry(kind).or_default().entry(call.reply.get_code().to_owned()).or_default() += 1;
    }
    counts
}

pub(super) fn check_progress(index: &Index<'_>, violations: &mut Violations) {
    let writes = index.writes.values().filter(|log| !index.is_audit(log.attempts[0]));
    let reads = index.calls.iter().filter(|call| matches!(call.request, Request::Read { .. }) && !index.is_audit(call));
    let outcomes: [(_, Vec<_>); 2] = [
        ("writes", writes.map(|log| log.find_success().is_some()).collect()),
        ("reads", reads.map(|call| call.reply.is_answer()).collect()),
    ];
    for (kind, outcomes) in outcomes {
        let success_count = outcomes.iter().filter(|is_success| **is_success).count();
        if success_count == 0 || (success_count as f64) < MIN_SUCCESS_RATIO * outcomes.len() as f64 {
            violations.add(Rule::Progress, format!("only {success_count} of {} {kind} succeeded", outcomes.len()), []);
        }
    }
    check_each_kind_succeeds(index, violations);
    check_each_peer_succeeds(index, violations);
    for (path, file) in &index.files {
        if let Some((log, _)) = file.writes.last()
            && index.is_audit(log.attempts[0])
            && log.find_success().is_none()
        {
            violations.add(Rule::Progress, format!("{path}: not writable after healing"), log.attempts.last().copied());
        }
    }
}

pub(super) fn check_each_kind_succeeds(index: &Index<'_>, violations: &mut Violations) {
    for (kind, counts) in count_replies(index) {
        if counts.values().sum::<usize>() >= MIN_CALLS_FOR_A_SUCCESS && !counts.contains_key("ok") {
            violations.add(Rule::Progress, format!("no {kind} succeeded: {counts:?}"), []);
        }
    }
}

/// The other peers' successes must not hide a peer that can never save, or never read.
fn check_each_peer_succeeds(index: &Index<'_>, violations: &mut Violations) {
    let mut calls_by_peer: BTreeMap<_, Vec<&Call>> = BTreeMap::new();
    for &call in &index.calls {
        match call.request {
            Request::Write(_) => calls_by_peer.entry((&call.peer, "write")).or_default().push(call),
            Request::Read { .. } => calls_by_peer.entry((&call.peer, "read")).or_default().push(call),
            _ => {}
        }
    }
    for ((peer, kind), calls) in calls_by_peer {
        let faults = Vec::from_iter(index.faults.iter().filter(|fault| fault.peers.contains(peer)));
        let is_undisturbed = |call: &&&Call| {
            faults.iter().all(|fault| call.end < fault.start || (fault.kind != "Removal" && fault.end < call.start))
        };
        if !calls.iter().any(|call| call.reply.get_code() == "ok")
            && calls.iter().filter(is_undisturbed).count() >= MIN_CALLS_FOR_A_SUCCESS
        {
            violations.add(Rule::Progress, format!("no {kind} on {peer} succeeded"), calls.last().copied());
        }
    }
}

/// Measures the `HEAD` requests with `min_version` that the load sends right after a success.
pub(super) fn check_visibility(index: &Index<'_>, violations: &mut Violations) -> Percentiles {
    let probes = index.calls.iter().filter_map(|&call| Some((measure_probe_ms(index, call)?, call)));
    let probes: Vec<_> = probes.collect();
    let percentiles: Percentiles = probes.iter().map(|(delay_ms, _)| *delay_ms).collect();
    let bound_ms = VISIBILITY_BOUND.as_secs_f64() * 1e3;
    if percentiles.count >= MIN_VISIBILITY_SAMPLES && percentiles.p99 > bound_ms {
        let late: Vec<_> = probes.iter().filter(|(delay_ms, _)| *delay_ms > bound_ms).map(|(_, call)| *call).collect();
        let message =
            format!("{} of {} versions took over {VISIBILITY_BOUND:?} to be visible", late.len(), probes.len());
        violations.add(Rule::Visibility, message, late.iter().copied().step_by(late.len().div_ceil(5)));
    }
    percentiles
}

/// Returns `None` if `call` is no probe, or if a fault affected the writer or the reader at that time.
fn measure_probe_ms(index: &Index<'_>, call: &Call) -> Option<f64> {
    let Request::Read { path, mode: ReadMode::MinVersion(version), part: ReadPart::Metadata } = &call.request else {
        return None;
    };
    let save = index.files[path].versions.get(version)?.get_write()?.0.find_success()?;
    if call.start > save.end + MAX_PROBE_DELAY {
        return None;
    }
    let is_disconnected = index.faults.iter().any(|fault| {
        fault.start < call.start + VISIBILITY_BOUND
            && save.start < fault.end + VISIBILITY_BOUND
            && (fault.peers.contains(&call.peer) || fault.peers.contains(&save.peer))
    });
    let delay_ms = if call.reply.is_answer() { call.end.count_ms_since(save.end) } else { f64::INFINITY };
    (!is_disconnected).then_some(delay_ms)
}
