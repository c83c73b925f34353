//! A pinned file stays readable on its peer, and does not go backward, for as long as that peer keeps its disk.
//!
//! A peer may acknowledge an append or patch without having its base, and may then show no older version. That
//! suspends the first rule for that file, until the pin is complete again or the peer has read that version.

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
                    let is_unread_edit = |write: &Call| {
                        let Some(edited) = get_edited_version(write, path) else { return false };
                        let mut reads = calls.iter().filter(|read| read.end < call.start);
                        write.start < call.end && reads.all(|read| get_read_version(read, path) < Some(edited))
                    };
                    if let Some(completion) = completion.filter(|completion| has_same_disk(completion))
                        && !calls.iter().any(|write| completion.start < write.end && is_unread_edit(write))
                    {
                        let message = format!("{path}: {peer} cannot read it, although its pin was complete");
                        violations.add(Rule::OfflineReads, message, [completion, call]);
                    }
                }
                Reply::File { version, .. } => {
                    let is_newer = |earlier: &&Call| get_read_version(earlier, path) > Some(version);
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

fn get_read_version(call: &Call, path: &str) -> Option<u64> {
    match (&call.request, &call.reply) {
        (Request::Read { path: read_path, .. }, Reply::File { version, .. }) if read_path == path => Some(*version),
        _ => None,
    }
}

/// Returns the version of `path` that `call` saved by an append or patch.
fn get_edited_version(call: &Call, path: &str) -> Option<u64> {
    let (Request::Write(write), Reply::Versions(saved)) = (&call.request, &call.reply) else { return None };
    let part = write.parts.iter().find(|part| part.path == path)?;
    let version = saved.iter().find(|version| version.path == path)?.version;
    matches!(part.change, Change::Append(..) | Change::Patch(..)).then_some(version)
}
