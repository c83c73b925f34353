//! Checks what the programs reported about one document against its final state.

use std::time::Duration;

use meshdrive_testbed::record::Fault;

use super::programs::{may_remove_document, uses_absolute_path};
use super::record::{Action, EditId, Format, Operation, Outcome, ReadResult};

/// The kind of the fault that kills a mount. The kernel then fails the calls of its programs.
pub const MOUNT_KILL: &str = "MountKill";
/// The kind of the fault that renames the programs' working directory.
pub const DIRECTORY_RENAME: &str = "DirectoryRename";
/// `getcwd` returns the new path after at most this time.
pub const RENAME_DELAY: Duration = Duration::from_secs(2);
/// A peer gets this long after a fault before it counts as connected.
const RECOVERY_DURATION: Duration = Duration::from_secs(5);
/// Faults of servers can make a read fail on a connected peer too.
const MIN_READ_SUCCESS_RATIO: f64 = 0.9;
/// With fewer reads, one failure would decide the ratio.
const MIN_READ_COUNT: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rule {
    /// The final document, and each stored version of a database, is intact. Only a fault of its own peer or mount makes a
    /// program leave a text missing.
    Integrity,
    /// A confirmed edit is in the final document. That of a text may be in a conflict copy instead.
    LostEdit,
    /// A reader gets an intact document. Except for a text, it has the first edits of the final one and no others.
    CommittedRead,
    /// A writer blocks no reader at another site, and nine reads in ten succeed on connected peers.
    ReadAvailability,
    /// Users who take turns are never refused, find the document, and leave no conflict copy.
    TakingTurns,
    /// Of two users who edit a database or a shapefile at once, at least one succeeds.
    OneWriterWins,
    /// The document has a confirmed edit and a successful read.
    Progress,
}

pub struct Evidence<'a> {
    pub format: Format,
    pub operations: Vec<&'a Operation>,
    pub faults: &'a [Fault],
    pub final_state: ReadResult,
    /// The stored versions of a database, each read without any other file.
    pub versions: Vec<ReadResult>,
    /// The edits in the conflict copies beside a text.
    pub copied_edits: Vec<EditId>,
    /// The peers whose mounts list an unsaved edit of the document.
    pub unsaved_peers: Vec<&'a str>,
}

impl Evidence<'_> {
    pub fn list_violations(&self) -> Vec<(Rule, String)> {
        let ReadResult::Edits(final_edits) = &self.final_state else {
            return vec![(Rule::Integrity, format!("the final state is {:?}", self.final_state))];
        };
        let is_committed = |result: &ReadResult| {
            let ReadResult::Edits(edits) = result else { return false };
            edits.iter().all(|&edit| self.is_committed_edit(edit))
                && (self.format.is_text() || list_rows(final_edits).starts_with(&list_rows(edits)))
        };
        let bad_versions = self.versions.iter().chain([&self.final_state]).filter(|version| !is_committed(version));
        let mut violations: Vec<_> =
            bad_versions.map(|version| (Rule::Integrity, format!("a stored version is {version:?}"))).collect();
        let (mut has_confirmed_edit, mut connected_reads) = (false, Vec::new());
        for &operation in &self.operations {
            let faults = self.list_faults(operation);
            let mut own_faults = faults.iter().filter(|fault| fault.peers.contains(&operation.peer));
            let is_connected = own_faults.clone().next().is_none();
            let was_killed = own_faults.any(|fault| fault.kind == MOUNT_KILL && operation.start <= fault.start);
            let broken_rule = match &operation.action {
                Action::Edit { outcome: Outcome::Failed(_), .. } | Action::Read(ReadResult::Missing) => None,
                Action::Edit { id, outcome, .. } => {
                    has_confirmed_edit |= *outcome == Outcome::Confirmed;
                    // These programs report success before, or regardless of, the call that saves.
                    let is_unchecked = *outcome == Outcome::Unsynced || self.format == Format::Shapefile;
                    let is_kept = !faults.is_empty() && self.unsaved_peers.contains(&operation.peer.as_str());
                    let is_present =
                        final_edits.iter().any(|(saved_id, _)| saved_id == id) || self.copied_edits.contains(id);
                    (!(is_present || (is_unchecked && (was_killed || is_kept)))).then_some(Rule::LostEdit)
                }
                Action::Restoration => {
                    let mut own_operations = self.operations.iter().filter(|edit| edit.peer == operation.peer);
                    let is_interrupted = own_operations.any(|edit| {
                        (edit.start..=edit.end + RECOVERY_DURATION).contains(&operation.start)
                            && self.is_interrupted_replacement(edit)
                    });
                    (!is_interrupted).then_some(Rule::Integrity)
                }
                Action::Read(ReadResult::Failed(message)) => {
                    connected_reads.extend(is_connected.then_some(false));
                    let is_blocked = ["locked", "busy"].iter().any(|word| message.contains(word));
                    (faults.is_empty() || (is_connected && is_blocked)).then_some(Rule::ReadAvailability)
                }
                Action::Read(result) => {
                    connected_reads.extend(is_connected.then_some(true));
                    // A reader of a shapefile takes a part that it cannot open for one that does not exist.
                    let is_excused = was_killed && self.format == Format::Shapefile;
                    (!is_committed(result) && !is_excused).then_some(Rule::CommittedRead)
                }
            };
            violations.extend(broken_rule.map(|rule| (rule, format!("{} {operation:?}", operation.start))));
        }
        let success_count = connected_reads.iter().filter(|is_success| **is_success).count();
        let read_count = connected_reads.len();
        if read_count >= MIN_READ_COUNT && (success_count as f64) < MIN_READ_SUCCESS_RATIO * read_count as f64 {
            violations.push((Rule::ReadAvailability, format!("{success_count} of {read_count} reads succeeded")));
        }
        let has_read = self.operations.iter().any(|read| matches!(read.action, Action::Read(ReadResult::Edits(_))));
        if !(has_confirmed_edit && has_read) {
            violations.push((Rule::Progress, "no edit was confirmed, or no read succeeded".to_owned()));
        }
        violations
    }

    /// Returns the violations of a record without other faults than renames, in which at most two edits overlap.
    pub fn list_turn_violations(&self) -> Vec<(Rule, String)> {
        let is_refused = |edit: &Operation| {
            matches!(edit.action, Action::Edit { outcome: Outcome::Failed(_), .. }) && !self.may_have_old_path(edit)
        };
        let refusals = self.operations.iter().filter(|edit| is_refused(edit)).filter_map(|&edit| {
            let mut others = self.operations.iter().filter(|other| other.peer != edit.peer);
            match others.find(|other| other.start < edit.end && edit.start < other.end) {
                None => Some((Rule::TakingTurns, format!("{} {edit:?}", edit.start))),
                Some(rival) => is_refused(rival).then(|| (Rule::OneWriterWins, format!("{} {edit:?}", edit.start))),
            }
        });
        let copies =
            self.copied_edits.first().map(|id| (Rule::TakingTurns, format!("a conflict copy has the edit {id}")));
        let misses = self.operations.iter().filter(|read| {
            matches!(read.action, Action::Read(ReadResult::Missing | ReadResult::Failed(_)))
                && !self.may_have_old_path(read)
        });
        let misses = misses.map(|read| (Rule::TakingTurns, format!("{} {read:?}", read.start)));
        refusals.chain(copies).chain(misses).chain(self.list_violations()).collect()
    }

    /// Returns whether a rename may have reached the mount while the program of `operation` used the old path.
    fn may_have_old_path(&self, operation: &Operation) -> bool {
        uses_absolute_path(operation)
            && self.faults.iter().any(|fault| {
                fault.kind == DIRECTORY_RENAME
                    && fault.start <= operation.end
                    && operation.start <= fault.end + RENAME_DELAY
            })
    }

    /// Returns whether a program that removes the file failed when it disappeared, during a fault of its peer or mount.
    pub fn has_interrupted_replacement(&self) -> bool {
        let reads = self.operations.iter().filter(|read| matches!(read.action, Action::Read(ReadResult::Edits(_))));
        let last_read = reads.map(|read| read.start).max();
        let misses = self.operations.iter().filter(|read| matches!(read.action, Action::Read(ReadResult::Missing)));
        let first_miss = misses.filter(|read| Some(read.start) > last_read).map(|read| read.end).min();
        self.operations.iter().any(|&edit| {
            self.is_interrupted_replacement(edit)
                && Some(edit.end + RECOVERY_DURATION) > last_read
                && first_miss.is_none_or(|first_miss| edit.start < first_miss)
        })
    }

    fn is_interrupted_replacement(&self, edit: &Operation) -> bool {
        matches!(&edit.action, Action::Edit { outcome: Outcome::Failed(_), command, .. } if may_remove_document(command))
            && self.list_faults(edit).iter().any(|fault| fault.peers.contains(&edit.peer))
    }

    /// Returns whether a program can have committed `row_count` rows of the edit `id`. After a fault has failed a read and so
    /// rolled back its transaction, GDAL commits each remaining row of a GeoPackage by itself, and then reports the missing transaction.
    fn is_committed_edit(&self, (id, row_count): (EditId, usize)) -> bool {
        let has_lost_transaction = |edit: &&Operation| match &edit.action {
            Action::Edit { id: edit_id, outcome: Outcome::Failed(message), .. } => {
                *edit_id == id && message.contains("no transaction is active") && !self.list_faults(edit).is_empty()
            }
            _ => false,
        };
        row_count == self.format.count_rows_per_edit()
            || (self.format == Format::GeoPackage && self.operations.iter().any(has_lost_transaction))
    }

    fn list_faults(&self, operation: &Operation) -> Vec<&Fault> {
        let overlaps =
            |fault: &&Fault| fault.start <= operation.end && operation.start <= fault.end + RECOVERY_DURATION;
        self.faults.iter().filter(overlaps).collect()
    }
}

fn list_rows(edits: &[(EditId, usize)]) -> Vec<EditId> {
    edits.iter().flat_map(|&(id, row_count)| std::iter::repeat_n(id, row_count)).collect()
}

#[cfg(test)]
mod tests {
    use meshdrive_testbed::record::Timestamp;

    use super::*;

    fn build_state(format: Format, ids: &[EditId]) -> ReadResult {
        ReadResult::Edits(ids.iter().map(|&id| (id, format.count_rows_per_edit())).collect())
    }

    fn build_edit(id: EditId, outcome: Outcome) -> Action {
        Action::Edit { id, command: String::new(), outcome }
    }

    /// Returns the rules that `actions` break in a valid record whose final edits are 1 and 2. A copy has the edit 9.
    fn list_broken_rules(
        format: Format,
        fault_kind: Option<&str>,
        actions: impl IntoIterator<Item = Action>,
    ) -> Vec<Rule> {
        let (start, end, peer) = (Timestamp(0), Timestamp(1), "laptop".to_owned());
        let actions =
            [build_edit(2, Outcome::Confirmed), Action::Read(build_state(format, &[1]))].into_iter().chain(actions);
        let operations =
            Vec::from_iter(actions.map(|action| Operation { start, end, peer: peer.clone(), format, action }));
        let faults = Vec::from_iter(fault_kind.map(|kind| Fault { start, end, kind: kind.into(), peers: vec![peer] }));
        let evidence = Evidence {
            format,
            operations: operations.iter().collect(),
            faults: &faults,
            final_state: build_state(format, &[1, 2]),
            versions: Vec::new(),
            copied_edits: Vec::from_iter(format.is_text().then_some(9)),
            unsaved_peers: Vec::new(),
        };
        evidence.list_violations().into_iter().map(|(rule, _)| rule).collect()
    }

    #[test]
    fn a_confirmed_edit_must_be_in_the_document_or_a_copy() {
        for fault_kind in [None, Some(MOUNT_KILL)] {
            for format in [Format::WalDatabase, Format::CopiedText] {
                assert_eq!(
                    list_broken_rules(format, fault_kind, [build_edit(3, Outcome::Confirmed)]),
                    [Rule::LostEdit]
                );
            }
        }
        assert_eq!(list_broken_rules(Format::CopiedText, None, [build_edit(9, Outcome::Confirmed)]), []);
        assert_eq!(list_broken_rules(Format::WalDatabase, None, [build_edit(3, Outcome::Failed(String::new()))]), []);
    }

    #[test]
    fn text_may_need_a_restoration_only_after_a_fault_interrupted_its_replacement() {
        let failure = Action::Edit { id: 3, command: "; install a b".into(), outcome: Outcome::Failed(String::new()) };
        for (fault_kind, edit, expected) in [
            (Some(MOUNT_KILL), &failure, &[][..]),
            (None, &failure, &[Rule::Integrity]),
            (Some(MOUNT_KILL), &build_edit(1, Outcome::Confirmed), &[Rule::Integrity]),
        ] {
            assert_eq!(
                list_broken_rules(Format::CopiedText, fault_kind, [edit.clone(), Action::Restoration]),
                expected
            );
        }
    }

    #[test]
    fn only_a_killed_mount_may_drop_an_unsynced_commit() {
        for (fault_kind, expected) in [("MountPause", &[Rule::LostEdit][..]), (MOUNT_KILL, &[])] {
            let edit = build_edit(3, Outcome::Unsynced);
            assert_eq!(list_broken_rules(Format::WalDatabase, Some(fault_kind), [edit]), expected);
        }
    }

    #[test]
    fn uncommitted_corrupt_and_blocked_reads_are_detected() {
        for (result, expected) in [
            (build_state(Format::GeoPackage, &[1, 3]), Rule::CommittedRead),
            (ReadResult::Edits(vec![(1, 1)]), Rule::CommittedRead),
            (ReadResult::Corrupt("malformed".to_owned()), Rule::CommittedRead),
            (ReadResult::Failed("database is locked".to_owned()), Rule::ReadAvailability),
        ] {
            assert_eq!(list_broken_rules(Format::GeoPackage, None, [Action::Read(result)]), [expected]);
        }
    }
}
