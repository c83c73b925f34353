//! P3: a reader gets exactly the bytes of one version, or a documented error.

use super::index::{FileState, Index};
use super::{Rule, Violations};
use crate::record::{Call, ReadPart, Reply, Request};

/// The documented errors that a valid request can get.
const EXPECTED_PROBLEMS: [(u16, &str); 12] = [
    (403, "forbidden"),
    (404, "not_found"),
    (409, "path_conflict"),
    (409, "stale_lease"),
    (412, "stale_version"),
    (423, "lease_held"),
    (428, "precondition_required"),
    (429, "overloaded"),
    (503, "catching_up"),
    (503, "unavailable"),
    (504, "outcome_unknown"),
    (507, "no_space"),
];

pub(super) fn check_reply_formats(index: &Index<'_>, violations: &mut Violations) {
    for &call in index.calls.iter().filter(|call| !is_well_formed(call)) {
        violations.add(Rule::ReplyFormat, "a valid request got a corrupt or undocumented reply".to_owned(), [call]);
    }
}

pub(super) fn check_integrity(index: &Index<'_>, violations: &mut Violations) {
    for (path, file) in &index.files {
        for (number, version) in &file.versions {
            let Some(state) = &version.state else { continue };
            let Some(wrong) = version.observations.iter().find(|seen| !seen.matches_state(state)) else { continue };
            let expected = match state {
                FileState::Absent => "a tombstone".to_owned(),
                FileState::Present(content) => format!("{} bytes, {content}", content.count_bytes()),
            };
            let write = version.get_write().and_then(|(log, _)| log.attempts.last().copied());
            violations.add(
                Rule::Integrity,
                format!("{path}: version {number} should be {expected}"),
                write.into_iter().chain([wrong.call]),
            );
        }
    }
}

fn is_well_formed(call: &Call) -> bool {
    match (&call.request, &call.reply) {
        (_, Reply::Malformed(_)) => false,
        (Request::Read { part: ReadPart::Cells(_), .. }, Reply::Problem { status: 416, .. }) => true,
        (Request::Read { part: ReadPart::Metadata, .. }, Reply::Problem { status, .. }) => {
            EXPECTED_PROBLEMS.iter().any(|(expected, _)| expected == status)
        }
        (_, Reply::Problem { status, code, .. }) => EXPECTED_PROBLEMS.contains(&(*status, code)),
        (Request::History { path, .. }, Reply::Versions(versions)) => {
            let first_number = versions.first().map_or(1, |first| first.version.max(1));
            versions
                .iter()
                .zip(first_number..)
                .all(|(version, number)| version.version == number && version.path == *path)
        }
        _ => true,
    }
}
