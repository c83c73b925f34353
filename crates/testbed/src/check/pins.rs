//! A pinned file stays readable on its peer, and does not go backward, for as long as that peer keeps its disk.

use std::collections::BTreeMap;

use super::index::Index;
use super::{Rule, Violations};
use crate::record::{Call, ReadMode, Reply, Request};

pub(super) fn check_pins(index: &Index<'_>, violations: &mut Violations) {
    let mut calls_by_peer: BTreeMap<&str, Vec<&Call>> = BTreeMap::new();
    for &call in &index.calls {
        if matches!(call.request, Request::AddPin { .. } | Request::Read { mode: ReadMode::Pinned, .. }) {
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
                    if let Some(completion) = completion.filter(|completion| has_same_disk(completion)) {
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
