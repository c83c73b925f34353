//! A pinned file stays readable on its peer, and does not go backward, for as long as that peer keeps its disk.

use std::time::Duration;

use super::freshness::infer_atomic_observations;
use super::index::Index;
use super::{Rule, Violations};
use crate::record::{Call, ReadMode, Reply, Request, split_path};

/// A shorter call may have used a connection that an earlier restart had closed.
const MIN_HANG_DURATION: Duration = Duration::from_secs(10);

pub(super) fn check_pins(index: &Index<'_>, violations: &mut Violations) {
    let completions: Vec<_> =
        index.calls.iter().copied().filter(|call| matches!(call.reply, Reply::Pin { complete: true })).collect();
    let implied = infer_atomic_observations(index);
    for &call in &index.calls {
        let (Request::Read { path, mode: ReadMode::Pinned, .. }, peer) = (&call.request, &call.peer) else { continue };
        let is_earlier_on_same_disk = |earlier: &Call| {
            earlier.peer == *peer
                && earlier.end < call.start
                && !index.faults.iter().any(|fault| fault.resets_peer(peer, earlier.start, call.end))
        };
        match call.reply {
            _ if is_failed_read(index, call) => {
                let completion = completions.iter().rfind(|pin| {
                    matches!(&pin.request, Request::AddPin { directory } if directory == split_path(path).0)
                        && is_earlier_on_same_disk(pin)
                        && !may_have_unread_damage(index, pin)
                });
                if let Some(&completion) = completion {
                    let message = format!("{path}: {peer} cannot read it, although its pin was complete");
                    violations.add(Rule::OfflineReads, message, [completion, call]);
                }
            }
            Reply::File { version, .. } => {
                let implied = implied.get(path.as_str()).into_iter().flatten();
                let mut observations = index.files[path].iter_observations().chain(implied);
                if let Some(newer) =
                    observations.find(|seen| seen.version > version && is_earlier_on_same_disk(seen.call))
                {
                    let message =
                        format!("{path}: the pin of {peer} went back from version {} to {version}", newer.version);
                    violations.add(Rule::MonotonicReads, message, [newer.call, call]);
                }
            }
            _ => {}
        }
    }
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
