//! A pinned file stays readable on its peer, and does not go backward, for as long as that peer keeps its disk.

use std::path::Path;
use std::time::Duration;

use super::freshness::infer_atomic_observations;
use super::index::Index;
use super::{Rule, Violations};
use crate::record::{Call, ReadMode, Reply, Request};

/// A shorter call may have used a connection that an earlier restart had closed.
const MIN_HANG_DURATION: Duration = Duration::from_secs(10);

pub(super) fn check_pins(index: &Index<'_>, violations: &mut Violations) {
    check_offline_reads(index, |reply| !reply.is_success(), violations);
    let implied = infer_atomic_observations(index);
    for (call, path) in iter_pinned_reads(index) {
        let Reply::File { version, .. } = call.reply else { continue };
        let implied = implied.get(path).into_iter().flatten();
        let mut observations = index.files[path].iter_observations().chain(implied);
        if let Some(newer) =
            observations.find(|seen| seen.version > version && is_earlier_on_same_disk(index, seen.call, call))
        {
            let message =
                format!("{path}: the pin of {} went back from version {} to {version}", call.peer, newer.version);
            violations.add(Rule::MonotonicReads, message, [newer.call, call]);
        }
    }
}

/// Checks that no read below a complete pin hangs, or gets an error for which `is_failure` holds.
pub(super) fn check_offline_reads(index: &Index<'_>, is_failure: fn(&Reply) -> bool, violations: &mut Violations) {
    let completions: Vec<_> =
        index.calls.iter().copied().filter(|call| matches!(call.reply, Reply::Pin { complete: true })).collect();
    for (call, path) in iter_pinned_reads(index) {
        if !is_failure(&call.reply) || !is_failed_read(index, call) {
            continue;
        }
        let completion = completions.iter().rfind(|pin| {
            matches!(&pin.request, Request::AddPin { directory } if Path::new(path).starts_with(directory))
                && is_earlier_on_same_disk(index, pin, call)
                && !may_have_unread_damage(index, pin)
        });
        if let Some(&completion) = completion {
            let message = format!("{path}: {} cannot read it, although its pin was complete", call.peer);
            violations.add(Rule::OfflineReads, message, [completion, call]);
        }
    }
}

fn iter_pinned_reads<'a>(index: &Index<'a>) -> impl Iterator<Item = (&'a Call, &'a str)> {
    index.calls.iter().filter_map(|&call| match &call.request {
        Request::Read { path, mode: ReadMode::Pinned, .. } => Some((call, path.as_str())),
        _ => None,
    })
}

pub(super) fn is_earlier_on_same_disk(index: &Index<'_>, earlier: &Call, call: &Call) -> bool {
    earlier.peer == call.peer
        && earlier.end < call.start
        && !index.faults.iter().any(|fault| fault.resets_peer(&call.peer, earlier.start, call.end))
}

/// Returns whether bits were flipped on the peer of `call` before it. Only the audit reads all of a pin afterwards.
fn may_have_unread_damage(index: &Index<'_>, call: &Call) -> bool {
    let mut flips = index.faults.iter().filter(|fault| fault.kind == "BitFlip" && fault.peers.contains(&call.peer));
    !index.is_audit(call) && flips.any(|flip| flip.start <= call.end)
}

/// Returns whether `call` got an error, or hung although its peer's process was running.
fn is_failed_read(index: &Index<'_>, call: &Call) -> bool {
    match call.reply {
        Reply::Problem { .. } => true,
        Reply::Interrupted(_) if call.end - call.start >= MIN_HANG_DURATION => {
            let mut faults = index
                .faults
                .iter()
                .filter(|fault| fault.start < call.end && call.start < fault.end && fault.peers.contains(&call.peer));
            faults.all(|fault| matches!(fault.kind.as_str(), "IsolateSite" | "OneWayPartition"))
        }
        _ => false,
    }
}
