//! Checks the programs' record against the files' histories and the mounts' unsaved edits.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use meshdrive_testbed::record::Fault;
use nix::errno::Errno;

use crate::record::{Action, Digest, LINE_BYTES, Operation, SystemCall, build_content, list_edit_ids};

const VISIBILITY_BOUND: Duration = Duration::from_secs(5);
/// The bound holds at the 99th percentile.
const MAX_LATE_FRACTION: f64 = 0.01;
/// The errors of docs/mount.md except `EROFS`, and `EEXIST` for `O_EXCL`. Only `EIO` leaves the outcome open.
const DOCUMENTED_ERRORS: [Errno; 5] = [Errno::EBUSY, Errno::ESTALE, Errno::EIO, Errno::EACCES, Errno::EEXIST];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rule {
    /// P1: a successful edit is in the history after two servers are destroyed.
    Durability,
    /// P2: each version has its predecessor's edits and one new edit.
    Succession,
    /// P2: a refused edit is in no version.
    Refusal,
    /// P3: a version has the bytes that its program wrote, and a read returns exactly one version.
    Integrity,
    /// P4: a mount shows nothing older than it has shown or saved.
    MonotonicReads,
    /// P4: between peers that no fault touches, at most 1% of the saves are missed by a read 5 s later.
    Visibility,
    /// An edit whose `fsync`, `close` or `rename` failed is among the mount's unsaved edits.
    UnsavedEdit,
    /// Every failure has a documented error number. `EROFS` comes only from the `open` of an edit during a fault.
    ErrorNumber,
    /// Every file has a successful edit and a successful read.
    Progress,
}

#[derive(Default)]
pub struct Evidence {
    /// Each program's operations are in order.
    pub operations: Vec<Operation>,
    pub faults: Vec<Fault>,
    /// By path, the content of each version. Index 0 is the empty content of the missing file.
    pub histories: BTreeMap<String, Vec<Vec<u8>>>,
    /// By peer name, the content of each unsaved edit.
    pub unsaved_edits: HashMap<String, Vec<Vec<u8>>>,
}

impl Evidence {
    pub fn list_violations(&self) -> Vec<(Rule, String)> {
        let mut violations = Vec::new();
        for (path, history) in &self.histories {
            let broken_versions =
                (1..history.len()).filter(|&index| !is_successor(&history[index - 1], &history[index]));
            violations.extend(broken_versions.map(|version| (Rule::Succession, format!("{path} version {version}"))));
            let has_success = |is_read| {
                self.iterate_successes(path).any(|operation| matches!(operation.action, Action::Read(_)) == is_read)
            };
            if !has_success(true) || !has_success(false) {
                violations.push((Rule::Progress, path.clone()));
            }
        }
        let mut floors = HashMap::new();
        for operation in &self.operations {
            let floor = floors.entry((&operation.peer, &operation.path)).or_default();
            let broken_rules = self.check_operation(operation, floor).into_iter().filter(|(_, holds)| !holds);
            violations.extend(broken_rules.map(|(rule, _)| (rule, format!("{} {operation:?}", operation.start))));
        }
        violations.extend(self.check_visibility().map(|message| (Rule::Visibility, message)));
        violations
    }

    fn iterate_successes(&self, path: &str) -> impl Iterator<Item = &Operation> {
        self.operations.iter().filter(move |operation| operation.failure.is_none() && operation.path == path)
    }

    fn find_version(&self, path: &str, id: &str) -> Option<usize> {
        self.histories[path].iter().position(|content| list_edit_ids(content).contains(&id.as_bytes()))
    }

    /// Returns the rules that apply with whether each holds, and raises `floor` to the version that was shown or saved.
    fn check_operation(&self, operation: &Operation, floor: &mut usize) -> Vec<(Rule, bool)> {
        let history = &self.histories[&operation.path];
        let errno = operation.failure.as_ref().map(|failure| Errno::from_raw(failure.errno));
        let is_documented = |errno| {
            DOCUMENTED_ERRORS.contains(&errno) || (errno == Errno::EROFS && self.may_be_offline_edit(operation))
        };
        let mut results = vec![(Rule::ErrorNumber, errno.is_none_or(is_documented))];
        match (&operation.action, &operation.failure) {
            (Action::Read(_), Some(_)) => {}
            (Action::Read(digest), None) => {
                let is_version = history.get(digest.line_count).is_some_and(|content| Digest::new(content) == *digest);
                results.extend([(Rule::Integrity, is_version), (Rule::MonotonicReads, digest.line_count >= *floor)]);
                *floor = digest.line_count.max(*floor);
            }
            (Action::Edit { id, expected, .. }, failure) => {
                let version = self.find_version(&operation.path, id);
                if let Some(version) = version {
                    let appended = Digest::new(&build_content(&history[version - 1], id, 0));
                    let is_intact = Digest::new(&history[version]) == *expected.as_ref().unwrap_or(&appended);
                    results.push((Rule::Integrity, is_intact));
                }
                let Some(failure) = failure else {
                    results.push((Rule::Durability, version.is_some()));
                    *floor = version.unwrap_or_default().max(*floor);
                    return results;
                };
                let was_written = matches!(failure.call, SystemCall::Fsync | SystemCall::Close | SystemCall::Rename);
                let mut unsaved_edits = self.unsaved_edits.get(&operation.peer).into_iter().flatten();
                let is_kept = unsaved_edits.any(|content| content.ends_with(&build_content(&[], id, 0)));
                results.push((Rule::Refusal, version.is_none() || (was_written && errno == Some(Errno::EIO))));
                results.push((Rule::UnsavedEdit, is_kept || !was_written));
            }
        }
        results
    }

    /// Returns whether `operation` is an edit whose `open` failed during or right after a fault of any peer.
    fn may_be_offline_edit(&self, operation: &Operation) -> bool {
        let overlaps = |fault: &Fault| fault.start <= operation.end && operation.start <= fault.end + VISIBILITY_BOUND;
        matches!(operation.action, Action::Edit { .. })
            && operation.failure.as_ref().is_some_and(|failure| matches!(failure.call, SystemCall::Open))
            && self.faults.iter().any(overlaps)
    }

    fn check_visibility(&self) -> Option<String> {
        let (mut save_count, mut late_reads) = (0, Vec::new());
        for save in self.operations.iter().filter(|operation| operation.failure.is_none()) {
            let Action::Edit { id, .. } = &save.action else { continue };
            let Some(version) = self.find_version(&save.path, id) else { continue };
            let is_connected = |read: &Operation| {
                let mut faults = self
                    .faults
                    .iter()
                    .filter(|fault| fault.start <= read.end && fault.end + VISIBILITY_BOUND >= save.start);
                !faults.any(|fault| fault.peers.contains(&save.peer) || fault.peers.contains(&read.peer))
            };
            save_count += usize::from(is_connected(save));
            late_reads.extend(self.iterate_successes(&save.path).find(|read| {
                matches!(&read.action, Action::Read(digest) if digest.line_count < version)
                    && read.start > save.end + VISIBILITY_BOUND
                    && is_connected(read)
            }));
        }
        (late_reads.len() as f64 > save_count as f64 * MAX_LATE_FRACTION)
            .then(|| format!("{} of {save_count} saves were late, the first for {:?}", late_reads.len(), late_reads[0]))
    }
}

fn is_successor(old_content: &[u8], new_content: &[u8]) -> bool {
    let (old_ids, new_ids) = (list_edit_ids(old_content), list_edit_ids(new_content));
    new_content.len() == old_content.len() + LINE_BYTES
        && new_ids.split_last().is_some_and(|(new_id, kept_ids)| kept_ids == old_ids && !old_ids.contains(new_id))
}

#[cfg(test)]
mod tests {
    use meshdrive_testbed::record::Timestamp;

    use super::*;
    use crate::record::{Failure, SaveMethod, format_edit_id};

    const PATH: &str = "file";

    fn add_operation(evidence: &mut Evidence, peer: &str, second: u64, action: Action) {
        let time = Timestamp(0) + Duration::from_secs(second);
        let (peer, path) = (peer.to_owned(), PATH.to_owned());
        evidence.operations.push(Operation { start: time, end: time, peer, path, action, failure: None });
    }

    fn add_read(evidence: &mut Evidence, peer: &str, second: u64, version: usize) {
        let digest = Digest::new(&evidence.histories[PATH][version]);
        add_operation(evidence, peer, second, Action::Read(digest));
    }

    /// Asserts the rules that `change` breaks in a record of two appends by "writer" and a read of the first.
    #[track_caller]
    fn assert_violations(expected: &[Rule], change: impl FnOnce(&mut Evidence)) {
        let (mut evidence, mut history) = (Evidence::default(), vec![Vec::new()]);
        for index in 0..2 {
            let id = format_edit_id(index as u64 + 1);
            history.push(build_content(&history[index], &id, 0));
            add_operation(&mut evidence, "writer", 0, Action::Edit { id, method: SaveMethod::Append, expected: None });
        }
        evidence.histories.insert(PATH.to_owned(), history);
        add_read(&mut evidence, "reader", 1, 1);
        change(&mut evidence);
        assert_eq!(evidence.list_violations().iter().map(|(rule, _)| *rule).collect::<Vec<_>>(), expected);
    }

    fn get_history(evidence: &mut Evidence) -> &mut Vec<Vec<u8>> {
        evidence.histories.get_mut(PATH).unwrap()
    }

    #[test]
    fn lost_overwritten_and_mixed_versions_are_detected() {
        assert_violations(&[], |_| {});
        assert_violations(&[Rule::Durability], |evidence| get_history(evidence).truncate(2));
        assert_violations(&[Rule::Integrity], |evidence| get_history(evidence)[2][LINE_BYTES / 2] = 0);
        assert_violations(&[Rule::Succession], |evidence| {
            let history = get_history(evidence);
            history.push(build_content(&history[1], &format_edit_id(3), 0));
        });
    }

    #[test]
    fn wrong_old_and_late_reads_are_detected() {
        assert_violations(&[Rule::Integrity], |evidence| {
            add_operation(evidence, "other", 1, Action::Read(Digest::new(b"x")))
        });
        assert_violations(&[Rule::MonotonicReads], |evidence| add_read(evidence, "reader", 2, 0));
        assert_violations(&[Rule::MonotonicReads], |evidence| add_read(evidence, "writer", 2, 1));
        assert_violations(&[Rule::Visibility], |evidence| add_read(evidence, "reader", 6, 1));
        assert_violations(&[Rule::Progress], |evidence| evidence.operations.truncate(2));
    }

    #[test]
    fn a_failed_edit_must_be_kept_and_is_applied_only_after_eio() {
        for (errno, is_kept, expected) in [
            (Errno::EIO, true, &[][..]),
            (Errno::EIO, false, &[Rule::UnsavedEdit]),
            (Errno::ESTALE, true, &[Rule::Refusal]),
            (Errno::EROFS, true, &[Rule::ErrorNumber, Rule::Refusal]),
            (Errno::EBADF, true, &[Rule::ErrorNumber, Rule::Refusal]),
        ] {
            assert_violations(expected, |evidence| {
                evidence.operations[1].failure = Some(Failure { call: SystemCall::Close, errno: errno as i32 });
                let unsaved_edits = Vec::from_iter(is_kept.then(|| evidence.histories[PATH][2].clone()));
                evidence.unsaved_edits.insert("writer".to_owned(), unsaved_edits);
            });
        }
    }
}
