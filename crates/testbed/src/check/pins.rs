//! A pinned file stays readable on its peer, and does not go backward, for as long as that peer keeps its disk.

use super::freshness::infer_atomic_observations;
use super::index::Index;
use super::{Rule, Violations};
use crate::record::{Call, ReadMode, Reply, Request, split_path};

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
            Reply::Problem { .. } => {
                let completion = completions.iter().rfind(|pin| {
                    matches!(&pin.request, Request::AddPin { directory } if directory == split_path(path).0)
                        && is_earlier_on_same_disk(pin)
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
