//! P2: a conflict copy keeps the version that a save without an etag replaced, and only if its base was uncertain.

use super::index::{FileState, Index};
use super::{Rule, Violations};
use crate::record::{Call, Change, ConflictCopy, ReadMode, Reply, Request};

pub(super) fn check_conflict_copies(index: &Index<'_>, violations: &mut Violations) {
    for copy in index.conflict_copies.iter().filter(|copy| !is_justified(index, copy)) {
        violations.add(Rule::ConflictCopy, format!("no uncertain save explains {copy:?}"), []);
    }
    for copy in index.conflict_copies.iter().filter(|_| index.audit_start.is_some()) {
        let mut reads = index.conflict_copies.iter().filter(|other| other.content.is_some());
        if !reads.any(|read| (&read.path, read.version) == (&copy.path, copy.version)) {
            violations.add(Rule::Durability, format!("the final audit did not read {copy:?}"), []);
        }
    }
}

fn is_justified(index: &Index<'_>, copy: &ConflictCopy) -> bool {
    let Some(file) = index.files.get(&copy.path) else { return false };
    let size = file.versions.get(&copy.version).and_then(|version| version.find_field(|seen| seen.size));
    let state = file.versions.get(&copy.version).and_then(|version| version.state.as_ref());
    let writes = file.versions.get(&(copy.version + 1)).into_iter().flat_map(|version| &version.candidates);
    let mut saves = writes.filter(|(_, part)| matches!(part.change, Change::WebDavSave(..)));
    let is_older_read = |read: &Call, save: &Call| {
        matches!(read.request, Request::Read { mode: ReadMode::WebDav(_), .. })
            && (read.peer == save.peer && read.start < save.end)
            && !matches!(read.reply, Reply::File { version, .. } if version >= copy.version)
    };
    size.is_none_or(|(size, _)| size == copy.size)
        && state.zip(copy.content.clone()).is_none_or(|(state, content)| *state == FileState::Present(content))
        && saves.any(|(log, _)| file.calls.iter().any(|read| is_older_read(read, log.attempts[0])))
}
