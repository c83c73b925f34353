//! A pinned file stays readable on its peer, and does not go backward, for as long as that peer keeps its disk.
//!
//! A peer may acknowledge an append or patch without having its base, and may then show no older version. That
//! suspends the first rule for that file, until the pin is complete again.

use std::collections::BTreeMap;

use super::index::Index;
use super::{Rule, Violations};
use crate::record::{Call, Change, ReadMode, Reply, Request};

pub(super) fn check_pins(index: &Index<'_>, violations: &mut Violations) {
    let mut calls_by_peer: BTreeMap<&str, Vec<&Call>> = BTreeMap::new();
    for &call in &index.calls {
        if matches!(
            call.request,
            Request::AddPin { .. } | Request::Write(_) | Request::Read { mode: ReadMode::Pinned, .. }
        ) {
            calls_by_peer.entry(&call.peer).or_default().push(call);
        }
    }
    for (peer, calls) in calls_by_peer {
        for &call in &calls {
            let Request::Read { path, .. } = &call.request else { continue };
            let mut earlier_calls = calls.iter().copied().rev().filter(|earlier| earlier.end < call.start);
            let has_same_disk =
                |earlier: &Call| !index.faults.iter().any(|fault| fault.resets_peer(peer, earlier.start, call.end));
            match call.reply {
                Reply::Problem { .. } => {
                    let completion =
                        earlier_calls.find(|earlier| matches!(earlier.reply, Reply::Pin { complete: true }));
                    let is_own_edit = |write: &Call| write.start < call.end && is_saved_edit(write, path);
                    if let Some(completion) = completion.filter(|completion| has_same_disk(completion))
                        && !calls.iter().any(|write| completion.start < write.end && is_own_edit(write))
                    {
                        let message = format!("{path}: {peer} cannot read it, although its pin was complete");
                        violations.add(Rule::OfflineReads, message, [completion, call]);
                    }
                }
                Reply::File { version, .. } => {
                    let is_newer = |earlier: &&Call| {
                        matches!(earlier.reply, Reply::File { version: shown, .. } if shown > version)
                            && matches!(&earlier.request, Request::Read { path: other, .. } if other == path)
                    };
                    if let Some(newer) = earlier_calls.find(is_newer).filter(|newer| has_same_disk(newer)) {
                        let message = format!("{path}: the pin of {peer} went back to version {version}");
                        violations.add(Rule::MonotonicReads, message, [newer, call]);
                    }
                }
                _ => {}
            }
        }
    }
}

fn is_saved_edit(call: &Call, path: &str) -> bool {
    let Request::Write(write) = &call.request else { return false };
    let mut parts = write.parts.iter().filter(|part| part.path == path);
    call.reply.is_success() && parts.any(|part| matches!(part.change, Change::Append(..) | Change::Patch(..)))
}
