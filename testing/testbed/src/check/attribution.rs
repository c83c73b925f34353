//! Finds the write that made each version, and replays the writes to get each version's expected content.

use std::collections::BTreeSet;

use super::index::{FileLog, FileState, Index, VersionLog};
use super::{Rule, Violations};
use crate::record::{Call, Change, ReadPart, Reply, Request, WritePart};

pub(super) fn attribute_versions(index: &mut Index<'_>, violations: &mut Violations) {
    for (path, file) in &mut index.files {
        attribute_saved_writes(path, file, violations);
        // A version that nobody saw still needs a write. The cap bounds the work for an absurd version number.
        let newest = file.versions.last_key_value().map_or(0, |(version, _)| *version);
        for version in 1..newest.min(file.writes.len() as u64 + 1) {
            file.versions.entry(version).or_default();
        }
        replay_writes(path, file, violations);
    }
}

/// Returns the version that a successful `attempt` gave to `part`.
fn get_saved_version(attempt: &Call, part: &WritePart) -> Option<u64> {
    let versions = match &attempt.reply {
        Reply::Versions(versions) => &versions[..],
        Reply::Done => &[],
        _ => return None,
    };
    let reported = versions.iter().find(|version| version.path == part.path).map(|version| version.version);
    // The reply to a move omits the source's tombstone, and a WebDAV reply has no version.
    reported.or(part.base.as_ref().map(|base| base.version + 1))
}

fn attribute_saved_writes(path: &str, file: &mut FileLog<'_>, violations: &mut Violations) {
    for &(log, part) in &file.writes {
        let saved: BTreeSet<_> = log.attempts.iter().filter_map(|call| get_saved_version(call, part)).collect();
        if saved.len() > 1 {
            let message = format!("{path}: retries of write {} returned the versions {saved:?}", log.write.id);
            violations.add(Rule::ExactlyOnce, message, log.attempts.iter().copied());
        }
        for version in saved {
            let candidates = &mut file.versions.entry(version).or_default().candidates;
            candidates.push((log, part));
            if candidates.len() > 1 {
                let evidence = candidates.iter().filter_map(|(log, _)| log.find_success());
                violations.add(
                    Rule::ExactlyOnce,
                    format!("{path}: two writes were saved as version {version}"),
                    evidence,
                );
            }
        }
    }
}

fn replay_writes(path: &str, file: &mut FileLog<'_>, violations: &mut Violations) {
    let mut indeterminate: Vec<_> = file.writes.iter().copied().filter(|(log, _)| log.is_indeterminate()).collect();
    let mut previous = Some(FileState::Absent);
    for (&number, version) in &mut file.versions {
        if version.candidates.is_empty() {
            let fits = |part: &WritePart| {
                part.base.as_ref().is_none_or(|base| base.version + 1 == number)
                    && apply_change(previous.as_ref(), &part.change)
                        .is_none_or(|state| version.observations.iter().all(|seen| seen.matches_state(&state)))
            };
            version.candidates = indeterminate.iter().copied().filter(|(_, part)| fits(part)).collect();
        }
        if version.candidates.is_empty() {
            let message = format!("{path}: version {number} comes from a refused write, or one applied twice");
            let evidence = find_whole_read(version).or(version.observations.first().map(|seen| seen.call));
            violations.add(Rule::ExactlyOnce, message, evidence);
        }
        let write = version.get_write();
        indeterminate.retain(|(log, _)| write.is_none_or(|(used, _)| used.write.id != log.write.id));
        version.state = write
            .and_then(|(_, part)| apply_change(previous.as_ref(), &part.change))
            .or_else(|| find_observed_state(version));
        previous.clone_from(&version.state);
    }
}

/// Returns the state after `change`, or `None` if it depends on an unknown `previous` state.
fn apply_change(previous: Option<&FileState>, change: &Change) -> Option<FileState> {
    let content = match (change, previous) {
        (Change::Delete, _) => return Some(FileState::Absent),
        (Change::Put(content) | Change::Move(content), _)
        | (Change::Restore(_, content) | Change::WebDavSave(_, content), _)
        | (Change::Append(content), Some(FileState::Absent)) => content.clone(),
        (Change::Append(suffix), Some(FileState::Present(content))) => content.apply_append(suffix),
        (Change::Patch(offset, patch), Some(FileState::Present(content))) => content.apply_patch(*offset, patch),
        _ => return None,
    };
    Some(FileState::Present(content))
}

fn find_whole_read<'a>(version: &VersionLog<'a>) -> Option<&'a Call> {
    let mut calls = version.observations.iter().map(|observation| observation.call);
    calls.find(|call| matches!(call.request, Request::Read { part: ReadPart::Whole, .. }))
}

fn find_observed_state(version: &VersionLog<'_>) -> Option<FileState> {
    match find_whole_read(version).map(|call| &call.reply) {
        Some(Reply::File { content, .. }) => Some(FileState::Present(content.clone())),
        _ => {
            version.find_field(|seen| seen.is_deleted).filter(|(is_deleted, _)| *is_deleted).map(|_| FileState::Absent)
        }
    }
}
