//! P5, as far as the API shows it: after a removal returns, nothing new uses an older key or reaches the member.

use super::index::{FileLog, Index};
use super::{Rule, Violations};
use crate::inspection::remove_epoch;
use crate::record::{Call, ReadMode, Reply, Request};

struct Removal<'a> {
    call: &'a Call,
    peers: &'a [String],
    key_version: u64,
}

pub(super) fn check_removals(index: &Index<'_>, violations: &mut Violations) {
    for &call in &index.calls {
        if let (Request::Remove { peers, .. }, &Reply::Rotation { key_version }) = (&call.request, &call.reply) {
            for (path, file) in &index.files {
                check_file(index, &Removal { call, peers, key_version }, path, file, violations);
            }
        }
    }
}

fn check_file(index: &Index<'_>, removal: &Removal<'_>, path: &str, file: &FileLog<'_>, violations: &mut Violations) {
    // A version above one that a linearizable read returned after the removal was decided after the removal.
    let first_head = file.iter_observations().find(|seen| {
        seen.call.start > removal.call.end && matches!(seen.call.request, Request::Read { mode: ReadMode::Latest, .. })
    });
    let mut is_after_removal = false;
    for (&number, version) in &file.versions {
        let write = version.get_write().map(|(log, _)| log);
        is_after_removal |= first_head.is_some_and(|head| head.version < number)
            || write.is_some_and(|log| log.get_start() > removal.call.end);
        let Some((key_version, key_call)) = version.find_field(|seen| seen.key_version) else { continue };
        let mut add_violation = |problem: &str, call| {
            let message = format!("{path}: version {number}, under key {key_version}, {problem}");
            violations.add(Rule::Revocation, message, [removal.call, call]);
        };
        if key_version < removal.key_version {
            if is_after_removal {
                add_violation("was saved after that key was retired", key_call);
            }
            continue;
        }
        let is_removed = |call: &&Call| removal.peers.contains(&call.peer);
        if let Some(call) = version.observations.iter().map(|seen| seen.call).find(is_removed) {
            add_violation("was shown by a removed peer", call);
        }
        // A write that a removed peer began may still be saved by a retry through a remaining peer.
        let attempts = Vec::from_iter(write.into_iter().flat_map(|log| log.iter_unrefused_attempts()));
        let stored_writer = version.find_field(|seen| index.writers.get(&*remove_epoch(seen.etag?)));
        if stored_writer.is_some_and(|(writer, _)| removal.peers.contains(writer))
            || (!attempts.is_empty() && attempts.iter().all(is_removed))
        {
            add_violation("was written by a removed peer", attempts.first().unwrap_or(&key_call));
        }
    }
}
